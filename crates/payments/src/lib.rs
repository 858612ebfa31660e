//! An example of a validity rule: every payload is a payment, signed with Ed25519 by whoever pays.
//!
//! | Bytes     | Field                                                          |
//! |-----------|----------------------------------------------------------------|
//! | 64        | The payer's signature of [`CONTEXT`] and then all that follows |
//! | 32        | The payer's public key                                         |
//! | 32        | The payee's public key                                         |
//! | 8         | The amount, big-endian, above zero                             |
//! | 8         | A serial number, by which the ledger counts a payment once     |
//! | up to 512 | A memo                                                         |
//!
//! The stamp and the parents are not signed, since a client may have to wrap the same payload anew. Whether the payer
//! has the money is the ledger's business: a relay's rule may depend on nothing but the bytes.
//!
//! **Which Ed25519?** A payer can make signatures that involve points of small order. Most libraries refuse those when
//! checking one, but pass them in a batch at random, and then two honest nodes disagree and hang up on each other. So
//! this follows ZIP 215, under which both checks multiply by the cofactor and agree on every input.

use ed25519_zebra::{Signature, SigningKey, VerificationKey, VerificationKeyBytes, batch};
use tidewire::{Refusal, Transaction, Validator};

/// Begins every signed message, so that nothing that a key has signed for another purpose passes for a payment.
pub const CONTEXT: &[u8] = b"tidewire example payment 1\0";
/// The longest memo. It also bounds what one payment costs to hash.
pub const MEMO_SIZE_MAX: usize = 512;

/// What a payer signs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "the crate explains its fields")]
pub struct Payment<'a> {
    pub payee: [u8; 32],
    pub amount: u64,
    pub serial: u64,
    pub memo: &'a [u8],
}

impl Payment<'_> {
    /// The payload of a transaction.
    pub fn sign(&self, payer: &SigningKey) -> Vec<u8> {
        let (key, numbers) = (VerificationKeyBytes::from(payer), [self.amount, self.serial].map(u64::to_be_bytes));
        let terms = [key.as_ref(), &self.payee, numbers.as_flattened(), self.memo].concat();
        [&payer.sign(&[CONTEXT, &terms].concat()).to_bytes(), &terms[..]].concat()
    }

    /// A signed payment from a new payer, as long as makes a transaction without parents 400 bytes.
    pub fn sample() -> Vec<u8> {
        let payment = Payment { payee: rand::random(), amount: 1, serial: 0, memo: &[b'.'; 246] };
        payment.sign(&SigningKey::new(rand::thread_rng()))
    }
}

/// The rule.
#[derive(Debug)]
pub struct SignedPayments;

impl Validator for SignedPayments {
    fn name(&self) -> &str {
        "payments-1"
    }

    fn check(&self, transaction: &Transaction) -> Result<(), Refusal> {
        let Claim { payer, signature, message } = Claim::read(transaction.payload())?;
        let payer =
            VerificationKey::try_from(payer).map_err(|_| Refusal::new("the payer's key is not on the curve"))?;
        payer.verify(&signature, &message).map_err(|_| Refusal::new("the signature is not the payer's"))
    }

    fn all_pass(&self, transactions: &[Transaction]) -> bool {
        let mut batch = batch::Verifier::new();
        for transaction in transactions {
            let Ok(Claim { payer, signature, message }) = Claim::read(transaction.payload()) else { return false };
            batch.queue((payer, signature, &message));
        }
        // Whoever could foresee these random numbers could make two wrong signatures cancel out.
        batch.verify(rand::thread_rng()).is_ok()
    }
}

/// A payment that keeps every rule, if its signature is right. Both checks begin here, so that they cannot drift apart.
struct Claim {
    payer: VerificationKeyBytes,
    signature: Signature,
    message: Vec<u8>,
}

impl Claim {
    fn read(payload: &[u8]) -> Result<Self, Refusal> {
        let short =
            || Refusal::new(format!("a payment takes at least 144 bytes, and the payload has {}", payload.len()));
        let (signature, terms) = payload.split_first_chunk().ok_or_else(short)?;
        let (&payer, rest) = terms.split_first_chunk::<32>().ok_or_else(short)?;
        let (_payee, rest) = rest.split_first_chunk::<32>().ok_or_else(short)?;
        let (&amount, rest) = rest.split_first_chunk().ok_or_else(short)?;
        let (_serial, memo) = rest.split_first_chunk::<8>().ok_or_else(short)?;
        if u64::from_be_bytes(amount) == 0 {
            return Err(Refusal::new("the amount is zero"));
        }
        if memo.len() > MEMO_SIZE_MAX {
            return Err(Refusal::new(format!(
                "the memo is {} bytes long, and the limit is {MEMO_SIZE_MAX}",
                memo.len()
            )));
        }
        Ok(Self {
            payer: payer.into(),
            signature: Signature::from_bytes(signature),
            message: [CONTEXT, terms].concat(),
        })
    }
}
