//! What nodes send of their own accord while all their answers queue.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use tidewire_protocol::Message;

use crate::network::Network;
use crate::{milliseconds, seconds};

const NODES: usize = 34;

/// Half of the nodes have just been paused for 3 s under load, and since then all read their links late.
fn crowd(outbound: usize) -> Network {
    let (mut network, all) = (Network::mesh(NODES, |_, it| it.outbound = outbound), Vec::from_iter(0..NODES));
    let (paused, others) = all.split_at(NODES / 2);
    network.load(&all, 300, seconds(4));
    paused.iter().for_each(|&node| network.pause(node));
    network.load(others, 300, seconds(3));
    paused.iter().for_each(|&node| network.resume(node));
    all.iter().for_each(|&node| network.starve(node, milliseconds(400)));
    network
}

fn keep_loading(network: &mut Network) {
    (0..400).for_each(|turn| drop(network.offer(turn % NODES, 300, milliseconds(20))));
}

#[test]
fn a_node_that_has_used_up_its_turns_still_tells_every_peer_of_a_new_doubt_at_once() {
    let (mut network, node) = (crowd(32), NODES - 1);
    keep_loading(&mut network);
    let told = Rc::new(RefCell::new(BTreeMap::new()));
    let record = told.clone();
    network.intercept(node, move |to, message| {
        if let Message::Doubt(doubt) = message {
            record.borrow_mut().insert(to, doubt);
        }
        Some(message)
    });
    // With answers this late, the first dozen of its 64 messages empty the budget.
    assert!(!network.is_catching_up(node));
    let payment = network.transaction();
    network.salvage(node, &payment);
    network.run_for(milliseconds(100));
    let doubting = Vec::from_iter(told.take().into_iter().filter(|&(_, doubt)| doubt > 1).map(|(to, _)| to));
    assert_eq!(doubting, Vec::from_iter(network.peers(node, |_| true)));
}
