//! Where the repair has looked lately.
//!
//! Among latecomers every stretch differs, and nothing shows which one hides a miss. Drawing them at random would trade
//! some many times before the right one once.
//! Preferring those that have waited longest makes the search a sweep, which ends.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use crate::stretch::BEAT;
use crate::{Instant, Stretch};

const REMEMBERED_FOR: Duration = Duration::from_secs(30);
/// Wider stretches are not followed beat by beat. A survey cuts them up first.
const WIDTH_MAX: u64 = 16 * BEAT;
const BEATS_MAX: usize = 1024;

/// When each beat was last traded whole.
#[derive(Default)]
pub(super) struct Searched(BTreeMap<u64, Instant>);

impl Searched {
    pub fn traded(&mut self, stretch: Stretch, now: Instant) {
        self.0.retain(|_, at| now - *at < REMEMBERED_FOR);
        if self.0.len() < BEATS_MAX {
            self.0.extend(whole_beats(stretch).map(|beat| (beat, now)));
        }
    }

    /// From just above 0, for a stretch that has just been traded, to 1. It is steep, so as to outweigh chance.
    pub fn neglect(&self, stretch: Stretch, now: Instant) -> f32 {
        let of_beat = |beat| {
            let waited = self.0.get(&beat).map_or(1.0, |&at| (now - at).div_duration_f32(REMEMBERED_FOR));
            waited.clamp(0.01, 1.0).powi(4)
        };
        whole_beats(stretch).map(of_beat).reduce(f32::max).unwrap_or(1.0)
    }
}

fn whole_beats(stretch: Stretch) -> Range<u64> {
    if stretch.width() > WIDTH_MAX { 0..0 } else { stretch.start.0.div_ceil(BEAT)..stretch.end.0 / BEAT }
}
