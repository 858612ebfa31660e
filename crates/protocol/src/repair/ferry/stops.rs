//! Which node of a row of full ones gives from its own pool.
//!
//! No node on the way can tell whether its pool is wanted more than what lies beyond it. So the one that begins the crossing
//! decides: every other one goes through, and the rest *stop* at each node of the row in turn. For that, full nodes tell their
//! peers how long a row they begin.

use std::collections::BTreeMap;

use super::HOPS_MAX;
use crate::context::Context;
use crate::links::Links;
use crate::wire::{Features, STOP};
use crate::{LinkId, Message};

/// A node that has more to give keeps the stop, but for no more turns than these. A liar could go on for ever.
const STAYS_MAX: u8 = 8;

#[derive(Default)]
pub(super) struct Stops {
    /// The length of the row that each peer has said it begins, and of the one that it has been told of.
    heard: BTreeMap<LinkId, u8>,
    told: BTreeMap<LinkId, u8>,
    /// For each peer with room, and each full one.
    turns: BTreeMap<[LinkId; 2], Turn>,
}

#[derive(Default)]
struct Turn {
    is_stop: bool,
    depth: u8,
    stays: u8,
}

/// At which node an Extend has the crossing stop, if at any. Its receiver is the first.
pub(super) fn depth_of(hops: u8) -> Option<u8> {
    hops.checked_sub(STOP).filter(|depth| (1..=HOPS_MAX).contains(depth))
}

impl Stops {
    pub fn hear(&mut self, link: LinkId, length: u8) {
        self.heard.insert(link, length.min(HOPS_MAX));
    }

    pub fn row_of(&self, link: LinkId) -> u8 {
        self.heard.get(&link).copied().unwrap_or(0)
    }

    /// Tells each peer of the longest row that does not lead back to it. A ring counts as the longest that can be crossed.
    pub fn tell(&mut self, context: &mut Context, links: &Links, is_full: bool) {
        if !is_full {
            return std::mem::take(&mut self.told).into_keys().for_each(|link| context.send(link, Message::Row(0)));
        }
        let rows = Vec::from_iter(links.iter().map(|(link, peer)| (self.row_of(link), peer.link.key)));
        let longest_but = |key| rows.iter().filter(|it| Some(it.1) != key).max().copied();
        let longest = longest_but(None);
        let second = longest_but(longest.map(|(_, key)| key));
        for (link, peer) in links.iter().filter(|(_, peer)| peer.features.has(Features::FERRY)) {
            let beyond = longest.filter(|&(_, key)| key != peer.link.key).or(second);
            let length = HOPS_MAX.min(1 + beyond.map_or(0, |(length, _)| length));
            if self.told.insert(link, length) != Some(length) {
                context.send(link, Message::Row(length));
            }
        }
    }

    /// Where the next crossing between a peer with room and a full one stops, unless it goes through.
    pub fn next(&mut self, [with_room, full]: [LinkId; 2], has_more_at: impl Fn(u8) -> bool) -> Option<u8> {
        let length = Some(self.row_of(full)).filter(|&length| length > 0)?;
        let turn = self.turns.entry([with_room, full]).or_insert(Turn { is_stop: true, ..Turn::default() });
        turn.is_stop = !turn.is_stop;
        if !turn.is_stop {
            return None;
        }
        turn.stays += 1;
        if turn.stays > STAYS_MAX || turn.depth > length || !has_more_at(turn.depth) {
            (turn.depth, turn.stays) = (if turn.depth < length { turn.depth + 1 } else { 1 }, 0);
        }
        Some(turn.depth)
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.heard.remove(&link);
        self.told.remove(&link);
        self.turns.retain(|ends, _| !ends.contains(&link));
    }
}
