//! Keeping count of what each segment and each slice holds, as that changes.

use std::collections::BTreeMap;

use tidewire_transaction::Slice;

use super::{Catalog, Contents};
use crate::folder::{Folder, shares};
use crate::index::{Listing, Share};
use crate::lost::Lost;
use crate::record::Checksum;
use crate::unnamed::{NO_DIGEST, UnnamedLoss};

impl Catalog {
    pub(super) fn keep_from(&mut self, slice: Slice) {
        let passed = self.slices.range(self.kept_from.min(slice)..self.kept_from.max(slice));
        for (number, share) in passed.flat_map(|(_, contents)| &contents.shares) {
            let alive = &mut self.segments.get_mut(number).expect("shares go with their segment").usage.alive;
            *alive = if slice > self.kept_from { *alive - share.disk_bytes() } else { *alive + share.disk_bytes() };
        }
        self.kept_from = slice;
    }

    /// What a segment holds of each slice from this one on.
    pub fn shares_of(&self, number: u64, from: Slice) -> Vec<(Slice, Share)> {
        let share = |it: &Contents| it.shares.iter().find(|(held, _)| *held == number).map(|(_, share)| *share);
        self.slices.range(from..).filter_map(|(&slice, contents)| Some((slice, share(contents)?))).collect()
    }

    /// The new bytes of the list of [what is lost](crate::lost), if that is out of date.
    pub fn take_unsaved_lost(&mut self, checksum: Checksum) -> Option<Vec<u8>> {
        self.lost.take_unsaved(checksum, |slice| self.slices.get(&slice).map_or(0, Contents::count))
    }

    /// What those would be with more losses.
    pub fn lost_with(&self, checksum: Checksum, add: impl FnOnce(&mut Lost)) -> Option<Vec<u8>> {
        let mut lost = self.lost.clone();
        add(&mut lost);
        lost.take_unsaved(checksum, |slice| self.slices.get(&slice).map_or(0, Contents::count))
    }

    /// Call it once every segment is listed.
    pub fn recall_lost(&mut self, folder: &Folder, found_at: u64) {
        let held_in = |slice| self.slices.get(&slice).map_or(0, Contents::count);
        self.lost = folder.saved_lost(found_at, held_in).unwrap_or_default();
    }

    /// A start has found fewer in a segment than its entry says, if any. It had these shares, of slices with these digests.
    pub fn note_shortfall(
        &mut self,
        (number, found_at): (u64, u64),
        had: Vec<(Slice, Share)>,
        digests: &BTreeMap<Slice, u64>,
    ) {
        for (slice, had) in had {
            let has = self.slices.get(&slice).and_then(|it| it.shares.iter().find(|(held, _)| *held == number));
            let rest = had.less(has.map_or(Share::default(), |(_, share)| *share));
            if rest.count > 0 && slice >= self.floor {
                self.lost.add_share(slice, rest);
            }
            // The clock may be ahead.
            if rest.count > 0 {
                let digest = digests.get(&slice).copied().unwrap_or(NO_DIGEST);
                self.lost.unnamed.add_slice(UnnamedLoss::in_segment(number, found_at), slice, digest);
            }
        }
    }

    /// The slices with [unnamed losses](crate::unnamed) that may have got their digests back, each with that.
    pub fn take_due_proofs(&mut self) -> Vec<(Slice, u64)> {
        self.lost.unnamed.take_due(|slice| self.slices.get(&slice).map_or(0, Contents::count))
    }

    /// The bytes that its size counts for shares that are not on the disk.
    pub fn unwritten_shares_size(&self) -> u64 {
        let slices = self.without_shares.iter().filter_map(|number| Some(self.segments.get(number)?.usage.slices));
        slices.sum::<u64>() * shares::ROW_SIZE as u64
    }

    /// Takes a segment off the books, and returns the shares that it had.
    pub(super) fn take_out(&mut self, number: u64) -> Vec<(Slice, Share)> {
        self.edition.advance();
        let filed = self.segments.remove(&number).expect("only the compactor removes segments");
        self.stats.disk_bytes -= filed.usage.size;
        self.recent_rows.remove(&number);
        self.failed_reads.remove(&number);
        if self.repairs.remove(number) {
            // This calls in the debts of the streams that have stepped over its damage.
            self.ancestry.note_gap(number);
        }
        if !filed.segment.is_sealed() {
            self.unsealed_rows -= filed.usage.rows;
        }
        let mut shares = Vec::new();
        self.slices.retain(|&slice, contents| {
            let at = contents.shares.iter().position(|(held, _)| *held == number);
            shares.extend(at.map(|at| (slice, contents.shares.remove(at).1)));
            !contents.shares.is_empty()
        });
        shares.iter().filter(|(slice, _)| *slice >= self.floor).for_each(|(_, share)| self.stats.subtract(share));
        shares
    }

    /// Compares what a segment had with what it has now, and returns how many are missing from each living slice.
    pub(super) fn note_losses(&mut self, had: Vec<(Slice, Share)>, has: &[Listing]) -> Vec<(Slice, u32)> {
        let mut losses = Vec::new();
        for (slice, old) in had {
            let listed = has.binary_search_by_key(&slice, |listing| listing.slice);
            let new = listed.map_or(Share::default(), |at| has[at].share);
            if new == old {
                continue;
            }
            self.slices.entry(slice).and_modify(|contents| (contents.summary, contents.set_hash) = (None, None));
            if slice >= self.kept_from {
                self.damaged_slices.insert(slice);
                losses.push((slice, old.count.saturating_sub(new.count)));
            }
        }
        losses
    }

    /// Adds to a segment's share of a slice.
    pub(super) fn account(
        &mut self,
        segment: u64,
        &Listing { slice, share: added, summary }: &Listing,
    ) -> &mut Contents {
        let contents = self.slices.entry(slice).or_default();
        contents.summary = summary;
        let share = contents.share_mut(segment);
        let before = share.disk_bytes();
        share.count += added.count;
        share.body_bytes += added.body_bytes;
        let size = share.disk_bytes() - before;
        let alive = if slice >= self.kept_from { size } else { 0 };
        if slice >= self.floor {
            self.stats.add(&added);
        }
        self.stats.disk_bytes += size;
        let usage = &mut self.segments.get_mut(&segment).expect("only a listed segment gains rows").usage;
        usage.size += size;
        usage.alive += alive;
        usage.rows += u64::from(added.count);
        usage.slices += u64::from(before == 0);
        contents
    }
}
