//! Peers that said it was later, and were outvoted.
//!
//! If they were right, the node has compared another part of history with them. Anyone can say so and leave, so that costs
//! nothing until the node's own clock is set forward, in this run or before the next. Then each may hold anything, until it
//! has been covered. So long as they wait for that, they are kept among the debts, with the step that would bear them out.

use std::collections::VecDeque;
use std::fmt;

use super::{Debt, Readiness};
use crate::LinkId;

const PEERS_MAX: usize = 16;
/// A peer's record is written anew only so often, and lasts that much longer.
const RENEWED_AFTER_MS: u64 = 60_000;

#[derive(Default)]
pub(super) struct Outvoted {
    /// Oldest first.
    debts: VecDeque<Debt>,
}

/// Half of how far a peer's clock was ahead of the node's, less what that has been set forward since.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Lead {
    pub ms: u64,
    /// By the node's clock as it was set then, when all that the peer held will have expired.
    pub lapses_ms: u64,
    /// How far that clock had been set forward by then, in all. So a record shows which steps it has missed.
    pub gained_ms: u64,
}

impl Outvoted {
    /// Takes those that wait for a step out of the last run's debts.
    pub fn recall(debts: &mut Vec<Debt>) -> Self {
        Self { debts: debts.extract_if(.., |debt| debt.lead.is_some()).collect() }
    }

    /// Those that have not lapsed by then.
    pub fn debts(&self, unix_ms: u64) -> impl Iterator<Item = Debt> {
        self.debts.iter().filter(move |debt| debt.lead.is_some_and(|lead| unix_ms < lead.lapses_ms)).cloned()
    }
}

impl Readiness {
    /// A peer has told the time, which may be too far ahead.
    pub fn note_if_outvoted(&mut self, link: LinkId, is_outvoted: bool) {
        self.with(link, |it| it.is_outvoted = is_outvoted);
    }

    /// A peer's clock is further ahead than clocks may differ.
    pub fn note_lead(&mut self, link: LinkId, lead: Lead) {
        let Some(witness) = self.witnesses.get(&link).filter(|it| self.is_believed(it)) else { return };
        let covers = |known: Lead| lead.lapses_ms <= known.lapses_ms && known.ms.abs_diff(lead.ms) < lead.ms / 4;
        let debts = &mut self.outvoted.debts;
        if debts.iter().any(|debt| debt.is_of(witness) && debt.lead.is_some_and(covers)) {
            return;
        }
        debts.retain(|debt| !debt.is_of(witness));
        if debts.len() == PEERS_MAX {
            debts.pop_front();
        }
        let lead = Lead { lapses_ms: lead.lapses_ms.saturating_add(RENEWED_AFTER_MS), ..lead };
        debts.push_back(Debt { lead: Some(lead), ..Debt::of_anything(witness) });
    }

    /// The wall clock may have been set forward by a step, to this time, and by so much in all. That bears out those to whose time
    /// it has now come halfway, in however many steps. Returns whether there are any.
    pub fn clock_set_forward(&mut self, step_ms: u64, unix_ms: u64, gained_ms: u64) -> bool {
        let stepped = |debt: Debt| {
            let lead = debt.lead?;
            let step_ms = step_ms.max(gained_ms.saturating_sub(lead.gained_ms));
            let (ms, lapses_ms) = (lead.ms.saturating_sub(step_ms), lead.lapses_ms.saturating_add(step_ms));
            (unix_ms < lapses_ms)
                .then_some(Debt { lead: (ms > 0).then_some(Lead { ms, lapses_ms, gained_ms }), ..debt })
        };
        let (right, others): (VecDeque<_>, _) =
            self.outvoted.debts.drain(..).filter_map(stepped).partition(|it| it.lead.is_none());
        self.outvoted.debts = others;
        right.iter().for_each(|debt| self.debts.add(debt.clone()));
        !right.is_empty()
    }
}

impl Lead {
    /// The reverse of its `Display`.
    pub fn parse(word: &str) -> Option<Self> {
        let mut numbers = word.strip_prefix("ahead:")?.splitn(3, ':').map(|number| number.parse().ok());
        Some(Self { ms: numbers.next()??, lapses_ms: numbers.next()??, gained_ms: numbers.next().unwrap_or(Some(0))? })
    }
}

impl fmt::Display for Lead {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "ahead:{}:{}:{}", self.ms, self.lapses_ms, self.gained_ms)
    }
}
