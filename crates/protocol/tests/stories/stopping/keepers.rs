//! The peers that are asked to keep a pool.

use super::*;

/// L73
#[test]
fn one_of_the_release_that_promises_what_it_has_not_read_is_not_counted() {
    let of_that_release = Features(Features::BEHIND.0 - 1);
    let mut network = pair(|node, config| config.features = [Features::ALL, of_that_release][node]);
    assert_eq!(stop(&mut network, ALICE, Network::run_for), HandoverProgress { confirmed: 0, unconfirmed: 1 });
}

/// T92
#[test]
fn one_that_cannot_make_sure_of_its_pool_stops_trying_once_the_asker_has_gone() {
    let mut network = pair(|_, _| {});
    network.pool(BOB).can_sync = false;
    stop(&mut network, ALICE, Network::run_for);
    network.cut_off([ALICE]);
    network.run_for(seconds(30));
    let polls = network.pool(BOB).sync_polls;
    network.run_for(seconds(30));
    assert!(polls > 0 && network.pool(BOB).sync_polls == polls);
}
