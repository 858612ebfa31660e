//! Time that the node can trust, made from two clocks that it cannot.
//!
//! - **A paused process** wakes to find every timer overdue, and the answers it was waiting for still unread. Time for
//!   which it did not run is therefore taken out of the clock that timers use.
//! - **A wall clock that jumps forward** would expire transactions that were promised a whole `ttl`. So expiry ignores
//!   a jump until everything admitted before it has lived out its time.
//! - **A wall clock that is ahead from the start** cannot be told from a long downtime. Expiry goes by it, but nothing
//!   is deleted until everything found at the start has lived out its time.
//!
//! Either doubt ends sooner as far as most outbound peers' clocks have reached the same time. Peers can only confirm
//! the wall clock, so even if all of them lie they can take nothing from the pool while it is right.
//!
//! A clock that is a whole lifetime from theirs is *astray*: they would take nothing that is stamped by it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tidewire_transaction::Lifetime;

use crate::{Instant, LinkId, Now};

/// The node is woken every 100 ms, so it was not running for the part of a gap that is longer than this.
const GAP_MAX: Duration = Duration::from_millis(600);
/// The two clocks are not read at quite the same moment, nor to the same precision.
const JUMP_MIN_MS: u64 = 500;
/// Beyond this a jump is added to the last, which only makes expiry later.
const JUMPS_MAX: usize = 64;
/// The first peers to answer are the nearest, and may have set their clocks from the same wrong source.
const FIRST_POLL_AFTER: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Clock {
    last: Now,
    paused: Duration,
    started: Instant,
    has_outlived_start: bool,
    /// The forward jumps that expiry ignores, oldest first.
    jumps: VecDeque<Jump>,
    /// For each outbound peer, a time that its clock had reached, and when that was heard.
    witnesses: BTreeMap<LinkId, Now>,
    poll_at: Instant,
    /// A time that most of them had reached at the last poll that they answered.
    witnessed_ms: u64,
    /// How far the wall clock was beyond that time, if they answered the last poll.
    ahead_ms: Option<i64>,
    is_astray: bool,
}

struct Jump {
    size_ms: u64,
    ignored_until: Instant,
}

impl Clock {
    pub fn new(now: Now) -> Self {
        Self {
            last: now,
            paused: Duration::ZERO,
            started: now.instant,
            has_outlived_start: false,
            jumps: VecDeque::new(),
            witnesses: BTreeMap::new(),
            poll_at: now.instant + FIRST_POLL_AFTER,
            witnessed_ms: 0,
            ahead_ms: None,
            is_astray: false,
        }
    }

    pub fn advance(&mut self, now: Now, lifetime: &Lifetime) {
        let elapsed = now.instant - self.last.instant;
        self.paused += elapsed.saturating_sub(GAP_MAX);
        // The last transaction accepted before a jump or a start may have been stamped a clock error ahead.
        let longest_life = Duration::from_millis(lifetime.span_ms().saturating_add(lifetime.max_clock_error_ms));
        let expected_ms = carry_forward(self.last, now.instant);
        if now.unix_ms > expected_ms.saturating_add(JUMP_MIN_MS) {
            let merged = if self.jumps.len() == JUMPS_MAX { self.jumps.pop_back() } else { None };
            let size_ms = (now.unix_ms - expected_ms).saturating_add(merged.map_or(0, |jump| jump.size_ms));
            self.jumps.push_back(Jump { size_ms, ignored_until: now.instant + longest_life });
        } else if now.unix_ms.saturating_add(JUMP_MIN_MS) < expected_ms {
            shrink(self.jumps.iter_mut().rev(), expected_ms - now.unix_ms);
        }
        self.jumps.retain(|jump| jump.size_ms > 0 && now.instant < jump.ignored_until);
        self.has_outlived_start = now.instant - self.started >= longest_life;
        self.last = now;
    }

    /// An outbound peer's clock shows this time or a later one.
    pub fn heard(&mut self, link: LinkId, unix_ms: u64) {
        self.witnesses.insert(link, Now { instant: self.last.instant, unix_ms });
    }

    /// Lets the outbound peers settle doubts about the wall clock, if it is time to ask them.
    pub fn poll(&mut self, outbound: &[LinkId], lifetime: &Lifetime) {
        let now = self.last.instant;
        // It takes all of them, so that one honest link keeps liars from switching the node off.
        let is_far = |then: &Now| carry_forward(*then, now).abs_diff(self.unix_ms()) > lifetime.span_ms();
        self.is_astray = outbound.len() > 1 && outbound.iter().all(|link| self.witnesses.get(link).is_some_and(is_far));
        if now < self.poll_at {
            return;
        }
        self.poll_at = now + POLL_INTERVAL;
        let heard: Vec<_> = outbound.iter().map(|&link| (link, self.witnesses.get(&link).copied())).collect();
        self.witnesses = heard.iter().filter_map(|&(link, then)| Some((link, then?))).collect();
        let mut times: Vec<_> = heard.iter().map(|(_, then)| then.map(|then| carry_forward(then, now))).collect();
        times.sort_unstable();
        self.ahead_ms = None;
        if let Some(&Some(reached_by_most_ms)) = times.get(times.len().saturating_sub(1) / 2) {
            self.ahead_ms = self.unix_ms().checked_signed_diff(reached_by_most_ms);
            self.witnessed_ms = reached_by_most_ms.min(self.unix_ms());
            let confirmed_ms = self.witnessed_ms.saturating_sub(self.expiry_ms());
            shrink(self.jumps.iter_mut(), confirmed_ms);
        }
    }

