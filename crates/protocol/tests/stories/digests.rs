//! A digest is given only once the node holds all that its peers did when it was asked for, and all that has been named to it.

use tidewire_protocol::wire::Check;
use tidewire_protocol::{MemoryPool, Message, SliceRange, Traffic};
use tidewire_transaction::{Lifetime, Slice, Transaction};

use crate::interceptors::{asks_for_backlog, behave, never_announce, withhold_bodies};
use crate::network::{Answer, Form, Network, Question};
use crate::unproven::run_without_404;
use crate::*;

const ALL: Question = Question::Digest(0..u64::MAX);
const DAVE: usize = 4;

fn digest_of(payment: &Transaction) -> Question {
    Question::Digest(payment.id().created_ms..payment.id().created_ms + 1)
}

fn withhold(to: usize, message: Message) -> Option<Message> {
    withhold_bodies(to, never_announce(to, message)?)
}

fn with_wrong_clock(network: &mut Network) -> Transaction {
    let random = network.transaction().id().hash;
    network.stamped(
        network.now_ms() - 60_000 + u64::from(u16::from_le_bytes([random[0], random[1]])) * 120_000 / 65_536,
        &[],
    )
}

#[test]
fn what_any_peer_has_just_accepted_is_not_left_out() {
    for (holder, age_ms) in [(ALICE, 0), (ALICE, 60_000), (MALLORY, 0), (MALLORY, 60_000)] {
        let mut network = Network::new(&[&[], &[], &[ALICE, BOB], &[CAROL]], |_, _| {});
        network.load(&[BOB], 500, seconds(5));
        network.intercept(holder, never_announce);
        let hers = network.stamped(network.now_ms() - age_ms, &[]);
        network.accept(holder, &hers);
        let answer = network.await_answer(CAROL, ALL);
        assert!(answer == Answer::NotReady || network.holds(CAROL, &hers), "{holder} holds one of {age_ms} ms");
        network.run_for(seconds(3));
        assert_eq!(network.await_answer(CAROL, ALL), Answer::Denied);
        assert!(network.holds(CAROL, &hers));
    }
}

/// Each of eight nodes is asked for a whole digest every second. Returns the bytes that this adds for each payment and node.
fn cost_under_load(make: fn(&mut Network) -> Transaction) -> u64 {
    let overhead = |is_asked: bool| {
        let (mut network, nodes) = (Network::mesh(8, |_, _| {}), Vec::from_iter(0..8));
        network.load_with(&nodes, 500, seconds(20), make);
        let (before, mut tickets) = (network.overhead(), Vec::new());
        for _ in 0..10 {
            tickets.extend(nodes.iter().filter(|_| is_asked).map(|&node| network.ask(node, ALL)));
            network.load_with(&nodes, 500, seconds(1), make);
        }
        network.load_with(&nodes, 500, seconds(8), make);
        assert!(tickets.into_iter().all(|ticket| network.answer(ticket) == Some(Answer::Denied)), "one is refused");
        network.overhead() - before
    };
    overhead(true).saturating_sub(overhead(false)) / (8 * 5000)
}

#[test]
fn digests_that_reach_the_present_are_given_under_load_for_few_bytes_whatever_the_clients_clocks() {
    for make in [Network::transaction, with_wrong_clock] {
        let cost = cost_under_load(make);
        assert!(cost <= 24, "{cost} B");
    }
}

#[test]
fn all_who_wait_share_one_comparison() {
    let mut network = Network::mesh(3, |_, _| {});
    network.load(&[BOB], 100, seconds(5));
    network.run_for(seconds(5));
    let asked = network.overhear(ALICE, |_, it| matches!(it, Message::Check(it) if matches!(**it, Check::Describe(_))));
    let tickets = Vec::from_iter((0..1000).map(|at| network.ask(ALICE, Question::Digest(at..u64::MAX))));
    network.await_answers();
    assert!(tickets.into_iter().all(|ticket| network.answer(ticket) == Some(Answer::Denied)));
    assert!(asked.take().len() <= 2 * network.status(ALICE).peers.len());
}

/// Mallory is wiped, and a whole digest is asked for every second.
fn digests_beside_a_wiped_peer(frozen: Option<usize>) -> Vec<Answer> {
    let mut network = Network::mesh(5, |_, _| {});
    network.load(&[ALICE, BOB], 1000, seconds(20));
    frozen.into_iter().for_each(|node| network.pause(node));
    *network.pool(MALLORY) = MemoryPool::default();
    network.restart(MALLORY);
    let mut tickets = Vec::new();
    for _ in 0..15 {
        tickets.push(network.ask(ALICE, ALL));
        network.load(&[ALICE, BOB], 1000, seconds(1));
    }
    network.await_answers();
    tickets.into_iter().filter_map(|ticket| network.answer(ticket)).collect()
}

