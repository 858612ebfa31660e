//! How much of a full line clients may have while peers are pulling late submissions.
//!
//! The clients' window keeps the line full of what is new. Whatever has missed its first hop has to be pulled, behind that,
//! and would stay here for good with all its descendants. So **clients yield two bytes of the line for each that is pulled late.**
//! Pulls that are short of room then double until they have all of it, and a peer that is slow by its own fault costs little.

use std::ops::Range;
use std::time::Duration;

use super::hearing::longest_transmission;
use super::usual::Usual;
use super::{LATE_FROM, STEP_LIFE};
use crate::Instant;
use crate::measure::Rate;

const YIELDED: f64 = 2.0;
/// Their share of the line lies between these while pulls go on. Strangers also leave them their usual rate.
const SHARE_MIN: f64 = 0.05;
const SHARE_MAX: f64 = 0.7;
/// So do all peers if that rate is under this share of what they have pulled. Refusing it would gain them next to nothing.
const LIGHT_SHARE: f64 = 0.25;
/// Pulls count from this share of the line on, and from so many bytes a second.
const PULLED_SHARE_FROM: f64 = 0.1;
const PULLED_FROM: f64 = 1000.0;
/// A peer that is far behind pauses to compare. So a spell of pulls outlasts a pause of its own length, up to this.
const PAUSE_MAX: Duration = Duration::from_secs(20);
/// A longer spell is no mere hiccup.
const LASTING_FROM: Duration = Duration::from_secs(10);
/// Small pulls can fill a line with no queue. So a clear one has room only once they take under this share of their most.
const EBBED_BELOW: f64 = 0.5;
/// If receipts then show so many times their average, the line is no longer the one that was thin, and the spell is over.
const GROWN_FROM: f64 = 4.0;
/// Copies of the clients' usual load may take so much of the line, beyond those for a few strangers.
const SHARE_FOR_STRANGERS: f64 = 0.5;
/// Clients pay for each copy that followers take, up to so many.
const COPIES_MAX: f64 = 8.0;
/// The line may have been measured while something else held it up. So it is taken to grow by this each second until it is full,
/// and by this while nothing waits on it at all.
const GAIN: f64 = 0.05;
pub(super) const CLEAR_GAIN: f64 = 1.0;
const LINE_MAX: f64 = 1e10;

#[derive(Default)]
pub(in crate::flood) struct Ration {
    /// The bytes that have lately been pulled late, the spell in which those have counted, and when a witness last pulled some.
    pulled: Rate<{ STEP_LIFE.as_millis() as u64 }>,
    spell: Option<Range<Instant>>,
    witness_pulled_at: Instant,
    /// When some were last pulled late, and within what time a peer that lacks more asks for it.
    pulled_at: Instant,
    pulls_within: Duration,
    /// When something last waited on the line, and whether it is now clear by more than chance.
    waited_at: Instant,
    pub has_room: bool,
    /// The bytes of that spell, and the most in a second.
    pulled_in_spell: usize,
    pulled_most: f64,
    /// The operator's cap is holding back such a pull, which would take all of the line if it could.
    pub is_pull_capped: bool,
    /// The bytes a second that the line carries when it is full.
    line: f64,
    /// How many copies leave of each submission.
    copies: f64,
    usual: Usual,
    /// The bytes that clients may still use, if they are rationed. They can save those of one second.
    balance: Option<f64>,
    paid_at: Instant,
}

/// What the receipts show at one tick.
#[derive(Clone, Copy)]
pub(super) struct Line {
    /// The bytes since the last tick.
    pub accepted: usize,
    /// The bytes a second that get receipts, and how many of those are first copies.
    pub leaving: f64,
    pub first_copies: f64,
    /// The bytes a second that it carries, if it is full.
    pub full: Option<f64>,
    /// Nothing waits on it.
    pub is_clear: bool,
}

impl Ration {
    pub fn spend(&mut self, bytes: usize) {
        self.balance.iter_mut().for_each(|balance| *balance -= self.copies * bytes as f64);
    }

