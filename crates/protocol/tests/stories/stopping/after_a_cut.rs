//! A node stops for good while its peers are still catching up with it.

use tidewire_protocol::wire::HandoverStep;

use super::*;

/// All have been cut off for 4 s. Alice begins to stop so long after the heal.
fn retired_after_a_cut(mut network: Network, gap: Duration) -> Network {
    network.load(&[ALICE, BOB, CAROL], 400, seconds(6));
    network.hold_up(seconds(4));
    network.load(&[ALICE, BOB, CAROL], 400, seconds(4) + gap);
    assert!(stop(&mut network, ALICE, |it, time| drop(it.load(&[BOB, CAROL], 400, time))).is_complete());
    network.restart(ALICE);
    network.cut_off([ALICE]);
    network.load(&[BOB, CAROL], 400, seconds(3));
    network
}

fn assert_nothing_stays_unproven(new_network: impl Fn() -> Network) {
    for gap_ms in (0..1000).step_by(60) {
        let mut network = retired_after_a_cut(new_network(), milliseconds(gap_ms));
        network.run_for(seconds(40));
        for node in [BOB, CAROL] {
            assert!(!network.is_partial(node), "node {node} refuses, after a gap of {gap_ms} ms");
        }
    }
}

/// T105
#[test]
fn a_node_that_has_handed_over_leaves_nothing_unproven() {
    assert_nothing_stays_unproven(|| Network::mesh(3, |_, _| {}));
}

#[test]
fn nor_does_it_at_a_peer_that_it_has_not_dialled() {
    assert_nothing_stays_unproven(|| {
        Network::new(&[&[CAROL], &[ALICE, CAROL], &[ALICE]], |_, it| it.discovers = false)
    });
}

/// Alice saw Bob hold her payment just before he lost it. Her Done is the last that he hears of her.
#[test]
fn a_done_that_crosses_the_news_of_damage_covers_nothing() {
    let mut network = Network::line(2);
    let payment = network.load(&[ALICE], 1, seconds(1));
    network.run_for(seconds(10));
    network.intercept(ALICE, |_, _| None);
    network.damage(BOB, &payment[0]);
    network.run_for(milliseconds(100));
    network.forge(ALICE, BOB, Message::Handover(HandoverStep::Done));
    network.run_for(milliseconds(500));
    assert_eq!(network.peers(BOB, |peer| peer.is_unverified_peer), [ALICE].into());
}
