//! One node process, and what the system says of it.

use anyhow::{Context, Result, bail};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};
use std::{env, fmt, fs};
use tidewire_client::Client;
use tidewire_transaction::Lifetime;

use crate::files;
use crate::traffic::MEAN_SIZE;

pub const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// It is killed when it is dropped.
pub struct Node {
    pub client: Client,
    pub lifetime: Lifetime,
    pub data_dir: PathBuf,
    pub listen: SocketAddr,
    command: Command,
    process: Child,
}

impl Node {
    /// Returns once its API answers.
    pub async fn start(data_dir: &Path, lifetime: Lifetime, seeds: &[&Self]) -> Result<Self> {
        Self::start_as("tidewire", &[], data_dir, lifetime, seeds).await
    }

    /// The same with another build of the command, and more flags.
    pub async fn start_as(
        program: &str,
        flags: &[&str],
        data_dir: &Path,
        lifetime: Lifetime,
        seeds: &[&Self],
    ) -> Result<Self> {
        let [api, listen] = free_addresses()?;
        let mut command = Command::new(env::current_exe()?.with_file_name(program));
        command.arg("node").args(flags).arg("--data-dir").arg(data_dir).args([
            format!("--api={api}"),
            format!("--listen={listen}"),
            format!("--ttl={}ms", lifetime.ttl_ms),
            format!("--max-clock-error={}ms", lifetime.max_clock_error_ms),
        ]);
        command.args(seeds.iter().map(|seed| format!("--seed={}", seed.listen)));
        if env::var_os("TIDEWIRE_LOG_LEVEL").is_none() {
            command.arg("--log-level=error");
        }
        let process = command
            .spawn()
            .with_context(|| format!("cannot run `{program}`; it should be built beside this program"))?;
        let client = Client::new(&api.to_string())?;
        let mut node = Self { client, lifetime, data_dir: data_dir.into(), listen, command, process };
        node.answer().await?;
        Ok(node)
    }

    /// Kills it, and starts it again with nothing of its pool in the system's cache. Returns how soon it answered.
    pub async fn crash(&mut self) -> Result<Duration> {
        self.kill()?;
        files::evict(&self.pool())?;
        let began = Instant::now();
        self.start_again().await?;
        Ok(began.elapsed())
    }

    pub fn kill(&mut self) -> Result<()> {
        self.process.kill()?;
        Ok(self.process.wait().map(drop)?)
    }

    /// For its next start.
    pub fn add_flag(&mut self, flag: &str) {
        self.command.arg(flag);
    }

    /// After a kill. Returns once its API answers.
    pub async fn start_again(&mut self) -> Result<()> {
        self.process = self.command.spawn()?;
        self.answer().await
    }

    pub fn pool(&self) -> PathBuf {
        files::pool_in(&self.data_dir)
    }

    pub async fn held(&self) -> Result<u64> {
        Ok(self.client.status().await?.transactions)
    }

    /// The size of its pool's files, over that of the bodies that it holds.
    pub async fn disk_ratio(&self) -> Result<f64> {
        Ok(files::size(&self.pool())? as f64 / (self.held().await? as f64 * MEAN_SIZE as f64))
    }

    /// All that it has received from peers since it started.
    pub async fn received_bytes(&self) -> Result<u64> {
        let metrics = self.client.metrics().await?;
        let lines = metrics.lines().filter(|line| line.starts_with("tidewire_peer_received_bytes_total"));
        lines.map(|line| Ok(line.rsplit(' ').next().unwrap_or_default().parse::<u64>()?)).sum()
    }

    /// How many clients wait on it.
    pub async fn waiters(&self) -> Result<usize> {
        let metrics = self.client.metrics().await?;
        Ok(metrics.lines().find_map(|line| line.strip_prefix("tidewire_api_waiters ")).unwrap_or_default().parse()?)
    }

    /// User and system time, of all its threads.
    pub fn cpu_time(&self) -> Result<Duration> {
        const TICK: Duration = Duration::from_millis(10);
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.process.id()))?;
        let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
        fields.skip(11).take(2).map(|ticks| Ok(TICK * ticks.parse()?)).sum()
    }

    /// The most memory that it has had resident since it started.
    pub fn peak_megabytes(&self) -> Result<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.process.id()))?;
        let kibibytes = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1);
        Ok(kibibytes.with_context(|| format!("{self} has stopped"))?.parse::<u64>()? * 1024 / 1_000_000)
    }

    async fn answer(&mut self) -> Result<()> {
        while self.client.status().await.is_err() {
            if let Some(status) = self.process.try_wait()? {
                bail!("{self} stopped with {status}");
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}

impl fmt::Display for Node {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "node {}", self.data_dir.file_name().unwrap_or_default().display())
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        // Either fails only if the process is gone already.
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn free_addresses() -> Result<[SocketAddr; 2]> {
    let claim = || TcpListener::bind((Ipv4Addr::LOCALHOST, 0));
    let (one, other) = (claim()?, claim()?);
    Ok([one.local_addr()?, other.local_addr()?])
}
