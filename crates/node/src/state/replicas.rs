//! The *replicas*: the peers that have had all of the pool, and how far. Only they can show that a loss without IDs is back.
//!
//! Any other peer may never have had what is lost, and a count can be made up by other transactions. So the stamps of such a loss are
//! in doubt until the node has all that one replica does, and that doubts none of them itself. The loss may be
//! [damage](Store::unproven_loss), or a whole pool that has been [replaced](super::set_aside).
//!
//! A peer is *confirmed* once comparisons show that it has all that the pool had when they linked. It stays *current* until
//! the log grows while it is away and another peer is linked. What the node accepts with no peer, its [pledge](super::pledge) answers for.
//!
//! One that is new, full or behind, or whose link or run has ended before comparisons had confirmed the last that came, may lack something. It can vouch only together with all
//! that were linked since. And none vouches for a whole pool until a *marker* from the end of that is back, since it may have lost its own.
//! Nor while anything [remains] in a pool that is aside. If all of a sound one is back, none has to.

mod comparison;
mod file;
mod list;
mod remains;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::path::Path;
use tidewire_protocol::wire::HalfId;
use tidewire_protocol::{LinkId, LinkedPeer};
use tidewire_store::{Store, UnnamedLoss};
use tidewire_transaction::{Lifetime, Slice, TransactionId};
use tracing::{info, warn};

use super::{Record, SetAside, hull, set_aside};
use comparison::Comparison;
pub(super) use file::NAME;
use file::Writer;
use list::{CURRENT, List, NEW, Replica, Vouches};
use remains::{Left, Remains};

/// A linked peer that no comparisons have confirmed for so long is behind.
const CONFIRMED_WITHIN_MS: u64 = 30_000;
/// Stands for the peers from before the list, as in a folder of a release that kept none. So it never vouches.
const UNLISTED: u64 = 0;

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
    /// The last that the pool has admitted, and the stamp of the marker that was last saved.
    pub newest: Option<TransactionId>,
    saved_marker_ms: u64,
    earlier_pool: SetAside,
    remains: Option<Remains>,
    links: BTreeMap<LinkId, Comparison>,
    /// The names of those that have vouched, and cannot alone.
    covered: BTreeSet<u64>,
    /// As of the last review.
    doubt: Range<Slice>,
}

