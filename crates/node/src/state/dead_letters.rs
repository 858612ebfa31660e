//! *Dead letters*: transactions that the node has accepted, and that have expired with no sign that a peer has them.
//!
//! No node takes them any more, and only their payer may stamp them anew. So they are copied to files in the data folder, for the operator to
//! hand back. When those take too much, the oldest go. The files never change, so a command can read and remove them while the node runs.
//! It [holds](hold_dead_letters) them meanwhile, or the node might copy what it has read into a newer file.
//!
//! A file is called `NUMBER-COUNT.dead-letters`. For each transaction it has the ID (40 bytes), the size (4) and the bytes.

use bytes::{Buf, BufMut, Bytes};
use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tidewire_store::Disk;
use tidewire_transaction::{Transaction, TransactionId};
use tracing::{error, warn};

use super::small_file;

const DRAFT: &str = "dead-letters.new";
const SUFFIX: &str = ".dead-letters";
/// They may take this fraction of `max-pool-size`, outside it.
const POOL_FRACTION: u64 = 32;
/// But at least so much.
const SIZE_MIN: u64 = 16 << 20;
/// A file that is smaller is written again with the next letters, so that a trickle does not make a file of each.
const FILE_SIZE: usize = 256 << 10;
/// So much waits in memory while the disk takes no file.
const UNWRITTEN_MAX: usize = 16 << 20;
const LOST: &str =
    "accepted transactions have expired with no sign that a peer has them, and their bytes could not be kept";
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
const REPORT_INTERVAL: Duration = Duration::from_secs(10);

/// How many there are.
#[derive(Default)]
pub(super) struct Tally {
    /// In the files, or waiting for room there.
    kept: AtomicU64,
    /// Those since the start whose bytes could not be kept, or have had to make room.
    dropped: AtomicU64,
}

/// The node's end of them.
pub(super) struct DeadLetters {
    data_dir: PathBuf,
    disk: Arc<dyn Disk>,
    /// Those of the files, by name.
    sizes: BTreeMap<String, u64>,
    size_max: u64,
    unwritten: Vec<u8>,
    unwritten_count: u32,
    is_failing: bool,
    looked_at: Option<Instant>,
    /// What has not been logged yet: how many have expired and the first of them, and the same of those that were dropped.
    unreported: [(u64, Option<TransactionId>); 2],
    reported_at: Option<Instant>,
    tally: Arc<Tally>,
}

/// One file of dead letters.
pub struct LetterFile {
    path: PathBuf,
    number: u64,
    count: u64,
}

/// The files of dead letters in a node's folder, oldest first. The node may be running.
pub fn dead_letters(data_dir: &Path) -> io::Result<Vec<LetterFile>> {
    let mut files = Vec::new();
    for entry in if_there(fs::read_dir(data_dir))?.into_iter().flatten() {
        let entry = entry?;
        if let Some((number, count)) = entry.file_name().to_str().and_then(numbers_in) {
            files.push(LetterFile { path: entry.path(), number, count });
        }
    }
    files.sort_unstable_by_key(|file| file.number);
    Ok(files)
}

/// Until the result is dropped, the node leaves the files that are there as they are, and whoever else calls this waits.
pub fn hold_dead_letters(data_dir: &Path) -> io::Result<fs::File> {
    let folder = fs::File::open(data_dir)?;
    folder.lock().map(|()| folder)
}

/// A file's number, and how many letters it has.
fn numbers_in(name: &str) -> Option<(u64, u64)> {
    let (number, count) = name.strip_suffix(SUFFIX)?.split_once('-')?;
    Some((number.parse::<u32>().ok()?.into(), count.parse::<u32>().ok()?.into()))
}

impl LetterFile {
    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The transactions that are intact, parents first, and how many others it should have. `None` if it has gone since it was
    /// listed, as when the node has put it into a newer file.
    pub fn read(&self) -> io::Result<Option<(Vec<Transaction>, u64)>> {
        let Some(transactions) = if_there(fs::read(&self.path))?.map(intact_in) else { return Ok(None) };
        let damaged = self.count.saturating_sub(transactions.len() as u64);
        Ok(Some((transactions, damaged)))
    }

