//! A node that starts on a full machine fetches its backlog before it does anything for each of its peers.

use tidewire_protocol::{Config, Event};
use tidewire_transaction::Transaction;

use crate::network::Network;
use crate::{milliseconds, seconds};

const PEERS: usize = 24;

/// A listener with many peers has missed 10 s. It starts again with a processor once in so many milliseconds, and with a line that
/// needs 4 s for its backlog. Returns it, and what it had missed.
fn restarted(turn_ms: u64) -> (Network, usize, Vec<Transaction>) {
    let (mut network, peers) = (Network::mesh(PEERS, |_, config| config.outbound = 4), Vec::from_iter(0..PEERS));
    let node = network.join(Config { listens: true, discovers: false, outbound: PEERS, ..Config::default() }, &peers);
    network.run_for(seconds(5));
    network.cut_off([node]);
    let missed = network.load(&peers, 600, seconds(10));
    network.limit_downlink(node, missed.iter().map(|it| it.size() as u32).sum::<u32>() / 4);
    network.ration(node, milliseconds(turn_ms));
    network.heal();
    network.restart(node);
    (network, node, missed)
}

/// Runs it until it is whole. Returns for how many tenths of a second it put diallers off.
fn catch_up(network: &mut Network, node: usize, missed: &[Transaction]) -> usize {
    let mut put_off = Vec::new();
    while !network.is_whole(node) {
        assert!(put_off.len() < 300, "it has not caught up in 30 s");
        network.run_for(milliseconds(100));
        put_off.push(network.relay(node).puts_off_diallers());
    }
    assert!(network.holds_all(node, missed));
    assert!(put_off.iter().rev().take(15).all(|it| !it), "its diallers have had no time to come back");
    assert!(put_off.iter().skip(155).all(|it| !it), "they have waited for over 15 s");
    put_off.iter().filter(|it| **it).count()
}

#[test]
fn a_listener_that_starts_short_of_time_puts_its_diallers_off_and_splits_with_few_peers() {
    let (mut network, node, missed) = restarted(200);
    assert!(catch_up(&mut network, node, &missed) > 0);
    let splits = network.events(node, Event::Split);
    assert!(splits <= 3 * PEERS as u64, "{splits}");
}

#[test]
fn one_that_has_time_puts_nobody_off() {
    let (mut network, node, missed) = restarted(0);
    assert_eq!(catch_up(&mut network, node, &missed), 0);
}

#[test]
fn nor_does_one_that_falls_behind_later() {
    let (mut network, node, missed) = restarted(0);
    catch_up(&mut network, node, &missed);
    network.cut_off([node]);
    network.load(&[0, 1], 600, seconds(5));
    network.ration(node, milliseconds(200));
    network.heal();
    let mut was_behind = false;
    for _ in 0..50 {
        network.run_for(milliseconds(200));
        was_behind |= network.status(node).is_behind;
        assert!(!network.relay(node).puts_backlog_first() && !network.relay(node).puts_off_diallers());
    }
    assert!(was_behind);
}

#[test]
fn they_wait_for_fifteen_seconds_at_most_however_long_the_backlog_takes() {
    let (mut network, node, missed) = restarted(200);
    network.limit_downlink(node, missed.iter().map(|it| it.size() as u32).sum::<u32>() / 30);
    network.run_for(seconds(14));
    assert!(network.relay(node).puts_backlog_first() && network.relay(node).puts_off_diallers());
    network.run_for(milliseconds(1700));
    assert!(!network.relay(node).puts_backlog_first() && !network.relay(node).puts_off_diallers());
    assert!(!network.holds_all(node, &missed));
}
