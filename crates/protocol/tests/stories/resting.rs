//! A node that is slow among prompt ones rests, and the others do without it.

use std::time::Duration;
use tidewire_protocol::wire::Features;
use tidewire_protocol::{Busy, CloseReason, Config, Input, Message, Ticket, Verdict};
use tidewire_transaction::Transaction;

use crate::network::{Answer, Network, Question};
use crate::{milliseconds, seconds};

const LISTENERS: usize = 12;
const SLOW: usize = 0;

/// Listeners that all dial each other, in a flood that is more than light.
fn network(configure: impl Fn(usize, &mut Config)) -> Network {
    let mut network = Network::mesh(LISTENERS, |node, it| {
        // Each is among its own seeds, and so has more of those than slots.
        it.outbound = LISTENERS - 1;
        configure(node, it);
    });
    network.run_for(seconds(10));
    pay(&mut network, seconds(6));
    network
}

/// Offers 400 a second to the listeners in turn, and returns those that were accepted.
fn pay(network: &mut Network, time: Duration) -> Vec<Transaction> {
    let turns = (0..time.as_millis() as usize / 10).map(|turn| network.offer(turn % LISTENERS, 400, milliseconds(10)));
    turns.flatten().collect()
}

fn slow_down(network: &mut Network, node: usize, lag_ms: u64) {
    network.starve(node, milliseconds(lag_ms));
    network.ration(node, milliseconds(lag_ms.min(200)));
}

fn is_resting(network: &Network, node: usize) -> bool {
    network.status(node).busy == Some(Busy::Resting)
}

fn has_dialled(network: &Network, node: usize, listener: usize) -> bool {
    network.peers(node, |it| it.dialled.is_some()).contains(&listener)
}

/// Asks each of these for a 404 and a digest twice a second, under load. Returns how many were refused.
fn refusals(network: &mut Network, nodes: &[usize], time: Duration) -> usize {
    let mut tickets = Vec::new();
    for _ in 0..2 * time.as_secs() {
        pay(network, milliseconds(500));
        let then = network.now_ms() - 3000;
        let questions = [Question::Id(*network.stamped(then, &[]).id()), Question::Digest(then - 1000..then)];
        nodes.iter().for_each(|&node| tickets.extend(questions.clone().map(|it| network.ask(node, it))));
    }
    network.await_answers();
    tickets.iter().filter(|&&ticket| network.answer(ticket) != Some(Answer::Denied)).count()
}

/// T180. Two listeners and a dialler read seconds late.
fn others_answer_beside_slow_nodes(lag_ms: u64, configure: impl Fn(&mut Config)) {
    let (mut network, mut config) = (network(|_, it| configure(it)), Config { discovers: false, ..Config::default() });
    configure(&mut config);
    let slow = [0, 1, network.join(config, &Vec::from_iter(0..LISTENERS))];
    let healthy = Vec::from_iter(2..LISTENERS);
    pay(&mut network, seconds(16));
    network.offer(slow[2], 400, seconds(1));
    slow.iter().for_each(|&node| slow_down(&mut network, node, lag_ms));
    let accepted = pay(&mut network, seconds(12));
    assert_eq!(refusals(&mut network, &healthy, seconds(15)), 0, "some are refused");
    for &node in &healthy {
        assert!(network.holds_all(node, &accepted[accepted.len() - 4000..]) && network.gaps(node).is_empty());
        assert!(slow.iter().all(|&it| has_dialled(&network, it, node)), "a slow node has lost a peer of its choice");
    }

    slow.iter().for_each(|&node| slow_down(&mut network, node, 0));
    pay(&mut network, seconds(25));
    assert!(healthy.iter().all(|&node| has_dialled(&network, node, 0) && has_dialled(&network, node, 1)));
    assert!(slow.iter().all(|&node| network.status(node).busy.is_none()));
    assert_eq!(refusals(&mut network, &Vec::from_iter(0..=LISTENERS), seconds(2)), 0);
}

#[test]
fn others_answer_beside_nodes_that_are_a_second_and_a_half_late() {
    others_answer_beside_slow_nodes(1500, |_| {});
}

#[test]
fn and_beside_nodes_that_could_answer_no_question_in_time() {
    others_answer_beside_slow_nodes(3000, |_| {});
}

