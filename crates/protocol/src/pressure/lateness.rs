//! Telling lateness that means something from the lateness of one slow peer, or of one burst.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::links::Links;
use crate::{Instant, LinkId};

/// How long the last thing that a link carried speaks for it.
const WITNESS_FOR: Duration = Duration::from_secs(2);
/// Lateness on one link is counted in occasions this far apart.
const OCCASION: Duration = Duration::from_millis(200);
/// Lateness has passed when it has not been seen for this long.
const HOLD: Duration = Duration::from_millis(1000);
/// For this long after that it is expected back, and counts at once.
pub(super) const AFTERMATH: Duration = Duration::from_secs(10);

/// What it takes to be late.
#[derive(Clone, Copy)]
pub(super) struct Standard {
    /// Beside a round trip.
    pub delay_max: Duration,
    pub quorum: Quorum,
    /// What was stuck behind a cut all comes late, but in one burst. So a first spell of lateness must last this long.
    pub persistence: Duration,
    /// Two cuts in a row make two bursts, and links recover from one at different times. So some one link must also
    /// have been late on this many occasions running.
    pub occasions_min: u8,
}

/// How many of the witnesses must be late.
#[derive(Clone, Copy)]
pub(super) enum Quorum {
    Any,
    /// It takes two at the least, unless the node has only one peer.
    Most,
}

/// One kind of lateness, over the links that have shown lately whether they have it.
#[derive(Default)]
pub(super) struct Lateness {
    witnesses: BTreeMap<LinkId, Witness>,
    /// When the quorum was first and last reached in its latest spell.
    spell: Option<(Instant, Instant)>,
    /// When it was last reached and had lasted long enough to count.
    counted_at: Option<Instant>,
}

#[derive(Default)]
struct Witness {
    heard_at: Instant,
    /// The occasions on which it has been late since it was last on time, and when the last of them began.
    occasions: u8,
    occasion_at: Instant,
}

impl Lateness {
    /// Notes how long something took on a link.
    pub fn witness(&mut self, standard: Standard, links: &Links, link: LinkId, delay: Duration, now: Instant) {
        self.witnesses.retain(|_, witness| now - witness.heard_at < WITNESS_FOR);
        let witness = self.witnesses.entry(link).or_default();
        witness.heard_at = now;
        if delay <= standard.delay_max + links.round_trip(link) {
            witness.occasions = 0;
            return;
        }
        if witness.occasions == 0 || now - witness.occasion_at >= OCCASION {
            (witness.occasions, witness.occasion_at) = (witness.occasions.saturating_add(1), now);
        }
        let is_steady = witness.occasions >= standard.occasions_min;
        if self.has_quorum(standard.quorum, links) {
            let first = self.spell.filter(|&(_, last)| now - last < WITNESS_FOR).map_or(now, |(first, _)| first);
            self.spell = Some((first, now));
            if is_steady && now - first >= standard.persistence || self.is_recent(now) {
                self.counted_at = Some(now);
            }
        }
    }

    pub fn is_current(&self, now: Instant) -> bool {
        self.counted_at.is_some_and(|at| now - at < HOLD)
    }

    /// Whether it is current, or in its aftermath.
    pub fn is_recent(&self, now: Instant) -> bool {
        self.counted_at.is_some_and(|at| now - at < AFTERMATH)
    }

    fn has_quorum(&self, quorum: Quorum, links: &Links) -> bool {
        let late = self.witnesses.values().filter(|witness| witness.occasions > 0).count();
        let is_corroborated = late >= links.iter().take(2).count();
        match quorum {
            Quorum::Any => late > 0,
            Quorum::Most => is_corroborated && 2 * late > self.witnesses.len(),
        }
    }
}
