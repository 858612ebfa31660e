//! What clients have sent and been told, and the check of each node against that.

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tidewire_client::{AdmissionsQuery, Answer, Client, Error};
use tidewire_grants::{Budget, Voucher};
use tidewire_transaction::{Slice, Transaction, TransactionId};
use tokio::time::{Instant, sleep};

use crate::node::Node;
use crate::sponsors::PAYMENT_UNITS;

const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// Delivery may take so long, so until then another node may not know of a payment.
const DELIVERY_TIME: Duration = Duration::from_secs(10);
/// A pool may hold one batch beyond a budget.
const BATCH_MAX: u64 = 1000;

#[derive(Default)]
pub struct Record {
    /// Each with its node, and when it was told.
    pub accepted: Vec<(TransactionId, usize, Instant)>,
    /// The stamps of each account that the owner has begun to revoke, or a thief to use.
    pub doomed: BTreeMap<u16, Range<u64>>,
    pub budgets: BTreeMap<u16, Budget>,
    /// When the last partition or downtime ended, or `None` during one.
    pub calm_since: Option<Instant>,
    /// How often sound payments got it, by reason.
    pub busy: BTreeMap<String, u64>,
    pub reads: u64,
    pub wrong: Vec<String>,
}

/// What one node holds.
pub struct Holdings {
    /// From its stamp to its admission, for each payment of a sound grant.
    pub delays: Vec<Duration>,
    pub beyond_budgets: u64,
}

impl Record {
    pub fn is_doomed(&self, id: &TransactionId) -> bool {
        self.doomed.get(&Voucher::of(id).account).is_some_and(|stamps| stamps.contains(&id.created_ms))
    }

    /// Fails unless the node holds just the sound transactions that were accepted, and of others no more than their budgets.
    pub async fn check(&self, node: &Node) -> Result<Holdings> {
        let (mut sound, mut delays, mut counts) = (BTreeSet::new(), Vec::new(), BTreeMap::<(u16, Slice), u64>::new());
        let mut listing =
            node.client.admissions(&AdmissionsQuery { partial: true, ..AdmissionsQuery::default() }).await?;
        while let Some(admissions) = listing.next().await? {
            for (id, admitted_at_ms) in admissions.iter().map(|it| (it.id, it.admitted_at_ms)) {
                if self.is_doomed(&id) {
                    *counts.entry((Voucher::of(&id).account, id.slice())).or_default() += 1;
                } else if sound.insert(id) {
                    delays.push(Duration::from_millis(admitted_at_ms.saturating_sub(id.created_ms)));
                }
            }
        }
        let expected = BTreeSet::from_iter(self.accepted.iter().map(|it| it.0).filter(|id| !self.is_doomed(id)));
        let (lost, others) = (expected.difference(&sound).count(), sound.difference(&expected).count());
        ensure!(
            sound == expected,
            "{node} lacks {lost} of {} sound transactions, and has {others} others",
            expected.len()
        );
        let mut beyond = BTreeMap::<u16, u64>::new();
        for ((account, _), count) in counts {
            *beyond.entry(account).or_default() +=
                count.saturating_sub((self.budgets[&account].units / PAYMENT_UNITS).into());
        }
        let beyond_budgets = beyond.into_values().max().unwrap_or(0);
        ensure!(beyond_budgets <= BATCH_MAX, "{node} holds {beyond_budgets} payments beyond a budget");
        Ok(Holdings { delays, beyond_budgets })
    }
}

/// Sends a batch to one node until each member is accepted or void.
pub async fn submit(record: Arc<Mutex<Record>>, (number, client): (usize, Client), mut batch: Vec<Transaction>) {
    while !batch.is_empty() {
        if let Ok(answers) = client.submit_batch(&batch).await {
            let (mut record, mut answers) = (record.lock(), answers.into_iter());
            batch.retain(|transaction| {
                let id = *transaction.id();
                match answers.next() {
                    Some(Answer::Accepted { .. }) => record.accepted.push((id, number, Instant::now())),
                    Some(Answer::Void { .. }) if record.is_doomed(&id) => {}
                    Some(Answer::Busy { detail }) => {
                        *record.busy.entry(format!("{detail:.60}")).or_default() += u64::from(!record.is_doomed(&id));
                        return true;
                    }
                    answer => record.wrong.push(format!("node {number} answered {id} with {answer:?}")),
                }
                false
            });
        }
        if !batch.is_empty() {
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// Asks a node for the accepted transaction at this place in the record.
pub async fn read(record: Arc<Mutex<Record>>, (number, client): (usize, Client), place: usize) {
    let ((id, origin, accepted_at), asked_at) = (record.lock().accepted[place], Instant::now());
    let (answer, mut record) = (client.transaction(&id).await, record.lock());
    let has_had_time = record.calm_since.is_some_and(|since| asked_at >= since.max(accepted_at) + DELIVERY_TIME);
    let is_wrong = match answer {
        Ok(None) => number == origin || has_had_time,
        Err(Error::Refused { status: 410, .. }) => number == origin || !record.is_doomed(&id),
        _ => false,
    };
    record.reads += 1;
    record
        .wrong
        .extend(is_wrong.then(|| format!("node {number} gave {answer:?} for {id}, which node {origin} accepted")));
}
