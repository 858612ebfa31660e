//! Listing the log for peers, on the owner's thread, which must never wait for the disk.
//!
//! An open segment has its [rows](Rows) in memory, in the order of the log too. A sealed one has them on the disk, by slice and
//! hash. So another thread reads and [sorts](SortedIndex) those, and a visit that comes too early ends as [`Reached::Unread`].
//! Each visit has the next segment read ahead, so that a follower meets that only at its start.
//!
//! A visitor's place is a mere position, which a rewrite keeps. What is kept of a segment is dropped once it has another file.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use tidewire_transaction::{Entry, TransactionId};

use crate::File;
use crate::index::Place;
use crate::record::Position;
use crate::rows::Rows;
use crate::segment::Segment;
use crate::shared::Shared;
use crate::sorted_index::SortedIndex;

/// The indexes in memory, in about 80 MB. Each follower needs two.
const CACHED_MAX: usize = 8;
/// Those of them that are being read, each by a thread of its own.
const READING_MAX: usize = 4;
/// One that has been in memory for so long makes way for one that is needed, however often it is visited. Its follower has had time
/// for a list, and no stranger can keep it for good. To be replaced by reading ahead, it must have had no visit for as long.
const REPLACED_AFTER: Duration = Duration::from_millis(300);
const DROPPED_AFTER: Duration = Duration::from_secs(5);
const THREAD_NAME: &str = "store-lister";

/// Why a [visit to the log](crate::Store::visit_log) ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[must_use]
pub enum Reached {
    /// There is no more, until something is inserted.
    End,
    /// The visitor returned false.
    Stop,
    /// What comes next is not in memory yet. Ask again soon.
    Unread,
}

pub(crate) struct LogReader {
    shared: Arc<Shared>,
    /// By segment.
    cached: BTreeMap<u64, Cached>,
    /// The thread that gives sealed segments their landmarks.
    finding_landmarks: Option<JoinHandle<()>>,
}

struct Cached {
    /// Weak, so that a deleted file gives up its room at once.
    file: Weak<dyn File>,
    read_at: Instant,
    visited_at: Instant,
    index: Index,
}

enum Index {
    /// It was visited before it was sealed.
    Rows(Arc<Rows>),
    Reading(JoinHandle<Option<SortedIndex>>),
    Sorted(SortedIndex),
}

/// Why a segment's index is asked for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Need {
    Now,
    Ahead,
}

impl Cached {
    fn is_being_read(&self) -> bool {
        matches!(&self.index, Index::Reading(thread) if !thread.is_finished())
    }

    fn makes_way_for(&self, need: Need) -> bool {
        let since = if need == Need::Now { self.read_at } else { self.visited_at };
        !self.is_being_read() && since.elapsed() >= REPLACED_AFTER
    }

    fn is_of(&self, segment: &Segment) -> bool {
        self.file.upgrade().is_some_and(|file| Arc::ptr_eq(&file, segment.file()))
    }

    /// Takes over what its thread has read. `None` if that has failed.
    fn settled(self) -> Option<Self> {
        match self.index {
            Index::Reading(thread) if thread.is_finished() => {
                Some(Self { index: Index::Sorted(thread.join().ok()??), read_at: Instant::now(), ..self })
            }
            _ => Some(self),
        }
    }
}

