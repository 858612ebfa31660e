//! Two networks and two bridges, all in processes of their own.
//!
//! ```text
//! legacy 0 ─ bridge 0 ─ node 0
//!    │                    │      unless the nodes are kept apart
//! legacy 1 ─ bridge 1 ─ node 1
//! ```

use rustix::process::{Pid, Signal, kill_process};
use std::collections::{HashMap, HashSet};
use std::net::Ipv4Addr;
use std::process::{Child, Command};
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use tempfile::TempDir;
use tidewire_bridge::{Payment, PaymentId, envelope, legacy};
use tidewire_client::{AdmissionsQuery, Answer, Client, Readiness};
use tidewire_transaction::{Lifetime, Transaction, TransactionId};

/// Only ends a test that would otherwise hang.
pub const DEADLINE: Duration = Duration::from_secs(60);

pub struct Networks {
    pub bridges: [Process; 2],
    pub nodes: [Process; 2],
    pub legacy_nodes: [Process; 2],
    pub clients: [Client; 2],
    /// A loopback address to itself, so that its ports are still free when a process comes back.
    ip: Ipv4Addr,
    folder: TempDir,
}

impl Networks {
    /// Starts all but the bridges.
    pub async fn start(nodes_are_linked: bool) -> Self {
        static COUNT: AtomicU32 = AtomicU32::new(1);
        let ip = Ipv4Addr::from_bits(127 << 24 | (std::process::id() % 65_000 + 1) << 8 | COUNT.fetch_add(1, SeqCst));
        let folder = tempfile::tempdir().unwrap();
        let process = |program, arguments: String| {
            let mut command = Command::new(program);
            command.args(arguments.split_whitespace()).current_dir(&folder).env_clear();
            Process { command, child: None }
        };
        let node = |n| {
            let links =
                if nodes_are_linked { format!("--listen {ip}:1750{n} --seed {ip}:1750{}", 1 - n) } else { "".into() };
            process(
                env!("CARGO_BIN_EXE_bridge-node"),
                format!("node --log-level error --data-dir {n} --api {ip}:1751{n} {links}"),
            )
        };
        let bridge = env!("CARGO_BIN_EXE_bridge");
        let mut networks = Self {
            bridges: [0, 1].map(|n| process(bridge, format!("run --api {ip}:1751{n} --legacy {ip}:1752{n}"))),
            nodes: [0, 1].map(node),
            legacy_nodes: [0, 1]
                .map(|n| process(bridge, format!("stand-in --listen {ip}:1752{n} --peer {ip}:1752{}", 1 - n))),
            clients: [0, 1].map(|n| Client::new(&format!("{ip}:1751{n}")).unwrap()),
            ip,
            folder,
        };
        networks.nodes.iter_mut().chain(&mut networks.legacy_nodes).for_each(Process::start);
        for client in &networks.clients {
            until("a node is ready", async || (client.readiness().await.ok()? == Readiness::Ready).then_some(())).await;
        }
        // One that is killed before it has saved that would accept nothing until it had a peer again.
        for n in (0..2).filter(|_| nodes_are_linked) {
            let record = async || std::fs::read_to_string(networks.folder.path().join(format!("{n}/state"))).ok();
            until("it has been told the time", async || record().await.filter(|it| it.contains("since-boot"))).await;
        }
        networks
    }

    pub fn start_bridges(&mut self) {
        self.bridges.iter_mut().for_each(Process::start);
    }

    /// Gives a lone node a new pool, with transactions that are stamped too far ahead for a client. A peer could bring them.
    pub async fn plant(&mut self, side: usize, transactions: &[Transaction]) {
        self.nodes[side].kill();
        std::fs::remove_dir_all(self.folder.path().join(side.to_string())).unwrap();
        let mut lenient =
            self.node_program(&format!("node --data-dir {side} --api {}:1751{side} --max-clock-error 3h", self.ip));
        lenient.start();
        self.submit(side, transactions).await;
        lenient.kill();
        assert!(self.node_program(&format!("adopt --data-dir {side}")).command.status().unwrap().success());
        self.nodes[side].start();
    }

    fn node_program(&self, arguments: &str) -> Process {
        let mut command = Command::new(env!("CARGO_BIN_EXE_bridge-node"));
        command.args(arguments.split_whitespace()).current_dir(&self.folder).env_clear();
        Process { command, child: None }
    }

    /// Pays as a wallet that has not moved, and waits until its own legacy node has the payments.
    pub async fn pay_on_legacy(&self, side: usize, payments: &[Payment]) {
        let (reader, mut writer) = self.dial_legacy(side).await;
        writer.send(payments).await.unwrap();
        read_until_all(reader, payments).await;
    }

