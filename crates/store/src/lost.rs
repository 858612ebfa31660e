//! What damage has taken, until it is back or has expired.
//!
//! Its room is kept for it. Otherwise a pool that is filling would give that to whatever came first, and never again hold
//! what it has confirmed. The damaged segment's index gives the IDs. Where that is gone too, only the share of each slice is known.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut};
use tidewire_transaction::{Entry, Slice, TransactionId};

use crate::index::Share;
use crate::record::Checksum;

/// The file that keeps it for the next run.
pub(crate) const LOST: &str = "lost";
/// Beyond so many, only shares are kept. They take 12 MB of memory. The shares are bounded by the slices of a lifetime.
pub(crate) const IDS_MAX: usize = 1 << 16;
const ROW_SIZE: usize = 52;
const NO_HASH: [u8; 32] = [0; 32];

#[derive(Default)]
pub(crate) struct Lost {
    /// In the order of the log, which puts parents first.
    entries: BTreeMap<u64, Entry>,
    positions: BTreeMap<TransactionId, u64>,
    /// Any admission to the slice counts against these. It may have been another, so one that is used up stays.
    shares: BTreeMap<Slice, Share>,
    bytes: u64,
    is_unsaved: bool,
}

impl Lost {
    /// What it would take in the pool.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn add(&mut self, entry: Entry) {
        if self.entries.len() >= IDS_MAX {
            self.add_share(entry.id.slice(), share_of(&entry));
        } else if !self.positions.contains_key(&entry.id) && !self.entries.contains_key(&entry.position) {
            self.positions.insert(entry.id, entry.position);
            self.entries.insert(entry.position, entry);
            self.account(Share::default(), share_of(&entry));
        }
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
        if let Some(entry) = self.positions.remove(id).and_then(|position| self.entries.remove(&position)) {
            self.account(share_of(&entry), Share::default());
        } else if let Some(share) = self.shares.get_mut(&id.slice()) {
            let new = share.less(Share { count: 1, body_bytes: size });
            let old = std::mem::replace(share, new);
            self.account(old, new);
        }
    }

    pub fn expire_before(&mut self, slice: Slice) {
        while let Some(id) = self.positions.keys().next().copied().filter(|id| id.slice() < slice) {
            self.note_held(&id, 0);
        }
        while let Some(share) = self.shares.first_entry().filter(|it| *it.key() < slice).map(|it| it.remove()) {
            self.account(share, Share::default());
        }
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
        let mut file = Vec::new();
        if self.bytes > 0 {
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
        let first_of = |slice: Slice| TransactionId { created_ms: slice.start_ms(), hash: NO_HASH };
        self.positions.range(first_of(slice)..first_of(slice.next())).count() as u64
    }

    pub fn note_unsaved(&mut self) {
        self.is_unsaved = true;
    }

    /// No answer rests on the file, so a damaged one is only removed.
    pub fn decode(checksum: Checksum, file: &[u8], held_in: impl Fn(Slice) -> u64) -> Self {
        let mut lost = Self { is_unsaved: true, ..Self::default() };
        for mut row in checksum.verify(0, file).unwrap_or_default().as_chunks::<ROW_SIZE>().0.iter().map(|it| &it[..]) {
            let id = TransactionId { created_ms: row.get_u64(), hash: std::array::from_fn(|_| row.get_u8()) };
            let (position, size) = (row.get_u64(), row.get_u32());
            match id.hash {
                NO_HASH => {
                    let (count, come) = (position as u32, held_in(id.slice()).saturating_sub(position >> u32::BITS));
                    if let left @ 1.. = u64::from(count).saturating_sub(come) {
                        let body_bytes = (u64::from(size) * left / u64::from(count)) as u32;
                        lost.add_share(id.slice(), Share { count: left as u32, body_bytes });
                    }
                }
                _ => lost.add(Entry { id, position, size }),
            }
        }
        lost
    }

    fn account(&mut self, old: Share, new: Share) {
        self.bytes = self.bytes + new.disk_bytes() - old.disk_bytes();
        self.is_unsaved |= old != new;
    }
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
