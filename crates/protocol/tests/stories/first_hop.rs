//! Getting submissions off the node that accepted them.

use tidewire_protocol::wire::{Features, Inquiry, Terms, Topic};
use tidewire_protocol::{Config, Event, Message, Room, Traffic, Verdict};
use tidewire_transaction::Transaction;

use crate::interceptors::{Kept, behave, never_announce, never_pull, stay_mute, withhold_bodies};
use crate::network::Network;
use crate::*;

/// A node with these announces even its first submissions, as any does that has used up its credit.
const NO_PUSH: Features = Features::REQUIRED;

/// Four listeners that never pull, and a node that dials them all.
fn network_with_submitter() -> (Network, usize) {
    network_with(Features::ALL)
}

/// The same, where all have only these features.
fn network_with(features: Features) -> (Network, usize) {
    let mut network = Network::mesh(4, |_, config| config.features = features);
    (0..4).for_each(|node| network.intercept(node, never_pull));
    let submitter = network.join(Config { features, ..Config::default() }, &[0, 1, 2, 3]);
    network.run_for(seconds(5));
    (network, submitter)
}

/// The same, where the listeners do pull. A submission is rebroadcast for only a few seconds, and then left to that.
fn network_with_repair() -> (Network, usize) {
    let (mut network, submitter) = network_with_submitter();
    (0..4).for_each(|node| network.intercept(node, behave));
    (network, submitter)
}

#[test]
fn what_a_node_accepts_before_it_has_a_peer_is_announced_when_it_has() {
    let (mut network, submitter) = network_with_submitter();
    network.restart(submitter);
    let transaction = network.transaction();
    network.accept(submitter, &transaction);
    network.run_for(seconds(3));
    network.assert_everywhere(&[transaction]);
    network.run_for(seconds(30));
    assert_eq!(network.events(submitter, Event::Rebroadcast), 1);
}

#[test]
fn a_node_that_reads_every_request_too_late_still_gets_its_submissions_out() {
    let (mut network, submitter) = network_with_submitter();
    for lag in 1..=7 {
        network.starve(submitter, seconds(lag));
        network.run_for(seconds(5));
    }
    let transaction = network.transaction();
    network.accept(submitter, &transaction);
    network.run_for(seconds(10));
    network.assert_everywhere(&[transaction]);
}

#[test]
fn a_submission_whose_links_die_after_the_requests_still_gets_out() {
    let (mut network, submitter) = network_with(NO_PUSH);
    (0..4).for_each(|node| network.intercept(node, behave));
    let transaction = network.transaction();
    network.accept(submitter, &transaction);
    network.run_for(milliseconds(75));
    network.cut_off([submitter]);
    network.run_for(seconds(40));
    assert!(!network.holds(ALICE, &transaction));
    network.heal();
    network.run_for(seconds(10));
    network.assert_everywhere(&[transaction]);
}

#[test]
fn a_submission_that_its_requesters_give_up_on_goes_to_another_peer() {
    let (mut network, submitter) = network_with_submitter();
    (0..4).for_each(|node| network.deafen(node));
    let transaction = network.transaction();
    network.accept(submitter, &transaction);
    let late_arrival = network.join(Config { listens: true, ..Config::default() }, &[]);
    network.introduce(submitter, late_arrival);
    network.run_for(seconds(15));
    assert!(network.holds(late_arrival, &transaction));
}

#[test]
fn a_slow_node_whose_bodies_reach_only_one_peer_gets_everything_out() {
    let (mut network, submitter) = network_with_repair();
    network.starve(submitter, seconds(1));
    let mut accepted = network.offer(submitter, 100, seconds(10));
    network.intercept(submitter, |to, message| if to == ALICE { Some(message) } else { withhold_bodies(to, message) });
    accepted.extend(network.offer(submitter, 100, seconds(20)));
    network.run_for(seconds(60));
    network.assert_everywhere(&accepted);
}

