//! What one peer's orphans take, and whether they are getting anywhere.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_transaction::Slice;

use super::{PATIENCE, RETRY_PAUSE, SAMPLE_PAUSE, SAMPLE_SIZE, SHARE_MIN, UNBROKEN_MAX};
use crate::{Instant, SliceRange};

#[derive(Default)]
pub(super) struct Account {
    /// The memory that its orphans' bodies take.
    pub held: usize,
    pub stubs: usize,
    pub slices: Tally,
    /// The bytes from it that have been admitted, up to the greatest share.
    pub earned: usize,
    pub has_departed: bool,
    /// Its orphans reach far ahead of a catch-up.
    pub is_ahead: bool,
    /// None of its orphans has had a later parent, since it last had none.
    pub newest_awaited: Slice,
    /// How much more of what is new from it may be orphans, before that is taken to hold nothing else.
    pub unbroken_left: usize,
    /// If something new from it has ever been admitted, how long after such a run it gets another. Otherwise it is sampled.
    retry_pause: Option<Duration>,
    retry_at: Option<Instant>,
    /// If it is ahead of a congested catch-up, its part of the samples.
    pub ration: Option<usize>,
    /// Since when it has been over its share, and no catch-up has been under way that could bring those parents.
    stalled_since: Option<Instant>,
    /// That has lasted for [`PATIENCE`].
    pub is_given_up: bool,
    /// The oldest slice in which a stub of its own has been forgotten, and how many it then had left.
    pub forgotten: Option<(Slice, usize)>,
}

impl Account {
    /// How far it is over its share.
    pub fn excess(&self) -> isize {
        self.held as isize - (SHARE_MIN + self.earned) as isize
    }

    /// What it has earned counts only while there is room, and its orphans are getting somewhere.
    pub fn is_over(&self, is_crowded: bool) -> bool {
        self.excess() > 0 || self.stubs > 0 || (is_crowded || self.is_given_up) && self.held > SHARE_MIN
    }

    /// The last slice in which a parent may be, if it is over its share and has not been given up.
    ///
    /// Ahead of a catch-up, what counts is not what it has earned, but whether anything new from it has ever been admitted.
    pub fn limit(&self, is_crowded: bool) -> Option<Slice> {
        let is_over = match (self.is_ahead, self.retry_pause) {
            (true, Some(_)) if !is_crowded && self.ration.is_none() => self.stubs > 0,
            _ => self.is_over(is_crowded || self.is_ahead),
        };
        (!self.is_given_up && is_over).then_some(self.newest_awaited)
    }

    /// That has `paid` for so much memory of orphans.
    pub fn new_admitted(&mut self, paid: usize) {
        self.unbroken_left = (self.unbroken_left + paid).min(UNBROKEN_MAX);
        (self.retry_pause, self.retry_at) = (Some(RETRY_PAUSE), None);
    }

    pub fn tick(&mut self, now: Instant, is_crowded: bool, catching_up_at: Option<Slice>) {
        let is_coming = catching_up_at.is_some_and(|slice| slice <= self.newest_awaited);
        let is_stalled = self.is_over(is_crowded) && !is_coming;
        self.stalled_since = is_stalled.then(|| self.stalled_since.unwrap_or(now));
        self.is_given_up = self.stalled_since.is_some_and(|since| now - since >= PATIENCE);
        let pause = self.retry_pause.unwrap_or(SAMPLE_PAUSE);
        if is_coming && self.unbroken_left == 0 && now >= *self.retry_at.get_or_insert(now + pause) {
            self.unbroken_left =
                self.ration.unwrap_or(if self.retry_pause.is_some() { UNBROKEN_MAX } else { SAMPLE_SIZE });
            (self.retry_pause, self.retry_at) = (self.retry_pause.map(|pause| 2 * pause), None);
        }
        self.forgotten.take_if(|&mut (_, left)| self.stubs <= left / 2);
    }
}

/// A count for each slice that has any.
#[derive(Default)]
pub(crate) struct Tally(BTreeMap<Slice, u64>);

impl Tally {
    pub fn add(&mut self, slice: Slice) {
        *self.0.entry(slice).or_default() += 1;
    }

    pub fn remove(&mut self, slice: Slice) {
        match self.0.get_mut(&slice) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = self.0.remove(&slice),
        }
    }

    pub fn contains(&self, slice: Slice) -> bool {
        self.0.contains_key(&slice)
    }

    pub fn first(&self) -> Option<Slice> {
        self.0.keys().next().copied()
    }

    pub fn slices(&self) -> impl DoubleEndedIterator<Item = Slice> {
        self.0.keys().copied()
    }

    pub fn count(&self, range: SliceRange) -> u64 {
        self.0.range(range.start..range.end.max(range.start)).map(|(_, count)| count).sum()
    }
}
