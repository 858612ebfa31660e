//! Admission control: how much the node takes from clients while the whole network is overloaded.
//!
//! What is accepted must reach everyone, so load can be shed only here. The nodes that fall behind first are those that
//! only dial, and nobody has them as outbound peers. So their word travels two hops, each at once:
//!
//! 1. A node that cannot keep up with the flood tells its peers that it **is behind**.
//! 2. A listener tells its peers that it **sees overload** if it is behind itself, or from when a third of the netgroups
//!    that have dialled it are until few are. Those are strangers, so something must bear them out: the flood has surged,
//!    or they are pulling. Once begun, any [`Symptom`] of its own will do.
//! 3. A node **turns clients away** while three in four of its outbound peers see overload, if it has lately had some
//!    [`Symptom`] itself. Liars therefore need nearly all of its links, and longer paths alone put nobody behind. One
//!    vote is never enough: a lone peer that is slow shuts the [first hop's](crate::flood) window.
//! 4. It reopens for a share of the time, which is the smaller the longer it was shut, and then keeps doubling. That is
//!    TCP's slow start. The share moves against the number of submissions, so a node with many clients holds a rate, and
//!    opens as soon as they relent. One with few holds a share, so nothing depends on how many nodes there are.
//!
//! The thresholds are sticky so that all nodes stop and resume together. Clients that are turned away try elsewhere, so
//! a few nodes that went on accepting would let in the whole load.

use rand::Rng;
use std::collections::BTreeMap;
use std::time::Duration;

use crate::Instant;
use crate::context::Context;
use crate::links::Links;
use crate::measure::Rate;
use crate::pace::{Load, Symptom};
use crate::wire::Backpressure;

/// The flood has surged if it is this much above its average over this time.
const SURGE: f64 = 1.2;
const AVERAGED_OVER: Duration = Duration::from_secs(5);
/// Peers are pulling if they take this share of what the node admits.
const SERVED_SHARE: f64 = 0.05;
/// One in so many diallers that are behind start a listener's alarm, and keep it going.
const ALARM_FROM_ONE_IN: usize = 3;
const ALARM_UNTIL_ONE_IN: usize = 6;
/// Longer than it takes to work off what a sudden overload lets in.
const SIGN_LIFE: Duration = Duration::from_secs(20);
/// The throttle's share halves in so long while it is shut, and doubles in so long afterwards.
const HALVES_IN: Duration = Duration::from_millis(4500);
const DOUBLES_IN: Duration = Duration::from_millis(1700);
const SHARE_MIN: f64 = 1.0 / 256.0;
/// Submissions a second that are added to those counted, since fewer say nothing of the load.
const DEMAND_MIN: f64 = 1.0;

pub(crate) struct Admission {
    /// What the node last told its peers.
    pub backpressure: Backpressure,
    admitted: Rate,
    /// Until when the node's own last sign of overload counts.
    concurs_until: Instant,
    throttle: Throttle,
}

/// It is open for a share of the time, and not for a share of the submissions, so that a batch is not torn apart.
struct Throttle {
    share: f64,
    is_open: bool,
    /// The seconds for which it has been shut beyond its share.
    owed: f64,
    moved_at: Instant,
    /// What clients submit, accepted or not, and how many a second that was when it last moved.
    submitted: Rate,
    demand: f64,
}

impl Admission {
    pub fn new() -> Self {
        let (backpressure, concurs_until, moved_at, submitted) = Default::default();
        let throttle = Throttle { share: 1.0, is_open: true, owed: 0.0, moved_at, submitted, demand: DEMAND_MIN };
        Self { backpressure, admitted: Rate::new(AVERAGED_OVER), concurs_until, throttle }
    }

    /// Returns what to tell the peers, if that has changed.
    pub fn tick(&mut self, context: &mut Context, links: &Links, symptom: Symptom, load: Load) -> Option<Backpressure> {
        let (now, is_behind) = (context.now, symptom == Symptom::Severe);
        let has_surged = load.admitted > SURGE * self.admitted.per_second(now);
        // A listener that is short of processor time sees no surge for long, and serves few pulls.
        let is_lasting = self.backpressure.sees_overload && symptom != Symptom::None;
        let is_borne_out = has_surged || load.served > SERVED_SHARE * load.admitted || is_lasting;
        let one_in = if self.backpressure.sees_overload { ALARM_UNTIL_ONE_IN } else { ALARM_FROM_ONE_IN };
        let backpressure =
            Backpressure { is_behind, sees_overload: is_behind || is_borne_out && are_diallers_behind(links, one_in) };
        if backpressure.sees_overload || symptom != Symptom::None {
            self.concurs_until = now + SIGN_LIFE;
        }
        let votes = links.outbound().filter(|(_, peer)| peer.backpressure.sees_overload).count();
        self.throttle.update(context, now < self.concurs_until && votes > 1 && 4 * votes >= 3 * links.outbound_count());
        (std::mem::replace(&mut self.backpressure, backpressure) != backpressure).then_some(backpressure)
    }

    pub fn is_open(&self) -> bool {
        self.throttle.is_open
    }

