//! Admission control: how much the node takes from clients while the whole network is overloaded.
//!
//! What is accepted must reach everyone, so load can be shed only here. The nodes that fall behind first are those that
//! only dial, and nobody has them as outbound peers. So their word travels two hops, each at once:
//!
//! 1. A node that cannot keep up with the flood tells its peers that it **is behind**.
//! 2. A listener tells its peers that it **sees overload** if it is behind itself, or if a third of the netgroups that
//!    have dialled it are. Those are strangers, so traffic must bear them out: the flood has surged, or they are pulling.
//! 3. A node takes nothing from clients while three in four of its outbound peers see overload, and it does too, or the
//!    flood is failing it. Liars therefore need nearly all of its links, and longer paths alone put nobody behind.
//!
//! It reopens at the rate that it has averaged, the closed time included, which is its share of what the network has been
//! carrying. That limit rises ever faster, as CUBIC's window does, until it no longer turns anybody away.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Instant;
use crate::links::Links;
use crate::measure::Rate;
use crate::wire::Strain;

const AVERAGED_OVER: Duration = Duration::from_secs(5);
/// The limit trebles in this time, and is eleven times as high after twice that.
const TREBLES_AFTER: Duration = Duration::from_secs(10);
/// The limit, in transactions a second, for a node that has had no clients.
const LIMIT_MIN: f64 = 2.0;
/// The flood has surged if it is this much above its average.
const SURGE: f64 = 1.2;
/// Peers are pulling, or the flood is failing this node, if pulls are this share of what it admits.
const SERVED_SHARE: f64 = 0.05;
const PULLED_SHARE: f64 = 0.25;

pub(crate) struct Admission {
    /// What the node last told its peers.
    pub strain: Strain,
    accepted: Rate,
    admitted: Rate,
    state: State,
}

enum State {
    Open,
    /// With what had been accepted lately when it closed, and the least that it will reopen at.
    Closed {
        since: Instant,
        accepted: f64,
        least_limit: f64,
    },
    Limited {
        since: Instant,
        first_limit: f64,
        tokens: f64,
        filled_at: Instant,
    },
}

/// The node's own traffic, in transactions a second.
#[derive(Clone, Copy)]
pub(crate) struct Load {
    pub admitted: f64,
    /// The part of that which pulls have brought.
    pub pulled: f64,
    /// What peers are pulling from it.
    pub served: f64,
}

impl Load {
    pub fn is_catching_up(&self) -> bool {
        self.pulled > PULLED_SHARE * self.admitted
    }
}

impl Admission {
    pub fn new() -> Self {
        let (accepted, admitted) = (Rate::new(AVERAGED_OVER), Rate::new(AVERAGED_OVER));
        Self { strain: Strain::default(), accepted, admitted, state: State::Open }
    }

    /// Returns what to tell the peers, if that has changed.
    pub fn tick(&mut self, now: Instant, links: &Links, is_behind: bool, load: Load) -> Option<Strain> {
        let is_borne_out =
            load.admitted > SURGE * self.admitted.per_second(now) || load.served > SERVED_SHARE * load.admitted;
        let strain = Strain { is_behind, sees_overload: is_behind || is_borne_out && are_diallers_behind(links) };
        let votes = links.outbound().filter(|(_, peer)| peer.strain.sees_overload).count();
        let concurs = strain.sees_overload || load.is_catching_up();
        self.limit(now, concurs && votes > 0 && 4 * votes >= 3 * links.outbound_count());
        (std::mem::replace(&mut self.strain, strain) != strain).then_some(strain)
    }

    pub fn is_open(&self) -> bool {
        match &self.state {
            State::Open => true,
            State::Closed { .. } => false,
            State::Limited { tokens, .. } => *tokens >= 1.0,
        }
    }

    /// So many have entered the pool, from any source.
    pub fn admitted(&mut self, now: Instant, count: usize) {
        self.admitted.add(now, count);
    }

