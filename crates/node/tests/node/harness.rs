//! Nodes on loopback, with a disk and a clock that a test can tamper with.

use serde_json::Value;
use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use tempfile::TempDir;
use tidewire_node::{Config, Directory, Disk, File, Interceptor, Node, SystemClock, WallClock};
use tidewire_protocol::wire::Hello;
use tidewire_protocol::{Input, Message, Now, Output};
use tidewire_transaction::Transaction;

/// Only ends a test that would otherwise hang.
const DEADLINE: Duration = Duration::from_secs(60);

pub struct TestNode {
    pub node: Node,
    pub faults: Arc<Faults>,
    pub config: Config,
    folder: TempDir,
}

impl TestNode {
    pub fn start(adjust: impl FnOnce(&mut Config)) -> Self {
        Self::start_behind(None, adjust)
    }

    /// A network of one, which has nothing to catch up on.
    pub fn start_alone(adjust: impl FnOnce(&mut Config)) -> Self {
        Self::start(|config| {
            config.listen = None;
            adjust(config);
        })
    }

    /// Its clock is ahead from before it has a folder.
    pub fn start_ahead(ahead_ms: u64, adjust: impl FnOnce(&mut Config)) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let mut config = Config::local(folder.path());
        adjust(&mut config);
        Self::start_in(folder, None, config, Arc::new(Faults { clock_ahead_ms: ahead_ms.into(), ..Faults::default() }))
    }

    pub fn start_tapped(tap: &Tap, adjust: impl FnOnce(&mut Config)) -> Self {
        Self::start_behind(Some(Box::new(Tapped { tap: tap.clone(), outputs: VecDeque::new() })), adjust)
    }

    pub fn start_behind(interceptor: Option<Box<dyn Interceptor>>, adjust: impl FnOnce(&mut Config)) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let mut config = Config::local(folder.path());
        adjust(&mut config);
        Self::start_in(folder, interceptor, config, Arc::default())
    }

    /// Stops it, lets the caller change its settings or its folder, and starts it again.
    pub fn restart(mut self, meanwhile: impl FnOnce(&mut Config)) -> Self {
        self.node.stop().unwrap();
        meanwhile(&mut self.config);
        Self::start_in(self.folder, None, self.config, self.faults)
    }

    /// Restarts it as if a peer had told it the time since the boot, so that it accepts while its seeds are down.
    pub fn once_told(self) -> Self {
        self.restart(|config| edit_clock_record(&config.data_dir, "told never", "told since-boot"))
    }

    fn start_in(
        folder: TempDir,
        interceptor: Option<Box<dyn Interceptor>>,
        config: Config,
        faults: Arc<Faults>,
    ) -> Self {
        let node =
            Node::start_behind(interceptor, config.clone(), faults.disk_in(folder.path()), faults.clone()).unwrap();
        Self { node, faults, config, folder }
    }

    /// A node that dials this one by the name `localhost`.
    pub fn start_dialler(&self, proxy: Option<SocketAddr>) -> Self {
        let seed = format!("localhost:{}", self.node.listen_address().unwrap().port()).parse().unwrap();
        Self::start(|config| (config.seeds, config.listen, config.proxy) = (vec![seed], None, proxy))
    }

    /// Sends a request's head, and leaves the rest to the caller.
    pub fn begin(&self, method: &str, path: &str, length: usize) -> TcpStream {
        begin(self.node.api_address(), (method, path), "", length).unwrap()
    }

    /// The status and the body of the answer.
    pub fn request(&self, method: &str, path: &str, body: &[u8]) -> (u16, Vec<u8>) {
        let is_for_operators = ["/v1/admin/", "/v1/imports"].iter().any(|start| path.starts_with(start));
        let rights = if is_for_operators { admin_header(&self.config) } else { String::new() };
        request_with(self.node.api_address(), (method, path), &rights, body).expect("the node hung up")
    }

    pub fn json(&self, method: &str, path: &str, body: &[u8]) -> Value {
        serde_json::from_slice(&self.request(method, path, body).1).unwrap()
    }

    /// The answer's `code`.
    pub fn submit(&self, transaction: &Transaction) -> Value {
        self.json("POST", "/v1/transactions", transaction.bytes())["code"].take()
    }

    /// Submits a repeat, which must be accepted. It may get `busy` first, but only if the machine has held the node up
    /// until a time limit ran out, or `excuses` does for that detail after that time.
    pub fn repeat(&self, transaction: &Transaction, mut excuses: impl FnMut(&str, Duration) -> bool) {
        eventually("the repeat is accepted", || {
            let (began, answer) = (Instant::now(), self.json("POST", "/v1/transactions", transaction.bytes()));
            let (took, detail) = (began.elapsed(), answer["detail"].as_str().unwrap_or_default());
            let was_held_up =
                took.as_millis() >= 500 && ["processor time", "cannot be read"].iter().any(|it| detail.contains(it));
            assert!(answer["code"] == "accepted" || was_held_up || excuses(detail, took), "{answer}");
            answer["code"] == "accepted"
        });
    }

    /// The first answer to a GET that is not 503: a node with peers may stop being ready whenever it is held up.
    pub fn get_when_ready(&self, path: &str) -> (u16, Vec<u8>) {
        let mut answer = (503, Vec::new());
        eventually("the node is ready", || {
            answer = self.request("GET", path, b"");
            answer.0 != 503
        });
        answer
    }

    /// Submits until it is accepted: a node on a busy machine may be busy at any time.
    pub fn accept(&self, transaction: &Transaction) {
        eventually("it is accepted", || self.submit(transaction) == "accepted");
    }

    pub fn wait_for(&self, transaction: &Transaction) {
        eventually("it arrives", || self.holds(transaction));
    }

    /// It must list it first. A GET would fetch it from a peer, and so hide that neither the flood nor the repair has.
    pub fn holds(&self, transaction: &Transaction) -> bool {
        let id = transaction.id();
        let path = format!("/v1/admissions?follow=false&partial=true&sample={}", id.sample_number().max(1));
        String::from_utf8_lossy(&self.request("GET", &path, b"").1).contains(&id.to_string())
            && self.request("GET", &format!("/v1/transactions/{id}"), b"") == (200, transaction.bytes().to_vec())
    }

    /// The sum of the samples that begin so.
    pub fn metric(&self, prefix: &str) -> u64 {
        let text = String::from_utf8(self.request("GET", "/metrics", b"").1).unwrap();
        let samples = text.lines().filter(|line| line.starts_with(prefix));
        samples.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
    }
}

