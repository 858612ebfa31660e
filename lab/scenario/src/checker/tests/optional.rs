//! The verdicts that are given only if a scenario has their limits.

use super::*;

#[test]
fn one_straggler_breaks_the_slowest_and_the_tail_but_no_p99() {
    for (late_by, broken) in [(2, &[][..]), (4, &["tail"]), (6, &["slowest", "tail"])] {
        let run = Run::new(&format!("load.families = 0\nlimits = {{ tail = '3s', slowest = '6500ms' }}\n{PARTITION}"));
        let partition = &run.checker.plan.episodes[0];
        let [held, fresh] = [10, 30].map(|at| run.accepted.iter().position(|it| it.at > at * SECOND).unwrap());
        run.relay(|index, it, node| {
            let is_held = it.at + SECOND >= partition.from && partition.separates(it.node, node);
            let due = (it.at + SECOND).max(if is_held { partition.until + SECOND } else { Duration::ZERO });
            let is_late = index == fresh || (index == held && is_held);
            Some(due + u32::from(is_late) * late_by * SECOND)
        });
        assert_eq!(run.broken(), broken);
    }
}

#[test]
fn a_heal_may_take_little_longer_than_the_slowest_line_needs() {
    // Nodes 1 and 3 lack some 300 kB, and have 30 kB a second to spare: 10 s, of which the limit makes 18.
    let text = format!("network.dial_only_mbit = 0.56\nload.skew = 0\nload.families = 0\n{PARTITION}");
    for (heal, broken) in [(16, &[][..]), (22, &["line"])] {
        let run = Run::new(&format!("limits = {{ line = 1.3, fresh_p99 = '30s' }}\n{text}"));
        run.relay_with_heal(heal * SECOND);
        assert_eq!(run.broken(), broken);
    }
}

#[test]
fn a_slow_node_may_fall_behind_by_its_shortfall_and_slow_nobody_else() {
    let broken = |share_read: f64, others_take: u32| {
        let run = Run::new(
            "load.families = 0\nlimits = { pace = 0.9, slowdown = 0.2, others_p99 = '3s' }
            fault = [{ kind = 'slow-cpu', at = '12s', lasting = '15s', share = 0.25, degree = 0.5 }]",
        );
        let fault = &run.checker.plan.episodes[0];
        run.relay(|_, it, node| match (node, (fault.from..fault.until).contains(&it.at)) {
            (_, false) => Some(it.at + SECOND),
            (0, true) => Some((fault.from + (it.at - fault.from).div_f64(share_read)).min(fault.until + SECOND)),
            (_, true) => Some(it.at + others_take * SECOND),
        });
        run.broken()
    };
    assert_eq!(broken(0.5, 1), [""; 0]);
    assert_eq!(broken(0.3, 1), ["pace"]);
    assert_eq!(broken(0.5, 2), ["slowdown"]);
    assert_eq!(broken(0.5, 4), ["others", "slowdown"]);
}

#[test]
fn a_surge_must_not_be_met_by_turning_everyone_away() {
    let text = "load.families = 0\nload.patience = '0s'\nlimits = { throughput = 1.4, unaccepted = 1 }
        fault = [{ kind = 'surge', lasting = '10s', degree = 3 }]";
    for (one_in, broken) in [(2, &[][..]), (3, &["throughput"])] {
        let run = Run::serving(text, |it| {
            let is_busy = (5 * SECOND..15 * SECOND).contains(&it.sent_at) && it.number % one_in != 0;
            (if is_busy { Answer::Busy } else { Answer::Accepted }, Duration::ZERO)
        });
        run.relay_soundly();
        assert_eq!(run.broken(), broken);
    }
}

#[test]
fn a_partial_partition_cuts_its_share_of_paths_and_excuses_nothing() {
    let text = "fault = [{ kind = 'partial-partition', lasting = '20s', share = 0.25, degree = 0.7 }]";
    let run = Run::new(text);
    let partition = &run.checker.plan.episodes[0];
    let cut = (1..=100).filter(|&peer| partition.cuts(0, peer) && partition.cuts(peer, 0)).count();
    assert!(cut.abs_diff(70) <= 1, "{cut}");
    run.relay(|_, it, node| Some((it.at + SECOND).max(if node == 0 { partition.until } else { Duration::ZERO })));
    assert!(run.broken().contains(&"delivery".into()));
}

#[test]
fn end_to_end_counts_the_time_spent_on_busy_and_what_was_never_accepted() {
    let is_kept = |refused_seconds: std::ops::Range<u64>, patience: &str| {
        let text = format!("limits.end_to_end_p99 = '2s'\nload.patience = '{patience}'");
        let is_refused = |it: &Submission| refused_seconds.contains(&it.sent_at.as_secs());
        let run =
            Run::serving(&text, |it| (if is_refused(it) { Answer::Busy } else { Answer::Accepted }, Duration::ZERO));
        run.relay_soundly();
        !run.broken().contains(&"end-to-end".into())
    };
    assert_eq!([is_kept(0..0, "25s"), is_kept(10..13, "25s"), is_kept(10..11, "0s")], [true, false, false]);
}
