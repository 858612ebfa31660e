//! Reading the transactions out of a pool, a backup or a single file, without changing any of it.
//!
//! It goes by records and not by names or the manifest, so it reads the folders of every release, and whatever is left
//! of a damaged one. A file needs no `format` beside it: the secret in its checksums can be worked out from two records.

use std::fs::{self, TryLockError};
use std::io;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidewire_transaction::Transaction;

use crate::disk::RealFile;
use crate::folder::{self, Identity};
use crate::prepared::Filler;
use crate::record::{Checksum, Position, Scanner};
use crate::table::Table;
use crate::unreadable::Unreadable;
use crate::{Disk, File, Flaw, OpenError, verify};

/// Running a checksum backwards is slow, and a payload can be full of what looks like records.
const SAMPLES_MAX: usize = 64;

/// The files that an import reads. No node can start on their folder while this exists.
pub struct Export {
    folder: ReadOnly,
    /// Their names and sizes, in the order of the log.
    files: Vec<(String, u64)>,
    identity: Option<Identity>,
    /// Only if the whole folder is read.
    lock: Option<fs::File>,
}

impl Export {
    /// Takes a pool's folder, or one file. It refuses a folder that a node is using, which could accept more meanwhile.
    pub fn open(path: &Path) -> Result<Self, OpenError> {
        let path = fs::canonicalize(path)?;
        let (folder, names, lock) = match (path.parent(), path.file_name()) {
            (Some(folder), Some(name)) if !path.is_dir() => {
                (ReadOnly(folder.into()), vec![name.to_string_lossy().into_owned()], None)
            }
            _ => {
                let (lock, folder) = (share_lock(&path)?, ReadOnly(path));
                let names = folder.list()?;
                (folder, names, Some(lock))
            }
        };
        let mut files = Vec::new();
        for name in names {
            let found = fs::metadata(folder.0.join(&name))?;
            files.extend(found.is_file().then_some((name, found.len())));
        }
        files.sort_unstable();
        let identity = match folder::inspect(&folder) {
            Err(error @ OpenError::UnknownFormat(_)) => return Err(error),
            found => found.ok().map(|(identity, _)| identity),
        };
        let export = Self { folder, files, identity, lock };
        if export.identity.is_none() && !export.files.iter().any(|(name, _)| export.must_have_records(name)) {
            return Err(io::Error::new(io::ErrorKind::NotFound, "there is no pool in it").into());
        }
        Ok(export)
    }

    /// The bytes that there are to read.
    pub fn size(&self) -> u64 {
        self.files.iter().map(|(_, size)| size).sum()
    }

    /// The [labels](crate::Store::labels) of the pool, or of the one that the single file lies in.
    pub fn labels(&self) -> io::Result<Vec<String>> {
        Ok(self.folder.list()?.iter().filter_map(|name| folder::label::label_in(name)).map(Into::into).collect())
    }

    /// Visits each intact transaction, expired or not, with the bytes read so far. Parents come first, unless damage
    /// once took them. Returns all that may have cost a transaction, each with its file's name.
    pub fn read(&self, mut visit: impl FnMut(Transaction, u64) -> ControlFlow<()>) -> Vec<(String, Flaw)> {
        std::thread::scope(|scope| {
            let checked = scope.spawn(|| self.check_pool());
            let (mut flaws, mut done) = (Vec::new(), 0);
            for (name, size) in &self.files {
                match self.read_file(name, *size, |transaction, offset| visit(transaction, done + u64::from(offset))) {
                    ControlFlow::Continue(flaw) => flaws.extend(flaw.map(|flaw| (name.clone(), flaw))),
                    ControlFlow::Break(()) => break,
                }
                done += size;
            }
            // The manifest tells a torn write from a loss, and knows of files that are gone.
            let mut known = checked.join().expect("checking does not panic");
            known.retain(|(_, flaw)| *flaw != Flaw::Foreign);
            flaws.retain(|(name, _)| known.iter().all(|(other, _)| other != name));
            known.retain(|(_, flaw)| flaw.is_damage() && !matches!(flaw, Flaw::Index | Flaw::Duplicates(_)));
            known.into_iter().chain(flaws).collect()
        })
    }

    fn check_pool(&self) -> Vec<(String, Flaw)> {
        let checked = self.lock.as_ref().map(|_| verify(&self.folder, |_, _| ()));
        checked.map_or_else(Vec::new, |checked| checked.map_or(vec![(".".into(), Flaw::Unchecked)], |it| it.flaws))
    }

