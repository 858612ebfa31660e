//! An owner's commands, and the Rust wallet among real sponsors.

use rustix::process::{Pid, Signal, kill_process};
use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use tempfile::TempDir;
use tidewire_client::grants::{self, Draft, Grant, keys};
use tidewire_client::{Denial, EndorseError, FollowOptions, PayError, Payment, Sponsor, SubmitError, Wallet};

use crate::node::{DEADLINE, Node, network, until};

const ALICE: [u8; 32] = [3; 32];
const TOKEN: &str = "the-token-of-the-shop";

/// A folder with an owner's key, in which commands run.
struct Owner {
    folder: TempDir,
    key: String,
}

struct Running(Child, String);

impl Owner {
    fn new() -> Self {
        let mut owner = Self { folder: tempfile::tempdir().unwrap(), key: String::new() };
        owner.key = owner.run("key new owner").unwrap();
        owner
    }

    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewire"));
        command.args(words.split(' ')).current_dir(&self.folder).env_clear();
        command
    }

    /// What it prints if it succeeds, or else its complaint.
    fn run(&self, words: &str) -> Result<String, String> {
        let output = self.command(words).output().unwrap();
        let text = |bytes: Vec<u8>| String::from_utf8(bytes).unwrap().trim().to_owned();
        if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
    }

    #[track_caller]
    fn assert_refused(&self, words: &str, complaint: &str) {
        let said = self.run(words).unwrap_err();
        assert!(said.contains(complaint), "{said}");
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.folder.path().join(name), text).unwrap();
    }

    fn network(&self) -> grants::Network {
        grants::Network::new("kestrel", keys::parse(&self.key).unwrap()).unwrap()
    }

    /// Makes a book and its files, for Alice and for a shop with a token, and returns its key.
    fn add_sponsor(&self, name: &str) -> String {
        let key = self.run(&format!("sponsor init {name}")).unwrap();
        self.write(
            &format!("{name}.grants"),
            &self.run(&format!("grant --owner-key owner --sponsor {key} --rate 200kB")).unwrap(),
        );
        let alice = data_encoding::HEXLOWER.encode(&keys::public(&ALICE.into()));
        let customers =
            format!("[alice]\nkey = '{alice}'\nper-minute = 1000\n[shop]\ntoken = '{TOKEN}'\ntotal-per-minute = 2");
        self.write(&format!("{name}.toml"), &customers);
        key
    }

    fn start_sponsor(&self, name: &str, node: &Node) -> Running {
        let address = node.api().replace(":17401", ":17410");
        let files = format!("--book {name} --grants {name}.grants --customers {name}.toml");
        let mut command = self.command(&format!("sponsor {files} --api {} --serve {address}", node.api()));
        let log = fs::File::create(self.folder.path().join(format!("{name}.log"))).unwrap();
        let running = Running(command.stdout(Stdio::null()).stderr(log).spawn().unwrap(), address);
        self.until_logged(name, "the sponsor is serving", 1);
        running
    }

    fn until_logged(&self, name: &str, words: &str, times: usize) {
        let log = self.folder.path().join(format!("{name}.log"));
        until(words, || fs::read_to_string(&log).unwrap().matches(words).count() == times);
    }

    fn wallet(&self, sponsors: &[&Running]) -> Wallet {
        let sponsors = sponsors.iter().map(|it| Sponsor::new(&it.1).unwrap());
        Wallet::new(self.network(), ALICE.into(), sponsors).with_patience(DEADLINE)
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn payment(terms: &[u8]) -> Payment<'_> {
    Payment { parents: &[], terms }
}

#[test]
fn an_owner_cannot_grant_an_account_that_is_another_sponsors_or_revoked() {
    let owner = Owner::new();
    let [bank, post] = ["bank", "post"].map(|name| owner.run(&format!("sponsor init {name}")).unwrap());
    let grant = |sponsor: &str, from: &str| {
        format!(
            "grant --owner-key owner --sponsor {sponsor} --rate 1MB --account 7 --for 1d --from 2090-01-{from}:00:00Z"
        )
    };
    owner.run(&grant(&bank, "01T00")).unwrap();
    owner.assert_refused(&grant(&post, "01T23"), "account 7 is another sponsor's");
    owner.run(&grant(&bank, "01T12")).unwrap();
    owner.run(&grant(&post, "03T00")).unwrap();
    let revocations = owner.run(&format!("revoke --owner-key owner --sponsor {bank} --print-for now")).unwrap();
    assert_eq!(revocations.lines().count(), 2);
    owner.assert_refused(&grant(&bank, "01T00"), "account 7 is revoked");
    owner.assert_refused(&format!("{} --network trial", grant(&post, "09T00")), "line 1: this key has not signed that");
}

