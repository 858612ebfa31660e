//! What each node may not call absent.

use fixedbitset::FixedBitSet as Set;

use super::{Judge, Life, Moment, ON_ITS_WAY, Rule, Word, in_at_least, is_whole, without};

impl Judge<'_> {
    pub(super) fn duties(&mut self) -> Vec<Vec<(Rule, Set)>> {
        let held = Vec::from_iter(self.nodes.iter().map(|it| it.held.clone()));
        for it in &mut self.nodes {
            // A peer that is back without something owes it no more.
            it.shown
                .iter_mut()
                .for_each(|shown| shown.payments = without(&(&shown.payments & &held[shown.by]), &it.held));
            it.shown.retain(|shown| !shown.payments.is_disjoint(&self.alive));
        }
        let mut duties = Vec::from_iter((0..held.len()).map(|node| self.direct_duties(node, &held)));
        let (mut known, mut is_growing) = (held.clone(), true);
        while std::mem::take(&mut is_growing) {
            for (node, it) in self.nodes.iter().enumerate() {
                duties[node].retain(|it| it.0 != Rule::Behind);
                duties[node].extend(self.inherited_duties(node, &known));
                // What is only unproven at a whole node is not passed on, and nor is one that denies wrongly believed.
                for (_, set) in duties[node].iter().filter(|_| it.life == Life::Running && !is_whole(&it.status)) {
                    is_growing |= !set.is_subset(&known[node]);
                    known[node].union_with(set);
                }
            }
        }
        for lapse in self.nodes.iter_mut().flat_map(|it| it.lapses.iter_mut().flatten()) {
            lapse.then.held.iter_mut().zip(&held).for_each(|(then, now)| then.intersect_with(now));
            lapse.then.known.iter_mut().zip(&known).for_each(|(then, now)| then.intersect_with(now));
        }
        self.past.pop_back();
        self.past.push_front(Moment { held, known });
        duties
    }

    fn direct_duties(&self, node: usize, held: &[Set]) -> Vec<(Rule, Set)> {
        let (it, mut duties) = (&self.nodes[node], Vec::new());
        for (is_long, lapse) in [false, true].into_iter().zip(&it.lapses) {
            let Some(lapse) = lapse else { continue };
            let sets = |peers: &[usize]| Vec::from_iter(peers.iter().map(|&peer| &lapse.then.held[peer] & &held[peer]));
            duties.push((
                Rule::Lapse,
                in_at_least(if is_long { 1 } else { lapse.asked.len() / 2 + 1 }, sets(&lapse.asked)),
            ));
            duties.extend(is_long.then(|| (Rule::Unasked, in_at_least(1, sets(&lapse.unasked)))));
        }
        let steady = self.steady_peers(node).map(|peer| self.past.back().unwrap().held[peer].clone());
        duties.push((Rule::Stale, in_at_least(it.goes_by.len() / 2 + 1, steady.collect())));
        for (rule, words) in [(Rule::Shown, Word::Sole..=Word::Firm), (Rule::Claimed, Word::Chosen..=Word::Chosen)] {
            let owed = it.shown.iter().filter(|it| words.contains(&it.word) && self.now - it.at > ON_ITS_WAY);
            duties.push((rule, in_at_least(1, owed.map(|it| it.payments.clone()).collect())));
        }
        self.lacking(node, duties)
    }

    fn inherited_duties(&self, node: usize, known: &[Set]) -> Vec<(Rule, Set)> {
        let (it, mut duties) = (&self.nodes[node], Vec::new());
        if let Some(lapse) = &it.lapses[1] {
            let sets = lapse.asked.iter().map(|&peer| &lapse.then.known[peer] & &known[peer]);
            duties.push((Rule::Behind, in_at_least(lapse.asked.len().max(1), sets.collect())));
        }
        let all_along = |peer: usize| {
            let mut set = without(&known[peer], &it.held);
            self.past.iter().rev().step_by(5).all(|then| (set.intersect_with(&then.known[peer]), !set.is_clear()).1);
            set
        };
        if it.status.peers.iter().any(|it| it.dialled.is_some()) {
            duties
                .push((Rule::Behind, in_at_least(it.goes_by.len(), self.steady_peers(node).map(all_along).collect())));
        }
        self.lacking(node, duties)
    }

    fn steady_peers(&self, node: usize) -> impl Iterator<Item = usize> {
        let is_steady = |&(since, last): &(u64, u64)| self.now - since > ON_ITS_WAY && self.now - last <= 2000;
        let it = &self.nodes[node];
        it.goes_by.iter().filter(move |(_, link)| it.heard.get(link).is_some_and(is_steady)).map(|it| *it.0)
    }

    fn lacking(&self, node: usize, duties: Vec<(Rule, Set)>) -> Vec<(Rule, Set)> {
        let lacking =
            duties.into_iter().map(|(rule, set)| (rule, &without(&set, &self.nodes[node].held) & &self.alive));
        lacking.filter(|it| !it.1.is_clear()).collect()
    }
}
