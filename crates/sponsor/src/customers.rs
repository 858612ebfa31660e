//! Who may ask for endorsements.

use anyhow::{Result, bail, ensure};
use sha2::{Digest, Sha256};
use std::collections::{HashMap, HashSet};
use std::num::NonZeroU64;
use std::sync::Arc;
use tidewire_grants::keys::PublicKey;

/// A wallet, or a gateway for many payers.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Customer {
    /// For the metrics, and for keeping its counts through a reload.
    pub name: Arc<str>,
    /// Its payers. Without a token, each signs its own requests. With one, an empty set allows any payer.
    pub keys: HashSet<PublicKey>,
    /// How many payments each payer may make in a minute.
    pub per_minute: NonZeroU64,
    /// How many they may all make together.
    pub total_per_minute: Option<NonZeroU64>,
}

/// All customers, by what they show.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Customers {
    /// By the token's hash, so that the time of a comparison says nothing about it.
    by_token: HashMap<[u8; 32], Arc<Customer>>,
    by_key: HashMap<PublicKey, Arc<Customer>>,
    count: usize,
}

impl Customers {
    /// Refuses one that nothing identifies, that nothing limits, or that could be taken for another.
    pub fn add(&mut self, customer: Customer, tokens: &[&str]) -> Result<()> {
        let (customer, name) = (Arc::new(customer.clone()), customer.name);
        ensure!(!tokens.is_empty() || !customer.keys.is_empty(), "`{name}` has neither a `token` nor `keys`");
        ensure!(
            !customer.keys.is_empty() || customer.total_per_minute.is_some(),
            "`{name}` may bring any payer, and new keys cost nothing, so it needs a `total-per-minute`"
        );
        let others = |earlier: Option<Arc<Customer>>| earlier.filter(|it| it.name != name).map(|it| it.name.clone());
        for token in tokens {
            if let Some(other) = others(self.by_token.insert(Sha256::digest(token).into(), customer.clone())) {
                bail!("`{name}` has the same token as `{other}`");
            }
        }
        for key in customer.keys.iter().filter(|_| tokens.is_empty()) {
            if let Some(other) = others(self.by_key.insert(*key, customer.clone())) {
                bail!("`{name}` has the same key as `{other}`");
            }
        }
        self.count += 1;
        Ok(())
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.count
    }

    pub(crate) fn with_token(&self, token: &str) -> Option<Arc<Customer>> {
        self.by_token.get(&<[u8; 32]>::from(Sha256::digest(token))).cloned()
    }

    pub(crate) fn with_key(&self, key: &PublicKey) -> Option<Arc<Customer>> {
        self.by_key.get(key).cloned()
    }
}
