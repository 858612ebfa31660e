//! A node whose uplink turns too thin says `busy` in time, and one whose uplink is sound does not.

use std::time::Duration;
use tidewire_protocol::{Busy, Config, Input, Message, Room, Verdict};
use tidewire_transaction::Transaction;

use crate::network::Network;
use crate::overload::payment;
use crate::*;

/// Offers a node so many payments of 400 bytes a second, in batches, while its uplink falls to `line` for 30 s. Another
/// node has clients too. All that is accepted must be everywhere in 10 s, and half of the line must be put to use.
#[track_caller]
fn assert_busy_in_time(mut network: Network, (thin, other): (usize, usize), rate: usize, line: u32) {
    let (mut pending, mut accepted, mut slowest) = (Vec::new(), 0, 0);
    network.run_for(seconds(5));
    let nodes = Vec::from_iter(network.peers(other, |_| true).into_iter().chain([other]));
    for step in 0..35 * 20 {
        if step == 5 * 20 {
            network.limit_uplink(thin, line);
            accepted = 0;
        }
        for node in [vec![thin; rate / 20], vec![other; 5]].concat() {
            let payment = payment(&mut network);
            let ticket = network.submit(node, &payment);
            if network.verdict(ticket) == Some(Verdict::Held) {
                accepted += u32::from(node == thin);
                pending.push(payment);
            }
        }
        network.run_for(milliseconds(50));
        pending.retain(|payment| !nodes.iter().all(|&node| network.holds(node, payment)));
        slowest = slowest.max(pending.first().map_or(0, |oldest| network.now_ms() - oldest.id().created_ms));
    }
    assert!(slowest <= 10_000, "one took {slowest} ms");
    assert!(accepted * 400 > 30 * line / 2, "only {accepted} were accepted");
}

fn dialler() -> Config {
    Config { discovers: false, ..Config::default() }
}

#[test]
fn a_node_with_one_peer_that_is_offered_eight_times_its_line_says_busy_in_time() {
    let mut network = Network::mesh(2, |_, config| config.discovers = false);
    let thin = network.join(dialler(), &[ALICE]);
    assert_busy_in_time(network, (thin, ALICE), 1000, 50_000);
}

#[test]
fn so_does_a_listener_that_dials_nobody() {
    let mut network = Network::mesh(1, |_, config| config.discovers = false);
    let first = network.join(Config { listens: true, ..dialler() }, &[ALICE]);
    let second = network.join(Config { listens: true, ..dialler() }, &[ALICE, first]);
    network.join(Config { listens: true, ..dialler() }, &[ALICE, first, second]);
    network.run_for(seconds(3));
    assert_busy_in_time(network, (ALICE, first), 1000, 125_000);
}

#[test]
fn so_does_a_node_that_only_dials() {
    let mut network = Network::mesh(6, |_, _| {});
    let thin = network.join(dialler(), &[0, 1, 2, 3, 4, 5]);
    assert_busy_in_time(network, (thin, ALICE), 1000, 125_000);
}

/// This line goes on sending what a closed link was given, as a router with a deep queue does.
/// A known issue: `journal/bugs/open/T2-accepted-before-noticing.md`.
#[test]
#[should_panic(expected = "one took")]
fn so_does_a_listener_that_is_linked_both_ways() {
    assert_busy_in_time(Network::mesh(7, |_, _| {}), (ALICE, BOB), 1000, 125_000);
}

/// The three are linked with each other, so one copy would do. That takes the line 26 s.
/// T98.
#[test]
fn a_burst_leaves_a_listener_that_dials_nobody_in_little_more_than_one_copy() {
    let mut network = Network::new(&[&[], &[ALICE, 2, 3], &[ALICE, 1, 3], &[ALICE, 1, 2]], |_, _| {});
    network.limit_uplink(ALICE, 125_000);
    network.run_for(seconds(5));
    let burst = Vec::from_iter((0..8000).map(|_| payment(&mut network)));
    burst.iter().for_each(|payment| network.accept(ALICE, payment));
    let has_arrived = |_: &u32| {
        network.run_for(seconds(1));
        (1..4).all(|node| network.holds_all(node, &burst))
    };
    let took = (1..120).find(has_arrived);
    assert!(took.is_some_and(|took| took <= 39), "it took {took:?} s");
}

