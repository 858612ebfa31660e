//! Files in a pool's folder that are not the pool's.
//!
//! A segment of another pool has checksums with another secret, so all of it would pass for damage or a torn write, and be
//! cleared away. Nor can it be salvaged, since that pool may have had other rules. It is given a name that the store does
//! not use. Whatever has such a name is left alone, and the store cannot say that its folder holds nothing more.

use std::io;
use std::sync::Arc;

use crate::File;
use crate::partial::size_of;
use crate::record::{Checksum, HEADER_SIZE, Position, RECORD_SIZE_MAX, Record, Scanner};
use crate::table::Table;
use crate::unfinished::start_of_last_zeros;
use crate::unreadable::read;

/// Running a checksum backwards is slow, and a payload can be full of what looks like records.
const TRIES_MAX: usize = 64;
/// A longer file of another pool has two records in a row, unless it is damaged throughout.
pub(crate) const UNKNOWN_SIZE_MAX: u64 = 4 * RECORD_SIZE_MAX as u64;

/// Whose a segment's file is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Owner {
    /// Or nothing shows otherwise.
    ThisPool,
    /// It has a whole record, but no checksum that is right or agrees with another. Damage or a torn write can look the same.
    Unknown,
    /// Two of its checksums agree on another secret, and none is right by this pool's.
    AnotherPool,
    /// A read failed before that could be told.
    Unread,
}

impl Owner {
    pub fn of(file: &dyn File, own: Checksum) -> Self {
        Self::find(file, own).unwrap_or(Self::Unread)
    }

    /// The same for an attempt to open it.
    pub fn of_opened(file: io::Result<Arc<dyn File>>, own: Checksum) -> Self {
        match file {
            Ok(file) => Self::of(&*file, own),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Self::ThisPool,
            Err(_) => Self::Unread,
        }
    }

    /// Whether a file that yields no record may have some all the same, for another pool.
    pub fn may_be_another(self) -> bool {
        matches!(self, Self::Unknown | Self::AnotherPool)
    }

    fn find(file: &dyn File, own: Checksum) -> Option<Self> {
        let size = file.size().ok()?;
        if size == 0 || own.verify(0, &record_at(file, 0)?).is_some() || has_anything_intact(file, own, size)? {
            return Some(Self::ThisPool);
        }
        let (mut scanner, mut has_a_record) = (scan(file, own, size), false);
        for (offset, bytes) in std::iter::from_fn(|| scanner.next_unchecked()).take(TRIES_MAX) {
            let (theirs, end) = (own.fitted_to(offset, &bytes), offset + bytes.len() as u32);
            if theirs.verify(end, &record_at(file, end)?).is_some() || Table::open(file, theirs, size).ok()?.is_some() {
                return Some(Self::AnotherPool);
            }
            // A copy that was given its length first, and has paused within this record, has only zeros behind that.
            has_a_record |=
                u64::from(end) == size || start_of_last_zeros(file, offset..size_of(file).ok()?).ok()? >= end;
        }
        scanner.check().ok()?;
        Some(if has_a_record && size <= UNKNOWN_SIZE_MAX { Self::Unknown } else { Self::ThisPool })
    }
}

/// Two records of one size that are damaged alike agree on another secret too, so the whole file must be searched.
fn has_anything_intact(file: &dyn File, checksum: Checksum, size: u64) -> Option<bool> {
    let mut scanner = scan(file, checksum, size);
    let has_found = Table::open(file, checksum, size).map(|table| table.is_some());
    if has_found == Ok(true) || scanner.next_anywhere().is_some() {
        return Some(true);
    }
    scanner.check().and(has_found).ok()
}

fn scan(file: &dyn File, checksum: Checksum, size: u64) -> Scanner<'_> {
    Scanner::new(file, checksum, 0..size.min(Position::ORIGIN_LIMIT) as u32)
}

/// As many bytes as the header at this offset says that its record has, or none if no record can. `None` if a read fails.
fn record_at(file: &dyn File, offset: u32) -> Option<Vec<u8>> {
    let size = Record::size_by_header(&read(file, offset, HEADER_SIZE as usize).ok()?);
    size.filter(|&size| size > HEADER_SIZE as usize).map_or(Some(Vec::new()), |size| read(file, offset, size).ok())
}
