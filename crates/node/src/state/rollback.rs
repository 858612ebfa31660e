//! A pool that has gone back to an earlier state of itself, as when its volume is returned to a snapshot and the folder is not.
//!
//! It has the same tag. So a clean stop notes where the pool ends, and the next start looks for that place.

use std::path::Path;
use std::{fs, io};
use tidewire_store::{Cursor, Reader, Store};

use super::{network_file, set_aside};

const NAME: &str = "state.pool-end";

/// The pool has been closed. This is not synced, since its loss costs only the check.
pub(crate) fn note_end(data_dir: &Path, tag: &str, pool: &Reader) {
    if pool.is_written() && pool.stats().transactions > 0 {
        let _ = fs::write(data_dir.join(NAME), format!("{tag} {}\n", pool.end()));
    }
}

/// If it has, the later pool counts as [set aside](set_aside). Damage has its own way.
///
/// Returns whether the pool is seen not to be that of the last stop, in this way or by its tag.
pub(crate) fn look_for(data_dir: &Path, store: &Store) -> io::Result<bool> {
    let (path, tag, pool) = (data_dir.join(NAME), network_file::tag_of(store), store.reader());
    let Ok(text) = fs::read_to_string(&path) else { return Ok(false) };
    let end = text.strip_prefix(&tag).and_then(|rest| rest.strip_suffix('\n')?.trim().parse::<Cursor>().ok());
    let has_gone_back = end.is_some_and(|end| !pool.owns(end)) && pool.stats().damaged_files() == 0;
    if has_gone_back {
        set_aside::note_replacement(data_dir, &tag)?;
    }
    let _ = fs::remove_file(path);
    Ok(has_gone_back || text.ends_with('\n') && !text.starts_with(&tag))
}
