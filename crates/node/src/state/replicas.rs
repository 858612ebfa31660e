//! The *replicas*: the peers that have had all of the pool, and how far. Only they can show that a loss without IDs is back.
//!
//! Any other peer may never have had what is lost, and a count can be made up by other transactions. So the stamps of such a loss are
//! in doubt until the node has all that one replica does, and that doubts none of them itself. The loss may be
//! [damage](Store::unproven_loss), or a whole pool that has been [replaced](super::set_aside).
//!
//! A peer becomes a replica once comparisons show that it has all that the pool had when they linked. It stays *current* until
//! the log grows while it is away and another peer is linked. What the node accepts with no peer, its [pledge](super::pledge) answers for.

mod file;
#[cfg(test)]
mod tests;

use rangemap::RangeSet;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::Path;
use tidewire_protocol::{LinkId, LinkedPeer};
use tidewire_store::{Store, UnnamedLoss};
use tidewire_transaction::{Lifetime, Slice};
use tracing::{info, warn};

use super::{Record, SetAside, hull, set_aside};
pub(super) use file::NAME;
use file::Writer;

/// Those that left first make room.
const REPLICAS_MAX: usize = 1024;
/// A peer whose agreements lie in more pieces begins anew.
const PIECES_MAX: usize = 256;
const CURRENT: u64 = u64::MAX;
/// Stands for every peer that the node dials, in a folder from a release that kept no list.
const ANY_DIALLED: u64 = 0;

pub(crate) struct Replicas {
    list: List,
    /// It differs from the file in more than its `reach`.
    is_unsaved: bool,
    writer: Writer,
    /// The node has never had a peer, so its pledge has all that its pool does.
    has_had_no_peer: bool,
    /// As of the last review.
    has_peers: bool,
    lifetime: Lifetime,
    earlier_pool: SetAside,
    candidates: BTreeMap<LinkId, Candidate>,
    /// As of the last review.
    doubt: Range<Slice>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
struct List {
    /// The pool's tag, and when it was last marked as having vanished.
    pool: (u64, u64),
    /// The pool has taken the place of another, and may lack something of that.
    is_replaced: bool,
    /// Where the last unproven damage was found.
    found_at: Option<u64>,
    /// Where the log ended when the node last had a peer.
    reach: u64,
    /// What is stamped earlier had expired when a peer last came that was no current replica.
    missed_before_ms: u64,
    /// By each of their [names](names_of).
    replicas: BTreeMap<u64, Replica>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Replica {
    /// It has had all before this position that any peer had.
    until: u64,
    /// It has had all that is in doubt.
    can_vouch: bool,
}

/// A linked peer that is no current replica.
#[derive(Default)]
struct Candidate {
    /// It has to agree before this slice, which was the present when it was first seen.
    end: Option<Slice>,
    agreed: RangeSet<Slice>,
}

impl Replicas {
    /// Call it after the pledge has been opened, which marks a pool that has gone back.
    pub fn open(
        data_dir: &Path,
        store: &Store,
        record: &Record,
        (lifetime, now_ms): (&Lifetime, u64),
    ) -> io::Result<Self> {
        let pool = (store.tag().into(), set_aside::marked_at(data_dir));
        let saved = file::read(data_dir);
        let has_had_no_peer = saved.is_none() && !record.has_had_peers;
        let unknown = record.has_had_peers.then_some((ANY_DIALLED, Replica { until: CURRENT, can_vouch: false }));
        let mut list =
            saved.clone().unwrap_or_else(|| List { pool, replicas: unknown.into_iter().collect(), ..List::default() });
        if pool.0 != list.pool.0 || pool.1 > list.pool.1 {
            list.note_loss(CURRENT);
            // Their positions were the other pool's.
            list.replicas.values_mut().filter(|it| it.until != CURRENT).for_each(|it| it.until = 0);
            (list.pool, list.is_replaced, list.found_at, list.reach) = (pool, true, None, 0);
        }
        let latest_ms = now_ms.max(record.saved.time_ms.unwrap_or(0)).saturating_add(2 * lifetime.max_clock_error_ms);
        store.bound_losses(Slice::containing(latest_ms).next());
        let mut replicas = Self {
            is_unsaved: !has_had_no_peer && saved.as_ref() != Some(&list),
            earlier_pool: if list.is_replaced {
                SetAside::find(data_dir, lifetime, now_ms)
            } else {
                SetAside::default()
            },
            list,
            writer: Writer::start(data_dir)?,
            has_had_no_peer,
            has_peers: false,
            lifetime: *lifetime,
            candidates: BTreeMap::new(),
            doubt: Slice(0)..Slice(0),
        };
        replicas.review_losses(store, now_ms);
        Ok(replicas)
    }

