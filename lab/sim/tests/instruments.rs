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
