//! Making a peer's fingerprint of a *busy* slice provable.
//!
//! Wallets that inherit one stamp add hundreds of payments a second to its slice. No two nodes ever hold the same there, and no
//! [guess](super::prover) finds which a peer had. So a peer that shows such a slice or its bucket, and is no stranger, is asked for its
//! [parities](crate::holdings::subset) too. Those prove it once what was in flight has come, even if the peer has gone.

use std::time::Duration;
use tidewire_transaction::Slice;

use super::Readiness;
use crate::context::Context;
use crate::holdings::Holdings;
use crate::holdings::subset::{ARRIVALS_PER_GROUP, is_subset_by_parities};
use crate::wire::ParityQuery;
use crate::{Instant, Key, LinkId, Pool, Salt, SliceRange};

/// With fewer in flight, a guess will mostly do.
const IN_FLIGHT_FROM: u64 = 8;
/// The parities reach so many flights' worth of arrivals, since children may wait for their parents at either end.
const FLIGHTS: usize = 4;
/// So an answer takes 4 kB at most.
pub(super) const GROUPS_MAX: usize = 256;
/// For each peer.
const KEPT_MAX: usize = 4;
/// Between the readings. What the node lacks may still be in flight.
const PAUSES: [Duration; 4] =
    [Duration::from_secs(1), Duration::from_secs(2), Duration::from_secs(7), Duration::from_secs(30)];

#[derive(Default)]
pub(super) struct BusySlices {
    /// The open question, and whether a check's is to be answered first.
    asked: Option<(ParityQuery, bool)>,
    /// The peer may have shown one that it has not been asked about.
    pub is_news: bool,
    /// Oldest first.
    pub kept: Vec<BusySlice>,
}

/// It is kept only in memory.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct BusySlice {
    pub query: ParityQuery,
    parities: Vec<u128>,
    readings: usize,
    due_at: Instant,
}

impl BusySlices {
    /// A question about a range in so many groups, unless one is open.
    pub fn ask(
        &mut self,
        now: Instant,
        link_salt: &Salt,
        (range, groups): (SliceRange, usize),
        is_behind_check: bool,
    ) -> Option<ParityQuery> {
        let salt = Salt([0, 1].map(|half| link_salt.hash(Key([now.since_start().as_micros() as u64, !half]))));
        self.asked.is_none().then(|| self.asked.insert((ParityQuery { range, salt, groups }, is_behind_check)).0)
    }
}

impl BusySlice {
    /// Whether the node has now been found to hold all that the peer did, which had shown so many just before.
    pub fn is_proven(&mut self, now: Instant, holdings: &mut Holdings<impl Pool>, count: u64) -> bool {
        if self.readings > PAUSES.len() || now < self.due_at || holdings.count(self.query.range) < count {
            return false;
        }
        (self.due_at, self.readings) =
            (now + PAUSES.get(self.readings).copied().unwrap_or_default(), self.readings + 1);
        let is_subset = is_subset_by_parities(holdings, self.query, count as usize, &self.parities);
        // The peer that has gone cannot pay for that, and no other is to.
        holdings.take_work();
        is_subset
    }
}

impl Readiness {
    /// What to ask a peer now, if anything. That `is_behind_check` if the same link has a check's question open.
    /// The slices that are still being `flooded` are left out. In a heavy flood all of those look busy, and they soon settle.
    pub fn ask_for_parities(
        &mut self,
        context: &Context,
        holdings: &mut Holdings<impl Pool>,
        link: LinkId,
        flooded: SliceRange,
        is_behind_check: bool,
    ) -> Option<ParityQuery> {
        let it = self.witnesses.get_mut(&link).filter(|it| {
            (it.is_trusted || !it.is_stranger) && it.busy_slices.asked.is_none() && it.busy_slices.is_news
        })?;
        let slices = |range: SliceRange| (range.start.0..range.end.0).map(Slice);
        let in_flight = |range| slices(range).map(|it| holdings.arrivals.in_flight(it));
        it.busy_slices.is_news = false;
        let ranges = it.differences.without_parities().filter(|it| it.within(flooded).width() == 0);
        // Among scattered late stamps, some slice has that many by chance.
        let is_busy = |&(most, range): &(u64, SliceRange)| most >= IN_FLIGHT_FROM && 2 * most > in_flight(range).sum();
        let (_, range) = ranges.map(|it| (in_flight(it).max().unwrap_or(0), it)).filter(is_busy).max()?;
        let groups = (FLIGHTS * in_flight(range).sum::<u64>() as usize).div_ceil(ARRIVALS_PER_GROUP).min(GROUPS_MAX);
        if slices(range).any(|it| holdings.is_stuffed(it)) {
            return None;
        }
        it.busy_slices.is_news = true;
        it.busy_slices.ask(context.now, &it.salt, (range, groups), is_behind_check)
    }

    /// Takes the parities of a description, of which a refusal has none. Returns whether that answers such a question.
    pub fn take_parities(&mut self, link: LinkId, parities: &[u128]) -> bool {
        let Some(it) = self.witnesses.get_mut(&link) else { return false };
        let BusySlices { asked, kept, .. } = &mut it.busy_slices;
        let Some((query, _)) = asked.take_if(|(_, is_behind_check)| !std::mem::take(is_behind_check)) else {
            return false;
        };
        if it.last_pool.take(query, parities) {
            return true;
        }
        // A link keeps the order of its messages, so they stand for all that it has shown there so far.
        it.differences.note_parities(query.range);
        kept.retain(|it| it.query.range != query.range);
        kept.drain(..kept.len().saturating_sub(KEPT_MAX - 1));
        if parities.len() == query.groups {
            kept.push(BusySlice { query, parities: parities.to_vec(), readings: 0, due_at: Instant::default() });
        }
        true
    }
}
