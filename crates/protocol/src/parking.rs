//! Keeping the children that peers sent early, within bounds.
//!
//! Throwing one away would only mean downloading it again. So when room runs short the node first stops requesting from
//! the peer that fills it, then catches up strictly oldest first, and only as a last resort drops the newest children,
//! which the repair will fetch later.

use std::collections::BTreeSet;
use std::time::Duration;
use tidewire_transaction::{Transaction, TransactionId};

use crate::holdings::{Note, Source};
use crate::node::Node;
use crate::standing::Rank;
use crate::{Event, LinkId, Pool};

/// Memory for parked transactions: 6 s of the peak. This and a feed's share [grow](crate::scale) with a heavier flood.
const PARKED_SIZE_MAX: usize = 32 << 20;
/// Beyond this a feed's announcements are ignored.
const FEED_SHARE: usize = PARKED_SIZE_MAX / 4;
/// And any other peer's.
const UNASKED_SHARE: usize = 192 << 10;
/// Those of them that are not proven may be many, so they also have to share this.
const UNPROVEN_SIZE_MAX: usize = 2 << 20;
/// Twice as long as a heal may take. A child gets the greatest clock error on top, since its parent may have expired
/// everywhere else, and then all that helps is to wait until it does here.
const PARKED_AGE_MAX: Duration = Duration::from_secs(60);
/// How soon a child is [looked into](crate::parents) again.
pub(crate) const LOOK_INTERVAL_MIN: Duration = Duration::from_millis(100);

impl<P: Pool> Node<P> {
    pub fn park(&mut self, child: &Transaction, awaited: TransactionId, source: Source) {
        let now = self.context.now;
        // In a catch-up the parent is usually in the stretch before, and about to come.
        let due_at = if source.is_backlog() { now + LOOK_INTERVAL_MIN } else { now };
        self.context.counters.count(Event::Parked, 1);
        let note = Note { source, asked: 0, due_at, last_request: self.downloads.last_serial() };
        self.holdings.parked.add(child, awaited, note, now);
        if self.holdings.parked.children().size() > self.scale.apply(PARKED_SIZE_MAX) {
            self.shed_parked();
        }
    }

    pub fn has_waited_too_long(&self, waited: Duration) -> bool {
        waited >= PARKED_AGE_MAX + Duration::from_millis(self.context.config.lifetime.max_clock_error_ms)
    }

    /// The peers whose announcements have filled their share.
    pub fn crowding(&self, is_feed: impl Fn(LinkId) -> bool) -> BTreeSet<LinkId> {
        let allowed = self.allowed_live(is_feed);
        self.holdings
            .parked
            .shares()
            .filter(|&(link, share)| share.live > allowed(link))
            .map(|(link, _)| link)
            .collect()
    }

    /// Ignoring a peer's announcements comes too late for the first, and attackers can send that on each of many links.
    /// So one that dialled in, and has brought nothing of use, loses what it has parked beyond twice its share.
    pub fn trim_parked(&mut self, link: LinkId, is_feed: impl Fn(LinkId) -> bool) {
        if !self.links.get(link).is_some_and(|peer| peer.is_outbound() || peer.has_supplied()) {
            let kept = 2 * self.allowed_live(is_feed)(link);
            self.drop_parked_from(link, self.holdings.parked.share(link).live.saturating_sub(kept));
        }
    }

    /// The one rule for what a peer may have parked outside a catch-up.
    fn allowed_live(&self, is_feed: impl Fn(LinkId) -> bool) -> impl Fn(LinkId) -> usize {
        let is_proven = |link| self.links.rank(link, self.context.now) == Rank::Proven;
        let parkers = self.holdings.parked.shares().filter(|(_, share)| share.live > 0);
        let unproven = parkers.filter(|&(link, _)| !is_feed(link) && !is_proven(link)).count();
        move |link| match (is_feed(link), is_proven(link)) {
            (true, _) => self.scale.apply(FEED_SHARE),
            (false, true) => UNASKED_SHARE,
            (false, false) => UNASKED_SHARE.min(UNPROVEN_SIZE_MAX / unproven.max(1)),
        }
    }

    /// The share of the room to park that is taken.
    pub fn parking_fill(&self) -> f32 {
        self.holdings.parked.children().size() as f32 / self.scale.apply(PARKED_SIZE_MAX) as f32
    }

    /// The last resort: the peer with the most parked loses the newer quarter of it.
    fn shed_parked(&mut self) {
        let Some((link, share)) = self.holdings.parked.shares().max_by_key(|(_, share)| share.all) else { return };
        self.drop_parked_from(link, share.all / 4);
    }

