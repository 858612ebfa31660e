//! Telling a segment's own file from that of another history.
//!
//! A folder and its backup go on to use the same numbers, so a file can be intact under a segment's name and hold other
//! records. It must not take that segment's place, which streams have passed, nor hide that the segment is lost.
//! So the name of an empty file gives the checksum of each segment's first record.

use std::io;

use crate::record::{Checksum, HEADER_SIZE, Record};
use crate::table::Table;
use crate::unreadable::{insist, read};
use crate::{Disk, File};

const SUFFIXES: [&str; 2] = [".sealed", ".first"];

/// What a segment's own file is known by.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Signature {
    pub segment: u64,
    /// If not, it is of the index, and only spares a start the reading of the first record.
    pub is_of_first: bool,
    sum: u32,
}

impl Signature {
    /// `bytes` are the first of its file.
    pub fn of_first(segment: u64, bytes: &[u8]) -> Option<Self> {
        Some(Self { segment, is_of_first: true, sum: u32::from_be_bytes(*bytes.first_chunk()?) })
    }

    pub fn of_index(segment: u64, table: &Table) -> Self {
        Self { segment, is_of_first: false, sum: table.crc() }
    }

    /// That of the file's first record, unless that is damaged, cannot be read, or has been left out by a rewrite.
    pub fn read(file: &dyn File, checksum: Checksum) -> Option<Self> {
        let size = Record::size_by_header(&insist(|| read(file, 0, HEADER_SIZE as usize)).ok()?)?;
        let bytes = insist(|| read(file, 0, size)).ok()?;
        Record::decode(checksum, 0, &bytes).filter(|first| first.position.origin() == 0)?;
        Self::of_first(checksum.segment(), &bytes)
    }

    pub fn list(disk: &dyn Disk) -> io::Result<Vec<Self>> {
        Ok(disk.list()?.iter().filter_map(|name| Self::from_name(name)).collect())
    }

    pub fn name(self) -> String {
        format!("{:012}-{:08x}{}", self.segment, self.sum, SUFFIXES[usize::from(self.is_of_first)])
    }

    fn from_name(name: &str) -> Option<Self> {
        let ((segment, sum), is_of_first) = (name.split_once('.')?.0.split_once('-')?, name.ends_with(SUFFIXES[1]));
        let found = Self { segment: segment.parse().ok()?, is_of_first, sum: u32::from_str_radix(sum, 16).ok()? };
        (found.name() == name).then_some(found)
    }
}
