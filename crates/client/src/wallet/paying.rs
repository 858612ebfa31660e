//! From the endorsement to a node's OK, and when a payment is signed again.

use tidewire_transaction::Transaction;
use tokio::time::{Instant, sleep};

use super::{PayError, Payment, REST_MAX, REST_MIN, Wallet};
use crate::{Network, Receipt, SubmitError};

impl Wallet {
    /// Has a payment endorsed, and sends it until a node accepts it.
    ///
    /// If its grant is void, it is signed again. A ledger may then see both, as [`Receipt::superseded`] says, and no error
    /// says that nothing was done. It is also signed again if nodes refuse its sponsor's time, and none can hold it.
    pub async fn pay(&self, nodes: &Network, payment: Payment<'_>) -> Result<Receipt, PayError> {
        self.pay_noting(nodes, payment, |_| ()).await
    }

    /// The same, and shows each endorsed transaction to `note` before it is sent, for a payer that may be interrupted.
    pub async fn pay_noting(
        &self,
        nodes: &Network,
        payment: Payment<'_>,
        mut note: impl FnMut(&Transaction),
    ) -> Result<Receipt, PayError> {
        let (mut rest, mut voided, mut failure) = (REST_MIN, Vec::new(), None);
        let (mut tries, mut failing_since) = (0, None);
        loop {
            let (transaction, sponsor) = match self.endorse_each(&[payment]).await.remove(0) {
                Ok(endorsed) => endorsed,
                Err(error) => return Err(failure.map_or(error.into(), |it| after_voids(voided, it).into())),
            };
            note(&transaction);
            let error = match nodes.submit_fresh(&transaction).await {
                Ok(receipt) => {
                    return Ok(Receipt { superseded: voided.iter().map(|it| *it.id()).collect(), ..receipt });
                }
                Err(error) => error,
            };
            let (blames_the_sponsor, may_sign_again) = match &error {
                SubmitError::Void(_) => (true, true),
                SubmitError::Unconfirmed { why, .. } => (why.is_outdated() || why.is_misdated(), why.is_misdated()),
                SubmitError::Invalid(_) => (false, false),
            };
            voided.extend(matches!(error, SubmitError::Void(_)).then_some(transaction));
            if blames_the_sponsor {
                self.pass_over(sponsor);
            }
            tries += 1;
            let is_late = failing_since.get_or_insert_with(Instant::now).elapsed() >= self.patience;
            if !may_sign_again || is_late && tries >= self.shared.sponsors.len() {
                return Err(after_voids(voided, error).into());
            }
            failure = Some(error);
            sleep(rest).await;
            rest = REST_MAX.min(2 * rest);
        }
    }
}

/// Whatever has become of the last try, a ledger may have seen the void ones.
fn after_voids(mut voided: Vec<Transaction>, error: SubmitError) -> SubmitError {
    let ids = Vec::from_iter(voided.iter().map(|it| it.id().to_string())).join(", ");
    match error {
        _ if voided.is_empty() => error,
        SubmitError::Void(detail) => SubmitError::Void(format!("{detail}. A ledger may have seen {ids}")),
        SubmitError::Unconfirmed { sent, why } if !why.is_final() && !why.is_misdated() => {
            voided.extend(sent);
            SubmitError::Unconfirmed { sent: voided, why }
        }
        SubmitError::Unconfirmed { why, .. } => {
            after_voids(voided, SubmitError::Void(format!("its next try has failed: {why}")))
        }
        SubmitError::Invalid(rule) => {
            after_voids(voided, SubmitError::Void(format!("its next try has failed: {rule}")))
        }
    }
}
