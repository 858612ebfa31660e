//! The *mark*: how far behind the clock the flood has finished at this node.
//!
//! Stamps normally leave the flood after [`FLOOD_TIME`]. When processors are short it takes longer, and every two nodes differ by
//! what is still on its way. Comparing that costs several times what relaying it does, which makes the flood later still.
//!
//! 1. The mark lies at twice the age that seven in eight of the flood's arrivals stay under. A pause holds it where it was.
//! 2. Anyone can choose old stamps, and peers can deliver late. So the mark is *firm* only beside a cause that they cannot stage:
//!    the node misses its own deadlines, or its flood is heavy. A firm mark counts on every link, at both ends.
//! 3. A node whose answers merely queue tells its mark too. It is *borne out* once **every** outbound peer says that it is late.
//!    It then heeds both marks, on the links to peers that say so. One honest and prompt peer prevents that.
//! 4. A light flood is cheap to compare, so it is never late. Nor is one on few links, unless it is heavy or time is short.
//!    But a starved node that has yet to open its slots has no flood to go by, and says so at once.
//!
//! Whoever can make up a heavy flood, or starve the node, delays the repair of a miss by [`LAG_MAX`].

use std::time::Duration;
use tidewire_transaction::Slice;

use crate::Instant;
use crate::context::pace::Conditions;
use crate::links::Links;
use crate::types::range::{FLIGHT_TIME, FLOOD_TIME, SEEN_FOR};
use crate::wire::Mark;

/// With so few outbound links, comparing on all of them is cheap.
pub(crate) const FEW_OUTBOUND: usize = 16;
/// Peers have forgotten the short IDs of anything later.
const LAG_MAX: Duration = SEEN_FOR.saturating_sub(FLOOD_TIME);
/// In slices. Peers are told of no smaller change.
const LAG_STEP: u64 = 4;
/// Ages are counted in so many steps of this length. No flood explains a greater one.
const STEP: Duration = Duration::from_millis(128);
const STEPS: usize = 96;
/// The counts fall to 1/e in this time.
const MEMORY: Duration = Duration::from_millis(500);
/// The oldest one in so many, and at least so many, hold nothing up.
const STRAGGLERS: f32 = 8.0;
/// The flood is light once it has brought fewer a second for so long. Beyond a few links, it takes fewer in proportion.
const LIGHT_BELOW: f64 = 300.0;
const LIGHT_AFTER: Duration = Duration::from_secs(15);
const FEW_LINKS: usize = 8;
/// So many a second are too dear to make up.
const HEAVY_FROM: f32 = 8000.0;
/// A cause counts for so long after it was last seen.
const CAUSE_LIFE: Duration = Duration::from_secs(4);
/// A longer gap between two ticks is a pause.
const TICK_GAP_MAX: Duration = Duration::from_millis(500);

pub(crate) struct MarkMeter {
    /// How many of each age the flood has lately brought.
    ages: [f32; STEPS],
    ticked_at: Instant,
    /// How far the ages put the mark behind its usual place, whatever the cause.
    measured: Duration,
    busy_until: Instant,
    starved_until: Instant,
    /// What peers are told.
    mark: Mark,
    is_borne_out: bool,
    are_many_late: bool,
}

impl MarkMeter {
    pub fn new(now: Instant) -> Self {
        let (measured, mark, is_borne_out, are_many_late) = Default::default();
        let [ticked_at, busy_until, starved_until] = [now; 3];
        Self { ages: [0.0; STEPS], ticked_at, measured, busy_until, starved_until, mark, is_borne_out, are_many_late }
    }

    /// The flood has brought something so long after its stamp.
    pub fn arrived(&mut self, age: Duration) {
        let step = (age.as_millis() / STEP.as_millis()) as usize;
        self.ages[if step < STEPS { step } else { 0 }] += 1.0;
    }

    /// The rate in the `conditions` is that of the flood alone.
    pub fn tick(&mut self, now: Instant, links: &Links, conditions: Conditions) {
        let elapsed = now - std::mem::replace(&mut self.ticked_at, now);
        let is_heavy = self.measure(elapsed) > HEAVY_FROM;
        let weight = links.outbound_count().max(FEW_LINKS) as f64 / FEW_LINKS as f64;
        if conditions.rate * weight >= LIGHT_BELOW || conditions.is_flood_slow {
            self.busy_until = now + LIGHT_AFTER;
        }
        if conditions.is_short_of_time || elapsed > FLIGHT_TIME {
            self.starved_until = now + CAUSE_LIFE;
        }
        let (is_starved, is_late) = (self.is_starved(), !self.measured.is_zero());
        (self.mark, self.is_borne_out, self.are_many_late) = Default::default();
        let is_dear = is_heavy || links.outbound_count() > FEW_OUTBOUND;
        let is_opening = is_starved && links.held_back_at() == Some(now);
        if !self.is_busy() && !is_opening || !(is_starved || is_late && is_dear) {
            return;
        }
        let heard = || links.outbound().filter(|(_, it)| now - it.link.heard_at < CAUSE_LIFE).map(|(_, it)| it.mark);
        let late = heard().filter(|it| it.is_late()).count();
        self.are_many_late = 3 * late > heard().count();
        let has_cause = is_starved || is_heavy || conditions.is_flood_slow;
        // Behind a thin uplink all answers queue, and that says nothing of the network.
        let has_queues = links.are_queues_common() && !conditions.are_requests_delayed;
        if has_cause || has_queues || conditions.is_delay_reported || conditions.is_overloaded {
            let lag = (self.measured.as_millis() as u64).div_ceil(Slice::MS).next_multiple_of(LAG_STEP) as u8;
            self.mark = Mark { lag, is_firm: has_cause, is_terse: false };
            self.is_borne_out = late > 0 && late == heard().count();
        }
    }

