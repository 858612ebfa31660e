//! Whether the node has caught up, as its peers' probes tell.
//!
//! A node is *away* while it has no link, or does not run. Afterwards it has caught up when two things hold, in probes
//! that cover the moment of its return:
//!
//! - **No peer shows anything that it lacks.** Agreement proves nothing, since peers may have lost what it lost. So one
//!   peer that holds more, or has yet to speak, outweighs all the rest, whoever dialled. That peer may be lying, so it is
//!   believed only for [`PATIENT_FOR`], counted from when the node last had proof of being far behind. The time is the
//!   node's and not the peer's, so that coming back under a new key renews nothing.
//! - **Most of its witnesses show it to lack nothing.** This has no time limit. The witnesses are its outbound peers if
//!   it has any, since anyone can dial in as often as he likes.
//!
//! Then it stays caught up until it has proof of being far behind: the word of most witnesses, or the word of any peer
//! together with a large backlog that has really come.
//!
//! What it missed may be new to the witnesses too, if another fault had kept it at its origin. So while any of that is
//! still coming in, their earlier word does not count, and nothing will do but digests that agree.
//!
//! Such a transaction reaches most nodes within half a second of leaving its origin, and the usual probes are older than
//! that. So the node takes a *last look*: it calls the roll, and goes by the answers.
//!
//! Under a heavy load [stragglers](super::stragglers) keep the newest zone from ever agreeing. The node then waits until
//! the zone before it covers the return, some 18 s, and goes by that.
//!
//! The time here is the driver's, which goes on through a pause.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_transaction::Slice;

use super::Bounds;
use crate::stretch::BEAT;
use crate::wire::Probe;
use crate::{Instant, LinkId, Stretch};

/// A node that has caught up stays so until it lacks this many transactions, and a second's worth beside.
const LACKING_MAX: u64 = 500;
/// A node that has not run for this long no longer knows whether it has caught up.
const ABSENCE_MIN: Duration = Duration::from_secs(2);
/// A node that had no peer judges its readiness only after this long. Its first may have been away with it, and what
/// the two have missed can be hidden from the counts by what only they hold, or by being new to the others.
const FIRST_IMPRESSIONS_LAST: Duration = Duration::from_secs(2);
/// Long enough to find the few misses that latecomers hide, once the bulk of a backlog has come.
/// Among wrong clocks the digests never agree, so it has to end.
const WARY_FOR: Duration = Duration::from_secs(13);
/// As long as a latecomer can be held back, and so hide the lack of others that are spreading with it.
const WARY_AFTER_GAIN_FOR: Duration = Duration::from_secs(6);
/// Anyone can make up old transactions, and a peer can lie, so they keep a node waiting no longer than a heal may take.
const PATIENT_FOR: Duration = Duration::from_secs(30);
/// If most witnesses have not agreed this soon after the roll was called, the first answers are too old to go by.
const LAST_LOOK_LASTS: Duration = Duration::from_secs(1);

pub(crate) struct Readiness {
    now: Instant,
    peers: BTreeMap<LinkId, Peer>,
    is_caught_up: bool,
    away_at: Instant,
    /// When it was last away, or last known to lack much.
    far_behind_at: Instant,
    /// When it last gained something from before its return.
    gained_at: Instant,
    /// When it last had a sign of lacking something, be it such a gain or the word of one peer.
    alerted_at: Instant,
    /// When it last called the roll.
    called_at: Instant,
    /// How many transactions catching up has ever brought.
    fetched: u64,
    /// What that was when the node last lacked little by every peer's word, or last took it for proof.
    fetched_before_backlog: u64,
}

/// Which differences from a peer may be something that the node missed while it was away.
#[derive(Clone, Copy)]
pub(crate) struct Scrutiny {
    /// It was so lately behind that latecomers excuse none.
    pub is_wary: bool,
    /// The newest zone may reach back to its return.
    pub needs_newest: bool,
}

#[derive(Default)]
struct Peer {
    is_outbound: bool,
    /// What its clock showed when it sent its last probe, at the least.
    sent_ms: u64,
    /// How far its clock is ahead of the driver's, at the least.
    ahead_ms: Option<i128>,
    /// When its last probe came, if one has since the node's return.
    heard_at: Option<Instant>,
    finding: Option<Finding>,
    /// Whether its last probe, when it came, showed something that the node lacked.
    holds_more: bool,
}

