//! What damage has taken, until it is back or has expired.
//!
//! Its room is kept for it. Otherwise a pool that is filling would give that to whatever came first, and never again hold
//! what it has confirmed. The damaged segment's index gives the IDs. Where that is gone too, only the share of each slice is known.
//!
//! It may have been the only copy, so its slices are in doubt: nothing there is called absent, here or at a peer. A share only keeps
//! room and says what to pull. What ends the doubt about it is [proof](crate::unnamed).

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use bytes::{Buf, BufMut};
use tidewire_transaction::{Entry, Slice, TransactionId};

use crate::Disk;
use crate::index::Share;
use crate::record::Checksum;
use crate::unnamed::{Unnamed, UnnamedLoss};

/// The file that keeps it for the next run.
pub(crate) const LOST: &str = "lost";
/// Beyond so many, only shares are kept. They take 12 MB of memory. The shares are bounded by the slices of a lifetime.
pub(crate) const IDS_MAX: usize = 1 << 16;
const ROW_SIZE: usize = 52;
const NO_HASH: [u8; 32] = [0; 32];

#[derive(Clone, Default)]
pub(crate) struct Lost {
    /// In the order of the log, which puts parents first.
    entries: BTreeMap<u64, Entry>,
    positions: BTreeMap<TransactionId, u64>,
    /// Any admission to the slice counts against these. It may have been another, so one that is used up stays.
    shares: BTreeMap<Slice, Share>,
    bytes: u64,
    is_unsaved: bool,
    /// A doubt has ended that a start would take up again, so the file should not wait for its turn.
    pub has_ended: bool,
    /// How many have come back.
    pub returned: u64,
    /// The same, as of the file.
    returned_when_saved: u64,
    pub unnamed: Unnamed,
}

/// Has a pool that is not open forget what damage has taken, so that it no longer keeps room for that or doubts its stamps.
pub fn forget_losses(disk: &dyn Disk) -> io::Result<()> {
    crate::folder::unless_gone(disk.remove(LOST)).and_then(|()| disk.sync())
}

impl Lost {
    /// What it would take in the pool.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Returns false if the list is too long for it.
    pub fn add(&mut self, entry: Entry) -> bool {
        let has_room = self.entries.len() < IDS_MAX;
        if has_room && !self.positions.contains_key(&entry.id) && !self.entries.contains_key(&entry.position) {
            self.positions.insert(entry.id, entry.position);
            self.entries.insert(entry.position, entry);
            self.account(Share::default(), share_of(&entry));
        }
        has_room
    }

    pub fn add_share(&mut self, slice: Slice, more: Share) {
        let old = self.shares.get(&slice).copied().unwrap_or_default();
        let (count, body_bytes) =
            (old.count.saturating_add(more.count), old.body_bytes.saturating_add(more.body_bytes));
        self.shares.insert(slice, Share { count, body_bytes });
        self.account(old, Share { count, body_bytes });
    }

    /// The pool holds this transaction.
    pub fn note_held(&mut self, id: &TransactionId, size: u32) {
        if self.positions.contains_key(id) {
            self.strike(id);
        } else if let Some(share) = self.shares.get_mut(&id.slice()).filter(|share| share.count > 0) {
            let new = share.less(Share { count: 1, body_bytes: size });
            let old = std::mem::replace(share, new);
            self.account(old, new);
            self.returned += 1;
        }
    }

    /// The same, if it is among those whose IDs are known.
    pub fn strike(&mut self, id: &TransactionId) {
        self.returned += u64::from(self.remove(id));
    }

    fn remove(&mut self, id: &TransactionId) -> bool {
        let entry = self.positions.remove(id).and_then(|position| self.entries.remove(&position));
        entry.inspect(|entry| self.account(share_of(entry), Share::default())).is_some()
    }

    /// The slice has all that it had.
    pub fn note_proven(&mut self, slice: Slice) {
        self.unnamed.strike(slice);
        self.shares.remove(&slice).into_iter().for_each(|share| self.account(share, Share::default()));
        (self.returned, self.is_unsaved) = (self.returned + 1, true);
        self.has_ended |= self.unnamed.unproven_from(Slice(0)).is_none();
    }

    /// No more proof is needed of any loss so far, and their room is freed unless the owner `keeps_shares`.
    pub fn settle(&mut self, keeps_shares: bool) {
        self.unnamed.strike_before(Slice(u64::MAX));
        if !keeps_shares {
            std::mem::take(&mut self.shares).into_values().for_each(|share| self.account(share, Share::default()));
        }
        (self.returned, self.is_unsaved, self.has_ended) = (self.returned + 1, true, true);
    }

    /// From the first to the last of these slices that lacks any.
    pub fn hull_within(&self, slices: Range<Slice>) -> Option<Range<Slice>> {
        if self.bytes == 0 || slices.is_empty() {
            return None;
        }
        let named = self.positions.range(first_of(slices.start)..first_of(slices.end)).map(|(id, _)| id.slice());
        let unnamed = self.shares.range(slices).filter(|(_, share)| share.count > 0).map(|(&slice, _)| slice);
        let first = named.clone().next().into_iter().chain(unnamed.clone().next()).min()?;
        Some(first..named.clone().next_back().max(unnamed.clone().next_back())?.next())
    }

    /// Whether the next file leaves out some that the last one has, and that are in the log instead.
    pub fn has_unsaved_returns(&self) -> bool {
        self.returned > self.returned_when_saved
    }

