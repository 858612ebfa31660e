//! Files in a pool's folder that are not the pool's.
//!
//! A segment of another pool has checksums with another secret, so all of it would pass for damage or a torn write, and be
//! cleared away. Nor can it be salvaged, since that pool may have had other rules. It is given a name that the store does
//! not use. Whatever has such a name is left alone, and the store cannot say that its folder holds nothing more.

use crate::File;
use crate::record::{Checksum, HEADER_SIZE, Position, Record, Scanner};
use crate::table::Table;
use crate::unreadable::read;

/// Whose a segment's file is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Owner {
    /// Or nothing shows otherwise.
    ThisPool,
    /// It has one record, whose checksum is wrong. Damage would look the same.
    Unknown,
    /// Two of its checksums agree on another secret, and none is right by this pool's.
    AnotherPool,
}

impl Owner {
    pub fn of(file: &dyn File, own: Checksum) -> Self {
        let Ok(size @ 1..) = file.size() else { return Self::ThisPool };
        let Some(first) = record_at(file, 0).filter(|it| own.verify(0, it).is_none()) else { return Self::ThisPool };
        let (theirs, end) = (own.fitted_to(&first), first.len() as u32);
        let has_second = || record_at(file, end).is_some_and(|bytes| theirs.verify(end, &bytes).is_some());
        let has_index = || Table::open(file, theirs, size).is_some();
        match Record::decode(theirs, 0, &first) {
            Some(_) if size == u64::from(end) => Self::Unknown,
            Some(_) if (has_second() || has_index()) && !has_anything_intact(file, own, size) => Self::AnotherPool,
            _ => Self::ThisPool,
        }
    }
}

/// Two records of one size that are damaged alike agree on another secret too, so the whole file must be searched.
fn has_anything_intact(file: &dyn File, checksum: Checksum, size: u64) -> bool {
    let end = size.min(Position::ORIGIN_LIMIT) as u32;
    Table::open(file, checksum, size).is_some() || Scanner::new(file, checksum, 0..end).next().is_some()
}

/// As many bytes as the header at this offset says that its record has.
fn record_at(file: &dyn File, offset: u32) -> Option<Vec<u8>> {
    let size = Record::size_by_header(&read(file, offset, HEADER_SIZE as usize).ok()?)?;
    read(file, offset, size).ok()
}
