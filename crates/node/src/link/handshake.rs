//! Noise XX: three messages, after which each end knows the other's key and how far away it is.

use snow::HandshakeState;
use std::num::NonZeroU64;
use std::time::{Duration, Instant};
use tidewire_protocol::NodeKey;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::frame::{Keys, LENGTH_SIZE, Secret};
use super::{LinkError, Meter};
use crate::identity::Identity;

const PATTERN: &str = "Noise_XX_25519_AESGCM_SHA256";
/// Both ends mix this into their keys, so a handshake with any other protocol fails.
const PROLOGUE: &[u8] = b"tidewire transport 1";
/// The bit of a payload's first byte by which an end offers to change keys. They change only if both have offered.
const REKEY: u8 = 1;
/// The bit that offers [lanes](super::lanes). If the listener has offered them, the dialler's secret follows its own offer.
const LANES: u8 = 2;
/// So a key seals at most 1 GiB.
const FRAMES_PER_KEY: NonZeroU64 = NonZeroU64::new(1 << 14).unwrap();
/// Ours are 32, 97 and 81 bytes long. The rest is room for longer payloads.
const MESSAGE_SIZE_MAX: usize = 256;
/// Enough for a round trip and a half to anywhere, with a packet or two lost.
pub(super) const TIMEOUT: Duration = Duration::from_secs(5);

/// Which end of the connection this is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    Dialler,
    Listener,
}

/// What a handshake established.
pub(crate) struct Session {
    pub peer: NodeKey,
    pub round_trip: Duration,
    pub(super) keys: Keys,
}

/// Runs the handshake, reading nothing beyond it.
pub(super) async fn perform(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    role: Role,
    identity: &Identity,
    meter: &Meter,
) -> Result<Session, LinkError> {
    let builder = builder(&identity.secret)?;
    let noise = match role {
        Role::Dialler => builder.build_initiator()?,
        Role::Listener => builder.build_responder()?,
    };
    tokio::time::timeout(TIMEOUT, take_turns(stream, noise, &[REKEY | LANES], meter)).await?
}

fn builder(secret: &[u8; 32]) -> Result<snow::Builder<'_>, snow::Error> {
    snow::Builder::new(PATTERN.parse()?).prologue(PROLOGUE)?.local_private_key(secret)
}

