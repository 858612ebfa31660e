//! The claims that a pass has found. They are pulled like any other, but neither age nor have to make room.

use std::time::Duration;
use tidewire_transaction::Slice;

use super::source::Source;
use super::{Pulls, new_claim};
use crate::holdings::Holdings;
use crate::links::Peer;
use crate::measure::weight;
use crate::wire::SliceFingerprint;
use crate::{Instant, LinkId, Pool, SliceRange};

impl Pulls {
    /// Takes what a pass has found. The pass keeps to a limit of its own. None is pulled within the `pause`.
    pub fn owe(
        &mut self,
        now: Instant,
        holdings: &mut Holdings<impl Pool>,
        (link, peer): (LinkId, &Peer),
        slices: &[(Slice, SliceFingerprint)],
        newest: Slice,
        pause: Duration,
    ) {
        let span = self.claimable(holdings);
        let Source { claims, .. } = self.sources.entry(link).or_insert_with(|| Source::new(now));
        for &(slice, theirs) in slices.iter().filter(|(slice, _)| span.contains(*slice)) {
            let held = holdings.pool.count(slice);
            let gain = theirs.whole.count.saturating_sub(held);
            let claim = claims.entry(slice).or_insert_with(|| new_claim(now, peer, (slice, theirs), held, newest));
            (claim.theirs, claim.renewed_at, claim.gain, claim.is_owed) = (theirs, now, gain, true);
            claim.ripe_at = claim.ripe_at.max(now + pause);
        }
    }

    /// The [weight] of those that are left. Those that the peer has sent the node elsewhere for count little, since it may well
    /// send later ones.
    pub fn owed_by(&self, link: LinkId) -> usize {
        let Some(Source { claims, open, .. }) = self.sources.get(&link) else { return 0 };
        let all = claims.values().chain(open.iter().flat_map(|open| &open.claims).map(|(_, claim)| claim));
        let quarters = all.filter(|it| it.is_owed).map(|it| weight(it.gain) * if it.was_refused { 1 } else { 4 });
        quarters.sum::<usize>().div_ceil(4)
    }

    pub fn first_owed_by(&self, link: LinkId) -> Option<Slice> {
        self.sources.get(&link)?.claims.iter().find(|(_, claim)| claim.is_owed).map(|(&slice, _)| slice)
    }

    /// Makes them claims like any other.
    pub fn forgive(&mut self, link: LinkId) {
        let Some(Source { claims, open, .. }) = self.sources.get_mut(&link) else { return };
        let open = open.iter_mut().flat_map(|open| &mut open.claims).map(|(_, claim)| claim);
        claims.values_mut().chain(open).for_each(|claim| claim.is_owed = false);
    }

    /// A peer's latest answer has shown that it has nothing new in these ranges, whatever it claimed there before.
    pub fn settle(&mut self, link: LinkId, ranges: &[SliceRange]) {
        let Some(Source { claims, .. }) = self.sources.get_mut(&link) else { return };
        ranges.iter().for_each(|range| claims.extract_if(range.start..range.end, |_, _| true).for_each(drop));
    }

    /// For a peer that has lied.
    pub fn forget_owed(&mut self, link: LinkId) {
        self.sources.entry(link).and_modify(|source| source.claims.retain(|_, claim| !claim.is_owed));
    }
}
