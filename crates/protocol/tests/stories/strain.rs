//! Sweeps wait for a heal that strains a node. A stranger can imitate one, so that wait must fit into a heal's time.

use rand::{Rng, SeedableRng};
use tidewire_protocol::Config;
use tidewire_transaction::Transaction;

use crate::fairness::Feeder;
use crate::interceptors::is_delivery;
use crate::network::Network;
use crate::unproven::run_without_404;
use crate::{ALICE, BOB, CAROL, milliseconds, seconds};

const LISTENERS: [usize; 8] = [0, 1, 2, 3, 4, 5, 6, 7];
const CUT_TENTHS: usize = 900;
const PEERS: usize = 24;

/// A node that only dials is cut off for 90 s, and accepts 45 payments. From so many seconds before the heal, a stranger
/// gives one listener so many old stamps a second. Returns the seconds from the heal until all listeners have the payments.
///
/// The `jittery` listeners are honest, but in four seconds of five their lines hold up what they receive.
fn heal_seconds(fed_for: usize, old_per_second: usize, jittery: &[usize]) -> usize {
    let mut network = Network::mesh(LISTENERS.len(), |_, _| {});
    let dialler = network.join(Config { discovers: false, ..Config::default() }, &LISTENERS);
    let (mut feeder, mut random) = (Feeder::new(&mut network, 0), rand_chacha::ChaCha8Rng::seed_from_u64(1));
    let mut payments = Vec::new();
    network.cut_off([dialler]);
    for tenth in 0..2 * CUT_TENTHS {
        for _ in 0..if tenth + 10 * fed_for >= CUT_TENTHS { old_per_second / 10 } else { 0 } {
            let stamp = network.now_ms() - random.random_range(10_000..6_900_000);
            feeder.stock.push(Transaction::new(stamp, &[], &random.random::<[u8; 6]>()).unwrap());
        }
        feeder.act(&mut network);
        jittery.iter().for_each(|&node| network.starve(node, milliseconds(if tenth % 50 < 10 { 0 } else { 150 })));
        network.load(&LISTENERS, 50, milliseconds(100));
        if tenth < CUT_TENTHS && tenth % 20 == 0 {
            payments.push(network.transaction());
            network.accept(dialler, &payments[payments.len() - 1]);
        } else if tenth == CUT_TENTHS {
            network.heal();
        } else if tenth > CUT_TENTHS && LISTENERS.iter().all(|&node| network.holds_all(node, &payments)) {
            return (tenth - CUT_TENTHS).div_ceil(10);
        }
    }
    usize::MAX
}

#[test]
fn old_stamps_and_two_jittery_peers_do_not_make_a_heal_late() {
    let seconds = [4, 6, 10].map(|fed_for| heal_seconds(fed_for, 150, &[6, 7]));
    assert!(seconds.iter().all(|&it| it <= 30), "{seconds:?}");
}

#[test]
fn nor_do_more_of_both_while_the_processors_have_time() {
    let seconds = heal_seconds(15, 400, &[4, 5, 6, 7]);
    assert!(seconds <= 30, "{seconds}");
}

/// A node with many peers and a thin line has been cut off for 20 s, and is now catching up, with a processor five times a second.
/// Returns it, and what it had missed.
fn in_the_middle_of_a_heal() -> (Network, usize, Vec<Transaction>) {
    let (mut network, listeners) = (Network::mesh(PEERS, |_, config| config.outbound = 4), Vec::from_iter(0..PEERS));
    let dialler = network.join(Config { discovers: false, outbound: PEERS, ..Config::default() }, &listeners);
    network.run_for(seconds(5));
    network.cut_off([dialler]);
    let missed = network.load(&listeners, 400, seconds(20));
    network.limit_downlink(dialler, 80_000);
    network.ration(dialler, milliseconds(200));
    network.heal();
    network.run_for(seconds(8));
    assert!(network.status(dialler).peers.len() == PEERS && !network.holds_all(dialler, &missed));
    (network, dialler, missed)
}

#[test]
fn if_it_then_crashes_it_denies_nothing_and_is_whole_once_they_are_back() {
    let (mut network, dialler, missed) = in_the_middle_of_a_heal();
    let newcomer = network.join(Config { listens: true, ..Config::default() }, &[]);
    network.cut_off([dialler, newcomer]);
    network.ration(dialler, milliseconds(0));
    network.limit_downlink(dialler, 10_000_000);
    network.restart(dialler);
    network.introduce(dialler, newcomer);
    run_without_404(&mut network, dialler, &missed, 40);
    network.heal();
    run_without_404(&mut network, dialler, &missed, 30);
    assert!(network.holds_all(dialler, &missed) && network.is_whole(dialler));
    assert!(network.status(dialler).unproven_ms.is_empty());
}

