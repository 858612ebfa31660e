//! An imaginary network that keeps every promise, with one defect after another planted in it.

mod hardships;
mod optional;

use bytes::Bytes;
use std::sync::Arc;
use std::time::Duration;
use tidewire_transaction::{Transaction, TransactionId};

use crate::{
    Answer, Checker, Clients, Comparison, FaultKind, Measurements, Outcome, Plan, Report, Scenario, Submission, Traffic,
};

const NODES: usize = 4;
const SECOND: Duration = Duration::from_secs(1);
const PARTITION: &str = "fault = [{ kind = 'partition', at = '2s', lasting = '15s', share = 0.5 }]";

/// A transaction that was accepted the moment it was sent.
struct Accepted {
    at: Duration,
    node: usize,
    transaction: Transaction,
}

struct Run {
    checker: Arc<Checker>,
    accepted: Vec<Accepted>,
    /// The bytes that each node receives with each transaction, besides its body.
    overhead: u64,
}

impl Run {
    fn new(text: &str) -> Self {
        Self::answering(text, |_| Answer::Accepted)
    }

    fn answering(text: &str, answer: impl Fn(usize) -> Answer) -> Self {
        let mut attempts = 0..;
        Self::serving(text, |_| (answer(attempts.next().unwrap()), Duration::ZERO))
    }

    /// Each answer comes with the time that it takes.
    fn serving(text: &str, mut serve: impl FnMut(&Submission) -> (Answer, Duration)) -> Self {
        let text = format!("warm_up = '5s'\nduration = '30s'\nnetwork.nodes = {NODES}\nload.rate = 100\n{text}");
        let plan = Plan::new(Scenario::parse(&text, &[]).unwrap(), 7);
        let checker = Arc::new(Checker::new(Arc::new(plan), 1_800_000_000_000));
        let (mut clients, mut accepted) = (Clients::new(checker.clone()), Vec::new());
        while let Some(submission) = clients.poll(Duration::MAX) {
            let (answer, wait) = serve(&submission);
            let (at, node, transaction) = (submission.sent_at, submission.node, submission.transaction.clone());
            clients.answered(at + wait, submission, answer);
            accepted.extend((answer == Answer::Accepted).then_some(Accepted { at, node, transaction }));
        }
        Self { checker, accepted, overhead: 10 }
    }

    /// Has each transaction arrive at each node when `arrival` says, and samples every second.
    fn relay(&self, arrival: impl Fn(usize, &Accepted, usize) -> Option<Duration>) {
        let pairs = self.accepted.iter().enumerate().flat_map(|it| (0..NODES).map(move |node| (it, node)));
        let arrivals = pairs.filter_map(|((index, it), node)| Some((arrival(index, it, node)?, index, node)));
        let mut arrivals: Vec<_> = arrivals.collect();
        arrivals.sort_unstable();
        let (mut arrivals, mut received) = (arrivals.into_iter().peekable(), [0; NODES]);
        // The answers were all given beforehand, so what the nodes accepted is counted again as its time comes.
        let mut unaccepted = self.accepted.iter().peekable();
        self.checker.nodes.iter().for_each(|record| record.lock().totals.accepted_bytes = 0);
        for now in (0..80).map(Duration::from_secs) {
            while let Some(it) = unaccepted.next_if(|it| it.at + SECOND <= now) {
                self.checker.nodes[it.node].lock().totals.accepted_bytes += it.transaction.size() as u64;
            }
            while let Some((at, index, node)) = arrivals.next_if(|&(at, ..)| at <= now) {
                let it = &self.accepted[index];
                received[node] += self.overhead + if it.node == node { 0 } else { it.transaction.size() as u64 };
                self.checker.admitted(at, node, [*it.transaction.id()]);
            }
            self.checker.sample(now, |node| Traffic { received: received[node], sent: 0 });
        }
    }

    fn relay_soundly(&self) {
        self.relay(|_, it, _| Some(it.at + SECOND));
    }

    /// Holds back what would cross the partition, and all that follows it, until `heal` after its end.
    fn relay_with_heal(&self, heal: Duration) {
        let partition = &self.checker.plan.episodes[0];
        self.relay(|_, it, node| {
            let is_held = it.at + SECOND >= partition.from && partition.separates(it.node, node);
            Some((it.at + SECOND).max(if is_held { partition.until + heal } else { Duration::ZERO }))
        });
    }

