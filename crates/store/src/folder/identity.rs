//! What makes a folder this pool's: its path, and the secret in its `format`.
//!
//! Open files take writes and syncs whatever becomes of those two, but the next run could find or read none of it. So
//! nothing counts as synced while either is known to be amiss. The store never writes to another pool's folder.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use super::names::is_own_name;
use super::{DRAFT, FOREIGN_SUFFIX, Folder, open_if_there, segments};
use crate::error::POISONED;
use crate::limits::FORMAT_VERSION;
use crate::record::Checksum;
use crate::runs::Runs;
use crate::{Disk, DiskError, File, OpenError, manifest};

pub(super) const FORMAT: &str = "format";
const FORMAT_HEADING: &str = "tidewire pool, format ";

/// Two random numbers that a pool keeps for life.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Identity {
    /// Marks the cursors into runs that are no longer listed.
    pub tag: u32,
    /// Keys the checksums. It never leaves the disk.
    pub secret: u32,
}

impl Identity {
    pub fn checksum(self, segment: u64) -> Checksum {
        Checksum::new(self.secret, segment)
    }
}

impl Folder {
    /// Fails while the pool's path leads to no folder, or to another pool's. A copy or an empty folder becomes the pool's.
    pub fn check_path(&self) -> Result<(), DiskError> {
        if !self.disk.has_moved() {
            return Ok(());
        }
        let is_free = || match open_if_there(&*self.disk, FORMAT)? {
            Some(file) => Ok(read_format(&*file).is_ok_and(|found| found == self.identity)),
            None => segments(&*self.disk, self.identity).map(|numbers| numbers.is_empty()),
        };
        self.is_format_lost.store(true, SeqCst);
        if !is_free().unwrap_or(false) || self.disk.move_in().is_err() {
            return Err(DiskError::stalled("the pool's folder has been moved or removed; put it back, or restart"));
        }
        tracing::error!("the pool's folder has been replaced; writing to the new one what it lacks");
        Ok(())
    }

    /// Fails unless the next run could find and read what is written now, as far as is known.
    pub fn check_identity(&self) -> Result<(), DiskError> {
        self.check_path()?;
        if self.needs_its_format() { Err(DiskError::stalled("the pool's `format` file is not sound")) } else { Ok(()) }
    }

    pub fn needs_its_format(&self) -> bool {
        self.is_format_lost.load(SeqCst)
    }

    /// What `format` says now, if it is intact and can be read.
    fn identity_on_disk(&self) -> io::Result<Option<Identity>> {
        Ok(open_if_there(&*self.disk, FORMAT)?.and_then(|file| read_format(&*file).ok()))
    }

    pub fn has_its_format(&self) -> bool {
        self.identity_on_disk().is_ok_and(|found| found == Some(self.identity))
    }

    /// Writes `format` again if it is missing, damaged or another pool's, and counts that. It uses the draft.
    pub fn restore_format(&self, losses: &AtomicU64) -> Result<(), DiskError> {
        self.check_path()?;
        // That file may have been removed or replaced too.
        self.watermark_file.lock().expect(POISONED).take();
        let found = self.identity_on_disk().map_err(DiskError::stalled)?;
        if found != Some(self.identity) {
            if !self.is_format_lost.swap(true, SeqCst) {
                losses.fetch_add(1, SeqCst);
                tracing::error!("the pool's `format` file has been removed, damaged or replaced; writing it again");
            }
            if let Some(other) = found {
                // Without it, the segments that came with it could never be read.
                self.write_durably(&format!("{FORMAT}.{:08x}{FOREIGN_SUFFIX}", other.tag), other)?;
            }
            self.write_durably(FORMAT, self.identity)?;
        }
        if self.needs_its_format() {
            sync_files(&*self.disk).map_err(DiskError::failed)?;
        }
        self.is_format_lost.store(false, SeqCst);
        Ok(())
    }

    /// Enters the last segment as finished, and [leaves its numbers behind](Runs::leap).
    pub fn end_history(&self, segment: u64, count: u32) -> Result<(), DiskError> {
        self.set_count(segment, Some(count)).map_err(DiskError::stalled)?;
        self.change_roll(|roll| _ = roll.insert(segment))?;
        self.sync().map_err(DiskError::failed)?;
        Runs::leap(&*self.disk, segment).map_err(DiskError::stalled)?;
        self.sync().map_err(DiskError::failed)
    }

    fn write_durably(&self, name: &str, identity: Identity) -> Result<(), DiskError> {
        let text = format_text(identity);
        if self.clear_draft().and_then(|()| write_whole(&*self.disk, name, text.as_bytes())).is_ok() {
            return self.sync().map_err(DiskError::failed);
        }
        // A full disk may still let the file be overwritten, and it is of no use as it is.
        let file = self.disk.open(name).map_err(DiskError::stalled)?;
        file.write(0, text.as_bytes()).and_then(|()| file.truncate(text.len() as u64)).map_err(DiskError::stalled)?;
        file.sync().map_err(DiskError::failed)
    }
}

/// Syncs all that the pool's records rest on, and the names. Whoever has just moved or restored the folder may not have.
pub(super) fn sync_files(disk: &dyn Disk) -> io::Result<()> {
    let names = disk.list()?.into_iter().filter(|name| is_own_name(name) && !name.ends_with(manifest::SUFFIX));
    // One that cannot be opened is missed by whatever needs it.
    let mut files = names.filter_map(|name| disk.open(&name).ok()).filter(|file| !matches!(file.size(), Ok(0)));
    files.try_for_each(|file| file.sync()).and_then(|()| disk.sync())
}

/// It carries a checksum because, with a wrong secret, every record would look damaged and be thrown away.
fn format_text(Identity { tag, secret }: Identity) -> String {
    let text = format!("{FORMAT_HEADING}{FORMAT_VERSION}\n{tag:08x} {secret:08x}");
    format!("{text} {:08x}\n", crc32fast::hash(text.as_bytes()))
}

pub(super) fn write_format(disk: &dyn Disk) -> io::Result<Identity> {
    let identity = Identity { tag: rand::random(), secret: rand::random() };
    write_whole(disk, FORMAT, format_text(identity).as_bytes())?;
    Ok(identity)
}

/// A loss of power leaves all of it or no file.
pub(super) fn write_whole(disk: &dyn Disk, name: &str, bytes: &[u8]) -> io::Result<()> {
    let draft = disk.create(DRAFT)?;
    draft.write(0, bytes)?;
    draft.sync()?;
    disk.rename(DRAFT, name)
}

pub(super) fn read_format(file: &dyn File) -> Result<Identity, OpenError> {
    let mut bytes = vec![0; file.size()?.min(4096) as usize];
    file.read(0, &mut bytes)?;
    let text = String::from_utf8_lossy(&bytes);
    let mut words = text.strip_prefix(FORMAT_HEADING).unwrap_or_default().split_whitespace();
    let mut number = |radix| words.next().and_then(|word| u32::from_str_radix(word, radix).ok());
    match (number(10), number(16), number(16)) {
        (Some(version), ..) if version != FORMAT_VERSION => Err(OpenError::UnknownFormat(version)),
        (_, Some(tag), Some(secret)) if format_text(Identity { tag, secret }) == text => Ok(Identity { tag, secret }),
        _ => Err(OpenError::DamagedFormat),
    }
}
