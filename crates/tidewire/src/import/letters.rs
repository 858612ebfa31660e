//! The dead letters in what is imported: those that its node has filed, and those that it would have. No node takes them.

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use serde_json::Value;
use std::collections::HashSet;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;
use tidewire_node::{LetterFile, Pledged};
use tidewire_transaction::{Transaction, TransactionId};
use tokio::time::{Instant, sleep};

use super::delivery::Destination;
use super::source::Source;
use super::tally::Tally;
use crate::pipes::format::OutputFlags;

/// After a reboot, that waits for a peer to confirm the time.
const WAIT_FOR_FILING: Duration = Duration::from_secs(30);

pub struct Letters<'a> {
    source: &'a Source,
    node: &'a Destination,
    files: Vec<LetterFile>,
    pledged: Pledged,
    /// How many of the pool's have expired with no sign that a peer has them, and the newest of those.
    unfiled: Option<(u64, TransactionId)>,
    /// Where that one lay at first.
    position: u64,
}

impl<'a> Letters<'a> {
    /// A network of one `is_alone`, and has nobody to deliver to.
    pub fn of(source: &'a Source, node: &'a Destination, tally: &Tally, is_alone: bool) -> Result<Self> {
        let files = source.path.is_dir().then(|| tidewire_node::dead_letters(&source.path)).transpose()?;
        let unfiled = tally.newest_undelivered.filter(|_| !is_alone).map(|(id, _)| (tally.undelivered, id));
        let position = tally.newest_undelivered.map_or(0, |(_, position)| position);
        Ok(Self { source, node, files: files.unwrap_or_default(), pledged: source.pledged.clone(), unfiled, position })
    }

    /// A node that has started afresh files those of its former pool by itself. What it has filed must not be saved again.
    pub async fn await_filing(&mut self) {
        let (Some((_, newest)), deadline) = (self.unfiled, Instant::now() + WAIT_FOR_FILING) else { return };
        loop {
            let Some(pledged) = self.source.running_pledge() else { return };
            if !pledged.covers(&newest, self.position) || Instant::now() >= deadline {
                break self.pledged = pledged;
            }
            sleep(Duration::from_millis(200)).await;
        }
        let mut left = None::<(u64, TransactionId)>;
        let is_all_read = self.for_each_unfiled(newest, |it| {
            left = Some(left.map_or((1, *it.id()), |(count, id)| (count + 1, id.max(*it.id()))));
            Ok(())
        });
        if is_all_read.unwrap_or(false) {
            self.unfiled = left;
        }
    }

    /// Reads the pool again. Returns whether that has met no damage.
    fn for_each_unfiled(
        &self,
        newest: TransactionId,
        mut visit: impl FnMut(&Transaction) -> Result<()>,
    ) -> Result<bool> {
        let mut outcome = Ok(());
        let flaws = self.source.export.read_in_detail(|found| {
            let id = found.transaction.id();
            if id.created_ms <= newest.created_ms && self.node.is_owed(&found, &self.pledged) {
                outcome = visit(&found.transaction);
            }
            if outcome.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        outcome.map(|()| flaws.is_empty())
    }

    /// Why the source must be kept until they are saved.
    pub fn objections(&self) -> Vec<String> {
        let filed = (!self.files.is_empty()).then(|| "the folder holds dead letters".into());
        let unfiled = self.unfiled.map(|(count, id)| {
            format!("{} have expired with no sign that a peer has them, of which the newest is {id}", HumanCount(count))
        });
        let advise = |what: String| format!("{what}; no node takes those, so save them with --dead-letters FILE");
        filed.into_iter().chain(unfiled).map(advise).collect()
    }

    /// Leaves out those of the pool, which may be alive by a clock that is in doubt. Returns what to say of that.
    pub fn put_off_unfiled(&mut self) -> Option<String> {
        let (count, _) = self.unfiled.take()?;
        Some(format!("{} that no peer is known to hold are saved only once that is settled", HumanCount(count)))
    }

    /// Adds those to a file that it lacks, and syncs it. Returns how many there are in all.
    pub fn save(&self, path: &Path) -> Result<usize> {
        if self.files.is_empty() && self.unfiled.is_none() {
            return Ok(0);
        }
        let mut copy = Copy::open(path)?;
        for file in &self.files {
            let found = file.read().with_context(|| format!("cannot read {}", file.path().display()))?;
            found.into_iter().flat_map(|(intact, _)| intact).try_for_each(|it| copy.add(&it))?;
        }
        if let Some((count, newest)) = self.unfiled {
            let mut met = 0;
            self.for_each_unfiled(newest, |it| copy.add(it).map(|()| met += 1))?;
            ensure!(met >= count, "only {met} of {count} could be read again");
        }
        crate::durable::sync(&copy.output.into_inner()?)?;
        Ok(copy.added.len())
    }
}

/// Success lets the operator remove the source, so the copy must lie elsewhere.
pub fn check_place(copy: &Path, source: &Path) -> Result<()> {
    let folder = std::path::absolute(copy)?.parent().unwrap_or(copy).canonicalize();
    let folder = folder.with_context(|| format!("cannot write to {}", copy.display()))?;
    let is_inside = copy.canonicalize().unwrap_or(folder.join(".")).starts_with(source.canonicalize()?);
    ensure!(!is_inside, "--dead-letters must name a file outside {}", source.display());
    Ok(())
}

/// A file of the lines that `tidewire dead-letters --json` prints. A letter that is there twice might be paid twice.
struct Copy {
    output: BufWriter<File>,
    earlier: HashSet<TransactionId>,
    added: HashSet<TransactionId>,
}

impl Copy {
    fn open(path: &Path) -> Result<Self> {
        let file = File::options().append(true).create(true).open(path)?;
        let (size, mut earlier, mut last) = (file.metadata()?.len(), HashSet::new(), *b"\n");
        if size > 0 && file.metadata()?.is_file() {
            let written = File::open(path)?;
            written.read_exact_at(&mut last, size - 1)?;
            for line in BufReader::new(written).split(b'\n') {
                let letter = serde_json::from_slice::<Value>(&line?).unwrap_or_default();
                earlier.extend(letter["id"].as_str().and_then(|id| id.parse::<TransactionId>().ok()));
            }
        }
        let mut output = BufWriter::new(file);
        // A full disk may have cut the last line short.
        output.write_all(if last == *b"\n" { b"" } else { b"\n" })?;
        Ok(Self { output, earlier, added: HashSet::new() })
    }

    fn add(&mut self, letter: &Transaction) -> Result<()> {
        let is_new = self.added.insert(*letter.id()) && !self.earlier.contains(letter.id());
        let form = OutputFlags { format: None, whole: false, json: true };
        if is_new { form.write(&mut self.output, letter, None) } else { Ok(()) }
    }
}
