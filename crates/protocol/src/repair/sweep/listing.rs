//! The parts in which a peer differs, and that a sweep has yet to split down to slices.

use std::collections::{BTreeMap, VecDeque};
use tidewire_transaction::Slice;

use crate::context::Violation;
use crate::holdings::{self, Holdings};
use crate::range::BUCKET;
use crate::repair::landed::LANDING_TIME;
use crate::wire::{Fingerprint, Method, Parts, Query, SliceFingerprint};
use crate::work::price;
use crate::{Instant, Pool, Salt, SliceRange, Unreadable};

/// The [weight] of the claims that a peer may owe, and the parts that may wait to be split.
const OWED_MAX: usize = 1024;
const PENDING_MAX: usize = 2048;
/// The queries in the first split. Each answer that refuses none makes the next four times as long.
const BATCH_MIN: usize = 16;

pub(in crate::repair) struct Listing {
    from: Slice,
    /// It claims only the slices in which the peer surely has more.
    is_skim: bool,
    /// The parts that differ and have yet to be split, by their first slice.
    pending: BTreeMap<Slice, Part>,
    /// Those that are given time for what was in flight to land, each with the peer's fingerprint. They need no splitting
    /// if that then proves to be of a subset. Only sums are doubted, and those have a few hundred parts at most.
    doubts: VecDeque<(Instant, Part, Fingerprint)>,
    batch: usize,
    /// The [weight] of its claims that have yet to be met.
    pub owed: usize,
}

#[derive(Clone, Copy)]
pub(in crate::repair) struct Part {
    pub query: Query,
    /// About what its claims will [weigh](weight).
    weight: usize,
}

impl Listing {
    pub fn new(zones: Vec<Query>, from: Slice, is_skim: bool) -> Self {
        let rest = SliceRange { start: from, end: SliceRange::END_MAX };
        let queries = zones.into_iter().map(|zone| Query { range: zone.range.within(rest), ..zone });
        let whole = |query: Query| (query.range.start, Part { query, weight: query.range.width() as usize });
        let pending = queries.filter(|query| query.range.width() > 0).map(whole).collect();
        Self { from, is_skim, pending, doubts: VecDeque::new(), batch: BATCH_MIN, owed: 0 }
    }

    pub fn is_done(&self) -> bool {
        self.pending.is_empty() && self.doubts.is_empty() && self.owed == 0
    }

    /// The oldest slice that is still open, given the oldest that is owed. `None` if it has got nowhere.
    pub fn reached(&self, oldest_owed: Option<Slice>) -> Option<Slice> {
        let parts = self.pending.values().chain(self.doubts.iter().map(|(_, part, _)| part));
        parts.map(|part| part.query.range.start).chain(oldest_owed).min().filter(|&reached| reached > self.from)
    }

    /// Has a part split, or asked for again.
    pub fn keep(&mut self, part: Part) {
        self.pending.insert(part.query.range.start, part);
    }

    /// A doubt whose time is up.
    pub fn next_doubt(&mut self, now: Instant) -> Option<(Part, Fingerprint)> {
        self.doubts.pop_front_if(|(due_at, ..)| *due_at <= now).map(|(_, part, theirs)| (part, theirs))
    }

    /// Whether the peer may owe more.
    pub fn has_room(&self) -> bool {
        self.owed < OWED_MAX
    }

    /// Takes the oldest parts, as many as there is room for what they may show. Slices are listed in order, so that parents
    /// are claimed before their children.
    pub fn next_batch(&mut self) -> Vec<Part> {
        let (mut claims, mut parts, mut answers, mut has_wide) = (self.owed, self.pending.len(), 0, false);
        let mut batch = Vec::new();
        for &part @ Part { query, weight } in self.pending.values().take_while(|_| self.owed <= OWED_MAX / 2) {
            match query.is_narrow() {
                true if has_wide => continue,
                true => (claims, answers) = (claims + weight, answers + query.range.width() as usize),
                false => {
                    (parts, answers, has_wide) = (parts + query.parts().len(), answers + query.parts().len(), true)
                }
            }
            parts -= 1;
            let is_full = has_wide && parts > PENDING_MAX || claims > OWED_MAX || answers > Parts::ALL_MAX;
            if is_full && !batch.is_empty() || batch.len() == self.batch {
                break;
            }
            batch.push(part);
        }
        batch.iter().for_each(|part| _ = self.pending.remove(&part.query.range.start));
        batch
    }

