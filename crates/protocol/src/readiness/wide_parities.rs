//! Making the fingerprints of a peer provable while the two pools are far apart, as in a heal.
//!
//! Each side then gets the same transactions in its own order, so no [guess](super::prover) finds which a peer had. Nor does a
//! [snapshot](super::snapshot), whose sketch has no room for all that the node's own side has gained. So once a peer that is no
//! stranger has shown a wide gap, it is asked for enough [parities](crate::holdings::subset) to tell any subset of both pools.
//! That takes two bits for each transaction of either. They are read only if those differences last, or the peer leaves.

use std::sync::Arc;
use std::time::Duration;

use super::differences::Differences;
use super::prover::Turn;
use super::record::OVERDUE;
use super::unproven::{Unproven, hull};
use super::{Readiness, TIMEOUT};
use crate::holdings::Holdings;
use crate::holdings::subset::{ARRIVALS_PER_GROUP, is_subset_by_parities};
use crate::links::Peer;
use crate::wire::ParityQuery;
use crate::{Instant, LinkId, Pool, SliceRange};

/// What either pool may hold from the first difference to the last. A larger heal has no time to spare for this.
const MEMBERS_MAX: u64 = 1 << 18;
/// A cut of 90 s at this rate has that many. Beyond it the ration would not last, and every byte delays the backlog.
const RATE_MAX: f64 = 3000.0;
/// So an answer takes 24 kB at most. It still reaches the 100,000 that the node has admitted nearest to its question.
const GROUPS_MAX: usize = 1536;
/// The bytes that a node asks for: so many at once, and so many more for each admission. A range that has more than its answer
/// reaches is paid for in full, so peers hash at most 32 transactions for each admission.
const RATION_MAX: usize = 1_000_000;
pub(super) const RATION_PER_ADMISSION: usize = 8;
/// About what a question and its answer take beside the parities.
const EXCHANGE_SIZE: usize = 80;
/// A range near the present goes on gaining. Beyond this it is no longer read, which would take over a tenth of a second.
const HELD_MAX: u64 = 2 * MEMBERS_MAX;
/// Room for what either gains until the node has all: so many seconds of the flood, but at most so many for each slice and in all.
const SPARE_S: f64 = 8.0;
const SPARE_PER_SLICE: u64 = 16;
const SPARE_MAX: u64 = 4096;
/// A gap of so many is no longer the flood's misses. A peer is asked only for so long after one:
/// at once if either is behind, and otherwise about what has lasted.
const APART_FROM: u64 = 256;
const AFTERMATH: Duration = Duration::from_secs(15);
/// Between two looks at counts that have yet to be reached. Differences are looked at four times as often.
const INTERVAL: Duration = Duration::from_secs(1);
/// After a refusal, or where the pools are too far apart.
const REST: Duration = Duration::from_secs(5);
/// For each peer, so 100 kB at most.
const KEPT_MAX: usize = 4;
/// Before the first reading, and between the others. Most differences end by themselves meanwhile.
const PAUSES_S: [u64; 7] = [3, 2, 4, 8, 15, 30, 120];

/// They are kept only in memory.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct WideParities {
    /// The number of the last answer. Each fingerprint is marked with that of the first that stands for it.
    number: u32,
    /// While a question is open, how many the node held in its range.
    asked_with: Option<u64>,
    /// When its differences are next looked at, and from when until when the two pools count as far apart.
    due_at: Instant,
    apart_since: Instant,
    apart_until: Instant,
    rests_until: Instant,
    /// Oldest first.
    kept: Vec<Answer>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
struct Answer {
    number: u32,
    query: ParityQuery,
    count: u64,
    parities: Arc<[u128]>,
    readings: usize,
    due_at: Instant,
}

impl WideParities {
    /// The peer has shown counts that differ from the node's by so many in all.
    pub fn shown(&mut self, now: Instant, gap: u64) {
        if gap >= APART_FROM {
            self.apart_since = if now < self.apart_until { self.apart_since } else { now };
            self.apart_until = now + AFTERMATH;
        }
        self.due_at = now;
    }

    /// Takes the answer to the link's open question, of which a refusal has no parities. Returns whether that was this one.
    pub fn take(&mut self, now: Instant, query: ParityQuery, parities: &[u128], shown: &mut Differences) -> bool {
        let Some(count) = self.asked_with.take() else { return false };
        // A link keeps the order of its messages, so they stand for all that it has shown there so far.
        self.number = self.number.wrapping_add(1);
        shown.mark_for_wide_parities(query.range, self.number);
        if parities.len() == query.groups {
            let (number, due_at) = (self.number, now + Duration::from_secs(PAUSES_S[0]));
            self.kept.drain(..self.kept.len().saturating_sub(KEPT_MAX - 1));
            self.kept.push(Answer { number, query, count, parities: parities.into(), readings: 0, due_at });
        } else {
            self.rests_until = now + REST;
        }
        true
    }

