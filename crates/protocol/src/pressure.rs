//! When the network, or this node's line to it, cannot carry any more.
//!
//! An accepted transaction must reach everyone, so the only place to shed load is the door. A node turns clients away
//! when most of what it sends, or most of what it receives, is late. But the queues of an overloaded network build up at
//! its listeners, and a node further down may see nothing wrong. So a node says in its probes when it is **strained**,
//! and also turns clients away when most of its outbound peers say so.
//!
//! Lateness on one link shows only that that peer is slow, and a parcel that never arrives shows nothing: a node that is
//! cut off is not busy.
//!
//! Clients that were turned away come back all at once, so opening the door wide would overload the network again before
//! anyone could tell. It opens to a **quota** instead, which shrinks while there are signs of overload and grows when
//! there are none, as TCP's window does, and is lifted once it has not been reached for a while.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::links::Links;
use crate::node::Node;
use crate::{Busy, Instant, LinkId, Pool};

/// A parcel is late when it took this much more than a round trip.
const DELAY_MAX: Duration = Duration::from_millis(600);
/// How long a link's last parcel speaks for it.
const WITNESS_FOR: Duration = Duration::from_secs(2);
/// What was stuck behind a cut all comes late, but in one burst. So a first sign must last this long.
const PERSISTENCE: Duration = Duration::from_millis(800);
/// Two cuts in a row make two bursts, and links recover from one at different times. So some one link must also have been
/// late on this many occasions running, this far apart.
const OCCASIONS_MIN: u8 = 4;
const OCCASION: Duration = Duration::from_millis(200);
/// A sign has passed when it has not been seen for this long.
const HOLD: Duration = Duration::from_millis(1000);
/// How long after an overload slow peers are still borne with, and a sign counts at once.
const FORBEARANCE: Duration = Duration::from_secs(10);

/// What the quota is multiplied by in a second, with signs of overload and without.
const QUOTA_SHRINKS: f64 = 0.7;
const QUOTA_GROWS: f64 = 1.3;
/// When it has grown for this long and nothing has shown, the trouble is probably over, and it grows faster.
const QUOTA_CAUTIOUS_FOR: Duration = Duration::from_secs(3);
const QUOTA_GROWS_BOLDLY: f64 = 2.0;
/// Submissions a second that the quota never falls below.
const QUOTA_MIN: f64 = 5.0;
/// The time over which the rate of submissions is averaged, in seconds.
const RATE_MEMORY: f64 = 2.0;

#[derive(Default)]
pub(crate) struct Pressure {
    outgoing: Witnesses,
    incoming: Witnesses,
    /// What this node sends is late.
    clogged: Sign,
    /// What it receives is late, or its peers are strained.
    behind: Sign,
    /// An overload has left a backlog here, or at the peers that this node is serving.
    has_backlog: bool,
    /// Submissions taken in a second.
    rate: f64,
    quota: Option<Quota>,
    ticked_at: Instant,
}

struct Quota {
    per_second: f64,
    left: f64,
    reached_at: Instant,
    shrunk_at: Instant,
}

impl Pressure {
    /// A parcel has been handed to the network, so long after it was due. That this was soon proves nothing, since the
    /// kernel and the line may hold seconds' worth.
    pub fn handed_over(&mut self, links: &Links, link: LinkId, delay: Duration, now: Instant) {
        if delay > DELAY_MAX {
            self.sent(links, link, delay, now);
        }
    }

    /// Something that this node sent took so long. The answer to an announcement shows that from end to end.
    pub fn sent(&mut self, links: &Links, link: LinkId, delay: Duration, now: Instant) {
        if self.outgoing.are_mostly_late(links, link, delay, now) {
            self.clogged.seen(now, self.outgoing.is_steadily_late(link));
        }
    }

    /// A parcel of the flood has come, so long after it was requested. Only peers that the node chose are heard.
    pub fn received(&mut self, links: &Links, link: LinkId, delay: Duration, now: Instant) {
        let is_chosen = links.get(link).is_some_and(|peer| peer.is_outbound()) || links.outbound_count() == 0;
        if is_chosen && self.incoming.are_mostly_late(links, link, delay, now) {
            self.behind.seen(now, self.incoming.is_steadily_late(link));
        }
    }

    /// The node has taken a submission.
    pub fn took(&mut self) {
        self.rate += 1.0 / RATE_MEMORY;
        if let Some(quota) = &mut self.quota {
            quota.left -= 1.0;
        }
    }

