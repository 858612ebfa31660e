//! The answer to one order, on its way through a full node.

use tidewire_transaction::Transaction;

use super::LOAD_MAX;
use crate::context::Context;
use crate::wire::{Description, Held, Pull, Reason};
use crate::{Key, LinkId, Message};

/// A load waits in memory, on the taker's link. It is closed once it has so many bytes, or half a second of the cap on uploads.
const SIZE_MAX: usize = 256 * 1024;
/// Loads begin with so many, and grow while they come promptly.
const LOAD_MIN: usize = 64;
const GROWTH_MAX: usize = 4;

pub(super) struct Load {
    /// What the taker holds, and what is aboard.
    order: Option<Pull>,
    limit: usize,
    /// Of all that has come as ordered, whether or not it was taken aboard.
    size: usize,
    size_max: usize,
    pub has_overflowed: bool,
}

impl Load {
    pub fn new() -> Self {
        Self { order: None, limit: LOAD_MIN, size: 0, size_max: 0, has_overflowed: false }
    }

    /// Returns the order as it is to be passed on, unless it is for nothing. The giver charges this node for the work, so
    /// no order may cost much either.
    pub fn begin(&mut self, context: &Context, order: Pull) -> Option<Pull> {
        let is_plain = |it: &Held| matches!(it.description, Description::Filter(..));
        let elements: usize = order.slices.iter().map(|held| held.description.words().len()).sum();
        if order.slices.is_empty() || !order.slices.iter().all(is_plain) || elements > Description::ELEMENTS_MAX {
            return None;
        }
        let size_max = context.config.max_upload.map_or(SIZE_MAX, |cap| SIZE_MAX.min((cap.get() as usize).div_ceil(2)));
        *self = Self { order: Some(order.clone()), size_max, limit: self.limit, ..Self::new() };
        Some(Pull { limit: order.limit.min(self.limit as u64), insists: false, ..order })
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
        if self.order.as_mut().is_none_or(|order| !enter_if_lacking(order, body)) {
            return false;
        }
        self.has_overflowed = self.size >= self.size_max;
        self.size += body.size();
        !self.has_overflowed
    }

    pub fn is_empty(&self) -> bool {
        self.size == 0
    }

    /// Returns its order, unless it has ended before.
    pub fn end(&mut self, was_prompt: bool) -> Option<Pull> {
        let order = self.order.take()?;
        self.limit = match self.size {
            0 => self.limit,
            _ if self.has_overflowed || !was_prompt => self.limit.div_ceil(2),
            size => (self.limit * (self.size_max / size).clamp(1, GROWTH_MAX)).min(LOAD_MAX),
        };
        Some(order)
    }
}

/// Whether an order asks for this, and has not had it. Copies are free, so a liar could otherwise fill the taker's line.
fn enter_if_lacking(order: &mut Pull, body: &Transaction) -> bool {
    let element = order.salt.element(Key::of(&body.id().hash));
    let held = order.slices.iter_mut().find(|held| held.slice == body.id().slice());
    let Some(Held { description: Description::Filter(page, elements), .. }) = held else { return false };
    page.contains(element) && elements.binary_search(&element).map_err(|at| elements.insert(at, element)).is_err()
}
