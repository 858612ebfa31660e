//! What one peer has been told, and the receipts that it is owed.
//!
//! **Invariant:** ahead of the first echo that differs in some stamps go their samples, and all the IDs there if the node
//! [holds them alone](super::holders). Whatever is left out of either is told as *unlisted*. The first samples are all that the node held
//! there before the link, or are told to be *sparse*. The receipts are bounded, and one that does not fit is left to comparisons.

use std::time::Duration;
use tidewire_transaction::{Slice, TransactionId};

use super::claimant::Claimant;
use super::holders::Holders;
use super::needs::Admitted;
use super::sampler::Sampler;
use super::spans::Spans;
use crate::types::range::{coarsen, hull, intersection, join, touches, without};
use crate::wire::{HalfId, Holding};
use crate::{Instant, LinkId, NodeKey, SliceRange};

/// A tick of a heal at 650,000 a second.
const RECEIPTS_MAX: usize = 32 * Holding::KEPT_MAX;
/// Another peer has confirmed what the flood brings by then. So a departure in a healthy network costs the other links nothing.
const GRACE: Duration = Duration::from_secs(5);
/// The peer is told so often that less is unlisted, and at once that nothing is.
const SHRINKING_INTERVAL: Duration = Duration::from_secs(1);
/// A longer list may be cut off on a thin line, so its stamps are told as unlisted until it has gone. It goes in pieces of this
/// size, or the peer would hear nothing whole meanwhile, and take the node for silent.
const PROMPT_MAX: usize = 64;
/// An echo after the first, or a pull, has so many samples at most. If it had all that was pulled, a heal would flood every link with IDs.
const LATER_MAX: usize = 8;
/// If the node held no more before the link, its first samples are all of those. A peer that returns gets 10 kB on each of its links.
const COMPLETE_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct Told {
    link: Option<LinkId>,
    /// The far end of a circuit has none.
    pub key: Option<NodeKey>,
    linked_at: Instant,
    /// Where the flood's slices ended then.
    present_at_link: Slice,
    /// Where the pool's stamps did.
    held_at_link: Slice,
    /// Where its first samples have left something out, and it has yet to be told so.
    sparse: Vec<SliceRange>,
    /// The version of the claim, or 0.
    claim: u64,
    /// When an echo last answered for each slice.
    echoed: Spans,
    /// Where an echo of either end has differed, and the peer has not been found to hold all since.
    differing: Spans,
    /// Whether the peer has probed the node on a link while it had room, or has been sent something that it lacked. Until then it
    /// does not believe the node or has no use for IDs, and on a thin line they would hold up what bears the node out.
    pub is_heeded: bool,
    has_heard_echo: bool,
    /// The stamps whose first samples wait for that.
    deferred: Spans,
    /// What the node holds alone: where the peer has had no word of that, and where that was too much to list.
    due: Spans,
    unlisted: Spans,
    /// Where an echo has gone without its samples.
    unsampled: Spans,
    /// Those two, as they were last told, and when.
    told: Vec<SliceRange>,
    told_at: Instant,
    receipts: Vec<HalfId>,
}

/// What a peer's news are made from.
pub(super) struct Sources<'a, P> {
    pub now: Instant,
    pub pool: &'a mut P,
    /// The pool has no stamp outside these. Beyond them, a range may reach further than any comparison does.
    pub held: SliceRange,
    pub sampler: &'a mut Sampler,
    pub holders: &'a Holders,
    pub has_many_links: bool,
}

impl<P: Admitted> Sources<'_, P> {
    /// There may be any number while that is not known.
    fn count_in(&mut self, ranges: &[SliceRange]) -> usize {
        ranges.iter().map(|&range| self.pool.count_in(range)).sum::<Option<u64>>().map_or(usize::MAX, |it| it as usize)
    }

    /// All the IDs there in order, if they are so many at most and the uplink has room for them.
    fn list(&mut self, ranges: &[SliceRange], most: usize) -> Option<Vec<HalfId>> {
        let (count, mut ids) = (self.count_in(ranges), Vec::new());
        let is_read = count <= most
            && self.sampler.has_room_for(self.now, count)
            && ranges.iter().all(|&range| self.pool.for_each_in(range, |entry| ids.push(HalfId::of(&entry.id))));
        ids.sort_unstable();
        (is_read && ids.len() == count).then_some(ids)
    }
}

