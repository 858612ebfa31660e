//! One node's process.

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use rustix::process::{self, Pid, Signal, kill_process};
use std::fs::{self, File};
use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;
use tidewire_client::{Admission, AdmissionsQuery, Client};
use tidewire_hostile::Role;
use tidewire_node::{ADMIN_TOKEN_FILE, NetworkName, POOL_FOLDER};
use tidewire_scenario::{Conditions, NodeSettings, Plan};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::counters::{Counters, Sums};
use crate::faulty::Order;

/// Long enough to recover a large pool on a machine that is starting a hundred others.
const START_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a listing may stall before the node counts as not serving it.
const LISTING_TIMEOUT: Duration = Duration::from_secs(30);
/// A node that takes longer is paused, and what it said last will do.
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(3);
const LOG_LINES_SHOWN: usize = 5;
/// How much nicer the nodes are than the harness. The system shares the cores by thread, so hundreds of busy nodes
/// would otherwise starve the few threads that carry and time everything.
pub(crate) const NODE_NICENESS: i32 = 10;

/// The programs that nodes run.
#[derive(Debug, Clone, Default)]
pub struct Programs {
    /// `tidewire`, as operators run it.
    pub node: PathBuf,
    /// `tidewire-lab`, for attackers and for nodes whose disk or clock is to misbehave.
    pub lab: PathBuf,
}

/// What all the nodes on a machine have in common.
#[derive(Clone, Copy)]
pub(crate) struct Site<'a> {
    pub programs: &'a Programs,
    /// Where they find their seeds, and keep their files.
    pub folder: &'a Path,
    /// The name of their network, if not the usual one.
    pub network: Option<NetworkName>,
}

/// The addresses of one node.
pub(crate) struct Addresses {
    pub api: SocketAddr,
    pub listen: Option<SocketAddr>,
    /// Where it is dialled, if that is elsewhere.
    pub advertise: Option<SocketAddr>,
    pub route: Route,
}

/// How a node dials.
pub(crate) enum Route {
    /// Through this port of the harness.
    Proxy(SocketAddr),
    /// By itself, from this address and these ports.
    Direct(String),
}

/// A node, running or not. Dropping it kills it.
pub(crate) struct Node {
    pub index: usize,
    pub api: SocketAddr,
    pub client: Client,
    pub counters: Mutex<Counters>,
    /// Its files are this path and others that differ from it in their extensions.
    data_dir: PathBuf,
    command: Mutex<Command>,
    process: Mutex<Option<Child>>,
    /// What its next process will be told first.
    conditions: Mutex<Conditions>,
    /// Or this, if it is an attacker.
    role: Option<Role>,
}

impl Node {
    /// Prepares a node, without starting it.
    pub fn new(index: usize, site: Site, addresses: &Addresses, plan: &Plan, role: Option<Role>) -> Result<Self> {
        let Site { programs, folder, network } = site;
        let settings = &plan.scenario.node;
        let (program, subcommand, orders) = match role {
            Some(_) => (&programs.lab, "hostile-node", Stdio::piped()),
            None if plan.needs_faulty_machine(index) => (&programs.lab, "faulty-node", Stdio::piped()),
            None => (&programs.node, "node", Stdio::null()),
        };
        let data_dir = folder.join(format!("node-{index}"));
        let mut command = Command::new(program);
        command.arg(subcommand).arg("--data-dir").arg(&data_dir).arg("--seeds-file").arg(seeds_file(folder));
        command.args(flags(network, addresses, settings)).args(&settings.extra_flags);
        // Settings meant for a real node on this machine would give these its seeds, and its network our load.
        command
            .env_clear()
            .envs(std::env::vars_os().filter(|(name, _)| !name.to_string_lossy().starts_with("TIDEWIRE_")));
        // In a group of its own, it does not get the Ctrl-C that is meant for us.
        command.stdin(orders).process_group(0);
        subordinate(&mut command);
        let client = Client::new(&addresses.api.to_string())?;
        Ok(Self {
            index,
            api: addresses.api,
            client,
            counters: Mutex::default(),
            data_dir,
            command: Mutex::new(command),
            process: Mutex::default(),
            conditions: Mutex::new(plan.conditions(index, Duration::ZERO)),
            role,
        })
    }

