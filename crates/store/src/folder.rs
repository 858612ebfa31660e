//! The files of a pool: their names, and the two small ones that are not segments.

use std::io;
use std::sync::Arc;

use bytes::{Buf, BufMut};

use crate::limits::{FORMAT_VERSION, SEGMENTS_UNWRITTEN_MAX};
use crate::manifest::{self, Manifest, Watermark};
use crate::record::{Checksum, Position};
use crate::runs::Runs;
use crate::unreadable::Unreadable;
use crate::{Disk, DiskError, File, OpenError};

const FORMAT: &str = "format";
const FORMAT_HEADING: &str = "tidewire pool, format ";
const WATERMARK: &str = "synced";
/// Where a file is prepared before it is renamed into place.
const DRAFT: &str = "draft";
const SEGMENT_SUFFIX: &str = ".segment";

/// Two random numbers that a pool keeps for life.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Identity {
    /// Marks the cursors into runs that are no longer listed.
    pub tag: u32,
    /// Keys the checksums. It never leaves the disk.
    pub secret: u32,
}

pub(crate) struct Folder {
    disk: Box<dyn Disk>,
    identity: Identity,
    watermark: Arc<dyn File>,
}

impl Folder {
    /// Checks the format before changing anything, or founds a new pool.
    pub fn open(disk: Box<dyn Disk>) -> Result<Self, OpenError> {
        let names = disk.list()?;
        let has = |wanted| names.iter().any(|name| name == wanted);
        let identity = if has(FORMAT) {
            read_format(&*disk.open(FORMAT)?)?
        } else if names.iter().any(|name| segment_number(name).is_some()) {
            return Err(OpenError::DamagedFormat);
        } else {
            write_format(&*disk)?
        };
        if has(FORMAT) && has(DRAFT) {
            disk.remove(DRAFT)?;
        }
        let watermark = if has(WATERMARK) { disk.open(WATERMARK)? } else { disk.create(WATERMARK)? };
        disk.sync()?;
        Ok(Self { disk, identity, watermark })
    }

    pub fn identity(&self) -> Identity {
        self.identity
    }

    pub fn checksum(&self, segment: u64) -> Checksum {
        Checksum::new(self.identity.secret, segment)
    }

    /// Reads around bad sectors in the watermark, and gives its file for confirming them.
    pub fn manifest(&self, unreadable: &mut Unreadable) -> io::Result<(Manifest, &dyn File)> {
        let watermark = read_watermark(&*self.watermark, self.identity, unreadable);
        Ok((Manifest::read(&*self.disk, segments(&*self.disk)?, watermark)?, &*self.watermark))
    }

    /// See [`manifest::set_count`].
    pub fn set_count(&self, segment: u64, count: Option<u32>) -> io::Result<()> {
        manifest::set_count(&*self.disk, segment, count)
    }

    /// Records a new run, and returns the number of its first segment with the list of runs.
    pub fn begin_run(&self, newest_segment: Option<u64>) -> io::Result<(u64, Runs)> {
        let mut runs = Runs::list(&*self.disk, self.identity.tag)?;
        // A position that a follower has seen must not be used again, even if its segment never got a file.
        let first_segment = newest_segment.max(runs.last_start()).unwrap_or(0) + SEGMENTS_UNWRITTEN_MAX;
        runs.begin(&*self.disk, first_segment)?;
        Ok((first_segment, runs))
    }

    pub fn open_segment(&self, number: u64) -> io::Result<Arc<dyn File>> {
        self.disk.open(&segment_name(number))
    }

    pub fn create_segment(&self, number: u64) -> io::Result<Arc<dyn File>> {
        self.disk.create(&segment_name(number))
    }

    pub fn remove_segment(&self, number: u64) -> io::Result<()> {
        self.disk.remove(&segment_name(number)).or_else(|error| match error.kind() {
            io::ErrorKind::NotFound => Ok(()),
            _ => Err(error),
        })
    }

    pub fn create_draft(&self) -> io::Result<Arc<dyn File>> {
        self.disk.create(DRAFT)
    }

    pub fn remove_draft(&self) -> io::Result<()> {
        self.disk.remove(DRAFT)
    }

    pub fn replace_segment_with_draft(&self, number: u64) -> io::Result<()> {
        self.disk.rename(DRAFT, &segment_name(number))
    }

    pub fn sync(&self) -> io::Result<()> {
        self.disk.sync()
    }

    pub fn set_watermark(&self, watermark: Watermark) -> Result<(), DiskError> {
        let mut bytes = Vec::new();
        self.checksum(0).append(0, &mut bytes, |fields| {
            fields.put_u64(watermark.segment);
            fields.put_u32(watermark.offset);
        });
        self.watermark.write(0, &bytes).map_err(DiskError::stalled)?;
        self.watermark.sync().map_err(DiskError::failed)
    }
}

/// What can be learnt of a pool without writing to it.
pub(crate) fn inspect(disk: &dyn Disk) -> Result<(Identity, Manifest), OpenError> {
    if !disk.list()?.iter().any(|name| name == FORMAT) {
        return Err(OpenError::DamagedFormat);
    }
    let identity = read_format(&*disk.open(FORMAT)?)?;
    let watermark = disk.open(WATERMARK).ok();
    let watermark = watermark.and_then(|file| read_watermark(&*file, identity, &mut Unreadable::default()));
    Ok((identity, Manifest::read(disk, segments(disk)?, watermark)?))
}

/// The numbers of all segments, oldest first.
fn segments(disk: &dyn Disk) -> io::Result<Vec<u64>> {
    let mut numbers: Vec<_> = disk.list()?.iter().filter_map(|name| segment_number(name)).collect();
    numbers.sort_unstable();
    Ok(numbers)
}

fn read_watermark(file: &dyn File, identity: Identity, unreadable: &mut Unreadable) -> Option<Watermark> {
    let mut bytes = [0; 16];
    unreadable.read_around(file, 0, &mut bytes);
    let mut fields = Checksum::new(identity.secret, 0).verify(0, &bytes)?;
    Some(Watermark { segment: fields.get_u64(), offset: fields.get_u32() })
}

pub(crate) fn segment_name(number: u64) -> String {
    format!("{number:012}{SEGMENT_SUFFIX}")
}

fn segment_number(name: &str) -> Option<u64> {
    let number = name.strip_suffix(SEGMENT_SUFFIX)?.parse().ok()?;
    (number < Position::SEGMENT_LIMIT && segment_name(number) == name).then_some(number)
}

/// It carries a checksum because, with a wrong secret, every record would look damaged and be thrown away.
fn format_text(Identity { tag, secret }: Identity) -> String {
    let text = format!("{FORMAT_HEADING}{FORMAT_VERSION}\n{tag:08x} {secret:08x}");
    format!("{text} {:08x}\n", crc32fast::hash(text.as_bytes()))
}

fn write_format(disk: &dyn Disk) -> io::Result<Identity> {
    let identity = Identity { tag: rand::random(), secret: rand::random() };
    let draft = disk.create(DRAFT)?;
    draft.write(0, format_text(identity).as_bytes())?;
    draft.sync()?;
    disk.rename(DRAFT, FORMAT)?;
    Ok(identity)
}

fn read_format(file: &dyn File) -> Result<Identity, OpenError> {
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
