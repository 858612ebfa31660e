//! The peers that are late with what the node has accepted, and are not gaining.
//!
//! A peer *lags* while it pulls what was accepted seconds ago, and is a [follower](super::followers), or pulls a
//! [backlog](super::backlog) that new submissions may descend from. Only what was accepted since the line has been short counts,
//! so a newcomer that pulls history does not. Most catch up by themselves. One that has fallen half as far behind again, or
//! has long come no closer, is in *arrears* until it has, and clients have to [do more](crate::flood::uplink) for it.

use std::collections::BTreeMap;
use std::time::Duration;

use super::trail::Trail;
use super::watch::witnesses;
use crate::flood::uplink::Arrears;
use crate::links::Links;
use crate::uploads::{Class, Uploads};
use crate::{Instant, NodeKey};

/// A peer that lags comes back for more within this time.
const LAGS_FOR: Duration = Duration::from_secs(5);
/// Pulls are not quite in order, so the oldest of so long shows how far a peer has come.
const SPELL: Duration = Duration::from_secs(6);
/// A backlog of chains seems to get no closer until the peer has reached the children that it has kept.
const STALLED_AFTER: Duration = Duration::from_secs(48);
/// A shortage is over once the line has had room for so long, and nobody has lagged.
const SHORT_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Laggards {
    pub trail: Trail,
    /// Where the shortage began, and when it was last seen.
    shortage: Option<(u64, Instant)>,
    /// Two listeners may have a link each way, and pull over either.
    lags: BTreeMap<NodeKey, Lag>,
    capped_until: Instant,
}

#[derive(Default)]
struct Lag {
    seen_at: Instant,
    /// Otherwise one copy will do for all such peers.
    is_follower: bool,
    spell_ends_at: Instant,
    /// The least position that it has pulled in this spell, and in the last in which it pulled.
    oldest: Option<u64>,
    reached: u64,
    /// The fewest bytes that it has been behind, and when.
    closest: Option<(u64, Instant)>,
    is_in_arrears: bool,
}

impl Laggards {
    /// The line is short, and what lies in the pool from here on may not have reached all peers.
    pub fn note_shortage(&mut self, now: Instant, position: u64) {
        self.shortage = Some((self.shortage.map_or(position, |(start, _)| start.min(position)), now));
    }

    pub fn is_since_shortage(&self, position: u64) -> bool {
        self.shortage.is_some_and(|(start, _)| position >= start)
    }

    /// A peer is late with what it has pulled at this position.
    pub fn add(&mut self, now: Instant, peer: NodeKey, position: u64, is_follower: bool) {
        let lag = self.lags.entry(peer).or_insert(Lag { spell_ends_at: now + SPELL, ..Lag::default() });
        (lag.seen_at, lag.is_follower) = (now, is_follower);
        lag.oldest = Some(lag.oldest.map_or(position, |oldest| oldest.min(position)));
    }

    pub fn remove(&mut self, peer: NodeKey) {
        self.lags.remove(&peer);
    }

    pub fn contains(&self, peer: NodeKey) -> bool {
        self.lags.contains_key(&peer)
    }

    /// A peer's pull has to wait, which shows nothing new.
    pub fn held_up(&mut self, now: Instant, peer: NodeKey) {
        self.lags.entry(peer).and_modify(|lag| lag.seen_at = now);
    }

    /// `is_line_suspect` says whether the first hop's answers wait, and the node's own submissions could be why.
    pub fn tick(
        &mut self,
        now: Instant,
        links: &Links,
        uploads: &Uploads,
        is_line_suspect: bool,
        has_children: bool,
    ) -> Option<Arrears> {
        let capped = uploads.capped(Class::Repair).filter_map(|link| Some(links.get(link)?.link.key));
        let waiting = Vec::from_iter(capped.filter(|&peer| self.contains(peer)));
        waiting.iter().for_each(|&peer| self.held_up(now, peer));
        self.lags.retain(|_, lag| now - lag.seen_at < LAGS_FOR);
        self.lags.values_mut().filter(|lag| now >= lag.spell_ends_at).for_each(|lag| lag.end_spell(now, &self.trail));
        self.shortage.iter_mut().filter(|_| !self.lags.is_empty()).for_each(|(_, seen_at)| *seen_at = now);
        self.shortage.take_if(|(_, seen_at)| now - *seen_at > SHORT_FOR);
        if !waiting.is_empty() {
            self.capped_until = now + LAGS_FOR;
        }
        let is_queueing = !self.lags.is_empty() && is_line_suspect && are_most_queueing(links);
        // Nothing tells how full a line without a cap is, so a share of it soon grows to all of it.
        for lag in self.lags.values_mut().filter(|_| is_queueing && now >= self.capped_until) {
            lag.is_in_arrears |= lag.is_follower && lag.closest.is_some();
        }
        if !self.lags.values().any(|lag| lag.is_in_arrears) {
            return None;
        }
        Some(Arrears {
            followers: self.lags.values().filter(|lag| lag.is_follower).count().min(links.iter().count()),
            is_urgent: has_children && !waiting.is_empty() || is_queueing,
            is_capped: now < self.capped_until,
            has_witness: witnesses(links).any(|peer| self.contains(peer.link.key)),
        })
    }
}

fn are_most_queueing(links: &Links) -> bool {
    2 * witnesses(links).filter(|peer| peer.round_trip().has_standing_queue()).count() > witnesses(links).count()
}

impl Lag {
    fn end_spell(&mut self, now: Instant, trail: &Trail) {
        self.reached = self.oldest.take().unwrap_or(self.reached);
        let gap = trail.bytes_since(self.reached);
        let (least, at) = self.closest.filter(|&(least, _)| least <= gap).unwrap_or((gap, now));
        let patience = if gap > least + least / 2 { 2 * SPELL } else { STALLED_AFTER };
        self.is_in_arrears |= now - at >= patience;
        (self.closest, self.spell_ends_at) = (Some((least, at)), now + SPELL);
    }
}
