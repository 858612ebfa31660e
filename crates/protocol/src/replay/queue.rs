//! What has been asked for, from all peers together, in the order of asking.
//!
//! **Invariant.** Unless the queue is *broken*, every name that it has [considered](Queue::want) is held, or is in a get that has
//! not been handed on yet. Gets are handed on in their order. So a lane that goes through a log without a gap brings no child
//! before its parents, whatever the other lanes do.
//!
//! A get that falls short breaks that. Nothing more is asked for until the queue has drained, and then it forgets what it asked.

use foldhash::fast::SeedableRandomState;
use std::collections::{BTreeMap, HashSet, VecDeque};
use tidewire_transaction::{Slice, Transaction, TransactionId};

use super::Batch;
use crate::context::Context;
use crate::holdings::Holdings;
use crate::wire::Name;
use crate::{Instant, LinkId, Pool, Salt, Unreadable};

/// The transactions that may be asked for and not yet handed on.
const ASKED_MAX: usize = 48_000;
/// The bytes that may have come and wait for an earlier get, before nothing more is asked for. At twice that, it is given up.
const WAITING_MAX: usize = 16 << 20;
/// Beyond so many tags, in about 20 MB, those of the slices in which nothing is outstanding are forgotten. Wrong clocks scatter a
/// log over minutes of stamps, which are then read again.
const TAGS_MAX: usize = 1 << 20;

pub(super) struct Queue {
    /// For the tags of all lists.
    pub salt: Salt,
    hasher: SeedableRandomState,
    known: BTreeMap<Slice, Known>,
    tags: usize,
    gets: VecDeque<Get>,
    /// The number of the first of those. Numbers are never used again.
    first: u64,
    /// How many are asked for, and not yet handed on.
    pub asked: usize,
    waiting: usize,
    pub is_broken: bool,
}

/// What is held or asked for in one slice.
struct Known {
    tags: HashSet<u64, SeedableRandomState>,
    /// The number after that of the last get with any of them.
    asked_until: u64,
}

struct Get {
    link: LinkId,
    asked_at: Instant,
    count: usize,
    batches: VecDeque<Vec<Transaction>>,
    /// Whether all of it has come, once it has ended.
    is_whole: Option<bool>,
}

impl Queue {
    /// Its gets are numbered from `first`.
    pub fn new(context: &mut Context, first: u64) -> Self {
        let (salt, hasher) = (context.new_salt(), context.new_hasher());
        let (known, tags, gets, asked, waiting, is_broken) = Default::default();
        Self { salt, hasher, known, tags, gets, first, asked, waiting, is_broken }
    }

    // Asking.

    pub fn has_room(&self) -> bool {
        !self.is_broken && self.asked < ASKED_MAX && self.waiting < WAITING_MAX
    }

    /// Whether [wanting](Self::want) a name in this slice reads nothing.
    pub fn knows(&self, slice: Slice) -> bool {
        self.known.contains_key(&slice)
    }

    /// Returns whether a name is neither held nor asked for. If so, it has to be in the next [get](Self::push). `None` if that has
    /// to wait, since the pool cannot be read or not `may_ask`.
    pub fn want(
        &mut self,
        holdings: &mut Holdings<impl Pool>,
        name: Name,
        may_ask: impl FnOnce() -> bool,
    ) -> Option<bool> {
        let number = self.next_number();
        let known = match self.known.get_mut(&name.slice) {
            Some(known) => known,
            None => self.load(holdings, name.slice).ok()?,
        };
        if !known.tags.insert(name.tag) {
            return Some(false);
        }
        if !may_ask() {
            known.tags.remove(&name.tag);
            return None;
        }
        known.asked_until = number + 1;
        self.tags += 1;
        Some(true)
    }

    fn load(&mut self, holdings: &mut Holdings<impl Pool>, slice: Slice) -> Result<&mut Known, Unreadable> {
        if self.tags > TAGS_MAX {
            self.known.retain(|_, it| it.asked_until > self.first);
            self.tags = self.known.values().map(|it| 1 + it.tags.len()).sum();
        }
        let (salt, held) = (self.salt, holdings.pool.count(slice) as usize);
        let mut tags = HashSet::with_capacity_and_hasher(2 * held, self.hasher.clone());
        if held > 0 {
            holdings.for_each_entry(slice, |entry| _ = tags.insert(Name::of(&entry.id, &salt).tag))?;
        }
        tags.extend(holdings.orphans.bodies_in(slice).map(|id| Name::of(&id, &salt).tag));
        self.tags += 1 + tags.len();
        Ok(self.known.entry(slice).or_insert(Known { tags, asked_until: 0 }))
    }

