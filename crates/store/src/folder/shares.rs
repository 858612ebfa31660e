//! A second copy of what a sealed segment holds of each slice. It follows the [times](crate::times) in the segment's entry.
//!
//! If the file is gone or cut short at a start, nothing else tells a full pool [what to keep room for](crate::lost).
//! No answer rests on it, so it need neither be written nor be synced.

use bytes::{Buf, BufMut};
use tidewire_transaction::Slice;

use super::{Folder, read_small};
use crate::index::{Listing, Share};
use crate::manifest::Entry;
use crate::record::Checksum;
use crate::times::Times;
use crate::unreadable::SECTOR;

/// For each slice.
pub(crate) const ROW_SIZE: usize = 16;
/// It makes the length odd. What the first format had in this place, and a converted pool may still have, is even.
const END: u8 = 0xff;
const OFFSET: u32 = Times::SIZE as u32;

impl Folder {
    pub fn save_shares(&self, entry: Entry, listings: &[Listing]) {
        let mut bytes = Vec::new();
        self.checksum(entry.file.number).append(OFFSET, &mut bytes, |rows| {
            for Listing { slice, share, .. } in listings {
                rows.put_u64(slice.0);
                rows.put_u32(share.count);
                rows.put_u32(share.body_bytes);
            }
            rows.put_u8(END);
        });
        let _ = self.disk.open(&entry.to_string()).and_then(|file| file.write(OFFSET.into(), &bytes));
    }

    pub fn has_shares(&self, entry: Entry) -> bool {
        self.disk.open(&entry.to_string()).and_then(|file| file.size()).is_ok_and(|size| size > OFFSET.into())
    }

    /// There are none if an older release has sealed the segment.
    pub fn saved_shares(&self, entry: Entry) -> Vec<(Slice, Share)> {
        let file = read_small(self.disk(), &entry.to_string()).unwrap_or_default();
        let rows = file.get(Times::SIZE..).and_then(|it| self.checksum(entry.file.number).verify(OFFSET, it));
        let decode = |mut row: &[u8]| (Slice(row.get_u64()), Share { count: row.get_u32(), body_bytes: row.get_u32() });
        rows.unwrap_or_default().as_chunks::<ROW_SIZE>().0.iter().map(|row| decode(row)).collect()
    }
}

/// Whether it takes more than a crash to explain the entry of a segment with so many slices. That leaves it short, or with zeros
/// for a write or a sector.
pub(crate) fn is_entry_damaged(file: &[u8], checksum: Checksum, slices: usize) -> bool {
    let Some((times, shares)) = file.split_at_checked(Times::SIZE) else { return false };
    let is_blank = |bytes: &[u8]| bytes.iter().all(|&byte| byte == 0);
    let (first, rest) = shares.split_at(shares.len().min(SECTOR - Times::SIZE));
    let is_whole = shares.len() == Checksum::SIZE + slices * ROW_SIZE + size_of_val(&END)
        && shares.last() != Some(&0)
        && !is_blank(first)
        && !rest.chunks(SECTOR).any(is_blank);
    !is_blank(times) && checksum.verify(0, times).is_none() || is_whole && checksum.verify(OFFSET, shares).is_none()
}
