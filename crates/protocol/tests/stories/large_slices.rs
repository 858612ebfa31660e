//! Slices that take several pages, and in which each end has much that the other lacks.

use tidewire_protocol::Pool;

use crate::network::Network;
use crate::*;

#[test]
fn orphans_in_such_a_slice_do_not_hold_up_the_rest_of_it() {
    for (shared, own) in [(20_000, 3000), (40_000, 6000)] {
        let mut network = Network::new(&[&[], &[]], |_, _| {});
        let (stamp, mut all) = (network.now_ms() - 60_000, Vec::new());
        let lost = network.stamped(stamp, &[]);
        for (holders, count) in [(&[ALICE, BOB][..], shared), (&[ALICE], own), (&[BOB], own)] {
            for number in 0..count {
                let is_orphan = holders.len() == 1 && number < 20;
                let transaction = network.stamped(stamp, is_orphan.then_some(&lost).as_slice());
                holders.iter().for_each(|&node| _ = network.pool(node).insert(&transaction, stamp));
                all.extend((!is_orphan).then_some(transaction));
            }
        }
        [ALICE, BOB].into_iter().for_each(|node| network.restart(node));
        network.introduce(BOB, ALICE);
        network.run_for(seconds(30));
        let lacking = [ALICE, BOB].map(|node| all.iter().filter(|it| !network.holds(node, it)).count());
        assert_eq!(lacking, [0; 2], "with {shared} that both held");
    }
}
