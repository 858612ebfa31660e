//! The stamps in which the node may hold something that would be lost with it, whoever had accepted that.
//!
//! A peer that sends a transaction, or confirms it, is its one known holder. Once a second peer has confirmed its stamps, the node
//! keeps nothing more of it. If the first goes before that, or while it is silent, the node holds it *alone*. So it does with all that an
//! earlier run has left. What came while the node had a single peer counts as such too, since the two may go together.
//!
//! **Invariant:** each transaction that two peers were never known to hold at once has its slice in `alone`, or in the list of a
//! peer that has held it, or is [unconfirmed](super::unconfirmed).

use std::cell::OnceCell;
use std::collections::BTreeMap;
use tidewire_transaction::Slice;

use super::spans::Spans;
use crate::types::range::join;
use crate::{Instant, NodeKey, SliceRange};

/// A tick of a heal mostly takes far fewer, since a log is nearly in the order of its stamps.
const UNENTERED_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct Holders {
    alone: Spans,
    /// Only those that are the one known holder of something.
    peers: BTreeMap<NodeKey, Holder>,
    /// What is held alone as far as any peer is concerned, unless that may have changed. Each link asks in each tick.
    joined: OnceCell<Vec<SliceRange>>,
}

#[derive(Default)]
struct Holder {
    stamps: Spans,
    /// What has come since the last tick, so that an admission touches no map of ranges.
    unentered: Vec<SliceRange>,
    /// When it was last the node's only peer.
    sole_at: Option<Instant>,
    is_silent: bool,
}

impl Holder {
    fn enter(&mut self, now: Instant) {
        join(&mut self.unentered);
        self.unentered.drain(..).for_each(|range| self.stamps.enter(now, range));
    }
}

impl Holders {
    /// No peer is known to hold what the node does in these stamps.
    pub fn add_alone(&mut self, now: Instant, stamps: SliceRange) {
        self.alone.enter(now, stamps);
        self.joined.take();
    }

    /// This peer is the only one that is known to hold something in these stamps.
    pub fn add(&mut self, now: Instant, peer: NodeKey, stamps: SliceRange) {
        let holder = self.peers.entry(peer).or_default();
        if holder.unentered.last() != Some(&stamps) {
            holder.unentered.push(stamps);
        }
        if holder.unentered.len() >= UNENTERED_MAX {
            holder.enter(now);
            self.joined.take();
        }
    }

    /// A peer has been found to hold all that the node did in a range at that time.
    pub fn compared(&mut self, now: Instant, peer: NodeKey, as_of: Instant, range: SliceRange) {
        let silent = self.peers.iter().filter(|(other, it)| it.is_silent && **other != peer);
        let mut alone = Vec::from_iter(silent.flat_map(|(_, it)| it.stamps.entered_by(as_of, range)));
        alone.extend(self.alone.take(as_of, range));
        self.peers.iter_mut().filter(|(other, _)| **other != peer).for_each(|(_, it)| it.stamps.close(as_of, range));
        alone.into_iter().for_each(|stamps| self.add(now, peer, stamps));
        self.joined.take();
    }

    /// Takes the peers that are linked, each with whether it is live. Returns what the node has come to hold alone.
    pub fn review(&mut self, now: Instant, linked: &BTreeMap<NodeKey, bool>, alive_from: Slice) -> Spans {
        let (mut left, has_one) = (Spans::default(), linked.values().filter(|is_live| **is_live).count() == 1);
        self.peers.retain(|peer, it| {
            it.enter(now);
            it.stamps.expire(alive_from);
            it.sole_at = if has_one { Some(now) } else { it.sole_at };
            let was_silent = std::mem::replace(&mut it.is_silent, linked.get(peer) != Some(&true));
            if it.is_silent && !was_silent {
                left.absorb(&it.stamps);
            }
            if !linked.contains_key(peer) {
                self.alone.absorb(&it.stamps);
            }
            linked.contains_key(peer) && !it.stamps.is_empty()
        });
        self.alone.expire(alive_from);
        self.joined.take();
        left
    }

    /// The stamps that count as held alone, as far as this peer is concerned. They are in order.
    pub fn alone_for(&self, peer: Option<NodeKey>) -> Vec<SliceRange> {
        let joined = self.joined.get_or_init(|| {
            let mut all = self.alone.to_vec();
            all.extend(self.peers.values().filter(|it| it.is_silent).flat_map(|it| it.stamps.ranges()));
            join(&mut all);
            all
        });
        let mut all = joined.clone();
        for (_, it) in self.peers.iter().filter(|(other, _)| Some(**other) != peer) {
            all.extend(it.sole_at.into_iter().flat_map(|at| it.stamps.entered_by(at, SliceRange::ALL)));
        }
        join(&mut all);
        all
    }

    pub fn check_invariants(&self) {
        self.peers.values().map(|it| &it.stamps).chain([&self.alone]).for_each(Spans::check_invariants);
        assert!(self.peers.values().all(|it| it.unentered.len() < UNENTERED_MAX));
    }
}
