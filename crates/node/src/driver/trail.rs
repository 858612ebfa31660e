//! From whom and how the latest transactions came.
//!
//! Those of one message lie side by side in the log, and were admitted at one time. So the trail has one entry for each such
//! run of positions, and most transactions cost it only a comparison. The pool's own index leads from an ID to its position.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use tidewire_protocol::wire::HalfId;
use tidewire_protocol::{Arrival, LinkId, NodeKey, Pool, Way};
use tidewire_transaction::TransactionId;

use super::Driver;

/// In 4 MiB. That is ten minutes of 200 messages a second.
const RUNS_MAX: usize = 1 << 17;
const _: () = assert!(size_of::<Run>() <= 32);
/// Twice as many circuits as can end at a node, since an orphan may outlast its own.
const CARRIERS_MAX: usize = 128;

#[derive(Default)]
pub(crate) struct Trail {
    /// In ascending order of position.
    runs: VecDeque<Run>,
    /// How the last of them came.
    last: Option<Arrival>,
    senders: BTreeMap<LinkId, Arc<Sender>>,
    /// The circuits that have brought transactions, the latest first, each with the link that it came over.
    carriers: VecDeque<(LinkId, LinkId)>,
}

/// Transactions that came together.
#[derive(Clone)]
pub(crate) struct Run {
    first: u64,
    /// From the first position to the last.
    span: u32,
    pub admitted_at_ms: u64,
    pub way: Way,
    pub sender: Option<Arc<Sender>>,
    pub waited_ms: u16,
}

/// A peer, for as long as its link or any of its runs lasts.
pub(crate) struct Sender {
    pub key: NodeKey,
    pub address: Option<String>,
}

impl Trail {
    /// Also forgets the links that have closed.
    pub fn link_up(&mut self, link: LinkId, sender: Sender, is_open: impl Fn(&LinkId) -> bool) {
        self.senders.retain(|link, _| is_open(link));
        self.senders.insert(link, sender.into());
    }

    pub fn note_carrier(&mut self, circuit: LinkId, link: LinkId) {
        self.carriers.retain(|&(other, _)| other != circuit);
        self.carriers.truncate(CARRIERS_MAX - 1);
        self.carriers.push_front((circuit, link));
    }

    pub fn add(&mut self, position: u64, admitted_at_ms: u64, arrival: Arrival) {
        if self.last.replace(arrival) == Some(arrival)
            && let Some(run) = self.runs.back_mut().filter(|run| run.admitted_at_ms == admitted_at_ms)
            && let Ok(span) = u32::try_from(position.wrapping_sub(run.first))
        {
            run.span = span;
            return;
        }
        if self.runs.len() == RUNS_MAX {
            self.runs.pop_front();
        }
        let carrier = self.carriers.iter().find(|&&(circuit, _)| Some(circuit) == arrival.link).map(|&(_, link)| link);
        let sender = carrier.or(arrival.link).and_then(|link| self.senders.get(&link).cloned());
        let waited_ms = arrival.waited.as_millis().try_into().unwrap_or(u16::MAX);
        self.runs.push_back(Run { first: position, span: 0, admitted_at_ms, way: arrival.way, sender, waited_ms });
    }

    fn find(&self, position: u64) -> Option<&Run> {
        let run = self.runs.get(self.runs.partition_point(|run| run.first <= position).checked_sub(1)?)?;
        (position - run.first <= run.span.into()).then_some(run)
    }
}

impl Driver {
    pub(super) fn trace(&mut self, id: &TransactionId) -> Option<Run> {
        let pool = self.relay.pool_mut();
        let entry = pool.find(HalfId::of(id)).ok()?.into_iter().find(|entry| entry.id == *id)?;
        pool.trail.find(entry.position).cloned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn what_comes_along_a_circuit_is_from_its_last_carrier() {
        let (mut trail, link, circuit) = (Trail::default(), LinkId(1), LinkId(u64::MAX));
        trail.link_up(link, Sender { key: NodeKey([7; 32]), address: None }, |_| true);
        trail.note_carrier(circuit, link);
        trail.add(400, 7, Arrival { way: Way::Repaired, link: Some(circuit), waited: Duration::ZERO });
        assert_eq!(trail.find(400).unwrap().sender.as_ref().map(|it| it.key), Some(NodeKey([7; 32])));
    }

    #[test]
    fn a_message_takes_one_entry_and_the_oldest_make_way() {
        let (mut trail, by) = (Trail::default(), |way| Arrival { way, link: None, waited: Duration::ZERO });
        (1..=1000).for_each(|number| trail.add(400 * number, 7, by(Way::Flooded)));
        trail.add(500_000, 7, by(Way::Repaired));
        let ways = [399, 400, 400_000, 400_400, 500_000].map(|position| trail.find(position).map(|run| run.way));
        assert_eq!(ways, [None, Some(Way::Flooded), Some(Way::Flooded), None, Some(Way::Repaired)]);
        assert_eq!(trail.runs.len(), 2);
        (1..RUNS_MAX as u64).for_each(|number| trail.add(600_000 + number, number, by(Way::Submitted)));
        assert!(trail.runs.len() == RUNS_MAX && trail.find(400).is_none() && trail.find(500_000).is_some());
    }
}
