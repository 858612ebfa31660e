//! Reading the transactions out of a pool, a backup or a single file, without changing any of it.
//!
//! The verdict is on the very reading that yields the transactions, since a failing disk answers each reading differently.
//! A pool's own segments are judged as [`verify`](crate::verify) judges them. In any other file that may hold records, every
//! byte must be a record, an index or filler. So it reads the folders of every release, and whatever is left of a damaged one.

mod read_only;
mod secrets;

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::path::Path;
use std::{fs, io};

use tidewire_transaction::{Slice, Transaction, TransactionId};

pub use self::read_only::ReadOnly;
use crate::expired::Cleared;
use crate::folder::{self, SegmentName};
use crate::lost::{LOST, Lost};
use crate::prepared::Filler;
use crate::record::{Checksum, Position, Record, Scanner};
use crate::survey::Visitor;
use crate::table::Table;
use crate::unreadable::Unreadable;
use crate::verify::Inspection;
use crate::{Disk, File, Flaw, OpenError, Unread};

/// The files that an import reads.
pub struct Export {
    disk: Box<dyn Disk>,
    /// Their names, in the order of the log, and their sizes as far as progress goes.
    files: Vec<(String, u64)>,
    /// The one in `format`, or else those that the files agree on.
    secrets: BTreeSet<u32>,
    tag: Option<u32>,
    is_whole_folder: bool,
}

/// An intact transaction in those files.
#[derive(Debug, Clone)]
pub struct Exported {
    /// It may have expired.
    pub transaction: Transaction,
    /// Where it lies in the log of its own pool.
    pub position: u64,
    /// By the clock of the node that wrote it.
    pub admitted_at_ms: u64,
    /// It lies behind a torn write. So it was never acknowledged, and its parent may never have reached the disk.
    pub is_torn_off: bool,
    /// How much of [`Export::size`] lies before it.
    pub bytes_read: u64,
}

impl Export {
    /// Takes a pool's folder, or one file. It refuses a folder that a node is using, which could accept more meanwhile, and
    /// no node can start on one while this exists.
    pub fn open(path: &Path) -> Result<Self, OpenError> {
        let path = fs::canonicalize(path)?;
        match (path.parent(), path.file_name()) {
            (Some(folder), Some(name)) if !path.is_dir() => {
                Self::on(Box::new(ReadOnly::unlocked(folder)), Some(&name.to_string_lossy()))
            }
            _ => Self::on(Box::new(ReadOnly::locked(&path)?), None),
        }
    }

    /// The same for a folder that the caller has locked.
    pub fn unlocked(path: &Path) -> Result<Self, OpenError> {
        Self::on(Box::new(ReadOnly::unlocked(path)), None)
    }

    /// The same for all of any disk, or for `only` one file on it.
    pub fn on(disk: Box<dyn Disk>, only: Option<&str>) -> Result<Self, OpenError> {
        let names = BTreeSet::from_iter(disk.list()?);
        let identity = match folder::identity_of(&*disk) {
            Err(error @ OpenError::UnknownFormat(_)) => return Err(error),
            found => found.ok(),
        };
        let secrets = match identity {
            Some((_, identity)) => [identity.secret].into(),
            None => secrets::shared_by(&*disk, names.iter().map(String::as_str)),
        };
        let with_size = |name: &String| (name.clone(), disk.open(name).and_then(|file| file.size()).unwrap_or(0));
        let files = names.iter().filter(|name| only.is_none_or(|only| only == *name)).map(with_size).collect();
        let export =
            Self { disk, files, secrets, tag: identity.map(|(_, it)| it.tag), is_whole_folder: only.is_none() };
        let is_pool = identity.is_some() && export.is_whole_folder;
        if !is_pool && !export.files.iter().any(|(name, _)| export.must_have_records(name)) {
            return Err(io::Error::new(io::ErrorKind::NotFound, "there is no pool in it").into());
        }
        Ok(export)
    }

    /// Whether a file's name says that it holds transactions.
    pub fn is_named_as_segment(name: &str) -> bool {
        [".segment", ".quarantined"].iter().any(|suffix| name.contains(suffix)) && !name.ends_with(folder::REACH_SUFFIX)
    }

    /// The bytes that there are to read.
    pub fn size(&self) -> u64 {
        self.files.iter().map(|(_, size)| size).sum()
    }