    /// A client has submitted a transaction, whatever the answer.
    pub fn submitted(&mut self, now: Instant) {
        self.throttle.submitted.add(now, 1);
    }

    /// So many have entered the pool, from any source.
    pub fn admitted(&mut self, now: Instant, count: usize) {
        self.admitted.add(now, count);
    }
}

impl Throttle {
    fn update(&mut self, context: &mut Context, is_overloaded: bool) {
        let elapsed = context.now - std::mem::replace(&mut self.moved_at, context.now);
        let demand = DEMAND_MIN + self.submitted.per_second(context.now);
        let demand_before = std::mem::replace(&mut self.demand, demand);
        if self.share < 1.0 {
            self.share = (self.share * demand_before / demand).clamp(SHARE_MIN, 1.0);
        }
        if is_overloaded {
            self.share = (self.share / elapsed.div_duration_f64(HALVES_IN).exp2()).max(SHARE_MIN);
            // Nodes reopen together, and must not go on in step.
            self.owed = -elapsed.as_secs_f64() * context.random.random::<f64>();
        } else {
            self.share = (self.share * elapsed.div_duration_f64(DOUBLES_IN).exp2()).min(1.0);
            self.owed += elapsed.as_secs_f64() * (self.share - f64::from(self.is_open));
        }
        self.is_open = !is_overloaded && (self.share == 1.0 || self.owed > 0.0);
    }
}

/// By netgroup, since links cost an attacker nothing.
fn are_diallers_behind(links: &Links, one_in: usize) -> bool {
    if !links.iter().any(|(_, peer)| peer.backpressure.is_behind) {
        return false;
    }
    let mut netgroups = BTreeMap::new();
    for (_, peer) in links.iter().filter(|(_, peer)| !peer.is_outbound()) {
        *netgroups.entry(peer.netgroup()).or_insert(false) |= peer.backpressure.is_behind;
    }
    let behind = netgroups.values().filter(|&&is_behind| is_behind).count();
    // One slow node is no overload, even where it is the only dialler.
    behind > 1 && one_in * behind >= netgroups.len()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LinkId;
    use crate::testing::{Bench, ms};

    fn is_open_after(is_behind: bool, votes: u64, peers: u64) -> bool {
        let (mut bench, mut admission) = (Bench::new(peers), Admission::new());
        let voters: Vec<LinkId> = bench.links.iter().map(|(link, _)| link).take(votes as usize).collect();
        voters.into_iter().for_each(|link| bench.peer(link).backpressure.sees_overload = true);
        let symptom = if is_behind { Symptom::Severe } else { Symptom::None };
        admission.tick(&mut bench.context, &bench.links, symptom, Load::default());
        admission.is_open()
    }

    /// For how many of the 20 ticks in each of so many seconds the throttle is open, while so many are submitted in
    /// each tick.
    fn run(
        bench: &mut Bench,
        throttle: &mut Throttle,
        is_overloaded: bool,
        seconds: usize,
        submitted: usize,
    ) -> Vec<usize> {
        let mut tick = || {
            bench.pass(ms(50));
            throttle.submitted.add(bench.now(), submitted);
            throttle.update(&mut bench.context, is_overloaded);
            usize::from(throttle.is_open)
        };
        (0..seconds).map(|_| (0..20).map(|_| tick()).sum()).collect()
    }

    /// The same after it was shut for so long, with 100 submissions in each tick until then.
    fn reopening(seconds: usize, submitted: usize) -> Vec<usize> {
        let (mut bench, mut throttle) = (Bench::new(0), Admission::new().throttle);
        run(&mut bench, &mut throttle, false, 10, 100);
        assert_eq!(run(&mut bench, &mut throttle, true, seconds, 100), vec![0; seconds]);
        run(&mut bench, &mut throttle, false, 15, submitted)
    }

    #[test]
    fn it_closes_only_if_nearly_all_peers_see_overload_and_the_node_does_too() {
        assert!(!is_open_after(true, 32, 32));
        assert!(is_open_after(false, 32, 32) && is_open_after(true, 17, 32) && is_open_after(true, 0, 0));
    }

    #[test]
    fn the_longer_it_was_shut_the_slower_it_reopens_but_it_always_does() {
        let [brief, long, endless] = [2, 20, 1000].map(|seconds| reopening(seconds, 100));
        assert!(brief[0] > 15 && brief[1] == 20, "{brief:?}");
        assert!(long[0] <= 3 && long[8] == 20, "{long:?}");
        assert!(endless[0] <= 1 && endless[14] == 20, "{endless:?}");
    }

    #[test]
    fn it_opens_sooner_once_the_clients_relent() {
        let [long, endless] = [20, 1000].map(|seconds| reopening(seconds, 4));
        assert!(long[3] == 20 && endless[10] == 20, "{long:?}, {endless:?}");
    }

    #[test]
    fn more_clients_get_no_more_in() {
        let [steady, tripled] = [100, 300].map(|each| each * reopening(15, each)[2..4].iter().sum::<usize>());
        assert!(tripled < steady * 5 / 4, "{steady} and {tripled}");
    }
}