    /// So many queries of a batch have been dealt with, and perhaps some refused, by either end.
    pub fn resize_batch(&mut self, done: usize, was_refused: bool) {
        self.batch = if was_refused { 2 * done } else { 4 * self.batch }.clamp(BATCH_MIN, Query::MAX);
    }

    /// Takes the answer to one query, and adds to `claims` the slices in which the peer may have something for the node.
    /// It is unreadable if it was refused, or could not be compared.
    pub fn read(
        &mut self,
        now: Instant,
        (holdings, salt): (&mut Holdings<impl Pool>, &Salt),
        (query, answer): (Query, Parts),
        claims: &mut Vec<(Slice, SliceFingerprint)>,
    ) -> Result<Result<(), Unreadable>, Violation> {
        Ok(match answer {
            Parts::Refused => Err(Unreadable),
            Parts::Same => Ok(()),
            Parts::Slices(slices) if query.is_narrow() && slices.len() as u64 == query.range.width() => {
                query.range.slices().zip(slices).try_for_each(|(slice, theirs)| {
                    let has_more = if self.is_skim { surely_has_more } else { may_have_more };
                    if has_more(holdings, salt, slice, theirs)? {
                        claims.push((slice, theirs));
                        self.owed += weight(theirs.whole.count.saturating_sub(holdings.pool.count(slice)));
                    }
                    Ok(())
                })
            }
            Parts::Ranges(ranges) if !query.is_narrow() && ranges.len() == query.parts().len() => {
                let each = query.parts().zip(ranges).filter(|(_, theirs)| theirs.count > 0);
                each.for_each(|(range, theirs)| self.compare(now, (holdings, salt), Query { range, ..query }, theirs));
                Ok(())
            }
            _ => return Err(Violation("an answer that does not fit its question")),
        })
    }

    fn compare(
        &mut self,
        now: Instant,
        (holdings, salt): (&mut Holdings<impl Pool>, &Salt),
        query: Query,
        theirs: Fingerprint,
    ) {
        let ours = holdings.count(query.range);
        let (gap, gain) = (theirs.count.abs_diff(ours), theirs.count.saturating_sub(ours));
        let slices = gap.clamp(1, BUCKET);
        let part = Part { query, weight: slices as usize * weight(gain / slices) };
        if query.method == Method::Sum {
            self.doubts.push_back((now + LANDING_TIME, part, theirs));
        } else if gap > 0 || holdings.fingerprint(query, salt) != Ok(theirs) {
            self.keep(part);
        }
    }
}

/// What a claim that would bring so many counts towards the limit. A sweep thus keeps only a little ahead of the pulls.
pub(crate) fn weight(gain: u64) -> usize {
    1 + gain.min(1024) as usize / 8
}

/// Whether a peer may have something in a slice that the node lacks.
fn may_have_more(
    holdings: &mut Holdings<impl Pool>,
    salt: &Salt,
    slice: Slice,
    theirs: SliceFingerprint,
) -> Result<bool, Unreadable> {
    Ok(match theirs.whole.count {
        0 => false,
        count if count > holdings.pool.count(slice) => true,
        _ if holdings.is_stuffed(slice) => holdings.slice_fingerprint(slice, salt, false)?.whole != theirs.whole,
        _ if holdings::is_subset(theirs.whole, &holdings.hashes(slice, salt)?) => false,
        _ => {
            holdings.add_work(price::NO_SUBSET);
            true
        }
    })
}

/// Whether its count or its sample shows that it has.
fn surely_has_more(
    holdings: &mut Holdings<impl Pool>,
    salt: &Salt,
    slice: Slice,
    theirs: SliceFingerprint,
) -> Result<bool, Unreadable> {
    Ok(match theirs.whole.count {
        0 => false,
        count if count > holdings.pool.count(slice) => true,
        _ if holdings.is_stuffed(slice) => false,
        _ => holdings.hashes(slice, salt)?.iter().all(|&hash| hash as u16 != theirs.sample),
    })
}
