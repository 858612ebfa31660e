//! Before a 404, a node asks its peers about that very ID.

use std::time::Duration;
use tidewire_protocol::wire::{Features, HalfId, Inquiry, Proof, Reason, Remark, Terms, Topic, Word};
use tidewire_protocol::{Config, Event, MemoryPool, Message, Room, Traffic};
use tidewire_transaction::Transaction;

use crate::network::{Answer, Network, ONE_WAY, Question};
use crate::{ALICE, BOB, CAROL, MALLORY, milliseconds, seconds};

/// Bob dials Alice and Mallory, and Carol dials Bob.
pub fn around_bob(configure: impl Fn(usize, &mut Config)) -> Network {
    Network::new(&[&[], &[ALICE, MALLORY], &[BOB], &[]], configure)
}

/// Node 0 dials all the others.
fn star(peers: usize) -> Network {
    let all = Vec::from_iter(1..=peers);
    Network::new(&Vec::from_iter((0..=peers).map(|node| if node == 0 { &all[..] } else { &[] })), |_, _| {})
}

pub fn get(network: &mut Network, node: usize, payment: &Transaction) -> (Answer, Duration) {
    let began_ms = network.now_ms();
    let answer = network.await_answer(node, Question::Id(*payment.id()));
    (answer, milliseconds(network.now_ms() - began_ms))
}

/// Asks for something that nobody has.
pub fn miss(network: &mut Network, node: usize) -> (Answer, Duration) {
    let unknown = network.transaction();
    get(network, node, &unknown)
}

/// Has a node accept a chain of old payments that only a question can bring to light within seconds.
pub fn hide(network: &mut Network, node: usize, length: usize) -> Transaction {
    let is_telling = |it: &Message| match it {
        Message::Bodies { reason, .. } => !matches!(reason, Reason::Fetched { .. }),
        _ => matches!(it, Message::Announce(_) | Message::Offer(_)),
    };
    network.intercept(node, move |_, it| (!is_telling(&it)).then_some(it));
    let (stamp, mut last) = (network.now_ms() - 60_000, None);
    for _ in 0..length {
        let child = network.stamped(stamp, &Vec::from_iter(&last));
        network.accept(node, &child);
        last = Some(child);
    }
    last.unwrap()
}

/// Has a node give another reply than its own, or none.
pub fn tamper(network: &mut Network, node: usize, change: impl Fn(u64) -> Option<Inquiry> + 'static) {
    network.intercept(node, move |_, message| match message {
        Message::Inquiry(inquiry) => match *inquiry {
            Inquiry::Reply { wave, .. } => change(wave).map(|it| Message::Inquiry(Box::new(it))),
            _ => Some(Message::Inquiry(inquiry)),
        },
        other => Some(other),
    });
}

pub fn question(wave: u64, payments: &[Transaction]) -> Message {
    let mut ids = Vec::from_iter(payments.iter().map(|it| HalfId::of(it.id())));
    ids.sort_unstable();
    let terms = Terms { fuel: 1 << 40, within_ms: 1 << 40, is_sole_source: true };
    Message::Inquiry(Box::new(Inquiry::Ask { wave, terms, topic: Topic::Ids(ids) }))
}

#[test]
fn what_any_peer_has_just_accepted_is_served() {
    let mut network = around_bob(|_, _| {});
    for holder in [ALICE, CAROL].into_iter().cycle().take(20) {
        let payment = network.transaction();
        network.accept(holder, &payment);
        assert_eq!(get(&mut network, BOB, &payment).0, Answer::Found);
        assert_eq!(miss(&mut network, BOB).0, Answer::Denied);
    }
    network.assert_no_duplicates_but_collisions();
}

#[test]
fn a_denial_takes_one_round_trip_and_nothing_is_sent_while_nobody_asks() {
    let mut network = star(32);
    network.load(&[1, 2, 3], 100, seconds(5));
    assert_eq!((0..=32).map(|node| network.received(node, Traffic::Questions)).sum::<u64>(), 0);
    for _ in 0..10 {
        let (answer, took) = miss(&mut network, 0);
        assert!(answer == Answer::Denied && took <= 2 * ONE_WAY + milliseconds(20), "{answer:?} after {took:?}");
    }
}

