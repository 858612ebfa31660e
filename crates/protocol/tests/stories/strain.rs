//! Sweeps wait for a heal that strains a node. A stranger can imitate one, so that wait must fit into a heal's time.

use rand::{Rng, SeedableRng};
use tidewire_protocol::Config;
use tidewire_transaction::Transaction;

use crate::fairness::Feeder;
use crate::milliseconds;
use crate::network::Network;

const LISTENERS: [usize; 8] = [0, 1, 2, 3, 4, 5, 6, 7];
const CUT_TENTHS: usize = 900;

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
