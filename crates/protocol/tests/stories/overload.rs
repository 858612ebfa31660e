//! Lines that are too thin for the load, at one node or at all.

use std::time::Duration;
use tidewire_protocol::wire::{Backpressure, Congestion, Gauge, Outcome, Parts, Pull};
use tidewire_protocol::{Busy, Config, Event, Message, Traffic, Verdict};
use tidewire_transaction::Transaction;

use crate::interceptors::{never_announce, pull_everything};
use crate::network::Network;
use crate::*;

const LISTENERS: [usize; 8] = [0, 1, 2, 3, 4, 5, 6, 7];

/// Eight listeners, and a node that dials them all.
fn network_with_follower() -> (Network, usize) {
    let mut network = Network::mesh(8, |_, _| {});
    let follower = network.join(Config { discovers: false, ..Config::default() }, &LISTENERS);
    network.run_for(seconds(5));
    (network, follower)
}

fn report(delay_ms: u16) -> Message {
    Message::Gauge(Gauge::Report(Congestion { delay_ms, fair_rate: 1 }))
}

/// A transaction of the usual 400 bytes.
pub fn payment(network: &mut Network) -> Transaction {
    let payload = [&network.transaction().id().hash[..], &[0; 358]].concat();
    Transaction::new(network.now_ms(), &[], &payload).unwrap()
}

/// Has a second's worth made, so many times. What each brings must be at these nodes within a limit of its start.
#[track_caller]
fn assert_in_time(
    network: &mut Network,
    (count, limit): (usize, Duration),
    nodes: &[usize],
    mut second: impl FnMut(&mut Network) -> Vec<Transaction>,
) -> Vec<Transaction> {
    let (mut rounds, limit) = (Vec::new(), limit.as_secs() as usize);
    for round in 0..count + limit - 1 {
        if round < count {
            rounds.push(second(network))
        } else {
            network.run_for(seconds(1))
        }
        if let Some(due) = (round + 1).checked_sub(limit) {
            assert!(
                nodes.iter().all(|&node| network.holds_all(node, &rounds[due])),
                "second {due} took over {limit} s"
            );
        }
    }
    rounds.concat()
}

#[test]
fn a_node_that_is_offered_more_than_its_uplink_carries_accepts_only_what_leaves_in_time() {
    let (mut network, thin) = network_with_follower();
    network.limit_uplink(thin, 50_000);
    let mut was_busy = false;
    let accepted = assert_in_time(&mut network, (90, seconds(30)), &LISTENERS, |network| {
        was_busy |= network.status(thin).busy == Some(Busy::Uplink);
        network.offer(thin, 1500, seconds(1))
    });
    assert!(was_busy && accepted.len() > 90 * 500 * 7 / 10, "{} were accepted", accepted.len());
    network.load(&[thin], 100, seconds(5));
}

#[test]
fn and_it_keeps_up_with_the_traffic_of_others_meanwhile() {
    assert_keeps_up_with_others(Duration::ZERO);
}

#[test]
fn and_does_so_whenever_its_line_turns_thin() {
    (1..16).for_each(|shift| assert_keeps_up_with_others(milliseconds(137) * shift));
}

fn assert_keeps_up_with_others(wait: Duration) {
    let (mut network, thin) = network_with_follower();
    if !wait.is_zero() {
        network.run_for(wait);
    }
    network.limit_uplink(thin, 50_000);
    assert_in_time(&mut network, (30, seconds(10)), &[thin], |network| {
        let others: Vec<_> = (0..500).map(|_| network.transaction()).collect();
        others.iter().for_each(|transaction| network.accept(ALICE, transaction));
        network.offer(thin, 1500, seconds(1));
        others
    });
}

#[test]
fn it_lets_peers_compare_with_it_if_they_all_leave_the_comparing_to_it() {
    let mut network = Network::mesh(8, |_, _| {});
    network.limit_uplink(ALICE, 50_000);
    // As they would if their own uplinks were thin.
    for peer in 1..8 {
        network.intercept(peer, |to, mut message| {
            if let (ALICE, Message::Echo(echo)) = (to, &mut message) {
                echo.zones.fill(Parts::Refused);
            }
            never_announce(to, message)
        });
    }
    network.offer(ALICE, 3000, seconds(20));
    let missed = network.transaction();
    network.accept(BOB, &missed);
    let accepted = network.offer(ALICE, 3000, seconds(20));
    assert!(accepted.len() < 20 * 3000, "her uplink is not thin");
    assert!(network.holds(ALICE, &missed));
}

