//! Doing without a peer that [rests](crate::links), once the node has been found to hold all that it does.

use super::Readiness;
use crate::absence::Account;
use crate::wire::Claim;
use crate::{Instant, LinkId, SliceRange};

impl Readiness {
    /// That is so by a statement that came at this time. A dialler is a stranger from now on. Returns whether it is a listener that has
    /// shown nothing since, and then its link has to end.
    pub fn release(&mut self, link: LinkId, came_at: Instant) -> bool {
        // Nothing says when it was made, so it ends no doubt of the node's own.
        self.covered(link, Instant::default(), came_at, vec![SliceRange::ALL]);
        self.with(link, |it| it.is_excused = !it.is_outbound);
        let may_end = !self.is_excused(link) && self.tracker.account(link).is_some_and(Account::is_met);
        if may_end {
            // Its claim and its slow answers stand for what it has not shown, and the statement has shown all.
            self.tracker.with(link, |it| it.claimed(Claim::default(), SliceRange::ALL));
            self.with(link, |it| it.has_handed_over = true);
        }
        may_end
    }

    /// A peer has said whether it rests. Either way it may hold more than it did.
    pub fn end_excuse(&mut self, now: Instant, link: LinkId) {
        self.with(link, |it| it.is_excused = false);
        self.rank_peers(now);
    }

    pub fn has_gaps(&self) -> bool {
        self.tracker.gaps.hull().is_some()
    }

    pub fn is_excused(&self, link: LinkId) -> bool {
        self.witnesses.get(&link).is_some_and(|it| it.is_excused)
    }
}
