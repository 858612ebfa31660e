//! The way from the legacy network to Tidewire: wrapping payments, and submitting them in batches.

use anyhow::Result;
use std::collections::HashMap;
use std::time::Duration;
use tidewire_client::{Answer, BATCH_BYTES_MAX, BATCH_LENGTH_MAX};
use tidewire_transaction::{Invalid, Transaction, TransactionId};
use tokio::time::Instant;
use tracing::warn;

use super::{ANSWER_TIMEOUT, Bridge, within};
use crate::envelope::nearest_step;
use crate::status::Times;
use crate::{Payment, PaymentId, envelope};

/// A batch has so much longer than [`ANSWER_TIMEOUT`], which is enough at 8 kbit/s.
const UPLOAD_TIME_PER_BYTE: Duration = Duration::from_millis(1);
/// How long a node lets a batch of any size take to arrive.
const UPLOAD_TIME_MAX: Duration = Duration::from_secs(60);
/// Batches are sized to take so long at most, or a backlog would never get through a thin line.
const BATCH_TIME: Duration = Duration::from_secs(15);
/// The first batch ends with the payment that takes it past this. That is [`BATCH_TIME`] at 8 kbit/s.
pub(super) const BATCH_BYTES_MIN: usize = 15_000;
/// A small batch may pass as a burst, and so says little about a much larger one.
const BATCH_GROWTH_MAX: f64 = 4.0;

/// Why a payment is not wrapped.
enum Hindrance {
    Invalid(Invalid),
    /// For this parent, or else for its time.
    Waits(Option<PaymentId>),
}

