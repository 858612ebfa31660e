//! A payment, from its terms to a transaction that lacks only its endorsement.

use anyhow::Result;
use ed25519_zebra::SigningKey;
use tidewire::{Refusal, Transaction, TransactionId};

use crate::keys::PublicKey;
use crate::signature::{self, Role, Signed};

/// The longest memo. It also bounds what one payment costs to hash and to hold.
pub const MEMO_SIZE_MAX: usize = 512;
/// The payee, the amount and the serial number.
const TERMS_SIZE: usize = 32 + 8 + 8;

/// What a payer wants done.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "the crate explains its fields")]
pub struct Payment<'a> {
    pub payee: PublicKey,
    pub amount: u64,
    pub serial: u64,
    pub memo: &'a [u8],
}

impl Payment<'_> {
    /// Wraps and signs it. If the stamp grows too old before an OK, sign again with the same serial number.
    pub fn sign(&self, created_ms: u64, parents: &[TransactionId], payer: &SigningKey) -> Result<Draft> {
        let terms = [&self.payee[..], &self.amount.to_be_bytes(), &self.serial.to_be_bytes(), self.memo].concat();
        check_terms(&terms, 0)?;
        let unsigned = Transaction::new(created_ms, parents, &terms)?;
        Ok(Draft { transaction: signature::append(&unsigned, Role::Payer, payer), payer: crate::keys::public(payer) })
    }

    /// A valid transaction of 400 bytes from a new payer, for measuring and for trying a network.
    pub fn sample(created_ms: u64, sponsor: &SigningKey) -> Transaction {
        let payment = Payment { payee: rand::random(), amount: 1, serial: 0, memo: &[b'.'; 150] };
        let draft = payment.sign(created_ms, &[], &rand::random::<[u8; 32]>().into());
        draft.expect("these terms are valid").endorsed_by(sponsor)
    }
}

/// A valid payment with its payer's signature. No node takes it until a sponsor has endorsed it.
#[derive(Debug, Clone)]
pub struct Draft {
    transaction: Transaction,
    payer: PublicKey,
}

impl Draft {
    /// Checks the terms and the payer's signature.
    pub fn check(transaction: Transaction) -> Result<Self, Refusal> {
        check_terms(transaction.payload(), 1)?;
        let signed = Signed::split(transaction.bytes(), Role::Payer);
        signed.verify()?;
        Ok(Self { payer: signed.key, transaction })
    }

    /// Its bytes so far.
    pub fn transaction(&self) -> &Transaction {
        &self.transaction
    }

    /// Who signed it.
    pub fn payer(&self) -> &PublicKey {
        &self.payer
    }

    /// Adds a sponsor's signature, and counts nothing. The same draft and key always give the same transaction.
    pub fn endorsed_by(&self, sponsor: &SigningKey) -> Transaction {
        signature::append(&self.transaction, Role::Sponsor, sponsor)
    }
}

/// Checks all of a payload but the signatures at its end.
pub(crate) fn check_terms(payload: &[u8], signatures: usize) -> Result<(), Refusal> {
    let least = TERMS_SIZE + signatures * signature::SIZE;
    match payload.len().checked_sub(least) {
        None => Err(Refusal::new(format!("it takes at least {least} bytes, and the payload has {}", payload.len()))),
        Some(memo) if memo > MEMO_SIZE_MAX => {
            Err(Refusal::new(format!("the memo is {memo} bytes long, and the limit is {MEMO_SIZE_MAX}")))
        }
        Some(_) if payload[32..40] == [0; 8] => Err(Refusal::new("the amount is zero")),
        Some(_) => Ok(()),
    }
}
