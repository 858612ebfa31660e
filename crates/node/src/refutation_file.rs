//! That peers have refuted the wall clock, kept between runs. The file exists only for as long as they do.

use std::path::Path;
use std::time::{Duration, Instant};
use tidewire_protocol::Refutation;
use tokio::task::JoinHandle;
use tracing::warn;

use crate::small_file::{self, Reserved};
use crate::unsaved::Pending;

/// How often the file is brought up to date while the clock stays wrong.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// Three numbers and a checksum.
const ROOM: usize = 80;

/// Without the file a node trusts its clock until it has a peer, so no trouble with it stops the node.
pub(crate) struct RefutationFile {
    file: Reserved,
    pub refutation: Option<Refutation>,
    saved: Option<Refutation>,
    due_at: Instant,
    saving: Option<JoinHandle<()>>,
    pub pending: Pending,
}

impl RefutationFile {
    pub fn load(data_dir: &Path) -> Self {
        let path = data_dir.join("wrong-clock");
        let refutation = small_file::read(&path).ok().flatten().and_then(|text| parse(&text));
        let (file, pending) = (Reserved::new(path, ROOM), Pending::default());
        Self { file, refutation, saved: refutation, due_at: Instant::now(), saving: None, pending }
    }

    /// Saves in the background, if the file is stale.
    pub fn save_if_due(&mut self) {
        let is_idle = self.saving.as_ref().is_none_or(JoinHandle::is_finished);
        if self.saved != self.refutation && is_idle && Instant::now() >= self.due_at {
            (self.saved, self.due_at) = (self.refutation, Instant::now() + SAVE_INTERVAL);
            self.saving = Some(self.begin_save());
        }
    }

    /// Saves for the last time.
    pub async fn close(&mut self) {
        if self.saved != self.refutation {
            self.pending.note();
        }
        if let Some(saving) = self.saving.take() {
            let _ = saving.await;
        }
        if self.saved != self.refutation {
            let _ = self.begin_save().await;
        }
    }

    fn begin_save(&mut self) -> JoinHandle<()> {
        let (file, refutation, pending) = (self.file.clone(), self.refutation, self.pending.take());
        tokio::task::spawn_blocking(move || {
            save(&file, refutation);
            drop(pending);
        })
    }
}

fn parse(text: &str) -> Option<Refutation> {
    let line = small_file::intact_lines(text).next()?;
    let [wall_ms, ahead_ms, lasts_ms] = line.split_whitespace().collect::<Vec<_>>()[..] else { return None };
    Some(Refutation {
        wall_ms: wall_ms.parse().ok()?,
        ahead_ms: ahead_ms.parse().ok()?,
        lasts_ms: lasts_ms.parse().ok()?,
    })
}

fn save(file: &Reserved, refutation: Option<Refutation>) {
    let outcome = match refutation {
        Some(it) => {
            file.save(&small_file::line_with_checksum(&format!("{} {} {}", it.wall_ms, it.ahead_ms, it.lasts_ms)))
        }
        None => file.remove(),
    };
    if let Err(error) = outcome {
        warn!(path = %file.path.display(), "cannot record what peers say of the clock: {error}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_refutation_is_not_believed() {
        let folder = tempfile::tempdir().unwrap();
        let file = RefutationFile::load(folder.path()).file;
        save(&file, Some(Refutation { wall_ms: 5, ahead_ms: -6, lasts_ms: 7 }));
        small_file::with_each_damage(&file.path, || assert_eq!(RefutationFile::load(folder.path()).refutation, None));
    }

    #[tokio::test]
    async fn a_refutation_is_kept_until_it_ends() {
        let folder = tempfile::tempdir().unwrap();
        for refutation in [Some(Refutation { wall_ms: 5, ahead_ms: -6, lasts_ms: 7 }), None] {
            let mut file = RefutationFile::load(folder.path());
            file.refutation = refutation;
            file.save_if_due();
            file.close().await;
            assert_eq!(RefutationFile::load(folder.path()).refutation, refutation);
        }
    }
}
