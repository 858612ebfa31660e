//! Stretches in which a peer is known to differ, and the order in which they are worth following.

use rand::Rng;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_transaction::Slice;

use super::{BACKLOG_MIN, SMALL_REPAIR_MAX};
use crate::context::Context;
use crate::holdings::{Gap, STUFFED_FROM};
use crate::standing::Rank;
use crate::stretch::BEAT;
use crate::wire::{Claim, SHORT_IDS_MAX, Zone};
use crate::{Instant, LinkId, Stretch};

/// Enough for a path down the tree with all the siblings along it.
/// A peer's next probe brings back any that are dropped.
const LEADS_PER_PEER_MAX: usize = 96;
const SURE_LEAD_LIFE: Duration = Duration::from_secs(10);
const DOUBTFUL_LEAD_LIFE: Duration = Duration::from_secs(3);
/// A doubtful stretch is surveyed down to this size before it is traded. That is cheaper than hashing it, and often
/// turns up a part in which the peer does hold more.
const DOUBTFUL_TRADE_MAX: u64 = 2048;
/// But each latecomer makes one more part differ for nothing, and one sketch of the whole sees past them all.
const DOUBTFUL_TRADE_PER_LATECOMER: u64 = 512;
/// Outside the newest zone latecomers come from wrong clocks, and keep coming. Only trades of whole beats make the
/// search among them a sweep, so there two of them are enough for that at the peak.
const DOUBTFUL_TRADE_PER_WRONG_CLOCK: u64 = 3072;
/// From this gain on, a trade counts as catching up.
const GAIN_LARGE: u64 = 8;

/// One peer's claim about one stretch, which does not match what this node has.
#[derive(Debug, Clone, Copy)]
pub(super) struct Lead {
    pub link: LinkId,
    /// The peer's, when the lead was found.
    pub rank: Rank,
    /// Since when its record has been clean.
    pub clean_since: Instant,
    pub stretch: Stretch,
    pub claim: Claim,
    pub gap: Gap,
    pub place: Place,
    /// The peer holds more than this node, and has been as good as its word.
    /// So following the lead must bring something.
    pub is_sure: bool,
    /// All of the stretch lies in the time that this node takes transactions from.
    pub is_in_span: bool,
    /// The flood is still bringing some of the stretch. See [`Stragglers`](super::stragglers::Stragglers).
    pub has_stragglers: bool,
    pub found_at: Instant,
}

/// The zone of the probe that a lead descends from, and whether it is still the whole of that.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Place {
    pub zone: Zone,
    pub is_whole: bool,
}

impl Place {
    pub fn within(self) -> Self {
        Self { is_whole: false, ..self }
    }
}

impl Lead {
    /// Whether the next step is a trade, or a survey.
    pub fn calls_for_trade(&self) -> bool {
        let is_sweep = self.place.zone != Zone::Newest && self.stretch.width() <= BEAT;
        let per_latecomer = if is_sweep { DOUBTFUL_TRADE_PER_WRONG_CLOCK } else { DOUBTFUL_TRADE_PER_LATECOMER };
        let doubtful_max = DOUBTFUL_TRADE_MAX + per_latecomer * self.gap.held_back;
        // Among stragglers every slice differs, so surveying a beat would rule nothing out.
        let is_worth_it_whole = self.is_sure || self.has_stragglers && !self.place.is_whole;
        let size_max = if is_worth_it_whole { u64::MAX } else { doubtful_max }.min(SHORT_IDS_MAX as u64);
        self.stretch.width() == 1 || self.is_in_span && self.gap.larger() <= size_max
    }

    /// Whether the next step is to trade a stuffed slice, which has both ends read all of it several times.
    pub fn is_stuffed_trade(&self) -> bool {
        self.stretch.width() == 1 && self.gap.ours > STUFFED_FROM
    }

    /// How many transactions a trade is sure to bring.
    pub fn sure_gain(&self) -> u64 {
        if self.is_sure && self.calls_for_trade() { self.gap.lacking().min(SHORT_IDS_MAX as u64) } else { 0 }
    }

    /// Whether it is sure, and on more than a stranger's word.
    pub fn is_credible(&self) -> bool {
        self.is_sure && self.rank > Rank::Stranger
    }

    /// Whether a few stragglers would account for it, be they still on their way to the peer or to this node.
    pub fn may_be_stragglers(&self) -> bool {
        self.gap.lacking() <= if self.has_stragglers { SMALL_REPAIR_MAX as u64 } else { 0 }
    }

    pub fn is_backlog(&self) -> bool {
        self.sure_gain() > BACKLOG_MIN as u64
    }

    /// Whether it is too much for the live lane.
    pub fn is_bulk(&self) -> bool {
        self.sure_gain() > SMALL_REPAIR_MAX as u64
    }

    pub fn is_large_trade(&self) -> bool {
        self.sure_gain() >= GAIN_LARGE
    }
}

#[derive(Default)]
pub(super) struct Leads {
    /// Each peer's leads, by their first slice. They never overlap.
    peers: BTreeMap<LinkId, BTreeMap<Slice, Lead>>,
    /// Whose turn it is among the kinds of doubtful lead.
    turn: usize,
}

