//! What a node keeps of its address book from one run to the next.

use std::fmt;
use std::str::FromStr;

use crate::Address;
use crate::types::address::Netgroup;

/// One entry of the address book. As text it is a line like `192.0.2.1:7400 reached 5f3a09c1`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Remembered {
    /// Where the listener is.
    pub address: Address,
    /// It was one of the oldest outbound links, and is dialled first.
    pub is_anchor: bool,
    pub(crate) trust: Trust,
    /// Who told of it, so that a restart renews nobody's quota.
    pub(crate) source: Netgroup,
}

/// How a node knows of an address, from the least reliable way up.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Trust {
    /// A peer that dialled in gave it as its own.
    Introduced,
    /// A listener that this node chose to ask named it.
    Heard,
    /// A listener has answered there.
    Reached,
}

/// A line that is no [`Remembered`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("an entry is written like 192.0.2.1:7400 reached 5f3a09c1")]
pub struct MalformedEntry;

const KINDS: [(&str, Trust, bool); 4] = [
    ("anchor", Trust::Reached, true),
    ("reached", Trust::Reached, false),
    ("heard", Trust::Heard, false),
    ("introduced", Trust::Introduced, false),
];

impl fmt::Display for Remembered {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let kind = KINDS.iter().find(|&&(_, trust, is_anchor)| (trust, is_anchor) == (self.trust, self.is_anchor));
        write!(out, "{} {} {:08x}", self.address, kind.unwrap_or(&KINDS[0]).0, self.source.0)
    }
}

impl FromStr for Remembered {
    type Err = MalformedEntry;

    fn from_str(line: &str) -> Result<Self, MalformedEntry> {
        let mut words = line.split_whitespace();
        let mut read = || {
            let (address, kind) = (words.next()?.parse().ok()?, words.next()?);
            let &(_, trust, is_anchor) = KINDS.iter().find(|(name, ..)| *name == kind)?;
            Some(Self { address, is_anchor, trust, source: Netgroup(u32::from_str_radix(words.next()?, 16).ok()?) })
        };
        read().ok_or(MalformedEntry)
    }
}
