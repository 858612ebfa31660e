//! How much of its budget each sponsor uses. Nobody announces a grant, so a node knows those that it has seen used since it started.

use data_encoding::HEXLOWER;
use std::collections::BTreeMap;
use tidewire_grants::{Grant, Rule, Voids, Voucher};
use tidewire_transaction::{Lifetime, Slice, Transaction};

use crate::status::GrantUse;

/// They take 1 MB. Only the owner can make more, and those are not counted.
const GRANTS_MAX: usize = 4096;
/// Use is counted by stamp, in steps of 64 slices. So many steps before the present one make the average.
const STEP_MS: u64 = 64 * Slice::MS;
const STEPS_AVERAGED: u64 = 4;
const STEPS_KEPT: u64 = 2 * STEPS_AVERAGED;

#[derive(Default)]
pub(super) struct Usage(BTreeMap<[u8; Grant::SIZE], Use>);

struct Use {
    grant: Grant,
    newest_ms: u64,
    /// The number of each step, and its units.
    steps: [(u64, u64); STEPS_KEPT as usize],
}

/// The grants that have not ended a lifetime ago.
#[derive(Default)]
pub(crate) struct Budgets {
    pub grants: Vec<GrantUse>,
    /// The pool that it takes to hold a lifetime of all that are not void, if they are used to the full.
    pub disk_bytes: u64,
}

impl Usage {
    pub fn admitted(&mut self, rule: &Rule, payment: &Transaction, now_ms: u64) {
        let Some(bytes) = Grant::carried_by(payment) else { return };
        if !self.0.contains_key(bytes) {
            let Some(grant) = rule.grant(*bytes).ok().filter(|_| self.0.len() < GRANTS_MAX) else { return };
            self.0.insert(*bytes, Use { grant, newest_ms: 0, steps: Default::default() });
        }
        let (it, created_ms) = (self.0.get_mut(bytes).expect("it has just been entered"), payment.id().created_ms);
        it.newest_ms = it.newest_ms.max(created_ms);
        let (step, present) = (created_ms / STEP_MS, now_ms / STEP_MS);
        if (present.saturating_sub(STEPS_AVERAGED)..present + STEPS_AVERAGED).contains(&step) {
            let (number, units) = &mut it.steps[(step % STEPS_KEPT) as usize];
            let before = if std::mem::replace(number, step) == step { *units } else { 0 };
            *units = before + Voucher::OWNERS.units(payment.size() as u32).len() as u64;
        }
    }

    pub fn expire_before(&mut self, floor: Slice) {
        self.0.retain(|_, it| it.grant.budget().period.slices().end > floor);
    }

    pub fn budgets(&self, voids: &Voids, lifetime: Lifetime, now_ms: u64) -> Budgets {
        let (present, span) = (Slice::containing(now_ms).0, lifetime.span_ms().div_ceil(Slice::MS));
        // How the bytes for each slice change, from one slice on.
        let mut changes = BTreeMap::<u64, i64>::new();
        let mut describe = |Use { grant, newest_ms, steps }: &Use| {
            let (budget, slices) = (grant.budget(), grant.budget().period.slices());
            let bytes = u64::from(budget.units) * u64::from(Voucher::UNIT);
            let end = voids.void_from(budget.account, slices.end).max(slices.start);
            for (slice, sign) in [(slices.start, 1), (end, -1)] {
                *changes.entry(slice.0.max(present.saturating_sub(span))).or_default() += sign * bytes as i64;
            }
            let averaged = (now_ms / STEP_MS).saturating_sub(STEPS_AVERAGED)..now_ms / STEP_MS;
            let units: u64 = steps.iter().filter(|(step, _)| averaged.contains(step)).map(|it| it.1).sum();
            GrantUse {
                account: budget.account,
                sponsor: HEXLOWER.encode(&grant.sponsor()),
                from_ms: slices.start.start_ms(),
                to_ms: slices.end.start_ms(),
                bytes_per_second: bytes * 1000 / Slice::MS,
                used_bytes_per_second: units * u64::from(Voucher::UNIT) * 1000 / (STEPS_AVERAGED * STEP_MS),
                newest_ms: *newest_ms,
                void: end < slices.end && end.0 <= present.max(slices.start.0),
            }
        };
        let grants = self.0.values().map(&mut describe).collect();
        let bytes = fullest_span(&changes, span);
        Budgets { grants, disk_bytes: tidewire_store::Config::size_to_hold(bytes / Grant::PAYMENT_SIZE_MIN, bytes) }
    }
}

/// The most bytes in any so many slices in a row. One such run begins or ends at a change.
fn fullest_span(changes: &BTreeMap<u64, i64>, span: u64) -> u64 {
    // At each change: the slice, the bytes before it, and the bytes for each slice from it on.
    let mut points = vec![(0, 0, 0)];
    for (&slice, &change) in changes {
        let (last, before, rate) = points[points.len() - 1];
        points.push((slice, before + i128::from(slice - last) * rate, rate + i128::from(change)));
    }
    let before = |end: u64| {
        let (slice, before, rate) = points[points.partition_point(|it| it.0 <= end) - 1];
        before + i128::from(end - slice) * rate
    };
    let starts = changes.keys().flat_map(|&slice| [slice, slice.saturating_sub(span)]);
    starts.map(|start| before(start + span) - before(start)).max().unwrap_or(0).try_into().unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_grant_and_its_successor_count_as_one_and_grants_for_the_same_time_add_up() {
        let changes = |all: &[(u64, i64)]| BTreeMap::from_iter(all.iter().copied());
        assert_eq!(fullest_span(&changes(&[]), 100), 0);
        assert_eq!(fullest_span(&changes(&[(1000, 5), (1010, -5)]), 100), 50);
        assert_eq!(fullest_span(&changes(&[(1000, 5), (1500, 0), (2000, -5)]), 100), 500);
        assert_eq!(fullest_span(&changes(&[(1000, 5), (1500, 7), (1520, -7), (2000, -5)]), 100), 640);
    }
}