#[test]
fn a_submission_that_a_peer_has_sent_a_receipt_for_is_let_go() {
    let (mut network, submitter) = network_with_submitter();
    let transaction = network.transaction();
    network.accept(submitter, &transaction);
    network.run_for(seconds(10));
    (0..4).for_each(|node| network.restart(node));
    network.run_for(seconds(20));
    assert_eq!(network.events(submitter, Event::Rebroadcast), 0);
}

#[test]
fn but_not_while_its_body_batch_has_yet_to_leave() {
    let (mut network, submitter) = network_with_submitter();
    (0..4).for_each(|node| network.deafen(node));
    let transaction = network.transaction();
    network.accept(submitter, &transaction);
    network.run_for(seconds(10));
    (0..4).for_each(|node| network.restart(node));
    network.run_for(seconds(20));
    assert!(network.events(submitter, Event::Rebroadcast) > 0);
    assert_eq!(network.status(submitter).unbroadcast, 1);
}

#[test]
fn a_backlog_that_no_announcement_told_of_is_pulled_with_no_body_sent_twice() {
    let (mut network, submitter) = network_with_repair();
    network.restart(submitter);
    let backlog: Vec<_> = (0..33_000).map(|_| network.transaction()).collect();
    network.intercept(submitter, never_announce);
    backlog.iter().for_each(|transaction| network.accept(submitter, transaction));
    network.run_for(seconds(10));
    network.assert_everywhere(&backlog);
    network.assert_no_duplicates_but_collisions();
    assert_eq!(network.status(submitter).unbroadcast, 0);
}

#[test]
fn a_submission_that_was_no_news_is_neither_sent_nor_announced_again() {
    let (mut network, submitter) = network_with(NO_PUSH);
    let transaction = network.transaction();
    [ALICE, BOB, CAROL, MALLORY, submitter].into_iter().for_each(|node| network.accept(node, &transaction));
    network.run_for(seconds(30));
    assert_eq!(network.events(submitter, Event::Rebroadcast), 0);
    assert!((0..4).all(|node| network.received(node, Traffic::Duplicates) == 0));
}

#[test]
fn peers_that_never_answer_are_told_only_a_few_times() {
    let (mut network, submitter) = network_with_submitter();
    (0..4).for_each(|node| network.intercept(node, stay_mute));
    let transaction = network.transaction();
    network.accept(submitter, &transaction);
    network.run_for(seconds(90));
    assert!((1..=8).contains(&network.events(submitter, Event::Rebroadcast)));
}

#[test]
fn a_sound_network_rebroadcasts_nothing_whatever_its_size_and_load() {
    for (count, rate) in [(2, 1), (2, 500), (3, 50), (12, 1), (12, 500)] {
        let mut network = Network::mesh(count, |_, _| {});
        network.load(&[ALICE, BOB], rate, seconds(6));
        network.run_for(seconds(10));
        assert!((0..count).all(|node| network.events(node, Event::Rebroadcast) == 0), "{count} nodes, {rate} a second");
    }
}

#[test]
fn a_submission_is_unbroadcast_until_a_peer_holds_it() {
    let (mut network, submitter) = network_with_repair();
    (0..4).for_each(|node| network.pool(node).room = Room::Full);
    let transaction = network.transaction();
    network.accept(submitter, &transaction);
    network.run_for(seconds(20));
    assert_eq!(network.status(submitter).unbroadcast, 1);
    network.pool(CAROL).room = Room::Plenty;
    network.run_for(seconds(5));
    assert!(network.holds(CAROL, &transaction));
    assert_eq!(network.status(submitter).unbroadcast, 0);
}

#[test]
fn a_receipt_ends_that_within_half_a_second() {
    let (mut network, submitter) = network_with_submitter();
    let transaction = network.transaction();
    network.accept(submitter, &transaction);
    network.run_for(milliseconds(40));
    assert_eq!(network.status(submitter).unbroadcast, 1);
    network.run_for(milliseconds(460));
    assert_eq!(network.status(submitter).unbroadcast, 0);
}

