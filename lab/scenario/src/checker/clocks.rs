//! What a node's clock may show, where a rule turns on the time.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tidewire_transaction::TransactionId;

use super::{CLOCK_SLACK_MS, Checker};
use crate::Submission;

/// How long after its expiry a transaction may still be seen to arrive. The promise is "within seconds".
const EXPIRY_GRACE_MS: u64 = 5000;
/// So much of a clock's error is within [`CLOCK_SLACK_MS`] already.
const ERROR_IN_SLACK_MS: u64 = 1500;

/// How far a node's clock has ever been from what the plan gives it, beyond the slack. A node does not follow a jump at
/// once, and cannot take back an expiry, so its earlier errors count too.
#[derive(Default)]
pub(super) struct Strayed {
    ahead_ms: AtomicU64,
    behind_ms: AtomicU64,
}

impl Checker {
    /// The driver has set a node's clock so far ahead of what the plan gives it.
    pub fn clock_set(&self, node: usize, error_ms: i64) {
        let Strayed { ahead_ms, behind_ms } = &self.strayed[node];
        let side = if error_ms > 0 { ahead_ms } else { behind_ms };
        side.fetch_max(error_ms.unsigned_abs().saturating_sub(ERROR_IN_SLACK_MS), Relaxed);
    }

    /// Whether a stamp was well within the allowed error, by whatever its node's clock showed until the answer.
    pub(super) fn is_punctual(&self, now: Duration, submission: &Submission) -> bool {
        let &Submission { node, sent_at, ref transaction, .. } = submission;
        let Strayed { ahead_ms, behind_ms } = &self.strayed[node];
        let since = sent_at.saturating_sub(Duration::from_millis(CLOCK_SLACK_MS));
        let changes = self.plan.episodes_ending_after(since).flat_map(|(_, it)| [it.from, it.until]);
        changes.filter(|time| (since..now).contains(time)).chain([since, now]).all(|time| {
            let error_ms = self.plan.conditions(node, time).clock_error_ms;
            let planned_ms = self.unix_ms(time.max(sent_at)).saturating_add_signed(error_ms);
            [planned_ms - behind_ms.load(Relaxed), planned_ms + ahead_ms.load(Relaxed)].iter().all(|clock_ms| {
                clock_ms.abs_diff(transaction.id().created_ms) + CLOCK_SLACK_MS < self.lifetime.max_clock_error_ms
            })
        })
    }

    /// Whether any node may by now take a transaction for expired, by the clocks that the plan gives.
    pub(super) fn has_expired(&self, id: &TransactionId, now: Duration) -> bool {
        let fastest_clock_ms = self.unix_ms(now).saturating_add_signed(self.plan.topology.clock_error_ms(0));
        self.lifetime.expires_at_ms(id.created_ms) <= fastest_clock_ms + CLOCK_SLACK_MS
    }

    /// Whether this one may, by its own.
    pub(super) fn has_expired_at(&self, node: usize, id: &TransactionId, now: Duration) -> bool {
        self.has_expired(id, now + Duration::from_millis(self.strayed[node].ahead_ms.load(Relaxed)))
    }

    /// Whether it expired so long ago that a node has no reason to fetch it.
    pub(super) fn is_long_gone(&self, node: usize, id: &TransactionId, now: Duration) -> bool {
        // A node whose clock is behind must wait for a parent that is alive by that clock, and so must fetch it.
        // Beyond the allowed error, its peers refute that clock.
        let planned_ms = self.plan.conditions(node, now).clock_error_ms.min(0).unsigned_abs();
        let behind_ms = planned_ms + self.strayed[node].behind_ms.load(Relaxed);
        let clock_ms = self.unix_ms(now) - behind_ms.min(self.lifetime.max_clock_error_ms);
        self.lifetime.expires_at_ms(id.created_ms) + EXPIRY_GRACE_MS < clock_ms
    }
}
