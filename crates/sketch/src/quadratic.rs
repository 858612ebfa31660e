//! The roots of a quadratic, directly. The school formula divides by two, which here is zero.
//!
//! Putting `z = b·y` turns `z² + bz + c` into `y² + y = c / b²`. Squaring is additive, so that is a system of linear
//! equations in the bits of `y`, and the same system every time: it is brought to echelon form during compilation.

use crate::field::{invert, multiply};

/// Entry `i` is a pair `(y, y² + y)` whose second has `i` as its highest bit, or zeros if there is no such pair.
static ECHELON: [(u32, u32); 32] = {
    let mut echelon = [(0, 0); 32];
    // Bit 0 is left out, since 1² + 1 = 0.
    let mut bit = 1;
    while bit < 32 {
        let y = 1 << bit;
        let (correction, image) = eliminate(&echelon, multiply(y, y) ^ y);
        echelon[image.ilog2() as usize] = (y ^ correction, image);
        bit += 1;
    }
    echelon
};

/// The roots of `z² + linear·z + constant`, if it has two distinct ones.
pub fn roots(linear: u32, constant: u32) -> Option<[u32; 2]> {
    // The two roots sum to `linear`.
    if linear == 0 {
        return None;
    }
    let (y, rest) = eliminate(&ECHELON, multiply(constant, invert(multiply(linear, linear))));
    let root = multiply(linear, y);
    (rest == 0).then_some([root, root ^ linear])
}

/// Writes `value` as `y² + y + rest`, clearing every bit of `rest` that the table can, and returns `(y, rest)`.
const fn eliminate(echelon: &[(u32, u32); 32], value: u32) -> (u32, u32) {
    let (mut y, mut rest) = (0, value);
    let mut bit = 32;
    while bit > 0 {
        bit -= 1;
        let is_set = rest >> bit & 1;
        y ^= is_set * echelon[bit].0;
        rest ^= is_set * echelon[bit].1;
    }
    (y, rest)
}
