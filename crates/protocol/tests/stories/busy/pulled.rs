//! Submissions that get no receipts, since they leave by pulls. Bob takes them, and reaches Carol only through Alice.

use tidewire_protocol::{Config, Room, Verdict};

use crate::bypass::around_a_full_node;
use crate::network::Network;
use crate::overload::payment;
use crate::*;

const ENDS: &[&[usize]] = &[&[], &[ALICE], &[ALICE]];
/// It carries about 500 payments a second.
const LINE: u32 = 200_000;

fn cap(capped: usize) -> impl Fn(usize, &mut Config) {
    move |node, config| {
        config.discovers = false;
        config.max_upload = u64::from(LINE).try_into().ok().filter(|_| node == capped);
    }
}

/// Offers Bob so many a second for three minutes, and calls `each_tenth` meanwhile. Of the last minute, returns how many a second he
/// accepted, and the longest that Carol lacked one.
fn offer(network: &mut Network, rate: usize, each_tenth: impl Fn(&mut Network, usize)) -> (usize, Duration) {
    offer_unevenly(network, |_| rate / 10, each_tenth)
}

/// The same, with a `count` for each tenth of a second.
fn offer_unevenly(
    network: &mut Network,
    count: impl Fn(usize) -> usize,
    each_tenth: impl Fn(&mut Network, usize),
) -> (usize, Duration) {
    let (mut lacked, mut accepted, mut longest) = (std::collections::VecDeque::new(), 0, Duration::ZERO);
    for tenth in 0..1800 {
        each_tenth(network, tenth);
        for _ in 0..count(tenth) {
            let payment = payment(network);
            let ticket = network.submit(BOB, &payment);
            if network.verdict(ticket) == Some(Verdict::Held) {
                accepted += usize::from(tenth >= 1200);
                lacked.push_back((network.now(), payment));
            }
        }
        network.run_for(milliseconds(100));
        while lacked.pop_front_if(|(_, payment)| network.holds(CAROL, payment)).is_some() {}
        if let Some((at, _)) = lacked.front().filter(|_| tenth >= 1200) {
            longest = longest.max(network.now() - *at);
        }
    }
    println!("{} a second were accepted, and took up to {longest:?}", accepted / 60);
    (accepted / 60, longest)
}

#[track_caller]
fn assert_paced(build: impl Fn() -> Network, accepted_min: usize) {
    for rate in [600, 1000, 2000] {
        let (accepted, longest) = offer(&mut build(), rate, |_, _| {});
        assert!(longest < seconds(15) && accepted > accepted_min, "{accepted} of {rate} took up to {longest:?}");
    }
}

#[test]
fn a_capped_node_behind_a_full_peer_accepts_only_what_leaves() {
    assert_paced(|| around_a_full_node(ENDS, cap(BOB)), 300);
}

#[test]
fn so_does_one_whose_full_peer_has_the_cap() {
    assert_paced(|| around_a_full_node(ENDS, cap(ALICE)), 300);
}

/// T270.
#[test]
fn what_crosses_its_cap_takes_under_ten_seconds() {
    let (_, longest) = offer(&mut around_a_full_node(ENDS, cap(ALICE)), 1000, |_, _| {});
    assert!(longest < seconds(10), "they took up to {longest:?}");
}

fn behind_a_thin_line(seeds: &[&[usize]]) -> Network {
    let mut network = around_a_full_node(seeds, |_, config| config.discovers = false);
    network.limit_uplink(BOB, LINE);
    network
}

#[test]
fn so_does_one_with_a_thin_line() {
    assert_paced(|| behind_a_thin_line(ENDS), 300);
}

#[test]
fn so_does_one_that_makes_no_first_hops() {
    let configure = |node, config: &mut Config| {
        cap(BOB)(node, config);
        config.first_hops = 0;
    };
    assert_paced(|| Network::new(ENDS, configure), 300);
}

/// Each payment has to leave twice.
#[test]
fn so_does_one_that_gets_receipts_from_a_dead_end() {
    let seeds: &[&[usize]] = &[&[], &[ALICE, 3], &[ALICE], &[]];
    assert_paced(|| around_a_full_node(seeds, cap(BOB)), 120);
    assert_paced(|| behind_a_thin_line(seeds), 120);
}

/// N121. The flood goes first, and leaves the circuit a tenth of the cap.
#[test]
fn and_though_the_dead_end_alone_takes_nearly_all_of_the_cap() {
    for rate in [410, 440, 470] {
        let mut network = around_a_full_node(&[&[], &[ALICE, 3], &[ALICE], &[]], cap(BOB));
        let (accepted, longest) = offer(&mut network, rate, |_, _| {});
        assert!(longest < seconds(10) && accepted > 120, "{accepted} of {rate} took up to {longest:?}");
    }
}

/// N120. Each comes in half a second, and takes the line 14.
#[test]
fn so_does_one_that_is_offered_bursts() {
    let mut network = around_a_full_node(ENDS, cap(ALICE));
    let (accepted, longest) = offer_unevenly(&mut network, |tenth| if tenth % 100 < 5 { 1400 } else { 0 }, |_, _| {});
    assert!(longest < seconds(15) && accepted > 120, "{accepted} took up to {longest:?}");
}

/// T236. A payment takes several seconds to cross, whatever the load.
#[test]
fn a_long_way_does_not_keep_clients_out_once_they_have_been_paced() {
    let mut network = around_a_full_node(ENDS, cap(BOB));
    network.starve(ALICE, milliseconds(500));
    network.offer(BOB, 2000, seconds(20));
    assert_eq!(offer(&mut network, 100, |_, _| {}).0, 100, "clients are still refused");
}

fn give_alice_room(network: &mut Network, has_room: bool) {
    network.pool(ALICE).room = if has_room { Room::Plenty } else { Room::Full };
}

#[test]
fn a_full_peer_that_has_room_now_and_then_costs_clients_nothing() {
    let mut network = around_a_full_node(ENDS, |_, _| {});
    let (accepted, longest) = offer(&mut network, 1000, |network, tenth| give_alice_room(network, tenth % 60 >= 57));
    assert!(accepted == 1000 && longest < seconds(10));
}

#[test]
fn circuits_last_though_it_is_never_full_for_a_whole_second() {
    let mut network = around_a_full_node(ENDS, |_, _| {});
    let claims = network.overhear(ALICE, |_, message| *message == tidewire_protocol::Message::Full(0));
    let (accepted, longest) = offer(&mut network, 300, |network, tenth| give_alice_room(network, tenth % 8 == 0));
    assert!(claims.borrow().is_empty(), "she has said that she has room");
    assert!(accepted == 300 && longest < seconds(10));
}