    /// Moves the mark by the ages. Returns how many have arrived in a second.
    fn measure(&mut self, elapsed: Duration) -> f32 {
        let all = self.ages.iter().sum::<f32>();
        // The last of a slice take about twice as long as most do.
        let wanted = (2 * self.age_of_oldest(1.0 / STRAGGLERS)).saturating_sub(FLOOD_TIME);
        // It moves on at twice the clock's pace at most, so that a lull is not taken for the end.
        let held = (self.measured + elapsed.saturating_sub(TICK_GAP_MAX)).saturating_sub(elapsed.min(TICK_GAP_MAX));
        self.measured = held.max(wanted).min(LAG_MAX);
        let kept = MEMORY.div_duration_f32(MEMORY + elapsed);
        self.ages.iter_mut().for_each(|it| *it = if *it < f32::EPSILON { 0.0 } else { *it * kept });
        all / (MEMORY + elapsed).as_secs_f32()
    }

    /// The age that this share of the flood's last arrivals has reached.
    pub fn age_of_oldest(&self, share: f32) -> Duration {
        let (least, mut older) = (STRAGGLERS.max(share * self.ages.iter().sum::<f32>()), 0.0);
        STEP * self.ages.iter().rposition(|it| (older += it, older > least).1).unwrap_or(0) as u32
    }

    pub fn mark(&self) -> Mark {
        self.mark
    }

    /// The node's own mark and a peer's, each if it counts on their link: how much later than usual a slice is compared.
    pub fn lags(&self, theirs: Mark) -> [Option<Duration>; 2] {
        let are_both_late = self.is_borne_out && theirs.is_late();
        let lag = |it: Mark| Duration::from_millis(u64::from(it.lag) * Slice::MS).min(LAG_MAX);
        [self.mark, theirs].map(|it| (it.is_firm || are_both_late).then(|| lag(it)))
    }

    /// Its own, as on a link to a peer that is as late.
    pub fn own_lag(&self) -> Duration {
        self.lags(self.mark)[0].unwrap_or_default()
    }

    /// Whether the node has lately had to wait for a processor.
    pub fn is_starved(&self) -> bool {
        self.ticked_at < self.starved_until
    }

    /// Whether the flood is more than light.
    pub fn is_busy(&self) -> bool {
        self.ticked_at < self.busy_until
    }

    /// Whether its mark is firm, or a third of its outbound peers bear it out. They could be lying, so this must delay no repair.
    pub fn seems_late(&self) -> bool {
        self.mark.is_firm || self.are_many_late
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::*;

    use crate::LinkId;

    const WEAK: Mark = Mark { lag: 16, is_firm: false, is_terse: false };

    /// After two seconds of a flood in which one in so many is three seconds old.
    fn meter(bench: &mut Bench, one_in: usize, conditions: Conditions) -> MarkMeter {
        let mut meter = MarkMeter::new(bench.now());
        for _ in 0..20 {
            bench.pass(ms(100));
            (0..conditions.rate as usize / 10)
                .for_each(|it| meter.arrived(ms(if it % one_in == 0 { 3000 } else { 300 })));
            meter.tick(bench.now(), &bench.links, conditions);
        }
        meter
    }

    fn seconds(one_in: usize, rate: f64, is_short_of_time: bool) -> Option<u64> {
        let meter = meter(&mut Bench::new(4), one_in, Conditions { rate, is_short_of_time, ..Conditions::default() });
        meter.lags(Mark::default())[0].map(|it| it.as_secs())
    }

    #[test]
    fn the_mark_keeps_behind_the_bulk_of_a_flood_but_not_behind_stragglers() {
        assert_eq!([4, 20].map(|one_in| seconds(one_in, 2000.0, true)), [Some(4), Some(0)]);
    }

    #[test]
    fn old_stamps_count_only_in_a_heavy_flood_or_in_a_busy_one_at_a_node_that_is_short_of_time() {
        let cases = [(20_000.0, false), (7000.0, false), (300.0, true), (200.0, true)];
        assert_eq!(cases.map(|(rate, is_short)| seconds(1, rate, is_short)), [Some(4), None, Some(4), None]);
    }

    #[test]
    fn one_outbound_peer_that_is_prompt_keeps_the_others_from_bearing_a_mark_out() {
        for late in [31, 32] {
            let mut bench = Bench::new(32);
            (1..=late).for_each(|link| bench.peer(LinkId(link)).mark = WEAK);
            let meter =
                meter(&mut bench, 1, Conditions { rate: 2000.0, is_delay_reported: true, ..Conditions::default() });
            assert!(meter.mark().is_late() && !meter.mark().is_firm);
            assert_eq!(meter.lags(WEAK).map(|it| it.is_some()), [late == 32; 2]);
            assert_eq!(meter.lags(Mark::default()), [None; 2]);
        }
    }

    #[test]
    fn a_peer_can_hold_up_only_its_own_link_and_only_for_so_long() {
        let meter = meter(&mut Bench::new(4), 20, Conditions { rate: 2000.0, ..Conditions::default() });
        assert_eq!(meter.lags(Mark { lag: u8::MAX, is_firm: true, ..WEAK }), [None, Some(LAG_MAX)]);
    }
}
