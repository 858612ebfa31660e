//! The way from Tidewire to the legacy network, whose nodes drop a child that comes before its parent.

use anyhow::{Context, Result};
use std::time::Duration;
use tidewire_client::{Admission, AdmissionsQuery};
use tidewire_transaction::{Transaction, TransactionId};
use tokio::time::Instant;

use super::{ANSWER_TIMEOUT, Bridge, next_of, within};
use crate::Payment;
use crate::early::Place;
use crate::envelope::{is_full, lasts, nearest_step};
use crate::spreading::SPREADING_TIME;

const LEGACY_FLOOD_MS: u64 = 10_000;
/// Bridges that go by their nodes' peers still differ about the time by so much.
const TIME_SPREAD_MS: u64 = 2_000;
/// By then a new stamp has reached the other bridges' nodes, as a rule.
const FLOOD_TIME: Duration = Duration::from_secs(5);
/// How long a round reads what is [listed again](crate::early).
const RELISTING_TIME: Duration = Duration::from_millis(250);

impl Bridge<'_> {
    /// Notes and passes on these admissions. What came from the legacy node is a repeat there.
    pub(super) async fn carry_to_legacy(&mut self, admitted: Vec<Admission>, is_partial: bool) -> Result<()> {
        let (now_ms, ttl_ms) = (self.now_ms().await?, self.lifetime.ttl_ms);
        let mut payments = self.spreading.take_due();
        for Admission { body, admitted_at_ms, cursor, .. } in admitted {
            let before = (self.read_count, self.cursor.replace(cursor.into()));
            self.read_count += 1;
            let transaction = Transaction::parse(body.context("the node sent no body")?)?;
            let Some(payment) = Payment::carried_by(&transaction) else { continue };
            if is_partial && self.lacks_an_ancestor(&transaction, &payment, now_ms).await? {
                self.orphans.insert(*transaction.id());
            } else if lasts(&self.lifetime, transaction.id(), admitted_at_ms, &payment) {
                self.index.insert(payment.id(), *transaction.id());
                if self.held.is_missing(&payment.id()) && self.carrier(&payment.id(), now_ms).is_some() {
                    self.note_carried(&payment);
                }
            } else if !payment.is_recent(now_ms, ttl_ms) {
                self.short_lived.insert(payment.id(), *transaction.id());
            }
            let created_ms = transaction.id().created_ms;
            self.backlog.note(created_ms, admitted_at_ms, &self.lifetime);
            self.note_unknown_parents(&payment, &transaction, &before);
            // One that has only grown old may have come late, and have children. No legacy node has forgotten it yet.
            let is_remembered = payment.is_recent(created_ms, ttl_ms) && payment.time_ms().abs_diff(now_ms) < ttl_ms;
            if payment.is_recent(now_ms, ttl_ms) || is_remembered || self.early.is_awaited(&payment.id()) {
                let may_double =
                    may_get_another_stamp(&payment, &transaction, now_ms.saturating_add_signed(-self.ahead_ms));
                let spread_for = Duration::from_millis(now_ms.abs_diff(admitted_at_ms)).min(self.in_touch_for());
                let wait = if may_double { SPREADING_TIME.saturating_sub(spread_for) } else { Duration::ZERO };
                let line = self.with_ancestors(payment).await?;
                // Another bridge cannot wrap a misdated ancestor, and would wrap this without it.
                let ancestors_spread_for = Duration::from_millis(now_ms.abs_diff(self.misdated_at_ms));
                let wait =
                    if line.len() > 1 { wait.max(FLOOD_TIME.saturating_sub(ancestors_spread_for)) } else { wait };
                payments.extend(line.into_iter().filter_map(|payment| self.spreading.add(payment, wait)));
                continue;
            }
            // What is about to expire has had its time to cross, and is not worth a word.
            let is_misdated = !payment.is_recent(created_ms, ttl_ms) || created_ms.abs_diff(now_ms) < ttl_ms / 2;
            if is_misdated {
                self.misdated.insert(payment.id(), *transaction.id());
                self.misdated_at_ms = admitted_at_ms;
            }
            if is_misdated || admitted_at_ms >= self.connected_at_ms && payment.is_recent(admitted_at_ms, ttl_ms) {
                self.passed_over += 1;
            }
        }
        self.legacy.send(&payments).await
    }

    /// The node has admitted a payment's parents before it, but for those that its envelope had no room to name.
    fn note_unknown_parents(&mut self, payment: &Payment, envelope: &Transaction, before: &Place) {
        if is_full(envelope) && !self.index.is_sent(&payment.id()) {
            let unknown = payment.parents().iter().filter(|id| self.index.get(id).or(self.misdated.get(id)).is_none());
            unknown.for_each(|parent| self.early.wait_for(*parent, before, envelope.id().created_ms));
        }
    }

    /// Sends those that have had their time to [spread](crate::spreading), and some of what is [listed again](crate::early).
    ///
    /// That is done only when a listing ends in the round in which it began, so that nothing else was sent meanwhile.
    pub(super) async fn send_what_is_due(&mut self) -> Result<()> {
        self.legacy.send(&self.spreading.take_due()).await?;
        let is_new = self.early.listing.is_none();
        if let Some(place) = self.early.due.take_if(|_| is_new) {
            let query = AdmissionsQuery { after: place.1.clone(), partial: true, ..self.query(false) };
            match within(ANSWER_TIMEOUT, self.node.admissions(&query)).await? {
                Ok(listing) => self.early.listing = Some((listing, place)),
                Err(_) => self.early.list_again_from(place),
            }
        }
        let began_at = Instant::now();
        while let Some((mut listing, place)) = self.early.listing.take_if(|_| began_at.elapsed() < RELISTING_TIME) {
            match next_of(&mut listing).await? {
                Ok(Some(admitted)) => {
                    let cursor = admitted.last().map(|last| last.cursor.to_string()).or(place.1);
                    self.early.listing = Some((listing, (place.0, cursor)));
                    self.send_again(admitted).await?;
                }
                Ok(None) if is_new => {}
                _ => self.early.list_again_from(place),
            }
        }
        Ok(())
    }

    async fn send_again(&mut self, admitted: Vec<Admission>) -> Result<()> {
        let transactions = admitted.into_iter().filter_map(|admission| Transaction::parse(admission.body?).ok());
        let carried = transactions.filter_map(|transaction| Payment::carried_by(&transaction));
        // The listing may get ahead of the bridge's own.
        let sent_before =
            carried.filter(|it| self.index.get(&it.id()).is_some() && self.misdated.get(&it.id()).is_none());
        let payments: Vec<_> = sent_before.filter_map(|payment| self.spreading.add(payment, Duration::ZERO)).collect();
        self.legacy.send(&payments).await
    }

    /// A payment, behind any misdated ancestors. A legacy node takes no child without them.
    /// That makes no loop, since they are not recent on their way back either.
    async fn with_ancestors(&mut self, payment: Payment) -> Result<Vec<Payment>> {
        let (mut line, mut payments) = (vec![payment], Vec::new());
        while let Some(child) = line.last() {
            match child.parents().iter().find_map(|parent| self.misdated.remove(parent)) {
                Some(carrier) => {
                    let parent = within(ANSWER_TIMEOUT, self.node.transaction(&carrier)).await??;
                    line.extend(parent.as_ref().and_then(Payment::carried_by));
                }
                None => payments.extend(line.pop()),
            }
        }
        Ok(payments)
    }

    /// Such an envelope reaches nobody, and the node confirms no child of it. So its payment has to be wrapped anew.
    async fn lacks_an_ancestor(&self, envelope: &Transaction, payment: &Payment, now_ms: u64) -> Result<bool> {
        let is_in_doubt = |parent: &TransactionId| {
            parent.created_ms >= self.lifetime.oldest_alive_ms(now_ms) && !self.has_indexed_any(payment, &[*parent])
        };
        for parent in envelope.parents().filter(is_in_doubt) {
            if self.orphans.contains(&parent)
                || !matches!(within(ANSWER_TIMEOUT, self.node.transaction(&parent)).await?, Ok(Some(_)))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) fn has_indexed_any(&self, child: &Payment, among: &[TransactionId]) -> bool {
        child.parents().iter().filter_map(|parent| self.index.get(parent)).any(|carrier| among.contains(&carrier))
    }
}

