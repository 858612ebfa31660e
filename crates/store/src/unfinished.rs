//! A segment's file that ends early, and may be a copy that has paused.
//!
//! The copy may go on through a descriptor that no lease shows, or open the file again by name to append, seek or resume by
//! its length. One rule makes all of those harmless: **such a file keeps its name, its length and its last bytes.**
//! Zeros at its end do not count, since a copy may be given its length first. Only those can go for want of room.
//!
//! The store only gives it a second name, under which it is [watched](crate::partial). What is intact at its start still
//! serves as the segment, and the rest of that, its index, lies in a file beside it.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::BufMut;

use crate::hollow::{has_blank_sector, intact_parts};
use crate::partial::size_of;
use crate::record::{self, Checksum, Record, Scanner};
use crate::table::Table;
use crate::unreadable::read;
use crate::{File, Metadata, ReadError};

/// A checksum, and where the rest begins in the segment.
const HEADER_SIZE: u64 = 8;
const READ_SIZE: u32 = 256 << 10;

/// Whether it has no index, and ends within a record or with intact ones alone, or would without its last zeros.
pub(crate) fn ends_early(file: &dyn File, checksum: Checksum) -> io::Result<bool> {
    let Some(Ending { size, records_end, has_gap, next_size, zeros_from }) = Ending::of(file, checksum)? else {
        return Ok(false);
    };
    let could_end_at = |end: u32| match end - records_end {
        0 => !has_gap,
        1..record::HEADER_SIZE => true,
        length => next_size > length,
    };
    Ok(could_end_at(size) || !has_gap && could_end_at(zeros_from))
}

/// Whether it lacks records where it has a blank sector, as a copy does that is written out of order.
pub(crate) fn has_a_blank_gap(file: &dyn File, checksum: Checksum) -> io::Result<bool> {
    let intact = intact_parts(file, checksum, size_of(file)?)?;
    Ok(intact.windows(2).any(|pair| has_blank_sector(file, pair[0].end..pair[1].start)))
}

/// Takes from a file that ends early the zeros beyond the record in which it ends. A copy that appends has none, and any other
/// goes on at its own offset.
pub(crate) fn cut_off_zeros(file: &dyn File, checksum: Checksum) -> io::Result<()> {
    let Some(Ending { size, records_end, next_size, zeros_from, .. }) = Ending::of(file, checksum)? else {
        return Ok(());
    };
    let end = records_end + next_size.max(record::HEADER_SIZE);
    if (zeros_from..size).contains(&end) { file.truncate(end.into()) } else { Ok(()) }
}

/// What stands for the inode of a [`Joined`] file.
pub(crate) fn joined_inode(head: u64, rest: u64) -> u64 {
    head.rotate_left(32) ^ rest
}

struct Ending {
    size: u32,
    /// Of the last one that is intact.
    records_end: u32,
    has_gap: bool,
    /// What the header behind that says, if anything.
    next_size: u32,
    zeros_from: u32,
}

impl Ending {
    /// `None` if the file is sealed.
    fn of(file: &dyn File, checksum: Checksum) -> io::Result<Option<Self>> {
        if is_sealed(file, checksum)? {
            return Ok(None);
        }
        let size = size_of(file)?;
        let (mut records, mut records_end, mut has_gap) = (Scanner::new(file, checksum, 0..size), 0, false);
        for (offset, record) in records.by_ref() {
            (has_gap, records_end) = (has_gap || offset > records_end, offset + record.size());
        }
        records.check().map_err(io::Error::other)?;
        let header =
            read(file, records_end, record::HEADER_SIZE.min(size - records_end) as usize).map_err(io::Error::other)?;
        let next_size = Record::size_by_header(&header).unwrap_or(0) as u32;
        let zeros_from = start_of_last_zeros(file, records_end..size).map_err(io::Error::other)?;
        Ok(Some(Self { size, records_end, has_gap, next_size, zeros_from }))
    }
}

/// It reads backwards, so the place where a copy would go on is the last that it looks at.
pub(crate) fn start_of_last_zeros(file: &dyn File, Range { start, mut end }: Range<u32>) -> Result<u32, ReadError> {
    while end > start {
        let from = end.saturating_sub(READ_SIZE).max(start);
        match read(file, from, (end - from) as usize)?.iter().rposition(|&byte| byte != 0) {
            Some(last) => return Ok(from + last as u32 + 1),
            None => end = from,
        }
    }
    Ok(start)
}

pub(crate) fn is_sealed(file: &dyn File, checksum: Checksum) -> io::Result<bool> {
    Ok(Table::open(file, checksum, file.size()?).map_err(io::Error::other)?.is_some())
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

    /// `None` unless the header of `rest` can be read, and is intact.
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
        Some(Metadata { inode: joined_inode(head.inode, rest.inode), ..rest })
    }

    fn is_open_elsewhere(&self) -> Option<bool> {
        self.head.is_open_elsewhere()
    }

    fn is_joined(&self) -> bool {
        true
    }
}
