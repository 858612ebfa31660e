//! The field on x86-64, in vectors of 4, 8 or 16 elements.
//!
//! Each instruction used works on 128-bit blocks side by side, so one text serves all three widths. The comments show
//! one block. Each width's module below says only what its instructions are called.

macro_rules! vector_operations {
    ($features:literal) => {
        const LANES: usize = size_of::<Vector>() / size_of::<u32>();

        /// Unreduced products: that of lane `i` is in the low 64 bits of vector `i`.
        type Products = [Vector; 4];

        #[target_feature(enable = $features)]
        pub fn dot(left: &[u32], right: &[u32]) -> u32 {
            let mut sums = [splat(0); 4];
            in_vectors!(left.len(), |lanes| {
                sums = add(sums, products(load(&left[lanes.clone()]), load(&right[lanes])));
            });
            let mut lanes = [0; LANES];
            store(&mut lanes, reduce(sums));
            lanes.iter().fold(0, |sum, lane| sum ^ lane)
        }

        #[target_feature(enable = $features)]
        pub fn multiply_each(target: &mut [u32], factors: &[u32]) {
            in_vectors!(target.len(), |lanes| {
                let target = &mut target[lanes.clone()];
                store(target, reduce(products(load(target), load(&factors[lanes]))));
            });
        }

        #[target_feature(enable = $features)]
        pub fn scale(target: &mut [u32], factor: u32) {
            in_vectors!(target.len(), |lanes| {
                let target = &mut target[lanes];
                store(target, reduce(products(load(target), splat(factor as i32))));
            });
        }

        #[target_feature(enable = $features)]
        pub fn add_rows(target: &mut [u32], rows: &[u32], weights: &[u32]) {
            let width = target.len();
            in_vectors!(width, |lanes| {
                let mut sums = [splat(0); 4];
                for (row, &weight) in weights.iter().enumerate() {
                    sums = add(sums, products(load(&rows[row * width..][lanes.clone()]), splat(weight as i32)));
                }
                let target = &mut target[lanes];
                store(target, xor(load(target), reduce(sums)));
            });
        }

        /// The instruction multiplies one 64-bit half of each operand, so lanes are first padded to that size.
        #[inline]
        #[target_feature(enable = $features)]
        fn products(left: Vector, right: Vector) -> Products {
            let zero = splat(0);
            let (left_01, right_01) = (zip_low_32(left, zero), zip_low_32(right, zero));
            let (left_23, right_23) = (zip_high_32(left, zero), zip_high_32(right, zero));
            [
                multiply_halves::<0x00>(left_01, right_01),
                multiply_halves::<0x11>(left_01, right_01),
                multiply_halves::<0x00>(left_23, right_23),
                multiply_halves::<0x11>(left_23, right_23),
            ]
        }

        #[inline]
        #[target_feature(enable = $features)]
        fn add(left: Products, right: Products) -> Products {
            [xor(left[0], right[0]), xor(left[1], right[1]), xor(left[2], right[2]), xor(left[3], right[3])]
        }

        /// [`crate::field::reduce`] in every lane.
        #[inline]
        #[target_feature(enable = $features)]
        fn reduce(products: Products) -> Vector {
            // [low 0, low 1, high 0, high 1] and [low 2, low 3, high 2, high 3]
            let (first, second) = (zip_low_32(products[0], products[1]), zip_low_32(products[2], products[3]));
            let (low, high) = (zip_low_64(first, second), zip_high_64(first, second));
            let high = xor(xor(high, shift_down::<25>(high)), xor(shift_down::<29>(high), shift_down::<30>(high)));
            xor(xor(xor(low, high), shift_up::<2>(high)), xor(shift_up::<3>(high), shift_up::<7>(high)))
        }
    };
}

/// Runs the body on each vector's range of `0..length`. The last, partial one gets a copy of the body to itself, so
/// that the loop is compiled for whole vectors, without masks.
macro_rules! in_vectors {
    ($length:expr, |$lanes:ident| $body:block) => {
        let length = $length;
        for vector in 0..length / LANES {
            let $lanes = vector * LANES..vector * LANES + LANES;
            $body
        }
        let $lanes = length - length % LANES..length;
        if !$lanes.is_empty() $body
    };
}

pub mod sse2 {
    use std::arch::x86_64::{
        __m128i as Vector, _mm_clmulepi64_si128 as multiply_halves, _mm_cvtsi128_si64, _mm_set1_epi32 as splat,
        _mm_setr_epi32, _mm_slli_epi32 as shift_up, _mm_srli_epi32 as shift_down, _mm_unpackhi_epi32 as zip_high_32,
        _mm_unpackhi_epi64 as zip_high_64, _mm_unpacklo_epi32 as zip_low_32, _mm_unpacklo_epi64 as zip_low_64,
        _mm_xor_si128 as xor,
    };

    vector_operations!("pclmulqdq");

    // This width has no masked moves. For a whole vector, the compiler makes one move of each of these.
    #[inline]
    #[target_feature(enable = "sse2")]
    fn load(from: &[u32]) -> Vector {
        let lane = |at| from.get(at).map_or(0, |&lane| lane as i32);
        _mm_setr_epi32(lane(0), lane(1), lane(2), lane(3))
    }

    #[inline]
    #[target_feature(enable = "sse2")]
    fn store(to: &mut [u32], vector: Vector) {
        let (low, high) = (_mm_cvtsi128_si64(vector), _mm_cvtsi128_si64(zip_high_64(vector, vector)));
        to.iter_mut().zip([low, low >> 32, high, high >> 32]).for_each(|(to, lane)| *to = lane as u32);
    }
}

pub mod avx2 {
    use crate::field::native::memory::{load_256 as load, store_256 as store};
    use std::arch::x86_64::{
        __m256i as Vector, _mm256_clmulepi64_epi128 as multiply_halves, _mm256_set1_epi32 as splat,
        _mm256_slli_epi32 as shift_up, _mm256_srli_epi32 as shift_down, _mm256_unpackhi_epi32 as zip_high_32,
        _mm256_unpackhi_epi64 as zip_high_64, _mm256_unpacklo_epi32 as zip_low_32, _mm256_unpacklo_epi64 as zip_low_64,
        _mm256_xor_si256 as xor,
    };

    vector_operations!("vpclmulqdq,avx2");
}

pub mod avx512 {
    use crate::field::native::memory::{load_512 as load, store_512 as store};
    use std::arch::x86_64::{
        __m512i as Vector, _mm512_clmulepi64_epi128 as multiply_halves, _mm512_set1_epi32 as splat,
        _mm512_slli_epi32 as shift_up, _mm512_srli_epi32 as shift_down, _mm512_unpackhi_epi32 as zip_high_32,
        _mm512_unpackhi_epi64 as zip_high_64, _mm512_unpacklo_epi32 as zip_low_32, _mm512_unpacklo_epi64 as zip_low_64,
        _mm512_xor_si512 as xor,
    };

    vector_operations!("vpclmulqdq,avx512f");
}
