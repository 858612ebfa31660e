//! Which names in the folder are the store's own.

use std::fmt;

use super::identity::FORMAT;
use super::{CLOSED_GAP, GAP_SUFFIX, QUARANTINE_SUFFIX, REACH_SUFFIX, WATERMARK, draft, label};
use crate::expired::Cleared;
use crate::lost::LOST;
use crate::overflow::OVERFLOW;
use crate::record::Position;
use crate::roll::{LAPSED_ROLL, ROLL};
use crate::{manifest, runs};

/// What a folder has from the start if it is a file system's root.
const LOST_AND_FOUND: &str = "lost+found";
const SEGMENT_SUFFIX: &str = ".segment";

/// The name of one form of a segment's file.
///
/// A file gets a random tag once it is sealed, and each rewrite has a new one. So a copy from before, which may lack records
/// or have some that streams have passed, has another name than the file that is in use.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SegmentName {
    pub number: u64,
    pub tag: Option<u32>,
}

impl SegmentName {
    pub fn growing(number: u64) -> Self {
        Self { number, tag: None }
    }

    pub fn fresh(number: u64) -> Self {
        Self { number, tag: Some(rand::random()) }
    }

    pub fn parse(name: &str) -> Option<Self> {
        Self::from_stem(name.strip_suffix(SEGMENT_SUFFIX)?)
    }

    /// All but the suffix.
    pub fn stem(self) -> String {
        format!("{:012}{}", self.number, self.tag.map(|tag| format!("-{tag:08x}")).unwrap_or_default())
    }

    pub fn from_stem(stem: &str) -> Option<Self> {
        let tag = stem.get(13..).and_then(|tag| u32::from_str_radix(tag, 16).ok());
        let name = Self { number: stem.get(..12)?.parse().ok()?, tag };
        (name.number < Position::SEGMENT_LIMIT && name.stem() == stem).then_some(name)
    }
}

impl fmt::Display for SegmentName {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}{SEGMENT_SUFFIX}", self.stem())
    }
}

/// Whether the store uses this name. Of those that a segment can have, the caller says.
pub(crate) fn is_own_name(name: &str, is_own_segment: impl Fn(SegmentName) -> bool) -> bool {
    [FORMAT, WATERMARK, ROLL, LAPSED_ROLL, OVERFLOW, LOST, draft::OF_LOSSES, LOST_AND_FOUND].contains(&name)
        || draft::NAMES.contains(&name)
        || name.strip_suffix(REACH_SUFFIX).and_then(SegmentName::parse).is_some()
        || SegmentName::parse(name).is_some_and(is_own_segment)
        || gap_number(name).or(closed_gap_number(name)).is_some()
        || quarantined_number(name.strip_suffix(REACH_SUFFIX).unwrap_or(name)).is_some()
        || manifest::is_entry(name)
        || super::shares::is_spare(name)
        || runs::is_run(name)
        || Cleared::from_name(name).is_some()
        || name.ends_with(label::SUFFIX)
}

/// Whether this is a segment's file that is in quarantine under its own name.
pub(crate) fn is_quarantined_in_place(name: &str, names: &[String]) -> bool {
    name.ends_with(SEGMENT_SUFFIX) && names.iter().any(|other| other.strip_suffix(REACH_SUFFIX) == Some(name))
}

/// Whether a folder with these files has ever recorded a loss.
pub(crate) fn tell_of_loss(names: &[String]) -> bool {
    names.iter().any(|name| gap_number(name).or(closed_gap_number(name)).is_some())
}

pub(super) fn gap_name(number: u64) -> String {
    format!("{number:012}{GAP_SUFFIX}")
}

pub(crate) fn gap_number(name: &str) -> Option<u64> {
    untagged_number(name.strip_suffix(GAP_SUFFIX)?)
}

pub(super) fn closed_gap_name(number: u64) -> String {
    format!("{number:012}.{CLOSED_GAP}")
}

/// Earlier releases left the number out.
pub(crate) fn closed_gap_number(name: &str) -> Option<u64> {
    match name.strip_suffix(CLOSED_GAP)? {
        "" => Some(0),
        stem => untagged_number(stem.strip_suffix('.')?),
    }
}

fn untagged_number(stem: &str) -> Option<u64> {
    SegmentName::from_stem(stem).filter(|it| it.tag.is_none()).map(|it| it.number)
}

pub(super) fn quarantine_name(number: u64) -> String {
    format!("{}{QUARANTINE_SUFFIX}", SegmentName::fresh(number).stem())
}

pub(super) fn quarantined_number(name: &str) -> Option<u64> {
    SegmentName::from_stem(name.strip_suffix(QUARANTINE_SUFFIX)?).filter(|it| it.tag.is_some()).map(|it| it.number)
}