    /// Drops a peer's parked children, the newest first, until so much memory is free.
    pub fn drop_parked_from(&mut self, link: LinkId, size: usize) {
        if size == 0 {
            return;
        }
        let mut freed = 0;
        let its_own =
            self.holdings.parked.children().iter().rev().filter(|child| child.note.source.link() == Some(link));
        let newest = its_own.take_while(|child| {
            let is_needed = freed < size;
            freed += child.size();
            is_needed
        });
        self.drop_parked(newest.map(|child| *child.transaction.id()).collect());
    }

    pub fn drop_parked(&mut self, ids: Vec<TransactionId>) {
        self.context.counters.count(Event::ParkedDropped, ids.len());
        for id in ids {
            self.holdings.parked.remove(&id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Config, Instant, MemoryPool, NodeKey, Now};

    /// Of a child, with its bookkeeping, at the most.
    const CHILD_SIZE: usize = 16 << 10;
    const FEED: LinkId = LinkId(0);

    fn new_node() -> Node<MemoryPool> {
        let now = Now { instant: Instant::default(), unix_ms: 0 };
        Node::new(Config::default(), NodeKey([0; 32]), [0; 32], MemoryPool::default(), now)
    }

    /// Parks a little less than so much, each child newer than those before.
    fn park(node: &mut Node<MemoryPool>, source: Source, size: usize) {
        let parent = TransactionId { created_ms: 0, hash: [0; 32] };
        for _ in 0..size / CHILD_SIZE {
            let created_ms = node.context.counters.events(Event::Parked);
            node.park(&Transaction::new(created_ms, &[parent], &[0; CHILD_SIZE - 1024]).unwrap(), parent, source);
        }
    }

    fn crowding(node: &Node<MemoryPool>) -> Vec<u64> {
        node.crowding(|link| link == FEED).into_iter().map(|link| link.0).collect()
    }

    #[test]
    fn a_feed_has_a_larger_share_than_others_and_a_backlog_counts_against_none() {
        let mut node = new_node();
        park(&mut node, Source::Flood(FEED), FEED_SHARE);
        park(&mut node, Source::Flood(LinkId(1)), UNASKED_SHARE);
        park(&mut node, Source::CatchUp(LinkId(1)), FEED_SHARE);
        assert_eq!(crowding(&node), [0; 0]);
        park(&mut node, Source::Flood(LinkId(1)), 2 * CHILD_SIZE);
        assert_eq!(crowding(&node), [1]);
        park(&mut node, Source::Flood(FEED), FEED_SHARE / 8);
        assert_eq!(crowding(&node), [0, 1]);
    }

    #[test]
    fn the_more_unproven_peers_park_the_less_each_may() {
        let mut node = new_node();
        for stranger in 1..=20 {
            park(&mut node, Source::Flood(LinkId(stranger)), UNPROVEN_SIZE_MAX / 16);
            assert_eq!(crowding(&node).len() as u64, if stranger > 16 { stranger } else { 0 });
        }
    }

    #[test]
    fn a_stranger_keeps_the_oldest_of_its_children_up_to_twice_its_share() {
        let (mut node, [stranger, other]) = (new_node(), [1, 2].map(LinkId));
        [stranger, other].into_iter().for_each(|link| park(&mut node, Source::Flood(link), 4 * UNASKED_SHARE));
        node.trim_parked(stranger, |_| false);
        let parked = &node.holdings.parked;
        assert!((2 * UNASKED_SHARE - CHILD_SIZE..=2 * UNASKED_SHARE).contains(&parked.share(stranger).live));
        assert!(parked.share(other).live > 3 * UNASKED_SHARE);
        assert_eq!(parked.children().iter().next().unwrap().transaction.id().created_ms, 0);
    }

    #[test]
    fn when_all_room_is_taken_the_peer_with_the_most_pays_though_another_brings_the_last() {
        let (mut node, [large, small]) = (new_node(), [1, 2].map(LinkId));
        park(&mut node, Source::CatchUp(large), PARKED_SIZE_MAX);
        park(&mut node, Source::CatchUp(small), PARKED_SIZE_MAX / 8);
        let parked = &node.holdings.parked;
        assert!(parked.children().size() <= PARKED_SIZE_MAX);
        assert_eq!(parked.children().iter().filter(|it| it.note.source.link() == Some(small)).count(), 256);
    }
}
