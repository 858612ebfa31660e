//! What an attacker announces of its own: transactions that it serves by the rules, and phantoms.

use rand::Rng;
use std::collections::{BTreeMap, VecDeque};
use tidewire_protocol::wire::{Announcement, Naming, Reason, Receipt, SHORT_IDS_MAX, Selection};
use tidewire_protocol::{LinkId, Message, ShortId};
use tidewire_transaction::{Slice, Transaction};

use crate::stage::{Stage, is_even};

/// How many announcements on a link can still be asked for.
const ANNOUNCEMENTS_KEPT: usize = 16;
const PARCEL_SIZE: usize = 60 * 1024;
/// As many as a node asks of a stranger at once.
const HAUNTED_SLICES: u64 = 128;

#[derive(Default)]
pub(super) struct Wares {
    announced: BTreeMap<LinkId, Announced>,
}

#[derive(Default)]
struct Announced {
    /// The number of the first of the recent ones.
    first: u16,
    recent: VecDeque<Vec<Transaction>>,
}

impl Wares {
    pub fn announce(&mut self, stage: &mut Stage, link: LinkId, naming: Naming, transactions: &[Transaction]) {
        for mut batch in transactions.chunks(SHORT_IDS_MAX).map(Vec::from) {
            batch.sort_by_cached_key(|transaction| naming.short_id(transaction.id()));
            let checksum = batch.iter().fold(0, |sum, transaction| sum ^ naming.long_id(transaction.id()));
            announce(stage, link, batch.iter().map(|it| naming.short_id(it.id())).collect(), checksum);
            let announced = self.announced.entry(link).or_default();
            announced.recent.push_back(batch);
            if announced.recent.len() > ANNOUNCEMENTS_KEPT {
                announced.recent.pop_front();
                announced.first = announced.first.wrapping_add(1);
            }
        }
    }

    pub fn requested(&mut self, stage: &mut Stage, link: LinkId, number: u16, selection: &Selection) {
        match self.announced.get(&link) {
            Some(announced) => {
                let batch = announced.recent.get(number.wrapping_sub(announced.first).into());
                serve(stage, link, selection.apply(batch.into_iter().flatten()).cloned());
            }
            // These were phantoms. On half of its links it stalls, and on the others it answers at once.
            None if is_even(link) => {}
            None => serve(stage, link, []),
        }
    }

    pub fn tidy(&mut self, stage: &Stage) {
        self.announced.retain(|link, _| stage.links.contains_key(link));
    }
}

/// Either all in the newest slice, to collide with real ones, or one in each recent slice, to keep the repair out.
pub(super) fn announce_phantoms(stage: &mut Stage, link: LinkId, naming: Naming) {
    let newest = Slice::containing(stage.now.unix_ms).0;
    let (count, slices) =
        if stage.random.random() { (SHORT_IDS_MAX as u64, 1) } else { (HAUNTED_SLICES, HAUNTED_SLICES) };
    let phantom = |at| ShortId { slice: Slice(newest - at % slices), tag: naming.tag(stage.random.random()) };
    let mut phantoms: Vec<_> = (0..count).map(phantom).collect();
    phantoms.sort_unstable();
    let checksum = stage.random.random();
    announce(stage, link, phantoms, checksum);
}

/// With a receipt, since even a node that is behind takes those.
fn announce(stage: &mut Stage, link: LinkId, short_ids: Vec<ShortId>, checksum: u64) {
    stage.send(link, Message::Announce(Announcement { short_ids, checksum, receipt: Some(Receipt(0)) }));
}

/// Answers one request.
fn serve(stage: &mut Stage, link: LinkId, transactions: impl IntoIterator<Item = Transaction>) {
    send_bodies(stage, link, transactions, |is_last| Reason::Requested { is_last });
}

/// `reason` is told whether a message is the last.
pub(super) fn send_bodies(
    stage: &mut Stage,
    link: LinkId,
    transactions: impl IntoIterator<Item = Transaction>,
    reason: fn(bool) -> Reason,
) {
    let bodies = |transactions, is_last| Message::Bodies { reason: reason(is_last), transactions };
    let (mut parcel, mut size) = (Vec::new(), 0);
    for transaction in transactions {
        size += transaction.size();
        parcel.push(transaction);
        if size >= PARCEL_SIZE {
            stage.send(link, bodies(std::mem::take(&mut parcel), false));
            size = 0;
        }
    }
    stage.send(link, bodies(parcel, true));
}
