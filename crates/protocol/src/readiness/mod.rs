//! Whether the node has caught up. It says that something is absent only while it has present proof that it is *whole*.
//!
//! 1. **The [proof] lapses** at a start, a pause, damage or a wrong clock, while the pool is full, when no peer has answered
//!    for a [`LEASE`], and when the node [knows that it is behind](gate).
//! 2. **Every stamp is then *open* with every peer.** A range closes only on evidence that the node has
//!    admitted all that the peer held there. No time closes it, short of its expiry.
//! 3. **What a peer has shown is [owed](debts)** after it has gone, and after the node's own restart. Counts and samples do not
//!    prove that all of it has come, so the node then still calls nothing absent whose stamp is [unproven], and
//!    does not [vouch](caveats) for it.
//! 4. **Only a peer that is whole can vouch.** Each node tells its peers its [*doubt*](vouching): 0 if it is whole, [the most](witness::DOUBT_MAX) if it
//!    has something open with some other peer, and else one less than the greatest that those tell it, but at least 1.
//!    With an outbound peer that says 0, a node needs to cover its outbound peers. With none it covers all, and waits until
//!    all say 1. So nodes that start together become whole, but not while any of them is still being filled.
//!    The few misses that a node pulls meanwhile it [offers](gains), so that nobody has to begin again for them.
//!    A full peer never says 1, and is not waited for if the node can [bypass] it.
//! 5. **An [absence] ends with a last look**, since what the node missed may be new to its peers too.
//!    Peers whose links have just ended are [missed], and have the time to come back.
//! 6. **A pause of less than the flood's time is no absence.** It ends once the outbound peers are covered, or after that
//!    time most of them, since a node that never paused does not go by the word of a few either.
//!
//! Whatever state it is in, it keeps a [record] of each peer, and one [gate] decides whether that stops its denials.
//!
//! A liar can keep a range open. So a node that has been delivered nothing for 30 s is *fit for use* all the same. It
//! still denies nothing from before its return, nor anything at all while a record binds.

mod absence;
mod behind;
mod bypass;
mod caveats;
mod debts;
mod delay;
mod differences;
mod events;
mod gains;
mod gate;
mod identity;
mod kept_snapshot;
mod lag;
mod missed;
mod namers;
mod open;
mod outvoted;
mod owing;
mod proof;
mod prover;
mod recognition;
mod record;
mod snapshot;
mod standing;
mod telling;
mod uncrossed;
mod unpaid;
mod unproven;
mod vouching;
mod witness;

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;
use tidewire_transaction::{Lifetime, Slice};

use crate::links::Peer;
use crate::types::link_map::LinkMap;
use crate::types::range::FLOOD_TIME;
use crate::wire::Folder;
use crate::{Instant, LinkId, Message, Now, SliceRange};
use absence::Absence;
use behind::Behind;
use bypass::Departed;
use caveats::Caveats;

pub(crate) use absence::Look;
use debts::Debts;
pub use debts::{Debt, MalformedDebt};
pub(crate) use events::{Shown, Waits};
pub(crate) use identity::Secret;
use missed::Missed;
pub use missed::{Diallers, MalformedDiallers};
use namers::Namers;
pub(crate) use outvoted::Lead;
use outvoted::Outvoted;
pub(crate) use proof::Signs;
use prover::Prover;
pub(crate) use snapshot::Snapshots;
use uncrossed::Uncrossed;
use unpaid::Unpaid;
use witness::Witness;

/// From the sending of a question that was answered, so that an answer that has waited renews nothing.
pub(crate) const LEASE: Duration = FLOOD_TIME;
/// A long path gets two round trips more, up to this long from when the answer left. So a cut is noticed within 3 s.
const LEASE_MAX: Duration = Duration::from_millis(2700);
/// A backlog is still coming if its transactions are no farther apart, as large ones on a thin line may be.
const FETCH_GAP_MAX: Duration = Duration::from_secs(20);
/// After the first of a backlog that no count shows, it may take so long for its differences to count.
const HIDDEN_FOR: Duration = Duration::from_secs(8);
/// How many inbound peers the last look takes in.
const INBOUND_SYNC_PEERS_MAX: usize = 8;

