//! Showing nothing that has expired while the relay was not running, or that may have, by a clock that is in dispute.
//!
//! Only the relay's thread moves expiry on. After a pause the API may run first, and that thread can also hang on the disk.

use std::time::Duration;
use tidewire_protocol::wire::HalfId;
use tidewire_store::{Admission, Reader};
use tidewire_transaction::TransactionId;
use tokio::time::sleep;

use super::Api;
use super::answer::Problem;
use super::stall::unless_stalled;
use crate::milestones::Milestones;

/// Expiry may be so late before anyone waits for it.
const LAG_MAX: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Whether a transaction may be one that is hidden, and that the node keeps since it may have accepted it less than a `ttl` ago.
/// It reads the disk.
pub(super) fn is_cut_short(pool: &Reader, milestones: &Milestones, id: &TransactionId) -> bool {
    let HalfId { slice, prefix } = HalfId::of(id);
    pool.has_expired(id.created_ms)
        && milestones.cut_short_ms().contains(&id.created_ms)
        && !pool.kept().find_by_prefix(slice, prefix).is_ok_and(|found| found.is_empty())
}

impl Api {
    /// Leaves out of what has just been read all that has expired, once expiry has caught up with it.
    pub(super) async fn drop_expired(&self, found: &mut Vec<Admission>) -> Result<(), Problem> {
        let created_ms = |admission: &Admission| admission.transaction.id().created_ms;
        let Some(oldest_ms) = found.iter().map(created_ms).min() else { return Ok(()) };
        self.wait_for_expiry(|lag_ms| self.pool.has_expired(oldest_ms.saturating_sub(lag_ms))).await?;
        let alive_from_ms = self.pool.expired_before_ms();
        found.retain(|admission| created_ms(admission) >= alive_from_ms);
        found.iter().try_for_each(|admission| self.require_undisputed(created_ms(admission)))
    }

    /// What has expired by one credible time, and not by another, is neither served nor denied. Ask after reading the
    /// pool, since a dispute can bring back what was hidden.
    pub(super) fn require_undisputed(&self, created_ms: u64) -> Result<(), Problem> {
        if created_ms < self.milestones.disputed_before_ms() {
            return Err(Problem::not_ready("this node's clock is in dispute, so that may have expired; ask another"));
        }
        Ok(())
    }

    /// Waits until expiry has caught up, if that may take any of what is held with these stamps. Fails if any is in dispute.
    pub(super) async fn let_expire(&self, from_ms: u64, to_ms: u64) -> Result<(), Problem> {
        let is_overdue = |lag_ms: u64| {
            let end_ms = self.pool.expired_before_ms().saturating_add(lag_ms).min(to_ms);
            from_ms < end_ms && self.pool.holds_more_than(0, from_ms..end_ms)
        };
        self.wait_for_expiry(is_overdue).await?;
        self.require_all_undisputed(from_ms, to_ms)
    }

    pub(super) fn require_all_undisputed(&self, from_ms: u64, to_ms: u64) -> Result<(), Problem> {
        let disputed = from_ms.max(self.pool.expired_before_ms())..to_ms.min(self.milestones.disputed_before_ms());
        match !disputed.is_empty() && self.pool.holds_more_than(0, disputed.clone()) {
            true => self.require_undisputed(disputed.start),
            false => Ok(()),
        }
    }

    /// `matters` is told by how many milliseconds expiry lags.
    async fn wait_for_expiry(&self, matters: impl Fn(u64) -> bool) -> Result<(), Problem> {
        let lag = || Some(self.milestones.expiry_lag()).filter(|&lag| lag > LAG_MAX);
        let must_wait = || lag().is_some_and(|lag| matters(lag.as_millis() as u64));
        if !must_wait() {
            return Ok(());
        }
        unless_stalled(async {
            while must_wait() {
                sleep(POLL_INTERVAL).await;
            }
            Ok(())
        })
        .await
    }
}
