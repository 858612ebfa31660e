//! One end of a link: the frames of the transport, and as much of TCP as the protocol can feel.

use std::collections::VecDeque;
use std::time::Duration;
use tidewire_protocol::Address;

use super::Content;
use super::shaper::Turn;

/// A frame's length and its tag.
const FRAME_OVERHEAD: usize = 18;
const FRAME_CONTENT_MAX: usize = 65_519;
/// The node gives the kernel this much beyond what has been sent, and counts it as gone.
const UNSENT_MAX: u64 = 128 * 1024;
/// The reader acknowledges this much at a time.
const ACKNOWLEDGE_EVERY: u64 = 32 * 1024;
/// The most that Linux lets a connection have in flight.
const WINDOW_MAX: u64 = 4 * 1024 * 1024;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    Connecting,
    Handshaking,
    Open,
}

pub(super) struct Socket<M> {
    pub peer: usize,
    pub dialled: Option<Address>,
    pub stage: Stage,
    /// While its packets are being lost, the pause before it tries again.
    pub back_off: Option<Duration>,
    pub uplink_turn: Turn,
    pub downlink_turn: Turn,
    /// Written, and held back by the window or by a partition.
    waiting: VecDeque<Segment<M>>,
    window: u64,
    /// Where in the stream each unreported parcel ends.
    parcels: VecDeque<u64>,
    // How far the outgoing stream has come through each of its stages.
    written: u64,
    released: u64,
    sent: u64,
    acknowledged: u64,
    /// Of the incoming stream.
    unacknowledged: u64,
}

/// Part of a stream.
pub(super) struct Segment<M> {
    pub content: Content<M>,
    pub size: usize,
    /// How much of the size is the transport's own.
    pub overhead: usize,
}

impl<M> Segment<M> {
    pub fn signal(content: Content<M>, size: usize) -> Self {
        Self { content, size, overhead: size }
    }
}

impl<M> Socket<M> {
    /// `path_bytes` is what the narrowest cap on the way passes in a round trip, if there is a cap.
    pub fn new(peer: usize, dialled: Option<Address>, path_bytes: Option<f64>) -> Self {
        Self {
            peer,
            stage: if dialled.is_some() { Stage::Connecting } else { Stage::Handshaking },
            dialled,
            back_off: None,
            uplink_turn: Turn::default(),
            downlink_turn: Turn::default(),
            waiting: VecDeque::new(),
            window: path_bytes.map_or(WINDOW_MAX, |bytes| (bytes as u64 + UNSENT_MAX).min(WINDOW_MAX)),
            parcels: VecDeque::new(),
            written: 0,
            released: 0,
            sent: 0,
            acknowledged: 0,
            unacknowledged: 0,
        }
    }

    /// Adds a message to the last frame, if that is still here and has room.
    pub fn write(&mut self, message: M, size: usize, is_parcel: bool) {
        match self.waiting.back_mut() {
            Some(Segment { content: Content::Frame(messages), size: framed, .. })
                if *framed + size <= FRAME_CONTENT_MAX + FRAME_OVERHEAD =>
            {
                messages.push(message);
                *framed += size;
                self.written += size as u64;
            }
            _ => {
                let overhead = size.div_ceil(FRAME_CONTENT_MAX) * FRAME_OVERHEAD;
                self.push(Segment { content: Content::Frame(vec![message]), size: size + overhead, overhead });
            }
        }
        self.parcels.extend(is_parcel.then_some(self.written));
    }

    pub fn push(&mut self, segment: Segment<M>) {
        self.written += segment.size as u64;
        // There are millions of sockets, and few ever hold more than one.
        self.waiting.reserve_exact(usize::from(self.waiting.capacity() == 0));
        self.waiting.push_back(segment);
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// The next segment, if the window has room.
    pub fn release(&mut self) -> Option<Segment<M>> {
        let segment = self.waiting.pop_front_if(|_| self.released - self.acknowledged < self.window)?;
        self.released += segment.size as u64;
        Some(segment)
    }

    pub fn sent(&mut self, size: usize) {
        self.sent += size as u64;
    }

    pub fn acknowledged(&mut self, size: u64) {
        self.acknowledged += size;
    }

    /// Whether one more parcel has been handed to the kernel.
    pub fn take_served(&mut self) -> bool {
        self.parcels.pop_front_if(|&mut end| end <= self.sent + UNSENT_MAX).is_some()
    }

    /// Notes that the process has read so much, and returns how much to acknowledge, if it is time to.
    pub fn read(&mut self, size: usize) -> Option<u64> {
        self.unacknowledged += size as u64;
        (self.unacknowledged >= ACKNOWLEDGE_EVERY).then(|| std::mem::take(&mut self.unacknowledged))
    }
}
