//! Pulling the slices in which a full node has lost transactions whose IDs it does not know.
//!
//! A peer answers a pull in the order of its log, so parents come first, and so does what the node had before it was full.
//! No claim stands behind such a pull, and its end proves nothing. It is sent only while no other pull is open on its link,
//! so whatever is next to come there is its answer.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_transaction::{Slice, Transaction};

use super::Parties;
use crate::context::Violation;
use crate::holdings::{Holdings, PULLED_LOSSES_MAX};
use crate::wire::{Description, Held, Outcome, Page, Pull};
use crate::{Event, Instant, Key, LinkId, Message, Pool, Salt};

/// No other peer is asked while a pull has been open for less, or a thin line would carry the same from all of them.
const PATIENCE: Duration = Duration::from_secs(10);
/// The peer may have others in those slices, which look the same. So many more are asked for than are lacking.
const SPARE: u64 = 64;
/// No more bytes of them are taken for a whole loss. A full pool may overshoot by that, and more would take the room of other slices.
const SPARE_BYTES: usize = 16 * 1024;
/// A pull that follows the last by so long is for another loss.
const LOSS_ENDS_AFTER: Duration = Duration::from_secs(60);

/// At most one for each link.
#[derive(Default)]
pub(crate) struct Mending {
    open: BTreeMap<LinkId, Open>,
    pulls: usize,
    pulled_at: Instant,
    /// The bytes that have been taken beyond what their slices lacked.
    spare_taken: usize,
}

struct Open {
    asked_at: Instant,
    lacking: BTreeMap<Slice, u64>,
    unanswered: usize,
}

impl Mending {
    /// Asks a peer for these slices, each of which lacks so many.
    pub fn pull(&mut self, parties: &mut Parties<impl Pool>, link: LinkId, lost: &[(Slice, u64)]) {
        let Parties { context, holdings, .. } = parties;
        let (salt, mut slices, mut lacking) = (context.new_salt(), Vec::new(), BTreeMap::new());
        for &(slice, count) in lost {
            let Some(description) = describe(holdings, slice, &salt, self.pulls) else { continue };
            slices.push(Held { slice, description });
            lacking.insert(slice, count);
        }
        if slices.is_empty() {
            return;
        }
        let limit = lacking.values().sum::<u64>().min(PULLED_LOSSES_MAX) + SPARE;
        self.pulls += 1;
        if context.now - std::mem::replace(&mut self.pulled_at, context.now) >= LOSS_ENDS_AFTER {
            self.spare_taken = 0;
        }
        self.open.insert(link, Open { asked_at: context.now, lacking, unanswered: limit as usize });
        context.count(Event::Pull, 1);
        context.send(link, Message::Pull(Pull { limit, insists: true, salt, slices }));
    }

    pub fn is_waiting(&self, now: Instant) -> bool {
        self.open.values().any(|open| now - open.asked_at < PATIENCE)
    }

    /// Whether the next that a peer sends for any pull is for this one.
    pub fn is_next_on(&self, link: LinkId) -> bool {
        self.open.contains_key(&link)
    }

    /// Leaves those of the bodies that are to be taken.
    pub fn received(&mut self, link: LinkId, bodies: &mut Vec<Transaction>) -> Result<(), Violation> {
        let unasked = Violation("transactions that were not pulled");
        let open = self.open.get_mut(&link).ok_or(unasked)?;
        open.unanswered = open.unanswered.checked_sub(bodies.len()).ok_or(unasked)?;
        bodies.retain(|body| match open.lacking.get_mut(&body.id().slice()) {
            Some(count @ 1..) => {
                *count -= 1;
                true
            }
            Some(0) if self.spare_taken + body.size() <= SPARE_BYTES => {
                self.spare_taken += body.size();
                true
            }
            _ => false,
        });
        Ok(())
    }

    pub fn ended(&mut self, link: LinkId, outcomes: &[Outcome]) -> Result<(), Violation> {
        let open = self.open.remove(&link).filter(|open| open.lacking.len() == outcomes.len());
        open.map(drop).ok_or(Violation("the end of a pull that was not made"))
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.open.remove(&link);
    }
}

/// What the node has in a slice, orphans included. Where that is too much for one filter, its pages take turns.
fn describe(holdings: &mut Holdings<impl Pool>, slice: Slice, salt: &Salt, turn: usize) -> Option<Description> {
    let mut elements = Vec::from_iter(holdings.orphans.ids_in(slice).map(|id| salt.element(Key::of(&id.hash))));
    holdings.for_each_key(slice, |key| elements.push(salt.element(key))).ok()?;
    let pages = (elements.len() * 17 / 16).div_ceil(Description::ELEMENTS_MAX).next_power_of_two().min(1 << 16);
    let page = Page { bits: pages.ilog2() as u8, number: (turn % pages) as u16 };
    elements.retain(|&element| page.contains(element));
    elements.sort_unstable();
    elements.dedup();
    elements.truncate(Description::ELEMENTS_MAX);
    Some(Description::Filter(page, elements))
}