    /// The [labels](crate::Store::labels) of the pool, or of the one that the single file lies in.
    pub fn labels(&self) -> io::Result<Vec<String>> {
        Ok(self.disk.list()?.iter().filter_map(|name| folder::label::label_in(name)).map(Into::into).collect())
    }

    /// That pool's [tag](crate::Store::tag), unless its `format` is lost.
    pub fn tag(&self) -> Option<u32> {
        self.tag
    }

    /// As [`Reader::has_cleared_away`](crate::Reader::has_cleared_away).
    pub fn has_cleared_away(&self, unread: Unread) -> bool {
        Cleared::among(&self.names()).reaches(unread)
    }

    /// What earlier runs have found that damage has taken, and have not got back: the IDs, and the last slice of any others.
    pub fn losses(&self) -> (Vec<TransactionId>, Option<Slice>) {
        let identity = folder::identity_of(&*self.disk).ok().filter(|_| self.is_whole_folder);
        let Some((_, identity)) = identity.filter(|_| self.files.iter().any(|(name, _)| name == LOST)) else {
            return Default::default();
        };
        let file = folder::read_small(&*self.disk, LOST).unwrap_or_default();
        let lost = Lost::decode(identity.checksum(0), &file, 0, |_| 0);
        let slices = lost.slices_from(Slice(0)).map(|(slice, _)| slice);
        (
            lost.entries_from(0).map(|it| it.id).collect(),
            slices.chain(lost.unnamed.unproven_from(Slice(0)).map(|it| Slice(it.slices.end.0 - 1))).max(),
        )
    }

    /// How to report those.
    pub fn flaw_of_losses() -> (String, Flaw) {
        (LOST.into(), Flaw::Missed)
    }

    /// Earlier runs have found no damage from this position on.
    pub fn damaged_before(&self) -> u64 {
        let gaps =
            self.files.iter().filter_map(|(name, _)| folder::gap_number(name).or(folder::closed_gap_number(name)));
        gaps.max().map_or(0, |segment| Position::new(segment + 1, 0).0)
    }

    /// Whether one has been begun after this position, though it may be empty.
    pub fn has_segment_beyond(&self, position: u64) -> bool {
        self.files
            .iter()
            .filter_map(|(name, _)| SegmentName::parse(name))
            .any(|it| Position::new(it.number, 0).0 > position)
    }

    fn names(&self) -> Vec<String> {
        self.files.iter().map(|(name, _)| name.clone()).collect()
    }

    /// Whether a file has records that are not known to be that pool's, so that nothing around it speaks for them.
    pub fn has_foreign_records(&self) -> bool {
        let is_foreign = |name: &str| {
            let (file, size) = folder::open_with_size(&*self.disk, name).ok()?;
            let (unreadable, size) = (&mut Unreadable::default(), u32::try_from(size).ok()?);
            self.checksum_by_name(name, &*file, size, unreadable)
                .is_none()
                .then(|| secrets::fitted_to(&*file, size, unreadable))?
        };
        let may_have_records = |name: &str| self.must_have_records(name) || !folder::is_own_name(name, |_| false);
        self.files.iter().any(|(name, _)| may_have_records(name) && is_foreign(name).is_some())
    }

    /// [`Self::read_in_detail`], for a visitor that wants only each transaction and the bytes read so far.
    pub fn read(&self, mut visit: impl FnMut(Transaction, u64) -> ControlFlow<()>) -> Vec<(String, Flaw)> {
        self.read_in_detail(|found| visit(found.transaction, found.bytes_read))
    }

    /// Visits each intact transaction. Parents come first, unless damage once took them. Returns all that may have kept a
    /// transaction from the visitor, each with its file's name. If the visitor ends the reading, that says nothing.
    pub fn read_in_detail(&self, mut visit: impl FnMut(Exported) -> ControlFlow<()>) -> Vec<(String, Flaw)> {
        let mut pool = self.is_whole_folder.then(|| Inspection::begin(&*self.disk).ok()).flatten();
        let (mut flaws, mut done) = (Vec::new(), 0);
        // A start that is cut short leaves no watermark, but so does a copy, which is far likelier to be imported.
        if self.is_whole_folder && pool.as_ref().is_none_or(|pool| !pool.manifest.has_watermark()) {
            flaws.push((".".into(), Flaw::Unchecked));
        }
        for (name, size) in &self.files {
            let mut flow = ControlFlow::Continue(());
            let visitor = &mut |Record { transaction, admitted_at_ms, position }, offset, is_torn_off| {
                let bytes_read = done + u64::from(offset);
                flow = visit(Exported { transaction, position: position.0, admitted_at_ms, is_torn_off, bytes_read });
                flow
            };
            flaws.extend(self.read_file(name, pool.as_mut(), visitor).map(|flaw| (name.clone(), flaw)));
            if flow.is_break() {
                break;
            }
            done += size;
        }
        pool.iter_mut().for_each(Inspection::check_manifest);
        let own = pool.into_iter().flat_map(|pool| pool.found.flaws);
        own.filter(|(_, flaw)| !matches!(flaw, Flaw::TornEnd(_) | Flaw::Index)).chain(flaws).collect()
    }

