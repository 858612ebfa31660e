//! Whether anything has expired that a follower had yet to read.
//!
//! Its age does not tell, since an old payment can come late and expire a moment later. While what has expired is still in
//! the files, the index does. Of what has been cleared away, the folder keeps only how far that reached.

use tidewire_transaction::Slice;

use crate::record::{Position, RECORD_SIZE_MAX, Record};
use crate::segment::Segment;
use crate::shared::Shared;

const SUFFIX: &str = ".cleared";

/// The part of a pool that a follower has yet to be given.
#[derive(Debug, Clone, Copy)]
pub struct Unread {
    /// It lies after this [position](crate::Cursor::position).
    pub after: u64,
    /// It was admitted at this time or later.
    pub admitted_from_ms: u64,
    /// What is stamped before this slice is of no concern.
    pub stamped_from: Slice,
}

/// The greatest position, time of admission and slice among the expired records that are no longer in the files.
///
/// It is the name of an empty file, which can be changed on a full disk.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Cleared {
    position: u64,
    admitted_at_ms: u64,
    slice: u64,
}

impl Cleared {
    pub fn of(record: &Record) -> Self {
        let slice = record.transaction.id().slice().0;
        Self { position: record.position.0, admitted_at_ms: record.admitted_at_ms, slice }
    }

    /// Of a whole segment. If its last record cannot be read, that may have lain anywhere, and come at any time until now.
    pub fn of_segment(segment: &Segment, shared: &Shared) -> Self {
        let Some(Slice(slice)) = shared.catalog().last_slice_in(segment.number()) else { return Self::default() };
        let end = segment.records_end();
        let records = segment.scan(end.saturating_sub(RECORD_SIZE_MAX as u32)..end);
        let last = records.last().filter(|(offset, record)| offset + record.size() == end);
        let position = Position::new(segment.number() + 1, 0).previous().0;
        let unknown =
            Self { position, admitted_at_ms: Slice(slice).next().start_ms() + shared.config.lifetime.span_ms(), slice };
        Self { slice, ..last.map_or(unknown, |(_, record)| Self::of(&record)) }
    }

    pub fn and(self, other: Self) -> Self {
        Self {
            position: self.position.max(other.position),
            admitted_at_ms: self.admitted_at_ms.max(other.admitted_at_ms),
            slice: self.slice.max(other.slice),
        }
    }

    pub fn last_slice(self) -> Option<Slice> {
        (self.position > 0).then_some(Slice(self.slice))
    }

    /// The newest segment that has lost anything to expiry.
    pub fn last_segment(self) -> Option<u64> {
        (self.position > 0).then_some(Position(self.position).segment())
    }

    /// What the files with these names say together.
    pub fn among(names: &[String]) -> Self {
        names.iter().filter_map(|name| Self::from_name(name)).fold(Self::default(), Self::and)
    }

    pub fn name(self) -> String {
        format!("{:x}-{:x}-{:x}{SUFFIX}", self.position, self.admitted_at_ms, self.slice)
    }

    pub fn from_name(name: &str) -> Option<Self> {
        let mut numbers = name.strip_suffix(SUFFIX)?.split('-').map(|digits| u64::from_str_radix(digits, 16).ok());
        Some(Self { position: numbers.next()??, admitted_at_ms: numbers.next()??, slice: numbers.next()?? })
    }

    pub fn reaches(self, unread: Unread) -> bool {
        self.position > unread.after
            && self.admitted_at_ms >= unread.admitted_from_ms
            && self.slice >= unread.stamped_from.0
    }
}

/// `None` if that takes the disk, and it may not use it. An index that cannot be read may list anything.
pub(crate) fn has_expired(shared: &Shared, unread: Unread, may_use_disk: bool) -> Option<bool> {
    let (after, catalog) = (Position(unread.after), shared.catalog());
    let shares = || catalog.expired_shares_from(unread.stamped_from);
    if catalog.cleared.reaches(unread) || shares().any(|(_, segment)| segment > after.segment()) {
        return Some(true);
    }
    let slices: Vec<_> = shares().filter(|&(_, segment)| segment == after.segment()).map(|(slice, _)| slice).collect();
    let Some(segment) = catalog.segment(after.segment()).filter(|_| !slices.is_empty()) else { return Some(false) };
    drop(catalog);
    let lies_after = |slice| {
        let rows = shared.ask(&segment, |segment| segment.slice(slice, &(0..=u8::MAX), None));
        rows.map_or(true, |rows| rows.iter().any(|&(_, place)| segment.position(place) > after))
    };
    may_use_disk.then(|| slices.into_iter().any(lies_after))
}
