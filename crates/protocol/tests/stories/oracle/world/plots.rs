//! Faults that belong together, and that chance would seldom draw in the right order. Each has shown a bug on real nodes.

use rand::Rng;
use std::ops::Range;

use super::{FOR_GOOD, Fault, Ingredient, World, pick};

impl World {
    pub(super) fn draw_plot(&mut self, dice: &mut impl Rng) {
        let at = dice.random_range(5000..15_000);
        match dice.random_range(0..5) {
            0 => self.draw_blackout(dice, at),
            1 => self.draw_full_hub(dice),
            2 => self.draw_clone(dice, at),
            3 => self.draw_holder_among_others(dice, at),
            _ => self.draw_wiped_holder(dice, at),
        }
    }

    /// All go down, and come back one by one. Each is given payments at once.
    fn draw_blackout(&mut self, dice: &mut impl Rng, at: u64) {
        self.ingredients.push(Ingredient::DeadSeeds(pick(dice, &[0, 2, 3, 3, 8])));
        for node in 0..self.size {
            let back_at = at + pick(dice, &[500, 500, 5000, 25_000, 35_000]) + dice.random_range(0..5000);
            self.add(at..back_at, Fault::Kill(node));
            self.draw_load(dice, node, back_at..back_at);
        }
    }

    /// Expiry makes room, again and again, at the node that has most peers.
    fn draw_full_hub(&mut self, dice: &mut impl Rng) {
        let peers = |&node: &usize| (0..self.size).filter(|&it| self.dials(it, node) || self.dials(node, it)).count();
        let hub = (0..self.size).max_by_key(peers).unwrap();
        self.ingredients.retain(|it| !matches!(it, Ingredient::Lifetime { .. }));
        self.ingredients.push(Ingredient::Lifetime { ttl: 30_000, clock_error: 3000 });
        self.ingredients.push(Ingredient::SmallPool { node: hub, payments: 250 });
        for _ in 0..3 {
            let (node, at) = (self.draw_beside(dice, hub), dice.random_range(0..25_000));
            let lasts = pick(dice, &[0, 3000, 45_000]);
            self.draw_load(dice, node, at..at + lasts);
        }
    }

    /// A dialler dies while it hands on a backlog, and its clone is started.
    fn draw_clone(&mut self, dice: &mut impl Rng, at: u64) {
        let (listener, original, node) = (self.draw_node(dice), self.size, self.size + 1);
        self.size += 2;
        self.ingredients.extend([original, node].map(|it| Ingredient::Dials(it, listener)));
        self.ingredients.push(Ingredient::Clone { node, original });
        let dies_at = self.draw_slow_backlog(dice, original, at);
        self.add(dies_at..FOR_GOOD, Fault::Kill(original));
        self.add(0..dies_at + dice.random_range(0..10_000), Fault::Restore { node, copied_at: at });
    }

    /// A listener has a backlog, and each node that dials it has other peers.
    fn draw_holder_among_others(&mut self, dice: &mut impl Rng, at: u64) {
        let (holder, dialler) = (self.size, self.draw_node(dice));
        self.size += 1;
        let dials = Vec::from_iter((0..self.size).filter(|&it| it != dialler && !self.dials(dialler, it)));
        self.ingredients.extend(dials.into_iter().map(|it| Ingredient::Dials(dialler, it)));
        let dies_at = self.draw_slow_backlog(dice, holder, at);
        if dice.random() {
            self.add(dies_at..FOR_GOOD, Fault::Kill(holder));
        }
    }

    fn draw_wiped_holder(&mut self, dice: &mut impl Rng, at: u64) {
        let node = self.draw_node(dice);
        let dies_at = self.draw_slow_backlog(dice, node, at);
        self.add(dies_at..dies_at + dice.random_range(500..15_000), Fault::Restore { node, copied_at: 0 });
    }

    /// A node is cut off and given payments, and then has a thin uplink. Returns a moment soon after the cut.
    fn draw_slow_backlog(&mut self, dice: &mut impl Rng, node: usize, at: u64) -> u64 {
        let healed_at = at + pick(dice, &[4000, 12_000, 20_000]);
        self.add(at..healed_at, Fault::Cut(vec![node], (0..self.size).filter(|&it| it != node).collect()));
        self.draw_load(dice, node, at + 1000..healed_at);
        let bytes_per_s = pick(dice, &[5000, 20_000, 100_000]);
        self.add(healed_at..healed_at + 30_000, Fault::ThinUplink { node, bytes_per_s });
        healed_at + dice.random_range(2000..20_000)
    }

    fn add(&mut self, time: Range<u64>, fault: Fault) {
        self.ingredients.push(Ingredient::Fault(time, fault));
    }
}
