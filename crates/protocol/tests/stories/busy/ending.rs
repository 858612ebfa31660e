//! `busy` ends within about 15 s of its cause (`journal/bugs/closed/T402-busy-outlasts-a-thin-spell.md`).

use tidewire_protocol::{Config, Verdict};
use tidewire_transaction::Transaction;

use crate::network::Network;
use crate::*;

/// Offers Alice 200 payments a second. Returns the percentage that she accepts in each second.
fn offer(network: &mut Network, duration_s: usize) -> Vec<usize> {
    let tenth = |network: &mut Network| {
        let is_accepted = |serial: &u8| {
            let ticket = network.submit(ALICE, &Transaction::new(network.now_ms(), &[], &[*serial; 1990]).unwrap());
            network.verdict(ticket) == Some(Verdict::Held)
        };
        let count = (0..20).filter(is_accepted).count();
        network.run_for(milliseconds(100));
        count
    };
    (0..duration_s).map(|_| (0..10).map(|_| tenth(network)).sum::<usize>() / 2).collect()
}

fn ends_within_15_s(diallers: usize, thin_s: usize, line: u32) {
    let mut network = Network::line(1);
    (0..diallers).for_each(|_| {
        network.join(Config { discovers: false, listens: false, ..Config::default() }, &[ALICE]);
    });
    network.run_for(seconds(10));
    network.set_uplink(ALICE, line);
    let meanwhile = offer(&mut network, thin_s);
    assert!(meanwhile[thin_s - 3..].iter().sum::<usize>() < 270, "the line was not too thin: {meanwhile:?}");
    network.set_uplink(ALICE, 100_000_000);
    let after = offer(&mut network, 18);
    assert!(after[15..].iter().all(|&it| it == 100), "{diallers} diallers, thin for {thin_s} s: {after:?}");
}

#[test]
fn a_listener_accepts_everything_within_15_s_of_a_thin_spell() {
    for (diallers, thin_s) in [(16, 45), (24, 20), (8, 45)] {
        ends_within_15_s(diallers, thin_s, 250_000);
    }
}

/// T961: the spell is long enough for a dialler to set the clients' pace.
#[test]
fn a_pace_that_was_set_on_a_thin_line_ends_within_15_s_of_it() {
    ends_within_15_s(4, 60, 125_000);
    ends_within_15_s(8, 60, 250_000);
}

#[test]
fn pulls_that_go_on_over_a_clear_line_do_not_prolong_busy() {
    ends_within_15_s(16, 60, 250_000);
}
