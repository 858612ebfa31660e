//! Evidence leaves the record only once what replaces it is synced.
//!
//! The protocol forgets a gap or a missing ID when the transactions have come, and a loss of power may yet take those. So a
//! record that lacks any of the last one's is saved only after a sync of the pool, or else with them.

use std::collections::BTreeSet;
use std::sync::{Arc, mpsc};
use tidewire_protocol::{Saved, SavedGap};
use tidewire_store::Reader;

use super::merging;
use super::record::Record;

/// While the pool cannot be synced, a record takes over so many. Twice what the protocol keeps.
const GAPS_MAX: usize = 1024;
const NAMES_MAX: usize = 40_960;

/// Begins to sync all that the pool has admitted. The channel gets a message if that succeeds, and is closed if not.
pub(crate) type SyncPool = Box<dyn Fn() -> mpsc::Receiver<()> + Send>;

pub(crate) fn syncer_of(pool: Reader) -> SyncPool {
    Box::new(move || {
        let (done, synced) = mpsc::channel();
        pool.when_synced(move |outcome| drop(outcome.map(|()| done.send(()))));
        synced
    })
}

/// Whether a record lacks evidence that the last one has.
pub(super) fn lacks_any(saved: &Saved, last: &Saved) -> bool {
    let lacks_name = || {
        let names = BTreeSet::from_iter(saved.names.iter());
        last.names.iter().any(|it| !names.contains(it))
    };
    !Arc::ptr_eq(&saved.gaps, &last.gaps)
        && !saved.gaps.starts_with(&last.gaps)
        && merging::beyond(&last.gaps, &saved.gaps).next().is_some()
        || !Arc::ptr_eq(&saved.names, &last.names) && lacks_name()
}

/// The record with that evidence. If there is too much, it keeps only the stamps.
pub(super) fn with_all_of(mut record: Record, last: &Saved) -> Record {
    let Saved { gaps, names, .. } = &mut record.saved;
    let known = BTreeSet::from_iter(names.iter());
    let old_names = Vec::from_iter(last.names.iter().filter(|it| !known.contains(it)).copied());
    // None may be left out: what only one version shows may have come since, and not be synced.
    let mut old_gaps = merging::by_peer(merging::beyond(&last.gaps, gaps).cloned());
    if names.len() + old_names.len() <= NAMES_MAX {
        *names = names.iter().copied().chain(old_names).collect();
    } else {
        old_gaps.extend(SavedGap::of_names(&old_names));
    }
    let old_gaps = if old_gaps.len() > GAPS_MAX { merging::without_peers(old_gaps) } else { old_gaps };
    *gaps = gaps.iter().chain(merging::beyond(&old_gaps, gaps)).cloned().collect();
    record
}
