//! Accepting no faster than a peer that is falling behind takes what was accepted.
//!
//! Receipts say nothing of what leaves by pulls, over a link or a circuit. But each pull shows the oldest submission that
//! its sender lacks. All that has been accepted since, divided by the *pace* at which that peer is sent anything by any route, is
//! the *wait* of the next submission. **If that keeps growing, clients get only a share of this pace.** The share falls with the
//! wait, so the peer catches up, and a load that is light beside its pace is never refused.
//!
//! A peer may be slow by its own fault, or on purpose. So it sets the pace only while it is the node's best way out, or while the
//! node's line is full and its pulls take a fair part of that, or while the node's own cap holds its circuit back.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;
use tidewire_transaction::Entry;

use super::ration::CLEAR_GAIN;
use super::{LATE_FROM, MANY_BYTES, STEP_LIFE};
use crate::measure::Rate;
use crate::uploads::Served;
use crate::{Instant, LinkId};

/// A submission is marked so often, for as long as it lives. That takes at most 768 kB.
const MARK_INTERVAL: Duration = Duration::from_millis(250);
const MARKS_MAX: usize = 32_768;
/// Over how long rates and waits are averaged.
const MEMORY_MS: u64 = 2000;
/// A lull between pulls is shorter than this, and does not show that a peer can take less.
const PEAK_MEMORY: Duration = Duration::from_secs(30);
/// In seconds. At a peer that keeps up, the wait is below the first. From the second on, the promise is broken.
const PROMPT_WAIT: f64 = 4.0;
const LATE_WAIT: f64 = 10.0;
/// A peer loses ground while the load is so many times its pace.
const OVERLOAD: f64 = 1.1;
/// Less will do once its wait is longer than any heal's, since some of what it is sent is not the node's own.
const HEAL_WAIT: f64 = 60.0;
const OVERLOAD_BEYOND_HEAL: f64 = 0.75;
/// One that is late behind a full line has to catch up within twice its wait.
const OVERLOAD_IF_LATE: f64 = 0.5;
/// It has to do so for this long, unless nothing but the operator's cap keeps submissions from leaving.
const PATIENCE: Duration = Duration::from_secs(5);
const PATIENCE_IF_CAPPED: Duration = Duration::from_secs(2);
/// The clients' share of its pace falls from all of it to this, between a prompt wait and a late one. Beyond a heal's it is the second.
const SHARE_IF_LATE: f64 = 0.25;
const SHARE_MIN: f64 = 0.1;
/// A peer that takes less than this part of its best pace, and loses no ground, is not late for want of room.
const STRETCHED_FROM: f64 = 0.75;
/// A part of a full line is fair if it is so much of the largest.
const FAIR_PART: f64 = 0.25;
/// A limit that no late pull renews grows by so much each second. It ends once clients have kept below it for so long.
const GAIN: f64 = 0.1;
const LIMIT_LIFE: Duration = Duration::from_secs(30);
const LIMIT_LIFE_MAX: Duration = Duration::from_secs(90);
/// After a cut all peers pull, whether or not they have another way. One that goes on for longer than a heal, with no pause
/// as long as the second, depends on the node.
const DEPENDS_AFTER: Duration = Duration::from_secs(30);
const PAUSE_MAX: Duration = Duration::from_secs(20);
/// A peer that lacks more pulls again within this time.
const PULLS_WITHIN: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(in crate::flood) struct Pacer {
    /// Some submissions' positions in the pool, in order, each with the `total` bytes that had been accepted before it, and its time.
    marks: VecDeque<(u64, u64, Instant)>,
    total: u64,
    accepted: Rate<MEMORY_MS>,
    takers: BTreeMap<LinkId, Taker>,
    /// The bytes that clients may still submit, if they are paced. They can save those of one second.
    balance: Option<f64>,
    paid_at: Instant,
}

/// A peer or a circuit that is sent transactions.
#[derive(Default)]
struct Taker {
    sent: Rate<MEMORY_MS>,
    /// The most bytes a second that it has lately been sent.
    peak: f64,
    /// The bytes that it has pulled. The same weighted by the bytes that had been accepted after them, and by their age in ms.
    pulled: Rate<MEMORY_MS>,
    owed: Rate<MEMORY_MS>,
    aged: Rate<MEMORY_MS>,
    pulled_at: Option<Instant>,
    /// The latest spell in which it has pulled late submissions.
    late: Range<Instant>,
    /// The operator's cap gives a circuit only what the flood leaves, which may be no fair part.
    capped_until: Instant,
    /// Until then it has lately been the best way out, or starved.
    depends_until: Instant,
    /// Whether its last pull found it losing ground, when that was, and for how much longer it has lately done so than not.
    is_losing: bool,
    judged_at: Option<Instant>,
    lost_for: Duration,
    limit: Option<Limit>,
}