/// The ranges in which a peer has more than this node had, each with how many it has.
type Counts = Vec<(SliceRange, u64)>;

/// Why the node may have missed something.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lapse {
    /// For less than the flood's time, so that its peers have what it missed, or are about to.
    Pause,
    /// The same, but it knows that it lacks something.
    Lag,
    /// It has been linked all along, but lacks much.
    Behind,
    /// For any time.
    Absence,
}

pub(crate) struct Readiness {
    witnesses: LinkMap<Witness>,
    /// As of the last tick or change of the links. These are asked for each peer in turn.
    has_outbound: bool,
    was_vouched: bool,
    secret: Secret,
    /// With its age at the start.
    folder: Folder,
    debts: Debts,
    /// When a peer last left one that keeps the node from being whole.
    last_debt_at: Instant,
    /// Those of the last run as they were, for as long as the clock by which they expire may be ahead.
    recalled: Vec<Debt>,
    /// When the pool is next given them to keep.
    debts_due_at: Instant,
    saved_debts: Arc<[Debt]>,
    has_new_debt: bool,
    unpaid: Unpaid,
    prover: Prover,
    caveats: Caveats,
    departed: Departed,
    namers: Namers,
    uncrossed: Uncrossed,
    outvoted: Outvoted,
    started_at: Instant,
    /// When it last came back from an absence of its own.
    returned_at: Instant,
    lease_until: Instant,
    absence: Option<Absence>,
    /// When the last pause or lag ended, unless it has made up for that, and whether there was a lag.
    paused_at: Option<Instant>,
    has_lagged: bool,
    /// The pool has had no room at some moment of that lag.
    was_full: bool,
    /// It has none now, which a lapse does not forget.
    is_full: bool,
    /// Where the flood's slices ended at the last tick, and at the end of the last absence.
    present: Slice,
    absent_until: Slice,
    /// How many the node held from before that, once it had caught up.
    history: u64,
    /// It has since been sent more from that time than it had then, by a peer that may have more still. So it caught up
    /// with peers that lacked the same.
    is_being_filled: bool,
    /// Above 0 if all its outbound peers are behind, or [unfed](vouching) themselves. It then lacks what they do.
    unfed: u8,
    /// What that was by the word of an outbound peer that has just left, and until when that counts.
    last_unfed: (u8, Instant),
    /// It was still unfed when its absence ended, and is not fit for use until that has faded, or until then.
    /// Nor until it has covered the outbound peers that link meanwhile.
    fading_until: Option<Instant>,
    /// How far ahead of the node's clock an accepted stamp can be, in slices.
    lead_max: u64,
    /// And how far one that a peer takes.
    reach: u64,
    /// While that clock is refuted, how many slices it is behind.
    pub refuted_lag: Option<u64>,
    /// Nothing that was accepted before the last lapse has a later stamp.
    end: Slice,
    /// Unless a clock was wrong. Then this is where the stamps end that peers have shown.
    horizon: Slice,
    /// When it last fetched something that it had missed, if it has since it was last whole.
    fetched_at: Option<Instant>,
    awaits_dials: bool,
    missed: Missed,
    is_fit: bool,
    behind: Behind,
}

