//! The full ID of a transaction.

use std::fmt;
use std::str::FromStr;

use crate::Slice;

/// A transaction's creation time and hash. IDs sort as their 40 bytes do: by time first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TransactionId {
    /// Milliseconds since 1970, as the client stamped them.
    pub created_ms: u64,
    /// The SHA-256 of the whole transaction, which covers the stamp too. In version 2, four bytes of it are the voucher.
    pub hash: [u8; 32],
}

impl TransactionId {
    /// The length of an ID in bytes.
    pub const SIZE: usize = 40;

    /// Reads the form that transactions name their parents in.
    pub fn from_bytes(bytes: &[u8; Self::SIZE]) -> Self {
        let created_ms = u64::from_be_bytes(std::array::from_fn(|at| bytes[at]));
        Self { created_ms, hash: std::array::from_fn(|at| bytes[8 + at]) }
    }

    /// The time, big-endian, and then the hash.
    pub fn to_bytes(&self) -> [u8; Self::SIZE] {
        let mut bytes = [0; Self::SIZE];
        bytes[..8].copy_from_slice(&self.created_ms.to_be_bytes());
        bytes[8..].copy_from_slice(&self.hash);
        bytes
    }

    /// The slice of time that the transaction belongs to.
    pub fn slice(&self) -> Slice {
        Slice::containing(self.created_ms)
    }

    /// The last four bytes as a number, by which every observer picks the same sample of the traffic.
    pub fn sample_number(&self) -> u32 {
        u32::from_be_bytes(std::array::from_fn(|at| self.hash[28 + at]))
    }

    /// One transaction in so many is a [landmark](Self::is_landmark).
    pub const LANDMARK_EVERY: u32 = 512;

    /// Whether it belongs to the sample by which nodes find their place in each other's logs.
    pub fn is_landmark(&self) -> bool {
        self.sample_number().is_multiple_of(Self::LANDMARK_EVERY)
    }
}

impl fmt::Display for TransactionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(const_hex::Buffer::<{ Self::SIZE }>::new().format(&self.to_bytes()))
    }
}

impl fmt::Debug for TransactionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.created_ms, const_hex::encode(&self.hash[..4]))
    }
}

/// Text that is not an ID.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("a transaction ID is 80 lower-case hex digits")]
pub struct MalformedId;

impl FromStr for TransactionId {
    type Err = MalformedId;

    fn from_str(text: &str) -> Result<Self, MalformedId> {
        let mut bytes = [0; Self::SIZE];
        // The decoder would also take capitals.
        if text.len() != 2 * Self::SIZE || text.bytes().fold(false, |found, digit| found | digit.is_ascii_uppercase()) {
            return Err(MalformedId);
        }
        const_hex::decode_to_slice(text, &mut bytes).map_err(|_| MalformedId)?;
        Ok(Self::from_bytes(&bytes))
    }
}
