//! The pool, with the views of it that the flood and the repair need, kept in step in one place.

mod flux;
mod latecomers;
mod parked;
mod tree;
mod waiting;

use tidewire_transaction::{Entry, Slice, Summary, Transaction, TransactionId};

use crate::clock::Clock;
use crate::context::Context;
use crate::wire::{Claim, Naming};
use crate::{Event, Instant, LinkId, Pool, Room, Salt, Stretch, Unreadable};
use flux::Flux;
use latecomers::Latecomers;
pub(crate) use parked::Note;
use parked::Parked;
use tree::Tree;
pub(crate) use waiting::Waiting;

/// A peer that counts this many fewer, beyond the latecomers that it may be leaving out, does not hold the same.
const SHORTFALL_TELLING: u64 = 1024;

/// A stretch with this many latecomers is *in flux*. More are sure to be on their way, so no two digests of it would
/// agree, and none is worked out. Where every clock is wrong, that would be hashing minutes of traffic
/// many times a second.
const LATECOMERS_IN_FLUX: u64 = 48;
/// So is one that has just gained this many after it had settled, which is more than the mending of misses brings.
const GAINS_IN_FLUX: u64 = 128;

/// A slice with more than this is *stuffed*. Short IDs no longer tell its transactions apart, and a trade of it takes
/// milliseconds. The peak comes to a ninth of it, even if every client rounds its stamps to the second.
pub(crate) const STUFFED_FROM: u64 = 65_536;

/// How a transaction reached this node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    Client,
    /// A peer announced it.
    Flood(LinkId),
    /// A feed announced it by its full ID, as one that others may have had for long.
    Mention(LinkId),
    /// It was asked for by its full ID, or was among the few that a trade found.
    Repair(LinkId),
    /// It was among the many that a trade found.
    CatchUp(LinkId),
}

impl Source {
    pub fn is_backlog(self) -> bool {
        matches!(self, Self::CatchUp(_))
    }

    /// Whether it came the usual way: submitted here, or announced by short ID.
    pub fn is_flooding(self) -> bool {
        matches!(self, Self::Client | Self::Flood(_))
    }

    /// Whether it is still being passed from node to node, by either kind of ID.
    pub fn is_spreading(self) -> bool {
        self.is_flooding() || matches!(self, Self::Mention(_))
    }

    pub fn link(self) -> Option<LinkId> {
        match self {
            Self::Client => None,
            Self::Flood(link) | Self::Mention(link) | Self::Repair(link) | Self::CatchUp(link) => Some(link),
        }
    }
}

/// Everything that this node has: admitted, or parked until a parent comes.
pub(crate) struct Holdings<P> {
    pub pool: P,
    /// How this node has asked its peers to name transactions.
    pub naming: Naming,
    pub parked: Parked,
    tree: Tree,
    latecomers: Latecomers,
    flux: Flux,
    span: Stretch,
}

impl<P: Pool> Holdings<P> {
    pub fn new(context: &mut Context, pool: P) -> Self {
        let bits = context.config.short_id_bits.clamp(*Naming::BITS.start(), *Naming::BITS.end());
        Self {
            pool,
            naming: Naming { salt: context.new_salt(), bits },
            parked: Parked::default(),
            tree: Tree::default(),
            latecomers: Latecomers::default(),
            flux: Flux::default(),
            span: Stretch::of_slice(Slice(0)),
        }
    }

    /// The slices that may hold a transaction now.
    /// Its start moves back only when a clock that was far ahead is refuted or put right.
    pub fn span(&self) -> Stretch {
        self.span
    }

    pub fn is_full(&self) -> bool {
        self.pool.room() == Room::Full
    }

    pub fn admit(&mut self, transaction: &Transaction, now_ms: u64) -> Entry {
        let entry = self.pool.insert(transaction, now_ms);
        self.tree.add(entry.id.slice());
        entry
    }

    /// A transaction has been admitted outside the time that is left to the flood.
    pub fn unsettled(&mut self, slice: Slice) {
        self.flux.add(slice);
    }

