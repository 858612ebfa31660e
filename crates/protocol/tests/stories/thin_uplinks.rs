//! A node that is offered more than its uplink carries must notice, however thin the line.

use tidewire_protocol::{Config, Verdict};

use crate::network::Network;
use crate::overload::payment;
use crate::*;

/// Under 192 kB are offered in 9 s. What is accepted after 30 s, by when the node has had all the time that it needs to
/// notice, must be at a peer within 10 s.
/// A known issue: `journal/bug-T1-thin-uplink-never-busy.md`.
#[test]
#[should_panic(expected = "took over 10 s")]
fn a_node_on_a_very_thin_line_accepts_only_what_leaves_in_time() {
    let mut network = Network::mesh(4, |_, _| {});
    let thin = network.join(Config { discovers: false, ..Config::default() }, &[0, 1, 2, 3]);
    network.run_for(seconds(5));
    network.limit_uplink(thin, 14_000);
    let mut rounds = Vec::new();
    for second in 0..90 {
        rounds.push(network.offer(thin, 200, seconds(1)));
        let refused = 200 * rounds.len() - rounds.iter().map(Vec::len).sum::<usize>();
        assert!(
            second < 39 || network.holds_all(ALICE, &rounds[second - 9]),
            "second {} took over 10 s, and {refused} submissions have been answered busy",
            second - 9
        );
    }
    let accepted: usize = rounds[30..].iter().map(Vec::len).sum();
    assert!(accepted > 60 * 140 / 4, "only {accepted} were accepted in a minute");
}

/// A known issue: `journal/bug-T3-busy-with-an-idle-uplink.md`.
#[test]
#[should_panic(expected = "she turns clients away")]
fn a_node_whose_backlog_has_arrived_takes_clients_again() {
    let mut network = Network::mesh(4, |_, _| {});
    network.limit_uplink(ALICE, 100_000);
    let accepted = network.offer(ALICE, 2000, seconds(3));
    assert!(network.status(ALICE).busy.is_some(), "her uplink was not found thin");
    network.limit_uplink(ALICE, 100_000_000);
    for _ in 0..60 {
        if !(0..4).all(|node| network.holds_all(node, &accepted)) {
            network.offer(ALICE, 10, seconds(1));
        }
    }
    network.assert_everywhere(&accepted);
    network.offer(ALICE, 10, seconds(3));
    let taken = network.offer(ALICE, 10, seconds(5)).len();
    assert_eq!(taken, 50, "all has been everywhere for 3 s and her line is idle, but she turns clients away");
}

/// Offers a node so many payments of 400 bytes a second, in batches, while its uplink falls to `line` for 30 s. Another
/// node has clients too. All that is accepted must be everywhere in 10 s, and half of the line must be put to use.
#[track_caller]
fn assert_busy_in_time(mut network: Network, (thin, other): (usize, usize), rate: usize, line: u32) {
    let (mut pending, mut accepted, mut slowest) = (Vec::new(), 0, 0);
    network.run_for(seconds(5));
    let nodes = Vec::from_iter(network.peers(other, |_| true).into_iter().chain([other]));
    for step in 0..35 * 20 {
        if step == 5 * 20 {
            network.limit_uplink(thin, line);
            accepted = 0;
        }
        for node in [vec![thin; rate / 20], vec![other; 5]].concat() {
            let payment = payment(&mut network);
            let ticket = network.submit(node, &payment);
            if network.verdict(ticket) == Some(Verdict::Held) {
                accepted += u32::from(node == thin);
                pending.push(payment);
            }
        }
        network.run_for(milliseconds(50));
        pending.retain(|payment| !nodes.iter().all(|&node| network.holds(node, payment)));
        slowest = slowest.max(pending.first().map_or(0, |oldest| network.now_ms() - oldest.id().created_ms));
    }
    assert!(slowest <= 10_000, "one took {slowest} ms");
    assert!(accepted * 400 > 30 * line / 2, "only {accepted} were accepted");
}

/// A known issue: `journal/bug-T2-accepted-before-noticing.md`.
/// This line goes on sending what a closed link was given, as a router with a deep queue does.
#[test]
#[should_panic(expected = "one took")]
fn a_listener_whose_line_turns_thin_says_busy_in_time() {
    assert_busy_in_time(Network::mesh(7, |_, _| {}), (ALICE, BOB), 1000, 125_000);
}
