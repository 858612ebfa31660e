//! The statistics of the load, as the clients send it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tidewire_transaction::TransactionId;

use crate::{Answer, Checker, Clients, Plan, Scenario, Submission};

const EPOCH_MS: u64 = 1_800_000_000_000;

fn clients(text: &str, seed: u64) -> Clients {
    let duration = if text.contains("duration") { "" } else { "duration = '10s'" };
    let scenario = Scenario::parse(&format!("warm_up = '0s'\n{duration}\n{text}"), &[]).unwrap();
    Clients::new(Arc::new(Checker::new(Arc::new(Plan::new(scenario, seed)), EPOCH_MS)))
}

fn sent(text: &str) -> Vec<Submission> {
    let mut clients = clients(text, 1);
    std::iter::from_fn(|| clients.poll(Duration::MAX)).collect()
}

fn share(sent: &[Submission], matches: impl Fn(&Submission) -> bool) -> f64 {
    sent.iter().filter(|it| matches(it)).count() as f64 / sent.len() as f64
}

fn places(sent: &[Submission]) -> BTreeMap<TransactionId, usize> {
    sent.iter().enumerate().map(|(place, it)| (*it.transaction.id(), place)).collect()
}

#[track_caller]
fn assert_near(value: f64, expected: f64, tolerance: f64) {
    assert!((value - expected).abs() <= tolerance, "{value} is not {expected}");
}

#[test]
fn the_default_load_is_kestrels_peak() {
    let sent = sent("");
    let places = places(&sent);
    assert_eq!(places.len(), sent.len(), "no two are the same");
    assert_near(sent.len() as f64, 70_000.0, 1000.0);
    assert_near(sent.iter().map(|it| it.transaction.size() as f64).sum::<f64>() / sent.len() as f64, 400.0, 4.0);
    assert_near(share(&sent, |it| it.transaction.size() > 1350), 0.01, 0.003);
    let busiest = (0..120).map(|node| share(&sent, |it| it.node == node)).fold(0.0, f64::max);
    assert_near(busiest, 0.186, 0.02);

    let parents: BTreeSet<_> = sent.iter().flat_map(|it| it.transaction.parents()).collect();
    let is_child = |it: &Submission| it.transaction.parents().len() > 0;
    assert_near(share(&sent, |it| is_child(it) || parents.contains(it.transaction.id())), 0.3, 0.02);
    let has_moved =
        |it: &Submission| it.transaction.parents().last().is_some_and(|id| sent[places[&id]].node != it.node);
    assert_near(share(&sent, has_moved) / share(&sent, is_child), 0.47, 0.03);
}

#[test]
fn the_seed_alone_decides_the_load() {
    let first = |seed, answer| {
        let mut clients = clients("", seed);
        let mut ids = BTreeSet::new();
        while let Some(submission) = clients.poll(Duration::from_secs(1)) {
            ids.insert(*submission.transaction.id());
            clients.answered(submission.sent_at, submission, answer);
        }
        ids
    };
    assert!(first(1, Answer::Accepted) == first(1, Answer::Busy));
    assert!(first(1, Answer::Accepted).is_disjoint(&first(2, Answer::Accepted)));
}

#[test]
fn odd_clients_come_in_the_shares_asked_for() {
    let error_ms = |it: &Submission| it.transaction.id().created_ms.abs_diff(EPOCH_MS + it.sent_at.as_millis() as u64);
    let wrong = sent("load = { families = 0, wrong_clocks = 0.05 }");
    assert_near(share(&wrong, |it| error_ms(it) > 0), 0.05, 0.005);
    assert_near(wrong.iter().map(error_ms).max().unwrap() as f64, 89_500.0, 500.0);

    let whole = sent("load.whole_seconds = 1");
    assert!(whole.iter().all(|it| it.transaction.id().created_ms.is_multiple_of(1000)));
    let thrice = sent("load.sent_to_three = 0.05");
    assert_near(thrice.len() as f64 / places(&thrice).len() as f64, 1.1, 0.01);
    let bursty = sent("load.bursts = { every = '5s', lasting = '1s', factor = 4 }");
    assert_near(share(&bursty, |it| it.sent_at.as_secs() % 5 == 0), 0.5, 0.01);
    assert!(sent("load.submitters = 0.1").iter().all(|it| it.node < 12));
    assert!(sent("load.rate = 0").is_empty());
}

