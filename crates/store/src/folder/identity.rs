//! What makes a folder this pool's: its path, and the secret in its `format`.
//!
//! Open files take writes and syncs whatever becomes of those two, but the next run could find or read none of it. So a store
//! whose folder is moved or replaced stops, and nothing counts as synced while its `format` is known to be amiss.

use std::io;
use std::sync::atomic::Ordering::SeqCst;

use super::{Folder, draft, open_if_there};
use crate::limits::FORMAT_VERSION;
use crate::migrate::OLD_FORMAT_VERSION;
use crate::record::Checksum;
use crate::{Disk, DiskError, File, OpenError};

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
    /// Fails for good if the pool's path leads to another folder, or to none.
    pub fn check_path(&self) -> Result<(), DiskError> {
        const MOVED: &str = "the pool's folder has been moved, removed or replaced while the node was running";
        if self.disk.has_moved() { Err(DiskError::Failed(MOVED.into())) } else { Ok(()) }
    }

    /// Fails unless the next run could find and read what is written now, as far as is known.
    pub fn check_identity(&self) -> Result<(), DiskError> {
        self.check_path()?;
        if self.needs_its_format() { Err(DiskError::stalled("the pool's `format` file is not sound")) } else { Ok(()) }
    }

    pub fn needs_its_format(&self) -> bool {
        self.is_format_lost.load(SeqCst)
    }

    fn has_its_format(&self) -> io::Result<bool> {
        let found = open_if_there(&*self.disk, FORMAT)?.and_then(|file| read_format(&*file).ok());
        Ok(found == Some((FORMAT_VERSION, self.identity)))
    }

    /// Writes `format` again if it is missing, damaged or another pool's, and tells `note_loss`. It uses the draft.
    pub fn restore_format(&self, note_loss: &dyn Fn(&str)) -> Result<(), DiskError> {
        self.check_path()?;
        if !self.has_its_format().map_err(DiskError::stalled)? && !self.is_format_lost.swap(true, SeqCst) {
            note_loss(FORMAT);
        }
        self.needs_its_format().then(|| self.write_format()).transpose().map(drop)
    }

    pub fn write_format(&self) -> Result<(), DiskError> {
        let outcome = self.replace_format();
        self.is_format_lost.store(outcome.is_err(), SeqCst);
        outcome
    }

    fn replace_format(&self) -> Result<(), DiskError> {
        let text = format_text(FORMAT_VERSION, self.identity);
        if write_whole(&*self.disk, FORMAT, text.as_bytes()).is_ok() {
            return self.sync().map_err(DiskError::failed);
        }
        // A full disk may still let the file be overwritten. It lies within one sector, which is written whole or not at all.
        let file = self.disk.open(FORMAT).map_err(DiskError::stalled)?;
        file.write(0, text.as_bytes()).and_then(|()| file.truncate(text.len() as u64)).map_err(DiskError::stalled)?;
        file.sync().map_err(DiskError::failed)
    }
}

/// It carries a checksum because, with a wrong secret, every record would look damaged and be thrown away.
fn format_text(version: u32, Identity { tag, secret }: Identity) -> String {
    let text = format!("{FORMAT_HEADING}{version}\n{tag:08x} {secret:08x}");
    format!("{text} {:08x}\n", crc32fast::hash(text.as_bytes()))
}

pub(super) fn found_pool(disk: &dyn Disk) -> io::Result<Identity> {
    let identity = Identity { tag: rand::random(), secret: rand::random() };
    write_whole(disk, FORMAT, format_text(FORMAT_VERSION, identity).as_bytes())?;
    Ok(identity)
}

/// A loss of power leaves all of it or no file.
pub(super) fn write_whole(disk: &dyn Disk, name: &str, bytes: &[u8]) -> io::Result<()> {
    let (draft_name, draft) = draft::create(disk)?;
    draft.write(0, bytes)?;
    draft.sync()?;
    disk.rename(draft_name, name)
}

/// Gives the version too.
pub(super) fn read_format(file: &dyn File) -> Result<(u32, Identity), OpenError> {
    let mut bytes = vec![0; file.size()?.min(4096) as usize];
    file.read(0, &mut bytes)?;
    let text = String::from_utf8_lossy(&bytes);
    let mut words = text.strip_prefix(FORMAT_HEADING).unwrap_or_default().split_whitespace();
    let mut number = |radix| words.next().and_then(|word| u32::from_str_radix(word, radix).ok());
    let (version, identity) = (number(10), number(16).zip(number(16)).map(|(tag, secret)| Identity { tag, secret }));
    // If the checksum fits another version, it is the number that is damaged.
    let fits = |known| identity.is_some_and(|it| format_text(known, it).lines().skip(1).eq(text.lines().skip(1)));
    let is_known = |version| [OLD_FORMAT_VERSION, FORMAT_VERSION].into_iter().any(|it| it == version || fits(it));
    match (version, identity) {
        (Some(version), _) if !is_known(version) => Err(OpenError::UnknownFormat(version)),
        (Some(version), Some(identity)) if format_text(version, identity) == text => Ok((version, identity)),
        _ => Err(OpenError::DamagedFormat),
    }
}
