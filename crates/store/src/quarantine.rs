//! Files that may hold the only copy of a transaction, but can have no place in the log.
//!
//! There are two kinds. One is the original of a segment that had to do without sectors that could not be read, since no
//! test tells a sector that is lost from one that will be back in an hour. The other is a segment's file that was missing
//! or [partial](crate::partial), and has come back after streams have passed its place.
//!
//! The compactor reads through each, and has the owner *salvage* what the pool lacks by appending it to the log. A file is
//! removed only once all that it holds is on the disk elsewhere, or has expired. Until then it leaves a [`Doubt`].

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use tidewire_transaction::{Slice, Transaction, TransactionId};

use crate::File;
use crate::doubt::{Doubt, Doubts, Reach, decode_reach, encode_reach};
use crate::folder::Folder;
use crate::partial::{Fingerprint, Term, count_room, size_of};
use crate::record::{Checksum, Position, Record, Scanner};
use crate::shared::Shared;
use crate::unreadable::Unreadable;

/// The most that is read at a time, and so that waits for the owner in memory, give or take a record.
const STEP_BYTES: u32 = 4 << 20;

/// Whether a transaction may be salvaged. One that may not keeps its file in quarantine until it expires, since the next run
/// may have another rule.
pub type Rule = Box<dyn Fn(&Transaction) -> bool + Send>;

pub(crate) struct Quarantine {
    files: Vec<Quarantined>,
    /// Those that cannot be opened yet, by name.
    unopened: BTreeMap<String, Doubt>,
    /// It allows nothing until the owner has given one.
    pub rule: Rule,
}

struct Quarantined {
    name: String,
    file: Arc<dyn File>,
    checksum: Checksum,
    size: u32,
    term: Term,
    /// What it was when it was last read to its end, unless that showed it to be complete.
    partial: Option<Fingerprint>,
    pass: Pass,
    doubt: Doubt,
}

/// One reading of a file.
#[derive(Default)]
struct Pass {
    offset: u32,
    is_over: bool,
    /// From before it began.
    fingerprint: Option<Fingerprint>,
    /// How many records it has found in their places.
    count: u32,
    /// What the last step gave to the owner.
    offered: Vec<TransactionId>,
    /// Whether something that was offered has not reached the disk.
    has_failed: bool,
    unreadable: Unreadable,
    /// The slices that it passed over as hidden, which the pool may or may not hold.
    hidden: BTreeSet<Slice>,
    /// Those in which the rule has refused something.
    refused: BTreeSet<Slice>,
}

/// What passes from the compactor to the owner.
#[derive(Default)]
pub(crate) struct Salvage {
    pub records: Vec<Record>,
    /// The last position that the owner has given to one.
    pub last: Option<Position>,
    /// Whether a file is being read, so that the pool may lack what it holds.
    pub is_under_way: bool,
    pub doubts: Doubts,
    /// How often those have become fewer.
    pub doubts_lifted: u64,
}

impl Quarantine {
    pub fn new() -> Self {
        Self { files: Vec::new(), unopened: BTreeMap::new(), rule: Box::new(|_| false) }
    }

    /// Takes in the files that have been put in quarantine since the last call, of which one may be known by name.
    pub fn list(&mut self, folder: &Folder, shared: &Shared, mut known: Option<(String, Reach)>) -> io::Result<()> {
        let listed = folder.quarantined()?;
        for gone in self.files.extract_if(.., |file| listed.iter().all(|(_, name)| *name != file.name)) {
            folder.forget_reach(&gone.name);
        }
        // One that has grown is taken in anew.
        self.files.retain(|file| !file.has_grown());
        let mut was_unopened = std::mem::take(&mut self.unopened);
        for (number, name) in listed {
            if self.files.iter().all(|file| file.name != name) {
                let (size, file) = match folder.open_set_aside(&name).and_then(|file| Ok((size_of(&*file)?, file))) {
                    Ok(opened) => opened,
                    Err(error) => {
                        let doubt = was_unopened.remove(&name).unwrap_or_else(|| {
                            tracing::error!(file = name, "cannot open a file in quarantine: {error}");
                            Doubt::new(None)
                        });
                        self.unopened.insert(name, doubt);
                        continue;
                    }
                };
                let checksum = folder.checksum(number);
                let reach = known.take_if(|(known, _)| *known == name).map(|(_, reach)| reach);
                let reach = reach.inspect(|reach| folder.save_reach(&name, &encode_reach(reach, checksum)));
                let mut doubt = Doubt::new(reach.or_else(|| decode_reach(&folder.saved_reach(&name)?, checksum)));
                doubt.read_directory(&*file, checksum, size);
                let (term, pass) = (Term::begin(), Pass::default());
                self.files.push(Quarantined { name, file, checksum, size, term, partial: None, pass, doubt });
            }
        }
        self.report(shared);
        Ok(())
    }

    /// Begins to read anew each file that may now yield more.
    pub fn retry(&mut self) {
        for Quarantined { file, pass, .. } in self.files.iter_mut().filter(|file| file.pass.is_over) {
            if pass.has_failed || pass.unreadable.has_come_back(&**file) {
                *pass = Pass::default();
            }
        }
    }

    /// Reads on until the owner has something to salvage. Returns whether there is more to do once it has.
    pub fn advance(&mut self, folder: &Folder, shared: &Shared) -> bool {
        loop {
            self.files.retain_mut(|file| !(file.is_spent(shared) && file.leave(folder, shared).is_ok()));
            let is_under_way = self.report(shared);
            let next = self.files.iter_mut().find(|file| !file.pass.is_over);
            match next {
                Some(file) if !shared.is_closing() && has_owner_finished(shared) => file.step(shared, &self.rule),
                _ => return is_under_way,
            }
        }
    }