#[test]
fn what_a_peer_holds_is_fetched_with_its_ancestors() {
    let mut network = around_bob(|_, _| {});
    let last = hide(&mut network, CAROL, 5);
    assert_eq!(get(&mut network, BOB, &last).0, Answer::Found);
}

#[test]
fn a_chain_that_is_too_long_for_that_is_not_fetched_again_and_again() {
    let mut network = around_bob(|_, _| {});
    let last = hide(&mut network, CAROL, 100);
    for _ in 0..30 {
        assert_eq!(get(&mut network, BOB, &last).0, Answer::NotReady);
    }
    assert!(network.fetched(BOB) < 35_000, "it has wasted {} B", network.fetched(BOB));
}

#[test]
fn what_a_peer_has_said_that_it_holds_is_not_denied_once_that_has_gone() {
    let mut network = around_bob(|_, _| {});
    let hers = hide(&mut network, CAROL, 1);
    let first = network.ask(BOB, Question::Id(*hers.id()));
    network.run_for(ONE_WAY + milliseconds(10));
    *network.pool(CAROL) = MemoryPool::default();
    network.restart_without_seeds(CAROL);
    for pause in [milliseconds(100), seconds(60)] {
        network.run_for(pause);
        assert_eq!(get(&mut network, BOB, &hers).0, Answer::NotReady);
        assert_eq!(miss(&mut network, BOB).0, Answer::Denied);
    }
    assert_eq!(network.answer(first), Some(Answer::NotReady));
}

#[test]
fn a_frozen_peer_among_many_stops_denials_until_its_link_ends_and_no_longer() {
    let mut network = star(32);
    network.pause(7);
    let began_ms = network.now_ms();
    while network.now_ms() - began_ms < 7000 {
        assert_eq!(miss(&mut network, 0).0, Answer::NotReady);
    }
    network.run_for(milliseconds(10_500 - (network.now_ms() - began_ms)));
    for _ in 0..20 {
        let (answer, took) = miss(&mut network, 0);
        assert!(answer == Answer::Denied && took <= 3 * ONE_WAY, "{answer:?} after {took:?}");
    }
}

#[test]
fn nothing_is_denied_while_most_outbound_peers_are_silent() {
    let mut network = star(3);
    [1, 2].into_iter().for_each(|node| network.pause(node));
    assert_eq!(miss(&mut network, 0).0, Answer::NotReady);
}

#[test]
fn a_slow_peer_is_waited_for_even_if_it_has_dialled_in() {
    let mut network = around_bob(|_, _| {});
    network.load(&[CAROL], 5, seconds(1));
    network.starve(CAROL, milliseconds(1500));
    let hers = hide(&mut network, CAROL, 1);
    assert_ne!(get(&mut network, BOB, &hers).0, Answer::Denied);
}

#[test]
fn a_full_peer_forwards_the_question_however_many_more_are_in_the_way() {
    let previous = Vec::from_iter(0..12);
    let mut seeds = Vec::from_iter((0..12usize).map(|node| &previous[node.saturating_sub(1)..node]));
    // The last dials a node that knows nothing of all that, and is sure.
    seeds.extend([&[][..], &[11, 12]]);
    let mut network = Network::new(&seeds, |_, config| config.features = Features::ALL.without(Features::CIRCUITS));
    (1..12).for_each(|node| network.pool(node).room = Room::Full);
    network.run_for(seconds(10));
    let hers = network.load(&[0], 1, seconds(1));
    assert_eq!(get(&mut network, 13, &hers[0]).0, Answer::NotReady);
    assert_eq!(miss(&mut network, 13).0, Answer::Denied);
}

/// Only a full node that carries nothing links Alice with the last node, which also dials one that is sure.
fn beyond_a_full_peer() -> (Network, Vec<Transaction>) {
    let mut network = Network::new(&[&[], &[ALICE], &[], &[BOB, CAROL]], crate::circuits::without_circuits);
    network.pool(BOB).room = Room::Full;
    network.run_for(seconds(10));
    let hers = network.load(&[ALICE], 1, seconds(1));
    network.run_for(seconds(10));
    (network, hers)
}