/// What a probe showed.
#[derive(Clone, Copy)]
struct Finding {
    at: Instant,
    backlog: u64,
    /// What [`Readiness::fetched`] was then.
    fetched_before: u64,
    /// If not, the last that the node missed had not settled at the sender, and it may lack more.
    covers_return: bool,
}

impl Readiness {
    pub fn new(now: Instant) -> Self {
        let [away_at, far_behind_at, gained_at, alerted_at, called_at] = [now; 5];
        Self {
            now,
            peers: BTreeMap::new(),
            is_caught_up: false,
            away_at,
            far_behind_at,
            gained_at,
            alerted_at,
            called_at,
            fetched: 0,
            fetched_before_backlog: 0,
        }
    }

    /// The node runs.
    pub fn advance(&mut self, now: Instant) {
        if now - std::mem::replace(&mut self.now, now) >= ABSENCE_MIN {
            self.note_absence();
        }
    }

    pub fn link_up(&mut self, link: LinkId, is_outbound: bool) {
        self.peers.insert(link, Peer { is_outbound, ..Peer::default() });
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.peers.remove(&link);
    }

    pub fn caught_up_on_one(&mut self) {
        self.fetched += 1;
    }

    /// A transaction of this age has come, which the flood had not brought.
    pub fn gained(&mut self, age: Duration) {
        if age > self.now - self.away_at && self.is_patient() {
            (self.gained_at, self.alerted_at) = (self.now, self.now);
        }
    }

    /// Whether the word of a single peer, that it holds something which the node lacks, is reason to wait.
    pub fn heeds_every_peer(&self) -> bool {
        !self.is_caught_up && self.is_patient()
    }

    /// Notes that word, or its absence, from a probe that has just come.
    pub fn heed(&mut self, link: LinkId, holds_more: bool) {
        self.peers.entry(link).and_modify(|peer| peer.holds_more = holds_more);
        if holds_more {
            self.alerted_at = self.now;
        }
    }

    /// How closely a peer's probe is to be looked at.
    pub fn scrutiny(&self, link: LinkId, probe: &Probe) -> Scrutiny {
        let is_wary =
            !self.is_caught_up && self.now < (self.far_behind_at + WARY_FOR).max(self.gained_at + WARY_AFTER_GAIN_FOR);
        Scrutiny { is_wary, needs_newest: !self.covers_return(link, probe.zones[0].0) }
    }

    /// Reads a peer's clock from a probe that has just come.
    ///
    /// After a pause the first to come are those that waited through it, and they would make the clock seem slow. So
    /// until the peer has covered the return, its fastest reading stands, unless its clock is seen to go back.
    pub fn heard(&mut self, link: LinkId, probe: &Probe) {
        let Some(peer) = self.peers.get_mut(&link) else { return };
        let sent_ms = Bounds::sent_no_sooner_than_ms(probe);
        let stands = sent_ms >= peer.sent_ms && !peer.finding.is_some_and(|finding| finding.covers_return);
        let ahead_ms = Some(i128::from(sent_ms) - milliseconds(self.now));
        peer.heard_at = Some(self.now);
        (peer.sent_ms, peer.ahead_ms) = (sent_ms, ahead_ms.max(peer.ahead_ms.filter(|_| stands)));
    }

    /// A probe has shown the node to lack about so many transactions.
    pub fn compared(&mut self, link: LinkId, probe: &Probe, backlog: u64) {
        let covers_return = self.covers_return(link, probe.zones[1].0);
        let Some(peer) = self.peers.get_mut(&link) else { return };
        peer.finding = Some(Finding { at: self.now, backlog, fetched_before: self.fetched, covers_return });
    }

    /// Decides anew, at this many transactions a second and with so many `held`. Returns the peers that are to be asked
    /// for a probe at once.
    pub fn review(&mut self, rate: f32, held: impl FnOnce() -> u64) -> Vec<LinkId> {
        let much = LACKING_MAX + (rate as u64).min(10_000);
        if self.peers.is_empty() {
            self.note_absence();
        } else if self.take_proof_of_backlog(much, held) || self.median(|it| Some(it?.backlog)) > Some(much) {
            (self.is_caught_up, self.far_behind_at) = (false, self.now);
        } else if !self.is_caught_up && self.seems_caught_up() {
            if self.is_patient() && !self.is_taking_last_look() {
                self.called_at = self.now;
                return self.peers.keys().copied().collect();
            }
            self.is_caught_up = true;
        }
        Vec::new()
    }