#[test]
fn and_while_payments_expire() {
    others_answer_beside_slow_nodes(3000, |it| (it.lifetime.ttl_ms, it.lifetime.max_clock_error_ms) = (24_000, 6000));
}

/// A known issue: `journal/bugs/open/T180-starved-machines-stop-answers.md`.
#[test]
#[should_panic(expected = "are refused")]
fn they_should_beside_those_of_an_earlier_release_too() {
    others_answer_beside_slow_nodes(3000, |it| it.features = Features::ALL.without(Features::RESTS));
}

/// None of its bodies get out, so its statement never does.
#[test]
fn no_peer_does_without_a_node_that_holds_something_alone() {
    let mut network = network(|_, _| {});
    network.intercept(SLOW, |_, it| Some(it).filter(|it| !matches!(it, Message::Bodies { .. })));
    network.excuse_the_status();
    let own = [network.transaction()];
    network.accept(SLOW, &own[0]);
    slow_down(&mut network, SLOW, 1500);
    for second in 0..12 {
        (1..LISTENERS).for_each(|node| network.assert_undenied(node, &own));
        pay(&mut network, seconds(1));
        assert!(second < 8 || is_resting(&network, SLOW));
    }
    assert!((1..LISTENERS).all(|node| !network.close_reasons(node).contains(&CloseReason::Resting)));
    network.cut_off([SLOW]);
    pay(&mut network, seconds(12));
    assert!((1..LISTENERS).all(|node| !network.denies(node, &own)));
}

/// It would read the requests for them too late.
#[test]
fn its_last_submissions_get_out_as_it_begins_to_rest() {
    let mut network = network(|_, _| {});
    let asks = |it: &Message| matches!(it, Message::Request { .. } | Message::Pull(_) | Message::Ack { .. });
    (1..LISTENERS).for_each(|node| network.intercept(node, move |to, it| (to != SLOW || !asks(&it)).then_some(it)));
    let mut own = network.offer(SLOW, 400, seconds(1));
    assert!(!network.holds(1, &own[own.len() - 1]));
    slow_down(&mut network, SLOW, 1000);
    while !is_resting(&network, SLOW) {
        own.extend(network.offer(SLOW, 400, milliseconds(100)));
        pay(&mut network, milliseconds(100));
    }
    pay(&mut network, seconds(2));
    assert!((1..LISTENERS).all(|node| network.holds_all(node, &own)));
}

/// Its listeners take it for a stranger, and have not been asking it before a digest.
#[test]
fn what_it_imports_meanwhile_or_accepts_afterwards_is_not_denied() {
    for is_import in [true, false] {
        let mut network = network(|node, it| it.first_hops *= usize::from(node != SLOW));
        network.ration(SLOW, milliseconds(200));
        network.starve(SLOW, seconds(1));
        while !is_resting(&network, SLOW) || has_dialled(&network, 1, SLOW) {
            (1..LISTENERS).for_each(|node| _ = network.offer(node, 400, milliseconds(10)));
        }
        network.starve(SLOW, Duration::ZERO);
        network.ration(SLOW, milliseconds(if is_import { 200 } else { 0 }));
        network.run_for(seconds(2));
        while !is_import && is_resting(&network, SLOW) {
            network.run_for(milliseconds(10));
        }
        let (ticket, own) = (Ticket(u64::MAX), [network.stamped(network.now_ms() - 60_000, &[])]);
        match (is_import, own[0].clone()) {
            (true, transaction) => network.tell(SLOW, Input::Imported { ticket, transaction }),
            (false, transaction) => network.tell(SLOW, Input::Submitted { ticket, transaction }),
        }
        assert_eq!((network.verdict(ticket), is_resting(&network, SLOW)), (Some(Verdict::Held), is_import));
        assert!((1..LISTENERS).all(|node| !network.denies(node, &own)));
    }
}

#[test]
fn a_dialler_that_has_no_other_listener_stays_or_gets_in() {
    diallers_stay_among_listeners_with_so_many_slots(Config::default().outbound);
}

/// A known issue: `journal/bugs/open/T2049-only-listener-rests.md`.
#[test]
#[should_panic(expected = "a dialler is late")]
fn and_it_should_have_all_in_time_once_the_others_have_left() {
    diallers_stay_among_listeners_with_so_many_slots(LISTENERS - 1);
}