    fn read_file(
        &self,
        name: &str,
        size: u64,
        mut visit: impl FnMut(Transaction, u32) -> ControlFlow<()>,
    ) -> ControlFlow<(), Option<Flaw>> {
        let file = self.folder.open(name).ok().zip(u32::try_from(size).ok());
        let found = file.and_then(|(file, size)| Some((self.checksum_of(name, &*file, size)?, file, size)));
        let Some((checksum, file, size)) = found else {
            return ControlFlow::Continue((size > 0 && self.must_have_records(name)).then_some(Flaw::LostBytes(size)));
        };
        let table = Table::open(&*file, checksum, size.into()).ok().flatten().map(|(table, _)| table);
        let (mut unreadable, mut intact) = (Unreadable::default(), 0);
        let end = table.as_ref().map_or(size, Table::records_end);
        let mut records = Scanner::new(&*file, checksum, 0..end).reading_around(&mut unreadable);
        for (offset, record) in records.by_ref() {
            intact += 1;
            visit(record.transaction, offset)?;
        }
        let skipped = records.take_skipped().saturating_sub(Filler::of(checksum).size_at_end(&*file, size));
        ControlFlow::Continue(match (table.map(|table| table.count().saturating_sub(intact)), skipped) {
            (Some(lost @ 1..), _) => Some(Flaw::LostTransactions(lost.into())),
            (None, skipped @ 1..) => Some(Flaw::LostBytes(skipped.into())),
            _ => None,
        })
    }

    /// Whether it is a loss if nothing in this file can be read.
    fn must_have_records(&self, name: &str) -> bool {
        self.lock.is_none() || name.contains(".segment") || name.ends_with(".quarantined")
    }

    /// The one that its name and the pool's secret give, or else the one that its records agree on.
    fn checksum_of(&self, name: &str, file: &dyn File, size: u32) -> Option<Checksum> {
        let number = name.split(|it: char| !it.is_ascii_digit()).next()?.parse().ok();
        let by_name = self.identity.zip(number.filter(|&number| number < Position::SEGMENT_LIMIT));
        let is_sealed_by = |checksum| matches!(Table::open(file, checksum, size.into()), Ok(Some(_)));
        let has_record_by = |checksum| {
            Scanner::new(file, checksum, 0..size).reading_around(&mut Unreadable::default()).next().is_some()
        };
        if let Some(checksum) = by_name.map(|(identity, number)| identity.checksum(number))
            && (is_sealed_by(checksum) || has_record_by(checksum))
        {
            return Some(checksum);
        }

        // Damaged bytes fit some secret too, so it takes a second record or the index to bear one out. Records that pose
        // within a payload cover less than the real one around them.
        let (any, mut unreadable) = (Checksum::new(0, 0), Unreadable::default());
        let mut scanner = Scanner::new(file, any, 0..size).reading_around(&mut unreadable);
        let samples = Vec::from_iter(std::iter::from_fn(|| scanner.next_unchecked()).take(SAMPLES_MAX));
        let candidates = samples.iter().filter_map(|(offset, bytes)| {
            let checksum = any.fitted_to(*offset, bytes);
            let fitting = samples.iter().filter(|(offset, bytes)| checksum.verify(*offset, bytes).is_some());
            let (count, covered) = fitting.fold((0, 0), |(count, covered), it| (count + 1, covered + it.1.len()));
            let is_sealed = is_sealed_by(checksum);
            (is_sealed || count > 1).then_some(((is_sealed, covered), checksum))
        });
        candidates.max_by_key(|&(support, _)| support).map(|(_, checksum)| checksum)
    }
}

fn share_lock(folder: &Path) -> Result<fs::File, OpenError> {
    let handle = fs::File::open(folder)?;
    handle.try_lock_shared().map_err(|error| match error {
        TryLockError::WouldBlock => OpenError::Locked,
        TryLockError::Error(error) => OpenError::Io(error),
    })?;
    Ok(handle)
}

/// A folder that nothing can be written to.
struct ReadOnly(PathBuf);

impl Disk for ReadOnly {
    fn list(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.0)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(RealFile { file: fs::File::open(self.0.join(name))?, is_in_memory: false }))
    }

    fn create(&self, _: &str) -> io::Result<Arc<dyn File>> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
