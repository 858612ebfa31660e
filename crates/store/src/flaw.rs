//! What can be wrong with a file, as recovery and `verify` both tell it.

use std::fmt;

/// Something wrong with a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    /// So many transactions that its index or the manifest lists are not there.
    LostTransactions(u64),
    /// So many bytes that were once synced hold no transaction, and there is no index to say how many they did.
    LostBytes(u64),
    /// It cannot be opened, or reads of it fail where a transaction may lie.
    Unreadable,
    /// It lies apart from its pool, and has too little that is intact to show the secret in its checksums.
    NeedsFormat,
    /// It is finished, and has lost both its index and its count.
    Uncounted,
    /// The manifest lacks it, but it may be the pool's own.
    Unlisted,
    /// Its file is gone.
    Missing,
    /// Its file is another than the manifest says.
    Replaced,
    /// The node did not write it, and leaves it alone.
    Foreign,
    /// So many of its transactions are in an older segment too.
    Duplicates(u64),
    /// Its index is damaged or unfinished.
    Index,
    /// It is in quarantine, and may hold the only copy of a transaction.
    Quarantined,
    /// It is a second copy that a crash has left behind or unfinished.
    Spare,
    /// It is one of the small files that a pool or its owner keeps, and is missing, or fails its checksum or its form.
    Record,
    /// It is a folder whose `format` or manifest cannot be read, so nothing tells whether a file is missing.
    Unchecked,
    /// It is the mark of a data folder whose node has had another pool, which has gone.
    Vanished,
    /// It is a pledge that speaks of more than the pool has, and no start has noticed that yet.
    Unkept,
    /// It lists what damage has taken, and what has not come back.
    Missed,
    /// It ends in so many bytes of a write that a crash cut short. Nothing in them was acknowledged.
    TornEnd(u64),
}

impl Flaw {
    /// Whether the pool is the worse for it. A crash in the middle of a write explains a torn end.
    pub fn is_damage(self) -> bool {
        !matches!(self, Self::TornEnd(_) | Self::Foreign | Self::Spare | Self::Vanished | Self::Missed)
    }
}

impl fmt::Display for Flaw {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::LostTransactions(count) => write!(out, "{count} of its transactions cannot be read"),
            Self::LostBytes(count) => write!(out, "{count} bytes of transactions cannot be read"),
            Self::Unreadable => write!(out, "it cannot be opened, or reads of it fail"),
            Self::NeedsFormat => {
                write!(out, "it is damaged, or has one transaction and needs its pool's `format` beside it")
            }
            Self::Uncounted => write!(out, "its index and its count are gone, so it may have lost its end"),
            Self::Unlisted => write!(out, "the manifest has lost it; a start takes back its transactions"),
            Self::Spare => write!(out, "it is a second copy that a crash has left, which is harmless"),
            Self::Missing => write!(out, "the file is missing"),
            Self::Replaced => write!(out, "it is not the file that the pool had under this name"),
            Self::Foreign => {
                write!(out, "it is no part of the pool; `tidewire import` restores any transactions in it")
            }
            Self::Duplicates(count) => write!(out, "{count} of its transactions are stored twice"),
            Self::Index => write!(out, "its index is damaged or unfinished, and will be built anew"),
            Self::Quarantined => write!(out, "it may hold transactions that the pool has yet to get back from it"),
            Self::Record => write!(out, "it is damaged, missing or unreadable, but holds no transactions"),
            Self::Unchecked => {
                write!(out, "its `format` or manifest cannot be read, so it cannot be checked for losses")
            }
            Self::Vanished => write!(
                out,
                "the node has had another pool, which may hold payments that no other has; import that one, or wait until all in \
                 it has expired, and then remove this file"
            ),
            Self::Unkept => write!(
                out,
                "the node has accepted transactions that this pool lacks, so it has been replaced or has gone back to a \
                 snapshot; import the later pool. A start of the node records the loss, as `pool-has-vanished`"
            ),
            Self::Missed => write!(
                out,
                "damage has taken transactions that have not come back; import a backup, or give them up \
                 with `tidewire forget missing`"
            ),
            Self::TornEnd(count) => write!(out, "it ends in {count} bytes of an unfinished write, which is harmless"),
        }
    }
}
