//! The parts in which a peer differs, and that have yet to be split down to slices.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_transaction::Slice;

use super::View;
use crate::measure::weight;
use crate::types::range::BUCKET;
use crate::wire::{Fingerprint, Parts, Query};
use crate::{Instant, Pool};

/// The parts that may wait to be split, give or take one answer.
const PENDING_MAX: usize = 2048;
/// The queries in the first split. Each answer that refuses none makes the next four times as long.
const BATCH_MIN: usize = 16;

#[derive(Default)]
pub(super) struct Pending {
    /// By their first slice. None overlap.
    parts: BTreeMap<Slice, Part>,
    batch: usize,
}

#[derive(Clone, Copy)]
pub(super) struct Part {
    pub query: Query,
    pub kind: Kind,
    /// What the peer held there, if it has said, and how many the node did.
    pub counts: Option<(Fingerprint, u64)>,
    /// When it was asked that, and when its answer came.
    pub said: (Instant, Instant),
    /// For how long what was in flight there has been waited for.
    pub waited: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    /// One of a few that a probe has shown outside a pass. It waits for nothing, and may be dropped.
    Extra,
    /// Of the pass.
    Owed,
    /// The same, once it has been skimmed for what the peer surely has more.
    Skimmed,
}

impl Part {
    pub fn new(query: Query, kind: Kind) -> Self {
        Self { query, kind, counts: None, said: Default::default(), waited: Duration::ZERO }
    }

    /// Whether the node had fewer, and now holds just what the peer did.
    pub fn has_come(&self, View { holdings, peer, .. }: &mut View<impl Pool>) -> bool {
        self.counts.is_some_and(|(theirs, ours)| {
            theirs.count > ours
                && holdings.count(self.query.range) == theirs.count
                && holdings.fingerprint(self.query, &peer.salt) == Ok(theirs)
        })
    }

    /// About what its slices will [weigh](weight).
    fn weight(&self) -> usize {
        let Some((theirs, ours)) = self.counts else { return self.query.range.width() as usize };
        let slices = theirs.count.abs_diff(ours).clamp(1, BUCKET);
        slices as usize * weight(theirs.count.saturating_sub(ours) / slices)
    }
}

impl Pending {
    /// Has a part split, or asked for again. One of the pass takes the place of any that it overlaps.
    pub fn keep(&mut self, part: Part) {
        let range = part.query.range;
        while let Some((&start, _)) =
            self.parts.range(..range.end).next_back().filter(|(_, it)| it.query.range.end > range.start)
        {
            if part.kind == Kind::Extra {
                return;
            }
            self.parts.remove(&start);
        }
        self.parts.insert(range.start, part);
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    /// Whether any is of the pass.
    pub fn has_owed(&self) -> bool {
        self.parts.values().any(|it| it.kind != Kind::Extra)
    }

    pub fn take_extras(&mut self) -> Vec<Part> {
        self.parts.extract_if(.., |_, it| it.kind == Kind::Extra).map(|(_, it)| it).take(BATCH_MIN).collect()
    }

    /// Takes the oldest, as many as there is `room` for what they may show. Slices are listed in order, so that parents are
    /// claimed before their children.
    pub fn take_oldest(&mut self, room: usize) -> Vec<Part> {
        let mut has_wide = false;
        let is_in_order =
            |it: &&Part| !(it.query.is_narrow() && has_wide) && (has_wide |= !it.query.is_narrow(), true).1;
        let batch = self.fitting(self.parts.values().filter(is_in_order), room);
        self.take(batch)
    }

    /// Takes the newest that have not been skimmed.
    pub fn take_newest(&mut self) -> Vec<Part> {
        let unskimmed = self.parts.values().rev().filter(|it| it.kind != Kind::Skimmed);
        let mut batch = self.fitting(unskimmed.take_while(|_| self.parts.len() < PENDING_MAX), usize::MAX);
        batch.reverse();
        self.take(batch)
    }

    /// The first of these, and as many more as one split has room for.
    fn fitting<'a>(&self, parts: impl Iterator<Item = &'a Part>, room: usize) -> Vec<Part> {
        let (mut weight, mut answers, mut pending, mut batch) = (0, 0, self.parts.len(), Vec::new());
        for part in parts.take(self.batch.max(BATCH_MIN)) {
            answers += part.query.answers();
            if part.query.is_narrow() {
                weight += part.weight()
            } else {
                pending += part.query.answers()
            }
            let is_full = weight > room || answers > Parts::ALL_MAX || pending > PENDING_MAX.max(self.parts.len());
            if is_full && !batch.is_empty() {
                break;
            }
            batch.push(*part);
        }
        batch
    }

    fn take(&mut self, batch: Vec<Part>) -> Vec<Part> {
        batch.iter().for_each(|part| _ = self.parts.remove(&part.query.range.start));
        batch
    }

    /// So many queries of a split have been dealt with, and perhaps some refused, by either end.
    pub fn resize_batch(&mut self, done: usize, was_refused: bool) {
        self.batch = if was_refused { 2 * done } else { 4 * self.batch.max(BATCH_MIN) }.min(Query::MAX);
    }
}
