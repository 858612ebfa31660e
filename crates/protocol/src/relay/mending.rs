//! Hands a full node's [pulls of what it has lost](crate::pull::mending) to its links, and their answers to the pool.

use tidewire_transaction::Transaction;

use super::Relay;
use crate::context::Violation;
use crate::holdings::Asked;
use crate::pull::Parties;
use crate::wire::Reason;
use crate::{Event, LinkId, Pool};

impl<P: Pool> Relay<P> {
    pub(super) fn pull_lost(&mut self) {
        let (now, is_stopping) = (self.context.now, self.holdings.latecomers.is_some());
        if !self.holdings.is_full() || is_stopping || self.mending.is_waiting(now) {
            return;
        }
        let is_free = |&link: &LinkId| !self.mending.is_next_on(link) && !self.repair.pulls.has_open(link);
        let free = Vec::from_iter(self.links.iter().map(|(link, _)| link).filter(is_free));
        if free.is_empty() || self.context.room_for_checks() == 0 {
            return;
        }
        let parties = &mut Parties { context: &mut self.context, links: &mut self.links, holdings: &mut self.holdings };
        if let Some((turn, lost)) = parties.holdings.take_turn_to_pull_lost(now, free.len()) {
            self.mending.pull(parties, free[turn], &lost);
            self.holdings.take_work();
        }
    }

    /// They count as fetched, since they show nothing of what else that peer would deliver.
    pub(super) fn mend(&mut self, link: LinkId, mut bodies: Vec<Transaction>) -> Result<(), Violation> {
        self.mending.received(link, &mut bodies)?;
        let taken = self.take(link, Reason::Fetched { is_last: false }, &bodies, None);
        self.settle_orphans(link, &bodies, false, Asked::ByClaim);
        self.spread_admissions();
        self.context.count(Event::Repaired, taken?);
        Ok(())
    }
}
