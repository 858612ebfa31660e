//! A pool that another has replaced. The operator has moved it aside within the node's folder, to import it. Or it has
//! vanished, as when its volume is not mounted, and an empty file stands for it.
//!
//! Peers would show what the new pool lacks. A network of one has none, so it denies no stamp that the old pool may hold
//! until that has been removed, or all in it has expired.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use std::{fs, io};
use tidewire_store::Export;
use tidewire_transaction::Lifetime;
use tracing::{error, warn};

use super::{network_file, small_file};

const MARK: &str = "pool-has-vanished";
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
        let with_bound = |path: PathBuf| {
            let moved_at_ms = 1000 * (u64::try_from(fs::symlink_metadata(&path).ok()?.ctime()).ok()? + 1);
            let before_ms = moved_at_ms + lifetime.max_clock_error_ms;
            (now_ms < lifetime.expires_at_ms(before_ms)).then_some((path, before_ms))
        };
        let pools = if network_file::has_had_another_pool(data_dir) { other_pools(data_dir, tag) } else { Vec::new() };
        let (paths, bounds): (Vec<_>, Vec<_>) =
            pools.into_iter().chain([data_dir.join(MARK)]).filter_map(with_bound).unzip();
        let Some(before_ms) = bounds.into_iter().max() else { return Self::default() };
        warn!("nothing that an earlier pool may hold is called absent until it expires, or you remove {paths:?}");
        let found = Self { before_ms: Arc::new(before_ms.into()), expires_at_ms: lifetime.expires_at_ms(before_ms) };
        let before_ms = Arc::downgrade(&found.before_ms);
        // The relay's thread never waits for the disk.
        std::thread::spawn(move || {
            while before_ms.strong_count() > 0 && paths.iter().any(|it| it.try_exists().unwrap_or(true)) {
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

/// The folder's last pool was not the one with this tag.
pub(super) fn note_replacement(data_dir: &Path, tag: u32) -> io::Result<()> {
    if !other_pools(data_dir, tag).is_empty() {
        return Ok(());
    }
    error!("the pool that this node had has gone; if it is only elsewhere, import it, or what no peer holds is lost");
    small_file::replace(&data_dir.join(MARK), "")
}

fn other_pools(data_dir: &Path, tag: u32) -> Vec<PathBuf> {
    let is_another = |path: &PathBuf| path.is_dir() && Export::open(path).is_ok_and(|it| it.tag() != Some(tag));
    fs::read_dir(data_dir).into_iter().flatten().flatten().map(|it| it.path()).filter(is_another).collect()
}
