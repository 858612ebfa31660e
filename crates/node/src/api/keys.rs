//! The keys that a network's rule gives transactions, and where in the log a key is not.
//!
//! The pool has no index by key, so a client that resumes has the log searched from its cursor on. After a restart all
//! waiters do so at once, and if each read the log for itself they would fall further behind with every second. So
//! whoever reads a range leaves a filter of the keys in it, and the others skip the ranges that lack theirs.

use data_encoding::HEXLOWER_PERMISSIVE;
use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use tidewire_store::{Admission, Admissions, Cursor, Progress};
use tidewire_transaction::Transaction;

use super::Api;
use super::answer::Problem;
use super::sieve::KeySet;
use super::waiters::Topic;
use crate::Validator;

/// Ten minutes of the peak. Beyond it, the filters that were made first are dropped.
const FILTERS_SIZE_MAX: usize = 16 << 20;
/// A filter of fewer keys takes in the range that follows it.
const FILTER_KEYS_MIN: usize = 1024;
const FILTER_OVERHEAD: usize = 128;

pub(crate) struct Keys {
    rule: Arc<dyn Validator>,
    key_size: usize,
    filters: Mutex<Filters>,
}

#[derive(Default)]
struct Filters {
    /// By the position after which their range begins.
    by_start: BTreeMap<u64, Filter>,
    oldest_first: VecDeque<u64>,
    size: usize,
}

struct Filter {
    end: Cursor,
    /// In ascending order.
    hashes: Vec<u32>,
}

impl Api {
    pub(super) fn require_keys(&self) -> Result<&Keys, Problem> {
        self.keys.as_ref().ok_or_else(|| Problem::invalid("this network's rule gives no keys"))
    }
}

impl Keys {
    pub fn given_by(rule: Arc<dyn Validator>) -> Option<Self> {
        Some(Self { key_size: rule.key_size()?, rule, filters: Mutex::default() })
    }

    pub(super) fn parse(&self, hex: &str) -> Result<Vec<u8>, Problem> {
        let bytes = HEXLOWER_PERMISSIVE.decode(hex.as_bytes()).ok().filter(|bytes| bytes.len() == self.key_size);
        let wrong = || Problem::invalid(format_args!("a key on this network is {} hex digits", 2 * self.key_size));
        bytes.ok_or_else(wrong)
    }

    pub(super) fn size(&self) -> usize {
        self.key_size
    }

    pub(super) fn bytes_of<'a>(&self, transaction: &'a Transaction) -> Option<Cow<'a, [u8]>> {
        self.rule.key(transaction)
    }

    pub(super) fn is_among(&self, set: &KeySet, admission: &Admission) -> bool {
        self.rule.key(&admission.transaction).is_some_and(|key| set.contains(&key))
    }

    /// Skips what is known to lack these topics, which are the set's, and then reads a step. May wait for the disk.
    pub(super) fn search(&self, log: &mut Admissions, set: &KeySet, topics: &[Topic]) -> (Vec<Admission>, Progress) {
        let mut start = log.cursor();
        while let Some(end) = self.end_of_absence(start, topics)
            && log.skip_to(end)
        {
            start = end;
        }
        let mut found = Vec::new();
        let progress = log.read(&mut found);
        let end = log.cursor();
        if start.is_straight() && end.is_straight() {
            self.record(start, end, &found);
        }
        found.retain(|admission| self.is_among(set, admission));
        found.shrink_to_fit();
        // Thousands of payees must not each keep the buffer that a payment was read into.
        found.iter_mut().for_each(|admission| admission.transaction = admission.transaction.detached());
        (found, progress)
    }

    /// These are all the admissions in a range.
    pub(super) fn record(&self, start: Cursor, end: Cursor, found: &[Admission]) {
        if start.position() >= end.position() || self.filters().covering(start).is_some() {
            return;
        }
        let keys = found.iter().filter_map(|admission| self.rule.key(&admission.transaction));
        let hashes = keys.map(|key| Topic::of_key(&key).0 as u32).collect();
        self.filters().add(start, Filter { end, hashes });
    }

    fn end_of_absence(&self, start: Cursor, topics: &[Topic]) -> Option<Cursor> {
        let lacks_all = |it: &&Filter| topics.iter().all(|topic| it.hashes.binary_search(&(topic.0 as u32)).is_err());
        self.filters().covering(start).filter(lacks_all).map(|it| it.end)
    }

    fn filters(&self) -> MutexGuard<'_, Filters> {
        self.filters.lock().expect("panics abort")
    }
}

impl Filters {
    /// The filter for what follows this cursor.
    fn covering(&self, cursor: Cursor) -> Option<&Filter> {
        let (_, filter) = self.by_start.range(..=cursor.position()).next_back()?;
        (filter.end.position() > cursor.position()).then_some(filter)
    }

    fn add(&mut self, start: Cursor, mut filter: Filter) {
        // Only its end says that a filter lacks what was hidden, and has to be passed over once that is back.
        let is_continued = |earlier: &Filter| {
            earlier.end == start && filter.end.remembers_hidden_of(start) && earlier.hashes.len() < FILTER_KEYS_MIN
        };
        let earlier = self.by_start.range(..start.position()).next_back().filter(|(_, it)| is_continued(it));
        let start = earlier.map_or(start.position(), |(start, earlier)| {
            filter.hashes = [&earlier.hashes[..], &filter.hashes].concat();
            *start
        });
        filter.hashes.sort();
        self.size += filter.size();
        match self.by_start.insert(start, filter) {
            Some(replaced) => self.size -= replaced.size(),
            None => self.oldest_first.push_back(start),
        }
        while let Some(oldest) = self.oldest_first.pop_front_if(|_| self.size > FILTERS_SIZE_MAX) {
            self.size -= self.by_start.remove(&oldest).map_or(0, |filter| filter.size());
        }
    }
}

impl Filter {
    fn size(&self) -> usize {
        FILTER_OVERHEAD + self.hashes.capacity() * size_of::<u32>()
    }
}
