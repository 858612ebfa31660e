//! Going through what damage has taken from a full node, which takes nothing else from its peers.
//!
//! The pool says [what that is](Pool::lost_from). It is asked for in batches, parents first, so that no child comes in vain.
//! A peer is asked for as long as it brings something. A batch that none brings is left for the next pass.

use std::time::Duration;
use tidewire_transaction::{Slice, TransactionId};

use super::Holdings;
use crate::wire::Inquiry;
use crate::{Instant, Pool};

/// A peer answers a fetch with no more.
const BATCH_BYTES_MAX: u32 = 64 * 1024;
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
    /// Whether the node is full, and is asking for the names of what it lacks in this slice.
    pub fn is_mending(&self, slice: Slice) -> bool {
        self.losses.slices.asked.iter().any(|&(asked, _)| asked == slice.0) && self.is_full()
    }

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

    /// The same for slices whose lost IDs a peer has to name, each with the count that it had.
    pub fn take_turn_to_name_lost(&mut self, now: Instant, peers: usize) -> Option<(usize, Vec<(Slice, u64)>)> {
        let (mut lost, mut count) =
            (self.pool.lost_slices_from(Slice(self.losses.slices.from), Inquiry::FETCHED_MAX), 0);
        let fitting = lost.iter().take_while(|(_, lacking)| {
            count += lacking;
            count <= Inquiry::FETCHED_MAX as u64
        });
        lost.truncate(fitting.count().max(1));
        let turn = self.losses.slices.turn(now, lost.iter().map(|&(slice, it)| (slice.0, it)).collect(), peers)?;
        Some((turn, lost.iter().map(|&(slice, lacking)| (slice, self.pool.count(slice) + lacking)).collect()))
    }
}
