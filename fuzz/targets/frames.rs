//! An encrypted stream on two lanes, cut anywhere and with anything spliced in, yields what was sent or a part of it, and nothing else.
//!
//! No fuzzer will guess a tag. So the input is a script for a sender who has the keys and for the network between.

#![no_main]

#[path = "../../crates/node/src/link/frame.rs"]
#[allow(dead_code, reason = "some of it is for the sockets")]
mod frame;

use bytes::BytesMut;
use libfuzzer_sys::arbitrary::{self, Arbitrary};
use snow::StatelessTransportState;
use std::num::NonZeroU64;

#[derive(Debug, Arbitrary)]
enum Step<'a> {
    /// The sender seals this, so many times over.
    Send(&'a [u8], u16),
    /// The receiver reads so many bytes.
    Read(u16),
    /// The network replaces so many bytes, so far ahead of the receiver.
    Splice(u16, u8, &'a [u8]),
}

/// Enough for one write to take three frames.
const SEND_SIZE_MAX: usize = 2 * frame::PAYLOAD_MAX + 1;

libfuzzer_sys::fuzz_target!(|script: [Option<(bool, Step)>; 16]| {
    let (sender, receiver) = shake_hands().expect("the handshake is sound");
    let split = |state| frame::split(frame::Keys { state, frames_per_key: NonZeroU64::new(2), secret: Some([0; 16]) });
    let (mut sealer, mut opener) = (split(sender).0, split(receiver).1);
    let (mut sent, mut plain, mut is_spliced) = (Vec::new(), BytesMut::new(), false);
    let mut lanes: [(Vec<u8>, u64, frame::Unopened); 2] = Default::default();
    for (lane, step) in script.into_iter().flatten() {
        let (wire, next_frame, unopened) = &mut lanes[usize::from(lane)];
        match step {
            Step::Send(bytes, times) => {
                let bytes = bytes.repeat(usize::from(times).min(SEND_SIZE_MAX / bytes.len().max(1)));
                wire.extend(sealer.seal(&bytes, next_frame, &mut Vec::new()).expect("anything can be sealed"));
                sent.extend(bytes);
            }
            Step::Read(size) => {
                if opener.open(unopened, wire.drain(..wire.len().min(size.into())).as_slice(), &mut plain).is_err() {
                    return assert!(is_spliced, "an untouched stream was refused");
                }
                assert!(sent.starts_with(&plain));
            }
            Step::Splice(ahead, size, bytes) => {
                let start = wire.len().min(ahead.into());
                wire.splice(start..wire.len().min(start + usize::from(size)), bytes.iter().copied());
                is_spliced = true;
            }
        }
    }
    let is_opened = (0..2 * 16).all(|turn| {
        let (wire, _, unopened) = &mut lanes[turn % 2];
        opener.open(unopened, &std::mem::take(wire), &mut plain).is_ok()
    });
    assert!(if is_spliced { !is_opened || sent.starts_with(&plain) } else { is_opened && plain == sent });
});

/// The cheapest handshake that gives the node's cipher, with the same keys every time.
fn shake_hands() -> Result<(StatelessTransportState, StatelessTransportState), snow::Error> {
    let builder = |secret| {
        let pattern = "Noise_NN_25519_AESGCM_SHA256".parse();
        pattern.map(|pattern| snow::Builder::new(pattern).fixed_ephemeral_key_for_testing_only(secret))
    };
    let (mut near, mut far) = (builder(&[1; 32])?.build_initiator()?, builder(&[2; 32])?.build_responder()?);
    let mut message = [0; 64];
    let size = near.write_message(&[], &mut message)?;
    far.read_message(&message[..size], &mut [])?;
    let size = far.write_message(&[], &mut message)?;
    near.read_message(&message[..size], &mut [])?;
    Ok((near.into_stateless_transport_mode()?, far.into_stateless_transport_mode()?))
}