/// The node's requests wait in that queue too, so a long one keeps the others' payments from it.
#[test]
fn the_queue_that_the_window_keeps_does_not_pass_for_a_longer_path() {
    let mut network = Network::mesh(1, |_, config| config.discovers = false);
    let thin = network.join(dialler(), &[ALICE]);
    network.run_for(seconds(5));
    network.limit_uplink(thin, 30_000);
    network.offer(thin, 1000, seconds(15));
    for round in 0..15 {
        let accepted = network.offer(thin, 1000, seconds(1));
        network.offer(thin, 1000, seconds(3));
        assert!(network.holds_all(ALICE, &accepted), "round {round} took over 3 s");
    }
}

/// Offers a node so many payments of a size in each twentieth of so many seconds, and returns those that it has accepted.
fn offer_sized(network: &mut Network, node: usize, (count, size): (usize, usize), duration: usize) -> Vec<Transaction> {
    let mut accepted = Vec::new();
    for _ in 0..20 * duration {
        for _ in 0..count {
            let payload = [&network.transaction().id().hash[..], &vec![0; size - 42]].concat();
            let payment = Transaction::new(network.now_ms(), &[], &payload).unwrap();
            let ticket = network.submit(node, &payment);
            accepted.extend((network.verdict(ticket) == Some(Verdict::Held)).then_some(payment));
        }
        network.run_for(milliseconds(50));
    }
    accepted
}

/// A node with one peer, Alice, and a line that has just turned thin under such a load.
fn behind_a_line(line: u32, load: (usize, usize)) -> (Network, usize) {
    let mut network = Network::mesh(1, |_, config| config.discovers = false);
    let thin = network.join(dialler(), &[ALICE]);
    network.run_for(seconds(5));
    offer_sized(&mut network, thin, load, 5);
    network.limit_uplink(thin, line);
    (network, thin)
}

/// Lifting the window while Alice is full would leave it lifted.
#[test]
fn a_node_still_says_busy_once_its_peer_has_room_again() {
    let load = (50, 400);
    let (mut network, thin) = behind_a_line(125_000, load);
    for (room, duration) in [(Room::Plenty, 10), (Room::Full, 30), (Room::Plenty, 20)] {
        network.pool(ALICE).room = room;
        offer_sized(&mut network, thin, load, duration);
    }
    let accepted = offer_sized(&mut network, thin, load, 10);
    network.run_for(seconds(10));
    assert!(!accepted.is_empty() && network.holds_all(ALICE, &accepted), "{} were accepted", accepted.len());
}

#[test]
fn and_if_that_peer_was_full_before_the_load_began() {
    let (mut network, thin) = behind_a_line(30_000, (0, 400));
    for (room, count, duration) in [(Room::Full, 0, 10), (Room::Full, 50, 20), (Room::Plenty, 50, 20)] {
        network.pool(ALICE).room = room;
        offer_sized(&mut network, thin, (count, 400), duration);
    }
    assert!(offer_sized(&mut network, thin, (50, 400), 5).len() < 5000, "it refuses nothing");
}

#[test]
fn and_if_each_payment_takes_its_line_seconds() {
    let load = (1, 60_000);
    let (mut network, thin) = behind_a_line(20_000, load);
    offer_sized(&mut network, thin, load, 30);
    assert!(offer_sized(&mut network, thin, load, 5).len() < 100, "it refuses nothing");
}

/// How many of 30 s of submissions a node with six peers blames on its uplink, once something has been done to them or to it.
fn refused(harm: impl Fn(&mut Network, usize, u32)) -> usize {
    let mut network = Network::mesh(6, |_, _| {});
    let node = network.join(dialler(), &[0, 1, 2, 3, 4, 5]);
    network.run_for(seconds(5));
    let is_refused = |&step: &u32| {
        if step % 500 == 0 {
            harm(&mut network, node, step / 500);
        }
        let transaction = network.transaction();
        let ticket = network.submit(node, &transaction);
        network.run_for(milliseconds(2));
        network.verdict(ticket) == Some(Verdict::Busy(Busy::Uplink))
    };
    (0..30 * 500).filter(is_refused).count()
}

