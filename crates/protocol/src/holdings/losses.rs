//! The slices from which damage has taken something. A full node takes nothing from its peers but these, as far as its pool
//! [can mend](crate::Pool::can_mend).

use std::collections::BTreeSet;
use std::time::Duration;
use tidewire_transaction::Slice;

use super::Holdings;
use crate::{Instant, Pool};

/// The oldest are given up. A loss of that size has made room anyway.
const SLICES_MAX: usize = 256;
/// Between two questions. It grows to a quarter of the time since the last news.
const PAUSE_MIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Losses {
    slices: BTreeSet<Slice>,
    news_at: Option<Instant>,
    asked_at: Instant,
    turns: usize,
}

impl Losses {
    /// Something is lacking there, or a peer has named it.
    pub fn note(&mut self, slice: Slice) {
        self.slices.insert(slice);
        if self.slices.len() > SLICES_MAX {
            self.slices.pop_first();
        }
        self.news_at = None;
    }
}

impl<P: Pool> Holdings<P> {
    /// Whether the node is full, and takes transactions of this slice all the same.
    pub fn is_mending(&mut self, slice: Slice) -> bool {
        self.losses.slices.contains(&slice) && self.is_full() && self.pool.can_mend()
    }

    /// If it is time to ask the next peer what the node lacks there: how many have been asked, and those slices with their counts.
    pub fn take_turn_to_mend(&mut self, now: Instant) -> Option<(usize, Vec<(Slice, u64)>)> {
        let Losses { slices, news_at, asked_at, .. } = &mut self.losses;
        slices.retain(|&slice| slice >= self.span.start);
        let first = *slices.first()?;
        if now - *asked_at < PAUSE_MIN.max((now - *news_at.get_or_insert(now)) / 4) || !self.is_mending(first) {
            return None;
        }
        (self.losses.asked_at, self.losses.turns) = (now, self.losses.turns + 1);
        Some((self.losses.turns, self.losses.slices.iter().map(|&slice| (slice, self.pool.count(slice))).collect()))
    }
}
