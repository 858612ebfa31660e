//! What a peer has shown, in the forms that outlast its link.

use tidewire_transaction::Slice;

use super::{SHOWN_MAX, Witness};
use crate::SliceRange;
use crate::range::touches;
use crate::readiness::sample::{SAMPLES_MAX, Sample};
use crate::readiness::unproven::{Unproven, hull};
use crate::readiness::{Debt, Shown};

impl Witness {
    /// What it has shown of the stamps that are open, which end at `end`.
    pub(in crate::readiness) fn debt_in_open(&self, end: Slice, is_borne_out: bool) -> Option<Debt> {
        // Its record also has what it showed before these stamps were opened.
        let shown = self.record.counts_in_flood().chain(self.shown.iter().copied()).chain(self.record.counts());
        let mut shown: Shown = shown.filter(|&(range, _)| touches(&self.open.ranges, range)).take(SHOWN_MAX).collect();
        if self.has_delivered && self.is_unheard() {
            shown.truncate(SHOWN_MAX - 1);
            shown.push((SliceRange { start: Slice(0), end }, u64::MAX));
        }
        let is_open = |sample: &Sample| self.open.contains(sample.slice);
        let samples = self.samples.iter().copied().filter(is_open).collect();
        let (outline, debt) = (self.outline.within(&self.open.ranges), self.debt(shown, end));
        Some(Debt { samples, outline, is_borne_out: is_borne_out || self.has_delivered, ..debt })
            .filter(|debt| !debt.is_empty())
    }

    pub(in crate::readiness) fn debt_overdue(&self, end: Slice) -> Option<Debt> {
        let samples = self.record.samples(self.salt).take(SAMPLES_MAX).collect();
        Some(Debt { samples, ..self.debt(self.record.counts(), end) }).filter(|debt| !debt.is_empty())
    }

    /// A backlog comes oldest first, and is described only a little ahead. So the rest may lie anywhere up to the `present`.
    pub(in crate::readiness) fn undelivered(&self, present: Slice) -> Option<Unproven> {
        let shown = self.record.counts().into_iter().map(|(range, _)| range);
        let claimed = self.record.samples(self.salt).filter(|_| self.record.lacks_claim());
        let rest = hull(shown.chain(claimed.map(|it| SliceRange::of_slice(it.slice))))?;
        // Where no pull has brought any of it, more may be hidden among the node's own.
        let start = if (self.is_heeded || self.is_flooding) && !self.is_binding { Slice(0) } else { rest.start };
        Some(Unproven::all_of(SliceRange { start, end: rest.end.max(present) }))
    }

    pub(in crate::readiness) fn debt(&self, shown: Shown, end: Slice) -> Debt {
        let (debtor, (samples, outline, unproven)) = (self.identity.clone(), Default::default());
        Debt {
            debtor,
            is_borne_out: self.is_borne_out,
            end,
            shown,
            samples,
            outline,
            unproven,
            snapshot: None,
            lead: None,
            lapses: None,
        }
    }
}
