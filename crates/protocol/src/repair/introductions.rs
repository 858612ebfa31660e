//! What the node and its peers tell each other, so that [readiness](super::readiness) can know them again.

use std::time::Duration;

use super::Repair;
use crate::context::Context;
use crate::links::{Links, Peer};
use crate::wire::{Folder, Place, Pseudonym};
use crate::{Instant, LinkId, Message};

impl Repair {
    /// A peer has said what it calls itself.
    pub fn named(&mut self, now: Instant, links: &Links, link: LinkId, pseudonym: Pseudonym) {
        self.readiness.named(now, link, pseudonym, links.get(link).and_then(|peer| peer.link.ip));
    }

    /// A peer has said where it runs.
    pub fn peer_place(&mut self, now: Instant, link: LinkId, place: Place) {
        self.readiness.peer_place(now, link, place);
    }

    /// It must go before all else by which a peer may know the node again, since it can refute that.
    pub(super) fn tell_place(&self, context: &mut Context, link: LinkId, peer: &Peer) {
        if let Some(place) = context.config.place {
            context.send(link, Message::Place(place.as_told_to(peer.link.dialled.as_ref())));
        }
    }

    /// Tells a listener that the node has dialled what it calls itself there.
    pub(super) fn tell_pseudonym(&self, context: &mut Context, link: LinkId, peer: &Peer) {
        if let Some(address) = &peer.link.dialled {
            context.send(link, Message::Pseudonym(self.secret.pseudonym_at(address)));
        }
    }

    /// A listener has said for how long it has been running, and which folder it has.
    pub fn peer_folder(&mut self, now: Instant, link: LinkId, uptime: Duration, folder: Folder) {
        self.readiness.peer_folder(now, link, uptime, folder);
    }

    /// A listener tells those that it has dialled too, since they may have dialled it as well.
    pub(super) fn tell_folder(&self, context: &mut Context, link: LinkId) {
        if context.config.listens {
            let uptime_s = self.readiness.uptime(context.now).as_secs();
            let folder = Folder { age_s: self.folder.age_s + uptime_s, ..self.folder };
            context.send(link, Message::Folder(uptime_s, folder));
        }
    }
}
