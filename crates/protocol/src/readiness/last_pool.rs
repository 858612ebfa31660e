//! Covering a stopping peer near the present.
//!
//! Such a peer admits nothing more. So it has only part of its last seconds, and no fingerprint of those agrees
//! with another's. It is asked for its [parities](crate::holdings::subset) there as soon as it says that its pool
//! stands still. Those also stand for what it shows later, since it says so anew if its pool changes after all.
//!
//! The peer is told the outcome. Its own comparisons could not confirm those slices either, and its handover would run out of time.

use std::time::Duration;
use tidewire_transaction::Slice;

use super::Readiness;
use crate::context::Context;
use crate::holdings::Holdings;
use crate::holdings::subset::{ARRIVALS_PER_GROUP, is_subset_by_parities};
use crate::wire::ParityQuery;
use crate::{Instant, Key, LinkId, Message, Pool, Salt, SliceRange};

/// So an answer takes 4 kB at most.
const GROUPS_MAX: usize = 256;
/// For each link.
const QUESTIONS_MAX: u8 = 4;
/// Between the readings. What the node lacks is mostly in flight, and the peer is waiting.
const PAUSES_MS: [u64; 11] = [100, 100, 200, 200, 300, 500, 1000, 2000, 4000, 10_000, 30_000];
/// After a reading, no peer's follows for so long for each transaction. So they take about a tenth of a core at most.
const REST_FOR_EACH: Duration = Duration::from_micros(1);
/// Over a minute of the peak.
const COUNT_MAX: u64 = 1 << 19;

#[derive(Default)]
pub(super) struct LastPool {
    stage: Stage,
    /// The number of the peer's last [`Message::Still`].
    version: u64,
    questions: u8,
    /// The open question, and whether a check's is to be answered first.
    asked: Option<(ParityQuery, bool)>,
}

#[derive(Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Unknown,
    Wanted,
    /// With how many the node held in that range when it asked. The peer's pool differs in what came at about that time.
    Asked(u64),
    Given {
        query: ParityQuery,
        count: u64,
        parities: Vec<u128>,
        readings: usize,
        due_at: Instant,
    },
    Covered {
        range: SliceRange,
        is_told: bool,
    },
}

impl LastPool {
    pub fn stands_still(&mut self, version: u64) {
        if std::mem::replace(&mut self.version, version) != version {
            self.stage = Stage::Wanted;
        }
    }

    fn take(&mut self, parities: &[u128]) -> bool {
        let Some((query, _)) = self.asked.take_if(|(_, is_behind_check)| !std::mem::take(is_behind_check)) else {
            return false;
        };
        self.stage = match self.stage {
            Stage::Asked(count) if parities.len() == query.groups => {
                Stage::Given { query, count, parities: parities.to_vec(), readings: 0, due_at: Instant::default() }
            }
            _ => Stage::Wanted,
        };
        true
    }

    /// Returns how many transactions that has gone through, if it was due.
    fn read_if_due(&mut self, now: Instant, holdings: &mut Holdings<impl Pool>) -> Option<u64> {
        let Stage::Given { query, count, parities, readings, due_at } = &mut self.stage else { return None };
        (*readings <= PAUSES_MS.len() && now >= *due_at).then_some(())?;
        *due_at = now + Duration::from_millis(PAUSES_MS.get(*readings).copied().unwrap_or_default());
        *readings += 1;
        let held = Some(holdings.count(query.range)).filter(|&held| held <= COUNT_MAX)?;
        if is_subset_by_parities(holdings, *query, *count as usize, parities) {
            self.stage = Stage::Covered { range: query.range, is_told: false };
        }
        // No peer has asked for that.
        holdings.take_work();
        Some(held)
    }
}

impl Readiness {
    /// What to ask a stopping peer now, if anything. That takes in the slices that are still being `flooded`.
    pub fn ask_for_last_pool(
        &mut self,
        now: Instant,
        holdings: &mut Holdings<impl Pool>,
        link: LinkId,
        flooded: SliceRange,
        is_behind_check: bool,
    ) -> Option<ParityQuery> {
        let is_wanted = |it: &LastPool| it.stage == Stage::Wanted && it.asked.is_none() && it.questions < QUESTIONS_MAX;
        let it = self.witnesses.get_mut(&link).filter(|it| is_wanted(&it.last_pool))?;
        let range = SliceRange { end: Slice(flooded.start.0 + ParityQuery::WIDTH_MAX), ..flooded };
        let count = holdings.count(range);
        let groups = (count as usize / ARRIVALS_PER_GROUP + 1).min(GROUPS_MAX);
        let salt = Salt([0, 1].map(|half| it.salt.hash(Key([now.since_start().as_micros() as u64, !half]))));
        let (query, _) = *it.last_pool.asked.insert((ParityQuery { range, salt, groups }, is_behind_check));
        (it.last_pool.stage, it.last_pool.questions) = (Stage::Asked(count), it.last_pool.questions + 1);
        Some(query)
    }

    /// Takes the parities of a description, of which a refusal has none. Returns whether that answers such a question.
    pub fn take_parities(&mut self, link: LinkId, parities: &[u128]) -> bool {
        self.witnesses.get_mut(&link).is_some_and(|it| it.last_pool.take(parities))
    }

    /// Reads the parities of one peer at most. Those of strangers come last.
    pub(super) fn review_last_pools(&mut self, now: Instant, holdings: &mut Holdings<impl Pool>) {
        let stopping = self.witnesses.values_mut().filter(|it| it.last_pool.stage != Stage::Unknown);
        let (strangers, others): (Vec<_>, Vec<_>) = stopping.partition(|it| it.is_stranger);
        let [others, strangers] = [others, strangers].map(|all| all.into_iter().map(|it| &mut it.last_pool));
        let mut all = others.chain(strangers);
        if now >= self.last_pools_due_at
            && let Some(held) = all.find_map(|it| it.read_if_due(now, holdings))
        {
            self.last_pools_due_at = now + REST_FOR_EACH * held as u32;
        }
        self.cover_last_pools(now);
    }

    /// That goes for all that those peers have shown since, up to the end of their links.
    pub(super) fn cover_last_pools(&mut self, now: Instant) {
        for (&link, it) in self.witnesses.iter().filter(|(_, it)| it.is_leaving) {
            if let Stage::Covered { range, .. } = it.last_pool.stage {
                self.tracker.covered(link, now, &[range]);
            }
        }
    }

    pub fn tell_covered(&mut self, context: &mut Context) {
        for (&link, it) in &mut self.witnesses {
            if let Stage::Covered { range, is_told } = &mut it.last_pool.stage
                && !std::mem::replace(is_told, true)
            {
                context.send(link, Message::Covered(it.last_pool.version, Some(*range)));
            }
        }
    }
}
