//! Which names in the folder are the store's own.

use super::identity::FORMAT;
use super::{
    CLOSED_GAP, DRAFT, GAP_SUFFIX, HOLLOW_SUFFIX, LOST_AND_FOUND, PARTIAL_SUFFIX, QUARANTINE_SUFFIX, REACH_SUFFIX,
    REST_SUFFIX, SPARE_SUFFIX, WATERMARK, number_before, segment_number,
};
use crate::partial::{Fingerprint, PartialName};
use crate::roll::ROLL;
use crate::{manifest, runs};

/// A name that only resembles one does not count, since nothing would ever read its file.
pub(super) fn is_own_name(name: &str) -> bool {
    [FORMAT, WATERMARK, ROLL, DRAFT, CLOSED_GAP, LOST_AND_FOUND].contains(&name)
        || segment_number(name).is_some()
        || [GAP_SUFFIX, REST_SUFFIX].iter().any(|suffix| number_before(suffix, name).is_some())
        || quarantined_number(name.strip_suffix(REACH_SUFFIX).unwrap_or(name)).is_some()
        || parse_partial(name).is_some()
        || manifest::is_entry(name)
        || runs::is_run(name)
}

pub(super) fn quarantined_number(name: &str) -> Option<u64> {
    number_before("", name.strip_suffix(QUARANTINE_SUFFIX)?.split_once('-')?.0)
}

pub(super) fn parse_partial(name: &str) -> Option<PartialName> {
    let mut parts = name.strip_suffix(PARTIAL_SUFFIX)?.split('-');
    let segment = number_before("", parts.next()?)?;
    let mut numbers = parts.skip(1).map(|digits| u32::from_str_radix(digits, 16).ok());
    let fingerprint = Fingerprint { size: numbers.next()??, crc: numbers.next()?? };
    let (is_hollow, is_spare) = (name.ends_with(HOLLOW_SUFFIX), name.ends_with(SPARE_SUFFIX));
    Some(PartialName { name: name.into(), segment, fingerprint, is_hollow, is_spare })
}
