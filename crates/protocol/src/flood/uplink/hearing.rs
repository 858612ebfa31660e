//! Whether peers hear the node, and whether it hears them promptly.
//!
//! Over a thin line answers are far apart, so silence is borne for longer while late receipts are *trickling* in.

use std::time::Duration;

use super::PATH_MAX;
use crate::Instant;

/// The most that one answer moves the clock.
const ANSWER_TIME_MAX: Duration = Duration::from_millis(500);
/// With no answer from any peer for so long, the node is cut off. A full frame each way can take nearly as long.
const CUT_OFF_AFTER: Duration = Duration::from_secs(2);
const CUT_OFF_AFTER_TRICKLING: Duration = Duration::from_secs(6);
/// After so long a silence, TCP has to start again and a backlog to leave, which takes so long.
const LONG_SILENCE: Duration = Duration::from_secs(3);
const RESTART_TIME: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(in crate::flood) struct Hearing {
    /// For how long peers have been answering, in all.
    pub heard_for: Duration,
    answered_at: Instant,
    /// When a long silence last ended.
    resumed_at: Instant,
    /// A bit for each of the last eight echoes, which is set if it was slow only on its way back.
    slow_echoes: u8,
    /// How much longer than before each of those took on its way back, if a longer path could explain that.
    ways_back: [Duration; 8],
}

impl Hearing {
    pub fn answered(&mut self, now: Instant, is_trickling: bool) {
        let silence = now - std::mem::replace(&mut self.answered_at, now);
        self.heard_for += silence.min(if is_trickling { LONG_SILENCE } else { ANSWER_TIME_MAX });
        if silence > LONG_SILENCE {
            self.resumed_at = now;
        }
    }

    /// An echo took so long, and spent so much of that in queues on its way back. `prompt` is what either may be.
    pub fn echoed(&mut self, took: Duration, way_back: Duration, prompt: Duration) {
        let is_slow = way_back > prompt && took.saturating_sub(way_back) <= prompt;
        self.slow_echoes = self.slow_echoes << 1 | u8::from(is_slow);
        self.ways_back.rotate_right(1);
        self.ways_back[0] = if 2 * way_back <= PATH_MAX { way_back } else { Duration::ZERO };
    }

    pub fn silence(&self, now: Instant) -> Duration {
        now - self.answered_at
    }

    /// What the next answer will add to the clock, at least. On a thin line it would come too late to wait for.
    pub fn since_answer(&self, now: Instant) -> Duration {
        self.silence(now).min(ANSWER_TIME_MAX)
    }

    /// While receipts are trickling, large transactions may keep all links silent for so much longer.
    pub fn is_cut_off(&self, now: Instant, trickling: Option<Duration>) -> bool {
        self.silence(now) > trickling.map_or(CUT_OFF_AFTER, |longer| CUT_OFF_AFTER_TRICKLING + longer)
    }

    pub fn is_restarting(&self, now: Instant) -> bool {
        now - self.resumed_at <= RESTART_TIME
    }

    /// How much longer round trips have become for another reason than the uplink, whose queue delays only the way out.
    pub fn detour(&self) -> Duration {
        let mut times = self.ways_back;
        times.sort_unstable();
        2 * times[times.len() / 2]
    }

    pub fn is_way_back_slow(&self) -> bool {
        self.slow_echoes.count_ones() >= u8::BITS / 2
    }
}
