use super::*;
use crate::measure::RoundTrip;
use crate::testing::{ALICE, Bench, items, ms};

const CALM: Signs = Signs {
    is_lagging: false,
    is_behind: false,
    is_late: false,
    was_starved: false,
    lateness: 0.0,
    age: Duration::ZERO,
    unreceipted: 0,
    receipt_rate: 0.0,
};
const LAGGING: Signs = Signs { is_lagging: true, ..CALM };
const BEHIND: Signs = Signs { is_behind: true, ..LAGGING };

/// A node whose outbound peers report what the test tells them to.
struct Node {
    bench: Bench,
    admission: Admission,
}

impl Node {
    /// Its clients have been submitting so many a second.
    fn new(peers: u64, usual: usize) -> Self {
        let mut node = Self { bench: Bench::new(peers), admission: Admission::default() };
        for link in (1..=peers).map(LinkId) {
            node.bench.peer(link).link.round_trip = RoundTrip::new(node.bench.now(), ms(50));
            node.admission.link_up(&mut node.bench.context, link);
        }
        node.refused(15, usual, CALM);
        node
    }

    fn receive(&mut self, link: LinkId, gauge: Gauge, lacks: impl FnMut(&TransactionId) -> bool) {
        self.admission.receive(&mut self.bench.context, (link, self.bench.links.get(link).unwrap()), gauge, lacks);
    }

    /// So many of them report this delay, and the least fair rate.
    fn report(&mut self, peers: u64, delay_ms: u16) {
        let report = Gauge::Report(Congestion { delay_ms, fair_rate: 1 });
        (1..=peers).for_each(|link| self.receive(LinkId(link), report.clone(), |_| false));
    }

    /// How many are refused in so many seconds, if so many of 1 kB are submitted a second.
    fn refused(&mut self, seconds: usize, rate: usize, signs: Signs) -> usize {
        self.refused_in(seconds * 20, rate, signs)
    }

    fn refused_in(&mut self, ticks: usize, rate: usize, signs: Signs) -> usize {
        let (Self { bench, admission }, mut refused) = (self, 0);
        let entry = Entry { size: 1000, ..items(1)[0].entry };
        for _ in 0..ticks {
            bench.pass(ms(50));
            admission.tick(&mut bench.context, &bench.links, signs);
            match admission.is_open() {
                true => (0..rate / 20).for_each(|_| admission.admitted(bench.now(), &entry, true, false)),
                false => refused += rate / 20,
            }
        }
        refused
    }
}

#[test]
fn a_surge_is_held_back_only_if_two_in_three_outbound_peers_report_a_delay() {
    let is_held_back = |(reports, peers)| {
        let mut node = Node::new(peers, 1000);
        node.report(reports, 5000);
        node.refused(5, 5000, BEHIND) > 0
    };
    assert_eq!(
        [(32, 32), (22, 32), (21, 32), (1, 2), (1, 1), (0, 0)].map(is_held_back),
        [true, true, false, false, false, false]
    );
}

#[test]
fn hearsay_never_costs_clients_their_usual_rate_however_it_is_timed_and_borne_out() {
    for signs in [CALM, LAGGING] {
        let mut node = Node::new(8, 1000);
        for (on, off) in [(60, 1), (19, 1), (3, 3), (10, 20), (19, 1), (19, 1)] {
            node.report(8, u16::MAX);
            assert_eq!(node.refused(on, 1000, signs), 0);
            node.report(8, 0);
            assert_eq!(node.refused(off, 1000, signs), 0);
        }
    }
}

#[test]
fn hearsay_that_began_under_a_light_flood_holds_back_no_rise() {
    let mut node = Node::new(8, 100);
    node.report(8, 5000);
    assert_eq!(node.refused(5, 100, CALM) + node.refused(30, 5000, CALM), 0);
}

/// T920.
#[test]
#[should_panic(expected = "were refused")]
fn nor_does_hearsay_that_began_a_second_before_the_rise() {
    let mut node = Node::new(8, 100);
    node.report(8, 5000);
    assert_eq!(node.refused(1, 100, CALM) + node.refused(30, 5000, CALM), 0, "so many were refused");
}

/// T920.
#[test]
#[should_panic(expected = "were refused")]
fn hearsay_that_never_pauses_does_not_hold_a_surge_back_for_good() {
    let mut node = Node::new(8, 100);
    node.report(8, 5000);
    node.refused(180, 5000, CALM);
    assert_eq!(node.refused(10, 5000, CALM), 0, "so many were refused");
}

