//! Files that may hold the only copy of a transaction, but can have no place in the log.
//!
//! Such a file is the original of a segment that had to do without sectors that could not be read, since no test tells a sector
//! that is lost from one that will be back in an hour. Or a start has found it under one of the store's names, and it is not
//! the form of the segment that streams have seen.
//!
//! The compactor reads through each, and has the owner *salvage* what the pool lacks by appending it to the log. A file is
//! removed only once all that it holds is on the disk elsewhere, or has expired. Until then it leaves a [`Doubt`].

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewire_transaction::{Slice, Transaction, TransactionId};

use crate::File;
use crate::disk::size_of;
use crate::doubt::{Doubt, Doubts, Reach, decode_reach, encode_reach};
use crate::folder::{self, Folder};
use crate::index::Share;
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
    /// Those that cannot be opened yet, by number and name.
    unopened: BTreeMap<(u64, String), Doubt>,
    /// It allows nothing until the owner has given one.
    pub rule: Rule,
}

struct Quarantined {
    name: String,
    file: Arc<dyn File>,
    checksum: Checksum,
    size: u32,
    term: Term,
    pass: Pass,
    doubt: Doubt,
}

/// How long a file whose stamps are not known may hold something unexpired.
struct Term {
    began_at: Instant,
    /// Whatever it holds was stamped before this slice. Not known until the owner is sure of the time.
    end: Option<Slice>,
}

/// One reading of a file.
#[derive(Default)]
struct Pass {
    offset: u32,
    is_over: bool,
    /// Whether any record has passed this pool's checksum.
    has_found_any: bool,
    /// The room that its last step found the pool to lack.
    room_wanted: u64,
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

    /// Takes in a file that the store has put in quarantine. `reach` is given if that was just now, and it is known.
    pub fn take_in(&mut self, folder: &Folder, shared: &Shared, (number, name): (u64, String), reach: Option<Reach>) {
        let checksum = folder.checksum(number);
        reach.iter().for_each(|reach| folder.save_reach(&name, &encode_reach(reach, checksum)));
        let doubt = Doubt::new(reach.or_else(|| decode_reach(&folder.saved_reach(&name)?, checksum)));
        if let Err(error) = self.open(folder, (number, name.clone()), doubt) {
            tracing::error!(file = name, "cannot open a file in quarantine: {error}");
        }
        self.report(shared);
    }

    fn open(&mut self, folder: &Folder, (number, name): (u64, String), mut doubt: Doubt) -> io::Result<()> {
        match folder.disk().open(&name).and_then(|file| Ok((size_of(&*file)?, file))) {
            Ok((size, file)) => {
                let (checksum, term) = (folder.checksum(number), Term { began_at: Instant::now(), end: None });
                doubt.read_directory(&*file, checksum, size);
                self.files.push(Quarantined { name, file, checksum, size, term, pass: Pass::default(), doubt });
                Ok(())
            }
            Err(error) => {
                self.unopened.insert((number, name), doubt);
                Err(error)
            }
        }
    }

    /// Forgets the files that the operator has taken away, and begins to read anew each that may now yield more.
    pub fn review(&mut self, folder: &Folder, shared: &Shared) -> io::Result<()> {
        let listed = folder::quarantined(folder.disk())?;
        for gone in self.files.extract_if(.., |file| listed.iter().all(|(_, name)| *name != file.name)) {
            folder.forget_reach(&gone.name);
        }
        for (file, doubt) in std::mem::take(&mut self.unopened).into_iter().filter(|(file, _)| listed.contains(file)) {
            let _ = self.open(folder, file, doubt);
        }
        for Quarantined { file, pass, .. } in self.files.iter_mut().filter(|file| file.pass.is_over) {
            if pass.has_failed || pass.unreadable.has_come_back(&**file) {
                *pass = Pass::default();
            }
        }
        self.report(shared);
        Ok(())
    }

    /// Reads on until the owner has something to salvage. Returns whether there is more to do once it has.
    pub fn advance(&mut self, folder: &Folder, shared: &Shared) -> bool {
        loop {
            self.files.retain_mut(|file| !(file.is_spent(shared) && file.leave(folder, shared).is_ok()));
            self.report(shared);
            // One that waits for room may get it from another that the pool has no need of.
            match self.files.iter_mut().find(|file| !file.pass.is_over && fits(file.pass.room_wanted, shared)) {
                Some(file) if !shared.is_closing() && has_owner_finished(shared) => file.step(shared, &self.rule),
                next => return next.is_some(),
            }
        }
    }

