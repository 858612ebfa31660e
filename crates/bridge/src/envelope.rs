//! How a payment becomes a transaction. Bridges and wallets must all do this alike.
//!
//! The stamp is the time in the payment. But a node refuses a stamp that is over two minutes from its clock, and a
//! payment may be late, or its payer's clock wrong. So the stamp moves towards the present in whole *steps* of two
//! minutes. Two bridges then differ only if a half step falls between the moments at which they look, which never happens
//! to a payment that both see within a minute of its time.
//!
//! No rule that goes by arrival alone can do as well: its answer must change at some moment, and two bridges can always
//! be on either side of that. `journal/bridge.md` has the measurements.

use std::collections::BTreeSet;
use tidewire::{Refusal, Validator};
use tidewire_transaction::{Invalid, Lifetime, Transaction, TransactionId};

use crate::Payment;

/// No more than `max-clock-error`, so that the nearest step leaves half of that in which to have it accepted.
pub(crate) const STEP_MS: u64 = 120_000;

/// Wraps a payment at `now_ms`, given the transactions that carry its parents, in the order that it names them.
///
/// A parent more than `ttl_ms` older than the stamp is left out, as Tidewire requires. Any other is still held for as long
/// as a node would accept this stamp, so it makes no difference whether the caller remembers what has expired.
///
/// If there are more parents than fit, it names the latest. Submit it only once the others have been accepted.
pub fn envelope(
    payment: &Payment,
    parents: &[TransactionId],
    now_ms: u64,
    ttl_ms: u64,
) -> Result<Transaction, Invalid> {
    let room = Transaction::SIZE_MAX.saturating_sub(Transaction::size_of(0, payment.bytes().len()));
    let count_max = Transaction::PARENTS_MAX.min(room / (Transaction::size_of(1, 0) - Transaction::size_of(0, 0)));
    let latest: BTreeSet<_> = BTreeSet::from_iter(parents).into_iter().rev().take(count_max).collect();
    let created_ms = latest.iter().map(|parent| parent.created_ms).fold(nearest_step(payment, now_ms), u64::max);
    let mut named = Vec::with_capacity(parents.len());
    for parent in parents.iter().filter(|parent| latest.contains(parent)) {
        if created_ms - parent.created_ms <= ttl_ms && !named.contains(parent) {
            named.push(*parent);
        }
    }
    Transaction::new(created_ms, &named, payment.bytes())
}

/// Whether it has no room to name another parent.
pub(crate) fn is_full(envelope: &Transaction) -> bool {
    let count = envelope.parents().count();
    count == Transaction::PARENTS_MAX
        || Transaction::size_of(count + 1, envelope.payload().len()) > Transaction::SIZE_MAX
}

pub(crate) fn nearest_step(payment: &Payment, now_ms: u64) -> u64 {
    let (latest_ms, phase_ms) = (now_ms + STEP_MS / 2, payment.time_ms() % STEP_MS);
    latest_ms - latest_ms.saturating_sub(phase_ms) % STEP_MS
}

/// Whether an envelope is held for as long as a bridge's would be. If any other counted as carrying its payment, an attacker
/// who was first to wrap that could have it expire early, even before it had spread.
///
/// That is a whole `ttl` from the payment's time, and for as long as it may cross. A payment that is dated ahead gets its
/// `ttl` from when it is wrapped. No stamp shows when that was, so this goes by when the bridge's own node admitted it.
pub(crate) fn lasts(lifetime: &Lifetime, carrier: &TransactionId, admitted_at_ms: u64, payment: &Payment) -> bool {
    let whole_life_ms = payment.time_ms().min(admitted_at_ms).saturating_add(lifetime.ttl_ms);
    let last_crossing_ms = payment.time_ms().saturating_add(lifetime.ttl_ms / 2);
    lifetime.expires_at_ms(carrier.created_ms) >= whole_life_ms.max(last_crossing_ms)
}

/// A validity rule that refuses a stamp that [`envelope`] could not have chosen.
///
/// A wallet that stamps by the clock, as `tidewire submit` does, would otherwise have its payment carried to the legacy
/// network by one bridge, and brought back in a second envelope by another. This tells it so at once.
#[derive(Debug)]
pub struct SignedStamps;

impl Validator for SignedStamps {
    fn name(&self) -> &str {
        "signed-stamps-1"
    }