    /// Starts the process, and waits until its API answers.
    pub async fn start(&self) -> Result<()> {
        self.spawn()?;
        let answering = async {
            while self.client.health().await.is_err() {
                if let Some(how) = self.has_exited() {
                    bail!(how);
                }
                sleep(Duration::from_millis(20)).await;
            }
            Ok(())
        };
        timeout(START_TIMEOUT, answering).await.with_context(|| format!("did not answer within {START_TIMEOUT:?}"))?
    }

    fn spawn(&self) -> Result<()> {
        let log = File::options().create(true).append(true).open(self.file("log")).context("cannot open its log")?;
        let (mut command, conditions) = (self.command.lock(), self.conditions.lock());
        let process = command.stdout(log.try_clone()?).stderr(log).spawn();
        *self.process.lock() =
            Some(process.with_context(|| format!("cannot run {}", command.get_program().display()))?);
        match &self.role {
            Some(role) => tell(&mut self.process.lock(), role),
            None => self.order(&Order::Set(*conditions)),
        }
        Ok(())
    }

    /// Changes its disk and clock, now and for its later processes.
    pub fn set_conditions(&self, new: Conditions) {
        let mut conditions = self.conditions.lock();
        *conditions = new;
        self.order(&Order::Set(new));
    }

    /// Gives an order that it is not expected to survive. Its process is the caller's from here on.
    pub fn doom(&self, order: &Order) -> Doomed {
        let mut process = self.process.lock().take();
        tell(&mut process, order);
        Doomed(process)
    }

    fn order(&self, order: &Order) {
        tell(&mut self.process.lock(), order);
    }

    /// Brings its counters up to date if it answers, and leaves its metrics beside its log.
    pub async fn scrape(&self) {
        let (Some(process), Ok(metrics)) = (self.process_id(), self.client.metrics().await) else { return };
        self.counters.lock().update(process, &metrics);
        let file = self.file("metrics");
        tokio::task::spawn_blocking(move || fs::write(file, metrics));
    }

    /// Reads a listing of its admissions to the end.
    pub async fn list(&self, query: &AdmissionsQuery, mut each: impl FnMut(Admission)) -> Result<()> {
        let note = |admission| {
            each(admission);
            true
        };
        self.list_while(query, note).await
    }

    /// Reads a listing of its admissions for as long as `wants_more`.
    pub async fn list_while(
        &self,
        query: &AdmissionsQuery,
        mut wants_more: impl FnMut(Admission) -> bool,
    ) -> Result<()> {
        // The checker must see what a node holds before its peers can make up for a loss.
        let query = AdmissionsQuery { partial: true, ..query.clone() };
        let listing = async {
            let mut stream = timeout(LISTING_TIMEOUT, self.client.admissions(&query)).await??;
            while let Some(admissions) = timeout(LISTING_TIMEOUT, stream.next()).await?? {
                if !admissions.into_iter().all(&mut wants_more) {
                    break;
                }
                // A listing comes as fast as it is read, and must not hold up the streams whose times count.
                tokio::task::yield_now().await;
            }
            anyhow::Ok(())
        };
        listing.await.context("did not list what it holds")
    }

    /// Sends a signal, if it is running.
    pub fn signal(&self, signal: Signal) {
        if let Some(process) = &*self.process.lock() {
            // It has not been waited for, so its ID is still its own, and the call cannot fail.
            _ = kill_process(Pid::from_child(process), signal);
        }
    }

    /// Kills it without warning, and waits until it is gone.
    pub fn kill(&self) {
        let process = self.process.lock().take();
        drop(Doomed(process));
    }

    /// The token that it has made for its operator.
    pub fn admin_token(&self) -> std::io::Result<String> {
        fs::read_to_string(self.data_dir.join(ADMIN_TOKEN_FILE))
    }

    /// The bytes of the files in its pool.
    pub fn disk_used(&self) -> u64 {
        let files = fs::read_dir(self.data_dir.join(POOL_FOLDER)).into_iter().flatten();
        files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum()
    }

    /// Deletes everything that it has stored.
    pub fn wipe(&self) -> Result<()> {
        fs::remove_dir_all(&self.data_dir).context("cannot be wiped")
    }

    /// The ID of its process, if it is running.
    pub fn process_id(&self) -> Option<u32> {
        self.process.lock().as_ref().map(Child::id)
    }

