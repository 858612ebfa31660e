//! The [checkpoints](crate::checkpoint) that all followers of a pool share, and which of them each one may be given.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

use crate::checkpoint::{Checkpoint, Overlap};
use crate::error::POISONED;
use crate::shared::Shared;
use crate::{Cursor, ReadError};

/// For followers that lag: 85 minutes of one every 5 s, in under 1 MB.
const CHECKPOINTS_MAX: usize = 1024;
/// The followers of a node that has died come together, and bring its last few checkpoints.
const OVERLAPS_MAX: usize = 16;

/// A pool's recent checkpoints, and what it has in common with those of other pools.
pub struct Checkpoints {
    shared: Arc<Shared>,
    own: Mutex<Own>,
    overlaps: Mutex<VecDeque<(Arc<Checkpoint>, Arc<Overlap>)>>,
}

#[derive(Default)]
struct Own {
    oldest_first: VecDeque<Arc<Checkpoint>>,
    /// When they were taken. One from before an upset may cover what a later follower was never given.
    upsets: u64,
}

/// The best checkpoint that one follower has read past.
#[derive(Default)]
pub struct Passed {
    checkpoint: Option<Arc<Checkpoint>>,
    /// A checkpoint of this pool is better if it ends here or later.
    good_from: u64,
    renewals: usize,
}

impl Passed {
    /// For one that has yet to read as far as a pool had got at any moment.
    pub fn nothing(checkpoint: Arc<Checkpoint>) -> Self {
        Self::holding(checkpoint, 0)
    }

    /// It has none of a pool's until it has.
    pub fn checkpoint(&self) -> Option<&Checkpoint> {
        self.checkpoint.as_deref()
    }

    /// How often that has given way to another.
    pub fn renewals(&self) -> usize {
        self.renewals
    }

    fn holding(checkpoint: Arc<Checkpoint>, good_from: u64) -> Self {
        Self { checkpoint: Some(checkpoint), good_from, renewals: 0 }
    }
}

impl Checkpoints {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self { shared, own: Mutex::default(), overlaps: Mutex::default() }
    }

    /// Takes another, unless the pool is being repaired. It goes through every slice, and may wait for the disk.
    pub fn take(&self, now_ms: u64) -> Result<(), ReadError> {
        let Some(upsets) = self.upsets() else { return Ok(()) };
        let checkpoint = Checkpoint::take(&self.shared, now_ms)?;
        let mut own = self.own();
        if own.upsets != upsets {
            *own = Own { upsets, ..Own::default() };
        }
        own.oldest_first.pop_back_if(|last| last.end.position >= checkpoint.end.position);
        if own.oldest_first.len() == CHECKPOINTS_MAX {
            own.oldest_first.pop_front();
        }
        own.oldest_first.push_back(checkpoint.into());
        Ok(())
    }

    /// Gives out no more of those that were taken before this time.
    pub fn forget_before(&self, time_ms: u64) {
        self.own().oldest_first.retain(|checkpoint| !checkpoint.is_older_than(time_ms));
    }

    /// For a follower that comes back with a cursor of this pool, and a checkpoint of it too. Never waits.
    ///
    /// Not if the checkpoint is ahead of the cursor. Then it has come back by way of another pool, and still says what to
    /// leave out.
    pub fn resume(&self, cursor: Cursor, checkpoint: &Arc<Checkpoint>) -> Option<Passed> {
        let is_own = cursor.belongs_to(&self.shared) && checkpoint.end.belongs_to(&self.shared);
        let end = checkpoint.end.position();
        (is_own && end <= cursor.position()).then(|| Passed::holding(checkpoint.clone(), end))
    }

    /// For any other: what it need not be given. It costs as much as [`take`](Self::take), unless it has just been done.
    pub fn take_over(&self, checkpoint: Arc<Checkpoint>) -> Result<(Passed, Arc<Overlap>), ReadError> {
        let overlaps = || self.overlaps.lock().expect(POISONED);
        let known = overlaps().iter().find(|(known, _)| *known == checkpoint).map(|(_, overlap)| overlap.clone());
        let overlap = match known {
            Some(overlap) => overlap,
            None => {
                let (overlap, mut overlaps) = (Arc::new(Overlap::find(&self.shared, &checkpoint)?), overlaps());
                overlaps.truncate(OVERLAPS_MAX - 1);
                overlaps.push_front((checkpoint.clone(), overlap.clone()));
                overlap
            }
        };
        Ok((Passed::holding(checkpoint, overlap.end.position()), overlap))
    }

    /// The checkpoint for a follower that has had all that it wants up to this cursor. Never waits.
    pub fn pass<'a>(&self, passed: &'a mut Passed, cursor: Cursor) -> Option<&'a Checkpoint> {
        let own = self.own();
        let count = own.oldest_first.partition_point(|checkpoint| checkpoint.end.position <= cursor.position);
        let is_news = |it: &&Arc<Checkpoint>| passed.checkpoint.as_ref().is_none_or(|old| !old.is_like(it));
        // One from before the follower began would make it answerable for what had expired by then.
        let began_ms = passed.checkpoint().filter(|it| it.is_of_nothing()).map_or(0, Checkpoint::taken_at_ms);
        let is_timely = |it: &&Arc<Checkpoint>| count == own.oldest_first.len() || !it.is_older_than(began_ms);
        let latest = own.oldest_first.range(..count).next_back().filter(is_news).filter(is_timely);
        let better = latest.filter(|it| it.end.position() >= passed.good_from && cursor.is_straight()).cloned();
        let upsets = own.upsets;
        drop(own);
        let Some(better) = better else { return passed.checkpoint.as_deref() };
        // Before the upsets, which tell if it has fallen since.
        let floor = self.shared.catalog().floor();
        if self.upsets() == Some(upsets) && !cursor.is_outdated(&self.shared) {
            let (better, renewals) = (better.above(floor), passed.renewals + 1);
            *passed = Passed { good_from: better.end.position(), checkpoint: Some(better), renewals };
        }
        passed.checkpoint.as_deref()
    }

    /// How often damage has been found or the floor has fallen, unless the index still lists what damage has taken.
    fn upsets(&self) -> Option<u64> {
        let catalog = self.shared.catalog();
        (!catalog.has_damaged_segment()).then(|| catalog.stats().damage_found + catalog.floor_falls)
    }

    fn own(&self) -> MutexGuard<'_, Own> {
        self.own.lock().expect(POISONED)
    }
}
