//! An owner, and sponsors that sign as the formats' page says. They keep no book, so one can act as a thief.

use ed25519_zebra::SigningKey;
use sha2::{Digest, Sha256};
use std::collections::BTreeMap;
use tidewire_grants::{Budget, Draft, Grant, Network, Period, Void, Voucher, keys, signature};
use tidewire_transaction::{Slice, Transaction, TransactionId};

use crate::traffic::now_ms;

const OWNER: [u8; 32] = [1; 32];
/// A payment without parents then has 400 bytes.
const TERMS_SIZE: usize = 118;
pub const PAYMENT_UNITS: u16 = 25;

pub fn owner() -> [u8; 32] {
    keys::public(&OWNER.into())
}

pub fn owner_flag() -> String {
    format!("--owner={}", const_hex::encode(owner()))
}

fn network() -> Network {
    Network::new("kestrel", owner()).expect("the key is sound")
}

/// From so many seconds before the present to three hours after it.
pub fn period_since(seconds: u32) -> Period {
    let step = (now_ms() / Period::STEP_MS) as u32;
    Period { start: step - seconds, end: step + 3 * 3600 }
}

pub fn revocation(account: u16, period: Period) -> Transaction {
    let bytes = tidewire_grants::revocation(&network(), now_ms(), Void { account, period }, &OWNER.into());
    Transaction::parse(bytes.expect("it names an account and a period").into()).expect("it is well formed")
}

#[derive(Clone)]
pub struct Sponsor {
    key: SigningKey,
    pub grant: Grant,
    /// The units that it has handed out in each slice.
    used: BTreeMap<Slice, u32>,
}

impl Sponsor {
    /// With so many units in each slice.
    pub fn new(account: u16, units: u16) -> Self {
        let (key, budget) =
            (rand::random::<[u8; 32]>().into(), Budget { account, units, period: period_since(3 * 3600) });
        let grant = Grant::issue(&network(), budget, &keys::public(&key), &OWNER.into()).expect("the budget is sound");
        Self { key, grant, used: BTreeMap::new() }
    }

    pub fn account(&self) -> u16 {
        self.grant.budget().account
    }

    /// `None` if that slice's budget is used up.
    pub fn pay(&mut self, created_ms: u64, parents: &[TransactionId]) -> Option<Transaction> {
        let offset = u16::try_from(self.used.get(&Slice::containing(created_ms)).copied().unwrap_or(0)).ok()?;
        let payment = self.pay_with(created_ms, parents, offset);
        let end = Voucher::of(payment.id()).units(payment.size() as u32).end;
        (end <= self.grant.budget().units.into()).then(|| self.used.insert(payment.id().slice(), end)).map(|_| payment)
    }

    /// Whether or not that voucher has been used.
    pub fn pay_with(&self, created_ms: u64, parents: &[TransactionId], offset: u16) -> Transaction {
        let (network, terms) = (self.grant.network(), rand::random::<[u8; TERMS_SIZE]>());
        let draft = Draft::sign(network, created_ms, parents, &terms, &self.key).expect("the parents are older");
        let (grant, voucher) = (self.grant.bytes(), Voucher { account: self.account(), offset }.to_bytes());
        let (stamp, size, hash) =
            (created_ms.to_be_bytes(), draft.endorsed_size().to_be_bytes(), Sha256::digest(draft.bytes()));
        let signed: [&[u8]; _] = [b"tidewire endorsement 1\0", network.id(), &stamp, &size, &hash, grant, &voucher];
        let bytes = [draft.bytes(), grant, &signature::sign(&signed, &self.key), &voucher].concat();
        Transaction::parse(bytes.into()).expect("it is well formed")
    }
}
