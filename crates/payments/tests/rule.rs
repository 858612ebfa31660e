//! The rule by itself. Every verdict is taken twice, alone and in batches, and must be the same.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_zebra::SigningKey;
use sha2::{Digest, Sha512};
use tidewire::{Transaction, Validator};
use tidewire_payments::{CONTEXT, MEMO_SIZE_MAX, Payment, SignedPayments};

const PAYMENT: Payment = Payment { payee: [2; 32], amount: 5, serial: 1, memo: b"rent" };

fn signed(payment: Payment) -> Vec<u8> {
    payment.sign(&SigningKey::from([1; 32]))
}

#[track_caller]
fn verdict(payload: &[u8]) -> Result<(), String> {
    let batch = [payload, &signed(PAYMENT)].map(|payload| Transaction::new(0, &[], payload).unwrap());
    let alone = SignedPayments.check(&batch[0]);
    // A batch draws random numbers, and one that disagreed would do so only for some.
    (0..8).for_each(|_| assert_eq!(SignedPayments.all_pass(&batch), alone.is_ok()));
    alone.map_err(|refusal| refusal.to_string())
}

#[test]
fn every_byte_of_a_payment_is_covered() {
    let payload = signed(PAYMENT);
    assert_eq!(verdict(&payload), Ok(()));
    for at in 0..payload.len() {
        let mut altered = payload.clone();
        altered[at] ^= 0x80 >> (at % 8);
        assert!(verdict(&altered).is_err(), "byte {at} changed");
        assert!(verdict(&payload[..at]).is_err(), "cut at {at}");
    }
}

#[test]
fn a_signature_does_not_excuse_the_terms() {
    assert_eq!(verdict(&signed(Payment { amount: 0, ..PAYMENT })), Err("the amount is zero".into()));
    assert_eq!(verdict(&signed(Payment { memo: &[0; MEMO_SIZE_MAX], ..PAYMENT })), Ok(()));
    assert!(verdict(&signed(Payment { memo: &[0; MEMO_SIZE_MAX + 1], ..PAYMENT })).unwrap_err().contains("memo"));
}

/// These are the signatures on which checks with and without the cofactor differ.
#[test]
fn points_of_small_order_get_one_verdict() {
    let (secret, nonce) = (Scalar::from(7u8), Scalar::from(11u8));
    for (in_key, in_nonce) in EIGHT_TORSION.iter().flat_map(|one| EIGHT_TORSION.map(|other| (one, other))) {
        let key = (EdwardsPoint::mul_base(&secret) + in_key).compress().0;
        let commitment = (EdwardsPoint::mul_base(&nonce) + in_nonce).compress().0;
        let terms = [&key, &signed(PAYMENT)[96..]].concat();
        let challenge = Sha512::digest([&commitment, &key, CONTEXT, &terms].concat());
        let response = nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * secret;
        assert_eq!(verdict(&[&commitment, response.as_bytes(), &terms[..]].concat()), Ok(()));
    }
}

#[test]
fn unusual_encodings_get_one_verdict() {
    // The neutral point with the sign of zero set, and with the field's prime added to its coordinate.
    let (mut signed_zero, mut unreduced) = ([0; 32], [0xff; 32]);
    (signed_zero[0], signed_zero[31], unreduced[0], unreduced[31]) = (1, 0x80, 0xee, 0x7f);
    let group_order = (-Scalar::ONE).to_bytes().map(|byte| if byte == 0xec { 0xed } else { byte });
    for (commitment, key) in [(signed_zero, unreduced), (unreduced, signed_zero)] {
        let payload = |response: [u8; 32]| [&commitment, &response, &key, &signed(PAYMENT)[96..]].concat();
        assert_eq!(verdict(&payload([0; 32])), Ok(()));
        assert!(verdict(&payload(group_order)).is_err());
    }
}
