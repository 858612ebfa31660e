//! A member's 32 blocks of ChaCha20 (RFC 8439), sixteen at a time with AVX-512.
//!
//! Beyond 128,000 transactions a second every slice has a set hash, which takes 0.3 µs a member this way, and 1 µs or more with
//! the library's four blocks at a time.

#![allow(unsafe_code, reason = "the processor's instructions are chosen at run time")]

use std::arch::x86_64::*;
use std::mem::transmute;

use super::LANES;
use crate::avx512::{self, Words, transpose};

/// Adds the key's stream to the lanes. Returns false, having done nothing, if the processor lacks the instructions.
pub fn add_stream(key: &[u8; 32], lanes: &mut [u16; LANES]) -> bool {
    let is_able = avx512::is_available();
    if is_able {
        // SAFETY: The processor has the instructions.
        unsafe { add_blocks(key, lanes) };
    }
    is_able
}

#[target_feature(enable = "avx512f,avx512bw")]
fn add_blocks(key: &[u8; 32], lanes: &mut [u16; LANES]) {
    let mut initial = [_mm512_setzero_si512(); 16];
    for (word, bytes) in initial.iter_mut().zip(b"expand 32-byte k".as_chunks().0.iter().chain(key.as_chunks().0)) {
        *word = _mm512_set1_epi32(i32::from_le_bytes(*bytes));
    }
    initial[12] = _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
    for half in lanes.as_chunks_mut::<{ LANES / 2 }>().0 {
        for (sums, block) in half.as_chunks_mut().0.iter_mut().zip(transpose(blocks(&initial))) {
            // SAFETY: Both types are plain bits, of which any pattern is valid.
            *sums = unsafe {
                transmute::<__m512i, [u16; 32]>(_mm512_add_epi16(transmute::<[u16; 32], __m512i>(*sums), block))
            };
        }
        initial[12] = _mm512_add_epi32(initial[12], _mm512_set1_epi32(16));
    }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn blocks(initial: &Words) -> Words {
    let mut words = *initial;
    macro_rules! quarter_rounds {
        ($([$a:literal $b:literal $c:literal $d:literal])*) => {
            $(quarter_rounds!($a, $b, $d, 16);)*
            $(quarter_rounds!($c, $d, $b, 12);)*
            $(quarter_rounds!($a, $b, $d, 8);)*
            $(quarter_rounds!($c, $d, $b, 7);)*
        };
        ($sum:literal, $added:literal, $mixed:literal, $bits:literal) => {
            words[$sum] = _mm512_add_epi32(words[$sum], words[$added]);
            words[$mixed] = _mm512_rol_epi32::<$bits>(_mm512_xor_si512(words[$mixed], words[$sum]));
        };
    }
    for _ in 0..10 {
        quarter_rounds!([0 4 8 12] [1 5 9 13] [2 6 10 14] [3 7 11 15]);
        quarter_rounds!([0 5 10 15] [1 6 11 12] [2 7 8 13] [3 4 9 14]);
    }
    for (word, initial) in words.iter_mut().zip(initial) {
        *word = _mm512_add_epi32(*word, *initial);
    }
    words
}
