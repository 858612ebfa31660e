//! A pool that the operator has moved aside within the node's folder, to import it into a new one.
//!
//! Peers would show what the new pool lacks. A network of one has none, so it denies no stamp that the old pool may hold
//! until that has been removed, or all in it has expired.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tidewire_store::Export;
use tidewire_transaction::Lifetime;
use tracing::warn;

use super::network_file;

const LOOK_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct SetAside {
    /// All its stamps are earlier. It is zero once the pool has gone.
    before_ms: Arc<AtomicU64>,
    expires_at_ms: u64,
}

impl SetAside {
    /// `tag` is the present pool's.
    pub fn find(data_dir: &Path, tag: u32, lifetime: &Lifetime, now_ms: u64) -> Self {
        let entries = fs::read_dir(data_dir).into_iter().filter(|_| network_file::has_had_another_pool(data_dir));
        let is_another_pool = |path: &PathBuf| path.is_dir() && Export::open(path).is_ok_and(|it| it.tag() != Some(tag));
        let with_bound = |path: PathBuf| {
            let moved_at_ms = 1000 * (u64::try_from(fs::symlink_metadata(&path).ok()?.ctime()).ok()? + 1);
            let before_ms = moved_at_ms + lifetime.max_clock_error_ms;
            (now_ms < lifetime.expires_at_ms(before_ms)).then_some((path, before_ms))
        };
        let (pools, bounds): (Vec<_>, Vec<_>) =
            entries.flatten().flatten().map(|it| it.path()).filter(is_another_pool).filter_map(with_bound).unzip();
        let Some(before_ms) = bounds.into_iter().max() else { return Self::default() };
        warn!(?pools, "a pool has been set aside, so nothing that it may hold is called absent until it is removed");
        let found = Self { before_ms: Arc::new(before_ms.into()), expires_at_ms: lifetime.expires_at_ms(before_ms) };
        let before_ms = Arc::downgrade(&found.before_ms);
        // The relay's thread never waits for the disk.
        std::thread::spawn(move || {
            while before_ms.strong_count() > 0 && pools.iter().any(|it| it.try_exists().unwrap_or(true)) {
                std::thread::sleep(LOOK_INTERVAL);
            }
            before_ms.upgrade().inspect(|it| it.store(0, Relaxed));
        });
        found
    }

    /// The node may lack what it has accepted with an earlier stamp.
    pub fn unproven_before_ms(&self, now_ms: u64) -> u64 {
        if now_ms < self.expires_at_ms { self.before_ms.load(Relaxed) } else { 0 }
    }
}
