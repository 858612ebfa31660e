//! One owner, sponsor and payer for all tests.

use tidewire_transaction::{Slice, Transaction, TransactionId};

use crate::endorsement::Endorsement;
use crate::{Budget, Draft, Grant, Network, Period, Rule, Voucher, keys};

pub const OWNER: [u8; 32] = [1; 32];
pub const SPONSOR: [u8; 32] = [2; 32];
pub const PAYER: [u8; 32] = [3; 32];
pub const BUDGET: Budget =
    Budget { account: 7, units: 100, period: Period { start: 1_750_000_000, end: 1_750_100_000 } };
pub const START_MS: u64 = BUDGET.period.start as u64 * Period::STEP_MS;

pub fn network() -> Network {
    static NETWORK: std::sync::OnceLock<Network> = std::sync::OnceLock::new();
    *NETWORK.get_or_init(|| Network::new("kestrel", keys::public(&OWNER.into())).unwrap())
}

pub fn rule() -> Rule {
    Rule::new(network())
}

pub fn grant(budget: Budget) -> Grant {
    Grant::issue(&network(), budget, &keys::public(&SPONSOR.into()), &OWNER.into()).unwrap()
}

pub fn draft(created_ms: u64, terms: &[u8]) -> Draft {
    Draft::sign(&network(), created_ms, &[], terms, &PAYER.into()).unwrap()
}

/// Endorsed without a book, as by a thief.
pub fn payment(grant: &Grant, created_ms: u64, offset: u16, terms: &[u8]) -> Vec<u8> {
    let voucher = Voucher { account: grant.budget().account, offset };
    Endorsement::sign(&draft(created_ms, terms), grant, voucher, &SPONSOR.into())
}

pub fn parsed(bytes: &[u8]) -> Transaction {
    crate::parse(bytes).unwrap()
}

pub fn id(slice: Slice, voucher: Voucher, number: u64) -> TransactionId {
    let mut hash = [0; 32];
    hash[..8].copy_from_slice(&number.to_be_bytes());
    hash[Voucher::PLACE].copy_from_slice(&voucher.to_bytes());
    TransactionId { created_ms: slice.start_ms(), hash }
}