impl Replicas {
    /// Call it after the pledge has been opened, which marks a pool that has gone back.
    pub fn open(
        data_dir: &Path,
        store: &Store,
        (record, last_of_former_pool): (&Record, Option<TransactionId>),
        (lifetime, now_ms): (&Lifetime, u64),
    ) -> io::Result<Self> {
        let pool = (store.tag().into(), set_aside::replaced_at(data_dir));
        let saved = file::read(data_dir);
        let has_had_no_peer = saved.is_none() && !record.has_had_peers;
        let unknown = record.has_had_peers.then_some((UNLISTED, Replica { until: CURRENT, ..NEW }));
        let mut list =
            saved.clone().unwrap_or_else(|| List { pool, replicas: unknown.into_iter().collect(), ..List::default() });
        // Without a list, only an earlier pool or its mark tells. The first review ends that if there is neither.
        if pool.0 != list.pool.0 || pool.1 > list.pool.1 || saved.is_none() && record.has_had_peers {
            list.note_loss(CURRENT);
            // A peer that has lost its own pool meanwhile may have the end of any one of them, and nothing of the others.
            let last = last_of_former_pool.map(|id| HalfId::of(&id));
            let is_superseded = !list.is_replaced && last.is_some();
            list.markers.retain(|&it| !is_superseded && Some(it) != last && !is_back(store, it));
            list.markers.extend(last);
            // Their positions were the other pool's.
            list.replicas.values_mut().filter(|it| it.until != CURRENT).for_each(|it| it.until = 0);
            list.replicas.values_mut().filter(|it| it.confirmed != CURRENT).for_each(|it| it.confirmed = 0);
            (list.pool, list.is_replaced, list.found_at, list.reach) = (pool, true, None, 0);
        }
        let mut replicas = Self {
            is_unsaved: !has_had_no_peer && saved.as_ref() != Some(&list),
            earlier_pool: if list.is_replaced {
                SetAside::find(data_dir, lifetime, now_ms)
            } else {
                SetAside::default()
            },
            remains: list.is_replaced.then(|| Remains::look_for(data_dir, store.reader())).transpose()?,
            list,
            writer: Writer::start(data_dir)?,
            has_had_no_peer,
            has_peers: false,
            lifetime: *lifetime,
            newest: None,
            saved_marker_ms: 0,
            links: BTreeMap::new(),
            covered: BTreeSet::new(),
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
        if list.is_replaced && !self.earlier_pool.is_there() {
            list.give_up_pool();
        }
        // A node that admits nothing finds each loss at the same position.
        let found_at = loss.as_ref().map(|it| it.found_at.wrapping_add(it.positions.end));
        if let Some(loss) = loss.as_ref().filter(|_| found_at != list.found_at) {
            list.note_loss(loss.positions.end);
            self.covered.clear();
        }
        list.found_at = found_at;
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
        self.links.entry(link).and_modify(|it| it.note_agreement(slices));
    }

    /// Brings the list up to date with the linked peers, and where the log ends. Call it several times a second.
    pub fn review_peers(&mut self, peers: &[LinkedPeer], store: &Store, (log_end, now_ms): (u64, u64)) {
        let (list, mut present, mut confirmed) = (&mut self.list, Vec::new(), Vec::new());
        let peers =
            BTreeMap::from_iter(peers.iter().filter(|it| names_of(it).next().is_some()).map(|it| (it.link, it)));
        let mut gone = Vec::from_iter(self.links.extract_if(.., |link, _| !peers.contains_key(link)).map(|it| it.1));
        // No peer has had what came while the node was alone.
        let shared_before = if self.has_peers || list.reach == log_end { CURRENT } else { list.reach };
        for (&link, peer) in &peers {
            let comparison =
                self.links.entry(link).or_insert_with(|| Comparison::new(store, log_end, now_ms, self.newest));
            if comparison.names.is_empty() && list.confirmed_of(names_of(peer)) == 0 {
                list.missed_before_ms = list.missed_before_ms.max(self.lifetime.oldest_alive_ms(now_ms));
                self.is_unsaved = true;
            }
            comparison.names.clear();
            comparison.names.extend(names_of(peer));
            comparison.is_full = peer.is_full;
            if peer.is_successor {
                comparison.note_handover(log_end);
            }
            self.is_unsaved |= list.note_confirmed(&comparison.names, |it| it.min(shared_before));
        }
        let has_losses = store.reader().doubted_slices().is_some();
        // One that has gone was linked for a part of the time since the last review.
        for comparison in self.links.values_mut().chain(&mut gone) {
            let (is_awaited, newest) =
                (list.confirmed_of(comparison.names.iter().copied()) != CURRENT, comparison.newest);
            // To agree with a pool that lacks something is not to have had all of it.
            let is_confirmed =
                comparison.review(store, (log_end, now_ms, self.newest), is_awaited) && !(is_awaited && has_losses);
            if let Some(id) = newest.filter(|_| is_confirmed) {
                list.markers.retain(|&it| list.is_replaced && !is_back(store, it));
                list.markers.push(HalfId::of(&id));
                self.is_unsaved |= id.created_ms > self.saved_marker_ms.saturating_add(self.lifetime.ttl_ms / 4);
            }
            confirmed.extend(comparison.names.iter().filter(|_| is_confirmed));
            present.extend(&comparison.names);
        }
        let has_peers = !peers.is_empty();
        self.is_unsaved |= std::mem::replace(&mut self.has_peers, has_peers) != has_peers;
        self.is_unsaved |= (has_peers || !gone.is_empty()) && list.note_linked(present, log_end);
        self.is_unsaved |= list.note_confirmed(&confirmed, |_| CURRENT);
        // A full peer does not take what comes.
        let behind =
            self.links.values().filter(|it| it.is_full || now_ms.abs_diff(it.confirmed_at_ms) > CONFIRMED_WITHIN_MS);
        for unsure in behind.chain(&gone).filter(|it| it.confirmed < log_end) {
            self.is_unsaved |= list.note_confirmed(&unsure.names, |it| it.min(unsure.confirmed));
        }
        self.has_had_no_peer &= !has_peers;
        self.save();
    }

    /// Ends the doubt if these peers can. `loss` is that of this tick, and the pledge may be `lacking` some of it.
    pub fn end_doubt(&mut self, peers: &[LinkedPeer], store: &Store, loss: Option<UnnamedLoss>, is_lacking: bool) {
        if self.doubt.is_empty() {
            return self.covered.clear();
        }
        let vouches = |name: &u64| self.list.replicas.get(name).map_or(Vouches::Not, |it| it.vouches);
        let covered = peers.iter().filter(|it| it.is_covered).flat_map(names_of);
        self.covered.extend(covered.clone().filter(|name| vouches(name) == Vouches::Together));
        let mut together = self.list.replicas.iter().filter(|(_, it)| it.vouches != Vouches::Not);
        let is_vouched_for = covered.into_iter().any(|name| vouches(&name) == Vouches::Alone)
            || !self.covered.is_empty() && together.all(|(name, _)| self.covered.contains(name));
        let left = self.remains.as_mut().map_or(Left::Unreadable, |it| it.left(store));
        let are_pools_back = left > Left::Some && self.list.markers.iter().all(|&it| is_back(store, it));
        // What has expired counts as back, so some peer must have had the chance to refute the clock.
        if left == Left::Nothing && are_pools_back && peers.iter().any(|it| it.is_covered) {
            self.forget_losses();
        }
        if is_vouched_for && (!self.list.is_replaced || are_pools_back) {
            info!("the pool has all that an earlier peer does, so its losses without IDs are no longer in doubt");
            loss.inspect(|loss| store.settle_loss(loss, is_lacking));
            self.forget_losses();
        }
    }

    /// The operator has given up the earlier pool.
    pub fn forget_losses(&mut self) {
        if self.list.is_replaced {
            self.list.give_up_pool();
            self.is_unsaved = true;
        }
    }

    fn save(&mut self) {
        if std::mem::take(&mut self.is_unsaved) {
            self.saved_marker_ms = self.list.markers.last().map_or(0, |it| it.slice.start_ms());
            self.writer.write(self.list.clone());
        }
    }
}

impl Drop for Replicas {
    fn drop(&mut self) {
        for unsure in self.links.values().filter(|it| it.confirmed < self.list.reach).collect::<Vec<_>>() {
            self.list.note_confirmed(&unsure.names, |it| it.min(unsure.confirmed));
        }
        self.is_unsaved |= self.has_peers;
        self.save();
    }
}

/// Or has expired. One that has become void is not told from others, and leaves the doubt to the operator or to expiry.
fn is_back(store: &Store, HalfId { slice, prefix }: HalfId) -> bool {
    store.reader().has_expired(slice.start_ms())
        || store.kept().find_by_prefix(slice, prefix).is_ok_and(|it| !it.is_empty())
}

/// That of its folder if it listens, and its pseudonym if it has dialled. Unlike its key, both outlast a restart.
fn names_of(peer: &LinkedPeer) -> impl Iterator<Item = u64> + Clone + use<> {
    let pseudonym = peer.pseudonym.map(|it| u128::from_le_bytes(it.0) as u64);
    peer.folder.into_iter().chain(pseudonym).filter(|&name| name != UNLISTED)
}

/// Has a stopped node give up its earlier pool.
pub(super) fn forget_losses(data_dir: &Path) -> io::Result<()> {
    let list = file::read(data_dir).filter(|list| list.is_replaced);
    list.map_or(Ok(()), |list| file::write(data_dir, &List { is_replaced: false, markers: Vec::new(), ..list }))
}
