//! Telling one peer of a batch: by pushing it, as far as that peer has granted credit, and otherwise by announcing it.
//!
//! A push that may take long has a *preview* go ahead. Nothing else would tell the peer of the rest if the node died meanwhile.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tidewire_transaction::{Entry, Slice};

use super::SeenIndex;
use super::credit::OVERDRAFT;
use crate::context::{Context, Violation};
use crate::measure::Rate;
use crate::types::link_map::LinkMap;
use crate::uploads::{Purpose, Uploads};
use crate::wire::{Announcement, Holding, Naming, Receipt, SHORT_IDS_MAX, Selection};
use crate::{Instant, LinkId, Message, ShortId};

/// How long an announcement can be asked for. Its receiver gives up on it sooner, but this node may read the request late.
/// On a thin uplink it may not even have left by then.
const ANNOUNCED_FOR: Duration = Duration::from_secs(6);
/// Far fewer than the 16 bits of a request can tell apart.
const ANNOUNCEMENTS_MAX: usize = 4096;
/// A link is loaded if it has been given so much in the time that it takes to find an uplink thin.
const LOADED_BYTES: f64 = 32_000.0;
const LOADED_FOR_MS: u64 = 4000;
/// A push is prompt if it has at most so many bytes, beside what its link has lately been given in so many seconds.
const PROMPT_PUSH: (f64, f64) = (8000.0, 0.25);

/// Transactions that are passed on together, in the order of their admission. All links share one copy.
pub(crate) type Batch = Arc<[Item]>;

#[derive(Debug, Clone, Copy)]
pub(crate) struct Item {
    pub entry: Entry,
    pub seen_index: SeenIndex,
    /// What the repair brought is only announced, since peers may have got it the same way.
    pub may_push: bool,
    /// Whether it is announced by its wide tag.
    pub is_crowded: bool,
}

/// Part of a batch, for one peer.
pub(super) struct Offering<'a> {
    pub link: LinkId,
    pub naming: Naming,
    /// By how much its tags are to be longer than that asks.
    pub more_bits: u8,
    pub batch: &'a Batch,
    /// Which members, in ascending order.
    pub indices: Vec<u16>,
    pub may_push: bool,
    pub receipt: Option<Receipt>,
}

#[derive(Default)]
pub(super) struct Outbox {
    links: LinkMap<Outlet>,
}

#[derive(Default)]
struct Outlet {
    announced: VecDeque<Announced>,
    /// The number of the first of those.
    first: u16,
    pushed: u64,
    credit: u64,
    overdraft: u64,
    /// The bytes of the bodies that it has been given.
    given: Rate<LOADED_FOR_MS>,
}

struct Announced {
    at: Instant,
    batch: Batch,
    /// For each short ID, its index in the batch, until it has been asked for.
    indices: Vec<u16>,
    more_bits: u8,
    /// It has wide tags because the peer asked for them.
    is_repeat: bool,
    /// Only a first hop has one.
    receipt: Option<Receipt>,
}

/// Stands for the index of what has been asked for, so that nothing is sent twice.
const TAKEN: u16 = u16::MAX;

const _: () = assert!(SHORT_IDS_MAX < TAKEN as usize);

impl Outbox {
    pub fn send(&mut self, context: &mut Context, uploads: &mut Uploads, offering: Offering) -> Result<(), Violation> {
        let Offering { link, naming, more_bits, batch, mut indices, may_push, receipt } = offering;
        let outlet = self.links.entry(link).or_default();
        let announced =
            |at, indices| Announced { at, batch: batch.clone(), indices, more_bits, is_repeat: false, receipt };
        let credit = if may_push {
            outlet.credit.saturating_add(outlet.overdraft).saturating_sub(outlet.pushed) as usize
        } else {
            0
        };
        // A receipt is for a whole batch, so that goes one way or the other.
        let is_whole = || credit >= indices.len() && indices.iter().all(|&at| batch[usize::from(at)].may_push);
        if credit > 0 && (receipt.is_none() || is_whole()) {
            let pushed = Vec::from_iter(indices.extract_if(.., |&mut at| batch[usize::from(at)].may_push).take(credit));
            let entries: Vec<_> = pushed.iter().map(|&at| batch[usize::from(at)].entry).collect();
            outlet.pushed += entries.len() as u64;
            if !entries.is_empty() {
                let prompt = PROMPT_PUSH.0 + PROMPT_PUSH.1 * outlet.given.per_second(context.now);
                // The claim stands for submissions that have had to wait.
                let is_queued = receipt.is_none() && uploads.is_backed_up(context.now, link);
                if outlet.give(context.now, &entries) as f64 > prompt || is_queued {
                    let preview = announced(context.now, pushed).name(naming, None);
                    context
                        .send(link, Message::Holding(Box::new(Holding::Preview(preview.checksum, preview.short_ids))));
                }
                uploads.add(context, link, Purpose::Push(receipt), entries)?;
            }
        }
        if !indices.is_empty() {
            outlet.announce(context, link, naming, announced(context.now, indices));
        }
        Ok(())
    }

