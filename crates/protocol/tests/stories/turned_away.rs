//! What a peer shows to a node that has no room is owed like anything else that is shown.

use tidewire_protocol::{Config, Room};

use crate::network::Network;
use crate::*;

/// Bob is full while Alice accepts a payment, and Carol has only him. Then Alice goes, and he has room again.
fn lose_the_holder(seeds: &[&[usize]], full_for_s: u64, leave: fn(&mut Network)) {
    let mut network = Network::new(seeds, |_, config: &mut Config| config.discovers = false);
    network.tenths_until_whole(&[ALICE, BOB, CAROL]);
    network.pool(BOB).room = Room::Full;
    let payment = [network.transaction()];
    network.accept(ALICE, &payment[0]);
    network.run_for(seconds(full_for_s));
    leave(&mut network);
    network.pool(BOB).room = Room::Plenty;
    for _ in 0..600 {
        network.run_for(milliseconds(100));
        assert!(!network.denies_any(BOB, &payment));
    }
    network.heal();
    network.tenths_until_whole(&[ALICE, BOB, CAROL]);
    network.assert_everywhere(&payment);
}

const LEAVINGS: [fn(&mut Network); 3] = [
    |network| network.cut_off([ALICE]),
    |network| {
        network.cut_off([ALICE]);
        network.restart(BOB);
    },
    |network| {
        // His lease ends before the links do.
        network.cut_off([BOB]);
        network.run_for(seconds(15));
        network.heal();
        network.cut_off([ALICE]);
    },
];

#[test]
fn a_node_that_was_full_does_not_deny_what_an_outbound_peer_showed_it_before_leaving() {
    for (full_for_s, leave) in [8, 45, 100].into_iter().flat_map(|time| LEAVINGS.map(|leave| (time, leave))) {
        lose_the_holder(&[&[], &[ALICE, CAROL], &[]], full_for_s, leave);
    }
}

#[test]
fn nor_what_an_inbound_one_did_if_it_has_no_others() {
    for (full_for_s, leave) in [20, 45, 100].into_iter().flat_map(|time| LEAVINGS.map(|leave| (time, leave))) {
        lose_the_holder(&[&[BOB], &[], &[BOB]], full_for_s, leave);
    }
}
