//! What this node has accepted and no other is known to have.
//!
//! A launch can come to nothing: the node had no peer, read the requests too late, or lost the links. The repair is
//! slow to find that if the node is also behind, since what it alone holds is hidden by all that it lacks. So a
//! submission stays in custody until a peer has requested it and then not complained, or has shown that it has it.
//! Otherwise it is **relaunched**, to one peer at a time and by its full ID, which is answered even if it is no news.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use tidewire_transaction::Entry;

use crate::links::{Links, Peer};
use crate::uploads::Uploads;
use crate::wire::FULL_IDS_MAX;
use crate::{Instant, LinkId};

const REVIEW_INTERVAL: Duration = Duration::from_millis(500);
/// A distant peer that defers an announcement has requested it well within this time.
const REQUEST_WAIT: Duration = Duration::from_millis(1500);
/// A peer that does not get what it requested has cancelled by then, unless it is congested itself.
const COMPLAINT_WAIT: Duration = Duration::from_secs(3);
/// After a relaunch that has had no answer, or on a clogged uplink, the next waits this long.
const PAUSE: Duration = Duration::from_secs(3);
/// The most in one relaunch, and so in one review. A backlog is the repair's to carry, and must not be flooded.
const RELAUNCH_MAX: usize = 256;
/// What so many peers have not taken, none may want.
const RELAUNCHES_MAX: u8 = 8;
/// So many peers are passed over for having just been tried.
const TRIED_MAX: usize = 4;
/// Over four seconds of the peak, in 3 MB. Beyond it the oldest are left to the repair.
const CHARGES_MAX: usize = 32_768;

const _: () = assert!(RELAUNCH_MAX <= FULL_IDS_MAX, "a relaunch must fit a message");

#[derive(Default)]
pub(super) struct Custody {
    /// In the order admitted, and so by position.
    charges: VecDeque<Charge>,
    /// The peers that have cancelled since the last review.
    complainers: BTreeSet<LinkId>,
    review_at: Instant,
    paused_until: Instant,
    /// Whether any relaunch has been answered since the last was made.
    is_answered: bool,
    /// The peers of the last relaunches, the latest first.
    tried: VecDeque<LinkId>,
}

struct Charge {
    entry: Entry,
    stage: Stage,
    relaunches: u8,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Announced(Instant),
    Requested(LinkId, Instant),
    Stranded,
    Delivered,
}

impl Custody {
    pub fn accepted(&mut self, entry: Entry, now: Instant) {
        if self.charges.len() == CHARGES_MAX {
            self.charges.pop_front();
        }
        self.charges.push_back(Charge { entry, stage: Stage::Announced(now), relaunches: 0 });
    }

    /// A peer has requested a submission, and will be sent it. Only the first to do so is followed.
    pub fn requested(&mut self, entry: &Entry, link: LinkId, now: Instant) {
        if let Some(stage @ (Stage::Announced(_) | Stage::Stranded)) = self.stage_of(entry) {
            *stage = Stage::Requested(link, now);
        }
    }

