//! Following the log in the order of admission.
//!
//! A cursor is a position. Positions survive the rewriting of a segment, and a store never uses one twice, not even one
//! whose record a crash took. So resuming cannot skip; what was lost and is fetched again simply appears again.
//! Only a folder restored from a copy repeats positions, and the tag of the [run](crate::runs) gives that away.

use std::fmt;
use std::num::NonZeroU64;
use std::str::FromStr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tidewire_transaction::{Slice, Transaction};

use crate::record::{Position, Record};
use crate::segment::Segment;
use crate::shared::Shared;

/// One step looks at no more records than this, nor, give or take a record, at more bytes.
const STEP_RECORDS: usize = 2048;
const STEP_BYTES: usize = 512 * 1024;
/// Keeps a stream from spinning on a disk that cannot be read.
const RETRY_REST: Duration = Duration::from_millis(50);

/// A stream of [`Admission`]s, read a step at a time. It holds nothing back in the store, however slowly it is read.
///
/// To follow the log, call [`Admissions::read_recent`] on a timer: with nothing new it costs two uncontended locks.
#[derive(Clone)]
pub struct Admissions {
    shared: Arc<Shared>,
    sample: NonZeroU64,
    /// The newest slice that it may have passed over as hidden.
    last_hidden: Option<Slice>,
    /// The last record looked at.
    after: Position,
    /// Where the next record begins, if the last step ended within a segment's file.
    bookmark: Option<(Weak<Segment>, u32)>,
}

/// One transaction in the stream.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Admission {
    /// Resumes the stream after this one.
    pub cursor: Cursor,
    /// The time given to [`Store::insert`](crate::Store::insert).
    pub admitted_at_ms: u64,
    /// Its ID and body.
    pub transaction: Transaction,
}

/// Where a step left the stream.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Progress {
    /// There may be more to read at once, even if this step found nothing.
    More,
    /// Everything admitted so far has been read.
    CaughtUp,
}

impl Admissions {
    pub(crate) fn new(shared: Arc<Shared>, after: Option<Cursor>, sample: NonZeroU64) -> Self {
        let ours = after.filter(|cursor| cursor.belongs_to(&shared));
        let (after, last_hidden) = ours.map_or((Position(0), None), |cursor| (cursor.position, cursor.last_hidden));
        Self { shared, sample, last_hidden, after, bookmark: None }
    }

    /// Resumes the stream from where it is, which may be well past the last admission that it gave.
    pub fn cursor(&mut self) -> Cursor {
        self.follow_floor();
        Cursor { last_hidden: self.last_hidden, ..Cursor::at(&self.shared, self.after) }
    }

    /// Goes forward to where another stream of this pool has been. It does not, and returns false, if that one passed
    /// over something hidden that has since come back.
    pub fn skip_to(&mut self, cursor: Cursor) -> bool {
        if cursor.last_hidden >= Some(self.shared.catalog().floor()) {
            return false;
        }
        if cursor.position > self.after {
            (self.after, self.bookmark) = (cursor.position, None);
            self.last_hidden = self.last_hidden.max(cursor.last_hidden);
        }
        true
    }

    /// Appends the next few admissions, about half a megabyte at most. May wait for the disk.
    pub fn read(&mut self, admissions: &mut Vec<Admission>) -> Progress {
        self.read_recent(admissions).unwrap_or_else(|| {
            self.read_from_disk(admissions);
            Progress::More
        })
    }

    /// [`Admissions::read`] if the stream has reached the part of the log that is in memory. Never waits.
    pub fn read_recent(&mut self, admissions: &mut Vec<Admission>) -> Option<Progress> {
        let floor = self.follow_floor();
        let tail = self.shared.tail();
        let mut bytes = 0;
        let indexed = tail.after(self.after)?.take_while(|record| self.shared.is_indexed(record.position));
        for (count, record) in indexed.enumerate() {
            if count == STEP_RECORDS || bytes >= STEP_BYTES {
                return Some(Progress::More);
            }
            (self.after, self.bookmark) = (record.position, None);
            if let Some(admission) = self.select(record, floor) {
                bytes += admission.transaction.size();
                admissions.push(admission);
            }
        }
        Some(Progress::CaughtUp)
    }

