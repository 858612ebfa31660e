//! How close to expiry the repair goes.
//!
//! As a rule it leaves out what has expired at a peer, or is about to at either end. But a node that starts empty must not
//! admit a child before a parent that is alive by its own clock. If it waited for such a parent to expire, the next
//! generation would have gone from its peers meanwhile, and so on for ever. So once it has pulled such a child, it *races*:
//!
//! 1. It pulls from its own oldest slice on. Peers keep what has expired for as long as clocks may differ, if they have room.
//! 2. Some parents are gone even so, and have to be waited out. It keeps what it could not fetch again after that.

use std::time::Duration;
use tidewire_transaction::{Slice, Transaction};

use crate::context::Context;
use crate::holdings::Holdings;
use crate::links::Peer;
use crate::types::range::BUCKET;
use crate::wire::Keeping;
use crate::{LinkId, Pool, SliceRange};

/// Once the parents at the edge of expiry have gone here too, it takes this long to get clear of that edge.
const RACE_TIME: Duration = Duration::from_secs(5);

/// How many of the oldest slices are left out with this peer.
pub(crate) fn expiry_margin(context: &Context, holdings: &Holdings<impl Pool>, peer: &Peer) -> u64 {
    if context.now >= holdings.orphans.races_expiry_until {
        return surely_expired_at(context, peer) + BUCKET;
    }
    let grace_ms = context.config.lifetime.max_clock_error_ms;
    let round_trip = peer.round_trip().least().as_millis() as u64 / Slice::MS + 1;
    expired_at(context, peer).saturating_sub(grace_ms / Slice::MS) + round_trip.min(BUCKET)
}

/// What is about to expire at either end would differ for no reason.
pub(crate) fn first_compared(context: &Context, holdings: &Holdings<impl Pool>, peer: &Peer) -> Slice {
    let margin = expiry_margin(context, holdings, peer);
    let margin = if context.now < holdings.orphans.races_expiry_until { margin } else { margin + BUCKET };
    Slice((holdings.span().start.0 + margin) / BUCKET * BUCKET)
}

/// The last slice that is pulled from a peer, which its orphans may limit. What an outbound one is about to lose cannot wait.
pub(crate) fn last_to_pull(context: &Context, holdings: &Holdings<impl Pool>, (link, peer): (LinkId, &Peer)) -> Slice {
    let cannot_wait = if peer.is_outbound() { expiring_end(context, holdings, peer) } else { Slice(0) };
    match holdings.orphans.pull_limit_of(link, peer.round_trip().least()) {
        Some(last) if holdings.orphans.has_overflowed(link) => last,
        last => last.map_or(SliceRange::END_MAX, |last| last.max(cannot_wait)),
    }
}

/// Where the slices end that will have expired at a peer, or nearly, by the time that its oldest have expired here.
pub(crate) fn expiring_end(context: &Context, holdings: &Holdings<impl Pool>, peer: &Peer) -> Slice {
    Slice(holdings.span().start.0 + 2 * expired_at(context, peer) + 4 * BUCKET)
}

/// Begins or prolongs a race, if these call for one. A stranger can stage that, but gains no room by it.
pub(crate) fn note_pulled(
    context: &Context,
    holdings: &mut Holdings<impl Pool>,
    (link, peer): (LinkId, &Peer),
    bodies: &[Transaction],
) {
    let (start, expiring_end) = (holdings.span().start, expiring_end(context, holdings, peer));
    let left_out = SliceRange { start, end: Slice(start.0 + expired_at(context, peer) + 2 * BUCKET) };
    let lead = peer.clock_lead.min(Duration::from_millis(context.config.lifetime.max_clock_error_ms));
    let orphans = &mut holdings.orphans;
    for body in bodies {
        let (slice, is_orphan) = (body.id().slice(), orphans.contains(body.id()));
        let is_expiring = is_orphan && slice < expiring_end;
        if is_expiring && peer.is_outbound() {
            orphans.credit_for(link, body.id());
        }
        let may_need_left_out = is_orphan && body.parents().any(|parent| left_out.contains(parent.slice()));
        let is_still_at_edge = context.now < orphans.races_expiry_until && left_out.contains(slice);
        if is_expiring || may_need_left_out || is_still_at_edge {
            orphans.races_expiry_until = orphans.races_expiry_until.max(context.now + lead + RACE_TIME);
        }
    }
}

/// How many of the node's oldest slices a peer surely holds no more. Only those may be denied unasked.
fn surely_expired_at(context: &Context, peer: &Peer) -> u64 {
    if peer.keeping != Keeping::No {
        0
    } else {
        expired_at(context, peer).min(peer.expiry_lead.as_millis() as u64 / Slice::MS)
    }
}

/// How many have expired by its clock. One that is further ahead may be going by its reckoning.
fn expired_at(context: &Context, peer: &Peer) -> u64 {
    let lifetime = context.config.lifetime;
    (peer.clock_lead.as_millis() as u64).min(lifetime.max_clock_error_ms) / Slice::MS
}
