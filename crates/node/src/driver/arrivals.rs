//! How many transactions a link's message has added to the pool, for which that link is refunded.

use tidewire_protocol::{Counters, Event};

/// The relay's totals at one moment.
#[derive(Clone, Copy)]
pub(super) struct Arrivals {
    first_copies: u64,
    /// These may be the more, since one that comes again, or in a message that breaks the rules, is no first copy.
    orphans: u64,
}

impl Arrivals {
    pub fn of(counters: &Counters) -> Self {
        let first_copies = counters.events(Event::Flooded) + counters.events(Event::Repaired);
        Self { first_copies, orphans: counters.events(Event::Orphaned) }
    }

    /// Orphans do not count, since they are free to forge.
    pub fn admitted_since(self, before: Self) -> u32 {
        (self.first_copies - before.first_copies).saturating_sub(self.orphans - before.orphans) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn orphans_that_strangers_sent_earlier_cost_nobody_else_a_refund() {
        let before = Arrivals { first_copies: 10, orphans: 5000 };
        assert_eq!(Arrivals { first_copies: 110, ..before }.admitted_since(before), 100);
        assert_eq!(Arrivals { first_copies: 110, orphans: 5040 }.admitted_since(before), 60);
        assert_eq!(Arrivals { orphans: 5040, ..before }.admitted_since(before), 0);
    }
}
