//! A second copy of what a sealed segment holds of each slice. It follows the [times](crate::times) in the segment's entry,
//! and the [landmarks](crate::landmarks) follow it.
//!
//! If the file is gone or cut short at a start, nothing else tells a full pool [what to keep room for](crate::lost).
//! Whoever removes a segment may take its entry along, since their names begin alike. So the shares are also in a file of their own,
//! the *spare*. There they are followed by the start of each slice's digest, which can [prove](crate::unnamed) that a loss is back.
//! The segment that is being written has one too, from a clean stop or from when the pool was full. That may be out of date.
//!
//! Without it a loss counts as one [with any stamp](crate::UnnamedLoss), so it need neither be written nor be synced.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::{Buf, BufMut};
use tidewire_transaction::Slice;

use super::{Folder, read_small};
use crate::File;
use crate::index::{Listing, Share};
use crate::landmarks::Landmarks;
use crate::manifest::Entry;
use crate::record::Checksum;
use crate::times::Times;
use crate::unnamed::{NO_DIGEST, digest_of};
use crate::unreadable::SECTOR;

/// For each slice.
pub(crate) const ROW_SIZE: usize = 16;
/// No row begins with it. It makes the length odd. What the first format had in this place, and a converted pool may still have, is even.
const END: u8 = 0xff;
const OFFSET: u32 = Times::SIZE as u32;
const SPARE_PREFIX: &str = "shares-";
/// The number in the name of the unfinished segment's spare. Its checksum tells which that is.
pub(crate) const UNFINISHED: u64 = u64::MAX;

impl Folder {
    pub fn save_shares(&self, entry: Entry, listings: &[Listing], landmarks: &Landmarks) {
        let mut bytes = self.save_spare(entry.file.number, entry.file.number, listings);
        landmarks.encode(self.checksum(entry.file.number), OFFSET + bytes.len() as u32, &mut bytes);
        let _ = self.disk.open(&entry.to_string()).and_then(|file| file.write(OFFSET.into(), &bytes));
    }

    /// `spare` is the number in its name. Returns the bytes of the shares.
    pub fn save_spare(&self, spare: u64, segment: u64, listings: &[Listing]) -> Vec<u8> {
        let (checksum, mut bytes) = (self.checksum(segment), Vec::new());
        checksum.append(OFFSET, &mut bytes, |rows| {
            for Listing { slice, share, .. } in listings {
                rows.put_u64(slice.0);
                rows.put_u32(share.count);
                rows.put_u32(share.body_bytes);
            }
            rows.put_u8(END);
        });
        let size = bytes.len();
        checksum.append(OFFSET + size as u32, &mut bytes, |digests| {
            for Listing { share, summary, .. } in listings {
                // That of a hidden slice is empty.
                digests.put_u64(summary.filter(|it| it.count >= share.count.into()).map_or(NO_DIGEST, digest_of));
            }
        });
        let _ = self.disk.create(&spare_name(spare)).and_then(|file| file.write(OFFSET.into(), &bytes));
        bytes.truncate(size);
        bytes
    }

    /// Adds them to an entry that has its shares.
    pub fn save_landmarks(&self, entry: Entry, landmarks: &Landmarks) {
        let (checksum, mut bytes) = (self.checksum(entry.file.number), Vec::new());
        let Some((shares, _)) = self.read_shares(entry) else { return };
        let offset = OFFSET + shares.len() as u32;
        landmarks.encode(checksum, offset, &mut bytes);
        let write = |file: &dyn File| file.truncate(offset.into()).and_then(|()| file.write(offset.into(), &bytes));
        let _ = self.disk.open(&entry.to_string()).and_then(|file| write(&*file));
    }

    pub fn saved_landmarks(&self, entry: Entry) -> Option<Landmarks> {
        let (shares, rest) = self.read_shares(entry)?;
        Landmarks::decode(self.checksum(entry.file.number), OFFSET + shares.len() as u32, &rest)
    }

