//! Moving over to a copy that has taken a sealed segment's name, as all do when the folder is replaced by its own copy.
//!
//! The next run will find only that, so it is the one to read and to vouch for. But it may be damaged, and need not be
//! synced. Until it has been compared and synced, nothing in the segment [counts as durable](crate::durable).

use std::sync::Arc;
use std::time::{Duration, Instant};

use super::{Compactor, has_lost_its_name};
use crate::folder::Folder;
use crate::partial::{Pace, size_of};
use crate::segment::Segment;
use crate::table::Table;
use crate::unreadable::read;

const READ_SIZE: u32 = 1 << 20;
/// The rest are left for the next check, since sealing cannot wait for a whole pool to be read twice.
const COMPARING_TIME: Duration = Duration::from_secs(2);

impl Compactor {
    /// One that differs is damage, so the segment is written again from the file that is open, and the copy is salvaged.
    pub(super) fn move_over_to_copies(&self, folder: &Folder, pace: Pace) {
        let (began_at, catalog) = (Instant::now(), self.shared.catalog());
        let is_sound = |segment: &Arc<Segment>| segment.is_sealed() && !catalog.needs_repair(segment.number());
        let segments: Vec<_> = catalog.finished().map(|filed| filed.segment.clone()).filter(is_sound).collect();
        drop(catalog);
        let has_time =
            |_: &_| !self.shared.is_closing() && (pace == Pace::AtOnce || began_at.elapsed() < COMPARING_TIME);
        for segment in segments.iter().take_while(has_time).filter(|it| has_lost_its_name(folder, it)) {
            match exact_copy(folder, segment) {
                Some(copy) if copy.file().sync().is_ok() => self.shared.catalog().reopen(Arc::new(copy)),
                _ => self.shared.report_damage(segment),
            }
        }
    }
}

fn exact_copy(folder: &Folder, segment: &Segment) -> Option<Segment> {
    let (own, named) = (&**segment.file(), folder.open_segment(segment.number()).ok()?);
    let size = size_of(own).ok()?;
    for offset in (0..size).step_by(READ_SIZE as usize) {
        let length = READ_SIZE.min(size - offset) as usize;
        if read(own, offset, length).ok()? != read(&*named, offset, length).ok()? {
            return None;
        }
    }
    let (table, _) = Table::open(&*named, segment.checksum(), named.size().ok()?).ok()??;
    Some(Segment::sealed(segment.checksum(), named, table).without(segment.dropped.clone()))
}
