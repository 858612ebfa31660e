//! Checks signatures eight lanes at a time, where the processor has AVX-512 IFMA.
//!
//! That library follows ZIP 215 too. It is the younger one, so the other does all signing, and has the last word on
//! a signature that this refuses. `journal/decisions/signatures.md` has the figures.

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use commonware_parallel::Sequential;

use super::Unchecked;

/// Fewer signatures are quicker one by one.
const BATCH_MIN: usize = 5;

/// Whether it can judge that one, on this processor.
pub(super) fn takes(unchecked: &Unchecked) -> bool {
    let has_lanes = is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512vl");
    has_lanes && split(&unchecked.message).is_some()
}

/// The library takes a message only as the length of a namespace, that namespace, and the rest.
///
/// Ours begin with `t`, which reads as a length of 116. So it gets the very same bytes, if there are enough of them:
/// all but payments with no parent and under 24 bytes of terms, and the owner's messages.
fn split(message: &[u8]) -> Option<(&[u8], &[u8])> {
    let (&length, rest) = message.split_first()?;
    // From 128 on, a length takes several bytes.
    rest.split_at_checked(length.into()).filter(|_| length < 128)
}

/// Each must be one that it [takes].
pub(super) fn all_hold(signatures: &[Unchecked]) -> bool {
    let decoded = Vec::from_iter(signatures.iter().map(|it| {
        let key = VerifyingKey::decode(Copying(&it.key[..])).expect("any 32 bytes will do");
        let signature = Signature::decode(Copying(&it.signature.to_bytes()[..])).expect("any 64 bytes will do");
        (key, signature, split(&it.message).expect("it is taken"))
    }));
    if decoded.len() < BATCH_MIN {
        return decoded.iter().all(|(key, signature, (namespace, message))| key.verify(namespace, message, signature));
    }
    VerifyingKey::verify_batch(
        &mut entropy::rng(),
        &decoded,
        |_, (public_key, signature, (namespace, message))| BatchEntry { namespace, message, public_key, signature },
        &Sequential,
    )
}