/// W35.
#[test]
fn what_lies_beyond_a_full_peer_is_not_left_out_of_a_digest() {
    let (mut network, _) = beyond_a_full_peer();
    assert_ne!(network.await_answer(3, Question::Digest(0..u64::MAX)), Answer::Denied, "it is left out");
}

#[test]
fn what_lies_beyond_a_full_peer_is_not_denied() {
    let (mut network, hers) = beyond_a_full_peer();
    assert_ne!(get(&mut network, 3, &hers[0]).0, Answer::Denied, "it is denied");
}

/// W35. With over 33 peers, such a node names no sources.
#[test]
fn what_lies_beyond_a_full_peer_that_names_no_sources_is_not_denied() {
    let (mut network, hers) = beyond_a_full_peer();
    network.intercept(BOB, |_, it| (!matches!(it, Message::Sources(_))).then_some(it));
    network.forge(BOB, 3, Message::Sources(None));
    network.excuse_the_status();
    crate::unproven::run_without_404(&mut network, 3, &hers, 90);
    network.await_answers();
    network.pool(BOB).room = Room::Plenty;
    network.run_for(seconds(15));
    assert!(network.holds_all(3, &hers) && network.gives_404(3));
}

/// Bob is full, and carries no circuits. He has dialled Alice and the last node, which has a sure outbound peer.
fn dialled_by_a_full_node_without_circuits() -> Network {
    let his = Features::ALL.without(Features::CIRCUITS);
    let mut network = Network::new(&[&[], &[ALICE, 3], &[], &[CAROL]], |node, config| {
        config.features = if node == BOB { his } else { Features::ALL };
    });
    network.pool(BOB).room = Room::Full;
    network.run_for(seconds(10));
    network
}

/// W35.
#[test]
fn what_lies_beyond_a_full_dialler_is_not_denied() {
    let mut network = dialled_by_a_full_node_without_circuits();
    let hers = network.load(&[ALICE], 1, seconds(1));
    network.run_for(seconds(10));
    assert_ne!(get(&mut network, 3, &hers[0]).0, Answer::Denied, "it is denied");
    assert_eq!(network.await_answer(3, Question::Digest(0..u64::MAX)), Answer::NotReady);
    network.pool(BOB).room = Room::Plenty;
    network.run_for(seconds(15));
    assert!(network.holds_all(3, &hers) && network.gives_404(3));
}

#[test]
fn a_holder_without_circuits_beyond_full_nodes_is_not_denied_and_delivers_once_it_has_them() {
    let mut network = Network::new(&[&[], &[0], &[1], &[], &[2, 3]], |_, _| {});
    network.restart_with(ALICE, |it| it.features = Features::ALL.without(Features::CIRCUITS));
    network.run_for(seconds(20));
    [1, 2].into_iter().for_each(|node| network.pool(node).room = Room::Full);
    network.run_for(seconds(10));
    let hers = network.load(&[ALICE], 1, seconds(1));
    network.run_for(seconds(10));
    assert_eq!(get(&mut network, 4, &hers[0]).0, Answer::NotReady);
    network.restart_with(ALICE, |it| it.features = Features::ALL);
    network.run_for(seconds(40));
    assert!(network.holds_all(4, &hers));
    assert_eq!(miss(&mut network, 4).0, Answer::Denied);
}

/// Beyond a full node that carries nothing, each node dials the two before it.
fn get_at_the_end_of_a_ladder(count: usize) -> Answer {
    let all = Vec::from_iter(0..count);
    let seeds = (0..count).map(|node| &all[if node > 2 { node - 2 } else { node.saturating_sub(1) }..node]);
    let mut network =
        Network::new(&Vec::from_iter(seeds), |_, it| it.features = Features::ALL.without(Features::CIRCUITS));
    network.pool(BOB).room = Room::Full;
    network.run_for(seconds(20));
    let hers = network.load(&[ALICE], 1, seconds(1));
    network.run_for(seconds(10));
    get(&mut network, count - 1, &hers[0]).0
}

