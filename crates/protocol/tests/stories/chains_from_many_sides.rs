//! Nodes that dial one listener, each with a wallet that always spends its last payment. In a heal they gain each other's
//! chains while they deliver their own, so that counts and samples do not show what each still has for the listener.

use tidewire_protocol::Config;
use tidewire_transaction::{Transaction, TransactionId};

use crate::network::Network;
use crate::*;

/// So many are cut off for 90 s, over paths that take so long one way, and each wallet pays so many times a second throughout.
fn assert_heal_in_time(count: usize, rate: u32, one_way_ms: u64) {
    let mut network = Network::watched(1);
    (1..=count).for_each(|node| network.path(ALICE, node).one_way = milliseconds(one_way_ms));
    network.join(Config { listens: true, discovers: false, ..Config::default() }, &[]);
    (1..=count).for_each(|_| _ = network.join(Config { discovers: false, ..Config::default() }, &[ALICE]));
    network.run_for(seconds(10));
    let mut tips = vec![None::<TransactionId>; count];
    let mut pay_for = |network: &mut Network, duration_s| {
        let mut payments = Vec::new();
        for _ in 0..rate * duration_s {
            for (node, tip) in (1..).zip(&mut tips) {
                let payment = Transaction::new(network.now_ms(), tip.as_slice(), &[node as u8; 352]).unwrap();
                network.accept(node, &payment);
                *tip = Some(*payment.id());
                payments.push(payment);
            }
            network.run_for(seconds(1) / rate);
        }
        payments
    };
    network.cut_off([ALICE]);
    let backlog = pay_for(&mut network, 90);
    network.heal();
    pay_for(&mut network, 30);
    let lacking = Vec::from_iter((0..=count).map(|node| backlog.iter().filter(|it| !network.holds(node, it)).count()));
    assert!(lacking.iter().all(|&it| it == 0), "the heal is late: of {} they lack {lacking:?}", backlog.len());
}

#[test]
fn the_chains_of_nine_nodes_heal_in_time() {
    assert_heal_in_time(9, 100, 75);
}

/// A known issue: `journal/bugs/open/T106-chains-from-many-sides.md`.
#[test]
#[should_panic(expected = "the heal is late")]
fn and_those_of_twenty_over_long_lines() {
    assert_heal_in_time(20, 40, 200);
}
