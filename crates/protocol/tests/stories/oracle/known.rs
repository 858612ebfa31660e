//! Worlds that once broke a promise, as the search has shrunk them.

use std::ops::Range;

use super::judge::Failures;
use super::world::Ingredient::{Dials, MaxUpload, RoundTrip};
use super::world::{FOR_GOOD, Fault, Ingredient, Load, Parents, Stamps, World};

#[track_caller]
fn assert_kept(size: usize, ingredients: &[Ingredient]) {
    assert_eq!(super::run(&World { seed: 1, size, ingredients: ingredients.to_vec() }, None, false), Failures::new());
}

fn load(time: Range<u64>, node: usize, (count, size): (u64, usize), stamps: Stamps) -> Ingredient {
    Ingredient::Load(time, Load { node, count, stamps, parents: Parents::Chain, size })
}

fn fault(time: Range<u64>, fault: Fault) -> Ingredient {
    Ingredient::Fault(time, fault)
}

#[test]
fn a_backlog_that_the_flood_delivers_keeps_a_node_unready() {
    let capped = MaxUpload { node: 0, bytes_per_s: 100_000 };
    assert_kept(3, &[Dials(1, 0), Dials(2, 0), capped, load(8000..8000, 0, (49, 60_000), Stamps::Now)]);
}

#[test]
fn the_end_of_a_catch_up_forgets_no_later_stamps() {
    let (short, capped) =
        (Ingredient::Lifetime { ttl: 120_000, clock_error: 2000 }, MaxUpload { node: 1, bytes_per_s: 100_000 });
    let (late, backlog) = (fault(0..8000, Fault::Kill(2)), load(4000..24_000, 0, (750, 4000), Stamps::Now));
    assert_kept(4, &[Dials(0, 1), Dials(2, 1), Dials(3, 1), short, capped, late, backlog]);
}

#[test]
fn a_slice_that_never_stops_gaining_is_covered_all_the_same() {
    let endless = load(0..FOR_GOOD, 0, (20_000, 16), Stamps::Same);
    assert_kept(3, &[Dials(1, 0), Dials(2, 1), RoundTrip(400), endless]);
}

#[test]
fn a_full_dialler_is_no_way_round_a_full_seed() {
    let [first, second] = [fault(12_482..22_717, Fault::ReadsFail(2)), fault(14_547..26_129, Fault::ReadsFail(1))];
    let backlog = load(14_365..14_365, 1, (3780, 16), Stamps::Same);
    assert_kept(3, &[Dials(0, 2), Dials(1, 0), Dials(2, 1), first, second, backlog]);
}

#[test]
fn a_catch_up_does_not_time_out_while_its_backlog_waits_behind_the_flood() {
    let capped = MaxUpload { node: 0, bytes_per_s: 100_000 };
    let cut = fault(8236..28_236, Fault::Cut(vec![6], (0..6).collect()));
    let trickle = Load { node: 1, count: 100, stamps: Stamps::Now, parents: Parents::None, size: 90 };
    let (trickle, backlog) =
        (Ingredient::Load(8244..53_244, trickle), load(7324..10_324, 4, (270, 60_000), Stamps::Same));
    let ingredients = vec![Dials(1, 0), capped, Dials(0, 4), Dials(0, 6), cut, trickle, backlog];
    assert_eq!(super::run(&World { seed: 5_002_177, size: 7, ingredients }, None, false), Failures::new());
}

/// W329.
#[test]
fn a_late_stranger_is_waited_for_from_its_first_delivery_on() {
    let dials = [(2, 0), (3, 0), (4, 0), (5, 0), (8, 1), (8, 2), (8, 6)].map(|(node, listener)| Dials(node, listener));
    let plain = |node, count, stamps| Load { node, count, stamps, parents: Parents::None, size: 400 };
    let rest = [
        Ingredient::Load(12..45_012, plain(0, 300, Stamps::Scattered)),
        fault(0..12_346, Fault::Kill(8)),
        Ingredient::Load(13_346..13_346, plain(8, 700, Stamps::Now)),
        Ingredient::Payees(15_346..18_346),
        fault(13_346..21_346, Fault::ThinUplink { node: 8, bytes_per_s: 20_000 }),
    ];
    let world = World { seed: 20_010_028, size: 9, ingredients: dials.into_iter().chain(rest).collect() };
    assert_eq!(super::run(&world, None, false), Failures::new());
}

/// W359.
#[test]
fn an_orphan_whose_body_was_dropped_is_not_denied_beside_an_older_peer() {
    let tangle = Load { node: 3, count: 1000, stamps: Stamps::Oldest, parents: Parents::Graph(64), size: 16 };
    let single = Load { node: 5, count: 1, stamps: Stamps::Oldest, parents: Parents::None, size: 400 };
    let mut ingredients = vec![Dials(2, 0), RoundTrip(100), Ingredient::AllListen];
    ingredients.extend([Ingredient::Load(12_970..23_970, tangle), Dials(5, 2), Dials(5, 3)]);
    ingredients.extend([fault(0..21_848, Fault::Kill(5)), Ingredient::Load(22_848..22_848, single)]);
    ingredients.extend([Ingredient::Payees(23_048..26_048), Ingredient::Older(2)]);
    assert_eq!(super::run(&World { seed: 20_310_000, size: 6, ingredients }, None, false), Failures::new());
}

/// T175.
#[test]
fn scattered_stamps_with_many_parents_cross_long_links_after_a_cut() {
    let tangle = Load { node: 6, count: 416, stamps: Stamps::Scattered, parents: Parents::Graph(64), size: 400 };
    let beside = Load { node: 3, count: 15_789, stamps: Stamps::Same, parents: Parents::Graph(3), size: 90 };
    let mut ingredients = vec![Dials(2, 1), Dials(3, 2), Dials(3, 4), Dials(5, 4), RoundTrip(400), Dials(6, 1)];
    ingredients.push(fault(5941..17_941, Fault::Cut(vec![6], vec![0, 1, 2, 3, 4, 5, 7])));
    ingredients.extend([Ingredient::Load(6941..17_941, tangle), Ingredient::Load(0..FOR_GOOD, beside)]);
    for seed in 8_015_229..8_015_249 {
        let world = World { seed, size: 8, ingredients: ingredients.clone() };
        assert_eq!(super::run(&world, None, false), Failures::new());
    }
}
