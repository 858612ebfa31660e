//! The example's own programs, as real processes, among peers that do not keep its rule.

use data_encoding::HEXLOWER as HEX;
use serde_json::Value;
use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use tempfile::TempDir;
use tidewire::{Refusal, Transaction, TransactionId, Validator};
use tidewire_client::{Answer, Client};
use tidewire_node::{Config, Node, RelayConfig, SystemClock, WallClock};
use tidewire_payments::{Payment, SponsoredPayments, keys};

const NODE: &str = env!("CARGO_BIN_EXE_payments-node");
const WALLET: &str = env!("CARGO_BIN_EXE_payments-wallet");
const SPONSOR_KEY: [u8; 32] = [9; 32];
/// Only ends a test that would otherwise hang.
const DEADLINE: Duration = Duration::from_secs(60);

/// How a list of keys is saved.
type Editor = fn(String) -> Vec<u8>;

#[tokio::test]
async fn a_wallets_payment_crosses_the_network_and_an_altered_one_is_told_why_not() {
    let first = Process::start(&[]);
    let second = Process::start(&[&first.listen]);
    let payment = wallets_payment();
    let id = submit_whole(&first, payment.bytes()).unwrap().trim().parse().unwrap();
    eventually("it arrives", async || second.client.transaction(&id).await.is_ok_and(|it| it.is_some())).await;

    let complaint = submit_whole(&first, restamped(&payment, 1).bytes()).unwrap_err();
    assert!(complaint.contains("is for another transaction"), "{complaint}");
}

#[test]
fn files_of_keys_are_read_whole_however_an_editor_has_saved_them() {
    let editors: [Editor; 3] = [
        |text| format!("{} # another\n{text}", "03".repeat(32)).replace('\n', "\r").into(),
        |text| format!("\u{feff}{text}").replace('\n', "\r\n").into(),
        |text| format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
    ];
    for save in editors {
        submit_whole(&Process::start_with(&[], save), wallets_payment().bytes()).unwrap();
    }
}

#[tokio::test]
async fn a_payee_watches_its_own_account() {
    let (node, own) = (Process::start(&[]), sample(&[]));
    let _peer = Process::start(&[&node.listen]);
    accept(&node.client, &Payment::sample(SystemClock.unix_ms(), &SPONSOR_KEY.into())).await;
    accept(&node.client, &own).await;
    let watch = ["watch", "--no-follow", "--key", &HEX.encode(&[2; 32]), "--api", node.client.address()];
    assert_eq!(output(Command::new(NODE).args(watch)), Ok(format!("{}\n", own.id()).into_bytes()));
}

#[tokio::test]
async fn an_overheard_payment_cannot_be_wrapped_anew_by_a_client_or_by_a_peer() {
    let (victim, overheard) = (Process::start(&[]), sample(&[]));
    accept(&victim.client, &overheard).await;
    let mut copies: Vec<_> = (1..1000).map(|later_ms| restamped(&overheard, later_ms)).collect();
    copies.push(Transaction::new(overheard.id().created_ms, &[*overheard.id()], overheard.payload()).unwrap());

    let answers = submit_batch(&victim.client, &copies).await;
    assert_eq!(answers.iter().filter(|answer| matches!(answer, Answer::Invalid { .. })).count(), copies.len());

    let spammer = Stranger::start(Some(Arc::new(Lax(rule()))), &[&victim.listen]);
    accept(&spammer.client, &overheard).await;
    submit_batch(&spammer.client, &copies).await;
    victim.logs("the validity rule refuses");
    assert_eq!(victim.client.status().await.unwrap().transactions, 1);
}

#[test]
fn a_payment_that_no_listed_sponsor_has_endorsed_is_refused() {
    let self_endorsed = Payment::sample(SystemClock.unix_ms(), &[7; 32].into());
    let complaint = submit_whole(&Process::start(&[]), self_endorsed.bytes()).unwrap_err();
    assert!(complaint.contains("none of this network's sponsors"), "{complaint}");
}

#[tokio::test]
async fn a_peer_that_only_claims_the_rule_gets_nothing_past_it_and_loses_its_link() {
    let (liar, forged) = (Stranger::start(Some(Arc::new(Lax(rule()))), &[]), forged());
    accept(&liar.client, &forged).await;
    accept(&liar.client, &sample(&[*forged.id()])).await;

    let honest = Process::start(&[]);
    let victim = Process::start(&[&honest.listen, &liar.listen()]);
    victim.logs("the validity rule refuses");
    let good = sample(&[]);
    accept(&honest.client, &good).await;
    eventually("relay goes on", async || victim.client.transaction(good.id()).await.is_ok_and(|it| it.is_some())).await;
    for node in [&honest, &victim] {
        assert_eq!(node.client.status().await.unwrap().transactions, 1);
    }
}

