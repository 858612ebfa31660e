//! Makes fewer gaps of many, for a record that has no room for all.
//!
//! **Invariant:** each stamp of a gap is in the one that stands for it, and that ends no sooner.

use std::collections::BTreeMap;
use std::mem::discriminant;
use tidewire_protocol::{GapCause, GapEnd, Identity, NodeKey, Run, SavedGap, SliceRange};
use tidewire_transaction::Slice;

/// A merged gap with more ranges has their hull.
const RANGES_MAX: usize = 16;
/// The protocol thins longer lists, which could end the gap sooner.
pub(super) const COUNTS_MAX: usize = 64;
const IDS_MAX: usize = 1024;

/// One gap for each peer and kind. A linked peer's has a new version twice a second.
pub(super) fn by_peer(gaps: impl IntoIterator<Item = SavedGap>) -> Vec<SavedGap> {
    let (mut merged, mut places) = (Vec::new(), BTreeMap::<_, Vec<usize>>::new());
    for gap in gaps {
        let places = places.entry(key_of(&gap)).or_default();
        match places.iter().find(|&&at| are_alike(&merged[at], &gap)) {
            Some(&at) => absorb(&mut merged[at], gap),
            None => {
                places.push(merged.len());
                merged.push(gap);
            }
        }
    }
    merged
}

/// A few gaps, which no peer's return ends. Those of outvoted peers stay as they are, since they are few and do not count yet.
pub(super) fn without_peers(gaps: impl IntoIterator<Item = SavedGap>) -> Vec<SavedGap> {
    let nobodys = |gap: &SavedGap| SavedGap { peer: None, cause: GapCause::Undescribed, ..gap.abridged() };
    by_peer(gaps.into_iter().map(|gap| if gap.lead.is_some() { gap } else { nobodys(&gap) }))
}

/// Those of the `gaps` that are not among the `others`.
pub(super) fn beyond<'a>(gaps: &'a [SavedGap], others: &'a [SavedGap]) -> impl Iterator<Item = &'a SavedGap> {
    let mut of_peers = BTreeMap::<_, Vec<_>>::new();
    others.iter().for_each(|it| of_peers.entry(key_of(it)).or_default().push(it));
    gaps.iter().filter(move |it| !of_peers.get(&key_of(it)).is_some_and(|theirs| theirs.contains(it)))
}

fn key_of(gap: &SavedGap) -> Option<NodeKey> {
    gap.peer.as_ref().map(|it| it.key)
}

fn are_alike(one: &SavedGap, other: &SavedGap) -> bool {
    // The protocol cuts an endless one short once the node has caught up.
    let is_endless = |gap: &SavedGap| gap.stamps.iter().any(|it| it.end == SliceRange::END_MAX);
    let kind = |gap: &SavedGap| (key_of(gap), gap.cause, discriminant(&gap.end), gap.lead);
    let peer = |gap: &SavedGap| {
        let peer = gap.peer.clone()?;
        Some(Identity { run: peer.run.map(|run| Run { lasted_to: Slice(0), ..run }), ..peer })
    };
    kind(one) == kind(other) && is_endless(one) == is_endless(other) && peer(one) == peer(other)
}

fn absorb(gap: &mut SavedGap, other: SavedGap) {
    // The longer that it is known to have run, the fewer namesakes can pass for it.
    if let Some((run, later)) = gap.peer.as_mut().and_then(|it| it.run.as_mut()).zip(other.peer.and_then(|it| it.run)) {
        run.lasted_to = run.lasted_to.max(later.lasted_to);
    }
    gap.stamps = joined(gap.stamps.iter().copied().chain(other.stamps));
    gap.since = gap.since.min(other.since);
    gap.is_awaited |= other.is_awaited;
    gap.is_borne_out |= other.is_borne_out;
    gap.end = match (std::mem::replace(&mut gap.end, GapEnd::Return), other.end) {
        (GapEnd::Time(one), GapEnd::Time(other)) => GapEnd::Time(one.max(other)),
        (GapEnd::Arrival { ids, counts }, GapEnd::Arrival { ids: more_ids, counts: more_counts }) => {
            let (ids, counts) = (sorted(ids, more_ids), sorted(counts, more_counts));
            GapEnd::Arrival { ids, counts }
        }
        (one, other) if one == other => one,
        _ => GapEnd::Return,
    };
    if matches!(&gap.end, GapEnd::Arrival { ids, counts } if ids.len() > IDS_MAX || counts.len() > COUNTS_MAX) {
        *gap = gap.abridged();
    }
}

fn sorted<T: Ord>(mut items: Vec<T>, more: Vec<T>) -> Vec<T> {
    items.extend(more);
    items.sort_unstable();
    items.dedup();
    items
}

/// In order, apart from each other, and few.
pub(super) fn joined(ranges: impl IntoIterator<Item = SliceRange>) -> Vec<SliceRange> {
    let mut ranges = sorted(ranges.into_iter().filter(|it| it.width() > 0).collect(), Vec::new());
    ranges.dedup_by(|next, range| {
        let do_meet = next.start <= range.end;
        range.end = if do_meet { range.end.max(next.end) } else { range.end };
        do_meet
    });
    match ranges[..] {
        [first, .., last] if ranges.len() > RANGES_MAX => vec![SliceRange { end: last.end, ..first }],
        _ => ranges,
    }
}
