//! TCP's two windows: what a sender dares to have in flight, and what a receiver has room for.
//!
//! The first follows Linux. It starts at ten packets, doubles each round trip while it is the limit, and halves for
//! each timeout's worth of idleness. After a loss it falls to 70% and regrows along CUBIC's curve (RFC 9438). A
//! bottleneck here never drops a packet, so the window closes when its bytes queue, as it would behind `fq_codel`.

use std::time::Duration;
use tidewire_protocol::Instant;

/// What a packet carries.
pub(super) const PACKET: u64 = 1448;
/// The least that Linux waits, beside the round trip, before it sends again.
pub(super) const RETRY_MIN: Duration = Duration::from_millis(200);
/// A receiver acknowledges every second packet.
pub(super) const ACKNOWLEDGE_EVERY: u64 = 2 * PACKET;
const INITIAL: u64 = 10 * PACKET;
const MIN: u64 = 2 * ACKNOWLEDGE_EVERY;
/// Linux's receive buffer at first, and the most that a link's lanes hold together. They pass for one connection here.
const BUFFER_MIN: u64 = 128 * 1024;
const BUFFER_MAX: u64 = 96 * 1024 * 1024;
/// CUBIC's constants: what is left after a loss, and the curve's scale in bytes per second cubed.
const BETA: f64 = 0.7;
const CUBIC: f64 = 0.4 * PACKET as f64;
/// The packets for each round trip by which Reno would grow, with that `BETA`.
const RENO: f64 = 3.0 * (1.0 - BETA) / (1.0 + BETA);

pub(super) struct CongestionWindow {
    pub bytes: u64,
    sent_at: Instant,
    /// The last loss, and the window before it.
    loss: Option<(Instant, u32)>,
}

impl CongestionWindow {
    pub fn new() -> Self {
        Self { bytes: INITIAL, sent_at: Instant::default(), loss: None }
    }

    pub fn sent(&mut self, now: Instant) {
        self.sent_at = now;
    }

    /// There is something to send, and nothing in flight.
    pub fn wake(&mut self, now: Instant, round_trip: Duration) {
        let idle = now - std::mem::replace(&mut self.sent_at, now);
        if self.bytes > INITIAL && idle > RETRY_MIN + round_trip {
            let timeouts = idle.div_duration_f64(RETRY_MIN + round_trip) as u32;
            self.bytes = self.bytes.unbounded_shr(timeouts).max(INITIAL);
        }
    }

    /// So many bytes got through without queueing, while the window was in use.
    pub fn open(&mut self, now: Instant, round_trip: Duration, bytes: u64) {
        let ceiling = self.loss.map_or(BUFFER_MAX, |(lost_at, before)| {
            let (since, before) = ((now - lost_at).as_secs_f64(), f64::from(before));
            let cubic = before + CUBIC * (since - (before * (1.0 - BETA) / CUBIC).cbrt()).powi(3);
            let reno = before * BETA + RENO * PACKET as f64 * since / round_trip.as_secs_f64();
            (cubic.max(reno) as u64).min(BUFFER_MAX)
        });
        self.bytes = (self.bytes + bytes).min(ceiling).max(self.bytes);
    }

    /// So many bytes had to queue.
    pub fn close(&mut self, bytes: u64) {
        self.bytes = self.bytes.saturating_sub(bytes / 4).max(MIN);
    }

    /// Losses within one round trip count as one.
    pub fn lose(&mut self, now: Instant, round_trip: Duration) {
        if self.loss.is_none_or(|(lost_at, _)| now - lost_at > round_trip) {
            self.loss = Some((now, self.bytes as u32));
            self.bytes = ((self.bytes as f64 * BETA) as u64).max(MIN);
        }
    }
}

/// The kernel's buffer for what has arrived. It grows to four times what the process reads in a round trip.
pub(super) struct ReceiveWindow {
    pub arrived: u64,
    pub read: u64,
    buffer: u64,
    /// When the process's pace was last measured, and how much it had read then.
    measured: (Instant, u64),
    told: Acknowledgement,
}

/// Two places in the stream that flows the other way.
#[derive(Clone, Copy)]
pub(super) struct Acknowledgement {
    pub arrived: u64,
    /// How far the sender may go.
    pub limit: u64,
}

impl Acknowledgement {
    pub const FIRST: Self = Self { arrived: 0, limit: BUFFER_MIN };
}

impl ReceiveWindow {
    pub fn new() -> Self {
        Self { arrived: 0, read: 0, buffer: BUFFER_MIN, measured: Default::default(), told: Acknowledgement::FIRST }
    }

    pub fn arrive(&mut self, bytes: usize) -> Option<Acknowledgement> {
        self.arrived += bytes as u64;
        (self.arrived - self.told.arrived >= ACKNOWLEDGE_EVERY).then(|| self.tell())
    }

    pub fn read(&mut self, now: Instant, round_trip: Duration, bytes: usize) -> Option<Acknowledgement> {
        self.read += bytes as u64;
        let (elapsed, read) = (now - self.measured.0, self.read - self.measured.1);
        if elapsed >= round_trip {
            let pace = read as f64 * round_trip.div_duration_f64(elapsed);
            self.buffer = self.buffer.max((4.0 * pace) as u64).min(BUFFER_MAX);
            self.measured = (now, self.read);
        }
        (self.read + self.buffer - self.told.limit >= self.buffer / 4).then(|| self.tell())
    }

    fn tell(&mut self) -> Acknowledgement {
        self.told = Acknowledgement { arrived: self.arrived, limit: self.read + self.buffer };
        self.told
    }
}
