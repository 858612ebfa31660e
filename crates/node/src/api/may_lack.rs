//! What a node knows that it may lack, without asking its peers. The status, `/readyz` and each refusal of a digest name all of it.

use std::ops::Range;
use tidewire_protocol::{GapCause, PeerDoubt, PeerStatus, Status};
use tidewire_transaction::Slice;

use super::Api;
use super::stamps::{ALL_STAMPS, StampSet};
use crate::driver::Snapshot;
use crate::status::{Gap, MayLack};

impl Api {
    /// It has every stamp for which the node would refuse a digest before it asks its peers, and what it has heard from those.
    pub(super) fn may_lack(&self, Snapshot { status, stands_alone, lost_ms, .. }: &Snapshot) -> Vec<MayLack> {
        let damaged = self.pool.doubted_slices().map(|it| it.start.start_ms()..it.end.0.saturating_mul(Slice::MS));
        let lost = StampSet::from_iter(damaged.into_iter().chain([lost_ms.clone()]));
        let mut all = if *stands_alone { Vec::new() } else { by_the_protocol(status, &lost) };
        let caught_up = self.caught_up();
        let own = StampSet::from_iter(caught_up.may_lack(&self.pool)).without(all.iter().map(|it| it.stamps.range()));
        let reason = "the node has lost or cannot read part of its pool, or has just been held up";
        all.extend(own.ranges().map(|stamps| entry(reason, stamps)));
        if all.is_empty() {
            let unsure =
                if caught_up.holds_for(&self.pool) { self.milestones.last_refusal() } else { Some(ALL_STAMPS) };
            all.extend(unsure.map(|stamps| entry("its peers have not just confirmed that they hold no more", stamps)));
        }
        all
    }
}

/// The protocol counts what the node has `lost` as unproven, but that is no peer's doing.
fn by_the_protocol(status: &Status, lost: &StampSet) -> Vec<MayLack> {
    if !status.caught_up {
        return vec![entry("the node has not caught up", ALL_STAMPS)];
    }
    let mut all = Vec::from_iter(status.gaps.iter().map(by_a_gap).chain(status.peers.iter().filter_map(by_a_peer)));
    let unproven = StampSet::from_iter(status.unproven_parts_ms.iter().cloned()).without(lost.ranges());
    let rest = unproven.without(all.iter().map(|it| it.stamps.range()));
    all.extend(
        rest.ranges().map(|stamps| entry("a peer that is slow, or a node beyond its peers, may hold more", stamps)),
    );
    let others = [
        (
            "a peer has shown more than has come, or all the node's outbound peers are behind",
            0..status.unverified_before_ms.unwrap_or(0),
        ),
        ("peers have named transactions that have not come", status.missing_ms.clone()),
    ];
    all.extend(
        others.into_iter().filter(|(_, stamps)| !stamps.is_empty()).map(|(reason, stamps)| entry(reason, stamps)),
    );
    all
}

fn by_a_gap(gap: &tidewire_protocol::Gap) -> MayLack {
    let deed = match gap.cause {
        GapCause::Unarrived => "had shown transactions that have not come",
        GapCause::HeldAlone => "held transactions that no other node had confirmed",
        GapCause::NeverCovered => "was passing on a backlog",
        GapCause::NoClaim => "held other transactions than this node",
        GapCause::Undescribed => "may have held more",
    };
    entry(&format!("{} has left, and {deed}", Gap::from(gap).peer_name()), gap.created_ms.clone())
}

fn by_a_peer(peer: &PeerStatus) -> Option<MayLack> {
    let (doubt, stamps) = peer.doubt.clone()?;
    let deed = match doubt {
        PeerDoubt::Unanswering => "does not say what it holds",
        PeerDoubt::HoldsMore => "has shown more than it has sent",
        PeerDoubt::MayLack => "says that it may itself lack some",
    };
    let address = peer.dialled.as_ref().map_or_else(String::new, |address| format!(" ({address})"));
    Some(entry(&format!("the peer on link {}{address} {deed}", peer.link.0), stamps))
}

fn entry(reason: &str, stamps: Range<u64>) -> MayLack {
    MayLack { reason: reason.into(), stamps: stamps.into() }
}
