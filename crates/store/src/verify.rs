//! Checking a whole pool without changing it.
//!
//! A running store takes an hour to look for damage. This reads everything at once, hashes each transaction again, and holds
//! each index against the records that it lists, against the other indexes, and against the manifest.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use tidewire_transaction::Slice;

use crate::disk::size_of;
use crate::folder::{self, SegmentName, WATERMARK};
use crate::index::Key;
use crate::manifest::{Entry, Manifest};
use crate::record::{Checksum, Scanner};
use crate::roll::{self, ROLL};
use crate::rows::Rows;
use crate::segment::Segment;
use crate::table::Table;
use crate::unreadable::Unreadable;
use crate::{Disk, File, Flaw, OpenError, migrate};

/// What a pool holds, and what is wrong with it.
#[derive(Debug, Default)]
pub struct Verification {
    /// Its segments.
    pub segments: u64,
    /// Their size in all.
    pub bytes: u64,
    /// The intact transactions in them, whether expired or not.
    pub transactions: u64,
    /// Each with the name of its file.
    pub flaws: Vec<(String, Flaw)>,
}

/// Reads every segment, and meanwhile tells `progress` how many bytes are done, and of how many.
pub fn verify(disk: &dyn Disk, mut progress: impl FnMut(u64, u64)) -> Result<Verification, OpenError> {
    let (identity, manifest) = folder::inspect(disk)?;
    let total = manifest.present.values().map(|name| disk.open(&name.to_string())?.size());
    let total = total.sum::<Result<_, _>>()?;
    let (mut found, mut holders) = (Verification::default(), BTreeMap::<Slice, Vec<_>>::new());
    progress(0, total);
    for (number, loss) in manifest.missing() {
        let name = manifest.entry(number).map_or(SegmentName::growing(number), |entry| entry.file);
        found.note(name, [Flaw::Missing].into_iter().chain(loss));
    }
    for (&number, &name) in &manifest.present {
        let (file, checksum) = (disk.open(&name.to_string())?, identity.checksum(number));
        let size = file.size()?;
        let (segment, listings) = match Table::open(&*file, checksum, size).ok().flatten() {
            Some((table, listings)) => {
                let is_replaced = manifest.count(number).is_some_and(|listed| listed != table.count());
                found.note(name, is_replaced.then_some(Flaw::Replaced));
                found.check_sealed(name, &*file, checksum, &table);
                (Segment::sealed(name, checksum, file, table), listings)
            }
            None => {
                let rows = found.check_unsealed(disk, name, &*file, checksum, &manifest)?;
                let listings = rows.listings();
                (Segment::open(name, checksum, file, rows), listings)
            }
        };
        let segment = Arc::new(segment);
        listings.iter().for_each(|listing| holders.entry(listing.slice).or_default().push(segment.clone()));
        found.segments += 1;
        found.bytes += size;
        progress(found.bytes, total);
    }
    found.check_for_duplicates(&holders);
    if !manifest.has_watermark() && !manifest.present.is_empty() {
        found.flaws.push((WATERMARK.into(), Flaw::Record));
    }
    // Those that were being deleted may or may not have been struck from it.
    let present: BTreeSet<_> = manifest.present.keys().copied().collect();
    let is_damaged = |segments| roll::is_damaged(disk, identity.checksum(0), &segments);
    if is_damaged(&present | &manifest.expired)? && is_damaged(&present - &manifest.expired)? {
        found.flaws.push((ROLL.into(), Flaw::Record));
    }
    found.flaws.extend(folder::quarantined(disk)?.into_iter().map(|(_, name)| (name, Flaw::Quarantined)));
    let is_old = folder::is_old(disk)?;
    let is_own =
        |name: &str| folder::is_own_name(name, |it| manifest.lists(it)) || is_old && migrate::is_old_name(name);
    let foreign: BTreeSet<_> = disk.list()?.into_iter().filter(|name| !is_own(name)).collect();
    found.flaws.extend(foreign.into_iter().map(|name| (name, Flaw::Foreign)));
    Ok(found)
}

