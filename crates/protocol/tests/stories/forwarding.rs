//! What a question costs the network while nodes with many links catch up.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;
use tidewire_protocol::Message;
use tidewire_protocol::wire::Inquiry;

use crate::network::{Answer, Network, Question};
use crate::{milliseconds, seconds};

const NODES: usize = 80;
const LISTENERS: usize = 48;

fn network(outbound: usize) -> Network {
    let listeners = Vec::from_iter(0..LISTENERS);
    let mut network = Network::new(&[&listeners[..]; NODES], |node, config| {
        (config.listens, config.outbound) = (node < LISTENERS, outbound);
    });
    network.run_for(seconds(5));
    network
}

/// For each question of a client.
#[derive(Debug)]
struct Cost {
    /// The questions that the nodes send: all together, and the one that sends most.
    all: usize,
    most: usize,
    /// The share that gets no 404.
    refused: f64,
}

/// Asks the last eight nodes in turn for payments that nobody has.
fn cost_of_questions(network: &mut Network, time: Duration) -> Cost {
    let (sent, mut tickets) = (Rc::new(RefCell::new([0; NODES])), Vec::new());
    for node in 0..NODES {
        let sent = sent.clone();
        network.intercept(node, move |_, message| {
            let is_question = matches!(&message, Message::Inquiry(it) if matches!(**it, Inquiry::Ask { .. }));
            sent.borrow_mut()[node] += usize::from(is_question);
            Some(message)
        });
    }
    for node in (NODES - 8..NODES).cycle().take(time.as_millis() as usize / 100) {
        let id = *network.stamped(network.now_ms() - 3000, &[]).id();
        tickets.push(network.ask(node, Question::Id(id)));
        network.run_for(milliseconds(100));
    }
    network.await_answers();
    let refused = tickets.iter().filter(|&&ticket| network.answer(ticket) != Some(Answer::Denied)).count();
    let (sent, asked) = (*sent.borrow(), tickets.len());
    Cost {
        all: sent.iter().sum::<usize>() / asked,
        most: sent.iter().max().unwrap() / asked,
        refused: refused as f64 / asked as f64,
    }
}

fn cost_beside_four_restarts(outbound: usize) -> Cost {
    let mut network = network(outbound);
    for node in 0..4 {
        network.restart(node);
        network.starve(node, milliseconds(400));
    }
    network.run_for(seconds(1));
    cost_of_questions(&mut network, seconds(3))
}

/// A known issue: `journal/bugs/open/T185-untraced-under-load.md`.
#[test]
#[should_panic(expected = "are forwarded")]
fn listeners_that_restart_are_forwarded_no_more_questions_with_32_links_than_with_8() {
    let [few, many] = [8, 32].map(|outbound| cost_beside_four_restarts(outbound).all - outbound);
    assert!(10 * many <= 13 * few, "{many} are forwarded, against {few}");
}

/// T185.
#[test]
fn listeners_that_restart_with_32_links_forward_each_question_to_few_peers() {
    let [few, many] = [8, 32].map(cost_beside_four_restarts);
    println!("{few:?} with 8 links, and {many:?} with 32");
    assert!(many.most <= 8 && many.all <= 512 && many.refused <= few.refused);
}

/// T185.
#[test]
fn a_question_in_a_heal_costs_no_more_than_its_fuel() {
    let mut network = network(32);
    network.cut_off((0..NODES).step_by(2));
    network.load(&[0, 1], 200, seconds(20));
    (0..NODES).for_each(|node| network.limit_downlink(node, 60_000));
    network.heal();
    let costs = [(); 4].map(|()| cost_of_questions(&mut network, seconds(2)));
    println!("{costs:?}");
    assert!(costs.iter().any(|it| it.all > 32), "nothing was forwarded");
    assert!(costs.iter().all(|it| it.all <= 512));
}

#[test]
fn a_backlog_that_one_slow_node_holds_is_not_denied_by_the_peers_of_those_that_fetch_it() {
    let (mut network, holder) = (network(32), LISTENERS);
    network.cut_off([holder]);
    let backlog = network.load(&[holder], 500, seconds(12));
    network.limit_uplink(holder, 40_000);
    network.heal();
    while !(0..LISTENERS).any(|node| network.holds(node, &backlog[500])) {
        network.run_for(milliseconds(500));
    }
    network.excuse_the_status();
    let mut tickets = Vec::new();
    for node in (0..NODES).filter(|&node| node != holder) {
        tickets.push((node, network.ask(node, Question::Id(*backlog[5000 + node].id()))));
        network.run_for(milliseconds(50));
    }
    network.await_answers();
    tickets.retain(|&(_, ticket)| network.answer(ticket) == Some(Answer::Denied));
    assert!(tickets.is_empty(), "{tickets:?} were denied");
    assert!(!network.holds_all(0, &backlog), "it came too soon");
}
