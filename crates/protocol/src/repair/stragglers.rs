//! Small differences that the flood is about to mend by itself.
//!
//! A child waits for its parent at the node that takes it in, so it sets out a flood's time after its stamp, and its own
//! child twice that. The larger the network, the more of these **stragglers** are still spreading when their slices have
//! settled. Every peer then differs a little, and following each would be a sixth of a listener's overhead. One trade with
//! any peer finds a miss among them just as well. So where they are landing, the node follows a lead only now and then.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tidewire_transaction::Slice;

use super::leads::Lead;
use crate::standing::Rank;
use crate::{Instant, Stretch};

/// A peer may be about this far ahead in the flood.
const REMEMBERED_FOR: Duration = Duration::from_secs(1);
const SURVEY_INTERVAL: Duration = Duration::from_millis(500);
/// A stretch is traded again, since the first peer may have had the same miss.
const TRADE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Stragglers {
    /// When one last landed in each slice. They are fresh, so the slices are few.
    landed_at: BTreeMap<Slice, Instant>,
    surveyed_at: Instant,
    /// The stretches with stragglers that have lately been traded, and when. The budget for trades bounds it.
    traded: VecDeque<(Stretch, Instant)>,
}

impl Stragglers {
    pub fn landed(&mut self, slice: Slice, now: Instant) {
        self.landed_at.insert(slice, now);
    }

    pub fn are_in(&self, stretch: Stretch) -> bool {
        self.landed_at.range(stretch.start..stretch.end).next().is_some()
    }

    /// A lead is being followed. A stranger's does not count, or strangers could take every turn and offer nothing.
    pub fn followed(&mut self, lead: &Lead, now: Instant) {
        if !lead.has_stragglers || lead.rank <= Rank::Stranger {
            return;
        }
        if lead.place.is_whole {
            self.surveyed_at = now;
        } else if lead.calls_for_trade() && !self.has_traded(lead.stretch) {
            self.traded.push_back((lead.stretch, now));
        }
    }

    /// Whether they account for a lead, and it is too soon to look among them again.
    pub fn explain(&self, lead: &Lead, now: Instant) -> bool {
        let is_too_soon = || match lead.place.is_whole {
            true => now - self.surveyed_at < SURVEY_INTERVAL,
            false => self.has_traded(lead.stretch),
        };
        lead.has_stragglers && lead.may_be_stragglers() && is_too_soon()
    }

    pub fn tick(&mut self, now: Instant) {
        self.landed_at.retain(|_, at| now - *at < REMEMBERED_FOR);
        while self.traded.pop_front_if(|(_, at)| now - *at >= TRADE_INTERVAL).is_some() {}
    }

    fn has_traded(&self, stretch: Stretch) -> bool {
        self.traded.iter().any(|(traded, _)| traded.start <= stretch.start && stretch.end <= traded.end)
    }
}