fn diallers_stay_among_listeners_with_so_many_slots(slots: usize) {
    let (mut network, config) =
        (network(|_, it| it.outbound = slots), Config { discovers: false, ..Config::default() });
    let early = network.join(config.clone(), &[SLOW, 1, 2]);
    let only = network.join(config.clone(), &[SLOW]);
    pay(&mut network, seconds(3));
    slow_down(&mut network, SLOW, 1500);
    pay(&mut network, seconds(10));
    let late = network.join(config, &[SLOW]);
    let accepted = pay(&mut network, seconds(10));
    assert!(is_resting(&network, SLOW) && has_dialled(&network, 1, SLOW) == (slots >= LISTENERS));
    assert!([early, only, late].iter().all(|&node| has_dialled(&network, node, SLOW)));
    pay(&mut network, seconds(20));
    assert!(is_resting(&network, SLOW));
    assert!([early, only, late].iter().all(|&node| network.holds_all(node, &accepted)), "a dialler is late");
}

#[test]
fn nobody_rests_after_a_pause_or_among_slow_peers_or_among_those_of_an_earlier_release() {
    let old = Features::ALL.without(Features::RESTS);
    for (slow, features) in [(0, Features::ALL), (LISTENERS, Features::ALL), (1, old)] {
        let mut network = network(|node, it| it.features = if node == SLOW { Features::ALL } else { features });
        network.pause(LISTENERS - 1);
        (0..LISTENERS - 1).for_each(|node| _ = network.offer(node, 400, milliseconds(300)));
        network.resume(LISTENERS - 1);
        (0..slow).for_each(|node| slow_down(&mut network, node, 1500));
        for _ in 0..100 {
            pay(&mut network, milliseconds(100));
            assert!((0..LISTENERS).all(|node| !is_resting(&network, node)), "with {slow} slow ones");
        }
    }
}

/// Its answers queue behind the backlog, and fetching that takes all its time.
#[test]
fn nor_does_a_node_that_a_heal_has_made_late() {
    let mut network = network(|_, _| {});
    network.cut_off([SLOW]);
    network.load(&[1], 4000, seconds(8));
    network.limit_downlink(SLOW, 400_000);
    network.heal();
    while network.fetched(SLOW) < 100_000 {
        pay(&mut network, milliseconds(100));
    }
    slow_down(&mut network, SLOW, 1500);
    for _ in 0..60 {
        pay(&mut network, milliseconds(100));
        assert!(!is_resting(&network, SLOW));
    }
}

/// N2045.
#[test]
fn a_dialler_that_has_a_slot_for_each_of_its_seeds_stays() {
    let mut network = network(|_, _| {});
    let dialler = network.join(Config { discovers: false, ..Config::default() }, &Vec::from_iter(0..6));
    pay(&mut network, seconds(3));
    slow_down(&mut network, SLOW, 1500);
    pay(&mut network, seconds(20));
    assert!(is_resting(&network, SLOW) && !has_dialled(&network, 1, SLOW));
    assert!(!network.close_reasons(dialler).contains(&CloseReason::Resting));
}

/// A known issue: `journal/bugs/open/W2048-gap-that-opens-during-a-rest.md`.
#[test]
#[should_panic(expected = "a peer denies it")]
fn a_gap_that_opens_during_a_rest_should_bind_the_peers_too() {
    let mut network = network(|_, _| {});
    slow_down(&mut network, SLOW, 1500);
    pay(&mut network, seconds(10));
    let holder = network.join(Config { discovers: false, ..Config::default() }, &[SLOW]);
    pay(&mut network, seconds(25));
    network.intercept(holder, |_, it| Some(it).filter(|it| !matches!(it, Message::Bodies { .. })));
    network.excuse_the_status();
    let own = [network.transaction()];
    network.accept(holder, &own[0]);
    pay(&mut network, seconds(3));
    network.cut_off([holder]);
    pay(&mut network, seconds(15));
    assert!(is_resting(&network, SLOW));
    assert!((1..LISTENERS).all(|node| !network.denies(node, &own)), "a peer denies it");
}