    pub fn tick(&mut self, node: &Node<impl Pool>, is_caught_up: bool) {
        let (now, links) = (node.context.now, &node.links);
        let outbound = || links.iter().filter(|(link, peer)| peer.is_outbound() && links.is_lively(*link, now));
        if 2 * outbound().filter(|(_, peer)| peer.audience.is_strained).count() > outbound().count().max(2) {
            self.behind.seen(now, true);
        }
        // A backlog alone is no overload: it may come from a restart or a heal. But one that an overload left behind is
        // worked off first, or fresh traffic would take all the room for as long as clients press.
        self.has_backlog = self.is_congested(now) && (!is_caught_up || node.uploads.catching_up().count() >= 2);
        self.adjust_quota(now);
    }

    /// Why the node should take no more from clients, if so.
    pub fn busy(&self, now: Instant) -> Option<Busy> {
        self.overload(now).or(self.quota.as_ref().filter(|quota| quota.left < 1.0).map(|_| Busy::Behind))
    }

    /// Whether the node should not be asked for more.
    pub fn is_strained(&self, now: Instant) -> bool {
        self.clogged.counted_within(now, HOLD) || self.has_backlog
    }

    /// Whether slowness is general just now. Asking another peer would then only fetch everything twice.
    pub fn is_congested(&self, now: Instant) -> bool {
        self.behind.counted_within(now, FORBEARANCE)
    }

    fn overload(&self, now: Instant) -> Option<Busy> {
        let clogged = self.clogged.counted_within(now, HOLD).then_some(Busy::Uplink);
        clogged.or(self.behind.counted_within(now, HOLD).then_some(Busy::Behind))
    }

    fn adjust_quota(&mut self, now: Instant) {
        let seconds = (now - std::mem::replace(&mut self.ticked_at, now)).as_secs_f64();
        self.rate *= (-seconds / RATE_MEMORY).exp();
        if self.overload(now).is_some() {
            let before = self.quota.as_ref().map_or(self.rate, |quota| quota.per_second.min(2.0 * self.rate));
            let per_second = QUOTA_MIN.max(before * QUOTA_SHRINKS.powf(seconds));
            self.quota = Some(Quota { per_second, left: 0.0, reached_at: now, shrunk_at: now });
        } else if let Some(quota) = &mut self.quota {
            if quota.left < 1.0 {
                quota.reached_at = now;
            }
            let growth = if now - quota.shrunk_at < QUOTA_CAUTIOUS_FOR { QUOTA_GROWS } else { QUOTA_GROWS_BOLDLY };
            quota.per_second *= growth.powf(seconds);
            quota.left = (quota.left + quota.per_second * seconds).min(quota.per_second);
        }
        self.quota.take_if(|quota| now - quota.reached_at > FORBEARANCE);
    }
}

/// The links that have carried a parcel lately.
#[derive(Default)]
struct Witnesses(BTreeMap<LinkId, Witness>);

#[derive(Default)]
struct Witness {
    heard_at: Instant,
    /// The occasions on which it has been late since it was last on time, and when the last of them began.
    occasions: u8,
    occasion_at: Instant,
}

impl Witnesses {
    /// Notes a parcel. Returns whether it was late, and most of the others too.
    fn are_mostly_late(&mut self, links: &Links, link: LinkId, delay: Duration, now: Instant) -> bool {
        let is_late = delay > DELAY_MAX + links.round_trip(link);
        self.0.retain(|_, witness| now - witness.heard_at < WITNESS_FOR);
        let witness = self.0.entry(link).or_default();
        witness.heard_at = now;
        if !is_late {
            witness.occasions = 0;
        } else if witness.occasions == 0 || now - witness.occasion_at >= OCCASION {
            (witness.occasions, witness.occasion_at) = (witness.occasions.saturating_add(1), now);
        }
        let late = || self.0.values().filter(|witness| witness.occasions > 0).count();
        is_late && late() >= links.iter().take(2).count() && 2 * late() > self.0.len()
    }

    fn is_steadily_late(&self, link: LinkId) -> bool {
        self.0.get(&link).is_some_and(|witness| witness.occasions >= OCCASIONS_MIN)
    }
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
    fn seen(&mut self, now: Instant, is_steady: bool) {
        let first = self.spell.filter(|&(_, last)| now - last < WITNESS_FOR).map_or(now, |(first, _)| first);
        self.spell = Some((first, now));
        if is_steady && now - first >= PERSISTENCE || self.counted_within(now, FORBEARANCE) {
            self.counted_at = Some(now);
        }
    }

    fn counted_within(&self, now: Instant, duration: Duration) -> bool {
        self.counted_at.is_some_and(|at| now - at < duration)
    }
}