#[test]
fn a_rate_beyond_one_account_is_split_evenly_and_mistaken_input_is_named() {
    let owner = Owner::new();
    let grant = format!("grant --owner-key owner --sponsor {}", owner.run("sponsor init bank").unwrap());
    let printed = owner.run(&format!("{grant} --rate 40MB")).unwrap();
    let budgets =
        keys::hex_lines(&printed).map(|(_, it)| Grant::check(&owner.network(), &it.unwrap()).unwrap().budget());
    assert_eq!(Vec::from_iter(budgets.map(|it| it.units)), [53_334; 3]);
    for (words, complaint) in [
        (format!("{grant} --rate 100"), "with their unit"),
        (format!("{grant} --rate 1kB"), "from 5kB"),
        (format!("{grant} --rate 1MB --from 01/02/2090"), "a time in UTC like"),
        (format!("{grant} --rate 1MB --from 2020-01-01T00:00:00Z"), "is over already"),
        (format!("{grant} --rate 1MB --for 500years"), "before the year 2109"),
        (format!("grant --owner-key owner --rate 1MB --sponsor {}", "0".repeat(64)), "anyone can sign"),
        (format!("grant --owner-key owner --rate 1MB --sponsor {}", owner.key), "that is the owner's key"),
        ("revoke --owner-key owner --account 9 --until 2020-01-01T00:00:00Z --from now".into(), "must end after"),
        (format!("revoke --owner-key owner --sponsor {}", owner.key), "the register has no such grant"),
        ("key new owner".into(), "cannot create owner"),
        ("sponsor init bank".into(), "cannot create bank"),
    ] {
        owner.assert_refused(&words, complaint);
    }
    assert_eq!(owner.run("key show owner").as_ref(), Ok(&owner.key));
}

#[test]
fn neither_a_public_key_nor_another_secret_passes_for_the_owners_secret_nor_that_for_its_public_key() {
    let owner = Owner::new();
    let (other, secret) =
        (owner.run("key new other").unwrap(), fs::read_to_string(owner.folder.path().join("owner")).unwrap());
    owner.write("public", &owner.key);
    let grant = |key_file| format!("grant --owner-key {key_file} --sponsor {other} --rate 1MB --owner {}", owner.key);
    owner.assert_refused(&grant("public"), "is this a public one?");
    owner.assert_refused(&grant("other"), "is not the secret of the key in --owner");
    owner.assert_refused(&format!("config --owner {}", secret.trim()), "that is a secret key");
    owner.run(&grant("owner")).unwrap();
}

#[tokio::test]
async fn a_wallet_whose_sponsor_has_not_heard_of_its_revocation_pays_again_through_the_next() {
    let owner = Owner::new();
    let [node, cut_off] = [(); 2].map(|()| Node::start(&format!("--owner {}", owner.key)));
    let [bank_key, _] = ["bank", "post"].map(|name| owner.add_sponsor(name));
    let (bank, post, nodes) =
        (owner.start_sponsor("bank", &cut_off), owner.start_sponsor("post", &node), network(&[&node]));
    let first = owner.wallet(&[&bank]).pay(&nodes, payment(b"1")).await.unwrap();
    owner.run(&format!("revoke --owner-key owner --sponsor {bank_key} --api {}", node.api())).unwrap();

    let stuck = owner.wallet(&[&bank]).with_patience(Duration::ZERO).pay(&nodes, payment(b"2")).await;
    assert!(matches!(stuck, Err(PayError::Unaccepted(SubmitError::Void(_)))), "{stuck:?}");
    let second = owner.wallet(&[&bank, &post]).pay(&nodes, payment(b"2")).await.unwrap();
    assert_eq!(second.superseded.len(), 1);

    let mut follower = nodes.follow(FollowOptions { stop_at_end: true, ..FollowOptions::default() });
    while follower.next().await.unwrap().is_some() {}
    let is_void = |id| follower.voids().iter().any(|void| void.covers(id));
    assert_eq!([&first.id, &second.superseded[0], &second.id].map(is_void), [true, true, false]);
}

