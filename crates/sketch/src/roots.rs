//! From the locator to its roots, by Berlekamp's trace algorithm.
//!
//! The *trace* `Tr(y) = y + y² + y⁴ + … + y^(2^31)` is 0 for half of the field and 1 for the rest. So for any `β`, the
//! common divisor of a polynomial and `Tr(βz)` has just those roots `x` with `Tr(βx) = 0`, and the quotient has the
//! others. As `β` runs through a basis of the field, these 32 bits identify `x`. Hence any two roots part within 32
//! rounds, whoever chose them, and no randomness is needed.

use crate::field::{Field, multiply};
use crate::polynomial::Polynomial;

const BITS: usize = u32::BITS as usize;

/// For each `β` of the basis, its conjugates `β, β², β⁴, …`, which are the coefficients of `Tr(βz)`.
static CONJUGATES: [[u32; BITS]; BITS] = {
    let mut table = [[0; BITS]; BITS];
    let mut at = 0;
    while at < BITS * BITS {
        let (row, column) = (at / BITS, at % BITS);
        table[row][column] =
            if column == 0 { 1 << row } else { multiply(table[row][column - 1], table[row][column - 1]) };
        at += 1;
    }
    table
};

/// The roots of a monic polynomial, if it has as many distinct ones as its degree.
pub fn find(field: &Field, polynomial: Polynomial) -> Option<Vec<u32>> {
    match *polynomial.coefficients() {
        [_] => return Some(Vec::new()),
        [root, _] => return Some(vec![root]),
        _ => {}
    }
    let squarings = repeated_squares(field, &polynomial)?;
    let mut roots = Vec::with_capacity(polynomial.degree());
    let mut factors = vec![polynomial];
    for conjugates in &CONJUGATES {
        let trace = Polynomial::new(squarings.iter().map(|terms| (field.dot)(terms, conjugates)).collect());
        for factor in std::mem::take(&mut factors) {
            let even = trace.clone().remainder(field, &factor).common_divisor(field, factor.clone());
            for part in [factor.quotient(field, &even), even] {
                match *part.coefficients() {
                    [_] => {}
                    [root, _] => roots.push(root),
                    _ => factors.push(part),
                }
            }
        }
        if factors.is_empty() {
            break;
        }
    }
    Some(roots)
}

/// Entry `[j][i]` is the coefficient of `z^j` in `z^(2^i)` modulo `modulus`, whose degree is at least 2.
///
/// `z^(2^32) - z` has every element of the field as a root, once. So one more squaring gives `z` again just if
/// `modulus` has all its roots in the field and none twice. If not, this returns `None` before any splitting is done.
fn repeated_squares(field: &Field, modulus: &Polynomial) -> Option<Vec<[u32; BITS]>> {
    let mut table = vec![[0; BITS]; modulus.degree()];
    let mut power = Polynomial::new(vec![0, 1]);
    for column in 0..BITS {
        for (row, &coefficient) in table.iter_mut().zip(power.coefficients()) {
            row[column] = coefficient;
        }
        let mut squares = power.coefficients().to_vec();
        (field.multiply_each)(&mut squares, power.coefficients());
        power = Polynomial::new(squares.iter().flat_map(|&square| [square, 0]).collect()).remainder(field, modulus);
    }
    (power.coefficients() == [0, 1]).then_some(table)
}
