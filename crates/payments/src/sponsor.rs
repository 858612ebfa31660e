//! The one place where a payer's transactions are counted.
//!
//! - **The limit is on stamps**: so many for each payer in each minute of the clock. So it bounds what a payer has in
//!   any pool, and anyone who reads a pool can check that a sponsor keeps it.
//! - **Stamps must be near the present**, or a payer could use up all the minutes of the past and the future at once.
//! - **A repeat is free**, and gets the same transaction. Anyone who overhears a request
//!   could otherwise use up its payer's limit.
//!
//! The counts are in memory, so a restart grants each payer the limit once more, for the five minutes around it.

use ed25519_zebra::SigningKey;
use std::collections::{BTreeMap, HashMap, HashSet};
use tidewire::{Transaction, TransactionId};

use crate::Request;
use crate::keys::{self, PublicKey};

const MINUTE_MS: u64 = 60_000;
/// As the nodes' default `--max-clock-error`.
const CLOCK_ERROR_MS_MAX: u64 = 2 * MINUTE_MS;

/// Endorses the payments of the payers that it knows, up to a limit for each.
pub struct Sponsor {
    key: SigningKey,
    per_minute: usize,
    /// The drafts endorsed for each payer, by the minute of their stamps: at most five minutes of `per_minute` each.
    endorsed: HashMap<PublicKey, BTreeMap<u64, HashSet<TransactionId>>>,
}

/// Why a [`Sponsor`] does not endorse a draft.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Denial {
    #[error("the request is for another sponsor")]
    OtherSponsor,
    #[error("this sponsor does not know the payer")]
    UnknownPayer,
    #[error("the stamp is more than two minutes from the sponsor's clock")]
    Clock,
    #[error("the payer has reached the limit of {0} transactions stamped in that minute")]
    Limit(usize),
}

impl Sponsor {
    /// A sponsor that has endorsed nothing yet.
    pub fn new(key: SigningKey, payers: impl IntoIterator<Item = PublicKey>, per_minute: usize) -> Self {
        Self { key, per_minute, endorsed: payers.into_iter().map(|payer| (payer, BTreeMap::new())).collect() }
    }

    /// The key that requests must name.
    pub fn key(&self) -> PublicKey {
        keys::public(&self.key)
    }

    /// Makes a draft into a transaction that nodes take, and counts it.
    pub fn endorse(&mut self, now_ms: u64, Request { draft, sponsor }: &Request) -> Result<Transaction, Denial> {
        if *sponsor != self.key() {
            return Err(Denial::OtherSponsor);
        }
        let minutes = self.endorsed.get_mut(draft.payer()).ok_or(Denial::UnknownPayer)?;
        let id = *draft.transaction().id();
        if id.created_ms.abs_diff(now_ms) > CLOCK_ERROR_MS_MAX {
            return Err(Denial::Clock);
        }
        let open = now_ms.saturating_sub(CLOCK_ERROR_MS_MAX) / MINUTE_MS..=(now_ms + CLOCK_ERROR_MS_MAX) / MINUTE_MS;
        minutes.retain(|minute, _| open.contains(minute));

        let drafts = minutes.entry(id.created_ms / MINUTE_MS).or_default();
        if drafts.len() >= self.per_minute && !drafts.contains(&id) {
            return Err(Denial::Limit(self.per_minute));
        }
        drafts.insert(id);
        Ok(draft.endorsed_by(&self.key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Payment;

    const NOON_MS: u64 = 12 * 60 * MINUTE_MS;
    const ALICE: u8 = 1;
    const BOB: u8 = 2;

    fn sponsor(per_minute: usize) -> Sponsor {
        Sponsor::new([9; 32].into(), [ALICE, BOB].map(|payer| keys::public(&[payer; 32].into())), per_minute)
    }

    fn draft(payer: u8, created_ms: u64, serial: u64) -> Request {
        let (payment, payer) = (Payment { payee: [0; 32], amount: 1, serial, memo: b"" }, [payer; 32].into());
        let draft = payment.sign(created_ms, &[], &payer).unwrap();
        Request::check(&Request::sign(&draft, &keys::public(&[9; 32].into()), &payer)).unwrap()
    }

    #[test]
    fn what_is_overheard_gets_no_endorsement_from_the_payers_other_sponsor() {
        let (mut other, request) = (Sponsor { key: [8; 32].into(), ..sponsor(1) }, draft(ALICE, NOON_MS, 0));
        assert_eq!(other.endorse(NOON_MS, &request), Err(Denial::OtherSponsor));

        let endorsed = sponsor(1).endorse(NOON_MS, &request).unwrap();
        assert!((0..=endorsed.size()).all(|size| Request::check(&endorsed.bytes()[..size]).is_err()));
        assert!(Request::check(&Request::sign(&request.draft, &other.key(), &[BOB; 32].into())).is_err());

        let mut readdressed = Request::sign(&request.draft, &request.sponsor, &[ALICE; 32].into());
        readdressed[request.draft.transaction().size()..][..32].copy_from_slice(&other.key());
        assert!(Request::check(&readdressed).is_err());
    }

    #[test]
    fn each_payer_has_a_limit_of_its_own_and_a_new_key_has_none() {
        let mut sponsor = sponsor(1);
        let mut denial = |payer, created_ms| sponsor.endorse(NOON_MS, &draft(payer, created_ms, 0)).err();
        assert_eq!(denial(ALICE, NOON_MS), None);
        assert_eq!(denial(ALICE, NOON_MS + MINUTE_MS - 1), Some(Denial::Limit(1)));
        assert_eq!(denial(ALICE, NOON_MS + MINUTE_MS), None);
        assert_eq!(denial(BOB, NOON_MS), None);
        assert_eq!(denial(3, NOON_MS), Some(Denial::UnknownPayer));
    }

    #[test]
    fn a_replayed_draft_costs_its_payer_nothing() {
        let (mut sponsor, overheard) = (sponsor(2), draft(ALICE, NOON_MS, 0));
        let first = sponsor.endorse(NOON_MS, &overheard).unwrap();
        assert_eq!(sponsor.endorse(NOON_MS, &overheard), Ok(first.clone()));
        assert!(sponsor.endorse(NOON_MS, &draft(ALICE, NOON_MS, 1)).is_ok());
        assert_eq!(sponsor.endorse(NOON_MS, &overheard), Ok(first));
    }

    #[test]
    fn a_payer_who_keeps_trying_every_stamp_gets_the_limit_for_each_minute_and_no_more() {
        let (mut sponsor, mut endorsed) = (sponsor(3), BTreeMap::<u64, usize>::new());
        for now_ms in (NOON_MS..NOON_MS + 10 * MINUTE_MS).step_by(20_000) {
            for created_ms in (now_ms - 5 * MINUTE_MS..now_ms + 5 * MINUTE_MS).step_by(10_000) {
                if sponsor.endorse(now_ms, &draft(ALICE, created_ms, now_ms)).is_ok() {
                    *endorsed.entry(created_ms / MINUTE_MS).or_default() += 1;
                }
            }
            assert!(sponsor.endorsed.values().all(|minutes| minutes.len() <= 5));
        }
        assert_eq!(Vec::from_iter(endorsed.into_values()), [3; 2 + 10 + 2]);
    }
}
