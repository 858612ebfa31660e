//! What one answer shows: where the node has all that the peer does, where the peer has all that it does, and what is left.

use std::time::Duration;
use tidewire_transaction::Slice;

use super::pacing::BACKLOG_FROM;
use super::{Pair, Scope};
use crate::context::Violation;
use crate::context::work::price;
use crate::holdings::{self, Busy, Print};
use crate::types::range::live_at;
use crate::wire::{Features, Fingerprint, Method, Parity, Parts, Query, SliceFingerprint};
use crate::{Instant, Pool, SliceRange, Unreadable};

pub(super) const UNFITTING: Violation = Violation("an answer that does not fit its question");

/// Each list is in order.
#[derive(Default)]
pub(crate) struct Findings {
    /// All of it is true of the peer's pool at some moment between these two.
    pub asked_at: Instant,
    pub answered_at: Instant,
    /// Of the probe that this answers, or of the look that it follows up.
    pub scope: Option<Scope>,
    pub is_echo: bool,
    /// It is the first of its link that takes in the flood's slices.
    pub is_first: bool,
    /// It is the answer to a terse probe, and differs somewhere. That is reported, and not followed up.
    pub is_outline: bool,
    /// The flood's slices, if they were asked for only to be reported.
    pub live: Option<SliceRange>,
    /// The node has admitted all that the peer held here. Orphans do not count.
    pub covered: Vec<SliceRange>,
    /// The peer held all that the node does here.
    pub confirmed: Vec<SliceRange>,
    /// The wide parts that differ.
    pub ranges: Vec<Difference>,
    /// The slices that are not covered.
    pub slices: Vec<Shown>,
    /// Some part could not be compared, for want of time or of a readable disk at either end.
    pub was_refused: bool,
    /// For how long those slices have been waited for already, and for how long the link should rest before they are pulled.
    pub waited: Duration,
    pub rest: Duration,
    /// The node's own fingerprints of the slices in which it may have something for the peer.
    pub(super) offers: Vec<(Slice, SliceFingerprint)>,
}

pub(crate) struct Difference {
    pub query: Query,
    pub theirs: Fingerprint,
    /// How many the node holds there.
    pub ours: u64,
    /// It is a bucket in which arrivals could account for the gap between the counts.
    pub may_be_in_flight: bool,
    parity: Parity,
}

#[derive(Clone, Copy)]
pub(crate) struct Shown {
    pub slice: Slice,
    pub theirs: SliceFingerprint,
    /// How many the node holds there.
    pub ours: u64,
    /// Its count or its sample shows that the node lacks something.
    pub is_sure: bool,
    /// A pass has found it, and waits for it to be pulled.
    pub is_owed: bool,
}

impl Shown {
    /// Whether the peer has more in a slice that is still gaining.
    pub(super) fn is_running_ahead(&self) -> bool {
        self.theirs.is_in_flight && self.theirs.whole.count > self.ours
    }
}

impl Difference {
    pub fn is_surplus(&self) -> bool {
        self.theirs.count > self.ours
    }

    /// How many the peer lacks, if that is more than a few misses account for.
    pub(super) fn backlog(&self) -> Option<u64> {
        self.ours.checked_sub(self.theirs.count).filter(|&it| it > BACKLOG_FROM && !self.may_be_in_flight)
    }

    pub fn print(&self) -> Print {
        Print { query: self.query, theirs: self.theirs, parity: self.parity.clone(), ours: self.ours }
    }

    pub(super) fn busy(&self) -> Busy {
        Busy { range: self.query.range, theirs: self.theirs, parity: self.parity.clone() }
    }
}

impl Findings {
    pub(super) fn covering(range: SliceRange, (asked_at, answered_at): (Instant, Instant)) -> Self {
        Self { asked_at, answered_at, covered: vec![range], ..Self::default() }
    }

    /// Whether the two hold the same in all that was asked about.
    pub fn is_agreement(&self) -> bool {
        !self.was_refused && self.ranges.is_empty() && self.slices.is_empty() && self.covered == self.confirmed
    }

    pub fn is_live(&self, shown: &Shown) -> bool {
        self.live.is_some_and(|it| it.contains(shown.slice))
    }

    /// How many more the peer holds, summed over the parts where it does.
    pub fn surplus(&self) -> u64 {
        let slices = self.slices.iter().filter(|it| !self.is_live(it)).map(|it| (it.theirs.whole.count, it.ours));
        let counts = slices.chain(self.ranges.iter().map(|it| (it.theirs.count, it.ours)));
        counts.map(|(theirs, ours)| theirs.saturating_sub(ours)).sum()
    }

