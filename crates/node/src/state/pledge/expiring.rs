//! Copying what has expired in the pledge from the pool to the dead letters.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use tidewire_store::Reader;
use tidewire_transaction::{Entry, Slice};

use super::book::Book;
use crate::state::dead_letters::DeadLetters;

/// The pledge has other work, so a long list is filed in turns of about this long.
const TURN: Duration = Duration::from_millis(200);
/// So many are read at once, which takes 16 MiB at most.
const READ_MAX: usize = 256;

/// Files what is `due`, all of which is stamped before `end`, parents first. Returns the slice before which that is done.
pub(super) fn file(due: &Book, end: Slice, pool: &Reader, folder: &mut DeadLetters) -> Slice {
    let (began, kept) = (Instant::now(), pool.kept());
    let listed = BTreeSet::from_iter(due.rows.iter().map(|row| row.entry.id).filter(|id| !pool.is_void(id)));
    let listed_slices = BTreeSet::from_iter(listed.iter().map(|id| id.slice()));
    let next_from = |from: Slice| {
        let in_span = |slices: &std::ops::Range<Slice>| {
            kept.first_slice_from(slices.start.max(from)).filter(|first| slices.contains(first))
        };
        let in_spans = due.spans.iter().filter_map(|span| in_span(&span.slices));
        in_spans.chain(listed_slices.range(from..).next().copied()).min()
    };
    let mut from = Slice(0);
    while let Some(slice) = next_from(from) {
        let mut entries = Vec::new();
        let is_due = |entry: &Entry| listed.contains(&entry.id) || due.spans.iter().any(|span| span.includes(entry));
        if began.elapsed() > TURN || kept.for_each_entry(slice, |it| entries.extend(is_due(&it).then_some(it))).is_err()
        {
            return slice;
        }
        // No peer would have taken it, and its payer is told so by any node.
        entries.retain(|entry| !pool.is_void(&entry.id));
        entries.sort_unstable_by_key(|entry| entry.position);
        let mut lacking = BTreeSet::from_iter(
            listed.iter().skip_while(|id| id.slice() < slice).take_while(|id| id.slice() == slice).copied(),
        );
        lacking.extend(entries.iter().map(|entry| entry.id));
        for transaction in entries.chunks(READ_MAX).flat_map(|entries| pool.read(entries)) {
            if lacking.remove(transaction.id()) {
                folder.add(&transaction);
            }
        }
        lacking.iter().for_each(|id| folder.note_lost(id));
        from = slice.next();
    }
    end
}
