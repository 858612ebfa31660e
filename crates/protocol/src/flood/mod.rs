//! The flood: cheap, fast, and allowed to miss.
//!
//! A node hears of each transaction from two feeds of its own choosing, however many links it has. That is why the cost
//! does not grow with the links, and why no number of inbound peers can capture a node. What the flood misses, the
//! repair finds.

mod announcer;
mod coverage;
mod custody;
mod feeds;
mod launch;
mod recents;
mod requester;
mod settling;

pub(crate) use announcer::Announcer;
pub(crate) use feeds::Feeds;
pub(crate) use launch::Passage;
pub(crate) use requester::{Hearing, Names, Requester};
pub(crate) use settling::Settling;

use crate::LinkId;
use crate::links::Peer;

/// Keeps only the candidates that pass a test, unless none does.
fn prefer(candidates: &mut Vec<(LinkId, &Peer)>, test: impl Fn(&Peer) -> bool) {
    if candidates.iter().any(|(_, peer)| test(peer)) {
        candidates.retain(|(_, peer)| test(peer));
    }
}