#[test]
fn a_frozen_peer_stops_digests_until_its_links_end_and_no_longer() {
    let answers = digests_beside_a_wiped_peer(Some(DAVE));
    assert!(answers[..9] == [Answer::NotReady; 9] && answers[11..] == [Answer::Denied; 4], "{answers:?}");
}

/// A known issue: `journal/bugs/open/T600-gap-though-nothing-is-lost.md`.
#[test]
#[should_panic(expected = "left: [NotReady, Denied, Denied, Denied")]
fn a_peer_that_has_been_wiped_causes_no_refusal() {
    assert_eq!(digests_beside_a_wiped_peer(None), [Answer::Denied; 15]);
}

#[test]
fn nor_does_one_that_has_been_frozen() {
    let mut network = Network::mesh(4, |_, _| {});
    network.load(&[BOB], 100, seconds(5));
    network.pause(CAROL);
    network.ask(ALICE, ALL);
    network.load(&[BOB], 100, seconds(6));
    network.resume(CAROL);
    network.load(&[BOB], 100, seconds(8));
    assert_eq!(network.await_answer(ALICE, ALL), Answer::Denied);
}

/// A known issue: `journal/bugs/open/T228-late-peer-stops-denials.md`.
#[test]
#[should_panic(expected = "it still refuses")]
fn an_outbound_peer_that_will_not_say_stops_digests_for_half_a_minute() {
    let mut network = Network::new(&[&[], &[], &[ALICE, BOB]], |_, _| {});
    network.intercept(ALICE, |_, it| (!matches!(it, Message::Check(_))).then_some(it));
    let began_ms = network.now_ms();
    while network.await_answer(CAROL, ALL) == Answer::NotReady {
        assert!(network.now_ms() - began_ms < 40_000, "it still refuses");
    }
    assert!(network.now_ms() - began_ms >= 30_000);
}

/// Carol and Dave dial Bob, and Dave dials Carol too. Alice has shown Carol a payment, on a link that the `dialler` made, and
/// is back with an empty folder. No client has asked for anything.
fn named_by_one_that_has_lost_it(dialler: usize) -> (Network, [Transaction; 1]) {
    let lifetime = Lifetime { ttl_ms: 120_000, max_clock_error_ms: 2000 };
    let mut network = Network::new(&[&[], &[3], &[BOB], &[], &[BOB, CAROL]], |_, config| config.lifetime = lifetime);
    let hers = [network.transaction()];
    network.accept(ALICE, &hers[0]);
    network.run_for(seconds(20));
    network.intercept(ALICE, withhold);
    network.introduce(dialler, ALICE + CAROL - dialler);
    network.run_for(seconds(8));
    *network.pool(ALICE) = MemoryPool::default();
    network.restart(ALICE);
    network.intercept(ALICE, behave);
    network.introduce(dialler, ALICE + CAROL - dialler);
    network.run_for(seconds(15));
    (network, hers)
}

#[test]
fn a_name_outlasts_its_peer_and_a_restart_until_it_expires_and_stops_nothing_else() {
    let (mut network, hers) = named_by_one_that_has_lost_it(CAROL);
    let lines = network.pool(CAROL).saved.names.iter().map(|it| it.to_string().parse().unwrap()).collect();
    network.pool(CAROL).saved.names = lines;
    network.restart_with_new_key(CAROL);
    run_without_404(&mut network, CAROL, &hers, 40);
    network.excuse_the_status();
    run_without_404(&mut network, DAVE, &hers, 5);
    let (stamp, later) = (hers[0].id().created_ms, hers[0].id().slice().next().start_ms());
    let unknown = *network.stamped(stamp, &[]).id();
    for node in [CAROL, DAVE] {
        assert_eq!(network.await_answer(node, Question::Id(unknown)), Answer::Denied);
        assert_eq!(network.await_answer(node, Question::Digest(later..u64::MAX)), Answer::Denied);
    }
    assert_eq!([CAROL, DAVE].map(|node| network.status(node).missing), [1, 0], "only the first hand keeps it");
    network.run_for(milliseconds(stamp + 126_000 - network.now_ms()));
    assert_eq!(network.await_answer(CAROL, ALL), Answer::Denied);
    assert!(network.pool(CAROL).saved.names.is_empty());
}

#[test]
fn or_until_it_arrives() {
    let (mut network, hers) = named_by_one_that_has_lost_it(CAROL);
    assert_eq!(network.await_answer(CAROL, ALL), Answer::NotReady);
    network.salvage(ALICE, &hers[0]);
    network.run_for(seconds(20));
    assert_eq!(network.await_answer(CAROL, ALL), Answer::Denied);
    assert!(network.holds(CAROL, &hers[0]) && network.pool(CAROL).saved.names.is_empty());
}

