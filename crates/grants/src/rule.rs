//! What a node checks. The verdict depends on the network and the bytes alone: not on time, on voids or on the pool.

use parking_lot::RwLock;
use std::collections::HashMap;
use tidewire_transaction::Transaction;

use crate::draft::payers_signature;
use crate::endorsement::Endorsement;
use crate::signature::{Unchecked, all_hold};
use crate::{Grant, Invalid, Network, Voucher, require, revocation, voucher_of};

/// Checked grants that are remembered, at about 300 B each. Only the owner can make more, and then all are forgotten.
const GRANTS_MAX: usize = 1 << 16;

/// A transaction is valid if it is a payment within a grant of the owner's, or the owner's revocation.
#[derive(Debug)]
pub struct Rule {
    network: Network,
    checked: RwLock<HashMap<[u8; Grant::SIZE], Grant>>,
}

impl Rule {
    /// It needs no list of sponsors.
    pub fn new(network: Network) -> Self {
        Self { network, checked: RwLock::default() }
    }

    /// Whose rule it is.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// Judges a whole transaction.
    pub fn check(&self, transaction: &Transaction) -> Result<(), Invalid> {
        let Some([sponsors, payers]) = self.signatures(transaction)? else { return Ok(()) };
        require(sponsors.holds(), Invalid::SponsorSignature)?;
        require(payers.holds(), Invalid::PayerSignature)
    }

