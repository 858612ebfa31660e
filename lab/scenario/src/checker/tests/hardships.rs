//! The verdicts on overloads, wrong clocks and nodes that come back.

use super::*;
use crate::Footprint;

const FULL_DISK: &str =
    "load.families = 0\nload.skew = 0\nfault = [{ kind = 'full-disk', lasting = '5s', share = 0.25 }]";

#[test]
fn an_overload_excuses_prompt_refusals_by_its_victims_for_a_while() {
    let broken = |busy_node, until: u32, wait| {
        let run = Run::serving(FULL_DISK, |it| {
            let is_busy = it.node == busy_node && (5 * SECOND..until * SECOND).contains(&it.sent_at);
            if is_busy { (Answer::Busy, wait) } else { (Answer::Accepted, Duration::ZERO) }
        });
        run.relay_soundly();
        run.broken()
    };
    assert_eq!(broken(0, 25, SECOND / 2), [""; 0]);
    assert_eq!(broken(0, 10, 2 * SECOND), ["refusal"]);
    assert_eq!(broken(1, 10, SECOND / 2), ["busy"]);
    assert_eq!(broken(0, 32, SECOND / 2), ["busy", "resume"]);
}

#[test]
fn a_handicap_excuses_lateness_only_at_its_victims() {
    for (late_node, broken) in [(0, &[][..]), (1, &["delivery"])] {
        let run = Run::new(&FULL_DISK.replace("5s", "25s"));
        run.relay(|_, it, node| Some(it.at + if node == late_node && it.at < 15 * SECOND { 12 } else { 1 } * SECOND));
        assert_eq!(run.broken(), broken);
    }
}

#[test]
fn a_node_that_comes_back_must_be_ready_neither_too_soon_nor_never() {
    for (lacking_at_first, is_ever_ready, broken) in [(0, true, false), (1, true, true), (0, false, true)] {
        let run = Run::new("load.families = 0\nfault = [{ kind = 'pause', lasting = '20s', share = 0.25 }]");
        let checker = &run.checker;
        (1..NODES).for_each(|node| checker.admitted(SECOND, node, run.ids()));
        checker.returned(25 * SECOND, 0, &checker.plan.episodes[0]);
        checker.admitted(26 * SECOND, 0, run.ids().skip(lacking_at_first));
        if is_ever_ready {
            checker.ready(26 * SECOND, 0, &checker.plan.episodes[0]);
        }
        checker.admitted(27 * SECOND, 0, run.ids().take(lacking_at_first));
        assert_eq!(run.broken().contains(&"ready".into()), broken);
    }
}

#[test]
fn a_ready_node_must_hold_what_spread_after_its_return_unless_a_fault_just_released_it() {
    // Nodes 0 and 1 are paused together. The others get the late one only once they are back.
    for (origin, ready_at, broken) in [(2, 27, true), (1, 27, false), (1, 29, true)] {
        let run = Run::new("load.families = 0\nfault = [{ kind = 'pause', lasting = '20s', share = 0.5 }]");
        let (checker, fault) = (&run.checker, &run.checker.plan.episodes[0]);
        let late = *run.accepted.iter().find(|it| it.node == origin && it.at > 4 * SECOND).unwrap().transaction.id();
        (0..NODES).for_each(|node| checker.admitted(SECOND, node, run.ids().filter(|id| *id != late)));
        checker.returned(25 * SECOND, 0, fault);
        (1..NODES).for_each(|node| checker.admitted(26 * SECOND, node, [late]));
        checker.ready(ready_at * SECOND, 0, fault);
        checker.admitted(30 * SECOND, 0, [late]);
        assert_eq!(run.broken().contains(&"ready".into()), broken);
    }
}

#[test]
fn an_origin_that_is_still_stopped_does_not_excuse_lacking_what_has_spread() {
    let run = Run::new(
        "load.families = 0
        fault = [{ kind = 'pause', lasting = '20s', share = 0.25 }, { kind = 'pause', lasting = '29s', share = 0.5 }]",
    );
    let (checker, fault) = (&run.checker, &run.checker.plan.episodes[0]);
    let late = *run.accepted.iter().find(|it| it.node == 1 && it.at > 4 * SECOND).unwrap().transaction.id();
    (0..NODES).for_each(|node| checker.admitted(SECOND, node, run.ids().filter(|id| *id != late)));
    checker.returned(25 * SECOND, 0, fault);
    (1..NODES).for_each(|node| checker.admitted(26 * SECOND, node, [late]));
    checker.ready(27 * SECOND, 0, fault);
    checker.admitted(30 * SECOND, 0, [late]);
    assert!(run.broken().contains(&"ready".into()));
}

#[test]
fn a_failed_sync_excuses_only_its_victim_and_only_until_the_restart() {
    for (busy_node, until, broken) in [(0, 10, false), (1, 10, true), (0, 12, true)] {
        let run = Run::serving(&FULL_DISK.replace("full-disk", "failed-sync"), |it| {
            let is_busy = it.node == busy_node && (5 * SECOND..until * SECOND).contains(&it.sent_at);
            (if is_busy { Answer::Busy } else { Answer::Accepted }, Duration::ZERO)
        });
        run.relay_soundly();
        assert_eq!(run.broken().contains(&"busy".into()), broken);
    }
}

