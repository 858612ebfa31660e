//! Each test has three machines keep records of a make-believe network with one thing wrong, and merges them.

mod phases;
mod real;

use super::*;
use crate::Scenario;
use crate::fleet::{ClockReading, Ending, Holdings, Mark, Note, Read, ReadKind, Second};
use tidewire_transaction::TransactionId;

const SECOND: Duration = Duration::from_secs(1);
/// One in two transactions is timed. The first three nodes are cut off from 2 s to 8 s.
const SCENARIO: &str = "
    warm_up = '0s'
    duration = '10s'
    drain = '40s'
    network.nodes = 6
    load = { rate = 500, skew = 0 }
    limits.overhead = 12
    fault = [{ kind = 'partition', at = '2s', lasting = '6s', share = 0.5 }]";

/// A transaction as its client sent it.
#[derive(Clone, Copy)]
struct Sent {
    id: TransactionId,
    at: Duration,
    node: usize,
    size: u64,
}

/// When a node admits a transaction if all goes well.
fn healthy(sent: &Sent, node: usize) -> Option<Duration> {
    let is_cut = (sent.node < 3) != (node < 3) && (2 * SECOND..8 * SECOND).contains(&sent.at);
    Some(if is_cut { 12 * SECOND } else { sent.at + SECOND })
}

fn fleet() -> Fleet {
    Fleet::new(Scenario::parse(SCENARIO, &[]).unwrap(), ["a", "b", "c"].map(String::from).into(), 1 << 40, false)
        .unwrap()
}

fn clients(fleet: &Fleet) -> (Arc<Checker>, Clients) {
    let checker = Arc::new(Checker::new(Arc::new(fleet.plan([])), fleet.epoch_ms));
    (checker.clone(), Clients::new(checker))
}

fn load() -> Vec<Sent> {
    load_of(&fleet())
}

fn load_of(fleet: &Fleet) -> Vec<Sent> {
    let mut clients = clients(fleet).1;
    let sent = |it: Submission| Sent {
        id: *it.transaction.id(),
        at: it.sent_at,
        node: it.node,
        size: it.transaction.size() as u64,
    };
    std::iter::from_fn(|| clients.poll(Duration::MAX)).map(sent).collect()
}

/// The last transaction that is not timed, so that only the digests can miss it.
fn victim() -> Sent {
    let fleet = fleet();
    load().into_iter().rfind(|sent| !fleet.is_sampled(&sent.id)).unwrap()
}

/// The records of a run whose nodes answer and admit as these say, and receive 10 B too many for each transaction.
fn records(
    answer: impl Fn(&TransactionId) -> Answer,
    admits: impl Fn(&Sent, usize) -> Option<Duration>,
) -> Vec<Record> {
    records_of(fleet(), answer, admits)
}

fn records_of(
    fleet: Fleet,
    answer: impl Fn(&TransactionId) -> Answer,
    admits: impl Fn(&Sent, usize) -> Option<Duration>,
) -> Vec<Record> {
    let load = load_of(&fleet);
    let by_id: HashMap<_, _> = load.iter().map(|sent| (sent.id, sent)).collect();
    let record = |machine| {
        let (nodes, mut record) = (fleet.nodes_of(machine), Record::new(fleet.clone(), machine));
        let (checker, clients) = clients(&fleet);
        let mut clients = clients.only_of(nodes.clone());
        while let Some(submission) = clients.poll(Duration::MAX) {
            record.note(Note::answered(&fleet, submission.sent_at, &submission, answer(submission.transaction.id())));
        }
        let admits = &admits;
        let held = |node, by| load.iter().filter(move |sent| admits(sent, node).is_some_and(|at| at <= by));
        for at in fleet.marks() {
            let bytes = |node| held(node, at).map(|it| 10 + if it.node == node { 0 } else { it.size }).sum();
            // A proxy carries the links of its own nodes that only dial, and of the next machine's listeners.
            let is_dialled = |node| !fleet.real_network && checker.plan.topology.listens(node);
            let carrier = |node| (fleet.machine_of(node) + 2 * usize::from(is_dialled(node))) % 3;
            let traffic = (0..6).filter(|&node| carrier(node) == machine).map(|node| (node, bytes(node), 0)).collect();
            let held = nodes.clone().map(|node| held(node, at).count() as u64).collect();
            record.note(Note::Mark(Mark { at, traffic, held }));
        }
        let mut holdings = Holdings::default();
        for node in nodes.clone() {
            let ids = || held(node, Duration::MAX).map(|sent| sent.id);
            holdings.add(vec![node], ids().count() as u64, Some(checker.lacking(SECOND, node, ids())));
        }
        record.ended(Ending {
            load: checker.fingerprint(),
            holdings,
            arrivals: checker.arrivals(&fleet, nodes.clone(), |node, id| admits(by_id[id], node)),
            clock: Some(ClockReading { least_ms: -1.0, most_ms: machine as f64 }),
            ..Ending::default()
        })
    };
    (0..fleet.hosts.len()).map(record).collect()
}

fn good_records() -> Vec<Record> {
    records(|_| Answer::Accepted, healthy)
}

#[track_caller]
fn expect(records: &[Record], outcome: Outcome, broken: &[&str]) -> Report {
    let report = merge(records).unwrap();
    let found: Vec<_> = report.verdicts.iter().filter(|it| !it.kept).map(|Verdict { promise, .. }| promise).collect();
    assert!(report.outcome == outcome && found == broken, "{report}");
    report
}

#[test]
fn a_good_run_passes_with_its_true_figures() {
    let report = expect(&good_records(), Outcome::Pass, &[]);
    assert_eq!((report.made, report.accepted), (load().len() as u64, load().len() as u64));
    assert!((2000..3000).contains(&report.time_to_last_node.count));
    assert!((report.time_to_last_node.p99 - 1.0).abs() < 0.002 && (report.heals[0].heal_seconds - 4.0).abs() < 0.002);
    assert_eq!((report.costs.all.overhead, report.driver["clock error, ms"]), (Some(10.0), 3.0));
}

