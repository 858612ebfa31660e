//! One peer's claims, and how a pull is made of them.

use rand::seq::SliceRandom;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use tidewire_transaction::Slice;

use super::downlink::LastAnswer;
use super::draft::Draft;
use super::tardiness::Tardiness;
use super::{CLAIM_LIFE, HEDGE_AFTER, Terms, claim_timeout};
use crate::context::Context;
use crate::holdings::Holdings;
use crate::links::Peer;
use crate::measure::TokenBucket;
use crate::pull::claim::{Claim, Prospect};
use crate::types::range::FLIGHT_TIME;
use crate::wire::{Description, Held, Outcome, Pull};
use crate::{Event, Instant, LinkId, Pool, SliceRange};

/// For each peer of a node with 32 outbound ones. With fewer, each has more.
const SPECULATION_BYTES_PER_SECOND: f64 = 1024.0;
const SCRUTINY_BYTES_PER_SECOND: f64 = 4096.0;
/// A slice at twice the peak. A larger claim may be a lie, and gets no more beyond its window.
const WHOLE_MAX: usize = 1024;
/// A pull that is to pay for its peer's reading goes only so far beyond the window, and only after a prompt one.
/// Otherwise the flood would wait behind it on a thin line.
const WORTHWHILE_PER_EARNED: usize = 4;
/// A window that has not earned so many may be a thin line's.
const WORTHWHILE_FROM: usize = 256;
const OVERESTIMATE_MAX: usize = 16;
/// What a slice may bring beyond the gap between the counts. After a partition each end has some that the other lacks.
const SPARE_IN_CATCH_UP: usize = 32;
/// A backlog with fewer in each slice is thin.
const THIN_BELOW: u64 = 8;
/// How many pulls in a row may pass over history that has waited.
const URGENT_PULLS_MAX: u8 = 7;

#[derive(Default)]
pub(super) struct Source {
    pub claims: BTreeMap<Slice, Claim>,
    pub open: VecDeque<Open>,
    /// The slices that have been pulled to their end for a parent, which is still awaited.
    pub searched: BTreeSet<Slice>,
    speculation: TokenBucket,
    /// The same for what is owed, which waits for it.
    scrutiny: TokenBucket,
    /// When its last pull ended or stalled, if that should have brought something and did not.
    pub failed_at: Option<Instant>,
    /// Its last pull was answered promptly, and got somewhere.
    pub was_prompt: bool,
    /// It has refused something that the node then had to insist on.
    pub was_insisted_with: bool,
    /// How many of its last pulls in a row were only for urgent claims.
    pub urgent_pulls: u8,
    pub last_answer: LastAnswer,
    pub tardiness: Tardiness,
    /// By what factor its pulls have lately brought less than was expected. A claim that is unlike the node's slice is taken
    /// for all new. If it is a tenth new, a window would never open, and slices would come one in each round trip.
    overestimate: usize,
}

/// A pull that has not ended.
#[derive(Default)]
pub(super) struct Open {
    pub asked_at: Instant,
    pub claims: Vec<(Slice, Claim)>,
    pub unanswered: usize,
    pub limit: usize,
    pub expected: usize,
    /// Of the bodies that have come.
    pub bytes: usize,
    pub is_promising: bool,
    pub has_delivered: bool,
    /// Its peer had lately delivered when it was sent.
    pub has_earned: bool,
    pub is_holding: bool,
    pub keeps_flood_out_until: Instant,
}

impl Open {
    pub fn claim(&self, slice: Slice) -> Option<&Claim> {
        self.claims.binary_search_by_key(&slice, |it| it.0).ok().map(|at| &self.claims[at].1)
    }

    pub fn received(&self) -> usize {
        self.limit - self.unanswered
    }
}

impl Source {
    pub fn new(now: Instant) -> Self {
        let speculation = TokenBucket::full(2.0 * SPECULATION_BYTES_PER_SECOND, SPECULATION_BYTES_PER_SECOND, now);
        let scrutiny = TokenBucket::full(3.0 * SCRUTINY_BYTES_PER_SECOND, SCRUTINY_BYTES_PER_SECOND, now);
        Self { speculation, scrutiny, overestimate: 1, ..Self::default() }
    }

    /// If the peer's orphans get nowhere, drops the claims that would only bring again what has been forgotten of those.
    ///
    /// That goes by a count, in which one that has come twice passes for another. So a slice in which a parent is awaited
    /// is first pulled to its end.
    pub fn pass_over_forgotten(&mut self, holdings: &mut Holdings<impl Pool>, link: LinkId) {
        let Holdings { orphans, pool, .. } = holdings;
        let is_awaited = |slice| orphans.awaited_in(SliceRange::of_slice(slice)).next().is_some();
        self.searched.retain(|&slice| orphans.has_overflowed(link) && is_awaited(slice));
        if orphans.has_overflowed(link) && orphans.is_given_up(link) {
            self.claims.retain(|&slice, claim| {
                let surplus = claim.theirs.whole.count.saturating_sub(pool.count(slice));
                claim.seeks_parent = is_awaited(slice) && !self.searched.contains(&slice);
                claim.is_known || claim.seeks_parent || claim.has_place() || !orphans.has_had_all(link, slice, surplus)
            });
        }
    }