    fn read_from_disk(&mut self, admissions: &mut Vec<Admission>) {
        let in_memory_from = self.shared.tail().start();
        let floor = self.follow_floor();
        let segment = self.shared.catalog().first_segment_from(self.after.next().segment());
        let Some(segment) = segment.filter(|segment| segment.start() < in_memory_from) else {
            self.after = self.after.max(in_memory_from.previous());
            return;
        };
        let (offset, mut on_boundary) = self.starting_point(&segment);
        // What is in memory may not be in the file yet.
        let growing = in_memory_from.segment() == segment.number() && !segment.is_compacted();
        let mut scanner = segment.scan(offset..if growing { in_memory_from.origin() } else { u32::MAX });
        while scanner.offset() < offset + STEP_BYTES as u32 {
            let found = scanner.next();
            if let Err(error) = scanner.check() {
                // To go on might skip intact records. The disk will come back, or the janitor will give them up.
                self.shared.report_failed_read(&segment, &error);
                self.bookmark = None;
                return std::thread::sleep(RETRY_REST);
            }
            if scanner.take_skipped() > 0 && on_boundary {
                self.shared.report_damage(&segment);
            }
            let Some((_, record)) = found else {
                let end = Position::new(segment.number() + 1, 0).min(in_memory_from);
                self.after = self.after.max(end.previous());
                self.bookmark = None;
                return;
            };
            on_boundary = true;
            if record.position > self.after {
                self.after = record.position;
                admissions.extend(self.select(&record, floor));
            }
        }
        self.bookmark = Some((Arc::downgrade(&segment), scanner.offset()));
    }

    /// The floor for the next step. If it has fallen to reveal something that was passed over, the stream starts anew.
    fn follow_floor(&mut self) -> Slice {
        let catalog = self.shared.catalog();
        if self.last_hidden >= Some(catalog.floor()) {
            (self.last_hidden, self.after, self.bookmark) = (None, Position(0), None);
        }
        self.last_hidden = self.last_hidden.max(catalog.last_hidden());
        catalog.floor()
    }

    /// An offset at or before the next record, and whether a record surely begins there. A client can make up a
    /// cursor, and that must not pass for damage.
    fn starting_point(&self, segment: &Arc<Segment>) -> (u32, bool) {
        match &self.bookmark {
            Some((marked, offset)) if marked.as_ptr() == Arc::as_ptr(segment) => (*offset, true),
            _ if self.after.segment() == segment.number() && !segment.is_compacted() => (self.after.origin(), false),
            _ => (0, true),
        }
    }

    fn select(&self, record: &Record, floor: Slice) -> Option<Admission> {
        let id = record.transaction.id();
        (u64::from(id.sample_number()) % self.sample == 0 && id.slice() >= floor).then(|| Admission {
            cursor: Cursor { last_hidden: self.last_hidden, ..Cursor::at(&self.shared, record.position) },
            admitted_at_ms: record.admitted_at_ms,
            transaction: record.transaction.clone(),
        })
    }
}

/// A place in one pool's order of admission. As text it is 24 hex digits, and up to 16 more if anything was hidden.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Cursor {
    run: u32,
    position: Position,
    last_hidden: Option<Slice>,
}

impl Cursor {
    pub(crate) fn at(shared: &Shared, position: Position) -> Self {
        Self { run: shared.runs.tag_at(position), position, last_hidden: None }
    }

    pub(crate) fn belongs_to(self, shared: &Shared) -> bool {
        self.run == shared.runs.tag_at(self.position) && self.position <= shared.tail().last()
    }

    /// Rises in the order of admission, among the cursors of one pool.
    pub fn position(self) -> u64 {
        self.position.0
    }

    /// The same place, for a reader that does not want to start anew if something hidden before it comes back.
    pub fn without_hidden(self) -> Self {
        Self { last_hidden: None, ..self }
    }
}

/// Text that is not a cursor.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("that is not a cursor; pass one from a line of the admissions stream, unchanged")]
pub struct MalformedCursor;

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        // Every line of a stream has one, and padded numbers are slow to format.
        let number = u128::from(self.run) << 64 | u128::from(self.position.0);
        formatter.write_str(const_hex::Buffer::<12>::new().format_slice(&number.to_be_bytes()[4..]))?;
        self.last_hidden.map_or(Ok(()), |slice| write!(formatter, "-{:x}", slice.0))
    }
}

impl FromStr for Cursor {
    type Err = MalformedCursor;

    fn from_str(text: &str) -> Result<Self, MalformedCursor> {
        let (text, last_hidden) = match text.split_once('-') {
            Some((text, slice)) => (text, Some(Slice(u64::from_str_radix(slice, 16).map_err(|_| MalformedCursor)?))),
            None => (text, None),
        };
        if text.len() != 24 || !text.bytes().all(|digit| digit.is_ascii_hexdigit()) {
            return Err(MalformedCursor);
        }
        let number = u128::from_str_radix(text, 16).map_err(|_| MalformedCursor)?;
        Ok(Self { run: (number >> 64) as u32, position: Position(number as u64), last_hidden })
    }
}
