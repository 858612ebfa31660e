//! From bytes to a [`Check`].

use tidewire_transaction::{Slice, TransactionId};

use super::{Reader, Result, require};
use crate::SliceRange;
use crate::wire::{
    Check, Describe, Described, Description, Fingerprint, ParityQuery, Pull, Query, Section, Snapshot, tag,
};

impl Reader {
    pub(super) fn check(&mut self, kind: u8) -> Result<Check> {
        Ok(match kind {
            tag::DESCRIBE => Check::Describe(self.describe()?),
            tag::DESCRIBED => {
                let (missing, claimed, groups) = (self.ids()?, self.claimed()?, self.count()?);
                require(groups <= ParityQuery::GROUPS_MAX as u64, "number of parities")?;
                let parities = (0..groups).map(|_| self.array().map(u128::from_le_bytes)).collect::<Result<_>>()?;
                Check::Described(Described { missing, claimed, parities, parts: self.all_parts()? })
            }
            tag::TAKE_SNAPSHOT => Check::TakeSnapshot(self.slice_after(Slice(0))?),
            tag::SNAPSHOT => Check::Snapshot((!self.0.is_empty()).then(|| self.snapshot()).transpose()?),
            tag::NAME => Check::Name(self.pull()?),
            _ => {
                let ids = self.ids()?;
                Check::Named(self.until_end(Pull::SLICES_MAX, Self::outcome)?, ids)
            }
        })
    }

    fn snapshot(&mut self) -> Result<Snapshot> {
        let first = self.slice_after(Slice(0))?;
        let second = self.slice_after(first)?;
        let borders = [first, second, self.slice_after(second)?];
        let settled = Fingerprint { count: self.count()?, hash: self.word()? };
        let (sketched, listed) = (self.section()?, self.section()?);
        let syndromes = sketched.words.len();
        require(syndromes > 0 && syndromes.is_multiple_of(Description::SYNDROMES_MAX), "number of syndromes")?;
        Ok(Snapshot { borders, settled, sketched, listed })
    }

    fn section(&mut self) -> Result<Section> {
        let (count, sum, words) = (self.count()?, u64::from_le_bytes(self.array()?), self.count()?);
        require(words <= Description::ELEMENTS_MAX as u64, "number of elements")?;
        Ok(Section { count, sum, words: (0..words).map(|_| self.word()).collect::<Result<_>>()? })
    }

    fn describe(&mut self) -> Result<Describe> {
        let missing_in = self.optional_range()?;
        let parity = self.optional_range()?.map(|range| self.parity_query(range)).transpose()?;
        let query = |reader: &mut Self, previous: &mut Slice| {
            let hash = reader.word()?;
            Ok((reader.query(previous)?, hash))
        };
        Ok(Describe { missing_in, parity, queries: self.ascending(Query::MAX, query)? })
    }

    fn parity_query(&mut self, range: SliceRange) -> Result<ParityQuery> {
        let (salt, groups) = (self.salt()?, self.count()?);
        require(range.width() <= ParityQuery::WIDTH_MAX, "range of a parity")?;
        require((1..=ParityQuery::GROUPS_MAX as u64).contains(&groups), "number of parities")?;
        Ok(ParityQuery { range, salt, groups: groups as usize })
    }

    pub(super) fn optional_range(&mut self) -> Result<Option<SliceRange>> {
        let width @ 1.. = self.number()? else { return Ok(None) };
        let start = self.slice_after(Slice(0))?;
        let end = Slice(start.0.saturating_add(width));
        require(end <= SliceRange::END_MAX, "range").map(|()| Some(SliceRange { start, end }))
    }

    fn claimed(&mut self) -> Result<Vec<(Slice, u64)>> {
        let (count, mut previous) = (self.count()?, Slice(0));
        require(count <= Check::IDS_MAX as u64, "number of slices")?;
        (0..count).map(|_| Ok((self.next_slice(&mut previous)?, self.count()?))).collect()
    }

    fn ids(&mut self) -> Result<Vec<TransactionId>> {
        let (count, mut created_ms) = (self.count()?, 0u64);
        require(count <= Check::IDS_MAX as u64, "number of IDs")?;
        let id = |_| {
            created_ms = created_ms.saturating_add(self.number()?);
            require(Slice::containing(created_ms) < SliceRange::END_MAX, "stamp")?;
            Ok(TransactionId { created_ms, hash: self.array()? })
        };
        (0..count).map(id).collect()
    }
}
