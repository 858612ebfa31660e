//! The gaps that departed peers have left.
//!
//! **Invariant:** the list is bounded, and no number of departures takes a stamp out of it. If there are too many gaps, they are
//! merged, which only makes them harder to end.

use tidewire_transaction::{Slice, TransactionId};

use super::needs::Admitted;
use super::open_gap::OpenGap;
use crate::{Instant, SliceRange};

/// Three for each of a listener's 152 links by default, and some to spare. Most take under 4 kB, and one with a whole message of
/// samples takes 250 kB.
pub(super) const GAPS_MAX: usize = 512;

pub(super) struct Gaps<P> {
    /// Oldest first.
    open: Vec<OpenGap<P>>,
    added_at: Instant,
}

impl<P: PartialEq> Gaps<P> {
    pub fn new(now: Instant) -> Self {
        Self { open: Vec::new(), added_at: now }
    }

    pub fn add(&mut self, now: Instant, gap: OpenGap<P>) {
        if gap.ranges().next().is_none() {
            return;
        }
        self.open.push(gap);
        self.added_at = now;
        if self.open.len() > GAPS_MAX {
            let (one, other) = self.cheapest_pair();
            let (other, first) = (self.open.remove(other), self.open.remove(one));
            self.open.insert(one, first.merged(now, other));
        }
    }

    /// Two waits stay a wait, and two gaps of one peer still end by its return. Failing those, the oldest two lose their peers.
    fn cheapest_pair(&self) -> (usize, usize) {
        let find = |is_meant: &dyn Fn(&OpenGap<P>) -> bool| {
            let mut meant = self.open.iter().enumerate().filter(|(_, it)| is_meant(it)).map(|(at, _)| at);
            meant.next().zip(meant.next())
        };
        let of_one_peer = || {
            let mut peers = self.open.iter().filter_map(OpenGap::peer);
            peers.find_map(|peer| find(&|it| !it.is_wait() && it.peer() == Some(peer)))
        };
        find(&OpenGap::is_wait).or_else(of_one_peer).or_else(|| find(&|it| !it.is_wait())).unwrap_or((0, 1))
    }

    /// A peer has been found to hold nothing more in a range, by a question that was sent then.
    pub fn covered(&mut self, is_it: impl Fn(&P) -> bool, asked_at: Instant, ranges: &[SliceRange]) {
        for gap in self.open.iter_mut().filter(|it| it.peer().is_some_and(&is_it)) {
            ranges.iter().for_each(|&range| gap.covered(asked_at, range));
        }
    }

    pub fn bound_at(&mut self, now: Instant, end: Slice) {
        self.open.iter_mut().for_each(|it| it.bound_at(now, end));
    }

    /// Takes the next IDs of an import, or none once the pool holds them all.
    pub fn imported(&mut self, ids: &[TransactionId]) {
        self.open.retain_mut(|it| !it.is_imported(ids));
    }

    /// `alive` ends at the present.
    pub fn tick(&mut self, pool: &mut impl Admitted, alive: SliceRange) {
        self.open.retain_mut(|it| !it.review(pool, alive));
    }

    pub fn as_slice(&self) -> &[OpenGap<P>] {
        &self.open
    }

    pub fn added_at(&self) -> Instant {
        self.added_at
    }

    pub fn check_invariants(&self) {
        assert!(self.open.len() <= GAPS_MAX);
    }
}
