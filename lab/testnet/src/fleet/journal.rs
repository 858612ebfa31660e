//! A machine's files: the notes that it can go on from, and its result.
//!
//! The notes are where the clients keep their OKs. If a loss of power took those along with the transactions, nobody
//! would miss the transactions. So each note is written as it is made, and synced within [`SYNC_EVERY`].

use anyhow::{Context, Result, ensure};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use parking_lot::Mutex;
use rustix::io::{FdFlags, fcntl_setfd};
use std::fs::{self, File};
use std::io::{BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewire_scenario::fleet::{Fleet, Note, Record};

const SYNC_EVERY: Duration = Duration::from_millis(50);
/// How long the nodes of a harness that was killed may take to follow it.
const DYING_MAX: Duration = Duration::from_secs(15);

/// A record, and a file with the run in its first line and then the notes that made the record, one to a line.
pub(super) struct Journal {
    state: Mutex<State>,
    file: Arc<File>,
}

struct State {
    record: Record,
    has_failed: bool,
}

/// The file of notes, locked and read, before it is known when the run begins.
pub(super) struct Claim {
    path: PathBuf,
    file: File,
    bytes: Vec<u8>,
}

impl Claim {
    pub fn new(path: &Path) -> Result<Self> {
        let (context, mut bytes) = (|| format!("cannot keep notes in {}", path.display()), Vec::new());
        let mut file = File::options().create(true).read(true).append(true).open(path).with_context(context)?;
        lock(&file).context("this machine is doing its part of the run already")?;
        file.read_to_end(&mut bytes).with_context(context)?;
        Ok(Self { path: path.into(), file, bytes })
    }

    /// When the load began, if this machine was there for it.
    pub fn epoch_ms(&self) -> Option<u64> {
        let heading = self.bytes.split(|&byte| byte == b'\n').next()?;
        serde_json::from_slice::<Fleet>(heading).ok().map(|fleet| fleet.epoch_ms)
    }
}

impl Journal {
    /// Opens the file at `now`, and returns the notes that it had. If it had any, the machine has been down.
    pub fn open(
        Claim { path, mut file, mut bytes }: Claim,
        mut record: Record,
        now: Duration,
    ) -> Result<(Self, Vec<Note>)> {
        let context = || format!("cannot keep notes in {}", path.display());
        let heading = serde_json::to_string(&record.fleet)? + "\n";
        if bytes.is_empty() {
            file.write_all(heading.as_bytes()).with_context(context)?;
            bytes = heading.clone().into();
        }
        let lines = bytes.strip_prefix(heading.as_bytes());
        let lines = lines.with_context(|| format!("{} is from a run with other flags", path.display()))?;
        let (mut earlier, mut length) = (Vec::new(), heading.len() as u64);
        // The last line may be torn.
        for line in lines.split_inclusive(|&byte| byte == b'\n').take_while(|line| line.ends_with(b"\n")) {
            let Ok(note) = serde_json::from_slice::<Note>(line) else { break };
            record.note(note.clone());
            earlier.push(note);
            length += line.len() as u64;
        }
        file.set_len(length).with_context(context)?;
        path.parent().map(|folder| File::open(folder)?.sync_all()).transpose().with_context(context)?;

        let journal = Self { state: Mutex::new(State { record, has_failed: false }), file: Arc::new(file) };
        if !earlier.is_empty() {
            journal.note(Note::Restarted(now));
        }
        let file = Arc::downgrade(&journal.file);
        std::thread::spawn(move || {
            while file.upgrade().is_some_and(|file| file.sync_data().is_ok()) {
                std::thread::sleep(SYNC_EVERY);
            }
        });
        Ok((journal, earlier))
    }

    pub fn note(&self, note: Note) {
        self.note_all(vec![note]);
    }

    /// With one write, since a gateway's clients get tens of thousands of answers a second.
    pub fn note_all(&self, notes: Vec<Note>) {
        let mut lines = Vec::new();
        for note in &notes {
            serde_json::to_writer(&mut lines, note).expect("notes are plain data");
            lines.push(b'\n');
        }
        let mut state = self.state.lock();
        state.has_failed |= (&*self.file).write_all(&lines).is_err();
        notes.into_iter().for_each(|note| state.record.note(note));
    }

    pub fn read<T>(&self, read: impl FnOnce(&Record) -> T) -> T {
        read(&self.state.lock().record)
    }

    /// Fails if a note could not be written or synced, since a later restart would not know that it is missing.
    pub fn check(&self) -> Result<()> {
        ensure!(!self.state.lock().has_failed && Arc::weak_count(&self.file) > 0, "cannot write this machine's notes");
        Ok(())
    }
}

/// Locks the notes. The nodes inherit the lock, so whoever gets it next finds their folders and ports free.
fn lock(file: &File) -> Result<()> {
    let began_at = Instant::now();
    while file.try_lock().is_err() && began_at.elapsed() < DYING_MAX {
        std::thread::sleep(SYNC_EVERY);
    }
    file.try_lock()?;
    Ok(fcntl_setfd(file, FdFlags::empty())?)
}

/// Writes a result whole or not at all.
pub(super) fn write_result(path: &Path, record: &Record) -> Result<()> {
    let write = || {
        let draft = path.with_extension("draft");
        let mut packer = GzEncoder::new(File::create(&draft)?, Compression::default());
        packer.write_all(&serde_json::to_vec(record)?)?;
        packer.finish()?.sync_all()?;
        fs::rename(draft, path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Reads one machine's result.
pub fn read_result(path: &Path) -> Result<Record> {
    let read = || anyhow::Ok(serde_json::from_reader(BufReader::new(GzDecoder::new(File::open(path)?)))?);
    read().with_context(|| format!("cannot read a machine's result from {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewire_scenario::Scenario;
    use tidewire_scenario::fleet::Second;

    #[test]
    fn each_restart_is_an_outage_from_the_last_whole_note() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("notes");
        let fleet = Fleet::new(Scenario::default(), vec!["here".into()], 0, false).unwrap();
        let open = |now| {
            Journal::open(Claim::new(&path).unwrap(), Record::new(fleet.clone(), 0), Duration::from_secs(now))
                .unwrap()
                .0
        };
        for (start, second) in [(0, 3), (10, 12)] {
            let journal = open(start);
            journal.note(Note::Second(Second { second, held_sum: 0, held_least: 0 }));
            (&*journal.file).write_all(br#"{"second":{"sec"#).unwrap();
        }
        let outages = open(20).read(|record| record.outages.clone());
        let outages: Vec<_> = outages.iter().map(|it| (it.from.as_secs(), it.until.as_secs())).collect();
        assert_eq!(outages, [(3, 10), (12, 20)]);
    }
}
