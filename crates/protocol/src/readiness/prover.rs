//! When the node [searches](crate::holdings::Search) what it holds for just what a peer that has gone did.
//!
//! Each search may match by chance, and nobody pays for it. So a range gets a few rounds, and only once the node has been filled.
//! Nearly all that is found is found by the first search, so the others are brief.

use std::sync::Arc;
use std::time::Duration;

use crate::holdings::{Holdings, Known, Listing, Order, Pulled, Search};
use crate::wire::{Fingerprint, Query};
use crate::{Instant, Pool, Salt};

/// The [work](crate::context::work) that a tick may spend on proving what peers that have gone had held.
const WORK_MAX: u64 = 2_000_000;
/// Between the rounds, in each of which every order is tried. What the node lacks may still come from a peer that links later.
const PAUSES: [Duration; 2] = [Duration::from_secs(15), Duration::from_secs(120)];

#[derive(Default)]
pub(super) struct Prover {
    /// Since the node last had nothing to prove.
    pub pulled: Pulled,
    /// What the import that is under way has listed of the debts' stamps.
    pub listing: Listing,
    /// One at a time, for the sake of memory.
    search: Option<Search>,
    is_put_off: bool,
}

impl super::Readiness {
    /// Amid a heal a search would take the backlog's time, and use up a round on a range that is not complete yet.
    pub fn put_off_searches(&mut self, is_healing: bool) {
        self.prover.is_put_off = is_healing;
    }
}

/// The searches that have failed for one range in this run.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Attempts {
    count: usize,
    due_at: Instant,
    /// An import has ended, and its order has yet to be tried.
    pub has_import: bool,
}

/// What one tick may spend on proofs.
pub(super) struct Turn<'a> {
    prover: &'a mut Prover,
    pub now: Instant,
    pub may_search: bool,
    pub budget: u64,
}

impl Prover {
    pub fn abandon_search(&mut self) {
        self.search = None;
    }

    pub fn turn(&mut self, now: Instant, is_filled: bool) -> Turn<'_> {
        Turn { may_search: is_filled && !self.is_put_off, prover: self, now, budget: WORK_MAX }
    }
}

impl Turn<'_> {
    /// The next searches are for a peer of which this is known.
    pub fn go_by(&mut self, known: Option<Arc<Known>>) {
        self.prover.pulled.known = known;
    }

    /// Whether a fingerprint has now been proven to be of a subset. A search goes on only if this is asked again at the next tick.
    pub fn proves(
        &mut self,
        holdings: &mut Holdings<impl Pool>,
        (query, salt, theirs): (Query, Salt, Fingerprint),
        attempts: &mut Attempts,
    ) -> bool {
        let Self { prover, now, may_search, budget } = self;
        while *may_search && *budget > 0 && attempts.is_due(*now) && holdings.count(query.range) > theirs.count {
            let order =
                if attempts.has_import { Order::Imported } else { Order::ALL[attempts.count % Order::ALL.len()] };
            let search = prover.search.take().filter(|search| search.is_for(query, salt, theirs, order));
            let mut search = search.unwrap_or_else(|| {
                let search = Search::new(query, salt, theirs, order);
                if attempts.count == 0 { search } else { search.brief() }
            });
            match search.advance(holdings, &prover.pulled, budget) {
                Some(true) => return true,
                Some(false) => attempts.fail(*now),
                None => prover.search = Some(search),
            }
        }
        false
    }
}

impl Attempts {
    fn is_due(&self, now: Instant) -> bool {
        self.has_import || self.count / Order::ALL.len() <= PAUSES.len() && now >= self.due_at
    }

    fn fail(&mut self, now: Instant) {
        if std::mem::take(&mut self.has_import) {
            return;
        }
        let round = self.count / Order::ALL.len();
        self.count += 1;
        if self.count.is_multiple_of(Order::ALL.len()) {
            self.due_at = now + PAUSES.get(round).copied().unwrap_or_default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SliceRange;
    use crate::testing::*;
    use crate::wire::Method;

    #[test]
    fn a_range_is_searched_in_three_rounds_and_only_once_the_node_has_been_filled() {
        let (mut holdings, slice) = (Bench::new(0).holdings, slice_before(1));
        transactions(slice, 3).iter().for_each(|it| _ = holdings.admit(it, START_MS));
        let query = Query { range: SliceRange::of_slice(slice), method: Method::Sum };
        let (claim, mut prover) = ((query, Salt([1, 2]), Fingerprint { count: 2, hash: 0 }), Prover::default());
        let mut attempts = Attempts::default();
        let has_searched = |&second: &u64| {
            let mut turn = prover.turn(at(1000 * second), second >= 10);
            assert!(!turn.proves(&mut holdings, claim, &mut attempts));
            turn.budget < WORK_MAX
        };
        assert_eq!(Vec::from_iter((0..1000).filter(has_searched)), [10, 25, 145]);
    }

    #[test]
    fn no_round_is_used_up_amid_a_heal() {
        let (mut holdings, slice) = (Bench::new(0).holdings, slice_before(1));
        transactions(slice, 3).iter().for_each(|it| _ = holdings.admit(it, START_MS));
        let query = Query { range: SliceRange::of_slice(slice), method: Method::Sum };
        let (claim, mut prover) = ((query, Salt([1, 2]), Fingerprint { count: 2, hash: 0 }), Prover::default());
        let mut attempts = Attempts::default();
        let has_searched = |&second: &u64| {
            prover.is_put_off = second < 30;
            let mut turn = prover.turn(at(1000 * second), true);
            assert!(!turn.proves(&mut holdings, claim, &mut attempts));
            turn.budget < WORK_MAX
        };
        assert_eq!(Vec::from_iter((0..1000).filter(has_searched)), [30, 45, 165]);
    }
}