    /// Deletes it, unless it has gone.
    pub fn remove(&self) -> io::Result<()> {
        if_there(fs::remove_file(&self.path)).map(drop)
    }
}

impl Tally {
    pub fn counts(&self) -> (u64, u64) {
        (self.kept.load(Relaxed), self.dropped.load(Relaxed))
    }
}

impl DeadLetters {
    pub fn new((data_dir, disk): (PathBuf, Arc<dyn Disk>), max_pool_size: u64) -> Self {
        let (unwritten, unwritten_count, is_failing, looked_at, unreported, reported_at, tally) = Default::default();
        let (sizes, size_max) = (BTreeMap::new(), (max_pool_size / POOL_FRACTION).max(SIZE_MIN));
        Self {
            data_dir,
            disk,
            sizes,
            size_max,
            unwritten,
            unwritten_count,
            is_failing,
            looked_at,
            unreported,
            reported_at,
            tally,
        }
    }

    /// Whether the last write has failed, so that some are only in memory.
    pub fn is_failing(&self) -> bool {
        self.is_failing
    }

    pub fn unwritten_count(&self) -> u32 {
        self.unwritten_count
    }

    pub fn tally(&self) -> Arc<Tally> {
        self.tally.clone()
    }

    /// It is on the disk after the next [tick](Self::tick), if that has room.
    pub fn add(&mut self, transaction: &Transaction) {
        if self.unwritten.len() >= UNWRITTEN_MAX {
            return self.note_lost(transaction.id());
        }
        self.note(0, transaction.id());
        self.unwritten.put_slice(&transaction.id().to_bytes());
        self.unwritten.put_u32(transaction.size() as u32);
        self.unwritten.put_slice(transaction.bytes());
        self.unwritten_count += 1;
        if self.unwritten.len() >= 4 * FILE_SIZE && !self.is_failing {
            self.flush();
        }
    }

    /// Counts one whose bytes cannot be kept.
    pub fn note_lost(&mut self, id: &TransactionId) {
        self.note(1, id);
        self.tally.dropped.fetch_add(1, Relaxed);
    }

    /// The same of so many whose IDs are not known.
    pub fn note_lost_unnamed(&mut self, count: u64) {
        if count > 0 {
            self.tally.dropped.fetch_add(count, Relaxed);
            error!(count, "{LOST}");
        }
    }

    /// Writes what has been added, and notices what the operator has removed.
    pub fn tick(&mut self) {
        self.flush();
        if self.looked_at.is_none_or(|at| at.elapsed() >= LOOK_INTERVAL) {
            self.looked_at = Some(Instant::now());
            // A folder that cannot be listed for now keeps its count.
            if let Ok(files) = self.files() {
                let count = files.iter().map(|((_, count), _)| count).sum::<u64>();
                self.tally.kept.store(count + u64::from(self.unwritten_count), Relaxed);
            }
        }
        if self.reported_at.is_none_or(|at| at.elapsed() >= REPORT_INTERVAL) {
            self.report();
        }
    }

    /// Logs all that has not been.
    pub fn report(&mut self) {
        let [filed, lost] = std::mem::take(&mut self.unreported);
        if let (count, Some(first)) = filed {
            self.reported_at = Some(Instant::now());
            warn!(
                count,
                %first,
                "accepted transactions have expired with no sign that a peer has them; `tidewire dead-letters` lists them"
            );
        }
        if let (count, Some(first)) = lost {
            self.reported_at = Some(Instant::now());
            error!(count, %first, "{LOST}");
        }
    }

    fn note(&mut self, kind: usize, id: &TransactionId) {
        self.unreported[kind].0 += 1;
        self.unreported[kind].1.get_or_insert(*id);
    }

