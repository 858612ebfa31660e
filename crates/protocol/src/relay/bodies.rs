//! A parcel of transactions: taking it in, and what it shows about the load and about its sender.

use tidewire_transaction::Transaction;

use super::{FRESH_FOR_MS, Relay};
use crate::context::Violation;
use crate::downloads::Purpose;
use crate::holdings::Source;
use crate::intake::Receipt;
use crate::wire::Lane;
use crate::{Event, LinkId, Pool, ShortId, Traffic};

/// What a parcel brought.
#[derive(Default)]
struct Gain {
    /// How many were admitted or parked.
    new: usize,
    /// How many of them were parked outside a catch-up. Their parents may not exist, so they earn their sender nothing.
    orphans: usize,
}

impl<P: Pool> Relay<P> {
    pub(super) fn receive_bodies(
        &mut self,
        link: LinkId,
        lane: Lane,
        transactions: &[Transaction],
        ends_request: bool,
    ) -> Result<(), Violation> {
        let (now, naming) = (self.node.context.now, self.node.holdings.naming);
        let short_ids: Vec<_> = transactions.iter().map(|transaction| naming.short_id(transaction.id())).collect();
        let purpose = self.node.downloads.parcel(now, link, lane, transactions, &short_ids)?;
        let source = match (purpose, lane) {
            (Purpose::Flood, _) => Source::Flood(link),
            (Purpose::Mention, _) => Source::Mention(link),
            (_, Lane::Live) => Source::Repair(link),
            (_, Lane::Bulk) => Source::CatchUp(link),
        };
        self.note_load(source, transactions.len());
        let Gain { new, orphans } = self.take_in(source, transactions, &short_ids)?;
        self.judge_sender(link, lane, new - orphans);

        let node = &mut self.node;
        let is_honoured = !ends_request || node.downloads.end_request(&mut node.context, &node.links, link, lane);
        if !is_honoured && matches!(purpose, Purpose::Flood | Purpose::Mention) {
            self.let_down(link);
        }
        if orphans > 0 {
            self.node.trim_parked(link, |link| self.feeds.is_feed(link));
            self.request_lost_parents();
        }
        if let Purpose::Trade(exchange) = purpose {
            let now_ms = self.node.clock.unix_ms();
            let missed = transactions.iter().filter(|transaction| was_due_by_flood(transaction, now_ms)).count();
            self.feeds.missed(link, missed.min(new));
            self.seeker.fetched(&mut self.node, link, exchange, new, ends_request);
        }
        Ok(())
    }

    /// Only feeds show how late the flood is. Any other peer could announce unasked, and then be late on purpose.
    fn note_load(&mut self, source: Source, count: usize) {
        match source {
            Source::Flood(link) => {
                self.pressure.flooded(count);
                if self.feeds.is_feed(link) {
                    let (now, links) = (self.node.context.now, &self.node.links);
                    let delay = self.node.downloads.live_delay(link, now);
                    self.pressure.fed(links, link, delay, now);
                    // A parcel that is larger than TCP's window takes a second round trip, however idle the line.
                    self.seeker.flood_came(&self.node, delay.saturating_sub(2 * links.round_trip(link)));
                }
            }
            Source::CatchUp(_) => self.pressure.caught_up_on(count),
            Source::Client | Source::Mention(_) | Source::Repair(_) => {}
        }
    }

    fn take_in(&mut self, source: Source, transactions: &[Transaction], names: &[ShortId]) -> Result<Gain, Violation> {
        let (node, mut gain) = (&mut self.node, Gain::default());
        // Each table in a pass of its own, which is short enough for the processor to wait for many cache
        // misses at once.
        let are_familiar: Vec<_> = names.iter().map(|&name| self.requester.arrived(node, name, source)).collect();
        for (transaction, is_familiar) in transactions.iter().zip(are_familiar) {
            let receipt = self.intake.receive(node, transaction, source)?;
            if receipt == Receipt::Useless {
                node.context.counters.receive(Traffic::Duplicates, transaction.size());
                continue;
            }
            node.context.counters.count(Event::Collision, is_familiar.into());
            node.context.counters.receive(Traffic::Transactions, transaction.size());
            gain.new += 1;
            gain.orphans += usize::from(receipt == Receipt::Parked && !source.is_backlog());
        }
        let event = if matches!(source, Source::Flood(_)) { Event::Flooded } else { Event::Repaired };
        node.context.counters.count(event, gain.new);
        Ok(gain)
    }

    fn judge_sender(&mut self, link: LinkId, lane: Lane, new: usize) {
        let (now, node) = (self.node.context.now, &mut self.node);
        if new > 0 {
            node.links.supplied(link, now);
        }
        let is_late = node.downloads.is_late(&node.links, link, lane, now);
        node.links.judge(link, |standing| if is_late { standing.was_late() } else { standing.delivered(new) });
    }
}

/// Whether the flood should have brought a transaction that a trade found. A child of a recent parent may have waited
/// for it at the node that took it in, and be flooding still.
fn was_due_by_flood(transaction: &Transaction, now_ms: u64) -> bool {
    let created_ms = transaction.id().created_ms;
    created_ms.abs_diff(now_ms) < FRESH_FOR_MS
        && transaction.parents().all(|parent| created_ms.abs_diff(parent.created_ms) >= FRESH_FOR_MS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_flood_is_to_blame_for_what_is_fresh_unless_it_may_have_waited_for_a_parent() {
        let stamped = |created_ms, parents: &[_]| Transaction::new(created_ms, parents, b"").unwrap();
        let (old, recent, now_ms) = (stamped(1000, &[]), stamped(59_000, &[]), 64_000);
        assert!(was_due_by_flood(&recent, now_ms) && !was_due_by_flood(&old, now_ms));
        assert!(was_due_by_flood(&stamped(60_000, &[*old.id()]), now_ms));
        assert!(!was_due_by_flood(&stamped(60_000, &[*old.id(), *recent.id()]), now_ms));
    }
}