#[test]
fn a_peer_with_a_link_each_way_is_sent_one_copy() {
    let mut network = Network::mesh(2, |_, _| {});
    assert_eq!(network.status(ALICE).peers.len(), 2);
    let transactions = network.load(&[ALICE, BOB], 100, seconds(10));
    network.run_for(seconds(1));
    network.assert_everywhere(&transactions);
    assert_eq!(network.duplicates(), 0);
}

/// Bob pushes three large payments to Alice over a slow line, in as many messages. She has no room for the first.
#[test]
fn a_push_of_which_a_part_was_dropped_gets_no_receipt() {
    let mut network = Network::line(2);
    network.run_for(seconds(5));
    network.limit_uplink(BOB, 200_000);
    let now_ms = network.now_ms();
    let payments = [1, 2, 3].map(|serial| Transaction::new(now_ms, &[], &[serial; 65_000]).unwrap());
    network.pool(ALICE).room = Room::Full;
    payments.iter().for_each(|payment| network.accept(BOB, payment));
    network.run_for(milliseconds(600));
    network.pool(ALICE).room = Room::Plenty;
    network.run_for(milliseconds(900));
    assert!(!network.holds(ALICE, &payments[0]) && network.holds(ALICE, &payments[2]));
    assert_eq!(network.status(BOB).unbroadcast, 3);
}

#[test]
fn a_peer_that_cannot_read_its_disk_gives_no_receipt_for_what_it_drops() {
    for features in [Features::ALL, NO_PUSH] {
        let mut network = Network::line_with(2, |_, config| config.features = features);
        network.run_for(seconds(5));
        network.pool(ALICE).fails_look_ups = true;
        let payment = network.transaction();
        network.accept(BOB, &payment);
        network.run_for(seconds(1));
        assert!(!network.holds(ALICE, &payment) && network.status(BOB).unbroadcast == 1, "{features:?}");
    }
}

/// Alice cannot pull their parent from Bob, and has room for only some of its large children.
#[test]
fn an_orphan_that_is_dropped_gets_no_receipt() {
    let mut network = Network::line(2);
    network.intercept(ALICE, never_pull);
    let parent = network.stamped(network.now_ms() - 600_000, &[]);
    network.salvage(BOB, &parent);
    network.run_for(seconds(5));
    let (mut accepted, size) = (0, 60_000);
    for serial in 0..40 {
        let child = Transaction::new(network.now_ms(), &[*parent.id()], &vec![serial; size]).unwrap();
        let ticket = network.submit(BOB, &child);
        accepted += usize::from(network.verdict(ticket) == Some(Verdict::Held));
        network.run_for(milliseconds(50));
    }
    network.run_for(seconds(1));
    let (kept, confirmed) = (network.status(ALICE).orphan_bytes / size, accepted - network.status(BOB).unbroadcast);
    assert!(kept < accepted && confirmed <= kept, "{confirmed} of {accepted} were confirmed, and {kept} kept");
}

#[test]
fn a_node_that_is_stopping_gives_no_receipt_for_what_it_no_longer_admits() {
    for features in [Features::ALL, NO_PUSH] {
        let mut network = Network::line_with(2, |node, config| config.features = [Features::ALL, features][node]);
        network.run_for(seconds(5));
        network.hand_over(ALICE);
        let payment = network.transaction();
        network.accept(BOB, &payment);
        network.run_for(seconds(1));
        assert!(!network.holds(ALICE, &payment) && network.status(BOB).unbroadcast == 1, "{features:?}");
    }
}

/// Carol only dials, and one of the two is her upstream peer, which never stops pushing.
#[test]
fn two_listeners_that_only_a_dialler_joins_both_get_their_receipts() {
    let mut network = Network::new(&[&[], &[], &[ALICE, BOB]], |node, config| config.listens = node != CAROL);
    network.load(&[ALICE, BOB], 2000, seconds(8));
    assert!([ALICE, BOB].into_iter().all(|node| network.status(node).unbroadcast < 1000));
}