impl Told {
    /// The flood's slices end at the first of these, and the pool's at the second.
    pub fn new(
        now: Instant,
        (present_at_link, held_at_link): (Slice, Slice),
        (link, key): (LinkId, Option<NodeKey>),
        holders: &Holders,
    ) -> Self {
        let due = Spans::of(now, holders.alone_for(key));
        Self { link: Some(link), key, linked_at: now, present_at_link, held_at_link, due, ..Self::default() }
    }

    pub fn owe_receipt(&mut self, id: &TransactionId) {
        self.receipts.extend((self.receipts.len() < RECEIPTS_MAX).then(|| HalfId::of(id)));
    }

    /// The node has come to hold these stamps alone.
    pub fn owe_list(&mut self, stamps: &Spans) {
        self.due.absorb(stamps);
    }

    /// The peer has been found to hold all that the node did in a range at that time.
    pub fn confirmed(&mut self, as_of: Instant, range: SliceRange) {
        self.spans().into_iter().for_each(|it| it.close(as_of, range));
    }

    pub fn expire(&mut self, alive_from: Slice) {
        self.spans().into_iter().for_each(|it| it.expire(alive_from));
        // The peer sees that for itself.
        if self.told.first().is_some_and(|it| it.start < alive_from) {
            self.told = intersection(&self.told, &[SliceRange { start: alive_from, ..SliceRange::ALL }]);
        }
    }

    fn spans(&mut self) -> [&mut Spans; 5] {
        [&mut self.differing, &mut self.due, &mut self.unlisted, &mut self.unsampled, &mut self.deferred]
    }

    /// The claim if that has changed, and the receipts.
    pub fn take_news(&mut self, claimant: &Claimant) -> Vec<Holding> {
        let is_new = std::mem::replace(&mut self.claim, claimant.version) != claimant.version;
        let mut news = Vec::from_iter(is_new.then(|| Holding::Claim(claimant.claim.clone())));
        let mut receipts = std::mem::take(&mut self.receipts);
        receipts.sort_unstable();
        news.extend(receipts.chunks(Holding::KEPT_MAX).map(|ids| Holding::Kept(ids.to_vec())));
        news
    }

    /// What goes ahead of an echo that is the `same` in some ranges and differs in others. Each list is in order.
    pub fn before_echo(
        &mut self,
        from: &mut Sources<impl Admitted>,
        (same, differing): (&[SliceRange], &[SliceRange]),
    ) -> Vec<Holding> {
        // A probe leaves out the flood's slices, but the flood does not bring what was stamped ahead and came before the link.
        let unprobed = hull(same.iter().chain(differing).copied()).filter(|_| !differing.is_empty());
        without(unprobed.as_slice(), same).into_iter().for_each(|range| self.differing.enter(from.now, range));
        if !self.is_heeded {
            for &range in differing {
                [&mut self.deferred, &mut self.unsampled]
                    .into_iter()
                    .for_each(|it| it.enter(from.now, range.within(from.held)));
            }
            return self.take_ids(from, Vec::new(), &[]);
        }
        let mut ids = self.first_samples(from, differing);
        if let Some(since) = differing.iter().filter_map(|&range| self.echoed.earliest_in(range)).min() {
            let is_new = |(id, at): &(HalfId, Instant)| {
                touches(differing, SliceRange::of_slice(id.slice)) && Some(*at) >= self.echoed.time_of(id.slice)
            };
            ids.extend(few_of(from.sampler.samples_since(since, self.link).filter(is_new).map(|(id, _)| id).collect()));
        }
        same.iter().chain(differing).for_each(|&range| self.echoed.enter(from.now, range));
        self.take_ids(from, ids, differing)
    }

    /// What follows the peer's own echo, by which it may lack something in these ranges. They are in order. A listener may never
    /// probe a dialler, so the first is answered as a probe would be.
    pub fn after_echo(
        &mut self,
        from: &mut Sources<impl Admitted>,
        differing: &[SliceRange],
        live: SliceRange,
    ) -> Vec<Holding> {
        let old = without(differing, &[live]);
        if !old.is_empty() && !std::mem::replace(&mut self.has_heard_echo, true) {
            old.into_iter().for_each(|range| self.deferred.enter(from.now, range));
        }
        differing.iter().for_each(|&range| self.differing.enter(from.now, range));
        self.take_due(from)
    }

