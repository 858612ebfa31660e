use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier as _};
use commonware_cryptography_curve25519::signing as cw;
use curve25519_dalek::{EdwardsPoint, Scalar, edwards::CompressedEdwardsY, traits::VartimeMultiscalarMul};
use sha2::Digest;
use std::{hint::black_box, time::Instant};
fn best(each: usize, mut work: impl FnMut()) -> f64 { (0..(20000 / each).clamp(40, 1000)).map(|_| { let began = Instant::now(); work(); began.elapsed().as_secs_f64() * 1e6 / each as f64 }).fold(f64::MAX, f64::min) }
fn main() {
    let sponsor = z5::SigningKey::from([9; 32]);
    println!("sign: z5 {:.1}", best(1, || _ = black_box(sponsor.sign(black_box(&[1; 211])))));
    let cws = cw::SigningKey::decode(Copying(&[9u8; 32][..])).unwrap();
    println!("sign: cw {:.1}", best(1, || _ = black_box(cws.sign(b"a", black_box(&[1; 211])))));
    for size in [1, 2, 4, 8, 16, 64, 256, 1024] {
        let sign = |key: &z5::SigningKey, length: usize| { let mut m = Vec::from_iter((0..length).map(|_| rand::random::<u8>())); m[0] = b't'; (<[u8;32]>::from(z5::VerificationKeyBytes::from(key)), key.sign(&m).to_bytes(), m) };
        let signed = Vec::from_iter((0..size).flat_map(|_| [sign(&z5::SigningKey::from(rand::random::<[u8;32]>()), 211), sign(&sponsor, 211)]));
        let four = best(size, || { let mut b = z4::batch::Verifier::new(); signed.iter().for_each(|(k, s, m)| b.queue(((*k).into(), z4::Signature::from_bytes(s), m))); b.verify(r8::thread_rng()).unwrap() });
        let five = best(size, || { let mut b = z5::batch::Verifier::new(); signed.iter().for_each(|(k, s, m)| b.queue(((*k).into(), z5::Signature::from_bytes(s), m))); b.verify(rand::rng()).unwrap() });
        let common = best(size, || {
            let items = Vec::from_iter(signed.iter().map(|(k, s, m)| (cw::VerifyingKey::decode(Copying(&k[..])).unwrap(), cw::Signature::decode(Copying(&s[..])).unwrap(), m)));
            assert!(cw::VerifyingKey::verify_batch(&mut rand::rng(), &items, |_, (k, s, m)| BatchEntry { namespace: &m[1..117], message: &m[117..], public_key: k, signature: s }, &commonware_parallel::Sequential));
        });
        let compressed = Vec::from_iter(signed.iter().enumerate().flat_map(|(at, (k, s, _))| [Some(s[..32].try_into().unwrap()), (at % 2 == 0).then_some(*k)]).flatten());
        let open = || Vec::from_iter(compressed.iter().map(|it| CompressedEdwardsY(*it).decompress().unwrap()));
        let scalars = Vec::from_iter((0..compressed.len()).map(|at| if at % 3 == 1 { Scalar::from_bytes_mod_order(rand::random()) } else { Scalar::from(rand::random::<u128>()) }));
        let points = open();
        let hash = best(size, || signed.iter().for_each(|it| _ = black_box(sha2::Sha512::new().chain_update([0; 64]).chain_update(&it.2).finalize())));
        if size == 1 {
            println!("singly: z4 {:.1}", best(1, || signed.iter().for_each(|(k, s, m)| z4::VerificationKey::try_from(*k).unwrap().verify(&z4::Signature::from_bytes(s), m).unwrap())));
            println!("singly: z5 {:.1}", best(1, || signed.iter().for_each(|(k, s, m)| z5::VerificationKey::try_from(*k).unwrap().verify(&z5::Signature::from_bytes(s), m).unwrap())));
            println!("singly: cw {:.1}", best(1, || signed.iter().for_each(|(k, s, m)| assert!(cw::VerifyingKey::decode(Copying(&k[..])).unwrap().verify(&m[1..117], &m[117..], &cw::Signature::decode(Copying(&s[..])).unwrap())))));
        }
        println!("{size:5}: z4 {four:5.1} z5 {five:5.1} cw {common:5.1} | sha {hash:.1} points {:.1} sum {:.1}", best(size, || _ = black_box(open())), best(size, || _ = black_box(EdwardsPoint::vartime_multiscalar_mul(&scalars, &points))));
    }
}
