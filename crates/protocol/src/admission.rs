//! Admission control: how much the node takes from clients while the whole network is overloaded.
//!
//! What is accepted must reach everyone, so load can be shed only here. The network is overloaded while three in four
//! outbound peers say that they are [behind](crate::pace::Pace::Behind), and the flood is failing this node too. Liars
//! therefore need nearly all of a node's links, and paths that merely grow longer put nobody behind.
//!
//! The node then takes nothing until the backlog is gone. It reopens at the rate that it has averaged, the closed time
//! included, which is its share of what the network has been carrying. That limit rises ever faster, as CUBIC's window
//! does, until it no longer turns anybody away.

use std::time::Duration;

use crate::Instant;
use crate::measure::Rate;

const AVERAGED_OVER: Duration = Duration::from_secs(8);
/// The limit doubles in this time, and is nine times as high after twice that.
const DOUBLES_AFTER: Duration = Duration::from_secs(8);
/// The limit, in transactions a second, for a node that has had no clients.
const LIMIT_MIN: f64 = 2.0;

pub(crate) struct Admission {
    accepted: Rate,
    state: State,
}

enum State {
    Open,
    Closed,
    Limited { since: Instant, first_limit: f64, tokens: f64, filled_at: Instant },
}

impl Admission {
    pub fn new() -> Self {
        Self { accepted: Rate::new(AVERAGED_OVER), state: State::Open }
    }

    /// `votes` says of each outbound peer whether it is behind.
    pub fn tick(&mut self, now: Instant, is_flood_failing: bool, votes: impl Iterator<Item = bool>) {
        let (behind, all) = votes.fold((0, 0), |(behind, all), vote| (behind + usize::from(vote), all + 1));
        let is_overloaded = is_flood_failing && all > 0 && 4 * behind >= 3 * all;
        match &mut self.state {
            _ if is_overloaded => self.state = State::Closed,
            State::Open => {}
            State::Closed => {
                let first_limit = self.accepted.per_second(now).max(LIMIT_MIN);
                self.state = State::Limited { since: now, first_limit, tokens: 1.0, filled_at: now };
            }
            State::Limited { since, .. } if now - *since > 2 * DOUBLES_AFTER => self.state = State::Open,
            State::Limited { since, first_limit, tokens, filled_at } => {
                let limit = *first_limit * (1.0 + (now - *since).div_duration_f64(DOUBLES_AFTER).powi(3));
                *tokens = (*tokens + limit * (now - std::mem::replace(filled_at, now)).as_secs_f64()).min(limit);
            }
        }
    }

    pub fn is_open(&self) -> bool {
        match &self.state {
            State::Open => true,
            State::Closed => false,
            State::Limited { tokens, .. } => *tokens >= 1.0,
        }
    }

    pub fn accepted(&mut self, now: Instant) {
        self.accepted.add(now, 1);
        if let State::Limited { tokens, .. } = &mut self.state {
            *tokens -= 1.0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::at;

    fn is_open_after(is_flood_failing: bool, behind: usize, peers: usize) -> bool {
        let mut admission = Admission::new();
        admission.tick(at(0), is_flood_failing, (0..peers).map(|peer| peer < behind));
        admission.is_open()
    }

    /// How many are accepted in one second, in which clients offer so many every 100 ms and no peer is behind.
    fn accepted_in(second: u64, admission: &mut Admission, offered: usize) -> usize {
        let mut accepted = 0;
        for now in (0..10).map(|step| at(1000 * second + 100 * step)) {
            admission.tick(now, false, [false].into_iter());
            for _ in 0..offered {
                accepted += usize::from(admission.is_open().then(|| admission.accepted(now)).is_some());
            }
        }
        accepted
    }

    #[test]
    fn it_closes_only_if_nearly_all_peers_are_behind_and_the_node_sees_that_itself() {
        assert!(!is_open_after(true, 32, 32));
        assert!(is_open_after(false, 32, 32) && is_open_after(true, 16, 32) && is_open_after(true, 0, 0));
    }

    #[test]
    fn it_reopens_at_its_old_rate_and_ends_with_no_limit() {
        let mut admission = Admission::new();
        (0..60).for_each(|second| assert_eq!(accepted_in(second, &mut admission, 10), 100));
        admission.tick(at(60_000), true, [true].into_iter());
        let rates: Vec<_> = (60..180).map(|second| accepted_in(second, &mut admission, 1000)).collect();
        assert!((50..150).contains(&rates[1]), "{rates:?}");
        assert_eq!(rates.last(), Some(&10_000));
    }
}
