//! When the network, or this node's line to it, cannot carry any more.
//!
//! An accepted transaction must reach everyone, so the only place to shed load is the door. A node turns clients away
//! for one of two reasons:
//!
//! - **The network is overloaded.** No node can tell that by itself: its own line may be slow, or its feeds hostile. So
//!   each says in its probes whether it is **behind**, which is when the flood comes late, and goes by the vote of its
//!   outbound peers. They may lie, so it believes them only if it has seen a surge or been late itself.
//! - **Its uplink is clogged**: its submissions back up on every link that it tries. It then **rations** the uplink,
//!   and spends it on getting each of them out once.
//!
//! A parcel that never arrives shows nothing: a node that is cut off is not busy.
//!
//! A heal makes the flood late too. But a network that carries a backlog beside the flood has room for the flood, and it
//! is the catching up that gives way. So a node that was **recovering** before any trouble began reports none.

mod clog;
mod door;
mod lateness;
mod load;

use std::time::Duration;

use crate::context::Context;
use crate::flood::{Feeds, Passage};
use crate::links::Links;
use crate::{Busy, Instant, LinkId};
use clog::Clog;
use door::Door;
use lateness::{AFTERMATH, Lateness, Quorum, Standard};
use load::Load;

const DELAY_MAX: Duration = Duration::from_millis(600);
const MOST_ARE_LATE: Standard =
    Standard { delay_max: DELAY_MAX, quorum: Quorum::Most, persistence: Duration::from_millis(800), occasions_min: 4 };
/// The queues of a surge are spread over every hop, so each grows slowly while seconds of backlog pile up in all.
/// And each moment of hesitation takes several to work off.
const IN_A_SURGE: Standard = Standard {
    delay_max: Duration::from_millis(200),
    quorum: Quorum::Any,
    persistence: Duration::ZERO,
    occasions_min: 3,
};
/// Twice the time that a heal may take. An overload that began within one would otherwise pass for it for ever.
const RECOVERY_MAX: Duration = Duration::from_secs(60);
/// How long a sign of its own makes a node believe the vote: time for the backlog of a surge to be worked off.
const BELIEF_LASTS: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Pressure {
    /// Of the parcels of feeds that the node chose.
    incoming: Lateness,
    /// Of all that it sends.
    outgoing: Lateness,
    clog: Clog,
    clogged_at: Option<Instant>,
    load: Load,
    recovering_since: Option<Instant>,
    is_behind: bool,
    /// When it last found the network overloaded, if that was lately. Likewise `clogged_at`.
    overloaded_at: Option<Instant>,
    believes_until: Instant,
    network_door: Door,
    uplink_door: Door,
    ticked_at: Instant,
}

impl Pressure {
    /// A parcel has been handed to the network, so long after it was due. That this was soon proves nothing, since the
    /// kernel and the line may hold seconds' worth.
    pub fn handed_over(&mut self, links: &Links, link: LinkId, delay: Duration, now: Instant) {
        if delay > DELAY_MAX + links.round_trip(link) {
            self.sent(links, link, delay, now);
        }
    }

    /// Something that this node sent took so long. The answer to an announcement shows that from end to end.
    pub fn sent(&mut self, links: &Links, link: LinkId, delay: Duration, now: Instant) {
        self.outgoing.witness(MOST_ARE_LATE, links, link, delay, now);
    }

    /// A peer that is told of submissions unasked has answered an announcement of this age.
    pub fn launch_answered(&mut self, links: &Links, link: LinkId, age: Duration, now: Instant) {
        self.clog.answered(link, age, links.round_trip(link), now);
    }

    /// A parcel of the flood has come with so many transactions.
    pub fn flooded(&mut self, count: usize) {
        self.load.flooded += count as f64;
    }

    /// A feed's parcel has come, so long after it was requested.
    pub fn fed(&mut self, links: &Links, link: LinkId, delay: Duration, now: Instant) {
        if is_chosen(links, link) {
            let standard = if self.load.is_surging() { IN_A_SURGE } else { MOST_ARE_LATE };
            self.incoming.witness(standard, links, link, delay, now);
        }
    }

