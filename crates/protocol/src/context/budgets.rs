//! The repair's budgets of processor time. Each job has its own, so that none can starve another.

use super::work::Work;
use crate::measure::Rate;
use crate::{Instant, LinkId};

/// A pass may come a round after what made the peer differ.
const LATE_MEMORY_MS: u64 = 8000;

pub(crate) struct Budgets {
    /// For probes, and for the pulls of peers.
    pub answering: Work,
    /// For the node's own pulls.
    pub pulling: Work,
    /// For splits, whichever end asks.
    pub splits: Work,
    /// For the slices that have changed, and that a peer has the node hash again.
    pub rehashing: Work,
    /// The admissions whose stamps are not of the present. Each may call for splits.
    pub late: Rate<LATE_MEMORY_MS>,
}

impl Budgets {
    pub fn new(now: Instant) -> Self {
        let [answering, pulling, splits] = [now; 3].map(Work::new);
        Self { answering, pulling, splits, rehashing: Work::for_rehashing(now), late: Rate::default() }
    }

    pub fn link_up(&mut self, link: LinkId, now: Instant) {
        self.rehashing.link_up(link, now);
        self.earned().for_each(|work| work.link_up(link, now));
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.rehashing.link_down(link);
        self.earned().for_each(|work| work.link_down(link));
    }

    /// The node admits so many a second.
    pub fn tick(&mut self, now: Instant, rate: f64) {
        self.earned().for_each(|work| work.scale_to(rate));
        self.splits.allow_for(self.late.per_second(now));
    }

    /// So many first copies have been pulled from a peer.
    pub fn gained(&mut self, link: LinkId, count: usize) {
        self.earned().for_each(|work| work.refund(link, count));
    }

    /// It has pulled so many.
    pub fn served(&mut self, link: LinkId, count: usize) {
        self.answering.refund(link, count);
        self.splits.refund(link, count);
    }

    /// Those that grow with the traffic.
    fn earned(&mut self) -> impl Iterator<Item = &mut Work> {
        [&mut self.answering, &mut self.pulling, &mut self.splits].into_iter()
    }
}
