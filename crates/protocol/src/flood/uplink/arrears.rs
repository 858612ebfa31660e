//! The bound on how far a peer can fall behind what clients submit: once it is losing ground, what it lacks goes first.
//!
//! The clients' window and ration rest on first receipts and on estimates of the line. This goes by what has left. A peer's
//! *gap* is all that has been accepted since the oldest submission that it still pulls, so no stamp enters into it.
//!
//! 1. A peer that pulls late submissions has to close its gap. It is **in arrears** once that has grown by half, or if
//!    it has not shrunk after a minute, and stays so until it has caught up. A heal under a light load does not get there.
//!    One that pulls what others have confirmed gets there sooner, if clients have a window and all answers queue.
//! 2. That may be its own fault. It counts only if the line has been **short** meanwhile: the window or the cap says so, or
//!    half of the peers are late and no outbound one answers at its usual speed.
//! 3. Clients then get only what is unused of half the line, or of the cap. So a slow peer leaves them much of it, and one
//!    that is paused or cut off leaves them all. While most outbound peers keep up they still get a trickle, and strangers also leave
//!    them their usual rate.
//!
//! Those signs can all be missing while a few outbound peers starve on a line that is nearly enough. So the node **tests** the
//! line when such a peer is in arrears and 20 s behind, and again whenever its gap has doubled:
//!
//! 4. It saves up two seconds of submissions, and sends them at once. If their receipts are prompt, the line has room for
//!    several times the load, and no client has been refused to find that out.
//! 5. Otherwise clients are held back as in 3. A starved peer takes up the line that they leave. If the line empties, the
//!    peer is slow by itself, and clients are let in again.
//!
//! A line can be so full that peers' pulls wait too long to show any of that. It is **jammed** while all outbound peers
//! are alive and none has answered anything recent, and then nothing is accepted.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tidewire_transaction::Entry;

use crate::flood::first_hop::is_witness;
use crate::links::{Links, Peer, SILENCE_MAX};
use crate::measure::Rate;
use crate::uploads::Uploads;
use crate::{Instant, LinkId, NodeKey};

/// A submission is late if it is pulled so long after it was accepted.
const LATE_FROM: Duration = Duration::from_secs(5);
/// Pulls are not in order, so a gap is the greatest of a spell. The first spells give the one that later ones are held to.
const SPELL: Duration = Duration::from_secs(10);
const FIRST_SPELLS: u32 = 2;
/// A gap may be so many times that one, and so much less after each further spell.
const GROWTH_MAX: f64 = 1.5;
const SHRINKAGE: f64 = 0.1;
/// A peer has caught up once it has pulled nothing late for so long, and is not waited for after a shorter pause.
const CAUGHT_UP_AFTER: Duration = Duration::from_secs(20);
const AWAITED_FOR: Duration = Duration::from_secs(4);
/// The line counts as short for so long after the last sign.
const SHORT_FOR: Duration = Duration::from_secs(10);
const QUEUE_FROM: Duration = Duration::from_millis(50);
/// The line is tested for a peer that is so far behind. That saves up the submissions of so long.
const TESTED_FROM: Duration = Duration::from_secs(20);
const SAVES_UP_FOR: Duration = Duration::from_secs(2);
/// A line that was full stays so while clients are held back. If less than this share leaves, it has emptied.
const STILL_FULL: f64 = 0.75;
/// A cap lets a test's burst out in time only if it is so many times what is being sent.
const CAP_FOR_BURST: f64 = 8.0;
/// The trickle is this share of the line, divided among the late peers, of which so many count.
const TRICKLE_SHARE: f64 = 0.125;
const LATE_PEERS_MAX: usize = 16;
/// Clients may submit so many times what is unused of this share of the line. With no other traffic they get four fifths of
/// that share. A cap shows at once when a pull has to wait, and a line only has an estimate, which buffers make too high.
const USABLE_OF_LINE: f64 = 0.5;
const USABLE_OF_CAP: f64 = 1.0;
const UNUSED_GAIN: f64 = 4.0;
/// Clients can save their allowance of so many seconds.
const SAVED_SECONDS: f64 = 4.0;
/// A peer that no longer hears the node closes the link sooner, even if it was last probed a rotation before.
const JAMMED_AFTER: Duration = Duration::from_secs(SILENCE_MAX.as_secs() + 8);
const ALIVE_WITHIN: Duration = Duration::from_secs(4);
/// Half an hour of submissions is remembered, in 86 kB. What is older counts as being that old.
const MARK_EVERY: Duration = Duration::from_millis(500);
const MARKS_MAX: usize = 3600;

