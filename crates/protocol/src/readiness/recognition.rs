//! What peers say of [who they are](super::identity), which decides whose debts they can settle.

use super::Readiness;
use crate::context::Context;
use crate::links::Peer;
use crate::wire::{Folder, Place};
use crate::{Instant, LinkId, Message};

impl Readiness {
    /// Tells a new peer what it can know the node again by. The place goes first, since it can refute the rest.
    pub fn introduce(&self, context: &mut Context, link: LinkId, peer: &Peer) {
        if let Some(place) = context.config.place {
            context.send(link, Message::Place(place.as_told_to(peer.link.dialled.as_ref())));
        }
        if let Some(address) = &peer.link.dialled {
            context.send(link, Message::Pseudonym(self.secret.pseudonym_at(address)));
        }
        // Only peers of the last release go by that. Those that a listener has dialled may have dialled it as well.
        if context.config.listens {
            let uptime_s = (context.now - self.started_at).as_secs();
            let folder = Folder { age_s: self.folder.age_s + uptime_s, ..self.folder };
            context.send(link, Message::Folder(uptime_s, folder));
        }
    }

    /// A peer has said where it runs. Only the first counts that a link brings. It may be one that owes something.
    pub fn peer_place(&mut self, now: Instant, link: LinkId, place: Place) {
        let Some(witness) = self.witnesses.get_mut(&link) else { return };
        let (key, is_outbound) = (witness.identity.key, witness.is_outbound());
        for (_, it) in
            self.witnesses.iter_mut().filter(|(at, it)| **at == link || is_outbound && it.identity.key == key)
        {
            let was_debtor = self.debts.is_debtor(it);
            if is_outbound { &mut it.identity.place_dialled } else { &mut it.identity.place_dialling }
                .get_or_insert(place);
            // Until now it may have passed for covered without being asked.
            if !was_debtor && self.debts.is_debtor(it) && it.is_covered() {
                it.reopen(now, self.end);
            }
        }
    }
}
