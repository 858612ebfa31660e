//! The pledge as a command reads it, beside a pool that no node has open. It changes nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::path::Path;
use std::{fs, io};
use tidewire_protocol::Stray;
use tidewire_store::{Cursor, Export, Flaw, ReadOnly, Unread};
use tidewire_transaction::{Entry, Slice, TransactionId};

use super::book::{Book, Loss, NO_SLICE, Row};
use super::file::{self, Found, Head, NAME};
use super::{Held, Place, audit};
use crate::state::{Record, network_file, set_aside};
use crate::{SystemClock, WallClock};

/// What a folder says of one of its pools: which transactions no peer is known to hold, and which the pool must have.
///
/// The default is that of a pool without a folder, and says nothing.
#[derive(Clone, Default)]
pub struct Pledged {
    listed: BTreeSet<TransactionId>,
    /// So is all that one of these has, by position and by stamp.
    ranges: Vec<(std::ops::Range<u64>, std::ops::Range<Slice>)>,
    /// But for this.
    held: Held,
    /// Whatever else lies before this position is known to have reached a peer.
    complete_before: u64,
    /// What the pool must have, and has not been [seen](Self::meet) to, each with its position.
    unmet: BTreeMap<TransactionId, (u64, Need)>,
    /// Where a clean stop of 0.2.1 has said that the log ends, until that is met.
    unmet_end: Option<u64>,
    flaw: Option<Flaw>,
}

/// Why the pool must have a transaction.
#[derive(Clone, Copy)]
enum Need {
    /// It shows how far the log has reached. A peer may hold it.
    Last,
    Pledged,
    /// The node knows that damage has taken it.
    Missed,
}

impl Pledged {
    /// For the pool with this tag, which may have been set aside for another. One whose tag is lost passes for the folder's own.
    pub fn read(data_dir: &Path, tag: Option<u32>, is_set_aside: bool) -> Self {
        let (record, _) = Record::load(data_dir, &Default::default(), 0);
        match file::read(&ReadOnly::unlocked(data_dir), record.has_had_a_pledge()) {
            Found::Damaged => Self { flaw: Some(Flaw::Record), ..Self::all_from(Slice(0)) },
            Found::Nothing => Self::of_earlier_release(data_dir, &record, tag.filter(|_| !is_set_aside)),
            Found::Intact(_, book) if is_set_aside => Self::of_former_pool(data_dir, &book),
            Found::Intact(head, _) if tag.is_some_and(|tag| tag != head.pool_tag) => {
                Self { flaw: Some(Flaw::Unkept), ..Self::all_from(Slice(0)) }
            }
            Found::Intact(head, book) => Self::of_present_pool(data_dir, &head, &book),
        }
    }

    /// The same for all that a start would pledge. If the folder is of release 0.2.1, that takes a reading of the pool.
    pub fn read_with(data_dir: &Path, pool: &Export, is_set_aside: bool) -> io::Result<Self> {
        let mut pledged = Self::read(data_dir, pool.tag(), is_set_aside);
        let lifetimes = network_file::recorded(&pool.labels()?, Some(data_dir)).into_iter().map(|it| it.1);
        let lifetime = lifetimes.max_by_key(|it| it.expires_at_ms(0)).unwrap_or_default();
        let (record, _) = Record::load(data_dir, &lifetime, SystemClock.unix_ms());
        let found = file::read(&ReadOnly::unlocked(data_dir), record.has_had_a_pledge());
        if matches!(found, Found::Nothing) && record.has_had_peers && !is_set_aside {
            // For each slice of time, the first position that was admitted in it.
            let mut firsts = BTreeMap::new();
            pool.read_in_detail(|it| {
                firsts.entry(Slice::containing(it.admitted_at_ms)).or_insert(it.position);
                ControlFlow::Continue(())
            });
            let last_ms = || firsts.last_key_value().map_or(0, |(slice, _)| slice.start_ms());
            let since_ms = audit::unrecorded_since_ms(data_dir, &record.saved, &lifetime, last_ms);
            let first = since_ms.and_then(|ms| firsts.range(Slice::containing(ms)..).map(|(_, &it)| it).min());
            pledged.ranges.extend(first.map(|first| (first..u64::MAX, Slice(0)..NO_SLICE)));
        }
        Ok(pledged)
    }

    /// All the dead letters that have come of a folder were stamped before this slice. An import may have saved what has `expired`.
    pub(crate) fn letters_before(data_dir: &Path, expired: Slice) -> Slice {
        let Found::Intact(head, book) = file::read(&ReadOnly::unlocked(data_dir), false) else { return Slice(0) };
        let oldest_ms = Self::of_present_pool(data_dir, &head, &book).oldest_ms();
        head.filed_before.max(if oldest_ms.is_some_and(|it| it < expired.start_ms()) { expired } else { Slice(0) })
    }

    fn all_from(first: Slice) -> Self {
        Self { ranges: vec![(0..u64::MAX, first..NO_SLICE)], ..Self::default() }
    }

    fn of_earlier_release(data_dir: &Path, Record { saved, .. }: &Record, tag: Option<u32>) -> Self {
        let note = fs::read_to_string(data_dir.join(NAME)).unwrap_or_default();
        let end = tag.and_then(|tag| note.strip_prefix(&network_file::text_of_tag(tag))?.trim().parse::<Cursor>().ok());
        let pledged = Stray::first_slice_of(&saved.strays).map(Self::all_from).unwrap_or_default();
        Self { unmet_end: end.map(Cursor::position).filter(|&it| it > 0), ..pledged }
    }

