//! What the node admits: just now, and usually. All rates are in bytes a second.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Instant;
use crate::measure::Rate;

const FLOOD_MEMORY: Duration = Duration::from_millis(500);
const MEAN_MEMORY: Duration = Duration::from_secs(2);
/// The flood is rising while it is so many times its mean.
const RISING_FROM: f64 = 1.3;
/// A rise beyond that is expected to go on, to this power.
const RISE_EXPONENT: f64 = 1.5;
/// Clients have surged if they submit so many times their usual rate, and so much more.
const SURGE_FROM: (f64, f64) = (1.5, 8000.0);
/// Fewer first hops than this say little of the network.
const FIRST_HOPS_MIN: f64 = 2000.0;
/// What is usual goes by so many seconds without a limit. The newest are left out, since a surge may have begun in them.
const USUAL_SECONDS: usize = 15;
const SUSPECT_SECONDS: usize = 5;
const NEW_SECONDS: usize = SUSPECT_SECONDS + 3;

pub(super) struct Traffic {
    flood: Rate,
    mean: Rate,
    first_hops: Rate,
    /// The bytes since the last tick.
    fresh: usize,
    /// The bytes since this time, and the rates of the seconds before it, the newest first.
    counted: (Instant, Shares),
    seconds: VecDeque<Shares>,
    pub usual: Shares,
}

/// Of all that is admitted, of what the node's own clients submit, and of what other nodes' do that comes here first.
#[derive(Clone, Copy, Default)]
pub(super) struct Shares {
    pub all: f64,
    pub own: f64,
    pub first_hops: f64,
    /// That of the flood's arrivals, in seconds.
    pub age: f64,
}

impl Default for Traffic {
    fn default() -> Self {
        let (fresh, counted, seconds, usual) = Default::default();
        let [flood, first_hops, mean] = [FLOOD_MEMORY, FLOOD_MEMORY, MEAN_MEMORY].map(Rate::new);
        Self { flood, mean, first_hops, fresh, counted, seconds, usual }
    }
}

impl Traffic {
    pub fn admitted(&mut self, size: u32, is_own: bool) {
        self.fresh += size as usize;
        self.counted.1.all += f64::from(size);
        self.counted.1.own += if is_own { f64::from(size) } else { 0.0 };
    }

    pub fn note_first_hop(&mut self, now: Instant, size: usize) {
        self.first_hops.add(now, size);
        self.counted.1.first_hops += size as f64;
    }

    /// What enters the whole network, if the node has its usual share of that, and at least that of one among so many.
    pub fn offered(&self, now: Instant, listeners: f64) -> f64 {
        let usual = self.usual.first_hops.max(self.usual.all / listeners) + FIRST_HOPS_MIN;
        self.usual.all * self.first_hops.per_second(now) / usual
    }

    pub fn tick(&mut self, now: Instant, is_limited: bool, age: Duration) {
        self.flood.add(now, self.fresh);
        self.mean.add(now, std::mem::take(&mut self.fresh));
        let length = (now - self.counted.0).as_secs_f64();
        if length >= 1.0 {
            let (_, Shares { all, own, first_hops, .. }) =
                std::mem::replace(&mut self.counted, (now, Shares::default()));
            if !is_limited {
                let [all, own, first_hops] = [all, own, first_hops].map(|it| it / length);
                self.seconds.push_front(Shares { all, own, first_hops, age: age.as_secs_f64() });
                self.seconds.truncate(USUAL_SECONDS);
                while self.seconds.pop_back_if(|oldest| oldest.all == 0.0).is_some() {}
                self.usual = self.estimate_usual();
            }
        }
    }

    /// The last seconds have turned out to be an overload, so they must never become usual.
    pub fn forget_surge(&mut self) {
        self.seconds.iter_mut().take(SUSPECT_SECONDS).for_each(|second| *second = self.usual);
    }

    /// Whether the node's own clients have just submitted far more than usual.
    pub fn has_surged(&self) -> bool {
        let lately = self.counted.1.own.max(self.seconds.front().map_or(0.0, |it| it.own));
        lately > SURGE_FROM.0 * self.usual.own + SURGE_FROM.1
    }

    /// Whether there was none at all until a few seconds ago.
    pub fn is_new(&self) -> bool {
        self.seconds.len() < NEW_SECONDS
    }

    pub fn flood(&self, now: Instant) -> f64 {
        self.flood.per_second(now)
    }

    /// What it has been for some seconds at least.
    pub fn sustained(&self, now: Instant) -> f64 {
        self.flood(now).min(self.mean.per_second(now))
    }

    pub fn is_rising(&self, now: Instant) -> bool {
        self.rise(now) > 1.0
    }

    /// What it is about to be. While windows open, the present rate says little of how soon a backlog will be gone.
    pub fn expected(&self, now: Instant) -> f64 {
        self.flood(now) * self.rise(now).max(1.0).powf(RISE_EXPONENT)
    }

    /// The mean allows for bursts, and the median for a load that has only lately begun.
    fn estimate_usual(&self) -> Shares {
        let of = |share: fn(&Shares) -> f64| {
            let mut rates = Vec::from_iter(self.seconds.iter().skip(SUSPECT_SECONDS).map(share));
            rates.sort_unstable_by(f64::total_cmp);
            rates.get(rates.len() / 2).map_or(0.0, |median| median.max(rates.iter().sum::<f64>() / rates.len() as f64))
        };
        Shares { all: of(|it| it.all), own: of(|it| it.own), first_hops: of(|it| it.first_hops), age: of(|it| it.age) }
    }

    fn rise(&self, now: Instant) -> f64 {
        self.flood(now) / (1.0 + RISING_FROM * self.mean.per_second(now))
    }
}