impl Readiness {
    /// `debts`, `secret` and `folder` are those of the last run.
    pub fn new(
        now: Instant,
        present: Slice,
        lifetime: Lifetime,
        mut debts: Vec<Debt>,
        secret: Secret,
        folder: Folder,
    ) -> Self {
        let outvoted = Outvoted::recall(&mut debts);
        // A client's clock may be ahead of its node's, and that of this one.
        let lead_max = (2 * (lifetime.max_clock_error_ms / Slice::MS)).min(SliceRange::END_MAX.0);
        Self {
            saved_debts: debts.as_slice().into(),
            has_new_debt: false,
            witnesses: LinkMap::default(),
            has_outbound: false,
            was_vouched: false,
            secret,
            folder,
            debts: Debts::new(debts.clone()),
            last_debt_at: now,
            recalled: debts,
            debts_due_at: now,
            unpaid: Unpaid::default(),
            prover: Prover::default(),
            caveats: Caveats::default(),
            departed: Departed::default(),
            namers: Namers::default(),
            uncrossed: Uncrossed::default(),
            outvoted,
            started_at: now,
            returned_at: now,
            lease_until: now,
            absence: Some(Absence::new(now, true)),
            paused_at: None,
            has_lagged: false,
            was_full: false,
            is_full: false,
            present,
            absent_until: present,
            history: 0,
            is_being_filled: false,
            unfed: 0,
            last_unfed: (0, now),
            fading_until: None,
            lead_max,
            reach: (lifetime.ttl_ms / Slice::MS).min(SliceRange::END_MAX.0),
            refuted_lag: None,
            end: Slice(present.0 + lead_max),
            fetched_at: None,
            horizon: present,
            awaits_dials: true,
            missed: Missed::default(),
            is_fit: false,
            behind: Behind::default(),
        }
    }

    /// The node may have missed something until now, when the flood's slices end at `present`.
    pub fn lapse(&mut self, now: Instant, present: Slice, lapse: Lapse) {
        self.missed.paused(now, Duration::from_millis(present.start_ms().saturating_sub(self.present.start_ms())));
        (self.present, self.is_fit) = (present, false);
        self.end = Slice(present.0 + self.refuted_lag.unwrap_or(0) + self.lead_max).max(self.horizon);
        // A probe may have left earlier in this very instant.
        let counts_from = now + Duration::from_micros(1);
        if lapse == Lapse::Absence || self.absence.is_none() {
            self.witnesses.values_mut().for_each(|witness| witness.is_expected = true);
        }
        if lapse == Lapse::Absence {
            self.returned_at = now;
            self.missed.returned(now);
        }
        if matches!(lapse, Lapse::Behind | Lapse::Absence) {
            (self.absence, self.absent_until) = (Some(Absence::new(now, lapse == Lapse::Absence)), present);
            self.witnesses.values_mut().for_each(|witness| witness.reopen(counts_from, self.end));
            self.end_pause();
        } else {
            (self.paused_at, self.has_lagged) = (Some(now), self.has_lagged || lapse == Lapse::Lag);
            self.witnesses.values_mut().for_each(|witness| witness.reopen_for_pause(counts_from, self.end));
        }
    }

    /// The time has moved back, so what had expired of the last run's debts may be owed again.
    pub fn time_moved_back(&mut self, now: Instant, present: Slice) {
        if !self.recalled.is_empty() {
            self.debts.restore(&self.recalled);
            self.lapse(now, present, Lapse::Absence);
        }
    }

    /// It can no longer do that.
    pub fn time_is_certain(&mut self) {
        self.recalled = Vec::new();
    }

    pub fn link_up(&mut self, now: Instant, link: LinkId, peer: &Peer, is_pinned: bool) {
        if self.witnesses.is_empty() {
            // A greeting is an answer too.
            self.lease_until = now + LEASE;
        }
        // A node with no outbound peer may have been on an island with those that dial it.
        if self.absence.is_none() && peer.is_outbound() && !self.has_outbound {
            self.lapse(now, self.present, Lapse::Pause);
        }
        let mut witness = Witness::new(peer, is_pinned);
        for twin in self.witnesses.values_mut().filter(|it| it.identity.key == peer.link.key) {
            witness.identity.share_address(&mut twin.identity);
            // Only its address may show that it is a debtor. Until now it may have passed for covered without being asked.
            if self.debts.may_be_debtor(twin) && twin.is_covered() {
                twin.reopen(now, self.end);
            }
        }
        if self.absence.is_some() || self.debts.may_be_debtor(&witness) {
            witness.reopen(now, self.end);
        }
        if self.absence.is_none() && self.fading_until.is_some() && peer.is_outbound() {
            witness.is_newcomer = true;
            witness.reopen(now, self.end);
        }
        if self.paused_at.is_some() {
            witness.reopen_for_pause(now, self.end);
        }
        self.has_outbound |= peer.is_outbound();
        self.witnesses.insert(link, witness);
        self.find_minority(now);
    }