impl Bridge<'_> {
    /// Submits a batch of what is waiting. Returns whether the node had a final answer for all of it.
    pub(super) async fn carry_to_tidewire(&mut self, times: &Times) -> Result<bool> {
        self.replays.advance(&mut self.held, &mut self.waiting, times.node_ms, self.lifetime.ttl_ms)?;
        self.held.release_if_due(&mut self.waiting);
        let (payments, transactions) = self.wrap_batch(times);
        if transactions.is_empty() {
            return Ok(true);
        }
        let size: usize = transactions.iter().map(Transaction::size).sum();
        let upload_time = UPLOAD_TIME_MAX.min(UPLOAD_TIME_PER_BYTE * size as u32);
        let sent_at = Instant::now();
        let answers = within(ANSWER_TIMEOUT + upload_time, self.node.submit_batch(&transactions)).await??;
        self.batch_bytes = next_batch_bytes(size, sent_at.elapsed());
        let mut is_final = true;
        for (payment, answer) in payments.into_iter().zip(answers).rev() {
            match answer {
                Answer::Accepted { id, .. } => {
                    self.index.insert(payment.id(), id);
                    self.note_carried(&payment);
                }
                Answer::Invalid { detail } => {
                    warn!("{} cannot cross: {detail}", payment.id());
                    self.held.settle(&payment.id(), &mut self.waiting);
                }
                answer @ (Answer::Busy { .. } | Answer::Clock { .. } | Answer::MissingParents { .. }) => {
                    if matches!(answer, Answer::MissingParents { missing } if self.has_indexed_any(&payment, &missing))
                    {
                        self.damage_found = None;
                    }
                    self.held.put_back(payment, &mut self.waiting);
                    is_final = false;
                }
            }
        }
        Ok(is_final)
    }

    /// The node has an envelope for a payment that the legacy node has sent.
    pub(super) fn note_carried(&mut self, payment: &Payment) {
        self.index.note_sent(payment);
        self.held.settle(&payment.id(), &mut self.waiting);
    }

    /// An envelope that is stamped too far ahead for a client does not count. Only a peer can have brought it, and the
    /// node would refuse every child that named it. So its payment is wrapped anew, if it can still cross.
    pub(super) fn carrier(&self, payment: &PaymentId, now_ms: u64) -> Option<TransactionId> {
        self.index.get(payment).filter(|carrier| carrier.created_ms <= now_ms + self.lifetime.max_clock_error_ms)
    }

    /// Takes payments from the front of the queue until a batch is full, and wraps those that Tidewire lacks.
    fn wrap_batch(&mut self, times: &Times) -> (Vec<Payment>, Vec<Transaction>) {
        let (mut payments, mut transactions, mut wrapped) = (Vec::new(), Vec::new(), HashMap::new());
        let (mut size, mut passed_over) = (0, 0);
        while size <= self.batch_bytes.min(BATCH_BYTES_MAX - 4 - Transaction::SIZE_MAX)
            && transactions.len() < BATCH_LENGTH_MAX
            && let Some(payment) = self.waiting.pop_front()
        {
            let id = payment.id();
            self.early.note_sent_back(&id);
            self.spreading.note_arrived(&id);
            if !payment.is_recent(times.node_ms, self.lifetime.ttl_ms) {
                passed_over += 1;
            } else if self.carrier(&id, times.node_ms).is_some() {
                self.index.note_sent(&payment);
            } else if !wrapped.contains_key(&id) {
                match self.wrap(&payment, &wrapped, times) {
                    Ok(transaction) => {
                        size += 4 + transaction.size();
                        wrapped.insert(id, *transaction.id());
                        payments.push(payment);
                        transactions.push(transaction);
                    }
                    Err(Hindrance::Invalid(rule)) => warn!("{id} cannot cross: {rule}"),
                    Err(Hindrance::Waits(parent)) => {
                        self.held.add(payment, parent);
                        continue;
                    }
                }
            }
            self.held.settle(&id, &mut self.waiting);
        }
        if passed_over > 0 {
            warn!("passed over {passed_over} payments whose time is too far from now");
        }
        (payments, transactions)
    }

    /// A parent has come from the legacy node before its child. So one that is neither held, nor in the index or the batch,
    /// has expired or could not cross, and the envelope does without it.
    ///
    /// Some have to wait, with their descendants: for a stamp that the node takes, for an envelope that it may be about to
    /// get, or for the OK of a parent that their own has no room to name.
    fn wrap(
        &self,
        payment: &Payment,
        batch: &HashMap<PaymentId, TransactionId>,
        times: &Times,
    ) -> Result<Transaction, Hindrance> {
        if let Some(parent) = payment.parents().iter().rfind(|parent| self.held.contains(parent)) {
            return Err(Hindrance::Waits(Some(*parent)));
        }
        let latest_ms = times.node_ms + self.lifetime.max_clock_error_ms;
        let short_lived = |id: &PaymentId| self.short_lived.get(id).filter(|it| it.created_ms <= latest_ms);
        let carrier =
            |id: &PaymentId| self.carrier(id, times.node_ms).or(batch.get(id).copied()).or_else(|| short_lived(id));
        let parents: Vec<_> = payment.parents().iter().filter_map(carrier).collect();
        let now_ms = times.for_wrapping(payment);
        let transaction = envelope(payment, &parents, now_ms, self.lifetime.ttl_ms).map_err(Hindrance::Invalid)?;
        let is_unnamed = |id: &TransactionId| transaction.parents().all(|it| it != *id);
        if let Some(parent) = payment.parents().iter().find(|parent| batch.get(parent).is_some_and(is_unnamed)) {
            return Err(Hindrance::Waits(Some(*parent)));
        }
        let partial_for = self.partial_since.map(|since| since.elapsed());
        let may_be_coming = nearest_step(payment, now_ms) != payment.time_ms()
            && self.backlog.is_coming(partial_for, times.node_ms, &self.lifetime);
        if may_be_coming || !times.allow(transaction.id().created_ms) {
            Err(Hindrance::Waits(None))
        } else {
            Ok(transaction)
        }
    }
}

/// The size at which a batch is full, after one of this size has taken so long.
fn next_batch_bytes(size: usize, took: Duration) -> usize {
    let growth = BATCH_TIME.div_duration_f64(took).min(BATCH_GROWTH_MAX);
    BATCH_BYTES_MIN.max((size as f64 * growth) as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_grow_to_what_a_line_carries_well_within_the_nodes_minute() {
        for bytes_per_second in [1000, 21_500, 250_000] {
            let time = |size: usize| Duration::from_secs_f64(0.2 + size as f64 / f64::from(bytes_per_second));
            let sizes = std::iter::successors(Some(BATCH_BYTES_MIN), |&size| Some(next_batch_bytes(size, time(size))));
            let times: Vec<_> = sizes.take(6).map(time).collect();
            assert!(times.iter().all(|&time| time < UPLOAD_TIME_MAX / 3) && times[5] > BATCH_TIME / 2, "{times:?}");
        }
    }
}