/// On a processor without those lanes, these try the library's portable code.
#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use curve25519_dalek::{EdwardsPoint, Scalar};
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use sha2::{Digest, Sha512};

    use super::*;
    use crate::keys;
    use crate::signature::sign;

    fn sound(random: &mut StdRng, payers: u8) -> Unchecked {
        let secret = [random.gen_range(0..payers); 32].into();
        let message = Vec::from_iter([b't'].into_iter().chain((0..random.gen_range(116..400)).map(|_| random.r#gen())));
        Unchecked::new(&[&message], keys::public(&secret), &sign(&[&message], &secret))
    }

    /// Alone, and in one place of a batch of sound ones. Returns the verdict.
    #[track_caller]
    fn assert_agreed(unchecked: Unchecked, others: &[Unchecked], random: &mut StdRng) -> bool {
        let verdict = unchecked.holds_without_lanes();
        assert_eq!(all_hold(std::slice::from_ref(&unchecked)), verdict, "alone");
        let mut batch = others[..random.gen_range(BATCH_MIN..=others.len())].to_vec();
        batch.insert(random.gen_range(0..=batch.len()), unchecked);
        assert_eq!(all_hold(&batch), verdict, "in a batch of {}", batch.len());
        verdict
    }

    /// Points of small order, and what else has an unreduced coordinate or a needless sign, on the curve or not.
    fn odd_encodings() -> Vec<[u8; 32]> {
        let unreduced = (0xec..=0xff).map(|low| std::array::from_fn(|at| if at == 0 { low } else { 0xff }));
        let all = EIGHT_TORSION.map(|point| point.compress().0).into_iter().chain(unreduced);
        let with_sign = |bytes: [u8; 32], sign: u8| {
            std::array::from_fn(|at| if at == 31 { bytes[31] & 0x7f | sign } else { bytes[at] })
        };
        std::collections::BTreeSet::from_iter(all.flat_map(|it| [with_sign(it, 0), with_sign(it, 0x80)]))
            .into_iter()
            .collect()
    }

    #[test]
    fn both_libraries_pass_just_the_196_trivial_signatures_of_zip_215_among_all_odd_encodings() {
        let mut random = StdRng::seed_from_u64(1);
        let (others, mut passed) = (Vec::from_iter((0..17).map(|_| sound(&mut random, 3))), 0);
        for key in odd_encodings() {
            for commitment in odd_encodings() {
                let signature = crate::field(&[commitment, [0; 32]].concat(), 0);
                passed +=
                    usize::from(assert_agreed(Unchecked::new(&[&[b't'; 117]], key, &signature), &others, &mut random));
            }
        }
        assert_eq!(passed, 196);
    }

    #[test]
    fn both_libraries_pass_keys_and_commitments_of_mixed_order_and_refuse_an_unreduced_scalar() {
        let mut random = StdRng::seed_from_u64(2);
        let (others, message) = (Vec::from_iter((0..40).map(|_| sound(&mut random, 40))), [b't'; 200]);
        for (in_key, in_commitment) in EIGHT_TORSION.iter().flat_map(|one| EIGHT_TORSION.map(|other| (one, other))) {
            let [secret, nonce] = [(); 2].map(|()| Scalar::from_bytes_mod_order(random.r#gen()));
            let key = (EdwardsPoint::mul_base(&secret) + in_key).compress().0;
            let commitment = (EdwardsPoint::mul_base(&nonce) + in_commitment).compress().0;
            let hash = Sha512::digest([&commitment[..], &key, &message].concat());
            let response = (nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret).to_bytes();
            let (mut carry, order_less_one) = (1, (-Scalar::ONE).to_bytes());
            let unreduced = std::array::from_fn(|at| {
                carry += u16::from(response[at]) + u16::from(order_less_one[at]);
                (carry as u8, carry >>= 8).0
            });
            let verdicts = [response, unreduced].map(|scalar| {
                let signature = crate::field(&[commitment, scalar].concat(), 0);
                assert_agreed(Unchecked::new(&[&message], key, &signature), &others, &mut random)
            });
            assert_eq!(verdicts, [true, false]);
        }
    }

    #[test]
    fn one_wrong_bit_of_a_key_a_signature_or_a_message_fails_a_batch_of_any_size_and_any_mix_of_keys() {
        let mut random = StdRng::seed_from_u64(3);
        let batches = [(1, 40), (3, 140), (255, 140), (255, 1100)];
        let batches = batches.map(|(payers, size)| Vec::from_iter((0..size).map(|_| sound(&mut random, payers))));
        assert!(batches.iter().all(|batch| all_hold(batch)));
        for bit in 0..8 * (32 + 64 + 116) {
            let others = &batches[if bit % 64 == 0 { 3 } else { bit % 3 }];
            let original = &others[random.gen_range(0..others.len())];
            let mut bytes = [&original.key[..], &original.signature.to_bytes(), &original.message[1..]].concat();
            bytes[bit / 8] ^= 1 << (bit % 8);
            let altered = Unchecked::new(&[b"t", &bytes[96..]], crate::field(&bytes, 0), &crate::field(&bytes, 32));
            assert!(!assert_agreed(altered, others, &mut random), "bit {bit}");
        }
    }

    #[test]
    fn two_wrong_signatures_of_one_key_do_not_cancel_out() {
        let mut random = StdRng::seed_from_u64(4);
        let mut batch = Vec::from_iter((0..16).map(|_| sound(&mut random, 1)));
        for (at, error) in [(3, Scalar::ONE), (11, -Scalar::ONE)] {
            let signature = batch[at].signature;
            let scalar = Scalar::from_bytes_mod_order(*signature.s_bytes()) + error;
            batch[at].signature = ed25519_zebra::Signature::from_components(*signature.r_bytes(), scalar.to_bytes());
        }
        assert!(!all_hold(&batch));
    }

    /// Its check leaves `error` over, so it holds only if that is of small order.
    fn off_by(error: EdwardsPoint, secret: Scalar, random: &mut StdRng) -> Unchecked {
        let (nonce, message) = (Scalar::from_bytes_mod_order(random.r#gen()), vec![b't'; random.gen_range(117..400)]);
        let key = EdwardsPoint::mul_base(&secret).compress().0;
        let commitment = (EdwardsPoint::mul_base(&nonce) + error).compress().0;
        let hash = Sha512::digest([&commitment[..], &key, &message].concat());
        let response = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
        Unchecked::new(&[&message], key, &crate::field(&[commitment, response.to_bytes()].concat(), 0))
    }

    #[test]
    fn errors_that_would_cancel_fail_in_any_two_lanes_unless_they_are_of_small_order() {
        let mut random = StdRng::seed_from_u64(6);
        let others = Vec::from_iter((0..25).map(|_| sound(&mut random, 4)));
        for size in [4, 5, 7, 8, 9, 16, 17, 25] {
            for (one, other) in (0..size).flat_map(|one| (0..one).map(move |other| (one, other))) {
                let large = EdwardsPoint::mul_base(&Scalar::from_bytes_mod_order(random.r#gen()));
                for (error, holds) in [(large, false), (EIGHT_TORSION[random.gen_range(1..8)], true)] {
                    let mut batch = others[..size].to_vec();
                    batch[one] = off_by(error, Scalar::ONE, &mut random);
                    batch[other] = off_by(-error, Scalar::from(random.gen_range(1..3u8)), &mut random);
                    assert_eq!(batch[one].holds_without_lanes(), holds);
                    assert_eq!(all_hold(&batch), holds, "at {one} and {other} of {size}");
                }
            }
        }
    }

    /// A key of small order drops out of the check, so a signer can choose its scalar.
    #[test]
    fn both_libraries_pass_scalars_at_the_edges_of_words_and_refuse_them_with_a_high_bit() {
        let mut random = StdRng::seed_from_u64(7);
        let (others, mut power) = (Vec::from_iter((0..17).map(|_| sound(&mut random, 3))), Scalar::ONE);
        for bit in 0..253 {
            for response in [power, power - Scalar::ONE, -power] {
                let commitment = EdwardsPoint::mul_base(&response).compress().0;
                let verdicts = [0, 0x20 << (bit % 3)].map(|high_bit| {
                    let mut signature: [u8; 64] = crate::field(&[commitment, response.to_bytes()].concat(), 0);
                    signature[63] |= high_bit;
                    let unchecked = Unchecked::new(&[&[b't'; 117]], EIGHT_TORSION[bit % 8].compress().0, &signature);
                    assert_agreed(unchecked, &others, &mut random)
                });
                assert_eq!(verdicts, [true, false], "bit {bit}");
            }
            power += power;
        }
    }

    #[test]
    fn a_message_of_any_length_and_first_byte_gets_its_verdict_beside_others() {
        let (mut random, secret) = (StdRng::seed_from_u64(5), [9; 32].into());
        let others = Vec::from_iter((0..8).map(|_| sound(&mut random, 8)));
        for message in
            [0, b't', 127, 128].into_iter().flat_map(|byte| (0..260).step_by(13).map(move |size| vec![byte; size]))
        {
            for (signed, holds) in [(&message[..], true), (&[&message[..], b"."].concat(), false)] {
                let unchecked = Unchecked::new(&[&message], keys::public(&secret), &sign(&[signed], &secret));
                assert_eq!(unchecked.holds(), holds);
                assert_eq!(crate::signature::all_hold(others.iter().cloned().chain([unchecked])), holds);
            }
        }
    }
}
