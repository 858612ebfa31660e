use super::*;
use crate::LinkId;
use crate::testing::{Bench, items, ms};

fn is_open_after(is_behind: bool, votes: u64, peers: u64) -> bool {
    let (mut bench, mut admission) = (Bench::new(peers), Admission::new());
    let voters: Vec<LinkId> = bench.links.iter().map(|(link, _)| link).take(votes as usize).collect();
    voters.into_iter().for_each(|link| bench.peer(link).backpressure.sees_overload = true);
    let symptom = if is_behind { Symptom::Severe } else { Symptom::None };
    admission.tick(&mut bench.context, &bench.links, symptom, Load::default());
    admission.is_open()
}

#[test]
fn it_closes_only_if_nearly_all_peers_see_overload_and_the_node_does_too() {
    assert!(!is_open_after(true, 32, 32));
    assert!(is_open_after(false, 32, 32) && is_open_after(true, 17, 32) && is_open_after(true, 0, 0));
}

/// Eight outbound peers, that pass on what strangers have told them.
struct Hearsay {
    bench: Bench,
    admission: Admission,
    load: Load,
}

impl Hearsay {
    fn new() -> Self {
        Self { bench: Bench::new(8), admission: Admission::new(), load: Load::default() }
    }

    fn sound(&mut self, sees_overload: bool) {
        (1..=8).for_each(|link| self.bench.peer(LinkId(link)).backpressure.sees_overload = sees_overload);
    }

    /// How many are refused in so many seconds, if so many of 1 kB are submitted a second.
    fn refused(&mut self, seconds: usize, rate: usize, symptom: Symptom) -> usize {
        let (Self { bench, admission, load }, mut refused) = (self, 0);
        let entry = Entry { size: 1000, ..items(1)[0].entry };
        for _ in 0..seconds * 20 {
            bench.pass(ms(50));
            admission.tick(&mut bench.context, &bench.links, symptom, *load);
            for _ in 0..rate / 20 {
                admission.submitted(bench.now(), admission.is_open());
                if admission.is_open() {
                    admission.admitted(bench.now(), &entry);
                    admission.accepted();
                } else {
                    refused += 1;
                }
            }
        }
        refused
    }
}

#[test]
fn hearsay_never_costs_clients_their_usual_rate_however_it_is_timed_and_borne_out() {
    for symptom in [Symptom::Pulling, Symptom::Mild] {
        let mut node = Hearsay::new();
        node.refused(15, 1000, Symptom::None);
        for (on, off) in [(60, 1), (19, 1), (3, 3), (10, 20), (19, 1), (19, 1)] {
            node.sound(true);
            assert_eq!(node.refused(on, 1000, symptom), 0);
            node.sound(false);
            assert_eq!(node.refused(off, 1000, symptom), 0);
        }
    }
}

#[test]
fn hearsay_that_began_under_a_light_flood_holds_back_no_rise() {
    let mut node = Hearsay::new();
    node.refused(15, 100, Symptom::None);
    node.sound(true);
    assert_eq!(node.refused(1, 100, Symptom::Pulling) + node.refused(30, 5000, Symptom::Pulling), 0);
}

#[test]
fn hearsay_holds_a_surge_back_but_not_for_good() {
    let mut node = Hearsay::new();
    node.refused(15, 1000, Symptom::None);
    let mut round = || {
        node.sound(true);
        let refused = node.refused(15, 5000, Symptom::Pulling);
        node.sound(false);
        refused + node.refused(1, 5000, Symptom::Pulling)
    };
    let refused = [(); 5].map(|()| round());
    assert!(refused[0] > 40_000 && refused[4] == 0, "{refused:?}");
}

#[test]
fn outbound_peers_that_are_behind_themselves_leave_no_reserve() {
    let mut node = Hearsay::new();
    node.refused(15, 100, Symptom::None);
    node.sound(true);
    (1..=6).for_each(|link| node.bench.peer(LinkId(link)).backpressure.is_behind = true);
    assert_eq!(node.refused(30, 100, Symptom::Pulling), 3000);
}

/// A node whose clients submit 1,000 a second, until a surge of five times that shuts it for so many seconds.
fn after_an_overload(seconds: usize) -> Hearsay {
    let mut node = Hearsay::new();
    node.refused(15, 1000, Symptom::None);
    node.refused(1, 5000, Symptom::None);
    node.sound(true);
    node.refused(seconds, 5000, Symptom::Severe);
    node.sound(false);
    node
}

#[test]
fn the_reserve_and_the_throttle_do_not_add_up() {
    let mut node = after_an_overload(10);
    node.refused(5, 5000, Symptom::None);
    let accepted = 25_000 - node.refused(5, 5000, Symptom::None);
    assert!((5000..10_000).contains(&accepted), "{accepted}");
}

