//! What the kernel says of one connection. Only Linux is asked.

use std::time::Duration;
use tokio::net::TcpStream;

/// What fits in Linux's default send buffer of 4 MiB, with some to spare. Once that is full, a third must drain first.
pub(super) const BUFFERED_MAX: usize = 3 << 20;
/// Delayed acknowledgements lengthen the usual round trip by up to so much.
const ACK_DELAY: Duration = Duration::from_millis(20);

/// Sizes are in bytes.
#[derive(Debug, Clone, Copy)]
pub(super) struct Gauge {
    /// What it sends in a round trip at most.
    pub window: usize,
    pub in_flight: usize,
    pub unsent: usize,
    pub round_trip: Duration,
    /// Congestion control has left slow start, and allows less than the receiver does.
    pub is_held_back: bool,
    pub has_retransmitted: bool,
    /// Packets wait somewhere on the path, so the line itself is full.
    pub is_queueing: bool,
}

impl Gauge {
    /// A connection of which nothing is known takes all that its socket does.
    pub const UNKNOWN: Self = Self {
        window: BUFFERED_MAX,
        in_flight: 0,
        unsent: 0,
        round_trip: Duration::from_secs(1),
        is_held_back: false,
        has_retransmitted: false,
        is_queueing: false,
    };

    /// How much more would leave within this time.
    pub fn room(&self, wait: Duration) -> usize {
        let at_once = if self.unsent == 0 { self.window.saturating_sub(self.in_flight) } else { 0 };
        let meanwhile = (self.window as f64 * wait.div_duration_f64(self.round_trip)) as usize;
        (at_once + meanwhile).saturating_sub(self.queued())
    }

    /// When the last of so much more would leave.
    pub fn time_to_send(&self, size: usize) -> Duration {
        self.round_trip.mul_f64((self.queued() + size) as f64 / self.window.max(1) as f64)
    }

    /// What has to go first. With more in flight than its buffer should hold, that includes the excess.
    fn queued(&self) -> usize {
        self.unsent + self.in_flight.saturating_sub(BUFFERED_MAX)
    }

    #[cfg(not(target_os = "linux"))]
    pub fn of(_: &TcpStream) -> Self {
        Self::UNKNOWN
    }

    #[cfg(target_os = "linux")]
    pub fn of(stream: &TcpStream) -> Self {
        let Some(info) = crate::socket::tcp_info(stream) else { return Self::UNKNOWN };
        let [round_trip, least] = [info.tcpi_rtt, info.tcpi_min_rtt].map(|it| Duration::from_micros(it.max(1).into()));
        let bytes = |segments: u32| segments as usize * info.tcpi_snd_mss as usize;
        let (congestion_window, receive_window) = (bytes(info.tcpi_snd_cwnd), info.tcpi_snd_wnd as usize);
        let paced = (info.tcpi_pacing_rate as f64 * round_trip.as_secs_f64()) as usize;
        Self {
            window: congestion_window.min(receive_window).min(paced).min(BUFFERED_MAX),
            in_flight: bytes((info.tcpi_unacked + info.tcpi_retrans).saturating_sub(info.tcpi_sacked + info.tcpi_lost)),
            unsent: info.tcpi_notsent_bytes as usize,
            round_trip,
            is_held_back: info.tcpi_snd_cwnd >= info.tcpi_snd_ssthresh && congestion_window < receive_window,
            has_retransmitted: info.tcpi_total_retrans > info.tcpi_dsack_dups,
            is_queueing: round_trip > least + least / 8 + ACK_DELAY,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Otherwise the cold one is given a second of its own work, and the receiver holds all the others back for as long.
    #[test]
    fn a_warm_connection_with_a_full_buffer_has_room_sooner_than_a_cold_one() {
        let path = Gauge { round_trip: Duration::from_millis(250), ..Gauge::UNKNOWN };
        let warm = Gauge { in_flight: BUFFERED_MAX + 100_000, ..path };
        let cold = Gauge { window: 60_000, in_flight: 60_000, ..path };
        let rooms = [warm, cold].map(|it| it.room(Duration::from_millis(25)) / 10_000);
        assert_eq!((warm.room(Duration::ZERO), rooms), (0, [21, 0]));
        assert!(warm.time_to_send(64_000) < cold.time_to_send(64_000) / 10);
    }
}
