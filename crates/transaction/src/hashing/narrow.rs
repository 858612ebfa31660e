//! SHA-256 of three messages at once, with the processor's SHA unit.
//!
//! Each round needs the result of the last, so one hash leaves that unit idle half of the time. Three that take turns fill it.

#![allow(unsafe_code, reason = "the processor's instructions are chosen at run time")]

use std::arch::x86_64::*;
use std::mem::transmute;

use super::Numbered;
use super::constants::{self, BLOCK_SIZE, ROUND_CONSTANTS};

const LANES: usize = 3;
type Block = [u8; BLOCK_SIZE];
/// The words F, E, B, A, H, G, D and C, which is the order that the instructions want.
type State = [u32; 8];
const PLACES: [usize; 8] = [3, 2, 7, 6, 1, 0, 5, 4];
const INITIAL: State = {
    let [a, b, c, d, e, f, g, h] = constants::INITIAL;
    [f, e, b, a, h, g, d, c]
};

/// A message that is being hashed.
struct Lane<'a> {
    at: usize,
    whole_blocks: &'a [Block],
    /// The rest of it with its padding, of which the last so many blocks are still to come.
    end: [Block; 2],
    end_left: usize,
}

/// Empties the list, unless it is short or the processor lacks the instructions.
pub fn hash_all(messages: &mut Vec<Numbered>, done: &mut impl FnMut(usize, [u8; 32])) {
    if messages.len() < 2 * LANES || !is_x86_feature_detected!("sha") || !is_x86_feature_detected!("ssse3") {
        return;
    }
    let mut waiting = messages.drain(..).map(|(at, message)| Lane::new(at, message));
    let (mut lanes, mut states) = ([(); LANES].map(|()| waiting.next()), [INITIAL; LANES]);
    while let Some(count) = lanes.iter().flatten().map(Lane::blocks_left).min() {
        for _ in 0..count {
            let blocks = lanes.each_mut().map(|lane| lane.as_mut().map_or(&[0; BLOCK_SIZE], Lane::next_block));
            // SAFETY: The processor has the instructions.
            unsafe { compress(&mut states, blocks) };
        }
        for (lane, state) in lanes.iter_mut().zip(&mut states) {
            if let Some(&Lane { at, .. }) = lane.as_ref().filter(|lane| lane.blocks_left() == 0) {
                let words = PLACES.map(|place| state[place].to_be_bytes());
                done(at, words.as_flattened().try_into().expect("eight words are 32 bytes"));
                (*lane, *state) = (waiting.next(), INITIAL);
            }
        }
    }
}

impl<'a> Lane<'a> {
    #[inline]
    fn new(at: usize, message: &'a [u8]) -> Self {
        let ((whole_blocks, rest), mut end) = (message.as_chunks(), [[0; BLOCK_SIZE]; 2]);
        let length = (8 * message.len() as u64).to_be_bytes();
        let end_left = (rest.len() + 1 + length.len()).div_ceil(BLOCK_SIZE);
        let padded = end[2 - end_left..].as_flattened_mut();
        padded[..rest.len()].copy_from_slice(rest);
        padded[rest.len()] = 0x80;
        end[1][BLOCK_SIZE - length.len()..].copy_from_slice(&length);
        Self { at, whole_blocks, end, end_left }
    }

    #[inline]
    fn blocks_left(&self) -> usize {
        self.whole_blocks.len() + self.end_left
    }

    #[inline]
    fn next_block(&mut self) -> &Block {
        self.whole_blocks.split_off_first().unwrap_or_else(|| {
            self.end_left -= 1;
            &self.end[1 - self.end_left]
        })
    }
}

#[target_feature(enable = "sha,ssse3")]
fn compress(states: &mut [State; LANES], blocks: [&Block; LANES]) {
    // SAFETY: All these types are plain bits, of which any pattern is valid.
    let (before, constants, mut words) = unsafe {
        (
            transmute::<[State; LANES], [[__m128i; 2]; LANES]>(*states),
            transmute::<[u32; 64], [__m128i; 16]>(ROUND_CONSTANTS),
            transmute::<[Block; LANES], [[__m128i; 4]; LANES]>([*blocks[0], *blocks[1], *blocks[2]]),
        )
    };
    let (mut working, big_endian) = (before, _mm_set_epi64x(0x0c0d_0e0f_0809_0a0b, 0x0405_0607_0001_0203));
    // A loop would not be unrolled, and would then keep the words in memory.
    macro_rules! four_rounds_each {
        ($($step:literal)*) => { $(four_rounds_each!($step, 0); four_rounds_each!($step, 1); four_rounds_each!($step, 2);)* };
        ($step:literal, $lane:literal) => {
            let ([oldest, second, third, newest], [abef, cdgh]) = (words[$lane], working[$lane]);
            let next = match $step {
                0..4 => _mm_shuffle_epi8(oldest, big_endian),
                _ => {
                    let sum = _mm_add_epi32(_mm_sha256msg1_epu32(oldest, second), _mm_alignr_epi8::<4>(newest, third));
                    _mm_sha256msg2_epu32(sum, newest)
                }
            };
            let input = _mm_add_epi32(next, constants[$step]);
            let cdgh = _mm_sha256rnds2_epu32(cdgh, abef, input);
            working[$lane] = [_mm_sha256rnds2_epu32(abef, cdgh, _mm_shuffle_epi32::<0x0e>(input)), cdgh];
            _ = std::mem::replace(&mut words[$lane], [second, third, newest, next]);
        };
    }
    four_rounds_each!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    for (half, old) in working.as_flattened_mut().iter_mut().zip(before.as_flattened()) {
        *half = _mm_add_epi32(*half, *old);
    }
    // SAFETY: As above.
    *states = unsafe { transmute::<[[__m128i; 2]; LANES], [State; LANES]>(working) };
}
