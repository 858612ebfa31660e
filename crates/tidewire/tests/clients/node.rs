//! A node in a process of its own.

use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use serde_json::json;
use std::io::Write;
use std::net::{Ipv4Addr, TcpStream};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::time::{Duration, Instant};
use tempfile::TempDir;
use tidewire_client::{Client, Network};
use tidewire_scenario::Conditions;

/// Only ends a test that would otherwise hang.
pub const DEADLINE: Duration = Duration::from_secs(60);

pub struct Node {
    /// A loopback address to itself, so that its ports are still free when it comes back.
    ip: Ipv4Addr,
    flags: Vec<String>,
    folder: TempDir,
    process: Option<Child>,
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
        Self { ip, flags, folder: tempfile::tempdir().unwrap(), process: None }
    }

    /// A listener, and a node that dials it.
    pub fn pair() -> (Self, Self) {
        let first = Self::start("--listen {ip}:17400");
        let second = Self::start(&format!("--seed {}:17400", first.ip));
        (first, second)
    }

    pub fn restart(&mut self) {
        self.restart_with_clock_error(0);
    }

    pub fn restart_with_clock_error(&mut self, clock_error_ms: i64) {
        self.kill();
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewire"));
        command.args(["faulty-node", "--log-level", "error", "--api", &self.api()]).args(&self.flags);
        command.arg("--data-dir").arg(self.folder.path()).env_clear().stdin(Stdio::piped());
        let order = json!({"Set": Conditions { clock_error_ms, ..Conditions::default() }});
        writeln!(self.process.insert(command.spawn().unwrap()).stdin.as_ref().unwrap(), "{order}").unwrap();
        let began = Instant::now();
        while TcpStream::connect(self.api()).is_err() {
            assert!(began.elapsed() < DEADLINE, "the node did not start");
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    pub fn kill(&mut self) {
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

    fn pid(&self) -> Pid {
        Pid::from_child(self.process.as_ref().unwrap())
    }

    pub fn api(&self) -> String {
        format!("{}:17401", self.ip)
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

pub fn network(nodes: &[&Node]) -> Network {
    Network::new(nodes.iter().map(|node| node.client())).with_patience(DEADLINE)
}