    /// What has come due since the last call.
    pub fn take_due(&mut self, from: &mut Sources<impl Admitted>) -> Vec<Holding> {
        let are_ids_due = self.is_heeded && !self.deferred.is_empty() || !self.due.is_empty();
        if !are_ids_due
            && self.unlisted.is_empty()
            && self.unsampled.is_empty()
            && self.told.is_empty()
            && self.sparse.is_empty()
        {
            return Vec::new();
        }
        let stamps = if self.is_heeded { std::mem::take(&mut self.deferred).to_vec() } else { Vec::new() };
        let ids = self.first_samples(from, &stamps);
        stamps.iter().for_each(|&range| self.unsampled.close(from.now, range));
        without(&stamps, &self.echoed.to_vec()).into_iter().for_each(|range| self.echoed.enter(from.now, range));
        self.take_ids(from, ids, &stamps)
    }

    /// What goes ahead of a list of the log in these stamps, which ends with this ID. A follower gets a log in its order, so that ID
    /// is lacking until it has all of the list.
    pub fn before_list(&mut self, from: &mut Sources<impl Admitted>, stamps: SliceRange, last: HalfId) -> Vec<Holding> {
        if !self.is_heeded {
            return self.after_echo(from, &[stamps], SliceRange { end: stamps.start, ..stamps });
        }
        let (mut ids, new) = (self.first_samples(from, &[stamps]), without(&[stamps], &self.echoed.to_vec()));
        ids.push(last);
        for &range in &new {
            [&mut self.echoed, &mut self.differing].into_iter().for_each(|it| it.enter(from.now, range));
        }
        self.take_ids(from, ids, &new)
    }

    /// What goes with the answer to a pull that begins at a slice. A backlog comes from several peers and in no strict order, so all
    /// its first samples may come before the rest. So each pull of one gets a few more, of what it has yet to reach.
    pub fn with_pull(&mut self, from: &mut Sources<impl Admitted>, start: Slice) -> Vec<Holding> {
        if start >= self.present_at_link {
            return Vec::new();
        }
        let stamps = intersection(&self.differing.to_vec(), &[SliceRange { start, ..SliceRange::ALL }]);
        let is_meant = |id: &HalfId| touches(&stamps, SliceRange::of_slice(id.slice));
        let all = Vec::from_iter(from.sampler.dense_samples(self.linked_at).filter(is_meant));
        // Its pulls are short and many.
        if from.sampler.is_uplink_thin {
            let left_out = hull(all.iter().map(|id| SliceRange::of_slice(id.slice)));
            left_out.into_iter().for_each(|range| self.unsampled.enter(from.now, range));
            return self.take_ids(from, Vec::new(), &[]);
        }
        self.take_ids(from, few_of(all), &[])
    }

    /// For the stamps in these ranges of which the peer has not been told before. They are in order.
    fn first_samples(&mut self, from: &mut Sources<impl Admitted>, ranges: &[SliceRange]) -> Vec<HalfId> {
        if ranges.iter().all(|&range| self.echoed.includes(range)) {
            return Vec::new();
        }
        // The two may be of different sides, and a side can be lost as a whole, however many hold a transaction there.
        let mut earlier = intersection(
            &without(ranges, &self.echoed.to_vec()),
            &[SliceRange { start: Slice(0), end: self.held_at_link }],
        );
        earlier.retain(|&range| from.pool.count_in(range) != Some(0));
        let complete = from.list(&earlier, COMPLETE_MAX).unwrap_or_else(|| {
            self.sparse.extend(earlier);
            Vec::new()
        });
        let is_new =
            |slice: Slice| touches(ranges, SliceRange::of_slice(slice)) && self.echoed.time_of(slice).is_none();
        // What has come since the link began is mostly on its way to the peer too, and every link differs while the flood is late.
        let all = from.sampler.first_samples(self.link).filter(|it| is_new(it.id.slice));
        let (kept, later): (Vec<_>, Vec<_>) = all.partition(|it| it.is_exposed || it.admitted_at <= self.linked_at);
        kept.iter().map(|it| it.id).chain(few_of(later.iter().map(|it| it.id).collect())).chain(complete).collect()
    }