    fn report(&mut self, shared: &Shared) {
        let mut doubts = Doubts::default();
        self.files.iter_mut().for_each(|file| doubts.add(&mut file.doubt, shared));
        self.unopened.values_mut().for_each(|doubt| doubts.add(doubt, shared));
        let mut catalog = shared.catalog();
        catalog.set_quarantined_bytes(self.files.iter().map(|file| u64::from(file.size)).sum());
        catalog.salvage.doubts_lifted += u64::from(!doubts.include(&catalog.salvage.doubts));
        catalog.salvage.doubts = doubts;
        catalog.salvage.is_under_way = self.files.iter().any(|file| !file.pass.is_over);
    }
}

/// The most that these records can add to the size of the pool.
pub(crate) fn room_for(records: &[Record]) -> u64 {
    let room = |record: &Record| Share { count: 1, body_bytes: record.transaction.size() as u32 }.disk_bytes();
    if records.is_empty() { 0 } else { records.iter().map(room).sum::<u64>() + Share::SEGMENT_OVERHEAD }
}

/// A salvage may take the room that is kept for a rewrite, which peers cannot.
fn fits(bytes: u64, shared: &Shared) -> bool {
    bytes == 0 || shared.catalog().size() + bytes <= shared.config.max_size
}

impl Term {
    fn is_over(&mut self, shared: &Shared) -> bool {
        let (catalog, span_ms) = (shared.catalog(), shared.config.lifetime.span_ms());
        if catalog.kept_from() > Slice(0) {
            // The present is a lifetime after the floor, and no node takes a stamp that is another ahead of that.
            let lifetime = span_ms.div_ceil(Slice::MS);
            self.end.get_or_insert(Slice(catalog.end().0.max(catalog.floor().0 + lifetime) + lifetime));
        }
        // A clock that was behind passes the end as it is put right, so the time must really have gone by.
        let is_old = self.began_at.elapsed() >= Duration::from_millis(2 * span_ms);
        is_old && self.end.is_some_and(|end| end <= catalog.kept_from())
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
    fn step(&mut self, shared: &Shared, rule: &Rule) {
        let (pass, floor) = (&mut self.pass, shared.catalog().floor());
        pass.has_failed |= shared.read_back(&std::mem::take(&mut pass.offered)).contains(&false);
        let mut records = Vec::new();
        if pass.offset >= self.size {
            return self.end_pass();
        }
        let step_end = pass.offset + STEP_BYTES;
        let scanner = Scanner::new(&*self.file, self.checksum, pass.offset..self.size);
        let mut scanner = scanner.reading_around(&mut pass.unreadable);
        while scanner.offset() < step_end
            && let Some((_, record)) = scanner.next()
        {
            records.push(record);
        }
        let next_offset = scanner.offset();
        pass.has_found_any |= !records.is_empty();
        let slice_of = |record: &Record| record.transaction.id().slice();
        pass.hidden.extend(records.extract_if(.., |record| slice_of(record) < floor).map(|record| slice_of(&record)));

        let ids = |records: &[Record]| records.iter().map(|record| *record.transaction.id()).collect::<Vec<_>>();
        let mut is_held = shared.read_back(&ids(&records)).into_iter();
        records.retain(|_| is_held.next() == Some(false));
        pass.refused
            .extend(records.extract_if(.., |record| !rule(&record.transaction)).map(|record| slice_of(&record)));
        pass.room_wanted = room_for(&records);
        if fits(pass.room_wanted, shared) {
            (pass.offset, pass.room_wanted, pass.offered) = (next_offset, 0, ids(&records));
            shared.catalog().salvage.records = records;
        }
    }

    fn end_pass(&mut self) {
        let pass = &mut self.pass;
        pass.is_over = true;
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

    fn leave(&mut self, folder: &Folder, shared: &Shared) -> io::Result<()> {
        let note_failure = |error| io::Error::other(shared.note_failure(error));
        // Until now the file itself has told the next run to check the order of what was salvaged.
        let gaps = shared.catalog().ancestry.gaps();
        for segment in gaps {
            folder.record_gap(segment).map_err(note_failure)?;
        }
        if self.pass.is_over && !self.pass.has_found_any && self.pass.unreadable.is_empty() && self.size > 0 {
            // It could not be read when it came here, and may be another pool's after all.
            folder.move_durably(&self.name, &format!("{}.foreign", self.name)).map_err(note_failure)?;
        }
        folder.remove(&self.name)?;
        folder.forget_reach(&self.name);
        tracing::info!(file = self.name, "removed a file from quarantine, since it holds nothing that the pool lacks");
        Ok(())
    }
}
