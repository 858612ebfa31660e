//! The submissions that no peer had confirmed when the last run ended.
//!
//! A full node cannot come to agree with anybody, so it has to know which of its transactions are its own. It is only a
//! short cut: the passes find whatever a crash has kept from being recorded.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;
use tidewire_transaction::{Entry, Slice, TransactionId};

use super::first_hop::{FirstHop, STRAYS_MAX};
use crate::holdings::Holdings;
use crate::{Instant, Pool};

/// How often they are recorded, and how much less often for each, since a long list takes longer to write.
const RECORD_INTERVAL: Duration = Duration::from_millis(500);
const RECORD_INTERVAL_EACH: Duration = Duration::from_micros(250);

/// One of them, in brief. As text it is its slice and the first four bytes of its hash, as two numbers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stray {
    slice: Slice,
    prefix: u32,
}

pub(crate) struct Recalled {
    /// In order.
    strays: Vec<Stray>,
    record_at: Instant,
    saved: Arc<[Stray]>,
}

impl Stray {
    fn of(id: &TransactionId) -> Self {
        Self { slice: id.slice(), prefix: u32::from_be_bytes(std::array::from_fn(|at| id.hash[at])) }
    }
}

impl Recalled {
    pub fn new(now: Instant, saved: Arc<[Stray]>) -> Self {
        let mut strays = Vec::from_iter(saved.iter().copied().take(STRAYS_MAX));
        strays.sort_unstable();
        Self { strays, record_at: now, saved }
    }

    pub fn is_empty(&self) -> bool {
        self.strays.is_empty()
    }

    /// A peer has been found to hold all that this node does.
    pub fn reconciled(&mut self) {
        self.strays.clear();
    }

    /// What the next run is to have.
    pub fn saved(&self) -> Arc<[Stray]> {
        self.saved.clone()
    }

    /// Brings that up to date: those of this run, and those of the last that are still left.
    pub fn record(&mut self, now: Instant, alive_from: Slice, first_hop: &FirstHop) {
        if now >= self.record_at {
            let all = self.strays.iter().copied().chain(first_hop.overdue(now).map(Stray::of));
            self.saved = all.filter(|it| it.slice >= alive_from).take(STRAYS_MAX).collect();
            self.record_at = now + RECORD_INTERVAL + RECORD_INTERVAL_EACH * self.saved.len() as u32;
        }
    }

    /// Takes those of the oldest slices, until there are so many, parents first. It stops at a slice that cannot be read.
    pub fn take(&mut self, holdings: &mut Holdings<impl Pool>, count: usize) -> Vec<Entry> {
        let (mut entries, mut taken) = (Vec::new(), 0);
        for strays in self.strays.chunk_by(|one, other| one.slice == other.slice) {
            let mut found = Vec::new();
            let find = |entry: Entry| found.extend(strays.binary_search(&Stray::of(&entry.id)).map(|_| entry));
            if taken >= count || holdings.pool.for_each_entry(strays[0].slice, find).is_err() {
                break;
            }
            entries.append(&mut found);
            taken += strays.len();
        }
        self.strays.drain(..taken);
        entries.sort_unstable_by_key(|entry| entry.position);
        entries
    }
}

/// A line that is no [`Stray`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("a stray is written as two numbers")]
pub struct MalformedStray;

impl fmt::Display for Stray {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{} {}", self.slice.0, self.prefix)
    }
}

impl FromStr for Stray {
    type Err = MalformedStray;

    fn from_str(line: &str) -> Result<Self, MalformedStray> {
        let read = |(slice, prefix): (&str, &str)| {
            let slice = Some(Slice(slice.parse().ok()?)).filter(|&slice| slice < crate::SliceRange::END_MAX)?;
            Some(Self { slice, prefix: prefix.parse().ok()? })
        };
        line.split_once(' ').and_then(read).ok_or(MalformedStray)
    }
}
