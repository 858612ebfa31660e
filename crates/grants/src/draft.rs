//! A payment before its sponsor has endorsed it.

use ed25519_zebra::SigningKey;
use tidewire_transaction::{Transaction, TransactionId};

use crate::endorsement::TAIL_SIZE;
use crate::keys::{self, PublicKey};
use crate::network::Purpose;
use crate::signature::{self, Unchecked};
use crate::{Invalid, Network, field, parse, require, voucher_of};

/// The payer's key and signature.
pub(crate) const PAYER_SIZE: usize = size_of::<PublicKey>() + signature::SIZE;

/// The beginning of a transaction of version 2.
pub(crate) fn wrap(created_ms: u64, parents: &[TransactionId], payload: &[u8]) -> Result<Vec<u8>, Invalid> {
    Ok([&[Transaction::WITH_VOUCHER], &Transaction::new(created_ms, parents, payload)?.bytes()[1..]].concat())
}

/// A payment with its payer's signature, which has been checked. No node takes it until a sponsor has endorsed it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Draft {
    network: Network,
    created_ms: u64,
    bytes: Vec<u8>,
}

impl Draft {
    /// Wraps and signs terms, which may be any bytes.
    pub fn sign(
        network: &Network,
        created_ms: u64,
        parents: &[TransactionId],
        terms: &[u8],
        payer: &SigningKey,
    ) -> Result<Self, Invalid> {
        let mut bytes = wrap(created_ms, parents, &[terms, &keys::public(payer)].concat())?;
        bytes.extend(network.sign(Purpose::Payment, &bytes, payer));
        Self::with_room(network, created_ms, bytes)
    }

    /// Checks what a payer has sent.
    pub fn check(network: &Network, bytes: &[u8]) -> Result<Self, Invalid> {
        let draft = Self::unchecked(network, bytes)?;
        require(payers_signature(network, bytes).holds(), Invalid::PayerSignature).map(|()| draft)
    }

    /// The same for many. That is quicker than one by one, unless one has a wrong signature.
    pub fn check_all(network: &Network, drafts: &[&[u8]]) -> Vec<Result<Self, Invalid>> {
        let parsed = Vec::from_iter(drafts.iter().map(|bytes| Self::unchecked(network, bytes)));
        match signature::all_hold(parsed.iter().flatten().map(|it| payers_signature(network, &it.bytes))) {
            true => parsed,
            false => drafts.iter().map(|bytes| Self::check(network, bytes)).collect(),
        }
    }

    /// The key that some bytes name as their payer's, if they are a draft.
    pub fn payer_named_in(bytes: &[u8]) -> Option<PublicKey> {
        bytes.last_chunk::<PAYER_SIZE>().map(|payer| field(payer, 0))
    }

    fn unchecked(network: &Network, bytes: &[u8]) -> Result<Self, Invalid> {
        let envelope = parse(bytes)?;
        voucher_of(&envelope)?;
        require(envelope.payload().len() >= PAYER_SIZE, Invalid::Length("payload"))?;
        Self::with_room(network, envelope.id().created_ms, bytes.to_vec())
    }

    fn with_room(network: &Network, created_ms: u64, bytes: Vec<u8>) -> Result<Self, Invalid> {
        let size = bytes.len() + TAIL_SIZE;
        require(size <= Transaction::SIZE_MAX, tidewire_transaction::Invalid::TooLarge(size).into())?;
        Ok(Self { network: *network, created_ms, bytes })
    }

    /// What a payer sends to its sponsor.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Who signed it.
    pub fn payer(&self) -> PublicKey {
        field(&self.bytes, self.bytes.len() - PAYER_SIZE)
    }

    /// Its stamp.
    pub fn created_ms(&self) -> u64 {
        self.created_ms
    }

    /// Its length once it is endorsed.
    pub fn endorsed_size(&self) -> u32 {
        (self.bytes.len() + TAIL_SIZE) as u32
    }

    /// The one network on which its signature holds.
    pub fn network(&self) -> &Network {
        &self.network
    }
}

/// The caller knows that the draft is long enough.
pub(crate) fn payers_signature(network: &Network, draft: &[u8]) -> Unchecked {
    let (signed, signature) = draft.split_last_chunk().expect("the length was checked");
    network.unchecked(Purpose::Payment, signed, field(draft, draft.len() - PAYER_SIZE), signature)
}
