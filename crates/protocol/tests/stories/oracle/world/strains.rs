//! What strains the questions that precede a denial: budgets that run out, quotas that fill, and peers that are slow, new or old.

use rand::Rng;

use super::{Fault, Ingredient, Load, Parents, Stamps, World, pick};

impl World {
    pub(super) fn draw_strains(&mut self, dice: &mut impl Rng) {
        let at = self.draw_moment(dice).max(5000);
        let holder = if dice.random_bool(0.4) { self.draw_stranger(dice, at) } else { self.draw_node(dice) };
        // More than a peer's quota of names, or a few.
        let (count, size) = pick(dice, &[(1, 400), (3, 60_000), (30, 4000), (700, 400), (2000, 90)]);
        let stamps = pick(dice, &[Stamps::Now, Stamps::Now, Stamps::Oldest, Stamps::Scattered]);
        let load = Load { node: holder, count, stamps, parents: Parents::None, size };
        let payees_at = at + pick(dice, &[0, 0, 200, 2000]);
        let payees = Ingredient::Payees(payees_at..payees_at + pick(dice, &[200, 3000, 20_000]));
        self.ingredients.extend([Ingredient::Load(at..at, load), payees]);

        let (soon, lasts) = (at + pick(dice, &[40, 40, 300, 3000]), pick(dice, &[1000, 3000, 8000, 40_000]));
        let chances = [
            (0.3, Ingredient::MaxUpload { node: holder, bytes_per_s: 100_000 }),
            (0.3, Ingredient::Fault(soon..soon + lasts, Fault::Pause(holder))),
            (0.2, Ingredient::Fault(soon..soon + lasts, Fault::Kill(holder))),
            (0.2, Ingredient::Fault(at..at + lasts, Fault::ThinUplink { node: holder, bytes_per_s: 20_000 })),
            (0.2, Ingredient::Older(holder)),
            (0.2, Ingredient::Older(dice.random_range(0..self.size))),
        ];
        self.ingredients.extend(chances.into_iter().filter(|it| dice.random_bool(it.0)).map(|it| it.1));
        if dice.random_bool(0.4) {
            let (node, per_s) = (self.draw_beside(dice, holder), pick(dice, &[1000, 20_000, 200_000]));
            self.ingredients.push(Ingredient::Polls { time: at - 2500..at + 500, node, per_s });
        }
    }

    /// One more node, which dials some of the others and has brought them nothing by that time.
    fn draw_stranger(&mut self, dice: &mut impl Rng, at: u64) -> usize {
        let (node, first) = (self.size, self.draw_node(dice));
        self.size += 1;
        let listeners = (0..node).filter(|&it| it == first || dice.random());
        self.ingredients.extend(listeners.map(|it| Ingredient::Dials(node, it)));
        self.ingredients.push(Ingredient::Fault(0..at - pick(dice, &[40, 1000, 4000]), Fault::Kill(node)));
        node
    }
}