    /// A parcel of a backlog has come with so many transactions.
    pub fn caught_up_on(&mut self, count: usize) {
        self.load.backlog += count as f64;
    }

    /// A client has submitted a transaction, which the node may have taken.
    pub fn offered(&mut self, is_taken: bool) {
        self.load.offered += 1.0;
        self.load.taken += f64::from(is_taken);
    }

    pub fn tick(&mut self, context: &mut Context, links: &Links, feeds: &Feeds, passage: Passage) {
        let now = context.now;
        let elapsed = now - std::mem::replace(&mut self.ticked_at, now);
        let remember =
            |at: Option<Instant>, is_now: bool| is_now.then_some(now).or(at).filter(|&at| now - at < AFTERMATH);
        self.load.tick(elapsed, self.network_door.is_wide_open());
        let (is_surging, is_recovering) = (self.load.is_surging(), self.review_recovery(now));

        // Subscribers can be late on purpose, so they count only beside a surge, which they cannot fake.
        let is_late = self.incoming.is_current(now) || self.outgoing.is_current(now) && is_surging;
        self.is_behind = is_late && !is_recovering;
        if is_surging || self.is_behind {
            self.believes_until = now + BELIEF_LASTS;
        }
        let is_overloaded = now < self.believes_until && are_most_peers_behind(links, now);
        self.overloaded_at = remember(self.overloaded_at, is_overloaded);
        self.network_door.tick(context, elapsed, is_overloaded, self.load.total());

        // Until the node has found a peer to trust, all that it tells may be answering late on purpose.
        let can_tell = feeds.has_ever_trusted() || self.load.is_alone();
        let is_backed_up = |link| can_tell && links.get(link).is_some_and(|peer| peer.is_backed_up);
        let is_clogged = self.clog.tick(now, passage, self.is_rationing(), is_backed_up) && !is_recovering;
        self.clogged_at = remember(self.clogged_at, is_clogged);
        self.uplink_door.tick(context, elapsed, is_clogged, self.load.taken);
    }

    /// Why the node should take no more from clients, if so.
    pub fn busy(&self) -> Option<Busy> {
        (!self.network_door.is_open()).then_some(Busy::Behind).or((!self.uplink_door.is_open()).then_some(Busy::Uplink))
    }

    /// The node's vote on whether the network is overloaded.
    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    /// Whether the node should not be asked for more.
    pub fn is_strained(&self, now: Instant) -> bool {
        self.outgoing.is_current(now)
    }

    /// Whether its uplink has been clogged so lately that it should send nothing that others can.
    pub fn is_rationing(&self) -> bool {
        self.clogged_at.is_some()
    }

    /// Whether every link is slow just now. Asking another peer would then only fetch everything twice.
    pub fn is_congested(&self, now: Instant) -> bool {
        self.incoming.is_recent(now) || self.is_overloaded()
    }

    /// Whether the network or its own uplink has lately been found overloaded.
    pub fn is_overloaded(&self) -> bool {
        self.overloaded_at.is_some() || self.is_rationing()
    }

    /// Returns whether the node is catching up on something other than what an overload left behind.
    fn review_recovery(&mut self, now: Instant) -> bool {
        let is_untroubled = !self.is_behind && self.overloaded_at.is_none() && self.clogged_at.is_none();
        let since = self.recovering_since.or(is_untroubled.then_some(now));
        self.recovering_since = since.filter(|_| self.load.is_catching_up());
        self.recovering_since.is_some_and(|since| now - since < RECOVERY_MAX)
    }
}

/// It takes two at the least.
fn are_most_peers_behind(links: &Links, now: Instant) -> bool {
    let voters = || links.outbound().filter(|&(link, _)| links.is_lively(link, now));
    2 * voters().filter(|(_, peer)| peer.audience.is_behind).count() > voters().count().max(2)
}

fn is_chosen(links: &Links, link: LinkId) -> bool {
    links.get(link).is_some_and(|peer| peer.is_outbound()) || links.outbound_count() == 0
}
