//! Where settled time is changing fast, as it does in a catch-up.
//!
//! No peer's digest of such a stretch would agree with this node's, which would be out of date in a moment besides.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_transaction::Slice;

use crate::{Instant, Stretch};

/// A gain is remembered for one to two of these.
const SPELL: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct Flux {
    /// The gains of each slice, in this spell and the last.
    gains: [BTreeMap<Slice, u64>; 2],
    spell_ends_at: Instant,
}

impl Flux {
    pub fn add(&mut self, slice: Slice) {
        *self.gains[0].entry(slice).or_default() += 1;
    }

    /// Whether a stretch has lately gained so many transactions.
    pub fn reaches(&self, stretch: Stretch, enough: u64) -> bool {
        let mut sum = 0;
        self.gains.iter().flat_map(|gains| gains.range(stretch.start..stretch.end)).any(|(_, gained)| {
            sum += gained;
            sum >= enough
        })
    }

    pub fn tick(&mut self, now: Instant) {
        if self.spell_ends_at <= now {
            self.gains[1] = std::mem::take(&mut self.gains[0]);
            self.spell_ends_at = now + SPELL;
        }
    }
}
