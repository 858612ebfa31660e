//! Peers that lie about their logs, and strangers that take what an honest follower needs.

use tidewire_protocol::wire::{Landmarks, List, Listed, Name, Reason, Replay};
use tidewire_protocol::{Config, Message, Salt, SliceRange, Traffic};
use tidewire_transaction::Transaction;

use super::{CatchUp, DELIVERY, HEAL, Setup, USUAL};
use crate::interceptors::false_landmarks;
use crate::network::Network;
use crate::{ALICE, milliseconds, seconds};

/// All peers but Alice hold the backlog and send none of it by pulls. They claim four times as much as she does, so the node tries
/// them first. `lie` makes the rest of their misconduct.
#[track_caller]
fn assert_outlasts<L: FnMut(Message) -> Option<Message> + 'static>(lie: impl Fn(&Network) -> L) {
    for peers in [2, 8] {
        println!("of {peers} peers");
        let setup = Setup { peers, ..USUAL };
        let mut it = setup.cut();
        for liar in 1..peers {
            let mut lie = lie(&it.network);
            it.network
                .intercept(liar, move |to, message| if to == peers { lie(boast(message)) } else { Some(message) });
        }
        it.heal(setup);
        it.assert_ends_in_time();
        let is_linked = it.network.peers(it.node, |_| true).contains(&ALICE);
        assert!(is_linked && it.copies() < 1.5, "it was sent {:.2} copies", it.copies());
    }
}

fn boast(mut message: Message) -> Message {
    match &mut message {
        Message::Bodies { reason: Reason::Pulled, transactions } => transactions.clear(),
        Message::Replay(step) => {
            if let Replay::Landmarks(Landmarks { free_places, landmarks, .. }) = &mut **step {
                *free_places = u8::MAX;
                landmarks.iter_mut().for_each(|it| it.weight *= 4);
            }
        }
        _ => {}
    }
    message
}

/// It claims just enough to be followed, so that it never seems to be slow.
fn understate(mut message: Message) -> Message {
    if let Message::Replay(step) = &mut message
        && let Replay::Landmarks(Landmarks { landmarks, .. }) = &mut **step
    {
        landmarks.truncate(8);
    }
    message
}

/// A lie that changes each list, or drops it.
fn about_lists(mut change: impl FnMut(Listed) -> Option<Listed>) -> impl FnMut(Message) -> Option<Message> {
    move |message| match message {
        Message::Replay(step) => match *step {
            Replay::Listed(listed) => change(listed).map(|it| Replay::Listed(it).into()),
            other => Some(other.into()),
        },
        other => Some(other),
    }
}

/// The same for the bodies of each get.
fn about_bodies(mut change: impl FnMut(&mut Vec<Transaction>)) -> impl FnMut(Message) -> Option<Message> {
    move |mut message| {
        if let Message::Bodies { reason: Reason::Replayed { .. }, transactions } = &mut message {
            change(transactions);
        }
        Some(message)
    }
}

#[test]
fn peers_with_false_landmarks_and_empty_logs_do_not_make_a_heal_late() {
    assert_outlasts(|network| {
        let (now_ms, mut lie) =
            (network.now_ms(), about_lists(|it| Some(Listed { names: Vec::new(), is_at_end: true, ..it })));
        move |message| lie(false_landmarks(now_ms, message))
    });
}

#[test]
fn peers_that_never_answer_a_list_do_not_make_a_heal_late() {
    assert_outlasts(|_| about_lists(|_| None));
}

#[test]
fn peers_that_refuse_every_list_do_not_make_a_heal_late() {
    let refuse = |message| match message {
        Message::Replay(step) => match *step {
            Replay::Listed(Listed { serial, .. }) => Some(Replay::Refused { serial }.into()),
            other => Some(other.into()),
        },
        other => Some(other),
    };
    assert_outlasts(|_| refuse);
}

