//! What peers send to a node that is stopping.
//!
//! It does not admit them, since its handover would not cover them, and under load
//! it could never begin again often enough. It only notes their IDs. With those it can still show that a peer, which has
//! them, also has all that the node itself holds in the same slice.

use std::collections::{BTreeMap, BTreeSet};
use tidewire_transaction::{Slice, TransactionId};

use super::{Holdings, is_subset_within};
use crate::wire::Fingerprint;
use crate::{Key, LinkId, Pool, Salt, Unreadable};

/// A stop takes 4 s, in which the peak brings 28,000. These take 16 MB, and those by link as much again.
const COUNT_MAX: usize = 1 << 17;

#[derive(Default)]
pub(crate) struct Latecomers {
    /// In the order in which they came.
    slices: BTreeMap<Slice, Vec<TransactionId>>,
    all: BTreeSet<TransactionId>,
    /// Who has sent which. Peers that have no other way to each other never have the same.
    by_link: BTreeSet<(LinkId, Slice, TransactionId)>,
}

impl<P: Pool> Holdings<P> {
    /// For a node that is stopping: whether a peer's slice is provably all that it has admitted there, and perhaps some
    /// of what it has not.
    pub fn is_within(
        &mut self,
        slice: Slice,
        (link, salt): (LinkId, &Salt),
        theirs: Fingerprint,
    ) -> Result<bool, Unreadable> {
        let admitted = self.pool.count(slice);
        if self.latecomers.is_none() || theirs.count < admitted || self.is_stuffed(slice) {
            return Ok(false);
        }
        // No more may be exchanged than it has beyond what is admitted, so that all of that is in each sum.
        let fits = |hashes: &[u64]| is_subset_within(theirs, hashes, (theirs.count - admitted).min(3) as usize, 12);
        let mut hashes = self.hashes(slice, salt)?;
        if fits(&hashes) {
            return Ok(true);
        }
        hashes.truncate(admitted as usize);
        let its_own = self.latecomers.iter().flat_map(|latecomers| latecomers.ids_from(link, slice));
        hashes.extend(its_own.map(|id| salt.hash(Key::of(&id.hash))));
        Ok(fits(&hashes))
    }
}

impl Latecomers {
    /// Returns whether it is news, and there was room for it.
    pub fn note(&mut self, link: LinkId, id: TransactionId) -> bool {
        let is_noted = self.all.len() < COUNT_MAX && self.all.insert(id);
        if is_noted {
            self.slices.entry(id.slice()).or_default().push(id);
        }
        if self.by_link.len() < COUNT_MAX {
            self.by_link.insert((link, id.slice(), id));
        }
        is_noted
    }

    pub fn ids_in(&self, slice: Slice) -> impl Iterator<Item = &TransactionId> {
        self.slices.get(&slice).into_iter().flatten()
    }

    pub fn ids_from(&self, link: LinkId, slice: Slice) -> impl Iterator<Item = &TransactionId> {
        let from = self.by_link.range((link, slice, TransactionId { created_ms: 0, hash: [0; 32] })..);
        let sent = from.take_while(move |it| (it.0, it.1) == (link, slice));
        sent.map(|(_, _, id)| id).filter(|id| self.all.contains(id))
    }

    /// A client has submitted it too.
    pub fn forget(&mut self, id: &TransactionId) {
        if self.all.remove(id) {
            self.slices.entry(id.slice()).or_default().retain(|other| other != id);
        }
    }

    /// No earlier slice has any.
    pub fn first_slice(&self) -> Option<Slice> {
        self.slices.keys().next().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }
}