    /// The node listens. If it has run before, the peers that had dialled it will do so again.
    pub fn expect_diallers(&mut self, now: Now, last_ran_ms: Option<u64>, diallers: Option<Diallers>) {
        let folder_age = Duration::from_secs(self.folder.age_s);
        if last_ran_ms.is_some() || diallers.is_some() || !folder_age.is_zero() {
            // A folder may have nothing that tells how long its node has been down.
            let longest = if folder_age.is_zero() { Duration::MAX } else { folder_age };
            let downtime = last_ran_ms.map_or(longest, |then| Duration::from_millis(now.unix_ms.abs_diff(then)));
            self.missed.expect_diallers(now.instant, downtime, diallers);
        }
    }

    /// Those that its next run is to wait for.
    pub fn diallers(&self, now: Instant, foreign_dial_at: Option<Instant>) -> Diallers {
        self.missed.diallers(now, self.witnesses.values(), foreign_dial_at)
    }

    /// A link is about to go down that neither end has given up.
    pub fn lost(&mut self, now: Instant, link: LinkId) {
        let Some(witness) = self.witnesses.get(&link) else { return };
        let is_open = self.absence.is_some() && !witness.is_covered() || !witness.is_covered_since_pause();
        self.missed.add(now, witness, is_open && (witness.is_outbound() || witness.is_expected));
        self.awaits_dials |= self.absence.is_some() && self.missed.awaited(now, !self.is_vouched()) > 0;
    }

    pub fn link_down(&mut self, now: Instant, link: LinkId) {
        self.keep_caveat(now, link);
        self.find_minority(now);
        let Some(mut witness) = self.witnesses.remove(&link) else { return };
        witness.is_silent = true;
        (self.has_outbound, self.was_vouched) = (self.witnesses.values().any(Witness::is_outbound), self.is_vouched());
        self.departed.add(now, &witness.identity);
        self.namers.link_down(now, link, &witness.identity);
        self.keep_unfed(now, &witness);
        self.witnesses.values_mut().for_each(|other| drop(other.bypass.links.take_if(|links| links.contains(&link))));
        if self.absence.is_some() && witness.is_unheard() {
            self.debts.add_unheard(now, &witness);
            self.last_debt_at = now;
        }
        for mut debt in self.debts_of(now, &witness) {
            debt.snapshot = witness.differences.snapshot.clone().filter(|_| debt.lapses.is_none());
            self.end = if debt.end == SliceRange::END_MAX || debt.is_empty() { self.end } else { debt.end };
            self.last_debt_at = if debt.is_empty() { self.last_debt_at } else { now };
            self.debts.add(debt);
            // It may be back already, with a new key, since a dead link takes a while to end.
            let twins =
                self.witnesses.values_mut().filter(|other| other.identity.is(&witness.identity) && other.is_covered());
            twins.for_each(|twin| twin.reopen(now, self.end));
        }
        self.review_own_caveat();
        if self.witnesses.is_empty() {
            self.lapse(now, self.present, Lapse::Absence);
        }
    }

    // What peers say.

    /// Takes what a peer at this address says of itself.
    pub fn receive(&mut self, now: Instant, link: LinkId, message: Message, ip: Option<IpAddr>) {
        match message {
            Message::Place(place) => self.peer_place(now, link, place),
            Message::Pseudonym(pseudonym) => self.with(link, |it| it.identity.name(pseudonym, ip)),
            Message::Unfed(unfed) => self.peer_unfed(now, link, unfed),
            Message::Caveat(caveat) => self.peer_caveat(now, link, *caveat),
            Message::Unread(stamps) => self.peer_unread(now, link, stamps),
            Message::Sources(sources) => self.peer_sources(link, sources),
            _ => {}
        }
    }

