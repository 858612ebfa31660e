//! A payer's request to one sponsor: a draft, that sponsor's key, and the payer's key and signature once more.
//!
//! Anyone can cut a draft out of a transaction that they overhear. If a draft were enough, they could take it to the
//! payer's other sponsor, which would make a second transaction of it, and count that against the payer.

use ed25519_zebra::SigningKey;
use tidewire::{Refusal, Transaction};

use crate::Draft;
use crate::keys::PublicKey;
use crate::signature::{self, Role, Signed};

/// A draft that its payer wants this very sponsor to endorse.
#[derive(Debug, Clone)]
pub struct Request {
    pub(crate) draft: Draft,
    pub(crate) sponsor: PublicKey,
}

impl Request {
    /// What a wallet sends.
    pub fn sign(draft: &Draft, sponsor: &PublicKey, payer: &SigningKey) -> Vec<u8> {
        let addressed = [draft.transaction().bytes(), &sponsor[..]].concat();
        let addressed = Transaction::parse(addressed.into()).expect("a payment is far below the limit on size");
        signature::append(&addressed, Role::Requester, payer).bytes().to_vec()
    }

    /// Checks what a wallet has sent.
    pub fn check(bytes: &[u8]) -> Result<Self, Refusal> {
        if bytes.len() < size_of::<PublicKey>() + signature::SIZE {
            return Err(Refusal::new("it is too short for a request"));
        }
        let signed = Signed::split(bytes, Role::Requester);
        signed.verify()?;
        let (draft, &sponsor) = signed.covered.split_last_chunk().expect("the length was checked");
        let draft = Transaction::parse(draft.to_vec().into()).map_err(|flaw| Refusal::new(flaw.to_string()))?;
        let draft = Draft::check(draft)?;
        if *draft.payer() != signed.key {
            return Err(Refusal::new("only its payer may ask for a payment's endorsement"));
        }
        Ok(Self { draft, sponsor })
    }
}