    pub fn is_caught_up(&self) -> bool {
        self.is_caught_up
    }

    /// Whether it has just called the roll, and nothing has voided the answers since.
    pub fn is_taking_last_look(&self) -> bool {
        !self.is_caught_up && self.called_at > self.alerted_at && self.now - self.called_at <= LAST_LOOK_LASTS
    }

    /// The backlog, less what has come since the probes that showed it. Readiness waits for a probe to confirm that.
    pub fn backlog_left(&self) -> Option<u64> {
        let left = |it: Option<Finding>| it.map(|it| it.backlog.saturating_sub(self.fetched - it.fetched_before));
        let heeded = self.peers.values().filter(|_| self.heeds_every_peer());
        heeded.filter_map(|peer| left(peer.finding)).chain(self.median(left)).max()
    }

    /// Whether a zone of a peer's probe ends after the node's return, by that peer's clock.
    fn covers_return(&self, link: LinkId, zone: Stretch) -> bool {
        // A probe gives its sender's clock away only to within a beat.
        let covered_ms = i128::from(zone.end.start_ms()) - i128::from(Slice(BEAT).start_ms());
        let ahead_ms = self.peers.get(&link).and_then(|peer| peer.ahead_ms);
        ahead_ms.is_some_and(|ahead_ms| milliseconds(self.away_at) + ahead_ms <= covered_ms)
    }

    /// Whether some peer says that the node lacks `much`, and that much has come since the last such proof.
    ///
    /// Anyone can make up a small backlog. So to take a node out of service, it must be most of the pool.
    fn take_proof_of_backlog(&mut self, much: u64, held: impl FnOnce() -> u64) -> bool {
        let is_claimed = self.peers.values().any(|peer| peer.finding.is_some_and(|it| it.backlog > much));
        let fetched = self.fetched - self.fetched_before_backlog;
        let is_proven = is_claimed && fetched > much && (!self.is_caught_up || 2 * fetched > held());
        if is_proven || !is_claimed {
            self.fetched_before_backlog = self.fetched;
        }
        is_proven
    }

    /// Whether no peer that is believed objects, and most witnesses have shown it to lack nothing since it last had cause
    /// to ask them again.
    fn seems_caught_up(&self) -> bool {
        let is_clear = |it: Finding| it.covers_return && it.backlog == 0 && it.at > self.alerted_at.max(self.called_at);
        let doubt = |it: Option<Finding>| Some(u64::from(!it.is_some_and(is_clear)));
        self.now - self.away_at >= FIRST_IMPRESSIONS_LAST
            && !(self.is_patient() && self.peers.values().any(|peer| self.may_hold_more(peer)))
            && self.median(doubt) == Some(0)
    }

    /// A peer that has said nothing yet may be the one that knows. One whose probes do not cover the return yet is waited
    /// for while they keep coming.
    fn may_hold_more(&self, peer: &Peer) -> bool {
        let has_more_to_say =
            |heard_at| self.now - heard_at < ABSENCE_MIN && !peer.finding.is_some_and(|it| it.covers_return);
        peer.holds_more || peer.heard_at.is_none_or(has_more_to_say)
    }

    fn is_patient(&self) -> bool {
        self.now < self.far_behind_at + PATIENT_FOR
    }

    fn witnesses(&self) -> impl Iterator<Item = &Peer> {
        let has_outbound = self.peers.values().any(|peer| peer.is_outbound);
        self.peers.values().filter(move |peer| peer.is_outbound == has_outbound)
    }

    fn note_absence(&mut self) {
        (self.is_caught_up, self.away_at, self.far_behind_at) = (false, self.now, self.now);
        self.peers.values_mut().for_each(|peer| (peer.heard_at, peer.finding) = (None, None));
    }

    /// Over the witnesses, so that neither a liar nor a laggard decides it.
    fn median(&self, figure: impl Fn(Option<Finding>) -> Option<u64>) -> Option<u64> {
        let mut figures: Vec<_> = self.witnesses().filter_map(|peer| figure(peer.finding)).collect();
        let middle = figures.len() / 2;
        (!figures.is_empty()).then(|| *figures.select_nth_unstable(middle).1)
    }
}

fn milliseconds(instant: Instant) -> i128 {
    instant.since_start().as_millis() as i128
}
