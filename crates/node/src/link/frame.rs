//! A byte stream, cut into encrypted frames: a 2-byte length, the bytes, and a 16-byte tag.
//!
//! Frames know nothing of messages. One may carry many, and a long message spans several.
//!
//! AES-GCM is safe for a few hundred GiB under one key, which a link can carry in a day. So each direction changes its key
//! after a fixed number of frames, which both ends count.

use bytes::BytesMut;
use snow::StatelessTransportState;
use std::num::NonZeroU64;
use std::sync::{Arc, Mutex};

pub(super) const LENGTH_SIZE: usize = 2;
const TAG_SIZE: usize = 16;
/// What each frame adds to the bytes that it carries.
pub(super) const OVERHEAD: usize = LENGTH_SIZE + TAG_SIZE;
/// The most that one frame carries. Noise limits a message, with its tag, to what the length can say.
pub(super) const PAYLOAD_MAX: usize = u16::MAX as usize - TAG_SIZE;

/// What a handshake leaves for the frames.
pub(super) struct Keys {
    pub state: StatelessTransportState,
    /// `None` with a peer that cannot change keys.
    pub frames_per_key: Option<NonZeroU64>,
}

impl Keys {
    /// Whether the frame with this nonce is the last under its key.
    fn is_spent_by(&self, nonce: u64) -> bool {
        self.frames_per_key.is_some_and(|frames| (nonce + 1) % frames == 0)
    }
}

/// The two directions of a link whose handshake is done. One task drives both, so neither ever waits for the lock.
pub(super) fn split(keys: Keys) -> (Sealer, Opener) {
    let keys = Arc::new(Mutex::new(keys));
    (Sealer { keys: keys.clone(), nonce: 0 }, Opener { keys, nonce: 0, partial: Vec::new() })
}

/// Makes frames.
pub(super) struct Sealer {
    keys: Arc<Mutex<Keys>>,
    nonce: u64,
}

impl Sealer {
    /// The fewest frames that carry `plain`, end to end. They are made in `buffer`, which grows if it must.
    pub fn seal<'a>(&mut self, plain: &[u8], buffer: &'a mut Vec<u8>) -> Result<&'a [u8], snow::Error> {
        let size = plain.len() + plain.len().div_ceil(PAYLOAD_MAX) * OVERHEAD;
        buffer.resize(size.max(buffer.len()), 0);
        let (wire, mut keys) = (&mut buffer[..size], self.keys.lock().expect("panics abort"));
        for (payload, frame) in plain.chunks(PAYLOAD_MAX).zip(wire.chunks_mut(PAYLOAD_MAX + OVERHEAD)) {
            let (length, sealed) = frame.split_at_mut(LENGTH_SIZE);
            let size = keys.state.write_message(self.nonce, payload, sealed)?;
            length.copy_from_slice(&(size as u16).to_be_bytes());
            if keys.is_spent_by(self.nonce) {
                keys.state.rekey_outgoing();
            }
            self.nonce += 1;
        }
        Ok(wire)
    }
}

/// Opens frames, however the network has cut them up.
pub(super) struct Opener {
    keys: Arc<Mutex<Keys>>,
    nonce: u64,
    /// The start of a frame whose end has not come. Between frames it holds no memory.
    partial: Vec<u8>,
}

impl Opener {
    /// Appends to `plain` what the frames that `received` completes carry, and counts those frames.
    pub fn open(&mut self, received: &[u8], plain: &mut BytesMut) -> Result<usize, snow::Error> {
        let mut joined = std::mem::take(&mut self.partial);
        let mut wire = received;
        if !joined.is_empty() {
            joined.extend_from_slice(received);
            wire = &joined;
        }
        let (mut frames, mut keys) = (0, self.keys.lock().expect("panics abort"));
        while let Some((sealed, rest)) = split_frame(wire) {
            let start = plain.len();
            // With room for the tag too, snow decrypts in place.
            plain.resize(start + sealed.len(), 0);
            let size = keys.state.read_message(self.nonce, sealed, &mut plain[start..])?;
            plain.truncate(start + size);
            if keys.is_spent_by(self.nonce) {
                keys.state.rekey_incoming();
            }
            (self.nonce, frames, wire) = (self.nonce + 1, frames + 1, rest);
        }
        // A frame that trickles in grows where it is, rather than being copied again for each byte.
        self.partial = if wire.len() == joined.len() && frames == 0 { joined } else { wire.to_vec() };
        Ok(frames)
    }
}

