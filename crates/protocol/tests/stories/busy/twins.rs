//! Peers that fall behind a thin line (`journal/bugs/closed/N26-thin-uplink-between-peers.md`). Each story has a twin whose right answer is the opposite.

use tidewire_protocol::{Config, Instant, Verdict};
use tidewire_transaction::Transaction;

use crate::network::Network;
use crate::*;

/// What came of a steady load at Alice.
struct Outcome {
    /// The share of it that she accepted.
    accepted: f64,
    /// The age of the oldest that Carol lacks at the end.
    behind: Duration,
}

/// Offers Alice so many payments of 1 kB a second. Returns those that she has accepted, and when.
fn accept(network: &mut Network, rate: u64, duration: Duration) -> Vec<(Instant, Transaction)> {
    let mut held = Vec::new();
    for _ in 0..10 * duration.as_secs() {
        for serial in 0..rate / 10 {
            let payment = Transaction::new(network.now_ms(), &[], &[serial as u8; 1000]).unwrap();
            let ticket = network.submit(ALICE, &payment);
            held.extend((network.verdict(ticket) == Some(Verdict::Held)).then_some((network.now(), payment)));
        }
        network.run_for(milliseconds(100));
    }
    held
}

fn offer(network: &mut Network, rate: u64, duration: Duration) -> Outcome {
    let held = accept(network, rate, duration);
    let lacked = held.iter().find(|(_, payment)| !network.holds(CAROL, payment));
    let behind = lacked.map_or(Duration::ZERO, |(at, _)| network.now() - *at);
    let accepted = held.len() as f64 / (rate * duration.as_secs()) as f64;
    println!("{accepted:.2} of the load was accepted, and Carol is behind by {behind:?}");
    Outcome { accepted, behind }
}

fn assert_keeps_up(Outcome { accepted, behind }: Outcome) {
    assert!(behind < seconds(45), "Carol is behind by {behind:?}, and {accepted:.2} of the load was accepted");
}

/// Alice dials so many peers. Carol has only her, and the others are linked with each other.
fn one_depends_on_alice(peers: usize) -> Network {
    let all = Vec::from_iter(1..=peers);
    let seeds = |node| match node {
        ALICE => &all[..],
        CAROL => &[],
        _ => &[BOB, 3],
    };
    Network::new(&Vec::from_iter((0..=peers).map(seeds)), |_, _| {})
}

/// It takes a line that is nearly enough, and timing decides which, so several are tried.
#[test]
fn one_peer_of_three_does_not_fall_behind_a_line_that_has_no_cap() {
    for line in (44_000..=52_000).step_by(800) {
        let mut network = one_depends_on_alice(3);
        network.limit_uplink(ALICE, line);
        assert_keeps_up(offer(&mut network, 20, seconds(300)));
    }
}

/// Carol reads late, so she gets the least of a full line. On one of 150 kB/s she keeps up with all of the load.
#[test]
fn nor_does_one_of_eight() {
    for line in [70_000, 100_000] {
        let mut network = one_depends_on_alice(8);
        network.limit_uplink(ALICE, line);
        network.starve(CAROL, milliseconds(1500));
        assert_keeps_up(offer(&mut network, 20, seconds(300)));
    }
}

/// Here too all answers wait, since Alice reads them late.
#[test]
fn but_one_whose_own_line_is_thin_costs_clients_nothing() {
    let mut network = one_depends_on_alice(3);
    network.limit_downlink(CAROL, 12_000);
    network.starve(ALICE, milliseconds(60));
    let Outcome { accepted, behind } = offer(&mut network, 20, seconds(300));
    assert!(behind > seconds(45), "she has kept up");
    assert_eq!(accepted, 1.0);
}

/// Alice dials Bob, and her clients usually submit 40 kB/s. Then three strangers dial her, Carol among them.
/// Each takes a copy, so on each of these lines they can keep up only if she accepts under five eighths of that.
fn strangers_take_more_than_the_line_has_left(duration: Duration) -> impl Iterator<Item = Outcome> {
    (90_000..=100_000).step_by(2500).map(move |line| {
        let mut network = Network::new(&[&[BOB], &[]], |_, _| {});
        network.limit_uplink(ALICE, line);
        assert_eq!(accept(&mut network, 40, seconds(65)).len(), 40 * 65);
        (0..3).for_each(|_| _ = network.join(Config { discovers: false, ..Config::default() }, &[ALICE]));
        offer(&mut network, 40, duration)
    })
}

/// No node can pass both this and the next, which judge the very same runs. Delivery comes first.
#[test]
fn strangers_that_have_no_other_way_do_not_fall_behind() {
    strangers_take_more_than_the_line_has_left(seconds(240)).for_each(assert_keeps_up);
}

/// Three copies of the history alone take the line 80 s.
#[test]
fn nor_do_new_payments_wait_for_the_history_that_they_copy() {
    for Outcome { behind, .. } in strangers_take_more_than_the_line_has_left(seconds(70)) {
        assert!(behind < seconds(10), "Carol is behind by {behind:?}");
    }
}

/// A known issue: `journal/bugs/open/T269-strangers-cost-clients-their-rate.md`.
/// They run the same program, for someone who has no use for the payments.
#[test]
#[should_panic(expected = "they have cost")]
fn but_strangers_that_only_pose_should_leave_clients_most_of_their_usual_rate() {
    for Outcome { accepted, .. } in strangers_take_more_than_the_line_has_left(seconds(240)) {
        assert!(accepted > 2.0 / 3.0, "they have cost {:.2} of the load", 1.0 - accepted);
    }
}

/// Both copies of the load fit the cap, and the history can have the rest.
/// A known issue: `journal/bugs/open/T272-slow-or-new-peer-costs-clients.md`.
#[test]
#[should_panic(expected = "she has cost")]
fn a_new_dialler_should_leave_a_capped_listeners_clients_their_usual_rate() {
    let mut network = Network::new(&[&[BOB], &[]], |node, config| {
        config.max_upload = 230_000.try_into().ok().filter(|_| node == ALICE);
    });
    assert_eq!(accept(&mut network, 100, seconds(70)).len(), 7000);
    network.join(Config { discovers: false, ..Config::default() }, &[ALICE]);
    let Outcome { accepted, behind } = offer(&mut network, 100, seconds(70));
    assert!(behind < seconds(10), "Carol is behind by {behind:?}");
    assert!(accepted > 0.96, "she has cost {:.2} of the load", 1.0 - accepted);
}

/// T273. When a burst begins, nothing has a receipt yet, and Carol is the peer that has lately been sent most.
#[test]
fn a_slow_dialler_does_not_pass_for_the_best_way_out_between_bursts() {
    for line in [25_000, 30_000, 35_000] {
        let mut network = Network::new(&[&[BOB], &[], &[ALICE]], |_, config| config.discovers = false);
        network.limit_downlink(CAROL, line);
        for burst in 0..40 {
            assert_eq!(accept(&mut network, 500, seconds(2)).len(), 1000, "in burst {burst}");
            network.run_for(seconds(8));
        }
    }
}
