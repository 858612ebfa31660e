//! One peer's claims, and how a pull is made of them.

use rand::seq::SliceRandom;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tidewire_transaction::Slice;

use super::{CLAIM_LIFE, PATIENCE, patience};
use crate::context::Context;
use crate::holdings::Holdings;
use crate::links::Peer;
use crate::measure::TokenBucket;
use crate::repair::claim::{Claim, Prospect, STUFFED_LIMIT};
use crate::repair::zones::FLIGHT_TIME;
use crate::wire::{Description, Held, MESSAGE_SIZE_MAX, Pull};
use crate::{Event, Instant, Pool, Salt, SliceRange};

/// For each peer of a node with 32 outbound ones. With fewer, each has more.
const DOUBT_BYTES_PER_SECOND: f64 = 1024.0;
const DOUBT_PRICE_IN_A_CATCH_UP: f64 = 32.0;
/// A slice at twice the peak. A larger claim may be a lie, and gets no more beyond its window.
const WHOLE_MAX: usize = 1024;

pub(super) struct Source {
    pub claims: BTreeMap<Slice, Claim>,
    pub open: VecDeque<Open>,
    doubt: TokenBucket,
    /// How many outbound peers the node has.
    pub outbound_count: usize,
    /// When its last pull ended or stalled, if that should have brought something and did not.
    pub failed_at: Option<Instant>,
}

/// A pull that has not ended.
pub(super) struct Open {
    pub asked_at: Instant,
    pub claims: Vec<(Slice, Claim)>,
    pub unanswered: usize,
    pub is_promising: bool,
    pub has_delivered: bool,
    pub is_holding: bool,
    pub keeps_flood_out_until: Instant,
}

impl Source {
    pub fn new(now: Instant) -> Self {
        let doubt = TokenBucket::full(2.0 * DOUBT_BYTES_PER_SECOND, DOUBT_BYTES_PER_SECOND, now);
        Self { claims: BTreeMap::new(), open: VecDeque::new(), doubt, outbound_count: 32, failed_at: None }
    }

    /// The slices that may be pulled now, in the order in which they should be.
    pub fn candidates(
        &self,
        context: &mut Context,
        (last, live): (Slice, SliceRange),
        is_overdue: impl Fn(Slice, &Claim) -> bool,
        is_busy: impl Fn(Slice) -> bool,
    ) -> Vec<Slice> {
        let (mut overdue, mut free) = (Vec::new(), Vec::new());
        let is_own = |slice| self.open.iter().flat_map(|open| &open.claims).any(|(open, _)| *open == slice);
        for (&slice, claim) in self.claims.range(..=last) {
            match claim.ripe_at <= context.now && !live.contains(slice) {
                true if !is_busy(slice) => free.push(slice),
                true if is_overdue(slice, claim) && !is_own(slice) => overdue.push(slice),
                _ => {}
            }
        }
        overdue.shuffle(&mut context.random);
        free.extend(overdue);
        free
    }

