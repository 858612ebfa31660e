//! Which network a node belongs to.

use std::fmt;
use std::str::FromStr;

const LENGTH_MAX: usize = 31;

/// The name that all nodes of a network share. It keeps a test network from mixing with a live one, and is no secret.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct NetworkName {
    length: u8,
    bytes: [u8; LENGTH_MAX],
}

/// Text that is no network's name. A peer's name is shown in logs, so few characters are allowed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("a network's name is 1 to {LENGTH_MAX} lower-case letters, digits, dots, hyphens and plus signs")]
pub struct MalformedNetworkName;

impl NetworkName {
    /// The name as text.
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.bytes[..self.length.into()]).expect("it is ASCII")
    }
}

impl Default for NetworkName {
    fn default() -> Self {
        "kestrel".parse().expect("it is well formed")
    }
}

impl FromStr for NetworkName {
    type Err = MalformedNetworkName;

    fn from_str(text: &str) -> Result<Self, MalformedNetworkName> {
        let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'.' | b'-' | b'+');
        if !(1..=LENGTH_MAX).contains(&text.len()) || !text.bytes().all(is_allowed) {
            return Err(MalformedNetworkName);
        }
        let mut bytes = [0; LENGTH_MAX];
        bytes[..text.len()].copy_from_slice(text.as_bytes());
        Ok(Self { length: text.len() as u8, bytes })
    }
}

impl fmt::Display for NetworkName {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.pad(self.as_str())
    }
}

impl fmt::Debug for NetworkName {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        fmt::Debug::fmt(self.as_str(), out)
    }
}
