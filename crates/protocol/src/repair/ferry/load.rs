//! The answer to one order, on its way through a full node.

use tidewire_transaction::{Slice, Transaction};

use super::LOAD_MAX;
use crate::context::Context;
use crate::wire::{Description, Held, LOAD_SIZE_MAX, Page, Pull, Reason};
use crate::{Key, LinkId, Message};

/// A load waits in memory, on the taker's link. It is closed once it has so many bytes for each that was asked for, within
/// these bounds, or half a second of the cap on uploads. A wide one may grow beyond them, as far as its line has proven fast.
const SIZE_PER_TRANSACTION: usize = 512;
const SIZES: [usize; 2] = [256 << 10, 768 << 10];
/// Loads begin with so many, and grow while they come promptly.
pub(super) const LOAD_MIN: usize = 64;
const GROWTH_MAX: usize = 4;

/// What the loads so far have shown of a line.
#[derive(Clone, Copy)]
pub(super) struct Capacity {
    /// How many the next may have.
    pub limit: usize,
    /// So many bytes have come promptly.
    size: usize,
}

impl Default for Capacity {
    fn default() -> Self {
        Self { limit: LOAD_MIN, size: 0 }
    }
}

#[derive(Default)]
pub(super) struct Load {
    /// What the taker holds, and what is aboard.
    order: Option<Pull>,
    pub capacity: Capacity,
    pub is_wide: bool,
    /// Of all that has come as ordered, whether or not it was taken aboard.
    size: usize,
    size_max: usize,
    /// What that can grow to. The limit keeps within it, since a passage cannot tell its asker of what it has left out.
    ceiling: usize,
    pub has_overflowed: bool,
    /// How many of the order's slices came before that, whether or not they were lacking.
    pub passed: usize,
}

impl Load {
    /// Returns the order as it is to be passed on, unless it is for nothing. The giver charges this node for the work, so
    /// no order may cost much either.
    pub fn begin(&mut self, context: &Context, order: Pull) -> Option<Pull> {
        let is_plain = |it: &Held| matches!(it.description, Description::Filter(..));
        let elements: usize = order.slices.iter().map(|held| held.description.words().len()).sum();
        let are_plain = is_walk(&order) || order.slices.iter().all(is_plain);
        if order.slices.is_empty() || !are_plain || elements > Description::ELEMENTS_MAX {
            return None;
        }
        let ceiling = if self.is_wide { LOAD_SIZE_MAX } else { SIZES[1] };
        let ceiling = context.config.max_upload.map_or(ceiling, |cap| ceiling.min((cap.get() as usize).div_ceil(2)));
        let proven = if self.is_wide { GROWTH_MAX * self.capacity.size } else { 0 };
        let size_max = (self.capacity.limit * SIZE_PER_TRANSACTION).clamp(SIZES[0], SIZES[1]).max(proven).min(ceiling);
        // A page may be walked. That has to bring again what the taker has only as orphans, in order.
        let mut held = order.clone();
        if first_if_paged(&order).is_some() || is_walk(&order) {
            held.slices[0].description = Description::Filter(Page::default(), Vec::new());
        }
        *self = Self { order: Some(held), size_max, ceiling, capacity: self.capacity, ..Self::default() };
        Some(Pull { limit: order.limit.min(self.capacity.limit as u64), insists: false, ..order })
    }

    /// Sends on those that it takes aboard.
    pub fn carry(&mut self, context: &mut Context, (to, reason): (LinkId, Reason), mut bodies: Vec<Transaction>) {
        bodies.retain(|body| self.takes_aboard(body));
        if !bodies.is_empty() {
            context.send(to, Message::Bodies { reason, transactions: bodies });
        }
    }

    /// Whether this was ordered, and the load has room for it. Once it has none, it has none for a child either.
    fn takes_aboard(&mut self, body: &Transaction) -> bool {
        let Some(is_lacking) = self.order.as_mut().and_then(|order| enter_if_lacking(order, body)) else {
            return false;
        };
        if is_lacking {
            self.has_overflowed = self.size >= self.size_max;
            self.size += body.size();
        }
        self.passed += usize::from(!self.has_overflowed);
        is_lacking && !self.has_overflowed
    }

    pub fn is_empty(&self) -> bool {
        self.size == 0
    }

    /// Returns its order, unless it has ended before.
    pub fn end(&mut self, was_prompt: bool) -> Option<Pull> {
        let order = self.order.take()?;
        let Capacity { limit, size } = self.capacity;
        self.capacity.size = if was_prompt { size.max(self.size.min(self.size_max)) } else { size.min(self.size) / 2 };
        self.capacity.limit = match self.size {
            0 => limit,
            _ if self.has_overflowed || !was_prompt => limit.div_ceil(2),
            // One that was far from full shows nothing of a larger one.
            size if self.passed < limit / GROWTH_MAX && size < limit * SIZE_PER_TRANSACTION => limit,
            size if size <= self.passed * SIZE_PER_TRANSACTION => {
                (limit * GROWTH_MAX).min(self.ceiling * self.passed / size).min(LOAD_MAX).max(limit)
            }
            size => (limit * (self.size_max / size).clamp(1, GROWTH_MAX)).min(LOAD_MAX),
        };
        Some(order)
    }
}

/// Whether a pull is for the next part of one slice, in its giver's own order.
pub(super) fn is_walk(pull: &Pull) -> bool {
    matches!(pull.slices[..], [Held { description: Description::First(_), .. }])
}

/// The first slice of an order, if that is too large for one filter.
pub(super) fn first_if_paged(order: &Pull) -> Option<Slice> {
    let first = order.slices.first()?;
    matches!(first.description, Description::Filter(page, _) if page.bits > 0).then_some(first.slice)
}

/// If this is in a slice of the order, whether that has not had it. Copies are free, so a liar could otherwise fill the
/// taker's line. It may be on any page, since the slice may be walked.
fn enter_if_lacking(order: &mut Pull, body: &Transaction) -> Option<bool> {
    let element = order.salt.element(Key::of(&body.id().hash));
    let held = order.slices.iter_mut().find(|held| held.slice == body.id().slice());
    let Some(Held { description: Description::Filter(_, elements), .. }) = held else { return None };
    Some(elements.binary_search(&element).map_err(|at| elements.insert(at, element)).is_err())
}
