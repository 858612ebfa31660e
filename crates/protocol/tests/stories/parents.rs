use tidewire_protocol::{Config, Event, Message, Traffic, Verdict};
use tidewire_transaction::Transaction;

use crate::interceptors::{behave, never_announce};
use crate::network::Network;
use crate::*;

/// Alice accepts a parent without a word to anyone, and then announces its child.
fn announce_only_the_child(network: &mut Network) -> [Transaction; 2] {
    network.intercept(ALICE, never_announce);
    let parent = network.transaction();
    network.accept(ALICE, &parent);
    network.run_for(milliseconds(200));
    network.intercept(ALICE, behave);
    let child = network.child_of(&[&parent]);
    network.accept(ALICE, &child);
    [parent, child]
}

/// Alice never sends this transaction.
fn withhold(network: &mut Network, withheld: Transaction) {
    network.intercept(ALICE, move |_, mut message| {
        if let Message::Bodies { transactions, .. } = &mut message {
            transactions.retain(|transaction| *transaction != withheld);
        }
        Some(message)
    });
}

#[test]
fn an_orphan_is_kept_until_the_repair_brings_its_parent_and_neither_comes_twice() {
    let mut network = Network::line(3);
    let family = announce_only_the_child(&mut network);
    network.run_for(seconds(3));
    network.assert_everywhere(&family);
    assert_eq!((network.events(BOB, Event::Orphaned), network.received(BOB, Traffic::Duplicates)), (1, 0));
    assert_eq!(network.status(BOB).orphan_bytes, 0);
}

#[test]
fn an_orphan_whose_parent_never_comes_is_fetched_once_and_dropped_after_three_minutes() {
    let mut network = Network::line(2);
    let [parent, child] = announce_only_the_child(&mut network);
    withhold(&mut network, parent);
    network.run_for(seconds(179));
    assert_eq!(network.fetched(BOB), child.size() as u64);
    network.run_for(seconds(3));
    assert!(!network.holds(BOB, &child));
    assert_eq!(network.events(BOB, Event::OrphanDropped), 1);
}

/// The memory that Bob's orphans take when, after a load of this rate, 14 MB of children come and their parent does not.
fn orphaned_in_a_stall_after(rate: u32) -> usize {
    let mut network = Network::line(2);
    network.load(&[ALICE], rate, seconds(3));
    let [parent, _] = announce_only_the_child(&mut network);
    withhold(&mut network, parent.clone());
    (0..30_000).for_each(|_| {
        let child = network.child_of(&[&parent]);
        network.submit(ALICE, &child);
        network.run_for(seconds(1) / 20_000);
    });
    network.run_for(milliseconds(400));
    network.status(BOB).orphan_bytes
}

#[test]
fn a_peer_may_send_more_orphans_only_where_it_has_delivered_more() {
    let [stranger, at_the_peak, far_beyond] = [0, 7000, 50_000].map(orphaned_in_a_stall_after);
    assert!(stranger < 1 << 20, "{stranger} B");
    assert!(at_the_peak < 8 << 20, "{at_the_peak} B");
    assert!(far_beyond > 14_000_000, "{far_beyond} B");
}

#[test]
fn a_peer_that_keeps_naming_parents_in_the_slice_of_their_children_gets_only_the_overdraft() {
    let mut network = Network::line(2);
    let stamp_ms = network.now_ms();
    let parent = network.stamped(stamp_ms, &[]);
    withhold(&mut network, parent.clone());
    network.accept(ALICE, &parent);
    let mut most = 0;
    for number in 0..1000u32 {
        let child = Transaction::new(stamp_ms, &[*parent.id()], &number.to_le_bytes().repeat(10_000)).unwrap();
        network.accept(ALICE, &child);
        network.run_for(milliseconds(5));
        most = most.max(network.status(BOB).orphan_bytes);
    }
    assert!((4 << 20..9 << 20).contains(&most), "{most} B of 40 MB");
}

#[test]
fn an_invalid_parent_takes_its_children_and_its_sender_with_it_and_is_seldom_fetched_again() {
    let mut network = Network::line(2);
    let [parent, child] = announce_only_the_child(&mut network);
    network.invalid.push(parent);
    network.run_for(seconds(3));
    assert_eq!((network.events(BOB, Event::Orphaned), network.status(BOB).orphan_bytes), (1, 0));
    assert!(network.status(BOB).peers.is_empty());

    network.run_for(seconds(600));
    let links_lost = network.close_reasons(BOB).len();
    assert!((2..=20).contains(&links_lost), "Alice is tried again, but rarely, and not {links_lost} times");
    assert!(!network.holds(BOB, &child));
}

