//! What only a vanished pool held is not denied (W349).

use tidewire_protocol::MemoryPool;

use crate::network::{Answer, Network, Question};
use crate::*;

/// Bob starts with an empty pool, and all else that he had saved.
fn lose_the_pool(network: &mut Network) {
    let saved = network.pool(BOB).saved.clone();
    *network.pool(BOB) = MemoryPool::default();
    network.pool(BOB).saved = saved;
    network.restart_with_new_key(BOB);
}

#[test]
fn neither_the_node_nor_its_peer_denies_a_submission_that_has_gone_with_the_pool_and_all_else_is_denied() {
    for is_stopped in [false, true] {
        let mut network = Network::line(2);
        network.run_for(seconds(10));
        network.cut_off([BOB]);
        network.run_for(seconds(if is_stopped { 0 } else { 15 }));
        let (payment, other) = (network.transaction(), network.transaction());
        network.accept(BOB, &payment);
        if is_stopped {
            network.hand_over(BOB);
            network.pool(BOB).saved = network.relay(BOB).saved();
        } else {
            network.run_for(milliseconds(400));
        }
        lose_the_pool(&mut network);
        network.heal();
        for _ in 0..2 {
            network.run_for(seconds(45));
            for node in [ALICE, BOB] {
                let answers = [&payment, &other].map(|it| network.await_answer(node, Question::Id(*it.id())));
                assert_eq!(answers, [Answer::NotReady, Answer::Denied], "{node} {is_stopped}");
            }
            network.restart(BOB);
        }
        assert!(network.status(BOB).lacks_submissions);
        network.run_for(seconds(10));
        network.accept(ALICE, &payment);
        network.run_for(seconds(5));
        assert!(!network.status(BOB).lacks_submissions);
    }
}
