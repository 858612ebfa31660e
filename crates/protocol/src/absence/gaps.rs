//! The gaps that departed peers have left.
//!
//! **Invariant:** the list is bounded, and no number of departures takes a stamp out of it. If there are too many gaps, they are
//! merged, which only makes them harder to end.

use tidewire_transaction::{Slice, TransactionId};

use super::needs::{Admitted, LookUps};
use super::open_gap::OpenGap;
use super::{GapEnd, Identity, SavedGap};
use crate::types::range::{hull, join, touches};
use crate::{Instant, SliceRange};

/// Three for each of a listener's 152 links by default, and some to spare. Most take under 4 kB, and one with a whole message of
/// samples takes 130 kB.
pub(super) const GAPS_MAX: usize = 512;

#[derive(Default)]
pub(crate) struct Gaps {
    /// Oldest first.
    open: Vec<OpenGap>,
    /// When one was last added.
    pub added_at: Instant,
    /// Where the living stamps began at the last tick.
    alive_from: Slice,
    /// The stamps of all of them, in order.
    stamps: Vec<SliceRange>,
    /// The same of those whose peers are not back.
    out_of_reach: Vec<SliceRange>,
}

impl Gaps {
    pub fn add(&mut self, now: Instant, gaps: impl IntoIterator<Item = SavedGap>) {
        for gap in gaps.into_iter().filter(|it| it.hull().is_some()) {
            // Each run and each link may leave the same.
            self.open.retain(|it| **it != SavedGap { since: it.since, ..gap.clone() });
            self.open.push(OpenGap::new(now, gap));
            self.added_at = now;
            if self.open.len() > GAPS_MAX {
                let (one, other) = self.cheapest_pair();
                let (other, first) = (self.open.remove(other), self.open.remove(one));
                self.open.insert(one, first.merged(now, &other));
            }
        }
        self.index();
    }

    /// Two waits stay a wait, and two gaps of one peer still end by its return. Failing those, the oldest two lose their peers.
    fn cheapest_pair(&self) -> (usize, usize) {
        let find = |is_meant: &dyn Fn(&OpenGap) -> bool| {
            let mut meant = self.open.iter().enumerate().filter(|(_, it)| is_meant(it)).map(|(at, _)| at);
            meant.next().zip(meant.next())
        };
        let of_one_peer = || {
            let mut peers = self.open.iter().filter_map(|it| it.peer.as_ref());
            peers.find_map(|peer| find(&|it| !it.is_wait() && it.peer.as_ref() == Some(peer)))
        };
        find(&|it| it.is_wait()).or_else(of_one_peer).or_else(|| find(&|it| !it.is_wait())).unwrap_or((0, 1))
    }

    fn index(&mut self) {
        self.open.retain(|it| !it.stamps.is_empty());
        self.stamps = self.iter().flat_map(|it| &it.stamps).copied().collect();
        self.out_of_reach = self.iter().filter(|it| !it.is_back).flat_map(|it| &it.stamps).copied().collect();
        [&mut self.stamps, &mut self.out_of_reach].into_iter().for_each(join);
    }

    // What ends them.

    /// A peer has been found to hold nothing more in these ranges, which are in order, by a question that was sent then.
    ///
    /// If it is proven to be the peer of one gap, it is that of all others with the same key: each of its links had told only part.
    pub fn covered(&mut self, peer: &Identity, asked_at: Instant, ranges: &[SliceRange]) {
        let proven = self.iter().filter_map(|it| it.peer.as_ref()).filter(|it| peer.is(it));
        let keys @ [_, ..] = &Vec::from_iter(proven.map(|it| (it.key, it.way)))[..] else { return };
        let is_it = |other: &Identity| keys.contains(&(other.key, other.way)) && !peer.is_namesake_of(other);
        self.open
            .iter_mut()
            .filter(|it| it.peer.as_ref().is_some_and(is_it))
            .for_each(|it| it.covered(asked_at, ranges));
        self.index();
    }

