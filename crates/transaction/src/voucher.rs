//! Which part of whose budget a transaction uses. Its ID says so, and so does any child that names it.

use std::ops::Range;

use crate::TransactionId;

/// The last four bytes of a transaction of version 2. An account has so many units in each slice, and uses each once.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Voucher {
    /// Whose budget it is.
    pub account: u16,
    /// The first unit that the transaction takes.
    pub offset: u16,
}

impl Voucher {
    /// The bytes in a unit.
    pub const UNIT: u32 = 16;
    /// That of every revocation. No sponsor has its account.
    pub const OWNERS: Self = Self { account: 0, offset: 0 };
    /// Its length in bytes.
    pub const SIZE: usize = 4;
    /// The bytes of an ID's hash that it replaces.
    pub const PLACE: Range<usize> = 16..20;

    /// This means nothing for a transaction of version 1.
    pub fn of(id: &TransactionId) -> Self {
        Self::from_bytes(std::array::from_fn(|at| id.hash[Self::PLACE.start + at]))
    }

    /// The units that a transaction of this size takes.
    pub fn units(self, size: u32) -> Range<u32> {
        self.offset.into()..u32::from(self.offset) + size.div_ceil(Self::UNIT)
    }

    /// Reads the account and the offset, both big-endian.
    pub fn from_bytes(bytes: [u8; Self::SIZE]) -> Self {
        let both = u32::from_be_bytes(bytes);
        Self { account: (both >> 16) as u16, offset: both as u16 }
    }

    /// The same form.
    pub fn to_bytes(self) -> [u8; Self::SIZE] {
        (u32::from(self.account) << 16 | u32::from(self.offset)).to_be_bytes()
    }
}