    fn ids(&self) -> impl Iterator<Item = TransactionId> + '_ {
        self.accepted.iter().map(|it| *it.transaction.id())
    }

    fn report(&self) -> Report {
        let links_held = self.checker.plan.links_possible();
        self.checker.report(80 * SECOND, Measurements { links_held, ..Measurements::default() })
    }

    fn broken(&self) -> Vec<String> {
        let report = self.report();
        let broken: Vec<_> = report.verdicts.into_iter().filter(|it| !it.kept).map(|it| it.promise).collect();
        assert_eq!(report.outcome == Outcome::Pass, broken.is_empty());
        broken
    }
}

#[test]
fn a_sound_network_passes_and_is_measured_exactly() {
    let run = Run::new("");
    run.relay_soundly();
    let report = run.report();
    assert_eq!(report.outcome, Outcome::Pass, "{report}");
    assert!((report.time_to_last_node.p99 - 1.0).abs() < 1e-5);
    assert_eq!((report.costs.listeners.overhead, report.costs.dial_only.overhead), (Some(10.0), Some(10.0)));
}

#[test]
fn one_transaction_dropped_at_one_node_is_caught() {
    let run = Run::new("load.families = 0");
    run.relay(|index, it, node| ((index, node) != (2000, 3)).then_some(it.at + SECOND));
    assert_eq!(run.broken(), ["complete"]);
}

#[test]
fn a_transaction_forgotten_after_it_was_admitted_is_caught() {
    let run = Run::new("");
    run.relay_soundly();
    run.checker.listed(80 * SECOND, 0, 4, run.ids().filter(|id| id.sample_number().is_multiple_of(4)));
    assert!(run.checker.breaches.lock().is_empty());
    run.checker.listed(80 * SECOND, 1, 1, run.ids().skip(1));
    assert_eq!(run.broken(), ["durable"]);

    // A slow machine explains what has yet to arrive, but not what has gone.
    let measurements = Measurements { overloads: vec!["late".into()], ..Measurements::default() };
    assert_eq!(run.checker.report(80 * SECOND, measurements).outcome, Outcome::Fail);
}

#[test]
fn a_child_before_its_parent_is_caught() {
    let run = Run::new("");
    let parent = run.accepted.iter().find_map(|it| it.transaction.parents().next()).unwrap();
    run.relay(|_, it, node| {
        Some(it.at + if (*it.transaction.id(), node) == (parent, 2) { 5 * SECOND } else { SECOND })
    });
    assert_eq!(run.broken(), ["order"]);
}

#[test]
fn altered_and_invented_transactions_are_caught() {
    let run = Run::new("");
    run.relay_soundly();
    let transaction = &run.accepted[0].transaction;
    run.checker.served(SECOND, 0, transaction.id(), transaction.bytes().clone());
    assert!(run.checker.breaches.lock().is_empty());
    run.checker.served(SECOND, 0, transaction.id(), Bytes::from([transaction.bytes(), &b"!"[..]].concat()));
    assert_eq!(run.broken(), ["bodies"]);

    let run = Run::new("");
    run.relay_soundly();
    run.checker.admitted(SECOND, 0, [*Transaction::new(1, &[], b"forged").unwrap().id()]);
    assert_eq!(run.broken(), ["bodies"]);
}

#[test]
fn an_ok_before_the_sync_is_caught_though_peers_would_mend_it() {
    for (kind, broken) in [(FaultKind::Kill, &["durable"][..]), (FaultKind::Wipe, &[])] {
        let run = Run::new("load.families = 0");
        run.relay_soundly();
        let last = run.accepted.last().unwrap();
        run.checker.restarted(40 * SECOND, last.node, kind, run.ids().filter(|id| id != last.transaction.id()));
        run.checker.admitted(41 * SECOND, last.node, [*last.transaction.id()]);
        assert_eq!(run.broken(), broken);
    }
}

#[test]
fn one_slow_node_breaks_the_promise_of_delivery() {
    let run = Run::new("");
    run.relay(|_, it, node| Some(it.at + if node == 1 { 11 * SECOND } else { SECOND }));
    assert_eq!(run.broken(), ["delivery"]);
}

#[test]
fn wrong_and_busy_answers_are_caught() {
    let cases = [(Answer::Invalid, "answers"), (Answer::Clock, "answers"), (Answer::MissingParents, "answers")];
    for (wrong, promise) in cases.into_iter().chain([(Answer::Busy, "busy")]) {
        let run =
            Run::answering("load.families = 0", |attempt| if attempt % 200 == 0 { wrong } else { Answer::Accepted });
        run.relay_soundly();
        assert_eq!(run.broken(), [promise]);
    }
}

