//! The peers that are late with what the node has accepted, and will be as late with what it accepts next.
//!
//! Such a *laggard* is a [follower](super::followers), or pulls a [backlog](super::backlog) that new submissions descend from.
//! Only what was accepted since the line has been short makes one. A newcomer that pulls history is none.

use std::collections::BTreeMap;
use std::time::Duration;

use super::watch::{is_witness, witnesses};
use crate::flood::uplink::Arrears;
use crate::links::Links;
use crate::uploads::{Class, Uploads};
use crate::{Instant, LinkId};

/// A laggard comes back for more within this time.
const LAGS_FOR: Duration = Duration::from_secs(5);
/// Most have caught up in so long, and clients need not do more for those.
const GRACE: Duration = Duration::from_secs(18);
/// A shortage is over once the line has had room for so long, and nobody has lagged.
const SHORT_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Laggards {
    /// Where in the pool the shortage began, and when it was last seen.
    shortage: Option<(u64, Instant)>,
    lags: BTreeMap<LinkId, Lag>,
    capped_until: Instant,
}

struct Lag {
    since: Instant,
    seen_at: Instant,
    /// Otherwise one copy will do for all such peers.
    is_follower: bool,
}

impl Laggards {
    /// The line is short, and what lies in the pool from here on may not have reached all peers.
    pub fn note_shortage(&mut self, now: Instant, position: u64) {
        self.shortage = Some((self.shortage.map_or(position, |(start, _)| start.min(position)), now));
    }

    pub fn is_since_shortage(&self, position: u64) -> bool {
        self.shortage.is_some_and(|(start, _)| position >= start)
    }

    pub fn add(&mut self, now: Instant, link: LinkId, is_follower: bool) {
        let since = self.lags.get(&link).map_or(now, |lag| lag.since);
        self.lags.insert(link, Lag { since, seen_at: now, is_follower });
    }

    pub fn remove(&mut self, link: LinkId) {
        self.lags.remove(&link);
    }

    pub fn contains(&self, link: LinkId) -> bool {
        self.lags.contains_key(&link)
    }

    /// A peer's pull has to wait, which shows nothing new.
    pub fn held_up(&mut self, now: Instant, link: LinkId) {
        self.lags.entry(link).and_modify(|lag| lag.seen_at = now);
    }

    pub fn tick(&mut self, now: Instant, links: &Links, uploads: &Uploads, has_children: bool) -> Option<Arrears> {
        let waiting = Vec::from_iter(uploads.capped(Class::Repair).filter(|&link| self.contains(link)));
        waiting.iter().for_each(|&link| self.held_up(now, link));
        self.lags.retain(|&link, lag| now - lag.seen_at < LAGS_FOR && links.get(link).is_some());
        if self.lags.is_empty() {
            self.shortage.take_if(|(_, seen_at)| now - *seen_at > SHORT_FOR);
            return None;
        }
        self.shortage.iter_mut().for_each(|(_, seen_at)| *seen_at = now);
        if self.lags.values().all(|lag| now - lag.since < GRACE) {
            return None;
        }
        let queueing = witnesses(links).filter(|peer| peer.round_trip().has_standing_queue()).count();
        if !waiting.is_empty() {
            self.capped_until = now + LAGS_FOR;
        }
        Some(Arrears {
            followers: self.lags.values().filter(|lag| lag.is_follower).count(),
            do_children_wait: has_children && (!waiting.is_empty() || 2 * queueing > witnesses(links).count()),
            is_capped: now < self.capped_until,
            has_witness: self.lags.keys().filter_map(|&link| links.get(link)).any(|peer| is_witness(links, peer)),
        })
    }
}
