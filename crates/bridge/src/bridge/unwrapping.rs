//! The way from Tidewire to the legacy network, whose nodes drop a child that comes before its parent.

use anyhow::{Context, Result};
use std::time::Duration;
use tidewire_client::Admission;
use tidewire_transaction::{Transaction, TransactionId};
use tracing::warn;

use super::{ANSWER_TIMEOUT, Bridge, within};
use crate::Payment;
use crate::envelope::{lasts, stamp};
use crate::spreading::SPREADING_TIME;

/// By then a new stamp has reached the other bridges' nodes, as a rule.
const FLOOD_TIME: Duration = Duration::from_secs(5);

impl Bridge<'_> {
    /// Notes and passes on these admissions. What came from the legacy node is a repeat there.
    pub(super) async fn carry_to_legacy(&mut self, admitted: Vec<Admission>, is_partial: bool) -> Result<()> {
        let (now_ms, ttl_ms) = (self.now_ms().await?, self.lifetime.ttl_ms);
        let mut payments = self.spreading.take_due();
        for Admission { body, admitted_at_ms, cursor, .. } in admitted {
            self.cursor = Some(cursor.into());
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
            if !self.limits.allow(&payment) {
                self.oversized.insert(payment.id(), (), now_ms);
                self.pass_over(&transaction, "it is beyond that network's limits");
                continue;
            } else if payment.parents().iter().any(|parent| self.oversized.contains(parent)) {
                // It is sent all the same, in case the legacy network's limits are higher than the bridge was told.
                self.oversized.insert(payment.id(), (), now_ms);
                self.pass_over(&transaction, "an ancestor is beyond that network's limits");
            }
            // One that has only grown old may have come late, and have children. No legacy node has forgotten it yet.
            let is_remembered = payment.is_recent(created_ms, ttl_ms) && payment.time_ms().abs_diff(now_ms) < ttl_ms;
            if payment.is_recent(now_ms, ttl_ms) || is_remembered {
                let may_double = created_ms != stamp(&payment, transaction.parents());
                let spread_for = Duration::from_millis(now_ms.abs_diff(admitted_at_ms));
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
                self.pass_over(&transaction, "its time is too far from now");
            }
        }
        self.legacy.send(&payments).await
    }

    fn pass_over(&mut self, transaction: &Transaction, reason: &str) {
        warn!(transaction = %transaction.id(), "not carried to the legacy network: {reason}");
        self.passed_over += 1;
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