#[test]
fn if_some_of_them_never_come_back_it_proves_what_they_had_described() {
    let (mut network, dialler, missed) = in_the_middle_of_a_heal();
    network.cut_off(0..PEERS / 2);
    network.ration(dialler, milliseconds(0));
    network.limit_downlink(dialler, 10_000_000);
    network.restart(dialler);
    run_without_404(&mut network, dialler, &missed, 60);
    assert!(network.holds_all(dialler, &missed) && network.is_whole(dialler));
    let unproven_ms = network.status(dialler).unproven_ms;
    assert!(unproven_ms.is_empty(), "{unproven_ms:?}");
}

#[test]
fn a_node_that_was_short_of_time_and_stops_just_after_a_peer_has_shown_more_does_not_deny_that() {
    let mut network = Network::mesh(LISTENERS.len(), |_, config| config.outbound = 4);
    let dialler = network.join(Config { discovers: false, outbound: 9, ..Config::default() }, &LISTENERS);
    let holder = network.join(Config { listens: true, ..Config::default() }, &[]);
    let hers = network.load(&[holder], 2, seconds(5));
    network.cut_off([dialler]);
    network.load(&LISTENERS, 400, seconds(20));
    network.limit_downlink(dialler, 80_000);
    network.ration(dialler, milliseconds(200));
    network.heal();
    network.run_for(seconds(8));
    network.ration(dialler, milliseconds(0));
    network.limit_downlink(dialler, 10_000_000);
    network.intercept(holder, |_, it| (!is_delivery(&it)).then_some(it));
    network.introduce(dialler, holder);
    // The first echo comes after 0.5 s, and the next tick after 0.6 s.
    network.run_for(milliseconds(550));
    network.cut_off([holder]);
    network.restart(dialler);
    run_without_404(&mut network, dialler, &hers, 60);
}

/// T83. Carol fetches Alice's backlog for a minute, with a
/// processor five times a second. Meanwhile Bob gains one payment from before the cut.
#[test]
fn a_node_that_is_short_of_time_finds_an_old_payment_beside_a_long_backlog() {
    let mut network =
        Network::new(&[&[], &[], &[ALICE, BOB]], |node, it| (it.listens, it.discovers) = (node != CAROL, false));
    let old = network.transaction();
    network.run_for(seconds(10));
    network.cut_off([ALICE]);
    let missed = network.load(&[ALICE], 1000, seconds(60));
    network.limit_downlink(CAROL, 80_000);
    network.ration(CAROL, milliseconds(200));
    network.heal();
    network.run_for(seconds(10));
    network.salvage(BOB, &old);
    network.run_for(seconds(32));
    let was_in_time = network.holds(CAROL, &old);
    assert!(!network.holds_all(CAROL, &missed));
    network.run_for(seconds(120));
    assert!(network.holds(CAROL, &old) && network.holds_all(CAROL, &missed));
    assert!(was_in_time, "it waits for the backlog");
}

/// A known issue: `journal/bugs/open/T83-starved-node-does-not-sweep.md`. Here each of twelve peers gains one.
#[test]
#[should_panic(expected = "some wait for the backlog")]
fn so_it_should_at_each_of_many_peers() {
    let (peers, node) = (Vec::from_iter(0..13), 13);
    let mut dialled = vec![&[][..]; peers.len()];
    dialled.push(&peers);
    let mut network = Network::new(&dialled, |at, it| (it.listens, it.discovers) = (at != node, false));
    let old = Vec::from_iter((1..node).map(|_| network.transaction()));
    network.run_for(seconds(10));
    network.cut_off([ALICE]);
    let missed = network.load(&[ALICE], 1000, seconds(60));
    network.limit_downlink(node, 80_000);
    network.ration(node, milliseconds(200));
    network.heal();
    network.run_for(seconds(10));
    (1..).zip(&old).for_each(|(peer, payment)| network.salvage(peer, payment));
    network.run_for(seconds(32));
    assert!(!network.holds_all(node, &missed));
    assert!(network.holds_all(node, &old), "some wait for the backlog");
}
