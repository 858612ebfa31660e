//! `tidewire node`: from flags to a running node, and from a signal to a stopped one.

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use clap::{Args, value_parser};
use std::net::SocketAddr;
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tidewire_node::{Address, ApiToken, Config, NetworkName, Node, Origin, PeerAddress, RelayConfig, Unsaved};
use tidewire_transaction::Lifetime;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;
use tracing::warn;

use crate::{Listing, customers, logs, process, reload, settings, systemd};

/// Handing on takes up to so many.
const STOP_SECONDS: u32 = 5;
/// A disk that is merely slow still gets 10 s more, in such steps, to save what peers have sent and shown.
const OVERTIME_STEP: Duration = Duration::from_millis(250);
const OVERTIME_STEPS_MAX: u32 = 40;
/// One call gets no more than all of that together, counted from its own beginning, which may be long before the signal.
const HUNG_AFTER: Duration = Duration::from_secs(15);
/// The log gets a second beyond that.
const WARNING_STEPS: u32 = 4;

// Every setting is declared here and nowhere else. Its variable, its key in a file and its documentation follow.
/// A node's settings.
#[derive(Args)]
pub struct Flags {
    #[command(flatten)]
    source: settings::Source,
    #[command(flatten)]
    data_dir: DataDir,
    /// Where to serve the HTTP API
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7401")]
    api: SocketAddr,
    /// A file that holds a bearer token, which clients of the API must then send
    #[arg(long, value_name = "FILE")]
    api_token_file: Option<PathBuf>,
    /// A file that holds another token, for importing, tracing, and pinning or banning peers [default: the node makes `admin-token` in its folder]
    #[arg(long, value_name = "FILE")]
    admin_token_file: Option<PathBuf>,
    /// A file of customers, each with its own tokens, scopes and limits. Clients must then send one of those, or the API's
    #[arg(long, value_name = "FILE")]
    customers_file: Option<PathBuf>,
    /// Let web pages from here submit and read, written like `https://wallet.example`, or `*` for all. May be repeated
    #[arg(long, value_name = "ORIGIN")]
    api_allow_origin: Vec<Origin>,
    /// The most disk that the pool may take, written like 64MiB
    #[arg(long, value_name = "SIZE", default_value = "32GiB")]
    max_pool_size: ByteSize,
    #[command(flatten)]
    pub(crate) logs: logs::Flags,
    #[command(flatten)]
    links: LinkFlags,
    #[command(flatten)]
    network: NetworkFlags,
    #[command(flatten)]
    tuning: TuningFlags,
}

#[derive(Args, Clone)]
pub(crate) struct DataDir {
    /// Where the node keeps everything [default: tidewire in $XDG_DATA_HOME or ~/.local/share]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
}

#[derive(Args)]
pub(crate) struct KeyFlags {
    #[command(flatten)]
    source: settings::Source,
    /// Where the node keeps its secret key
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
}

#[derive(Args)]
#[command(next_help_heading = "Links")]
struct LinkFlags {
    /// Accept inbound links here. Without it the node only dials
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The address at which others reach this node [default: as --listen]
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<Address>,
    /// A listener to start from. With a key, no other may answer there. A name may stand for many. May be repeated
    #[arg(long, value_name = "[KEY@]HOST:PORT")]
    seed: Vec<PeerAddress>,
    /// Listeners to start from, one a line, and at least one. A # starts a comment
    #[arg(long, value_name = "FILE")]
    seeds_file: Option<PathBuf>,
    /// A listener to stay linked to, beside the usual links. With a key, no other may answer there. May be repeated
    #[arg(long, value_name = "[KEY@]HOST:PORT")]
    peer: Vec<PeerAddress>,
    /// Keep the node's secret key here, so that others can pin it. Made if missing [default: a new key at each start]
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// Dial the seeds and pinned peers alone, and neither learn nor pass on other addresses
    #[arg(long)]
    no_discovery: bool,
    /// How many links to dial and keep
    #[arg(long, value_name = "N", value_parser = parse_count, default_value_t = RelayConfig::default().outbound)]
    outbound: usize,
    /// The most links to accept
    #[arg(long, value_name = "N", value_parser = parse_count, default_value_t = RelayConfig::default().max_inbound)]
    max_inbound: usize,
    /// The most to send to all peers together in a second, written like 12MB. Live relay comes before history [default: no limit]
    #[arg(long, value_name = "SIZE", value_parser = parse_upload)]
    max_upload: Option<NonZeroU64>,
    /// Dial peers through this SOCKS5 proxy, such as Tor's
    #[arg(long, value_name = "IP:PORT")]
    proxy: Option<SocketAddr>,
    /// Dial from this IP address, and from these ports if it is written like 0.0.0.0:7500-7599 [default: the system's choice]
    #[arg(long, value_name = "IP[:PORTS]", conflicts_with = "proxy")]
    dial_from: Option<tidewire_node::Source>,
    /// Keep to the system's congestion control, even on links that lose packets
    #[arg(long)]
    no_bbr: bool,
}

