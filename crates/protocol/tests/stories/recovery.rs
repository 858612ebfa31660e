//! How soon a node says again what is absent, once a disk that could not be read is sound.

use tidewire_protocol::wire::Parts;
use tidewire_protocol::{CloseReason, Config, MemoryPool, Message, Room};
use tidewire_transaction::Transaction;

use crate::interceptors::{answers_for_backlog, behave};
use crate::network::{Network, machine_of};
use crate::*;

pub fn refuse_to_compare(_to: usize, mut message: Message) -> Option<Message> {
    match &mut message {
        Message::Echo(echo) => echo.zones.fill(Parts::Refused),
        Message::Parts(parts) => parts.fill(Parts::Refused),
        _ => {}
    }
    Some(message)
}

/// Bob and Carol are wiped while Alice will not say what she holds. She is then away for 8 s, and comes back sound.
fn lose_an_unreadable_holder(network: &mut Network) -> Vec<Transaction> {
    let history = network.load(&[ALICE], 100, seconds(5));
    network.run_for(seconds(10));
    network.intercept(ALICE, refuse_to_compare);
    for node in [BOB, CAROL] {
        *network.pool(node) = MemoryPool::default();
        network.restart_with_new_key(node);
    }
    network.run_for(seconds(6));
    network.restart_with_new_key(ALICE);
    network.cut_off([ALICE]);
    for _ in 0..80 {
        network.run_for(milliseconds(100));
        assert!(!network.is_whole(BOB) && !network.is_whole(CAROL));
    }
    network.intercept(ALICE, behave);
    network.heal();
    history
}

#[test]
fn a_holder_that_left_unheard_is_waited_for_only_until_it_is_back() {
    let mut network = Network::mesh(3, |node, config| config.place = machine_of(node));
    let history = lose_an_unreadable_holder(&mut network);
    let tenths = network.tenths_until_whole(&[ALICE, BOB, CAROL]);
    assert!(tenths <= 150, "{tenths} tenths of a second");
    assert!(network.holds_all(BOB, &history) && network.holds_all(CAROL, &history));
}

/// Only her pseudonym tells that it is the same node.
#[test]
fn so_is_one_that_only_dials() {
    let only_dial = |node, config: &mut Config| config.listens = node != ALICE;
    let mut network = Network::new(&[&[BOB, CAROL], &[CAROL], &[BOB]], only_dial);
    lose_an_unreadable_holder(&mut network);
    network.tenths_until_whole(&[ALICE, BOB, CAROL]);
}

#[test]
fn no_other_dialler_passes_for_her_with_a_copy_of_her_secret_and_she_is_known_after_their_restart() {
    let only_dial = |node, config: &mut Config| config.listens = node != ALICE;
    let mut network = Network::new(&[&[BOB, CAROL], &[CAROL], &[BOB]], only_dial);
    let her_empty_pool = network.pool(ALICE).clone();
    let history = lose_an_unreadable_holder(&mut network);
    network.cut_off([ALICE]);
    [BOB, CAROL].into_iter().for_each(|node| network.restart_with_new_key(node));
    let clone = network.join(Config { discovers: false, ..Config::default() }, &[BOB, CAROL]);
    *network.pool(clone) = her_empty_pool;
    network.restart(clone);
    for _ in 0..600 {
        network.run_for(milliseconds(100));
        assert!(!network.is_whole(BOB) && !network.is_whole(CAROL));
    }
    network.restart_with_new_key(ALICE);
    network.heal();
    network.tenths_until_whole(&[ALICE, BOB, CAROL]);
    assert!(network.holds_all(BOB, &history));
}

#[test]
fn a_node_that_had_no_room_for_a_few_seconds_is_whole_within_three() {
    for tenths in (30..=80).step_by(5) {
        let mut network = Network::mesh(4, |_, _| {});
        network.load(&[ALICE, CAROL], 360, seconds(10));
        network.pool(BOB).room = Room::Full;
        let missed = network.load(&[ALICE, CAROL], 360, milliseconds(100 * tenths));
        network.pool(BOB).room = Room::Plenty;
        for _ in 0..28 {
            network.assert_undenied(BOB, &missed);
            network.load(&[ALICE, CAROL], 360, milliseconds(100));
        }
        assert!(network.is_whole(BOB), "after {tenths} tenths of a second");
    }
}

/// A known issue: `journal/bugs/open/T11-slow-after-failed-reads.md`. The audit's `disks` has these times, and a cut of 4.5 s.
#[test]
#[should_panic(expected = "it is not whole yet")]
fn so_should_it_be_if_it_had_been_cut_off_too() {
    (4000..=6000).step_by(250).for_each(assert_whole_soon_after_a_cut_and_a_full_pool);
}

fn assert_whole_soon_after_a_cut_and_a_full_pool(cut_ms: u64) {
    let mut network = Network::mesh(4, |_, _| {});
    network.load(&[ALICE, CAROL], 360, seconds(10));
    network.hold_up(milliseconds(cut_ms));
    network.load(&[ALICE, CAROL], 360, seconds(4));
    network.pool(BOB).room = Room::Full;
    network.load(&[ALICE, CAROL], 360, seconds(3));
    network.pool(BOB).room = Room::Plenty;
    network.load(&[ALICE, CAROL], 360, seconds(3));
    assert!(network.is_whole(BOB), "it is not whole yet");
}

