//! Whether the node keeps up with the flood. This is the one definition of lateness.
//!
//! It goes by the [lag](crate::flood::Flood::lag) of the promptest upstream peer, on the node's own clock. So no stamp
//! enters into it, one slow peer cannot cause it, and it does not matter whether the line, the processor or the peers
//! are at fault.

use std::time::Duration;

use crate::context::Context;
use crate::types::range::ANNOUNCEMENT_LIFE;
use crate::{Event, Instant};

const LAGGING_FROM: Duration = Duration::from_millis(250);
/// The node is on its way to being behind once announcements have waited so long, or would take so long to fetch.
const OVERLOADED_FROM: Duration = Duration::from_millis(600);
const TO_CLEAR_MAX: Duration = Duration::from_secs(1);
const BEHIND_FROM: Duration = Duration::from_millis(1500);
/// What the flood has missed takes this long to show as a backlog.
const BEHIND_FOR_MIN: Duration = Duration::from_secs(3);
/// A node has caught up when its backlog is less than this much traffic.
const BACKLOG_SECONDS_MAX: f64 = 1.0;
/// A node that pulls so many times what the flood offers has room for both. It was a catch-up that put it behind.
const SPARE_ROOM: f64 = 2.0;
/// So has one whose answers have waited in no queue for so long. Its line and processor are idle, and it is the pulls
/// themselves that are slow: among scattered stamps they may never bring as much as the flood offers.
const QUEUED_FROM: Duration = Duration::from_millis(50);
const IDLE_AFTER: Duration = Duration::from_secs(4);
/// Neither sign need ever show, and only the flood itself can tell whether it is still too much. So it is tried this often.
const BEHIND_FOR_MAX: Duration = Duration::from_secs(15);
/// The node is catching up while pulls bring this share of what it admits.
const PULLED_SHARE: f64 = 0.25;

const _: () = assert!(BEHIND_FROM.as_millis() < ANNOUNCEMENT_LIFE.as_millis(), "or a lag could never grow to it");

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Pace {
    #[default]
    Prompt,
    /// Its upstream peer may be the cause, so another is tried, and none may push.
    Lagging,
    /// The flood alone is too much. Taking part of it would leave holes in every slice and make orphans, so the node
    /// takes none, and pulls everything, oldest first, until it has caught up or may have room for the flood again.
    Behind,
}

/// How the node as a whole is doing.
#[derive(Clone, Copy, Default)]
pub(crate) struct Conditions {
    /// The node itself has to wait for a processor.
    pub is_short_of_time: bool,
    /// It limits its clients because the whole network is late.
    pub is_overloaded: bool,
    /// All its outbound peers report a delay, so most differences are still on their way.
    pub is_flood_slow: bool,
    /// A third of them or more report one, however short.
    pub is_delay_reported: bool,
    /// Its [mark](crate::reconcile::MarkMeter) is firm, or many peers bear it out.
    pub is_late: bool,
    /// What the node asks for waits behind its own submissions, on a thin uplink.
    pub are_requests_delayed: bool,
    pub pace: Pace,
    /// It has fallen behind the flood, and has yet to make that up.
    pub is_recovering: bool,
    /// Admissions a second.
    pub rate: f64,
}

impl Conditions {
    /// Whether lateness has a cause that no other peer would cure, and that more work would make worse.
    pub fn is_strained(&self) -> bool {
        self.is_short_of_time || self.is_overloaded
    }

    /// Whether the node has fallen behind with time to spare, and so must go on looking for a better peer.
    pub fn may_be_withheld(&self) -> bool {
        self.is_recovering && !self.is_short_of_time
    }
}

/// In transactions a second.
#[derive(Clone, Copy, Default)]
pub(crate) struct Load {
    /// What the node admits, and the part of that which pulls bring.
    pub admitted: f64,
    pub pulled: f64,
    /// What its upstream peers announce.
    pub offered: f64,
    /// How much longer than usual that may wait.
    pub grace: Duration,
}

/// How far the node is behind a peer.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Lag {
    /// For how long its announcements have waited for room in its window, or its answer has been overdue.
    pub waited: Duration,
    /// How long they would take to fetch at the present rate. In a surge this grows far sooner, as PIE's estimate does
    /// than CoDel's.
    pub to_clear: Duration,
    /// How long its last answer spent in queues. If its own uplink is full, the announcements wait there, unseen.
    pub queued: Duration,
}

