//! Whether the node keeps up with the flood. This is the one definition of lateness.
//!
//! It goes by the [lag](crate::flood::Flood::lag) of the promptest upstream peer, on the node's own clock. So no stamp
//! enters into it, one slow peer cannot cause it, and it does not matter whether the line, the processor or the peers
//! are at fault.

use std::time::Duration;

use crate::admission::Load;
use crate::context::Context;
use crate::flood::ANNOUNCEMENT_LIFE;
use crate::{Event, Instant};

const LAGGING_FROM: Duration = Duration::from_millis(250);
const STRAINED_FROM: Lag = Lag { waited: Duration::from_millis(600), to_clear: Duration::from_secs(1) };
const BEHIND_FROM: Duration = Duration::from_millis(1500);
/// What the flood has missed takes this long to show as a backlog.
const BEHIND_FOR_MIN: Duration = Duration::from_secs(3);
/// A node has caught up when its backlog is less than this much traffic.
const BACKLOG_SECONDS_MAX: f64 = 1.0;
/// A node that pulls so many times what the flood offers has room for both. It was a catch-up that put it behind.
const SPARE_ROOM: f64 = 2.0;

const _: () = assert!(BEHIND_FROM.as_millis() < ANNOUNCEMENT_LIFE.as_millis(), "or a lag could never grow to it");

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Pace {
    #[default]
    Prompt,
    /// Its upstream peer may be the cause, so another is tried, and none may push.
    Lagging,
    /// The flood alone is too much. Taking part of it would leave holes in every slice and make orphans, so the node
    /// takes none, and pulls everything, oldest first, until it has caught up or shown that it has room to spare.
    Behind,
}

/// How far the node is behind a peer.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Lag {
    /// For how long its announcements have waited for room in its window, or its answer has been overdue.
    pub waited: Duration,
    /// How long they would take to fetch at the present rate. In a surge this grows far sooner, as PIE's estimate does
    /// than CoDel's.
    pub to_clear: Duration,
}

impl Lag {
    /// A wait that makes the node look for a better peer, and no more.
    pub const BLAMELESS: Duration = STRAINED_FROM.waited;
}

#[derive(Default)]
pub(crate) struct PaceMeter {
    pub pace: Pace,
    /// It has been behind, and has not caught up since.
    pub has_arrears: bool,
    lag: Lag,
    behind_since: Instant,
}

impl PaceMeter {
    /// `backlog` is in transactions. `rate` is how many are admitted in a second, and `offered` how many are announced.
    pub fn update(&mut self, context: &mut Context, lag: Lag, backlog: u64, rate: f64, offered: f64) {
        let now = context.now;
        let has_shown = now - self.behind_since >= BEHIND_FOR_MIN;
        self.has_arrears &= !has_shown || backlog as f64 > BACKLOG_SECONDS_MAX * rate;
        self.lag = lag;
        self.pace = match self.pace {
            Pace::Behind if self.has_arrears && !(has_shown && rate > SPARE_ROOM * offered) => Pace::Behind,
            _ if lag.waited > BEHIND_FROM => {
                context.count(Event::FellBehind, 1);
                (self.behind_since, self.has_arrears) = (now, true);
                Pace::Behind
            }
            _ if lag.waited > LAGGING_FROM => Pace::Lagging,
            _ => Pace::Prompt,
        };
    }

    /// Whether it is behind, or well on its way there. A lag that a catch-up may be causing passes by itself.
    pub fn is_strained(&self, load: Load) -> bool {
        let Lag { waited, to_clear } = self.lag;
        let is_falling_behind = waited > STRAINED_FROM.waited || to_clear > STRAINED_FROM.to_clear;
        self.has_arrears || is_falling_behind && !load.is_catching_up()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::*;

    const RATE: f64 = 1000.0;

    fn update(bench: &mut Bench, meter: &mut PaceMeter, lag: Duration, backlog: u64) -> Pace {
        meter.update(&mut bench.context, Lag { waited: lag, to_clear: lag }, backlog, RATE, RATE);
        meter.pace
    }

    #[test]
    fn only_the_lag_makes_a_node_late_and_a_small_one_passes_at_once() {
        let (mut bench, mut meter) = (Bench::new(0), PaceMeter::default());
        let paces = [Duration::ZERO, BEHIND_FROM, LAGGING_FROM].map(|lag| update(&mut bench, &mut meter, lag, 1 << 30));
        assert_eq!(paces, [Pace::Prompt, Pace::Lagging, Pace::Prompt]);
    }

    #[test]
    fn a_node_stays_behind_until_its_backlog_has_had_time_to_show_and_is_gone() {
        let (mut bench, mut meter) = (Bench::new(0), PaceMeter::default());
        assert_eq!(update(&mut bench, &mut meter, ANNOUNCEMENT_LIFE, 0), Pace::Behind);
        assert_eq!(update(&mut bench, &mut meter, Duration::ZERO, 0), Pace::Behind);
        bench.pass(BEHIND_FOR_MIN);
        assert_eq!(update(&mut bench, &mut meter, Duration::ZERO, 1 << 30), Pace::Behind);
        assert_eq!(update(&mut bench, &mut meter, Duration::ZERO, 0), Pace::Prompt);
    }

    #[test]
    fn a_node_with_room_for_the_flood_takes_it_again_but_still_owns_up_to_its_backlog() {
        let (mut bench, mut meter) = (Bench::new(0), PaceMeter::default());
        update(&mut bench, &mut meter, ANNOUNCEMENT_LIFE, 0);
        bench.pass(BEHIND_FOR_MIN);
        meter.update(&mut bench.context, Lag::default(), 1 << 30, 3.0 * RATE, RATE);
        assert!(meter.pace == Pace::Prompt && meter.is_strained(Load::default()));
    }
}