#[test]
fn a_node_that_is_cut_off_from_some_or_all_of_its_peers_is_never_busy() {
    for kept in [0, 1, 4] {
        let (mut network, follower) = network_with_follower();
        let mut transactions = network.load(&[follower], 2000, seconds(2));
        let upstream = network.upstream(follower);
        network.cut_off(LISTENERS.into_iter().filter(|peer| !upstream.contains(peer)).take(kept).chain([follower]));
        transactions.extend(network.load(&[follower], 2000, seconds(12)));
        network.heal();
        transactions.extend(network.load(&[follower], 2000, seconds(5)));
        network.run_for(seconds(10));
        network.assert_everywhere(&transactions);
    }
}

#[test]
fn a_node_that_cannot_read_the_whole_load_falls_behind_alone_and_fetches_nothing_twice() {
    let (mut network, slow) = (Network::mesh(8, |_, _| {}), 7);
    network.limit_downlink(slow, 640_000);
    let rest = &LISTENERS[..slow];
    let transactions =
        assert_in_time(&mut network, (30, seconds(3)), rest, |it| it.load_with(rest, 2000, seconds(1), payment));
    let held = network.pool(slow).admitted().len();
    assert!(network.events(slow, Event::FellBehind) > 0 && !network.is_ready(slow));
    assert!(held > transactions.len() * 2 / 3, "it holds {held} of {}", transactions.len());
    network.run_for(seconds(20));
    network.assert_everywhere(&transactions);
    let duplicates = network.received(slow, Traffic::Duplicates);
    assert!(duplicates < 2 * transactions.len() as u64, "{duplicates} B");
    assert!(network.is_ready(slow));
}

#[test]
fn a_network_that_is_offered_twice_what_it_carries_turns_clients_away_and_delivers_the_rest_in_time() {
    let mut network = Network::mesh(8, |_, _| {});
    LISTENERS.into_iter().for_each(|node| network.limit_downlink(node, 100_000));
    let accepted = assert_in_time(&mut network, (60, seconds(30)), &LISTENERS, |network| {
        (0..200).flat_map(|turn| network.offer(turn % 8, 2000, milliseconds(5))).collect()
    });
    assert!(accepted.len() > 60 * 1000 * 7 / 10, "{} were accepted", accepted.len());
    network.load(&LISTENERS, 500, seconds(5));
}

/// Six listeners, and six nodes that dial them all and whose lines carry 2,000 payments a second. Eleven of them take 100 a second,
/// and Alice is then offered 4,000 for 40 s. Returns the share that the others refuse, and how many are accepted in all.
fn beside_a_flood() -> (f64, usize) {
    let mut network = Network::mesh(6, |_, _| {});
    for node in 6..12 {
        network.join(Config { discovers: false, ..Config::default() }, &LISTENERS[..6]);
        network.limit_downlink(node, 800_000);
    }
    let (nodes, mut refused) = (Vec::from_iter(0..12), 0);
    network.load_with(&nodes[1..], 1100, seconds(15), payment);
    let accepted = assert_in_time(&mut network, (40, seconds(15)), &nodes, |network| {
        let mut accepted = Vec::new();
        for _ in 0..100 {
            for node in [ALICE; 40].into_iter().chain(1..12) {
                let payment = payment(network);
                let ticket = network.submit(node, &payment);
                match network.verdict(ticket) {
                    Some(Verdict::Held) => accepted.push(payment),
                    _ => refused += u32::from(node != ALICE),
                }
            }
            network.run_for(milliseconds(10));
        }
        accepted
    });
    (f64::from(refused) / (40.0 * 1100.0), accepted.len())
}

#[test]
fn one_origin_that_floods_the_network_is_held_back_and_the_others_are_not() {
    let (refused, accepted) = beside_a_flood();
    assert!(refused < 0.01 && accepted > 40 * 1600, "the others refused {refused}, and {accepted} were accepted");
}

