//! A pool that has gone back to an earlier state of itself, as when its volume is returned to a snapshot and the folder is not.
//!
//! It has the same tag. So a clean stop notes where the pool ends, and the next start looks for that place.

use std::path::{Path, PathBuf};
use std::{fs, io};
use tidewire_protocol::Saved;
use tidewire_store::{Cursor, Reader, Store};

use super::{network_file, set_aside};

const NAME: &str = "state.pool-end";

pub(crate) struct PoolEnd {
    path: PathBuf,
    tag: String,
    /// The pool is seen not to be that of the last stop, by its end or by its tag.
    is_another: bool,
}

impl PoolEnd {
    /// If the pool has gone back, the later one counts as [set aside](set_aside). Damage has its own way.
    pub fn check(data_dir: &Path, store: &Store) -> io::Result<Self> {
        let (path, tag, pool) = (data_dir.join(NAME), network_file::tag_of(store), store.reader());
        let text = fs::read_to_string(&path).unwrap_or_default();
        let end = text.strip_prefix(&tag).and_then(|rest| rest.strip_suffix('\n')?.trim().parse::<Cursor>().ok());
        let has_gone_back = end.is_some_and(|end| !pool.owns(end)) && pool.stats().damaged_files() == 0;
        if has_gone_back {
            set_aside::note_replacement(data_dir, &tag)?;
        }
        if !text.is_empty() {
            let _ = fs::remove_file(&path);
        }
        Ok(Self { is_another: has_gone_back || text.ends_with('\n') && !text.starts_with(&tag), path, tag })
    }

    /// The last run's unconfirmed submissions may have gone with its pool.
    pub fn add_vanished(&self, saved: &Saved) -> Saved {
        let mut saved = saved.clone();
        if self.is_another {
            saved.vanished = saved.vanished.iter().chain(&*saved.strays).copied().collect();
        }
        saved
    }

    /// The pool has been closed. This is not synced, since its loss costs only the check.
    pub fn note(&self, pool: &Reader) {
        if pool.is_written() && pool.stats().transactions > 0 {
            let _ = fs::write(&self.path, format!("{} {}\n", self.tag, pool.end()));
        }
    }
}
