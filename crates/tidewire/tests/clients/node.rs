//! A node in a process of its own.

use clap::{Args, FromArgMatches};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use std::net::{Ipv4Addr, TcpStream};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::time::{Duration, Instant};
use tempfile::TempDir;
use tidewire::node::Flags;
use tidewire_client::{Client, Network};
use tidewire_node::{Directory, POOL_FOLDER, SystemClock, WallClock};

/// Only ends a test that would otherwise hang.
pub const DEADLINE: Duration = Duration::from_secs(60);
/// A follower from "now" starts up to 5 s before that, if an answer is so long on its way.
pub const EARLY_START_MAX: Duration = Duration::from_millis(5100);
pub const HOUR_MS: i64 = 3_600_000;

pub struct Node {
    /// A loopback address to itself, so that its ports are still free when it comes back.
    ip: Ipv4Addr,
    flags: Vec<String>,
    folder: TempDir,
    process: Option<Child>,
    embedded: Option<tidewire_node::Node>,
}

impl Node {
    pub fn start(flags: &str) -> Self {
        let mut node = Self::absent(flags);
        node.restart();
        node
    }

    /// One that has an address, and is not running yet.
    pub fn absent(flags: &str) -> Self {
        static COUNT: AtomicU32 = AtomicU32::new(1);
        let ip = Ipv4Addr::from_bits(127 << 24 | (std::process::id() % 65_000 + 1) << 8 | COUNT.fetch_add(1, SeqCst));
        let flags = flags.replace("{ip}", &ip.to_string()).split_whitespace().map(String::from).collect();
        Self { ip, flags, folder: tempfile::tempdir().unwrap(), process: None, embedded: None }
    }

    /// Has a peer tell it the time, so that it accepts while its seeds are down. Both are stopped afterwards.
    pub fn once_told(mut self) -> Self {
        let peer = Self::start("--listen {ip}:17400");
        self.restart_as([self.arguments(), vec![format!("--seed={}", peer.address())]].concat(), Stdio::inherit());
        let record = || std::fs::read_to_string(self.folder().join("state.tidewire-copy")).unwrap_or_default();
        until("it has been told the time", || record().contains("since-boot"));
        self.stop();
        self
    }

    /// A listener, and a node that dials it.
    pub fn pair() -> (Self, Self) {
        let first = Self::start("--listen {ip}:17400");
        let second = Self::start(&format!("--seed {}:17400", first.ip));
        (first, second)
    }

    /// A pair whose clocks are both so far out, once the second has caught up and had its clock confirmed.
    pub async fn pair_with_clock_error(error_ms: i64) -> (Self, Self) {
        let mut first = Self::absent("--listen {ip}:17400");
        let mut second = Self::absent(&format!("--seed {}", first.address()));
        first.restart_with_clock_error(error_ms);
        second.restart_with_clock_error(error_ms);
        until_status(&second, "clock_ahead_ms", serde_json::Value::is_i64).await;
        until_status(&second, "partial", |partial| partial == false).await;
        (first, second)
    }

    pub fn restart(&mut self) {
        self.restart_as(self.arguments(), Stdio::inherit());
    }

    /// With the usual log, and not only its errors.
    pub fn restart_logging_to(&mut self, log: impl Into<Stdio>) {
        let arguments = self.arguments().into_iter().filter(|argument| !argument.starts_with("--log-level"));
        self.restart_as(arguments.collect(), log.into());
    }

    /// It does not wait for the node, which is to report to this socket as to systemd.
    pub fn launch_notifying(&mut self, socket: &std::path::Path) {
        self.kill();
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewire"));
        self.process = Some(command.args(self.arguments()).env_clear().env("NOTIFY_SOCKET", socket).spawn().unwrap());
    }

    fn restart_as(&mut self, arguments: Vec<String>, log: Stdio) {
        self.kill();
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewire"));
        self.process = Some(command.args(arguments).stderr(log).env_clear().spawn().unwrap());
        until("the node has started", || TcpStream::connect(self.api()).is_ok());
    }

