//! The children that peers sent before a parent, with running accounts of them.
//!
//! A heal parks tens of thousands, just when the processor is short. So no routine question walks over them all.

use std::collections::{BTreeMap, BTreeSet};
use tidewire_transaction::{Slice, Transaction, TransactionId};

use super::Source;
use super::waiting::{Child, Waiting};
use crate::{Instant, LinkId, Stretch};

/// What is noted about a peer's transaction that waits for a parent.
#[derive(Clone, Copy)]
pub(crate) struct Note {
    pub source: Source,
    /// How often its sender has been asked for its parents.
    pub asked: u8,
    /// When it is next to be looked into.
    pub due_at: Instant,
    /// The serial number of the last request, to any peer, before it was parked.
    pub last_request: u64,
}

/// The memory that one peer's children take.
#[derive(Default, Clone, Copy)]
pub(crate) struct Share {
    pub all: usize,
    /// Leaving out a backlog, which the node asked for and paces by itself.
    pub live: usize,
}

#[derive(Default)]
pub(crate) struct Parked {
    children: Waiting<Note>,
    agenda: BTreeSet<(Instant, TransactionId)>,
    /// For each slice, the children whose parents have not had to be asked for.
    unasked: BTreeMap<Slice, u64>,
    shares: BTreeMap<LinkId, Share>,
}

impl Parked {
    pub fn children(&self) -> &Waiting<Note> {
        &self.children
    }

    pub fn share(&self, link: LinkId) -> Share {
        self.shares.get(&link).copied().unwrap_or_default()
    }

    pub fn shares(&self) -> impl Iterator<Item = (LinkId, Share)> {
        self.shares.iter().map(|(&link, &share)| (link, share))
    }

    /// A child whose parent had to be asked for may be a forgery, and counting those would hide as many misses.
    pub fn credible_in(&self, stretch: Stretch) -> u64 {
        self.unasked.range(stretch.start..stretch.end).map(|(_, count)| count).sum()
    }

    /// The children that are to be looked into by now. Each stays so until it is [put off](Self::put_off).
    pub fn due(&self, now: Instant) -> Vec<TransactionId> {
        self.agenda.iter().take_while(|(due_at, _)| *due_at <= now).map(|&(_, id)| id).collect()
    }

    /// Files a child that is not yet parked.
    pub fn add(&mut self, transaction: &Transaction, awaited: TransactionId, note: Note, since: Instant) {
        let (id, size) = (*transaction.id(), self.children.add(transaction, awaited, note, since));
        self.agenda.insert((note.due_at, id));
        if note.asked == 0 {
            *self.unasked.entry(id.slice()).or_default() += 1;
        }
        if let Some(link) = note.source.link() {
            let share = self.shares.entry(link).or_default();
            share.all += size;
            share.live += if note.source.is_backlog() { 0 } else { size };
        }
    }

    pub fn put_off(&mut self, id: &TransactionId, until: Instant, has_asked: bool) {
        let Some(Child { note, .. }) = self.children.get_mut(id) else { return };
        self.agenda.remove(&(note.due_at, *id));
        self.agenda.insert((until, *id));
        let is_first_ask = has_asked && note.asked == 0;
        (note.due_at, note.asked) = (until, note.asked + u8::from(has_asked));
        if is_first_ask {
            self.discount(id.slice());
        }
    }

    pub fn remove(&mut self, id: &TransactionId) {
        self.children.remove(id).inspect(|child| self.write_off(child));
    }

    /// Takes out the children that are filed under this parent.
    pub fn remove_children_of(&mut self, parent: &TransactionId) -> Vec<Child<Note>> {
        let children = self.children.remove_children_of(parent);
        children.iter().for_each(|child| self.write_off(child));
        children
    }

    fn write_off(&mut self, child: &Child<Note>) {
        let (id, note) = (*child.transaction.id(), child.note);
        self.agenda.remove(&(note.due_at, id));
        if note.asked == 0 {
            self.discount(id.slice());
        }
        let Some(link) = note.source.link() else { return };
        let share = self.shares.get_mut(&link).expect("every child is in its sender's share");
        share.all -= child.size();
        share.live -= if note.source.is_backlog() { 0 } else { child.size() };
        if share.all == 0 {
            self.shares.remove(&link);
        }
    }

    fn discount(&mut self, slice: Slice) {
        let count = self.unasked.get_mut(&slice).expect("every unasked child is counted");
        *count -= 1;
        if *count == 0 {
            self.unasked.remove(&slice);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use std::time::Duration;

    proptest! {
        #[test]
        fn the_accounts_agree_with_the_children(steps in prop::collection::vec((0..5, 0..12u64, 0..3u64), 1..100)) {
            let (mut parked, at) = (Parked::default(), |seconds| Instant::from_start(Duration::from_secs(seconds)));
            for (kind, number, other) in steps {
                let parent = TransactionId { created_ms: number % 4, hash: [0; 32] };
                let child = Transaction::new(10 + number * 30, &[parent], b"").unwrap();
                let source = if number < 6 { Source::Flood(LinkId(other)) } else { Source::CatchUp(LinkId(other)) };
                match kind {
                    0 => parked.remove(child.id()),
                    1 => drop(parked.remove_children_of(&parent)),
                    2 => parked.put_off(child.id(), at(other), other > 0),
                    _ if parked.children.contains(child.id()) => {}
                    _ => parked.add(&child, parent, Note { source, asked: 0, due_at: at(other), last_request: 0 }, at(0)),
                }
                let those = |is: fn(&Note) -> bool| parked.children.iter().filter(move |child| is(&child.note));
                let everything = Stretch { start: Slice(0), end: Stretch::END_MAX };
                prop_assert_eq!(parked.credible_in(everything), those(|note| note.asked == 0).count() as u64);
                prop_assert_eq!(parked.due(at(0)).len(), those(|note| note.due_at == Instant::default()).count());
                prop_assert_eq!(parked.agenda.len(), those(|_| true).count());
                let sum = |of: fn(Share) -> usize| parked.shares().map(|(_, share)| of(share)).sum::<usize>();
                prop_assert_eq!(sum(|share| share.all), parked.children.size());
                let live: usize = those(|note| !note.source.is_backlog()).map(Child::size).sum();
                prop_assert_eq!(sum(|share| share.live), live);
            }
        }
    }
}
