//! What earlier runs of `submit` have sent, and that may spread, so that a later one can send a whole chain again.
//!
//! The folder has a file for each transaction, named by its ID. `examples/wallet.py` keeps its own in the same way.
//! What is on its way is only a draft. Another run renames that before it sends it, so that its writer no longer rejects it.

use anyhow::{Context, Result};
use std::collections::{HashMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tidewire_client::{Network, Submission, Transaction, TransactionId};

/// A node refuses a stamp that is over `max-clock-error` old, and this is five times its default.
const KEPT_FOR: Duration = Duration::from_secs(600);
const DRAFT: &str = ".draft";

pub(super) struct Outbox {
    folder: Arc<Path>,
    swept_at: Instant,
    drafts: Drafts,
}

/// This run's drafts, with the numbers of their lines. `None` once it is ending.
#[derive(Clone)]
pub(super) struct Drafts(Arc<Mutex<Option<HashMap<PathBuf, u64>>>>);

pub(super) struct Slot {
    folder: Arc<Path>,
    drafts: Drafts,
    draft: Option<PathBuf>,
}

impl Outbox {
    /// Makes the folder if need be.
    pub fn open(folder: &Path) -> Result<Self> {
        let swept = fs::create_dir_all(folder).and_then(|()| sweep(folder));
        swept.with_context(|| format!("cannot use {} as the outbox", folder.display()))?;
        let drafts = Drafts(Arc::new(Mutex::new(Some(HashMap::new()))));
        Ok(Self { folder: folder.into(), swept_at: Instant::now(), drafts })
    }

    /// A place for one submission. A whole transaction is drafted, since a later run may name it though this one is killed.
    pub fn reserve(&mut self, number: u64, submission: &Submission) -> Slot {
        if self.swept_at.elapsed() >= KEPT_FOR / 10 {
            // If the folder has gone, the next write says so.
            let _ = sweep(&self.folder);
            self.swept_at = Instant::now();
        }
        let mut draft = None;
        if let Submission::Whole(transaction) = submission
            && let Some(drafts) = &mut *self.drafts.0.lock().expect("no holder panics")
            && !drafts.contains_key(&draft_path(&self.folder, transaction.id()))
            && !self.take(transaction.id()).is_ok_and(|bytes| bytes == transaction.bytes()[..])
        {
            draft = write_draft(&self.folder, transaction);
            drafts.extend(draft.clone().map(|path| (path, number)));
        }
        Slot { folder: self.folder.clone(), drafts: self.drafts(), draft }
    }

    pub fn drafts(&self) -> Drafts {
        self.drafts.clone()
    }

    /// Has the network remember those of these that other runs have left here, and their ancestors.
    pub fn recall(&self, mut ids: Vec<TransactionId>, network: &Network) {
        let (mut found, mut seen) = (Vec::new(), HashSet::new());
        while let Some(id) = ids.pop() {
            if seen.insert(id)
                && !self.drafts.may_have(&draft_path(&self.folder, &id))
                && !network.remembers(&id)
                && let Ok(bytes) = self.take(&id)
                && let Some(transaction) = Transaction::parse(bytes.into()).ok().filter(|it| *it.id() == id)
            {
                ids.extend(transaction.parents());
                found.push(transaction);
            }
        }
        // If not all fit, the network forgets the first.
        found.into_iter().rev().for_each(|transaction| network.remember(transaction));
    }

    fn take(&self, id: &TransactionId) -> std::io::Result<Vec<u8>> {
        let path = self.folder.join(id.to_string());
        fs::read(&path).or_else(|_| {
            // Another process may have been first.
            let _ = fs::rename(draft_path(&self.folder, id), &path);
            fs::read(&path)
        })
    }
}

impl Drafts {
    fn may_have(&self, path: &Path) -> bool {
        self.0.lock().expect("no holder panics").as_ref().is_none_or(|drafts| drafts.contains_key(path))
    }

    /// For the lines that are said not to have been submitted. No later run may send those.
    pub fn withdraw_after(&self, last: u64) {
        let drafts = self.0.lock().expect("no holder panics").take().into_iter().flatten();
        drafts.filter(|&(_, number)| number > last).for_each(|(path, _)| _ = fs::remove_file(path));
    }
}

impl Slot {
    /// A kill leaves no part of it under its final name.
    pub fn keep(mut self, transaction: &Transaction) {
        if let Some(draft) = self.take_draft().or_else(|| write_draft(&self.folder, transaction)) {
            // Another process may have been first.
            let _ = fs::rename(&draft, draft.with_extension(""));
        }
    }

    /// Returns whether it is sure that no other process has taken its draft.
    pub fn withdraw(mut self) -> bool {
        // While it is still listed, or this run could take it for another's.
        let is_removed = self.draft.as_ref().is_none_or(|draft| fs::remove_file(draft).is_ok());
        self.take_draft();
        is_removed
    }

    fn take_draft(&mut self) -> Option<PathBuf> {
        let mut drafts = self.drafts.0.lock().expect("no holder panics");
        self.draft.take().inspect(|path| drafts.iter_mut().for_each(|drafts| _ = drafts.remove(path)))
    }
}

/// Another process has taken the draft of a transaction that this one has failed to send.
#[derive(Debug)]
pub(super) struct Taken;

impl std::fmt::Display for Taken {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("it may still spread, since another process has taken it from the outbox")
    }
}

/// Removes the transactions that are too old to be sent again.
fn sweep(folder: &Path) -> std::io::Result<()> {
    for entry in fs::read_dir(folder)?.flatten() {
        let is_ours = entry.file_name().to_string_lossy().trim_end_matches(DRAFT).parse::<TransactionId>().is_ok();
        let age = entry.metadata().and_then(|it| it.modified()).ok().and_then(|at| at.elapsed().ok());
        if is_ours && age > Some(KEPT_FOR) {
            // Another run may have been first.
            let _ = fs::remove_file(entry.path());
        }
    }
    Ok(())
}

fn draft_path(folder: &Path, id: &TransactionId) -> PathBuf {
    folder.join(format!("{id}{DRAFT}"))
}

fn write_draft(folder: &Path, transaction: &Transaction) -> Option<PathBuf> {
    let (id, path) = (transaction.id(), draft_path(folder, transaction.id()));
    let warn = |error| crate::tell(format_args!("warning: cannot keep {id} in the outbox: {error}"));
    fs::write(&path, transaction.bytes()).map_err(warn).ok().map(|()| path)
}
