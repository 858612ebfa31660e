//! *Dead letters*: transactions that the node has accepted, and that have expired with no sign that a peer has them.
//!
//! No node takes them any more, and only their payer may stamp them anew. So they are copied to files in the data folder, for the operator to
//! hand back. When those take too much, the oldest go. The files never change, so a command can read and remove them while the node runs.
//!
//! A file is called `NUMBER-COUNT.dead-letters`. For each transaction it has the ID (40 bytes), the size (4) and the bytes.

use bytes::{Buf, BufMut, Bytes};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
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
/// So much waits in memory while the disk takes no file. The pool deletes it meanwhile, which may be what makes room.
const UNWRITTEN_MAX: usize = 16 << 20;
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
    folder: PathBuf,
    size_max: u64,
    unwritten: Vec<u8>,
    unwritten_count: u64,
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
    size: u64,
}

/// The files of dead letters in a node's folder, oldest first. The node may be running.
pub fn dead_letters(data_dir: &Path) -> io::Result<Vec<LetterFile>> {
    let mut files = Vec::new();
    for entry in if_there(fs::read_dir(data_dir))?.into_iter().flatten() {
        let entry = entry?;
        let numbers = |name: &str| {
            let (number, count) = name.strip_suffix(SUFFIX)?.split_once('-')?;
            Some((number.parse::<u32>().ok()?, count.parse::<u32>().ok()?))
        };
        if let Some((number, count)) = entry.file_name().to_str().and_then(numbers) {
            // One that has just gone is listed all the same, so that its reader looks for the file that has replaced it.
            let size = if_there(entry.metadata())?.map_or(0, |about| about.len());
            files.push(LetterFile { path: entry.path(), number: number.into(), count: count.into(), size });
        }
    }
    files.sort_unstable_by_key(|file| file.number);
    Ok(files)
}

