//! Going through what damage has taken from a full node, which takes nothing else from its peers.
//!
//! The pool says [what that is](Pool::lost_from). It is asked for in batches, parents first, so that no child comes in vain.
//! A peer is asked for as long as it brings something. A batch that none brings is left for the next pass.

use std::time::Duration;
use tidewire_transaction::{Slice, TransactionId};

use super::Holdings;
use crate::wire::{Inquiry, Pull};
use crate::{Instant, Pool, SliceRange};

/// A peer answers a fetch with no more.
const BATCH_BYTES_MAX: u32 = 64 * 1024;
/// What one pull is to bring back: about 100 kB.
pub(crate) const PULLED_LOSSES_MAX: u64 = 256;
/// What the node may still hold in the slices of one pull, unless that is only one. Each takes 4 bytes to describe.
const DESCRIBED_MAX: u64 = 2048;
/// A little longer than a fetch is waited for.
const TRY_TIME: Duration = Duration::from_millis(1200);
/// For a batch, however few the peers.
const TRIES_MIN: usize = 3;
/// Between two passes.
const REST: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Losses {
    /// Through those whose IDs are known, by position.
    ids: Pass,
    /// Through the others, by slice.
    slices: Pass,
}

#[derive(Default)]
struct Pass {
    from: u64,
    /// The last batch: its positions or slices, and how many each lacked.
    asked: Vec<(u64, u64)>,
    due_at: Instant,
    /// How often in a row it has brought nothing.
    tries: usize,
    turn: usize,
}

impl Pass {
    /// Which of so many peers to ask for the first batch from `self.from` on, if it is time.
    fn turn(&mut self, now: Instant, batch: Vec<(u64, u64)>, peers: usize) -> Option<usize> {
        let (Some(&(first, _)), Some(&(last, _))) = (batch.first(), batch.last()) else {
            self.asked.clear();
            if self.from > 0 {
                *self = Self { due_at: now + REST, turn: self.turn, ..Self::default() };
            }
            return None;
        };
        let has_all_come = self.asked.last().is_some_and(|&(asked, _)| asked < first);
        if now < self.due_at && !has_all_come {
            return None;
        }
        let is_stuck = batch == self.asked;
        self.tries = if is_stuck { self.tries + 1 } else { 0 };
        self.turn += usize::from(is_stuck);
        if self.tries >= peers.max(TRIES_MIN) {
            *self = Self { from: last + 1, turn: self.turn, ..Self::default() };
            return None;
        }
        (self.asked, self.due_at) = (batch, now + TRY_TIME);
        Some(self.turn % peers)
    }
}

impl<P: Pool> Holdings<P> {
    /// If it is time: which of so many peers to ask, of which there is at least one, and for which IDs.
    pub fn take_turn_to_fetch_lost(&mut self, now: Instant, peers: usize) -> Option<(usize, Vec<TransactionId>)> {
        let (mut lost, mut bytes) = (self.pool.lost_from(self.losses.ids.from, Inquiry::FETCHED_MAX), 0);
        let fitting = lost.iter().take_while(|entry| {
            bytes += entry.size;
            bytes <= BATCH_BYTES_MAX
        });
        lost.truncate(fitting.count().max(1));
        let turn = self.losses.ids.turn(now, lost.iter().map(|entry| (entry.position, 1)).collect(), peers)?;
        Some((turn, lost.iter().map(|entry| entry.id).collect()))
    }

    /// The same for slices that have lost others, and how many each. Call it only once the last batch has been answered.
    pub fn take_turn_to_pull_lost(&mut self, now: Instant, peers: usize) -> Option<(usize, Vec<(Slice, u64)>)> {
        let mut lost = self.pool.lost_slices_from(Slice(self.losses.slices.from), Pull::SLICES_MAX);
        let (mut lacking, mut held) = (0, 0);
        let fitting = lost.iter().take_while(|&&(slice, count)| {
            lacking += count;
            held += self.pool.count(slice) + self.orphans.count(SliceRange::of_slice(slice));
            lacking <= PULLED_LOSSES_MAX && held <= DESCRIBED_MAX
        });
        lost.truncate(fitting.count().max(1));
        let (pass, batch) = (&mut self.losses.slices, Vec::from_iter(lost.iter().map(|&(slice, it)| (slice.0, it))));
        if !pass.asked.is_empty() && batch != pass.asked {
            pass.due_at = now;
        }
        Some((pass.turn(now, batch, peers)?, lost))
    }
}
