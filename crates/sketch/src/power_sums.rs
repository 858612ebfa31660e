//! From a set to its syndromes.
//!
//! Only the sums are wanted, not the powers themselves, and a sum of products needs reducing just once. So the
//! exponents are laid out in a grid: `x^(2k + 1) = x^(2·row·width + 1) · x^(2·column)`. Only the powers along the two
//! edges are worked out, and each syndrome is the dot product of a row's with a column's.

use std::ops::Range;

use crate::Field;

/// Elements worked on together: enough to hide the cost of a call, few enough to stay in the fastest cache.
const BATCH: usize = 512;

/// For each `k` in `range`, the sum of the elements raised to the power `2k + 1`.
pub fn odd(field: &Field, elements: &[u32], range: Range<usize>) -> Vec<u32> {
    let mut sums = vec![0; range.len()];
    let width = (range.len() / 2).isqrt().max(1);
    for batch in elements.chunks(BATCH) {
        let squares = field.squares(batch);
        let mut powers = batch.to_vec();
        multiply_by_power(field, &mut powers, &squares, range.start);
        let mut columns = Vec::with_capacity((width - 1) * batch.len());
        let mut stride = squares.clone();
        for _ in 1..width {
            columns.extend_from_slice(&stride);
            (field.multiply_each)(&mut stride, &squares);
        }
        for (index, row) in sums.chunks_mut(width).enumerate() {
            if index > 0 {
                (field.multiply_each)(&mut powers, &stride);
            }
            row[0] = powers.iter().fold(row[0], |sum, power| sum ^ power);
            for (sum, column) in row[1..].iter_mut().zip(columns.chunks(batch.len())) {
                *sum ^= (field.dot)(&powers, column);
            }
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
