//! Arithmetic in GF(2^32).
//!
//! A `u32` is a polynomial over GF(2) whose bit `i` is the coefficient of x^i. Adding is XOR. Multiplying is a
//! carry-less product of 63 bits, reduced modulo x^32 + x^7 + x^3 + x^2 + 1.

mod native;
#[cfg(target_arch = "aarch64")]
mod pmull;
mod portable;
mod scalar;
#[cfg(target_arch = "x86_64")]
mod x86;

use std::fmt;
use std::sync::LazyLock;

const MODULUS: u64 = 1 << 32 | 1 << 7 | 1 << 3 | 1 << 2 | 1;

/// One implementation of the field's arithmetic. All give the same results; [`Sketch`](crate::Sketch) uses the fastest.
//
// The operations take whole slices, which spreads the cost of the indirect call and lets the algorithms above be plain
// code, compiled once. Sums of products are reduced once, at the end.
#[derive(Clone, Copy)]
pub struct Field {
    name: &'static str,
    /// `Σ left[i] · right[i]`
    pub(crate) dot: fn(left: &[u32], right: &[u32]) -> u32,
    /// `target[i] ← target[i] · factors[i]`
    pub(crate) multiply_each: fn(target: &mut [u32], factors: &[u32]),
    /// `target[i] ← target[i] · factor`
    pub(crate) scale: fn(target: &mut [u32], factor: u32),
    /// `target[i] ← target[i] + Σ rows[j][i] · weights[j]`, with rows as long as the target laid end to end
    pub(crate) add_rows: fn(target: &mut [u32], rows: &[u32], weights: &[u32]),
}

impl Field {
    /// The implementations that this processor can run, from the portable one to the fastest.
    pub fn available() -> Vec<Self> {
        std::iter::once(portable::FIELD).chain(native::available()).collect()
    }

    pub(crate) fn fastest() -> &'static Self {
        static FASTEST: LazyLock<Field> = LazyLock::new(|| native::available().pop().unwrap_or(portable::FIELD));
        &FASTEST
    }

    /// `target[i] ← target[i] + source[i] · factor`
    pub(crate) fn add_scaled(&self, target: &mut [u32], source: &[u32], factor: u32) {
        (self.add_rows)(target, source, &[factor]);
    }

    pub(crate) fn squares(&self, elements: &[u32]) -> Vec<u32> {
        let mut squares = elements.to_vec();
        (self.multiply_each)(&mut squares, elements);
        squares
    }
}

impl fmt::Debug for Field {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name)
    }
}

/// Reduces a carry-less product, or a sum of them, to an element.
///
/// x^32 equals x^7 + x^3 + x^2 + 1, so the high half folds onto the low half in four shifted copies. The bits that
/// those shifts push out must fold again; adding them to the high half first does both folds at once.
const fn reduce(product: u64) -> u32 {
    let high = (product >> 32) as u32;
    let high = high ^ high >> 25 ^ high >> 29 ^ high >> 30;
    product as u32 ^ high ^ high << 2 ^ high << 3 ^ high << 7
}

/// One product, for constants and odd jobs.
pub const fn multiply(left: u32, right: u32) -> u32 {
    reduce(portable::product(left, right))
}

/// The inverse of a non-zero element, by Euclid's algorithm on it and the modulus.
pub fn invert(element: u32) -> u32 {
    // In each pair, remainder = multiplier · element in the field. The remainders shrink until one of them is 1.
    let (mut remainder, mut multiplier) = (u64::from(element), 1u64);
    let (mut other_remainder, mut other_multiplier) = (MODULUS, 0u64);
    while remainder > 1 {
        if remainder < other_remainder {
            (remainder, other_remainder) = (other_remainder, remainder);
            (multiplier, other_multiplier) = (other_multiplier, multiplier);
        }
        let shift = remainder.ilog2() - other_remainder.ilog2();
        remainder ^= other_remainder << shift;
        multiplier ^= other_multiplier << shift;
    }
    reduce(multiplier)
}
