//! Sets of timestamps, as a digest leaves them out.

use serde::Deserialize;
use std::ops::Range;

use crate::status::Stamps;

pub(super) const ALL_STAMPS: Range<u64> = 0..u64::MAX;
/// So many take under 4 kB of a query.
const EXCEPT_MAX: usize = 128;

/// Ranges of milliseconds that are in order, and apart from each other.
#[derive(Debug, Clone, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub(super) struct StampSet(rangemap::RangeSet<u64>);

impl StampSet {
    pub fn ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().cloned()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn without(mut self, ranges: impl IntoIterator<Item = Range<u64>>) -> Self {
        ranges.into_iter().filter(|it| !it.is_empty()).for_each(|range| self.0.remove(range));
        self
    }

    pub fn within(self, stamps: &Range<u64>) -> Self {
        self.without([0..stamps.start, stamps.end..u64::MAX])
    }

    pub fn to_json(&self) -> Vec<Stamps> {
        self.ranges().map(Stamps::from).collect()
    }
}

impl FromIterator<Range<u64>> for StampSet {
    fn from_iter<T: IntoIterator<Item = Range<u64>>>(ranges: T) -> Self {
        Self(ranges.into_iter().filter(|it| !it.is_empty()).collect())
    }
}

impl From<Range<u64>> for StampSet {
    fn from(range: Range<u64>) -> Self {
        Self::from_iter([range])
    }
}

impl TryFrom<String> for StampSet {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let range = |word: &str| {
            let (from, to) = word.split_once('-')?;
            let range = from.parse().ok()?..if to.is_empty() { u64::MAX } else { to.parse().ok()? };
            (range.start <= range.end).then_some(range)
        };
        let set: Option<Self> = text.split_terminator(',').map(range).collect();
        set.filter(|it| it.0.len() <= EXCEPT_MAX)
            .ok_or_else(|| format!("it must be up to {EXCEPT_MAX} ranges of milliseconds, like 1000-2000,5000-"))
    }
}
