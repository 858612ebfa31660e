//! Going back to the listeners that may be keeping a [gap](crate::absence) of this node.
//!
//! Often only the peer that has left a gap can end it, and a listener cannot visit one that had dialled it. So the node *calls back* each
//! listener with which it no longer has a link, also after a restart. That is a brief visit. It is repeated until the listener has
//! caught up, and does not say that the node owes it anything.

use std::collections::VecDeque;
use std::time::Duration;

use super::witness::Witness;
use super::{RETURN_TIME, Readiness};
use crate::{Address, Instant, LinkId};

/// Twice the outbound links of a well-connected node. The oldest is given up, which can only prolong that listener's refusals.
const CALLBACKS_MAX: usize = 64;
/// The pause after a try is this part of the time since the link ended. That makes some 25 dials in two hours.
const BACKOFF_ONE_IN: u32 = 4;
/// A listener knows the peer of a gap at the tick after that has introduced itself. This allows for a long path.
const WORD_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Callbacks {
    /// Oldest first.
    list: VecDeque<Callback>,
    /// Until the node has held something in this run, it cannot have shown anything.
    pub has_held: bool,
    /// The folder is new, so the list of an earlier run may have been lost.
    may_be_lost: bool,
}

struct Callback {
    address: Address,
    left_at: Instant,
    due_at: Instant,
}

impl Callbacks {
    fn add(&mut self, now: Instant, address: &Address) {
        if !self.contains(address) {
            self.list.drain(..self.list.len().saturating_sub(CALLBACKS_MAX - 1));
            self.list.push_back(Callback { address: address.clone(), left_at: now, due_at: now });
        }
    }

    fn contains(&self, address: &Address) -> bool {
        self.list.iter().any(|it| it.address == *address)
    }

    fn remove(&mut self, address: &Address) {
        self.list.retain(|it| it.address != *address);
    }

    /// A lasting link does as well as a visit.
    pub fn link_up(&mut self, witness: &Witness) {
        witness.listener().filter(|_| !witness.is_visit).into_iter().for_each(|address| self.remove(address));
    }

    pub fn link_down(&mut self, now: Instant, witness: &Witness) {
        match witness.listener() {
            Some(address) if witness.is_visit && witness.has_had_its_callback(now) && !witness.is_lost => {
                self.remove(address)
            }
            // A link that had to make way as it came up has shown nothing.
            Some(_) if now == witness.greeted_at => {}
            Some(address) if self.has_held && (!witness.is_visit || witness.is_lost) => self.add(now, address),
            _ => {}
        }
    }

    /// Whether a visit has to go on for the listener's sake.
    pub fn is_under_way(&self, now: Instant, witness: &Witness) -> bool {
        let is_worth_it = witness.is_owed || now - witness.linked_at < WORD_WAIT && !witness.has_had_its_callback(now);
        is_worth_it && witness.listener().is_some_and(|it| self.contains(it))
    }
}

impl Witness {
    fn listener(&self) -> Option<&Address> {
        self.identity.dialled.as_ref().filter(|_| self.is_outbound)
    }

    /// One without a caveat has no gaps at all.
    fn has_had_its_callback(&self, now: Instant) -> bool {
        !self.is_owed
            && self.word.heard.doubt == 0
            && (self.word.heard.own_caveat().is_none() || now - self.linked_at >= WORD_WAIT)
    }
}

impl Readiness {
    /// Such a visit mostly ends on the listener's first word. A comparison would keep it going, for seconds under load.
    pub fn is_only_called_back(&self, link: LinkId) -> bool {
        self.witnesses.get(&link).is_some_and(|it| it.is_visit && !self.tracker.gaps.may_be_of(&it.identity))
    }

    /// A node that may have been wiped calls back its seeds, which are the likeliest to have been its listeners.
    pub fn guess_callbacks<'a>(&mut self, now: Instant, seeds: impl Iterator<Item = &'a Address>) {
        if self.is_fit && std::mem::take(&mut self.callbacks.may_be_lost) && self.callbacks.has_held {
            seeds.for_each(|address| self.callbacks.add(now, address));
        }
    }

    /// The operator has withdrawn these addresses, and with them any key that was required there.
    pub fn cancel_callbacks(&mut self, addresses: &[Address]) {
        addresses.iter().for_each(|address| self.callbacks.remove(address));
    }

    /// None is due in a heal. Lines are full then, and the listener could not yet say that it is owed nothing.
    pub fn callbacks_due(&self, now: Instant) -> impl Iterator<Item = &Address> {
        let (whole, all) = self.count_trusted(|it| it.word.heard.doubt == 0);
        let is_calm = self.is_fit && !self.is_behind() && self.hearsay.unfed == 0 && 2 * whole >= all;
        let due = self.callbacks.list.iter().filter(move |it| now >= it.due_at && is_calm);
        due.map(|it| &it.address)
    }

    /// This address is being dialled for a visit. After a lifetime, all that the node had shown there has expired.
    pub fn visiting(&mut self, now: Instant, address: &Address) {
        self.callbacks.list.retain(|it| now - it.left_at < self.lifetime);
        for it in self.callbacks.list.iter_mut().filter(|it| it.address == *address) {
            it.due_at = now + RETURN_TIME.max((now - it.left_at) / BACKOFF_ONE_IN);
        }
    }

    /// The listeners that the next run is to call back, unless it links with them anyway.
    pub fn saved_callbacks(&self) -> Vec<Address> {
        let linked = self.witnesses.values().filter_map(Witness::listener).filter(|it| !self.callbacks.contains(it));
        linked.chain(self.callbacks.list.iter().rev().map(|it| &it.address)).take(CALLBACKS_MAX).cloned().collect()
    }

    pub fn recall_callbacks(&mut self, now: Instant, listeners: &[Address], is_folder_new: bool) {
        self.callbacks.may_be_lost = is_folder_new;
        listeners.iter().for_each(|address| self.callbacks.add(now, address));
    }
}
