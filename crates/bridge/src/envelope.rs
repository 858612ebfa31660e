//! How a payment becomes a transaction. Bridges and wallets must all do this alike.
//!
//! The stamp is the time in the payment, however late or early that is. So no clock has a say, and all who wrap a payment
//! make the same bytes. A node takes a stamp that is far from its own clock only as an import.

use tidewire::{Refusal, Validator};
use tidewire_transaction::{Invalid, Lifetime, Transaction, TransactionId};

use crate::Payment;

/// Bridges and wallets of the release before this one moved a stamp towards the present, in whole steps of this size.
const STEP_MS: u64 = 120_000;

/// Wraps a payment, given the transactions that carry its parents, in the order that it names them.
///
/// A parent more than `ttl_ms` older than the stamp is left out, as Tidewire requires.
pub fn envelope(payment: &Payment, parents: &[TransactionId], ttl_ms: u64) -> Result<Transaction, Invalid> {
    let created_ms = stamp(payment, parents.iter().copied());
    let mut named = Vec::with_capacity(parents.len());
    for parent in parents {
        if created_ms - parent.created_ms <= ttl_ms && !named.contains(parent) {
            named.push(*parent);
        }
    }
    Transaction::new(created_ms, &named, payment.bytes())
}

pub(crate) fn stamp(payment: &Payment, parents: impl Iterator<Item = TransactionId>) -> u64 {
    parents.map(|parent| parent.created_ms).fold(payment.time_ms(), u64::max)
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
///
/// It also takes the stamps that the release before this one chose, since to change a rule is to make a new network.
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
    use crate::legacy::Limits;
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
        let child = envelope(&payment, &[latest, too_old, oldest, latest], TTL_MS).unwrap();
        assert_eq!((child.id().created_ms, child.parents().collect()), (NOON_MS + 5, vec![latest, oldest]));
        assert!(SignedStamps.check(&child).is_ok());
        assert!(SignedStamps.check(&Transaction::new(NOON_MS + 6, &[latest], payment.bytes()).unwrap()).is_err());
    }

    /// N49.
    #[test]
    fn the_largest_payment_has_room_to_name_the_most_parents() {
        let Limits { legacy_size_max, legacy_parents_max } = Limits::default();
        let parents = Vec::from_iter((0..legacy_parents_max as u64).map(|early_ms| stamped(NOON_MS - early_ms)));
        let payment = Payment::parse(vec![0; legacy_size_max].into()).unwrap();
        let child = envelope(&payment, &parents, TTL_MS).unwrap();
        assert_eq!((legacy_size_max, child.parents().len(), child.size()), (62_966, 64, Transaction::SIZE_MAX));
    }

    proptest! {
        #[test]
        fn a_bridges_envelope_has_its_payments_time_and_lasts_whenever_it_comes(ahead_ms in -3_599_999..3_600_000i64) {
            let payment = Payment::new(NOON_MS.saturating_add_signed(ahead_ms), &[], b"").unwrap();
            let wrapped = envelope(&payment, &[], TTL_MS).unwrap();
            prop_assert!(wrapped.id().created_ms == payment.time_ms() && SignedStamps.check(&wrapped).is_ok());
            prop_assert!(lasts(&Lifetime::default(), wrapped.id(), NOON_MS + TTL_MS, &payment));
            prop_assert!(!payment.is_recent(Lifetime::default().expires_at_ms(wrapped.id().created_ms), TTL_MS));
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
    }
}
