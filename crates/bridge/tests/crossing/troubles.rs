//! One bridge, whose node has troubles that break no connection. All of it runs in this process.

use parking_lot::Mutex;
use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;
use tempfile::TempDir;
use tidewire_bridge::legacy::Limits;
use tidewire_bridge::{Payment, legacy, stand_in};
use tidewire_client::{AdmissionsQuery, Answer, Client, Readiness};
use tidewire_node::{Config, Directory, Node, POOL_FOLDER, WallClock};
use tidewire_transaction::Transaction;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use crate::networks::{DEADLINE, now_ms, read_until_all, until};

const HOUR_MS: u64 = 3_600_000;
/// A bridge behind a proxy has to be given one.
const ADMIN_TOKEN: &str = "the-token-of-the-bridge";

pub fn config_in(folder: &std::path::Path) -> Config {
    Config { admin_token: ADMIN_TOKEN.parse().ok(), ..Config::local(folder) }
}

fn operator_at(address: impl ToString) -> Client {
    Client::new(&address.to_string()).unwrap().with_token(ADMIN_TOKEN).unwrap()
}

#[derive(Default)]
pub struct Clock {
    pub ahead_ms: AtomicU64,
}

impl WallClock for Clock {
    fn unix_ms(&self) -> u64 {
        now_ms() + self.ahead_ms.load(SeqCst)
    }
}

/// A lone node with a new folder.
pub fn start_node(clock: &Arc<Clock>) -> (Node, TempDir) {
    let folder = tempfile::tempdir().unwrap();
    let disk = Box::new(Directory::lock(&folder.path().join(POOL_FOLDER)).unwrap());
    let config = Config { listen: None, ..config_in(folder.path()) };
    (Node::start_on(config, disk, clock.clone()).unwrap(), folder)
}

/// A lone node that has these on its disk, and not in its memory.
async fn start_holding(transactions: &[Transaction]) -> (Node, TempDir) {
    let folder = tempfile::tempdir().unwrap();
    let config = Config { listen: None, ..config_in(folder.path()) };
    let node = Node::start(config.clone()).unwrap();
    let client = client_of(&node);
    let is_accepted = |answer: &Answer| matches!(answer, Answer::Accepted { .. });
    let submit = async || client.submit_batch(transactions).await.ok()?.iter().all(is_accepted).then_some(());
    until("they are accepted", submit).await;
    node.stop().unwrap();
    // A process that another test is just starting shares the lock on the folder for a moment.
    (until("the node has started again", async || Node::start(config.clone()).ok()).await, folder)
}

/// Overwrites a transaction on the disk, and has the node find out.
async fn destroy(victim: &Transaction, folder: &TempDir, client: &Client) {
    let overwrite = |path| {
        let (file, payload) = (fs::File::options().write(true).open(&path).ok()?, victim.payload());
        let offset = fs::read(&path).ok()?.windows(payload.len()).position(|window| window == payload)?;
        file.write_all_at(&[0xff; 8], offset as u64).ok()
    };
    let has_found_out = async || {
        // The node may rename the file just then, as it does when it seals one.
        fs::read_dir(folder.path().join(POOL_FOLDER)).unwrap().for_each(|entry| _ = overwrite(entry.unwrap().path()));
        let _ = client.transaction(victim.id()).await;
        (client.status_json().await.ok()?["damage_found"] != 0).then_some(())
    };
    until("the node has found the damage", has_found_out).await;
}

/// Whether a request is answered 503 in place of the node, by its first line and the size of its body.
pub trait Refuses: Fn(&str, usize) -> bool + Send + Sync + 'static {}
impl<T: Fn(&str, usize) -> bool + Send + Sync + 'static> Refuses for T {}

/// What lies between the bridge and its node.
struct Proxy {
    node: Mutex<SocketAddr>,
    refuses: Box<dyn Refuses>,
    /// Whether a refusal passes for the node's own.
    says_busy: AtomicBool,
    /// How often the bridge has asked for the node's status, as it does in each round.
    rounds: AtomicU64,
    /// What it makes of the node's status in each round. The length must stay the same.
    edit_status: Mutex<fn(String, u64) -> String>,
    /// How many of those it has changed.
    edits: AtomicU64,
}