    /// Pays as a wallet that has moved: it waits to see the parents at its node, and wraps as a bridge would.
    pub async fn pay_on_tidewire(&self, side: usize, payments: &[Payment]) {
        let own: HashSet<_> = payments.iter().map(Payment::id).collect();
        let parents: Vec<_> =
            payments.iter().flat_map(Payment::parents).filter(|id| !own.contains(id)).copied().collect();
        let mut carriers: HashMap<_, _> = self.pool_with(side, &parents).await.iter().map(carrier).collect();
        let wrap = |payment: &Payment| {
            let parents: Vec<_> = payment.parents().iter().map(|parent| carriers[parent]).collect();
            let transaction = envelope(payment, &parents, Lifetime::default().ttl_ms).unwrap();
            carriers.insert(payment.id(), *transaction.id());
            transaction
        };
        self.submit(side, &payments.iter().map(wrap).collect::<Vec<_>>()).await;
    }

    pub async fn submit(&self, side: usize, transactions: &[Transaction]) {
        let is_accepted = |answer: &Answer| matches!(answer, Answer::Accepted { .. });
        let try_once =
            async || self.clients[side].submit_batch(transactions).await.ok()?.iter().all(is_accepted).then_some(());
        until("a batch is accepted", try_once).await;
    }

    /// A legacy node's pool, in the order admitted, as far as the last of these payments.
    pub async fn legacy_pool_with(&self, side: usize, payments: &[Payment]) -> Vec<Payment> {
        let (reader, _writer) = self.dial_legacy(side).await;
        read_until_all(reader, payments).await
    }

    /// A Tidewire node's pool, in the order admitted, once it has these payments.
    pub async fn pool_with(&self, side: usize, wanted: &[PaymentId]) -> Vec<Transaction> {
        let query = AdmissionsQuery { bodies: true, ..AdmissionsQuery::default() };
        let read = async || {
            let (mut admissions, mut pool) = (self.clients[side].admissions(&query).await.ok()?, Vec::new());
            while let Some(admitted) = admissions.next().await.ok()? {
                pool.extend(admitted.into_iter().map(|it| Transaction::parse(it.body.unwrap()).unwrap()));
            }
            let held: HashMap<_, _> = pool.iter().map(carrier).collect();
            wanted.iter().all(|id| held.contains_key(id)).then_some(pool)
        };
        until("the payments reach a Tidewire node", read).await
    }

    /// The nodes' pools once the bridges have dealt with all these payments and their echoes, and nothing else is in flight.
    ///
    /// No sleep could show that. But a bridge keeps order, so a later payment that only it can carry comes after them all.
    pub async fn final_pools(&mut self, payments: &[Payment]) -> [Vec<Transaction>; 2] {
        let (mut ids, mut pools): (Vec<_>, _) = (payments.iter().map(Payment::id).collect(), [vec![], vec![]]);
        let markers = [0, 1].map(|side| Payment::new(now_ms(), &[], format!("marker {side}").as_bytes()).unwrap());
        for side in 0..2 {
            self.legacy_pool_with(side, payments).await;
            self.pool_with(side, &ids).await;
        }
        for side in 0..2 {
            self.bridges[1 - side].signal(Signal::STOP);
            self.pay_on_legacy(side, &markers[side..=side]).await;
            self.pool_with(side, &[markers[side].id()]).await;
            self.bridges[1 - side].signal(Signal::CONT);
        }
        ids.extend(markers.iter().map(Payment::id));
        for (side, pool) in pools.iter_mut().enumerate() {
            *pool = self.pool_with(side, &ids).await;
            pool.retain(|transaction| markers.iter().all(|marker| marker.bytes() != transaction.payload()));
        }
        pools
    }

    async fn dial_legacy(&self, side: usize) -> (legacy::Reader, legacy::Writer) {
        until("a legacy node answers", async || legacy::dial(&format!("{}:1752{side}", self.ip)).await.ok()).await
    }
}

pub struct Process {
    command: Command,
    child: Option<Child>,
}

impl Process {
    pub fn start(&mut self) {
        self.kill();
        self.child = Some(self.command.spawn().unwrap());
    }

    pub fn kill(&mut self) {
        if let Some(mut child) = self.child.take() {
            child.kill().and_then(|()| child.wait()).unwrap();
        }
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(self.child.as_ref().unwrap()), signal).unwrap();
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

pub fn carrier(transaction: &Transaction) -> (PaymentId, TransactionId) {
    (Payment::carried_by(transaction).unwrap().id(), *transaction.id())
}

pub fn now_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64
}

pub async fn read_until_all(mut reader: legacy::Reader, payments: &[Payment]) -> Vec<Payment> {
    let (mut wanted, mut pool): (HashSet<_>, _) = (payments.iter().map(Payment::id).collect(), Vec::new());
    while !wanted.is_empty() {
        let payment =
            tokio::time::timeout(DEADLINE, reader.receive()).await.expect("a legacy node lacks a payment").unwrap();
        wanted.remove(&payment.id());
        pool.push(payment);
    }
    pool
}

pub async fn until<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(result) = attempt().await {
            return result;
        }
        assert!(began.elapsed() < DEADLINE, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
