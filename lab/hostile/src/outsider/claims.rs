//! Attacks on what a node keeps of each peer against that peer's departure.

use rand::Rng;
use tidewire_protocol::wire::{Claim, HalfId, Holding};
use tidewire_protocol::{LinkId, Message, SliceRange};
use tidewire_transaction::{Slice, TransactionId};

use crate::stage::{Stage, is_even};

/// What it makes up is stamped in so many slices before the present, which is about a minute.
const SLICES: u64 = 1024;

/// Claims all stamps, and gives as many names, samples and receipts as it may, all of them made up. Now and then it hangs up on
/// one of half of its links, so that they become a gap.
pub(super) fn flood(stage: &mut Stage, link: LinkId) {
    let last = invent(stage, 1).pop();
    let stamps = Some(SliceRange { start: Slice(0), end: SliceRange::END_MAX });
    let counts = [Holding::NAMES_MAX, Holding::SAMPLES_MAX, Holding::KEPT_MAX, Holding::INVENTORY_MAX];
    let [names, samples, kept, inventory] = counts.map(|count| {
        let mut halves = Vec::from_iter(invent(stage, count).iter().map(HalfId::of));
        halves.sort_unstable();
        halves
    });
    let (claim, unlisted) = (Holding::Claim(Claim { stamps, last, names }), Holding::Unlisted(Vec::from_iter(stamps)));
    for holding in [claim, Holding::Samples(samples), Holding::Kept(kept), Holding::Inventory(inventory), unlisted] {
        stage.send(link, Message::Holding(Box::new(holding)));
    }
    if is_even(link) && stage.random.random_ratio(1, 8) {
        stage.hang_up_on(link);
    }
}

/// In order.
fn invent(stage: &mut Stage, count: usize) -> Vec<TransactionId> {
    let (now_ms, random) = (stage.now.unix_ms, &mut stage.random);
    let id =
        |_| TransactionId { created_ms: now_ms - random.random_range(0..SLICES * Slice::MS), hash: random.random() };
    let mut ids = Vec::from_iter((0..count).map(id));
    ids.sort_unstable();
    ids
}
