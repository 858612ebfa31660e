//! Checking a whole pool without changing it.
//!
//! A running store takes an hour to look for damage. This reads everything at once, hashes each transaction again, and holds
//! each index against the records that it lists, against the other indexes, and against the manifest.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use tidewire_transaction::{Slice, TransactionId};

use crate::disk::reach_of;
use crate::folder::{self, Identity, SegmentName};
use crate::index::{Key, Listing};
use crate::limits::FORMAT_VERSION;
use crate::lost::LOST;
use crate::manifest::{Entry, Manifest};
use crate::record::{Record, Scanner};
use crate::rows::Rows;
use crate::segment::Segment;
use crate::survey::{self, Survey, Visitor};
use crate::table::Table;
use crate::unreadable::Unreadable;
use crate::{Disk, File, Flaw, OpenError, migrate};

/// The segments that hold part of each slice.
type Holders = BTreeMap<Slice, Vec<Arc<Segment>>>;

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
pub fn verify(disk: &dyn Disk, progress: impl FnMut(u64, u64)) -> Result<Verification, OpenError> {
    verify_each(disk, progress, |_, _| ())
}

/// [`verify`], which also shows `visit` the ID and the position of each transaction that a start would keep.
pub fn verify_each(
    disk: &dyn Disk,
    mut progress: impl FnMut(u64, u64),
    mut visit: impl FnMut(&TransactionId, u64),
) -> Result<Verification, OpenError> {
    let visitor = &mut |record: Record, _, is_torn_off: bool| {
        (!is_torn_off).then(|| visit(record.transaction.id(), record.position.0));
        ControlFlow::Continue(())
    };
    let (mut pool, mut holders) = (Inspection::begin(disk)?, Holders::new());
    let names = Vec::from_iter(pool.manifest.present.values().copied());
    let total = names.iter().filter_map(|name| Some(folder::open_with_size(disk, &name.to_string()).ok()?.1)).sum();
    progress(0, total);
    for name in names {
        if let Some((segment, listings)) = pool.read_segment(name, visitor) {
            segment.is_sealed().then(|| pool.check_entry(segment.entry(), listings.len()));
            let segment = Arc::new(segment);
            listings.iter().for_each(|listing| holders.entry(listing.slice).or_default().push(segment.clone()));
        }
        progress(pool.found.bytes, total);
    }
    pool.found.check_for_duplicates(&holders);
    pool.check_manifest();
    pool.check_losses();
    pool.check_other_files(&holders)?;
    Ok(pool.found)
}

/// One reading of a pool, which an [export](crate::Export) makes too.
pub(crate) struct Inspection<'a> {
    disk: &'a dyn Disk,
    version: u32,
    identity: Identity,
    pub manifest: Manifest,
    pub found: Verification,
}

impl<'a> Inspection<'a> {
    /// Reads the manifest, and notes the files that are missing.
    pub fn begin(disk: &'a dyn Disk) -> Result<Self, OpenError> {
        let ((version, identity), mut found) = (folder::identity_of(disk)?, Verification::default());
        let (manifest, _) = folder::read_manifest(disk, identity, &mut Unreadable::default())?;
        for (number, loss) in manifest.missing() {
            let name = manifest.entry(number).map_or(SegmentName::growing(number), |entry| entry.file);
            found.note(name, [Flaw::Missing].into_iter().chain(loss));
        }
        Ok(Self { disk, version, identity, manifest, found })
    }

    /// Reads one of the segments that are present, and notes its flaws. Returns it with its slices, if it can be opened.
    pub fn read_segment(&mut self, name: SegmentName, visit: Visitor) -> Option<(Segment, Vec<Listing>)> {
        let Ok((file, size)) = folder::open_with_size(self.disk, &name.to_string()) else {
            self.found.note(name, [Flaw::Unreadable]);
            return None;
        };
        self.found.segments += 1;
        self.found.bytes += size;
        let checksum = self.identity.checksum(name.number);
        if let Ok(Some((table, listings))) = Table::open(&*file, checksum, size) {
            self.check_sealed(name, &*file, &table, visit);
            return Some((Segment::sealed(name, checksum, file, table), listings));
        }
        let rows = self.check_unsealed(name, &*file, reach_of(size), visit);
        let listings = rows.listings();
        Some((Segment::open(name, checksum, file, rows), listings))
    }

    /// Notes the parts of the manifest that are damaged.
    pub fn check_manifest(&mut self) {
        self.found.flaws.extend(self.manifest.damaged.iter().map(|&name| (name.into(), Flaw::Record)));
    }

    /// Notes what follows the name of a sealed segment's entry, if that is damaged. The first format had more there.
    fn check_entry(&mut self, entry: Entry, slices: usize) {
        let (name, checksum) = (entry.to_string(), self.identity.checksum(entry.file.number));
        let file = folder::read_small(self.disk, &name).filter(|_| self.version == FORMAT_VERSION);
        if file.is_some_and(|file| folder::shares::is_entry_damaged(&file, checksum, slices)) {
            self.found.flaws.push((name, Flaw::Record));
        }
    }