#[derive(Default)]
pub(in crate::flood) struct Arrears {
    /// The position of the last submission, and the bytes of all. Positions themselves leap from one file to the next.
    position: u64,
    accepted: u64,
    /// How many there have lately been, and since the last tick.
    submitted: Rate,
    just_submitted: usize,
    marks: VecDeque<Mark>,
    /// Two listeners may have a link each way, and pull over either.
    lags: BTreeMap<NodeKey, Lag>,
    /// The bytes of the bodies that have left: in all, and lately.
    sent_total: u64,
    sent: Rate,
    short_until: Instant,
    /// It has been so since a peer fell into arrears. Otherwise the line is only under test.
    was_short: bool,
    /// Until when the last test saves up submissions, and until when a late receipt tells against the line.
    pub saves_up_until: Instant,
    tested_until: Instant,
    /// While a peer is in arrears, the most bytes a second that the line has carried when it was short.
    capacity: Option<f64>,
    /// That is the operator's cap.
    is_cap_short: bool,
    /// The bytes that clients may still submit, while they have to wait.
    balance: Option<f64>,
    is_jammed: bool,
    ticked_at: Instant,
}

/// By this time so many bytes had been accepted, up to this position.
#[derive(Clone, Copy)]
struct Mark {
    at: Instant,
    position: u64,
    accepted: u64,
    /// Most of what the node admitted then came from its clients. Otherwise refusing them would not help a peer.
    is_own: bool,
}

#[derive(Default)]
struct Lag {
    pulled_at: Instant,
    spell_ends_at: Instant,
    spells: u32,
    /// When it last pulled, or was still waiting for the answer.
    waited_at: Instant,
    /// How much had been accepted before the oldest that it has pulled in this spell, or else in the last in which it did.
    reached: u64,
    has_pulled: bool,
    /// How old the submission was that it last pulled.
    age: Duration,
    /// It last pulled what another peer had confirmed, so it may have no other way to that.
    is_follower: bool,
    /// The greatest in this spell, and in its first spells.
    gap: u64,
    first_gap: u64,
    /// The least since the line was last tested for it.
    tested_gap: u64,
    is_in_arrears: bool,
}

/// What the rest of the uplink knows.
#[derive(Clone, Copy)]
pub(in crate::flood) struct Line {
    pub has_window: bool,
    /// The operator's cap is holding bodies back.
    pub is_capped: bool,
    /// That cap, in bytes a second.
    pub cap: Option<f64>,
    /// Some batch has had no receipt in the time that a line with room takes.
    pub is_receipt_late: bool,
    /// The bytes a second that clients usually submit.
    pub usual: f64,
    /// The transactions a second that the node admits, from any source.
    pub admitted: f64,
}

impl Arrears {
    pub fn accepted(&mut self, entry: &Entry) {
        (self.position, self.accepted) = (self.position.max(entry.position), self.accepted + u64::from(entry.size));
        self.just_submitted += 1;
        self.balance.iter_mut().for_each(|balance| *balance -= f64::from(entry.size));
    }

    /// A peer has pulled what lies at this position in the pool.
    pub fn pulled(&mut self, now: Instant, peer: NodeKey, position: u64, is_follower: bool) {
        let next = self.marks.partition_point(|mark| mark.position < position);
        if let Some(mark) = self.marks.get(next).filter(|mark| mark.is_own && now - mark.at > LATE_FROM) {
            let before = next.checked_sub(1).map_or(0, |at| self.marks[at].accepted);
            let lag = self.lags.entry(peer).or_insert(Lag { spell_ends_at: now + SPELL, ..Lag::default() });
            lag.reached = if lag.has_pulled { lag.reached.min(before) } else { before };
            (lag.pulled_at, lag.has_pulled, lag.is_follower, lag.age) = (now, true, is_follower, now - mark.at);
            lag.waits(now, self.accepted);
        }
    }

