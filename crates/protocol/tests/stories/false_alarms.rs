//! Strangers that only dial, and make no transaction, must not have an idle network turn its clients away.

use tidewire_protocol::wire::Backpressure;
use tidewire_protocol::{Config, Message, Verdict};

use crate::interceptors::pull_everything;
use crate::network::Network;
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
