//! Looking for what has expired in the pledge, and is not in the pool: in a pool that is set aside, or a file in quarantine.
//!
//! Those can only be read from end to end, which may take minutes. So a thread of its own does, and brings the oldest 16 MiB.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use tidewire_store::{Export, Exported, Flaw};
use tidewire_transaction::{Entry, Slice, Transaction, TransactionId};

use super::book::{NO_SLICE, Span};

const FOUND_BYTES_MAX: usize = 16 << 20;
/// A search for the same is made again after so long, and so many times as long as the last has taken.
const REST_MIN: Duration = Duration::from_secs(2);
const REST_FACTOR: u32 = 20;

/// Opens those files, as they are now.
pub(super) type Sources = Arc<dyn Fn() -> Vec<Export> + Send + Sync>;

#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct Wanted {
    pub ids: BTreeSet<TransactionId>,
    pub span: Option<Span>,
}

#[derive(Default)]
pub(super) struct Find {
    /// By slice, and then in the order of their log.
    pub found: BTreeMap<(Slice, u64, TransactionId), Transaction>,
    /// From this slice on, some are left out for want of memory.
    pub complete_before: Slice,
    /// There was something to read, and all of it could be.
    pub is_thorough: bool,
    took: Duration,
}

pub(super) struct Search {
    sources: Sources,
    wanted: Wanted,
    running: Option<JoinHandle<Find>>,
    /// With when it is out of date.
    last: Option<(Find, Instant)>,
}

impl Search {
    pub fn new(sources: Sources) -> Self {
        Self { sources, wanted: Wanted::default(), running: None, last: None }
    }

    /// What the files have of all that is wanted, once that is known. What is stamped before `due_before` is needed now.
    pub fn poll(&mut self, now: Instant, wanted: Wanted, due_before: Slice) -> Option<&mut Find> {
        if let Some(find) = self.running.take_if(|it| it.is_finished()).and_then(|it| it.join().ok()) {
            let stale_at = now + REST_MIN.max(REST_FACTOR * find.took);
            return Some(&mut self.last.insert((find, stale_at)).0).filter(|_| self.wanted.includes(&wanted));
        }
        let is_spent = |find: &Find| find.complete_before < due_before && find.found.is_empty();
        self.last.take_if(|(find, stale_at)| now >= *stale_at || is_spent(find) || !self.wanted.includes(&wanted));
        if self.last.is_none() && self.running.is_none() {
            let sources = self.sources.clone();
            self.wanted = wanted.clone();
            self.running = thread::Builder::new().name("search".into()).spawn(move || search(&sources(), &wanted)).ok();
        }
        self.last.as_mut().map(|(find, _)| find)
    }

    /// Frees what it has brought.
    pub fn rest(&mut self, now: Instant) {
        self.last.take_if(|(_, stale_at)| now >= *stale_at);
    }

    #[cfg(test)]
    pub fn wait(&self) {
        while self.running.as_ref().is_some_and(|it| !it.is_finished()) {
            thread::yield_now();
        }
    }
}

impl Wanted {
    fn includes(&self, other: &Self) -> bool {
        let has = |span: &Span| {
            self.span.as_ref().is_some_and(|own| {
                own.positions == span.positions
                    && own.slices.start <= span.slices.start
                    && span.slices.end <= own.slices.end
            })
        };
        self.ids.is_superset(&other.ids) && other.span.iter().all(has)
    }
}

fn search(sources: &[Export], Wanted { ids, span }: &Wanted) -> Find {
    let (began, mut bytes) = (Instant::now(), 0);
    let mut find = Find { complete_before: NO_SLICE, is_thorough: !sources.is_empty(), ..Find::default() };
    for source in sources {
        let flaws = source.read_in_detail(|Exported { transaction, position, .. }| {
            let (id, size) = (*transaction.id(), transaction.size());
            let is_wanted = ids.contains(&id) || span.iter().any(|it| it.includes(&Entry { id, position, size: 0 }));
            if is_wanted && id.slice() < find.complete_before {
                let is_new = find.found.insert((id.slice(), position, id), transaction.detached()).is_none();
                bytes += size * usize::from(is_new);
            }
            // Whole slices go, but never the only one, or no search would get beyond it.
            while bytes > FOUND_BYTES_MAX
                && let Some(&(last, ..)) = find.found.keys().next_back()
                && find.found.keys().next().is_some_and(|first| first.0 < last)
            {
                bytes -= find
                    .found
                    .split_off(&(last, 0, TransactionId { created_ms: 0, hash: [0; 32] }))
                    .values()
                    .map(Transaction::size)
                    .sum::<usize>();
                find.complete_before = last;
            }
            ControlFlow::Continue(())
        });
        find.is_thorough &= flaws.iter().all(|(_, flaw)| *flaw != Flaw::Unreadable);
    }
    Find { took: began.elapsed(), ..find }
}
