//! What a node sends while its uplink is clogged.
//!
//! Every peer wants what is stuck there, and it needs to reach only one, which passes it on. So each transaction leaves
//! once, and one peer at a time may reconcile.
//!
//! The second rule holds from the first suspicion. Finding a clog takes seconds, in which all the node's peers see that
//! it holds more than they do, and would each be handed a second's worth of its line.

use std::collections::BTreeSet;
use std::time::Duration;
use tidewire_transaction::Entry;

use crate::{Instant, LinkId};

/// A transaction may leave again after once to twice this long, in case its receiver kept it to itself.
const TURN: Duration = Duration::from_secs(5);
/// Time for a survey or two and the trades that follow.
const PARTNERSHIP: Duration = Duration::from_secs(2);

/// What a node makes of its uplink.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Uplink {
    #[default]
    Free,
    /// Its submissions have lately backed up, which a cut would explain too.
    Suspect,
    Clogged,
}

#[derive(Default)]
pub(crate) struct Ration {
    uplink: Uplink,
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
        let is_first = !self.older.contains(&entry.position) && self.newer.insert(entry.position);
        is_first || self.uplink != Uplink::Clogged
    }

    /// Whether a peer may open an exchange.
    pub fn takes_as_partner(&mut self, link: LinkId, now: Instant) -> bool {
        self.partner.get_or_insert((link, now + PARTNERSHIP)).0 == link
    }

    pub fn tick(&mut self, uplink: Uplink, now: Instant) {
        self.uplink = uplink;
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
        ration.tick(Uplink::Clogged, at(0));
        assert!(ration.lets_out(&entry) && ration.takes_as_partner(LinkId(1), at(0)));
        assert!(!ration.lets_out(&entry) && !ration.takes_as_partner(LinkId(2), at(0)));
        ration.tick(Uplink::Clogged, at(5));
        assert!(!ration.lets_out(&entry) && ration.takes_as_partner(LinkId(2), at(5)));
        ration.tick(Uplink::Clogged, at(10));
        assert!(ration.lets_out(&entry));
    }

    #[test]
    fn a_suspicion_limits_the_partners_but_withholds_nothing() {
        let entry = Entry { id: *Transaction::new(1, &[], b"stuck").unwrap().id(), size: 15, position: 7 };
        let (mut ration, now) = (Ration::default(), Instant::default());
        ration.tick(Uplink::Suspect, now);
        assert!(ration.lets_out(&entry) && ration.lets_out(&entry));
        assert!(ration.takes_as_partner(LinkId(1), now) && !ration.takes_as_partner(LinkId(2), now));
        ration.tick(Uplink::Clogged, now);
        assert!(!ration.lets_out(&entry));
    }
}