    /// The file has all but these returns.
    pub fn note_saved(&mut self, returned: u64) {
        self.returned_when_saved = returned;
    }

    pub fn expire_before(&mut self, slice: Slice) {
        while let Some(id) = self.positions.keys().next().copied().filter(|id| id.slice() < slice) {
            self.remove(&id);
        }
        while let Some(share) = self.shares.first_entry().filter(|it| *it.key() < slice).map(|it| it.remove()) {
            self.account(share, Share::default());
        }
        self.is_unsaved |= self.unnamed.strike_before(slice);
    }

    /// Nothing is waited for any more. That counts as a return, since it lifts a doubt.
    pub fn give_up(&mut self) {
        self.returned += u64::from(self.bytes > 0 || !self.unnamed.is_empty());
        self.expire_before(Slice(u64::MAX));
        self.has_ended = true;
    }

    pub fn may_include(&self, id: &TransactionId) -> bool {
        self.positions.contains_key(id) || self.shares.contains_key(&id.slice())
    }

    pub fn entries_from(&self, position: u64) -> impl Iterator<Item = Entry> {
        self.entries.range(position..).map(|(_, entry)| *entry)
    }

    /// Each slice that lacks some whose IDs are not known, with their number.
    pub fn slices_from(&self, slice: Slice) -> impl Iterator<Item = (Slice, u64)> {
        self.shares.range(slice..).map(|(&slice, share)| (slice, share.count.into())).filter(|&(_, count)| count > 0)
    }

    /// The file's new bytes, if it is out of date. There are none if nothing is lost.
    ///
    /// Each share goes with how many its slice would hold without it, so that a start can tell what has come since.
    pub fn take_unsaved(&mut self, checksum: Checksum, held_in: impl Fn(Slice) -> u64) -> Option<Vec<u8>> {
        std::mem::take(&mut self.is_unsaved).then_some(())?;
        let as_row = |(&slice, share): (&Slice, &Share)| Entry {
            id: TransactionId { created_ms: slice.start_ms(), hash: NO_HASH },
            position: (held_in(slice) + self.known_in(slice)) << u32::BITS | u64::from(share.count),
            size: share.body_bytes,
        };
        let rows = self.entries_from(0).chain(self.shares.iter().filter(|(_, share)| share.count > 0).map(as_row));
        // Release 0.3.0 takes these for shares that lack nothing.
        let rows = rows.chain(self.unnamed.numbers().map(|(created_ms, number)| Entry {
            id: TransactionId { created_ms, hash: NO_HASH },
            position: number >> u32::BITS << u32::BITS,
            size: number as u32,
        }));
        let mut file = Vec::new();
        if self.bytes > 0 || !self.unnamed.is_empty() {
            checksum.append(0, &mut file, |bytes| {
                for Entry { id, position, size } in rows {
                    bytes.put_u64(id.created_ms);
                    bytes.put_slice(&id.hash);
                    bytes.put_u64(position);
                    bytes.put_u32(size);
                }
            });
        }
        Some(file)
    }

    fn known_in(&self, slice: Slice) -> u64 {
        self.positions.range(first_of(slice)..first_of(slice.next())).count() as u64
    }

    pub fn note_unsaved(&mut self) {
        self.is_unsaved = true;
    }

    /// A damaged file may have listed anything. That is then `found_at` this position.
    pub fn decode(checksum: Checksum, file: &[u8], found_at: u64, held_in: impl Fn(Slice) -> u64) -> Self {
        let mut lost = Self { is_unsaved: true, ..Self::default() };
        let (rows, mut numbers) = (checksum.verify(0, file), BTreeMap::new());
        for mut row in rows.unwrap_or_default().as_chunks::<ROW_SIZE>().0.iter().map(|it| &it[..]) {
            let id = TransactionId { created_ms: row.get_u64(), hash: std::array::from_fn(|_| row.get_u8()) };
            let (position, size) = (row.get_u64(), row.get_u32());
            match id.hash {
                NO_HASH if position as u32 == 0 => _ = numbers.insert(id.created_ms, position | u64::from(size)),
                NO_HASH => {
                    let (count, come) = (position as u32, held_in(id.slice()).saturating_sub(position >> u32::BITS));
                    if let left @ 1.. = u64::from(count).saturating_sub(come) {
                        let body_bytes = (u64::from(size) * left / u64::from(count)) as u32;
                        lost.add_share(id.slice(), Share { count: left as u32, body_bytes });
                    }
                }
                _ => _ = lost.add(Entry { id, position, size }),
            }
        }
        lost.unnamed = Unnamed::from_numbers(numbers, lost.shares.keys().copied());
        if rows.is_none() {
            lost.unnamed.add(UnnamedLoss::among(0..u64::MAX, found_at));
        }
        lost
    }

    fn account(&mut self, old: Share, new: Share) {
        self.bytes = self.bytes + new.disk_bytes() - old.disk_bytes();
        self.is_unsaved |= old != new;
    }
}

fn first_of(slice: Slice) -> TransactionId {
    TransactionId { created_ms: slice.0.saturating_mul(Slice::MS), hash: NO_HASH }
}

pub(crate) fn share_of(entry: &Entry) -> Share {
    Share { count: 1, body_bytes: entry.size }
}

impl Share {
    pub fn less(self, other: Self) -> Self {
        match self.count.saturating_sub(other.count) {
            0 => Self::default(),
            count => Self { count, body_bytes: self.body_bytes.saturating_sub(other.body_bytes) },
        }
    }
}
