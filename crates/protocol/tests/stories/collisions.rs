use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use tidewire_protocol::{Event, Key, Message, Pool, Salt, Traffic};
use tidewire_transaction::{Transaction, TransactionId};

use crate::interceptors::{never_announce, never_pull};
use crate::network::Network;
use crate::*;

/// Two transactions with the same stamp and the same name. For 32 bits the birthday bound makes that 80,000 tries.
fn grind(created_ms: u64, name: impl Fn(&TransactionId) -> u32) -> [Transaction; 2] {
    let mut seen = BTreeMap::new();
    let mut tries = (0u64..).map(|nonce| Transaction::new(created_ms, &[], &nonce.to_le_bytes()).unwrap());
    tries.find_map(|one| seen.insert(name(one.id()), one.clone()).map(|other| [one, other])).unwrap()
}

#[test]
fn transactions_ground_to_collide_under_a_known_announcement_salt_both_arrive() {
    let mut network = Network::line(2);
    let naming = network.learn_naming(BOB);
    let collisions = grind(network.now_ms(), |id| naming.short_id(id).tag);
    network.accept(BOB, &collisions[0]);
    network.accept(ALICE, &collisions[1]);
    network.run_for(seconds(1));
    network.assert_everywhere(&collisions);
    assert_eq!((network.events(BOB, Event::Collision), network.events(BOB, Event::Pull)), (1, 0));
}

#[test]
fn a_peer_that_repeats_a_short_id_is_asked_for_the_collision_at_once() {
    let mut network = Network::new(&[&[], &[ALICE]], |_, config| config.short_id_bits = 8);
    let transactions = network.load(&[ALICE], 2000, seconds(1));
    network.run_for(milliseconds(400));
    network.assert_everywhere(&transactions);
    assert!(network.events(BOB, Event::Collision) > 300);
    assert_eq!((network.events(BOB, Event::Repaired), network.received(BOB, Traffic::Duplicates)), (0, 0));
}

#[test]
fn transactions_ground_to_collide_under_a_known_sketch_salt_both_arrive() {
    // Each node holds one of a pair, and only the repair can tell. Returns the salts of each one's first pull.
    let tell = |pair: &dyn Fn(u64) -> [Transaction; 2]| {
        let mut network = Network::line(2);
        let salts = Rc::new([Cell::new(None::<Salt>), Cell::new(None)]);
        for node in [ALICE, BOB] {
            let ear = salts.clone();
            network.intercept(node, move |to, message| {
                if let Message::Pull(pull) = &message {
                    ear[node].set(ear[node].get().or(Some(pull.salt)));
                }
                never_announce(to, message)
            });
        }
        let pair = pair(network.now_ms());
        network.accept(ALICE, &pair[0]);
        network.accept(BOB, &pair[1]);
        network.run_for(seconds(20));
        network.assert_everywhere(&pair);
        (salts[BOB].get().unwrap(), network.events(BOB, Event::Pull))
    };
    // The network is deterministic, so a rehearsal gives the attacker the salt that Bob is going to draw.
    let (salt, pulls) = tell(&|now_ms| [b"a", b"b"].map(|payload| Transaction::new(now_ms, &[], payload).unwrap()));
    assert_eq!(pulls, 1);
    let (same_salt, pulls) = tell(&|now_ms| grind(now_ms, |id| salt.element(Key::of(&id.hash))));
    assert_eq!((same_salt, pulls), (salt, 2), "Bob's first pull is fooled");
}

#[test]
fn everything_arrives_even_when_short_ids_are_so_narrow_that_collisions_never_stop() {
    let mut network = Network::mesh(6, |_, config| config.short_id_bits = 8);
    let transactions = network.load(&[ALICE, BOB, CAROL], 2000, seconds(5));
    network.run_for(seconds(10));
    network.assert_everywhere(&transactions);
    let collisions = |node| network.events(node, Event::Collision) + network.events(node, Event::Repaired);
    assert!((0..6).map(collisions).sum::<u64>() > 6 * 1000);
}

