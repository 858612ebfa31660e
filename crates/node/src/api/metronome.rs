//! When followers look for more.
//!
//! Waking them for each admission would cost the relay's thread a system call, so they go by a timer. All use the same moments,
//! and so share one wake-up. Those are the turns of the runtime's timer wheel, since a sleep that spans one wakes the thread twice.

use std::time::Duration;
use tokio::time::{Instant, Sleep, sleep_until};

pub(super) const FOLLOW_INTERVAL: Duration = Duration::from_millis(64);
/// The runtime rounds a deadline up to its next millisecond.
const LEAD: Duration = Duration::from_micros(900);

pub(crate) struct Metronome(Instant);

impl Metronome {
    /// Call it just after the runtime has been built.
    pub fn start() -> Self {
        Self(Instant::now() - LEAD)
    }

    /// Ends at a moment of the followers', up to one of their intervals early.
    pub(super) fn sleep_about(&self, time: Duration) -> Sleep {
        sleep_until(self.next_after(Instant::now() + time - FOLLOW_INTERVAL))
    }

    pub(super) fn next_after(&self, now: Instant) -> Instant {
        now + FOLLOW_INTERVAL - Duration::from_nanos(((now - self.0).as_nanos() % FOLLOW_INTERVAL.as_nanos()) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    /// It fails if the runtime's wheel changes. A thread that was held up just then cannot know when that began.
    #[test]
    fn a_follower_wakes_its_thread_once_for_each_look() {
        let wakes = Arc::new(AtomicUsize::new(0));
        let (runtime, metronome) = loop {
            let (began, wakes, mut builder) =
                (Instant::now(), wakes.clone(), tokio::runtime::Builder::new_current_thread());
            let runtime =
                builder.enable_all().on_thread_unpark(move || _ = wakes.fetch_add(1, Relaxed)).build().unwrap();
            let metronome = Metronome::start();
            if began.elapsed() < LEAD {
                break (runtime, metronome);
            }
        };
        for _ in 0..10 {
            runtime.block_on(async { tokio::time::sleep_until(metronome.next_after(Instant::now())).await });
        }
        assert!(wakes.load(Relaxed) <= 10, "{wakes:?}");
    }
}