    fn of_present_pool(data_dir: &Path, head: &Head, book: &Book) -> Self {
        let identities = audit::identities(data_dir);
        let is_same_file = head.identities[0] == identities[0];
        let may_lag = head.may_lag(audit::this_boot(), is_same_file);
        let may_have_gone_back = Place::of(data_dir).map_or(true, |it| head.may_have_gone_back(&it, is_same_file));
        let spans = book.spans.iter().map(|span| (span.positions.clone(), span.slices.clone()));
        let doubts = [&book.vanished, &book.damaged].map(|slices| (0..u64::MAX, slices.clone()));
        let unwritten = (may_lag || may_have_gone_back).then_some((head.knows_before()..u64::MAX, Slice(0)..NO_SLICE));
        // The mark stands for what has vanished, and removing that gives it up.
        let rows = book.rows.iter().filter(|row| row.loss != Some(Loss::Vanished));
        let rows = rows.map(|row| (row.entry, if row.loss.is_some() { Need::Missed } else { Need::Pledged }));
        let is_copy = may_lag && is_same_file && head.identities[1] != identities[1];
        Self {
            listed: undelivered(&[&book.rows[..], &head.awaited.rows].concat()),
            ranges: spans.chain(doubts).chain(unwritten).collect(),
            held: head.held.clone(),
            complete_before: head.knows_before(),
            unmet: needs(head.last.map(|last| (last, Need::Last)).into_iter().chain(rows)),
            unmet_end: None,
            flaw: is_copy.then_some(Flaw::Unkept).or((!book.damaged.is_empty()).then_some(Flaw::Missed)),
        }
    }

    /// The positions in the book are another pool's, but for those of what has vanished.
    fn of_former_pool(data_dir: &Path, book: &Book) -> Self {
        let sought = book
            .sought
            .as_ref()
            .map_or((0..u64::MAX, book.vanished.clone()), |it| (it.positions.clone(), it.slices.clone()));
        let is_marked = data_dir.join(set_aside::MARK).exists();
        let vanished = book.rows.iter().filter(|row| row.loss == Some(Loss::Vanished) && !is_marked);
        Self {
            listed: undelivered(&book.rows),
            ranges: vec![sought, (0..u64::MAX, book.damaged.clone())],
            complete_before: u64::MAX,
            unmet: needs(vanished.map(|row| (row.entry, Need::Pledged))),
            ..Self::default()
        }
    }

    /// Whether the node has answered for what lies at this position, and knows of no peer that holds it.
    pub fn covers(&self, id: &TransactionId, position: u64) -> bool {
        let is_in_range = self.ranges.iter().any(|it| it.0.contains(&position) && it.1.contains(&id.slice()));
        self.listed.contains(id) || is_in_range && !self.held.covers(id.slice(), position)
    }

    /// Whether it has come from a peer, or a peer has been seen to hold it.
    pub fn is_delivered(&self, id: &TransactionId, position: u64) -> bool {
        position < self.complete_before && !self.covers(id, position)
    }

    /// The earliest stamp that it may cover.
    pub fn oldest_ms(&self) -> Option<u64> {
        let ranges = self.ranges.iter().filter(|(positions, slices)| positions.end < u64::MAX && !slices.is_empty());
        ranges.map(|(_, slices)| slices.start.start_ms()).chain(self.listed.first().map(|id| id.created_ms)).min()
    }

    /// The pool has this.
    pub fn meet(&mut self, id: &TransactionId, position: u64) {
        self.unmet.remove(id);
        self.unmet_end.take_if(|end| *end <= position);
    }

    /// What is wrong, once all of the pool has been [met](Self::meet). Damage that the reading has found explains any loss.
    pub fn flaw(&self, pool: &Export, has_met_damage: bool) -> Option<(String, Flaw)> {
        let has_expired = |position: u64, stamped_from| {
            pool.has_cleared_away(Unread { after: position.saturating_sub(1), admitted_from_ms: 0, stamped_from })
        };
        let damaged_before = pool.damaged_before();
        // A run that has admitted nothing ends just before its own segment.
        let end = self
            .unmet_end
            .filter(|&it| !pool.has_segment_beyond(it))
            .map(|position| (Slice(0), (position, Need::Last)));
        let unmet = self.unmet.iter().map(|(id, need)| (id.slice(), *need)).chain(end);
        let flaws = unmet.filter_map(|(slice, (position, need))| match need {
            Need::Missed => Some(Flaw::Missed),
            _ if has_met_damage || has_expired(position, slice) => None,
            Need::Last if position < damaged_before => None,
            // The node may have stopped before its pledge had heard of that.
            Need::Pledged if position < damaged_before => Some(Flaw::Missed),
            _ => Some(Flaw::Unkept),
        });
        flaws.chain(self.flaw).max_by_key(|flaw| flaw.is_damage()).map(|flaw| (NAME.into(), flaw))
    }
}

fn undelivered(rows: &[Row]) -> BTreeSet<TransactionId> {
    rows.iter().filter(|row| !row.is_delivered).map(|row| row.entry.id).collect()
}

fn needs(entries: impl Iterator<Item = (Entry, Need)>) -> BTreeMap<TransactionId, (u64, Need)> {
    entries.map(|(entry, need)| (entry.id, (entry.position, need))).collect()
}
