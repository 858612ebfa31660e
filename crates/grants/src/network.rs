//! Which network a signature is for, and for what purpose.

use ed25519_zebra::SigningKey;
use sha2::{Digest, Sha256};

use crate::keys::PublicKey;
use crate::signature::{self, Unchecked};
use crate::{Invalid, require};

/// A network's name and its owner's key. Every signature covers both.
///
/// An owner may use one key for a trial network and a real one. If a grant held on both, anyone could copy a payment
/// from one to the other, where its voucher has been used for something else.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Network {
    owner: PublicKey,
    id: [u8; 32],
}

#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Payment,
    Endorsement,
    Grant,
    Revocation,
    Request,
}

impl Purpose {
    fn context(self) -> &'static [u8] {
        match self {
            Self::Payment => b"tidewire payment 1\0",
            Self::Endorsement => b"tidewire endorsement 1\0",
            Self::Grant => b"tidewire grant 1\0",
            Self::Revocation => b"tidewire revocation 1\0",
            Self::Request => b"tidewire request 1\0",
        }
    }
}

impl Network {
    /// Refuses an owner's key for which anyone can sign.
    pub fn new(name: &str, owner: PublicKey) -> Result<Self, Invalid> {
        require(signature::takes_a_secret(&owner), Invalid::WeakKey)?;
        Ok(Self { owner, id: Sha256::new().chain_update(owner).chain_update(name).finalize().into() })
    }

    /// The SHA-256 of the owner's key and the name. Nodes with the same give the same verdicts.
    pub fn id(&self) -> &[u8; 32] {
        &self.id
    }

    pub(crate) fn sign(&self, purpose: Purpose, message: &[u8], secret: &SigningKey) -> [u8; signature::SIZE] {
        signature::sign(&[purpose.context(), &self.id, message], secret)
    }

    pub(crate) fn unchecked(
        &self,
        purpose: Purpose,
        message: &[u8],
        key: PublicKey,
        signature: &[u8; 64],
    ) -> Unchecked {
        Unchecked::new(&[purpose.context(), &self.id, message], key, signature)
    }

    pub(crate) fn check_owners(&self, purpose: Purpose, message: &[u8], signature: &[u8; 64]) -> Result<(), Invalid> {
        require(self.unchecked(purpose, message, self.owner, signature).holds(), Invalid::OwnerSignature)
    }
}