    /// From the first to the last slice that may lack something without an ID.
    pub fn doubt(&self) -> Range<Slice> {
        self.doubt.clone()
    }

    /// Whether a peer has come that may never have had this stamp, and too late to get it.
    pub fn has_newcomer_without(&self, created_ms: u64) -> bool {
        created_ms < self.list.missed_before_ms
    }

    /// Takes in what the store has found, and returns that. Call it at each tick, before the protocol hears of the damage.
    pub fn review_losses(&mut self, store: &Store, now_ms: u64) -> Option<UnnamedLoss> {
        let mut loss = store.unproven_loss();
        if let Some(loss) = loss.take_if(|_| self.has_had_no_peer) {
            store.settle_loss(&loss, true);
        }
        let (old, list) = ((self.list.found_at, self.list.is_replaced), &mut self.list);
        list.is_replaced &= self.earlier_pool.is_there();
        if let Some(loss) = loss.as_ref().filter(|it| Some(it.found_at) != list.found_at) {
            list.note_loss(loss.positions.end);
        }
        list.found_at = loss.as_ref().map(|it| it.found_at);
        self.is_unsaved |= old != (list.found_at, list.is_replaced);

        let replaced_before_ms = if list.is_replaced { self.earlier_pool.unproven_before_ms(now_ms) } else { 0 };
        let replaced = Slice(0)..Slice(replaced_before_ms.div_ceil(Slice::MS));
        let doubt = loss.iter().map(|it| it.slices.clone()).fold(replaced, hull);
        if std::mem::replace(&mut self.doubt, doubt).is_empty() && !self.doubt.is_empty() {
            warn!(
                "the pool has lost transactions whose IDs are not known; it denies none until an earlier peer has made up for them"
            );
        }
        loss
    }

    /// A peer has been found to hold all that the pool does in these slices.
    pub fn note_agreement(&mut self, link: LinkId, slices: Range<Slice>) {
        if let Some(Candidate { agreed, .. }) = self.candidates.get_mut(&link).filter(|_| !slices.is_empty()) {
            if agreed.len() >= PIECES_MAX {
                agreed.clear();
            }
            agreed.insert(slices);
        }
    }

    /// Brings the list up to date with the linked peers, and where the log ends. Call it at each tick.
    pub fn review_peers(&mut self, peers: &[LinkedPeer], store: &Store, (log_end, now_ms): (u64, u64)) {
        let (list, mut candidates, mut present) = (&mut self.list, BTreeMap::new(), Vec::new());
        for peer in peers.iter().filter(|it| names_of(it).next().is_some()) {
            let is_current = names_of(peer).any(|name| list.replicas.get(&name).is_some_and(|it| it.until == CURRENT));
            // A full peer does not take what comes.
            if !is_current || peer.is_full {
                let mut candidate = self.candidates.remove(&peer.link).unwrap_or_else(|| {
                    list.missed_before_ms = list.missed_before_ms.max(self.lifetime.oldest_alive_ms(now_ms));
                    self.is_unsaved |= !is_current;
                    Candidate::default()
                });
                let wanted = Slice(0)..*candidate.end.get_or_insert(Slice::containing(now_ms).next());
                let holds_any = |gap: Range<Slice>| store.first_slice_from(gap.start).is_some_and(|it| it < gap.end);
                if candidate.agreed.gaps(&wanted).any(holds_any) {
                    candidates.insert(peer.link, candidate);
                    continue;
                }
            }
            present.extend(names_of(peer));
        }
        let has_peers = !(present.is_empty() && candidates.is_empty());
        self.is_unsaved |= std::mem::replace(&mut self.has_peers, has_peers) != has_peers;
        self.is_unsaved |= has_peers && list.note_linked(present, log_end);
        self.has_had_no_peer &= !has_peers;
        self.candidates = candidates;
        self.save();
    }