#[derive(Args)]
#[command(next_help_heading = "The same on every node of a network")]
struct NetworkFlags {
    /// The network's name. Peers of another are turned away
    #[arg(long, value_name = "NAME", default_value_t)]
    network: NetworkName,
    /// How long a transaction is kept, written like 90s, 5m or 2h
    #[arg(long, value_name = "TIME", default_value = "2h", value_parser = parse_time)]
    ttl: Duration,
    /// How far a submission's stamp may be from this node's clock
    #[arg(long, value_name = "TIME", default_value = "2m", value_parser = parse_time)]
    max_clock_error: Duration,
    /// The public key of the network's owner, in hex. Every payment must then carry a grant that the owner has signed
    #[arg(long, value_name = "KEY", value_parser = parse_owner)]
    owner: Option<[u8; 32]>,
    /// What the validity rule must know, such as keys, in a build whose rule needs that
    #[arg(long, value_name = "FILE")]
    rule_file: Option<PathBuf>,
}

#[derive(Args)]
#[command(next_help_heading = "Tuning")]
struct TuningFlags {
    /// How many near peers to subscribe to (one at most, without --listen). With none, it learns by reconciliation alone
    #[arg(long, value_name = "N", value_parser = parse_count, default_value_t = RelayConfig::default().upstream)]
    upstream: usize,
    /// How many peers may subscribe to this node. Each costs up to the whole of the network's traffic in upload
    #[arg(long, value_name = "N", value_parser = parse_count, default_value_t = RelayConfig::default().max_downstream)]
    max_downstream: usize,
    /// How many peers are sent a transaction that was accepted from a client
    #[arg(long, value_name = "N", value_parser = parse_count, default_value_t = RelayConfig::default().first_hops)]
    first_hops: usize,
    /// How long transactions are collected before they are passed on, when traffic is heavy
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    #[arg(default_value = humantime::format_duration(RelayConfig::default().batch_interval).to_string())]
    batch_interval: Duration,
    /// The width of the short IDs that this node asks for, from 8 to 28
    #[arg(long, value_name = "BITS", value_parser = value_parser!(u8).range(8..=28))]
    #[arg(default_value_t = RelayConfig::default().short_id_bits)]
    short_id_bits: u8,
    /// How many threads apply the validity rule, with --owner or in a build that has one [default: one for each core, up to 16]
    #[arg(long, value_name = "N", value_parser = parse_threads)]
    validator_threads: Option<NonZeroUsize>,
}

/// Has `start` make a node from these settings, and runs it until it fails or is told to stop. SIGHUP reloads them.
pub fn run(flags: Flags, listing: &Listing, start: impl FnOnce(Config) -> Result<Node>) -> Result<ExitCode> {
    run_with_rule(flags, listing, |_: Option<&Path>| Ok(None), start)
}

