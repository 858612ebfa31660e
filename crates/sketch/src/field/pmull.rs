//! The field on 64-bit Arm. Rust counts the carry-less multiply, PMULL, as part of the `aes` feature.

use std::arch::aarch64::vmull_p64;

use super::scalar;

#[inline]
#[target_feature(enable = "aes")]
fn product(left: u32, right: u32) -> u64 {
    vmull_p64(left.into(), right.into()) as u64
}

#[target_feature(enable = "aes")]
pub fn dot(left: &[u32], right: &[u32]) -> u32 {
    scalar::dot(|left, right| product(left, right), left, right)
}

#[target_feature(enable = "aes")]
pub fn multiply_each(target: &mut [u32], factors: &[u32]) {
    scalar::multiply_each(|left, right| product(left, right), target, factors);
}

#[target_feature(enable = "aes")]
pub fn scale(target: &mut [u32], factor: u32) {
    scalar::scale(|left, right| product(left, right), target, factor);
}

#[target_feature(enable = "aes")]
pub fn add_rows(target: &mut [u32], rows: &[u32], weights: &[u32]) {
    scalar::add_rows(|left, right| product(left, right), target, rows, weights);
}
