//! What [questions](crate::denial) take from readiness.

use tidewire_transaction::Slice;

use super::Readiness;
use super::unproven::hull;
use super::vouching::BEHIND;
use crate::denial::{Role, Standing};

use crate::wire::Word;
use crate::{Instant, LinkId, SliceRange};

impl Readiness {
    /// The stamps in which no ID is denied, whatever the peers say. A node that has caught up leaves its doubts about the
    /// pools of linked peers to the question, which is exact. What lies beyond them may get no word back to it.
    pub fn undeniable(&self) -> Option<SliceRange> {
        if self.has_lapsed() || self.debts.has_any() || self.is_behind() || self.is_being_filled || self.unfed > 0 {
            let unverified = self.unverified_before().map(|end| SliceRange { start: Slice(0), end });
            return hull(unverified.into_iter().chain(self.unproven()));
        }
        self.unproven_beyond_reach()
    }

    pub fn standing(&self, now: Instant, asker: LinkId) -> Standing {
        let witness = &self.witnesses[&asker];
        let is_unheard = self.awaits_dials || self.debts.binds(now, self.is_vouched(), Some(witness.identity.key));
        Standing {
            word: if self.is_whole() { Word::Sure } else { Word::Neutral },
            is_behind: witness.told_unfed == BEHIND,
            may_lack: self.unverified_before().is_some(),
            unsure: if is_unheard && !self.is_whole() { Some(SliceRange::ALL) } else { witness.caveats.own_as_told() },
        }
    }

    pub fn role(&self, now: Instant, link: LinkId) -> Role {
        let it = &self.witnesses[&link];
        let is_supplying = if it.is_outbound() { it.lag.is_delivering(now) } else { it.lag.is_supplying(now) };
        // A full peer cannot pay its debts by holding, but the node hears from all whom it could owe.
        let is_bypassed = it.is_bypassed() && it.caveats.own_as_heard().is_none();
        Role {
            owes: if it.is_binding { Some(SliceRange::ALL) } else { it.unproven },
            is_stranger: it.is_stranger,
            is_delivering: is_supplying,
            is_heeded: if it.is_outbound() { !is_bypassed } else { it.caveats.dates_from_catch_up() },
            gives_cause: !it.is_stranger && (it.record.is_overdue(now) || it.is_outbound() && it.is_behind()),
            word: match it.doubt {
                _ if it.is_behind() => Word::Unsure,
                0 if it.unfed == 0 => Word::Sure,
                _ => Word::Neutral,
            },
            unsure: it.caveats.own_as_heard(),
        }
    }
}
