//! What passes between the [replay](crate::replay) and the pulls.

use std::time::Duration;

use super::{Parties, Repair};
use crate::links::Links;
use crate::replay::Surroundings;
use crate::types::range::FLOOD_TIME;
use crate::{Instant, Pool};

/// A node that puts its backlog first may have a processor for 3 ms in 100, and a tick can take two of those.
const TICK_INTERVAL_BESIDE_BACKLOG: Duration = Duration::from_millis(350);
/// The same for one that is behind, and whose replay is starved, or that is late and has yet to open all its slots.
const TICK_INTERVAL_BESIDE_REPLAY: Duration = Duration::from_millis(250);
/// Ticks get one part in so many of a starved thread, unless they would then be further apart than this. Otherwise one that takes
/// longer than their interval would go ahead of every single message.
const TICK_SHARE: (u32, Duration) = (5, Duration::from_millis(500));
/// Beside a congested replay the flood's batches gather for so much longer. A message costs as much as dozens of transactions.
const BATCH_DELAY: Duration = Duration::from_millis(100);

impl Repair {
    /// Ticks that are due sooner are left out, to leave time for payments. One usually takes the `tick_time`.
    pub fn tick_interval_min(&self, now: Instant, links: &Links, tick_time: Duration) -> Duration {
        let is_opening = self.mark.seems_late() && links.held_back_at().is_some_and(|at| now - at < FLOOD_TIME);
        let least = match is_opening || self.replay.pressure.is_starved(now) && self.readiness.is_behind() {
            _ if self.puts_backlog_first() => TICK_INTERVAL_BESIDE_BACKLOG,
            true => TICK_INTERVAL_BESIDE_REPLAY,
            false => Duration::ZERO,
        };
        if self.mark.is_starved() { (tick_time * TICK_SHARE.0).min(TICK_SHARE.1).max(least) } else { least }
    }

    /// Lets the replay end and begin lanes, and tells the pulls what it stands in for.
    pub fn review_replay(&mut self, parties: &mut Parties<impl Pool>, around: &Surroundings) {
        let (now, replay) = (parties.context.now, &mut self.replay);
        replay.review(parties, around);
        self.readiness.tracker.following(replay.cursors());
        let pressure = &replay.pressure;
        if pressure.is_congested(now) {
            parties.holdings.orphans.catch_up.has_been_congested = true;
        }
        let is_crowded = pressure.is_congested(now) || pressure.is_in_aftermath(now);
        self.pulls.is_crowded = is_crowded && pressure.is_flowing(now);
        parties.context.batch_delay = if is_crowded { BATCH_DELAY } else { Duration::ZERO };
        self.pulls.replayed = replay.parts(now).take_while(|_| replay.is_on()).collect();
    }

    /// Fills its windows.
    pub fn advance_replay(&mut self, parties: &mut Parties<impl Pool>, around: &Surroundings) {
        self.replay.advance(parties, &mut self.budgets.pulling, around, &self.pulls);
        for (link, expected) in self.replay.expected() {
            self.pulls.replayed.entry(link).and_modify(|it| it.expected = expected);
        }
    }
}
