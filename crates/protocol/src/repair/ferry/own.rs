//! When a full node that is asked for a passage answers from its own pool instead.
//!
//! That ends the crossing there. If the node has no other peer to lead on to, nothing is lost by it. Otherwise it does so only
//! for submissions that no peer is known to hold, and ever more seldom while little is taken. Among full peers it never learns
//! that they have arrived, and a row of such nodes would let no crossing through.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::{Instant, LinkId};

/// The pause after a turn, which doubles. Sixteen nodes in a row then take under half of the crossings.
const PAUSES: [Duration; 2] = [Duration::from_secs(20), Duration::from_secs(80)];
/// After a load of so many there may be more, so there is no pause.
const MANY_FROM: usize = 16;

#[derive(Default)]
pub(in crate::repair) struct OwnTurns {
    /// The askers that are having one.
    open: BTreeSet<LinkId>,
    /// For each asker, when its last began, and the pause after that.
    last: BTreeMap<LinkId, (Instant, Duration)>,
}

impl OwnTurns {
    pub fn is_due(&self, now: Instant, asker: LinkId) -> bool {
        self.last.get(&asker).is_none_or(|&(at, pause)| now - at >= pause)
    }

    pub fn begin(&mut self, now: Instant, asker: LinkId) {
        let pause = self.last.get(&asker).map_or(Duration::ZERO, |&(_, pause)| 2 * pause);
        self.last.insert(asker, (now, pause.clamp(PAUSES[0], PAUSES[1])));
        self.open.insert(asker);
    }

    pub fn end(&mut self, asker: LinkId) {
        self.open.remove(&asker);
    }

    /// Whether a peer's surveys are to be answered though the node is full.
    pub fn is_open(&self, link: LinkId) -> bool {
        self.open.contains(&link)
    }

    /// A peer has pulled so many from the node's pool.
    pub fn served(&mut self, link: LinkId, count: usize) {
        if count >= MANY_FROM && self.is_open(link) {
            self.last.remove(&link);
        }
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.end(link);
        self.last.remove(&link);
    }
}