#[test]
fn hearsay_holds_a_surge_back_but_not_for_good() {
    let mut node = Node::new(8, 1000);
    let mut round = || {
        node.report(8, u16::MAX);
        let refused = node.refused(15, 5000, CALM);
        node.report(8, 0);
        refused + node.refused(1, 5000, CALM)
    };
    let refused = [(); 5].map(|()| round());
    assert!(refused[0] > 40_000 && refused[4] == 0, "{refused:?}");
}

/// The network has stopped carrying the usual 1,000 a second, and the node is behind itself.
fn after_a_collapse() -> Node {
    let mut node = Node::new(8, 1000);
    node.report(8, 6000);
    node.refused(20, 1000, BEHIND);
    node
}

#[test]
fn a_delay_that_the_node_sees_itself_and_that_does_not_fall_leaves_no_reserve() {
    assert!(after_a_collapse().refused(10, 1000, BEHIND) > 9800);
}

#[test]
fn hearsay_after_a_real_overload_does_not_keep_clients_below_their_usual_rate() {
    let mut node = after_a_collapse();
    node.refused(8, 1000, CALM);
    assert_eq!(node.refused(30, 1000, CALM), 0);
}

#[test]
fn a_hiccup_leaves_no_limit_behind() {
    let mut node = Node::new(8, 1000);
    node.report(8, 5000);
    assert!(node.refused(1, 5000, BEHIND) > 0);
    node.report(8, 0);
    assert_eq!(node.refused(5, 5000, CALM), 0);
}

#[test]
fn a_node_that_waits_for_a_processor_bears_less_delay() {
    let refused = |lateness| {
        let mut node = Node::new(2, 1000);
        node.report(2, 1100);
        node.refused(5, 5000, Signs { lateness, ..CALM })
    };
    assert!(refused(0.1) == 0 && refused(0.4) > 0);
}

/// T4.
#[test]
fn it_accepts_only_as_fast_as_receipts_come_though_no_peer_reports_a_delay() {
    let refused = |(lateness, unreceipted, receipt_rate)| {
        Node::new(2, 1000).refused(1, 1000, Signs { lateness, unreceipted, receipt_rate, ..CALM })
    };
    let cases = [(0.4, 2000, 1000.0), (0.4, 1500, 1000.0), (0.4, 200, 0.0), (0.0, 9000, 0.0)];
    assert_eq!(cases.map(refused), [1000, 0, 0, 0]);
}

/// T12.
#[test]
fn the_flood_counts_as_slow_only_if_every_outbound_peer_reports_a_delay() {
    let is_slow = |reports| {
        let mut node = Node::new(32, 1000);
        node.report(reports, 1000);
        assert_eq!(node.refused(1, 5000, CALM), 0);
        node.admission.is_flood_slow(node.bench.now())
    };
    assert_eq!([32, 31].map(is_slow), [true, false]);
}

#[test]
fn samples_cost_only_so_many_lookups() {
    let (mut node, mut lookups) = (Node::new(1, 0), 0.0);
    let sample = Gauge::Sample(items(Gauge::SAMPLED_MAX).iter().map(|item| item.entry.id).collect());
    for _ in 0..10_000 {
        node.receive(ALICE, sample.clone(), |_| {
            lookups += 1.0;
            false
        });
    }
    assert_eq!(lookups, LOOKUPS_MAX);
}

/// T1021. Its peers do not lag, and its flood does not rise.
#[test]
fn a_listener_reports_a_surge_of_first_hops_within_a_second_if_it_is_short_of_time_and_arrivals_grow_older() {
    let reported_ms = |(rise, lateness, age_ms): (usize, f64, u64)| {
        let mut node = Node::new(32, 2000);
        let mut run = |ticks, first_hops, signs| {
            for _ in 0..ticks {
                node.admission.note_first_hop(node.bench.now(), first_hops * 1000);
                node.refused_in(1, 2000, signs);
            }
        };
        run(400, 8, CALM);
        run(20, 8 * rise, Signs { lateness, age: ms(age_ms), ..CALM });
        node.admission.report.delay_ms
    };
    assert!(reported_ms((10, 0.2, 400)) > 4000);
    assert_eq!([(1, 0.5, 3000), (10, 0.1, 400), (10, 0.2, 0)].map(reported_ms), [0; 3]);
}