#[tokio::test]
async fn a_peer_without_the_rule_or_with_other_sponsors_is_turned_away_before_it_sends_anything() {
    let other_sponsors: Arc<dyn Validator> = Arc::new(Lax(SponsoredPayments::new([[7; 32]])));
    for validator in [None, Some(other_sponsors)] {
        let stranger = Stranger::start(validator, &[]);
        accept(&stranger.client, &forged()).await;
        let node = Process::start(&[&stranger.listen()]);
        node.logs("the peer belongs to another network");
        assert!(node.client.metrics().await.unwrap().contains("\ntidewire_validator_transactions_total 0\n"));
        assert_eq!(node.client.status().await.unwrap().transactions, 0);
    }
}

#[test]
fn a_node_does_not_start_without_its_sponsors() {
    for (flags, reason) in [(&[][..], "needs --rule-file"), (&["--rule-file=/dev/null"], "names no sponsor")] {
        let complaint = output(Command::new(NODE).arg("node").args(flags)).unwrap_err();
        assert!(complaint.contains(reason), "{complaint}");
    }
}

fn rule() -> SponsoredPayments {
    SponsoredPayments::new([keys::public(&SPONSOR_KEY.into())])
}

fn sample(parents: &[TransactionId]) -> Transaction {
    let payment = Payment { payee: [2; 32], amount: 1, serial: rand::random(), memo: b"" };
    let created_ms = parents.iter().map(|parent| parent.created_ms).fold(SystemClock.unix_ms(), u64::max);
    payment.sign(created_ms, parents, &[1; 32].into()).unwrap().endorsed_by(&SPONSOR_KEY.into())
}

fn restamped(transaction: &Transaction, later_ms: u64) -> Transaction {
    Transaction::new(transaction.id().created_ms + later_ms, &[], transaction.payload()).unwrap()
}

fn forged() -> Transaction {
    restamped(&sample(&[]), 1)
}

/// What a program prints if it succeeds, or else its complaint.
fn output(command: &mut Command) -> Result<Vec<u8>, String> {
    let output = command.output().unwrap();
    if output.status.success() { Ok(output.stdout) } else { Err(String::from_utf8(output.stderr).unwrap()) }
}

fn submit_whole(node: &Process, bytes: &[u8]) -> Result<String, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, bytes).unwrap();
    let id = output(Command::new(NODE).args(["submit", "--whole", "--api", node.client.address()]).arg(file.path()))?;
    Ok(String::from_utf8(id).unwrap())
}

/// The first answers of which none is `busy`.
async fn submit_batch(node: &Client, transactions: &[Transaction]) -> Vec<Answer> {
    let start = Instant::now();
    loop {
        let answers = node.submit_batch(transactions).await.unwrap();
        if !answers.iter().any(|answer| matches!(answer, Answer::Busy { .. })) {
            return answers;
        }
        assert!(start.elapsed() < DEADLINE, "the node stays busy");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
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
        Self::start_with(seeds, String::into_bytes)
    }

    fn start_with(seeds: &[&str], save: Editor) -> Self {
        let (folder, mut command) = (tempfile::tempdir().unwrap(), Command::new(NODE));
        let sponsors = folder.path().join("sponsors");
        fs::write(&sponsors, save(HEX.encode(&keys::public(&SPONSOR_KEY.into())))).unwrap();
        command.args("node --api 127.0.0.1:0 --listen 127.0.0.1:0 --log-format json --data-dir".split(' '));
        command.arg(folder.path().join("data")).arg("--rule-file").arg(sponsors);
        command.args(seeds.iter().flat_map(|seed| ["--seed", seed]));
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

fn wallets_payment() -> Transaction {
    let folder = tempfile::tempdir().unwrap();
    let wallet = |words: &str| output(Command::new(WALLET).current_dir(&folder).args(words.split(' '))).unwrap();
    wallet("new-key alice");
    fs::write(folder.path().join("bank"), HEX.encode(&SPONSOR_KEY)).unwrap();
    let pay = format!("pay --key alice --to {} --amount 5 --sponsor-key bank", "02".repeat(32));
    Transaction::parse(wallet(&pay).into()).unwrap()
}

/// A node that takes anything.
struct Stranger {
    node: Node,
    client: Client,
    _folder: TempDir,
}

impl Stranger {
    fn start(validator: Option<Arc<dyn Validator>>, seeds: &[&str]) -> Self {
        let (folder, relay) =
            (tempfile::tempdir().unwrap(), RelayConfig { outbound: seeds.len(), ..RelayConfig::default() });
        let seeds = seeds.iter().map(|seed| seed.parse().unwrap()).collect();
        let node = Node::start(Config { relay, seeds, validator, ..Config::local(folder.path()) }).unwrap();
        Self { client: Client::new(&node.api_address().to_string()).unwrap(), node, _folder: folder }
    }

    fn listen(&self) -> String {
        self.node.listen_address().unwrap().to_string()
    }
}

/// Takes a rule's name, and passes anything.
#[derive(Debug)]
struct Lax(SponsoredPayments);

impl Validator for Lax {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn check(&self, _: &Transaction) -> Result<(), Refusal> {
        Ok(())
    }
}