/// What holds up a peer's pulls.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::flood) enum Bottleneck {
    /// The node's line is full.
    Line,
    Cap,
    Unknown,
}

struct Limit {
    /// The most bytes a second that the peer has been sent since it last lost ground.
    best_pace: f64,
    share: f64,
    set_at: Instant,
    /// When it was set, or clients last reached it.
    used_at: Instant,
}

impl Pacer {
    pub fn accepted(&mut self, now: Instant, entry: &Entry) {
        if self.marks.back().is_none_or(|&(last, _, at)| entry.position > last && now - at >= MARK_INTERVAL) {
            self.marks.drain(..usize::from(self.marks.len() == MARKS_MAX));
            self.marks.push_back((entry.position, self.total, now));
        }
        self.total += u64::from(entry.size);
        self.accepted.add(now, entry.size as usize);
        self.balance.iter_mut().for_each(|balance| *balance -= f64::from(entry.size));
    }

    pub fn served(&mut self, now: Instant, link: LinkId, served: &Served) {
        let taker = self.takers.entry(link).or_default();
        taker.sent.add(now, served.bytes);
        let Some(oldest) = served.pulled_from else { return };
        let next_own = self.marks.get(self.marks.partition_point(|&(position, ..)| position < oldest));
        let (owed, age) = next_own.map(|&(_, before, at)| (self.total - before, now - at)).unwrap_or_default();
        taker.pulled.add(now, served.bytes);
        taker.owed.add(now, served.bytes.saturating_mul(owed as usize));
        taker.aged.add(now, served.bytes.saturating_mul(age.as_millis() as usize));
        taker.pulled_at = Some(now);
        if age > LATE_FROM {
            taker.late = if taker.late == Range::default() { now } else { taker.late.start }..now;
        }
    }

    /// `has_receipts` says whether first hops take most submissions, and `has_room` whether the line is clear.
    /// A peer that `may_be_healing` is at first left to the ration.
    pub fn tick(
        &mut self,
        now: Instant,
        (has_receipts, has_room): (bool, bool),
        may_be_healing: impl Fn(LinkId) -> bool,
        bottleneck: impl Fn(LinkId) -> Bottleneck,
    ) {
        let last = std::mem::replace(&mut self.paid_at, now);
        let best = self.takers.values().map(|taker| taker.sent.per_second(now)).fold(0.0, f64::max);
        for (&link, taker) in self.takers.iter_mut().filter(|(_, taker)| taker.pulled_at >= Some(last)) {
            if may_be_healing(link) && taker.limit.is_none() && taker.late.end - taker.late.start < DEPENDS_AFTER {
                continue;
            }
            let is_best_way = !has_receipts && taker.sent.per_second(now) >= best;
            let bottleneck = bottleneck(link);
            if bottleneck == Bottleneck::Cap && link.is_circuit() {
                taker.capped_until = now + PULLS_WITHIN;
            }
            let has_fair_part = taker.pulled.per_second(now) >= FAIR_PART * best;
            let is_starved = now < taker.capped_until || bottleneck != Bottleneck::Unknown && has_fair_part;
            let (patience, wait_max) = match bottleneck {
                Bottleneck::Cap if is_best_way && taker.limit.is_none() => (PATIENCE_IF_CAPPED, PROMPT_WAIT),
                _ => (PATIENCE, LATE_WAIT),
            };
            let is_falling_behind = taker.loses_ground_for(now, self.accepted.per_second(now), bottleneck) >= patience
                && taker.wait(now) > wait_max;
            if is_best_way || is_starved {
                taker.depends_until = now + PULLS_WITHIN;
            } else {
                // Ground that is lost while the line has room is the peer's own affair.
                taker.is_losing = false;
            }
            // The limit itself empties the line's queue for a moment.
            if is_best_way || is_starved || now < taker.depends_until && taker.limit.is_some() {
                taker.review_limit(now, is_falling_behind, is_best_way);
            }
        }
        let is_used_up = self.is_used_up();
        let clear_for = if has_receipts && has_room { now - last } else { Duration::ZERO };
        self.takers.values_mut().for_each(|taker| taker.tick(now, is_used_up, clear_for));
        let rate = self.takers.values().filter_map(|taker| taker.limit(now)).reduce(f64::min);
        self.balance = rate.map(|rate| rate.min(self.balance.unwrap_or(0.0) + rate * (now - last).as_secs_f64()));
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.takers.remove(&link);
    }

    pub fn do_circuits_pull(&self, now: Instant) -> bool {
        let is_pulling = |taker: &Taker| taker.pulled_at.is_some_and(|at| now - at < PULLS_WITHIN);
        self.takers.iter().any(|(link, taker)| link.is_circuit() && is_pulling(taker))
    }

