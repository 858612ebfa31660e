//! Hashing several transactions at once.
//!
//! Each round of SHA-256 needs the result of the last, so one hash leaves the processor's SHA unit idle half of the time.
//! Three that take turns fill it. Without that unit, each is hashed by itself.

use sha2::{Digest, Sha256};

/// Calls `done` with the index and the SHA-256 of each, in any order.
pub(crate) fn hash_each(messages: &[impl AsRef<[u8]>], mut done: impl FnMut(usize, [u8; 32])) {
    #[cfg(target_arch = "x86_64")]
    if messages.len() >= 2 * lanes::LANES && lanes::hash_each(messages, &mut done) {
        return;
    }
    messages.iter().enumerate().for_each(|(at, message)| done(at, Sha256::digest(message).into()));
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "the processor's instructions are chosen at run time")]
mod lanes {
    use std::arch::x86_64::*;
    use std::mem::transmute;

    pub const LANES: usize = 3;
    const BLOCK_SIZE: usize = 64;
    type Block = [u8; BLOCK_SIZE];
    /// The words F, E, B, A, H, G, D and C, which is the order that the instructions want.
    type State = [u32; 8];
    const PLACES: [usize; 8] = [3, 2, 7, 6, 1, 0, 5, 4];

    /// Both are from FIPS 180-4.
    const INITIAL: State =
        [0x9b05688c, 0x510e527f, 0xbb67ae85, 0x6a09e667, 0x5be0cd19, 0x1f83d9ab, 0xa54ff53a, 0x3c6ef372];
    const ROUND_CONSTANTS: [u32; 64] = [
        0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5, 0xd807aa98,
        0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174, 0xe49b69c1, 0xefbe4786,
        0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da, 0x983e5152, 0xa831c66d, 0xb00327c8,
        0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967, 0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13,
        0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85, 0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819,
        0xd6990624, 0xf40e3585, 0x106aa070, 0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a,
        0x5b9cca4f, 0x682e6ff3, 0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7,
        0xc67178f2,
    ];

    /// A message that is being hashed.
    struct Lane<'a> {
        at: usize,
        whole_blocks: &'a [Block],
        /// The rest of it with its padding, of which the last so many blocks are still to come.
        end: [Block; 2],
        end_left: usize,
    }

    /// Returns false, having done nothing, if the processor lacks the instructions.
    pub fn hash_each(messages: &[impl AsRef<[u8]>], done: &mut impl FnMut(usize, [u8; 32])) -> bool {
        if !is_x86_feature_detected!("sha") || !is_x86_feature_detected!("ssse3") {
            return false;
        }
        let mut waiting = messages.iter().enumerate().map(|(at, message)| Lane::new(at, message.as_ref()));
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
        true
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
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn check(messages: &[Vec<u8>]) {
        let mut hashes = vec![None; messages.len()];
        hash_each(messages, |at, hash| assert_eq!(hashes[at].replace(hash), None));
        assert_eq!(hashes, Vec::from_iter(messages.iter().map(|message| Some(Sha256::digest(message).into()))));
    }

    #[test]
    fn every_length_around_the_ends_of_blocks_has_its_ordinary_hash() {
        let sizes = (0..300).chain(65_470..=65_536);
        check(&Vec::from_iter(sizes.map(|size| Vec::from_iter((0..size).map(|at: usize| (at * 7 + size) as u8)))));
    }

    proptest! {
        #[test]
        fn so_has_any_mix(messages in prop::collection::vec(prop::collection::vec(any::<u8>(), 0..700), 0..20)) {
            check(&messages);
        }
    }
}
