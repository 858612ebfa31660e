//! One end of a link: the frames of the transport, and as much of TCP as the protocol can feel.

use std::collections::VecDeque;
use std::time::Duration;
use tidewire_protocol::{Address, Instant};
use tidewire_scenario::Way;

use super::Content;
use super::shaper::Turn;

/// A frame's length and its tag.
const FRAME_OVERHEAD: usize = 18;
const FRAME_CONTENT_MAX: usize = 65_519;
/// The node gives the kernel this much beyond what has been sent, and counts it as gone.
const UNSENT_MAX: u64 = 128 * 1024;
/// The reader acknowledges this much at a time.
const ACKNOWLEDGE_EVERY: u64 = 32 * 1024;
/// What a link may have in flight at first and at the least, and the most that Linux allows.
const WINDOW_MIN: u64 = 2 * ACKNOWLEDGE_EVERY;
const WINDOW_MAX: u64 = 4 * 1024 * 1024;
/// The window opens while segments queue for less than this on their way, and closes while they queue for more.
const QUEUE_TARGET: Duration = Duration::from_millis(25);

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
    /// What arrives waits until then behind something that is late.
    pub held_until: Instant,
    /// Written, and held back by the window or by a partition.
    waiting: VecDeque<Segment<M>>,
    window: u64,
    /// An acknowledgement that takes longer than this shows a queue.
    round_trip_max: Duration,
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
    /// When the window let it out. An acknowledgement carries the time of what it acknowledges.
    pub released_at: Instant,
}

impl<M> Segment<M> {
    /// One that is all overhead.
    pub fn new(content: Content<M>, size: usize) -> Self {
        Self { content, size, overhead: size, released_at: Instant::default() }
    }
}

impl<M> Socket<M> {
    /// `caps` are those on its way, in bytes a second.
    pub fn new(peer: usize, dialled: Option<Address>, round_trip: Duration, caps: impl Iterator<Item = f64>) -> Self {
        let passing_a_frame = Duration::from_secs_f64(caps.map(|cap| FRAME_CONTENT_MAX as f64 / cap).sum());
        Self {
            peer,
            stage: if dialled.is_some() { Stage::Connecting } else { Stage::Handshaking },
            dialled,
            back_off: None,
            uplink_turn: Turn::default(),
            downlink_turn: Turn::default(),
            waiting: VecDeque::new(),
            held_until: Instant::default(),
            window: WINDOW_MIN,
            round_trip_max: round_trip + passing_a_frame + QUEUE_TARGET,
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
                self.push(Segment { overhead, ..Segment::new(Content::Frame(vec![message]), size + overhead) });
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
    pub fn release(&mut self, now: Instant) -> Option<Segment<M>> {
        let segment = self.waiting.pop_front_if(|_| self.released - self.acknowledged < self.window)?;
        self.released += segment.size as u64;
        Some(Segment { released_at: now, ..segment })
    }

    pub fn sent(&mut self, size: usize) {
        self.sent += size as u64;
    }

    pub fn acknowledged(&mut self, size: u64, round_trip: Duration) {
        if round_trip > self.round_trip_max {
            self.window = self.window.saturating_sub(size / 4).max(WINDOW_MIN);
        } else if 2 * (self.released - self.acknowledged) > self.window {
            self.window = (self.window + size).min(WINDOW_MAX);
        }
        self.acknowledged += size;
    }

    /// Whether one more parcel has been handed to the kernel.
    pub fn take_served(&mut self) -> bool {
        self.parcels.pop_front_if(|&mut end| end <= self.sent + UNSENT_MAX).is_some()
    }

    /// Whether a deaf attacker has stopped reading.
    pub fn has_read_enough(&self) -> bool {
        self.unacknowledged >= Way::DEAF_AFTER_BYTES as u64
    }

    /// Notes that the process has read so much, and returns how much to acknowledge, if it is time to.
    pub fn read(&mut self, size: usize) -> Option<u64> {
        self.unacknowledged += size as u64;
        (self.unacknowledged >= ACKNOWLEDGE_EVERY).then(|| std::mem::take(&mut self.unacknowledged))
    }
}
