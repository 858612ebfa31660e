//! From syndromes to the *locator*: the polynomial whose roots are the set.
//!
//! Write `S(j)` for the sum of the elements' `j`th powers, and `Λ(z) = Σ λ(i)·z^i` for the locator. Every element `x`
//! has `x^j·Λ(x) = 0`, and summing that over the set gives `Σ λ(i)·S(j + i) = 0`. So the power sums obey a linear
//! recurrence whose coefficients are the locator's, and Berlekamp–Massey finds the shortest one from twice as many
//! terms as the set has elements.
//!
//! Squaring is additive in this field, so `S(2j) = S(j)²`. That is why a sketch holds only the odd sums, and also why
//! the recurrence never mispredicts an even one (Berlekamp, *Algebraic Coding Theory*, chapter 7).

use crate::field::{Field, multiply};
use crate::polynomial::Polynomial;

/// The monic locator, unless its degree exceeds `max_degree` or the number of syndromes, or zero is among its roots.
///
/// If it has as many distinct roots as its degree, their sketch is exactly `syndromes`.
pub fn find(field: &Field, syndromes: &[u32], max_degree: usize) -> Option<Polynomial> {
    let max_degree = max_degree.min(syndromes.len());
    let sums = with_even_sums(syndromes);
    let mut locator = Vec::with_capacity(max_degree + 1);
    locator.push(1);
    // The locator as it was before it last grew, and the error that made it grow. A multiple of it, lined up with a
    // new error, cancels that error and disturbs no earlier prediction.
    let (mut earlier, mut earlier_error) = (locator.clone(), 1);
    let mut spare = Vec::with_capacity(max_degree + 1);

    for at in (0..sums.len()).step_by(2) {
        let degree = locator.len() - 1;
        let error = (field.dot)(&locator, &sums[at - degree..=at]);
        if error == 0 {
            continue;
        }
        // The degree of `earlier` once it is lined up.
        let reach = at + 1 - degree;
        if reach > max_degree {
            return None;
        }
        spare.clear();
        spare.resize(reach.saturating_sub(degree), 0);
        spare.extend_from_slice(&locator);
        (field.scale)(&mut spare, earlier_error);
        field.add_scaled(&mut spare[degree.saturating_sub(reach)..][..earlier.len()], &earlier, error);
        (locator, spare) = (spare, locator);
        if reach > degree {
            (earlier, spare, earlier_error) = (spare, earlier, error);
        }
    }
    (locator[0] != 0).then(|| Polynomial::new(locator).into_monic(field))
}

/// `S(1)`, `S(2)`, `S(3)` and so on, from the odd ones.
fn with_even_sums(syndromes: &[u32]) -> Vec<u32> {
    let mut sums = Vec::with_capacity(2 * syndromes.len());
    for (index, &odd) in syndromes.iter().enumerate() {
        sums.push(odd);
        sums.push(multiply(sums[index], sums[index]));
    }
    sums
}