    /// One of them was a client's.
    pub fn accepted(&mut self, now: Instant) {
        self.accepted.add(now, 1);
        if let State::Limited { tokens, .. } = &mut self.state {
            *tokens -= 1.0;
        }
    }

    fn limit(&mut self, now: Instant, is_overloaded: bool) {
        match &mut self.state {
            State::Closed { .. } if is_overloaded => {}
            state if is_overloaded => {
                // One that closes again at once has accepted too little meanwhile to go by.
                let least_limit =
                    if let State::Limited { first_limit, .. } = state { 0.75 * *first_limit } else { 0.0 };
                self.state = State::Closed { since: now, accepted: self.accepted.count(now), least_limit };
            }
            State::Open => {}
            State::Closed { since, accepted, least_limit } => {
                let average = *accepted / (AVERAGED_OVER + (now - *since)).as_secs_f64();
                let first_limit = average.max(*least_limit).max(LIMIT_MIN);
                self.state = State::Limited { since: now, first_limit, tokens: 1.0, filled_at: now };
            }
            State::Limited { since, .. } if now - *since > 2 * TREBLES_AFTER => self.state = State::Open,
            State::Limited { since, first_limit, tokens, filled_at } => {
                let age = (now - *since).div_duration_f64(TREBLES_AFTER);
                let limit = *first_limit * (1.0 + age + age.powi(3));
                *tokens = (*tokens + limit * (now - std::mem::replace(filled_at, now)).as_secs_f64()).min(limit);
            }
        }
    }
}

/// By netgroup, since links cost an attacker nothing.
fn are_diallers_behind(links: &Links) -> bool {
    if !links.iter().any(|(_, peer)| peer.strain.is_behind) {
        return false;
    }
    let mut netgroups = BTreeMap::new();
    for (_, peer) in links.iter().filter(|(_, peer)| !peer.is_outbound()) {
        *netgroups.entry(peer.netgroup()).or_insert(false) |= peer.strain.is_behind;
    }
    !netgroups.is_empty() && 3 * netgroups.values().filter(|&&is_behind| is_behind).count() >= netgroups.len()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LinkId;
    use crate::testing::{Bench, at};

    const STEADY: Load = Load { admitted: 0.0, pulled: 0.0, served: 0.0 };

    fn is_open_after(is_behind: bool, votes: u64, peers: u64) -> bool {
        let (mut bench, mut admission) = (Bench::new(peers), Admission::new());
        let voters: Vec<LinkId> = bench.links.iter().map(|(link, _)| link).take(votes as usize).collect();
        voters.into_iter().for_each(|link| bench.peer(link).strain.sees_overload = true);
        admission.tick(bench.now(), &bench.links, is_behind, STEADY);
        admission.is_open()
    }

    /// How many are accepted in one second, in which clients offer so many every 100 ms and no peer is behind.
    fn accepted_in(second: u64, admission: &mut Admission, offered: usize) -> usize {
        let mut accepted = 0;
        for now in (0..10).map(|step| at(1000 * second + 100 * step)) {
            admission.limit(now, false);
            for _ in 0..offered {
                accepted += usize::from(admission.is_open().then(|| admission.accepted(now)).is_some());
            }
        }
        accepted
    }

    #[test]
    fn it_closes_only_if_nearly_all_peers_see_overload_and_the_node_does_too() {
        assert!(!is_open_after(true, 32, 32));
        assert!(is_open_after(false, 32, 32) && is_open_after(true, 17, 32) && is_open_after(true, 0, 0));
    }

    #[test]
    fn it_reopens_at_its_old_rate_and_ends_with_no_limit() {
        let mut admission = Admission::new();
        (0..60).for_each(|second| assert_eq!(accepted_in(second, &mut admission, 10), 100));
        admission.limit(at(60_000), true);
        let rates: Vec<_> = (60..180).map(|second| accepted_in(second, &mut admission, 1000)).collect();
        assert!((50..150).contains(&rates[1]), "{rates:?}");
        assert_eq!(rates.last(), Some(&10_000));
    }
}
