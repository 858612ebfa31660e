//! What a node knows that it may lack, without asking its peers. The status and `/readyz` name all of it.

use std::ops::Range;
use tidewire_protocol::{PeerDoubt, PeerStatus, Status};

use super::Api;
use crate::status::MayLack;

const ALL_STAMPS: Range<u64> = 0..u64::MAX;

impl Api {
    /// It is empty only if nothing that the node knows of would refuse a digest of the whole pool.
    pub(super) fn may_lack(&self, status: &Status, stands_alone: bool) -> Vec<MayLack> {
        let mut all = if stands_alone { Vec::new() } else { by_the_protocol(status) };
        let is_named = !stands_alone && !status.completeness().is_whole();
        if !is_named && !self.caught_up().holds_for(&self.pool) {
            all.push(entry("the node has lost or cannot read part of its pool, or has just been held up", ALL_STAMPS));
        }
        all
    }
}

fn by_the_protocol(status: &Status) -> Vec<MayLack> {
    if !status.caught_up {
        return vec![entry("the node has not caught up", ALL_STAMPS)];
    }
    let own = [
        (
            "a peer has shown more than has come, or all the node's outbound peers are behind",
            0..status.unverified_before_ms.unwrap_or(0),
        ),
        ("a peer that has left or is slow may have held more", status.unproven_ms.clone()),
        ("peers have named transactions that have not come", if status.missing > 0 { ALL_STAMPS } else { 0..0 }),
    ];
    let own = own.into_iter().filter(|(_, stamps)| !stamps.is_empty()).map(|(reason, stamps)| entry(reason, stamps));
    own.chain(status.peers.iter().filter_map(by_a_peer)).collect()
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
    MayLack { reason: reason.into(), from_ms: stamps.start, to_ms: (stamps.end < u64::MAX).then_some(stamps.end) }
}