    /// The bytes a second that a peer is sent, if it limits clients, or pulls late on a line that `is_full`.
    pub fn pace_of(&self, now: Instant, link: LinkId, is_full: bool) -> Option<f64> {
        let taker = self.takers.get(&link)?;
        (taker.limit.is_some() || is_full && !taker.late.is_empty()).then(|| taker.sent.per_second(now))
    }

    pub fn pulls_late(&self, link: LinkId) -> bool {
        self.takers.get(&link).is_some_and(|taker| !taker.late.is_empty())
    }

    pub fn is_used_up(&self) -> bool {
        self.balance.is_some_and(|balance| balance < 0.0)
    }
}

impl Taker {
    fn tick(&mut self, now: Instant, is_limit_reached: bool, clear_for: Duration) {
        // It takes the flood again. Its pace was its part of a full line, which may have been a hundredth of what it can take.
        if self.pulled_at.is_none_or(|at| now - at > STEP_LIFE) {
            self.limit.iter_mut().for_each(|limit| limit.share *= (CLEAR_GAIN * clear_for.as_secs_f64()).exp());
        }
        self.limit.take_if(|limit| now - limit.used_at >= LIMIT_LIFE || now - limit.set_at >= LIMIT_LIFE_MAX);
        self.limit.iter_mut().filter(|_| is_limit_reached).for_each(|limit| limit.used_at = now);
        if now - self.late.end >= PAUSE_MAX {
            self.late = Range::default();
        }
    }

    /// How many seconds ago the node accepted what it is pulling.
    fn age(&self, now: Instant) -> f64 {
        self.aged.count(now) / self.pulled.count(now).max(1.0) / 1000.0
    }

    /// The bytes that have been accepted after what it is pulling.
    fn backlog(&self, now: Instant) -> f64 {
        self.owed.count(now) / self.pulled.count(now).max(1.0)
    }

    /// In seconds.
    fn wait(&self, now: Instant) -> f64 {
        self.backlog(now) / self.sent.per_second(now).max(1.0)
    }

    /// It has just pulled, while clients submit `load` bytes a second.
    fn loses_ground_for(&mut self, now: Instant, load: f64, bottleneck: Bottleneck) -> Duration {
        let wait = self.wait(now);
        let overload = match bottleneck {
            Bottleneck::Line if wait > LATE_WAIT => OVERLOAD_IF_LATE,
            _ if wait > HEAL_WAIT => OVERLOAD_BEYOND_HEAL,
            _ => OVERLOAD,
        };
        // A load that comes in bursts shows only over the whole backlog.
        let load = if wait > LATE_WAIT { load.max(self.backlog(now) / self.age(now).max(1.0)) } else { load };
        let elapsed = now - self.judged_at.replace(now).unwrap_or(now);
        let pace = self.sent.per_second(now);
        self.peak = pace.max(self.peak * (-elapsed.div_duration_f64(PEAK_MEMORY)).exp());
        let is_outrun = load > overload * pace.max(STRETCHED_FROM * self.peak);
        let is_behind = wait > PROMPT_WAIT && self.backlog(now) > MANY_BYTES as f64;
        let was_losing = std::mem::replace(&mut self.is_losing, is_behind && is_outrun);
        self.lost_for = match was_losing && self.is_losing && elapsed < 2 * PULLS_WITHIN {
            true => (self.lost_for + elapsed).min(PATIENCE),
            false => self.lost_for.saturating_sub(elapsed),
        };
        if self.is_losing { self.lost_for } else { Duration::ZERO }
    }

    fn review_limit(&mut self, now: Instant, is_falling_behind: bool, is_best_way: bool) {
        let pace = self.sent.per_second(now);
        // Over a long way the wait is long under any load. The pace then follows the load, and they would drag each other down.
        let best_pace = match &self.limit {
            _ if is_falling_behind => pace,
            Some(limit) if is_best_way => limit.best_pace.max(pace),
            // It had more than its part of the line while clients were refused.
            Some(limit) => limit.best_pace.max(pace).min(self.peak),
            None => return,
        };
        // Pulls come in lumps, and after a pause the present pace says nothing of what it can take.
        let wait = self.backlog(now) / pace.max(STRETCHED_FROM * best_pace).max(1.0);
        let lateness = (wait - PROMPT_WAIT) / (LATE_WAIT - PROMPT_WAIT);
        let is_stretched = self.is_losing || pace > STRETCHED_FROM * best_pace;
        if lateness > 0.0 && is_stretched {
            let share = 1.0 - lateness.min(1.0) * (1.0 - SHARE_IF_LATE);
            let share = if wait > HEAL_WAIT { SHARE_MIN } else { share };
            self.limit = Some(Limit { best_pace, share, set_at: now, used_at: now });
        }
    }

    /// The bytes a second to which it holds clients.
    fn limit(&self, now: Instant) -> Option<f64> {
        let limit = self.limit.as_ref()?;
        Some(limit.share * limit.best_pace * (GAIN * (now - limit.set_at).as_secs_f64()).exp())
    }
}