fn split_frame(wire: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = wire.split_first_chunk()?;
    rest.split_at_checked(u16::from_be_bytes(*length).into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::link::handshake::tests::shake_hands;

    /// Its key changes after every third frame.
    async fn one_direction() -> (Sealer, Opener) {
        let (dialler, listener) = shake_hands().await;
        let frames_per_key = NonZeroU64::new(3);
        (split(Keys { frames_per_key, ..dialler.keys }).0, split(Keys { frames_per_key, ..listener.keys }).1)
    }

    #[tokio::test]
    async fn the_first_key_opens_only_the_agreed_number_of_frames_in_either_direction() {
        for is_from_dialler in [true, false] {
            let (dialler, listener) = shake_hands().await;
            let (sender, receiver) = if is_from_dialler { (dialler, listener) } else { (listener, dialler) };
            let agreed = sender.keys.frames_per_key.unwrap().get() as usize;
            let (mut sealer, mut opener) =
                (split(sender.keys).0, split(Keys { frames_per_key: None, ..receiver.keys }).1);
            let is_opened =
                |_: &usize| opener.open(sealer.seal(b"a", &mut Vec::new()).unwrap(), &mut BytesMut::new()).is_ok();
            assert_eq!((0..2 * agreed).take_while(is_opened).count(), agreed);
        }
    }

    #[tokio::test]
    async fn each_direction_changes_its_key_by_itself() {
        let (dialler, listener) = shake_hands().await;
        let frames_per_key = NonZeroU64::new(3);
        let mut ends = [dialler.keys, listener.keys].map(|keys| split(Keys { frames_per_key, ..keys }));
        for from in (0..40).map(|turn| usize::from(turn % 3 == 0)) {
            let (wire, mut plain) = (ends[from].0.seal(b"payment", &mut Vec::new()).unwrap().to_vec(), BytesMut::new());
            assert_eq!((ends[1 - from].1.open(&wire, &mut plain), &plain[..]), (Ok(1), &b"payment"[..]));
        }
    }

    #[tokio::test]
    async fn a_stream_survives_being_cut_anywhere() {
        let (mut sealer, mut opener) = one_direction().await;
        let mut buffer = Vec::new();
        for size in [1, 1000, PAYLOAD_MAX, PAYLOAD_MAX + 1, 3 * PAYLOAD_MAX + 7, 2] {
            let sent: Vec<u8> = (0..size).map(|at| (at % 251) as u8).collect();
            for cut in [1, 2, 19, 1500, 1 << 16, usize::MAX] {
                let (wire, mut plain) = (sealer.seal(&sent, &mut buffer).unwrap(), BytesMut::new());
                let frames: usize = wire.chunks(cut).map(|piece| opener.open(piece, &mut plain).unwrap()).sum();
                assert_eq!(plain, sent);
                assert_eq!((frames, wire.len()), (size.div_ceil(PAYLOAD_MAX), size + frames * OVERHEAD));
                assert_eq!(opener.partial.capacity(), 0);
            }
        }
    }

    #[tokio::test]
    async fn altered_repeated_and_stunted_frames_are_refused() {
        let (mut sealer, mut opener) = one_direction().await;
        let mut open = |wire: &[u8]| opener.open(wire, &mut BytesMut::new());
        let wire = sealer.seal(b"payment", &mut Vec::new()).unwrap().to_vec();
        let mut altered = wire.clone();
        altered[LENGTH_SIZE] ^= 1;
        assert!(open(&altered).is_err());
        assert_eq!(open(&wire), Ok(1));
        assert!(open(&wire).is_err());
        assert!(open(&[0, 0]).is_err());
        assert!(open(&[0, 3, 1, 2, 3]).is_err());
    }
}
