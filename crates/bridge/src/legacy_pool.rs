//! When to give up a link to the legacy node, so as to fetch again what damage may have taken from the Tidewire node.
//!
//! Each link begins at the start of the legacy pool. So one that is given up before the end may keep a backlog from ever
//! crossing, and the legacy protocol marks no end. There are only signs: nothing old comes any more, or something new does.
//! Both can deceive, so each time that the bridge starts over, it gives the next link twice as long.

use std::time::Duration;
use tokio::time::Instant;

use crate::Payment;
use crate::envelope::STEP_MS;

const PATIENCE_MIN: Duration = Duration::from_secs(5);
/// A line that stalls for longer is as good as cut.
const SILENCE_MAX: Duration = Duration::from_secs(60);

/// How long a link is kept at least, whatever the signs say.
#[derive(Clone, Copy)]
pub struct Patience(Duration);

impl Default for Patience {
    fn default() -> Self {
        Self(PATIENCE_MIN)
    }
}

/// How far the legacy node seems to be with what it held when it was dialled.
pub struct LegacyPool {
    patience: Duration,
    /// By the Tidewire node's clock.
    dialled_ms: u64,
    dialled_at: Instant,
    heard_old_at: Instant,
    is_silent: bool,
    has_sent_new: bool,
}

impl LegacyPool {
    pub fn new(now: Instant, now_ms: u64, Patience(patience): Patience) -> Self {
        Self { patience, dialled_ms: now_ms, dialled_at: now, heard_old_at: now, is_silent: false, has_sent_new: false }
    }

    /// Notes what has come since the last round. A payment that is dated far ahead may have come at any time.
    pub fn note<'a>(&mut self, now: Instant, payments: impl Iterator<Item = &'a Payment>) {
        let latest_ms = self.dialled_ms + (now - self.dialled_at).as_millis() as u64 + STEP_MS;
        for payment in payments {
            if (self.dialled_ms..=latest_ms).contains(&payment.time_ms()) {
                self.has_sent_new = true;
            } else {
                self.heard_old_at = now;
            }
        }
        self.is_silent = now - self.heard_old_at > self.patience.min(SILENCE_MAX);
    }

    /// If the link may be given up, the patience for the next.
    ///
    /// `is_held_up` is whether the Tidewire node puts payments off, as it does with children of what it has lost.
    pub fn give_up(&self, now: Instant, is_held_up: bool, ttl_ms: u64) -> Option<Patience> {
        // What has been lost has to cross again while it is recent, which is for half the `ttl`.
        let (age, patience_max) = (now - self.dialled_at, Duration::from_millis(ttl_ms / 4).max(PATIENCE_MIN));
        let may_go = self.is_silent || (self.has_sent_new || is_held_up) && age >= self.patience;
        let enough = if self.is_silent { SILENCE_MAX.min(patience_max) } else { patience_max };
        let is_rare = age > 2 * patience_max;
        may_go.then(|| if is_rare { Patience::default() } else { Patience(enough.min(2 * self.patience)) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TTL_MS: u64 = 7_200_000;
    const START_MS: u64 = 10_000_000;

    /// What a second of a link brings.
    #[derive(Clone, Copy)]
    enum Second {
        Old,
        New,
        Nothing,
        OldAndBusy,
    }
    use Second::*;

    /// How many seconds each link lasts, if the node finds damage all the time.
    fn links(second: impl Fn(u64) -> Second) -> impl Iterator<Item = u64> {
        let (start, mut patience) = (Instant::now(), Patience::default());
        std::iter::from_fn(move || {
            let mut pool = LegacyPool::new(start, START_MS, patience);
            (1..TTL_MS / 1000).find(|&age| {
                let (now, what) = (start + Duration::from_secs(age), second(age));
                let time_ms = if matches!(what, New) { START_MS + 1000 * age } else { START_MS - 60_000 };
                let payment = (!matches!(what, Nothing)).then(|| Payment::new(time_ms, &[], &[]).unwrap());
                pool.note(now, payment.iter());
                pool.give_up(now, matches!(what, OldAndBusy), TTL_MS).inspect(|next| patience = *next).is_some()
            })
        })
    }

    /// The backlog takes ten minutes, and the links that fall short of it must not take much longer in all.
    fn assert_backlog_crosses(second: impl Fn(u64) -> Second) {
        let ages: Vec<_> = links(|age| if age > 600 { New } else { second(age) }).take(10).collect();
        let wasted: u64 = ages.iter().take_while(|&&age| age <= 600).sum();
        assert!(ages.iter().any(|&age| age > 600) && wasted < 1200, "the backlog is not waited for: {ages:?}");
    }

    /// Even a first link is kept if an old payment follows these at once.
    fn assert_first_link_is_kept(after_s: u64, stamps_ms: &[u64]) {
        let (start, payment) = (Instant::now(), |&time_ms: &u64| Payment::new(time_ms, &[], &[]).unwrap());
        let (mut pool, now) =
            (LegacyPool::new(start, START_MS, Patience::default()), start + Duration::from_secs(after_s));
        pool.note(now, stamps_ms.iter().map(payment).collect::<Vec<_>>().iter());
        pool.note(now, [payment(&(START_MS - 60_000))].iter());
        assert!(pool.give_up(now, false, TTL_MS).is_none(), "the rest of the backlog is not waited for");
    }

    #[test]
    fn a_stall_does_not_pass_for_the_end_of_the_legacy_pool() {
        assert_first_link_is_kept(6, &[]);
        assert_backlog_crosses(|age| if age % 100 > 50 { Nothing } else { Old });
    }

    #[test]
    fn nor_does_a_payment_that_was_dated_ahead_to_the_time_of_the_link() {
        assert_first_link_is_kept(0, &[START_MS]);
        assert_backlog_crosses(|age| if age % 3 == 1 { New } else { Old });
    }

    #[test]
    fn nor_does_a_node_that_is_busy() {
        assert_backlog_crosses(|age| if age % 3 == 1 { OldAndBusy } else { Old });
    }

    #[test]
    #[should_panic(expected = "the backlog is not waited for")]
    fn nor_should_a_stall_of_over_a_minute() {
        assert_backlog_crosses(|age| if age % 100 > 30 { Nothing } else { Old });
    }

    #[test]
    #[should_panic(expected = "the backlog is not waited for")]
    fn nor_should_a_backlog_be_cut_short_that_takes_over_a_quarter_of_the_ttl() {
        let ages: Vec<_> = links(|age| if age % 3 == 1 { OldAndBusy } else { Old }).take(20).collect();
        assert!(ages.iter().any(|&age| age > TTL_MS / 3000), "the backlog is not waited for: {ages:?}");
    }

    #[test]
    fn once_the_pool_has_been_read_what_is_lost_is_fetched_again_within_a_minute() {
        for after in [New, Nothing] {
            let ages: Vec<_> = links(|age| if age <= 2 { Old } else { after }).take(20).collect();
            assert!(ages.len() == 20 && ages[0] < 10 && ages.iter().all(|&age| age < 65), "{ages:?}");
        }
    }

    #[test]
    fn and_in_a_quarter_of_the_ttl_though_old_stamps_keep_coming() {
        let ages: Vec<_> = links(|age| if age % 2 == 0 { Old } else { New }).take(20).collect();
        assert_eq!((ages[0], ages[19]), (5, TTL_MS / 4000));
    }
}