    /// Once this has returned, all that has been added is synced, unless it [is failing](Self::is_failing).
    pub fn flush(&mut self) {
        if self.unwritten.is_empty() {
            return;
        }
        let outcome = self.write();
        if let (false, Err(error)) = (std::mem::replace(&mut self.is_failing, outcome.is_err()), &outcome) {
            error!("cannot write dead letters, so the pool keeps them for as long as it has room: {error}");
        }
        if outcome.is_ok() {
            (self.unwritten, self.unwritten_count) = Default::default();
        }
        self.looked_at = None;
    }

    /// Oldest first, each with its numbers.
    fn files(&self) -> io::Result<Vec<((u64, u64), String)>> {
        let mut files =
            Vec::from_iter(self.disk.list()?.into_iter().filter_map(|name| Some((numbers_in(&name)?, name))));
        files.sort_unstable();
        Ok(files)
    }

    /// A file that cannot be read is left as it is.
    fn write(&mut self) -> io::Result<()> {
        let hold = fs::File::open(&self.data_dir).ok().filter(|folder| folder.try_lock().is_ok());
        let (mut files, disk) = (self.files()?, self.disk.clone());
        let number = files.last().map_or(0, |((newest, _), _)| newest + 1);
        let size_of =
            |name: &String| self.sizes.get(name).copied().or_else(|| disk.open(name).and_then(|it| it.size()).ok());
        self.sizes = files.iter().filter_map(|(_, name)| Some((name.clone(), size_of(name)?))).collect();
        let is_small = |name: &String| self.sizes.get(name).is_some_and(|&size| size < FILE_SIZE as u64);
        let earlier = files
            .last()
            .filter(|(_, name)| hold.is_some() && is_small(name))
            .and_then(|(_, name)| small_file::read_from(&*disk, name).ok());
        let small = files.pop_if(|_| earlier.is_some());
        let count = u64::from(self.unwritten_count) + small.as_ref().map_or(0, |((_, count), _)| *count);
        let bytes = [earlier.as_deref().unwrap_or_default(), &self.unwritten].concat();
        let name = format!("{number:012}-{count}{SUFFIX}");
        let draft = disk.create(DRAFT).and_then(|file| file.write(0, &bytes).and_then(|()| file.sync()));
        draft.and_then(|()| disk.rename(DRAFT, &name)).inspect_err(|_| drop(disk.remove(DRAFT)))?;
        disk.sync().inspect_err(|_| drop(disk.remove(&name)))?;

        // A file that stays only repeats some letters, or takes some more room.
        let _ = small.map(|(_, name)| disk.remove(&name).and_then(|()| disk.sync()));
        let size_of = |name: &String| self.sizes.get(name).copied().unwrap_or(0);
        let mut size = files.iter().map(|(_, name)| size_of(name)).sum::<u64>() + bytes.len() as u64;
        for ((_, count), oldest) in files {
            if size > self.size_max && disk.remove(&oldest).is_ok() {
                size -= size_of(&oldest);
                if self.tally.dropped.fetch_add(count, Relaxed) == 0 {
                    error!(max_mib = self.size_max >> 20, "there are too many dead letters, so the oldest are deleted");
                }
            }
        }
        Ok(())
    }
}

pub(super) fn intact_in(file: Vec<u8>) -> Vec<Transaction> {
    let (mut bytes, mut transactions) = (Bytes::from(file), Vec::new());
    while bytes.has_remaining() {
        // After damage, the next record is whatever matches its ID.
        let found = first_record(&bytes);
        bytes.advance(found.as_ref().map_or(1, |it| TransactionId::SIZE + 4 + it.size()));
        transactions.extend(found);
    }
    transactions
}

fn first_record(bytes: &Bytes) -> Option<Transaction> {
    let (id, mut rest) = bytes.split_first_chunk::<{ TransactionId::SIZE }>()?;
    let size = rest.try_get_u32().ok()? as usize;
    // The stamp is in both, which spares nearly every false start its hash.
    let body = rest.get(..size).filter(|body| body.get(1..9) == Some(&id[..8]))?;
    Transaction::parse(bytes.slice_ref(body)).ok().filter(|it| it.id().to_bytes() == *id)
}

