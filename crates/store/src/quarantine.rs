//! Files that may hold the only copy of a transaction, but can have no place in the log.
//!
//! There are two kinds. One is the original of a segment that had to do without sectors that could not be read, since no
//! test tells a sector that is lost from one that will be back in an hour. The other is a segment's file that was missing
//! and has come back, after streams have passed its place.
//!
//! The compactor reads through each, and has the owner *salvage* what the pool lacks by appending it to the log. A file is
//! removed only once all that it holds is on the disk elsewhere, or has expired. Until then it leaves a [`Doubt`].

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewire_transaction::{Slice, TransactionId};

use crate::File;
use crate::doubt::{Doubt, Doubts, Reach, decode_reach, encode_reach};
use crate::folder::Folder;
use crate::record::{Checksum, Position, Record, Scanner};
use crate::shared::Shared;
use crate::unreadable::{Unreadable, read_into};

/// The most that is read at a time, and so that waits for the owner in memory, give or take a record.
const STEP_BYTES: u32 = 4 << 20;
/// Somebody may still be copying in a file that turns up with no directory at its end, until it has not changed for so long.
pub(crate) const COPY_PAUSE_MAX: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Quarantine {
    files: Vec<Quarantined>,
    /// Whether those that were there at the start have been taken in.
    has_started: bool,
}

struct Quarantined {
    name: String,
    file: Arc<dyn File>,
    checksum: Checksum,
    size: u32,
    /// Whatever it holds was stamped before this slice. Not known until the owner is sure of the time.
    end: Option<Slice>,
    listed_at: Instant,
    /// The CRC of its bytes when it was listed, if somebody may still be copying it in.
    copy_crc: Option<u32>,
    has_changed: bool,
    pass: Pass,
    doubt: Doubt,
}

