//! A node that is stopping admits nothing more, so it must not go on vouching.

use tidewire_protocol::Config;

use crate::network::Network;
use crate::unproven::run_without_404;
use crate::*;

/// W190.
#[test]
fn nobody_denies_on_its_word_what_it_has_left_out() {
    let mut network = Network::line(3);
    network.hand_over(BOB);
    let payment = [network.transaction()];
    network.accept(ALICE, &payment[0]);
    network.run_for(milliseconds(700));
    let newcomer = network.join(Config { discovers: false, ..Config::default() }, &[BOB]);
    for _ in 0..40 {
        [CAROL, newcomer].iter().for_each(|&node| network.assert_undenied(node, &payment));
        network.run_for(milliseconds(100));
    }
    network.restart(BOB);
    run_without_404(&mut network, CAROL, &payment, 20);
    assert!(network.holds(CAROL, &payment[0]) && !network.is_partial(CAROL));
}