#[test]
fn peers_whose_empty_lists_never_end_do_not_make_a_heal_late() {
    for (is_at_end, is_replaying) in [(false, false), (true, true)] {
        assert_outlasts(|_| about_lists(move |it| Some(Listed { names: Vec::new(), is_at_end, is_replaying, ..it })));
    }
}

#[test]
fn peers_that_list_one_name_without_end_do_not_make_a_heal_late() {
    assert_outlasts(|_| {
        let mut first = None;
        about_lists(move |it| {
            first = first.or(it.names.first().copied());
            Some(Listed { names: vec![first?; Listed::NAMES_MAX], next: 1, is_at_end: false, ..it })
        })
    });
}

#[test]
fn peers_that_list_what_does_not_exist_do_not_make_a_heal_late() {
    assert_outlasts(|_| {
        let falsify = |name: &Name| Name { tag: name.tag ^ 1, ..*name };
        let mut lie = about_lists(move |it| Some(Listed { names: it.names.iter().map(falsify).collect(), ..it }));
        let mut withhold = about_bodies(Vec::clear);
        move |message| withhold(lie(message)?)
    });
}

/// With one in 50, the node has orphans at once. With one in 9,000, most of the backlog comes, and a few chains do not.
#[test]
fn peers_that_leave_parents_out_of_their_lists_do_not_make_a_heal_late() {
    for every in [50, 9000] {
        assert_outlasts(|_| {
            let mut count = 0;
            about_lists(move |mut it| {
                for at in 1..it.names.len() {
                    count += 1;
                    it.names[at] = it.names[at - usize::from(count % every == 0)];
                }
                Some(it)
            })
        });
    }
}

#[test]
fn peers_that_misstate_the_size_of_a_list_do_not_make_a_heal_late() {
    for bytes in [0, 1 << 48] {
        assert_outlasts(|_| about_lists(move |it| Some(Listed { bytes, ..it })));
    }
}

/// Just enough to earn a hold on the backlog's stamps, and each get is answered at once.
#[test]
fn peers_that_list_a_few_at_a_time_do_not_make_a_heal_late() {
    assert_outlasts(|_| {
        let mut next = 0;
        about_lists(move |mut it| {
            it.names.truncate(30);
            next += it.names.len() as u64;
            Some(Listed { next, bytes: 400 * it.names.len() as u64, is_at_end: false, ..it })
        })
    });
}

#[test]
fn peers_that_never_answer_a_get_do_not_make_a_heal_late() {
    assert_outlasts(|_| |it| (!matches!(it, Message::Bodies { reason: Reason::Replayed { .. }, .. })).then_some(it));
}

#[test]
fn peers_that_answer_each_get_with_a_few_bodies_do_not_make_a_heal_late() {
    for kept in [0, 1, 40] {
        assert_outlasts(|_| about_bodies(move |bodies| bodies.truncate(kept)));
    }
}

#[test]
fn peers_that_leave_out_the_first_body_of_each_batch_do_not_make_a_heal_late() {
    assert_outlasts(|_| about_bodies(|bodies| _ = bodies.drain(..bodies.len().min(1))));
}

#[test]
fn peers_that_send_other_bodies_than_they_named_do_not_make_a_heal_late() {
    let alter = |it: &Transaction| Transaction::new(it.id().created_ms, &[], &it.id().hash).unwrap();
    assert_outlasts(|_| about_bodies(move |bodies| *bodies = bodies.iter().map(alter).collect()));
    assert_outlasts(|_| about_bodies(|bodies| bodies.reverse()));
}

#[test]
fn peers_that_trickle_do_not_make_a_heal_late() {
    for bytes_per_second in [20_000, 100_000] {
        let setup = Setup { peers: 8, ..USUAL };
        let mut it = setup.cut();
        for liar in 1..setup.peers {
            it.network.intercept(liar, |_, message| Some(boast(message)));
            it.network.limit_uplink(liar, bytes_per_second);
        }
        it.heal(setup);
        it.assert_ends_in_time();
    }
}

