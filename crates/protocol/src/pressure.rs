//! When the network, or this node's line to it, cannot carry any more.
//!
//! An accepted transaction must reach everyone, so the only place to shed load is the door. But the queues of an
//! overloaded network build up at its listeners, and a node further down sees nothing wrong. So a listener says in its
//! probes when it is **strained**, and a node turns clients away when most of its outbound peers say so, or when its own
//! queues in or out are all long.
//!
//! Clients that were turned away come back all at once, so opening the door wide would overload the network again before
//! anyone could tell. It opens to a **quota** instead, which shrinks while there are signs of overload and grows when
//! there are none, as TCP's window does, and is lifted once it has not been reached for a while.
//!
//! A queue to one peer shows only that that peer is slow, and a queue that does not move at all shows nothing: a node that is cut
//! off is not busy.

use std::time::Duration;

use crate::flood::{Announcer, Feeds};
use crate::links::Links;
use crate::node::Node;
use crate::{Busy, Instant, LinkId, Pool};

/// A queue is too long when it takes this much more than a round trip.
const DELAY_MAX: Duration = Duration::from_millis(600);
/// A queue that was stuck behind a cut looks long and moving while it empties, so a first sign must last this long.
const PERSISTENCE: Duration = Duration::from_millis(800);
/// A queue that has only just shortened is no sign of relief.
const HOLD: Duration = Duration::from_millis(500);
/// How long after an overload slow peers are still borne with.
const FORBEARANCE: Duration = Duration::from_secs(10);

/// What the quota is multiplied by in a second, with signs of overload and without.
const QUOTA_SHRINKS: f64 = 0.8;
const QUOTA_GROWS: f64 = 1.15;
/// Submissions a second that the quota never falls below.
const QUOTA_MIN: f64 = 5.0;

#[derive(Default)]
pub(crate) struct Pressure {
    /// Submissions taken in a second, over the last two or so.
    rate: f64,
    quota: Option<Quota>,
    ticked_at: Instant,
    strained: Sign,
    behind: Sign,
    clogged: Sign,
}

/// One sign of overload.
#[derive(Default)]
struct Sign {
    /// When it was first and last seen in its latest spell.
    spell: Option<(Instant, Instant)>,
    /// When it was last seen and had lasted long enough to count.
    counted_at: Option<Instant>,
}

impl Sign {
    fn seen(&mut self, now: Instant) {
        let first = self.spell.filter(|&(_, last)| now - last < HOLD).map_or(now, |(first, _)| first);
        self.spell = Some((first, now));
        if now - first >= PERSISTENCE || self.counted_within(now, FORBEARANCE) {
            self.counted_at = Some(now);
        }
    }

    fn counted_within(&self, now: Instant, duration: Duration) -> bool {
        self.counted_at.is_some_and(|at| now - at < duration)
    }
}

struct Quota {
    per_second: f64,
    left: f64,
    reached_at: Instant,
}

impl Pressure {
    pub fn tick(&mut self, node: &Node<impl Pool>, feeds: &Feeds, announcer: &Announcer, is_caught_up: bool) {
        self.look_for_signs(node, feeds, announcer, is_caught_up);
        let now = node.context.now;
        let seconds = (now - std::mem::replace(&mut self.ticked_at, now)).as_secs_f64();
        self.rate *= (-seconds / 2.0).exp();
        if self.overload(now).is_some() {
            let quota = self.quota.get_or_insert(Quota { per_second: self.rate, left: 0.0, reached_at: now });
            *quota = Quota {
                per_second: QUOTA_MIN.max(quota.per_second * QUOTA_SHRINKS.powf(seconds)),
                left: 0.0,
                reached_at: now,
            };
        } else if let Some(quota) = &mut self.quota {
            if quota.left < 1.0 {
                quota.reached_at = now;
            }
            quota.per_second *= QUOTA_GROWS.powf(seconds);
            quota.left = (quota.left + quota.per_second * seconds).min(quota.per_second);
        }
        self.quota.take_if(|quota| now - quota.reached_at > FORBEARANCE);
    }

    /// The node has taken a submission.
    pub fn took(&mut self) {
        self.rate += 0.5;
        if let Some(quota) = &mut self.quota {
            quota.left -= 1.0;
        }
    }

    fn look_for_signs(&mut self, node: &Node<impl Pool>, feeds: &Feeds, announcer: &Announcer, is_caught_up: bool) {
        let (now, links) = (node.context.now, &node.links);
        let outgoing = |link, delay_max| node.uploads.is_slow(link, now, delay_max);
        let (slow, subscribers) = count_slow(links, announcer.subscribers(), outgoing);
        // A backlog alone is no overload: it may come from a restart or a heal. But one that an overload left behind is
        // worked off first, or fresh traffic would take all the room for as long as clients press.
        let has_backlog = !is_caught_up || node.uploads.catching_up().count() >= 2;
        if slow >= 2 && 2 * slow >= subscribers || has_backlog && self.is_congested(now) {
            self.strained.seen(now);
        }
        let (slow, first_hops) = count_slow(links, announcer.first_hops(), outgoing);
        if slow > 0 && slow == first_hops {
            self.clogged.seen(now);
        }
        let (slow, feeds) =
            count_slow(links, feeds.links(), |link, delay_max| node.downloads.is_slow(link, now, delay_max));
        let outbound = || links.iter().filter(|(link, peer)| peer.is_outbound() && links.is_lively(*link, now));
        let strained = outbound().filter(|(_, peer)| peer.audience.is_strained).count();
        if slow > 0 && slow == feeds || 2 * strained > outbound().count() {
            self.behind.seen(now);
        }
    }

    /// Why the node should take no more from clients, if so.
    pub fn busy(&self, now: Instant) -> Option<Busy> {
        self.overload(now).or(self.quota.as_ref().filter(|quota| quota.left < 1.0).map(|_| Busy::Behind))
    }

    fn overload(&self, now: Instant) -> Option<Busy> {
        let clogged = self.clogged.counted_within(now, HOLD).then_some(Busy::Uplink);
        clogged.or(self.behind.counted_within(now, HOLD).then_some(Busy::Behind))
    }

    /// Whether the queues to many of this node's subscribers are long.
    pub fn is_strained(&self, now: Instant) -> bool {
        self.strained.counted_within(now, HOLD)
    }

    /// Whether slowness is general just now. Asking another peer would then only fetch everything twice.
    pub fn is_congested(&self, now: Instant) -> bool {
        self.behind.counted_within(now, FORBEARANCE)
    }
}

/// Whether a queue, whose head has waited for `delay` and which last moved `idle` ago, has moved since it grew too long.
pub(crate) fn is_long_but_moving(delay: Duration, idle: Duration, delay_max: Duration) -> bool {
    delay.saturating_sub(idle) > delay_max
}

/// How many of these links are slow, and how many there are.
fn count_slow(
    links: &Links,
    these: impl Iterator<Item = LinkId>,
    is_slow: impl Fn(LinkId, Duration) -> bool,
) -> (usize, usize) {
    let slow = these.filter_map(|link| Some(is_slow(link, DELAY_MAX + links.get(link)?.link.round_trip)));
    slow.fold((0, 0), |(slow, all), is_slow| (slow + usize::from(is_slow), all + 1))
}
