//! A token bucket for each payer and each customer. A full one holds a minute's allowance.
//!
//! A bucket is kept as the time when it will be full again (GCRA), so a full one needs no memory. Each entry took a
//! voucher in the last minute, so the grants bound their number. Looking and taking are apart, since only a payment that
//! passes both buckets and gets a voucher may count.

use std::collections::HashMap;
use std::num::NonZeroU64;
use std::sync::Arc;
use tidewire_grants::Draft;
use tidewire_grants::keys::PublicKey;

use crate::Customer;

const MINUTE_NS: u64 = 60_000_000_000;
/// A payment counts once for each so many bytes, or part of that.
const COUNTED_SIZE: u32 = 1024;
const SWEEP_SIZE_MIN: usize = 1024;

/// A customer's payer, or all of them together. So no gateway can use up what a payer has at another.
type Holder = (Arc<str>, Option<PublicKey>);

#[derive(Default)]
pub(super) struct Limits {
    full_at_ns: HashMap<Holder, u64>,
    /// Full buckets are dropped whenever their number has doubled.
    sweep_size: usize,
}

impl Limits {
    /// How long the draft must wait for both its buckets, or `None` if it is more than one of them holds.
    pub fn wait_ms(&self, now_ms: u64, customer: &Customer, draft: &Draft) -> Option<u64> {
        costs(customer, draft).try_fold(0, |wait_ms, (holder, cost_ns)| {
            let lacking_ns = self.full_at_ns.get(&holder).map_or(0, |at_ns| at_ns.saturating_sub(now_ms * 1_000_000));
            let room_ns = MINUTE_NS.checked_sub(cost_ns)?;
            Some(lacking_ns.saturating_sub(room_ns).div_ceil(1_000_000).max(wait_ms))
        })
    }

    pub fn take(&mut self, now_ms: u64, customer: &Customer, draft: &Draft) {
        let now_ns = now_ms * 1_000_000;
        if self.full_at_ns.len() >= self.sweep_size {
            self.full_at_ns.retain(|_, at_ns| *at_ns > now_ns);
            self.sweep_size = (2 * self.full_at_ns.len()).max(SWEEP_SIZE_MIN);
        }
        for (holder, cost_ns) in costs(customer, draft) {
            let at_ns = self.full_at_ns.entry(holder).or_default();
            *at_ns = now_ns.max(*at_ns) + cost_ns;
        }
    }
}

fn costs(customer: &Customer, draft: &Draft) -> impl Iterator<Item = (Holder, u64)> {
    let count = u64::from(draft.endorsed_size().div_ceil(COUNTED_SIZE));
    let cost = |payer, per_minute: NonZeroU64| ((customer.name.clone(), payer), count * MINUTE_NS / per_minute);
    [Some(cost(Some(draft.payer()), customer.per_minute)), customer.total_per_minute.map(|it| cost(None, it))]
        .into_iter()
        .flatten()
}