/// The comparisons are the backstop. Her other answers are true.
#[test]
fn a_node_is_not_ready_just_because_its_only_peers_log_seems_to_end() {
    let setup = Setup { peers: 1, ..USUAL };
    let mut it = setup.cut();
    let mut lie = about_lists(|it| Some(Listed { is_at_end: true, ..it }));
    it.network.intercept(ALICE, move |_, message| lie(message));
    it.heal(setup);
    while !it.lacking.is_empty() && it.elapsed() < HEAL {
        assert!(!it.network.is_ready(it.node), "it is ready, and lacks {}", it.lacking.len());
        it.step();
    }
    it.assert_ends_well();
}

/// The node listens. A stranger has dialled it just before the heal, and sends it tiny valid transactions with old stamps, at
/// so many bytes a second, for much longer than a heal may take. Alice's backlog has 1,000 for each second of the cut.
#[track_caller]
fn assert_heals_beside_junk(cut_s: u64, bytes_per_second: u32) {
    let setup = Setup { cut_s, configure: |_, it| it.listens = true, ..USUAL };
    let mut it = setup.cut();
    it.network.run_for(seconds(15));
    let stranger = it.network.join(Config { discovers: false, ..Config::default() }, &[]);
    it.network.cut_off([stranger]);
    let (count, now_ms) = (2 * u64::from(bytes_per_second), it.network.now_ms());
    for number in 0..count {
        let junk = Transaction::new(now_ms - 100_000 + number * 90_000 / count, &[], &number.to_le_bytes()).unwrap();
        tidewire_protocol::Pool::insert(it.network.pool(stranger), &junk, now_ms);
    }
    it.network.restart(stranger);
    it.network.limit_uplink(stranger, bytes_per_second);
    it.network.intercept(stranger, |_, message| Some(understate(message)));
    it.network.introduce(stranger, it.node);
    it.network.run_for(seconds(4));
    it.heal(setup);
    // Until then, its side looks like the whole network.
    while !it.network.peers(it.node, |_| true).contains(&ALICE) {
        it.network.run_for(milliseconds(50));
    }
    it.network.run_for(seconds(1));
    it.run_until(100);
    println!("healed in {:?}, beside {} B of junk", it.elapsed(), it.network.fetched(it.node) - 400_000 * cut_s);
}

#[test]
fn a_stranger_with_a_long_log_of_junk_does_not_make_a_large_heal_late() {
    [20_000, 150_000].into_iter().for_each(|rate| assert_heals_beside_junk(40, rate));
}

#[test]
fn a_stranger_with_a_long_log_of_junk_does_not_make_a_small_heal_late() {
    for (cut_s, rate) in [(1, 20_000), (3, 20_000), (3, 150_000), (8, 150_000)] {
        assert_heals_beside_junk(cut_s, rate);
    }
}

/// Alice is the only peer. So many strangers have followed her since before the heal, and `ask` her something in each second.
#[track_caller]
fn heal_among_followers(setup: Setup, count: usize, ask: fn(u64) -> Vec<Replay>) -> CatchUp {
    let mut it = setup.cut();
    let config = Config { discovers: false, upstream: 0, ..Config::default() };
    let strangers = Vec::from_iter((0..count).map(|_| it.network.join(config.clone(), &[ALICE])));
    it.network.run_for(milliseconds(400));
    strangers.iter().for_each(|&stranger| it.network.make_puppet(stranger));
    let mut steps = 0..;
    it.meddle = Box::new(move |network| {
        let Some(step) = steps.next().filter(|step| step % 20 == 0) else { return };
        for &stranger in &strangers {
            ask(step / 20).into_iter().for_each(|question| network.forge(stranger, ALICE, question.into()));
        }
    });
    it.run_for(seconds(10));
    assert_eq!(it.network.peers(ALICE, |_| true).into_iter().filter(|&peer| peer > it.node).count(), count);
    (it.awaited, it.slowest) = Default::default();
    it.heal(setup);
    it
}

