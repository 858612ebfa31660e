use std::ops::Range;

use super::*;
use crate::MemoryPool;
use crate::testing::*;

const SALT: Salt = NAMING.salt;

fn holding(numbers: Range<usize>) -> Holdings<MemoryPool> {
    let mut holdings = Bench::new(0).holdings;
    numbers.for_each(|number| _ = holdings.admit(&transaction(slice_before(100), number), START_MS));
    holdings
}

fn claim_of(numbers: Range<usize>) -> Claim {
    Claim::new(holding(numbers).slice_fingerprint(slice_before(100), &SALT).unwrap(), at(0), at(0), 0)
}

fn describe(claim: &mut Claim, ours: &mut Holdings<MemoryPool>, prospect: Prospect) -> Description {
    claim.describe(ours, slice_before(100), &SALT, prospect).unwrap()
}

#[test]
fn the_counts_and_the_sample_tell_what_a_claim_is_worth() {
    let assess = |theirs| claim_of(theirs).assess(&mut holding(0..200), slice_before(100), &SALT).unwrap();
    assert_eq!(assess(0..200), Prospect::Nothing);
    assert_eq!(assess(0..150), Prospect::Nothing);
    assert_eq!(assess(0..203), Prospect::Surplus(3));
    assert_eq!(assess(3..201), Prospect::Speculative { surplus: 2 });
    assert_eq!(assess(200..250), Prospect::Unlike(50));
}

#[test]
fn a_small_gap_is_sketched_and_a_sketch_that_fails_is_followed_by_one_filter() {
    let (mut claim, mut ours) = (claim_of(0..203), holding(0..200));
    assert!(matches!(describe(&mut claim, &mut ours, Prospect::Surplus(3)), Description::Sketch(it) if it.len() > 3));
    assert!(claim.conclude(Outcome::Undecodable, at(0)));
    assert!(matches!(describe(&mut claim, &mut ours, Prospect::Surplus(3)), Description::Filter(..)));
    assert!(!claim.conclude(Outcome::Undecodable, at(0)));
}

#[test]
fn a_large_slice_gets_larger_sketches_for_as_long_as_those_are_much_cheaper_than_a_filter() {
    let (mut claim, mut ours, mut sizes) = (claim_of(0..3003), holding(0..3000), Vec::new());
    while let Description::Sketch(syndromes) = describe(&mut claim, &mut ours, Prospect::Surplus(3)) {
        sizes.push(syndromes.len());
        assert!(claim.conclude(Outcome::Undecodable, at(0)));
    }
    assert_eq!(sizes, [8, 64, 256]);
}

/// Orphans count as held, so a slice that is not stuffed can seem to have any size.
#[test]
fn no_sketch_is_larger_than_a_message_may_have() {
    let mut claim = claim_of(0..1);
    for (failed, held, gap) in (0..4).flat_map(|it| (0..22 * 22).map(move |at| (it, 1 << (at / 22), 1 << (at % 22)))) {
        claim.failed_sketches = failed;
        let capacity = claim.capacity(Prospect::Surplus(gap), gap as usize, held).unwrap_or(0);
        assert!(capacity <= Description::PARTS_MAX * Description::SYNDROMES_MAX, "{capacity} for {gap} among {held}");
    }
}

#[test]
fn a_refusal_is_tried_once_more_and_later() {
    let mut claim = claim_of(0..1);
    assert!(claim.conclude(Outcome::Refused, at(7)) && claim.was_refused && claim.ripe_at == at(7));
    assert!(!claim.conclude(Outcome::Refused, at(9)));
}

#[test]
fn a_slice_too_large_for_one_filter_is_described_page_by_page() {
    let count = Description::ELEMENTS_MAX + 1;
    let (mut claim, mut ours, mut described) = (claim_of(0..1), holding(0..count), 0);
    loop {
        let description = describe(&mut claim, &mut ours, Prospect::Unlike(1));
        let Description::Filter(page, elements) = description else { panic!("{description:?}") };
        assert!(elements.is_sorted() && elements.iter().all(|&element| page.contains(element)));
        described += elements.len();
        if !claim.conclude(Outcome::Done, at(0)) {
            return assert_eq!(described, count);
        }
    }
}

#[test]
fn a_page_that_fills_up_while_it_is_pulled_is_halved() {
    let (mut claim, most) = (claim_of(0..1), Description::ELEMENTS_MAX);
    describe(&mut claim, &mut holding(0..most), Prospect::Unlike(1));
    assert!(claim.conclude(Outcome::Truncated, at(0)));
    let (mut ours, mut described) = (holding(0..3 * most), 0);
    loop {
        let description = describe(&mut claim, &mut ours, Prospect::Unlike(1));
        let Description::Filter(_, elements) = description else { panic!("{description:?}") };
        described += elements.len();
        if !claim.conclude(Outcome::Done, at(0)) {
            return assert_eq!(described, 3 * most);
        }
    }
}

#[test]
fn a_stuffed_slice_is_judged_without_reading_it() {
    let mut ours = holding(0..holdings::STUFFED_FROM as usize + 1);
    let mut claim = Claim::new(ours.slice_fingerprint(slice_before(100), &SALT).unwrap(), at(0), at(0), 0);
    assert_eq!(claim.assess(&mut ours, slice_before(100), &SALT), Ok(Prospect::Nothing));
    claim.theirs.whole.count += 2;
    assert_eq!(claim.assess(&mut ours, slice_before(100), &SALT), Ok(Prospect::Surplus(2)));
    assert!(ours.take_work() < holdings::STUFFED_FROM);
}