    pub fn has_shares(&self, entry: Entry) -> bool {
        self.disk.open(&entry.to_string()).and_then(|file| file.size()).is_ok_and(|size| size > OFFSET.into())
    }

    /// There are none if an older release has sealed the segment.
    pub fn saved_shares(&self, spare: u64, segment: u64, entry: Option<Entry>) -> Vec<(Slice, Share)> {
        let spare = || self.read_shares_in(&spare_name(spare), segment);
        let Some((shares, _)) = entry.and_then(|entry| self.read_shares(entry)).or_else(spare) else {
            return Vec::new();
        };
        let decode = |mut row: &[u8]| (Slice(row.get_u64()), Share { count: row.get_u32(), body_bytes: row.get_u32() });
        shares[Checksum::SIZE..].as_chunks::<ROW_SIZE>().0.iter().map(|row| decode(row)).collect()
    }

    /// Each is of the whole slice, from when the segment was sealed. Release 0.3.0 has left none.
    pub fn saved_digests(&self, spare: u64, segment: u64) -> BTreeMap<Slice, u64> {
        let Some((shares, rest)) = self.read_shares_in(&spare_name(spare), segment) else { return BTreeMap::new() };
        let digests = self.checksum(segment).verify(OFFSET + shares.len() as u32, &rest).unwrap_or_default();
        let slices = shares[Checksum::SIZE..].as_chunks::<ROW_SIZE>().0.iter().map(|row| Slice((&row[..]).get_u64()));
        slices.zip(digests.as_chunks().0.iter().copied().map(u64::from_be_bytes)).collect()
    }

    /// The bytes of the shares, if they are intact, and those that follow.
    fn read_shares(&self, entry: Entry) -> Option<(Vec<u8>, Vec<u8>)> {
        self.read_shares_in(&entry.to_string(), entry.file.number)
    }

    fn read_shares_in(&self, name: &str, segment: u64) -> Option<(Vec<u8>, Vec<u8>)> {
        let file = read_small(self.disk(), name)?;
        let bytes = file.get(Times::SIZE..)?;
        let end = (Checksum::SIZE..bytes.len()).step_by(ROW_SIZE).find(|&at| bytes[at] == END)?;
        let (shares, rest) = bytes.split_at(end + size_of_val(&END));
        self.checksum(segment).verify(OFFSET, shares).map(|_| (shares.into(), rest.into()))
    }
}

pub(crate) fn spare_name(segment: u64) -> String {
    format!("{SPARE_PREFIX}{segment:x}")
}

pub(crate) fn is_spare(name: &str) -> bool {
    let number = name.strip_prefix(SPARE_PREFIX).and_then(|digits| u64::from_str_radix(digits, 16).ok());
    number.is_some_and(|number| spare_name(number) == name)
}

/// Whether it takes more than a crash to explain the entry of a segment with so many slices. That leaves it short, or with zeros
/// for a write or a sector.
pub(crate) fn is_entry_damaged(file: &[u8], checksum: Checksum, slices: usize) -> bool {
    let Some(times) = file.get(..Times::SIZE) else { return false };
    let is_blank = |bytes: &[u8]| bytes.iter().all(|&byte| byte == 0);
    let is_damaged = |part: Range<usize>| {
        let bytes = &file[part.clone()];
        let (first, rest) = bytes.split_at(bytes.len().min(SECTOR - part.start % SECTOR));
        let is_torn = bytes.last() == Some(&0) || is_blank(first) || rest.chunks(SECTOR).any(is_blank);
        !is_torn && checksum.verify(part.start as u32, bytes).is_none()
    };
    let end = Times::SIZE + Checksum::SIZE + slices * ROW_SIZE + size_of_val(&END);
    let has_landmarks = file.get(end..).is_some_and(Landmarks::is_whole);
    !is_blank(times) && checksum.verify(0, times).is_none()
        || (file.len() == end || has_landmarks) && is_damaged(Times::SIZE..end)
        || has_landmarks && is_damaged(end..file.len())
}
