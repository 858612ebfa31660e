use std::collections::BTreeSet;
use std::net::SocketAddr;

use super::*;
use crate::Config;

fn setting() -> (Book, Context) {
    (Book::default(), Context::new(Config::default(), [1; 32], Instant::default()))
}

fn address(netgroup: u16, host: u16) -> Address {
    SocketAddr::from(((u32::from((11 << 8) + netgroup) << 16 | u32::from(host)).to_be_bytes(), 1)).into()
}

/// One address in each of these netgroups, each from a source of its own.
fn learn(book: &mut Book, context: &mut Context, trust: Trust, netgroups: std::ops::Range<u16>) {
    netgroups.for_each(|netgroup| {
        _ = book.add(&mut context.random, Netgroup(netgroup.into()), trust, [address(netgroup, 1)])
    });
}

#[test]
fn a_source_that_never_stops_displaces_only_its_own() {
    let (mut book, mut context) = setting();
    learn(&mut book, &mut context, Trust::Heard, 0..100);
    for (netgroup, trust) in (0..5000).zip([Trust::Heard, Trust::Introduced].into_iter().cycle()) {
        book.add(&mut context.random, Netgroup(u32::MAX), trust, (2..6).map(|host| address(netgroup, host)));
    }
    assert_eq!(book.len(), 100 + HEARD_PER_SOURCE_MIN + INTRODUCED_PER_SOURCE_MAX);
    assert!((0..100).all(|netgroup| book.get(&address(netgroup, 1)).is_some()));
}

#[test]
fn a_full_book_gives_up_introductions_before_what_it_has_reached() {
    let (mut book, mut context) = setting();
    learn(&mut book, &mut context, Trust::Heard, 0..1000);
    (0..1000).for_each(|netgroup| book.reached(&address(netgroup, 1)));
    for netgroup in 1000..9000 {
        book.add(
            &mut context.random,
            Netgroup(netgroup.into()),
            Trust::Introduced,
            (0..4).map(|host| address(netgroup, host)),
        );
    }
    assert_eq!(book.len(), ENTRIES_MAX);
    assert!((0..1000).all(|netgroup| book.get(&address(netgroup, 1)).is_some()));
    let sample = book.sample(&mut context.random, false);
    assert_eq!(sample.iter().filter(|it| book.get(it).unwrap().trust == Trust::Introduced).count(), 4);
}

#[test]
fn a_crowded_netgroup_is_drawn_no_more_often_than_any_other() {
    let (mut book, mut context) = setting();
    learn(&mut book, &mut context, Trust::Heard, 1..10);
    book.add(&mut context.random, Netgroup(0), Trust::Heard, (0..64).map(|host| address(0, host)));
    let mut is_crowded = || {
        let drawn = book.draw(&mut context, 1, &[], false).remove(0);
        book.give_back(&mut context, &drawn, Finding::Sound);
        context.now += PAUSE_MAX;
        drawn.netgroup() == address(0, 0).netgroup()
    };
    assert!((60..140).contains(&(0..1000).filter(|_| is_crowded()).count()));
    assert_eq!(book.draw(&mut context, 32, &[address(1, 1).netgroup()], false).len(), 9);
}

#[test]
fn seeds_may_share_a_netgroup_and_are_never_forgotten() {
    let (mut book, mut context) = setting();
    (0..3).for_each(|host| book.add_seed(address(0, host)));
    learn(&mut book, &mut context, Trust::Heard, 1..2);
    let mut draw_and_fail = || {
        let drawn = book.draw(&mut context, 32, &[address(0, 0).netgroup()], false);
        drawn.iter().for_each(|address| book.give_back(&mut context, address, Finding::Silent));
        context.now += 2 * PAUSE_MAX;
        drawn.len()
    };
    let counts: Vec<_> = (0..300).map(|_| draw_and_fail()).collect();
    assert_eq!((&counts[..4], counts[299]), (&[4, 4, 4, 3][..], 3));
}

#[test]
fn introductions_are_dialled_last() {
    let (mut book, mut context) = setting();
    learn(&mut book, &mut context, Trust::Heard, 0..8);
    learn(&mut book, &mut context, Trust::Introduced, 8..1000);
    let drawn: BTreeSet<_> = book.draw(&mut context, 8, &[], false).into_iter().collect();
    assert_eq!(drawn, (0..8).map(|netgroup| address(netgroup, 1)).collect());
    assert_eq!(book.draw(&mut context, 8, &[], false).len(), 8);
}

#[test]
fn a_name_that_is_taken_back_takes_along_only_its_own_addresses() {
    let (mut book, mut context) = setting();
    let [kept, removed]: [Address; 2] = ["a.example.org:1", "b.example.org:1"].map(|it| it.parse().unwrap());
    book.add_from_seed(&mut context.random, &kept, (0..2).map(|host| address(0, host)));
    book.add_from_seed(&mut context.random, &removed, (1..3).map(|host| address(0, host)));
    book.remove_from_seed(&removed, false);
    assert_eq!([0, 1, 2].map(|host| book.get(&address(0, host)).is_some()), [true, true, false]);
}
