//! A few seconds' measure of a machine, by which the slow ones may be left out before a run.
//!
//! A delivery takes as long as the last node does, so one slow machine sets every percentile. The work is like a node's:
//! bytes go through a socket and are hashed. All cores do it at once, since a hypervisor steals only from those that ask.

use anyhow::{Context, Result};
use sha2::{Digest, Sha256};
use std::fmt::{self, Display, Formatter};
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::path::Path;
use std::time::{Duration, Instant};
use tidewire_scenario::report::Gauge;

use super::cores::CoreTimes;

/// About a message of the flood.
const MESSAGE_SIZE: usize = 4 << 10;
const SYNC_EVERY: usize = 16 << 20;
const FILE_SIZE_MAX: usize = 512 << 20;

/// How a machine did.
#[derive(Debug, Clone, Copy)]
pub struct Trial {
    /// In bytes a second, over all cores.
    work: f64,
    stolen_percent: f32,
    /// In bytes a second, synced.
    disk: f64,
}

impl Trial {
    /// Works the cores for this long, and then the disk under `folder` for half as long.
    pub fn run(time: Duration, folder: &Path) -> Result<Self> {
        let (cores, before) = (std::thread::available_parallelism()?.get(), CoreTimes::read());
        let workers: Vec<_> = (0..cores).map(|_| std::thread::spawn(move || work(time))).collect();
        let work = workers.into_iter().map(|it| it.join().expect("the work does not panic")).sum::<io::Result<_>>()?;
        let stolen_percent = CoreTimes::read().since(before).remove(&Gauge::Stolen).unwrap_or(0.0);
        let disk = write(time / 2, folder).with_context(|| format!("cannot write in {}", folder.display()))?;
        Ok(Self { work, stolen_percent, disk })
    }
}

/// One line, which `sort -n` puts among others from the slowest up.
impl Display for Trial {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Self { work, stolen_percent, disk } = self;
        write!(out, "{:.0} MB/s of work, {stolen_percent:.0}% stolen, {:.0} MB/s to disk", work / 1e6, disk / 1e6)
    }
}

fn work(time: Duration) -> io::Result<f64> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let (mut near, mut far) = (TcpStream::connect(listener.local_addr()?)?, listener.accept()?.0);
    near.set_nodelay(true)?;
    let (began_at, mut message, mut bytes) = (Instant::now(), [0; MESSAGE_SIZE], 0);
    while began_at.elapsed() < time {
        near.write_all(&message)?;
        far.read_exact(&mut message)?;
        std::hint::black_box(Sha256::digest(message));
        bytes += MESSAGE_SIZE;
    }
    Ok(bytes as f64 / began_at.elapsed().as_secs_f64())
}

fn write(time: Duration, folder: &Path) -> io::Result<f64> {
    let (mut file, mut chunk) = (tempfile::tempfile_in(folder)?, vec![0; SYNC_EVERY]);
    // Some disks make light of zeros.
    rand::fill(&mut chunk[..]);
    let (began_at, mut bytes) = (Instant::now(), 0);
    while began_at.elapsed() < time && bytes < FILE_SIZE_MAX {
        file.write_all(&chunk)?;
        file.sync_data()?;
        bytes += SYNC_EVERY;
    }
    Ok(bytes as f64 / began_at.elapsed().as_secs_f64())
}
