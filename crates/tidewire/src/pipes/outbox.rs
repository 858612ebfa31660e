//! What earlier runs of `submit` have sent, and that may spread, so that a later one can send a whole chain again.
//!
//! The folder has a file for each transaction, named by its ID. `examples/wallet.py` keeps its own in the same way.
//! What is on its way is only a draft. Another run renames that before it sends it, so that its writer no longer rejects it.

use anyhow::{Context, Result};
use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tidewire_client::{Network, Submission, Transaction, TransactionId};

/// A node refuses a stamp that is over `max-clock-error` old, and this is five times its default.
const KEPT_FOR: Duration = Duration::from_secs(600);
const DRAFT: &str = ".draft";

pub(super) struct Outbox {
    folder: Arc<Path>,
    unread: HashSet<TransactionId>,
}

pub(super) struct Slot {
    folder: Arc<Path>,
    draft: Option<PathBuf>,
}

impl Outbox {
    /// Makes the folder if need be, and removes the transactions that are too old to be sent again.
    pub fn open(folder: &Path) -> Result<Self> {
        let entries = fs::create_dir_all(folder).and_then(|()| fs::read_dir(folder));
        let mut unread = HashSet::new();
        for entry in entries.with_context(|| format!("cannot use {} as the outbox", folder.display()))?.flatten() {
            let Ok(id) = entry.file_name().to_string_lossy().trim_end_matches(DRAFT).parse() else { continue };
            if entry.metadata().and_then(|it| it.modified()).ok().and_then(|at| at.elapsed().ok()) > Some(KEPT_FOR) {
                // Another run may have been first.
                let _ = fs::remove_file(entry.path());
            } else {
                unread.insert(id);
            }
        }
        Ok(Self { folder: folder.into(), unread })
    }

    /// A place for one submission. A whole transaction is drafted, since a later run may name it though this one is killed.
    pub fn reserve(&self, submission: &Submission) -> Slot {
        let mut slot = Slot { folder: self.folder.clone(), draft: None };
        if let Submission::Whole(transaction) = submission
            && !self.take(transaction.id()).is_ok_and(|bytes| bytes == transaction.bytes()[..])
        {
            slot.draft = slot.write_draft(transaction).inspect_err(|error| warn(transaction, error)).ok();
        }
        slot
    }

    /// Has the network remember those of these that were here at the start, and their ancestors.
    pub fn recall(&mut self, mut ids: Vec<TransactionId>, network: &Network) {
        let mut found = Vec::new();
        while let Some(id) = ids.pop() {
            if self.unread.remove(&id)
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
            let _ = fs::rename(self.folder.join(format!("{id}{DRAFT}")), &path);
            fs::read(&path)
        })
    }
}

impl Slot {
    /// A kill leaves no part of it under its final name.
    pub fn keep(mut self, transaction: &Transaction) {
        match self.draft.take().map_or_else(|| self.write_draft(transaction), Ok) {
            // Another process may have been first.
            Ok(draft) => _ = fs::rename(&draft, draft.with_extension("")),
            Err(error) => warn(transaction, &error),
        }
    }

    /// Returns whether it is sure that no other process has taken its draft.
    pub fn withdraw(&mut self) -> bool {
        self.draft.take().is_none_or(|draft| fs::remove_file(draft).is_ok())
    }

    fn write_draft(&self, transaction: &Transaction) -> std::io::Result<PathBuf> {
        let path = self.folder.join(format!("{}{DRAFT}", transaction.id()));
        fs::write(&path, transaction.bytes()).map(|()| path)
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.withdraw();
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

fn warn(transaction: &Transaction, error: &std::io::Error) {
    crate::tell(format_args!("warning: cannot keep {} in the outbox: {error}", transaction.id()));
}
