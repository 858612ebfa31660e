//! The circuits that share one link, and what waits to leave along them.
//!
//! Each circuit has its own queue and credit on each link, so one that is stuck holds up no other. The queues take turns, and
//! go to the driver only as fast as it reports their cells gone. A carrier returns credit for what has left its queue.

use bytes::BytesMut;
use std::collections::{BTreeMap, VecDeque};
use tidewire_transaction::Entry;

use crate::context::{Class, Context};
use crate::wire::{Cell, Reason, Step};
use crate::{BodyBatch, Instant, LinkId, Message, Output, Salt};

/// The bytes that a circuit may have outstanding on a link. It carries 7,000 tx/s over a round trip of 250 ms.
const WINDOW: usize = 832 << 10;
/// Under the operator's cap, a carrier grants less. The origin cannot see what waits here, and the ends' comparisons wait behind it.
const CAPPED_WINDOWS_PER_SECOND: u64 = 2;
/// The driver is given another cell while it has less than this.
const HANDED_MAX: usize = 64 << 10;
/// What may wait for one link, here and with the driver: a window, and the largest body batch beyond the driver's part.
pub(super) const WAITING_MAX: usize = 1 << 20;
/// Credit is returned for each body batch, and for other cells once they come to so much.
const CREDIT_FROM: usize = 16 << 10;
/// What a cell counts for beside its bytes, which bounds their number.
const CELL_OVERHEAD: usize = 256;

/// A link, and a circuit's label on it.
pub(super) type Hop = (LinkId, u64);

#[derive(Default)]
pub(super) struct Trunk {
    pub legs: BTreeMap<u64, Leg>,
    /// What is with the driver: the size of each cell, and the circuit whose own body batch it is.
    handed: VecDeque<(usize, Option<LinkId>)>,
    handed_size: usize,
    last_turn: u64,
}

/// One circuit on one link.
pub(super) struct Leg {
    pub role: Role,
    pub opened_at: Instant,
    queue: VecDeque<Waiting>,
    pub queued_size: usize,
    /// The sizes of the cells that the peer has yet to pass on. It counts cells, since a body batch may leave shorter than it was made.
    outstanding: VecDeque<usize>,
    outstanding_size: usize,
    window: usize,
    /// The number and size of the cells for which the node has yet to return credit: those that it has sent on this leg if it
    /// carries the circuit, and else those that it has received.
    uncredited: (u64, usize),
}

#[derive(Clone, Copy)]
pub(super) enum Role {
    /// The node has opened it with this salt, and has had no answer.
    Opening(Salt),
    /// The node is an end, and calls it this.
    End(LinkId),
    /// The node carries it on to another link. The answer to its opening has yet to come on this one if it `is_opening`.
    Carrier { onward: Hop, is_opening: bool },
}

/// A cell is kept as bytes, since it can take 24 times as much once it is decoded.
struct Waiting {
    bytes: Box<[u8]>,
    /// What the driver is to read into it, if it is the node's own body batch.
    entries: Option<Vec<Entry>>,
    /// With those.
    wire_size: usize,
}

impl Waiting {
    fn size(&self) -> usize {
        self.bytes.len() + CELL_OVERHEAD
    }
}

impl Leg {
    pub fn new(role: Role, opened_at: Instant) -> Self {
        let (queue, queued_size, outstanding, outstanding_size, uncredited) = Default::default();
        let window = WINDOW;
        Self { role, opened_at, queue, queued_size, outstanding, outstanding_size, window, uncredited }
    }

    pub fn push(&mut self, label: u64, message: Message, entries: Option<Vec<Entry>>) {
        let mut bytes = Vec::new();
        Message::from(Cell { label, step: Step::Carry(message) }).encode(&mut bytes);
        let unread: usize = entries.iter().flatten().map(|entry| entry.size as usize).sum();
        let cell = Waiting { wire_size: bytes.len() + CELL_OVERHEAD + unread, bytes: bytes.into(), entries };
        self.queued_size += cell.size();
        self.queue.push_back(cell);
    }