    /// Whether each would pass [`check`](Self::check). This is quicker than asking one by one.
    pub fn all_pass<'a>(&self, transactions: impl IntoIterator<Item = &'a Transaction>) -> bool {
        let signatures: Result<Vec<_>, _> = transactions.into_iter().map(|it| self.signatures(it)).collect();
        signatures.is_ok_and(|signatures| all_hold(signatures.into_iter().flatten().flatten()))
    }

    /// Checks all but the sponsor's and the payer's signature. Both ways of checking begin here, so they cannot drift apart.
    fn signatures(&self, transaction: &Transaction) -> Result<Option<[Unchecked; 2]>, Invalid> {
        if voucher_of(transaction)? == Voucher::OWNERS {
            return revocation::check(&self.network, transaction).map(|_| None);
        }
        let (draft, endorsement) = Endorsement::split(transaction)?;
        let sponsors = endorsement.within(&self.grant(endorsement.grant())?)?;
        Ok(Some([sponsors, payers_signature(&self.network, draft)]))
    }

    /// [`Grant::check`], but only once for each.
    pub fn grant(&self, bytes: [u8; Grant::SIZE]) -> Result<Grant, Invalid> {
        if let Some(grant) = self.checked.read().get(&bytes) {
            return Ok(grant.clone());
        }
        let grant = Grant::check(&self.network, &bytes)?;
        let mut checked = self.checked.write();
        if checked.len() == GRANTS_MAX {
            checked.clear();
        }
        checked.insert(bytes, grant.clone());
        Ok(grant)
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use curve25519_dalek::{EdwardsPoint, Scalar, edwards::CompressedEdwardsY};
    use sha2::{Digest, Sha512};

    use super::*;
    use crate::endorsement::TAIL_SIZE;
    use crate::testing::*;
    use crate::{Draft, Evidence, Void, field, keys, parse};

    #[track_caller]
    fn verdict(rule: &Rule, bytes: &[u8]) -> Result<(), Invalid> {
        let transaction = parse(bytes)?;
        let alone = rule.check(&transaction);
        assert_eq!(rule.all_pass([&transaction]), alone.is_ok());
        alone
    }

    #[test]
    fn no_byte_of_a_payment_or_a_revocation_can_be_changed_cut_or_added() {
        let void = Void { account: BUDGET.account, period: BUDGET.period };
        let revoked = revocation(&network(), START_MS, void, &OWNER.into()).unwrap();
        for (rule, bytes) in [(rule(), payment(&grant(BUDGET), START_MS, 0, b"rent")), (rule(), revoked)] {
            assert_eq!(verdict(&rule, &bytes), Ok(()));
            for at in 0..bytes.len() {
                let mut altered = bytes.clone();
                altered[at] ^= 0x80 >> (at % 8);
                assert!(verdict(&rule, &altered).is_err(), "byte {at} changed");
                assert!(verdict(&rule, &bytes[..at]).is_err(), "cut at {at}");
                assert!(verdict(&rule, &[&bytes[..at], &[0], &bytes[at..]].concat()).is_err(), "added at {at}");
            }
        }
    }

    #[test]
    fn a_third_party_cannot_reencode_the_sponsors_signature() {
        let bytes = payment(&grant(BUDGET), START_MS, 0, b"");
        let at = bytes.len() - Voucher::SIZE - 64;
        let with = |at: usize, part: [u8; 32]| verdict(&rule(), &[&bytes[..at], &part, &bytes[at + 32..]].concat());
        let commitment = CompressedEdwardsY(field(&bytes, at)).decompress().unwrap();
        for point in &EIGHT_TORSION[1..] {
            assert_eq!(with(at, (commitment + point).compress().0), Err(Invalid::SponsorSignature));
        }
        // The same scalar, with the group's order added.
        let (mut carry, order_less_one) = (1, (-Scalar::ONE).to_bytes());
        let unreduced = std::array::from_fn(|index| {
            let sum = u16::from(bytes[at + 32 + index]) + u16::from(order_less_one[index]) + carry;
            carry = sum >> 8;
            sum as u8
        });
        assert_eq!(Scalar::from_bytes_mod_order(unreduced).to_bytes(), field(&bytes, at + 32));
        assert_eq!(with(at + 32, unreduced), Err(Invalid::SponsorSignature));
    }

    #[test]
    fn a_payer_cannot_use_one_endorsement_for_two_signatures_of_one_payment() {
        let (secret, network) = (Scalar::from(7u8), network());
        let key = EdwardsPoint::mul_base(&secret).compress().0;
        let signed = crate::draft::wrap(START_MS, &[], &key).unwrap();
        let [first, second] = [11u8, 12].map(Scalar::from).map(|nonce| {
            let commitment = EdwardsPoint::mul_base(&nonce).compress().0;
            let hashed = [&commitment[..], &key, b"tidewire payment 1\0", network.id(), &signed].concat();
            let response = nonce + Scalar::from_bytes_mod_order_wide(&Sha512::digest(hashed).into()) * secret;
            Draft::check(&network, &[&signed[..], &commitment, response.as_bytes()].concat()).unwrap()
        });
        let bytes = Endorsement::sign(&first, &grant(BUDGET), Voucher { account: 7, offset: 0 }, &SPONSOR.into());
        assert_eq!(verdict(&rule(), &bytes), Ok(()));
        let swapped = [second.bytes(), &bytes[bytes.len() - TAIL_SIZE..]].concat();
        assert_eq!(verdict(&rule(), &swapped), Err(Invalid::SponsorSignature));
    }

    #[test]
    fn a_payment_cannot_be_moved_to_another_grant_of_the_same_sponsor() {
        let (bytes, larger) =
            (payment(&grant(BUDGET), START_MS, 0, b""), grant(crate::Budget { units: 999, ..BUDGET }));
        let at = bytes.len() - TAIL_SIZE;
        let moved = [&bytes[..at], larger.bytes(), &bytes[at + Grant::SIZE..]].concat();
        assert_eq!(verdict(&rule(), &moved), Err(Invalid::SponsorSignature));
    }

    #[test]
    fn nothing_signed_for_one_network_holds_on_another_of_the_same_owner() {
        let other = Rule::new(Network::new("trial", keys::public(&OWNER.into())).unwrap());
        let [one, two] = [b"1", b"2"].map(|terms| payment(&grant(BUDGET), START_MS, 0, terms));
        assert_eq!(verdict(&other, &one), Err(Invalid::OwnerSignature));
        assert_eq!(Evidence::of_overlap(&other, &parsed(&one), &parsed(&two)), Err(Invalid::OwnerSignature));
        assert_eq!(Draft::check(other.network(), draft(START_MS, b"").bytes()), Err(Invalid::PayerSignature));
    }

    #[test]
    fn a_key_for_which_anyone_can_sign_is_neither_owner_nor_sponsor() {
        for key in EIGHT_TORSION.map(|point| point.compress().0).into_iter().chain([[0; 32]]) {
            assert_eq!(Network::new("kestrel", key), Err(Invalid::WeakKey));
            assert_eq!(Grant::issue(&network(), BUDGET, &key, &OWNER.into()), Err(Invalid::WeakKey));
        }
    }

    #[test]
    fn the_largest_draft_gives_the_largest_transaction_and_may_take_the_last_units() {
        let terms = vec![0; 65_536 - 282];
        let bytes = payment(&grant(crate::Budget { units: u16::MAX, ..BUDGET }), START_MS, u16::MAX - 4096, &terms);
        assert_eq!((bytes.len(), verdict(&rule(), &bytes)), (65_536, Ok(())));
        assert_eq!(Voucher::of(parsed(&bytes).id()), Voucher { account: 7, offset: u16::MAX - 4096 });
        assert!(Draft::sign(&network(), START_MS, &[], &[&terms[..], &[0]].concat(), &PAYER.into()).is_err());
    }
}
