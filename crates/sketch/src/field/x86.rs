//! The field on x86-64 processors that multiply without carries. All of the crate's `unsafe` is here.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use super::{Field, reduce};

pub fn available() -> Option<Field> {
    is_x86_feature_detected!("pclmulqdq").then_some(Field {
        name: "pclmulqdq",
        // SAFETY: the feature was detected above.
        dot: |left, right| unsafe { dot(left, right) },
        // SAFETY: as above.
        multiply_each: |target, factors| unsafe { multiply_each(target, factors) },
        // SAFETY: as above.
        scale: |target, factor| unsafe { scale(target, factor) },
        // SAFETY: as above.
        add_scaled: |target, source, factor| unsafe { add_scaled(target, source, factor) },
    })
}

#[target_feature(enable = "pclmulqdq")]
fn product(left: u32, right: u32) -> u64 {
    _mm_cvtsi128_si64(_mm_clmulepi64_si128::<0>(_mm_cvtsi32_si128(left as i32), _mm_cvtsi32_si128(right as i32))) as u64
}

#[target_feature(enable = "pclmulqdq")]
fn dot(left: &[u32], right: &[u32]) -> u32 {
    reduce(left.iter().zip(right).fold(0, |sum, (&left, &right)| sum ^ product(left, right)))
}

#[target_feature(enable = "pclmulqdq")]
fn multiply_each(target: &mut [u32], factors: &[u32]) {
    for (target, &factor) in target.iter_mut().zip(factors) {
        *target = reduce(product(*target, factor));
    }
}

#[target_feature(enable = "pclmulqdq")]
fn scale(target: &mut [u32], factor: u32) {
    for target in target {
        *target = reduce(product(*target, factor));
    }
}

#[target_feature(enable = "pclmulqdq")]
fn add_scaled(target: &mut [u32], source: &[u32], factor: u32) {
    for (target, &source) in target.iter_mut().zip(source) {
        *target ^= reduce(product(source, factor));
    }
}
