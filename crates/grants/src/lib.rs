//! Budgets that a network's owner gives to sponsors, and the evidence that ends one. `docs/grant-formats.md` has the formats.
//!
//! - The owner signs a [`Grant`]: so many units of an account in each slice of a period, for one sponsor's key.
//! - A payer signs a [`Draft`]. The sponsor's [`Book`] adds the grant and a [`Voucher`] for units that it has not used.
//! - Nodes apply the [`Rule`], whose verdict depends on the bytes alone.
//! - A node's [`Watch`] finds two transactions that use one unit. Those, or the owner's revocation, are [`Evidence`] of a
//!   [`Void`], which the node keeps in its [`Voids`] and passes on.

mod book;
mod draft;
mod endorsement;
mod evidence;
mod grant;
pub mod keys;
mod network;
pub mod request;
mod revocation;
mod rule;
pub mod signature;
#[cfg(test)]
mod testing;
#[cfg(test)]
mod vectors;
mod voids;
mod watch;

use tidewire_transaction::Transaction;

pub use book::{Book, BookFile, Denial, Disk, LAG_MS_MAX, LEAD_MS_MAX, OpenError, Reservation};
pub use draft::Draft;
pub use endorsement::TAIL_SIZE;
pub use evidence::Evidence;
pub use grant::{Budget, Grant, Period};
pub use network::Network;
pub use revocation::{revocation, revoked_by};
pub use rule::Rule;
pub use tidewire_transaction::Voucher;
pub use voids::{Full, Void, Voids};
pub use watch::Watch;

/// The rule that some bytes break.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Invalid {
    #[error("the version is {0}, and a network with an owner takes only 2, which `tidewire pay` and the wallets make")]
    Version(u8),
    #[error(transparent)]
    Envelope(#[from] tidewire_transaction::Invalid),
    #[error("the {0} has the wrong length")]
    Length(&'static str),
    #[error("that is no public key, or one for which anyone can sign")]
    WeakKey,
    #[error("account 0 is the owner's, and cannot be granted or revoked")]
    OwnersAccount,
    #[error("the period must end after it starts")]
    EmptyPeriod,
    #[error("the grant has no units")]
    NoUnits,
    #[error("the voucher's account or the stamp lies outside the grant")]
    OutsideGrant,
    #[error("the voucher's units lie beyond the grant's budget")]
    BeyondBudget,
    #[error("the signature is not the payer's, or is for another network")]
    PayerSignature,
    #[error("the endorsement is not the sponsor's, or is for another transaction")]
    SponsorSignature,
    #[error("the owner has not signed that for this network")]
    OwnerSignature,
    #[error("that is neither a revocation nor two different payments that use the same unit")]
    NoEvidence,
}

fn require(holds: bool, otherwise: Invalid) -> Result<(), Invalid> {
    holds.then_some(()).ok_or(otherwise)
}

/// Refuses version 1, whose hash would read as a random voucher.
fn voucher_of(transaction: &Transaction) -> Result<Voucher, Invalid> {
    transaction.voucher().ok_or(Invalid::Version(transaction.version()))
}

fn parse(bytes: &[u8]) -> Result<Transaction, Invalid> {
    Ok(Transaction::parse(bytes.to_vec().into())?)
}

/// The `N` bytes from `at`, of a record whose length is known.
fn field<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    std::array::from_fn(|index| bytes[at + index])
}
