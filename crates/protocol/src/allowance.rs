//! A balance that refills with time.

use crate::Instant;

/// Something that may be spent at a steady rate, saved up to a cap, and overdrawn by as much.
///
/// Work is allowed by looking at the balance and paid for afterwards, when its cost is known.
#[derive(Debug)]
pub(crate) struct Allowance {
    balance: f64,
    cap: f64,
    per_second: f64,
    refilled_at: Instant,
}

impl Allowance {
    /// A full one.
    pub fn new(cap: f64, per_second: f64, now: Instant) -> Self {
        Self { balance: cap, cap, per_second, refilled_at: now }
    }

    /// From 1 when it is full, through 0 when it is spent, to -1.
    pub fn level(&mut self, now: Instant) -> f64 {
        self.earn((now - self.refilled_at).as_secs_f64() * self.per_second);
        self.refilled_at = now;
        self.balance / self.cap
    }

    pub fn earn(&mut self, amount: f64) {
        self.balance = (self.balance + amount).min(self.cap);
    }

    pub fn spend(&mut self, amount: f64) {
        self.balance = (self.balance - amount).max(-self.cap);
    }
}