/// L84. An orphan is only in memory, so no payer may rely on its receipt.
#[test]
fn a_child_is_relayed_only_once_a_peer_has_admitted_it() {
    let mut network = Network::line(2);
    network.intercept(ALICE, never_pull);
    let parent = network.stamped(network.now_ms() - 600_000, &[]);
    network.salvage(BOB, &parent);
    network.run_for(seconds(5));
    for (payment, is_relayed) in [(network.transaction(), true), (network.child_of(&[&parent]), false)] {
        network.tell(
            BOB,
            tidewire_protocol::Input::Submitted {
                ticket: tidewire_protocol::Ticket(u64::from(is_relayed)),
                transaction: payment,
            },
        );
        network.relay(BOB).hurry();
        network.run_for(seconds(1));
        assert_eq!(
            (network.status(BOB).unbroadcast, network.relay(BOB).take_receipted().count()),
            (0, usize::from(is_relayed))
        );
    }
}

/// W1477.
#[test]
fn only_a_peer_whose_receipts_may_be_for_orphans_is_asked_whether_it_has_synced_and_about_all_at_once() {
    for (features, count) in [(Features::ALL, 0), (Features::ALL.without(Features::CUSTODY), 20)] {
        let (mut network, kept) = (Network::line_with(2, |_, config| config.features = features), Kept::default());
        network.run_for(seconds(5));
        let sent = kept.clone();
        network
            .intercept(BOB, move |to, message| (sent.borrow_mut().push_back((to, message.clone())), Some(message)).1);
        for _ in 0..20 {
            let payment = network.transaction();
            network.accept(BOB, &payment);
        }
        network.run_for(seconds(3));
        let asked = |(_, message): (usize, Message)| match message {
            Message::Inquiry(inquiry) => match *inquiry {
                Inquiry::Ask { terms: Terms::SYNCED, topic: Topic::Ids(ids), .. } => Some(ids.len()),
                _ => None,
            },
            _ => None,
        };
        let asked = Vec::from_iter(kept.take().into_iter().filter_map(asked));
        assert!(asked.len() <= 2 && asked.iter().sum::<usize>() == count, "{asked:?}");
    }
}

/// T254.
#[test]
fn a_receipt_that_goes_ahead_of_a_slow_sync_counts_only_if_no_payer_waits() {
    for is_awaited in [false, true] {
        let mut network = Network::line(2);
        network.run_for(seconds(5));
        network.intercept(ALICE, |_, message| match message {
            Message::Ack { credit, receipts } => Some(Message::Ack { credit, receipts: receipts.repeat(3) }),
            other => Some(other),
        });
        let (ticket, transaction) = (tidewire_protocol::Ticket(0), network.transaction());
        network.tell(BOB, tidewire_protocol::Input::Submitted { ticket, transaction });
        is_awaited.then(|| network.relay(BOB).hurry());
        network.run_for(seconds(1));
        assert_eq!(network.status(BOB).unbroadcast > 0, is_awaited);
    }
}

/// L98. Nor on that for an announcement, which the peer answers from what it has seen on any link.
#[test]
fn nor_is_one_that_the_peer_has_as_an_orphan_of_another_link() {
    let mut network = Network::new(&[&[], &[ALICE], &[ALICE]], |node, config| {
        (config.listens, config.features) = (node == ALICE, NO_PUSH);
    });
    network.intercept(ALICE, never_pull);
    let parent = network.stamped(network.now_ms() - 600_000, &[]);
    [BOB, CAROL].into_iter().for_each(|node| network.salvage(node, &parent));
    network.run_for(seconds(5));
    let child = network.child_of(&[&parent]);
    network.accept(CAROL, &child);
    network.run_for(seconds(1));
    for (payment, is_relayed) in [(network.transaction(), true), (child, false)] {
        let ticket = tidewire_protocol::Ticket(100 + u64::from(is_relayed));
        network.tell(BOB, tidewire_protocol::Input::Submitted { ticket, transaction: payment });
        network.relay(BOB).hurry();
        network.run_for(seconds(1));
        assert_eq!(
            (network.status(BOB).unbroadcast, network.relay(BOB).take_receipted().count()),
            (0, usize::from(is_relayed))
        );
    }
}