    /// A peer's pull has been put off, so it is still waiting.
    pub fn put_off(&mut self, now: Instant, peer: NodeKey) {
        self.lags.entry(peer).and_modify(|lag| lag.waits(now, self.accepted));
    }

    /// Whether what lies at this position is likely to have been submitted in this run.
    pub fn covers(&self, position: u64) -> bool {
        let next = self.marks.partition_point(|mark| mark.position < position);
        next > 0 && self.marks.get(next).is_some_and(|mark| mark.is_own)
    }

    pub fn tick(&mut self, now: Instant, links: &Links, uploads: &Uploads, line: Line) {
        let elapsed = (now - std::mem::replace(&mut self.ticked_at, now)).as_secs_f64();
        let sent = (uploads.sent_total - std::mem::replace(&mut self.sent_total, uploads.sent_total)) as usize;
        self.sent.memory = SPELL;
        self.sent.add(now, sent);
        self.mark(now, line.admitted);
        self.watch_peers(now, links, uploads);
        let is_held_up = self.are_peers_held_up(links);
        // Nothing tells how full a line without a cap is, so the ration soon grows to all of it.
        for lag in self.lags.values_mut().filter(|_| is_held_up && line.has_window && !line.is_capped) {
            lag.is_in_arrears |= lag.is_follower && lag.spells > 0;
        }
        if line.has_window || line.is_capped || is_held_up {
            self.short_until = now + SHORT_FOR;
        }
        self.was_short |= now < self.short_until;
        if !self.lags.values().any(|lag| lag.is_in_arrears) {
            (self.capacity, self.is_cap_short, self.was_short) = (None, false, false);
        } else if now < self.short_until || self.fails_test(now, links, line) {
            self.capacity = Some(self.capacity.unwrap_or(0.0).max(self.sent.per_second(now)));
            self.is_cap_short |= line.is_capped;
        }
        let pay = |rate: f64| (self.balance.unwrap_or(0.0) + rate * elapsed).min(SAVED_SECONDS * rate);
        self.balance = self.allowance(now, links, line).map(pay);
        let is_stuck = |peer: &Peer| {
            peer.link.heard_at - peer.read_until > JAMMED_AFTER && now - peer.link.heard_at < ALIVE_WITHIN
        };
        self.is_jammed = links.trusted().next().is_some() && links.trusted().all(|(_, peer)| is_stuck(peer));
    }

    /// Whether a peer is in arrears, and the line may be why.
    pub fn is_blamed_on_line(&self) -> bool {
        self.capacity.is_some()
    }

    pub fn turns_clients_away(&self) -> bool {
        self.is_jammed || self.balance.is_some_and(|balance| balance <= 0.0)
    }

    /// Moves the test of the line on. Returns whether clients are to be held back for it.
    fn fails_test(&mut self, now: Instant, links: &Links, line: Line) -> bool {
        let sent = self.sent.per_second(now);
        if self.capacity.take_if(|capacity| !self.was_short && sent < STILL_FULL * *capacity).is_some() {
            self.tested_until = now;
        }
        let may_burst = line.cap.is_none_or(|cap| cap > CAP_FOR_BURST * sent);
        let is_free = self.capacity.is_none() && now >= self.tested_until;
        for (_, peer) in links.trusted() {
            let Some(lag) = self.lags.get_mut(&peer.link.key).filter(|lag| lag.is_awaited(now)) else { continue };
            let gap = self.accepted - lag.reached;
            lag.tested_gap = lag.tested_gap.min(gap);
            if is_free && lag.age > TESTED_FROM && gap > 2 * lag.tested_gap {
                (lag.tested_gap, self.tested_until) = (gap, now + SPELL);
                self.saves_up_until = if may_burst { now + SAVES_UP_FOR } else { now };
            }
        }
        now < self.tested_until && if may_burst { line.is_receipt_late } else { do_all_queue(links) }
    }

