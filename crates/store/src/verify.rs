//! Checking a whole pool without changing it.
//!
//! A running store finds damage only in what it reads. This reads everything, hashes each transaction again, and holds
//! each index against the records that it lists.

use std::fmt;

use crate::folder::Inspection;
use crate::record::{Checksum, Position, Scanner};
use crate::rows::Rows;
use crate::table::{Key, Table};
use crate::{Disk, File, OpenError};

/// What a pool holds, and what is wrong with it.
#[derive(Debug, Default)]
pub struct Verification {
    /// Its segments.
    pub segments: u64,
    /// Their size in all.
    pub bytes: u64,
    /// The intact transactions in them, whether expired or not.
    pub transactions: u64,
    /// Each with the name of its file.
    pub flaws: Vec<(String, Flaw)>,
}

/// Something wrong with a segment.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    /// So many transactions that its index lists are not there.
    LostTransactions(u64),
    /// So many bytes that were once synced hold no transaction, and there is no index to say how many they did.
    LostBytes(u64),
    /// Its index is damaged or unfinished.
    Index,
    /// It ends in so many bytes of a write that a crash cut short. Nothing in them was acknowledged.
    TornEnd(u64),
}

impl Flaw {
    /// Whether it takes more than a crash in the middle of a write to explain it.
    pub fn is_damage(self) -> bool {
        !matches!(self, Self::TornEnd(_))
    }
}

impl fmt::Display for Flaw {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::LostTransactions(count) => write!(out, "{count} of its transactions cannot be read"),
            Self::LostBytes(count) => write!(out, "{count} bytes of transactions cannot be read"),
            Self::Index => write!(out, "its index is damaged or unfinished, and will be built anew"),
            Self::TornEnd(count) => write!(out, "it ends in {count} bytes of an unfinished write, which is harmless"),
        }
    }
}

/// Reads every segment, and after each tells `progress` how many bytes are done, and of how many.
pub fn verify(disk: &dyn Disk, mut progress: impl FnMut(u64, u64)) -> Result<Verification, OpenError> {
    let pool = Inspection::open(disk)?;
    let total = pool.segments.iter().map(|(name, _)| disk.open(name)?.size()).sum::<Result<_, _>>()?;
    let mut found = Verification::default();
    for (at, (name, checksum)) in pool.segments.iter().enumerate() {
        let file = disk.open(name)?;
        let size = file.size()?;
        let (intact, flaws) = match Table::open(&*file, *checksum, size) {
            Some((table, _)) => check_sealed(&*file, *checksum, &table),
            None => {
                let synced = (at + 1 == pool.segments.len()).then(|| pool.synced(checksum.segment()));
                check_unsealed(&*file, *checksum, size.min(2 * Position::ORIGIN_LIMIT) as u32, synced)
            }
        };
        found.flaws.extend(flaws.into_iter().flatten().map(|flaw| (name.clone(), flaw)));
        found.segments += 1;
        found.bytes += size;
        found.transactions += intact;
        progress(found.bytes, total);
    }
    Ok(found)
}

fn check_sealed(file: &dyn File, checksum: Checksum, table: &Table) -> (u64, [Option<Flaw>; 2]) {
    let rows: Rows = Scanner::new(file, checksum, 0..table.records_end()).collect();
    let listed = table.rows(file, checksum, Key::ALL);
    let intact = match &listed {
        Some(listed) => listed.iter().filter(|(id, _)| rows.find(id).is_some()).count() as u64,
        None => rows.count().into(),
    };
    let lost = u64::from(table.count()).saturating_sub(intact);
    (intact, [(lost > 0).then_some(Flaw::LostTransactions(lost)), listed.is_none().then_some(Flaw::Index)])
}

/// Only the newest segment can end in a torn record, and `synced` says where that may begin. An older one may end in
/// the start of its index.
fn check_unsealed(file: &dyn File, checksum: Checksum, size: u32, synced: Option<u32>) -> (u64, [Option<Flaw>; 2]) {
    let (mut intact, mut lost, mut end) = (0, 0, 0);
    for (offset, record) in Scanner::new(file, checksum, 0..size) {
        if offset > end && synced.is_some_and(|synced| offset > synced) {
            break;
        }
        (intact, lost, end) = (intact + 1, lost + (offset - end), offset + record.size());
    }
    let sound_until = end.max(synced.unwrap_or(0));
    lost += sound_until - end;
    let rest = size.checked_sub(sound_until).filter(|&rest| rest > 0);
    let was_being_sealed =
        || Table::is_unfinished(file, checksum, &Scanner::new(file, checksum, 0..end).collect(), size);
    let is_torn = rest.is_some() && (synced.is_some() || was_being_sealed());
    let ending = rest.map(|rest| if is_torn { Flaw::TornEnd(rest.into()) } else { Flaw::Index });
    (intact, [(lost > 0).then_some(Flaw::LostBytes(lost.into())), ending])
}