/// Whether another bridge, which the payment may reach now or in some seconds, would stamp it otherwise than its envelope is.
fn may_get_another_stamp(payment: &Payment, envelope: &Transaction, now_ms: u64) -> bool {
    let stamp_at = |time_ms| envelope.parents().map(|it| it.created_ms).fold(nearest_step(payment, time_ms), u64::max);
    [now_ms.saturating_sub(TIME_SPREAD_MS), now_ms + LEGACY_FLOOD_MS].map(stamp_at) != [envelope.id().created_ms; 2]
}

#[cfg(test)]
mod tests {
    use super::*;

    /// W189.
    #[test]
    fn a_payment_that_is_stamped_over_a_minute_ahead_needs_time_to_spread_too_unless_that_stamp_is_its_parents() {
        const NOON_MS: u64 = 1_800_000_000_000;
        let needs_time = |time_ms, created_ms, parents: &[TransactionId]| {
            let payment = Payment::new(time_ms, &[], b"").unwrap();
            may_get_another_stamp(&payment, &Transaction::new(created_ms, parents, payment.bytes()).unwrap(), NOON_MS)
        };
        let times = [-90_000, -55_000, -45_000, 0, 55_000, 90_000].map(|ms| NOON_MS.saturating_add_signed(ms));
        assert_eq!(times.map(|ms| needs_time(ms, ms, &[])), [true, true, false, false, false, true]);
        let parent = TransactionId { created_ms: NOON_MS + 90_000, hash: [0; 32] };
        assert!(!needs_time(NOON_MS, parent.created_ms, &[parent]));
    }
}