#[test]
fn a_partition_is_judged_by_its_heal() {
    let text = format!("load.families = 0\nlimits.storm = 1.1\n{PARTITION}");
    let run = Run::new(&text);
    run.relay_with_heal(5 * SECOND);
    let report = run.report();
    assert_eq!(report.outcome, Outcome::Pass, "{report}");
    let heal = &report.heals[0];
    assert_eq!(heal.heal_seconds, 5.0);
    assert!(heal.meanwhile_struck.max < 1.001 && heal.meanwhile_others.max < 1.001 && heal.fresh.max > 4.9);

    for (heal, overhead, broken) in
        [(12, 10, &["fresh"][..]), (31, 10, &["heal", "fresh", "behind"]), (5, 80, &["storm"])]
    {
        let run = Run { overhead, ..Run::new(&text) };
        run.relay_with_heal(heal * SECOND);
        assert_eq!(run.broken(), broken);
    }
}

#[test]
fn a_partition_does_not_excuse_a_side_that_stalls_within_itself() {
    let run = Run::new(PARTITION);
    let partition = run.checker.plan.episodes[0].clone();
    run.relay(|_, it, _| Some(if it.at < partition.from { it.at } else { it.at.max(partition.until) } + SECOND));
    assert_eq!(run.broken(), ["delivery", "meanwhile"]);
}

#[test]
fn only_what_expires_while_a_node_is_away_may_miss_it() {
    let text = "node = { ttl = '3s', max_clock_error = '1s' }
        fault = [{ kind = 'pause', at = '5s', lasting = '10s', share = 0.25 }]";
    for (missed_from, broken) in [(10, &[][..]), (1, &["complete", "heal"])] {
        let run = Run::new(&format!("load.families = 0\n{text}"));
        run.relay(|_, it, node| (node != 0 || !(missed_from..16).contains(&it.at.as_secs())).then_some(it.at + SECOND));
        assert_eq!(run.broken(), broken);
    }
}

#[test]
fn an_overloaded_machine_never_passes() {
    let run = Run::new("");
    run.relay_soundly();
    let measurements = Measurements { links_held: 6, overloads: vec!["late".into()], ..Measurements::default() };
    assert_eq!(run.checker.report(80 * SECOND, measurements).outcome, Outcome::Overloaded);
}

#[test]
fn an_overloaded_machine_explains_a_slow_heal_but_not_a_wrong_answer() {
    for (heal, is_wrong, outcome) in
        [(5, false, Outcome::Pass), (31, false, Outcome::Overloaded), (31, true, Outcome::Fail)]
    {
        let run = Run::new(&format!("load.families = 0\n{PARTITION}"));
        run.relay_with_heal(heal * SECOND);
        run.checker.admitted(SECOND, 0, run.ids().take(is_wrong.into()));
        let measurements = Measurements { heal_overloads: vec!["busy".into()], ..Measurements::default() };
        assert_eq!(run.checker.report(80 * SECOND, measurements).outcome, outcome);
    }
}

#[test]
fn growth_is_judged_between_runs() {
    let outcome = |outbound: usize, overheads: [u64; 2]| {
        let text = format!("network.listening = 1.0\nnode.outbound = {outbound}");
        let runs = overheads.map(|overhead| Run { overhead, ..Run::new(&text) });
        runs.iter().for_each(Run::relay_soundly);
        Comparison::new(runs.iter().map(Run::report).collect()).outcome
    };
    assert_eq!((outcome(2, [10, 12]), outcome(2, [10, 14])), (Outcome::Pass, Outcome::Fail));
    assert_eq!(outcome(32, [10, 10]), Outcome::Cramped);
}

#[test]
fn what_is_about_to_expire_may_be_fetched_again_only_once_and_only_if_a_restart_lost_it() {
    for (is_listed, admissions, broken) in [(false, 1, &[][..]), (false, 2, &["order"]), (true, 1, &["order"])] {
        let run = Run::new("load.families = 0\nnode.ttl = '100s'\nnode.max_clock_error = '5s'");
        run.relay_soundly();
        let first = run.ids().next().unwrap();
        run.checker.restarted(104 * SECOND, 0, FaultKind::Kill, run.ids().filter(|&id| is_listed || id != first));
        run.checker.admitted(104 * SECOND, 0, vec![first; admissions]);
        assert_eq!(run.broken(), broken);
    }
}

