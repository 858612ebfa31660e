//! Whether a node that is stopping has left all that it holds with its peers.
//!
//! Receipts cannot show that. They are from a few peers, who may be lying, and cover only this run's last submissions.
//! So the node compares its whole pool with *every* outbound peer, which also offers them what they lack. One honest
//! link is then enough, here as elsewhere. Liars can only keep the node waiting until its driver gives up.
//!
//! Under load no comparison finds two pools equal, since something is always in flight. It does not have to. The node
//! takes no more submissions, so it is enough that each slice has been seen at the peer once.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::links::Links;
use crate::{HandoverProgress, Instant, LinkId, SliceRange};

/// Between two comparisons with one peer.
const INTERVAL: Duration = Duration::from_millis(200);

pub(super) struct Handover {
    /// No comparison counts that began by then.
    began_at: Instant,
    /// A peer that has confirmed stays here even if its link ends.
    peers: BTreeMap<LinkId, Successor>,
}

struct Successor {
    /// Where it has not yet been seen to hold all that the node does. In order.
    unconfirmed_ranges: Vec<SliceRange>,
    due_at: Instant,
}

impl Handover {
    pub fn new(now: Instant) -> Self {
        Self { began_at: now, peers: BTreeMap::new() }
    }

    /// The peers that are to be probed.
    pub fn due(&self, now: Instant, links: &Links) -> impl Iterator<Item = LinkId> {
        self.unconfirmed(links).filter(move |link| self.peers.get(link).is_none_or(|successor| successor.due_at <= now))
    }

    /// A comparison of everything has shown that a peer holds all that the node does, but perhaps in these ranges.
    pub fn compared(&mut self, link: LinkId, began_at: Instant, mut unconfirmed_ranges: Vec<SliceRange>) {
        if began_at <= self.began_at {
            return;
        }
        unconfirmed_ranges.sort_unstable();
        if let Some(earlier) = self.peers.get(&link) {
            unconfirmed_ranges = intersection(&earlier.unconfirmed_ranges, &unconfirmed_ranges);
        }
        self.peers.insert(link, Successor { unconfirmed_ranges, due_at: began_at + INTERVAL });
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.peers.retain(|other, successor| *other != link || successor.unconfirmed_ranges.is_empty());
    }

    pub fn progress(&self, links: &Links) -> HandoverProgress {
        let confirmed = self.peers.values().filter(|successor| successor.unconfirmed_ranges.is_empty()).count();
        HandoverProgress { confirmed, unconfirmed: self.unconfirmed(links).count() }
    }

    /// Of its outbound peers, or of the others if it has none.
    fn unconfirmed(&self, links: &Links) -> impl Iterator<Item = LinkId> {
        let has_outbound = links.outbound_count() > 0;
        let successors =
            links.iter().filter(move |(_, peer)| peer.is_outbound() || !has_outbound).map(|(link, _)| link);
        successors.filter(|link| self.peers.get(link).is_none_or(|successor| !successor.unconfirmed_ranges.is_empty()))
    }
}

/// Of two lists in order, in neither of which any ranges overlap.
fn intersection(mut ones: &[SliceRange], mut others: &[SliceRange]) -> Vec<SliceRange> {
    let mut common = Vec::new();
    while let ([one, later_ones @ ..], [other, later_others @ ..]) = (ones, others) {
        common.extend(Some(one.within(*other)).filter(|both| both.width() > 0));
        if one.end < other.end { ones = later_ones } else { others = later_others }
    }
    common
}
