//! What the owner lets one sponsor use.

use ed25519_zebra::SigningKey;
use std::ops::Range;
use tidewire_transaction::Slice;

use crate::keys::PublicKey;
use crate::network::Purpose;
use crate::{Invalid, Network, Voucher, field, require, signature};

/// A span of time, in steps of 1,024 ms from 1970. The steps last until 2109.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Period {
    /// The first step.
    pub start: u32,
    /// The step after the last.
    pub end: u32,
}

impl Period {
    /// The length of a step.
    pub const STEP_MS: u64 = 16 * Slice::MS;

    /// The slices in it.
    pub fn slices(self) -> Range<Slice> {
        let [start, end] = [self.start, self.end].map(|step| Slice::containing(u64::from(step) * Self::STEP_MS));
        start..end
    }

    pub(crate) fn parse(bytes: [u8; 8]) -> Result<Self, Invalid> {
        let [start, end] = [0, 4].map(|at| u32::from_be_bytes(field(&bytes, at)));
        require(start < end, Invalid::EmptyPeriod).map(|()| Self { start, end })
    }

    pub(crate) fn to_bytes(self) -> [u8; 8] {
        (u64::from(self.start) << 32 | u64::from(self.end)).to_be_bytes()
    }
}

/// So many units of an account, in each slice of a period.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Budget {
    /// The owner must never give an account to two keys for the same time.
    pub account: u16,
    /// Of [`Voucher::UNIT`] bytes each. The most is 16 MB a second, so a larger sponsor gets several accounts.
    pub units: u16,
    /// When the stamps lie.
    pub period: Period,
}

/// A budget for one sponsor's key. Holding one proves that the network's owner has signed it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Grant {
    network: Network,
    budget: Budget,
    bytes: [u8; Self::SIZE],
}

impl Grant {
    /// The budget, the sponsor's key and the owner's signature.
    pub const SIZE: usize = Self::SIGNED_SIZE + signature::SIZE;
    const BUDGET_SIZE: usize = 12;
    const SIGNED_SIZE: usize = Self::BUDGET_SIZE + size_of::<PublicKey>();

    /// Signs one, unless nodes would refuse it.
    pub fn issue(network: &Network, budget: Budget, sponsor: &PublicKey, owner: &SigningKey) -> Result<Self, Invalid> {
        let Budget { account, units, period } = budget;
        let signed = [&account.to_be_bytes()[..], &units.to_be_bytes(), &period.to_bytes(), sponsor].concat();
        Self::check(network, &[&signed[..], &network.sign(Purpose::Grant, &signed, owner)].concat())
    }

    /// Reads one, and checks all of it.
    pub fn check(network: &Network, bytes: &[u8]) -> Result<Self, Invalid> {
        let bytes: [u8; Self::SIZE] = bytes.try_into().or(Err(Invalid::Length("grant")))?;
        let [account, units] = [0, 2].map(|at| u16::from_be_bytes(field(&bytes, at)));
        require(account != Voucher::OWNERS.account, Invalid::OwnersAccount)?;
        require(units > 0, Invalid::NoUnits)?;
        let budget = Budget { account, units, period: Period::parse(field(&bytes, 4))? };
        network.check_owners(Purpose::Grant, &bytes[..Self::SIGNED_SIZE], &field(&bytes, Self::SIGNED_SIZE))?;
        let grant = Self { network: *network, budget, bytes };
        require(signature::takes_a_secret(&grant.sponsor()), Invalid::WeakKey).map(|()| grant)
    }

    /// What it allows.
    pub fn budget(&self) -> Budget {
        self.budget
    }

    /// Whom it allows that.
    pub fn sponsor(&self) -> PublicKey {
        field(&self.bytes, Self::BUDGET_SIZE)
    }

    /// The one network on which it holds.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// As each of its payments carries it.
    pub fn bytes(&self) -> &[u8; Self::SIZE] {
        &self.bytes
    }
}