impl LogReader {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, cached: BTreeMap::new(), finding_landmarks: None }
    }

    pub fn visit_log(&mut self, mut from: Position, visit: impl FnMut(&Entry) -> bool) -> Reached {
        let mut visit = self.of_held(visit);
        while let Some(segment) = self.segment_at(&mut from) {
            let origin = from.origin();
            let entry = |(id, place): (TransactionId, Place)| Entry {
                id,
                position: segment.position(place).0,
                size: place.size,
            };
            let is_through = match self.index_of(&segment, Need::Now) {
                Some(Index::Rows(rows)) => Some(rows.log_from(origin).map(entry).all(&mut visit)),
                Some(Index::Sorted(sorted)) => Some(sorted.log_from(origin).map(entry).all(&mut visit)),
                _ if segment.is_sealed() => None,
                _ => Some(segment.rows().log_from(origin).map(entry).all(&mut visit)),
            };
            self.cached.entry(segment.number()).and_modify(|it| it.visited_at = Instant::now());
            from = Position::new(segment.number() + 1, 0);
            if is_through != Some(true) {
                self.segment_at(&mut from).inspect(|ahead| _ = self.index_of(ahead, Need::Ahead));
                return is_through.map_or(Reached::Unread, |_| Reached::Stop);
            }
        }
        Reached::End
    }

    pub fn visit_landmarks(&mut self, mut from: Position, visit: impl FnMut(&Entry) -> bool) -> Reached {
        let mut visit = self.of_held(visit);
        while let Some(segment) = self.segment_at(&mut from) {
            match segment.with_landmarks(|landmarks| landmarks.entries_from(from).all(&mut visit)) {
                Some(true) => from = Position::new(segment.number() + 1, 0),
                Some(false) => return Reached::Stop,
                None => {
                    self.find_landmarks_from(segment.number());
                    return Reached::Unread;
                }
            }
        }
        Reached::End
    }

    /// Frees what nobody visits any more.
    pub fn drop_unvisited(&mut self) {
        self.cached.retain(|_, it| it.is_being_read() || it.visited_at.elapsed() < DROPPED_AFTER);
    }

    /// Hides from a visitor what is dead, or known to be damaged.
    fn of_held<Visit: FnMut(&Entry) -> bool>(&self, mut visit: Visit) -> impl FnMut(Entry) -> bool + use<Visit> {
        let catalog = self.shared.catalog();
        let (kept_from, damaged) = (catalog.kept_from(), catalog.repairs.damaged_records());
        move |entry| entry.id.slice() < kept_from || damaged.contains(&Position(entry.position)) || visit(&entry)
    }

    /// The segment that a position lies in. If there is none, the position moves on to the start of the next.
    fn segment_at(&self, position: &mut Position) -> Option<Arc<Segment>> {
        let segment = self.shared.catalog().first_segment_from(position.segment())?;
        *position = segment.start().max(*position);
        Some(segment)
    }

    /// What is in memory of a segment that the writer is done with. If nothing is, it begins to read that, if it may.
    fn index_of(&mut self, segment: &Arc<Segment>, need: Need) -> Option<&Index> {
        let number = segment.number();
        if !segment.is_sealed() && self.shared.catalog().first_finished_from(number).is_none() {
            return None;
        }
        let cached = self.cached.remove(&number).and_then(Cached::settled);
        let cached = cached
            .filter(|it| it.is_being_read() || it.is_of(segment))
            .or_else(|| self.begin_to_read(segment, need))?;
        Some(&self.cached.entry(number).or_insert(cached).index)
    }

    fn begin_to_read(&mut self, segment: &Arc<Segment>, need: Need) -> Option<Cached> {
        if segment.is_sealed() && self.cached.values().filter(|it| it.is_being_read()).count() >= READING_MAX {
            return None;
        }
        let (spare, file) = (self.make_room(need)?, Arc::downgrade(segment.file()));
        let (shared, segment) = (self.shared.clone(), segment.clone());
        let index = match segment.finished_rows() {
            Some(rows) => Index::Rows(rows),
            None => Index::Reading(spawn(move || shared.ask(&segment, |it| spare.refilled(it)).ok())?),
        };
        Some(Cached { file, read_at: Instant::now(), visited_at: Instant::now(), index })
    }

    /// Returns memory for one more index, unless all that there may be are in use.
    fn make_room(&mut self, need: Need) -> Option<SortedIndex> {
        let unused = self.cached.iter().filter(|(_, it)| it.makes_way_for(need));
        let Some((&oldest, _)) = unused.min_by_key(|(_, it)| it.visited_at).filter(|_| self.cached.len() >= CACHED_MAX)
        else {
            return (self.cached.len() < CACHED_MAX).then(SortedIndex::default);
        };
        match self.cached.remove(&oldest).and_then(Cached::settled) {
            Some(Cached { index: Index::Sorted(sorted), .. }) => Some(sorted),
            _ => Some(SortedIndex::default()),
        }
    }

    fn find_landmarks_from(&mut self, number: u64) {
        if self.finding_landmarks.as_ref().is_none_or(JoinHandle::is_finished) {
            let shared = self.shared.clone();
            self.finding_landmarks = spawn(move || find_landmarks(&shared, number));
        }
    }
}

impl Drop for LogReader {
    /// Its threads may keep the folder locked. One that panicked has said so itself.
    fn drop(&mut self) {
        self.finding_landmarks.take().map(JoinHandle::join);
        for cached in std::mem::take(&mut self.cached).into_values() {
            if let Index::Reading(thread) = cached.index {
                let _ = thread.join();
            }
        }
    }
}

/// If the system has no thread to spare, the next visit tries again.
fn spawn<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Option<JoinHandle<T>> {
    thread::Builder::new().name(THREAD_NAME.into()).spawn(work).ok()
}

/// Gives the sealed segments from this one on their landmarks, until a read fails.
fn find_landmarks(shared: &Shared, mut number: u64) {
    let (Some(folder), mut sorted) = (shared.folder.upgrade(), SortedIndex::default()) else { return };
    let first_from = |number| shared.catalog().first_segment_from(number).filter(|_| !shared.is_closing());
    while let Some(segment) = first_from(number) {
        number = segment.number() + 1;
        if segment.with_landmarks(|_| ()).is_some() {
            continue;
        }
        if let Some(saved) = folder.saved_landmarks(segment.entry()) {
            segment.set_landmarks(saved);
            continue;
        }
        let Ok(read) = shared.ask(&segment, |it| sorted.refilled(it)) else { return };
        let landmarks = read.landmarks();
        folder.save_landmarks(segment.entry(), &landmarks);
        segment.set_landmarks(landmarks);
        sorted = read;
    }
}