    /// `round` is the bytes that it takes to send each peer one transaction of that kind.
    pub fn pulled_late(&mut self, now: Instant, (bytes, round): (usize, usize), is_witness: bool) {
        self.pulled.add(now, bytes);
        self.pulled_in_spell += bytes;
        (self.pulled_at, self.pulls_within) = (now, longest_transmission(round).clamp(STEP_LIFE, PAUSE_MAX));
        if is_witness {
            self.witness_pulled_at = now;
        }
    }

    pub(super) fn tick(&mut self, now: Instant, line: Line, window_age: Option<Duration>) {
        let elapsed = (now - std::mem::replace(&mut self.paid_at, now)).as_secs_f64().min(1.0);
        self.usual.tick(now, line.accepted, window_age.is_none() && line.full.is_none());
        self.copies = (line.leaving / (1.0 + line.first_copies)).clamp(1.0, COPIES_MAX);
        self.pulled.add(now, if self.is_pull_capped { (self.line * elapsed) as usize } else { 0 });
        let pulled = self.pulled.per_second(now);
        self.waited_at = if line.is_clear { self.waited_at } else { now };
        let has_ebbed = pulled < EBBED_BELOW * self.pulled_most && now - self.waited_at >= self.pulls_within;
        let is_freed = has_ebbed || now - self.pulled_at >= self.pulls_within;
        self.has_room = line.is_clear && (is_freed || !self.is_lasting());
        let gain = if self.has_room { CLEAR_GAIN } else { GAIN };
        let freed = if is_freed { self.pulled_on_average() } else { 0.0 };
        self.line = match line.full {
            full if window_age.is_none() => full.unwrap_or(line.leaving + pulled),
            Some(full) => self.line + (full - self.line) * elapsed,
            None => line.leaving.max(freed).max(LINE_MAX.min(self.line * (1.0 + gain * elapsed))),
        };
        if pulled > PULLED_FROM.max(PULLED_SHARE_FROM * self.line) {
            self.spell.get_or_insert(now..now).end = now;
        }
        let has_grown = has_ebbed && self.is_lasting() && line.leaving > GROWN_FROM * self.pulled_on_average();
        self.spell.take_if(|spell| has_grown || now - spell.end > PAUSE_MAX.min(spell.end - spell.start));
        (self.pulled_in_spell, self.pulled_most) =
            if self.spell.is_some() { (self.pulled_in_spell, self.pulled_most.max(pulled)) } else { (0, 0.0) };

        let is_light = self.usual.per_second() < LIGHT_SHARE * self.pulled_most;
        let usual = if self.is_for_witness(now) && !is_light { 0.0 } else { self.usual.per_second() };
        let rate = (self.line - YIELDED * pulled).clamp(SHARE_MIN * self.line, SHARE_MAX * self.line).max(usual);
        // A false alarm is over before the line has been measured.
        let applies = self.spell.is_some() && window_age.is_some_and(|age| age >= STEP_LIFE);
        self.balance = applies.then(|| rate.min(self.balance.unwrap_or(rate) + rate * elapsed));
    }

    /// The line has carried that, though no receipt shows it. A shorter average could be of one burst that is still leaving.
    fn pulled_on_average(&self) -> f64 {
        self.pulled_in_spell as f64 / self.pulled_for().max(LASTING_FROM).as_secs_f64()
    }

    /// For how long peers have been pulling late submissions.
    pub fn pulled_for(&self) -> Duration {
        self.spell.as_ref().map_or(Duration::ZERO, |spell| spell.end - spell.start)
    }

    pub fn is_lasting(&self) -> bool {
        self.pulled_for() > LASTING_FROM
    }

    /// Whether one of them is no stranger.
    pub fn is_for_witness(&self, now: Instant) -> bool {
        now - self.witness_pulled_at <= LATE_FROM
    }

    /// For how many copies of their usual load the line has room.
    pub fn affordable_copies(&self) -> usize {
        (SHARE_FOR_STRANGERS * (1.0 + self.line) / self.usual.per_second()) as usize
    }

    pub fn is_used_up(&self) -> bool {
        self.balance.is_some_and(|balance| balance < 0.0)
    }
}