#[test]
fn it_is_not_denied_at_the_end_of_a_ladder() {
    assert_eq!(get_at_the_end_of_a_ladder(16), Answer::NotReady);
}

/// W185.
#[test]
fn nor_should_it_be_if_that_is_over_sixteen_links_long() {
    assert_ne!(get_at_the_end_of_a_ladder(40), Answer::Denied, "it is denied");
}

#[test]
fn a_batch_of_a_thousand_is_one_question_to_each_peer() {
    let mut network = star(32);
    let asked = network.overhear(0, |_, it| matches!(it, Message::Inquiry(_)));
    let unknown = Vec::from_iter((0..1000).map(|_| *network.transaction().id()));
    let tickets = Vec::from_iter(unknown.into_iter().map(|id| network.ask(0, Question::Id(id))));
    network.run_for(3 * ONE_WAY);
    assert!(tickets.into_iter().all(|ticket| network.answer(ticket) == Some(Answer::Denied)));
    assert_eq!(asked.borrow().len(), 32);
}

#[test]
fn beyond_the_budget_nothing_is_denied_and_nothing_more_is_sent() {
    let mut network = around_bob(|_, config| config.max_upload = 40_000.try_into().ok());
    let mut tickets = Vec::new();
    for _ in 0..500 {
        let unknown = Vec::from_iter((0..20).map(|_| *network.transaction().id()));
        tickets.extend(unknown.into_iter().map(|id| network.ask(BOB, Question::Id(id))));
        network.run_for(milliseconds(20));
    }
    network.await_answers();
    let denied = tickets.into_iter().filter(|&ticket| network.answer(ticket) == Some(Answer::Denied)).count();
    let sent: u64 = [ALICE, CAROL, MALLORY].map(|node| network.received(node, Traffic::Questions)).iter().sum();
    assert!((2000..4000).contains(&denied) && sent < 115_000, "{denied} were denied, for {sent} B");
}

#[test]
fn a_yes_without_proof_stops_no_denial() {
    let mut network = around_bob(|_, _| {});
    let remarks = vec![(0, Remark::Held(Proof([7; 8]))), (0, Remark::Known(Proof([0; 8])))];
    tamper(&mut network, MALLORY, move |wave| {
        Some(Inquiry::Reply { wave, word: Word::Sure, remarks: remarks.clone() })
    });
    assert_eq!(miss(&mut network, BOB).0, Answer::Denied);
}

#[test]
fn a_peer_that_is_only_unsure_is_overruled_by_an_outbound_one_that_is_sure() {
    let mut network = around_bob(|_, _| {});
    let unsure = |wave| Some(Inquiry::Reply { wave, word: Word::Unsure, remarks: Vec::new() });
    tamper(&mut network, MALLORY, unsure);
    assert_eq!(miss(&mut network, BOB).0, Answer::Denied);
    tamper(&mut network, ALICE, unsure);
    assert_eq!(miss(&mut network, BOB).0, Answer::NotReady);
}

/// A known issue: `journal/bugs/open/T228-late-peer-stops-denials.md`.
#[test]
#[should_panic(expected = "it still refuses")]
fn an_outbound_peer_that_will_not_say_stops_denials_for_half_a_minute() {
    let mut network = around_bob(|_, _| {});
    tamper(&mut network, MALLORY, |_| None);
    let began_ms = network.now_ms();
    while network.now_ms() - began_ms < 25_000 {
        assert_eq!(miss(&mut network, BOB).0, Answer::NotReady);
    }
    (0..100).find(|_| miss(&mut network, BOB).0 == Answer::Denied);
    assert!(network.now_ms() - began_ms < 35_000, "it still refuses");
    assert!((0..100).all(|_| miss(&mut network, BOB).0 == Answer::Denied));
}