    /// Leaves an admitted transaction out of counts and offers for a while. See [`Latecomers`].
    pub fn hold_back(&mut self, entry: &Entry, until: Instant) {
        self.latecomers.add(entry, until);
    }

    /// The node no longer has all that it had in this slice.
    pub fn damaged(&mut self, slice: Slice) {
        self.tree.invalidate(slice);
    }

    pub fn tick(&mut self, context: &mut Context, clock: &mut Clock) {
        let lifetime = context.config.lifetime;
        let floor_at = |time_ms| Slice::containing(lifetime.oldest_alive_ms(time_ms));
        if let Some(leap) = clock.take_leap() {
            let expired = self.count_slowly(Stretch { start: floor_at(leap.start), end: floor_at(leap.end) });
            context.counters.count(Event::ExpiredByClock, expired as usize);
        }
        let start = floor_at(clock.expiry_ms());
        if start < self.span.start {
            self.tree = Tree::default();
        }
        let latest_ms = clock.unix_ms().saturating_add(lifetime.ttl_ms.max(lifetime.max_clock_error_ms));
        self.span = Stretch { start, end: Slice::containing(latest_ms).next() };
        self.pool.hide_before(start);
        self.pool.expire_before(floor_at(clock.certain_ms()));
        if let Some(reckoned_ms) = clock.reckoned_ms() {
            self.pool.record_time(reckoned_ms);
        }
        self.tree.expire_before(start);
        self.latecomers.tick(context.now);
        self.flux.tick(context.now);
    }

    /// Whether the node has a transaction, admitted or parked.
    pub fn has(&mut self, id: &TransactionId) -> Result<bool, Unreadable> {
        Ok(self.pool.contains(id)? || self.parked.children().contains(id))
    }

    /// Goes through all that the node has in a stretch, admitted or parked.
    pub fn for_each_id(&mut self, stretch: Stretch, mut visit: impl FnMut(TransactionId)) -> Result<(), Unreadable> {
        self.parked.children().ids_in(stretch).for_each(&mut visit);
        self.for_each_entry(stretch, |entry| visit(entry.id))
    }

    /// Goes through all that is admitted in a stretch, slice by slice.
    pub fn for_each_entry(&mut self, stretch: Stretch, mut visit: impl FnMut(Entry)) -> Result<(), Unreadable> {
        let mut from = stretch.start;
        while let Some(slice) = self.pool.first_slice_from(from).filter(|&slice| slice < stretch.end) {
            self.pool.for_each_entry(slice, &mut visit)?;
            from = slice.next();
        }
        Ok(())
    }

    pub fn is_stuffed(&mut self, slice: Slice) -> bool {
        self.pool.count(slice) > STUFFED_FROM
    }

    pub fn is_held_back(&self, position: u64) -> bool {
        self.latecomers.contains(position)
    }

    /// Sums up a stretch, once for all links.
    pub fn overview(&mut self, stretch: Stretch) -> Overview {
        let held_back = self.latecomers.count_in(stretch);
        if !self.is_in_flux(stretch, held_back)
            && let Ok(summary) = self.tree.summary(&mut self.pool, stretch)
        {
            return Overview { admitted: summary.count, held_back, digest: summary.digest };
        }
        Overview { admitted: self.admitted_count(stretch), held_back, digest: [0; 32] }
    }

    pub fn admitted_count(&mut self, stretch: Stretch) -> u64 {
        self.tree.count(&mut self.pool, stretch)
    }

    /// How a peer's claim about a stretch differs from what this node has, or `None` if there is nothing to gain.
    pub fn gap(&mut self, stretch: Stretch, claim: Claim, salt: &Salt) -> Option<Gap> {
        if claim.count == 0 {
            return None;
        }
        let (admitted, held_back) = (self.admitted_count(stretch), self.latecomers.count_in(stretch));
        // In a catch-up the counts tell, and hashing slices that are still filling would be a fifth of the work.
        let may_agree = claim.count <= admitted
            && admitted - claim.count <= 2 * held_back + SHORTFALL_TELLING
            && !self.is_in_flux(stretch, held_back);
        let agrees = |summary: Summary| salt.hash(&summary.digest) == claim.fingerprint;
        if may_agree && self.tree.summary(&mut self.pool, stretch).is_ok_and(agrees) {
            return None;
        }
        Some(Gap { theirs: claim.count, ours: admitted + self.parked.credible_in(stretch), held_back })
    }

