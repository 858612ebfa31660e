//! The empty files whose names say which segments have lost records.

use std::io;

use super::Folder;
use super::names::{closed_gap_name, closed_gap_number, gap_name, gap_number};
use crate::DiskError;

impl Folder {
    /// The segments that earlier runs found [gaps](crate::ancestry) in.
    pub fn gaps(&self) -> io::Result<Vec<u64>> {
        Ok(self.disk.list()?.iter().filter_map(|name| gap_number(name)).collect())
    }

    /// Call it before the evidence of a loss is cleared away.
    pub fn record_gap(&self, segment: u64) -> Result<(), DiskError> {
        self.disk.create(&gap_name(segment)).map_err(DiskError::stalled)?;
        self.sync().map_err(DiskError::failed)
    }

    /// It no longer bears on the order of parents. The last of such stays on record, for followers that have yet to pass it.
    /// One that stays open only costs the next run a check.
    pub fn close_gap(&self, segment: u64) -> Result<(), DiskError> {
        self.move_durably(&gap_name(segment), &closed_gap_name(segment))?;
        let names = self.disk.list().unwrap_or_default();
        let last = names.iter().filter_map(|name| closed_gap_number(name)).max();
        let earlier = names.iter().filter(|name| closed_gap_number(name).is_some_and(|number| Some(number) < last));
        earlier.for_each(|name| _ = self.disk.remove(name));
        Ok(())
    }

    /// The last segment whose gap an earlier run has closed.
    pub fn last_closed_gap(&self) -> io::Result<Option<u64>> {
        Ok(self.disk.list()?.iter().filter_map(|name| closed_gap_number(name)).max())
    }
}