    /// A peer has more in these ranges. Any that lies beyond the stamps which the node waits for moves their end.
    fn look_ahead(&mut self, now: Instant, link: LinkId, ranges: &[SliceRange]) {
        let latest = self.latest_stamp();
        let Some(end) = ranges.iter().filter(|range| range.start >= latest).map(|range| range.end).max() else {
            return;
        };
        if self.witnesses.get(&link).is_some_and(|it| self.is_believed(it)) {
            self.horizon = end;
            // What is further ahead was not there when the absence ended, and a liar could go on for ever.
            let end = end.min(Slice(self.absent_until.0 + self.reach));
            if self.absence.is_some() && end > self.end {
                self.end = end;
                self.witnesses.entry(link).and_modify(|witness| witness.reopen(now, end));
            }
        }
    }

    /// That came from the peer's own pool, so it bears out what the peer has shown.
    pub fn pulled(&mut self, now: Instant, link: LinkId, (slice, count): (Slice, usize)) {
        let may_hide = !self.has_lapsed() && lag::is_old(slice, self.present) && self.is_trusted(link);
        let Some(witness) = self.witnesses.get_mut(&link) else { return };
        witness.is_known = true;
        witness.differences.delivered(now, slice);
        witness.lag.delivered(now, (slice, count), self.present);
        if may_hide && witness.doubt > 0 {
            witness.hiding_until = Some(now + HIDDEN_FOR);
        }
    }

    /// A peer has brought something by the flood, as one without room does with its own clients' backlog.
    /// It `is_late` if its slice is not the flood's.
    pub fn flooded(&mut self, now: Instant, link: LinkId, slice: Slice, is_late: bool) {
        self.sent_old(now, link, slice);
        let Some(witness) = self.witnesses.get_mut(&link) else { return };
        witness.is_known = true;
        witness.differences.delivered(now, slice);
        if !is_late {
            return;
        }
        witness.flooded_late(now);
        // Late stamps come from every peer, so it takes one that has shown more than has come.
        let is_overdue = self.absence.as_ref().is_some_and(|it| !it.is_renewed(now)) && witness.record.is_overdue(now);
        let is_owed = is_overdue && (witness.is_open(slice) || witness.record.awaits(now, slice));
        // On a full line the flood goes first, so what it has shown may be waiting behind what it has had no chance to show.
        let may_be_waiting = is_overdue && witness.record.lacks_count(now) && self.is_trusted(link);
        if is_owed && self.is_trusted(link) || (is_owed || may_be_waiting) && !self.is_vouched() {
            self.absence.iter_mut().for_each(|absence| absence.renew(now));
        }
        self.renew_if_awaited(now, slice);
    }

    /// The pool has admitted something at this position.
    pub fn admitted(&mut self, position: u64, is_pulled: bool) {
        self.prover.pulled.note(position, is_pulled);
    }

    /// The flood is carrying a transaction from before the node's return.
    pub fn spreading(&mut self, now: Instant) {
        self.absence.iter_mut().for_each(|absence| absence.spreading(now));
    }

    // What the node asks and keeps.

    /// The peers that are to be compared with in everything.
    pub fn due(&self, now: Instant) -> Vec<LinkId> {
        let has_outbound = self.has_outbound;
        let needs_all = self.absence.is_none() || !self.witnesses.values().any(|it| it.is_outbound() && it.doubt == 0);
        let is_due = |it: &Witness| {
            it.is_due(now) && (it.is_outbound() || needs_all)
                || it.is_due_for_pause(now) && (it.is_outbound() || !has_outbound)
        };
        let open = self.witnesses.iter().filter(|(_, it)| is_due(it));
        let mut due: Vec<_> = open.map(|(&link, _)| link).collect();
        if let Some(absence) = self.absence.as_ref().filter(|absence| !absence.has_timed_out()) {
            let is_due = |it: &Witness| it.is_due(now) || absence.wants_look(now, it.last_look);
            due.extend(self.sync_peers().filter(|(_, it)| is_due(it)).map(|(link, _)| link));
        }
        // While what a peer has shown is still coming, another comparison could not cover it.
        let is_fetching = self.fetched_at.is_some_and(|at| now - at < FETCH_GAP_MAX);
        let is_futile = |it: &Witness| (is_fetching || it.lag.has_just_delivered(now)) && it.record.lacks_count(now);
        due.retain(|link| !self.witnesses[link].is_yielding(now) && !is_futile(&self.witnesses[link]));
        due
    }

