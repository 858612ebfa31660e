//! The rule by itself. Every verdict is taken twice, alone and in batches, and must be the same.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_zebra::SigningKey;
use sha2::{Digest, Sha512};
use tidewire::{Transaction, TransactionId, Validator};
use tidewire_payments::{Draft, MEMO_SIZE_MAX, Payment, Role, SponsoredPayments, keys};

const PAYMENT: Payment = Payment { payee: [2; 32], amount: 5, serial: 1, memo: b"rent" };
const PARENT: TransactionId = TransactionId { created_ms: 1, hash: [3; 32] };
const PAYER: [u8; 32] = [1; 32];
const SPONSOR: [u8; 32] = [9; 32];

fn draft() -> Draft {
    PAYMENT.sign(1 << 40, &[PARENT], &PAYER.into()).unwrap()
}

/// That draft without its key and signature.
fn unsigned() -> Vec<u8> {
    draft().transaction().bytes().split_last_chunk::<96>().unwrap().0.to_vec()
}

/// Signs anything, as a careless payer or sponsor would.
fn signed(bytes: &[u8], role: Role, secret: [u8; 32]) -> Vec<u8> {
    let secret = SigningKey::from(secret);
    [bytes, &keys::public(&secret), &secret.sign(&[role.context(), bytes].concat()).to_bytes()].concat()
}

fn endorsed(draft: &[u8]) -> Vec<u8> {
    signed(draft, Role::Sponsor, SPONSOR)
}

/// A payer's key and signature for [`unsigned`], with a chosen nonce, and with these points added to the key and to it.
fn signature_by_hand(nonce: u8, in_key: EdwardsPoint, in_nonce: EdwardsPoint) -> Vec<u8> {
    let (secret, nonce) = (Scalar::from(7u8), Scalar::from(nonce));
    let key = (EdwardsPoint::mul_base(&secret) + in_key).compress().0;
    let commitment = (EdwardsPoint::mul_base(&nonce) + in_nonce).compress().0;
    let challenge = Sha512::digest([&commitment, &key, Role::Payer.context(), &unsigned()].concat());
    let response = nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * secret;
    [key, commitment, response.to_bytes()].concat()
}

#[track_caller]
fn verdict(bytes: &[u8]) -> Result<(), String> {
    let rule = SponsoredPayments::new([keys::public(&SPONSOR.into())]);
    let transaction = Transaction::parse(bytes.to_vec().into()).map_err(|flaw| flaw.to_string())?;
    let batch = [transaction, draft().endorsed_by(&SPONSOR.into())];
    let alone = rule.check(&batch[0]);
    // A batch draws random numbers, and one that disagreed would do so only for some.
    (0..8).for_each(|_| assert_eq!(rule.all_pass(&batch), alone.is_ok()));
    alone.map_err(|refusal| refusal.to_string())
}

#[test]
fn every_byte_is_covered_with_the_stamp_and_the_parents() {
    let bytes = draft().endorsed_by(&SPONSOR.into()).bytes().to_vec();
    assert_eq!(verdict(&bytes), Ok(()));
    for at in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[at] ^= 0x80 >> (at % 8);
        assert!(verdict(&altered).is_err(), "byte {at} changed");
        assert!(verdict(&bytes[..at]).is_err(), "cut at {at}");
    }
}

#[test]
fn a_sponsor_cannot_alter_what_the_payer_signed() {
    let bytes = draft().transaction().bytes().to_vec();
    for at in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[at] ^= 0x80 >> (at % 8);
        assert!(verdict(&endorsed(&altered)).is_err(), "byte {at} changed");
        assert!(Transaction::parse(altered.into()).ok().is_none_or(|altered| Draft::check(altered).is_err()));
    }
}

#[test]
fn a_payer_cannot_use_one_endorsement_for_two_signatures_of_one_payment() {
    let neutral = EdwardsPoint::default();
    let [first, second] = [11, 12].map(|nonce| [unsigned(), signature_by_hand(nonce, neutral, neutral)].concat());
    assert_eq!([verdict(&endorsed(&first)), verdict(&endorsed(&second))], [Ok(()), Ok(())]);
    assert!(verdict(&[&second, &endorsed(&first)[first.len()..]].concat()).is_err());
}

#[test]
fn only_a_listed_sponsor_counts_and_the_list_is_part_of_the_name() {
    assert!(verdict(draft().endorsed_by(&PAYER.into()).bytes()).unwrap_err().contains("none of this network's"));
    let name = |keys: &[u8]| SponsoredPayments::new(keys.iter().map(|&key| [key; 32])).name().to_owned();
    assert_eq!(name(&[1, 2]), name(&[2, 1, 2]));
    assert_ne!(name(&[1, 2]), name(&[1, 3]));
}

#[test]
fn signatures_do_not_excuse_the_terms() {
    let verdict = |amount: u64, memo_size| {
        let terms = [&[2; 32][..], &amount.to_be_bytes(), &[0; 8], &vec![0; memo_size]].concat();
        verdict(&endorsed(&signed(Transaction::new(0, &[], &terms).unwrap().bytes(), Role::Payer, PAYER)))
    };
    assert_eq!(verdict(0, 0), Err("the amount is zero".into()));
    assert_eq!(verdict(1, MEMO_SIZE_MAX), Ok(()));
    assert!(verdict(1, MEMO_SIZE_MAX + 1).unwrap_err().contains("memo"));
}

/// These are the signatures on which checks with and without the cofactor differ.
#[test]
fn points_of_small_order_get_one_verdict() {
    for (in_key, in_nonce) in EIGHT_TORSION.into_iter().flat_map(|one| EIGHT_TORSION.map(|other| (one, other))) {
        assert_eq!(verdict(&endorsed(&[unsigned(), signature_by_hand(11, in_key, in_nonce)].concat())), Ok(()));
    }
}

#[test]
fn unusual_encodings_get_one_verdict() {
    // The neutral point with the sign of zero set, and with the field's prime added to its coordinate.
    let (mut signed_zero, mut unreduced) = ([0; 32], [0xff; 32]);
    (signed_zero[0], signed_zero[31], unreduced[0], unreduced[31]) = (1, 0x80, 0xee, 0x7f);
    let group_order = (-Scalar::ONE).to_bytes().map(|byte| if byte == 0xec { 0xed } else { byte });
    for (commitment, key) in [(signed_zero, unreduced), (unreduced, signed_zero)] {
        let bytes = |response: [u8; 32]| endorsed(&[&unsigned()[..], &key, &commitment, &response].concat());
        assert_eq!(verdict(&bytes([0; 32])), Ok(()));
        assert!(verdict(&bytes(group_order)).is_err());
    }
}