impl Verification {
    fn check_sealed(&mut self, name: SegmentName, file: &dyn File, checksum: Checksum, table: &Table) {
        let records = Scanner::new(file, checksum, 0..table.records_end());
        let rows: Rows = records.reading_around(&mut Unreadable::default()).collect();
        let listed = table.rows(file, checksum, Key::ALL, None).ok().flatten();
        let intact = match &listed {
            Some(listed) => listed.iter().filter(|(id, _)| rows.find(id).is_some()).count() as u64,
            None => rows.count().into(),
        };
        let lost = u64::from(table.count()).saturating_sub(intact);
        self.transactions += intact;
        self.note(name, (lost > 0).then_some(Flaw::LostTransactions(lost)));
        self.note(name, listed.is_none().then_some(Flaw::Index));
    }

    /// Only the newest segment can end in a torn record. An older one may end in the start of its index.
    fn check_unsealed(
        &mut self,
        disk: &dyn Disk,
        name: SegmentName,
        file: &dyn File,
        checksum: Checksum,
        manifest: &Manifest,
    ) -> std::io::Result<Rows> {
        let size = size_of(file)?;
        let (mut rows, mut lost_bytes, synced) = (Rows::default(), 0, manifest.synced(file, checksum, size));
        for (offset, record) in Scanner::new(file, checksum, 0..size).reading_around(&mut Unreadable::default()) {
            if offset > rows.records_end() && synced.is_some_and(|synced| offset > synced) {
                break;
            }
            lost_bytes += offset - rows.records_end();
            rows.add_record(offset, &record);
        }
        let sound_until = rows.records_end().max(synced.unwrap_or(0));
        lost_bytes += sound_until - rows.records_end();
        let loss = match manifest.count(checksum.segment()).map(|listed| listed.saturating_sub(rows.count())) {
            Some(lost @ 1..) => Some(Flaw::LostTransactions(lost.into())),
            _ => (lost_bytes > 0).then_some(Flaw::LostBytes(lost_bytes.into())),
        };
        let ending = size.checked_sub(sound_until).filter(|&rest| rest > 0).map(|rest| {
            let has_all_rows = manifest.count(checksum.segment()) == Some(rows.count());
            // Its entry gets its times only once it is sealed.
            let entry = disk.open(&Entry::new(name, rows.count()).to_string());
            let may_be_unsealed = entry.and_then(|entry| entry.size()).is_ok_and(|size| size == 0);
            let is_torn = synced.is_some()
                || Table::is_unfinished(file, checksum, &rows, size, has_all_rows)
                || may_be_unsealed && Table::has_torn_directory(file, &rows, size);
            if is_torn { Flaw::TornEnd(rest.into()) } else { Flaw::Index }
        });
        self.transactions += u64::from(rows.count());
        self.note(name, loss.into_iter().chain(ending));
        Ok(rows)
    }

    /// Goes a slice at a time, since all IDs together would not fit in memory. An index that cannot be read has been
    /// noted already.
    fn check_for_duplicates(&mut self, holders: &BTreeMap<Slice, Vec<Arc<Segment>>>) {
        let mut duplicates = BTreeMap::<SegmentName, u64>::new();
        for (&slice, segments) in holders.iter().filter(|(_, segments)| segments.len() > 1) {
            let mut seen = HashSet::new();
            for segment in segments {
                for _ in
                    segment.slice(slice, &(0..=u8::MAX), None).into_iter().flatten().filter(|(id, _)| !seen.insert(*id))
                {
                    *duplicates.entry(segment.name()).or_default() += 1;
                }
            }
        }
        duplicates.into_iter().for_each(|(segment, count)| self.note(segment, [Flaw::Duplicates(count)]));
    }

    fn note(&mut self, name: SegmentName, flaws: impl IntoIterator<Item = Flaw>) {
        self.flaws.extend(flaws.into_iter().map(|flaw| (name.to_string(), flaw)));
    }
}