    /// That list gets its name only once it is whole, so no crash explains a flaw in it.
    fn check_losses(&mut self) {
        if folder::read_small(self.disk, LOST).is_some_and(|it| self.identity.checksum(0).verify(0, &it).is_none()) {
            self.found.flaws.push((LOST.into(), Flaw::Record));
        }
    }

    fn check_sealed(&mut self, name: SegmentName, file: &dyn File, table: &Table, visit: Visitor) {
        let (checksum, mut rows) = (self.identity.checksum(name.number), Rows::default());
        let records = Scanner::new(file, checksum, 0..table.records_end());
        let _ = records.reading_around(&mut Unreadable::default()).try_for_each(|(offset, record)| {
            rows.add_record(offset, &record);
            visit(record, offset, false)
        });
        let listed = table.rows(file, checksum, Key::ALL, None).ok().flatten();
        let intact = match &listed {
            Some(listed) => listed.iter().filter(|(id, _)| rows.find(id).is_some()).count() as u64,
            None => rows.count().into(),
        };
        let lost = u64::from(table.count()).saturating_sub(intact);
        self.found.transactions += intact;
        self.found.note(name, self.manifest.contradicts(name.number, table.count()).then_some(Flaw::Replaced));
        self.found.note(name, (lost > 0).then_some(Flaw::LostTransactions(lost)));
        self.found.note(name, listed.is_none().then_some(Flaw::Index));
    }

    /// Only the newest segment can end in a torn record. An older one may end in the start of its index.
    fn check_unsealed(&mut self, name: SegmentName, file: &dyn File, size: u32, visit: Visitor) -> Rows {
        let checksum = self.identity.checksum(name.number);
        let survey = Survey::of(file, checksum, size, &self.manifest, visit);
        let (loss, Survey { rows, synced, .. }) = (survey.loss(), survey);
        let sound_until = rows.records_end().max(synced.unwrap_or(0));
        let ending = size.checked_sub(sound_until).filter(|&rest| rest > 0).map(|rest| {
            let has_all_rows = self.manifest.count(name.number) == Some(rows.count());
            // Its entry gets its times only once it is sealed.
            let entry = self.disk.open(&Entry::new(name, rows.count()).to_string());
            let may_be_unsealed = entry.and_then(|entry| entry.size()).is_ok_and(|size| size == 0);
            let is_torn = synced.is_some()
                || Table::is_unfinished(file, checksum, &rows, size, has_all_rows)
                || may_be_unsealed && Table::has_torn_directory(file, &rows, size);
            if is_torn { Flaw::TornEnd(rest.into()) } else { Flaw::Index }
        });
        self.found.transactions += u64::from(rows.count());
        self.found.note(name, loss.into_iter().chain(ending));
        rows
    }

    /// Notes those that are in quarantine, would go there, or are no part of the pool.
    fn check_other_files(&mut self, holders: &Holders) -> std::io::Result<()> {
        let mut others = BTreeSet::from_iter(self.disk.list()?);
        for (number, name) in folder::quarantined(self.disk)? {
            others.remove(&name);
            let flaw = if self.is_spare(number, &name, holders) { Flaw::Spare } else { Flaw::Quarantined };
            self.found.flaws.push((name, flaw));
        }
        for &name in &self.manifest.unlisted {
            others.remove(&name.to_string());
            self.found.note(name, [survey::of_unlisted(self.disk, name, self.identity.checksum(name.number))]);
        }
        let is_old = |name: &str| self.version != FORMAT_VERSION && migrate::is_old_name(name);
        others.retain(|name| !folder::is_own_name(name, |it| self.manifest.lists(it)) && !is_old(name));
        self.found.flaws.extend(others.into_iter().map(|name| (name, Flaw::Foreign)));
        Ok(())
    }

    /// Whether all of a file can be read, and the segments have each record in it. A crash during a renaming leaves such a one.
    fn is_spare(&self, number: u64, name: &str, holders: &Holders) -> bool {
        let Ok((file, size)) = folder::open_with_size(self.disk, name) else { return false };
        let is_accounted_for = |(_, record): (u32, Record)| {
            let id = record.transaction.id();
            let mut segments = holders.get(&id.slice()).into_iter().flatten();
            Some(id.slice()) <= self.manifest.cleared.last_slice()
                || segments.any(|it| matches!(it.find(id), Ok(Some(_))))
        };
        let mut records = Scanner::new(&*file, self.identity.checksum(number), 0..reach_of(size));
        records.all(is_accounted_for) && records.check().is_ok()
    }
}

impl Verification {
    /// Goes a slice at a time, since all IDs together would not fit in memory. An index that cannot be read has been
    /// noted already.
    fn check_for_duplicates(&mut self, holders: &Holders) {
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