    pub fn credited(&mut self, passed: u64, window: u64) {
        let passed = self.outstanding.len().min(passed as usize);
        self.outstanding_size -= self.outstanding.drain(..passed).sum::<usize>();
        self.window = WINDOW.min(window as usize);
    }

    /// Counts a message as passed on. Returns the credit that is now due, as for an end, which keeps nothing waiting.
    pub fn passed(&mut self, message: &Message) -> Option<Step> {
        self.uncredited = (self.uncredited.0 + 1, self.uncredited.1 + message.encoded_size() + CELL_OVERHEAD);
        (message.is_backlog() || self.uncredited.1 >= CREDIT_FROM)
            .then(|| Step::Credit { passed: std::mem::take(&mut self.uncredited).0, window: WINDOW as u64 })
    }

    /// However small the window, a cell may leave while too little is outstanding for credit to be due.
    fn may_send(&self) -> bool {
        let fits = |next: &Waiting| self.outstanding_size + next.wire_size <= self.window;
        self.queue.front().is_some_and(|next| fits(next) || self.outstanding_size < 2 * CREDIT_FROM)
    }
}

impl Trunk {
    pub fn waiting_size(&self) -> usize {
        self.handed_size + self.legs.values().map(|leg| leg.queued_size).sum::<usize>()
    }

    /// The driver has sent its oldest cell. Returns the circuit whose own body batch that was.
    pub fn served(&mut self) -> Option<LinkId> {
        let (size, circuit) = self.handed.pop_front()?;
        self.handed_size -= size;
        circuit
    }

    /// Gives the driver the next cell, if one may leave. The node's own have passed the operator's cap already.
    pub fn send_one(&mut self, context: &mut Context, link: LinkId) -> Option<()> {
        let is_own = |leg: &Leg| matches!(leg.role, Role::End(_));
        let ready = self.legs.iter().filter(|(_, leg)| self.handed_size < HANDED_MAX && leg.may_send());
        let allowed = ready.filter(|(_, leg)| is_own(leg) || context.may_upload(Class::Repair));
        self.last_turn = allowed.map(|(&label, _)| label).min_by_key(|&label| (label <= self.last_turn, label))?;
        let leg = self.legs.get_mut(&self.last_turn)?;
        let next = leg.queue.pop_front()?;
        leg.queued_size -= next.size();
        // A longer label may have made it too large, which the next peer would hold against this node.
        let Ok(Some(Message::Circuit(cell))) = Message::decode(&mut BytesMut::from(&next.bytes[..])) else {
            return Some(());
        };
        leg.outstanding.push_back(next.wire_size);
        leg.outstanding_size += next.wire_size;
        let (role, size, is_body_batch) = (leg.role, next.size(), next.entries.is_some());
        let credit = match (role, &cell.step) {
            (Role::Carrier { onward, .. }, Step::Carry(message)) => {
                context.spend_on_bodies(next.bytes.len());
                leg.passed(message).zip(Some(onward))
            }
            _ => None,
        };
        let owner = if let Role::End(circuit) = role { Some(circuit) } else { None };
        self.handed.push_back((size, owner.filter(|_| is_body_batch)));
        self.handed_size += size;
        let reason = if let Step::Carry(Message::Bodies { reason, .. }) = cell.step { reason } else { Reason::Pulled };
        let body_batch = BodyBatch { entries: next.entries.unwrap_or_default(), reason, cell: Some(cell) };
        context.outputs.push_back(Output::Serve { link, body_batch });
        if let Some((Step::Credit { passed, window }, (from, label))) = credit {
            // The link's circuits share its queue, so each is to leave room for what the others have there.
            let others = self.legs.iter().filter(|(other, _)| **other != self.last_turn);
            let taken: usize = others.map(|(_, leg)| leg.queued_size).sum();
            let window =
                context.config.max_upload.map_or(window, |cap| window.min(cap.get() / CAPPED_WINDOWS_PER_SECOND));
            let step = Step::Credit { passed, window: window.saturating_sub(2 * taken as u64) };
            context.send(from, Cell { label, step }.into());
        }
        Some(())
    }
}
