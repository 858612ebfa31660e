//! Timing the calls to the disk themselves, which tells a disk that hangs from a queue for a thread.

use parking_lot::Mutex;
use std::io;
use std::sync::Arc;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};
use tidewire_store::{COMPACTOR_THREAD, Disk, File};

/// A single read that has lasted so long hangs. With two more polls, `busy` still comes within a second.
pub(crate) const READ_TIMEOUT: Duration = Duration::from_millis(800);
/// After a pause of the whole process, any read looks like that at first. So it must still do so this much later.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(80);
/// So that reads that hang one after another are one trouble.
const LINGER: Duration = Duration::from_secs(2);
pub(crate) const READS_HANG: &str = "the node's disk does not answer";

/// The threads that have a call under way, and when each began. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct Calls(Arc<Mutex<Vec<(Thread, Instant)>>>);

impl Calls {
    pub fn time<T>(&self, call: impl FnOnce() -> T) -> T {
        let (thread, began) = (thread::current(), Instant::now());
        let id = thread.id();
        self.0.lock().push((thread, began));
        let (outcome, mut calls) = (call(), self.0.lock());
        calls.iter().position(|(it, _)| it.id() == id).map(|at| calls.swap_remove(at));
        outcome
    }

    /// For how long the oldest has been under way.
    pub fn longest(&self) -> Duration {
        self.longest_on(|_| true)
    }

    pub fn longest_on(&self, is_of_concern: fn(&Thread) -> bool) -> Duration {
        let calls = self.0.lock();
        calls
            .iter()
            .filter(|(thread, _)| is_of_concern(thread))
            .map(|(_, began)| began.elapsed())
            .max()
            .unwrap_or_default()
    }
}

/// Whether reads hang, for one who looks now and then.
#[derive(Default)]
pub(crate) struct ReadWatch {
    reads: Calls,
    first_seen_at: Option<Instant>,
    hung_at: Option<Instant>,
}

impl ReadWatch {
    pub fn of(reads: Calls) -> Self {
        Self { reads, ..Self::default() }
    }

    pub fn look(&mut self) {
        let now = Instant::now();
        let longest = self.reads.longest_on(|thread| thread.name() != Some(COMPACTOR_THREAD));
        self.first_seen_at = (longest > READ_TIMEOUT).then(|| self.first_seen_at.unwrap_or(now));
        if self.first_seen_at.is_some_and(|at| now - at >= POLL_INTERVAL) {
            self.hung_at = Some(now);
        }
    }

    pub fn do_hang(&self) -> bool {
        self.hung_at.is_some_and(|at| at.elapsed() < LINGER)
    }
}

/// Those to the pool's disk.
#[derive(Clone, Default)]
pub(crate) struct DiskCalls {
    pub reads: Calls,
    /// All that changes or syncs anything.
    pub writes: Calls,
}

impl DiskCalls {
    pub fn watch(&self, disk: Box<dyn Disk>) -> Box<dyn Disk> {
        Box::new(Timed(disk, self.clone()))
    }

    fn watch_file(&self, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(Timed(file, self.clone()))
    }
}

struct Timed<T>(T, DiskCalls);

#[deny(clippy::missing_trait_methods)]
impl Disk for Timed<Box<dyn Disk>> {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.open(name).map(|file| self.1.watch_file(file))
    }

    fn inode_of(&self, name: &str) -> Option<u64> {
        self.0.inode_of(name)
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.1.writes.time(|| self.0.create(name)).map(|file| self.1.watch_file(file))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.1.writes.time(|| self.0.rename(from, to))
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.1.writes.time(|| self.0.link(from, to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.1.writes.time(|| self.0.remove(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.1.writes.time(|| self.0.sync())
    }

    fn has_moved(&self) -> bool {
        self.0.has_moved()
    }
}

#[deny(clippy::missing_trait_methods)]
impl File for Timed<Arc<dyn File>> {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.1.reads.time(|| self.0.read(offset, buffer))
    }

    fn read_cached(&self, offset: u64, buffer: &mut [u8]) -> bool {
        self.0.read_cached(offset, buffer)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.1.writes.time(|| self.0.write(offset, bytes))
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.1.writes.time(|| self.0.truncate(size))
    }

    fn sync(&self) -> io::Result<()> {
        self.1.writes.time(|| self.0.sync())
    }

    fn uncache(&self) {
        self.0.uncache();
    }

    fn inode(&self) -> Option<u64> {
        self.0.inode()
    }
}
