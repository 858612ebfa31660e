//! Whether a node that is stopping has left all that it holds with its peers.
//!
//! Receipts cannot show that. They are from a few peers, who may be lying, and cover only this run's last submissions.
//! So the node compares its whole pool with *every* outbound peer, which also offers them what they lack. One honest
//! link is then enough, here as elsewhere. Liars can only keep the node waiting until its driver gives up.
//!
//! Under load no comparison finds two pools equal, since something is always in flight. It does not have to. The node
//! admits nothing more, from clients or [peers](crate::holdings::Latecomers), so it is enough that each slice has been seen at the peer once.
//!
//! A node that was still catching up then does the same with its other peers, but only [briefly](COURTESY). They could never
//! prove what a pool with gaps has shown, and its Done spares them that debt.
//!
//! That decides only when the node may stop waiting. No peer promises anything, and what it holds may not be synced yet.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewire_transaction::Slice;

use super::View;
use crate::context::Context;
use crate::links::Links;
use crate::types::range::{BUCKET, intersection, without};
use crate::wire::HandoverStep;
use crate::{HandoverProgress, Instant, LinkId, Message, Pool, SliceRange};

/// Between two comparisons with one peer.
const INTERVAL: Duration = Duration::from_millis(200);
/// For so long after a stop has begun, it waits for the peers that it does not rely on.
const COURTESY: Duration = Duration::from_secs(2);
/// Longer than a handover lasts. A peer that is done sooner after damage may have compared what has been lost since.
const DOUBT_AFTER_DAMAGE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Handover {
    /// If the node is stopping. No comparison counts that began by then.
    began_at: Option<Instant>,
    courtesy_until: Instant,
    /// It counts the beginnings. The links that have been told of the last follow.
    version: u64,
    told: BTreeSet<LinkId>,
    /// When the pool last lost something.
    damaged_at: Option<Instant>,
    /// A peer that is confirmed stays here even if its link ends.
    peers: BTreeMap<LinkId, Successor>,
}

#[derive(PartialEq, Eq)]
enum Successor {
    /// It has not yet been seen to hold all that the node does in these ranges, which are in order.
    Lacking { ranges: Vec<SliceRange>, due_at: Instant },
    /// It has.
    Confirmed,
    /// It is stopping too, and is not waited for.
    Leaving,
}

impl Handover {
    /// Unless it has begun.
    pub fn begin(&mut self, now: Instant, has_gaps: bool) {
        if !self.has_begun() {
            (self.began_at, self.courtesy_until) = (Some(now), if has_gaps { now + COURTESY } else { now });
            self.version = 1;
        }
    }

    /// Tells a peer that the pool stands still, unless it has been told since that last changed.
    pub fn tell(&mut self, context: &mut Context, link: LinkId) {
        if self.told.insert(link) {
            context.send(link, Message::Handover(HandoverStep::Leaving));
            context.send(link, Message::Still(self.version));
        }
    }

    pub fn has_begun(&self) -> bool {
        self.began_at.is_some()
    }

    /// The node holds something that no comparison so far has covered.
    pub fn begin_again(&mut self, now: Instant) {
        if self.has_begun() {
            (self.began_at, self.peers) = (Some(now), BTreeMap::new());
            (self.version, self.told) = (self.version + 1, BTreeSet::new());
        }
    }

    /// The node has lost something that a peer may have seen it hold, or got back something that no peer has.
    pub fn damaged(&mut self, now: Instant) {
        self.begin_again(now);
        self.damaged_at = Some(now);
    }

    /// Whether the node still holds all that a peer's handover can have seen here.
    pub fn is_undamaged(&self, now: Instant) -> bool {
        self.damaged_at.is_none_or(|at| now - at >= DOUBT_AFTER_DAMAGE)
    }

    /// The peers that are to be probed.
    pub fn due(&self, now: Instant, links: &Links) -> impl Iterator<Item = LinkId> {
        let is_due = move |it: &Successor| matches!(it, Successor::Lacking { due_at, .. } if *due_at <= now);
        let unconfirmed = self.has_begun().then(|| self.awaited(now, links));
        unconfirmed.into_iter().flatten().filter(move |link| self.peers.get(link).is_none_or(is_due))
    }

