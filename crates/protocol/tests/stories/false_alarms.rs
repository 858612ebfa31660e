//! Strangers that only dial, and make no transaction, must not have an idle network turn its clients away.

use tidewire_protocol::wire::{Backpressure, Outcome, Reason};
use tidewire_protocol::{Config, Event, Message, Verdict};

use crate::interceptors::{false_offer, pull_everything};
use crate::network::Network;
use crate::overload::payment;
use crate::*;

const LISTENERS: usize = 12;
const DIALLERS: usize = 12;
/// A third of the netgroups that dial each listener.
const STRANGERS: usize = 12;

/// The share of 100 submissions a second that the listeners refuse in a minute.
fn refused(is_behind: bool) -> f64 {
    let (mut network, listeners) = (Network::mesh(LISTENERS, |_, _| {}), Vec::from_iter(0..LISTENERS));
    let dialler = Config { discovers: false, ..Config::default() };
    (0..DIALLERS).for_each(|_| _ = network.join(dialler.clone(), &listeners));
    let strangers = [(); STRANGERS].map(|()| network.join(Config { upstream: 0, ..dialler.clone() }, &listeners));
    network.run_for(seconds(5));
    network.load(&listeners, 100, seconds(20));
    for stranger in strangers {
        network.make_puppet(stranger);
        let word = Message::Backpressure(Backpressure { is_behind, sees_overload: false });
        listeners.iter().for_each(|&listener| network.forge(stranger, listener, word.clone()));
    }
    let (mut refused, pull) = (0, pull_everything(network.now_ms(), 20));
    for number in 0..6000 {
        if number % 100 == 0 {
            listeners.iter().for_each(|&listener| network.forge(strangers[0], listener, pull.clone()));
        }
        let transaction = network.transaction();
        let ticket = network.submit(number % LISTENERS, &transaction);
        refused += u32::from(matches!(network.verdict(ticket), Some(Verdict::Busy(_))));
        network.run_for(milliseconds(10));
    }
    f64::from(refused) / 6000.0
}

#[test]
fn strangers_that_only_pull_make_nobody_busy() {
    assert_eq!(refused(false), 0.0);
}

#[test]
fn nor_do_strangers_that_also_say_that_they_are_behind() {
    assert_eq!(refused(true), 0.0);
}

/// Their own lines carry a fifth of the flood, and they are most of the listeners' inbound peers.
#[test]
fn nor_do_strangers_that_really_are_under_a_heavy_flood() {
    let (mut network, listeners) = (Network::mesh(4, |_, _| {}), [0, 1, 2, 3]);
    network.load_with(&listeners, 1500, seconds(15), payment);
    for _ in 0..6 {
        let stranger = network.join(Config { discovers: false, ..Config::default() }, &listeners);
        network.limit_downlink(stranger, 120_000);
    }
    let is_alarm = |it: &Message| matches!(it, Message::Backpressure(word) if word.sees_overload);
    let alarms = network.overhear(ALICE, move |_, message| is_alarm(message));
    network.load_with(&listeners, 1500, seconds(30), payment);
    assert!(!alarms.take().is_empty(), "they were not noticed");
}

/// The stranger claims a million, and bears that out with a few valid transactions for each pull.
#[test]
fn a_strangers_claims_do_not_keep_a_node_saying_that_it_is_behind() {
    let (mut network, slow) = (Network::mesh(8, |_, _| {}), 7);
    let stranger = network.join(Config { discovers: false, ..Config::default() }, &[slow]);
    network.run_for(seconds(2));
    network.make_puppet(stranger);
    network.limit_downlink(slow, 640_000);
    let said = network
        .overhear(slow, move |to, it| to == stranger && matches!(it, Message::Pull(_) | Message::Backpressure(_)));
    network.load_with(&[0, 1, 2, 3, 4, 5, 6], 2000, seconds(10), payment);
    for _ in 0..20 {
        if network.events(slow, Event::FellBehind) == 0 {
            network.load_with(&[0, 1, 2, 3, 4, 5, 6], 2000, seconds(1), payment);
        }
    }
    let mut words = Vec::new();
    for _ in 0..200 {
        network.forge(stranger, slow, false_offer(network.now_ms()));
        network.run_for(milliseconds(200));
        for (_, message) in said.take() {
            match message {
                Message::Backpressure(word) => words.push(word.is_behind),
                Message::Pull(pull) => {
                    let stamp = pull.slices[0].slice.start_ms();
                    let transactions = (0..pull.limit.min(8)).map(|_| network.stamped(stamp, &[])).collect();
                    network.forge(stranger, slow, Message::Bodies { reason: Reason::Pulled, transactions });
                    network.forge(stranger, slow, Message::PullEnd(vec![Outcome::Truncated; pull.slices.len()]));
                }
                _ => {}
            }
        }
    }
    assert!(network.events(slow, Event::FellBehind) > 0 && words.contains(&true), "it was never behind: {words:?}");
    assert_eq!(words.last(), Some(&false));
}