#[test]
fn what_joins_a_stuffed_slice_floods_though_every_short_id_in_it_is_taken() {
    let mut network = Network::new(&[&[], &[ALICE]], |_, config| config.short_id_bits = 8);
    let created_ms = network.now_ms() - 60_000;
    for _ in 0..66_000 {
        let stuffing = network.stamped(created_ms, &[]);
        [ALICE, BOB].into_iter().for_each(|node| _ = network.pool(node).insert(&stuffing, 0));
    }
    [ALICE, BOB].into_iter().for_each(|node| network.restart(node));
    network.run_for(seconds(3));
    [ALICE, BOB].into_iter().for_each(|node| network.intercept(node, never_pull));
    let added = network.load_with(&[ALICE, BOB], 50, seconds(1), |network| network.stamped(created_ms, &[]));
    network.run_for(milliseconds(500));
    network.assert_everywhere(&added);
}

#[test]
fn the_flood_misses_nothing_of_a_slice_that_is_being_stuffed() {
    let mut network = Network::line(4);
    (0..4).for_each(|node| network.intercept(node, never_pull));
    let created_ms = network.now_ms();
    let mut stuff = |duration| network.load_with(&[0, 3], 10_000, duration, |it| it.stamped(created_ms, &[]));
    let (_, stuffing) = (stuff(seconds(1)), stuff(seconds(2)));
    network.run_for(seconds(1));
    network.assert_everywhere(&stuffing);
}

#[test]
fn a_checksum_finds_the_one_false_match_in_a_long_announcement() {
    let mut network = Network::line(3);
    let naming = network.learn_naming(CAROL);
    network.intercept(CAROL, never_announce);
    let collisions = grind(network.now_ms(), |id| naming.short_id(id).tag);
    let mut transactions: Vec<_> = (0..100).map(|_| network.transaction()).collect();
    transactions.iter().chain([&collisions[0]]).for_each(|transaction| network.accept(CAROL, transaction));
    transactions.push(collisions[1].clone());
    transactions.iter().for_each(|transaction| network.accept(ALICE, transaction));
    network.run_for(seconds(1));
    assert_eq!(network.fetched(CAROL), collisions[1].size() as u64);
    assert!(network.holds(CAROL, &collisions[1]) && network.events(CAROL, Event::Pull) == 0);
}

#[test]
fn several_false_matches_in_one_announcement_need_no_repair() {
    let mut network = Network::new(&[&[], &[ALICE], &[BOB]], |_, config| config.discovers = false);
    let naming = network.learn_naming(CAROL);
    network.intercept(CAROL, |to, message| never_announce(to, message).and_then(|it| never_pull(to, it)));
    let pairs = [0, 1, 2].map(|age_ms| grind(network.now_ms() - age_ms, |id| naming.short_id(id).tag));
    pairs.iter().for_each(|[hers, _]| network.accept(CAROL, hers));
    pairs.iter().for_each(|[_, collision]| network.accept(ALICE, collision));
    network.run_for(seconds(1));
    assert!(pairs.iter().all(|[_, collision]| network.holds(CAROL, collision)));
    assert_eq!((network.events(CAROL, Event::CollisionUnsolved), network.duplicates()), (1, 0));
}

#[test]
fn false_checksums_hide_nothing_and_have_nothing_fetched_twice() {
    let mut network = Network::line(3);
    network.intercept(BOB, |_, mut message| {
        if let Message::Announce(announcement) = &mut message {
            announcement.checksum ^= 1;
        }
        Some(message)
    });
    let transactions = network.load(&[ALICE], 1000, seconds(2));
    network.run_for(milliseconds(600));
    network.assert_everywhere(&transactions);
    assert!(network.events(CAROL, Event::CollisionUnsolved) > 20 && network.duplicates() == 0);
}
