//! What the two hashes that use AVX-512 share.

use std::arch::x86_64::*;

/// Each holds one block of sixteen words, or once they are [transposed](transpose), the same word of sixteen blocks.
pub(crate) type Words = [__m512i; 16];

pub(crate) fn is_available() -> bool {
    is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw")
}

/// Interleaving the first eight rows with the last eight, four times over, transposes a square of sixteen.
#[inline]
#[target_feature(enable = "avx512f")]
pub(crate) fn transpose(mut rows: Words) -> Words {
    let low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    let high = _mm512_add_epi32(low, _mm512_set1_epi32(8));
    for _ in 0..4 {
        let before = rows;
        for at in 0..8 {
            rows[2 * at] = _mm512_permutex2var_epi32(before[at], low, before[at + 8]);
            rows[2 * at + 1] = _mm512_permutex2var_epi32(before[at], high, before[at + 8]);
        }
    }
    rows
}