/// Strangers that answer nothing keep Alice unsure, as she has dialled nobody. So readiness is not judged.
#[track_caller]
fn assert_heals_among_followers(setup: Setup, count: usize, ask: fn(u64) -> Vec<Replay>) {
    let mut it = heal_among_followers(setup, count, ask);
    it.run_until(100);
    println!("healed in {:?}, new payments in {:?}", it.elapsed(), it.slowest);
    assert!(it.slowest < DELIVERY, "a new payment took {:?}", it.slowest);
}

fn list(serial: u64, most: usize) -> Replay {
    let (stamps, most) = (SliceRange { start: Default::default(), end: SliceRange::END_MAX }, most as u64);
    Replay::List(List { serial, from: 0, stamps, most, salt: Salt([1, 2]), insists: true })
}

/// The least that keeps a place.
fn squat(serial: u64) -> Vec<Replay> {
    vec![list(serial, 1), Replay::Get { serial, offset: 0, wanted: vec![1] }]
}

#[test]
fn strangers_in_all_of_a_holders_places_do_not_make_a_heal_late() {
    assert_heals_among_followers(Setup { peers: 1, ..USUAL }, 8, squat);
}

/// The cap needs 20 s.
#[test]
fn a_stranger_in_a_capped_holders_one_place_does_not_make_a_heal_late() {
    let configure = |node, it: &mut Config| it.max_upload = 800_000.try_into().ok().filter(|_| node == ALICE);
    assert_heals_among_followers(Setup { peers: 1, configure, ..USUAL }, 1, squat);
}

#[test]
fn strangers_that_have_a_holder_remember_long_lists_do_not_make_a_heal_late() {
    let ask = |second| Vec::from_iter((second < 9).then(|| list(second, Listed::NAMES_MAX)));
    assert_heals_among_followers(Setup { peers: 1, ..USUAL }, 16, ask);
}

#[test]
fn strangers_that_ask_for_landmarks_and_lists_without_a_pause_do_not_make_a_heal_late() {
    let ask = |second| {
        let sample = Replay::AskLandmarks { from: 0, since: Default::default() };
        Vec::from_iter((0..20).flat_map(|at| [sample.clone(), list(20 * second + at, Listed::NAMES_MAX)]))
    };
    assert_heals_among_followers(Setup { peers: 1, ..USUAL }, 8, ask);
}

#[test]
fn the_operators_cap_holds_though_strangers_ask_for_lists_and_the_same_bodies_again_and_again() {
    const CAP: u64 = 100_000;
    let configure = |node, it: &mut Config| it.max_upload = CAP.try_into().ok().filter(|_| node == ALICE);
    let ask = |serial| {
        let get = Replay::Get { serial, offset: 0, wanted: vec![u8::MAX; 16] };
        let sample = Replay::AskLandmarks { from: 0, since: Default::default() };
        [vec![sample; 50], vec![list(serial, Listed::NAMES_MAX); 50], vec![get; 4]].concat()
    };
    let mut it = heal_among_followers(Setup { peers: 1, configure, ..USUAL }, 32, ask);
    let sent = it.network.overhear(ALICE, |_, _| true);
    it.run_for(seconds(20));
    let rate = sent.take().iter().map(|(_, message)| message.encoded_size() as u64).sum::<u64>() / 20;
    assert!(rate < CAP * 105 / 100, "she sends {rate} B/s");
}

/// Mallory is one of its outbound peers, so she is asked whenever she likes.
#[test]
fn false_landmarks_cost_a_node_that_lacks_nothing_few_bytes() {
    let (mut network, mallory, node) = (Network::new(&[&[], &[ALICE], &[0, 1]], |_, _| {}), 1, 2);
    network.load(&[ALICE], 1000, seconds(60));
    network.lie(mallory, 5000);
    network.run_for(seconds(60));
    let before = network.received(node, Traffic::Sketches);
    network.run_for(seconds(120));
    let rate = (network.received(node, Traffic::Sketches) - before) / 120;
    assert!(rate < 5000 && network.duplicates() == 0, "it is sent {rate} B/s");
}
