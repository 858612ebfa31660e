//! What an attacker sends without its puppet: transactions that it announces or pushes by the rules, and phantoms.

use rand::Rng;
use std::collections::{BTreeMap, VecDeque};
use tidewire_protocol::wire::{Announcement, Naming, Reason, Receipt, SHORT_IDS_MAX, Selection, TRANSACTIONS_MAX};
use tidewire_protocol::{LinkId, Message, ShortId};
use tidewire_transaction::{Slice, Transaction};

use crate::stage::Stage;

/// How many announcements on a link can still be asked for.
const ANNOUNCEMENTS_KEPT: usize = 16;
const BODY_BATCH_SIZE: usize = 60 * 1024;
/// As many as a node asks of a stranger at once.
const HAUNTED_SLICES: u64 = 128;

#[derive(Default)]
pub(crate) struct Injector {
    /// For each peer, how many it may be pushed in all, and how many it has been.
    credit: BTreeMap<LinkId, (u64, u64)>,
    announced: BTreeMap<LinkId, Announced>,
}

#[derive(Default)]
struct Announced {
    /// The number of the first of the recent ones.
    first: u16,
    recent: VecDeque<Vec<Transaction>>,
}

impl Injector {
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

    /// What a request asks for.
    pub fn selected(&self, link: LinkId, number: u16, selection: &Selection) -> Vec<Transaction> {
        let batch = self.announced.get(&link).and_then(|it| it.recent.get(number.wrapping_sub(it.first).into()));
        selection.apply(batch.into_iter().flatten()).cloned().collect()
    }

    /// A listener grants credit with each receipt. What it takes back may still be spent, as it could be in flight.
    pub fn granted(&mut self, link: LinkId, credit: u64) {
        let (granted, _) = self.credit.entry(link).or_default();
        *granted = credit.max(*granted);
    }

    /// How many a peer may be pushed now.
    pub fn room(&self, link: LinkId) -> usize {
        self.credit.get(&link).map_or(0, |(granted, pushed)| (granted - pushed) as usize)
    }

    /// No more than there is [room](Self::room) for.
    pub fn push(&mut self, stage: &mut Stage, link: LinkId, transactions: Vec<Transaction>) {
        if !transactions.is_empty() {
            self.credit.entry(link).or_default().1 += transactions.len() as u64;
            send_bodies(stage, link, transactions, |_| Reason::Pushed { receipt: Some(Receipt(0)) });
        }
    }

    pub fn tidy(&mut self, stage: &Stage) {
        self.announced.retain(|link, _| stage.links.contains_key(link));
        self.credit.retain(|link, _| stage.links.contains_key(link));
    }
}

/// Either all in the newest slice, to collide with real ones, or one in each recent slice, to keep the repair out.
pub(crate) fn announce_phantoms(stage: &mut Stage, link: LinkId, naming: Naming) {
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
pub(crate) fn serve(stage: &mut Stage, link: LinkId, transactions: impl IntoIterator<Item = Transaction>) {
    send_bodies(stage, link, transactions, |is_last| Reason::Requested { is_last });
}

/// `reason` is told whether a message is the last.
fn send_bodies(
    stage: &mut Stage,
    link: LinkId,
    transactions: impl IntoIterator<Item = Transaction>,
    reason: fn(bool) -> Reason,
) {
    let bodies = |transactions, is_last| Message::Bodies { reason: reason(is_last), transactions };
    let (mut body_batch, mut size) = (Vec::new(), 0);
    for transaction in transactions {
        size += transaction.size();
        body_batch.push(transaction);
        if size >= BODY_BATCH_SIZE || body_batch.len() == TRANSACTIONS_MAX {
            stage.send(link, bodies(std::mem::take(&mut body_batch), false));
            size = 0;
        }
    }
    stage.send(link, bodies(body_batch, true));
}
