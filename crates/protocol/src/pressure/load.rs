//! How much a node is taking in, by which way, and whether that is unusual.

use std::time::Duration;

/// A surge is this many times the usual load, and this many transactions a second beside, which chance can bring.
const SURGE_FACTOR: f64 = 1.5;
const SURGE_MIN: f64 = 20.0;
/// Whatever a node meets in its first seconds of traffic is usual, since it knows no better.
const FIRST_SECONDS: f64 = 3.0;
/// How long a higher load takes to become usual, and a lower one. A partition must not make the peak look like a surge.
const RISE_SECONDS: f64 = 10.0;
const FALL_SECONDS: f64 = 600.0;
/// A node is catching up while that brings at least this much for each transaction that the flood does.
const BACKLOG_SHARE: f64 = 0.25;
/// If others had any transactions, the repair would have found them by then, even with one honest link.
const ALONE_SECONDS: f64 = 8.0;

/// In transactions a second, over about the last second. Add to the fields as they come.
#[derive(Default)]
pub(super) struct Load {
    /// By this node's clients, and the part of that which it let in.
    pub offered: f64,
    pub taken: f64,
    pub flooded: f64,
    pub backlog: f64,
    usually_offered: f64,
    usually_flooded: f64,
    seconds_of_traffic: f64,
    /// For which only its own clients have brought anything.
    seconds_alone: f64,
}

impl Load {
    /// A load becomes usual only while it `is_carried`.
    pub fn tick(&mut self, elapsed: Duration, is_carried: bool) {
        let seconds = elapsed.as_secs_f64();
        let kept = |memory: f64| (-seconds / memory).exp();
        for rate in [&mut self.offered, &mut self.taken, &mut self.flooded, &mut self.backlog] {
            *rate *= kept(1.0);
        }
        self.seconds_of_traffic += if self.offered + self.flooded >= 1.0 { seconds } else { 0.0 };
        let is_alone = self.offered >= 1.0 && self.flooded + self.backlog < 1.0;
        self.seconds_alone = if is_alone { self.seconds_alone + seconds } else { 0.0 };
        for (usual, rate) in [(&mut self.usually_offered, self.offered), (&mut self.usually_flooded, self.flooded)] {
            if self.seconds_of_traffic < FIRST_SECONDS {
                *usual = rate;
            } else if is_carried {
                *usual = rate + (*usual - rate) * kept(if rate > *usual { RISE_SECONDS } else { FALL_SECONDS });
            }
        }
    }

    /// Whether this node's clients, or those of the whole network, bring much more than they used to.
    pub fn is_surging(&self) -> bool {
        let exceeds = |rate: f64, usual: f64| rate > SURGE_FACTOR * usual + SURGE_MIN;
        self.seconds_of_traffic >= FIRST_SECONDS
            && (exceeds(self.offered, self.usually_offered) || exceeds(self.flooded, self.usually_flooded))
    }

    /// Whether all of the network's load seems to enter here.
    pub fn is_alone(&self) -> bool {
        self.seconds_alone >= ALONE_SECONDS
    }

    pub fn is_catching_up(&self) -> bool {
        self.backlog > BACKLOG_SHARE * self.flooded + 1.0
    }

    pub fn total(&self) -> f64 {
        self.taken + self.flooded + self.backlog
    }
}