#[test]
fn a_backlog_is_being_behind_only_for_a_while_after_an_overload() {
    let is_behind_after = |mut node: Hearsay, seconds| {
        node.load.backlog = 50_000.0;
        node.refused(seconds, 1000, Symptom::None);
        node.admission.backpressure.is_behind
    };
    assert!(is_behind_after(after_an_overload(1), 5));
    assert!(!is_behind_after(after_an_overload(1), 35) && !is_behind_after(Hearsay::new(), 5));
}

#[test]
fn one_dialler_that_is_behind_raises_the_alarm_only_for_a_while_after_an_overload() {
    let sees_overload_after = |mut node: Hearsay, seconds| {
        let dialler = node.bench.peer(LinkId(8));
        (dialler.link.dialled, dialler.backpressure.is_behind) = (None, true);
        node.refused(seconds, 1000, Symptom::None);
        node.admission.backpressure.sees_overload
    };
    assert!(sees_overload_after(after_an_overload(1), 5));
    assert!(!sees_overload_after(after_an_overload(1), 65) && !sees_overload_after(Hearsay::new(), 5));
}

#[test]
fn a_full_uplink_is_a_vote_and_shuts_the_node_only_if_its_peers_vote_too_and_one_is_behind() {
    let mut node = Hearsay::new();
    node.load.is_uplink_full = true;
    assert_eq!(node.refused(15, 1000, Symptom::None), 0);
    assert_eq!(node.admission.backpressure, Backpressure { is_behind: false, sees_overload: true });
    node.sound(true);
    assert_eq!(node.refused(30, 1000, Symptom::Mild), 0);
    node.bench.peer(LinkId(1)).backpressure.is_behind = true;
    assert_eq!(node.refused(1, 1000, Symptom::None), 1000);
}

#[test]
fn hearsay_after_a_real_overload_does_not_keep_clients_below_their_usual_rate() {
    let mut node = after_an_overload(15);
    node.refused(1, 1000, Symptom::None);
    node.sound(true);
    node.refused(8, 1000, Symptom::Pulling);
    assert_eq!(node.refused(30, 1000, Symptom::Pulling), 0);
}

#[test]
fn an_alarm_soon_after_an_overload_is_heeded_however_light_the_flood() {
    let mut node = Hearsay::new();
    node.refused(15, 100, Symptom::None);
    node.refused(3, 300, Symptom::None);
    node.sound(true);
    node.refused(1, 300, Symptom::Severe);
    node.sound(false);
    node.refused(8, 300, Symptom::None);
    node.sound(true);
    let accepted = 3000 - node.refused(10, 300, Symptom::Pulling);
    assert!((1000..1500).contains(&accepted), "{accepted}");
}

#[test]
fn a_flood_that_lags_is_an_overload_only_if_it_has_risen() {
    let sees_overload = |rates: [usize; 2]| {
        let mut node = Hearsay::new();
        (node.bench.context.config.listens, node.load.admitted) = (true, 1000.0);
        node.refused(30, 1000, Symptom::None);
        rates.map(|rate| {
            node.load.admitted = rate as f64;
            node.refused(1, rate, Symptom::Mild);
            node.admission.backpressure.sees_overload
        })
    };
    assert!(sees_overload([1600, 1600])[1]);
    assert_eq!(sees_overload([1000, 1000]), [false; 2]);
}

/// Whether a node says that it is behind, after a while at so many submissions a second.
fn says_behind(rate: usize, symptom: Symptom, load: Load) -> bool {
    let mut node = Hearsay::new();
    node.load = Load { admitted: rate as f64, ..load };
    node.refused(3, rate, symptom);
    node.admission.backpressure.is_behind
}

#[test]
fn a_node_that_is_starved_of_processor_time_is_behind_as_soon_as_the_flood_or_a_receipt_is_late() {
    let starved = Load { lateness: 0.4, ..Load::default() };
    assert!(says_behind(1000, Symptom::Mild, starved));
    assert!(says_behind(1000, Symptom::None, Load { is_receipt_overdue: true, ..starved }));
    assert!(!says_behind(1000, Symptom::None, starved));
}

#[test]
fn but_not_for_one_pause_or_under_a_light_flood_or_in_a_catch_up() {
    let starved = Load { lateness: 0.4, is_receipt_overdue: true, ..Load::default() };
    assert!(!says_behind(1000, Symptom::Mild, Load { lateness: 0.1, ..starved }));
    assert!(!says_behind(100, Symptom::Mild, starved));
    assert!(!says_behind(1000, Symptom::Mild, Load { pulled: 500.0, ..starved }));
}
