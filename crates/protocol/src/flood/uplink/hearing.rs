//! What else than a thin line can keep receipts away: a cut, a longer path, a hiccup, or links that start from rest.

use std::time::Duration;

use super::STEP_LIFE;
use crate::Instant;

/// Peers can lengthen a path by answering late, and gain no more patience than for one this long.
const PATH_MAX: Duration = Duration::from_secs(1);
/// In bytes a second.
const THINNEST_LINE: f64 = 16_000.0;
/// The most that one answer moves the clock, unless receipts are late. Over a thin line answers are far apart.
const ANSWER_TIME_MAX: Duration = Duration::from_millis(500);
/// With no answer from any peer for so long, the node is cut off. A full frame each way can take nearly as long.
const CUT_OFF_AFTER: Duration = Duration::from_secs(2);
const CUT_OFF_AFTER_LATE_RECEIPTS: Duration = Duration::from_secs(6);
/// After a mere hiccup, the other receipts follow the first late one within this time and two round trips.
const FOLLOW_IN: Duration = Duration::from_millis(100);
/// How long a queue may stand, and so many round trips more: if late receipts keep coming for a load that the line has just
/// carried, if they do for one to which TCP's window has yet to open, and if there are none.
const PATIENCE_WITH_KNOWN_LOAD: (Duration, u32) = (Duration::from_millis(700), 2);
const PATIENCE_WITH_NEW_LOAD: (Duration, u32) = (Duration::from_millis(1000), 10);
const PATIENCE_WITH_NO_RECEIPT: (Duration, u32) = (Duration::from_millis(1100), 10);
/// The last also allows for a search to try each peer in so long, and so many of them.
const SEARCH_STEP: Duration = Duration::from_millis(15);
const SEARCHED_MAX: usize = 32;
/// Any load may have to move to another first hop. Giving up the old one, announcing to the new and opening its window take two each.
const ROUND_TRIPS_MIN: u32 = 6;

#[derive(Default)]
pub(in crate::flood) struct Hearing {
    /// A clock that runs only while peers answer.
    pub heard_for: Duration,
    answered_at: Instant,
    /// When the first late receipt came since the uplink last flowed.
    pub late_since: Option<Instant>,
    /// The least round trip to a typical peer, and the usual one. Both are from before any stall.
    pub least_round_trip: Duration,
    pub usual_round_trip: Duration,
    /// How much longer than before each of the last echoes took on its way back, if a longer path could explain that. The
    /// detour is twice their median.
    ways_back: [Duration; 8],
    detour: Duration,
    /// How many peers a search has to try.
    pub witnesses: usize,
    /// The bytes of the largest of the submissions that are next to leave.
    pub largest: usize,
}

impl Hearing {
    pub fn answered(&mut self, now: Instant) {
        let most = self.late_since.map_or(ANSWER_TIME_MAX, |_| STEP_LIFE) + self.transmission();
        self.heard_for += most.min(now - std::mem::replace(&mut self.answered_at, now));
    }

    /// The uplink's queue delays only the way out. So if echoes take longer on their way back, the path has grown.
    pub fn echoed(&mut self, way_back: Duration) {
        self.ways_back.rotate_right(1);
        self.ways_back[0] = if 2 * way_back <= PATH_MAX { way_back } else { Duration::ZERO };
        let mut times = self.ways_back;
        times.sort_unstable();
        self.detour = 2 * times[times.len() / 2];
    }

    /// What the clock has gained since it showed this, with the least that the next answer will add.
    pub fn heard_since(&self, now: Instant, then: Duration) -> Duration {
        self.heard_for - then + (now - self.answered_at).min(ANSWER_TIME_MAX)
    }

    /// The round trip to a typical peer, with no queue on the uplink.
    pub fn path(&self) -> Duration {
        self.with_detour(self.least_round_trip)
    }

    pub fn with_detour(&self, round_trip: Duration) -> Duration {
        (round_trip + self.detour).min(PATH_MAX)
    }

    /// How long the next submission may take to leave. Nothing is heard meanwhile.
    pub fn transmission(&self) -> Duration {
        longest_transmission(self.largest)
    }

    pub fn is_heard_within(&self, now: Instant, time: Duration) -> bool {
        now - self.answered_at <= time + self.transmission()
    }

    pub fn is_cut_off(&self, now: Instant) -> bool {
        !self.is_heard_within(now, self.late_since.map_or(CUT_OFF_AFTER, |_| CUT_OFF_AFTER_LATE_RECEIPTS))
    }

    /// Whether receipts have been late for longer than after a hiccup.
    pub fn is_trickling(&self, now: Instant) -> bool {
        self.late_since.is_some_and(|since| now - since > FOLLOW_IN + 2 * self.path())
    }

    /// How long a queue may stand before it tells against the line.
    pub fn patience(&self, now: Instant, is_known_load: bool) -> Duration {
        let ((base, round_trips), searched) = match self.is_trickling(now) {
            true if is_known_load => (PATIENCE_WITH_KNOWN_LOAD, 0),
            true => (PATIENCE_WITH_NEW_LOAD, 0),
            false => (PATIENCE_WITH_NO_RECEIPT, self.witnesses.min(SEARCHED_MAX)),
        };
        (base + round_trips * self.path() + SEARCH_STEP * searched as u32).max(ROUND_TRIPS_MIN * self.path())
    }
}

pub(super) fn longest_transmission(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / THINNEST_LINE)
}
