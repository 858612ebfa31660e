//! Children that have come in a chunk before a parent has in an earlier one.
//!
//! The orphanage would file each under its parent, and account for it. Here a slice's children stay in the order in which they
//! came, which has parents first, and are looked at again once their sender has nothing older to send. If a parent is missing
//! even then, they wait for other senders' older children, and then for their sender to be asked again. The rest become orphans.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tidewire_transaction::{Slice, Transaction, TransactionId};

use crate::{Instant, LinkId};

/// Beyond this memory, the oldest are handed on as they are. Only a peer that sends more than it was expected to gets it there.
const SIZE_MAX: usize = 32 << 20;
/// What a child takes beside its bytes.
const OVERHEAD: usize = size_of::<Transaction>() + 24;
/// For how long children wait for other senders' older ones.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Early {
    senders: BTreeMap<LinkId, Sender>,
    size: usize,
}

/// It has at least one child.
#[derive(Default)]
struct Sender {
    /// Each with when the first came.
    slices: BTreeMap<Slice, (Instant, VecDeque<Transaction>)>,
    stage: Stage,
}

/// How far a sender's oldest children have come.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    New,
    /// They wait for older ones, until then at the latest.
    Yielding(Instant),
    /// It has been asked again for their parents.
    Sought,
}

/// Some of those in one slice.
pub(crate) struct Children {
    pub link: LinkId,
    pub bodies: Vec<Transaction>,
    pub(super) slice: Slice,
    came_at: Instant,
    stage: Stage,
}

fn size(bodies: &[Transaction]) -> usize {
    bodies.iter().map(|body| body.size() + OVERHEAD).sum()
}

impl Early {
    pub fn size(&self) -> usize {
        self.size
    }

    pub fn add(&mut self, now: Instant, link: LinkId, bodies: &[Transaction]) {
        self.size += size(bodies);
        for body in bodies {
            let list = self.senders.entry(link).or_default().slices.entry(body.id().slice());
            // It would otherwise keep its whole message in memory.
            list.or_insert((now, VecDeque::new())).1.push_back(body.detached());
        }
    }

    /// The sender of the oldest that have nothing left to wait for. `cursor` gives the oldest slice that a peer has yet to send.
    pub fn ripe(&self, now: Instant, cursor: impl Fn(LinkId) -> Option<Slice>) -> Option<LinkId> {
        let (_, _, oldest) = self.firsts().min()?;
        let is_ripe = |&(slice, _, link): &(Slice, Instant, LinkId)| match self.senders[&link].stage {
            _ if self.size > SIZE_MAX => true,
            Stage::Yielding(until) => link == oldest || now >= until,
            Stage::New | Stage::Sought => cursor(link).is_none_or(|cursor| cursor >= slice),
        };
        self.firsts().filter(is_ripe).min().map(|(_, _, link)| link)
    }

    /// Takes at most so many of a sender's oldest.
    pub fn take(&mut self, link: LinkId, count: usize) -> Option<Children> {
        let sender = self.senders.get_mut(&link)?;
        let mut list = sender.slices.first_entry()?;
        let (slice, (came_at, bodies)) = (*list.key(), list.get_mut());
        let stage = std::mem::take(&mut sender.stage);
        let stage = if self.size > SIZE_MAX { Stage::Sought } else { stage };
        let children = Children {
            link,
            bodies: bodies.drain(..count.min(bodies.len())).collect(),
            slice,
            came_at: *came_at,
            stage,
        };
        if bodies.is_empty() {
            list.remove();
        }
        self.senders.retain(|_, sender| !sender.slices.is_empty());
        self.size -= size(&children.bodies);
        Some(children)
    }

    /// These still lack a parent. Returns whether their sender is to be asked again, or else them, if it has been.
    pub fn put_back(&mut self, now: Instant, children: Children) -> Result<bool, Children> {
        let Children { link, slice, came_at, .. } = children;
        let stage = match children.stage {
            Stage::New if self.firsts().any(|first| first < (slice, came_at, link)) => Stage::Yielding(now + PATIENCE),
            Stage::New | Stage::Yielding(_) => Stage::Sought,
            Stage::Sought => {
                // Most likely the next descend from these.
                self.senders.entry(link).and_modify(|sender| sender.stage = Stage::Sought);
                return Err(children);
            }
        };
        self.size += size(&children.bodies);
        let sender = self.senders.entry(link).or_default();
        let (_, list) = sender.slices.entry(slice).or_insert((came_at, VecDeque::new()));
        children.bodies.into_iter().rev().for_each(|body| list.push_front(body));
        sender.stage = stage;
        Ok(stage == Stage::Sought)
    }

    pub fn ids_in(&self, slice: Slice) -> impl Iterator<Item = &TransactionId> {
        let lists = self.senders.values().filter_map(move |sender| sender.slices.get(&slice));
        lists.flat_map(|(_, bodies)| bodies).map(Transaction::id)
    }

    /// Each sender's oldest slice, and when its first child came.
    fn firsts(&self) -> impl Iterator<Item = (Slice, Instant, LinkId)> {
        let first = |(&link, sender): (&LinkId, &Sender)| {
            sender.slices.first_key_value().map(|(&slice, &(came_at, _))| (slice, came_at, link))
        };
        self.senders.iter().filter_map(first)
    }
}