impl Lag {
    /// A wait that makes the node look for a better peer, and no more.
    pub const BLAMELESS: Duration = OVERLOADED_FROM;

    /// Whether the flood is late at all. That could as well be a slow peer, a longer path or a catch-up as an overload.
    pub fn is_felt(&self) -> bool {
        self.waited.max(self.queued) > LAGGING_FROM
    }
}

#[derive(Default)]
pub(crate) struct PaceMeter {
    pub pace: Pace,
    /// It has been behind, and has not caught up since.
    pub is_recovering: bool,
    behind_since: Instant,
    /// When an answer last waited in a queue.
    queued_at: Instant,
}

impl PaceMeter {
    /// Returns whether the node is behind, or well on its way there. `backlog` is in transactions.
    pub fn update(&mut self, context: &mut Context, lag: Lag, backlog: u64, load: Load) -> bool {
        let now = context.now;
        let has_shown = now - self.behind_since >= BEHIND_FOR_MIN;
        self.is_recovering &= !has_shown || backlog as f64 > BACKLOG_SECONDS_MAX * load.admitted;
        if lag.queued > QUEUED_FROM {
            self.queued_at = now;
        }
        let has_room = load.admitted > SPARE_ROOM * load.offered || now - self.queued_at > IDLE_AFTER;
        let tries_flood = has_shown && has_room || now - self.behind_since > BEHIND_FOR_MAX;
        // A lag that a catch-up may be causing passes by itself, and new payments must not wait for that backlog.
        let is_catching_up = load.pulled > PULLED_SHARE * load.admitted;
        self.pace = match self.pace {
            Pace::Behind if self.is_recovering && !tries_flood => Pace::Behind,
            _ if lag.waited > BEHIND_FROM + load.grace && (self.is_recovering || !is_catching_up) => {
                context.count(Event::FellBehind, 1);
                (self.behind_since, self.is_recovering) = (now, true);
                Pace::Behind
            }
            _ if lag.waited > LAGGING_FROM => Pace::Lagging,
            _ => Pace::Prompt,
        };
        self.is_recovering || (lag.waited > OVERLOADED_FROM || lag.to_clear > TO_CLEAR_MAX) && !is_catching_up
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::*;

    const LOAD: Load = Load { admitted: 1000.0, pulled: 0.0, offered: 1000.0, grace: Duration::ZERO };

    fn update(bench: &mut Bench, meter: &mut PaceMeter, lag: Duration, backlog: u64) -> Pace {
        meter.update(&mut bench.context, Lag { waited: lag, to_clear: lag, queued: lag }, backlog, LOAD);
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
        let is_behind = meter.update(&mut bench.context, Lag::default(), 1 << 30, Load { admitted: 3000.0, ..LOAD });
        assert_eq!((meter.pace, is_behind), (Pace::Prompt, true));
    }

    #[test]
    fn a_node_whose_pulls_never_catch_up_tries_the_flood_again_and_sooner_if_nothing_is_queued() {
        for (queued, seconds) in [(Duration::ZERO, 5), (LAGGING_FROM, 16)] {
            let (mut bench, mut meter) = (Bench::new(0), PaceMeter::default());
            update(&mut bench, &mut meter, ANNOUNCEMENT_LIFE, 0);
            let is_out = |_: &u32| {
                bench.pass(Duration::from_secs(1));
                meter.update(&mut bench.context, Lag { queued, ..Lag::default() }, 1 << 30, LOAD);
                meter.pace != Pace::Behind
            };
            assert_eq!((1..60).find(is_out), Some(seconds));
        }
    }

    #[test]
    fn late_answers_do_not_put_a_node_behind_and_nor_does_a_lag_in_a_catch_up() {
        let (mut bench, mut meter, calm) = (Bench::new(0), PaceMeter::default(), Lag::default());
        let (late, long) = (Lag { queued: BEHIND_FROM, ..calm }, Lag { to_clear: BEHIND_FROM, ..calm });
        let cases = [(late, LOAD), (long, LOAD), (long, Load { pulled: 500.0, ..LOAD }), (calm, LOAD)];
        let are_behind = cases.map(|(lag, load)| meter.update(&mut bench.context, lag, 0, load));
        assert_eq!(are_behind, [false, true, false, false]);
        assert!(!meter.update(&mut bench.context, calm, 0, Load { pulled: 500.0, ..LOAD }));
    }
}