#[test]
fn one_transaction_missing_from_one_node_fails() {
    let lost = victim().id;
    let admits = |sent: &Sent, node| healthy(sent, node).filter(|_| (sent.id, node) != (lost, 4));
    let report = expect(&records(|_| Answer::Accepted, admits), Outcome::Fail, &["complete"]);
    assert!(report.to_string().contains(&format!("node 4 lacks {lost}")), "{report}");
}

#[test]
fn nodes_that_agree_fail_if_they_lack_what_a_client_was_told_and_only_then() {
    let lost = victim().id;
    let admits = |sent: &Sent, node| healthy(sent, node).filter(|_| sent.id != lost);
    expect(&records(|_| Answer::Accepted, admits), Outcome::Fail, &["complete"]);
    expect(&records(|id| if *id == lost { Answer::None } else { Answer::Accepted }, admits), Outcome::Pass, &[]);
}

#[test]
fn a_node_whose_holding_is_not_known_is_not_complete() {
    let mut records = good_records();
    let count = load().len() as u64;
    records[1].ending.holdings = Holdings::default();
    records[1].ending.holdings.add(vec![2], count, Some([].into()));
    let report = expect(&records, Outcome::Overloaded, &["complete"]);
    assert_eq!((report.costs.all.nodes, report.costs.all.overhead), (5, Some(10.0)));

    records[1].ending.holdings.add(vec![3], count - 70, None);
    let report = expect(&records, Outcome::Overloaded, &["complete"]);
    assert!(report.to_string().contains("node 3 lacks at least 70 transactions"), "{report}");
}

#[test]
fn one_slow_node_and_one_that_healed_late_fail() {
    let admits = |sent: &Sent, node| Some(healthy(sent, node)? + SECOND * if node == 5 { 11 } else { 0 });
    let report = merge(&records(|_| Answer::Accepted, admits)).unwrap();
    assert!(report.outcome == Outcome::Fail && report.time_to_last_node.p99 > 11.9, "{report}");

    let mut records = good_records();
    records[0].ending.unhealed = vec![vec![1]];
    expect(&records, Outcome::Fail, &["healed"]);
}

#[test]
fn an_unanswered_read_counts_during_a_partition_and_not_during_its_heal() {
    for (refused_ms, outcome, broken) in [(5000, Outcome::Fail, &["absent"][..]), (9000, Outcome::Pass, &[])] {
        let mut records = good_records();
        for (asked_ms, is_answered) in [(1000, true), (refused_ms, false)] {
            let read = Read { kind: ReadKind::Absent, node: 0, asked_ms, ended_ms: asked_ms + 100, is_answered };
            records[0].note(Note::Read(read));
        }
        let report = expect(&records, outcome, broken).to_string();
        assert!(report.contains(&format!("{} of all 2,", crate::report::Unit::Percent.show(0.5))), "{report}");
    }
}

#[test]
fn a_slow_healthy_node_does_not_hide_behind_a_slower_one_that_is_killed_later() {
    let mut fleet = fleet();
    let kill = "fault = [{ kind = 'kill', at = '9s', lasting = '1s', share = 0.17 }]";
    fleet.scenario.faults.extend(Scenario::parse(kill, &[]).unwrap().faults);
    let (checker, mut clients) = clients(&fleet);
    clients.resume(SECOND, &[]);
    let arrivals = checker.arrivals(&fleet, 0..2, |node, _| Some(SECOND * (8 - node as u32)));
    assert!(!arrivals.is_empty() && arrivals.iter().all(|groups| groups.iter().any(|&(node, _)| node == 1)));
}

#[test]
fn a_partition_that_leaks_fails() {
    expect(&records(|_| Answer::Accepted, |sent, _| Some(sent.at + SECOND)), Outcome::Fail, &["apart"]);
}

#[test]
fn a_missing_machine_is_named_and_is_no_pass() {
    let report = expect(&good_records()[..2], Outcome::Incomplete, &["machines"]);
    assert!(report.to_string().contains("1 of 3 are missing, among them c"), "{report}");
    assert_eq!((report.costs.dial_only.overhead, report.costs.listeners.overhead), (Some(10.0), None));
}

#[test]
fn an_overloaded_machine_a_wrong_clock_and_lost_counts_are_no_pass() {
    let spoilers: [fn(&mut Record); 3] = [
        |record| record.ending.measurements.overloads.push("out of breath".into()),
        |record| record.ending.clock = Some(ClockReading { least_ms: 400.0, most_ms: 401.0 }),
        |record| {
            record.note(Note::Second(Second { second: 40, held_sum: 0, held_least: 0 }));
            record.note(Note::Restarted(41 * SECOND));
        },
    ];
    for spoil in spoilers {
        let mut records = good_records();
        spoil(&mut records[2]);
        expect(&records, Outcome::Overloaded, &[]);
    }
}

#[test]
fn results_that_do_not_belong_together_are_refused() {
    let refusal = |spoil: fn(&mut Record)| {
        let mut records = good_records();
        spoil(&mut records[1]);
        merge(&records).unwrap_err()
    };
    assert_eq!(refusal(|record| record.fleet.scenario.load.rate += 1.0), MergeError::Disagreement(1, 0));
    assert_eq!(refusal(|record| record.machine = 0), MergeError::Twice(0));
    assert_eq!(refusal(|record| record.machine = 3), MergeError::Damaged(3));
    assert_eq!(refusal(|record| record.ending.load += 1), MergeError::OtherLoad(1));
}