    fn check(&self, transaction: &Transaction) -> Result<(), Refusal> {
        let payment = Payment::carried_by(transaction).ok_or_else(|| Refusal::new("the payload is not a payment"))?;
        let created_ms = transaction.id().created_ms;
        let is_a_parents = transaction.parents().any(|parent| parent.created_ms == created_ms);
        if is_a_parents || created_ms.abs_diff(payment.time_ms()).is_multiple_of(STEP_MS) {
            return Ok(());
        }
        Err(Refusal::new("stamp it with the payment's own time, or with its latest parent's stamp if that is later"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    const NOON_MS: u64 = 1_800_000_000_000;
    const TTL_MS: u64 = 7_200_000;

    fn stamped(created_ms: u64) -> TransactionId {
        TransactionId { created_ms, hash: [0; 32] }
    }

    #[test]
    fn a_child_is_stamped_no_earlier_than_its_parents_and_names_each_that_is_young_enough_once() {
        let payment = Payment::new(NOON_MS, &[], b"").unwrap();
        let [latest, oldest, too_old] = [NOON_MS + 5, NOON_MS + 5 - TTL_MS, NOON_MS + 4 - TTL_MS].map(stamped);
        let child = envelope(&payment, &[latest, too_old, oldest, latest], NOON_MS, TTL_MS).unwrap();
        assert_eq!((child.id().created_ms, child.parents().collect()), (NOON_MS + 5, vec![latest, oldest]));
        assert!(SignedStamps.check(&child).is_ok());
        assert!(SignedStamps.check(&Transaction::new(NOON_MS + 6, &[latest], payment.bytes()).unwrap()).is_err());
    }

    #[test]
    fn of_more_parents_than_fit_the_latest_are_named() {
        let parents: Vec<_> = (1..=65).rev().map(|late_ms| stamped(NOON_MS + late_ms)).collect();
        for (terms, count) in [(0, 64), (65_437, 2), (65_517, 0)] {
            let payment = Payment::new(NOON_MS, &[], &vec![0; terms]).unwrap();
            let child = envelope(&payment, &parents, NOON_MS, TTL_MS).unwrap();
            assert!(child.parents().eq(parents[..count].iter().copied()) && SignedStamps.check(&child).is_ok());
        }
    }

    #[test]
    #[should_panic(expected = "N49")]
    fn nor_should_a_payment_be_too_large_for_any_envelope() {
        envelope(&Payment::new(NOON_MS, &[], &vec![0; 70_000]).unwrap(), &[], NOON_MS, TTL_MS).expect("N49");
    }

    proptest! {
        #[test]
        fn a_bridges_envelope_lasts_if_it_comes_within_a_minute_or_is_not_dated_ahead(ahead_ms in -3_599_999..3_600_000i64) {
            let payment = Payment::new(NOON_MS.saturating_add_signed(ahead_ms), &[], b"").unwrap();
            let wrapped = envelope(&payment, &[], NOON_MS, TTL_MS).unwrap();
            let delay_ms = if ahead_ms <= 60_000 { TTL_MS } else { 60_000 };
            prop_assert!(lasts(&Lifetime::default(), wrapped.id(), NOON_MS + delay_ms, &payment));
        }

        #[test]
        fn none_lasts_that_is_stamped_well_before_both_its_payment_and_its_arrival(
            ahead_ms in -3_599_999..3_600_000i64,
            early_ms in STEP_MS + 1..TTL_MS,
        ) {
            let payment = Payment::new(NOON_MS.saturating_add_signed(ahead_ms), &[], b"").unwrap();
            let carrier = stamped(payment.time_ms().min(NOON_MS) - early_ms);
            prop_assert!(!lasts(&Lifetime::default(), &carrier, NOON_MS, &payment));
        }

        #[test]
        fn all_who_see_a_payment_within_a_minute_stamp_it_with_its_time(time_ms in NOON_MS..2 * NOON_MS, age_ms in -59_999..60_000i64) {
            let payment = Payment::new(time_ms, &[], b"").unwrap();
            let wrapped = envelope(&payment, &[], time_ms.saturating_add_signed(age_ms), TTL_MS).unwrap();
            prop_assert_eq!(wrapped.id().created_ms, time_ms);
        }

        #[test]
        fn an_envelope_is_acceptable_and_outlives_its_payments_right_to_cross(time_ms in NOON_MS - TTL_MS..NOON_MS + TTL_MS) {
            let payment = Payment::new(time_ms, &[], b"").unwrap();
            let wrapped = envelope(&payment, &[], NOON_MS, TTL_MS).unwrap();
            prop_assert!(wrapped.id().created_ms.abs_diff(NOON_MS) <= STEP_MS / 2 && SignedStamps.check(&wrapped).is_ok());
            let expires_at_ms = Lifetime::default().expires_at_ms(wrapped.id().created_ms);
            prop_assert!(!(payment.is_recent(NOON_MS, TTL_MS) && payment.is_recent(expires_at_ms, TTL_MS)));
        }
    }
}
