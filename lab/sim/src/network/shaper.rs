//! A cap on bandwidth in one direction, shared fairly among links.
//!
//! This is self-clocked fair queueing. Each packet is stamped with the bytes that its link will have had once it is
//! through, a link that was idle being counted level with the busy ones, and the lowest stamp goes next.

use std::time::Duration;
use tidewire_protocol::Instant;

use crate::agenda::Agenda;

pub(super) struct Shaper<T> {
    pub bytes_per_second: f64,
    queue: Agenda<Turn, (usize, T)>,
    /// The stamp of the last packet to start.
    turn: Turn,
    passing: Option<T>,
    /// When that is through. Finer than an `Instant`, since a small packet takes less than a microsecond.
    free_at: Duration,
}

/// The stamp of a link's last packet.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Turn(u64);

impl<T> Shaper<T> {
    pub fn new(bytes_per_second: f64) -> Self {
        Self { bytes_per_second, queue: Agenda::new(), turn: Turn(0), passing: None, free_at: Duration::ZERO }
    }

    pub fn push(&mut self, now: Instant, link: &mut Turn, size: usize, packet: T) {
        *link = Turn(link.0.max(self.turn.0) + size as u64);
        self.queue.add(*link, (size, packet));
        if self.passing.is_none() {
            self.free_at = self.free_at.max(now.since_start());
            self.start_next();
        }
    }

    /// When the next packet is through.
    pub fn deadline(&self) -> Option<Instant> {
        self.passing.as_ref().map(|_| Instant::from_start(self.free_at))
    }

    /// The next packet, if it is through by now.
    pub fn pop(&mut self, now: Instant) -> Option<T> {
        self.deadline().filter(|&deadline| deadline <= now)?;
        let packet = self.passing.take();
        self.start_next();
        packet
    }

    fn start_next(&mut self) {
        if let Some((turn, (size, packet))) = self.queue.pop() {
            self.free_at += Duration::from_secs_f64(size as f64 / self.bytes_per_second);
            (self.turn, self.passing) = (turn, Some(packet));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_light_link_does_not_wait_for_a_heavy_one_and_the_cap_holds() {
        let (mut shaper, mut heavy, mut light) = (Shaper::new(1000.0), Turn::default(), Turn::default());
        (0..5).for_each(|_| shaper.push(Instant::default(), &mut heavy, 1000, "heavy"));
        shaper.push(Instant::default(), &mut light, 500, "light");
        let through = std::iter::from_fn(|| {
            let at = shaper.deadline()?;
            Some((at.since_start().as_millis(), shaper.pop(at)?))
        });
        let through: Vec<_> = through.collect();
        assert_eq!(through[..3], [(1000, "heavy"), (1500, "light"), (2500, "heavy")]);
        assert_eq!(through.last(), Some(&(5500, "heavy")));
    }
}
