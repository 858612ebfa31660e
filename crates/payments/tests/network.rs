//! The example's own programs, as real processes, among peers that do not keep its rule.

use serde_json::Value;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use tempfile::TempDir;
use tidewire::{Refusal, Transaction, Validator};
use tidewire_client::{Answer, Client};
use tidewire_node::{Config, Node, RelayConfig, SystemClock, WallClock};
use tidewire_payments::{Payment, SignedPayments};

const NODE: &str = env!("CARGO_BIN_EXE_payments-node");
const WALLET: &str = env!("CARGO_BIN_EXE_payments-wallet");
/// Only ends a test that would otherwise hang.
const DEADLINE: Duration = Duration::from_secs(60);

#[tokio::test]
async fn a_wallets_payment_crosses_the_network_and_an_altered_one_is_told_why_not() {
    let first = Process::start(&[]);
    let second = Process::start(&[&first.listen]);
    let folder = tempfile::tempdir().unwrap();
    let shell = |script| {
        let mut command = Command::new("sh");
        command.args(["-ec", script]).current_dir(&folder).env("TIDEWIRE_API", first.client.address());
        command.env("node", NODE).env("wallet", WALLET).output().unwrap()
    };
    let paid = shell(
        r#""$wallet" new-key alice >/dev/null
        "$wallet" pay --key alice --to $("$wallet" new-key bob) --amount 5 --memo rent >payment
        "$node" submit payment"#,
    );
    let id = String::from_utf8(paid.stdout).unwrap().trim().parse().unwrap();
    eventually("it arrives", async || matches!(second.client.transaction(&id).await, Ok(Some(_)))).await;

    let altered = shell(r#"(cat payment; echo " and more") | "$node" submit"#);
    assert!(!altered.status.success());
    assert!(String::from_utf8(altered.stderr).unwrap().contains("the signature is not the payer's"));
}

#[tokio::test]
async fn a_peer_that_only_claims_the_rule_gets_nothing_past_it_and_loses_its_link() {
    let (liar, forged) = (Stranger::start(Some(Arc::new(Lax))), forged());
    let child = Transaction::new(forged.id().created_ms, &[*forged.id()], &Payment::sample()).unwrap();
    accept(&liar.client, &forged).await;
    accept(&liar.client, &child).await;

    let honest = Process::start(&[]);
    let victim = Process::start(&[&honest.listen, &liar.listen()]);
    victim.logs("the validity rule refuses");
    let good = wrap(&Payment::sample());
    accept(&honest.client, &good).await;
    eventually("relay goes on", async || matches!(victim.client.transaction(good.id()).await, Ok(Some(_)))).await;
    for node in [&honest, &victim] {
        assert_eq!(node.client.status().await.unwrap().transactions, 1);
    }
}

#[tokio::test]
async fn a_peer_without_the_rule_is_turned_away_before_it_sends_anything() {
    let plain = Stranger::start(None);
    accept(&plain.client, &forged()).await;
    let node = Process::start(&[&plain.listen()]);
    node.logs("the peer belongs to another network");
    assert!(node.client.metrics().await.unwrap().contains("\ntidewire_validator_transactions_total 0\n"));
    assert_eq!(node.client.status().await.unwrap().transactions, 0);
}

fn wrap(payload: &[u8]) -> Transaction {
    Transaction::new(SystemClock.unix_ms(), &[], payload).unwrap()
}

fn forged() -> Transaction {
    wrap(&[&Payment::sample()[..], b"!"].concat())
}

/// A node on a busy machine may be busy at any time.
async fn accept(node: &Client, transaction: &Transaction) {
    eventually("it is accepted", async || matches!(node.submit(transaction).await, Ok(Answer::Accepted { .. }))).await;
}

async fn eventually(what: &str, holds: impl AsyncFn() -> bool) {
    let start = Instant::now();
    while !holds().await {
        assert!(start.elapsed() < DEADLINE, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// A `payments-node`.
struct Process {
    child: Child,
    log: mpsc::Receiver<String>,
    client: Client,
    listen: String,
    _folder: TempDir,
}

impl Process {
    fn start(seeds: &[&str]) -> Self {
        let (folder, mut command) = (tempfile::tempdir().unwrap(), Command::new(NODE));
        command.args("node --api 127.0.0.1:0 --listen 127.0.0.1:0 --log-format json --data-dir".split(' '));
        command.arg(folder.path()).args(seeds.iter().flat_map(|seed| ["--seed", seed]));
        let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
        let (stderr, (lines, log)) = (BufReader::new(child.stderr.take().unwrap()), mpsc::channel());
        std::thread::spawn(move || stderr.lines().map_while(Result::ok).try_for_each(|line| lines.send(line)));
        let started: Value = serde_json::from_str(&find(&log, "started")).unwrap();
        let [api, listen] = ["api", "listen"].map(|field| started[field].as_str().unwrap());
        Self { child, log, client: Client::new(api).unwrap(), listen: listen.into(), _folder: folder }
    }

    fn logs(&self, text: &str) {
        find(&self.log, text);
    }
}

fn find(log: &mpsc::Receiver<String>, text: &str) -> String {
    let start = Instant::now();
    let mut lines = std::iter::from_fn(|| log.recv_timeout(DEADLINE.saturating_sub(start.elapsed())).ok());
    lines.find(|line| line.contains(text)).unwrap_or_else(|| panic!("the log never said {text:?}"))
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

/// A node that takes anything.
struct Stranger {
    node: Node,
    client: Client,
    _folder: TempDir,
}

impl Stranger {
    fn start(validator: Option<Arc<dyn Validator>>) -> Self {
        let (folder, relay) = (tempfile::tempdir().unwrap(), RelayConfig { outbound: 0, ..RelayConfig::default() });
        let node = Node::start(Config { relay, validator, ..Config::local(folder.path()) }).unwrap();
        Self { client: Client::new(&node.api_address().to_string()).unwrap(), node, _folder: folder }
    }

    fn listen(&self) -> String {
        self.node.listen_address().unwrap().to_string()
    }
}

#[derive(Debug)]
struct Lax;

impl Validator for Lax {
    fn name(&self) -> &str {
        SignedPayments.name()
    }

    fn check(&self, _: &Transaction) -> Result<(), Refusal> {
        Ok(())
    }
}