    /// Returns whether a file is being read.
    fn report(&mut self, shared: &Shared) -> bool {
        let mut doubts = Doubts::default();
        self.files.iter_mut().for_each(|file| doubts.add(&mut file.doubt, shared));
        self.unopened.values_mut().for_each(|doubt| doubts.add(doubt, shared));
        let mut catalog = shared.catalog();
        catalog.set_quarantined_bytes(self.files.iter().map(|file| u64::from(file.size)).sum());
        catalog.salvage.doubts_lifted += u64::from(!doubts.include(&catalog.salvage.doubts));
        catalog.salvage.doubts = doubts;
        catalog.salvage.is_under_way = self.files.iter().any(|file| !file.pass.is_over);
        catalog.salvage.is_under_way
    }
}

/// Whether all that the owner was offered is synced, or was not taken.
fn has_owner_finished(shared: &Shared) -> bool {
    let catalog = shared.catalog();
    let (is_taken, last) = (catalog.salvage.records.is_empty(), catalog.salvage.last);
    drop(catalog);
    is_taken && last.is_none_or(|last| shared.hasten_sync_of(last))
}

impl Quarantined {
    fn has_grown(&self) -> bool {
        size_of(&*self.file).is_ok_and(|size| size > self.size)
    }

    fn step(&mut self, shared: &Shared, rule: &Rule) {
        let (pass, floor) = (&mut self.pass, shared.catalog().floor());
        pass.has_failed |= shared.read_back(&std::mem::take(&mut pass.offered)).contains(&false);
        let mut records = Vec::new();
        if pass.offset == 0 {
            pass.fingerprint = Fingerprint::of(&*self.file, self.size);
        }
        if pass.offset >= self.size {
            return self.end_pass();
        }
        let step_end = pass.offset + STEP_BYTES;
        let scanner = Scanner::new(&*self.file, self.checksum, pass.offset..self.size);
        let mut scanner = scanner.reading_around(&mut pass.unreadable);
        while scanner.offset() < step_end
            && let Some((record, is_in_place)) = scanner.next_anywhere()
        {
            pass.count += u32::from(is_in_place);
            records.push(record);
        }
        pass.offset = scanner.offset();
        let slice_of = |record: &Record| record.transaction.id().slice();
        pass.hidden.extend(records.extract_if(.., |record| slice_of(record) < floor).map(|record| slice_of(&record)));

        let ids = |records: &[Record]| records.iter().map(|record| *record.transaction.id()).collect::<Vec<_>>();
        let mut is_held = shared.read_back(&ids(&records)).into_iter();
        records.retain(|_| is_held.next() == Some(false));
        pass.refused
            .extend(records.extract_if(.., |record| !rule(&record.transaction)).map(|record| slice_of(&record)));
        pass.offered = ids(&records);
        shared.catalog().salvage.records = records;
    }

    fn end_pass(&mut self) {
        let pass = &mut self.pass;
        let is_complete = self.doubt.listed_count() == Some(pass.count);
        pass.is_over = true;
        pass.has_failed |= pass.unreadable.is_empty() && !is_complete && pass.fingerprint.is_none();
        if pass.has_failed || !pass.unreadable.is_empty() {
            return self.doubt.read_directory(&*self.file, self.checksum, self.size);
        }
        if !pass.refused.is_empty() {
            tracing::error!(
                file = self.name,
                "some of a file is invalid under these settings, and stays in quarantine"
            );
        }
        self.doubt.narrow_to(&(&pass.hidden | &pass.refused));
        self.partial = pass.fingerprint.filter(|_| !is_complete);
    }

    /// Whether it holds nothing that the pool lacks. Begins anew if the clock has been put back to show more.
    fn is_spent(&mut self, shared: &Shared) -> bool {
        let catalog = shared.catalog();
        let (kept_from, pass) = (catalog.kept_from(), &mut self.pass);
        if pass.is_over && pass.hidden.last() >= Some(&catalog.floor()) {
            *pass = Pass::default();
        }
        drop(catalog);
        if pass.is_over {
            self.doubt.review(shared, &*self.file, self.checksum);
        }
        // Also in the middle of a pass, which a full disk may hold up until this very file has gone.
        self.term.is_over(shared) || self.doubt.is_settled(kept_from)
    }

    /// Removes it, or makes it [partial](crate::partial) if more may yet be written to it.
    fn leave(&mut self, folder: &Folder, shared: &Shared) -> io::Result<()> {
        let note_failure = |error| io::Error::other(shared.note_failure(error));
        // Until now the file itself has told the next run to check the order of what was salvaged.
        let gaps = shared.catalog().ancestry.gaps();
        for segment in gaps {
            folder.record_gap(segment).map_err(note_failure)?;
        }
        folder.forget_reach(&self.name);
        if let Some(fingerprint) = self.partial.filter(|_| !self.term.is_over(shared)) {
            folder.make_partial(&self.name, self.checksum.segment(), fingerprint).map_err(note_failure)?;
            return count_room(folder, shared);
        }
        folder.stop_watching(&self.name, self.checksum.segment())?;
        folder.remove_set_aside(&self.name)?;
        tracing::info!(file = self.name, "removed a file from quarantine, since it holds nothing that the pool lacks");
        Ok(())
    }
}