    /// The time for timers.
    pub fn running(&self) -> Instant {
        self.last.instant - self.paused
    }

    /// When a timer is due, on the driver's clock.
    pub fn for_driver(&self, timer: Instant) -> Instant {
        timer + self.paused
    }

    /// The wall clock as it stands.
    pub fn unix_ms(&self) -> u64 {
        self.last.unix_ms
    }

    /// How far that is ahead of most outbound peers' clocks, at most. It is only for operators to see.
    pub fn ahead_ms(&self) -> Option<i64> {
        self.ahead_ms
    }

    /// Whether what is stamped by the wall clock could not spread.
    pub fn is_astray(&self) -> bool {
        self.is_astray
    }

    /// The time that expiry goes by.
    pub fn expiry_ms(&self) -> u64 {
        self.jumps.iter().fold(self.last.unix_ms, |time_ms, jump| time_ms.saturating_sub(jump.size_ms))
    }

    /// The time that deleting goes by.
    pub fn certain_ms(&self) -> u64 {
        if self.has_outlived_start { self.expiry_ms() } else { self.expiry_ms().min(self.witnessed_ms) }
    }
}

/// What a wall clock that was read `then` shows now, if it has not jumped.
fn carry_forward(then: Now, now: Instant) -> u64 {
    then.unix_ms.saturating_add((now - then.instant).as_millis() as u64)
}

/// Takes so much off the jumps, each in turn.
fn shrink<'a>(jumps: impl Iterator<Item = &'a mut Jump>, mut rest_ms: u64) {
    for jump in jumps {
        let part_ms = jump.size_ms.min(rest_ms);
        jump.size_ms -= part_ms;
        rest_ms -= part_ms;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIFETIME: Lifetime = Lifetime { ttl_ms: 10_000, max_clock_error_ms: 1000 };

    fn at(steady_ms: u64, unix_ms: u64) -> Now {
        Now { instant: Instant::from_start(Duration::from_millis(steady_ms)), unix_ms }
    }

    #[test]
    fn expiry_follows_a_forward_jump_only_after_a_whole_lifetime() {
        let mut clock = Clock::new(at(0, 50_000));
        clock.advance(at(100, 950_100), &LIFETIME);
        clock.advance(at(12_000, 962_000), &LIFETIME);
        assert_eq!(clock.expiry_ms(), 62_000);
        clock.advance(at(12_100, 962_100), &LIFETIME);
        assert_eq!(clock.expiry_ms(), 962_100);
    }

    #[test]
    fn a_jump_that_is_taken_back_leaves_no_trace() {
        let mut clock = Clock::new(at(0, 50_000));
        clock.advance(at(100, 950_100), &LIFETIME);
        clock.advance(at(200, 50_200), &LIFETIME);
        assert_eq!(clock.expiry_ms(), 50_200);
    }

    #[test]
    fn jumps_that_keep_coming_do_not_add_up() {
        let mut clock = Clock::new(at(0, 50_000));
        for step in 1..100 {
            clock.advance(at(step * 7000, 50_000 + step * 8000), &LIFETIME);
            assert!(clock.unix_ms() - clock.expiry_ms() <= 2000);
        }
    }

    #[test]
    fn a_clock_that_was_back_for_a_while_is_believed_as_far_as_most_peers_confirm_it() {
        let mut clock = Clock::new(at(0, 950_000));
        clock.advance(at(10_000, 60_000), &LIFETIME);
        for (link, heard_ms, expiry_ms) in [(0, u64::MAX, 61_000), (1, 961_000, 961_000), (2, u64::MAX, 963_000)] {
            clock.advance(at(11_000 + link * 1000, 961_000 + link * 1000), &LIFETIME);
            clock.heard(LinkId(link), heard_ms);
            clock.poll(&[0, 1, 2].map(LinkId), &Lifetime::default());
            assert_eq!(clock.expiry_ms(), expiry_ms);
        }
    }

    #[test]
    fn a_node_with_no_peers_is_certain_of_nothing_until_it_has_run_for_a_whole_lifetime() {
        let mut clock = Clock::new(at(0, 50_000));
        clock.advance(at(11_900, 61_900), &LIFETIME);
        clock.poll(&[], &Lifetime::default());
        assert_eq!(clock.certain_ms(), 0);
        clock.advance(at(12_000, 62_000), &LIFETIME);
        assert_eq!(clock.certain_ms(), 62_000);
    }

    #[test]
    fn a_pause_stops_timers_but_not_expiry() {
        let mut clock = Clock::new(at(0, 50_000));
        clock.advance(at(30_000, 80_000), &LIFETIME);
        assert_eq!((clock.running().since_start(), clock.expiry_ms()), (GAP_MAX, 80_000));
        assert_eq!(clock.for_driver(clock.running()), at(30_000, 0).instant);
    }
}