impl LetterFile {
    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The transactions that are intact, parents first, and how many others it should have. `None` if it has gone since it was
    /// listed, as when the node has put it into a newer file.
    pub fn read(&self) -> io::Result<Option<(Vec<Transaction>, u64)>> {
        let Some(mut bytes) = if_there(fs::read(&self.path))?.map(Bytes::from) else { return Ok(None) };
        let mut transactions = Vec::new();
        while bytes.has_remaining() {
            // After damage, the next record is whatever matches its ID.
            let found = first_record(&bytes);
            bytes.advance(found.as_ref().map_or(1, |it| TransactionId::SIZE + 4 + it.size()));
            transactions.extend(found);
        }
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
    pub fn new(data_dir: &Path, max_pool_size: u64) -> Self {
        let (unwritten, unwritten_count, is_failing, looked_at, unreported, reported_at, tally) = Default::default();
        let (folder, size_max) = (data_dir.into(), (max_pool_size / POOL_FRACTION).max(SIZE_MIN));
        Self { folder, size_max, unwritten, unwritten_count, is_failing, looked_at, unreported, reported_at, tally }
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

    /// Writes what has been added, and notices what the operator has removed.
    pub fn tick(&mut self) {
        self.flush();
        if self.looked_at.is_none_or(|at| at.elapsed() >= LOOK_INTERVAL) {
            self.looked_at = Some(Instant::now());
            // A folder that cannot be listed for now keeps its count.
            if let Ok(files) = dead_letters(&self.folder) {
                self.tally.kept.store(files.iter().map(|file| file.count).sum::<u64>() + self.unwritten_count, Relaxed);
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
            error!(
                count,
                %first,
                "accepted transactions have expired with no sign that a peer has them, and their bytes could not be kept"
            );
        }
    }

    fn note(&mut self, kind: usize, id: &TransactionId) {
        self.unreported[kind].0 += 1;
        self.unreported[kind].1.get_or_insert(*id);
    }

    fn flush(&mut self) {
        if self.unwritten.is_empty() {
            return;
        }
        let outcome = self.write();
        if let (false, Err(error)) = (std::mem::replace(&mut self.is_failing, outcome.is_err()), &outcome) {
            error!(path = %self.folder.display(), "cannot write dead letters, so they are only in memory: {error}");
        }
        if outcome.is_ok() {
            (self.unwritten, self.unwritten_count) = Default::default();
        }
        self.looked_at = None;
    }

    fn write(&mut self) -> io::Result<()> {
        let mut files = dead_letters(&self.folder)?;
        let number = files.last().map_or(0, |newest| newest.number + 1);
        let small = files.pop_if(|newest| newest.size < FILE_SIZE as u64);
        let earlier = small.as_ref().map(|file| if_there(fs::read(&file.path))).transpose()?.flatten();
        let count = self.unwritten_count + small.as_ref().filter(|_| earlier.is_some()).map_or(0, |file| file.count);
        let bytes = [earlier.as_deref().unwrap_or_default(), &self.unwritten].concat();
        let path = self.folder.join(format!("{number:012}-{count}{SUFFIX}"));
        small_file::replace_by(&self.folder.join(DRAFT), &path, &bytes)?;

        // A file that stays only repeats some letters, or takes some more room.
        let _ = small.map(|file| file.remove());
        let mut size = files.iter().map(|file| file.size).sum::<u64>() + bytes.len() as u64;
        for oldest in files {
            if size <= self.size_max || oldest.remove().is_err() {
                break;
            }
            size -= oldest.size;
            if self.tally.dropped.fetch_add(oldest.count, Relaxed) == 0 {
                error!(max_mib = self.size_max >> 20, "there are too many dead letters, so the oldest are deleted");
            }
        }
        Ok(())
    }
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

    fn stamps_in(data_dir: &Path) -> Vec<u64> {
        let all = dead_letters(data_dir).unwrap().into_iter().flat_map(|file| file.read().unwrap().unwrap().0);
        all.map(|it| it.id().created_ms).collect()
    }

    #[test]
    fn beyond_the_bound_the_oldest_are_dropped_and_counted() {
        let folder = tempfile::tempdir().unwrap();
        let mut letters = DeadLetters::new(folder.path(), 0);
        (0..500).for_each(|number| letters.add(&payment(number, 60_000)));
        letters.tick();
        let (kept, dropped) = letters.tally().counts();
        assert_eq!((stamps_in(folder.path()), kept), (Vec::from_iter(dropped..500), 500 - dropped));
        let size: u64 = dead_letters(folder.path()).unwrap().iter().map(|file| file.size).sum();
        assert!((SIZE_MIN * 9 / 10..=SIZE_MIN).contains(&size));
    }

    #[test]
    fn a_trickle_shares_one_file_and_removing_an_earlier_form_of_that_loses_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let (mut letters, mut listed) = (DeadLetters::new(folder.path(), 0), Vec::new());
        for number in 0..3 {
            listed = dead_letters(folder.path()).unwrap();
            letters.add(&payment(number, 400));
            letters.tick();
        }
        assert!(listed[0].read().unwrap().is_none() && listed[0].remove().is_ok());
        assert_eq!((dead_letters(folder.path()).unwrap().len(), stamps_in(folder.path())), (1, vec![0, 1, 2]));
    }

    #[test]
    fn what_cannot_be_written_waits_in_memory_within_a_bound() {
        let folder = tempfile::tempdir().unwrap();
        let absent = folder.path().join("absent");
        let mut letters = DeadLetters::new(&absent, 1 << 40);
        (0..500).for_each(|number| letters.add(&payment(number, 60_000)));
        letters.tick();
        fs::create_dir(&absent).unwrap();
        letters.tick();
        assert_eq!((stamps_in(&absent), letters.tally().counts()), (Vec::from_iter(0..280), (280, 220)));
    }

    #[test]
    fn a_flipped_bit_costs_only_its_own_letter() {
        let folder = tempfile::tempdir().unwrap();
        let mut letters = DeadLetters::new(folder.path(), 0);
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