    /// The slices that may be pulled now, in the order in which they should be.
    pub fn candidates(
        &self,
        context: &mut Context,
        live: SliceRange,
        is_wanted: impl Fn(Slice, &Claim) -> bool,
        is_overdue: impl Fn(Slice, &Claim) -> bool,
        is_busy: impl Fn(Slice) -> bool,
    ) -> Vec<Slice> {
        let (mut overdue, mut free) = (Vec::new(), Vec::new());
        let is_own = |slice| self.open.iter().any(|open| open.claim(slice).is_some());
        for (&slice, claim) in self.claims.iter().filter(|&(&slice, claim)| is_wanted(slice, claim)) {
            match claim.ripe_at <= context.now && (claim.is_known || !live.contains(slice)) {
                true if !is_busy(slice) => free.push(slice),
                true if is_overdue(slice, claim) && !is_own(slice) => overdue.push(slice),
                _ => {}
            }
        }
        overdue.shuffle(&mut context.random);
        free.extend(overdue);
        free
    }

    /// How many it may still send for the pulls that reach beyond a slice.
    pub fn owed_after(&self, slice: Slice) -> usize {
        let beyond = self.open.iter().filter(|open| open.claims.last().is_some_and(|(last, _)| *last > slice));
        beyond.map(|open| open.unanswered).sum()
    }

    /// Whether urgent claims keep going ahead of the oldest of these.
    pub fn is_history_starved(&self, now: Instant, candidates: &[Slice]) -> bool {
        let has_waited = |slice| now - self.claims[slice].made_at > HEDGE_AFTER;
        self.urgent_pulls >= URGENT_PULLS_MAX && candidates.first().is_some_and(has_waited)
    }

    /// Takes claims for one pull, until there is no more `room`, and drops those on the way that are worth nothing.
    pub fn compose(
        &mut self,
        context: &mut Context,
        holdings: &mut Holdings<impl Pool>,
        (link, peer): (LinkId, &Peer),
        candidates: Vec<Slice>,
        (mut room, terms): (usize, &Terms),
    ) -> Option<(Pull, Open)> {
        let (now, overestimate, mut is_promising) = (context.now, self.overestimate, false);
        let mut draft = Some(&candidates).filter(|it| !it.is_empty()).map(|_| Draft::new(context.new_salt()))?;
        let is_supplier = terms.is_catching_up && peer.repair.earned(now) > 0;
        for slice in candidates {
            let (mut claim, is_stuffed) = (self.claims.remove(&slice)?, holdings.is_stuffed(slice));
            // A circuit's round trip is so long that small pulls would never leave it idle for a large slice.
            let is_idle = draft.is_empty() && (peer.repair.owed == 0 || link.is_circuit() && peer.repair.owed < room);
            let fits = |size: u64| is_idle || (draft.expected + (size as usize).min(WHOLE_MAX)) / overestimate <= room;
            // What is owed and may bring nothing is limited by its bytes. A window would not open on it.
            let is_doubt = |claim: &Claim| claim.is_owed && claim.gain == 0;
            // Assessing reads the slice, so it is not done again and again for one that has to wait.
            if !draft.takes(&claim, is_stuffed) || !is_doubt(&claim) && !fits(claim.gain) {
                self.claims.insert(slice, claim);
                break;
            }
            claim.wants_stubs = terms.is_catching_up && claim.is_new() && !holdings.orphans.is_given_up(link);
            let Ok(prospect) = claim.assess(holdings, slice, &peer.salt) else {
                claim.ripe_at = now + FLIGHT_TIME;
                self.claims.insert(slice, claim);
                continue;
            };
            let may_hold_parent = is_supplier && holdings.orphans.may_descend_from(link, slice);
            let prospect = if may_hold_parent { claim.suspect(prospect) } else { prospect };
            let is_speculative = matches!(prospect, Prospect::Speculative { .. });
            let is_optional = is_speculative && !claim.is_owed;
            if prospect == Prospect::Nothing
                || is_optional && !self.may_speculate(context, &claim, holdings.pool.count(slice), terms)
            {
                continue;
            }
            let is_scrutiny = is_speculative && claim.is_owed;
            claim.gain = if is_scrutiny { 0 } else { prospect.size() as u64 };
            if is_scrutiny && self.scrutiny.level(now) <= 0.0 {
                claim.ripe_at = now + FLIGHT_TIME / 2;
                self.claims.insert(slice, claim);
                continue;
            }
            if !is_scrutiny && !fits(claim.gain) {
                self.claims.insert(slice, claim);
                break;
            }
            let is_history = terms.is_catching_up && !claim.is_newest && claim.waited < claim_timeout(peer);
            if is_idle && is_history {
                room = room.max(prospect.size().min(WHOLE_MAX));
            }
            draft.salt = claim.paging.map_or(draft.salt, |(_, salt)| salt);
            claim.may_walk = holdings.orphans.has_sent_in(link, slice);
            let Ok(description) = claim.describe(holdings, slice, &draft.salt, prospect) else {
                // It may be half way through its pages.
                self.claims.extend((claim.is_owed || claim.paging.is_some()).then_some((slice, claim)));
                continue;
            };
            let words = description.words();
            context.count(Event::FilterSent, usize::from(matches!(description, Description::Filter(..))));
            // Few peers share the budgets of 32, but no more of those than fit in a tenth of the cap.
            let each = SPECULATION_BYTES_PER_SECOND + SCRUTINY_BYTES_PER_SECOND;
            let budgets = context.config.max_upload.map_or(32.0, |cap| (cap.get() as f64 / 10.0 / each).min(32.0));
            let speculation_price = (terms.sharers as f64 / budgets).min(1.0);
            self.speculation.spend(if is_optional { 4.0 * words.len() as f64 * speculation_price } else { 0.0 });
            self.scrutiny.spend(if is_scrutiny { 4.0 * words.len() as f64 * speculation_price } else { 0.0 });
            // In a thin backlog, room that is not used would keep a second pull from being sent beside this one.
            let needs_spare = terms.is_catching_up && claim.theirs.whole.count >= THIN_BELOW;
            draft.spare += if needs_spare { SPARE_IN_CATCH_UP } else { usize::from(is_scrutiny) };
            // That more was to come was this node's own guess, and others may have brought it since.
            is_promising |= !is_speculative && !claim.is_proven;
            draft.add(Held { slice, description }, claim, is_stuffed);
        }
        let earned = Some(peer.repair.earned(now)).filter(|&it| self.was_prompt && it >= WORTHWHILE_FROM).unwrap_or(0);
        draft.worthwhile = draft.worthwhile.min(WORTHWHILE_PER_EARNED * earned);
        self.open(now, peer, draft, room, is_promising)
    }