#[test]
fn slow_peers_cannot_feign_a_thin_uplink_while_one_is_prompt() {
    for prompt in 0..6 {
        let slow_down = |network: &mut Network, _, second: u32| {
            let lag = milliseconds(100) * second.min(20);
            (0..6).filter(|&peer| peer != prompt).for_each(|peer| network.starve(peer, lag));
        };
        assert_eq!(refused(slow_down), 0, "with peer {prompt}");
    }
}

#[test]
fn nor_can_peers_that_give_no_receipts() {
    let drop_receipts = |_, message| (!matches!(message, Message::Ack { .. })).then_some(message);
    assert_eq!(refused(|network, _, _| (0..5).for_each(|peer| network.intercept(peer, drop_receipts))), 0);
}

#[test]
fn a_node_that_is_slow_to_read_its_receipts_does_not_blame_its_uplink() {
    assert_eq!(refused(|network, node, second| network.starve(node, milliseconds(100) * second.min(15))), 0);
}

#[test]
fn a_node_that_is_cut_off_just_after_late_receipts_goes_on_accepting() {
    let harm = |network: &mut Network, node, second| match second {
        5 => (0..6).for_each(|peer| network.starve(peer, milliseconds(600))),
        7 => network.cut_off([node]),
        _ => {}
    };
    assert_eq!(refused(harm), 0);
}

/// Offers a node 3,500 payments a second, in batches. Returns how many it has blamed on its uplink.
fn turned_away(network: &mut Network, node: usize, duration: Duration) -> usize {
    let mut count = 0;
    for _ in 0..duration.as_millis() / 20 {
        for _ in 0..70 {
            let payment = payment(network);
            let ticket = network.submit(node, &payment);
            count += usize::from(network.verdict(ticket) == Some(Verdict::Busy(Busy::Uplink)));
        }
        network.run_for(milliseconds(20));
    }
    count
}

/// Peers that fall behind drop announcements, and give no receipts for those.
#[test]
fn large_batches_that_peers_have_dropped_do_not_hold_the_window_shut() {
    let mut network = Network::mesh(5, |_, _| {});
    turned_away(&mut network, ALICE, milliseconds(2140));
    (1..5).for_each(|peer| network.pause(peer));
    turned_away(&mut network, ALICE, milliseconds(1400));
    (1..5).for_each(|peer| network.resume_slowly(peer));
    turned_away(&mut network, ALICE, seconds(7));
    assert_eq!(turned_away(&mut network, ALICE, seconds(3)), 0);
}

/// Under a cap, probes overtake bodies. So a prompt echo does not show that those have been dropped.
#[test]
fn what_the_operators_cap_holds_back_is_not_announced_again_and_again() {
    for listens in [false, true] {
        let mut network = Network::mesh(8, |_, _| {});
        let config = Config { listens, max_upload: 100_000.try_into().ok(), ..dialler() };
        let capped = network.join(config, &Vec::from_iter(0..8));
        network.run_for(seconds(5));
        let mut accepted = 0;
        for _ in 0..35 * 20 {
            for _ in 0..40 {
                let payment = payment(&mut network);
                let ticket = network.submit(capped, &payment);
                accepted += usize::from(network.verdict(ticket) == Some(Verdict::Held));
            }
            network.run_for(milliseconds(50));
        }
        assert!(accepted * 400 > 35 * 100_000 * 88 / 100, "only {accepted} were accepted");
    }
}

/// A node that has been busy for its uplink, and its only peer.
fn thin_pair() -> (Network, usize) {
    let mut network = Network::mesh(1, |_, _| {});
    let thin = network.join(dialler(), &[ALICE]);
    network.run_for(seconds(5));
    network.limit_uplink(thin, 100_000);
    assert!(turned_away(&mut network, thin, seconds(4)) > 0);
    (network, thin)
}