impl Leads {
    pub fn len(&self) -> usize {
        self.peers.values().map(BTreeMap::len).sum()
    }

    /// Forgets what was known about a peer in a stretch, since there is newer word.
    pub fn forget(&mut self, link: LinkId, stretch: Stretch) {
        self.peers.entry(link).and_modify(|leads| leads.retain(|_, lead| !lead.stretch.overlaps(&stretch)));
    }

    pub fn add(&mut self, lead: Lead) {
        let leads = self.peers.entry(lead.link).or_default();
        leads.insert(lead.stretch.start, lead);
        if leads.len() > LEADS_PER_PEER_MAX {
            let least =
                leads.values().max_by_key(|lead| (!lead.is_sure, lead.place.zone != Zone::Newest, lead.stretch.start));
            if let Some(start) = least.map(|lead| lead.stretch.start) {
                leads.remove(&start);
            }
        }
    }

    pub fn remove(&mut self, lead: &Lead) {
        if let Some(leads) = self.peers.get_mut(&lead.link) {
            leads.remove(&lead.stretch.start);
        }
    }

    pub fn forget_peer(&mut self, link: LinkId) {
        self.peers.remove(&link);
    }

    /// The sure leads that a zone has been narrowed down to with one peer.
    pub fn narrowed(&self, link: LinkId, zone: Zone) -> impl Iterator<Item = &Lead> {
        let leads = self.peers.get(&link).into_iter().flat_map(BTreeMap::values);
        leads.filter(move |lead| lead.is_sure && lead.place == Place { zone, is_whole: false })
    }

    /// Whether some peer is sure to hold a good deal in a stretch around this slice.
    pub fn promise_around(&self, slice: Slice) -> bool {
        let nearest = self.peers.values().filter_map(|leads| leads.range(..=slice).next_back());
        nearest
            .into_iter()
            .any(|(_, lead)| lead.stretch.contains(slice) && lead.is_credible() && lead.gap.lacking() >= GAIN_LARGE)
    }

    pub fn tick(&mut self, now: Instant) {
        self.peers.retain(|_, leads| {
            leads
                .retain(|_, lead| now - lead.found_at < if lead.is_sure { SURE_LEAD_LIFE } else { DOUBTFUL_LEAD_LIFE });
            !leads.is_empty()
        });
    }

    /// The sure leads, the most urgent first: the oldest, since parents are older than their children, and of those the
    /// largest. The newest zone jumps the queue where it `may_jump`, so that what the flood has just missed does
    /// not wait behind a backlog.
    ///
    /// But rank comes before all that. And since a liar can make its leads as urgent as it likes, peers that are not
    /// proven take their turns by how long they have been clean. One that has lied goes to the back of the queue,
    /// whether it stays or comes back under a new key.
    ///
    /// Age goes by a stretch's end, which puts a part before the whole. So one peer is followed all the way down before
    /// the next is asked the same wide question.
    pub fn sure(&self, may_jump: impl Fn(&Lead) -> bool) -> Vec<Lead> {
        let mut sure: Vec<_> = self.all().filter(|lead| lead.is_sure).copied().collect();
        sure.sort_by_key(|lead| {
            let turn = (Reverse(lead.rank), (lead.rank < Rank::Proven).then_some(lead.clean_since));
            (turn, !(lead.place.zone == Zone::Newest && may_jump(lead)), lead.stretch.end, Reverse(lead.gap.lacking()))
        });
        sure
    }

    /// Draws a doubtful lead from those that `weight` gives any.
    ///
    /// Wrong clocks make an endless supply of them, so any fixed order would starve something. Instead the kinds take
    /// turns: surveys of the newest zone, other surveys, and trades. The narrowest surveys go first, so that a search
    /// is finished before the next begins. Not so trades, of which the wide ones are merely where transactions are few.
    pub fn draw_doubtful(&mut self, context: &mut Context, weight: impl Fn(&Lead) -> f32) -> Option<Lead> {
        let mut best = [None::<(_, Lead)>; 3];
        for lead in self.all().filter(|lead| !lead.is_sure) {
            let weight = weight(lead);
            let kind = if lead.calls_for_trade() { 2 } else { usize::from(lead.place.zone != Zone::Newest) };
            let depth = match (lead.calls_for_trade(), lead.place.is_whole) {
                (true, _) => 0,
                (false, true) => u32::MAX,
                (false, false) => lead.stretch.width().ilog2() / 4,
            };
            let rank = (Reverse(depth), context.random.random::<f32>() * weight * lead.gap.promise());
            if weight > 0.0 && best[kind].is_none_or(|(leader, _)| rank > leader) {
                best[kind] = Some((rank, *lead));
            }
        }
        let kind = (1..=best.len()).map(|step| (self.turn + step) % best.len()).find(|&kind| best[kind].is_some())?;
        self.turn = kind;
        best[kind].map(|(_, lead)| lead)
    }

    fn all(&self) -> impl Iterator<Item = &Lead> {
        self.peers.values().flat_map(BTreeMap::values)
    }
}
