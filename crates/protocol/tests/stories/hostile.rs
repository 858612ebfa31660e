use std::cell::RefCell;
use std::rc::Rc;
use tidewire_protocol::wire::{
    Answer, Audience, Claim, Description, ExchangeId, Lane, Probe, Question, SHORT_IDS_MAX, TALLIES,
};
use tidewire_protocol::{CloseReason, Config, Event, Message, Salt, ShortId, Stretch, Traffic};
use tidewire_transaction::{Slice, Transaction};

use crate::network::{Network, ONE_WAY, never_announce};
use crate::*;

#[test]
fn an_altered_body_is_not_held_and_the_true_one_still_is() {
    let mut network = Network::new(&[&[], &[ALICE, MALLORY], &[], &[]], |_, _| {});
    let transaction = network.transaction();
    let altered = Transaction::new(transaction.id().created_ms, &[], b"pay Mallory").unwrap();
    let transactions = vec![altered.clone()];
    network.meddle(MALLORY, move |_, message| match message {
        Message::Bodies { .. } => {
            Some(Message::Bodies { lane: Lane::Live, ends_request: true, transactions: transactions.clone() })
        }
        other => Some(other),
    });
    network.accept(MALLORY, &transaction);
    network.run_for(seconds(1));
    assert_eq!(network.close_reasons(BOB), [CloseReason::Violation("another transaction than was requested")]);

    network.accept(ALICE, &transaction);
    network.run_for(milliseconds(400));
    assert!(network.holds(BOB, &transaction) && !network.holds(BOB, &altered));
}

#[test]
fn a_liar_cannot_clear_its_record_by_coming_back() {
    let letdowns = |restarts: bool| {
        let mut network = Network::new(&[&[], &[MALLORY], &[], &[]], |_, _| {});
        network.meddle(MALLORY, |_, mut message| {
            if let Message::Probe(probe) = &mut message {
                probe.zones[1].1 = Claim { count: 100, fingerprint: 1 };
            }
            Some(message)
        });
        for _ in 0..12 {
            network.run_for(seconds(5));
            if restarts {
                network.restart(MALLORY);
            }
        }
        network.events(BOB, Event::Letdown)
    };
    assert!((3..=5).contains(&letdowns(false)), "each spell of doubt is twice the last");
    assert!((3..=5).contains(&letdowns(true)));
}

#[test]
fn a_peer_that_has_often_been_too_slow_is_still_repaired_from() {
    let mut network = Network::line(2);
    network.meddle(ALICE, |to, message| never_announce(to, message).filter(|it| !matches!(it, Message::Reply { .. })));
    let transactions = network.load(&[ALICE], 10, seconds(50));
    assert!(network.events(BOB, Event::Letdown) >= 4);

    network.meddle(ALICE, never_announce);
    network.run_for(seconds(10));
    network.assert_everywhere(&transactions);
}

#[test]
fn under_a_cap_on_upload_history_gets_what_live_traffic_leaves() {
    const CAP: u64 = 400_000;
    let mut network = Network::new(&[&[], &[ALICE]], |node, config| {
        config.max_upload = CAP.try_into().ok().filter(|_| node == ALICE);
    });
    let history = network.load(&[ALICE], 1000, seconds(40));
    let newcomer = network.join(Config { discovers: false, ..Config::default() }, &[ALICE]);
    let received = |network: &Network| [BOB, newcomer].map(|node| network.received(node, Traffic::Transactions));
    let before: u64 = received(&network).iter().sum();
    for _ in 0..10 {
        let live = network.load(&[ALICE], 1000, milliseconds(500));
        let are_prompt = live[..200].iter().all(|transaction| network.holds(BOB, transaction));
        assert!(are_prompt, "live traffic waited behind history");
    }
    let sent = received(&network).iter().sum::<u64>() - before;
    assert!((4 * CAP..=5 * CAP + CAP / 4).contains(&sent), "{sent} B in 5 s");
    network.run_for(seconds(20));
    network.assert_everywhere(&history);
}

#[test]
fn a_flood_of_probes_is_ignored_and_a_burst_after_a_stall_is_not() {
    let mut network = Network::new(&[&[], &[], &[], &[BOB]], |_, _| {});
    let zones = [(Stretch { start: Slice(0), end: Slice(0) }, Claim { count: 0, fingerprint: 0 }); 3];
    let mut ignored_after = |count| {
        let probe = Message::Probe(Probe { audience: Audience::default(), zones });
        (0..count).for_each(|_| network.forge(MALLORY, BOB, probe.clone()));
        network.run_for(seconds(10));
        network.events(BOB, Event::WorkRefused)
    };
    assert_eq!(ignored_after(12), 0);
    assert!(ignored_after(1000) >= 980);
}

#[test]
fn a_flood_of_roll_calls_brings_two_probes_a_second_at_most() {
    let mut network = Network::new(&[&[], &[], &[], &[BOB]], |_, _| {});
    let probes = Rc::new(RefCell::new(0));
    let count = probes.clone();
    network.meddle(BOB, move |_, message| {
        *count.borrow_mut() += usize::from(matches!(message, Message::Probe(_)));
        Some(message)
    });
    for _ in 0..200 {
        network.forge(MALLORY, BOB, Message::RollCall);
        network.run_for(milliseconds(50));
    }
    assert!((10..=20).contains(&probes.take()));
}

