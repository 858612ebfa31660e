//! How long the flood takes to finish with a slice, and how busy the network is, as seen from this node.
//!
//! Reconciling a slice too early pays for differences that were about to vanish, and reconciling it late delays what
//! the flood missed. So the delay follows the age at which transactions arrive. Clients choose their stamps and could
//! stretch it, which is why it has a ceiling.

use std::time::Duration;

use crate::Instant;

const DELAY_MIN: Duration = Duration::from_millis(1000);
const DELAY_AT_FIRST: Duration = Duration::from_millis(2000);
const DELAY_MAX: Duration = Duration::from_millis(5000);
/// Added to the age by which transactions have come, since peers may be further from their source.
const MARGIN: Duration = Duration::from_millis(700);
/// The last few, mostly children that waited for a parent, are waited for up to this age. In a small network that is all
/// of them, and its probes agree. In a large one they are stragglers, and waiting would not help.
const TAIL_AGE_MAX: Duration = Duration::from_millis(2000);
const BUCKET: Duration = Duration::from_millis(100);
const BUCKETS: usize = (DELAY_MAX.as_millis() / BUCKET.as_millis()) as usize;
const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// The weight that the past keeps at each update.
const MEMORY: f32 = 0.8;
/// With less weight than this in the histogram, the delay stays as it is.
const EVIDENCE_MIN: f32 = 50.0;

pub(crate) struct Settling {
    ages: [f32; BUCKETS],
    delay: Duration,
    admitted: u32,
    rate: f32,
    updated_at: Instant,
}

impl Settling {
    pub fn new(now: Instant, has_feeds: bool) -> Self {
        let delay = if has_feeds { DELAY_AT_FIRST } else { DELAY_MIN };
        Self { ages: [0.0; BUCKETS], delay, admitted: 0, rate: 0.0, updated_at: now }
    }

    /// The age at which a slice counts as settled.
    pub fn delay(&self) -> Duration {
        self.delay
    }

    /// Transactions admitted in a second. It rises at once and falls slowly.
    pub fn rate(&self) -> f32 {
        self.rate
    }

    pub fn admitted(&mut self) {
        self.admitted += 1;
    }

    /// A feed brought a transaction of this age.
    pub fn fed(&mut self, age_ms: u64) {
        let bucket = usize::try_from(age_ms / BUCKET.as_millis() as u64).ok();
        if let Some(weight) = bucket.and_then(|bucket| self.ages.get_mut(bucket)) {
            *weight += 1.0;
        }
    }

    pub fn tick(&mut self, now: Instant) {
        let elapsed = now - self.updated_at;
        if elapsed < UPDATE_INTERVAL {
            return;
        }
        self.updated_at = now;
        self.rate = (std::mem::take(&mut self.admitted) as f32 / elapsed.as_secs_f32()).max(self.rate * MEMORY);
        let total: f32 = self.ages.iter().sum();
        if total >= EVIDENCE_MIN {
            let (most, nearly_all) = (self.age_exceeded_by(total / 10.0), self.age_exceeded_by(total / 1000.0));
            self.delay = (most.max(nearly_all.min(TAIL_AGE_MAX)) + MARGIN).clamp(DELAY_MIN, DELAY_MAX);
            self.ages.iter_mut().for_each(|weight| *weight *= MEMORY);
        }
    }

    /// The age that no more than this weight of transactions exceeded.
    fn age_exceeded_by(&self, weight: f32) -> Duration {
        let mut older = 0.0;
        let bucket = self.ages.iter().rposition(|bucket| {
            older += bucket;
            older > weight
        });
        BUCKET * (bucket.unwrap_or(0) as u32 + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn delay_after(ages_ms: impl Iterator<Item = u64>) -> Duration {
        let mut settling = Settling::new(Instant::default(), true);
        ages_ms.for_each(|age_ms| settling.fed(age_ms));
        settling.tick(Instant::from_start(UPDATE_INTERVAL));
        settling.delay()
    }

    #[test]
    fn a_few_wrong_clocks_stretch_the_delay_a_little_and_many_only_to_its_ceiling() {
        let wrong = || (0..90_000).step_by(90);
        let punctual = || (0..20_000).map(|n| n % 1200);
        assert_eq!(delay_after(punctual()), Duration::from_millis(1900));
        assert_eq!(delay_after(punctual().chain(wrong())), TAIL_AGE_MAX + MARGIN);
        assert_eq!(delay_after(wrong()), DELAY_MAX);
    }
}
