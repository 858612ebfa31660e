//! A byte stream, cut into encrypted frames: a 2-byte length, the bytes, and a 16-byte tag.
//!
//! Frames know nothing of messages. One may carry many, and a long message spans several.

use bytes::BytesMut;
use snow::StatelessTransportState;
use std::sync::Arc;

pub(super) const LENGTH_SIZE: usize = 2;
const TAG_SIZE: usize = 16;
/// What each frame adds to the bytes that it carries.
pub(super) const OVERHEAD: usize = LENGTH_SIZE + TAG_SIZE;
/// The most that one frame carries. Noise limits a message, with its tag, to what the length can say.
pub(super) const PAYLOAD_MAX: usize = u16::MAX as usize - TAG_SIZE;

/// The two directions of a link whose handshake is done.
pub(super) fn split(keys: StatelessTransportState) -> (Sealer, Opener) {
    let keys = Arc::new(keys);
    (Sealer { keys: keys.clone(), nonce: 0 }, Opener { keys, nonce: 0, partial: Vec::new() })
}

/// Makes frames.
pub(super) struct Sealer {
    keys: Arc<StatelessTransportState>,
    nonce: u64,
}

impl Sealer {
    /// The fewest frames that carry `plain`, end to end. They are made in `buffer`, which grows if it must.
    pub fn seal<'a>(&mut self, plain: &[u8], buffer: &'a mut Vec<u8>) -> Result<&'a [u8], snow::Error> {
        let size = plain.len() + plain.len().div_ceil(PAYLOAD_MAX) * OVERHEAD;
        buffer.resize(size.max(buffer.len()), 0);
        let wire = &mut buffer[..size];
        for (payload, frame) in plain.chunks(PAYLOAD_MAX).zip(wire.chunks_mut(PAYLOAD_MAX + OVERHEAD)) {
            let (length, sealed) = frame.split_at_mut(LENGTH_SIZE);
            let size = self.keys.write_message(self.nonce, payload, sealed)?;
            length.copy_from_slice(&(size as u16).to_be_bytes());
            self.nonce += 1;
        }
        Ok(wire)
    }
}

/// Opens frames, however the network has cut them up.
pub(super) struct Opener {
    keys: Arc<StatelessTransportState>,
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
        let mut frames = 0;
        while let Some((sealed, rest)) = split_frame(wire) {
            let start = plain.len();
            // With room for the tag too, snow decrypts in place.
            plain.resize(start + sealed.len(), 0);
            let size = self.keys.read_message(self.nonce, sealed, &mut plain[start..])?;
            plain.truncate(start + size);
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

    async fn one_direction() -> (Sealer, Opener) {
        let (dialler, listener) = shake_hands().await;
        (split(dialler.keys).0, split(listener.keys).1)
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
