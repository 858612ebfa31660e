//! Polynomials in `z` whose coefficients are elements of the field.

use crate::field::{Field, invert};

/// Coefficients from the constant term up. The last is never zero, so the zero polynomial has none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Polynomial(Vec<u32>);

impl Polynomial {
    pub fn new(mut coefficients: Vec<u32>) -> Self {
        trim(&mut coefficients);
        Self(coefficients)
    }

    pub fn coefficients(&self) -> &[u32] {
        &self.0
    }

    /// The highest power of `z`, or 0 for any constant.
    pub fn degree(&self) -> usize {
        self.0.len().saturating_sub(1)
    }

    /// The multiple whose leading coefficient is 1. It has the same roots.
    pub fn into_monic(mut self, field: &Field) -> Self {
        match self.0.as_mut_slice() {
            [] | [.., 1] => {}
            [constant] => *constant = 1,
            &mut [.., leading] => (field.scale)(&mut self.0, invert(leading)),
        }
        self
    }

    /// The quotient by a monic divisor.
    pub fn quotient(mut self, field: &Field, divisor: &Self) -> Self {
        self.divide(field, divisor);
        self.0.drain(..divisor.degree().min(self.0.len()));
        self
    }

    /// The remainder by a monic divisor.
    pub fn remainder(mut self, field: &Field, divisor: &Self) -> Self {
        self.divide(field, divisor);
        self.0.truncate(divisor.degree());
        Self::new(self.0)
    }

    /// Long division in place: the remainder ends up below the divisor's degree, and the quotient from there on.
    fn divide(&mut self, field: &Field, divisor: &Self) {
        let degree = divisor.degree();
        for top in (degree..self.0.len()).rev() {
            let factor = self.0[top];
            field.add_scaled(&mut self.0[top - degree..top], &divisor.0[..degree], factor);
        }
    }

    /// The monic greatest common divisor, by Euclid's algorithm.
    ///
    /// Constant factors do not matter until the end, so leading terms are cancelled by cross-multiplying, which is much
    /// cheaper than inverting.
    pub fn common_divisor(self, field: &Field, other: Self) -> Self {
        let (mut dividend, mut divisor) = (self.0, other.0);
        while let Some((&leading, lower)) = divisor.split_last() {
            while let Some(shift) = dividend.len().checked_sub(divisor.len())
                && let Some(cancelled) = dividend.pop()
            {
                (field.scale)(&mut dividend, leading);
                field.add_scaled(&mut dividend[shift..], lower, cancelled);
                trim(&mut dividend);
            }
            (dividend, divisor) = (divisor, dividend);
        }
        Self(dividend).into_monic(field)
    }
}

fn trim(coefficients: &mut Vec<u32>) {
    while coefficients.pop_if(|leading| *leading == 0).is_some() {}
}