pub(crate) fn run_with_rule(
    flags: Flags,
    listing: &Listing,
    rule: impl reload::Rule,
    start: impl FnOnce(Config) -> Result<Node>,
) -> Result<ExitCode> {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    crate::huge_pages::ask();
    let set_level = flags.logs.start()?;
    let config = Config { validator: rule(flags.rule_file())?, ..flags.into_config()? };
    // Listening starts first, so that a signal during a long recovery still ends in a clean stop.
    let unsaved = Arc::new(OnceLock::new());
    let mut stop = await_stop(unsaved.clone()).context("cannot listen for signals")?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let mut hang_up = runtime.block_on(async { signal(SignalKind::hangup()) }).context("cannot listen for signals")?;
    let mut reader = reload::Reader::start(rule, &config).context("cannot start a thread")?;
    // Outside the runtime, since a start that fails drops its own.
    let node = start(config)?;
    unsaved.get_or_init(|| node.unsaved());
    systemd::report_ready();
    runtime.block_on(async {
        let mut commands = std::pin::pin!(reader.serve_commands(&node));
        loop {
            tokio::select! {
                _ = &mut stop => break,
                () = node.failed() => break,
                _ = hang_up.recv() => reader.ask(),
                () = &mut commands => {}
                Some(reading) = reader.readings.recv() => reload::apply(reading, &node, &set_level, listing),
            }
        }
    });
    node.stop()?;
    Ok(ExitCode::SUCCESS)
}

/// Tells of the signal to stop, and ends the process if that then takes too long.
///
/// A disk that neither answers nor fails holds up each thread that asks it, so this has one of its own. To the folder such
/// an end is a crash, which loses nothing that was accepted. It counts single seconds, so that a pause is only one.
fn await_stop(unsaved: Arc<OnceLock<Unsaved>>) -> std::io::Result<oneshot::Receiver<()>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (stop, (tell, told)) = (runtime.block_on(async { stop_signal() })?, oneshot::channel());
    process::leave_signals_to_the_command();
    let started = unsaved.clone();
    runtime.spawn(systemd::prolong_the_start_until(move || started.get().is_some()));
    let watch = move || {
        runtime.block_on(stop);
        let _ = tell.send(());
        (0..STOP_SECONDS).for_each(|_| std::thread::sleep(Duration::from_secs(1)));
        let mut overtime = 0..OVERTIME_STEPS_MAX;
        for _ in overtime.by_ref() {
            std::thread::sleep(OVERTIME_STEP);
            if unsaved.get().is_some_and(|it| !it.is_worth_waiting_for(HUNG_AFTER)) {
                break;
            }
        }
        warn!("gave up waiting for the disk; start the node again before you remove its pool");
        // A stop with no warning could pass for one that has handed everything on, so a slow log gets the time that is left.
        let _ = overtime.chain(0..WARNING_STEPS).any(|_| logs::is_written_within(OVERTIME_STEP));
        std::process::exit(0)
    };
    std::thread::Builder::new().name("stop".into()).spawn(watch).map(|_| told)
}

/// From now on SIGHUP ends nothing. A handler outlasts its runtime.
pub(crate) fn outlast_hang_ups() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build();
    // Whatever fails here fails again, and is reported, when the node listens in earnest.
    _ = runtime.map(|runtime| runtime.block_on(async { signal(SignalKind::hangup()) }));
}

pub(crate) fn stop_signal() -> std::io::Result<impl Future<Output = ()>> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

impl Flags {
    pub(crate) fn rule_file(&self) -> Option<&Path> {
        self.network.rule_file.as_deref()
    }