impl Proxy {
    /// Passes on one request, and closes once the node has.
    async fn serve(self: Arc<Self>, bridge: TcpStream) -> Option<()> {
        let (mut bridge, mut head) = (BufReader::new(bridge), String::new());
        while !head.ends_with("\r\n\r\n") {
            bridge.read_line(&mut head).await.ok().filter(|&size| size > 0)?;
        }
        let size = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        let mut body = vec![0; size.unwrap_or(0)];
        bridge.read_exact(&mut body).await.ok()?;
        let is_status = head.starts_with("GET /v1/status");
        let round = self.rounds.fetch_add(is_status.into(), SeqCst);
        if (self.refuses)(head.lines().next()?, body.len()) {
            let busy = if self.says_busy.load(SeqCst) { r#"{"code":"busy","detail":""}"# } else { "" };
            let answer = format!("HTTP/1.1 503 Refused\r\nconnection: close\r\n\r\n{busy}");
            return bridge.write_all(answer.as_bytes()).await.ok();
        }
        let address = *self.node.lock();
        let (mut node, head) =
            (TcpStream::connect(address).await.ok()?, head.replacen("\r\n", "\r\nconnection: close\r\n", 1));
        node.write_all(&[head.as_bytes(), &body].concat()).await.ok()?;
        if is_status {
            let (mut status, edit) = (String::new(), *self.edit_status.lock());
            node.read_to_string(&mut status).await.ok()?;
            let edited = edit(status.clone(), round);
            self.edits.fetch_add((edited != status).into(), SeqCst);
            return bridge.write_all(edited.as_bytes()).await.ok();
        }
        tokio::io::copy(&mut node, &mut bridge).await.ok().map(drop)
    }
}

pub struct Crossing {
    proxy: Arc<Proxy>,
    pub legacy: String,
}

impl Crossing {
    /// Starts the bridge once the legacy node has this backlog.
    pub async fn start(node: &Node, refuses: impl Refuses, backlog: &[Payment]) -> Self {
        let (listener, legacy) = listen().await;
        tokio::spawn(stand_in::run(listener, Vec::new()));
        pay_on(&legacy, backlog).await;
        Self::start_between(node, refuses, legacy).await
    }

    pub async fn start_between(node: &Node, refuses: impl Refuses, legacy: String) -> Self {
        let (api, address) = listen().await;
        let proxy = Arc::new(Proxy {
            node: node.api_address().into(),
            refuses: Box::new(refuses),
            says_busy: false.into(),
            rounds: 0.into(),
            edits: 0.into(),
            edit_status: Mutex::new(|status, _| status),
        });
        let crossing = Self { proxy: proxy.clone(), legacy: legacy.clone() };
        tokio::spawn(async move {
            while let Ok((bridge, _)) = api.accept().await {
                tokio::spawn(proxy.clone().serve(bridge));
            }
        });
        tokio::spawn(async move { tidewire_bridge::run(operator_at(address), &legacy, Limits::default()).await });
        crossing
    }

    pub async fn pay_on_legacy(&self, payments: &[Payment]) {
        pay_on(&self.legacy, payments).await;
    }

    /// Waits until the bridge has begun and ended a few more rounds.
    pub async fn let_it_work(&self) {
        let enough = self.proxy.rounds.load(SeqCst) + 4;
        until("the bridge has gone round", async || (self.proxy.rounds.load(SeqCst) >= enough).then_some(())).await;
    }

    /// An edit replaces text, which it would not find if the node spelt its status otherwise.
    async fn assert_status_is_edited(&self) {
        until("an edit has changed a status", async || (self.proxy.edits.load(SeqCst) > 0).then_some(())).await;
    }