#[tokio::test]
async fn a_sponsor_is_unready_while_no_node_shows_it_the_network_and_endorses_all_the_same() {
    let owner = Owner::new();
    let mut node = Node::start(&format!("--owner {}", owner.key));
    owner.add_sponsor("bank");
    let bank = owner.start_sponsor("bank", &node);
    let readiness = || {
        let mut stream = TcpStream::connect(&bank.1).unwrap();
        stream.write_all(b"GET /readyz HTTP/1.0\r\n\r\n").unwrap();
        std::io::read_to_string(stream).unwrap()
    };
    until("it is ready", || readiness().ends_with("\nready\n"));
    assert!(readiness().contains("cache-control: no-store"));

    node.kill();
    until("it is unready", || readiness().contains("no node that shows it clones"));
    owner.wallet(&[&bank]).endorse(payment(b"1")).await.unwrap();
    node.restart();
    until("it is ready again", || readiness().ends_with("\nready\n"));
}

#[tokio::test]
async fn a_burst_beyond_a_slices_budget_is_endorsed_whole_and_a_malformed_payment_fails_alone() {
    let owner = Owner::new();
    let node = Node::start(&format!("--owner {}", owner.key));
    owner.add_sponsor("bank");
    let bank = owner.start_sponsor("bank", &node);
    let terms =
        Vec::from_iter((0..600u32).map(|it| vec![it as u8; if it == 300 { 65_400 } else { 1 + it as usize / 256 }]));
    let mut results = owner.wallet(&[&bank]).endorse_all(&Vec::from_iter(terms.iter().map(|it| payment(it)))).await;
    assert!(matches!(results.remove(300), Err(EndorseError::Refused(_))));
    let payments = Vec::from_iter(results.into_iter().map(Result::unwrap));
    let nodes = network(&[&node]);
    node.client().submit_batch(&payments).await.unwrap();
    for payment in &payments {
        nodes.submit_transaction(payment).await.unwrap();
    }
    assert_eq!(node.client().status().await.unwrap().transactions, 599);
}

#[tokio::test]
async fn concurrent_calls_each_get_their_own_payment_though_others_are_cancelled() {
    let owner = Owner::new();
    let node = Node::start(&format!("--owner {}", owner.key));
    owner.add_sponsor("bank");
    let bank = owner.start_sponsor("bank", &node);
    let wallet = owner.wallet(&[&bank]);
    wallet.endorse(payment(b"")).await.unwrap();
    let call = |number: u8| {
        let wallet = wallet.clone();
        tokio::spawn(async move { wallet.endorse(payment(&[number])).await.unwrap().payload()[0] })
    };
    let calls = Vec::from_iter((0..200).map(call));
    tokio::task::yield_now().await;
    calls.iter().step_by(2).for_each(|call| call.abort());
    for (number, call) in (0..).zip(calls).skip(1).step_by(2) {
        assert_eq!(call.await.unwrap(), number);
    }
}

#[tokio::test]
async fn a_reload_replaces_a_gateways_token_and_keeps_its_count_and_a_faulty_one_changes_nothing() {
    let owner = Owner::new();
    let node = Node::start(&format!("--owner {}", owner.key));
    owner.add_sponsor("bank");
    let bank = owner.start_sponsor("bank", &node);
    // That waits until the book has its first slice.
    let stamp_ms = owner.wallet(&[&bank]).endorse(payment(b"")).await.unwrap().id().created_ms;
    let ask = async |token: &str, payer: u8, is_forged: bool| {
        let draft = Draft::sign(&owner.network(), stamp_ms, &[], b"", &[payer; 32].into()).unwrap();
        let mut bytes = draft.bytes().to_vec();
        *bytes.last_mut().unwrap() ^= u8::from(is_forged);
        let sponsor = Sponsor::new(&bank.1).unwrap().with_token(token).unwrap();
        sponsor.endorse(&[&bytes]).await.map(|mut it| it.results.remove(0))
    };
    let reload = |customers: &str| {
        owner.write("bank.toml", customers);
        kill_process(Pid::from_child(&bank.0), Signal::HUP).unwrap();
    };
    assert!(matches!(ask(TOKEN, 10, true).await, Ok(Err(Denial::Refused { .. }))));
    assert!(matches!(ask(TOKEN, 10, false).await, Ok(Ok(_))));
    reload("[shop]\ntoken = 'another-token-of-the-shop'");
    owner.until_logged("bank", "the reload has changed nothing", 1);
    assert!(matches!(ask(TOKEN, 11, false).await, Ok(Ok(_))));
    reload("[shop]\ntoken = 'another-token-of-the-shop'\ntotal-per-minute = 2");
    owner.until_logged("bank", "are in force", 2);
    assert!(matches!(ask(TOKEN, 12, false).await, Err(tidewire_client::Error::Refused { status: 401, .. })));
    assert!(matches!(ask("another-token-of-the-shop", 12, false).await, Ok(Err(Denial::Limit { .. }))));
}