    /// The program has no flag for a wrong clock, so this node runs in the test's own process.
    pub fn restart_with_clock_error(&mut self, error_ms: i64) {
        self.kill();
        let matches = Flags::augment_args(clap::Command::new("node")).get_matches_from(self.arguments());
        let config = Flags::from_arg_matches(&matches).unwrap().into_config().unwrap();
        let disk = Box::new(Directory::lock(&config.data_dir.join(POOL_FOLDER)).unwrap());
        self.embedded = Some(tidewire_node::Node::start_on(config, disk, Arc::new(WrongClock { error_ms })).unwrap());
    }

    fn arguments(&self) -> Vec<String> {
        let own = ["node", "--log-level=error", "--api", &self.api(), "--data-dir", self.folder().to_str().unwrap()];
        own.map(String::from).into_iter().chain(self.flags.clone()).collect()
    }

    pub fn kill(&mut self) {
        if self.embedded.take().map(drop).is_some() {
            // A process that another test is just starting shares the node's lock and ports until it has been loaded.
            let pool = std::fs::File::open(self.folder().join(POOL_FOLDER)).unwrap();
            pool.lock().and_then(|()| pool.unlock()).unwrap();
            // Binding would not do as a probe: that socket could be shared in its turn.
            for address in [self.api(), self.address()] {
                until("the node's port is closed", || TcpStream::connect(&address).is_err());
            }
        }
        if let Some(mut process) = self.process.take() {
            process.kill().unwrap();
            process.wait().unwrap();
        }
    }

    /// Returns once all its threads have stopped.
    pub fn freeze(&self) {
        kill_process(self.pid(), Signal::STOP).unwrap();
        waitpid(Some(self.pid()), WaitOptions::UNTRACED).unwrap();
    }

    pub fn thaw(&self) {
        kill_process(self.pid(), Signal::CONT).unwrap();
    }

    /// Sends SIGHUP.
    pub fn reload(&self) {
        kill_process(self.pid(), Signal::HUP).unwrap();
    }

    pub fn exit_status_when_told_to_stop(mut self) -> Option<i32> {
        self.stop()
    }

    /// Sends SIGTERM, and returns the exit status.
    pub fn stop(&mut self) -> Option<i32> {
        kill_process(self.pid(), Signal::TERM).unwrap();
        let process = self.process.as_mut().unwrap();
        until("the node has stopped", || process.try_wait().unwrap().is_some());
        self.process.take().unwrap().wait().unwrap().code()
    }

    /// Tells it to stop, and says whether it was seen to have ended in time.
    pub fn stops_within(&mut self, limit: Duration) -> bool {
        let told_at = Instant::now();
        kill_process(self.pid(), Signal::TERM).unwrap();
        let process = self.process.as_mut().unwrap();
        until("it has stopped, or is late", || process.try_wait().unwrap().is_some() || told_at.elapsed() > limit);
        told_at.elapsed() <= limit
    }

    fn pid(&self) -> Pid {
        Pid::from_child(self.process.as_ref().unwrap())
    }

    pub fn api(&self) -> String {
        format!("{}:17401", self.ip)
    }

    /// Where it listens, if it was told to at `{ip}:17400`.
    pub fn address(&self) -> String {
        format!("{}:17400", self.ip)
    }

    pub fn folder(&self) -> &std::path::Path {
        self.folder.path()
    }

    pub fn client(&self) -> Client {
        Client::new(&self.api()).unwrap()
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
    }
}

pub fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < DEADLINE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

struct WrongClock {
    error_ms: i64,
}

impl WallClock for WrongClock {
    fn unix_ms(&self) -> u64 {
        SystemClock.unix_ms().saturating_add_signed(self.error_ms)
    }
}

pub fn network(nodes: &[&Node]) -> Network {
    Network::new(nodes.iter().map(|node| node.client())).with_patience(DEADLINE)
}

/// Waits until a member of the node's status is as wanted.
pub async fn until_status(node: &Node, member: &str, is_wanted: impl Fn(&serde_json::Value) -> bool) {
    let began = Instant::now();
    while !is_wanted(&node.client().status_json().await.unwrap()[member]) {
        assert!(began.elapsed() < DEADLINE, "gave up waiting for `{member}`");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