#[test]
fn a_jumped_clock_must_not_take_an_accepted_transaction_with_it() {
    for (dropped, broken) in [(0, &[][..]), (1, &["expiry"])] {
        let run = Run::new("");
        run.relay_soundly();
        let ids: Vec<_> = run.ids().skip(dropped).collect();
        run.checker.listed_after_jump(40 * SECOND, run.accepted[0].node, 1, &ids);
        assert_eq!(run.broken(), broken);
    }
}

#[test]
fn a_clock_that_has_jumped_ahead_excuses_no_child_before_its_parent() {
    let run = Run::new("fault = [{ kind = 'clock-jump', lasting = '9s', share = 0.25, degree = 10800 }]");
    let child = run.accepted.iter().find(|it| it.transaction.parents().len() > 0).unwrap();
    run.checker.admitted(10 * SECOND, 0, [*child.transaction.id()]);
    assert!(run.broken().contains(&"order".into()));
}

#[test]
fn a_clock_that_is_behind_excuses_a_second_fetch_only_within_the_allowed_error() {
    for (degree, at, is_broken) in [(-10, 27, false), (-1, 27, true), (-10800, 33, true)] {
        let fault = format!("{{ kind = 'clock-jump', lasting = '29s', share = 0.25, degree = {degree} }}");
        let text = "load.families = 0\nnode = { ttl = '5s', max_clock_error = '10s' }";
        let run = Run::new(&format!("{text}\nfault = [{fault}]"));
        run.relay_soundly();
        run.checker.restarted(at * SECOND, 0, FaultKind::Wipe, []);
        run.checker.admitted(at * SECOND, 0, run.ids().take(1));
        assert_eq!(run.broken().contains(&"order".into()), is_broken, "{degree} s");
    }
}

#[test]
fn only_a_node_whose_clock_is_wrong_may_refuse_a_good_stamp() {
    for (node, broken) in [(0, &[][..]), (1, &["answers"])] {
        let text = "load.families = 0\nfault = [{ kind = 'clock-jump', lasting = '9s', share = 0.25, degree = -600 }]";
        let run = Run::serving(text, |it| {
            let is_refused = it.node == node && (5 * SECOND..14 * SECOND).contains(&it.sent_at);
            (if is_refused { Answer::Clock } else { Answer::Accepted }, Duration::ZERO)
        });
        run.relay_soundly();
        assert_eq!(run.broken(), broken);
    }
}

#[test]
fn a_client_whose_stamp_has_grown_old_wraps_its_payload_and_its_children_anew() {
    // No node answers at first, and after that all keep to the rules.
    let mut held = std::collections::HashSet::new();
    let run = Run::serving("node.max_clock_error = '8s'\nload.patience = '5m'", |it| {
        let age_ms = (1_800_000_000_000 + it.sent_at.as_millis() as u64).abs_diff(it.transaction.id().created_ms);
        if it.sent_at < 10 * SECOND {
            (Answer::None, 10 * SECOND)
        } else if age_ms > 8000 {
            (Answer::Clock, Duration::ZERO)
        } else if it.transaction.parents().any(|parent| !held.contains(&parent)) {
            (Answer::MissingParents, Duration::ZERO)
        } else {
            held.insert(*it.transaction.id());
            (Answer::Accepted, Duration::ZERO)
        }
    });
    let report = run.report();
    assert!(report.answers.refused > 500 && report.answers.missing_parents > 50, "{report}");
    assert_eq!(report.accepted, report.made);
}

#[test]
fn memory_that_keeps_growing_is_not_flat() {
    let run = Run::new("limits.drift = 0.1");
    // The disk fills in the first quarter, as it may.
    let footprints = (0..100).map(|second| Footprint { memory: 100 + second, disk: second.min(25) }).collect();
    let report = run.checker.report(80 * SECOND, Measurements { footprints, ..Measurements::default() });
    let flat: Vec<_> = report.verdicts.iter().filter(|it| it.promise == "flat").map(|it| it.kept).collect();
    assert_eq!(flat, [false, true]);
}

#[test]
fn a_clock_that_was_set_ahead_excuses_only_its_own_node_and_only_by_as_much() {
    for (node, error_ms, is_lost) in [(0, 9000, false), (0, 3000, true), (0, -9000, true), (1, 9000, true)] {
        let run = Run::new("load.families = 0\nnode.ttl = '100s'\nnode.max_clock_error = '5s'");
        run.relay_soundly();
        run.checker.clock_set(node, error_ms);
        run.checker.listed(97 * SECOND, 0, 1, run.ids().skip(1));
        assert_eq!(run.broken().contains(&"durable".into()), is_lost, "{error_ms} ms at node {node}");
    }
}