#[test]
fn a_slow_listing_excuses_only_what_expires_before_it_ends() {
    for (ends_at, is_lost) in [(104 * SECOND, true), (106 * SECOND, false)] {
        let run = Run::new("load.families = 0\nnode.ttl = '100s'\nnode.max_clock_error = '5s'");
        run.relay_soundly();
        run.checker.restarted_and_listed(
            60 * SECOND..ends_at,
            run.accepted[0].node,
            FaultKind::Kill,
            run.ids().skip(1),
        );
        assert_eq!(run.broken().contains(&"durable".into()), is_lost);
    }
}

#[test]
fn a_listing_that_would_excuse_a_whole_lifetime_fails_the_run() {
    for (ends_at, broken) in [(139 * SECOND, &[][..]), (140 * SECOND, &["alive"])] {
        let run = Run::new("load.families = 0\nnode.ttl = '100s'\nnode.max_clock_error = '5s'");
        run.relay_soundly();
        run.checker.restarted_and_listed(40 * SECOND..ends_at, 0, FaultKind::Kill, run.ids());
        assert_eq!(run.broken(), broken);
    }
}

#[test]
fn one_fault_that_is_still_healing_does_not_excuse_the_victim_of_another() {
    let run = Run::new(
        "load.families = 0
        fault = [
            { kind = 'pause', lasting = '1s', share = 0.5 },
            { kind = 'pause', at = '4s', lasting = '1s', share = 0.25 },
        ]",
    );
    // Node 0 takes until 35 s to catch up. Node 1 caught up at once, but is slow from 10 s on.
    run.relay(|_, it, node| match (it.at.as_secs(), it.node, node) {
        (9, _, 0) => Some(35 * SECOND),
        (10.., 1.., 1) => Some(it.at + 11 * SECOND),
        _ => Some(it.at),
    });
    assert_eq!(run.broken(), ["delivery"]);
}

#[test]
fn a_restart_does_not_excuse_bringing_back_what_has_long_expired() {
    let run = Run::new("load.families = 0\nnode.ttl = '100s'\nnode.max_clock_error = '5s'");
    run.relay_soundly();
    run.checker.restarted(104 * SECOND, 0, FaultKind::Kill, run.ids().skip(1));
    run.checker.admitted(115 * SECOND, 0, run.ids().take(1));
    assert_eq!(run.broken(), ["order"]);
}

#[test]
fn a_node_that_is_catching_up_may_not_put_off_what_is_new_for_ever() {
    let run = Run::new("load.families = 0\nfault = [{ kind = 'pause', lasting = '1s', share = 0.25 }]");
    run.relay(|_, it, node| match (it.at.as_secs(), it.node, node) {
        (5, 1.., 0) => Some(10 * SECOND),
        (6..10, 1.., 0) => Some(60 * SECOND),
        _ => Some(it.at),
    });
    assert_eq!(run.broken(), ["behind"]);
}

#[test]
fn a_wipe_excuses_an_only_copy_until_its_node_has_been_connected_for_the_time_of_a_heal() {
    const ALONE: f64 = 0.25;
    // Node 0 accepts it just after 5 s. Times are from then.
    let is_excused = |cuts: &[(u32, u32, f64)], wiped_at: u32, holder: Option<usize>| {
        let cut = |&(at, lasting, share): &(u32, u32, f64)| {
            format!("{{ kind = 'partition', at = '{at}s', lasting = '{lasting}s', share = {share} }},")
        };
        let cuts: String = cuts.iter().map(cut).collect();
        let wipe = format!("{{ kind = 'wipe', at = '{wiped_at}s', lasting = '1s', share = {ALONE} }}");
        let run = Run::new(&format!("load.families = 0\nfault = [{cuts} {wipe}]\nlimits.heal = '10s'"));
        let id = *run.accepted.iter().find(|it| it.node == 0 && it.at > 5 * SECOND).unwrap().transaction.id();
        holder.into_iter().for_each(|node| run.checker.admitted(34 * SECOND, node, [id]));
        run.checker.clients.lock().owed = run.checker.serial(&id).into_iter().collect();
        !run.broken().contains(&"complete".into())
    };
    assert!(is_excused(&[], 9, None));
    assert!(!is_excused(&[], 11, None));

    let twice = [(0, 5, ALONE), (8, 10, ALONE)];
    assert!(is_excused(&twice, 24, None));
    assert!(!is_excused(&twice, 26, None), "the time between the cuts counts");
    assert!(!is_excused(&twice, 24, Some(1)), "it was not the only copy");

    let overlapping = [(0, 12, ALONE), (2, 5, ALONE)];
    assert!(is_excused(&overlapping, 21, None));
    assert!(!is_excused(&overlapping, 23, None), "no time is left out twice");

    assert!(!is_excused(&[(11, 10, ALONE)], 15, None), "it was overdue before the cut");
    assert!(!is_excused(&[(0, 15, 0.5)], 16, None), "the node had company");
}

