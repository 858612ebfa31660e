//! A slice that keeps gaining, and in which a peer stays ahead.
//!
//! Later payments meet each count there before its claim is ripe, so a miss can hide among them. A [sweep](crate::repair::sweep)
//! finds that, but only after 10 s and more. So one such slice of each peer is watched, the largest, and pulled if that lasts.

use std::time::Duration;
use tidewire_transaction::Slice;

use crate::Instant;

/// Longer than the flood takes to fill a slice whose clients share a wrong clock.
const LASTED_FROM: Duration = Duration::from_millis(2500);
/// One that has not been shown again by then is given up.
const LIFE: Duration = Duration::from_secs(6);
/// Fewer are a few late stamps that have met by chance.
const GAINED_FROM: u64 = 3;

#[derive(Default)]
pub(super) struct Chase(Option<Watched>);

struct Watched {
    slice: Slice,
    since: Instant,
    count: u64,
}

impl Chase {
    /// The peer has more than the node in a slice, this many in all, and some are in flight. Returns whether to pull it.
    pub fn note(&mut self, now: Instant, slice: Slice, count: u64) -> bool {
        let is_due = |it: &mut Watched| {
            it.slice == slice && now - it.since >= LASTED_FROM && count.saturating_sub(it.count) >= GAINED_FROM
        };
        let is_due = self.0.take_if(is_due).is_some();
        if self.0.as_ref().is_none_or(|it| now - it.since > LIFE || it.slice != slice && it.count < count) {
            self.0 = Some(Watched { slice, since: now, count });
        }
        is_due
    }

    pub fn slice(&self) -> Option<Slice> {
        self.0.as_ref().map(|it| it.slice)
    }
}
