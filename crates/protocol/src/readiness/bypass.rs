//! Whether a full peer stands between the node and anybody.
//!
//! A full node doubts until it has room, since its other peers may hold what cannot pass it. So it names those peers, its
//! *sources*. A node that hears from all of them itself *bypasses* it: it takes their word in place of that doubt, and
//! still has to cover what the full one holds.
//!
//! A node whose clock is a lifetime behind can take nothing new either, and does the same.

use super::witness::Witness;
use super::word::UNFED_MAX;
use super::{RETURN_TIME, Readiness};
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

impl Bypass {
    /// The peer has named its sources, or taken that back.
    pub fn name(&mut self, sources: Option<Vec<Source>>) {
        (self.named, self.links) = (sources, None);
    }
}

impl Readiness {
    pub(super) fn find_bypasses(&mut self, now: Instant) {
        let links_to = |named: &[Source], salt: &Salt| {
            // A peer that has shown more than has come from it is no way round.
            let is_live = |peer: &Witness| !peer.record.is_silent && !peer.record.is_overdue(now);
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
        let mut outbound = self.witnesses.iter().filter(|(_, it)| it.is_outbound && !self.hearsay.is_vouched);
        outbound.any(|(&full, it)| it.bypass.links.as_ref().is_some_and(|links| full == link || links.contains(&link)))
    }

    /// What a bypassed peer counts as. The node is then fed by all its other peers, so the worst of those decides.
    pub(super) fn unfed_by_sources(&self) -> u8 {
        // What a full one holds itself is known only if the node asks it, as it does all but strangers before any denial.
        let is_asked = |key| self.witnesses.values().any(|it| it.is_familiar() && it.identity.key == key);
        let others = self.witnesses.values().filter(|it| !(it.is_bypassed() && is_asked(it.identity.key)));
        let linked =
            others.map(|it| if it.word.heard.doubt > 0 { UNFED_MAX } else { it.word.heeded.unfed.saturating_sub(1) });
        linked.chain(self.departed().map(|_| UNFED_MAX)).max().unwrap_or(0)
    }

    /// All others that a full node may lack something of, those that have gone included, unless it cannot name them all.
    pub(super) fn sources(&self, now: Instant, receiver: &Witness) -> Option<Vec<Source>> {
        // There may be two links to each.
        let has_too_many = self.witnesses.len() > 2 * (SOURCES_MAX + 1);
        let awaits_links = self.awaits_dials || now - self.started_at < RETURN_TIME;
        let passes_nothing_on = self.was_full() || self.is_a_lifetime_behind;
        if !passes_nothing_on || awaits_links || has_too_many || self.hearsay.last_words(now).any(|it| it.doubt > 0) {
            return None;
        }
        let linked = || self.witnesses.values().map(|witness| &witness.identity);
        let awaited = self.tracker.gaps.awaited().filter_map(|it| it.peer.as_ref());
        let awaited = awaited.filter(|peer| !linked().any(|it| it.is(peer)));
        let mut keys: Vec<_> = linked().chain(awaited).chain(self.departed()).map(|peer| peer.key).collect();
        keys.retain(|&key| key != receiver.identity.key);
        keys.sort_unstable();
        keys.dedup();
        (keys.len() <= SOURCES_MAX).then(|| keys.into_iter().map(|key| Source::of(key, &receiver.salt)).collect())
    }
}
