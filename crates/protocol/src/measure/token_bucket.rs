//! A balance that refills with time.

use crate::Instant;

/// Debt beyond this much income is forgiven, so that one costly request cannot stop the work for long.
const DEBT_SECONDS_MAX: f64 = 4.0;

/// Work is allowed by looking at the balance, and paid for afterwards, when its cost is known.
#[derive(Debug, Clone, Default)]
pub(crate) struct TokenBucket {
    balance: f64,
    cap: f64,
    per_second: f64,
    refilled_at: Instant,
}

impl TokenBucket {
    pub fn full(cap: f64, per_second: f64, now: Instant) -> Self {
        Self { balance: cap, cap, per_second, refilled_at: now }
    }

    pub fn empty(cap: f64, per_second: f64, now: Instant) -> Self {
        Self { balance: 0.0, ..Self::full(cap, per_second, now) }
    }

    /// From 1 when it is full to 0 when it is spent, and below if it is overdrawn.
    pub fn level(&mut self, now: Instant) -> f64 {
        self.balance(now) / self.cap
    }

    pub fn balance(&mut self, now: Instant) -> f64 {
        self.earn((now - self.refilled_at).as_secs_f64() * self.per_second);
        self.refilled_at = now;
        self.balance
    }

    pub fn earn(&mut self, amount: f64) {
        self.balance = (self.balance + amount).clamp(-self.per_second * DEBT_SECONDS_MAX, self.cap);
    }

    pub fn spend(&mut self, amount: f64) {
        self.earn(-amount);
    }
}
