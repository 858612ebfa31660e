use proptest::prelude::*;
use std::collections::BTreeSet;

use super::*;
use crate::testing::*;

const NARROW: Naming = Naming { bits: 8, ..NAMING };

fn hashers() -> [SeedableRandomState; 2] {
    [SeedableRandomState::random(), SeedableRandomState::random()]
}

fn empty() -> Seen {
    Seen::new(NARROW, hashers())
}

#[test]
fn a_peer_that_names_a_short_id_twice_means_two_transactions() {
    let (mut seen, collisions) =
        (empty(), collisions(NARROW).take(2).map(|collision| *collision.id()).collect::<Vec<_>>());
    seen.track(ALICE);
    collisions.iter().for_each(|id| _ = seen.add(id, Holder::default()));
    let meant = [(); 2].map(|()| seen.resolve(NARROW.short_id(&collisions[0]), seen.holder(ALICE)).unwrap().0);
    assert_eq!(BTreeSet::from(meant), collisions.iter().map(|id| NARROW.long_id(id)).collect());
}

/// Or a seeded run could not be replayed.
#[test]
fn which_of_several_is_meant_does_not_depend_on_the_hasher() {
    let ids = Vec::from_iter(collisions(NARROW).take(COLLISIONS_MAX).map(|collision| *collision.id()));
    for _ in 0..100 {
        let mut seen = empty();
        ids.iter().for_each(|id| _ = seen.add(id, Holder::default()));
        assert_eq!(seen.resolve(NARROW.short_id(&ids[0]), Holder::default()).unwrap().0, NARROW.long_id(&ids[0]));
    }
}

/// Entries with one hash make a table as slow as a list.
#[test]
fn neither_repeats_nor_collisions_pile_up_under_one_short_id() {
    let (mut seen, first) = (empty(), collisions(NARROW).next().unwrap());
    (0..100).for_each(|_| _ = seen.add(first.id(), Holder::default()));
    assert_eq!(seen.tables[&first.id().slice()].rows.len(), 1);
    collisions(NARROW).take(100).for_each(|collision| _ = seen.add(collision.id(), Holder::default()));
    assert_eq!(seen.tables[&first.id().slice()].rows.len(), COLLISIONS_MAX);
    [at(0), at(1) + SEEN_FOR].into_iter().for_each(|now| seen.tick(now));
    assert!(seen.tables.is_empty() && seen.records.is_empty());
}

#[test]
fn a_peer_beyond_the_last_bit_is_taken_to_hold_nothing() {
    let mut seen = empty();
    (0..=64).for_each(|link| seen.track(LinkId(link)));
    let seen_index = seen.add(transaction(slice_before(0), 0).id(), seen.holder(LinkId(64)));
    assert!((0..=64).all(|link| !seen.is_held_by(seen_index, seen.holder(LinkId(link)))));
}

/// One record of the naive model, which keeps them in a list.
struct Naive {
    id: TransactionId,
    seen_index: SeenIndex,
    at: Instant,
    holders: BTreeSet<LinkId>,
}

proptest! {
    #[test]
    fn it_agrees_with_a_list(first: bool, steps in prop::collection::vec((0..10, 0..40usize, 0..4u64), 1..300)) {
        let (mut seen, mut now) = (Seen::new(NAMING, hashers()), at(0));
        seen.first = if first { 0 } else { u32::MAX - 20 };
        let (mut list, mut tracked) = (Vec::<Naive>::new(), BTreeSet::new());
        for (kind, number, link) in steps {
            let (id, link) = (*transaction(slice_before(number as u64 % 3), number).id(), LinkId(link));
            let known = list.iter().position(|it| it.id == id);
            let holder = Some(link).filter(|link| tracked.contains(link));
            match (kind, known) {
                (0..4, None) => {
                    let seen_index = seen.add(&id, seen.holder(link));
                    list.push(Naive { id, seen_index, at: now, holders: holder.into_iter().collect() });
                }
                (0..4, Some(known)) => {
                    prop_assert_eq!(seen.add(&id, seen.holder(link)), list[known].seen_index);
                    list[known].holders.extend(holder);
                }
                (4..7, _) => {
                    let long_id = seen.resolve(NAMING.short_id(&id), seen.holder(link)).map(|(long_id, _)| long_id);
                    prop_assert_eq!(long_id, known.map(|_| NAMING.long_id(&id)));
                    known.into_iter().for_each(|known| list[known].holders.extend(holder));
                }
                (7..9, _) if tracked.insert(link) => seen.track(link),
                (7..9, _) => {
                    seen.untrack(link);
                    tracked.remove(&link);
                    list.iter_mut().for_each(|it| _ = it.holders.remove(&link));
                }
                _ => {
                    seen.tick(now);
                    now += SEEN_FOR * number as u32 / 64;
                    seen.tick(now);
                    list.retain(|it| now - it.at <= SEEN_FOR);
                }
            }
            prop_assert_eq!(seen.records.len(), list.len());
            for it in &list {
                let holders = (0..4).map(LinkId).filter(|&link| seen.is_held_by(it.seen_index, seen.holder(link)));
                prop_assert_eq!(&holders.collect::<BTreeSet<_>>(), &it.holders);
            }
        }
    }
}

#[test]
fn the_table_of_a_slice_that_is_stuffed_without_end_stays_small() {
    let (mut seen, per_second) = (Seen::new(NAMING, hashers()), 4000u64);
    for number in 0..100 * per_second {
        let mut id = TransactionId { created_ms: 0, hash: [0; 32] };
        id.hash[..8].copy_from_slice(&number.to_le_bytes());
        seen.add(&id, Holder::default());
        if number % per_second == 0 {
            seen.tick(at(1000 * number / per_second));
        }
        assert!(seen.tables[&Slice(0)].rows.len() <= CROWDED_FROM + 2 * seen.records.len());
    }
}

#[test]
fn short_ids_that_are_asked_for_and_never_come_leave_no_rows_behind() {
    let (mut seen, slice) = (Seen::new(NAMING, hashers()), slice_before(0));
    seen.add(transaction(slice, 0).id(), Holder::default());
    for round in 0..100 {
        let short_ids = [slice, slice_before(1 + round)].map(|slice| ShortId { slice, tag: round as u32 });
        assert!(short_ids.iter().all(|&short_id| seen.owe_if_free(short_id) && !seen.owe_if_free(short_id)));
        let hold = seen.begin_hold(&short_ids);
        seen.release(Some(hold), &short_ids);
        assert!(seen.hold_of(short_ids[0]).is_none() && !seen.is_owed_in(slice));
        assert!(seen.tables.len() == 1 && seen.tables[&slice].rows.len() <= ROWS_PER_RECORD_MAX);
    }
}