    /// Checks them, and reads the files that they name.
    pub fn into_config(self) -> Result<Config> {
        let Self { links, network, tuning, .. } = self;
        ensure!(links.advertise.is_none() || links.listen.is_some(), "`advertise` is of no use without `listen`");
        ensure!(links.dial_from.is_none() || links.proxy.is_none(), "`dial-from` cannot be used with `proxy`");
        let mut seeds = links.seed;
        if let Some(path) = &links.seeds_file {
            let listed = read_seeds(path).with_context(|| format!("cannot read seeds from {}", path.display()))?;
            ensure!(
                !listed.is_empty(),
                "there is no seed in {}; to run without, leave out `seeds-file`",
                path.display()
            );
            seeds.extend(listed);
        }
        let relay = RelayConfig {
            network: network.network,
            lifetime: Lifetime {
                ttl_ms: network.ttl.as_millis() as u64,
                max_clock_error_ms: network.max_clock_error.as_millis() as u64,
            },
            listens: links.listen.is_some(),
            advertised: None,
            discovers: !links.no_discovery,
            outbound: links.outbound,
            max_inbound: links.max_inbound,
            max_upload: links.max_upload,
            upstream: tuning.upstream,
            max_downstream: tuning.max_downstream,
            first_hops: tuning.first_hops,
            batch_interval: tuning.batch_interval,
            short_id_bits: tuning.short_id_bits,
            ..RelayConfig::default()
        };
        let api_token = self.api_token_file.as_deref().map(read_token).transpose()?;
        let admin_token = self.admin_token_file.as_deref().map(read_token).transpose()?;
        let customers =
            self.customers_file.map(|path| customers::read(&path, api_token.into_iter().chain(admin_token)));
        Ok(Config {
            data_dir: self.data_dir.path()?,
            max_pool_size: self.max_pool_size.as_u64(),
            api: self.api,
            api_token,
            admin_token,
            customers: customers.transpose()?,
            api_origins: self.api_allow_origin,
            listen: links.listen,
            advertise: links.advertise,
            seeds,
            pinned: links.peer,
            key_file: links.key_file,
            proxy: links.proxy,
            dial_from: links.dial_from,
            bbr: !links.no_bbr,
            relay,
            owner: network.owner,
            validator: None,
            validator_threads: tuning.validator_threads,
        })
    }
}

impl KeyFlags {
    pub fn key_file(self) -> Result<PathBuf> {
        self.key_file
            .context("a node without --key-file has a new key at each start; `tidewire status --json` shows it")
    }
}

impl DataDir {
    pub fn path(self) -> Result<PathBuf> {
        let chosen = std::env::var_os("XDG_DATA_HOME").map(PathBuf::from).filter(|folder| folder.is_absolute());
        let users = chosen.or_else(|| Some(std::env::home_dir()?.join(".local/share")));
        let path = self.data_dir.or(users.map(|folder| folder.join("tidewire")));
        path.context("this user has no data folder; name one with --data-dir")
    }
}

fn parse_owner(text: &str) -> Result<[u8; 32]> {
    tidewire_grants::keys::parse(text)
}

fn read_token(path: &Path) -> Result<ApiToken> {
    let read = || anyhow::Ok(crate::connect::read_text(path)?.trim().parse()?);
    read().with_context(|| format!("cannot use the token in {}", path.display()))
}

fn read_seeds(path: &Path) -> Result<Vec<PeerAddress>> {
    let text = crate::connect::read_text(path)?.replace("\r\n", "\n");
    let lines = text.split(['\r', '\n']).map(|line| line.split_once('#').map_or(line, |(seed, _comment)| seed).trim());
    (1..)
        .zip(lines)
        .filter(|(_, line)| !line.is_empty())
        .map(|(number, line)| line.parse().map_err(|error| anyhow!("line {number}, {line:?}: {error}")))
        .collect()
}

fn parse_upload(text: &str) -> Result<NonZeroU64> {
    const LEAST: ByteSize = ByteSize::kb(100);
    let size: ByteSize = text.parse().map_err(anyhow::Error::msg)?;
    NonZeroU64::new(size.as_u64()).filter(|_| size >= LEAST).context("it must be at least 100kB")
}

/// The protocol makes room for some of these beforehand, and counts up to others.
fn parse_count(text: &str) -> Result<usize> {
    const MOST: usize = 100_000;
    Some(text.parse()?).filter(|&count| count <= MOST).with_context(|| format!("it must be at most {MOST}"))
}

fn parse_threads(text: &str) -> Result<NonZeroUsize> {
    const MOST: usize = 1024;
    NonZeroUsize::new(text.parse()?).filter(|it| it.get() <= MOST).with_context(|| format!("it must be 1 to {MOST}"))
}

fn parse_time(text: &str) -> Result<Duration> {
    const YEAR: Duration = Duration::from_hours(365 * 24);
    let time = tidewire_node::parse_duration(text)?;
    ensure!((Duration::from_millis(1)..=YEAR).contains(&time), "it must be at least 1ms, and at most a year");
    Ok(time)
}
