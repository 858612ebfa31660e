//! What a node adds on a network with an owner, whose sponsors pay under [grants](tidewire_grants).
//!
//! The protocol knows nothing of grants. To it, the pool *contains every void ID and lists none*. So a void payment is not admitted,
//! compared or waited for as a parent, and nothing is evicted. Nodes agree because they pass on the evidence of each void, ahead
//! of anything that they say under it.
//!
//! | Part       | Thread | Job                                                        |
//! |------------|--------|------------------------------------------------------------|
//! | [`Owner`]  | any    | the validity rule, and the voids that the node knows       |
//! | [`Known`]  | any    | all evidence, and which of it is in force                  |
//! | [`Warden`] | relay  | takes evidence, saves it, and hands out work to readers    |
//! | `lookout`  | relay  | finds vouchers that are used twice, and revocations        |
//! | `view`     | relay  | the pool without what is void                              |
//! | `usage`    | relay  | how much of its budget each sponsor uses                   |

mod known;
mod lookout;
mod usage;
mod view;
mod warden;

use data_encoding::HEXLOWER;
use sha2::{Digest, Sha256};
use std::borrow::Cow;
use std::sync::Arc;
use tidewire_grants::{Evidence, Network, Rule, Void, Voucher};
use tidewire_transaction::{Transaction, TransactionId};
use tokio::sync::watch;

use crate::{Config, Refusal, StartError, Validator};
pub(crate) use known::{Filed, Known};
pub(crate) use usage::Budgets;
pub(crate) use warden::{Finished, Warden};

/// The same on every node. All of the evidence fits into half of a link's queue.
pub(crate) const VOIDS_MAX: usize = 1024;

/// What all threads know of the owner.
#[derive(Debug)]
pub(crate) struct Owner {
    pub key: [u8; 32],
    /// The name that signatures cover. The one that the node greets with has the rule's added.
    pub network: String,
    rule: Rule,
    rule_name: String,
    /// The network's own rule for payments, if it has one too.
    terms: Option<Arc<dyn Validator>>,
    known: watch::Sender<Known>,
    /// The last edition that is on the disk.
    saved: watch::Sender<u64>,
}

impl Owner {
    /// If the settings name an owner, this makes its rule their validator.
    pub fn install(config: &mut Config) -> Result<Option<Arc<Self>>, StartError> {
        let Some(key) = config.owner else { return Ok(None) };
        let (network, terms) = (config.relay.network.to_string(), config.validator.take());
        let rule = Rule::new(Network::new(&network, key).or(Err(StartError::Owner))?);
        // A greeting has no room for two names.
        let named =
            terms.as_ref().map_or(key, |it| Sha256::new().chain_update(key).chain_update(it.name()).finalize().into());
        let rule_name = format!("owner-{}", HEXLOWER.encode(&named[..4]));
        let (known, saved) = (watch::Sender::new(Known::new()), watch::Sender::new(0));
        let owner = Arc::new(Self { key, network, rule, rule_name, terms, known, saved });
        config.validator = Some(owner.clone());
        Ok(Some(owner))
    }

    /// Checks evidence that a peer has sent, or a file holds.
    pub fn evidence(&self, bytes: &[u8]) -> Option<Evidence> {
        Evidence::check(&self.rule, bytes).ok()
    }

    pub fn known(&self) -> Known {
        self.known.borrow().clone()
    }

    pub fn edition(&self) -> u64 {
        self.known.borrow().edition
    }

    pub fn is_void(&self, id: &TransactionId) -> bool {
        self.known.borrow().covers(id)
    }

    /// Whether this node has had no room to put that void in force.
    pub fn is_unheeded(&self, void: Void) -> bool {
        self.known.borrow().is_unheeded(void)
    }

    /// Ends once that transaction is void.
    pub async fn until_void(&self, id: &TransactionId) {
        _ = self.known.subscribe().wait_for(|known| known.covers(id)).await;
    }

    /// Ends once the disk has every void that is known now.
    pub async fn until_saved(&self) {
        let edition = self.edition();
        _ = self.saved.subscribe().wait_for(|&saved| saved >= edition).await;
    }

    /// The network's own rule, if it is to see this transaction. A revocation has no terms.
    fn rule_for_terms_of(&self, transaction: &Transaction) -> Option<&dyn Validator> {
        self.terms.as_deref().filter(|_| !is_revocation(transaction.id()))
    }
}

impl Validator for Owner {
    fn name(&self) -> &str {
        &self.rule_name
    }

    fn check(&self, transaction: &Transaction) -> Result<(), Refusal> {
        self.rule.check(transaction).map_err(|rule| Refusal::new(rule.to_string()))?;
        self.rule_for_terms_of(transaction).map_or(Ok(()), |rule| rule.check(transaction))
    }

    fn all_pass(&self, transactions: &[Transaction]) -> bool {
        let terms_pass = |rule: &dyn Validator| {
            let payments = Vec::from_iter(transactions.iter().filter(|it| !is_revocation(it.id())).cloned());
            rule.all_pass(&payments) || payments.iter().all(|it| rule.check(it).is_ok())
        };
        self.rule.all_pass(transactions) && self.terms.as_deref().is_none_or(terms_pass)
    }

    fn key_size(&self) -> Option<usize> {
        self.terms.as_ref()?.key_size()
    }

    fn key<'a>(&self, transaction: &'a Transaction) -> Option<Cow<'a, [u8]>> {
        self.rule_for_terms_of(transaction)?.key(transaction)
    }
}

/// Of a transaction that has passed the owner's rule.
pub(crate) fn is_revocation(id: &TransactionId) -> bool {
    Voucher::of(id) == Voucher::OWNERS
}
