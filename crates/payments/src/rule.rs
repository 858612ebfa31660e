//! What a node checks.

use data_encoding::HEXLOWER;
use sha2::{Digest, Sha256};
use std::borrow::Cow;
use std::collections::BTreeSet;
use tidewire::{Refusal, Transaction, Validator};
use tidewire_grants::signature::all_hold;

use crate::keys::PublicKey;
use crate::payment::check_terms;
use crate::signature::{Role, Signed};

/// The rule: a payment, signed by its payer and endorsed by one of the network's sponsors.
#[derive(Debug)]
pub struct SponsoredPayments {
    sponsors: BTreeSet<PublicKey>,
    name: String,
}

impl SponsoredPayments {
    /// The list decides verdicts, so its hash is part of the rule's name, and nodes with different lists never link.
    pub fn new(sponsors: impl IntoIterator<Item = PublicKey>) -> Self {
        let sponsors = BTreeSet::from_iter(sponsors);
        let hash = sponsors.iter().fold(Sha256::new(), Sha256::chain_update).finalize();
        Self { sponsors, name: format!("payments-2.{}", HEXLOWER.encode(&hash[..4])) }
    }

    /// Checks all but the two signatures. Both ways of checking begin here, so that they cannot drift apart.
    fn signatures<'a>(&self, transaction: &'a Transaction) -> Result<[Signed<'a>; 2], Refusal> {
        check_terms(transaction.payload(), 2)?;
        let sponsor = Signed::split(transaction.bytes(), Role::Sponsor);
        if !self.sponsors.contains(&sponsor.key) {
            return Err(Refusal::new("none of this network's sponsors has endorsed it"));
        }
        let payer = Signed::split(sponsor.covered, Role::Payer);
        Ok([sponsor, payer])
    }
}

impl Validator for SponsoredPayments {
    fn name(&self) -> &str {
        &self.name
    }

    fn check(&self, transaction: &Transaction) -> Result<(), Refusal> {
        self.signatures(transaction)?.iter().try_for_each(Signed::verify)
    }

    fn all_pass(&self, transactions: &[Transaction]) -> bool {
        let signatures: Result<Vec<_>, _> = transactions.iter().map(|it| self.signatures(it)).collect();
        signatures.is_ok_and(|signatures| all_hold(signatures.iter().flatten().map(Signed::unchecked)))
    }

    fn key_size(&self) -> Option<usize> {
        Some(size_of::<PublicKey>())
    }

    /// The payee.
    fn key<'a>(&self, transaction: &'a Transaction) -> Option<Cow<'a, [u8]>> {
        transaction.payload().get(..size_of::<PublicKey>()).map(Cow::Borrowed)
    }
}
