//! Attackers that try to make a node take their faults for its own.

use std::cell::RefCell;
use std::rc::Rc;
use tidewire_protocol::wire::{Lane, Question};
use tidewire_protocol::{Config, Event, Message, Traffic};

use crate::network::Network;
use crate::*;

/// A node with eight peers, which all feed it. But only one answers what it announces, or reconciles with it.
struct Siege {
    network: Network,
    victim: usize,
    honest: usize,
    hostile_feed: usize,
}

impl Siege {
    fn new(is_the_honest_peer_a_feed: bool) -> Self {
        let (mut network, peers) = (Network::mesh(8, |_, _| {}), [0, 1, 2, 3, 4, 5, 6, 7]);
        let victim = network.join(Config { listens: true, discovers: false, ..Config::default() }, &peers);
        network.run_for(seconds(5));
        let feeds = network.peers(victim, |peer| peer.is_feed);
        let honest = peers.into_iter().find(|peer| feeds.contains(peer) == is_the_honest_peer_a_feed).unwrap();
        for peer in peers.into_iter().filter(|&peer| peer != honest) {
            network.meddle(peer, move |to, message| (to != victim || !asks(&message)).then_some(message));
        }
        Self { network, victim, honest, hostile_feed: feeds.into_iter().find(|&feed| feed != honest).unwrap() }
    }

    /// Submits 100 a second for half a minute, each of which must be out in 10 s. The attackers act between any two.
    fn assert_submissions_get_out(&mut self, mut attack: impl FnMut(&mut Network, usize)) {
        let mut submissions = Vec::new();
        for number in 0..3000_usize {
            attack(&mut self.network, number);
            submissions.extend(self.network.load(&[self.victim], 100, milliseconds(10)));
            if let Some(due) = number.checked_sub(1000) {
                assert!(self.network.holds(self.honest, &submissions[due]), "number {due} took over 10 s");
            }
        }
    }
}

fn asks(message: &Message) -> bool {
    matches!(message, Message::Ask { .. } | Message::Request { .. })
}

fn is_survey(message: &Message) -> bool {
    matches!(message, Message::Ask { question: Question::Survey(_), .. })
}

#[test]
fn peers_that_never_answer_do_not_keep_a_nodes_submissions_from_its_one_honest_peer() {
    for is_a_feed in [true, false] {
        let mut siege = Siege::new(is_a_feed);
        siege.network.load(&[siege.hostile_feed], 1, seconds(5));
        siege.assert_submissions_get_out(|_, _| {});
    }
}

#[test]
fn nor_do_strangers_that_are_always_the_first_to_ask() {
    for is_a_feed in [true, false] {
        let mut siege = Siege::new(is_a_feed);
        let Siege { ref mut network, victim, honest, hostile_feed } = siege;
        let strangers = [(); 3].map(|()| {
            let stranger = network.join(Config { discovers: false, feeds: 0, ..Config::default() }, &[victim]);
            network.meddle(stranger, |_, message| (!asks(&message) || is_survey(&message)).then_some(message));
            stranger
        });
        // They repeat the honest peer's last survey without pause.
        let survey = Rc::new(RefCell::new(None));
        let overheard = survey.clone();
        network.meddle(honest, move |_, message| {
            if is_survey(&message) {
                overheard.replace(Some(message.clone()));
            }
            Some(message)
        });
        network.load(&[hostile_feed], 200, seconds(5));
        siege.assert_submissions_get_out(|network, turn| {
            let survey = survey.borrow().clone();
            survey.into_iter().for_each(|survey| network.forge(strangers[turn % 3], victim, survey));
            let transaction = network.transaction();
            network.accept(hostile_feed, &transaction);
        });
    }
}

/// Whether Alice takes herself for the slow one when two peers offer her the same, and send it late one after the other.
/// She has dialled Bob and Carol, and Mallory has dialled her.
fn is_swamped_by(first: usize, second: usize) -> bool {
    let mut network = Network::new(&[&[BOB, CAROL], &[], &[], &[ALICE]], |_, _| {});
    // The story answers for the peers.
    network.meddle(ALICE, |_, message| Some(message).filter(|it| !asks(it) && !matches!(it, Message::Want(_))));
    let transaction = network.transaction();
    for peer in [first, second] {
        network.forge(peer, ALICE, Message::Mention(vec![*transaction.id()]));
    }
    network.run_for(seconds(2));
    for peer in [first, second] {
        let bodies = Message::Bodies { lane: Lane::Live, ends_request: true, transactions: vec![transaction.clone()] };
        network.forge(peer, ALICE, bodies);
        network.run_for(milliseconds(500));
    }
    assert!(network.received(ALICE, Traffic::Duplicates) > 0 && network.close_reasons(ALICE).is_empty());
    network.events(ALICE, Event::Swamped) > 0
}

#[test]
fn it_takes_two_peers_of_its_own_choosing_to_show_a_node_that_it_is_the_slow_one() {
    assert!(is_swamped_by(BOB, CAROL));
    for (first, second) in [(BOB, BOB), (MALLORY, BOB), (BOB, MALLORY)] {
        assert!(!is_swamped_by(first, second), "{first} and {second}");
    }
}