    /// What a peer has asked for. That is nothing if it asks too late.
    pub fn requested(&mut self, now: Instant, link: LinkId, number: u16, selection: &Selection) -> Vec<Entry> {
        let Some(outlet) = self.links.get_mut(&link) else { return Vec::new() };
        let Some(Announced { batch, indices, .. }) = outlet.find(number) else { return Vec::new() };
        let taken = selection.apply(indices.iter_mut()).map(|at| std::mem::replace(at, TAKEN));
        let entries: Vec<_> = taken.filter_map(|at| Some(batch.get(usize::from(at))?.entry)).collect();
        outlet.give(now, &entries);
        entries
    }

    /// The receipt of an announcement of which the peer has asked for everything.
    pub fn receipt_if_taken(&mut self, link: LinkId, number: u16) -> Option<Receipt> {
        let announced = self.links.get_mut(&link)?.find(number)?;
        announced.receipt.filter(|_| announced.indices.iter().all(|&at| at == TAKEN))
    }

    /// The links on which, if the uplink is thin, TCP may have seconds of the flood queued.
    pub fn loaded(&self, now: Instant) -> impl Iterator<Item = LinkId> {
        self.links.iter().filter(move |(_, outlet)| outlet.given.count(now) > LOADED_BYTES).map(|(&link, _)| link)
    }

    /// The bytes of the bodies that all links have been given in the last few seconds.
    pub fn given(&self, now: Instant) -> f64 {
        self.links.values().map(|outlet| outlet.given.count(now)).sum()
    }

    /// Replaces what is left of an announcement by one with wide tags. That one is not replaced in its turn.
    pub fn reannounce(&mut self, context: &mut Context, link: LinkId, naming: Naming, number: u16) {
        let Some(outlet) = self.links.get_mut(&link) else { return };
        let Some(old) = outlet.find(number).filter(|old| !old.is_repeat) else { return };
        let indices: Vec<_> = old.indices.drain(..).filter(|&at| at != TAKEN).collect();
        let new = Announced { at: context.now, batch: old.batch.clone(), indices, is_repeat: true, ..*old };
        if !new.indices.is_empty() {
            outlet.announce(context, link, naming, new);
        }
    }

    /// Gives nothing more of what was announced, unless it is this node's own and waits for a receipt.
    pub fn withdraw(&mut self) {
        let announced = self.links.values_mut().flat_map(|outlet| &mut outlet.announced);
        announced.filter(|it| it.receipt.is_none()).for_each(|it| it.indices.clear());
    }

    pub fn grant(&mut self, link: LinkId, credit: u64) {
        self.links.entry(link).or_default().credit = credit;
    }

    /// Whether what is sent now may go beyond the credit.
    pub fn overdraw(&mut self, link: LinkId, may: bool) {
        self.links.entry(link).or_default().overdraft = if may { OVERDRAFT } else { 0 };
    }

    pub fn tick(&mut self, now: Instant, is_uplink_thin: bool, grace: Duration) {
        let life = if is_uplink_thin { super::first_hop::QUEUED_FOR } else { ANNOUNCED_FOR + grace };
        for Outlet { announced, first, .. } in self.links.values_mut() {
            while announced.len() > ANNOUNCEMENTS_MAX || announced.front().is_some_and(|it| now - it.at > life) {
                announced.pop_front();
                *first = first.wrapping_add(1);
            }
        }
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.links.remove(&link);
    }
}

impl Outlet {
    /// Returns their size.
    fn give(&mut self, now: Instant, entries: &[Entry]) -> usize {
        let size = entries.iter().map(|entry| entry.size as usize).sum();
        self.given.add(now, size);
        size
    }

    fn announce(&mut self, context: &mut Context, link: LinkId, naming: Naming, mut new: Announced) {
        let receipt = new.receipt.filter(|_| !new.is_repeat);
        context.send(link, Message::Announce(new.name(naming, receipt)));
        self.announced.push_back(new);
    }

    fn find(&mut self, number: u16) -> Option<&mut Announced> {
        self.announced.get_mut(number.wrapping_sub(self.first).into())
    }
}

impl Announced {
    /// Also puts the indices in the order of the short IDs.
    fn name(&mut self, naming: Naming, receipt: Option<Receipt>) -> Announcement {
        let mut checksum = 0;
        // One number sorts faster than three fields.
        let pack = |&at: &u16| {
            let Item { entry: Entry { id, .. }, is_crowded, .. } = &self.batch[usize::from(at)];
            let long_id = naming.long_id(id);
            checksum ^= long_id;
            let tag = if *is_crowded || self.is_repeat {
                Naming::wide_tag(long_id)
            } else {
                naming.longer_tag(long_id, self.more_bits)
            };
            u128::from(id.slice().0) << 64 | u128::from(tag) << 16 | u128::from(at)
        };
        let mut packed: Vec<_> = self.indices.iter().map(pack).collect();
        packed.sort_unstable();
        self.indices.iter_mut().zip(&packed).for_each(|(at, &packed)| *at = packed as u16);
        let unpack = |&it: &u128| ShortId { slice: Slice((it >> 64) as u64), tag: (it >> 16) as u32 };
        Announcement { short_ids: packed.iter().map(unpack).collect(), checksum, receipt }
    }
}

#[cfg(test)]
mod tests;
