//! How long transactions take to reach this node, though some of their stamps are wrong.
//!
//! A delay in the flood holds up all that it carries at that moment, while a wrong clock misdates only its own client's. So
//! what the flood brings is judged by its company: one that is far older than the median of its window counts at that median.
//! What the repair brings may really be that late, and counts by its stamp. What clients submit here counts as 0.

use std::time::{Duration, Instant};
use tidewire_protocol::Way;

use crate::ages::{Ages, BOUNDS_MS};

/// Long enough that one client's batch is seldom the majority.
const WINDOW: Duration = Duration::from_secs(2);
/// The flood's own tail is taken to end within so many medians, and the time to ask another announcer.
const MEDIANS_MAX: u64 = 4;
const RETRY_MS: u64 = 1000;

#[derive(Default)]
pub(crate) struct Deliveries {
    /// It only grows, as a metric must.
    pub settled: Ages,
    /// How many of those were counted at the median.
    pub misdated: u64,
    /// What the flood has brought in the open window, by bucket: how many, and the sum of their ages.
    window: [(u64, u64); BOUNDS_MS.len() + 1],
    opened_at: Option<Instant>,
}

impl Deliveries {
    pub fn observe(&mut self, way: Way, age_ms: u64) {
        match way {
            Way::Submitted | Way::Imported => self.settled.add(0, 1, 0),
            Way::Repaired => self.settled.add(Ages::bucket_of(age_ms), 1, age_ms),
            Way::Flooded => {
                let (count, sum_ms) = &mut self.window[Ages::bucket_of(age_ms)];
                (*count, *sum_ms) = (*count + 1, sum_ms.wrapping_add(age_ms));
            }
        }
    }

    pub fn tick(&mut self, now: Instant) {
        if now - *self.opened_at.get_or_insert(now) >= WINDOW {
            let (settled, misdated) = self.so_far();
            *self = Self { settled, misdated, opened_at: Some(now), ..Self::default() };
        }
    }

    /// The histogram and the count of the misdated, as they would be if the window closed now.
    pub fn so_far(&self) -> (Ages, u64) {
        let (mut ages, mut misdated, mut counted) = (self.settled, self.misdated, 0);
        let total: u64 = self.window.iter().map(|(count, _)| count).sum();
        let median = self.window.iter().position(|(count, _)| {
            counted += count;
            counted > 0 && 2 * counted >= total
        });
        let Some(median) = median else { return (ages, misdated) };
        let mean_ms = |bucket: usize| self.window[bucket].1 / self.window[bucket].0.max(1);
        for (bucket, &(count, sum_ms)) in self.window.iter().enumerate() {
            if mean_ms(bucket) > MEDIANS_MAX * mean_ms(median) + RETRY_MS {
                ages.add(median, count, count * mean_ms(median));
                misdated += count;
            } else {
                ages.add(bucket, count, sum_ms);
            }
        }
        (ages, misdated)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of one window count as over a second late.
    fn late(arrivals: &[(Way, u64, usize)]) -> u64 {
        let (mut deliveries, now) = (Deliveries::default(), Instant::now());
        arrivals.iter().for_each(|&(way, age_ms, count)| (0..count).for_each(|_| deliveries.observe(way, age_ms)));
        [now, now + WINDOW].into_iter().for_each(|at| deliveries.tick(at));
        assert_eq!(deliveries.settled.counts.iter().sum::<u64>(), arrivals.iter().map(|it| it.2 as u64).sum::<u64>());
        deliveries.settled.older_than(1000)
    }

    #[test]
    fn a_slow_clock_is_no_delay_but_a_slow_flood_and_a_repair_are() {
        assert_eq!(late(&[(Way::Flooded, 150, 51), (Way::Flooded, 60_000, 49), (Way::Submitted, 60_000, 500)]), 0);
        assert_eq!(late(&[(Way::Flooded, 150, 98), (Way::Flooded, 1400, 2)]), 2);
        assert_eq!(late(&[(Way::Flooded, 150, 98), (Way::Repaired, 60_000, 2)]), 2);
        assert_eq!(late(&[(Way::Flooded, 0, 49), (Way::Flooded, 12_000, 41), (Way::Flooded, 40_000, 10)]), 51);
    }
}