    /// This peer holds nothing more than the node. If it resembles one that has left, it may be that, and have lost what it showed.
    pub fn stop_awaiting(&mut self, peer: &Identity) {
        let is_like = |it: &&mut OpenGap| it.peer.as_ref().is_some_and(|other| peer.resembles(other));
        self.open.iter_mut().filter(is_like).for_each(OpenGap::stop_awaiting);
    }

    /// The node has caught up, so its clock is right, and no departed peer can have held a stamp from this slice on.
    pub fn bound_at(&mut self, end: Slice) {
        self.open.iter_mut().for_each(|it| it.bound_at(end));
        self.index();
    }

    /// See [`Relay::note_import`](crate::Relay::note_import).
    pub fn imported(&mut self, runs: &[crate::wire::Source], ids: &[TransactionId]) -> Vec<TransactionId> {
        self.remove(|gap| gap.last_of(runs).is_some_and(|last| ids.contains(&last)));
        self.iter().filter_map(|gap| gap.last_of(runs)).collect()
    }

    /// No wait lasts beyond the `latest` slice. Diallers may have `had_their_time`.
    pub fn limit_waits(&mut self, latest: Slice, had_their_time: bool) {
        self.open.iter_mut().for_each(|it| it.wait_no_longer_than(latest));
        self.open.retain(|it| !had_their_time || it.end != GapEnd::TimeToDial);
    }

    pub fn remove(&mut self, is_meant: impl Fn(&SavedGap) -> bool) {
        self.open.retain(|it| !is_meant(it));
        self.index();
    }

    /// `alive` ends at the present.
    pub(super) fn tick(&mut self, pool: &mut LookUps<impl Admitted>, alive: SliceRange) {
        self.alive_from = alive.start;
        self.open.retain_mut(|it| !it.review(pool, alive));
        self.index();
    }

    /// Notes whose peers are back.
    pub fn find_returned(&mut self, mut is_back: impl FnMut(&Identity) -> bool) {
        self.open.iter_mut().for_each(|it| it.is_back = it.peer.as_ref().is_some_and(&mut is_back));
        self.index();
    }

    // What follows from them.

    /// Oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &OpenGap> {
        self.open.iter()
    }

    /// Those that a catch-up waits for.
    pub fn awaited(&self) -> impl Iterator<Item = &OpenGap> {
        self.iter().filter(|it| it.is_awaited)
    }

    /// Those that this peer has left.
    pub fn of(&self, peer: &Identity) -> impl Iterator<Item = &OpenGap> {
        self.iter().filter(|it| it.peer.as_ref().is_some_and(|other| peer.is(other)))
    }

    /// Whether this peer has left one, or resembles one that has. It is then the likeliest to hold what is lacking.
    pub fn may_be_of(&self, peer: &Identity) -> bool {
        self.iter().filter_map(|it| it.peer.as_ref()).any(|other| peer.is(other) || peer.resembles(other))
    }

    pub fn touch(&self, stamps: SliceRange) -> bool {
        touches(&self.stamps, stamps)
    }

    /// Whether one does whose peer cannot be asked.
    pub fn are_out_of_reach(&self, stamps: SliceRange) -> bool {
        touches(&self.out_of_reach, stamps)
    }

    /// In order.
    pub fn stamps(&self) -> &[SliceRange] {
        &self.stamps
    }

    /// Their stamps, and those between.
    pub fn hull(&self) -> Option<SliceRange> {
        hull(self.stamps.first().into_iter().chain(self.stamps.last()).copied())
    }

    /// A gap's hull as peers are told it. They see for themselves what expires, and would otherwise be told at every tick.
    pub fn told_hull(&self, gap: &OpenGap) -> Option<SliceRange> {
        gap.hull().map(|it| if it.start <= self.alive_from { SliceRange { start: Slice(0), ..it } } else { it })
    }

    pub(super) fn check_invariants(&self) {
        assert!(self.open.len() <= GAPS_MAX);
        self.iter().for_each(OpenGap::check_invariants);
        assert!(self.iter().flat_map(|it| &it.stamps).all(|&range| self.touch(range)));
    }
}
