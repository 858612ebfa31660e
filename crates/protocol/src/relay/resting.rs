//! The [rest](crate::links) of a node that is slow among prompt ones, at both ends.

use super::Relay;
use crate::check::{query_around, state_all};
use crate::context::pace::{Conditions, Pace};
use crate::flood::Sender;
use crate::links::Symptoms;
use crate::repair::Parties;
use crate::wire::Check;
use crate::{CloseReason, LinkId, Message, Pool};
use tidewire_transaction::Slice;

impl<P: Pool> Relay<P> {
    pub(super) fn review_rests(&mut self, conditions: Conditions) {
        let (now, mark, readiness) = (self.context.now, &self.repair.mark, &self.repair.readiness);
        let replay = &self.repair.replay;
        let symptoms = Symptoms {
            is_short_of_time: conditions.is_short_of_time,
            is_starved: mark.mark().is_firm && !readiness.is_starting(now),
            is_flood_late: mark.mark().lag > 0 || conditions.pace == Pace::Behind,
            must_be_heard: self.links.ways.is_in_doubt || self.holdings.pool.has_lost_any() || self.holdings.is_full(),
            is_healing: replay.is_on() || replay.pressure.is_under_way(now) || self.followers.count(now) > 0,
            has_doubt: readiness.has_gaps() || self.holdings.named.overdue_count > 0,
            has_caught_up: readiness.unverified_before().is_none(),
        };
        if let Some(late_for) = self.links.review_rest(now, symptoms) {
            self.begin_rest(late_for.as_millis() as u64 / Slice::MS);
        }
        self.release_one();
    }

    /// Does without a peer that rests, if it is its turn and its statement allows that.
    pub(super) fn release_one(&mut self) {
        let parties = &mut Parties { context: &mut self.context, links: &mut self.links, holdings: &mut self.holdings };
        let release = self.repair.with_checks(parties, |checks, node| checks.releases.tick(node));
        if let Some((link, came_at)) = release
            && self.repair.readiness.release(link, came_at)
        {
            self.name_orphans(link);
            self.close(link, Some(CloseReason::Resting));
        }
    }

    /// The node has been late for so many slices. One statement serves for all its peers.
    fn begin_rest(&mut self, late_for: u64) {
        self.links.tell_rest(&mut self.context);
        self.flush();
        let sender = &mut Sender { context: &mut self.context, links: &self.links, uploads: &mut self.uploads };
        self.links.heirs().into_iter().for_each(|link| self.flood.push_unconfirmed(sender, link));
        let query = query_around(&mut self.holdings, self.repair.zones.live(), late_for, self.context.new_salt());
        if let Some(statement) = state_all(&mut self.holdings, query) {
            let message = Message::Check(Box::new(Check::Statement(statement)));
            self.links.that_know_rests().for_each(|link| self.context.send(link, message.clone()));
        }
        self.holdings.take_work();
    }

    pub(super) fn receive_resting(&mut self, link: LinkId, is_resting: bool) {
        let (now, Some(peer)) = (self.context.now, self.links.get_mut(link)) else { return };
        peer.is_resting = is_resting;
        self.repair.readiness.end_excuse(now, link);
        self.repair.checks.releases.begin(link);
        self.flood.credit.allow_overdraft(link);
    }
}
