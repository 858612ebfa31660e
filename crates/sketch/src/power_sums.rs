//! From a set to its syndromes.

use std::ops::Range;

use crate::Field;

/// Elements worked on together: enough to hide the cost of a call, few enough to stay in the fastest cache.
const BATCH: usize = 512;

/// For each `k` in `range`, the sum of the elements raised to the power `2k + 1`.
pub fn odd(field: &Field, elements: &[u32], range: Range<usize>) -> Vec<u32> {
    let mut sums = vec![0; range.len()];
    for batch in elements.chunks(BATCH) {
        let squares = field.squares(batch);
        let mut powers = batch.to_vec();
        multiply_by_power(field, &mut powers, &squares, range.start);
        for (index, sum) in sums.iter_mut().enumerate() {
            if index > 0 {
                (field.multiply_each)(&mut powers, &squares);
            }
            *sum = powers.iter().fold(*sum, |sum, power| sum ^ power);
        }
    }
    sums
}

/// `target[i] ← target[i] · bases[i]^exponent`, by repeated squaring.
fn multiply_by_power(field: &Field, target: &mut [u32], bases: &[u32], exponent: usize) {
    if exponent % 2 == 1 {
        (field.multiply_each)(target, bases);
    }
    if exponent > 1 {
        multiply_by_power(field, target, &field.squares(bases), exponent / 2);
    }
}
