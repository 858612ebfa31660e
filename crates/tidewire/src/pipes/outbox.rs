//! What earlier runs of `submit` have sent, and that may spread, so that a later one can send a whole chain again.
//!
//! The folder has a file for each transaction, named by its ID. `examples/wallet.py` keeps its own in the same way.
//! That may also leave a draft, which must be renamed before it is sent, so that its writer no longer rejects it.

use anyhow::{Context, Result};
use std::collections::HashSet;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tidewire_client::{Network, Transaction, TransactionId};

/// A node refuses a stamp that is over `max-clock-error` old, and this is five times its default.
const KEPT_FOR: Duration = Duration::from_secs(600);
const DRAFT: &str = ".draft";

pub(super) struct Outbox {
    folder: Arc<Path>,
    unread: HashSet<TransactionId>,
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

    /// A function that keeps a transaction.
    pub fn keeper(&self) -> impl FnOnce(&Transaction) + Send + use<> {
        let folder = self.folder.clone();
        move |transaction| {
            if let Err(error) = fs::write(folder.join(transaction.id().to_string()), transaction.bytes()) {
                crate::tell(format_args!("warning: cannot keep {} in the outbox: {error}", transaction.id()));
            }
        }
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