    /// The transaction that carries a payment, once the node has one.
    pub async fn carrier_of(&self, payment: &Payment) -> Transaction {
        let (client, query) = (self.client(), AdmissionsQuery { bodies: true, ..AdmissionsQuery::default() });
        let find = async || {
            let mut admissions = client.admissions(&query).await.ok()?;
            loop {
                let bodies = admissions.next().await.ok()??.into_iter().filter_map(|admission| admission.body);
                let mut transactions = bodies.map(|body| Transaction::parse(body).unwrap());
                if let Some(carrier) = transactions.find(|it| it.payload() == payment.bytes()) {
                    return Some(carrier);
                }
            }
        };
        until("the payment has crossed", find).await
    }

    /// One that goes straight to the node.
    pub fn client(&self) -> Client {
        operator_at(*self.proxy.node.lock())
    }
}

pub async fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

async fn pay_on(legacy: &str, payments: &[Payment]) {
    let (reader, mut writer) = legacy::dial(legacy).await.unwrap();
    writer.send(payments).await.unwrap();
    read_until_all(reader, payments).await;
}

/// A legacy node behind a thin line. It sends its pool from the beginning on each link.
pub async fn trickle(listener: TcpListener, pool: Vec<Payment>, on_link: impl Fn()) {
    while let Ok((stream, _)) = listener.accept().await {
        on_link();
        let Ok((mut reader, mut writer)) = legacy::link(stream) else { continue };
        let send = async {
            for payment in pool.chunks(1) {
                let _ = writer.send(payment).await;
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            () = send => {}
            () = async { while reader.receive().await.is_ok() {} } => {}
        }
    }
}

/// Waits until a ledger that follows this node has been given a payment.
async fn reaches_a_ledger(node: &Node, payment: &Payment) {
    let query = AdmissionsQuery { follow: true, bodies: true, ..AdmissionsQuery::default() };
    let mut admissions = client_of(node).admissions(&query).await.unwrap();
    let follow = async {
        let carries = |body| Transaction::parse(body).unwrap().payload() == payment.bytes();
        while !admissions.next().await.unwrap().unwrap().into_iter().filter_map(|it| it.body).any(carries) {}
    };
    tokio::time::timeout(DEADLINE, follow).await.expect("the payment has not reached a ledger");
}

pub fn client_of(node: &Node) -> Client {
    operator_at(node.api_address())
}

pub fn payment(terms: &[u8]) -> Payment {
    Payment::new(now_ms(), &[], terms).unwrap()
}

/// As when it is killed between two requests, and is back before the next.
#[tokio::test]
async fn what_a_node_has_lost_in_a_restart_that_failed_no_request_crosses_again() {
    let ((first, _folder), lost) = (start_node(&Arc::default()), payment(b"lost"));
    let crossing = Crossing::start(&first, |_, _| false, std::slice::from_ref(&lost)).await;
    crossing.carrier_of(&lost).await;
    crossing.let_it_work().await;
    // Two starts within a moment pass for one.
    tokio::time::sleep(Duration::from_secs(1)).await;

    let (second, _folder) = start_node(&Arc::default());
    *crossing.proxy.node.lock() = second.api_address();
    crossing.carrier_of(&lost).await;
}

#[tokio::test]
async fn once_a_nodes_clock_is_put_right_all_crosses_that_it_made_look_too_old() {
    let (clock, parent) = (Arc::default(), payment(b"parent"));
    let (node, _folder) = start_node(&clock);
    let crossing = Crossing::start(&node, |_, _| false, std::slice::from_ref(&parent)).await;
    let parents_id = *crossing.carrier_of(&parent).await.id();

    clock.ahead_ms.store(3 * HOUR_MS, SeqCst);
    let child = Payment::new(now_ms(), &[parent.id()], b"child").unwrap();
    crossing.pay_on_legacy(std::slice::from_ref(&child)).await;
    crossing.let_it_work().await;
    clock.ahead_ms.store(0, SeqCst);
    assert!(crossing.carrier_of(&child).await.parents().eq([parents_id]));
}

/// A peer that shows more than it sends can keep it so until expiry, and so can a file that cannot be read.
#[tokio::test]
async fn a_node_that_is_ready_but_vouches_for_no_listing_holds_up_neither_direction() {
    let ((node, _folder), [leaving, coming]) = (start_node(&Arc::default()), [b"1", b"2"].map(|terms| payment(terms)));
    let refuses = |request: &str, _| request.contains("follow=false") && !request.contains("partial=true");
    let crossing = Crossing::start(&node, refuses, std::slice::from_ref(&coming)).await;
    let (client, envelope) = (crossing.client(), Transaction::new(leaving.time_ms(), &[], leaving.bytes()).unwrap());
    let submit = async || matches!(client.submit(&envelope).await, Ok(Answer::Accepted { .. })).then_some(());
    until("it is accepted", submit).await;
    let (reader, _writer) = legacy::dial(&crossing.legacy).await.unwrap();
    read_until_all(reader, &[leaving]).await;
    crossing.carrier_of(&coming).await;
}

/// A node lets a body take a minute, so a line that is thin enough never gets a full batch through.
#[tokio::test]
async fn a_backlog_crosses_though_no_full_batch_would() {
    let (node, _folder) = start_node(&Arc::default());
    let backlog: Vec<_> = (0..=u8::MAX).map(|serial| payment(&[serial; 1000])).collect();
    let crossing = Crossing::start(&node, |_, size| size > 100_000, &backlog).await;
    crossing.carrier_of(backlog.last().unwrap()).await;
}

/// As in a virtual machine whose clock is set from its host's now and then. Reading both pools can take minutes.
#[tokio::test]
async fn payments_cross_though_the_nodes_clock_is_set_by_a_second_again_and_again() {
    let clock = Arc::<Clock>::default();
    let (node, _folder) = start_node(&clock);
    let sets_the_clock = move |request: &str, _| {
        clock.ahead_ms.fetch_xor(if request.contains("/v1/status") { 1000 } else { 0 }, SeqCst);
        false
    };
    let (crossing, late) = (Crossing::start(&node, sets_the_clock, &[]).await, payment(b"late"));
    let backlog: Vec<_> = (0..2000_u32).map(|serial| payment(&serial.to_be_bytes())).chain([late.clone()]).collect();
    crossing.pay_on_legacy(&backlog).await;
    crossing.carrier_of(&late).await;
}

#[tokio::test]
async fn what_a_node_has_lost_to_damage_crosses_again() {
    let (lost, other) = (payment(b"lost"), payment(b"other"));
    let envelopes = [&lost, &other].map(|it| Transaction::new(it.time_ms(), &[], it.bytes()).unwrap());
    let (node, folder) = start_holding(&envelopes).await;
    let crossing = Crossing::start(&node, |_, _| false, &[lost.clone(), other]).await;
    crossing.let_it_work().await;
    destroy(&envelopes[0], &folder, &crossing.client()).await;
    crossing.carrier_of(&lost).await;
}

async fn refusal_to_run(node: Client, legacy: &str, limits: Limits) -> String {
    let end = tokio::time::timeout(DEADLINE, tidewire_bridge::run(node, legacy, limits)).await;
    end.expect("it runs").unwrap_err().to_string()
}

/// N32.
#[tokio::test]
async fn a_bridge_does_not_run_if_the_legacy_node_grants_only_one_link_at_a_time() {
    let ((node, _folder), (listener, legacy)) = (start_node(&Arc::default()), listen().await);
    tokio::spawn(async move {
        let _first = listener.accept().await;
        while listener.accept().await.is_ok() {}
    });
    assert!(refusal_to_run(client_of(&node), &legacy, Limits::default()).await.contains("no second link"));
}

/// N49.
#[tokio::test]
async fn nor_if_the_legacy_network_allows_payments_that_could_not_cross() {
    for (legacy_size_max, legacy_parents_max) in [(62_967, 64), (62_966, 65)] {
        let (node, limits) = (Client::new("127.0.0.1:1").unwrap(), Limits { legacy_size_max, legacy_parents_max });
        assert!(refusal_to_run(node, "127.0.0.1:1", limits).await.contains("could not cross"));
    }
}

#[tokio::test]
async fn nor_if_its_node_takes_no_imports_from_it() {
    let (folder, admin_token) = (tempfile::tempdir().unwrap(), "correct-horse-battery-staple".parse().ok());
    let node = Node::start(Config { listen: None, admin_token, ..config_in(folder.path()) }).unwrap();
    assert!(refusal_to_run(client_of(&node), "127.0.0.1:1", Limits::default()).await.contains("no imports"));
}

#[tokio::test]
async fn a_backlog_crosses_a_thin_legacy_line_though_the_node_finds_damage_again_and_again() {
    carry_through_recurring_damage(|_, _| false, || {}).await;
}

#[tokio::test]
async fn so_it_does_if_the_node_is_often_busy_too() {
    let batches = AtomicU64::new(0);
    let every_other = move |request: &str, _| request.contains("/v1/batches") && batches.fetch_add(1, SeqCst) % 2 == 1;
    carry_through_recurring_damage(every_other, || {}).await;
}

#[tokio::test]
async fn or_is_busy_after_each_start_of_the_bridge() {
    let batches = Arc::new(AtomicU64::new(0));
    let counter = batches.clone();
    let first_two = move |request: &str, _| request.contains("/v1/batches") && counter.fetch_add(1, SeqCst) < 2;
    carry_through_recurring_damage(first_two, move || batches.store(0, SeqCst)).await;
}

async fn carry_through_recurring_damage(is_busy: impl Refuses, on_link: impl Fn() + Send + 'static) {
    let ((node, _folder), (listener, legacy)) = (start_node(&Arc::default()), listen().await);
    let backlog: Vec<_> = (0..30).map(|serial| Payment::new(now_ms() - 60_000, &[], &[serial]).unwrap()).collect();
    tokio::spawn(trickle(listener, backlog.clone(), on_link));
    let crossing = Crossing::start_between(&node, is_busy, legacy).await;
    crossing.proxy.says_busy.store(true, SeqCst);
    *crossing.proxy.edit_status.lock() =
        |status, round| status.replace(r#""damage_found":0"#, &format!(r#""damage_found":{}"#, round % 10));
    crossing.carrier_of(backlog.last().unwrap()).await;
    crossing.assert_status_is_edited().await;
}

/// No sign tells that the legacy node has sent its pool: these are newer than the link, and take 7 s.
#[tokio::test]
async fn damage_never_has_the_bridge_give_up_its_legacy_link() {
    let ((node, _folder), (listener, legacy)) = (start_node(&Arc::default()), listen().await);
    let backlog: Vec<_> = (0..70).map(|serial| Payment::new(now_ms() + 30_000, &[], &[serial]).unwrap()).collect();
    let links = Arc::new(AtomicU64::new(0));
    let counter = links.clone();
    tokio::spawn(trickle(listener, backlog.clone(), move || _ = counter.fetch_add(1, SeqCst)));
    let crossing = Crossing::start_between(&node, |_, _| false, legacy).await;
    *crossing.proxy.edit_status.lock() =
        |status, round| status.replace(r#""damage_found":0"#, &format!(r#""damage_found":{}"#, round % 10));
    crossing.carrier_of(backlog.last().unwrap()).await;
    crossing.assert_status_is_edited().await;
    assert_eq!(links.load(SeqCst), 1);
}

#[tokio::test]
async fn a_child_of_what_damage_has_taken_waits_for_that_and_names_it() {
    let lost = payment(b"lost parent");
    let envelope = Transaction::new(lost.time_ms(), &[], lost.bytes()).unwrap();
    let (node, folder) = start_holding(std::slice::from_ref(&envelope)).await;
    let crossing = Crossing::start(&node, |_, _| false, std::slice::from_ref(&lost)).await;
    crossing.let_it_work().await;
    destroy(&envelope, &folder, &crossing.client()).await;
    let child = Payment::new(now_ms(), &[lost.id()], b"child").unwrap();
    crossing.pay_on_legacy(std::slice::from_ref(&child)).await;
    assert!(crossing.carrier_of(&child).await.parents().eq([*envelope.id()]));
}

#[tokio::test]
async fn a_parent_that_is_lost_for_good_holds_up_neither_strangers_nor_its_descendants() {
    carry_past_a_lost_parent(None, None).await;
}

/// As when another file cannot be read.
#[tokio::test]
async fn nor_does_it_for_long_if_the_node_stays_partial() {
    // The node may say so itself. The space makes that count as an edit too.
    let caught_up_and_partial = |status: String, _| match status.contains(r#""caught_up":true"#) {
        true => status.replace(r#""partial":false"#, r#""partial":true"#).replace(r#""partial":"#, r#""partial": "#),
        false => status,
    };
    carry_past_a_lost_parent(None, Some(caught_up_and_partial)).await;
}

#[tokio::test]
async fn nor_does_it_keep_them_from_a_peer() {
    let folder = tempfile::tempdir().unwrap();
    carry_past_a_lost_parent(Some(&Node::start(config_in(folder.path())).unwrap()), None).await;
}

/// The envelopes are not those that the bridge makes, as if it had been late. So the lost one never comes back.
async fn carry_past_a_lost_parent(peer: Option<&Node>, edit_status: Option<fn(String, u64) -> String>) {
    let parent = payment(b"parent");
    let child = Payment::new(parent.time_ms(), &[parent.id()], b"child").unwrap();
    let lost = Transaction::new(parent.time_ms() - 1, &[], parent.bytes()).unwrap();
    let orphan = Transaction::new(child.time_ms(), &[*lost.id()], child.bytes()).unwrap();
    let (node, folder) = start_holding(&[lost.clone(), orphan]).await;
    let client = client_of(&node);
    destroy(&lost, &folder, &client).await;
    until("it is not ready", async || (client.readiness().await.ok()? != Readiness::Ready).then_some(())).await;
    let seeds = peer.iter().map(|peer| peer.listen_address().unwrap().into()).collect();
    node.reload(&Config { seeds, ..config_in(folder.path()) }).unwrap();

    let (stranger, grandchild) = (payment(b"stranger"), Payment::new(now_ms(), &[child.id()], b"grandchild").unwrap());
    let crossing = Crossing::start(&node, |_, _| false, &[parent, child, stranger.clone(), grandchild.clone()]).await;
    *crossing.proxy.edit_status.lock() = edit_status.unwrap_or(|status, _| status);
    reaches_a_ledger(peer.unwrap_or(&node), &stranger).await;
    reaches_a_ledger(peer.unwrap_or(&node), &grandchild).await;
    if edit_status.is_some() {
        crossing.assert_status_is_edited().await;
    }
}

#[tokio::test]
async fn a_punctual_payment_keeps_its_time_though_the_nodes_clock_is_over_a_minute_ahead() {
    let ((node, _folder), punctual) = (start_node(&Arc::new(Clock { ahead_ms: 65_000.into() })), payment(b"punctual"));
    let crossing = Crossing::start(&node, |_, _| false, std::slice::from_ref(&punctual)).await;
    assert_eq!(crossing.carrier_of(&punctual).await.id().created_ms, punctual.time_ms());
}

/// W92. To a lone node and its bridge, a clock that both have wrong looks the same as a payment that is late or early.
#[tokio::test]
async fn so_does_every_other_payment() {
    let (node, _folder) = start_node(&Arc::default());
    let dated = |seconds: i64| Payment::new(now_ms().strict_add_signed(1000 * seconds), &[], b"").unwrap();
    let backlog = [-3000, 600, -130, 115, -70, 70].map(dated);
    let crossing = Crossing::start(&node, |_, _| false, &backlog).await;
    for payment in &backlog {
        assert_eq!(crossing.carrier_of(payment).await.id().created_ms, payment.time_ms());
    }
}

#[tokio::test]
async fn nothing_is_wrapped_by_a_clock_that_no_other_confirms() {
    let (node, _folder) = start_node(&Arc::new(Clock { ahead_ms: (HOUR_MS / 2).into() }));
    let crossing = Crossing::start(&node, |_, _| false, &[payment(b"payment")]).await;
    crossing.let_it_work().await;
    assert_eq!(crossing.client().status().await.unwrap().transactions, 0);
}
