//! The runs of the process that a folder has seen.
//!
//! A folder and its copy have a past in common, but either may hold more of it than the other, and they go on with
//! other records. So a cursor carries the random *tag* of the run that gave it out, and counts only in
//! a folder that descends from that run.
//!
//! Only the cursor of a record, in a folder that has never lost one, carries the tag of the run that wrote it instead. Its
//! follower has had all that came before that record in any copy.
//!
//! A copy that was taken during a run keeps what that run loses later. So each finding of damage moves the run's tag on
//! by one, and the new tag gets a file like the first.

use std::io;
use std::sync::atomic::{AtomicU32, Ordering};

use crate::Disk;
use crate::limits::SEGMENTS_UNWRITTEN_MAX;
use crate::record::Position;

/// Cursors into runs before these start from the beginning.
const RUNS_MAX: usize = 256;
/// Two runs begin with the same number once in so many times.
const LEAP_MAX: u64 = 1 << 20;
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
    /// The damage that was found before the present run gave out any cursor.
    pub damage_at_start: u64,
    /// No earlier run has given an OK for anything from this position on.
    pub confirmed_before: u64,
    /// How many of its later tags have their file.
    recorded: AtomicU32,
}

impl Runs {
    pub fn list(disk: &dyn Disk, pool_tag: u32) -> io::Result<Self> {
        let mut runs: Vec<_> = disk.list()?.iter().filter_map(|name| Run::from_name(name)).collect();
        runs.sort_unstable();
        Ok(Self { runs, pool_tag, damage_at_start: 0, confirmed_before: u64::MAX, recorded: 0.into() })
    }

    /// The segment that the last run began with.
    pub fn last_start(&self) -> Option<u64> {
        self.runs.last().map(|run| run.first_segment)
    }

    pub fn began_with(&self, segment: u64) -> bool {
        self.runs.iter().any(|run| run.first_segment == segment)
    }

    /// Adds a new run, and forgets the oldest. Returns the number of its first segment.
    ///
    /// A position that a follower has seen must not be used again, even if its segment never got a file. The random leap
    /// keeps the names of this run's files apart from those in other pools, and in copies of this one.
    pub fn begin(&mut self, disk: &dyn Disk, newest_segment: Option<u64>) -> u64 {
        let last = newest_segment.max(self.last_start()).unwrap_or(0);
        // After 260,000 starts, the numbers that are left must last.
        let leap = if last < Position::SEGMENT_LIMIT / 2 { rand::random_range(0..LEAP_MAX) } else { 0 };
        let first_segment = last + SEGMENTS_UNWRITTEN_MAX + leap;
        self.runs.push(Run { first_segment, tag: rand::random() });
        // One that stays does no harm.
        self.runs.drain(..self.runs.len().saturating_sub(RUNS_MAX)).for_each(|old| _ = disk.remove(&old.name()));
        first_segment
    }

    /// Gives the present run its file. Until that is synced, a later run would not know its cursors.
    pub fn record(&self, disk: &dyn Disk) -> io::Result<()> {
        self.runs.last().map_or(Ok(()), |run| disk.create(&run.name()).map(drop))
    }

    /// The same for the tags that damage has given it since. For one thread at a time.
    pub fn record_later_tags(&self, disk: &dyn Disk, damage_found: u64) -> io::Result<()> {
        let Some(run) = self.runs.last() else { return Ok(()) };
        for step in self.recorded.load(Ordering::Relaxed) + 1..=self.steps(damage_found) {
            disk.create(&Run { tag: run.tag.wrapping_add(step), ..*run }.name())?;
            self.recorded.store(step, Ordering::Relaxed);
        }
        Ok(())
    }

    /// That of the present run, now that so much damage has been found.
    pub fn tag(&self, damage_found: u64) -> u32 {
        self.runs.last().map_or(self.pool_tag, |run| run.tag).wrapping_add(self.steps(damage_found))
    }

    /// That of the run that wrote the record at a position.
    pub fn tag_at(&self, position: Position) -> u32 {
        let run = self.runs.iter().rfind(|run| run.first_segment <= position.segment());
        run.map_or(self.pool_tag, |run| run.tag)
    }

    /// Whether the run with this tag was one of the folder's, and this position had come by the end of it.
    pub fn had_reached(&self, tag: u32, position: Position, damage_found: u64) -> bool {
        let start = self.runs.iter().map(|run| run.first_segment).rfind(|&first| first <= position.segment());
        let is_present = self.tag(damage_found).wrapping_sub(tag) <= self.steps(damage_found);
        is_present
            || (start.is_none() && tag == self.pool_tag)
            || self.runs.iter().any(|run| run.tag == tag && Some(run.first_segment) >= start)
    }

    fn steps(&self, damage_found: u64) -> u32 {
        (damage_found - self.damage_at_start) as u32
    }
}

pub(crate) fn is_run(name: &str) -> bool {
    Run::from_name(name).is_some()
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
