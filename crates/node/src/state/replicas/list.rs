//! What the node keeps of its replicas, and which of them can vouch for a loss.

use std::collections::BTreeMap;
use tidewire_protocol::wire::HalfId;

use super::UNLISTED;

/// Those that left first make room.
const REPLICAS_MAX: usize = 1024;
/// Beyond every position.
pub(super) const CURRENT: u64 = u64::MAX;

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct List {
    /// The pool's tag, and when one was last [replaced](super::set_aside::replaced_at).
    pub pool: (u64, u64),
    /// The pool has taken the place of another, and may lack something of that.
    pub is_replaced: bool,
    /// One that a replica has had, and as late a one as is known. While pools are in doubt, one of each of those comes first.
    pub markers: Vec<HalfId>,
    /// Where the last unproven damage was found, plus where it ends. That only tells it from the next.
    pub found_at: Option<u64>,
    /// Where the log ended when the node last had a peer.
    pub reach: u64,
    /// What is stamped earlier had expired when a peer last came that was no current replica.
    pub missed_before_ms: u64,
    /// By each of their [names](super::names_of).
    pub replicas: BTreeMap<u64, Replica>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Replica {
    /// It has had all before this position that any peer had.
    pub until: u64,
    /// Unless it was behind, which comparisons have ruled out only before this one.
    pub confirmed: u64,
    pub vouches: Vouches,
}

pub(super) const NEW: Replica = Replica { until: 0, confirmed: CURRENT, vouches: Vouches::Not };

/// For what is in doubt.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Vouches {
    Not,
    Alone,
    Together,
}

impl List {
    pub fn give_up_pool(&mut self) {
        (self.is_replaced, self.markers) = (false, Vec::new());
    }

    /// How far a peer with these names is confirmed, if it is current.
    pub fn confirmed_of(&self, names: impl Iterator<Item = u64>) -> u64 {
        let current = names.filter_map(|name| self.replicas.get(&name)).filter(|it| it.until == CURRENT);
        current.map(|it| it.confirmed).max().unwrap_or(0)
    }

    /// Something before this position is lost. Whoever is to vouch for that must vouch for any earlier loss too.
    pub fn note_loss(&mut self, end: u64) {
        let is_first = !self.is_replaced && self.found_at.is_none();
        let unsure = self.replicas.values().filter(|it| it.until >= end && it.confirmed < end && is_first);
        // What the best of them lacks has come from a peer that was linked since, which may be one from before the list.
        let unsure_from = unsure.map(|it| it.confirmed).max().unwrap_or(CURRENT);
        for (&name, it) in &mut self.replicas {
            it.vouches = match it.until.min(it.confirmed) >= end {
                true if is_first || it.vouches == Vouches::Alone => Vouches::Alone,
                false if it.until > unsure_from || name == UNLISTED && unsure_from == 0 => Vouches::Together,
                _ => Vouches::Not,
            };
        }
    }

    /// Returns whether that is news of any replica with these names.
    pub fn note_confirmed(&mut self, names: &[u64], change: impl Fn(u64) -> u64) -> bool {
        let mut has_changed = false;
        for name in names {
            if let Some(Replica { confirmed, .. }) = self.replicas.get_mut(name) {
                has_changed |= std::mem::replace(confirmed, change(*confirmed)) != *confirmed;
            }
        }
        has_changed
    }

    /// The node has a peer, and those have these names. Returns whether any replica has changed.
    pub fn note_linked(&mut self, mut names: Vec<u64>, log_end: u64) -> bool {
        let (mut has_changed, reach) = (false, std::mem::replace(&mut self.reach, log_end));
        names.sort_unstable();
        let is_away = |name: &u64| reach != log_end && names.binary_search(name).is_err();
        for (_, replica) in self.replicas.iter_mut().filter(|(name, it)| it.until == CURRENT && is_away(name)) {
            (replica.until, has_changed) = (reach, true);
        }
        for name in names {
            let replica = self.replicas.entry(name).or_insert(NEW);
            has_changed |= replica.until != CURRENT;
            (replica.confirmed, replica.until) = (replica.confirmed.min(replica.until), CURRENT);
        }
        let is_needed = self.is_replaced || self.found_at.is_some();
        while self.replicas.len() > REPLICAS_MAX {
            let least = self
                .replicas
                .iter()
                .min_by_key(|(_, it)| (is_needed && it.vouches != Vouches::Not, it.until.min(it.confirmed)));
            least.map(|(&name, _)| name).inspect(|name| _ = self.replicas.remove(name));
        }
        has_changed
    }
}
