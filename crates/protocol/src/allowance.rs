//! A balance that refills with time.

use crate::Instant;

/// Debt beyond this much income is forgiven, so that one bad spell cannot stop the work for long.
const DEBT_SECONDS_MAX: f64 = 4.0;

/// Something that may be spent at a steady rate, saved up to a cap, and overdrawn.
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

    /// From 1 when it is full to 0 when it is spent, and below if it is overdrawn.
    pub fn level(&mut self, now: Instant) -> f64 {
        self.earn((now - self.refilled_at).as_secs_f64() * self.per_second);
        self.refilled_at = now;
        self.balance / self.cap
    }

    /// A negative amount is spent.
    pub fn earn(&mut self, amount: f64) {
        self.balance = (self.balance + amount).clamp(-self.per_second * DEBT_SECONDS_MAX, self.cap);
    }

    pub fn spend(&mut self, amount: f64) {
        self.earn(-amount);
    }
}
