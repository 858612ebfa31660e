//! An owner and its sponsors, who sign as the formats' page says and keep no book.

use ed25519_zebra::SigningKey;
use sha2::{Digest, Sha256};
use std::collections::BTreeMap;
use tidewire_grants::{Budget, Draft, Grant, Network, Period, Void, Voucher, keys, signature};
use tidewire_node::{Config, SystemClock, WallClock};
use tidewire_transaction::{Slice, Transaction, TransactionId};

const OWNER: [u8; 32] = [1; 32];
const PAYER: [u8; 32] = [2; 32];

pub fn network() -> Network {
    Network::new("kestrel", keys::public(&OWNER.into())).unwrap()
}

pub fn own(config: &mut Config) {
    config.owner = Some(keys::public(&OWNER.into()));
    config.validator_threads = 1.try_into().ok();
}

pub struct Sponsor {
    key: SigningKey,
    pub grant: Grant,
    /// The units that it has handed out in each slice.
    used: BTreeMap<Slice, u32>,
}

impl Sponsor {
    /// With so many units in each slice, from an hour ago to an hour ahead.
    pub fn new(account: u16, units: u16) -> Self {
        let (key, step) =
            (SigningKey::from(rand::random::<[u8; 32]>()), (SystemClock.unix_ms() / Period::STEP_MS) as u32);
        let budget = Budget { account, units, period: Period { start: step - 3600, end: step + 3600 } };
        let grant = Grant::issue(&network(), budget, &keys::public(&key), &OWNER.into()).unwrap();
        Self { key, grant, used: BTreeMap::new() }
    }

    pub fn pay(&mut self, parents: &[TransactionId]) -> Transaction {
        self.pay_at(SystemClock.unix_ms(), parents)
    }

    pub fn pay_at(&mut self, created_ms: u64, parents: &[TransactionId]) -> Transaction {
        let used = self.used.get(&Slice::containing(created_ms)).copied().unwrap_or(0);
        let payment = self.pay_with(created_ms, parents, used as u16);
        self.used.insert(payment.id().slice(), Voucher::of(payment.id()).units(payment.size() as u32).end);
        payment
    }

    /// As a thief does, whether or not that voucher has been used.
    pub fn pay_with(&self, created_ms: u64, parents: &[TransactionId], offset: u16) -> Transaction {
        let draft = Draft::sign(&network(), created_ms, parents, &rand::random::<[u8; 6]>(), &PAYER.into()).unwrap();
        let (grant, voucher) =
            (self.grant.bytes(), Voucher { account: self.grant.budget().account, offset }.to_bytes());
        let (stamp, size, hash) =
            (created_ms.to_be_bytes(), draft.endorsed_size().to_be_bytes(), Sha256::digest(draft.bytes()));
        let signed: [&[u8]; _] =
            [b"tidewire endorsement 1\0", self.grant.network().id(), &stamp, &size, &hash, grant, &voucher];
        let bytes = [draft.bytes(), grant, &signature::sign(&signed, &self.key), &voucher].concat();
        Transaction::parse(bytes.into()).unwrap()
    }

    /// The owner's, of the whole grant.
    pub fn revocation(&self) -> Transaction {
        revocation(self.grant.budget().account, self.grant.budget().period)
    }
}

pub fn revocation(account: u16, period: Period) -> Transaction {
    let bytes = tidewire_grants::revocation(&network(), SystemClock.unix_ms(), Void { account, period }, &OWNER.into());
    Transaction::parse(bytes.unwrap().into()).unwrap()
}
