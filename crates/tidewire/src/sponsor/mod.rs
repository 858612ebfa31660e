//! `tidewire sponsor`: from flags to a running sponsor, and from a signal to a reloaded or a stopped one.

mod customers;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use data_encoding::HEXLOWER as HEX;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;
use tidewire_grants::{Book, BookFile};
use tidewire_sponsor::{Customers, Sponsor};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tracing::{error, info, warn};

use crate::reload::LOG_TARGET;
use crate::{connect, logs, process, read_text, systemd};

/// Files that take longer are worth a warning.
const READING_TIME: Duration = Duration::from_secs(5);

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Flags {
    #[command(subcommand)]
    action: Option<Action>,
    /// The voucher book, from `tidewire sponsor init`. It holds the sponsor's secret key
    #[arg(long, value_name = "FILE", required = true)]
    book: Option<PathBuf>,
    /// The owner's grants for that key, one a line
    #[arg(long, value_name = "FILE", required = true)]
    grants: Option<PathBuf>,
    /// Who may ask: TOML, with each customer's token or keys, and its limits
    #[arg(long, value_name = "FILE", required = true)]
    customers: Option<PathBuf>,
    /// Where wallets reach it
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7410")]
    serve: SocketAddr,
    /// Where to serve /metrics, to anyone who connects [default: nowhere]
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    /// How long a start waits for a node of --api whose clock agrees with this machine's
    #[arg(long, value_name = "TIME", default_value = "30s", value_parser = tidewire_node::parse_duration)]
    patience: Duration,
    #[command(flatten)]
    machine: Machine,
    #[command(flatten)]
    nodes: connect::Flags,
    #[command(flatten)]
    logs: logs::Flags,
}

#[derive(Subcommand)]
enum Action {
    /// Make a voucher book with a new key, and print the public key for the owner. The book opens only where it was made
    Init {
        /// It must not exist yet
        book: PathBuf,
        #[command(flatten)]
        machine: Machine,
    },
}

#[derive(Args)]
struct Machine {
    /// A file whose content outlasts a reboot, and differs on any clone of this machine [default: /etc/machine-id and the host's name]
    #[arg(long, value_name = "FILE")]
    machine_id_file: Option<PathBuf>,
}

impl Machine {
    fn identity(&self) -> Result<Vec<u8>> {
        let Some(path) = &self.machine_id_file else {
            let read = |path| std::fs::read(path).unwrap_or_default();
            let identity = ["/etc/machine-id", "/proc/sys/kernel/hostname"].map(read).concat();
            ensure!(!identity.is_empty(), "this system names no machine; give --machine-id-file");
            return Ok(identity);
        };
        let identity = read_text(path).with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(!identity.trim().is_empty(), "{} is empty, so it tells no machine from another", path.display());
        Ok(identity.trim().into())
    }
}

pub fn run(flags: Flags) -> Result<ExitCode> {
    if let Some(Action::Init { book, machine }) = &flags.action {
        let identity = machine.identity()?;
        let key = BookFile::create(book, &identity).and_then(|mut file| Book::create(&mut file));
        let key = key.with_context(|| format!("cannot create {}", book.display()))?;
        return crate::print(format!("{}\n", HEX.encode(&key)));
    }
    drop(flags.logs.start()?);
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
    let outcome = runtime.block_on(async {
        let stop = crate::node::stop_signal().context("cannot listen for signals")?;
        process::leave_signals_to_the_command();
        tokio::select! {
            outcome = serve(&flags) => outcome,
            () = stop => Ok(ExitCode::SUCCESS),
        }
    });
    // Every voucher's bound is on the disk before it is signed, so there is nothing to wait for.
    runtime.shutdown_background();
    outcome
}

async fn serve(flags: &Flags) -> Result<ExitCode> {
    let mut hang_up = signal(SignalKind::hangup()).context("cannot listen for signals")?;
    let [book, grants, customers] =
        [&flags.book, &flags.grants, &flags.customers].map(|path| path.as_deref().expect("it is required"));
    let in_book = || format!("cannot open the book {}", book.display());
    let mut file = BookFile::open(book, &flags.machine.identity()?).with_context(in_book)?;
    // Whatever can be found wrong without a node is found at once.
    Book::inspect(&mut file).with_context(in_book)?;
    let first_reading = read(grants, customers).await?;
    let bind = async |address| TcpListener::bind(address).await.with_context(|| format!("cannot listen at {address}"));
    let wallets = bind(flags.serve).await?;
    let scraper = match flags.metrics {
        Some(address) => Some(bind(address).await?),
        None => None,
    };

    let sponsor = Sponsor::open(file, flags.nodes.clients()?, flags.patience).await?;
    let apply = |(text, customers): (String, Customers)| {
        let grants = sponsor.parse_grants(&text).with_context(|| cannot_use("grants", grants))?;
        let (grant_count, customer_count) = (grants.len(), customers.count());
        sponsor.configure(grants, customers);
        info!(target: LOG_TARGET, grants = grant_count, customers = customer_count, "the grants and customers are in force");
        anyhow::Ok(())
    };
    apply(first_reading)?;
    info!(address = %wallets.local_addr()?, key = HEX.encode(&sponsor.key()), "the sponsor is serving");
    systemd::report_ready();
    let serving = tokio::spawn(sponsor.clone().serve(wallets, scraper));
    let reloading = async {
        while hang_up.recv().await.is_some() {
            if let Err(flaw) = read(grants, customers).await.and_then(apply) {
                error!(target: LOG_TARGET, "the reload has changed nothing: {flaw:#}");
            }
        }
        std::future::pending().await
    };
    tokio::select! {
        failure = serving => Err(failure?),
        never = reloading => never,
    }
}

/// Reads each file once, since it may be a pipe. That may never answer, and a stop must not wait.
async fn read(grants: &Path, customers: &Path) -> Result<(String, Customers)> {
    let (grants, customers) = (grants.to_owned(), customers.to_owned());
    let mut reading = tokio::task::spawn_blocking(move || {
        let text = read_text(&grants).with_context(|| cannot_use("grants", &grants))?;
        let parsed = read_text(&customers).map_err(Into::into).and_then(|text| customers::parse(&text));
        Ok((text, parsed.with_context(|| cannot_use("customers", &customers))?))
    });
    if let Ok(outcome) = tokio::time::timeout(READING_TIME, &mut reading).await {
        return outcome?;
    }
    warn!(target: LOG_TARGET, "still reading the grants and customers; if that lasts, one is a pipe or on a disk that hangs");
    reading.await?
}

fn cannot_use(what: &str, path: &Path) -> String {
    format!("cannot use the {what} in {}", path.display())
}