    /// Ends the doubt if one of these peers can. `loss` is that of this tick, and the pledge may be `lacking` some of it.
    pub fn end_doubt(&mut self, peers: &[LinkedPeer], store: &Store, loss: Option<UnnamedLoss>, is_lacking: bool) {
        let can_vouch = |name: u64| self.list.replicas.get(&name).is_some_and(|it| it.can_vouch);
        let names = |it: &LinkedPeer| names_of(it).chain(it.is_dialled.then_some(ANY_DIALLED));
        if !self.doubt.is_empty() && peers.iter().filter(|it| it.is_covered).flat_map(names).any(can_vouch) {
            info!("the pool has all that an earlier peer does, so its losses without IDs are no longer in doubt");
            loss.inspect(|loss| store.settle_loss(loss, is_lacking));
            self.forget_losses();
        }
    }

    /// The operator has given up the earlier pool.
    pub fn forget_losses(&mut self) {
        self.is_unsaved |= std::mem::take(&mut self.list.is_replaced);
    }

    fn save(&mut self) {
        if std::mem::take(&mut self.is_unsaved) {
            self.writer.write(self.list.clone());
        }
    }
}

impl Drop for Replicas {
    fn drop(&mut self) {
        self.is_unsaved |= self.has_peers;
        self.save();
    }
}

/// That of its folder if it listens, and its pseudonym if it has dialled. Unlike its key, both outlast a restart.
fn names_of(peer: &LinkedPeer) -> impl Iterator<Item = u64> + use<> {
    let pseudonym = peer.pseudonym.map(|it| u128::from_le_bytes(it.0) as u64);
    peer.folder.into_iter().chain(pseudonym).filter(|&name| name != ANY_DIALLED)
}

impl List {
    /// Something before this position is lost. Whoever is to vouch for that must vouch for any earlier loss too.
    fn note_loss(&mut self, end: u64) {
        let is_first = !self.is_replaced && self.found_at.is_none();
        self.replicas.values_mut().for_each(|it| it.can_vouch = (is_first || it.can_vouch) && it.until >= end);
    }

    /// The node has a peer, and these replicas among them. Returns whether any replica has changed.
    fn note_linked(&mut self, mut names: Vec<u64>, log_end: u64) -> bool {
        let (mut has_changed, reach) = (false, std::mem::replace(&mut self.reach, log_end));
        names.sort_unstable();
        let is_away = |name: &u64| reach != log_end && names.binary_search(name).is_err();
        for (_, replica) in self.replicas.iter_mut().filter(|(name, it)| it.until == CURRENT && is_away(name)) {
            (replica.until, has_changed) = (reach, true);
        }
        for name in names {
            let replica = self.replicas.entry(name).or_insert(Replica { until: 0, can_vouch: false });
            has_changed |= std::mem::replace(&mut replica.until, CURRENT) != CURRENT;
        }
        let is_needed = self.is_replaced || self.found_at.is_some();
        while self.replicas.len() > REPLICAS_MAX {
            let least = self.replicas.iter().min_by_key(|(_, it)| (is_needed && it.can_vouch, it.until));
            least.map(|(&name, _)| name).inspect(|name| _ = self.replicas.remove(name));
        }
        has_changed
    }
}

/// Has a stopped node give up its earlier pool.
pub(super) fn forget_losses(data_dir: &Path) -> io::Result<()> {
    let list = file::read(data_dir).filter(|list| list.is_replaced);
    list.map_or(Ok(()), |list| file::write(data_dir, &List { is_replaced: false, ..list }))
}
