//! A segment's file that ends early, and may be a copy that has paused.
//!
//! The copy may go on through a descriptor that no lease shows, or open the file again by name to append, seek or resume by
//! its length. One rule makes all of those harmless: **such a file keeps its name, its length and its last bytes.**
//!
//! The store only gives it a second name, under which it is [watched](crate::partial). What is intact at its start still
//! serves as the segment, and the rest of that, its index, lies in a file beside it.

use std::io;
use std::sync::Arc;

use bytes::BufMut;

use crate::partial::size_of;
use crate::record::{self, Checksum, Record, Scanner};
use crate::table::Table;
use crate::unreadable::read;
use crate::{File, Metadata};

/// A checksum, and where the rest begins in the segment.
const HEADER_SIZE: u64 = 8;

/// Whether it can be read, has no index, and ends within a record or with intact ones alone.
pub(crate) fn ends_early(file: &dyn File, checksum: Checksum) -> bool {
    let Ok(size) = size_of(file) else { return false };
    if is_sealed(file, checksum) {
        return false;
    }
    let (mut records, mut end, mut has_gap) = (Scanner::new(file, checksum, 0..size), 0, false);
    for (offset, record) in records.by_ref() {
        (has_gap, end) = (has_gap || offset > end, offset + record.size());
    }
    let is_longer =
        |header: Vec<u8>| Record::size_by_header(&header).is_some_and(|whole| whole > (size - end) as usize);
    records.check().is_ok()
        && match size - end {
            0 => !has_gap,
            1..record::HEADER_SIZE => true,
            _ => read(file, end, record::HEADER_SIZE as usize).is_ok_and(is_longer),
        }
}

pub(crate) fn is_sealed(file: &dyn File, checksum: Checksum) -> bool {
    file.size().is_ok_and(|size| Table::open(file, checksum, size).is_some())
}

/// The first bytes of such a file, and then those of the one beside it. Only the second is ever written to.
pub(crate) struct Joined {
    head: Arc<dyn File>,
    /// How much of the head is used.
    seam: u64,
    rest: Arc<dyn File>,
}

impl Joined {
    /// `rest` must be empty.
    pub fn begin(head: Arc<dyn File>, seam: u32, rest: Arc<dyn File>, checksum: Checksum) -> io::Result<Self> {
        let mut header = Vec::new();
        checksum.append(0, &mut header, |fields| fields.put_u32(seam));
        rest.write(0, &header).map(|()| Self { head, seam: seam.into(), rest })
    }

    /// `None` unless `rest` has an intact header.
    pub fn open(head: Arc<dyn File>, rest: Arc<dyn File>, checksum: Checksum) -> Option<Self> {
        let header = read(&*rest, 0, HEADER_SIZE as usize).ok()?;
        let seam = u32::from_be_bytes(checksum.verify(0, &header)?.try_into().ok()?);
        Some(Self { head, seam: seam.into(), rest })
    }

    pub fn seam(&self) -> u64 {
        self.seam
    }

    /// How many of these bytes lie in the head, and where the others begin in the rest.
    fn split(&self, offset: u64, length: usize) -> (usize, u64) {
        (self.seam.saturating_sub(offset).min(length as u64) as usize, HEADER_SIZE + offset.saturating_sub(self.seam))
    }
}

impl File for Joined {
    fn size(&self) -> io::Result<u64> {
        match self.head.size()? {
            size if size < self.seam => Ok(size),
            _ => Ok(self.seam + self.rest.size()?.saturating_sub(HEADER_SIZE)),
        }
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (count, rest_offset) = self.split(offset, buffer.len());
        let (first, second) = buffer.split_at_mut(count);
        (count > 0).then(|| self.head.read(offset, first)).transpose()?;
        if second.is_empty() { Ok(()) } else { self.rest.read(rest_offset, second) }
    }

    /// The head has its part of them already.
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (count, rest_offset) = self.split(offset, bytes.len());
        self.rest.write(rest_offset, &bytes[count..])
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.rest.truncate(self.split(size, 0).1)
    }

    /// Whoever has copied the head may not have synced it.
    fn sync(&self) -> io::Result<()> {
        self.head.sync().and_then(|()| self.rest.sync())
    }

    fn uncache(&self) {
        [&self.head, &self.rest].into_iter().for_each(|file| file.uncache());
    }

    fn metadata(&self) -> Option<Metadata> {
        // It is another file if either part is.
        let (head, rest) = self.head.metadata().zip(self.rest.metadata())?;
        Some(Metadata { inode: head.inode.rotate_left(32) ^ rest.inode, ..rest })
    }

    fn is_joined(&self) -> bool {
        true
    }
}
