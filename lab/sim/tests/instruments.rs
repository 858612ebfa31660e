//! What the simulator does to nodes can be felt. This holds for any sound protocol.

use tidewire_scenario::{Plan, Report, Scenario};
use tidewire_sim::Machines;

const SMALL: &str = "warm_up = '4s'\nduration = '20s'\nnetwork.nodes = 12\nnode.outbound = 4\nload.rate = 300\n";

fn run(more: &str) -> Report {
    let plan = Plan::new(Scenario::parse(&format!("{SMALL}{more}"), &[]).unwrap(), 1);
    tidewire_sim::run(plan, Machines::default(), None, |_| ())
}

fn keeps<const N: usize>(report: &Report, promises: [&str; N]) -> [bool; N] {
    promises.map(|promise| report.verdicts.iter().find(|it| it.promise == promise).expect(promise).kept)
}

#[test]
fn nodes_cannot_admit_faster_than_their_processors_allow() {
    // At 3 µs each and a thousandth of a core, a node takes in at most 333 a second, and has frames to pay for too.
    let [ample, short] = ["", "network.cores = 0.001"].map(|cores| run(&format!("limits.slowest = '10s'\n{cores}")));
    assert_eq!([keeps(&ample, ["slowest"]), keeps(&short, ["slowest"])], [[true], [false]]);
    assert!(ample.costs.all.cpu_microseconds.is_some_and(|cpu| cpu > 3.0), "{ample}");
}

#[test]
fn a_slow_cpu_lets_a_node_read_only_so_much() {
    let report = run("fault = [{ kind = 'slow-cpu', lasting = '10s', share = 0.1, degree = 0.3 }]");
    assert!(report.backlog.iter().any(|backlog| backlog.worst > 1500), "{report}");
}

#[test]
fn a_sole_holder_is_seen_to_send_its_backlog() {
    let report = run("load.submitters = 0.09\nlimits.copies = 1
        fault = [{ kind = 'partition', lasting = '20s', share = 0.09 }]");
    assert_eq!(keeps(&report, ["copies", "complete"]), [false, true], "{report}");
}

#[test]
fn clients_whose_stamps_have_grown_old_stamp_anew_and_are_relayed() {
    // Nothing is accepted for 10 s, which is twice as long as a stamp is good for. Clients that kept to their
    // first stamps would lose a fifth of the load. A few long families still run out of patience.
    let report = run(
        "limits.unaccepted = 0.05\nnode.max_clock_error = '5s'\nfault = [{ kind = 'full-disk', lasting = '10s', share = 1 }]",
    );
    assert!(report.answers.refused > 500, "{report}");
    assert_eq!(keeps(&report, ["accepted", "complete", "order", "bodies"]), [true; 4], "{report}");
}

#[test]
fn nodes_that_start_late_are_away_until_then_and_get_everything() {
    let report = run("network.start_spread = '4s'");
    assert!(report.answers.none > 100, "{report}");
    assert_eq!(keeps(&report, ["complete", "accepted"]), [true; 2], "{report}");
}

#[test]
fn a_warm_up_at_a_low_rate_makes_few_transactions() {
    let [full, low] = ["", "load.warm_up_rate = 30"].map(|more| run(more).made);
    assert!((6900..7500).contains(&full) && (5850..6400).contains(&low), "{full}, {low}");
}

#[test]
fn a_thin_listener_uploads_no_more_than_twice_the_load() {
    let [usual, thin] = ["", "network.thin_listeners = 1"].map(|more| run(more).costs.all.upload_mbit_worst.unwrap());
    let load_mbit = 300.0 * 400.0 * 8.0 / 1e6;
    assert!(usual > 2.1 * load_mbit && thin < 2.1 * load_mbit, "{usual}, {thin}");
}

#[test]
fn spies_name_more_origins_the_more_they_are() {
    let [few, all] = [0.4, 1.0].map(|share| run(&format!("network.spies = {share}")).origins.unwrap());
    assert!(few.informed > 0.0 && few.informed < all.informed && all.informed > 0.99, "{few:?}, {all:?}");
}