/// W1303. Carol awaits twelve payments in each of so many slices, and Dave has only her word for that.
#[test]
fn the_names_of_one_range_hide_none_of_another() {
    for (slices, each) in [(2, 12), (1100, 1)] {
        let mut network = Network::new(&[&[], &[3], &[BOB], &[], &[BOB, CAROL]], |_, _| {});
        network.excuse_the_status();
        let first_ms = network.now_ms() - 100_000;
        let hers = Vec::from_iter((0..slices * each).map(|at| network.stamped(first_ms + at / each * Slice::MS, &[])));
        hers.iter().for_each(|it| network.accept(ALICE, it));
        network.run_for(seconds(20));
        network.intercept(ALICE, withhold);
        network.introduce(CAROL, ALICE);
        network.run_for(seconds(12 + slices / 20));
        *network.pool(ALICE) = MemoryPool::default();
        network.restart(ALICE);
        network.intercept(ALICE, behave);
        network.run_for(seconds(15));
        assert!(network.status(CAROL).missing >= hers.len().min(1050) && network.gaps(CAROL).is_empty());
        // The first has a round to itself, and the others share the next.
        let names = network.pool(CAROL).saved.names.iter().map(|it| it.to_string()).collect::<String>();
        let named = hers.iter().filter(|it| names.contains(&it.id().to_string()));
        let tickets = Vec::from_iter(named.map(|it| network.ask(DAVE, digest_of(it))));
        network.await_answers();
        assert!(tickets.into_iter().all(|it| network.answer(it) == Some(Answer::NotReady)), "{slices} slices");
    }
}

/// T182.
#[test]
fn one_whose_peer_has_caught_up_without_it_stops_no_digest_for_long_though_it_is_never_denied() {
    let (mut network, hers) = named_by_one_that_has_lost_it(CAROL);
    network.run_for(seconds(25));
    for node in [CAROL, DAVE] {
        assert_eq!(network.await_answer(node, ALL), Answer::Denied, "what nobody holds still stops it");
    }
    assert_eq!(network.await_answer(CAROL, Question::Id(*hers[0].id())), Answer::NotReady);
}

#[test]
fn but_it_does_if_that_peer_is_back_with_it_and_leaves_again() {
    let (mut network, hers) = named_by_one_that_has_lost_it(CAROL);
    network.intercept(ALICE, withhold);
    network.salvage(ALICE, &hers[0]);
    run_without_404(&mut network, CAROL, &hers, 25);
    network.restart(ALICE);
    network.cut_off([ALICE]);
    run_without_404(&mut network, CAROL, &hers, 45);
}

#[test]
fn what_a_stranger_has_named_stops_no_other_nodes_digests() {
    let (mut network, hers) = named_by_one_that_has_lost_it(ALICE);
    assert_eq!(network.await_answer(CAROL, digest_of(&hers[0])), Answer::NotReady);
    assert_eq!(network.await_answer(DAVE, ALL), Answer::Denied);
}

/// T115.
#[test]
fn nor_does_it_stop_that_nodes_own_for_long_though_it_is_never_denied() {
    let (mut network, hers) = named_by_one_that_has_lost_it(ALICE);
    for _ in 0..2 {
        network.run_for(seconds(20));
        assert_eq!(network.await_answer(CAROL, ALL), Answer::Denied, "a stranger's word still stops it");
        assert_eq!(network.await_answer(CAROL, Question::Id(*hers[0].id())), Answer::NotReady);
        let lines = network.pool(CAROL).saved.names.iter().map(|it| it.to_string().parse().unwrap()).collect();
        network.pool(CAROL).saved.names = lines;
        network.restart(CAROL);
    }
}

#[test]
fn strangers_cannot_take_the_room_for_an_outbound_peers_names_nor_much_of_the_line() {
    let strangers = 3..15;
    let mut network = Network::new(&vec![&[][..]; strangers.end], |_, _| {});
    network.introduce(CAROL, BOB);
    for stranger in strangers.clone() {
        network.load(&[stranger], 1000, seconds(1));
    }
    let hers = network.load(&[ALICE], 100, seconds(1));
    network.run_for(seconds(20));
    for stranger in strangers {
        network.intercept(stranger, withhold);
        network.introduce(stranger, CAROL);
    }
    network.run_for(seconds(60));
    assert_eq!(network.status(CAROL).missing, 4096);
    assert!(network.received(CAROL, Traffic::Fingerprints) < 60 * 20_000);
    network.intercept(ALICE, withhold);
    network.introduce(CAROL, ALICE);
    network.run_for(seconds(8));
    assert_eq!(network.status(CAROL).missing, 4096 + hers.len());
}

