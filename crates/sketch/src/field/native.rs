//! Run-time choice of processor features. All of the crate's `unsafe` is here.
#![allow(unsafe_code)]

use super::Field;

/// The implementations that this processor supports, from the slowest to the fastest.
pub fn available() -> Vec<Field> {
    // The features listed for a module must include all that its functions enable.
    #[allow(unused_macros, reason = "some architectures have nothing but the portable field")]
    macro_rules! if_detected {
        ($detected:ident!($($feature:tt),+) => $module:ident) => {
            ($(std::arch::$detected!($feature))&&+).then_some(Field {
                name: stringify!($module),
                // SAFETY: these functions need nothing but the features just detected.
                dot: |left, right| unsafe { $module::dot(left, right) },
                // SAFETY: as above.
                multiply_each: |target, factors| unsafe { $module::multiply_each(target, factors) },
                // SAFETY: as above.
                scale: |target, factor| unsafe { $module::scale(target, factor) },
                // SAFETY: as above.
                add_rows: |target, rows, weights| unsafe { $module::add_rows(target, rows, weights) },
            })
        };
    }
    let candidates: &[Option<Field>] = cfg_select! {
        target_arch = "x86_64" => {{
            use super::x86::{avx2, avx512, sse2};
            &[
                if_detected!(is_x86_feature_detected!("pclmulqdq") => sse2),
                if_detected!(is_x86_feature_detected!("vpclmulqdq", "avx2") => avx2),
                if_detected!(is_x86_feature_detected!("vpclmulqdq", "avx512f") => avx512),
            ]
        }}
        target_arch = "aarch64" => {{
            use super::pmull;
            &[if_detected!(is_aarch64_feature_detected!("aes") => pmull)]
        }}
        _ => { &[] }
    };
    candidates.iter().flatten().copied().collect()
}

/// Moves between a vector and as much of a slice as fits in it. Lanes beyond the slice load as zero and are not stored.
#[cfg(target_arch = "x86_64")]
pub mod memory {
    use std::arch::x86_64::*;

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn load_256(from: &[u32]) -> __m256i {
        // SAFETY: only the lanes in the mask are read, and they lie within the slice.
        unsafe { _mm256_maskload_epi32(from.as_ptr().cast(), mask_256(from.len())) }
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn store_256(to: &mut [u32], vector: __m256i) {
        // SAFETY: only the lanes in the mask are written, and they lie within the slice.
        unsafe { _mm256_maskstore_epi32(to.as_mut_ptr().cast(), mask_256(to.len()), vector) }
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn mask_256(length: usize) -> __m256i {
        _mm256_cmpgt_epi32(_mm256_set1_epi32(length.min(8) as i32), _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7))
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn load_512(from: &[u32]) -> __m512i {
        // SAFETY: only the lanes in the mask are read, and they lie within the slice.
        unsafe { _mm512_maskz_loadu_epi32(mask_512(from.len()), from.as_ptr().cast()) }
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn store_512(to: &mut [u32], vector: __m512i) {
        // SAFETY: only the lanes in the mask are written, and they lie within the slice.
        unsafe { _mm512_mask_storeu_epi32(to.as_mut_ptr().cast(), mask_512(to.len()), vector) }
    }

    #[inline]
    fn mask_512(length: usize) -> __mmask16 {
        ((1u32 << length.min(16)) - 1) as __mmask16
    }
}