    /// Adds the answer to one query. Returns false if it was refused, or could not be compared.
    pub fn read(&mut self, pair: &mut Pair<impl Pool>, query: Query, answer: Parts) -> Result<bool, Violation> {
        let is_wide = |count| !query.is_narrow() && count == query.parts().len();
        let mut read = Ok(());
        match answer {
            Parts::Refused => read = Err(Unreadable),
            Parts::Same => self.settle(query.range, (true, true)),
            _ if !pair.holdings.pool.is_settled(query.range) => read = Err(Unreadable),
            Parts::Ranges(whole) if self.is_echo && whole.len() == 1 && pair.peer.features.has(Features::MARKS) => {
                self.is_outline = true;
                self.read_ranges(pair, query, [(query.range, (whole[0], Parity::default()))].into_iter());
            }
            Parts::Slices(slices) if query.is_narrow() && slices.len() as u64 == query.range.width() => {
                read = query.range.slices().zip(slices).try_for_each(|(slice, it)| self.read_slice(pair, slice, it));
            }
            Parts::Ranges(ranges) if is_wide(ranges.len()) => {
                self.read_ranges(pair, query, query.parts().zip(ranges.into_iter().map(|it| (it, Parity::default()))));
            }
            Parts::Busy(ranges) if is_wide(ranges.len()) && query.method == Method::Sum => {
                self.read_ranges(pair, query, query.parts().zip(ranges));
            }
            _ => return Err(UNFITTING),
        }
        self.was_refused |= read.is_err();
        Ok(read.is_ok())
    }

    pub(super) fn settle(&mut self, range: SliceRange, (is_covered, is_confirmed): (bool, bool)) {
        for (ranges, _) in
            [(&mut self.covered, is_covered), (&mut self.confirmed, is_confirmed)].into_iter().filter(|it| it.1)
        {
            let start = ranges.pop_if(|last| last.end == range.start).map_or(range.start, |last| last.start);
            ranges.push(SliceRange { start, ..range });
        }
    }

    fn read_ranges(
        &mut self,
        Pair { holdings, peer, .. }: &mut Pair<impl Pool>,
        whole: Query,
        answers: impl Iterator<Item = (SliceRange, (Fingerprint, Parity))>,
    ) {
        for (range, (theirs, parity)) in answers {
            let query = Query { range, ..whole };
            // Counts cost nothing, and in a catch-up they tell. A sum is kept with its count.
            let count = (query.method != Method::Sum).then(|| holdings.count(range));
            let ours = count.is_none_or(|it| it == theirs.count).then(|| holdings.fingerprint(query, &peer.salt));
            let ours = ours.and_then(Result::ok);
            let is_same = ours == Some(theirs);
            let ours = count.or(ours.map(|it| it.count)).unwrap_or_else(|| holdings.count(range));
            self.settle(range, (is_same || theirs.count == 0, is_same || ours == 0));
            if !is_same {
                let is_in_reach = ours.abs_diff(theirs.count) <= holdings::reach(&parity);
                let may_be_in_flight = query.method == Method::Sum && is_in_reach;
                self.ranges.push(Difference { query, theirs, ours, may_be_in_flight, parity });
            }
        }
    }

    fn read_slice(
        &mut self,
        Pair { now, holdings, link, peer, zones }: &mut Pair<impl Pool>,
        slice: Slice,
        mut theirs: SliceFingerprint,
    ) -> Result<(), Unreadable> {
        let (range, salt, in_flight) = (SliceRange::of_slice(slice), &peer.salt, holdings.arrivals.in_flight(slice));
        let ours = holdings.slice_fingerprint(slice, salt)?;
        if ours.whole == theirs.whole {
            self.settle(range, (true, true));
            return Ok(());
        }
        let (mut is_covered, mut is_sure) = (theirs.whole.count == 0, theirs.whole.count > ours.whole.count);
        if !is_covered && !is_sure && !holdings.is_stuffed(slice) {
            let mut hashes = holdings.hashes(slice, salt)?;
            // The orphans come last.
            hashes.truncate(ours.whole.count as usize);
            is_covered = holdings::is_subset(theirs.whole, &hashes);
            is_sure = !is_covered && hashes.iter().all(|&hash| hash as u16 != theirs.sample);
            holdings.add_work(if is_covered { 0 } else { price::NO_SUBSET });
        }
        let is_confirmed = ours.whole.count == 0 || holdings.is_within(slice, (*link, salt), theirs.whole)?;
        self.settle(range, (is_covered, is_confirmed));
        if !is_covered {
            // A peer flags nothing in its own flood's slices. If those are not the node's, pulls would race the flood there.
            let present = peer.clock_at(*now).map(live_at).filter(|it| it.within(zones.live()).width() == 0);
            theirs.is_in_flight |= present.is_some_and(|it| it.contains(slice));
            self.slices.push(Shown { slice, theirs, ours: ours.whole.count, is_sure, is_owed: false });
        }
        let is_on_its_way = is_covered && ours.whole.count - theirs.whole.count <= in_flight;
        if !is_confirmed && !is_on_its_way && !zones.live().contains(slice) {
            self.offers.push((slice, ours));
        }
        Ok(())
    }
}
