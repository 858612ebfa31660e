//! Whether a rate is still rising, as BBR's startup asks it.

use std::time::Duration;

use crate::Instant;

/// A rise by less than this factor is noise.
const RISE: f64 = 1.2;
/// The time in which a peak is forgotten by a factor of e. It is longer than the gaps between bursts on any path.
const MEMORY: Duration = Duration::from_secs(4);

#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Growth {
    peak: f64,
    noted_at: Instant,
    /// The least that the peak has been since it last rose.
    base: f64,
    rose_at: Instant,
}

impl Growth {
    pub fn note(&mut self, now: Instant, rate: f64) {
        let elapsed = now - std::mem::replace(&mut self.noted_at, now);
        let faded = self.peak * (-elapsed.div_duration_f64(MEMORY)).exp();
        self.peak = faded.max(rate);
        if self.peak > RISE * self.base {
            (self.base, self.rose_at) = (self.peak, now);
        }
        self.base = self.base.min(self.peak);
    }

    pub fn has_risen_within(&self, now: Instant, time: Duration) -> bool {
        now - self.rose_at < time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bursts_of_one_size_are_no_rise() {
        let (mut growth, at) = (Growth::default(), |step| Instant::from_start(Duration::from_millis(100) * step));
        (0..100).for_each(|step| growth.note(at(step), if step % 5 == 0 { 1000.0 } else { 100.0 }));
        assert!(!growth.has_risen_within(at(100), Duration::from_secs(9)));
        growth.note(at(100), 1300.0);
        assert!(growth.has_risen_within(at(101), Duration::from_secs(1)));
    }
}
