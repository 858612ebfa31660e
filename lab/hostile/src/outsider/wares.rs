//! Transactions of an attacker's own, which it announces and serves by the rules.

use std::collections::{BTreeMap, VecDeque};
use tidewire_protocol::wire::{FULL_IDS_MAX, Lane, Naming, Selection, TRANSACTIONS_MAX};
use tidewire_protocol::{LinkId, Message};
use tidewire_scenario::Way;
use tidewire_transaction::Transaction;

use crate::stage::Stage;

/// How many announcements on a link can still be asked for.
const ANNOUNCEMENTS_KEPT: usize = 16;
const PARCEL_SIZE: usize = 60 * 1024;

#[derive(Default)]
pub(super) struct Wares {
    announced: BTreeMap<LinkId, Announced>,
}

/// The announcements since the last that was answered.
#[derive(Default)]
struct Announced {
    forgotten: u64,
    recent: VecDeque<Vec<Transaction>>,
}

impl Wares {
    pub fn announce(&mut self, stage: &mut Stage, link: LinkId, naming: Naming, mut batch: Vec<Transaction>) {
        if batch.is_empty() {
            return;
        }
        batch.sort_by_cached_key(|transaction| naming.short_id(transaction.id()));
        stage.send(link, Message::Announce(batch.iter().map(|it| naming.short_id(it.id())).collect()));
        self.remember(link, batch);
    }

    /// A node that takes these from a feed passes them on by their full IDs too, which is the costliest way. From any
    /// other peer, it passes them on by short ID.
    pub fn mention(&mut self, stage: &mut Stage, link: LinkId, batch: &[Transaction]) {
        for batch in batch.chunks(FULL_IDS_MAX) {
            stage.send(link, Message::Mention(batch.iter().map(|transaction| *transaction.id()).collect()));
            self.remember(link, batch.to_vec());
        }
    }

    pub fn unanswered(&self, link: LinkId) -> usize {
        self.announced.get(&link).map_or(0, |announced| announced.recent.len())
    }

    fn remember(&mut self, link: LinkId, batch: Vec<Transaction>) {
        let announced = self.announced.entry(link).or_default();
        announced.recent.push_back(batch);
        if announced.recent.len() > ANNOUNCEMENTS_KEPT {
            announced.recent.pop_front();
            announced.forgotten += 1;
        }
    }

    pub fn requested(&mut self, stage: &mut Stage, link: LinkId, skipped: u64, selection: &Selection) {
        let Some(announced) = self.announced.get_mut(&link) else {
            // These were phantoms. On half of its links it stalls, and on the others it answers at once.
            if stage.role.way == Way::Phantoms && link.0.count_ones().is_multiple_of(2) {
                serve(stage, link, []);
            }
            return;
        };
        let Some(at) = skipped.checked_sub(announced.forgotten) else {
            announced.forgotten -= skipped + 1;
            return serve(stage, link, []);
        };
        announced.forgotten = 0;
        let batch = announced.recent.drain(..announced.recent.len().min(at as usize + 1)).next_back();
        serve(stage, link, selection.apply(batch.into_iter().flatten()));
    }

    pub fn tidy(&mut self, stage: &Stage) {
        self.announced.retain(|link, _| stage.links.contains_key(link));
    }
}

/// Answers one request.
pub(crate) fn serve(stage: &mut Stage, link: LinkId, transactions: impl IntoIterator<Item = Transaction>) {
    let bodies = |transactions, ends_request| Message::Bodies { lane: Lane::Live, ends_request, transactions };
    let (mut parcel, mut size) = (Vec::new(), 0);
    for transaction in transactions {
        size += transaction.size();
        parcel.push(transaction);
        if size >= PARCEL_SIZE || parcel.len() == TRANSACTIONS_MAX {
            stage.send(link, bodies(std::mem::take(&mut parcel), false));
            size = 0;
        }
    }
    stage.send(link, bodies(parcel, true));
}