#[test]
fn peers_that_all_claim_an_overload_do_not_make_a_node_busy_whose_flood_works() {
    let (mut network, follower) = network_with_follower();
    let alarm = Message::Backpressure(Backpressure { is_behind: true, sees_overload: true });
    LISTENERS.into_iter().for_each(|liar| network.forge(liar, follower, alarm.clone()));
    LISTENERS.into_iter().for_each(|liar| network.forge(liar, follower, report(u16::MAX)));
    network.load(&[ALICE, follower], 1000, seconds(10));
}

#[test]
fn the_only_holder_of_a_backlog_sends_it_about_once() {
    let mut network = Network::mesh(9, |_, _| {});
    network.cut_off([ALICE]);
    let backlog = network.load(&[ALICE], 1000, seconds(30));
    network.limit_uplink(ALICE, 300_000);
    let body_batches = network.overhear(ALICE, |_, message| matches!(message, Message::Bodies { .. }));
    network.heal();
    network.run_for(seconds(30));
    network.assert_everywhere(&backlog);
    let sent: usize = body_batches.take().iter().map(|(_, body_batch)| body_batch.encoded_size()).sum();
    assert!(sent <= 150 * backlog.len(), "{sent} B for a backlog of {} B", 100 * backlog.len());
}

/// T183.
#[test]
fn and_gets_what_is_new_meanwhile_though_its_requests_wait_behind_that() {
    let mut network = Network::mesh(4, |_, _| {});
    network.send_buffer = 16 << 10;
    network.load_with(&[ALICE], 1500, seconds(8), payment);
    network.run_for(seconds(4));
    network.limit_uplink(ALICE, 40_000);
    for node in 1..4 {
        *network.pool(node) = tidewire_protocol::MemoryPool::default();
        network.restart(node);
    }
    network.run_for(seconds(2));
    assert_in_time(&mut network, (50, seconds(10)), &[ALICE], |it| it.load_with(&[1, 2, 3], 30, seconds(1), payment));
}

#[test]
fn a_burst_at_a_node_that_only_dials_leaves_by_the_first_hop() {
    let (mut network, follower) = network_with_follower();
    let burst: Vec<_> = (0..15_000).map(|_| network.transaction()).collect();
    burst.iter().for_each(|transaction| network.accept(follower, transaction));
    network.run_for(seconds(5));
    network.assert_everywhere(&burst);
    let pulled: u64 = LISTENERS.into_iter().map(|node| network.events(node, Event::Repaired)).sum();
    // They all share one slice, so a few collide.
    assert!(network.status(follower).unbroadcast == 0 && pulled < 100, "{pulled} were pulled");
}

#[test]
fn a_listener_whose_links_are_backed_up_sends_pulls_elsewhere_but_not_in_an_overload() {
    let refusals = |delay_ms| {
        let mut network = Network::new(&[&[1, 2, 3], &[], &[], &[]], |_, config| config.discovers = false);
        let pullers = [(); 6].map(|()| network.join(Config { discovers: false, ..Config::default() }, &[ALICE]));
        network.run_for(seconds(5));
        network.load_with(&[BOB], 500, seconds(10), payment);
        network.run_for(seconds(2));
        pullers.into_iter().for_each(|puller| network.make_puppet(puller));
        network.limit_uplink(ALICE, 50_000);
        (1..4).for_each(|peer| network.forge(peer, ALICE, report(delay_ms)));
        let is_refusal = |it: &Message| matches!(it, Message::PullEnd(ends) if ends.contains(&Outcome::Refused));
        let refusals = network.overhear(ALICE, move |_, message| is_refusal(message));
        let Message::Pull(pull) = pull_everything(network.now_ms() - 3000, 200) else { unreachable!() };
        let pull = Message::Pull(Pull { insists: false, ..pull });
        for _ in 0..2 {
            pullers.into_iter().for_each(|puller| network.forge(puller, ALICE, pull.clone()));
            network.run_for(seconds(2));
        }
        network.run_for(seconds(25));
        refusals.take().len()
    };
    assert!(refusals(0) > 0);
    assert_eq!(refusals(5000), 0);
}