    /// A peer has answered a relaunch, and has no need of these.
    pub fn answered<'a>(&mut self, known: impl Iterator<Item = &'a Entry>) {
        self.is_answered = true;
        for entry in known {
            if let Some(stage) = self.stage_of(entry) {
                *stage = Stage::Delivered;
            }
        }
    }

    /// A peer has given up waiting for what it requested.
    pub fn cancelled(&mut self, link: LinkId) {
        self.complainers.insert(link);
    }

    /// How many have not been sent. The first peer to request one may be hostile, so the others are given time to.
    pub fn unbroadcast(&self, now: Instant, uploads: &Uploads) -> usize {
        let is_unsent = |charge: &&Charge| match charge.stage {
            Stage::Announced(_) | Stage::Stranded => true,
            Stage::Requested(link, at) => now - at < REQUEST_WAIT || !uploads.has_answered(link, at),
            Stage::Delivered => false,
        };
        self.charges.iter().filter(is_unsent).count()
    }

    /// What is to be relaunched now, and to whom.
    pub fn review(
        &mut self,
        now: Instant,
        links: &Links,
        uploads: &Uploads,
        subscribers: &BTreeSet<LinkId>,
    ) -> Option<(LinkId, Vec<Entry>)> {
        if now < self.review_at {
            return None;
        }
        self.review_at = now + REVIEW_INTERVAL;
        let complainers = std::mem::take(&mut self.complainers);
        self.charges.retain_mut(|charge| {
            charge.stage = charge.stage.reviewed(now, links, uploads, &complainers);
            charge.stage != Stage::Delivered && (charge.stage != Stage::Stranded || charge.relaunches < RELAUNCHES_MAX)
        });
        // A peer has no cause to complain of a body that the ration leaves out, so that would pass for delivered.
        let is_withheld = |entry: &Entry| uploads.ration.as_ref().is_some_and(|ration| ration.withholds(entry));
        let is_due = |charge: &Charge| charge.stage == Stage::Stranded && !is_withheld(&charge.entry);
        let stranded = self.charges.iter().filter(|charge| is_due(charge)).count();
        if stranded == 0 {
            return None;
        }
        let link = self.best_peer(now, links, subscribers);
        // When the node has peers again, the repair gets the first turn at a backlog.
        if link.is_none() && stranded > RELAUNCH_MAX {
            self.pause(now);
        }
        let link = link.filter(|_| self.paused_until <= now || self.is_answered && !links.is_clogged)?;
        self.pause(now);
        self.tried.truncate(TRIED_MAX - 1);
        self.tried.push_front(link);
        let entries = self.charges.iter_mut().filter(|charge| is_due(charge)).take(RELAUNCH_MAX).map(|charge| {
            (charge.stage, charge.relaunches) = (Stage::Announced(now), charge.relaunches + 1);
            charge.entry
        });
        Some((link, entries.collect()))
    }

    fn pause(&mut self, now: Instant) {
        (self.paused_until, self.is_answered) = (now + PAUSE, false);
    }

    fn best_peer(&self, now: Instant, links: &Links, subscribers: &BTreeSet<LinkId>) -> Option<LinkId> {
        let drawbacks = |&(link, peer): &(LinkId, &Peer)| {
            let recency = self.tried.iter().position(|&tried| tried == link).map(Reverse);
            let is_slow = peer.is_backed_up || peer.audience.is_strained || peer.audience.is_behind;
            // A subscriber has been told once, and a second word would queue behind the flood.
            let flaws = [subscribers.contains(&link), peer.standing.letdowns(now) > 0, is_slow, !peer.audience.spreads];
            (!peer.is_outbound(), recency, flaws, peer.link.round_trip)
        };
        links.iter().filter(|&(link, _)| links.is_lively(link, now)).min_by_key(drawbacks).map(|(link, _)| link)
    }

    fn stage_of(&mut self, entry: &Entry) -> Option<&mut Stage> {
        let at = self.charges.binary_search_by_key(&entry.position, |charge| charge.entry.position).ok()?;
        Some(&mut self.charges[at].stage)
    }
}

impl Stage {
    fn reviewed(self, now: Instant, links: &Links, uploads: &Uploads, complainers: &BTreeSet<LinkId>) -> Self {
        match self {
            Self::Announced(at) if now - at >= REQUEST_WAIT => Self::Stranded,
            Self::Requested(link, _) if complainers.contains(&link) || !links.is_lively(link, now) => Self::Stranded,
            Self::Requested(link, at) => {
                let is_content = links.get(link).is_some_and(|peer| peer.link.heard_at >= at + COMPLAINT_WAIT);
                if is_content && uploads.delay(link, now) < now - at { Self::Delivered } else { self }
            }
            _ => self,
        }
    }
}
