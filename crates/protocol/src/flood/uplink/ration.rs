//! How much of a full line clients may have while older submissions are waiting for it.
//!
//! The clients' window keeps the line full of what is new. Whatever has missed its first hop has to be pulled, behind that,
//! and would stay here for good with all its descendants. So clients then get only a share of what the line has been seen to
//! carry, and pay for each copy that has to leave. A peer that is merely slow cannot lower that share.

use std::time::Duration;

use crate::Instant;
use crate::measure::Rate;

/// While peers are pulling submissions, and while one is on its way to being late.
const SHARE_BESIDE_PULLS: f64 = 0.7;
const SHARE_BESIDE_LATE: f64 = 0.33;
/// Copies of the clients' usual load may take so much of the line, beyond those for a few strangers.
const SHARE_FOR_STRANGERS: f64 = 0.5;
/// For how long after the last sign each holds. Pulls follow each other closely unless they wait in a queue.
const PULLED_WITHIN: Duration = Duration::from_millis(1500);
const QUEUED_PULLS_WITHIN: Duration = Duration::from_secs(5);
const LATE_WITHIN: Duration = Duration::from_secs(2);
/// What a peer drops has to be pulled later, and costs so much more. So a backlog shrinks even if all its children are dropped.
const SURCHARGE: f64 = 0.5;
/// Clients can save what the line carries in so many seconds, and owe so many.
const SAVED_SECONDS: f64 = 1.0;
const OWED_SECONDS: f64 = 3.0;
const MEASURED_OVER: Duration = Duration::from_secs(2);
/// The line may have been measured while something else held it up. So it is taken to grow by this each second until it is full,
/// and by this while nothing waits on it at all.
const GAIN: f64 = 0.05;
const CLEAR_GAIN: f64 = 1.0;
const LINE_MAX: f64 = 1e10;
/// With fewer copies of each submission, the first receipts show well enough how full the line is.
const COPIES_FROM: f64 = 1.5;

pub(in crate::flood) struct Ration {
    /// The bytes of all copies that have lately reached peers, and how many that is a second when the line is full.
    carried: Rate,
    line: f64,
    /// A cap that is not always full, of which clients can save as much more for their bursts.
    pub for_bursts: f64,
    /// The bytes that have lately reached a first hop, and followers, and so how many copies leave of each.
    firsts: Rate,
    repeats: Rate,
    copies: f64,
    /// The bytes a second that clients usually submit.
    pub usual: f64,
    pulled_at: Option<Instant>,
    late_until: Instant,
    /// The bytes that clients may still use, if they are rationed.
    balance: Option<f64>,
    paid_at: Instant,
}

impl Default for Ration {
    fn default() -> Self {
        let (carried, [firsts, repeats]) = (Rate::new(MEASURED_OVER), [Rate::new(2 * MEASURED_OVER); 2]);
        let (pulled_at, late_until, paid_at) = Default::default();
        Self {
            carried,
            line: 0.0,
            for_bursts: 0.0,
            firsts,
            repeats,
            copies: 1.0,
            usual: 0.0,
            pulled_at,
            late_until,
            balance: None,
            paid_at,
        }
    }
}

impl Ration {
    pub fn accepted(&mut self, bytes: usize) {
        self.spend(self.copies * bytes as f64);
    }

    /// So many bytes of submissions have reached a peer, in any way.
    pub fn carried(&mut self, now: Instant, bytes: usize) {
        self.carried.add(now, bytes);
    }

    pub fn confirmed(&mut self, now: Instant, bytes: usize) {
        self.firsts.add(now, bytes);
    }

    pub fn copied(&mut self, now: Instant, bytes: usize) {
        self.repeats.add(now, bytes);
    }

    /// No peer has kept so many. Whatever the line could carry, clients must not get ahead of what it does.
    pub fn dropped(&mut self, now: Instant, bytes: usize) {
        self.line = self.carried.per_second(now);
        self.spend(SURCHARGE * bytes as f64);
    }

    /// A peer is pulling submissions.
    pub fn note_pull(&mut self, now: Instant) {
        self.pulled_at = Some(now);
    }

    /// A peer lacks one that is on its way to being late.
    pub fn note_late(&mut self, now: Instant) {
        self.late_until = now + LATE_WITHIN;
    }

    /// Unless the line `is_full`, what it carries is no measure of what it could. `presumed` is the least that is believed.
    pub fn measure(&mut self, now: Instant, is_full: bool, presumed: f64, followers: usize) {
        self.line = self.carried.per_second(now).max(if is_full { presumed } else { self.line });
        self.copies = 1.0 + (self.repeats.count(now) / (1.0 + self.firsts.count(now))).min(followers as f64);
    }

    /// It `applies` only while the line is known to be the bottleneck.
    pub fn tick(&mut self, now: Instant, applies: bool, is_flowing: bool, is_clear: bool) {
        let elapsed = (now - std::mem::replace(&mut self.paid_at, now)).as_secs_f64();
        let gain = if is_clear { CLEAR_GAIN } else { GAIN };
        self.line = LINE_MAX.min(self.line * (1.0 + gain * elapsed));
        let within = if is_flowing { PULLED_WITHIN } else { QUEUED_PULLS_WITHIN };
        let is_pulled = self.pulled_at.is_some_and(|at| now - at < within) || self.copies > COPIES_FROM;
        let share =
            if now < self.late_until { Some(SHARE_BESIDE_LATE) } else { is_pulled.then_some(SHARE_BESIDE_PULLS) };
        let (least, most) = (-OWED_SECONDS * self.line - 1.0, SAVED_SECONDS * (self.line + self.for_bursts));
        let pay = |share: f64| {
            (self.balance.unwrap_or(SAVED_SECONDS * self.line) + share * self.line * elapsed).clamp(least, most)
        };
        self.balance = share.filter(|_| applies).map(pay);
    }

    pub fn is_line_in_use(&self, now: Instant) -> bool {
        self.carried.per_second(now) > SHARE_BESIDE_PULLS * self.line
    }

    /// For how many copies of their usual load the line has room.
    pub fn affordable_copies(&self) -> usize {
        (SHARE_FOR_STRANGERS * (1.0 + self.line) / self.usual) as usize
    }

    pub fn applies(&self) -> bool {
        self.balance.is_some()
    }

    pub fn is_used_up(&self) -> bool {
        self.balance.is_some_and(|balance| balance < 0.0)
    }

    fn spend(&mut self, bytes: f64) {
        self.balance.iter_mut().for_each(|balance| *balance -= bytes);
    }
}
