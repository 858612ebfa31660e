//! Handing over the pool before a clean stop.

use std::time::Duration;
use tidewire_protocol::wire::{Echo, Parts};
use tidewire_protocol::{Config, HandoverProgress, Message, Room};

use crate::interceptors::never_announce;
use crate::network::Network;
use crate::*;

/// What the driver allows.
const TIMEOUT: Duration = seconds(4);
const LISTENERS: [usize; 8] = [0, 1, 2, 3, 4, 5, 6, 7];

fn network_with_leaver() -> (Network, usize) {
    let mut network = Network::mesh(LISTENERS.len(), |_, _| {});
    let leaver = network.join(Config { discovers: false, ..Config::default() }, &LISTENERS);
    network.run_for(seconds(5));
    (network, leaver)
}

/// Returns once all have confirmed, or the time is up. `pass` lets so much time go by.
fn stop(network: &mut Network, leaver: usize, mut pass: impl FnMut(&mut Network, Duration)) -> HandoverProgress {
    let deadline_ms = network.now_ms() + TIMEOUT.as_millis() as u64;
    while !network.hand_over(leaver).is_complete() && network.now_ms() < deadline_ms {
        pass(network, milliseconds(50));
    }
    network.hand_over(leaver)
}

/// Passes nothing on, and says that it holds whatever it is asked about.
fn swallow(to: usize, message: Message) -> Option<Message> {
    match never_announce(to, message)? {
        Message::Echo(echo) => Some(Message::Echo(Echo { zones: vec![Parts::Same; echo.zones.len()], ..echo })),
        Message::Offer(_) => None,
        other => Some(other),
    }
}

#[test]
fn one_honest_peer_among_liars_has_everything_when_the_handover_ends() {
    for honest in LISTENERS {
        let (mut network, leaver) = network_with_leaver();
        LISTENERS.into_iter().filter(|&peer| peer != honest).for_each(|liar| network.intercept(liar, swallow));
        let accepted = network.load(&[leaver], 500, seconds(3));
        assert!(stop(&mut network, leaver, Network::run_for).is_complete());
        assert!(network.holds_all(honest, &accepted));
    }
}

#[test]
fn a_peer_that_lacks_something_is_never_counted() {
    let (mut network, leaver) = network_with_leaver();
    network.pool(ALICE).room = Room::Full;
    let transaction = network.transaction();
    network.accept(leaver, &transaction);
    assert_eq!(stop(&mut network, leaver, Network::run_for), HandoverProgress { confirmed: 7, unconfirmed: 1 });
}

#[test]
fn what_an_earlier_run_accepted_is_handed_over_too() {
    let (mut network, leaver) = network_with_leaver();
    network.cut_off([leaver]);
    let accepted = network.load(&[leaver], 500, seconds(3));
    network.heal();
    network.restart(leaver);
    assert!(stop(&mut network, leaver, Network::run_for).is_complete());
    network.assert_everywhere(&accepted);
}

#[test]
fn a_submission_that_is_admitted_meanwhile_is_waited_for() {
    let (mut network, leaver) = network_with_leaver();
    assert!(stop(&mut network, leaver, Network::run_for).is_complete());
    let transaction = network.transaction();
    network.accept(leaver, &transaction);
    assert!(stop(&mut network, leaver, Network::run_for).is_complete());
    network.assert_everywhere(&[transaction]);
}

#[test]
fn a_handover_ends_in_time_under_load_even_from_clients_with_wrong_clocks() {
    for error_ms in [0, 60_000] {
        let (mut network, leaver) = network_with_leaver();
        let (mut accepted, mut serial) = (Vec::new(), 0);
        let mut load = |network: &mut Network, node| {
            serial += 7_919;
            let transaction = network.stamped(network.now_ms() - error_ms + serial % (2 * error_ms + 1), &[]);
            network.accept(node, &transaction);
            network.run_for(milliseconds(5));
            transaction
        };
        accepted.extend((0..2_000).map(|at| load(&mut network, [leaver, ALICE][at % 2])));
        let progress = stop(&mut network, leaver, |network, _| (0..10).for_each(|_| drop(load(network, BOB))));
        assert!(progress.is_complete(), "{progress:?} with errors of up to {error_ms} ms");
        assert!(LISTENERS.into_iter().all(|peer| network.holds_all(peer, &accepted)));
    }
}