/// The line that shows the admin token that a node has made, if it has.
pub fn admin_header(config: &Config) -> String {
    let token = std::fs::read_to_string(config.data_dir.join(tidewire_node::ADMIN_TOKEN_FILE));
    token.map(|token| format!("Authorization: Bearer {}\r\n", token.trim())).unwrap_or_default()
}

fn begin(api: SocketAddr, (method, path): (&str, &str), headers: &str, length: usize) -> io::Result<TcpStream> {
    let mut stream = TcpStream::connect(api)?;
    stream.set_read_timeout(Some(DEADLINE))?;
    write!(stream, "{method} {path} HTTP/1.0\r\n{headers}Content-Length: {length}\r\n\r\n")?;
    Ok(stream)
}

/// [`TestNode::request`], for a node that may have gone.
pub fn request(api: SocketAddr, method: &str, path: &str, body: &[u8]) -> Option<(u16, Vec<u8>)> {
    request_with(api, (method, path), "", body)
}

fn request_with(api: SocketAddr, line: (&str, &str), headers: &str, body: &[u8]) -> Option<(u16, Vec<u8>)> {
    let mut stream = begin(api, line, headers, body.len()).ok()?;
    stream.write_all(body).ok()?;
    answer(stream)
}

/// The status and the body that a client is answered with, unless it is hung up on.
pub fn answer(mut client: TcpStream) -> Option<(u16, Vec<u8>)> {
    let mut reply = Vec::new();
    client.read_to_end(&mut reply).ok()?;
    let head_size = reply.windows(4).position(|window| window == b"\r\n\r\n")? + 4;
    Some((str::from_utf8(&reply[9..12]).unwrap().parse().unwrap(), reply.split_off(head_size)))
}

/// Makes a stopped node's folder show that its machine has been booted since.
pub fn reboot(data_dir: &std::path::Path) {
    edit_clock_record(data_dir, "\nuptime ", "\nuptime another-");
}

fn edit_clock_record(data_dir: &std::path::Path, from: &str, to: &str) {
    for name in ["state", "state.tidewire-copy"] {
        let text = std::fs::read_to_string(data_dir.join(name)).unwrap();
        let rest = text.split_once('\n').unwrap().1.trim_end_matches(' ').replace(from, to);
        std::fs::write(data_dir.join(name), format!("crc32 {:08x}\n{rest}", crc32fast::hash(rest.as_bytes()))).unwrap();
    }
}

/// For a test that opens very many sockets. Such tests take turns, since all share the process's limit on open files.
pub fn room_for_a_crowd() -> MutexGuard<'static, ()> {
    static ROOM: Mutex<()> = Mutex::new(());
    let room = ROOM.lock().unwrap_or_else(PoisonError::into_inner);
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    room
}

