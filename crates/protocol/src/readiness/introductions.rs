//! What a linked peer says of its [identity](crate::Identity).

use tidewire_transaction::Slice;

use super::Readiness;
use crate::denial::meets;
use crate::links::Links;
use crate::wire::{Folder, Place, Pseudonym};
use crate::{Identity, Instant, LinkId, Run, SliceRange};

/// The present is that of the last tick, and so up to so many slices old.
const PRESENT_LAG_MAX: u64 = 3;

/// What shows whether a peer can make up for a loss.
#[derive(Debug, Clone, Copy)]
pub struct LinkedPeer {
    /// Its link.
    pub link: LinkId,
    /// The name of its folder, if it listens.
    pub folder: Option<u64>,
    /// What it calls itself, if it has dialled.
    pub pseudonym: Option<Pseudonym>,
    /// It has said that it takes nothing more.
    pub is_full: bool,
    /// The node is stopping, and has seen it hold all of the pool.
    pub is_successor: bool,
    /// The node has all that it held after the last start or damage, and it doubts none of the stamps that were asked about.
    pub is_covered: bool,
}

impl Readiness {
    pub fn linked_peers(
        &self,
        links: &Links,
        stamps: SliceRange,
        is_successor: impl Fn(LinkId) -> bool,
    ) -> Vec<LinkedPeer> {
        let peers = self.witnesses.iter().map(|(&link, it)| LinkedPeer {
            link,
            folder: it.identity.run.map(|run| run.folder),
            pseudonym: it.identity.pseudonym,
            is_full: links.get(link).is_some_and(|peer| peer.is_full()),
            is_successor: is_successor(link),
            is_covered: it.cover.is_as_of(self.returned.0.max(it.word.readable_from))
                && !(self.refuted_lag.is_some() || it.is_outvoted || meets(it.word.unread(), stamps)),
        });
        peers.collect()
    }

    /// A listener has said for how long it has been running, and from which folder. Only the first counts that a link brings.
    pub(super) fn peer_run(&mut self, link: LinkId, uptime_s: u64, folder: Folder) {
        let began_by =
            Slice((self.present.0 + PRESENT_LAG_MAX).saturating_sub(uptime_s.saturating_mul(1000) / Slice::MS));
        self.with(link, |it| {
            _ = it.identity.run.get_or_insert(Run { folder: folder.name, began_by, lasted_to: Slice(0) })
        });
    }

    /// A peer has answered a question that was sent then. How long ago that was is not known if the node has paused since.
    pub(super) fn peer_ran(&mut self, now: Instant, link: LinkId, asked_at: Instant) {
        let asked_in = Slice(self.present.0.saturating_sub(((now - asked_at).as_millis() as u64).div_ceil(Slice::MS)));
        if asked_at > self.returned.0
            && let Some(it) = self.witnesses.get_mut(&link).filter(|it| Some(asked_at) > it.paused_at)
        {
            it.identity.run.iter_mut().for_each(|run| run.lasted_to = asked_in);
        }
    }

    /// A peer has said where it runs. Only the first counts that a link brings.
    pub(super) fn peer_place(&mut self, link: LinkId, place: Place) {
        let Some((key, is_outbound)) = self.witnesses.get(&link).map(|it| (it.identity.key, it.is_outbound)) else {
            return;
        };
        for (_, it) in
            self.witnesses.iter_mut().filter(|(at, it)| **at == link || is_outbound && it.identity.key == key)
        {
            let Identity { place_dialled, place_dialling, .. } = &mut it.identity;
            if is_outbound { place_dialled } else { place_dialling }.get_or_insert(place);
        }
    }
}
