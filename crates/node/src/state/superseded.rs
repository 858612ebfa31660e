//! Evidence leaves the record only once what replaces it is synced.
//!
//! The protocol forgets a debt or a missing ID when the transactions have come, and a loss of power may yet take those. So a
//! record that lacks any of the last one's is saved only after a sync of the pool, or else with them.

use std::collections::BTreeSet;
use std::sync::{Arc, mpsc};
use tidewire_protocol::{Debt, Saved};
use tidewire_store::Reader;

use super::debt_versions;
use super::record::{Record, union};

/// While the pool cannot be synced, a record takes over so many. Twice what the protocol keeps.
const DEBTS_MAX: usize = 512;
const NAMES_MAX: usize = 40_960;
/// Beyond so many superseded debts, the versions of each are merged.
const UNMERGED_MAX: usize = 32;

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
    !Arc::ptr_eq(&saved.debts, &last.debts) && last.debts.iter().any(|it| !saved.debts.contains(it))
        || !Arc::ptr_eq(&saved.names, &last.names) && lacks_name()
}

/// The record with that evidence. If there is too much, it says instead that anything may be lacking.
pub(super) fn with_all_of(mut record: Record, last: &Saved) -> Record {
    let Saved { debts, names, .. } = &mut record.saved;
    let known = BTreeSet::from_iter(names.iter());
    let all_names: Arc<[_]> = names.iter().chain(last.names.iter().filter(|it| !known.contains(it))).copied().collect();
    let old = Vec::from_iter(last.debts.iter().filter(|it| !debts.contains(it)).cloned());
    let merged = (old.len() > UNMERGED_MAX).then(|| debt_versions::merged(&old)).flatten();
    let old = merged.unwrap_or(old);
    let all_debts = union(debts, if debts.len() + old.len() > DEBTS_MAX { Debt::all_abridged(&old) } else { old });
    if all_debts.len() <= DEBTS_MAX && all_names.len() <= NAMES_MAX {
        (*debts, *names) = (all_debts, all_names);
    } else {
        *debts = union(debts, [Debt::forgotten()]);
    }
    record
}