    /// The peers with which only a few slices are left open, and those. Mostly they were in flight when the peer answered. They
    /// agree a moment later, and asking for them alone costs little.
    pub fn remainders(&mut self, now: Instant) -> impl Iterator<Item = (LinkId, &[SliceRange])> {
        let is_waiting = self.absence.as_ref().is_some_and(|it| !it.has_timed_out());
        let open = self.witnesses.iter_mut().take_while(move |_| is_waiting).filter(|(_, it)| !it.is_covered());
        open.map(move |(&link, it)| (link, it.remainder(now)))
    }

    // What others may know.

    /// Whether it is whole, or has waited long enough for peers that deliver nothing.
    pub fn is_fit(&self) -> bool {
        self.is_fit
    }

    /// Whether nothing but a short pause keeps it from that.
    pub fn is_resuming(&self) -> bool {
        self.paused_at.is_some() && !self.has_lagged && self.absence.is_none()
    }

    /// Unless the node is whole, where the stamps end of which it may lack some.
    pub fn unverified_before(&self) -> Option<Slice> {
        if self.unfed > 0 || self.is_bound() {
            return Some(self.latest_stamp());
        }
        (!self.is_whole()).then_some(self.end)
    }

    /// Even if it is whole, the stamps of which a peer may have held more.
    pub fn unproven(&self) -> Option<SliceRange> {
        if !self.is_fit && self.absence.is_some() {
            return Some(SliceRange { start: Slice(0), end: self.latest_stamp() });
        }
        unproven::hull(self.witnesses.values().filter_map(|it| it.unproven).chain(self.unproven_beyond_reach()))
    }

    /// The same, where the peer cannot be asked.
    fn unproven_beyond_reach(&self) -> Option<SliceRange> {
        unproven::hull([self.debts.unproven(self.end), self.unproven_by_word(), self.uncrossed()].into_iter().flatten())
    }

    /// Whether the node is waiting for this peer.
    pub fn awaits(&self, link: LinkId) -> bool {
        let Some(witness) = self.witnesses.get(&link).filter(|_| !self.is_whole()) else { return false };
        witness.is_binding || self.absence.is_some() && witness.holds_up(self.is_vouched()) > 0
    }

    /// Whether a peer has dialled a node that has better ones to go by, and has never brought it anything. `None` once it has left.
    pub fn is_unknown(&self, link: LinkId) -> Option<bool> {
        self.witnesses.get(&link).map(|it| !it.is_familiar() && it.identity.dialled.is_none() && self.has_outbound)
    }

    /// Whether a peer says that it is catching up.
    pub fn is_catching_up(&self, link: LinkId) -> bool {
        self.witnesses.get(&link).is_some_and(|witness| witness.doubt == witness::DOUBT_MAX)
    }

    pub fn has_lease(&self, now: Instant) -> bool {
        now < self.lease_until
    }

    /// Where the stamps from before the node's last return end.
    pub fn absent_until(&self) -> Slice {
        self.absent_until
    }

    fn has_lapsed(&self) -> bool {
        self.absence.is_some() || self.paused_at.is_some()
    }

    fn is_whole(&self) -> bool {
        !self.has_lapsed() && !self.debts.has_any() && !self.witnesses.values().any(|it| it.is_binding)
    }

    /// Anyone may dial in and claim.
    fn is_believed(&self, witness: &Witness) -> bool {
        witness.is_outbound() || !self.was_vouched
    }

    /// All outbound peers, and a few others.
    fn sync_peers(&self) -> impl Iterator<Item = (LinkId, &Witness)> {
        let all = || self.witnesses.iter().map(|(&link, witness)| (link, witness));
        let inbound = all().filter(|(_, witness)| !witness.is_outbound()).take(INBOUND_SYNC_PEERS_MAX);
        all().filter(|(_, witness)| witness.is_outbound()).chain(inbound)
    }

    fn latest_stamp(&self) -> Slice {
        self.end.max(self.horizon).max(Slice(self.present.0 + self.lead_max))
    }
}

#[cfg(test)]
mod tests;