#[test]
fn the_awkward_shapes_are_as_described() {
    let chain = sent("duration = '60s'\nload = { rate = 25, families = 0, chains = 1 }");
    let is_linked = |pair: &[Submission]| pair[1].transaction.parents().eq([*pair[0].transaction.id()]);
    assert!(chain[..1000].windows(2).all(is_linked) && !is_linked(&chain[999..]));
    assert!(chain.chunks(50).all(|steps| steps.iter().all(|it| it.node == steps[0].node)));

    let fan_in = sent("load = { families = 0, fan_in = 1 }");
    assert_near(share(&fan_in, |it| it.transaction.parents().len() == 64), 1.0 / 65.0, 0.001);
    let fan_out = sent("load = { rate = 100, families = 0, fan_out = 1 }");
    assert!(fan_out[1..=500].iter().all(|it| it.transaction.parents().eq([*fan_out[0].transaction.id()])));

    let reversed = sent("load = { families = 0, children_first = 1 }");
    let places = places(&reversed);
    assert_near(share(&reversed, |it| it.transaction.parents().len() > 0), 0.75, 0.01);
    assert!(reversed.iter().enumerate().all(|(place, it)| it.transaction.parents().all(|id| places[&id] > place)));
}

#[test]
fn a_family_stays_on_its_side_of_a_partition() {
    let sent = sent("fault = [{ kind = 'partition', lasting = '10s', share = 0.5 }]");
    let places = places(&sent);
    assert!(sent.iter().all(|it| it.transaction.parents().all(|id| (sent[places[&id]].node < 60) == (it.node < 60))));
}

#[test]
fn a_client_tries_elsewhere_until_its_patience_ends() {
    let mut clients = clients("load.rate = 1", 1);
    let mut attempts: BTreeMap<_, Vec<_>> = BTreeMap::new();
    while let Some(submission) = clients.poll(Duration::MAX) {
        assert!(!clients.are_done());
        attempts.entry(*submission.transaction.id()).or_default().push((submission.sent_at, submission.node));
        clients.answered(submission.sent_at, submission, Answer::Busy);
    }
    assert!(clients.are_done() && !attempts.is_empty());
    for attempts in attempts.values() {
        assert!(attempts.windows(2).all(|pair| pair[0].1 != pair[1].1));
        assert_near((attempts[attempts.len() - 1].0 - attempts[0].0).as_secs_f64(), 22.0, 3.0);
    }
}

#[test]
fn wallets_spend_their_last_payment_for_the_whole_run() {
    let sent = sent("duration = '100s'\nload = { rate = 100, families = 0, wallets = 1 }");
    let mut unspent = BTreeSet::new();
    for Submission { transaction, .. } in &sent {
        assert!(transaction.parents().len() <= 1 && transaction.parents().all(|parent| unspent.remove(&parent)));
        unspent.insert(*transaction.id());
    }
    assert_eq!(unspent.len(), 150);
}

#[test]
fn a_load_can_rise_slowly_and_come_mostly_from_gateways_and_a_few_keys() {
    let sent = sent("[load]\nwarm_up_rate = 1000\nramp = '4s'\ngateways = [0.5, 0.3]\nfamilies = 0\nhot_keys = 0.02");
    let count_in = |second| sent.iter().filter(|it| it.sent_at.as_secs() == second).count() as f64;
    [(0, 1750.0), (2, 4750.0), (5, 7000.0)].into_iter().for_each(|(at, rate)| assert_near(count_in(at), rate, 250.0));
    assert_near(share(&sent, |it| it.node == 0), 0.5, 0.02);
    assert_near(share(&sent, |it| it.node == 1), 0.3, 0.02);
    let parents: BTreeSet<_> = sent.iter().flat_map(|it| it.transaction.parents()).collect();
    let ends = sent.iter().filter(|it| it.transaction.parents().len() > 0 && !parents.contains(it.transaction.id()));
    assert_eq!(ends.count(), 8);
}

#[test]
fn clients_fail_over_after_a_second_and_send_the_ends_of_their_chains_again() {
    let text = "fault = [{ kind = 'outage', at = '5s', lasting = '5s', gateway = true, share = 0.01 }]
        load = { gateways = [1.0], families = 0, hot_keys = 0.5 }";
    let (mut clients, mut at_standby, mut unanswered) = (clients(text, 1), Vec::new(), BTreeSet::new());
    while let Some(it) = clients.poll(Duration::MAX) {
        let is_lost = it.node == 0 && it.sent_at.as_secs() >= 5;
        assert_eq!(it.node, usize::from(it.sent_at.as_secs() >= 6));
        unanswered.extend(is_lost.then_some(*it.transaction.id()));
        at_standby.extend((it.node == 1).then(|| it.clone()));
        clients.answered(it.sent_at, it, if is_lost { Answer::None } else { Answer::Accepted });
    }
    let places = places(&at_standby);
    assert!(unanswered.len() > 6000 && unanswered.iter().all(|id| places.contains_key(id)));
    for (place, it) in at_standby.iter().enumerate() {
        let mut recent = it.transaction.parents().filter(|parent| parent.created_ms > EPOCH_MS + 3000);
        assert!(recent.all(|parent| places[&parent] < place));
    }
}
