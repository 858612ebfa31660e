//! Proof of a void, which any node can check without a pool or a clock.

use tidewire_transaction::Transaction;

use crate::endorsement::Endorsement;
use crate::{Invalid, Period, Rule, Void, field, parse, require, revocation};

const REVOCATION: u8 = 1;
const OVERLAP: u8 = 2;

/// A revocation, or two endorsements that use the same unit. Holding one proves that it has been checked.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Evidence {
    void: Void,
    bytes: Vec<u8>,
}

impl Evidence {
    /// The most bytes that evidence has, however large the payments were.
    pub const SIZE_MAX: usize = 1 + 2 * Endorsement::SIZE;

    /// Checks what a peer has sent, or a file holds.
    pub fn check(rule: &Rule, bytes: &[u8]) -> Result<Self, Invalid> {
        let void = match bytes {
            [REVOCATION, transaction @ ..] => revocation::check(rule.network(), &parse(transaction)?)?,
            [OVERLAP, pair @ ..] => {
                require(bytes.len() == Self::SIZE_MAX, Invalid::Length("evidence"))?;
                check_overlap(rule, [0, Endorsement::SIZE].map(|at| Endorsement(field(pair, at))))?
            }
            _ => return Err(Invalid::NoEvidence),
        };
        Ok(Self { void, bytes: bytes.to_vec() })
    }

    /// From a transaction with the owner's voucher.
    pub fn of_revocation(rule: &Rule, transaction: &Transaction) -> Result<Self, Invalid> {
        Self::check(rule, &[&[REVOCATION], &transaction.bytes()[..]].concat())
    }

    /// From two payments that the [watch](crate::Watch) has named, in either order.
    pub fn of_overlap(rule: &Rule, one: &Transaction, other: &Transaction) -> Result<Self, Invalid> {
        let endorsement = |payment| Endorsement::split(payment).map(|(_, it)| it.0);
        let (one, other) = (endorsement(one)?, endorsement(other)?);
        Self::check(rule, &[&[OVERLAP][..], &one.min(other), &one.max(other)].concat())
    }

    /// What it proves.
    pub fn void(&self) -> Void {
        self.void
    }

    /// Whether it is the owner's word, and not an overlap.
    pub fn is_revocation(&self) -> bool {
        self.bytes[0] == REVOCATION
    }

    /// For a peer or a file.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }
}

/// Under two grants of one account, the void is only the time that they share. So a thief with the key of the shorter
/// cannot void all of the longer.
fn check_overlap(rule: &Rule, [one, other]: [Endorsement; 2]) -> Result<Void, Invalid> {
    require(one.0 < other.0 && one.overlaps(&other), Invalid::NoEvidence)?;
    let budget = |endorsement: &Endorsement| {
        let grant = rule.grant(endorsement.grant())?;
        require(endorsement.within(&grant)?.holds(), Invalid::SponsorSignature).map(|()| grant.budget())
    };
    let (one, other) = (budget(&one)?, budget(&other)?);
    let period = Period { start: one.period.start.max(other.period.start), end: one.period.end.min(other.period.end) };
    Ok(Void { account: one.account, period })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Budget;
    use crate::testing::*;

    #[test]
    fn two_payments_are_evidence_exactly_if_they_differ_and_share_a_unit() {
        let (rule, mut payments) = (rule(), Vec::new());
        for grant in [7, 8].map(|account| grant(Budget { account, ..BUDGET })) {
            for (late_ms, offset) in [0, 63, 64].into_iter().flat_map(|ms| [0, 17, 18, 19].map(|offset| (ms, offset))) {
                // 288 B are 18 units, and one byte more makes 19.
                for (terms, units) in [(&[0; 6][..], 18), (&[0; 7], 19)] {
                    let taken =
                        Vec::from_iter((offset..offset + units).map(|it| (grant.budget().account, late_ms / 64, it)));
                    payments.push((parsed(&payment(&grant, START_MS + late_ms, offset, terms)), taken));
                }
            }
        }
        for (one, ours) in &payments {
            for (other, theirs) in &payments {
                let is_evidence = one != other && ours.iter().any(|unit| theirs.contains(unit));
                let void = Void { account: ours[0].0, period: BUDGET.period };
                let expected = if is_evidence { Ok(void) } else { Err(Invalid::NoEvidence) };
                assert_eq!(Evidence::of_overlap(&rule, one, other).map(|it| it.void()), expected);
            }
        }
    }

    #[test]
    fn nothing_made_by_altering_one_sound_endorsement_is_evidence() {
        let (rule, bytes) = (rule(), payment(&grant(BUDGET), START_MS, 0, b"rent"));
        let sound = Endorsement::split(&parsed(&bytes)).unwrap().1.0;
        for bit in 0..8 * Endorsement::SIZE {
            let mut altered = sound;
            altered[bit / 8] ^= 1 << (bit % 8);
            let forged = [&[OVERLAP][..], &sound.min(altered), &sound.max(altered)].concat();
            assert!(Evidence::check(&rule, &forged).is_err(), "bit {bit}");
        }
    }

    #[test]
    fn an_overlap_between_two_grants_voids_only_the_time_that_they_share() {
        let Period { start, end } = BUDGET.period;
        let earlier = grant(Budget { period: Period { start: start - 50, end: start + 1 }, ..BUDGET });
        let [one, other] = [earlier, grant(BUDGET)].map(|grant| parsed(&payment(&grant, START_MS, 0, b"")));
        let evidence = Evidence::of_overlap(&rule(), &one, &other).unwrap();
        assert!(start + 1 < end);
        assert_eq!(evidence.void().period, Period { start, end: start + 1 });
        assert_eq!(Evidence::of_overlap(&rule(), &other, &one), Ok(evidence));
    }
}
