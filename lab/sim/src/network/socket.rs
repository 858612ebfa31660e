//! One end of a link: the frames of the transport, and as much of TCP as the protocol can feel.

use std::collections::VecDeque;
use std::time::Duration;
use tidewire_protocol::{Address, Instant};
use tidewire_scenario::Way;

use super::Content;
use super::shaper::Turn;
use super::window::{ACKNOWLEDGE_EVERY, Acknowledgement, CongestionWindow, PACKET, ReceiveWindow};

/// A frame's length and its tag.
const FRAME_OVERHEAD: usize = 18;
const FRAME_CONTENT_MAX: usize = 65_519;
/// The node gives the kernel this much beyond what has been sent, and counts it as gone.
const UNSENT_MAX: u64 = 128 * 1024;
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
    pub incoming: ReceiveWindow,
    /// The bytes that have been read of a frame whose end has not.
    pub frame_read: usize,
    /// When that frame began, or was last reported to the process.
    pub reported_at: Instant,
    /// Written, and held back by the window or by a partition.
    waiting: VecDeque<Segment<M>>,
    pub window: CongestionWindow,
    /// Whether the first frame that waits has begun to leave.
    is_mid_frame: bool,
    /// An acknowledgement that takes longer than this shows a queue.
    round_trip_max: Duration,
    /// Where in the stream each unreported body batch ends, and whether it is history.
    body_batches: VecDeque<(u64, bool)>,
    // How far the outgoing stream has come through each of its stages.
    written: u64,
    released: u64,
    sent: u64,
    acknowledged: Acknowledgement,
}

/// Part of a stream.
pub(super) struct Segment<M> {
    pub content: Content<M>,
    pub size: usize,
    /// How much of the size is the transport's own.
    pub overhead: usize,
    /// When the window let it out, put forward by every delay but queueing. An acknowledgement carries the time of what
    /// it acknowledges.
    pub released_at: Instant,
    /// How much later it arrives for having been lost and sent again.
    pub resent_ms: u32,
    pub is_history: bool,
}

impl<M> Segment<M> {
    /// One that is all overhead.
    pub fn new(content: Content<M>, size: usize) -> Self {
        Self { content, size, overhead: size, released_at: Instant::default(), resent_ms: 0, is_history: false }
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
            incoming: ReceiveWindow::new(),
            frame_read: 0,
            reported_at: Instant::default(),
            window: CongestionWindow::new(),
            is_mid_frame: false,
            round_trip_max: round_trip + passing_a_frame + QUEUE_TARGET,
            body_batches: VecDeque::new(),
            written: 0,
            released: 0,
            sent: 0,
            acknowledged: Acknowledgement::FIRST,
        }
    }

    /// Adds a message to the last frame, if that is still here and has room.
    pub fn write(&mut self, message: M, size: usize, is_body_batch: bool) {
        let is_sealed = self.is_mid_frame && self.waiting.len() == 1;
        match self.waiting.back_mut().filter(|_| !is_sealed) {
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
        self.body_batches.extend(is_body_batch.then_some((self.written, false)));
    }

    pub fn mark_as_history(&mut self) {
        self.waiting.back_mut().into_iter().for_each(|segment| segment.is_history = true);
        self.body_batches.back_mut().into_iter().for_each(|(_, is_history)| *is_history = true);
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

    /// The next segment, or as much of it as both windows have room for.
    pub fn release(&mut self, now: Instant, round_trip: Duration) -> Option<Segment<M>> {
        let next = self.waiting.front_mut()?;
        if self.released - self.acknowledged.arrived < ACKNOWLEDGE_EVERY {
            self.window.wake(now, round_trip);
        }
        let limit = self.acknowledged.limit.min(self.acknowledged.arrived + self.window.bytes);
        let room = limit.saturating_sub(self.released) as usize;
        let segment = if next.size <= room {
            self.is_mid_frame = false;
            self.waiting.pop_front()?
        } else if room >= PACKET as usize {
            (self.is_mid_frame, next.size) = (true, next.size - room);
            Segment { overhead: 0, ..Segment::new(Content::PartOfFrame, room) }
        } else {
            return None;
        };
        self.window.sent(now);
        self.released += segment.size as u64;
        Some(Segment { released_at: now, ..segment })
    }

    pub fn sent(&mut self, size: usize) {
        self.sent += size as u64;
    }

    /// `took` is from the release of what is acknowledged.
    pub fn acknowledged(&mut self, now: Instant, round_trip: Duration, news: Acknowledgement, took: Duration) {
        let Acknowledgement { arrived, limit } = self.acknowledged;
        let bytes = news.arrived.saturating_sub(arrived);
        if took > self.round_trip_max {
            self.window.close(bytes);
        } else if 2 * (self.released - arrived) > self.window.bytes {
            self.window.open(now, round_trip, bytes);
        }
        self.acknowledged = Acknowledgement { arrived: arrived + bytes, limit: limit.max(news.limit) };
    }

    /// If one more body batch has been handed to the kernel, whether it was history.
    pub fn take_served(&mut self) -> Option<bool> {
        self.body_batches.pop_front_if(|&mut (end, _)| end <= self.sent + UNSENT_MAX).map(|(_, is_history)| is_history)
    }

    /// Whether a deaf attacker has stopped reading.
    pub fn has_read_enough(&self) -> bool {
        self.incoming.read >= Way::DEAF_AFTER_BYTES as u64
    }
}