    /// Counts slice by slice, and leaves nothing in the tree.
    fn count_slowly(&mut self, stretch: Stretch) -> u64 {
        let (mut count, mut from) = (0, stretch.start);
        while let Some(slice) = self.pool.first_slice_from(from).filter(|&slice| slice < stretch.end) {
            (count, from) = (count + self.pool.count(slice), slice.next());
        }
        count
    }

    fn is_in_flux(&self, stretch: Stretch, held_back: u64) -> bool {
        held_back >= LATECOMERS_IN_FLUX || self.flux.reaches(stretch, GAINS_IN_FLUX)
    }
}

/// What is admitted in a stretch.
pub(crate) struct Overview {
    admitted: u64,
    held_back: u64,
    digest: [u8; 32],
}

impl Overview {
    /// What the peer that chose this salt is told.
    pub fn claim(&self, salt: &Salt) -> Claim {
        let count = self.admitted.saturating_sub(self.held_back);
        Claim { count, fingerprint: if count > 0 { salt.hash(&self.digest) } else { 0 } }
    }
}

/// The sizes of two sets that are known to differ.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Gap {
    pub theirs: u64,
    pub ours: u64,
    /// How many of ours are latecomers. The peer is leaving about as many out of its count.
    pub held_back: u64,
}

impl Gap {
    /// The least that this node would gain from an honest peer.
    pub fn lacking(&self) -> u64 {
        self.theirs.saturating_sub(self.ours)
    }

    /// From 1/4 to 4: how much likelier than usual it is that the peer has something, given that both ends leave about
    /// as many latecomers out. A peer that claims less than this node would is mostly about to catch up by itself.
    pub fn promise(&self) -> f32 {
        let excess = (self.theirs + self.held_back) as f32 - self.ours as f32;
        (excess / (1.0 + self.held_back as f32).sqrt()).clamp(-2.0, 2.0).exp2()
    }

    pub fn larger(&self) -> u64 {
        self.theirs.max(self.ours)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Config, MemoryPool};

    #[test]
    fn a_stretch_has_no_digest_only_while_a_backlog_pours_into_it() {
        let mut holdings =
            Holdings::new(&mut Context::new(Config::default(), [0; 32], Instant::default()), MemoryPool::default());
        let has_digest = |holdings: &mut Holdings<_>| holdings.overview(Stretch::of_slice(Slice(0))).digest != [0; 32];
        for number in 1..=GAINS_IN_FLUX {
            let entry = holdings.admit(&Transaction::new(1, &[], &number.to_le_bytes()).unwrap(), 0);
            holdings.unsettled(entry.id.slice());
            assert_eq!(has_digest(&mut holdings), number < GAINS_IN_FLUX);
        }
        [1, 2]
            .into_iter()
            .for_each(|seconds| holdings.flux.tick(Instant::from_start(std::time::Duration::from_secs(seconds))));
        assert!(has_digest(&mut holdings));
    }

    #[test]
    fn a_child_of_a_lost_parent_does_not_hide_a_miss() {
        let lacking = |asked| {
            let (now, parent) = (Instant::default(), TransactionId { created_ms: 0, hash: [0; 32] });
            let mut holdings = Holdings::new(&mut Context::new(Config::default(), [0; 32], now), MemoryPool::default());
            let note = Note { source: Source::Flood(LinkId(1)), asked, due_at: now, last_request: 0 };
            holdings.parked.add(&Transaction::new(1, &[parent], b"").unwrap(), parent, note, now);
            let gap = holdings.gap(Stretch::of_slice(Slice(0)), Claim { count: 1, fingerprint: 1 }, &Salt([0; 16]));
            gap.unwrap().lacking()
        };
        assert_eq!((lacking(0), lacking(1)), (0, 1));
    }
}