    fn mark(&mut self, now: Instant, admitted: f64) {
        self.submitted.add(now, std::mem::take(&mut self.just_submitted));
        let is_due = |last: &Mark| now - last.at >= MARK_EVERY && self.position > last.position;
        if self.marks.back().map_or(self.accepted > 0, is_due) {
            self.marks.drain(..self.marks.len().saturating_sub(MARKS_MAX));
            let is_own = 2.0 * self.submitted.per_second(now) >= admitted;
            self.marks.push_back(Mark { at: now, position: self.position, accepted: self.accepted, is_own });
        }
    }

    fn watch_peers(&mut self, now: Instant, links: &Links, uploads: &Uploads) {
        for (link, peer) in links.iter() {
            let Some(lag) = self.lags.get_mut(&peer.link.key) else { continue };
            // Strangers are seldom probed, so nothing shows how much of an answer they have read.
            if uploads.is_answering_pull(link) || peer.read_until < lag.pulled_at && is_witness(links, peer) {
                lag.waits(now, self.accepted);
            }
        }
        self.lags.retain(|_, lag| now - lag.waited_at < CAUGHT_UP_AFTER);
        self.lags.values_mut().filter(|lag| now >= lag.spell_ends_at).for_each(|lag| lag.end_spell(now));
    }

    /// The bytes a second that clients may submit, if a peer in arrears is waiting for the line.
    fn allowance(&self, now: Instant, links: &Links, line: Line) -> Option<f64> {
        let is_awaited = |lag: &Lag| lag.is_awaited(now);
        let capacity = self.capacity.filter(|_| self.lags.values().any(is_awaited))?;
        let trickle = TRICKLE_SHARE * capacity / self.lags.len().min(LATE_PEERS_MAX) as f64;
        let has_witness = links.trusted().any(|(_, peer)| self.lags.get(&peer.link.key).is_some_and(is_awaited));
        let least = match has_witness {
            true if self.is_half_late(links.trusted()) => 0.0,
            true => trickle,
            false => trickle.max(line.usual),
        };
        let usable = if self.is_cap_short { USABLE_OF_CAP } else { USABLE_OF_LINE };
        let unused = if line.is_capped { 0.0 } else { usable * capacity - self.sent.per_second(now) };
        Some(least.max(UNUSED_GAIN * unused))
    }

    /// Whether half of the outbound peers, or of all, are late, and the answers of every outbound one wait in a queue.
    fn are_peers_held_up(&self, links: &Links) -> bool {
        !self.lags.is_empty()
            && do_all_queue(links)
            && (self.is_half_late(links.trusted()) || self.is_half_late(links.iter()))
    }

    fn is_half_late<'a>(&self, peers: impl Iterator<Item = (LinkId, &'a Peer)>) -> bool {
        peers.map(|(_, peer)| if self.lags.contains_key(&peer.link.key) { 1 } else { -1 }).sum::<isize>() >= 0
    }
}

fn do_all_queue(links: &Links) -> bool {
    links.trusted().all(|(_, peer)| peer.round_trip().smoothed() > peer.round_trip().shortest() + QUEUE_FROM)
}

impl Lag {
    fn is_awaited(&self, now: Instant) -> bool {
        self.is_in_arrears && now - self.waited_at < AWAITED_FOR
    }

    fn waits(&mut self, now: Instant, accepted: u64) {
        (self.waited_at, self.gap) = (now, self.gap.max(accepted - self.reached));
    }

    fn end_spell(&mut self, now: Instant) {
        let gap = std::mem::take(&mut self.gap);
        self.has_pulled = false;
        (self.spells, self.spell_ends_at) = (self.spells + 1, now + SPELL);
        if self.spells <= FIRST_SPELLS {
            self.first_gap = self.first_gap.max(gap);
        } else {
            let allowed = GROWTH_MAX - SHRINKAGE * f64::from(self.spells - FIRST_SPELLS);
            self.is_in_arrears |= gap as f64 > allowed * self.first_gap as f64;
        }
    }
}
