//! When a node that only dials floods on after all.
//!
//! It may be all that joins two listeners. Each would then get the other's traffic by the repair, seconds late, and would
//! seldom have proof that it lacks nothing. So once a peer has kept pulling much of what other peers have just brought, the
//! node is a *conduit* to it. It subscribes to that peer too, and announces to all its upstream peers as a listener does.
//! That lasts for as long as the peer takes as much, which it does not if it has another way: the node announces late.
//!
//! Pulls yield on a line that is full, and the flood does not. So it is only while nothing queues on the way to that peer.
//!
//! A peer can stage this. But it is one that the node chose, and it gains only what it could have pulled.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tidewire_transaction::TransactionId;

use super::{Flood, Item, Sender, Upstream};
use crate::context::Context;
use crate::context::pace::Pace;
use crate::links::Links;
use crate::measure::Rate;
use crate::wire::Backpressure;
use crate::{Instant, LinkId, Message};

/// A peer depends on the node while it takes more than so many a second, and this share of what all other peers bring.
const TAKEN_MIN: f64 = 1.0;
const TAKEN_SHARE: f64 = 0.25;
const MEMORY_MS: u64 = 2000;
/// Enough for a queue to show. Any longer, and a peer among wrong clocks would have lost its proof already.
const OPENS_AFTER: Duration = Duration::from_millis(500);
/// A listener asks whoever announces first. This is enough for its own upstream peers to, and well within the flood's time.
const DELAY: Duration = Duration::from_millis(500);
/// Of the operator's cap, what the flood to those peers may take.
const CAP_SHARE: f64 = 0.5;
/// For how long the peer's answers may queue beforehand, and meanwhile.
const QUEUE_MAX: Duration = Duration::from_millis(50);
const QUEUE_MAX_WHILE_OPEN: Duration = Duration::from_millis(150);
/// After a conduit has proven too much for the line or the peer.
const PAUSE: Duration = Duration::from_secs(30);
/// After a peer has refused or ended the subscription.
const RETRY_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Conduits {
    takers: BTreeMap<LinkId, Taker>,
    /// Of all that peers bring.
    bytes: Rate,
    /// What is to be passed on, each with when it came.
    delayed: VecDeque<(Instant, Item)>,
}

#[derive(Default)]
struct Taker {
    brought: Rate<MEMORY_MS>,
    taken: Rate<MEMORY_MS>,
    depends_since: Option<Instant>,
    is_open: bool,
    /// For the sake of the conduit alone.
    is_subscribed: bool,
    subscribes_from: Instant,
    paused_until: Instant,
}

impl Conduits {
    /// A peer has asked for so many that were announced.
    pub fn requested(&mut self, now: Instant, link: LinkId, count: usize) {
        self.takers.get_mut(&link).filter(|it| it.is_open).into_iter().for_each(|it| it.taken.add(now, count));
    }

    pub fn unsubscribed(&mut self, now: Instant, link: LinkId) {
        self.takers.entry(link).and_modify(|it| (it.is_subscribed, it.subscribes_from) = (false, now + RETRY_AFTER));
    }

    /// Returns the peers whose subscriptions are to change, each with whether it is to have one.
    fn review(&mut self, now: Instant, links: &Links, can_spare: bool, upstream: &Upstream) -> Vec<(LinkId, bool)> {
        let (mut changes, all): (_, f64) =
            (Vec::new(), self.takers.values().map(|it| it.brought.per_second(now)).sum());
        self.takers.retain(|&link, it| {
            let Some(peer) = links.get(link).filter(|peer| peer.is_outbound()) else { return false };
            let queue = peer.round_trip().smoothed().saturating_sub(peer.round_trip().shortest());
            let is_prompt = queue <= if it.is_open { QUEUE_MAX_WHILE_OPEN } else { QUEUE_MAX };
            // One that is overloaded pulls because it cannot keep up with any flood.
            let has_room = can_spare && is_prompt && peer.backpressure == Backpressure::default();
            if it.is_open && !has_room {
                it.paused_until = now + PAUSE;
            }
            let by_others = all - it.brought.per_second(now);
            let takes_much = it.taken.per_second(now) > TAKEN_MIN + TAKEN_SHARE * by_others;
            let depends = has_room && takes_much && now >= it.paused_until;
            it.depends_since = it.depends_since.or(Some(now)).filter(|_| depends);
            it.is_open = it.depends_since.is_some_and(|at| now - at >= OPENS_AFTER);
            let is_wanted = it.is_open && !upstream.contains(link) && now >= it.subscribes_from;
            if std::mem::replace(&mut it.is_subscribed, is_wanted) != is_wanted {
                changes.push((link, is_wanted));
            }
            true
        });
        changes
    }

    /// The peers to which the node is a conduit.
    pub fn links(&self) -> impl Iterator<Item = LinkId> {
        self.takers.iter().filter(|(_, it)| it.is_open).map(|(&link, _)| link)
    }

    pub fn contains(&self, link: LinkId) -> bool {
        self.takers.get(&link).is_some_and(|it| it.is_open)
    }
}

impl Flood {
    /// Whether the node passes on what its peers bring.
    pub fn passes_on(&self, context: &Context) -> bool {
        context.config.listens || self.conduits.links().next().is_some()
    }

    pub fn pass_on(&mut self, context: &Context, item: Item) {
        if context.config.listens {
            self.stream.add(item)
        } else {
            self.conduits.delayed.push_back((context.now, item))
        }
    }

    /// A peer has brought something of this size that is no old history.
    pub fn brought(&mut self, context: &Context, link: LinkId, size: usize) {
        if !context.config.listens {
            self.conduits.bytes.add(context.now, size);
            self.conduits.takers.entry(link).or_default().brought.add(context.now, 1);
        }
    }

    /// A peer has pulled so many, of which this is one.
    pub fn pulled(&mut self, context: &Context, link: LinkId, count: usize, typical: &TransactionId) {
        if !context.config.listens && self.seen.is_from_peer(typical) {
            self.conduits.takers.entry(link).or_default().taken.add(context.now, count);
        }
    }

    pub(super) fn review_conduits(&mut self, Sender { context, links, .. }: &mut Sender, pace: Pace) {
        while let Some((_, item)) = self.conduits.delayed.pop_front_if(|(at, _)| context.now - *at >= DELAY) {
            self.stream.add(item);
        }
        // Pulls get only what the node's own submissions leave of a cap, and the flood would compete with those.
        let copies = self.conduits.takers.values().filter(|it| it.depends_since.is_some()).count().max(1);
        let needed = copies as f64 * self.conduits.bytes.per_second(context.now);
        let fits = context.config.max_upload.is_none_or(|cap| needed < CAP_SHARE * cap.get() as f64);
        let can_spare = fits && !self.first_hop.uplink.is_limited(context.now) && pace != Pace::Behind;
        for (link, is_wanted) in self.conduits.review(context.now, links, can_spare, &self.upstream) {
            if is_wanted {
                context.send(link, Message::Subscribe { insists: true });
                self.seen.track(link);
            } else {
                self.unsubscribe(context, link);
            }
        }
    }

    pub(super) fn subscribed_to(&self) -> impl Iterator<Item = LinkId> {
        self.upstream.links().chain(self.conduits.links().filter(|&link| !self.upstream.contains(link)))
    }
}
