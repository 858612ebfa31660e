//! What peers have shown and the node has yet to get, between runs: a text file with one debt a line.

use std::path::Path;
use tidewire_protocol::Debt;
use tracing::warn;

use crate::small_file::{self, Mirror, Reserved};

/// Four of the longest lines, or hundreds of usual ones. The debts that matter most come first.
const ROOM: usize = 64 << 10;

pub(crate) struct DebtsFile {
    pub debts: Vec<Debt>,
    file: Mirror,
}

impl DebtsFile {
    pub fn load(data_dir: &Path) -> Self {
        let path = data_dir.join("debts.txt");
        let text = small_file::read(&path).unwrap_or_else(|error| {
            warn!(path = %path.display(), "cannot read what peers had shown: {error}");
            None
        });
        let text = text.unwrap_or_default();
        let debts: Vec<_> = text.lines().filter_map(|line| line.parse().ok()).collect();
        if debts.len() < text.trim_end().lines().count() {
            warn!(path = %path.display(), "skipped damage in the list of what peers have shown");
        }
        Self { debts, file: Mirror::new(Reserved::new(path, ROOM), text) }
    }

    /// Saves in the background, if they have changed.
    pub fn record(&mut self, debts: Vec<Debt>) {
        self.debts = debts;
        self.file.save(self.text());
    }

    /// Saves for the last time.
    pub async fn close(&mut self) {
        self.file.close(self.text()).await;
    }

    fn text(&self) -> String {
        self.debts.iter().map(|debt| format!("{debt}\n")).collect()
    }
}
