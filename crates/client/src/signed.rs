//! What a ledger reads from a payment, on a network that has an owner.

use tidewire_grants::TAIL_SIZE;
use tidewire_grants::keys::PublicKey;
use tidewire_transaction::Transaction;

/// A key and a signature.
const PAYER_SIZE: usize = 32 + 64;

/// A payer's part of a payment. A node has checked the signature, and this does not check it again.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Signed<'a> {
    /// Who has signed it.
    pub payer: &'a PublicKey,
    /// What the payer has said, without the keys, signatures and grant that follow in the payload.
    pub terms: &'a [u8],
}

impl<'a> Signed<'a> {
    /// `None` for a revocation, and for a transaction of a network without an owner.
    pub fn of(transaction: &'a Transaction) -> Option<Self> {
        transaction.voucher()?;
        let payload = transaction.payload();
        let (terms, rest) = payload.split_at(payload.len().checked_sub(PAYER_SIZE + TAIL_SIZE)?);
        Some(Self { payer: rest.first_chunk()?, terms })
    }
}