/// Submits these at Bob for payers that wait, and returns how many a peer has kept within so long.
fn relayed_within(network: &mut Network, payments: &[Transaction], time: std::time::Duration) -> usize {
    payments.iter().for_each(|payment| network.accept(BOB, payment));
    network.relay(BOB).hurry();
    network.run_for(time);
    network.relay(BOB).take_receipted().count()
}

/// T730. A peer kept only one full announcement of a stranger, and the others waited 3 s for another peer.
#[test]
fn a_burst_for_which_payers_wait_gets_its_receipts_over_a_cold_link() {
    let mut network = Network::line_with(2, |_, config| (config.listens, config.upstream) = (true, 0));
    network.run_for(seconds(5));
    let burst = Vec::from_iter((0..4000).map(|_| network.transaction()));
    assert_eq!(relayed_within(&mut network, &burst, milliseconds(900)), burst.len());
    assert_eq!(network.events(ALICE, Event::AnnouncementSkipped), 0);
}

/// T731. So it is after a false match, and when a push has overtaken the announcement of its parents.
#[test]
fn a_peer_whose_receipt_does_not_vouch_for_admission_is_asked_at_once() {
    let mut network = Network::line(2);
    network.run_for(seconds(5));
    network.intercept(ALICE, |_, message| match message {
        Message::Ack { credit, receipts } => {
            Some(Message::Ack { credit, receipts: receipts.into_iter().flat_map(|it| [it; 2]).collect() })
        }
        other => Some(other),
    });
    let payments = [network.transaction(), network.transaction()];
    assert_eq!(relayed_within(&mut network, &payments, milliseconds(400)), payments.len());
}

/// D16. The first hop confirms all else at a brisk rate, and no echo shows whether that one batch has reached it.
#[test]
fn what_a_brisk_first_hop_never_confirms_is_announced_to_another_within_seven_seconds() {
    let mut network = Network::mesh(2, |_, config| config.features = NO_PUSH);
    let submitter = network.join(Config { features: NO_PUSH, first_hops: 1, ..Config::default() }, &[ALICE, BOB]);
    network.run_for(seconds(5));
    let submit_briskly = |network: &mut Network, time: Duration| {
        for _ in 0..time.as_millis() / 20 {
            for _ in 0..200 {
                let transaction = network.transaction();
                network.accept(submitter, &transaction);
            }
            network.run_for(milliseconds(20));
        }
    };
    submit_briskly(&mut network, seconds(4));
    let announced = Kept::default();
    let notes = announced.clone();
    network.intercept(submitter, move |to, message| {
        if matches!(&message, Message::Announce(it) if it.receipt.is_some()) {
            notes.borrow_mut().push_back((to, message.clone()));
        }
        Some(message)
    });
    submit_briskly(&mut network, milliseconds(60));
    let Some((hop, Message::Announce(first))) = announced.borrow_mut().pop_back() else { panic!("none has left") };
    let withheld = first.receipt;
    network.intercept(hop, move |to, message| match message {
        Message::Ack { credit, mut receipts } if to == submitter => {
            receipts.retain(|&it| Some(it) != withheld);
            Some(Message::Ack { credit, receipts })
        }
        Message::Echo(_) if to == submitter => None,
        other => Some(other),
    });
    let is_told_again = |(to, message): &(usize, Message)| {
        *to != hop && matches!(message, Message::Announce(it) if it.receipt == withheld)
    };
    submit_briskly(&mut network, seconds(7));
    assert!(announced.borrow().iter().any(is_told_again));
    network.run_for(seconds(1));
    assert_eq!(network.status(submitter).unbroadcast, 0);
}
