//! The field on any processor.

use super::{Field, scalar};

pub const FIELD: Field = Field {
    name: "portable",
    dot: |left, right| scalar::dot(product, left, right),
    multiply_each: |target, factors| scalar::multiply_each(product, target, factors),
    scale: |target, factor| scalar::scale(product, target, factor),
    add_rows: |target, rows, weights| scalar::add_rows(product, target, rows, weights),
};

/// A carry-less product out of ordinary ones.
///
/// With only every fourth bit of both factors kept, no column of their integer product sums to more than 8. So its
/// carries die in the three empty columns above it, and its lowest bit is the XOR that we want.
#[inline]
pub const fn product(left: u32, right: u32) -> u64 {
    const COMB: u64 = 0x1111_1111_1111_1111;
    let mut product = 0;
    let mut pair = 0;
    while pair < 16 {
        let (column, tooth) = (pair / 4, pair % 4);
        let partial = (left as u64 & COMB << tooth) * (right as u64 & COMB << ((4 + column - tooth) % 4));
        product ^= partial & COMB << column;
        pair += 1;
    }
    product
}
