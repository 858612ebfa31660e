//! What holds for every set and every string of syndromes, on every implementation that this processor can run.

use proptest::collection::{btree_set, vec};
use proptest::prelude::*;
use tidewire_sketch::{Field, Sketch, Undecodable, syndromes};

/// Multiplication as on paper, sharing nothing with the crate.
fn multiply(left: u32, right: u32) -> u32 {
    (0..32).rev().fold(0, |sum, bit| (sum << 1) ^ ((sum >> 31) * 0x8d) ^ ((right >> bit & 1) * left))
}

fn power(base: u32, exponent: usize) -> u32 {
    (0..=exponent.ilog2()).rev().fold(1, |power, bit| {
        let square = multiply(power, power);
        if exponent >> bit & 1 == 1 { multiply(square, base) } else { square }
    })
}

/// Random words seldom hit the corners, so mix in ones that do.
fn word() -> impl Strategy<Value = u32> {
    prop_oneof![any::<u32>(), 0..4u32, Just(u32::MAX), (0..32).prop_map(|bit| 1u32 << bit)]
}

fn set(size_max: usize) -> impl Strategy<Value = Vec<u32>> {
    btree_set(word().prop_map(|word| word.max(1)), 0..=size_max).prop_map(Vec::from_iter)
}

/// Whatever decodes must be a proper set, small enough, with exactly these syndromes.
fn assert_sound(syndromes: &[u32], max_elements: usize) {
    let sketch = Sketch::from_syndromes(syndromes.to_vec());
    let outcome = sketch.decode(max_elements);
    for field in Field::available() {
        assert_eq!(field.decode(syndromes, max_elements), outcome, "{field:?} on {syndromes:x?}");
    }
    if let Ok(elements) = outcome {
        assert!(elements.len() <= max_elements.min(sketch.capacity()));
        assert!(elements.is_sorted_by(|lower, higher| lower < higher) && !elements.contains(&0));
        assert_eq!(Sketch::of(&elements, sketch.capacity()), sketch);
    }
}

proptest! {
    #[test]
    fn syndromes_are_the_odd_power_sums(
        elements in prop_oneof![vec(word(), 0..40), vec(word(), 0..1200)],
        start in prop_oneof![0..3usize, 0..100_000usize],
        count in 0..50usize,
    ) {
        let sum = |number| elements.iter().fold(0, |sum, &element| sum ^ power(element, 2 * number + 1));
        let expected: Vec<_> = (start..start + count).map(sum).collect();
        for field in Field::available() {
            prop_assert_eq!(&field.syndromes(&elements, start..start + count), &expected, "{:?}", field);
        }
    }

    #[test]
    fn a_set_that_fits_is_recovered(elements in set(70), spare in 0..4usize) {
        let sketch = Sketch::of(&elements, elements.len() + spare);
        for field in Field::available() {
            prop_assert_eq!(field.decode(sketch.syndromes(), usize::MAX), Ok(elements.clone()), "{:?}", field);
        }
    }

    #[test]
    fn a_set_over_the_limit_is_refused(elements in set(40)) {
        if let Some(limit) = elements.len().checked_sub(1) {
            prop_assert_eq!(Sketch::of(&elements, elements.len()).decode(limit), Err(Undecodable));
        }
    }

    #[test]
    fn merging_leaves_the_difference(shared in vec(word(), 0..300), difference in set(20), cut in 0..=20usize) {
        let (ours, theirs) = difference.split_at(cut.min(difference.len()));
        let mut sketch = Sketch::of(&[&shared, ours].concat(), 10 + cut + 10);
        sketch.merge(&Sketch::of(&[theirs, &shared].concat(), 30));
        prop_assert_eq!(sketch.capacity(), 30.min(20 + cut));
        prop_assert_eq!(sketch.decode(20), Ok(difference));
    }

    #[test]
    fn extending_equals_building_larger(elements in set(100), first in 0..20usize, more in 0..20usize) {
        let mut sketch = Sketch::of(&elements, first);
        sketch.extend(&syndromes(&elements, first..first + more));
        prop_assert_eq!(sketch, Sketch::of(&elements, first + more));
    }

    #[test]
    fn any_syndromes_are_safe(words in prop_oneof![vec(word(), 0..5), vec(word(), 0..50)], limit in 0..60usize) {
        assert_sound(&words, limit);
    }
}

#[test]
fn every_set_of_small_numbers_is_recovered_or_soundly_refused() {
    for members in 0..1u32 << 11 {
        let elements: Vec<_> = (1..=11).filter(|element| members >> (element - 1) & 1 == 1).collect();
        for capacity in 0..=12 {
            let sketch = Sketch::of(&elements, capacity);
            assert_eq!(sketch.decode(capacity).as_ref() == Ok(&elements), elements.len() <= capacity, "{elements:?}");
            assert_sound(sketch.syndromes(), capacity);
        }
    }
}

#[test]
fn every_short_string_of_small_syndromes_is_safe() {
    for length in 0..=7 {
        for digits in 0..1u32 << (2 * length) {
            let words: Vec<_> = (0..length).map(|at| digits >> (2 * at) & 3).collect();
            assert_sound(&words, length);
        }
    }
}

#[test]
fn elements_chosen_to_stay_together_until_the_last_rounds_of_splitting_are_recovered() {
    // With d the inverse of the modulus's derivative, Tr(d·x^k) is 0 for every k below 31. So elements that differ by
    // d times a number below 8 fall on the same side in each of the first 29 rounds.
    let step = power(1 << 6 | 1 << 2, u32::MAX as usize - 1);
    let mut elements: Vec<_> = (0..8).map(|multiple| 0x1234_5678 ^ multiply(step, multiple)).collect();
    elements.sort_unstable();
    assert_eq!(Sketch::of(&elements, 8).decode(8), Ok(elements));
}

#[test]
fn zero_and_repeats_add_nothing() {
    assert_eq!(Sketch::of(&[7, 0, 9, 7], 4), Sketch::of(&[9], 4));
}

#[test]
fn a_partial_syndrome_is_named_in_the_error() {
    assert_eq!(Sketch::from_bytes(&[0; 7]).unwrap_err().to_string(), "a sketch is a multiple of 4 bytes long, not 7");
}
