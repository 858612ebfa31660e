//! What a node sends while its uplink is clogged.
//!
//! Every peer wants what is stuck there, and it needs to reach only one, which passes it on. So each transaction leaves
//! once, and one peer at a time may reconcile.
//!
//! Both wait for proof of a clog. Any peer can back up its link by never answering, and could then take the partner's
//! place from the node's one honest peer.

use std::collections::BTreeSet;
use std::time::Duration;
use tidewire_transaction::Entry;

use crate::{Instant, LinkId};

/// A transaction may leave again after once to twice this long, in case its receiver kept it to itself.
const TURN: Duration = Duration::from_secs(5);
/// Time for a survey or two and the trades that follow.
const PARTNERSHIP: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Ration {
    /// The positions in the pool of what has left in this turn, and in the last. The uplink bounds them.
    newer: BTreeSet<u64>,
    older: BTreeSet<u64>,
    turned_at: Instant,
    /// The peer that may reconcile, and until when.
    partner: Option<(LinkId, Instant)>,
}

impl Ration {
    /// Whether a transaction may leave. If so, it is taken to have.
    pub fn lets_out(&mut self, entry: &Entry) -> bool {
        !self.withholds(entry) && self.newer.insert(entry.position)
    }

    /// Whether a transaction has left so lately that it would not be let out.
    pub fn withholds(&self, entry: &Entry) -> bool {
        self.older.contains(&entry.position) || self.newer.contains(&entry.position)
    }

    /// Whether a peer may open an exchange.
    pub fn takes_as_partner(&mut self, link: LinkId, now: Instant) -> bool {
        self.partner.get_or_insert((link, now + PARTNERSHIP)).0 == link
    }

    pub fn tick(&mut self, now: Instant) {
        self.partner.take_if(|(_, until)| *until <= now);
        if now - self.turned_at >= TURN {
            (self.older, self.turned_at) = (std::mem::take(&mut self.newer), now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewire_transaction::Transaction;

    #[test]
    fn nothing_leaves_twice_and_nobody_is_the_partner_for_ever() {
        let at = |seconds| Instant::from_start(Duration::from_secs(seconds));
        let entry = Entry { id: *Transaction::new(1, &[], b"stuck").unwrap().id(), size: 15, position: 7 };
        let mut ration = Ration::default();
        assert!(ration.lets_out(&entry) && ration.takes_as_partner(LinkId(1), at(0)));
        assert!(!ration.lets_out(&entry) && !ration.takes_as_partner(LinkId(2), at(0)));
        ration.tick(at(5));
        assert!(!ration.lets_out(&entry) && ration.takes_as_partner(LinkId(2), at(5)));
        ration.tick(at(10));
        assert!(ration.lets_out(&entry));
    }
}