    /// Says once how the process ended, if it has done so by itself.
    pub fn has_exited(&self) -> Option<String> {
        let mut process = self.process.lock();
        let status = process.as_mut()?.try_wait().ok()??;
        *process = None;
        let log = fs::read_to_string(self.file("log")).unwrap_or_default();
        let lines: Vec<_> = log.lines().filter(|line| !line.is_empty()).collect();
        let last_words = lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n    ");
        Some(format!("ended with {status}. Its log ends:\n    {last_words}"))
    }

    /// A file about this node, beside its folder.
    fn file(&self, extension: &str) -> PathBuf {
        self.data_dir.with_extension(extension)
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
    }
}

/// A process that may end by itself without blame. Dropping it kills it, and waits until it is gone.
pub(crate) struct Doomed(Option<Child>);

impl Drop for Doomed {
    fn drop(&mut self) {
        _ = self.0.as_mut().map(|process| process.kill().and_then(|()| process.wait()));
    }
}

/// Only a faulty node listens. One that has died is found out elsewhere.
fn tell(process: &mut Option<Child>, order: &impl serde::Serialize) {
    if let Some(orders) = process.as_mut().and_then(|process| process.stdin.as_mut()) {
        _ = writeln!(orders, "{}", serde_json::json!(order));
    }
}

/// Asks all nodes for their counters at once.
pub(crate) async fn scrape_all(nodes: Vec<Arc<Node>>) -> Sums {
    let scrapes = nodes.iter().cloned().map(|node| async move { timeout(SCRAPE_TIMEOUT, node.scrape()).await });
    scrapes.collect::<JoinSet<_>>().join_all().await;
    let mut sums = Sums::default();
    nodes.iter().for_each(|node| sums.add(&node.counters.lock()));
    sums
}

/// Where the nodes of a run find the listeners' addresses.
pub(crate) fn seeds_file(folder: &Path) -> PathBuf {
    folder.join("seeds.txt")
}

fn flags(network: Option<NetworkName>, addresses: &Addresses, settings: &NodeSettings) -> impl Iterator<Item = String> {
    fn text(value: impl ToString) -> String {
        value.to_string()
    }
    let time = |time: Duration| format!("{}us", time.as_micros());
    let flags = [
        ("network", network.map(text)),
        ("api", Some(text(addresses.api))),
        ("listen", addresses.listen.map(text)),
        ("advertise", addresses.advertise.map(text)),
        match &addresses.route {
            Route::Proxy(proxy) => ("proxy", Some(text(proxy))),
            Route::Direct(source) => ("dial-from", Some(text(source))),
        },
        ("outbound", Some(text(settings.outbound))),
        ("max-inbound", Some(text(settings.max_inbound))),
        ("ttl", Some(time(settings.ttl))),
        ("max-clock-error", Some(time(settings.max_clock_error))),
        ("max-pool-size", settings.max_pool_size.map(|size| format!("{}B", size.as_u64()))),
        ("max-upload", settings.max_upload.map(|size| format!("{}B", size.as_u64()))),
        ("upstream", settings.upstream.map(text)),
        ("max-downstream", settings.max_downstream.map(text)),
        ("first-hops", settings.first_hops.map(text)),
        ("batch-interval", settings.batch_interval.map(time)),
        ("short-id-bits", settings.short_id_bits.map(text)),
    ];
    flags.into_iter().filter_map(|(name, value)| Some(format!("--{name}={}", value?)))
}

/// Lowers the node's priority. On Linux it also has the kernel kill the node when the thread that started it ends, so
/// that not even SIGKILL leaves orphans; nodes are therefore started only from threads that last as long as the run.
#[allow(unsafe_code, reason = "there is no safe way to act between fork and exec")]
fn subordinate(command: &mut Command) {
    let parent = process::getpid();
    let in_child = move || {
        // A sandbox may forbid it, and the run then says so if it suffers.
        _ = process::nice(NODE_NICENESS);
        #[cfg(target_os = "linux")]
        process::set_parent_process_death_signal(Some(Signal::KILL))?;
        // The parent may have died just before that.
        if process::getppid() == Some(parent) { Ok(()) } else { Err(rustix::io::Errno::SRCH.into()) }
    };
    // SAFETY: the closure only makes system calls, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(in_child) };
}