/// Its disk may be failing, or clients elsewhere may be using up its budget.
#[test]
fn one_that_says_that_it_cannot_look_keeps_its_link_and_stops_them_until_it_can() {
    let mut network = around_bob(|_, _| {});
    tamper(&mut network, MALLORY, |wave| Some(Inquiry::Reply { wave, word: Word::Unable, remarks: Vec::new() }));
    let began_ms = network.now_ms();
    while network.now_ms() - began_ms < 60_000 {
        assert_eq!(miss(&mut network, BOB).0, Answer::NotReady);
    }
    network.intercept(MALLORY, crate::interceptors::behave);
    assert_eq!(miss(&mut network, BOB).0, Answer::Denied);
    assert!(network.peers(BOB, |_| true).contains(&MALLORY));
}

#[test]
fn a_stranger_that_will_not_say_stops_none() {
    for word in [None, Some(Word::Pending), Some(Word::Unsure), Some(Word::Unable)] {
        let mut network = Network::mesh(3, |_, _| {});
        network.join(Config { discovers: false, ..Config::default() }, &[BOB]);
        network.run_for(seconds(5));
        tamper(&mut network, MALLORY, move |wave| Some(Inquiry::Reply { wave, word: word?, remarks: Vec::new() }));
        for _ in 0..20 {
            let (answer, took) = miss(&mut network, BOB);
            assert!(answer == Answer::Denied && took < milliseconds(1200), "{answer:?} after {took:?}");
        }
    }
}

#[test]
fn a_question_goes_round_a_ring_once_however_often_it_is_sent() {
    let mut network = Network::new(&[&[CAROL], &[ALICE], &[BOB], &[ALICE]], |_, _| {});
    let unknown = [network.transaction()];
    for _ in 0..20 {
        network.forge(MALLORY, ALICE, question(1, &unknown));
        network.run_for(milliseconds(100));
    }
    assert_eq!([ALICE, BOB, CAROL].map(|node| network.events(node, Event::QuestionForwarded)).iter().max(), Some(&1));
    assert_eq!(miss(&mut network, ALICE).0, Answer::Denied);
}

#[test]
fn a_flood_of_questions_is_forwarded_within_a_budget_and_stops_no_other_peers_denials() {
    let mut network = Network::new(&[&[], &[ALICE], &[BOB], &[BOB]], |_, _| {});
    let unknown = Vec::from_iter((0..Inquiry::IDS_MAX).map(|_| network.transaction()));
    let mut tickets = Vec::new();
    for wave in 0..1000 {
        network.forge(MALLORY, BOB, question(wave, &unknown));
        tickets.extend((wave % 20 == 0).then(|| network.ask(CAROL, Question::Id(*unknown[0].id()))));
        network.run_for(milliseconds(5));
    }
    network.await_answers();
    assert!(tickets.into_iter().all(|ticket| network.answer(ticket) == Some(Answer::Denied)));
    assert!(network.received(ALICE, Traffic::Questions) < 2_000_000, "Mallory has sent 9 MB");
}

#[test]
fn nor_does_it_take_a_node_over_its_cap_by_asking_for_what_that_holds() {
    let mut network = around_bob(|node, config| config.max_upload = [0, 40_000, 0, 0][node].try_into().ok());
    let held = network.load(&[ALICE], 100, seconds(10));
    network.run_for(seconds(10));
    for wave in 0..200 {
        network.forge(MALLORY, BOB, question(wave, &held));
        network.run_for(milliseconds(50));
    }
    assert!(network.received(MALLORY, Traffic::Questions) < 130_000, "Mallory has sent 2 MB");
    let his = hide(&mut network, BOB, 1);
    assert_eq!(get(&mut network, CAROL, &his).0, Answer::Found);
}

#[test]
fn bodies_that_were_not_fetched_cost_the_link() {
    let mut network = around_bob(|_, _| {});
    let transactions = vec![network.transaction()];
    network.forge(MALLORY, BOB, Message::Bodies { reason: Reason::Fetched { is_last: true }, transactions });
    network.run_for(2 * ONE_WAY);
    assert_eq!(network.close_reasons(BOB).len(), 1);
}
