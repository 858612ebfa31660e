//! Whether a full peer stands between the node and anybody.
//!
//! A full node doubts until it has room, since its other peers may hold what cannot pass it. So it names those peers, its
//! *sources*. A node that hears from all of them itself *bypasses* it: it takes their word in place of that doubt, and
//! still has to cover what the full one holds.

use std::collections::VecDeque;

use super::Readiness;
use super::absence::TIMEOUT;
use super::debts::RETURN_TIME;
use super::identity::Identity;
use super::witness::Witness;
use crate::wire::{SOURCES_MAX, Source};
use crate::{Instant, LinkId, Salt};

#[derive(Default)]
pub(super) struct Bypass {
    /// The sources that the peer has named, and those that it has been told of.
    named: Option<Vec<Source>>,
    pub told: Option<Vec<Source>>,
    /// The node's own links to the former, if it has one to each.
    pub links: Option<Vec<LinkId>>,
}

/// The peers that have left lately, oldest first, and until when each is still a source. It may only be restarting.
#[derive(Default)]
pub(super) struct Departed(VecDeque<(Identity, Instant)>);

impl Departed {
    pub fn add(&mut self, now: Instant, peer: &Identity) {
        self.0.retain(|(other, until)| now < *until && !other.may_be(peer));
        // Those that are left are still too many to name.
        if self.0.len() > SOURCES_MAX + 1 {
            self.0.pop_front();
        }
        self.0.push_back((peer.clone(), now + TIMEOUT));
    }
}

impl Readiness {
    /// A peer has named its sources, or taken that back.
    pub fn peer_sources(&mut self, link: LinkId, sources: Option<Vec<Source>>) {
        let Some(Witness { bypass, .. }) = self.witnesses.get_mut(&link) else { return };
        (bypass.named, bypass.links) = (sources, None);
    }

    pub(super) fn find_bypasses(&mut self, now: Instant) {
        let links_to = |named: &[Source], salt: &Salt| {
            // A peer that has shown more than has come from it is no way round.
            let is_live = |peer: &Witness| !peer.is_silent && !peer.record.is_overdue(now);
            let link_to = |&name: &Source| {
                let mut twins = self.witnesses.iter().filter(|(_, it)| Source::of(it.identity.key, salt) == name);
                twins.find(|(_, it)| is_live(it)).map(|(&link, _)| link)
            };
            named.iter().map(link_to).collect::<Option<_>>()
        };
        let found: Vec<_> = self.witnesses.values().map(|it| links_to(it.bypass.named.as_ref()?, &it.salt)).collect();
        self.witnesses.values_mut().zip(found).for_each(|(witness, links)| witness.bypass.links = links);
    }

    /// Whether no outbound peer vouches, and this is one that is bypassed, or a source of such.
    pub fn is_part_of_bypass(&self, link: LinkId) -> bool {
        let mut outbound = self.witnesses.iter().filter(|(_, it)| it.is_outbound());
        outbound.any(|(&full, it)| it.bypass.links.as_ref().is_some_and(|links| full == link || links.contains(&link)))
            && !self.is_vouched()
    }

    /// Those that have left lately, and are not back.
    pub(super) fn departed(&self, now: Instant) -> impl Iterator<Item = &Identity> {
        let lately = self.departed.0.iter().filter(move |(_, until)| now < *until).map(|(peer, _)| peer);
        lately.filter(|peer| !self.witnesses.values().any(|it| it.identity.may_be(peer)))
    }

    /// All others that a full node may lack something of, those that have gone included, unless it cannot name them all.
    pub(super) fn sources(&self, now: Instant, receiver: &Witness) -> Option<Vec<Source>> {
        // There may be two links to each.
        let has_too_many = self.witnesses.len() > 2 * (SOURCES_MAX + 1);
        let awaits_links = self.awaits_dials || now - self.started_at < RETURN_TIME;
        if !(self.is_full || self.was_full) || awaits_links || has_too_many {
            return None;
        }
        let linked = || self.witnesses.values().map(|witness| &witness.identity);
        let debtors = self.debts.debtors(now)?.filter(|peer| !linked().any(|it| it.is(peer)));
        let mut keys: Vec<_> = linked().chain(debtors).chain(self.departed(now)).map(|peer| peer.key).collect();
        keys.retain(|&key| key != receiver.identity.key);
        keys.sort_unstable();
        keys.dedup();
        (keys.len() <= SOURCES_MAX).then(|| keys.into_iter().map(|key| Source::of(key, &receiver.salt)).collect())
    }
}
