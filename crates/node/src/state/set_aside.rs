//! A pool that another has replaced. The operator has moved it aside within the node's folder, to import it. Or it has
//! vanished, as when its volume is not mounted, and an empty file stands for it.
//!
//! Peers would show what the new pool lacks. A network of one has none, so it denies no stamp that the old pool may hold
//! until that has been removed, or all in it has expired. Nor does any other node while it lacks a submission that no peer had
//! confirmed, since it may have accepted more than it had recorded.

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
    pub fn find(data_dir: &Path, lifetime: &Lifetime, now_ms: u64) -> Self {
        let with_bound = |path: PathBuf| {
            let moved_at_ms = 1000 * (u64::try_from(fs::symlink_metadata(&path).ok()?.ctime()).ok()? + 1);
            let before_ms = moved_at_ms + lifetime.max_clock_error_ms;
            (now_ms < lifetime.expires_at_ms(before_ms)).then_some((path, before_ms))
        };
        let pools = other_pools(data_dir).map(|(path, _)| path);
        let (paths, bounds): (Vec<_>, Vec<_>) = pools.chain([data_dir.join(MARK)]).filter_map(with_bound).unzip();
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

/// The folder's last pool had this tag, and the present one has another.
pub(super) fn note_replacement(data_dir: &Path, last_tag: &str) -> io::Result<()> {
    let changed_at = |path: &Path| fs::symlink_metadata(path).ok().map(|it| (it.ctime(), it.ctime_nsec()));
    let is_the_last = |(path, tag): (PathBuf, Option<u32>)| match tag {
        Some(tag) => network_file::text_of_tag(tag) == last_tag,
        None => changed_at(&path) >= changed_at(&data_dir.join(network_file::NAME)),
    };
    if other_pools(data_dir).any(is_the_last) {
        return Ok(());
    }
    error!("the pool that this node had has gone; if it is only elsewhere, import it, or what no peer holds is lost");
    small_file::replace(&data_dir.join(MARK), "")
}

/// Each with its tag, unless its `format` is lost. The present pool is locked, and so does not open.
fn other_pools(data_dir: &Path) -> impl Iterator<Item = (PathBuf, Option<u32>)> {
    let paths = fs::read_dir(data_dir).into_iter().flatten().flatten().map(|it| it.path());
    paths.filter(|it| it.is_dir()).filter_map(|path| Export::open(&path).ok().map(|it| (path, it.tag())))
}
