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
        self.holdings.parked.add(child, awaited, Note { source, asked: 0, due_at }, now);
        if self.holdings.parked.children().size() > self.scale.apply(PARKED_SIZE_MAX) {
            self.shed_parked();
        }
    }

    pub fn has_waited_too_long(&self, waited: Duration) -> bool {
        waited >= PARKED_AGE_MAX + Duration::from_millis(self.context.config.lifetime.max_clock_error_ms)
    }

    /// The peers whose announcements have filled their share.
    pub fn crowding(&self, is_feed: impl Fn(LinkId) -> bool) -> BTreeSet<LinkId> {
        self.live_shares(is_feed).filter(|&(_, size, allowed)| size > allowed).map(|(link, ..)| link).collect()
    }

    /// Ignoring a peer's announcements comes too late for the first, and attackers can send that on each of many links.
    /// So one that dialled in, and has brought nothing of use, loses what it has parked beyond twice its share.
    pub fn trim_parked(&mut self, link: LinkId, is_feed: impl Fn(LinkId) -> bool) {
        if self.links.get(link).is_some_and(|peer| peer.is_outbound() || peer.has_supplied()) {
            return;
        }
        let share = self.live_shares(is_feed).find(|&(other, ..)| other == link);
        if let Some(excess) = share.and_then(|(_, size, allowed)| size.checked_sub(2 * allowed)) {
            self.drop_parked_from(link, excess);
        }
    }

    /// What each peer has parked outside a catch-up, and what it may.
    fn live_shares(&self, is_feed: impl Fn(LinkId) -> bool) -> impl Iterator<Item = (LinkId, usize, usize)> {
        let shares = || self.holdings.parked.shares().filter(|(_, share)| share.live > 0);
        let is_proven = |link| self.links.rank(link, self.context.now) == Rank::Proven;
        let unproven = shares().filter(|&(link, _)| !is_feed(link) && !is_proven(link)).count();
        let allowed = move |link| match (is_feed(link), is_proven(link)) {
            (true, _) => self.scale.apply(FEED_SHARE),
            (false, true) => UNASKED_SHARE,
            (false, false) => UNASKED_SHARE.min(UNPROVEN_SIZE_MAX / unproven),
        };
        shares().map(move |(link, share)| (link, share.live, allowed(link)))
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
