//! Space that is prepared ahead of the log's end, so that an OK takes one sync.
//!
//! A start must tell a torn write, behind which nothing was confirmed, from damage, behind which all may have been. At the
//! end of a file both leave zeros, so only the [watermark](crate::manifest::Watermark) can, which takes a second sync.
//!
//! While clients wait for one sync after another, the writer therefore syncs a stretch of *filler* beyond its last record,
//! and the watermark says where that ends. A sector of a later write that never arrives still has the filler. Zeros, any
//! other bytes and a short file are damage. The filler comes from the pool's secret, so no payload can pose as it.
//!
//! No write reaches into the stretch's last sector, and the file is not cut, until the watermark has ceased to name it.
//! `journal/decisions/one-sync.md` has the designs that failed.

use std::ops::Range;
use std::time::{Duration, Instant};

use crate::record::{Checksum, HEADER_SIZE, Record, Scanner};
use crate::unreadable::{self, read};
use crate::{File, ReadError};

pub(crate) const SECTOR: u32 = unreadable::SECTOR as u32;
/// How much is prepared at a time. Each stretch costs two more syncs.
pub(crate) const STRETCH: u32 = 1 << 20;

/// Prepared bytes are written twice. That is quicker than a second sync only while syncs carry less than this.
const SYNC_BYTES_MAX: u32 = STRETCH / 8;
/// And it is worth the wear only once so many syncs in a row were each asked for so soon after the last.
const STREAK_MIN: u32 = 16;
const PAUSE_MAX: Duration = Duration::from_millis(5);

/// What the prepared space of one segment holds.
#[derive(Clone, Copy)]
pub(crate) struct Filler([u8; 4]);

impl Filler {
    pub fn of(checksum: Checksum) -> Self {
        let mut word = Vec::new();
        checksum.append(0, &mut word, |bytes| bytes.extend(b"filler"));
        // No byte is that of a zeroed or an erased sector, and no four are a record's origin.
        Self(std::array::from_fn(|at| word[at] & 0x3f | 0x80))
    }

    pub fn bytes(self, offsets: Range<u32>) -> Vec<u8> {
        let mut word = self.0;
        word.rotate_left(offsets.start as usize % 4);
        let mut bytes = word.repeat(offsets.len().div_ceil(4));
        bytes.truncate(offsets.len());
        bytes
    }

    pub fn matches(self, offset: u32, bytes: &[u8]) -> bool {
        bytes.iter().zip(offset as usize..).all(|(&byte, at)| byte == self.0[at % 4])
    }

    /// Whether bytes that lie at this offset match it to the end of their sector. A record that begins in the last few
    /// bytes of one may do so by chance, and must then not be written into prepared space.
    pub fn fills_sector(self, offset: u32, bytes: &[u8]) -> bool {
        bytes.get(..(SECTOR - offset % SECTOR) as usize).is_some_and(|rest| self.matches(offset, rest))
    }

    /// How much of it a file of this size ends in.
    pub fn size_at_end(self, file: &dyn File, size: u32) -> u32 {
        let start = size.saturating_sub(STRETCH + SECTOR);
        let bytes = read(file, start, (size - start) as usize).unwrap_or_default();
        let is_filler = |&(at, &byte): &(usize, &u8)| byte == self.0[(start as usize + at) % 4];
        let count = bytes.iter().enumerate().rev().take_while(is_filler).count() as u32;
        if count >= SECTOR { count } else { 0 }
    }
}

/// How much of a segment must be intact, given the `stretch` from its watermark to the end of what was prepared.
///
/// That is all up to the first record that never arrived whole. If the stretch cannot be read, it is all of it.
pub(crate) fn synced_until(file: &dyn File, checksum: Checksum, stretch: Range<u32>) -> u32 {
    let find = || -> Result<u32, ReadError> {
        let (mut records, mut end) = (Scanner::new(file, checksum, stretch.clone()), stretch.start);
        for (offset, record) in &mut records {
            if offset > end && damage_within(file, checksum, end..offset)?.is_none() {
                return Ok(end);
            }
            end = offset + record.size();
        }
        records.check()?;
        Ok(damage_within(file, checksum, end..stretch.end)?.unwrap_or(end))
    };
    find().unwrap_or(stretch.end)
}

/// Where the damage in a gap between records ends, or `None` if the gap begins with a torn write or with none.
fn damage_within(file: &dyn File, checksum: Checksum, gap: Range<u32>) -> Result<Option<u32>, ReadError> {
    let (bytes, filler) =
        (read(file, gap.start, (gap.end.next_multiple_of(SECTOR) - gap.start) as usize)?, Filler::of(checksum));
    let index = |offset: u32| (offset - gap.start) as usize;
    let next_sector = |offset: u32| (offset + 1).next_multiple_of(SECTOR);
    let sectors = std::iter::successors(Some(gap.start), |&offset| Some(next_sector(offset)));
    let is_unwritten = |&offset: &u32| filler.fills_sector(offset, &bytes[index(offset)..]);
    let Some(unwritten) = sectors.take_while(|offset| gap.contains(offset)).find(is_unwritten) else {
        return Ok(Some(gap.end));
    };
    let arrived = &bytes[..index(unwritten)];
    let is_torn = arrived.len() <= HEADER_SIZE as usize || Record::is_cut_short(checksum, gap.start, arrived);
    Ok((!is_torn).then_some(unwritten))
}

/// Whether the syncs that clients ask for are many and small enough for prepared space to pay.
pub(crate) struct Demand {
    last_ended: Instant,
    streak: u32,
    usual_bytes: u32,
}

impl Demand {
    pub fn new() -> Self {
        Self { last_ended: Instant::now(), streak: 0, usual_bytes: 0 }
    }

    pub fn note_request(&mut self, at: Instant, bytes: u32) {
        self.streak = if at - self.last_ended <= PAUSE_MAX { self.streak.saturating_add(1) } else { 0 };
        self.usual_bytes = self.usual_bytes - self.usual_bytes / 8 + bytes / 8;
    }

    pub fn note_answer(&mut self) {
        self.last_ended = Instant::now();
    }

    pub fn is_high(&self) -> bool {
        self.streak >= STREAK_MIN && self.usual_bytes <= SYNC_BYTES_MAX
    }

    pub fn pause(&self) -> Duration {
        self.last_ended.elapsed()
    }
}