    /// Returns what is wrong with it, unless that is noted in the `pool`.
    fn read_file(&self, name: &str, pool: Option<&mut Inspection>, visit: Visitor) -> Option<Flaw> {
        let listed = pool.zip(SegmentName::parse(name)).filter(|(pool, file)| pool.manifest.is_present(*file));
        let Some((pool, file)) = listed else { return self.read_alone(name, self.must_have_records(name), visit) };
        let before = pool.found.transactions;
        pool.read_segment(file, visit);
        // Another pool's file may have taken its name, or another pool's `format` the place of this one's.
        let flaw = (pool.found.transactions == before).then(|| self.read_alone(name, false, visit))??;
        (!pool.found.flaws.contains(&(name.into(), flaw))).then_some(flaw)
    }

    /// Reads a file of which no manifest speaks.
    fn read_alone(&self, name: &str, must_have_records: bool, visit: Visitor) -> Option<Flaw> {
        if !must_have_records && folder::is_own_name(name, |_| false) {
            return None;
        }
        let Ok((file, full_size)) = folder::open_with_size(&*self.disk, name) else { return Some(Flaw::Unreadable) };
        let (mut unreadable, size) = (Unreadable::default(), u32::try_from(full_size).unwrap_or(0));
        let Some(checksum) = self.checksum_of(name, &*file, size, &mut unreadable) else {
            let flaw = if self.secrets.is_empty() { Flaw::NeedsFormat } else { Flaw::LostBytes(full_size) };
            let loss = (must_have_records && full_size > 0).then_some(flaw);
            return if unreadable.is_empty() { loss } else { Some(Flaw::Unreadable) };
        };
        let table = Table::open(&*file, checksum, size.into()).ok().flatten().map(|(table, _)| table);
        let (end, mut intact) = (table.as_ref().map_or(size, Table::records_end), 0);
        let mut records = Scanner::new(&*file, checksum, 0..end).reading_around(&mut unreadable);
        for (offset, record) in records.by_ref() {
            intact += 1;
            if visit(record, offset, false).is_break() {
                break;
            }
        }
        let skipped = records.take_skipped().saturating_sub(Filler::of(checksum).size_at_end(&*file, size));
        match table.map(|table| table.count().saturating_sub(intact)) {
            Some(lost @ 1..) => Some(Flaw::LostTransactions(lost.into())),
            _ => (skipped > 0).then_some(Flaw::LostBytes(skipped.into())),
        }
    }

    /// Whether it is a loss if nothing in this file is a record.
    fn must_have_records(&self, name: &str) -> bool {
        !self.is_whole_folder || Self::is_named_as_segment(name)
    }

    /// The one that its name and the pool's secret give, or else the one that its records agree on.
    fn checksum_of(&self, name: &str, file: &dyn File, size: u32, unreadable: &mut Unreadable) -> Option<Checksum> {
        self.checksum_by_name(name, file, size, unreadable).or_else(|| secrets::fitted_to(file, size, unreadable))
    }

    fn checksum_by_name(
        &self,
        name: &str,
        file: &dyn File,
        size: u32,
        unreadable: &mut Unreadable,
    ) -> Option<Checksum> {
        let number = secrets::number_in(name);
        let mut by_name = self.secrets.iter().filter_map(|&secret| Some(Checksum::new(secret, number?)));
        by_name.find(|&checksum| {
            secrets::is_sealed_by(checksum, file, size)
                || Scanner::new(file, checksum, 0..size).reading_around(unreadable).next().is_some()
        })
    }
}
