//! The same nodes on two machines and a real network, which is cut later than the scenario says.

use super::*;
use crate::report::Gauge;
use std::ops::Range;

/// The cut is from 3 s to 10 s at the widest, and its backlog comes at 14 s.
fn late(sent: &Sent, node: usize) -> Option<Duration> {
    let is_cut = (sent.node < 3) != (node < 3) && (2 * SECOND..10 * SECOND).contains(&sent.at);
    Some(if is_cut { 14 * SECOND } else { sent.at + SECOND })
}

fn real_records(
    silences_ms: [Option<Range<u64>>; 2],
    admits: impl Fn(&Sent, usize) -> Option<Duration>,
) -> Vec<Record> {
    let hosts = ["a europe", "b asia"].map(String::from).into();
    let fleet = Fleet::new(fleet().scenario, hosts, fleet().epoch_ms, true).unwrap();
    let mut records = records_of(fleet, |_| Answer::Accepted, admits);
    for (record, silence) in records.iter_mut().zip(silences_ms) {
        record.ending.silence = silence.map(|it| Duration::from_millis(it.start)..Duration::from_millis(it.end));
    }
    records
}

const SEEN: [Option<Range<u64>>; 2] = [Some(3000..11_000), Some(3500..10_000)];

#[test]
fn a_heal_is_timed_from_when_the_first_machine_was_really_joined() {
    let report = expect(&real_records(SEEN, late), Outcome::Pass, &[]);
    let heal = &report.heals[0];
    assert_eq!((heal.from_seconds, heal.until_seconds), (3.0, 10.0));
    assert!((heal.heal_seconds - 4.0).abs() < 0.002 && report.time_to_last_node.p99 < 1.002, "{report}");
    assert_eq!(report.costs.all.overhead, Some(10.0));
}

#[test]
fn a_storm_counts_from_the_real_end_too() {
    let storm = |burst_at| {
        let mut records = real_records(SEEN, late);
        let later = records[0].marks.iter_mut().filter(|(mark, _)| mark.at >= burst_at);
        later.for_each(|(mark, _)| mark.traffic[0].1 += 1_000_000);
        merge(&records).unwrap().heals[0].storm.unwrap()
    };
    assert!(storm(10 * SECOND) < 1.1 && storm(11 * SECOND) > 1.5);
}

#[test]
fn a_cut_that_was_short_or_spared_a_machine_is_no_pass() {
    let report = expect(&real_records([SEEN[0].clone(), Some(4500..10_000)], late), Outcome::Overloaded, &[]);
    assert_eq!(report.overloads, ["the network was wholly cut for 5.5s, and not 6s"]);
    let report = expect(&real_records([None, Some(3000..10_000)], late), Outcome::Overloaded, &[]);
    assert_eq!(report.overloads, ["1 machines did not see the network cut and joined again"]);
}

#[test]
fn what_crosses_after_the_planned_end_but_before_the_real_one_has_leaked() {
    let admits = |sent: &Sent, node| late(sent, node).map(|at| at.min(sent.at.max(8 * SECOND) + SECOND));
    expect(&real_records(SEEN, admits), Outcome::Fail, &["apart"]);
}

#[test]
fn a_machine_that_lost_power_counts_from_what_its_nodes_came_back_with() {
    let mut records = real_records(SEEN, late);
    let (record, back_at) = (&mut records[1], 20 * SECOND);
    // Its nodes had everything by then, and each is sent 1,000 B more.
    let load = load();
    let everything = (load.len() as u64, load.iter().map(|sent| sent.size).sum());
    record.note(Note::Second(Second { second: 19, held_sum: 0, held_least: 0 }));
    record.note(Note::Restarted(back_at));
    for (mark, _) in record.marks.iter_mut().filter(|(mark, _)| mark.at >= back_at) {
        mark.traffic.iter_mut().for_each(|(_, received, _)| *received = 1000);
    }
    assert_eq!(expect(&records, Outcome::Overloaded, &[]).costs.all.nodes, 3);

    records[1].ending.recovered = vec![everything; 3];
    let costs = expect(&records, Outcome::Pass, &[]).costs.all;
    assert_eq!(costs.nodes, 6);
    assert!((costs.overhead.unwrap() - 10.0 - 1000.0 / load.len() as f64).abs() < 1e-9);
}

#[test]
fn the_slowest_machine_is_named_with_its_cause() {
    let is_slow = |sent: &Sent, node| node == 4 && sent.at.as_secs() == 0;
    let mut records =
        real_records(SEEN, |sent, node| Some(late(sent, node)? + SECOND * u32::from(is_slow(sent, node))));
    for (second, machine) in (0..10).flat_map(|second| [(second, 0), (second, 1)]) {
        let stolen = if machine == 1 && second < 4 { 45.0 } else { 1.0 };
        records[machine].note(Note::Readings(second, [(Gauge::Stolen, stolen), (Gauge::Busy, 70.0)].into()));
    }
    let text = merge(&records).unwrap().to_string();
    let line = "b asia was furthest behind at 0 s: 2000 ms, and the median 1000. Then the hypervisor took 45% of its cores.\n  a europe";
    assert!(text.contains(line), "{text}");
}