#[test]
fn a_node_whose_uplink_was_thin_accepts_as_soon_as_it_has_no_peer() {
    let (mut network, thin) = thin_pair();
    network.cut_off([thin]);
    network.tell(thin, Input::Closed(network.status(thin).peers[0].link));
    assert_eq!(turned_away(&mut network, thin, seconds(3)), 0);
}

/// What the node has accepted, before and during the cut, must arrive too.
#[test]
fn and_within_seven_seconds_of_a_silent_cut() {
    let (mut network, thin) = thin_pair();
    network.cut_off([thin]);
    turned_away(&mut network, thin, seconds(7));
    assert_eq!(turned_away(&mut network, thin, seconds(5)), 0);
    network.limit_uplink(thin, 100_000_000);
    network.heal();
    network.run_for(seconds(30));
    assert_eq!(network.pool(ALICE).admitted().len(), network.pool(thin).admitted().len());
}

/// A known issue: `journal/bugs/open/T24-busy-though-no-honest-peer-hears.md`.
#[test]
#[should_panic(expected = "busy though cut off")]
fn and_sooner() {
    let (mut network, thin) = thin_pair();
    network.cut_off([thin]);
    turned_away(&mut network, thin, seconds(2));
    assert_eq!(turned_away(&mut network, thin, seconds(2)), 0, "busy though cut off");
}

/// How many submissions a listener blames on its uplink once so many strangers give it no receipts.
fn turned_away_for_strangers(mut network: Network, count: usize) -> usize {
    let strangers: Vec<_> = (0..count).map(|_| network.join(dialler(), &[ALICE])).collect();
    network.run_for(seconds(5));
    turned_away(&mut network, ALICE, seconds(1));
    for stranger in strangers {
        network.intercept(stranger, |_, message| match message {
            Message::Ack { credit, .. } => Some(Message::Ack { credit, receipts: Vec::new() }),
            other => Some(other),
        });
    }
    turned_away(&mut network, ALICE, seconds(5))
}

#[test]
fn strangers_cannot_feign_a_thin_uplink_at_a_listener_with_one_honest_peer() {
    for seeds in [[&[BOB][..], &[]], [&[], &[ALICE]]] {
        assert_eq!(turned_away_for_strangers(Network::new(&seeds, |_, _| {}), 15), 0, "with {seeds:?}");
    }
}

#[test]
fn nor_at_one_with_none() {
    assert_eq!(turned_away_for_strangers(Network::mesh(1, |_, _| {}), 4), 0, "strangers have shut it");
}

/// Alice is the only way between her peers, so all that she accepts has to leave twice. She is offered twice her line for a
/// minute. Returns the network, what she has accepted, and how long the oldest has been waiting that a peer lacks by then.
fn thin_between_two_peers() -> (Network, Vec<Transaction>, u64) {
    let mut network = Network::new(&[&[BOB], &[], &[ALICE]], |_, _| {});
    network.limit_uplink(ALICE, 25_000);
    let accepted = network.offer(ALICE, 500, seconds(60));
    let oldest = accepted.iter().find(|it| !network.holds(BOB, it) || !network.holds(CAROL, it));
    let waited_ms = oldest.map_or(0, |it| network.now_ms() - it.id().created_ms);
    (network, accepted, waited_ms)
}

#[test]
fn peers_that_only_a_thin_uplink_joins_get_everything_once_its_clients_stop() {
    let (mut network, accepted, _) = thin_between_two_peers();
    network.run_for(seconds(120));
    network.assert_everywhere(&accepted);
}

#[test]
fn and_in_ten_seconds_while_they_go_on() {
    let (.., waited_ms) = thin_between_two_peers();
    assert!(waited_ms < 10_000, "one has been waiting for {waited_ms} ms");
}