    /// The list that is due, then these samples of some ranges, and any change in what is unlisted.
    fn take_ids(&mut self, from: &mut Sources<impl Admitted>, mut ids: Vec<HalfId>, of: &[SliceRange]) -> Vec<Holding> {
        let (stamps, was_deferred) = (self.due_stamps(from), of.iter().any(|&range| touches(&self.told, range)));
        if !self.is_heeded && from.count_in(&stamps) > PROMPT_MAX {
            return Vec::from_iter(self.take_unlisted(from, &stamps));
        }
        let (stamps, list) = self.take_list(from, stamps);
        let mut news = Vec::from_iter(self.take_sparse(&stamps));
        if list.len() > PROMPT_MAX {
            news.extend(self.take_unlisted(from, &stamps));
        }
        ids.retain(|id| !touches(&stamps, SliceRange::of_slice(id.slice)));
        ids.sort_unstable();
        ids.dedup();
        if !from.sampler.pays_for(from.now, ids.len()) {
            of.iter().for_each(|&range| self.unsampled.enter(from.now, range.within(from.held)));
            ids.clear();
        }
        news.extend(list.chunks(PROMPT_MAX).map(|ids| Holding::Inventory(ids.to_vec())));
        let unlisted = Vec::from_iter(self.take_unlisted(from, &[]));
        let samples = Vec::from_iter(ids.chunks(PROMPT_MAX).map(|ids| Holding::Samples(ids.to_vec())));
        // Samples that were told as left out have to come before that is taken back.
        news.extend(if was_deferred { [samples, unlisted] } else { [unlisted, samples] }.into_iter().flatten());
        news
    }

    /// Where the first samples have left something out that is not among the `listed` stamps either.
    fn take_sparse(&mut self, listed: &[SliceRange]) -> Option<Holding> {
        join(&mut self.sparse);
        let mut sparse = without(&std::mem::take(&mut self.sparse), listed);
        coarsen(&mut sparse, Holding::UNLISTED_MAX);
        (!sparse.is_empty()).then_some(Holding::Sparse(sparse))
    }

    /// Those in which the node holds something alone, the peer may lack that, and it has had no word of it. They are in order.
    fn due_stamps(&mut self, from: &mut Sources<impl Admitted>) -> Vec<SliceRange> {
        if self.due.is_empty() && self.unlisted.is_empty() {
            return Vec::new();
        }
        let alone = from.holders.alone_for(self.key);
        [&mut self.due, &mut self.unlisted].into_iter().for_each(|it| it.keep_within(&alone));
        let due = self.due.entered_by(self.linked_at.max(from.now - GRACE), SliceRange::ALL);
        let mut stamps = intersection(&due, &self.differing.to_vec());
        stamps
            .extract_if(.., |range| from.pool.count_in(*range) == Some(0))
            .for_each(|empty| self.due.close(from.now, empty));
        stamps
    }

    /// Those stamps again, and all the IDs there. If those are too many, the stamps stay unlisted.
    fn take_list(
        &mut self,
        from: &mut Sources<impl Admitted>,
        stamps: Vec<SliceRange>,
    ) -> (Vec<SliceRange>, Vec<HalfId>) {
        // Each peer that falls silent leaves something, and in an overload all do so in turn. Long lists on many links would feed that.
        let is_first = stamps.iter().any(|&range| !self.due.entered_by(self.linked_at, range).is_empty());
        let most = if is_first || !from.has_many_links { Holding::INVENTORY_MAX } else { PROMPT_MAX };
        stamps.iter().for_each(|&range| self.due.close(from.now, range));
        let Some(ids) = from.list(&stamps, most).filter(|ids| from.sampler.pays_for(from.now, ids.len())) else {
            stamps.iter().for_each(|&range| self.unlisted.enter(from.now, range));
            return Default::default();
        };
        (stamps, ids)
    }

    /// What is unlisted, with these stamps too, if that is not what the peer has last been told.
    fn take_unlisted(&mut self, from: &mut Sources<impl Admitted>, more: &[SliceRange]) -> Option<Holding> {
        let mut all = Vec::from_iter(self.unlisted.ranges().chain(self.unsampled.ranges()).chain(more.iter().copied()));
        join(&mut all);
        // A comparison shrinks that step by step.
        let may_wait = !all.is_empty() && from.now - self.told_at < SHRINKING_INTERVAL;
        if all == self.told || may_wait && without(&all, &self.told).is_empty() {
            return None;
        }
        (self.told, self.told_at) = (all.clone(), from.now);
        all.retain(|&range| from.pool.count_in(range) != Some(0));
        coarsen(&mut all, Holding::UNLISTED_MAX);
        Some(Holding::Unlisted(all))
    }

    pub fn check_invariants(&self) {
        [&self.echoed, &self.differing, &self.due, &self.unlisted, &self.unsampled]
            .into_iter()
            .for_each(Spans::check_invariants);
        assert!(self.receipts.len() <= RECEIPTS_MAX);
    }
}

/// At even steps, from the first.
fn few_of(ids: Vec<HalfId>) -> Vec<HalfId> {
    ids.iter().step_by(ids.len().div_ceil(LATER_MAX).max(1)).copied().collect()
}
