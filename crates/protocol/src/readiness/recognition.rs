//! What peers say and show of [who they are](super::identity), which decides whose debts they can settle.

use std::net::IpAddr;
use std::time::Duration;

use super::Readiness;
use super::identity::{Identity, Moment};
use crate::context::Context;
use crate::links::Peer;
use crate::wire::{Folder, Place, Pseudonym};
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
        // Those that a listener has dialled may have dialled it as well.
        if context.config.listens {
            let uptime_s = (context.now - self.started_at).as_secs();
            let folder = Folder { age_s: self.folder.age_s + uptime_s, ..self.folder };
            context.send(link, Message::Folder(uptime_s, folder));
        }
    }

    /// A peer has said what it calls itself. It may be one that owes something.
    pub fn named(&mut self, now: Instant, link: LinkId, pseudonym: Pseudonym, ip: Option<IpAddr>) {
        let Some(witness) = self.witnesses.get_mut(&link) else { return };
        if witness.identity.name(pseudonym, ip) && self.debts.is_debtor(witness) && witness.is_covered() {
            witness.reopen(now, self.end);
        }
    }

    /// A peer has said where it runs. Only the first counts that a link brings. It may be one that owes something.
    pub fn peer_place(&mut self, now: Instant, link: LinkId, place: Place) {
        let Some(witness) = self.witnesses.get_mut(&link) else { return };
        if witness.is_outbound() {
            let key = witness.identity.key;
            let twins = self.witnesses.values_mut().filter(|it| it.identity.key == key);
            twins.for_each(|it| _ = it.identity.place_dialled.get_or_insert(place));
        } else if witness.identity.place_dialling.is_none() {
            witness.identity.place_dialling = Some(place);
            if self.debts.is_debtor(witness) && witness.is_covered() {
                witness.reopen(now, self.end);
            }
        }
    }

    /// A listener has said for how long it has been running, and which folder it has. That may show that it is not one
    /// that owes something, and so that its address leads to several.
    pub fn peer_folder(&mut self, now: Instant, link: LinkId, uptime: Duration, folder: Folder) {
        let moment = self.moment(now);
        let Some(witness) = self.witnesses.get_mut(&link) else { return };
        witness.identity.note_uptime(uptime);
        if !witness.identity.note_folder(moment, folder) {
            return;
        }
        let newcomer = witness.identity.clone();
        let linked = self.witnesses.values_mut().map(|witness| &mut witness.identity);
        let owing = self.debts.iter_mut().chain(&mut self.recalled).map(|debt| &mut debt.debtor);
        newcomer.note_if_shared(linked.chain(owing));
    }

    /// A peer has answered a question that was sent then. That may show that another with its pseudonym is a clone.
    pub fn was_alive(&mut self, now: Instant, link: LinkId, asked_at: Instant) {
        let moment = self.moment(now).back_to(asked_at);
        let Some(witness) = self.witnesses.get_mut(&link) else { return };
        witness.identity.note_alive(moment);
        let peer = &self.witnesses[&link].identity;
        if let Some(shared) =
            peer.pseudonym.filter(|_| self.witnesses.values().any(|it| peer.is_clone_of(&it.identity)))
        {
            let linked = self.witnesses.values_mut().map(|witness| &mut witness.identity);
            let owing = self.debts.iter_mut().chain(&mut self.recalled).map(|debt| &mut debt.debtor);
            linked.chain(owing).filter(|it| it.pseudonym == Some(shared)).for_each(Identity::note_clone);
        }
    }

    pub(super) fn moment(&self, now: Instant) -> Moment {
        Moment { instant: now, slice: self.present }
    }
}
