//! What a sponsor signs: that a payment of this stamp, size and hash uses this voucher of this grant.
//!
//! - **It covers every other byte of the transaction**, the payer's and the owner's signatures too, since each of them can
//!   make many signatures of one message. So only the sponsor's key can make two valid transactions with one voucher.
//! - **It has the draft's hash and not the draft**, so it can be checked alone, and evidence has a small, fixed size.

use ed25519_zebra::SigningKey;
use sha2::{Digest, Sha256};
use std::ops::Range;
use tidewire_transaction::{Slice, Transaction};

use crate::draft::PAYER_SIZE;
use crate::network::Purpose;
use crate::signature::{self, Unchecked};
use crate::{Draft, Grant, Invalid, Voucher, field, require, voucher_of};

/// What a sponsor adds to a draft: the grant, its signature and the voucher.
pub const TAIL_SIZE: usize = Grant::SIZE + signature::SIZE + Voucher::SIZE;
const _: () =
    assert!(TAIL_SIZE - size_of::<crate::keys::PublicKey>() - signature::SIZE <= 80, "beyond a bare signature");

const SIZE_AT: usize = 8;
const GRANT_AT: usize = SIZE_AT + 4 + 32;
const SIGNATURE_AT: usize = GRANT_AT + Grant::SIZE;
const VOUCHER_AT: usize = SIGNATURE_AT + signature::SIZE;

impl Grant {
    /// The length of a payment without terms or parents.
    pub const PAYMENT_SIZE_MIN: u64 = Transaction::size_of(0, PAYER_SIZE + TAIL_SIZE) as u64;

    /// The bytes where a payment has its grant. A revocation is too short for them.
    pub fn carried_by(payment: &Transaction) -> Option<&[u8; Self::SIZE]> {
        payment.payload().last_chunk::<TAIL_SIZE>()?.first_chunk()
    }
}

/// A transaction's stamp and size, the hash of its draft, and its tail. Nothing in it has been checked.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Endorsement(pub [u8; Self::SIZE]);

impl Endorsement {
    pub const SIZE: usize = GRANT_AT + TAIL_SIZE;

    /// Returns the whole transaction. Only the book may call this, since it knows which vouchers are unused.
    pub fn sign(draft: &Draft, grant: &Grant, voucher: Voucher, sponsor: &SigningKey) -> Vec<u8> {
        let tail = [&grant.bytes()[..], &[0; signature::SIZE], &voucher.to_bytes()].concat();
        let message = Self::new(draft.created_ms(), draft.bytes(), &tail).message();
        let signature = grant.network().sign(Purpose::Endorsement, &message, sponsor);
        [draft.bytes(), grant.bytes(), &signature, &voucher.to_bytes()].concat()
    }

    /// Splits a payment into its draft and its endorsement.
    pub fn split(payment: &Transaction) -> Result<(&[u8], Self), Invalid> {
        voucher_of(payment)?;
        require(payment.payload().len() >= PAYER_SIZE + TAIL_SIZE, Invalid::Length("payload"))?;
        let (draft, tail) = payment.bytes().split_at(payment.size() - TAIL_SIZE);
        Ok((draft, Self::new(payment.id().created_ms, draft, tail)))
    }

    fn new(created_ms: u64, draft: &[u8], tail: &[u8]) -> Self {
        let size = (draft.len() + TAIL_SIZE) as u32;
        Self(field(&[&created_ms.to_be_bytes()[..], &size.to_be_bytes(), &Sha256::digest(draft), tail].concat(), 0))
    }

    pub fn grant(&self) -> [u8; Grant::SIZE] {
        field(&self.0, GRANT_AT)
    }

    /// Checks that it lies within its grant, which the caller has checked. That leaves its signature.
    pub fn within(&self, grant: &Grant) -> Result<Unchecked, Invalid> {
        let budget = grant.budget();
        let is_inside = self.voucher().account == budget.account && budget.period.slices().contains(&self.slice());
        require(is_inside, Invalid::OutsideGrant)?;
        require(self.units().end <= budget.units.into(), Invalid::BeyondBudget)?;
        let signature = field(&self.0, SIGNATURE_AT);
        Ok(grant.network().unchecked(Purpose::Endorsement, &self.message(), grant.sponsor(), &signature))
    }

    /// Whether they are of different transactions that take the same unit.
    pub fn overlaps(&self, other: &Self) -> bool {
        let (ours, theirs) = (self.units(), other.units());
        self != other
            && (self.slice(), self.voucher().account) == (other.slice(), other.voucher().account)
            && ours.start.max(theirs.start) < ours.end.min(theirs.end)
    }

    fn message(&self) -> Vec<u8> {
        [&self.0[..SIGNATURE_AT], &self.0[VOUCHER_AT..]].concat()
    }

    fn slice(&self) -> Slice {
        Slice::containing(u64::from_be_bytes(field(&self.0, 0)))
    }

    fn voucher(&self) -> Voucher {
        Voucher::from_bytes(field(&self.0, VOUCHER_AT))
    }

    fn units(&self) -> Range<u32> {
        self.voucher().units(u32::from_be_bytes(field(&self.0, SIZE_AT)))
    }
}
