//! The owner's word that an account is void in a period. It is a transaction, so any node's API takes it.

use ed25519_zebra::SigningKey;
use tidewire_transaction::Transaction;

use crate::draft::wrap;
use crate::network::Purpose;
use crate::{Invalid, Network, Period, Void, Voucher, field, parse, require, signature, voucher_of};

/// The account and the period.
const VOID_SIZE: usize = 2 + 8;
const PAYLOAD_SIZE: usize = VOID_SIZE + signature::SIZE + Voucher::SIZE;
/// It names no parents, so it never waits for one.
const SIZE: usize = Transaction::size_of(0, PAYLOAD_SIZE);
const SIGNED_SIZE: usize = Transaction::size_of(0, VOID_SIZE);

/// Signs one, unless nodes would refuse it.
pub fn revocation(network: &Network, created_ms: u64, void: Void, owner: &SigningKey) -> Result<Vec<u8>, Invalid> {
    let signed = wrap(created_ms, &[], &[&void.account.to_be_bytes()[..], &void.period.to_bytes()].concat())?;
    let signature = network.sign(Purpose::Revocation, &signed, owner);
    let bytes = [&signed[..], &signature, &Voucher::OWNERS.to_bytes()].concat();
    check(network, &parse(&bytes)?).map(|_| bytes)
}

/// What a revocation would void, whoever has signed it. That costs far less than to check it.
pub fn revoked_by(transaction: &Transaction) -> Result<Void, Invalid> {
    let payload = transaction.payload();
    require(voucher_of(transaction)? == Voucher::OWNERS, Invalid::NoEvidence)?;
    require(transaction.bytes().len() == SIZE && payload.len() == PAYLOAD_SIZE, Invalid::Length("revocation"))?;
    let account = u16::from_be_bytes(field(payload, 0));
    require(account != Voucher::OWNERS.account, Invalid::OwnersAccount)?;
    Ok(Void { account, period: Period::parse(field(payload, 2))? })
}

pub(crate) fn check(network: &Network, transaction: &Transaction) -> Result<Void, Invalid> {
    let (void, bytes) = (revoked_by(transaction)?, transaction.bytes());
    network.check_owners(Purpose::Revocation, &bytes[..SIGNED_SIZE], &field(bytes, SIGNED_SIZE))?;
    Ok(void)
}