    /// Reads one answer that is due, and drops those that stand for none of these fingerprints.
    /// Returns its mark if the node holds all that the peer did there.
    pub fn prove<'a>(
        &mut self,
        holdings: &mut Holdings<impl Pool>,
        turn: &mut Turn,
        all: impl Iterator<Item = &'a Unproven> + Clone,
    ) -> Option<u32> {
        let marked = |number| all.clone().filter(move |it| it.wide_parities == Some(number));
        self.kept.retain(|it| it.readings < PAUSES_S.len() && marked(it.number).next().is_some());
        let due = self.kept.iter_mut().find(|it| turn.may_search && turn.budget > 0 && turn.now >= it.due_at);
        let Answer { number, query, count, parities, readings, due_at } = due?;
        *due_at = turn.now + INTERVAL;
        marked(*number).all(|it| holdings.count(it.range) >= it.count()).then_some(())?;
        *readings += 1;
        *due_at = turn.now + Duration::from_secs(PAUSES_S.get(*readings).copied().unwrap_or_default());
        let is_subset = holdings.count(query.range) <= HELD_MAX
            && is_subset_by_parities(holdings, *query, *count as usize, parities);
        // The peer may have gone, and no other is to pay for that.
        holdings.take_work();
        turn.budget = 0;
        is_subset.then_some(*number)
    }
}

impl Readiness {
    /// What to ask a peer now, if anything. The flood has that `rate`. The question `is_behind_check` if the same link has
    /// a check's open.
    pub fn ask_for_wide_parities(
        &mut self,
        now: Instant,
        (holdings, rate): (&mut Holdings<impl Pool>, f64),
        (link, peer): (LinkId, &Peer),
        is_behind_check: bool,
    ) -> Option<ParityQuery> {
        // A node that is catching up has snapshots.
        let is_worth_it = rate <= RATE_MAX && self.absence.is_none();
        let it = self.witnesses.get_mut(&link).filter(|_| is_worth_it).filter(|it| {
            let WideParities { due_at, rests_until, apart_since, apart_until, .. } = it.wide_parities;
            let is_free = (due_at.max(rests_until)..apart_until).contains(&now) && !it.busy_slices.is_asking();
            // A gap that outlasts any heal is a full peer's, or a liar's.
            let is_healing = now - apart_since < TIMEOUT && !it.deliveries.is_distrusted(now);
            // They would take the time of a backlog on a thin line. Nor would they have what a peer cannot read.
            let is_backed_up = it.record.is_mute || it.record.is_stalled || it.record.do_submissions_queue;
            let is_able = !is_backed_up && !peer.round_trip().has_standing_queue() && it.word.unread().is_none();
            is_free
                && is_healing
                && is_able
                && (it.is_trusted || !it.is_stranger)
                && self.spent_on_parities < RATION_MAX
        })?;
        let is_urgent = self.behind.is_so || it.is_ahead() || it.word.heard.doubt > 0;
        let age = if is_urgent { Duration::ZERO } else { OVERDUE };
        it.wide_parities.due_at = now + INTERVAL / 4;
        // The parities of a busy slice reach only what is in flight.
        let is_bare = |it: &Unproven| it.wide_parities.is_none() && (is_urgent || !it.is_in_parities);
        let bare = Vec::from_iter(it.differences.lasting(now, age).filter(is_bare).map(|it| it.range));
        let all = hull(bare.iter().copied())?;
        let range = hull(bare.into_iter().filter(|it| it.end.0 - all.start.0 <= ParityQuery::WIDTH_MAX))?;
        let theirs = |range: SliceRange| {
            let parts = it.differences.unproven().filter(|(_, it)| range.within(it.range) == it.range);
            parts.fold(0, |sum: u64, (_, it)| sum.saturating_add(it.count()))
        };
        if holdings.count(all).max(theirs(SliceRange::ALL)) > MEMBERS_MAX {
            it.wide_parities.rests_until = now + REST;
            return None;
        }
        let spare = ((SPARE_S * rate) as u64).min(SPARE_PER_SLICE * range.width()).clamp(1, SPARE_MAX);
        let count = holdings.count(range);
        let groups = ((count + theirs(range) + spare) as usize).div_ceil(ARRIVALS_PER_GROUP).min(GROUPS_MAX);
        let query = it.busy_slices.ask(now, &it.salt, (range, groups), is_behind_check)?;
        self.spent_on_parities += EXCHANGE_SIZE + groups.max(count as usize / ARRIVALS_PER_GROUP) * size_of::<u128>();
        (it.wide_parities.asked_with, it.wide_parities.due_at) = (Some(count), now);
        Some(query)
    }
}