    fn open(&self, now: Instant, peer: &Peer, draft: Draft, room: usize, is_promising: bool) -> Option<(Pull, Open)> {
        // Pulls of a stuffed slice follow each other, so the flood would miss there as much as they bring.
        let keeps_flood_out_until = now + if draft.has_stuffed { Duration::ZERO } else { self.head_start(now, peer) };
        let (has_earned, (pull, open)) = (peer.repair.earned(now) > 0, draft.finish(room)?);
        Some((pull, Open { asked_at: now, is_promising, has_earned, is_holding: true, keeps_flood_out_until, ..open }))
    }

    /// Learns from a pull that has ended. One that has brought nothing teaches nothing, or a liar could have the node
    /// describe many slices for free.
    pub fn learn(&mut self, open: &Open, outcomes: &[Outcome]) {
        if outcomes.contains(&Outcome::Truncated) {
            self.overestimate = self.overestimate.div_ceil(2);
        } else if let Some(factor) = open.expected.checked_div(open.received()) {
            self.overestimate =
                factor.clamp(self.overestimate.div_ceil(2), 2 * self.overestimate).min(OVERESTIMATE_MAX);
        }
    }

    /// Whether to pull a slice, in which the node has so many, from a peer that has no more.
    fn may_speculate(&mut self, context: &mut Context, claim: &Claim, held: u64, terms: &Terms) -> bool {
        // While the flood is still filling a slice, every two nodes differ in it. The next probe will tell, if there is one.
        let is_premature = claim.is_newest && claim.theirs.is_in_flight;
        // Where clocks differ, each comparison with each peer shows a second of those.
        let is_stale = claim.is_of_present && claim.theirs.is_in_flight;
        if terms.is_struggling || is_stale || is_premature && !terms.is_last_look {
            return false;
        }
        self.speculation.level(context.now) > 0.0 && claim.is_worth_a_look(held, &mut context.random)
    }

    /// For how long a pull from this peer [keeps the flood out](super::Pulls::is_pulling) of its slices.
    fn head_start(&self, now: Instant, peer: &Peer) -> Duration {
        match self.failed_at {
            _ if peer.repair.earned(now) > 0 => CLAIM_LIFE,
            None => peer.round_trip().timeout().min(HEDGE_AFTER / 3),
            Some(_) => Duration::ZERO,
        }
    }
}