#[test]
fn so_is_one_that_had_none_at_its_return_among_late_stamps() {
    let mut network = Network::mesh(4, |_, _| {});
    let late_ms = network.now_ms();
    let mut missed = network.load(&[ALICE, CAROL], 360, seconds(10));
    network.restart(BOB);
    network.pool(BOB).room = Room::Full;
    for step in 0..60 {
        missed.extend(network.load(&[ALICE, CAROL], 360, milliseconds(50)));
        let late = network.stamped(late_ms + 64 * (step % 4), &[]);
        network.accept(ALICE, &late);
        missed.push(late);
    }
    network.pool(BOB).room = Room::Plenty;
    for _ in 0..28 {
        network.assert_undenied(BOB, &missed);
        network.load(&[ALICE, CAROL], 360, milliseconds(100));
    }
    assert!(network.is_whole(BOB));
}

#[test]
fn what_peers_have_shown_to_a_node_without_room_stays_owed() {
    let mut network = Network::new(&[&[], &[ALICE], &[]], |_, _| {});
    network.pool(BOB).room = Room::Full;
    let missed = network.load(&[ALICE], 360, seconds(10));
    network.cut_off([ALICE]);
    network.introduce(BOB, CAROL);
    network.run_for(seconds(1));
    network.pool(BOB).room = Room::Plenty;
    for _ in 0..600 {
        network.run_for(milliseconds(100));
        network.assert_undenied(BOB, &missed);
    }
}

/// T200. Bob has long used up his quotas of names.
#[test]
fn a_full_node_fetches_what_damage_has_taken_and_nothing_else() {
    let mut network = Network::mesh(3, |_, _| {});
    let held = network.load(&[BOB], 100, seconds(3));
    network.run_for(seconds(3));
    (network.pool(BOB).room, network.pool(BOB).can_mend) = (Room::Full, true);
    network.load(&[ALICE], 200, seconds(60));
    network.damage(BOB, &held[50]);
    network.load(&[ALICE], 200, seconds(15));
    assert!(network.holds_all(BOB, &held));
    assert_eq!(network.pool(BOB).admitted().len(), held.len());
}

/// Bob accepts a chain whose stamps are so far apart, fills up, and loses the last thousand with their IDs.
fn lose_a_chain(network: &mut Network, kept: usize, step_ms: u64) -> Vec<Transaction> {
    let (start_ms, mut chain) = (network.now_ms() - 30_000, Vec::<Transaction>::new());
    for at in 0..kept + 1000 {
        chain.push(network.stamped(start_ms + step_ms * at as u64, &Vec::from_iter(chain.last())));
        network.accept(BOB, &chain[at]);
        network.run_for(milliseconds(2));
    }
    network.run_for(seconds(5));
    network.assert_everywhere(&chain);
    let pool = network.pool(BOB);
    (pool.room, pool.can_mend, pool.forgets_lost_ids) = (Room::Full, true, true);
    network.load(&[ALICE], 200, seconds(10));
    chain[kept..].iter().for_each(|lost| network.damage(BOB, lost));
    chain
}

/// N140. In the last form, what is left of the slice is too much for one filter.
#[test]
fn a_full_node_gets_a_chain_back_though_it_knows_only_its_slices() {
    for (kept, step_ms, within) in [(100, 0, 3), (100, 20, 3), (17_000, 0, 60)] {
        let mut network = Network::mesh(3, |_, _| {});
        let chain = lose_a_chain(&mut network, kept, step_ms);
        network.load(&[ALICE], 200, seconds(within));
        assert_eq!(network.pool(BOB).admitted().len(), chain.len());
        assert!(network.holds_all(BOB, &chain));
        assert_eq!(network.close_reasons(BOB).iter().find(|it| matches!(it, CloseReason::Violation(_))), None);
    }
}

#[test]
fn a_full_node_mends_a_lost_chain_though_one_peer_never_answers() {
    for silent in [ALICE, CAROL] {
        let mut network = Network::mesh(3, |_, _| {});
        let chain = lose_a_chain(&mut network, 100, 0);
        network.intercept(silent, |to, message| (to != BOB || !answers_for_backlog(&message)).then_some(message));
        network.run_for(seconds(25));
        assert!(network.holds_all(BOB, &chain));
    }
}

/// Ordinary pulls then follow the one for what is lost on the same links, and each answer must find its own.
#[test]
fn a_node_whose_room_comes_and_goes_meanwhile_keeps_its_links() {
    let mut network = Network::mesh(3, |_, _| {});
    let chain = lose_a_chain(&mut network, 100, 20);
    for turn in 0..200 {
        network.pool(BOB).room = if turn % 2 == 0 { Room::Full } else { Room::Plenty };
        network.run_for(milliseconds(10 + turn * 37 % 150));
    }
    assert!(network.holds_all(BOB, &chain));
    assert_eq!(network.close_reasons(BOB).iter().find(|it| matches!(it, CloseReason::Violation(_))), None);
}
