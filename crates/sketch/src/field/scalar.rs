//! The operations of a [`Field`](super::Field), one element at a time, from any carry-less `product`.
//!
//! They are always inlined, so that they are compiled with the processor features of the caller.

use super::reduce;

#[inline(always)]
pub fn dot(product: impl Fn(u32, u32) -> u64, left: &[u32], right: &[u32]) -> u32 {
    let mut sum = 0;
    for (&left, &right) in left.iter().zip(right) {
        sum ^= product(left, right);
    }
    reduce(sum)
}

#[inline(always)]
pub fn multiply_each(product: impl Fn(u32, u32) -> u64, target: &mut [u32], factors: &[u32]) {
    for (target, &factor) in target.iter_mut().zip(factors) {
        *target = reduce(product(*target, factor));
    }
}

#[inline(always)]
pub fn scale(product: impl Fn(u32, u32) -> u64, target: &mut [u32], factor: u32) {
    for target in target {
        *target = reduce(product(*target, factor));
    }
}

#[inline(always)]
pub fn add_rows(product: impl Fn(u32, u32) -> u64, target: &mut [u32], rows: &[u32], weights: &[u32]) {
    // Several columns at a time, so that the inner loop runs along a row, where the compiler can vectorise it.
    const COLUMNS: usize = 16;
    let width = target.len();
    for (block, target) in target.chunks_mut(COLUMNS).enumerate() {
        let mut sums = [0; COLUMNS];
        for (row, &weight) in weights.iter().enumerate() {
            for (sum, &entry) in sums.iter_mut().zip(&rows[row * width + block * COLUMNS..][..target.len()]) {
                *sum ^= product(entry, weight);
            }
        }
        target.iter_mut().zip(sums).for_each(|(target, sum)| *target ^= reduce(sum));
    }
}