#[test]
fn a_cut_before_a_wipe_does_not_excuse_a_late_orphan() {
    for (admitted_at, is_late) in [(40, false), (45, true)] {
        let run = Run::new(
            "load.families = 0\nnode = { ttl = '60s', max_clock_error = '5s' }\nlimits.heal = '10s'
            fault = [
                { kind = 'partition', at = '0s', lasting = '20s', share = 0.25 },
                { kind = 'wipe', at = '25s', lasting = '1s', share = 0.25 },
            ]",
        );
        let (checker, created_ms) = (&run.checker, run.checker.unix_ms(10 * SECOND));
        // It expires during the cut, so the wipe takes nothing that the child has to wait for.
        let parent = Transaction::new(created_ms - 55_000, &[], b"expired").unwrap();
        let child = Transaction::new(created_ms, &[*parent.id()], b"late").unwrap();
        [&parent, &child].into_iter().for_each(|it| checker.made(10 * SECOND, it));
        let serial = checker.serial(child.id()).unwrap();
        checker.entries[serial].accepted.get_or_init(|| super::Acceptance { at: 10 * SECOND, node: 0 });
        checker.clients.lock().owed = [serial].into_iter().collect();
        (0..NODES).for_each(|node| checker.admitted(admitted_at * SECOND, node, [*child.id()]));
        assert_eq!(run.broken().contains(&"heal".into()), is_late, "{admitted_at}");
    }
}

#[test]
fn a_wipe_does_not_excuse_an_orphan_that_another_node_has_long_held() {
    // At 45 s it is about to expire itself, and has no time left to spread, unless it has had some before.
    for (arrivals, is_excused) in [(&[75][..], false), (&[60], false), (&[45], true), (&[20, 45], false)] {
        let run = Run::new(
            "node = { ttl = '40s', max_clock_error = '5s' }
            fault = [{ kind = 'wipe', at = '5s', lasting = '1s', share = 0.25 }]",
        );
        let is_lost_child = |it: &&Accepted| it.node == 0 && it.transaction.parents().len() > 0;
        let child = *run.accepted.iter().find(is_lost_child).unwrap().transaction.id();
        arrivals.iter().zip(1..).for_each(|(&at, node)| run.checker.admitted(at * SECOND, node, [child]));
        // Only the child is owed, so that nothing else can be missed.
        run.checker.clients.lock().owed = run.checker.serial(&child).into_iter().collect();
        assert_eq!(!run.broken().contains(&"complete".into()), is_excused);
    }
}

#[test]
fn an_orphan_has_its_time_to_spread_from_the_expiry_of_its_ancestor() {
    // The ancestor expires this long before the child does, at 65 s, or at 85 s, which is after the run.
    for (expires_at, ancestor_lead, admitted_at, is_excused) in
        [(65, 5, 60, true), (65, 20, 60, false), (85, 12, 75, true), (85, 20, 75, false)]
    {
        let run = Run::new(
            "load.families = 0\nnode = { ttl = '40s', max_clock_error = '5s' }
            fault = [{ kind = 'wipe', at = '5s', lasting = '1s', share = 0.25 }]",
        );
        let (checker, created_ms) = (&run.checker, run.checker.unix_ms((expires_at - 45) * SECOND));
        let ancestor = Transaction::new(created_ms - ancestor_lead * 1000, &[], b"lost").unwrap();
        let parent = Transaction::new(created_ms, &[*ancestor.id()], b"freed").unwrap();
        let child = Transaction::new(created_ms, &[*parent.id()], b"freed with it").unwrap();
        [&ancestor, &parent, &child].into_iter().for_each(|it| checker.made(SECOND, it));
        let serial = checker.serial(child.id()).unwrap();
        checker.entries[serial].accepted.get_or_init(|| super::Acceptance { at: SECOND, node: 0 });
        checker.clients.lock().owed = [serial].into_iter().collect();
        checker.admitted(admitted_at * SECOND, 1, [*parent.id(), *child.id()]);
        assert_eq!(!run.broken().contains(&"complete".into()), is_excused, "{expires_at} {ancestor_lead}");
    }
}