/// H700 and H701.
#[tokio::test]
async fn a_grant_that_the_register_has_lost_fails_the_revocation_and_is_named_with_the_flags_that_revoke_it() {
    let owner = Owner::new();
    let node = Node::start(&format!("--owner {}", owner.key));
    let key = owner.add_sponsor("bank");
    let bank = owner.start_sponsor("bank", &node);
    let paid = owner.wallet(&[&bank]).pay(&network(&[&node]), payment(b"1")).await.unwrap();
    let revoke = |register| format!("revoke --owner-key owner --register {register} --api {}", node.api());
    owner.run(&format!("grant --owner-key owner --register old --sponsor {key} --rate 1MB")).unwrap();
    let [advice, other] = ["old", "lost"].map(|register| {
        let complaint = owner.run(&format!("{} --sponsor {key}", revoke(register))).unwrap_err();
        complaint.split_once("revoke it with ").expect(&complaint).1.to_owned()
    });
    assert_eq!(advice, other);
    owner.run(&format!("{} {advice}", revoke("old"))).unwrap();
    let digest = node.client().digest(0, u64::MAX).await.unwrap();
    assert!(digest.voids.iter().any(|void| void.covers(&paid.id)), "{digest:?}");
    owner.run(&format!("{} --sponsor {key}", revoke("old"))).unwrap();
}

/// W703.
#[test]
fn a_revocation_without_the_register_spares_all_that_is_stamped_before_its_start() {
    let owner = Owner::new();
    let period = "--from 2090-01-01T00:00:01Z --until 2091-01-01T00:00:00Z";
    let line = owner.run(&format!("revoke --owner-key owner --account 7 {period} --print-for now")).unwrap();
    let start_ms = u64::from_str_radix(&line[24..32], 16).unwrap() * grants::Period::STEP_MS;
    assert!((3_786_912_001_000..3_786_912_002_024).contains(&start_ms), "{start_ms}");
}

/// T704 and H707.
#[tokio::test]
async fn the_commands_print_a_payments_terms_and_say_at_once_that_it_is_void() {
    let owner = Owner::new();
    let [node, other] = [(); 2].map(|()| Node::start(&format!("--owner {}", owner.key)));
    let key = owner.add_sponsor("bank");
    let bank = owner.start_sponsor("bank", &node);
    let id = owner.wallet(&[&bank]).pay(&network(&[&node]), payment(b"1: to Bob")).await.unwrap().id;
    assert_eq!(owner.run(&format!("get {id} --api {}", node.api())).unwrap(), "1: to Bob");
    for api in [node.api(), other.api()] {
        owner.run(&format!("revoke --owner-key owner --sponsor {key} --api {api}")).unwrap();
    }

    let got = owner.command(&format!("get {id} --patience 5s --api {}", other.api())).output().unwrap();
    assert_eq!(got.status.code(), Some(1), "{got:?}");
    let watched = owner.command(&format!("watch --no-follow --json --api {}", node.api())).output().unwrap();
    assert!(String::from_utf8_lossy(&watched.stderr).contains("these payments are void"), "{watched:?}");
    let first: serde_json::Value =
        serde_json::Deserializer::from_slice(&watched.stdout).into_iter().next().unwrap().unwrap();
    let alice = data_encoding::HEXLOWER.encode(&keys::public(&ALICE.into()));
    assert_eq!([&first["payer"], &first["terms"]], [&alice, "MTogdG8gQm9i"]);
    assert_eq!(first["void"], true);
}