    /// A peer has been probed for these stamps. No others can be handed over.
    pub fn probed(&mut self, link: LinkId, now: Instant, span: SliceRange) {
        let lacking = Successor::Lacking { ranges: vec![span], due_at: now };
        if let Successor::Lacking { ranges, due_at } = self.peers.entry(link).or_insert(lacking) {
            (*ranges, *due_at) = (intersection(ranges, &[span]), now + INTERVAL);
        }
    }

    /// The answer to a question that was sent then has shown that a peer holds all that the node does in these ranges, which
    /// are in order. Returns whether those were the last.
    pub fn confirmed(&mut self, link: LinkId, asked_at: Instant, held: &[SliceRange]) -> bool {
        let Some(successor) = self.peers.get_mut(&link).filter(|_| Some(asked_at) > self.began_at) else {
            return false;
        };
        let Successor::Lacking { ranges, .. } = successor else { return false };
        *ranges = without(ranges, held);
        ranges.is_empty() && (*successor = Successor::Confirmed, true).1
    }

    /// A peer says that it holds all that the node did in a range, at this version. That may come before its first
    /// probe. Returns whether it was the last.
    pub fn covered(&mut self, link: LinkId, now: Instant, version: u64, range: Option<SliceRange>) -> bool {
        if !self.has_begun() || version != self.version {
            return false;
        }
        self.peers.entry(link).or_insert(Successor::Lacking { ranges: vec![SliceRange::ALL], due_at: now });
        self.confirmed(link, now, range.as_slice())
    }

    /// A peer has said that it is stopping. If it was confirmed before that, its own handover covers what it was handed.
    pub fn leaving(&mut self, link: LinkId) {
        if self.has_begun() && !self.is_confirmed(link) {
            self.peers.insert(link, Successor::Leaving);
        }
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.told.remove(&link);
        self.peers.retain(|other, successor| *other != link || *successor == Successor::Confirmed);
    }

    pub fn is_confirmed(&self, link: LinkId) -> bool {
        self.peers.get(&link) == Some(&Successor::Confirmed)
    }

    pub fn progress(&self, now: Instant, links: &Links) -> HandoverProgress {
        let confirmed = self.peers.values().filter(|&successor| *successor == Successor::Confirmed).count();
        HandoverProgress { confirmed, unconfirmed: self.awaited(now, links).len() }
    }

    fn awaited(&self, now: Instant, links: &Links) -> Vec<LinkId> {
        let needed = Vec::from_iter(self.unconfirmed(links));
        if !needed.is_empty() || now >= self.courtesy_until {
            return needed;
        }
        let is_settled = |link| matches!(self.peers.get(&link), Some(Successor::Confirmed | Successor::Leaving));
        let settled = BTreeSet::from_iter(links.iter().filter(|it| is_settled(it.0)).map(|(_, peer)| peer.link.key));
        let others = links.iter().filter(|(_, peer)| !settled.contains(&peer.link.key) && !peer.is_full());
        others.map(|(link, _)| link).collect()
    }

    /// Of its outbound peers that are staying, or of the others if it has none.
    fn unconfirmed(&self, links: &Links) -> impl Iterator<Item = LinkId> {
        let staying = || links.iter().filter(|(link, _)| self.peers.get(link) != Some(&Successor::Leaving));
        let has_outbound = staying().any(|(_, peer)| peer.is_outbound());
        let successors = staying().filter(move |(_, peer)| peer.is_outbound() || !has_outbound).map(|(link, _)| link);
        successors.filter(|&link| !self.is_confirmed(link))
    }
}

/// What a node that is stopping compares, in place of a probe's usual `span`. Whatever its clock and the peer's show,
/// it leaves out only what is in its last seconds by a clock within the error that is allowed.
pub(super) fn widened(span: SliceRange, View { context, holdings, .. }: &mut View<impl Pool>) -> SliceRange {
    let margin = context.config.lifetime.max_clock_error_ms / Slice::MS + 2 * BUCKET;
    let beyond = holdings.held_slices(SliceRange { start: span.end, end: SliceRange::END_MAX });
    SliceRange {
        start: span.start.min(Slice((holdings.span().start.0 + margin) / BUCKET * BUCKET)),
        end: beyond.last().map_or(span.end, |last| last.next()),
    }
}