    /// So many have been wanted since the last get, and a peer is asked for them. Returns the number of that get.
    pub fn push(&mut self, link: LinkId, asked_at: Instant, count: usize) -> u64 {
        self.asked += count;
        self.gets.push_back(Get { link, asked_at, count, batches: VecDeque::new(), is_whole: None });
        self.next_number() - 1
    }

    /// This has been admitted, or become an orphan, in another way.
    pub fn note_held(&mut self, id: &TransactionId) {
        if let Some(known) = self.known.get_mut(&id.slice()) {
            self.tags += usize::from(known.tags.insert(Name::of(id, &self.salt).tag));
        }
    }

    // What comes.

    /// Takes part of a get. Gives it back if the get has been given up.
    pub fn receive(&mut self, number: u64, bodies: Vec<Transaction>) -> Option<Vec<Transaction>> {
        let size = size(&bodies);
        let Some(get) = self.open(number) else { return Some(bodies) };
        get.batches.extend(Some(bodies).filter(|it| !it.is_empty()));
        self.waiting += size;
        None
    }

    /// A get has ended, or is given up.
    pub fn end(&mut self, number: u64, is_whole: bool) {
        self.open(number).into_iter().for_each(|get| get.is_whole = Some(is_whole));
    }

    fn open(&mut self, number: u64) -> Option<&mut Get> {
        self.gets.get_mut(number.checked_sub(self.first)? as usize).filter(|get| get.is_whole.is_none())
    }

    /// Hands on the next batch in the order of asking, if it has come.
    pub fn pop(&mut self) -> Option<Batch> {
        loop {
            let get = self.gets.front_mut()?;
            self.is_broken |= get.is_whole == Some(false);
            if let Some(bodies) = get.batches.pop_front() {
                self.waiting -= size(&bodies);
                return Some(Batch { link: get.link, asked_at: get.asked_at, bodies, is_in_order: !self.is_broken });
            }
            get.is_whole?;
            (self.first, self.asked) = (self.first + 1, self.asked - get.count);
            self.gets.pop_front();
        }
    }

    /// Returns whether it was broken and has drained. All lanes then have to go back.
    pub fn mend(&mut self) -> bool {
        let has_drained = self.is_broken && self.gets.is_empty();
        if has_drained {
            (self.known, self.tags, self.is_broken) = Default::default();
        }
        has_drained
    }

    // What others may know.

    /// Whether [`Self::pop`] has anything to do.
    pub fn has_ready(&self) -> bool {
        self.gets.front().is_some_and(|get| !get.batches.is_empty() || get.is_whole.is_some())
    }

    pub fn next_number(&self) -> u64 {
        self.first + self.gets.len() as u64
    }

    /// Whether all gets before this number have been handed on, and none has fallen short.
    pub fn has_passed(&self, number: u64) -> bool {
        !self.is_broken && number <= self.first
    }

    pub fn is_asked_in(&self, slice: Slice) -> bool {
        self.known.get(&slice).is_some_and(|it| it.asked_until > self.first)
    }

    /// The peer whose get keeps what others have sent waiting, and whether that takes too much memory.
    pub fn blocker(&self) -> Option<(LinkId, bool)> {
        let first = self.gets.front().filter(|_| self.waiting > 0 && !self.has_ready())?;
        Some((first.link, self.waiting > 2 * WAITING_MAX))
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.asked, self.gets.iter().map(|get| get.count).sum::<usize>());
        assert_eq!(self.waiting, self.gets.iter().flat_map(|get| &get.batches).map(|it| size(it)).sum::<usize>());
        let newest = self.known.last_key_value().map_or(0, |(_, it)| it.asked_until);
        assert!(newest <= self.next_number(), "a name was wanted, and is in no get");
    }
}

fn size(bodies: &[Transaction]) -> usize {
    bodies.iter().map(Transaction::size).sum()
}
