//! When the network, or this node's line to it, cannot carry any more.
//!
//! An accepted transaction must reach everyone, so the only place to shed load is the door. No node can see the whole
//! network, but each can see its own queues, and when the network is overloaded every node's queues show it. A queue to
//! just one peer shows only that that peer is slow, and a peer that is silent shows nothing: a node that is cut off is
//! not busy.

use std::time::Duration;

use crate::links::Links;
use crate::node::Node;
use crate::{Busy, Instant, LinkId, Pool};

/// A queue is too long when it takes this much more than a round trip.
const DELAY_MAX: Duration = Duration::from_millis(1000);
/// Queues empty for a moment when requests are given up, which is no sign of relief.
const HOLD: Duration = Duration::from_millis(500);
/// What was given up shows as a backlog only after this long, once its slices have settled.
const BACKLOG_SHOWS_WITHIN: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(crate) struct Pressure {
    behind_at: Option<Instant>,
    clogged_at: Option<Instant>,
}

impl Pressure {
    /// Looks at the queues from the node's feeds, and to the peers that hear first of its submissions.
    pub fn tick(
        &mut self,
        node: &Node<impl Pool>,
        feeds: impl Iterator<Item = LinkId>,
        first_hops: impl Iterator<Item = LinkId>,
        is_caught_up: bool,
    ) {
        let now = node.context.now;
        // A backlog alone is no overload: it may come from a restart or a heal. One that overload caused is worked off
        // before more is taken, or it would grow for as long as the overload lasts.
        let is_still_behind = !is_caught_up && self.behind_at.is_some_and(|at| now - at < BACKLOG_SHOWS_WITHIN);
        let has_peers = node.links.iter().any(|(link, _)| node.links.is_lively(link, now));
        if is_still_behind && has_peers
            || all_slow(&node.links, now, feeds, |link| node.downloads.live_delay(link, now))
        {
            self.behind_at = Some(now);
        }
        if all_slow(&node.links, now, first_hops, |link| node.uploads.delay(link, now)) {
            self.clogged_at = Some(now);
        }
    }

    /// Why the node should take no more from clients, if so.
    pub fn busy(&self, now: Instant) -> Option<Busy> {
        let holds = |at: Option<Instant>| at.is_some_and(|at| now - at < HOLD);
        holds(self.clogged_at).then_some(Busy::Uplink).or(holds(self.behind_at).then_some(Busy::Behind))
    }
}

/// Whether each of these links has a long queue, and some of the peers have been heard from since theirs formed.
fn all_slow(
    links: &Links,
    now: Instant,
    these: impl Iterator<Item = LinkId>,
    delay: impl Fn(LinkId) -> Duration,
) -> bool {
    let mut is_any_alive = false;
    for (link, peer) in these.filter_map(|link| Some((link, links.get(link)?))) {
        let delay = delay(link).saturating_sub(peer.link.round_trip);
        if delay < DELAY_MAX {
            return false;
        }
        is_any_alive |= now - peer.link.heard_at < delay / 2;
    }
    is_any_alive
}
