//! From the locator to its roots, by Berlekamp's trace algorithm.
//!
//! The *trace* `Tr(y) = y + y² + y⁴ + … + y^(2^31)` is 0 for half of the field and 1 for the rest. So for any `β`, the
//! common divisor of a polynomial and `Tr(βz)` has just those roots `x` with `Tr(βx) = 0`, and the quotient has the
//! others. As `β` runs through a basis of the field, these 32 bits identify `x`. Hence any two roots part within 32
//! rounds, whoever chose them, and no randomness is needed.

use crate::field::{Field, multiply};
use crate::polynomial::Polynomial;
use crate::quadratic;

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
    let degree = polynomial.degree();
    let mut found = Found { roots: Vec::with_capacity(degree), factors: Vec::new() };
    found.add(polynomial)?;
    let [polynomial] = &found.factors[..] else {
        return Some(found.roots);
    };
    let squarings = repeated_squares(field, polynomial)?;
    for conjugates in &CONJUGATES {
        let mut trace = vec![0; degree];
        (field.add_rows)(&mut trace, &squarings, conjugates);
        let trace = Polynomial::new(trace);
        for factor in std::mem::take(&mut found.factors) {
            let part = trace.clone().remainder(field, &factor).common_divisor(field, factor.clone());
            found.add(factor.quotient(field, &part))?;
            found.add(part)?;
        }
        if found.factors.is_empty() {
            break;
        }
    }
    Some(found.roots)
}

/// A polynomial part of the way to being factored.
struct Found {
    roots: Vec<u32>,
    /// Those too large to solve directly.
    factors: Vec<Polynomial>,
}

impl Found {
    /// Takes a monic factor, or returns `None` if it is seen to lack roots.
    fn add(&mut self, factor: Polynomial) -> Option<()> {
        match *factor.coefficients() {
            [_] => {}
            [root, _] => self.roots.push(root),
            [constant, linear, _] => self.roots.extend(quadratic::roots(linear, constant)?),
            _ => self.factors.push(factor),
        }
        Some(())
    }
}

/// Row `i` holds the coefficients of `z^(2^i)` modulo `modulus`, whose degree is at least 2.
///
/// `z^(2^32) - z` has every element of the field as a root, once. So one more squaring gives `z` again just if
/// `modulus` has all its roots in the field and none twice. If not, this returns `None` before any splitting is done.
fn repeated_squares(field: &Field, modulus: &Polynomial) -> Option<Vec<u32>> {
    let degree = modulus.degree();
    let high_powers = even_powers_from_degree(field, modulus);
    let mut rows = vec![0; (BITS + 1) * degree];
    rows[1] = 1;
    let mut squares = vec![0; degree];
    for row in 0..BITS {
        let (power, next) = rows[row * degree..][..2 * degree].split_at_mut(degree);
        // Squaring is additive: (Σ a(i)·z^i)² = Σ a(i)²·z^2i. The lower half of those terms needs no reducing.
        squares.copy_from_slice(power);
        (field.multiply_each)(&mut squares, power);
        let (low, high) = squares.split_at(degree.div_ceil(2));
        next.iter_mut().step_by(2).zip(low).for_each(|(next, &square)| *next = square);
        (field.add_rows)(next, &high_powers, high);
    }
    let last = rows.split_off(BITS * degree);
    (last == rows[..degree]).then_some(rows)
}

/// One row for each even power of `z` from the degree up to twice the degree, exclusive: its remainder by `modulus`.
fn even_powers_from_degree(field: &Field, modulus: &Polynomial) -> Vec<u32> {
    let degree = modulus.degree();
    let lower_terms = &modulus.coefficients()[..degree];
    let mut rows = Vec::with_capacity(degree / 2 * degree);
    let mut power = lower_terms.to_vec();
    for exponent in degree..2 * degree - 1 {
        if exponent % 2 == 0 {
            rows.extend_from_slice(&power);
        }
        // Times z. The term that reaches z^degree is replaced by what that equals.
        power.rotate_right(1);
        let overflow = std::mem::take(&mut power[0]);
        field.add_scaled(&mut power, lower_terms, overflow);
    }
    rows
}
