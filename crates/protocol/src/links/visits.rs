//! Brief links to listeners that had shown the node something when their link ended.
//!
//! Often only such a peer can settle its debt, and the dialer does not always go back to it: not to a stand-in that has made
//! way, nor after a restart. So the node calls on each in turn, until it has covered it. It also calls on those whose debtor it may be.
//!
//! Anyone who was once drawn can leave a debt on purpose. So a visit takes no slot and has no vote on the time, there is only
//! one at a time, and it ends whether or not it has been of use.

use std::time::Duration;

use super::{LastDial, Links, Peer, Purpose};
use crate::context::Context;
use crate::{Address, Instant, LinkId};

/// After a visit that settled nothing, and before the first, which leaves the dialer its turn.
const PAUSE: Duration = Duration::from_secs(3);
/// After any outbound peer has misbehaved or been dropped, since it may well have left a debt.
const PAUSE_AFTER_TROUBLE: Duration = Duration::from_secs(120);
/// As long as a heal may take.
const STAY_MAX: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Visits {
    pub dial: LastDial,
    due_at: Instant,
    held_until: Instant,
    debtors_held_until: Instant,
}

impl Visits {
    /// A listener that has only been dropped is still called back, or it and its peers could refuse digests meanwhile.
    pub fn hold_off(&mut self, now: Instant, has_misbehaved: bool) {
        self.debtors_held_until = now + PAUSE_AFTER_TROUBLE;
        if has_misbehaved {
            self.held_until = self.debtors_held_until;
        }
    }
}

impl Peer {
    pub fn is_visit(&self) -> bool {
        self.link.purpose == Purpose::Visit
    }
}

impl Links {
    /// The address that is being dialled for a visit.
    pub fn visiting(&self) -> Option<&Address> {
        self.visits.dial.address.as_ref().filter(|_| self.visits.dial.is_under_way)
    }

    pub fn may_visit_debtors(&self, now: Instant) -> bool {
        now >= self.visits.debtors_held_until
    }

    /// Whether that is a lost peer, which gets its slot back once it answers.
    pub fn is_redialled(&self, address: &Address) -> bool {
        self.dialer.has_lost(address)
    }

    /// The seeds that it has no outbound link with.
    pub fn unlinked_seeds(&self) -> impl Iterator<Item = &Address> {
        self.dialer.book.seeds().filter(|&seed| self.all().all(|(_, link)| link.dialled.as_ref() != Some(seed)))
    }

    /// Dials the next of the `debtors`, if it is time. Returns the visit that is over, if one is.
    pub fn visit(
        &mut self,
        context: &mut Context,
        debtors: &[&Address],
        is_settled: impl Fn(LinkId) -> bool,
        is_debtor: impl Fn(LinkId) -> bool,
    ) -> Option<LinkId> {
        let now = context.now;
        let visit = self.all().find(|(_, link)| link.purpose == Purpose::Visit).map(|(id, link)| (id, link.seniority));
        if let Some((id, began_at)) = visit {
            let is_settled = is_settled(id);
            // A load balancer may have led to another listener.
            let is_still_owed = self.visits.dial.address.as_ref().is_some_and(|address| debtors.contains(&address));
            self.visits.due_at = if is_settled && !is_still_owed { now } else { now + PAUSE };
            return (is_settled || now - began_at > STAY_MAX).then_some(id);
        }
        let wanted = debtors.iter().copied().filter(|address| self.may_visit(context, address, &is_debtor));
        match self.visits.dial.next(wanted).filter(|_| !self.visits.dial.is_under_way) {
            Some(address) if now >= self.visits.due_at.max(self.visits.held_until) => {
                self.visits.due_at = now + PAUSE;
                self.visits.dial.begin(context, address);
            }
            Some(_) => {}
            None => self.visits.due_at = now + PAUSE,
        }
        None
    }

    /// Whether the operator allows that, and nothing else leads there. A load balancer may have led a link elsewhere.
    fn may_visit(&self, context: &Context, address: &Address, is_debtor: impl Fn(LinkId) -> bool) -> bool {
        let is_allowed = context.config.outbound > 0 && (context.config.discovers || self.dialer.book.is_seed(address));
        let there = || self.all().filter(|(_, link)| link.dialled.as_ref() == Some(address)).map(|(id, _)| id);
        let is_seen_to = match there().next() {
            Some(_) => there().any(|id| self.get(id).is_none() || is_debtor(id)),
            None => self.dialer.expects(address),
        };
        is_allowed && !self.bans.has_address(address) && !is_seen_to && !self.pins.contains(address)
    }
}
