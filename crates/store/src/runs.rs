//! The runs of the process that a folder has seen.
//!
//! A folder and its copy have a past in common, but either may hold more of it than the other, and they go on to use the
//! same positions for other records. So a cursor carries the random *tag* of the run that gave it out, and counts only in
//! a folder that descends from that run.
//!
//! Only the cursor of a record, in a folder that has never lost one, carries the tag of the run that wrote it instead. Its
//! follower has had all that came before that record in any copy.

use std::io;

use crate::Disk;
use crate::record::Position;

/// Cursors into runs before these start from the beginning.
const RUNS_MAX: usize = 256;
const SUFFIX: &str = ".run";

/// Each run is an empty file, which most full disks have room for, and whose name cannot be torn.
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

    /// Adds a new run, and forgets the oldest.
    pub fn begin(&mut self, disk: &dyn Disk, first_segment: u64) -> io::Result<()> {
        self.runs.push(Run { first_segment, tag: rand::random() });
        self.runs.drain(..self.runs.len().saturating_sub(RUNS_MAX)).try_for_each(|old| disk.remove(&old.name()))
    }

    /// Gives the present run its file. Until that is synced, a later run would not know its cursors.
    pub fn record(&self, disk: &dyn Disk) -> io::Result<()> {
        self.runs.last().map_or(Ok(()), |run| disk.create(&run.name()).map(drop))
    }

    /// That of the present run.
    pub fn tag(&self) -> u32 {
        self.runs.last().map_or(self.pool_tag, |run| run.tag)
    }

    /// That of the run that wrote the record at a position.
    pub fn tag_at(&self, position: Position) -> u32 {
        let run = self.runs.iter().rfind(|run| run.first_segment <= position.segment());
        run.map_or(self.pool_tag, |run| run.tag)
    }

    /// Whether the run with this tag was one of the folder's, and this position had come by the end of it.
    pub fn had_reached(&self, tag: u32, position: Position) -> bool {
        let over = self.runs.iter().filter(|run| run.first_segment <= position.segment()).count();
        (over == 0 && tag == self.pool_tag) || self.runs[over.saturating_sub(1)..].iter().any(|run| run.tag == tag)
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