#[test]
fn strangers_share_the_room_for_deferred_announcements_and_the_largest_goes_first() {
    let mut seeds = [&[ALICE][..]; 6];
    seeds[ALICE] = &[];
    let mut network = Network::new(&seeds, |_, config| config.feeds = 0);
    let slice = Slice::containing(network.now_ms());
    let mut skipped_after = |stranger, count: usize| {
        network.forge(
            stranger,
            ALICE,
            Message::Announce((0..count as u32).map(|tag| ShortId { slice, tag }).collect()),
        );
        network.run_for(ONE_WAY);
        network.events(ALICE, Event::AnnouncementSkipped) as usize
    };
    assert_eq!([1, 2, 3, 4].map(|stranger| skipped_after(stranger, SHORT_IDS_MAX)), [0; 4]);
    assert_eq!(skipped_after(5, 1000), SHORT_IDS_MAX);
}

/// Opens a trade about everything up to now, as if the asker had none of it.
fn trade_everything(network: &Network) -> Message {
    let stretch = Stretch { start: Slice(1), end: Slice::containing(network.now_ms()) };
    let description = Description { count: 0, tallies: [0; TALLIES], syndromes: Vec::new() };
    let question = Question::Trade { stretch, salt: Salt([0; 16]), description };
    Message::Ask { exchange: ExchangeId(u16::MAX), question }
}

#[test]
fn offers_that_are_never_taken_do_not_use_up_the_cap_on_upload() {
    const CAP: u64 = 200_000;
    let mut network = Network::new(&[&[], &[ALICE], &[], &[ALICE]], |node, config| {
        config.max_upload = CAP.try_into().ok().filter(|_| node == ALICE);
    });
    network.load(&[ALICE], 200, seconds(10));
    let offered = Rc::new(RefCell::new(0));
    let tally = offered.clone();
    network.meddle(ALICE, move |to, message| {
        if to == MALLORY && message.traffic() == Traffic::Offers {
            *tally.borrow_mut() += message.encoded_size() as u64;
        }
        Some(message)
    });
    let transactions = network.load_with(&[ALICE], 100, seconds(5), |network| {
        network.forge(MALLORY, ALICE, trade_everything(network));
        network.transaction()
    });
    assert!(transactions[..450].iter().all(|transaction| network.holds(BOB, transaction)));
    assert!((1..=5 * CAP).contains(&offered.take()));
}

#[test]
fn a_peer_that_answers_an_exchange_which_was_never_opened_loses_its_link() {
    let mut network = Network::new(&[&[], &[], &[], &[BOB]], |_, _| {});
    network.forge(MALLORY, BOB, Message::Reply { exchange: ExchangeId(1), answer: Answer::Refusal });
    network.run_for(ONE_WAY);
    assert_eq!(network.close_reasons(BOB), [CloseReason::Violation("an answer to nothing that was asked")]);
}

#[test]
fn an_answer_may_come_after_the_asker_has_given_up_but_only_once() {
    let mut network = Network::line(2);
    let answers = Rc::new(RefCell::new(Vec::new()));
    let put_off = answers.clone();
    network.meddle(ALICE, move |to, message| match message {
        Message::Reply { .. } => {
            put_off.borrow_mut().push(message);
            None
        }
        other => never_announce(to, other),
    });
    network.load(&[ALICE], 10, seconds(1));
    while network.events(BOB, Event::Letdown) == 0 {
        network.run_for(milliseconds(10));
    }
    let late = answers.borrow()[0].clone();
    for closed in 0..2 {
        network.forge(ALICE, BOB, late.clone());
        network.run_for(ONE_WAY);
        assert_eq!(network.close_reasons(BOB).len(), closed);
    }
}

#[test]
fn a_wide_stretch_is_paid_for_even_if_nothing_comes_of_it() {
    let mut network = Network::new(&[&[], &[], &[], &[BOB]], |_, _| {});
    (0..10_000).for_each(|_| network.forge(MALLORY, BOB, trade_everything(&network)));
    network.run_for(seconds(1));
    assert!(network.events(BOB, Event::WorkRefused) > 5000);
}

#[test]
fn peers_that_hold_every_place_for_backlogs_only_delay_a_catch_up() {
    let mut seeds = [&[ALICE][..]; 9];
    seeds[ALICE] = &[];
    let mut network = Network::new(&seeds, |_, _| {});
    let history = network.load(&[ALICE], 1000, seconds(2));
    network.run_for(seconds(20));
    let squat = |network: &mut Network| {
        (1..=8).for_each(|squatter| network.forge(squatter, ALICE, trade_everything(network)));
        network.run_for(milliseconds(1500));
    };
    squat(&mut network);
    let newcomer = network.join(Config { discovers: false, ..Config::default() }, &[ALICE]);
    (0..4).for_each(|_| squat(&mut network));
    assert!(!network.holds(newcomer, &history[0]), "the places were not all held");
    (0..6).for_each(|_| squat(&mut network));
    network.assert_everywhere(&history);
}