/// W199: Alice's caveat has lasted, and she has not caught up herself, so her return ends her debt.
#[test]
fn a_holder_that_is_back_and_cannot_read_it_leaves_it_undenied_though_others_have_met_its_count() {
    for form in [Form::NotFound, Form::Digest] {
        let mut network = Network::new(&[&[], &[3], &[BOB], &[]], |_, _| {});
        network.judge_only(form);
        let (hers, stamp) = ([network.transaction()], network.now_ms());
        network.accept(ALICE, &hers[0]);
        network.run_for(seconds(10));
        network.intercept(ALICE, withhold);
        network.introduce(CAROL, ALICE);
        network.run_for(seconds(5));
        network.restart(ALICE);
        network.cut_off([ALICE]);
        let other = network.stamped(stamp, &[]);
        network.accept(BOB, &other);
        network.run_for(seconds(5));
        network.pool(ALICE).remove(hers[0].id());
        network.pool(ALICE).in_doubt = Some(SliceRange { start: Slice(0), end: hers[0].id().slice().next() });
        network.restart(ALICE);
        network.intercept(ALICE, behave);
        network.heal();
        run_without_404(&mut network, CAROL, &hers, 90);
        assert!(network.peers(CAROL, |_| true).contains(&ALICE));
    }
}

/// The flood does not pass a node that only dials, so each listener always lacks the last seconds of the others' payments.
#[test]
fn listeners_that_only_a_dialler_joins_give_digests_that_reach_the_present() {
    let mut network =
        Network::new(&[&[], &[], &[], &[], &[], &[0, 1, 2, 3, 4]], |node, config| config.listens = node < 5);
    network.load(&[0, 3, 4, 5], 40, seconds(10));
    let mut tickets = Vec::new();
    for turn in 0..60 {
        tickets.push(network.ask(turn % 6, ALL));
        network.load(&[0, 3, 4, 5], 40, seconds(1));
    }
    network.load(&[0, 3, 4, 5], 40, seconds(8));
    let refused = tickets.into_iter().filter(|&ticket| network.answer(ticket) != Some(Answer::Denied)).count();
    assert_eq!(refused, 0, "of 60");
}

/// W155. Alice's count is never more than a few from Dave's, and she has named nothing when she dies, or hangs and he crashes.
#[test]
fn one_payment_that_hides_in_a_slice_that_keeps_gaining_is_not_denied() {
    for does_he_crash in [false, true] {
        let mut network = Network::new(&[&[BOB], &[CAROL], &[BOB], &[BOB], &[ALICE, BOB, CAROL]], |_, _| {});
        network.excuse_the_status();
        let stamp = network.now_ms();
        let fill = |network: &mut Network, time| network.load_with(&[BOB], 20, time, |it| it.stamped(stamp, &[]));
        fill(&mut network, seconds(3));
        let hers = [network.stamped(stamp, &[])];
        network.intercept(ALICE, |to, it| withhold(to, it).filter(|it| !matches!(it, Message::Check(_))));
        network.accept(ALICE, &hers[0]);
        fill(&mut network, seconds(2));
        if does_he_crash {
            network.pause(ALICE);
            fill(&mut network, seconds(4));
            network.restart(DAVE);
        }
        network.restart(ALICE);
        network.cut_off([ALICE]);
        fill(&mut network, seconds(2));
        run_without_404(&mut network, DAVE, &hers, 90);
    }
}

/// W155. Alice has given one answer, of wide ranges in which she has fewer.
#[test]
fn nor_is_one_whose_holder_has_only_seemed_to_be_behind() {
    let mut network = Network::new(&[&[], &[CAROL], &[BOB], &[BOB], &[BOB, CAROL]], |_, _| {});
    let hers = network.load(&[ALICE], 1, seconds(1));
    for _ in 0..20 {
        let his = network.stamped(hers[0].id().created_ms, &[]);
        network.accept(BOB, &his);
    }
    network.run_for(seconds(20));
    network.intercept(ALICE, |to, it| {
        withhold(to, it).filter(|it| {
            !matches!(it, Message::Check(_) | Message::Parts(_) | Message::Offer(_)) && !asks_for_backlog(it)
        })
    });
    network.introduce(DAVE, ALICE);
    network.run_for(milliseconds(500));
    network.restart(ALICE);
    network.cut_off([ALICE]);
    network.run_for(seconds(40));
    run_without_404(&mut network, DAVE, &hers, 10);
}
