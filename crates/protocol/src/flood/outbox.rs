//! Telling one peer of a batch: by pushing it, as far as that peer has granted credit, and otherwise by announcing it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tidewire_transaction::Entry;

use super::Sighting;
use crate::context::{Context, Violation};
use crate::uploads::{Purpose, Uploads};
use crate::wire::{Announcement, Naming, Receipt, SHORT_IDS_MAX, Selection};
use crate::{Instant, LinkId, Message};

/// How long an announcement can be asked for. Its receiver gives up on it sooner, but this node may read the request late.
const ANNOUNCED_FOR: Duration = crate::links::SILENCE_MAX;
/// Far fewer than the 16 bits of a request can tell apart.
const ANNOUNCEMENTS_MAX: usize = 4096;

/// Transactions that are passed on together, in the order of their admission. All links share one copy.
pub(super) type Batch = Arc<[Item]>;

#[derive(Debug, Clone, Copy)]
pub(crate) struct Item {
    pub entry: Entry,
    pub sighting: Sighting,
    /// What the repair brought is only announced, since peers may have got it the same way.
    pub may_push: bool,
    /// Whether it is announced by its wide tag.
    pub is_crowded: bool,
}

/// Part of a batch, for one peer.
pub(super) struct Offering<'a> {
    pub link: LinkId,
    pub naming: Naming,
    pub batch: &'a Batch,
    /// Which members, in ascending order.
    pub places: Vec<u16>,
    pub may_push: bool,
    pub receipt: Option<Receipt>,
}

#[derive(Default)]
pub(super) struct Outbox {
    links: BTreeMap<LinkId, Outlet>,
}

#[derive(Default)]
struct Outlet {
    announced: VecDeque<Announced>,
    /// The number of the first of those.
    first: u16,
    pushed: u64,
    credit: u64,
}

struct Announced {
    at: Instant,
    batch: Batch,
    /// For each short ID, its place in the batch, until it has been asked for.
    places: Vec<u16>,
}

/// Stands for the place of what has been asked for, so that nothing is sent twice.
const TAKEN: u16 = u16::MAX;

const _: () = assert!(SHORT_IDS_MAX < TAKEN as usize);

impl Outbox {
    pub fn send(&mut self, context: &mut Context, uploads: &mut Uploads, offering: Offering) -> Result<(), Violation> {
        let Offering { link, naming, batch, mut places, may_push, receipt } = offering;
        let outlet = self.links.entry(link).or_default();
        let credit = if may_push { outlet.credit.max(if receipt.is_some() { knob!("init", 0) as u64 } else { 0 }).saturating_sub(outlet.pushed) as usize } else { 0 };
        // A receipt is for a whole batch, so that goes one way or the other.
        if credit >= if receipt.is_some() { places.len() } else { 1 } {
            let pushed = places.extract_if(.., |&mut at| batch[usize::from(at)].may_push).take(credit);
            let entries: Vec<_> = pushed.map(|at| batch[usize::from(at)].entry).collect();
            outlet.pushed += entries.len() as u64;
            if !entries.is_empty() {
                uploads.add(context, link, Purpose::Push(receipt), entries)?;
            }
        }
        if !places.is_empty() {
            let announcement = announce(batch, &mut places, naming, receipt, false);
            context.send(link, Message::Announce(announcement));
            outlet.announced.push_back(Announced { at: context.now, batch: batch.clone(), places });
        }
        Ok(())
    }

    /// What a peer has asked for. That is nothing if it asks too late.
    pub fn requested(&mut self, link: LinkId, number: u16, selection: &Selection) -> Vec<Entry> {
        let Some(outlet) = self.links.get_mut(&link) else { return Vec::new() };
        let Some(Announced { batch, places, .. }) = outlet.announced.get_mut(number.wrapping_sub(outlet.first).into())
        else {
            return Vec::new();
        };
        let taken = selection.apply(places.iter_mut()).map(|at| std::mem::replace(at, TAKEN));
        taken.filter_map(|at| Some(batch.get(usize::from(at))?.entry)).collect()
    }

    pub fn widen(&mut self, context: &mut Context, link: LinkId, naming: Naming, number: u16) {
        let Some(outlet) = self.links.get_mut(&link) else { return };
        let Some(Announced { batch, places, .. }) = outlet.announced.get_mut(number.wrapping_sub(outlet.first).into()) else { return };
        let (batch, mut places) = (batch.clone(), std::mem::take(places));
        places.retain(|&at| at != TAKEN);
        if !places.is_empty() {
            context.send(link, Message::Announce(announce(&batch, &mut places, naming, None, true)));
            outlet.announced.push_back(Announced { at: context.now, batch, places });
        }
    }

    pub fn age(&self, now: Instant, link: LinkId, number: u16) -> Option<Duration> {
        let outlet = self.links.get(&link)?;
        Some(now - outlet.announced.get(number.wrapping_sub(outlet.first).into())?.at)
    }

    pub fn grant(&mut self, link: LinkId, credit: u64) {
        self.links.entry(link).or_default().credit = credit;
    }

    pub fn tick(&mut self, now: Instant) {
        for Outlet { announced, first, .. } in self.links.values_mut() {
            while announced.len() > ANNOUNCEMENTS_MAX || announced.front().is_some_and(|it| now - it.at > ANNOUNCED_FOR)
            {
                announced.pop_front();
                *first = first.wrapping_add(1);
            }
        }
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.links.remove(&link);
    }
}

/// Also puts the places in the order of the short IDs.
fn announce(batch: &Batch, places: &mut [u16], naming: Naming, receipt: Option<Receipt>, wide: bool) -> Announcement {
    let mut checksum = 0;
    // One number sorts faster than three fields.
    let pack = |&at: &u16| {
        let Item { entry: Entry { id, .. }, is_crowded, .. } = &batch[usize::from(at)];
        let long_id = naming.long_id(id);
        checksum ^= long_id;
        let tag = if wide || *is_crowded { Naming::wide_tag(long_id) } else { naming.tag(long_id) };
        u128::from(id.slice().0) << 64 | u128::from(tag) << 16 | u128::from(at)
    };
    let mut packed: Vec<_> = places.iter().map(pack).collect();
    packed.sort_unstable();
    places.iter_mut().zip(&packed).for_each(|(at, &packed)| *at = packed as u16);
    let unpack =
        |&it: &u128| crate::ShortId { slice: tidewire_transaction::Slice((it >> 64) as u64), tag: (it >> 16) as u32 };
    Announcement { short_ids: packed.iter().map(unpack).collect(), checksum, receipt }
}

#[cfg(test)]
mod tests;
