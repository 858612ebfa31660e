//! Attackers that try to make a node take their faults for its own.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use tidewire_protocol::wire::{Lane, Question};
use tidewire_protocol::{Config, Message, Traffic};
use tidewire_transaction::Transaction;

use crate::network::{Network, stay_mute};
use crate::*;

/// A node with eight peers, any of which will feed it. But only one answers what it announces, or reconciles with it.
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
            network.meddle(peer, move |to, message| if to == victim { stay_mute(to, message) } else { Some(message) });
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
            network.meddle(stranger, stay_mute);
            stranger
        });
        // They repeat the honest peer's last survey without pause.
        let survey = Rc::new(RefCell::new(None));
        let overheard = survey.clone();
        network.meddle(honest, move |_, message| {
            if matches!(message, Message::Ask { question: Question::Survey(_), .. }) {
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
        assert!(survey.borrow().is_some(), "the strangers had nothing to repeat");
    }
}

/// Two peers offer a node the same, and send it late one after the other, as it would seem if it were slow itself.
fn make_it_fetch_twice(network: &mut Network, victim: usize, peers: [usize; 2]) {
    // The story answers for the peers.
    network.meddle(victim, |to, message| stay_mute(to, message).filter(|it| !matches!(it, Message::Want(_))));
    let transaction = network.transaction();
    peers.into_iter().for_each(|peer| network.forge(peer, victim, Message::Mention(vec![*transaction.id()])));
    network.run_for(seconds(2));
    for peer in peers {
        let bodies = Message::Bodies { lane: Lane::Live, ends_request: true, transactions: vec![transaction.clone()] };
        network.forge(peer, victim, bodies);
        network.run_for(milliseconds(500));
    }
    network.meddle(victim, |_, message| Some(message));
    assert!(network.received(victim, Traffic::Duplicates) > 0 && network.close_reasons(victim).is_empty());
}

/// A peer whose parcels for one node leave at 300 kB a second, which is a good pace but less than the load.
struct Dawdler {
    ends: (usize, usize),
    parcels: Rc<RefCell<VecDeque<Message>>>,
    allowance: isize,
}

impl Dawdler {
    fn new(network: &mut Network, node: usize, victim: usize) -> Self {
        let parcels = Rc::new(RefCell::new(VecDeque::new()));
        let queue = parcels.clone();
        network.meddle(node, move |to, message| match message {
            Message::Bodies { .. } if to == victim => {
                queue.borrow_mut().push_back(message);
                None
            }
            message => Some(message),
        });
        Self { ends: (node, victim), parcels, allowance: 0 }
    }

    fn send_for_10_ms(&mut self, network: &mut Network) {
        self.allowance = self.allowance.min(0) + 3000;
        if let Some(parcel) = self.parcels.borrow_mut().pop_front_if(|_| self.allowance > 0) {
            self.allowance -= parcel.encoded_size() as isize;
            network.forge(self.ends.0, self.ends.1, parcel);
        }
    }
}

#[test]
fn feeds_that_fall_behind_cannot_hold_a_node_up_though_it_seems_to_be_the_slow_one() {
    let (mut network, peers) = (Network::mesh(8, |_, _| {}), [0, 1, 2, 3, 4, 5, 6, 7]);
    let victim = network.join(Config { discovers: false, ..Config::default() }, &peers);
    network.run_for(seconds(5));
    let feeds = network.peers(victim, |peer| peer.is_feed);
    let others: Vec<_> = peers.into_iter().filter(|peer| !feeds.contains(peer)).collect();
    make_it_fetch_twice(&mut network, victim, [others[0], others[1]]);
    let mut dawdlers: Vec<_> = feeds.iter().map(|&feed| Dawdler::new(&mut network, feed, victim)).collect();
    let mut transactions = Vec::new();
    for number in 0..3000_usize {
        transactions.push(Transaction::new(network.now_ms(), &[], &[0; 20_000]).unwrap());
        network.accept(others[2 + number % 4], &transactions[number]);
        network.run_for(milliseconds(10));
        dawdlers.iter_mut().for_each(|dawdler| dawdler.send_for_10_ms(&mut network));
        if let Some(due) = number.checked_sub(1000) {
            assert!(network.holds(victim, &transactions[due]), "number {due} took over 10 s");
        }
    }
}
