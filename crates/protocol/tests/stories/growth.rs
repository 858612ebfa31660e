//! A node opens its outbound slots by degrees after a start, as far as processors are short.

use tidewire_protocol::wire::Mark;
use tidewire_protocol::{Config, Input, Message};

use crate::network::{Network, address_of};
use crate::{milliseconds, seconds};

const NODES: usize = 20;
const SLOTS: usize = 16;

/// Listeners that have found each other.
fn settled() -> Network {
    let mut network = Network::new(&[&[0][..]; NODES], |node, config| {
        (config.discovers, config.advertised, config.outbound) = (true, Some(address_of(node)), SLOTS);
    });
    network.run_for(seconds(40));
    assert!((0..NODES).all(|node| outbound(&network, node) == SLOTS && network.is_whole(node)));
    network
}

fn outbound(network: &Network, node: usize) -> usize {
    network.peers(node, |peer| peer.dialled.is_some()).len()
}

/// Returns after how many tenths of a second it had all its links. It must not have caught up before.
fn time_to_open(network: &mut Network, node: usize) -> usize {
    let is_open = |_: &usize| {
        network.run_for(milliseconds(100));
        assert!(outbound(network, node) >= SLOTS || !network.is_whole(node), "it goes by too few peers");
        outbound(network, node) >= SLOTS
    };
    (1..600).find(is_open).expect("it is kept at few peers")
}

#[test]
fn a_node_that_has_time_has_all_its_links_within_two_seconds_of_a_restart() {
    let mut network = settled();
    network.restart_without_seeds(3);
    assert!(time_to_open(&mut network, 3) <= 20);
}

#[test]
fn a_starved_network_starts_with_few_links_and_denies_nothing_until_it_has_all() {
    let mut network = settled();
    network.cut_off([7]);
    let held_alone = [network.transaction()];
    network.accept(7, &held_alone[0]);
    network.heal();
    (0..NODES).for_each(|node| network.ration(node, milliseconds(200)));
    (0..NODES).for_each(|node| network.restart_without_seeds(node));
    network.run_for(seconds(4));
    assert!((0..NODES).all(|node| (1..=8).contains(&outbound(&network, node))));
    network.assert_undenied(3, &held_alone);
    assert!(time_to_open(&mut network, 3) <= 200);
    network.run_for(seconds(30));
    network.assert_everywhere(&held_alone);
    assert!((0..NODES).all(|node| network.is_ready(node)));
}

#[test]
fn peers_that_say_that_they_are_starved_and_have_not_caught_up_only_slow_that_down() {
    let mut network = settled();
    for liar in 0..NODES - 1 {
        network.intercept(liar, |to, message| match message {
            Message::Doubt(_) if to == NODES - 1 => {
                Some(Message::Mark(Mark { lag: 0, is_firm: true, is_terse: false }))
            }
            Message::Mark(_) if to == NODES - 1 => None,
            other => Some(other),
        });
    }
    network.restart_without_seeds(NODES - 1);
    assert!((100..=160).contains(&time_to_open(&mut network, NODES - 1)));
}

#[test]
fn a_node_with_a_slot_for_each_of_its_only_peers_dials_them_at_once_however_starved() {
    let mut network = settled();
    let node = network.join(Config { discovers: false, ..Config::default() }, &Vec::from_iter(0..NODES));
    network.ration(node, milliseconds(200));
    let book = network.remembered(node);
    network.restart(node);
    book.into_iter().for_each(|entry| network.tell(node, Input::Recalled(entry)));
    network.run_for(seconds(2));
    assert_eq!(outbound(&network, node), NODES);
}
