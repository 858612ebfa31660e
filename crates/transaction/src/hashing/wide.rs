//! SHA-256 of sixteen messages at once, one in each lane of AVX-512.
//!
//! A group takes as long as its longest member, so messages are grouped by their length.

#![allow(unsafe_code, reason = "the processor's instructions are chosen at run time")]

use std::arch::x86_64::*;
use std::mem::transmute;

use super::Numbered;
use super::constants::{BLOCK_SIZE, INITIAL, ROUND_CONSTANTS};
use crate::avx512::{self, Words, transpose};

const LANES: usize = 16;
/// With fewer lanes at work on average, the SHA unit is as fast.
const BUSY_LANES_MIN: usize = 6;

type State = [__m512i; 8];

/// Hashes those for which that pays, and leaves the others in the list.
pub fn hash_most(messages: &mut Vec<Numbered>, done: &mut impl FnMut(usize, [u8; 32])) {
    if messages.len() < BUSY_LANES_MIN || !avx512::is_available() {
        return;
    }
    for group in longest_first(&std::mem::take(messages)).chunks(LANES) {
        let blocks = || group.iter().map(|(_, message)| blocks_in(message));
        let longest = blocks().max().unwrap_or(0);
        if blocks().sum::<usize>() < BUSY_LANES_MIN * longest {
            messages.extend(group);
            continue;
        }
        // SAFETY: The processor has the instructions.
        let hashes = unsafe { hash(&std::array::from_fn(|lane| group.get(lane).unwrap_or(&group[0]).1), longest) };
        group.iter().zip(&hashes).for_each(|(&(at, _), &[hash, _])| done(at, hash));
    }
}

/// With its padding, which is at least a byte, and its length.
fn blocks_in(message: &[u8]) -> usize {
    (message.len() + 1 + size_of::<u64>()).div_ceil(BLOCK_SIZE)
}

/// A counting sort by blocks, to which all of 2 kB or more are alike.
fn longest_first<'a>(messages: &[Numbered<'a>]) -> Vec<Numbered<'a>> {
    const RANKS: usize = 32;
    let rank = |(_, message): &Numbered| RANKS.saturating_sub(blocks_in(message));
    let (mut places, mut sorted) = ([0; RANKS], messages.to_vec());
    messages.iter().for_each(|message| places[rank(message)] += 1);
    places.iter_mut().fold(0, |before, count| before + std::mem::replace(count, before));
    for message in messages {
        sorted[places[rank(message)]] = *message;
        places[rank(message)] += 1;
    }
    sorted
}

/// The first half of each result is the hash. No message has more `blocks`.
#[target_feature(enable = "avx512f,avx512bw")]
fn hash(messages: &[&[u8]; LANES], blocks: usize) -> [[[u8; 32]; 2]; LANES] {
    // SAFETY: Both types are plain bits, of which any pattern is valid.
    let each = |of: fn(&[u8]) -> usize| unsafe { transmute::<[u32; LANES], __m512i>(messages.map(|it| of(it) as u32)) };
    let last_blocks = each(|message| blocks_in(message) - 1);
    let lengths_in_bits = [each(|message| message.len() >> 29), each(|message| message.len() << 3)];
    let big_endian = _mm512_set4_epi32(0x0c0d_0e0f, 0x0809_0a0b, 0x0405_0607, 0x0001_0203);
    let (mut state, mut rows) = ([_mm512_setzero_si512(); 8], [_mm512_setzero_si512(); LANES]);
    for (word, initial) in state.iter_mut().zip(INITIAL) {
        *word = _mm512_set1_epi32(initial as i32);
    }
    for block in 0..blocks {
        for (row, message) in rows.iter_mut().zip(messages) {
            *row = _mm512_shuffle_epi8(padded_block(message, block * BLOCK_SIZE), big_endian);
        }
        let (mut words, block) = (transpose(rows), _mm512_set1_epi32(block as i32));
        for (word, length) in words[14..].iter_mut().zip(lengths_in_bits) {
            *word = _mm512_mask_mov_epi32(*word, _mm512_cmpeq_epi32_mask(block, last_blocks), length);
        }
        let (working, unfinished) = (rounds(state, words), _mm512_cmple_epi32_mask(block, last_blocks));
        for (word, added) in state.iter_mut().zip(working) {
            *word = _mm512_mask_add_epi32(*word, unfinished, *word, added);
        }
    }
    for (row, word) in rows.iter_mut().zip(state) {
        *row = _mm512_shuffle_epi8(word, big_endian);
    }
    // SAFETY: As above.
    unsafe { transmute::<Words, [[[u8; 32]; 2]; LANES]>(transpose(rows)) }
}

/// A block of the message as it is followed by a set bit, and then by zeros without end.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn padded_block(message: &[u8], start: usize) -> __m512i {
    let rest = &message[start.min(message.len())..];
    let end = if rest.len() < BLOCK_SIZE { 1_u64 << rest.len() } else { 0 };
    // SAFETY: The mask has one bit for each byte of the rest at most, and no other byte is read.
    let bytes = unsafe { _mm512_maskz_loadu_epi8(end.wrapping_sub(1), rest.as_ptr().cast()) };
    _mm512_mask_set1_epi8(bytes, if start <= message.len() { end } else { 0 }, 0x80_u8 as i8)
}

#[inline]
#[target_feature(enable = "avx512f")]
fn rounds(mut state: State, mut words: Words) -> State {
    // Truth tables of three inputs.
    const XOR: i32 = 0x96;
    const CHOICE: i32 = 0xca;
    const MAJORITY: i32 = 0xe8;
    use {
        _mm512_add_epi32 as add, _mm512_ror_epi32 as rotate, _mm512_srli_epi32 as shift,
        _mm512_ternarylogic_epi32 as logic,
    };
    // A loop would not be unrolled, and would then keep the words in memory.
    macro_rules! rounds {
        ($constants:expr, $is_scheduled:literal) => { rounds!($constants, $is_scheduled, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15) };
        ($constants:expr, $is_scheduled:literal, $($at:literal)*) => {{$(
            if $is_scheduled {
                let (old, new) = (words[($at + 1) % 16], words[($at + 14) % 16]);
                let old = logic::<XOR>(rotate::<7>(old), rotate::<18>(old), shift::<3>(old));
                let new = logic::<XOR>(rotate::<17>(new), rotate::<19>(new), shift::<10>(new));
                words[$at] = add(add(add(words[$at], old), words[($at + 9) % 16]), new);
            }
            let [a, b, c, d, e, f, g, h] = state;
            let input = add(h, add(words[$at], _mm512_set1_epi32($constants[$at] as i32)));
            let first = add(add(input, logic::<CHOICE>(e, f, g)), logic::<XOR>(rotate::<6>(e), rotate::<11>(e), rotate::<25>(e)));
            let second = add(logic::<MAJORITY>(a, b, c), logic::<XOR>(rotate::<2>(a), rotate::<13>(a), rotate::<22>(a)));
            state = [add(first, second), a, b, c, add(d, first), e, f, g];
        )*}};
    }
    rounds!(ROUND_CONSTANTS, false);
    for constants in &ROUND_CONSTANTS.as_chunks::<16>().0[1..] {
        rounds!(constants, true);
    }
    state
}
