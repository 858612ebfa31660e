//! What clients are told of voids. A network without an owner has none.

use std::collections::BTreeMap;
use std::ops::Range;
use tidewire_transaction::{Transaction, TransactionId};
use tokio::time::timeout;

use super::Api;
use super::answer::{Answer, Problem};
use super::chunk::{Chunk, Key};
use super::exposition::Metrics;
use crate::driver::SYNC_TIMEOUT;
use crate::limiter::Client;
use crate::owner::{Budgets, Known};
use crate::status::{Ownership, Void};

impl Api {
    pub(super) fn is_void(&self, id: &TransactionId) -> bool {
        self.owner.as_ref().is_some_and(|owner| owner.is_void(id))
    }

    /// Ends once that transaction is void.
    pub(super) async fn until_void(&self, id: &TransactionId) {
        match &self.owner {
            Some(owner) => owner.until_void(id).await,
            None => std::future::pending().await,
        }
    }

    pub(super) fn known_voids(&self) -> Option<Known> {
        self.owner.as_ref().map(|owner| owner.known())
    }

    /// It changes whenever the voids do, and is 0 until there is one.
    pub(super) fn edition_of_voids(&self) -> u64 {
        self.owner.as_ref().map_or(0, |owner| owner.edition())
    }

    pub(super) fn voids_within(&self, stamps: Range<u64>) -> Vec<Void> {
        self.known_voids().map(|known| known.within(stamps)).unwrap_or_default()
    }

    /// Adds all of them as a further member of an object in JSON, unless there are none.
    pub(super) fn write_voids(&self, client: &Client, chunk: &mut Chunk) {
        let Some(known) = self.known_voids().filter(|known| known.edition > 0) else { return };
        let write = || {
            let voids = Some(known.within(0..u64::MAX)).filter(|voids| !voids.is_empty());
            voids.map(|voids| format!(r#","voids":{}"#, serde_json::json!(voids))).unwrap_or_default().into_bytes()
        };
        // All who ask from now on get this edition, so it needs no room.
        let member = self.turns.texts.get(client, Key::Voids(known.edition), |_| true, write);
        chunk.insert(member.expect("it has room"));
    }

    /// What a submission gets in place of the protocol's verdict, if anything. That is left to say `invalid`, which goes first.
    pub(super) fn refusal_as_void(&self, transaction: &Transaction) -> Option<Answer> {
        let is_void = self.is_void(transaction.id()) && self.relay.lifetime.check(transaction).is_ok();
        is_void.then(|| Problem::void(*transaction.id()).into())
    }

    /// A void may have come since then. To the protocol, such a payment is held.
    pub(super) fn take_back_void_oks(&self, answers: &mut [Answer]) {
        let Some(known) = self.known_voids() else { return };
        for answer in answers {
            if let Answer::Accepted(accepted) = answer
                && known.covers(&accepted.id())
            {
                *answer = Problem::void(accepted.id()).into();
            }
        }
    }

    /// Whether the disk has the evidence of every void, after a wait like that for a sync.
    pub(super) async fn are_voids_saved(&self) -> bool {
        let Some(owner) = &self.owner else { return true };
        timeout(SYNC_TIMEOUT, owner.until_saved()).await.is_ok()
    }

    pub(super) fn ownership(&self, budgets: Budgets) -> Option<Ownership> {
        let owner = self.owner.as_ref()?;
        Some(Ownership {
            key: data_encoding::HEXLOWER.encode(&owner.key),
            network: owner.network.clone(),
            voids: self.voids_within(0..u64::MAX),
            grants: budgets.grants,
            granted_disk_bytes: budgets.disk_bytes,
        })
    }
}

impl Metrics {
    pub(super) fn add_grants(&mut self, api: &Api, budgets: &Budgets) {
        self.gauge(
            "pool_granted_disk_bytes",
            "The limit that the grants need if they are used to the full",
            budgets.disk_bytes,
        );
        let Some(known) = api.known_voids() else { return };
        let (now_ms, mut accounts) = (api.clock.unix_ms(), BTreeMap::<u16, [u64; 2]>::new());
        for grant in &budgets.grants {
            let [budget, used] = accounts.entry(grant.account).or_default();
            *used += grant.used_bytes_per_second;
            if !grant.void && (grant.from_ms..grant.to_ms).contains(&now_ms) {
                *budget = grant.bytes_per_second.max(*budget);
            }
        }
        let column =
            |at: usize| accounts.iter().map(move |(account, it)| (format!("{{account=\"{account}\"}}"), it[at]));
        self.family("gauge", "grant_budget_bytes_per_second", "What each account's present grant allows", column(0));
        self.family("gauge", "grant_used_bytes_per_second", "What it has used of that in the last 16 s", column(1));
        self.gauge("voids", "Periods in which an account's payments are void", known.voids.evidence().len());
    }
}