#[test]
fn old_transactions_are_passed_on_without_their_ids_being_sent_back() {
    let mut network = Network::line(3);
    network.meddle(ALICE, never_announce);
    let old: Vec<_> = (0..60).map(|_| network.stamped(network.now_ms() - 60_000, &[])).collect();
    old.iter().for_each(|transaction| network.accept(ALICE, transaction));
    network.run_for(seconds(10));
    network.assert_everywhere(&old);
    assert!(network.received(CAROL, Traffic::Announcements) >= 60 * 40, "they were not mentioned");
    assert!(network.received(BOB, Traffic::Requests) < 60);
}

#[test]
fn a_peer_that_is_first_to_announce_and_slow_to_send_is_soon_asked_for_little() {
    let mut network = Network::new(&[&[], &[CAROL], &[4], &[ALICE, BOB], &[ALICE]], |node, config| {
        config.feeds = 1;
        config.batch_interval /= if node == MALLORY { 4 } else { 1 };
    });
    let parcels = Rc::new(RefCell::new(Vec::new()));
    let put_off = |parcels: Rc<RefCell<Vec<Message>>>| {
        move |to, message| match message {
            Message::Bodies { .. } if to == BOB => {
                parcels.borrow_mut().push(message);
                None
            }
            other => Some(other),
        }
    };
    network.forge(BOB, MALLORY, Message::Subscribe { insists: true });
    let (mut asked_for, mut late) = (0, 0);
    for round in 0..10 {
        network.meddle(MALLORY, put_off(parcels.clone()));
        let transactions = network.load(&[ALICE], 200, milliseconds(1200));
        late += transactions[..100].iter().filter(|it| round > 1 && !network.holds(BOB, it)).count();
        network.load(&[ALICE], 200, milliseconds(300));
        network.meddle(MALLORY, |_, message| Some(message));
        for parcel in parcels.take() {
            if let (Message::Bodies { transactions, .. }, 1..) = (&parcel, round) {
                asked_for += transactions.len();
            }
            network.forge(MALLORY, BOB, parcel);
        }
    }
    assert!(network.events(BOB, Event::Letdown) > 0, "it was never first");
    assert!(asked_for < 100, "{asked_for} of 2,700");
    assert_eq!(late, 0);
}

#[test]
fn a_few_peers_may_leave_parcels_lying_but_not_a_crowd() {
    let mut seeds = [&[ALICE][..]; 31];
    seeds[ALICE] = &[];
    let mut network = Network::new(&seeds, |_, config| config.feeds = 0);
    for node in 1..=30 {
        network.deafen(node);
        network.forge(node, ALICE, Message::WantExactly(Vec::new()));
    }
    network.run_for(seconds(8));
    assert_eq!(network.close_reasons(ALICE), [CloseReason::Deaf; 6]);
}

#[test]
fn of_a_crowd_that_leaves_parcels_lying_strangers_are_closed_first() {
    let mut seeds = [&[ALICE][..]; 31];
    (seeds[ALICE], seeds[BOB]) = (&[BOB], &[]);
    let mut network = Network::new(&seeds, |_, config| config.feeds = 0);
    for node in BOB..=30 {
        network.deafen(node);
        network.forge(node, ALICE, Message::WantExactly(Vec::new()));
        // The one peer that was dialled has been stuck for longest.
        network.run_for(milliseconds(if node == BOB { 500 } else { 0 }));
    }
    network.run_for(seconds(8));
    assert_eq!(network.close_reasons(ALICE), [CloseReason::Deaf; 6]);
    assert_eq!(network.dials(ALICE), 1);
    assert!(network.peers(ALICE, |_| true).contains(&BOB));
}

#[test]
fn one_good_peer_among_many_that_feed_nothing_is_the_next_feed_and_stays_one() {
    let mut seeds = vec![&[][..]; 24];
    let listeners: Vec<_> = (0..24).collect();
    seeds[BOB] = &listeners;
    let mut network = Network::new(&seeds, |node, config| {
        config.outbound = 23;
        config.feeds = if node == BOB { 2 } else { 0 };
        config.first_announcements = 0;
        config.max_subscribers = if node == BOB { 0 } else { 1 };
    });
    assert!(!network.peers(BOB, |peer| peer.is_feed).contains(&ALICE));
    let first_feeds = network.peers(BOB, |peer| peer.is_feed);
    while network.peers(BOB, |peer| peer.is_feed) == first_feeds {
        assert!(network.pool(ALICE).admitted().len() < 4000, "no feed was replaced in 8 s");
        network.load(&[ALICE], 500, milliseconds(100));
    }
    assert!(network.peers(BOB, |peer| peer.is_feed).is_disjoint(&first_feeds));
    for _ in 0..10 {
        assert!(network.peers(BOB, |peer| peer.is_feed).contains(&ALICE));
        network.load(&[ALICE], 500, seconds(1));
    }
}
