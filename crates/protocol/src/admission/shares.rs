//! Which customers are told `busy` first. All amounts are bytes that have lately been accepted.
//!
//! While the uplink or the network has no room, the node has an *overdraft* of a quarter of what it accepted while they had.
//! **A customer may draw on that while it has had less than is still free,** as switches share a buffer.
//!
//! So the lightest are refused last, and one that asks for a tenth of what the node carries is hardly refused at all. A lone
//! customer has always had more than the overdraft. What is drawn counts against the limits as usual, so the heaviest pay for it.

use std::collections::BTreeMap;

use crate::measure::Rate;
use crate::{CustomerId, Instant};

/// Longer than the limits usually stay shut. The overdraft then adds at most a second to the line's queue.
const MEMORY_MS: u64 = 4000;
const OVERDRAFT_SHARE: f64 = 0.25;

#[derive(Default)]
pub(crate) struct Shares {
    /// Whose submissions these are, and what it has had.
    current: (CustomerId, Rate<MEMORY_MS>),
    /// The same for the others that have had anything.
    others: BTreeMap<CustomerId, Rate<MEMORY_MS>>,
    with_room: Rate<MEMORY_MS>,
    overdrawn: Rate<MEMORY_MS>,
}

impl Shares {
    /// The submissions that follow are this customer's.
    pub fn turn_to(&mut self, now: Instant, customer: CustomerId) {
        if customer != self.current.0 {
            let had = self.others.remove(&customer).unwrap_or_else(|| {
                self.others.retain(|_, had| had.count(now) >= 1.0);
                Rate::default()
            });
            self.others.extend([std::mem::replace(&mut self.current, (customer, had))]);
        }
    }

    pub fn may_overdraw(&self, now: Instant, size: usize) -> bool {
        let free = OVERDRAFT_SHARE * self.with_room.count(now) - self.overdrawn.count(now);
        self.current.1.count(now) + (size as f64) < free
    }

    pub fn accepted(&mut self, now: Instant, size: usize, had_room: bool) {
        self.current.1.add(now, size);
        if had_room { &mut self.with_room } else { &mut self.overdrawn }.add(now, size);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 100 B a customer gets while there is no room.
    fn draw(shares: &mut Shares, now: Instant, customer: u64) -> usize {
        shares.turn_to(now, CustomerId(customer));
        std::iter::from_fn(|| shares.may_overdraw(now, 100).then(|| shares.accepted(now, 100, false))).count()
    }

    #[test]
    fn however_many_customers_draw_they_get_a_quarter_at_most_and_the_heavy_one_nothing() {
        let (mut shares, now) = (Shares::default(), Instant::default());
        shares.accepted(now, 400_000, true);
        let drawn = Vec::from_iter((0..100).map(|customer| draw(&mut shares, now, customer)));
        assert_eq!(drawn[..4], [0, 500, 250, 125]);
        assert!(drawn.iter().sum::<usize>() <= 1000);
    }

    #[test]
    fn customers_that_have_long_been_idle_are_forgotten() {
        let mut shares = Shares::default();
        for customer in 0..1000 {
            let now = Instant::from_start(std::time::Duration::from_millis(MEMORY_MS) * customer);
            shares.turn_to(now, CustomerId(customer.into()));
            shares.accepted(now, 400, true);
        }
        assert!(shares.others.len() < 10);
    }
}
