//! When a link's passes begin, and when they wait. Every wait is bounded, so others can only delay a pass.

use std::time::Duration;
use tidewire_transaction::Slice;

use crate::Instant;
use crate::links::Links;

/// A round is as long as the node has outbound peers, so that passes cost about the same however many those are.
const ROUND_PER_OUTBOUND: Duration = Duration::from_millis(375);
const ROUND_PER_LINK: Duration = Duration::from_millis(80);
const ROUND_MIN: Duration = Duration::from_secs(4);
const ROUND_MAX: Duration = Duration::from_secs(12);
/// The round of a link that is new, is delivering history, or was left out of the last pass in part.
const SHORT_ROUND: Duration = Duration::from_secs(1);
/// Each lie doubles a peer's round, so many times at the most.
const LIES_MAX: u32 = 6;
/// After an answer that has queued and shown nothing sure, a pass waits for so many times as long. On slow processors and thin
/// lines it would delay the flood, which makes more to compare.
const YIELD_FACTOR: u32 = 30;
const YIELD_MAX: Duration = Duration::from_secs(3);
/// The pause after a refusal. It doubles while all is refused, since a thin uplink has no room for refusals either.
const REFUSAL_PAUSE_MIN: Duration = Duration::from_millis(250);
const REFUSAL_PAUSE_MAX: Duration = Duration::from_secs(2);
/// For so long after it has sent some history, a peer is delivering.
const DELIVERING_FOR: Duration = Duration::from_secs(3);
/// A pass is given up once nothing of what it has found has been pulled for so long.
const STALLED_AFTER: Duration = Duration::from_secs(10);
/// Counts that differ by more than this show a backlog, and not a few misses.
pub(super) const BACKLOG_FROM: u64 = 16;
/// A peer is catching up for so long after its backlog has shrunk, and is left to do that for so long at most.
const CATCHING_UP_FOR: Duration = Duration::from_secs(1);
const PUT_OFF_MAX: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(crate) struct Pacing {
    /// When the last pass began, or the peer last agreed in everything.
    began_at: Instant,
    /// The next pass is to follow soon.
    pub is_round_short: bool,
    follows_at: Instant,
    offered: (Option<Slice>, Instant),
    full_since: Option<Instant>,
    pub lies: u32,
    yields_until: Instant,
    refused_until: Instant,
    refusal_pause: Duration,
    delivering_until: Instant,
    /// What the peer owed at the last look, and when that last changed.
    owed: (usize, Instant),
    /// How many it lacked when it last described everything, since when it has lacked many, and until when it is catching up.
    backlog: (u64, Instant, Instant),
}

/// The time from the start of one of a link's passes to that of the next.
pub(super) fn round(links: &Links) -> Duration {
    let by_links = ROUND_PER_LINK * links.iter().count() as u32;
    (ROUND_PER_OUTBOUND * links.outbound_count() as u32).max(by_links).clamp(ROUND_MIN, ROUND_MAX)
}

impl Pacing {
    pub fn new(now: Instant) -> Self {
        Self { began_at: now, is_round_short: true, ..Self::default() }
    }

    pub fn due_at(&self, round: Duration) -> Instant {
        self.began_at + if self.is_round_short && self.lies == 0 { SHORT_ROUND } else { round * (1 << self.lies) }
    }

    /// A pass has begun, or has been shown to be needless, by a question that was sent then.
    pub fn begin(&mut self, at: Instant) {
        (self.began_at, self.is_round_short, self.owed) = (self.began_at.max(at), false, (0, at));
    }

    /// Whether a probe that nothing waits for may be followed up. What the last one showed takes a while to come.
    pub fn may_follow_probe(&mut self, now: Instant) -> bool {
        now >= self.follows_at && (self.follows_at = now + SHORT_ROUND, true).1
    }

    /// Whether to offer what the node has from this slice on. A peer that has not taken it is seldom offered it again.
    pub fn may_offer(&mut self, now: Instant, first: Option<Slice>) -> bool {
        (first != self.offered.0 || now - self.offered.1 >= ROUND_MIN) && (self.offered = (first, now), true).1
    }

    /// The peer has sent something new that the flood had long left. There may be more.
    pub fn delivered(&mut self, now: Instant) {
        (self.lies, self.delivering_until, self.is_round_short) = (0, now + DELIVERING_FOR, true);
    }

    pub fn is_delivering(&self, now: Instant) -> bool {
        now < self.delivering_until
    }

    pub fn may_start_over(&self, now: Instant) -> bool {
        self.is_delivering(now) && now - self.began_at >= SHORT_ROUND
    }

    pub fn lied(&mut self) {
        self.lies = (self.lies + 1).min(LIES_MAX);
    }

    /// So many parts of an answer could be read.
    pub fn answered(&mut self, now: Instant, done: usize, was_refused: bool) {
        self.refusal_pause = match was_refused {
            true if done == 0 => (2 * self.refusal_pause).clamp(REFUSAL_PAUSE_MIN, REFUSAL_PAUSE_MAX),
            true => REFUSAL_PAUSE_MIN,
            false => Duration::ZERO,
        };
        self.refused_until = now + self.refusal_pause;
    }

    /// It has queued for so long. Returns for how long the pass yields.
    pub fn queued(&mut self, now: Instant, queued: Duration) -> Duration {
        let pause = if self.is_delivering(now) { Duration::ZERO } else { (queued * YIELD_FACTOR).min(YIELD_MAX) };
        self.yields_until = now + pause;
        pause
    }

    pub fn note_window(&mut self, now: Instant, is_full: bool) {
        self.full_since = self.full_since.or(Some(now)).filter(|_| is_full);
    }

    /// Whether the window has been full for a while of slices that bring nothing.
    pub fn may_skim(&self, now: Instant) -> bool {
        self.full_since.is_some_and(|at| now - at >= SHORT_ROUND) && !self.is_delivering(now)
    }

    pub fn is_paused(&self, now: Instant) -> bool {
        now < self.refused_until.max(self.yields_until)
    }

    /// Whether what the peer owes has stood still for too long, or it has refused everything for as long.
    pub fn has_stalled(&mut self, now: Instant, owed: usize) -> bool {
        let is_waiting = owed > 0 || self.refusal_pause > REFUSAL_PAUSE_MIN;
        if !is_waiting || owed != self.owed.0 || self.is_delivering(now) {
            self.owed = (owed, now);
        }
        now - self.owed.1 >= STALLED_AFTER
    }

    /// The peer has described everything, and lacks so many.
    pub fn lacks(&mut self, now: Instant, count: u64) {
        let (last, since, until) = self.backlog;
        let is_new = last <= BACKLOG_FROM;
        let until = if is_new || count < last { now + CATCHING_UP_FOR } else { until };
        self.backlog = (count, if is_new { now } else { since }, until);
    }

    /// Whether it is working off a backlog. All its peers would otherwise go through that slice by slice, and find nothing.
    pub fn is_catching_up(&self, now: Instant) -> bool {
        let (_, since, until) = self.backlog;
        now < until.min(since + PUT_OFF_MAX) && !self.is_delivering(now)
    }
}