/// Four listeners are all linked. One has a cap, and is offered three times that, each a child of some of the last accepted.
/// Returns the longest that one of the last 15 s waits, and how many were accepted.
fn children_under_a_cap(begins_ms: u64) -> (u64, usize) {
    let mut network = Network::mesh(4, |node, config| config.max_upload = [200_000, 0, 0, 0][node].try_into().ok());
    network.run_for(milliseconds(5000 + begins_ms));
    let (mut accepted, mut arrived, mut slowest) = (Vec::<Transaction>::new(), 0, 0);
    for step in 0..45 * 20 {
        let recent = Vec::from_iter(accepted.iter().rev().take(200).map(|it| *it.id()));
        for number in 0..80_usize {
            let parents = Vec::from_iter(recent.get((number * 37 + step) % 200).copied());
            let payment = Transaction::new(network.now_ms(), &parents, &number.to_le_bytes().repeat(44)).unwrap();
            let ticket = network.submit(ALICE, &payment);
            accepted.extend((network.verdict(ticket) == Some(Verdict::Held)).then_some(payment));
        }
        network.run_for(milliseconds(50));
        arrived += accepted[arrived..].iter().take_while(|it| (1..4).all(|node| network.holds(node, it))).count();
        let waited = accepted.get(arrived).map_or(0, |oldest| network.now_ms() - oldest.id().created_ms);
        slowest = if step < 30 * 20 { 0 } else { slowest.max(waited) };
    }
    (slowest, accepted.len())
}

#[test]
fn what_a_capped_node_accepts_arrives_though_it_has_parents() {
    let runs = [0, 130, 1210].map(children_under_a_cap);
    assert!(runs.iter().all(|&(slowest, accepted)| slowest <= 10_000 && accepted > 45 * 250), "{runs:?}");
}

/// It has accepted 10 MB of children during a cut. After the heal its clients offer 60% of its cap, and one burst.
#[test]
fn a_capped_node_sends_no_history_ahead_of_what_it_has_just_accepted() {
    let mut network = Network::mesh(3, |_, _| {});
    let capped = network.join(Config { max_upload: 200_000.try_into().ok(), ..dialler() }, &[0, 1, 2]);
    network.run_for(seconds(5));
    let (root, mut made) = (network.load(&[capped], 1, seconds(1)), 0_u64);
    let mut child = |network: &mut Network, size: usize| {
        made += 1;
        Transaction::new(network.now_ms(), &[*root[0].id()], &made.to_le_bytes().repeat(size / 8)).unwrap()
    };
    network.cut_off([capped]);
    network.run_for(seconds(7));
    network.load_with(&[capped], 10, seconds(20), |network| child(network, 50_000));
    network.run_for(seconds(12));
    network.heal();
    network.run_for(seconds(6));
    let mut waiting = Vec::new();
    for tenth in 0..400 {
        for _ in 0..if (10..15).contains(&tenth) { 430 } else { 30 } {
            let payment = child(&mut network, 352);
            let ticket = network.submit(capped, &payment);
            waiting.extend((network.verdict(ticket) == Some(Verdict::Held)).then_some(payment));
        }
        network.run_for(milliseconds(100));
        waiting.retain(|payment| !network.holds(ALICE, payment));
        assert!(waiting.first().is_none_or(|it| network.now_ms() - it.id().created_ms <= 10_000), "at {tenth}");
    }
}

/// Her cap needs 32 s for it, which is longer than her peer remembers what it has been announced.
#[test]
fn a_batch_that_takes_long_to_leave_is_not_announced_again_for_ever() {
    for (joins_after, ahead_ms) in [(2, 0), (6, 0), (2, 100_000), (6, 100_000)] {
        let mut network = Network::new(&[&[]], |_, config| config.max_upload = 100_000.try_into().ok());
        let stamp = network.now_ms() + ahead_ms;
        let accepted = Vec::from_iter((0..200).map(|at| Transaction::new(stamp + 10 * at, &[], &[0; 16_000]).unwrap()));
        accepted.iter().for_each(|payment| network.accept(ALICE, payment));
        network.run_for(seconds(joins_after));
        let bob = network.join(dialler(), &[ALICE]);
        network.run_for(seconds(62));
        assert!(network.holds_all(bob, &accepted), "after {joins_after} s, and {ahead_ms} ms ahead");
    }
}