async fn take_turns(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    mut noise: HandshakeState,
    offer: &[u8],
    meter: &Meter,
) -> Result<Session, LinkError> {
    let mut buffer = [0; LENGTH_SIZE + MESSAGE_SIZE_MAX];
    // At either end, the last message read is the answer to one of ours.
    let (mut written_at, mut round_trip) = (Instant::now(), Duration::ZERO);
    let (mut agreed, mut secret): (_, Option<Secret>) = (0, None);
    while !noise.is_handshake_finished() {
        if noise.is_my_turn() {
            // The first message is not encrypted, so it offers nothing.
            let offer = if noise.is_initiator() && noise.get_remote_static().is_none() { &[] } else { offer };
            secret = (agreed & LANES != 0).then(rand::random);
            let payload = Vec::from_iter(offer.iter().chain(secret.iter().flatten()).copied());
            let size = noise.write_message(&payload, &mut buffer[LENGTH_SIZE..])?;
            buffer[..LENGTH_SIZE].copy_from_slice(&(size as u16).to_be_bytes());
            written_at = Instant::now();
            stream.write_all(&buffer[..LENGTH_SIZE + size]).await?;
            meter.count_sent(LENGTH_SIZE + size);
        } else {
            let size = usize::from(stream.read_u16().await?);
            if size > MESSAGE_SIZE_MAX {
                return Err(LinkError::Stranger);
            }
            stream.read_exact(&mut buffer[..size]).await?;
            round_trip = written_at.elapsed();
            meter.count_transport_received(LENGTH_SIZE + size);
            let mut payload = [0; MESSAGE_SIZE_MAX];
            let size = noise.read_message(&buffer[..size], &mut payload)?;
            if let ([ours, ..], [theirs, rest @ ..], Some(_)) = (offer, &payload[..size], noise.get_remote_static()) {
                agreed = ours & theirs;
                secret = rest.first_chunk().filter(|_| agreed & LANES != 0).copied();
            }
        }
    }
    let peer = noise.get_remote_static().and_then(|key| key.try_into().ok()).ok_or(LinkError::Stranger)?;
    let frames_per_key = (agreed & REKEY != 0).then_some(FRAMES_PER_KEY);
    let keys = Keys { state: noise.into_stateless_transport_mode()?, frames_per_key, secret };
    Ok(Session { peer: NodeKey(peer), round_trip, keys })
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    /// The sessions of the dialler and the listener, whose secrets are all ones and all twos.
    pub async fn shake_hands() -> (Session, Session) {
        let (near, far) = tokio::io::duplex(1024);
        let end = async |mut stream, role, secret| {
            perform(&mut stream, role, &Identity::from_secret([secret; 32]), &Meter::default()).await.unwrap()
        };
        tokio::join!(end(near, Role::Dialler, 1), end(far, Role::Listener, 2))
    }

    #[tokio::test]
    async fn each_end_learns_the_key_of_the_other() {
        let (dialler, listener) = shake_hands().await;
        assert_eq!(dialler.peer, Identity::from_secret([2; 32]).key);
        assert_eq!(listener.peer, Identity::from_secret([1; 32]).key);
    }

    #[tokio::test]
    async fn keys_change_only_if_both_ends_offer_that() {
        let cases: [(&[u8], &[u8], bool); 5] =
            [(&[1], &[1], true), (&[1], &[], false), (&[], &[1], false), (&[2], &[1], false), (&[1], &[255, 7], true)];
        for (diallers, listeners, is_agreed) in cases {
            let ((mut near, mut far), meter) = (tokio::io::duplex(1024), Meter::default());
            let (dialler, listener) = tokio::join!(
                take_turns(&mut near, builder(&[1; 32]).unwrap().build_initiator().unwrap(), diallers, &meter),
                take_turns(&mut far, builder(&[2; 32]).unwrap().build_responder().unwrap(), listeners, &meter),
            );
            let agreed = [dialler, listener].map(|end| end.unwrap().keys.frames_per_key);
            assert_eq!(agreed, [is_agreed.then_some(FRAMES_PER_KEY); 2], "{diallers:?} and {listeners:?}");
        }
    }

    #[tokio::test]
    async fn both_ends_have_a_secret_for_lanes_only_if_both_offer_them() {
        for (diallers, listeners) in [([3], [3]), ([3], [1]), ([1], [3])] {
            let ((mut near, mut far), meter) = (tokio::io::duplex(1024), Meter::default());
            let (dialler, listener) = tokio::join!(
                take_turns(&mut near, builder(&[1; 32]).unwrap().build_initiator().unwrap(), &diallers, &meter),
                take_turns(&mut far, builder(&[2; 32]).unwrap().build_responder().unwrap(), &listeners, &meter),
            );
            let [ours, theirs] = [dialler, listener].map(|end| end.unwrap().keys.secret);
            assert!(ours == theirs && ours.is_some() == (diallers == listeners));
        }
    }

    #[test]
    fn the_frames_are_those_of_the_specification() {
        let expect = |name: String, frame: &[u8]| {
            let row = format!("| {name} | `{}` |", const_hex::encode(frame));
            assert!(include_str!("../../../../docs/test-vectors.md").contains(&row), "{row}");
        };
        let secrets = [1, 2, 3, 4].map(|byte| [byte; 32]);
        let end = |at: usize| builder(&secrets[at]).unwrap().fixed_ephemeral_key_for_testing_only(&secrets[at + 2]);
        let mut ends = [end(0).build_initiator().unwrap(), end(1).build_responder().unwrap()];
        let mut buffer = [0; MESSAGE_SIZE_MAX];
        for number in 1..=3 {
            let size = ends[1 - number % 2].write_message(&[], &mut buffer).unwrap();
            ends[number % 2].read_message(&buffer[..size], &mut []).unwrap();
            expect(format!("Handshake {number}"), &[&(size as u16).to_be_bytes(), &buffer[..size]].concat());
        }
        for (name, end) in ["dialler", "listener"].into_iter().zip(ends) {
            let keys = Keys { state: end.into_stateless_transport_mode().unwrap(), frames_per_key: None, secret: None };
            let (mut sealer, _) = crate::link::frame::split(keys);
            for place in ["first", "second"] {
                expect(format!("The {name}'s {place} frame"), &sealer.sealed(&[1, 4]));
            }
        }
    }

    #[tokio::test]
    async fn a_web_browser_is_turned_away_at_once() {
        let (mut browser, mut stream) = tokio::io::duplex(1024);
        browser.write_all(b"GET / HTTP/1.1\r\n").await.unwrap();
        let outcome = perform(&mut stream, Role::Listener, &Identity::from_secret([1; 32]), &Meter::default()).await;
        assert!(matches!(outcome, Err(LinkError::Stranger)));
    }
}