#[test]
fn a_long_chain_is_caught_up_with_no_body_fetched_twice() {
    let mut network = Network::mesh(3, |_, _| {});
    let mut tip = network.transaction();
    network.accept(ALICE, &tip);
    let mut extend = |network: &mut Network| {
        tip = network.child_of(&[&tip]);
        tip.clone()
    };
    let mut chain = network.load_with(&[ALICE], 3000, seconds(50), &mut extend);
    let newcomer = network.join(Config::default(), &[ALICE, BOB, CAROL]);
    chain.extend(network.load_with(&[ALICE], 3000, seconds(15), &mut extend));
    network.run_for(seconds(1));

    network.assert_everywhere(&chain);
    let size: usize = network.pool(newcomer).admitted().iter().map(|transaction| transaction.size()).sum();
    let fetched = network.fetched(newcomer);
    assert_eq!(fetched, size as u64);
}

#[test]
fn a_child_of_sixty_four_parents_from_all_over_waits_for_every_one() {
    let mut network = Network::line(4);
    let mut family: Vec<_> = (0..64).map(|_| network.transaction()).collect();
    family.push(network.child_of(&family.iter().collect::<Vec<_>>()));
    network.submit(ALICE, &family[64]);
    family[..64].iter().enumerate().for_each(|(number, parent)| network.accept(number % 4, parent));
    network.run_for(seconds(2));
    network.assert_everywhere(&family);
}

#[test]
fn a_parent_that_has_expired_is_not_waited_for() {
    let short_lived =
        |_, config: &mut Config| (config.lifetime.ttl_ms, config.lifetime.max_clock_error_ms) = (20_000, 15_000);
    let mut network = Network::new(&[&[]], short_lived);
    let parent = network.stamped(network.now_ms() - 10_000, &[]);
    let child = network.stamped(network.now_ms() + 10_000, &[&parent]);
    [&parent, &child].into_iter().for_each(|transaction| network.accept(ALICE, transaction));
    network.run_for(seconds(26));

    let mut config = Config::default();
    short_lived(BOB, &mut config);
    network.join(config, &[ALICE]);
    network.run_for(seconds(2));
    assert_eq!(network.pool(BOB).admitted(), [&child]);
}

#[test]
fn an_orphan_is_admitted_when_the_pool_gets_its_parent_back_by_itself() {
    let mut network = Network::line(2);
    let [parent, child] = announce_only_the_child(&mut network);
    withhold(&mut network, parent.clone());
    network.run_for(seconds(3));
    network.salvage(BOB, &parent);
    network.run_for(seconds(1));
    network.assert_everywhere(&[parent, child]);
}

#[test]
fn so_are_orphans_of_which_only_stubs_were_left() {
    let mut network = Network::line(2);
    let [parent, _] = announce_only_the_child(&mut network);
    // Bob keeps no body that is filed under this one.
    network.intercept(ALICE, never_announce);
    let other = network.transaction();
    network.accept(ALICE, &other);
    let withheld = [parent.clone(), other.clone()];
    network.intercept(ALICE, move |_, mut message| {
        if let Message::Bodies { transactions, .. } = &mut message {
            transactions.retain(|transaction| !withheld.contains(transaction));
        }
        Some(message)
    });
    for _ in 0..400 {
        let child = Transaction::new(network.now_ms(), &[*parent.id()], &[0; 30_000]).unwrap();
        network.submit(ALICE, &child);
        network.run_for(milliseconds(2));
    }
    let child = Transaction::new(network.now_ms(), &[*other.id()], &[0; 30_000]).unwrap();
    network.accept(ALICE, &child);
    network.run_for(seconds(20));
    network.salvage(BOB, &other);
    network.run_for(seconds(15));
    assert!(network.holds(BOB, &child));
}

#[test]
fn so_is_a_submission_whose_wait_is_just_ending() {
    for waited_ms in (7_800..8_200).step_by(10) {
        let mut network = Network::line(2);
        let parent = network.transaction();
        let child = network.child_of(&[&parent]);
        let ticket = network.submit(BOB, &child);
        network.run_for(milliseconds(waited_ms));
        let expected = network.verdict(ticket).map_or(Verdict::Held, |_| Verdict::MissingParents(vec![*parent.id()]));
        network.salvage(BOB, &parent);
        network.run_for(seconds(1));
        assert_eq!(network.verdict(ticket), Some(expected), "after {waited_ms} ms");
    }
}