pub fn payment(payload_size: usize) -> Transaction {
    let payload: Vec<u8> = rand::random_iter().take(payload_size).collect();
    Transaction::new(SystemClock.unix_ms(), &[], &payload).unwrap()
}

/// As a member of a batch.
pub fn framed(transaction: &Transaction) -> Vec<u8> {
    [&(transaction.size() as u32).to_be_bytes()[..], transaction.bytes()].concat()
}

/// From now on, joins whoever connects to this port to that address.
pub fn forward(port: TcpListener, to: SocketAddr) {
    std::thread::spawn(move || {
        for near in port.incoming().map(Result::unwrap) {
            let Ok(far) = TcpStream::connect(to) else { return };
            for (mut from, mut to) in [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)] {
                std::thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Write)));
            }
        }
    });
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < DEADLINE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Listens in on what a node's protocol is told, and can hold its thread up.
#[derive(Clone, Default)]
pub struct Tap {
    gate: Arc<Mutex<()>>,
    is_at_gate: Arc<AtomicBool>,
    last_hello: Arc<Mutex<Option<Hello>>>,
    ticks: Arc<AtomicU64>,
}

impl Tap {
    /// Starves the relay's thread, from when this returns until the guard is dropped.
    pub fn stall(&self) -> MutexGuard<'_, ()> {
        let gate = self.gate.lock().unwrap();
        eventually("the relay has stalled", || self.is_at_gate.load(SeqCst));
        gate
    }

    /// The protocol is given one for each snapshot of the node, beside those of its timer.
    pub fn ticks(&self) -> u64 {
        self.ticks.load(SeqCst)
    }

    pub fn last_hello(&self) -> Hello {
        self.last_hello.lock().unwrap().clone().unwrap()
    }
}

struct Tapped {
    tap: Tap,
    outputs: VecDeque<Output>,
}

impl Interceptor for Tapped {
    fn handle(&mut self, _: Now, input: Input, protocol: &mut dyn FnMut(Input) -> Vec<Output>) {
        self.tap.is_at_gate.store(true, SeqCst);
        let gate = self.tap.gate.lock();
        self.tap.is_at_gate.store(false, SeqCst);
        drop(gate);
        self.tap.ticks.fetch_add(matches!(input, Input::Tick).into(), SeqCst);
        if let Input::Received { message: Message::Hello(hello), .. } = &input {
            *self.tap.last_hello.lock().unwrap() = Some(Hello::clone(hello));
        }
        self.outputs.extend(protocol(input));
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Health {
    #[default]
    Sound,
    SyncsHang,
    SyncsFail,
    Full,
    ReadsHang,
    ReadsFail,
    /// Only in the numbered files of earlier runs.
    OldReadsFail,
}

#[derive(Default)]
pub struct Faults {
    pub clock_ahead_ms: AtomicU64,
    disk: Mutex<Health>,
    changed: Condvar,
}

impl Faults {
    pub fn disk_in(self: &Arc<Self>, data_dir: &std::path::Path) -> Box<dyn Disk> {
        Box::new(Faulty(Directory::lock(&data_dir.join("pool")).unwrap(), self.clone(), true))
    }

    pub fn set_disk(&self, health: Health) {
        *self.disk.lock().unwrap() = health;
        self.changed.notify_all();
    }

    fn health_after(&self, hang: Health) -> Health {
        *self.changed.wait_timeout_while(self.disk.lock().unwrap(), DEADLINE, |health| *health == hang).unwrap().0
    }
}

impl WallClock for Faults {
    fn unix_ms(&self) -> u64 {
        SystemClock.unix_ms() + self.clock_ahead_ms.load(SeqCst)
    }
}

/// The flag says whether it is a numbered file that was there before it was opened.
struct Faulty<T>(T, Arc<Faults>, bool);

impl Disk for Faulty<Directory> {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Faulty(self.0.open(name)?, self.1.clone(), name.contains('.'))))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Faulty(self.0.create(name)?, self.1.clone(), false)))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

impl File for Faulty<Arc<dyn File>> {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let health = self.1.health_after(Health::ReadsHang);
        let fails = health == Health::ReadsFail || (health == Health::OldReadsFail && self.2);
        if fails { Err(io::Error::other("the cable is loose")) } else { self.0.read(offset, buffer) }
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let is_full = *self.1.disk.lock().unwrap() == Health::Full;
        if is_full { Err(io::ErrorKind::StorageFull.into()) } else { self.0.write(offset, bytes) }
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.0.truncate(size)
    }

    fn sync(&self) -> io::Result<()> {
        let health = self.1.health_after(Health::SyncsHang);
        if health == Health::SyncsFail { Err(io::Error::other("the platter fell off")) } else { self.0.sync() }
    }

    fn uncache(&self) {
        self.0.uncache();
    }
}