fn if_there<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    outcome.map(Some).or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(None) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn payment(number: u64, size: usize) -> Transaction {
        Transaction::new(number, &[], &vec![7; size]).unwrap()
    }

    fn disk_at(path: &Path) -> (PathBuf, Arc<dyn Disk>) {
        (path.into(), Arc::new(tidewire_store::Directory::unlocked(path).unwrap()))
    }

    fn stamps_in(data_dir: &Path) -> Vec<u64> {
        let all = dead_letters(data_dir).unwrap().into_iter().flat_map(|file| file.read().unwrap().unwrap().0);
        all.map(|it| it.id().created_ms).collect()
    }

    #[test]
    fn beyond_the_bound_the_oldest_are_dropped_and_counted() {
        let folder = tempfile::tempdir().unwrap();
        let mut letters = DeadLetters::new(disk_at(folder.path()), 0);
        (0..500).for_each(|number| letters.add(&payment(number, 60_000)));
        letters.tick();
        let (kept, dropped) = letters.tally().counts();
        assert_eq!((stamps_in(folder.path()), kept), (Vec::from_iter(dropped..500), 500 - dropped));
        let size: u64 =
            dead_letters(folder.path()).unwrap().iter().map(|file| fs::metadata(file.path()).unwrap().len()).sum();
        assert!((SIZE_MIN * 9 / 10..=SIZE_MIN).contains(&size));
    }

    #[test]
    fn a_trickle_shares_one_file_and_removing_an_earlier_form_of_that_loses_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let (mut letters, mut listed) = (DeadLetters::new(disk_at(folder.path()), 0), Vec::new());
        for number in 0..3 {
            listed = dead_letters(folder.path()).unwrap();
            letters.add(&payment(number, 400));
            letters.tick();
        }
        assert!(listed[0].read().unwrap().is_none() && listed[0].remove().is_ok());
        assert_eq!((dead_letters(folder.path()).unwrap().len(), stamps_in(folder.path())), (1, vec![0, 1, 2]));
    }

    /// W2023.
    #[test]
    fn what_a_command_holds_is_not_copied_into_a_newer_file() {
        let folder = tempfile::tempdir().unwrap();
        let mut letters = DeadLetters::new(disk_at(folder.path()), 0);
        let mut file = |number| (letters.add(&payment(number, 400)), letters.tick());
        file(0);
        let (_hold, listed) = (hold_dead_letters(folder.path()).unwrap(), dead_letters(folder.path()).unwrap());
        file(1);
        listed[0].remove().unwrap();
        assert_eq!(stamps_in(folder.path()), [1]);
    }

    #[test]
    fn what_cannot_be_written_waits_in_memory_within_a_bound() {
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir(folder.path().join(DRAFT)).unwrap();
        let mut letters = DeadLetters::new(disk_at(folder.path()), 1 << 40);
        (0..500).for_each(|number| letters.add(&payment(number, 60_000)));
        letters.tick();
        fs::remove_dir(folder.path().join(DRAFT)).unwrap();
        letters.tick();
        assert_eq!((stamps_in(folder.path()), letters.tally().counts()), (Vec::from_iter(0..280), (280, 220)));
    }

    #[test]
    fn a_flipped_bit_costs_only_its_own_letter() {
        let folder = tempfile::tempdir().unwrap();
        let mut letters = DeadLetters::new(disk_at(folder.path()), 0);
        (1..4).for_each(|number| letters.add(&payment(number, 10)));
        letters.tick();
        let file = dead_letters(folder.path()).unwrap().remove(0);
        let sound = fs::read(file.path()).unwrap();
        for bit in 0..8 * sound.len() {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            fs::write(file.path(), bytes).unwrap();
            let (intact, damaged) = file.read().unwrap().unwrap();
            assert_eq!((intact.len(), damaged), (2, 1));
        }
    }
}
