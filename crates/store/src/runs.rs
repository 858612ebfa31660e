//! Which run of the process wrote which part of the log.
//!
//! A folder that is restored from a copy uses positions again that its followers have seen with other records. So a
//! cursor carries the random *tag* of the run that wrote its record, and counts only where that run is known.

use std::io;

use crate::Disk;
use crate::record::Position;

/// Cursors into runs before these start from the beginning.
const RUNS_MAX: usize = 256;
const SUFFIX: &str = ".run";

/// Each run is an empty file, which even a full disk has room for, and whose name cannot be torn.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Run {
    first_segment: u64,
    tag: u32,
}

pub(crate) struct Runs {
    /// Oldest first.
    runs: Vec<Run>,
    /// For what is older than all of them.
    pool_tag: u32,
}

impl Runs {
    pub fn list(disk: &dyn Disk, pool_tag: u32) -> io::Result<Self> {
        let mut runs: Vec<_> = disk.list()?.iter().filter_map(|name| Run::from_name(name)).collect();
        runs.sort_unstable();
        Ok(Self { runs, pool_tag })
    }

    /// The segment that the last run began with.
    pub fn last_start(&self) -> Option<u64> {
        self.runs.last().map(|run| run.first_segment)
    }

    /// Records a new run. The folder must be synced before any of its cursors is given out.
    pub fn begin(&mut self, disk: &dyn Disk, first_segment: u64) -> io::Result<()> {
        let run = Run { first_segment, tag: rand::random() };
        disk.create(&run.name())?;
        self.runs.push(run);
        self.runs.drain(..self.runs.len().saturating_sub(RUNS_MAX)).try_for_each(|old| disk.remove(&old.name()))
    }

    pub fn tag_at(&self, position: Position) -> u32 {
        let run = self.runs.iter().rfind(|run| run.first_segment <= position.segment());
        run.map_or(self.pool_tag, |run| run.tag)
    }
}

impl Run {
    fn name(&self) -> String {
        format!("{:012}-{:08x}{SUFFIX}", self.first_segment, self.tag)
    }

    fn from_name(name: &str) -> Option<Self> {
        let (first_segment, tag) = name.strip_suffix(SUFFIX)?.split_once('-')?;
        let run = Self { first_segment: first_segment.parse().ok()?, tag: u32::from_str_radix(tag, 16).ok()? };
        (run.first_segment < Position::SEGMENT_LIMIT && run.name() == name).then_some(run)
    }
}
