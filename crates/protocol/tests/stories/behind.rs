//! Nodes that are behind, or whose peers are, go on giving 404s.

use std::time::Duration;

use crate::network::{Answer, Network, Question};
use crate::{milliseconds, seconds};

/// Asks each of these nodes for a fresh payment that nobody has, five times a second. Returns the share that got no 404.
fn refused_at(network: &mut Network, nodes: &[usize], time: Duration, mut pay: impl FnMut(&mut Network)) -> f64 {
    let mut tickets = Vec::new();
    for _ in 0..time.as_millis() / 200 {
        pay(network);
        let id = *network.stamped(network.now_ms() - 2000, &[]).id();
        tickets.extend(nodes.iter().map(|&node| network.ask(node, Question::Id(id))));
    }
    network.await_answers();
    let refused = tickets.iter().filter(|&&ticket| network.answer(ticket) != Some(Answer::Denied)).count();
    refused as f64 / tickets.len() as f64
}

/// W261.
#[test]
fn a_slow_holders_backlog_is_not_denied_though_all_other_peers_are_prompt() {
    for ahead_ms in [0, 85_000] {
        let (mut network, holder) = (Network::mesh(10, |_, _| {}), 9);
        let askers = Vec::from_iter((0..holder).filter(|&node| network.upstream(node).contains(&holder)));
        network.limit_uplink(holder, 20_000);
        network.send_buffer = 64_000;
        let backlog = Vec::from_iter((0..6000).map(|at| network.stamped(network.now_ms() + ahead_ms + at / 2, &[])));
        backlog.iter().for_each(|it| network.accept(holder, it));
        network.run_for(seconds(5));
        for _ in 0..40 {
            askers.iter().for_each(|&node| network.assert_undenied(node, &backlog));
            network.load(&askers, 200, milliseconds(500));
        }
        assert!(!network.holds_all(askers[0], &backlog), "it came too soon");
    }
}

/// A known issue: `journal/bugs/open/T180-starved-machines-stop-answers.md`. Four listeners of twenty read seconds late, and have
/// clients like the others.
#[test]
#[should_panic(expected = "are refused")]
fn a_few_starved_listeners_stop_no_404s_at_the_others() {
    for lag_ms in [1500, 3000, 5000] {
        let (mut network, all) = (Network::mesh(20, |_, _| {}), Vec::from_iter(0..20));
        let pay = |network: &mut Network| {
            for &node in &all {
                let payment = network.transaction();
                network.submit(node, &payment);
                network.run_for(milliseconds(10));
            }
        };
        (0..25).for_each(|_| pay(&mut network));
        for &node in &all[..4] {
            network.starve(node, milliseconds(lag_ms));
            network.ration(node, milliseconds(200));
        }
        let refused = refused_at(&mut network, &all[4..], seconds(40), pay);
        assert!(refused <= 0.01, "{refused} are refused beside a lag of {lag_ms} ms");
    }
}

/// All three listeners are fetching Dave's backlog, so each has only outbound peers that are behind.
#[test]
fn nodes_that_fetch_a_backlog_deny_none_of_it_and_answer_for_other_stamps() {
    let (mut network, dave) = (Network::mesh(4, |node, it| it.max_upload = [0, 0, 0, 40_000][node].try_into().ok()), 3);
    network.cut_off([dave]);
    let his = network.load(&[dave], 1000, seconds(12));
    network.run_for(seconds(10));
    network.heal();
    network.run_for(seconds(6));
    let refused = refused_at(&mut network, &[0, 1, 2], seconds(5), |network| {
        network.run_for(milliseconds(200));
        for node in 0..3 {
            assert!(!network.is_ready(node));
            network.assert_undenied(node, &[his[0].clone(), his[6000].clone(), his[11_999].clone()]);
        }
    });
    assert!(refused <= 0.01, "{refused} are refused");
}