    /// Takes claims for one pull, until there is no more `room`, and drops those on the way that are worth nothing.
    pub fn compose(
        &mut self,
        context: &mut Context,
        holdings: &mut Holdings<impl Pool>,
        peer: &Peer,
        candidates: Vec<Slice>,
        (mut room, shared_room): (usize, Option<usize>),
    ) -> Option<(Pull, Open)> {
        let (mut chosen, mut limit, mut bytes, mut terms) = (Vec::new(), 0, 0, None::<(Salt, bool)>);
        let (mut is_promising, mut has_stuffed) = (false, false);
        let doubt_price = if peer.is_outbound() { self.outbound_count.clamp(1, 32) as f64 / 32.0 } else { 1.0 };
        for slice in candidates {
            let mut claim = self.claims.remove(&slice)?;
            let is_history = shared_room.is_some() && !claim.is_newest && claim.waited < patience(peer);
            let is_idle = limit == 0 && peer.repair.owed == 0;
            let may_exceed = is_idle && (!is_history || shared_room > Some(0));
            let fits = |size: usize| may_exceed || limit + size.min(WHOLE_MAX) <= room;
            // Assessing reads the slice, so it is not done again and again for one that has to wait.
            if !fits(claim.gain as usize) {
                self.claims.insert(slice, claim);
                break;
            }
            let Ok(prospect) = claim.assess(holdings, slice, &peer.salt) else {
                claim.ripe_at = context.now + FLIGHT_TIME;
                self.claims.insert(slice, claim);
                continue;
            };
            let is_doubtful = matches!(prospect, Prospect::Doubtful { .. });
            // While the flood is still filling a slice, every two nodes differ in it. The next probe will tell.
            let is_premature = claim.is_newest && claim.theirs.is_in_flight;
            let mut is_worth_it = || {
                !is_premature
                    && self.doubt.level(context.now) > 0.0
                    && claim.is_worth_a_look(holdings.pool.count(slice), &mut context.random)
            };
            if prospect == Prospect::Nothing || is_doubtful && !is_worth_it() {
                continue;
            }
            claim.gain = prospect.size() as u64;
            let fits = fits(prospect.size());
            if is_history && may_exceed {
                room = room.max(prospect.size().min(WHOLE_MAX));
            }
            let is_stuffed = holdings.is_stuffed(slice);
            let goes_alone = is_stuffed || has_stuffed || claim.paging.is_some();
            let is_alike = terms.is_none_or(|(_, insists)| insists == claim.was_refused && !goes_alone);
            if !fits || !is_alike || chosen.len() == Pull::SLICES_MAX || bytes > MESSAGE_SIZE_MAX / 2 {
                self.claims.insert(slice, claim);
                break;
            }
            let paging_salt = claim.paging.map(|(_, salt)| salt);
            let (salt, _) =
                *terms.get_or_insert_with(|| (paging_salt.unwrap_or_else(|| context.new_salt()), claim.was_refused));
            let Ok(description) = claim.describe(holdings, slice, &salt, prospect) else {
                // It may be half way through its pages.
                self.claims.extend(claim.paging.map(|_| (slice, claim)));
                continue;
            };
            let (Description::Sketch(words) | Description::Filter(_, words)) = &description;
            context.count(Event::FilterSent, usize::from(matches!(description, Description::Filter(..))));
            let doubt_price = if is_history { DOUBT_PRICE_IN_A_CATCH_UP } else { doubt_price };
            self.doubt.spend(if is_doubtful { 4.0 * words.len() as f64 * doubt_price } else { 0.0 });
            has_stuffed = is_stuffed;
            let least = if has_stuffed { STUFFED_LIMIT } else { 0 };
            (limit, bytes) = (room.min(limit + prospect.size()).max(least), bytes + 8 + 4 * words.len());
            is_promising |= !is_doubtful;
            chosen.push((Held { slice, description }, (slice, claim)));
        }
        let (salt, insists) = terms.filter(|_| !chosen.is_empty())?;
        chosen.sort_unstable_by_key(|(held, _)| held.slice);
        let (slices, claims) = chosen.into_iter().unzip();
        // Pulls of a stuffed slice follow each other, so the flood would miss there as much as they bring.
        let head_start = if has_stuffed { Duration::ZERO } else { self.head_start(context.now, peer) };
        let open = Open {
            asked_at: context.now,
            claims,
            unanswered: limit,
            is_promising,
            has_delivered: false,
            is_holding: true,
            keeps_flood_out_until: context.now + head_start,
        };
        Some((Pull { limit: limit as u64, insists, salt, slices }, open))
    }

    /// For how long a pull from this peer [keeps the flood out](super::Pulls::is_pulling) of its slices.
    fn head_start(&self, now: Instant, peer: &Peer) -> Duration {
        match self.failed_at {
            _ if peer.repair.earned(now) > 0 => CLAIM_LIFE,
            None => peer.round_trip().timeout().min(PATIENCE / 3),
            Some(_) => Duration::ZERO,
        }
    }
}