/// One reading of a file.
#[derive(Default)]
struct Pass {
    offset: u32,
    is_over: bool,
    /// What the last step gave to the owner.
    offered: Vec<TransactionId>,
    /// Whether something that was offered has not reached the disk.
    has_failed: bool,
    unreadable: Unreadable,
    /// The slices that it passed over as hidden, which the pool may or may not hold.
    hidden: BTreeSet<Slice>,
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
    /// Takes in the files that have been put in quarantine since the last call, of which one may be known by name.
    pub fn list(&mut self, folder: &Folder, shared: &Shared, mut known: Option<(String, Reach)>) -> io::Result<()> {
        let listed = folder.quarantined()?;
        for gone in self.files.extract_if(.., |file| listed.iter().all(|(_, name)| *name != file.name)) {
            folder.forget_reach(&gone.name);
        }
        // One that has changed is taken in anew.
        self.files.retain(|file| !file.has_changed && !file.has_grown());
        for (number, name) in listed {
            if self.files.iter().all(|file| file.name != name) {
                let (file, checksum) = (folder.open_quarantined(&name)?, folder.checksum(number));
                let size = size_of(&*file)?;
                let reach = known.take_if(|(known, _)| *known == name).map(|(_, reach)| reach);
                let reach = reach.inspect(|reach| folder.save_reach(&name, &encode_reach(reach, checksum)));
                let mut doubt = Doubt::new(reach.or_else(|| decode_reach(&folder.saved_reach(&name)?, checksum)));
                doubt.read_directory(&*file, checksum, size);
                let (pass, listed_at) = (Pass::default(), Instant::now());
                let copy_crc = (self.has_started && !doubt.knows_its_slices()).then(|| crc_of(&*file, size));
                self.files.push(Quarantined {
                    name,
                    file,
                    checksum,
                    size,
                    end: None,
                    listed_at,
                    copy_crc,
                    has_changed: false,
                    pass,
                    doubt,
                });
            }
        }
        self.has_started = true;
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
    ///
    /// A file that may yet change stays for `copy_pause` at least.
    pub fn advance(&mut self, folder: &Folder, shared: &Shared, copy_pause: Duration) -> bool {
        loop {
            let may_go = |file: &mut Quarantined| file.is_spent(shared) && file.is_complete(copy_pause);
            self.files.retain_mut(|file| !(may_go(file) && file.remove(folder, shared).is_ok()));
            let is_under_way = self.report(shared);
            let next = self.files.iter_mut().find(|file| !file.pass.is_over);
            match next {
                Some(file) if !shared.is_closing() && has_owner_finished(shared) => file.step(shared),
                _ => return is_under_way,
            }
        }
    }

    /// Returns whether a file is being read.
    fn report(&mut self, shared: &Shared) -> bool {
        let mut doubts = Doubts::default();
        self.files.iter_mut().for_each(|file| doubts.add(&mut file.doubt, shared));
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

fn size_of(file: &dyn File) -> io::Result<u32> {
    Ok(file.size()?.min(2 * Position::ORIGIN_LIMIT) as u32)
}

/// What cannot be read counts as zeros.
fn crc_of(file: &dyn File, size: u32) -> u32 {
    let (mut crc, mut buffer) = (crc32fast::Hasher::new(), Vec::new());
    for offset in (0..size).step_by(STEP_BYTES as usize) {
        buffer.resize(STEP_BYTES.min(size - offset) as usize, 0);
        if read_into(file, offset.into(), &mut buffer).is_err() {
            buffer.fill(0);
        }
        crc.update(&buffer);
    }
    crc.finalize()
}

impl Quarantined {
    fn has_grown(&self) -> bool {
        size_of(&*self.file).is_ok_and(|size| size > self.size)
    }

    /// Its size alone would not tell, since a copy may be given that first.
    fn is_complete(&mut self, copy_pause: Duration) -> bool {
        let Some(crc) = self.copy_crc else { return true };
        if self.listed_at.elapsed() < copy_pause {
            return false;
        }
        self.has_changed = self.has_changed || self.has_grown() || crc_of(&*self.file, self.size) != crc;
        !self.has_changed
    }

    fn step(&mut self, shared: &Shared) {
        let (pass, floor) = (&mut self.pass, shared.catalog().floor());
        pass.has_failed |= shared.read_back(&std::mem::take(&mut pass.offered)).contains(&false);
        if pass.offset >= self.size {
            pass.is_over = true;
            match pass.has_failed || !pass.unreadable.is_empty() {
                true => self.doubt.read_directory(&*self.file, self.checksum, self.size),
                false => self.doubt.narrow_to(&pass.hidden),
            }
            return;
        }
        let (mut records, step_end) = (Vec::new(), pass.offset + STEP_BYTES);
        let scanner = Scanner::new(&*self.file, self.checksum, pass.offset..self.size);
        let mut scanner = scanner.reading_around(&mut pass.unreadable);
        while scanner.offset() < step_end
            && let Some((_, record)) = scanner.next()
        {
            match record.transaction.id().slice() {
                slice if slice < floor => _ = pass.hidden.insert(slice),
                _ => records.push(record),
            }
        }
        pass.offset = scanner.offset();

        let ids = |records: &[Record]| records.iter().map(|record| *record.transaction.id()).collect::<Vec<_>>();
        let mut is_held = shared.read_back(&ids(&records)).into_iter();
        records.retain(|_| is_held.next() == Some(false));
        pass.offered = ids(&records);
        shared.catalog().salvage.records = records;
    }

    /// Whether it can hold nothing that the pool lacks. Begins anew if the clock has been put back to show more.
    fn is_spent(&mut self, shared: &Shared) -> bool {
        let catalog = shared.catalog();
        let (kept_from, pass) = (catalog.kept_from(), &mut self.pass);
        if kept_from > Slice(0) {
            // The present is a lifetime after the floor, and no node takes a stamp that is another ahead of that.
            let lifetime = shared.config.lifetime.span_ms().div_ceil(Slice::MS);
            self.end.get_or_insert(Slice(catalog.end().0.max(catalog.floor().0 + lifetime) + lifetime));
        }
        if pass.is_over && pass.hidden.last() >= Some(&catalog.floor()) {
            *pass = Pass::default();
        }
        drop(catalog);
        if pass.is_over {
            self.doubt.review(shared, &*self.file, self.checksum);
        }
        // A clock that was behind passes the end as it is put right, so the time must really have gone by.
        let is_old = self.listed_at.elapsed() >= Duration::from_millis(2 * shared.config.lifetime.span_ms());
        // Also in the middle of a pass, which a full disk may hold up until this very file has gone.
        self.doubt.is_settled(kept_from) || (is_old && self.end.is_some_and(|end| end <= kept_from))
    }

    fn remove(&self, folder: &Folder, shared: &Shared) -> io::Result<()> {
        // Until now the file itself has told the next run to check the order of what was salvaged.
        let gaps = shared.catalog().ancestry.gaps();
        for segment in gaps {
            folder.record_gap(segment).map_err(|error| io::Error::other(shared.note_failure(error)))?;
        }
        folder.forget_reach(&self.name);
        folder.remove_quarantined(&self.name)?;
        tracing::info!(file = self.name, "removed a file from quarantine, since it holds nothing that the pool lacks");
        Ok(())
    }
}
