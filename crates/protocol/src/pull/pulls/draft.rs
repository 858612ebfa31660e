//! A pull that is being put together.

use super::source::Open;
use crate::Salt;
use crate::holdings::STUFFED_FROM;
use crate::pull::claim::{Claim, STUFFED_LIMIT};
use crate::wire::{Held, MESSAGE_SIZE_MAX, Pull};

/// What a pull may bring beyond what is expected. Allowed for each slice, it would keep a window from opening on a
/// backlog that is spread thin, since only what comes earns any.
const SLACK: usize = 2;

#[derive(Default)]
pub(super) struct Draft {
    pub salt: Salt,
    /// How many transactions its slices are expected to bring.
    pub expected: usize,
    /// How many more they might, if there is room.
    pub spare: usize,
    pub has_stuffed: bool,
    pub worthwhile: usize,
    insists: bool,
    least: usize,
    bytes: usize,
    slices: Vec<(Held, Claim)>,
}

impl Draft {
    pub fn new(salt: Salt) -> Self {
        Self { salt, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.slices.is_empty()
    }

    /// Whether a claim can share this pull. One that is stuffed, or half way through its pages, goes alone.
    pub fn takes(&self, claim: &Claim, is_stuffed: bool) -> bool {
        let goes_alone = is_stuffed || self.has_stuffed || claim.paging.is_some();
        let has_room = self.slices.len() < Pull::SLICES_MAX && self.bytes <= MESSAGE_SIZE_MAX / 2;
        self.is_empty() || has_room && !goes_alone && claim.was_refused == self.insists
    }

    pub fn add(&mut self, held: Held, claim: Claim, is_stuffed: bool) {
        self.bytes += 8 + 4 * held.description.words().len();
        self.expected += claim.gain as usize;
        (self.insists, self.has_stuffed) = (claim.was_refused, is_stuffed || claim.is_walking());
        self.worthwhile = self.worthwhile.max(claim.worthwhile());
        let is_large = is_stuffed || claim.theirs.whole.count > STUFFED_FROM;
        self.least = if is_large { STUFFED_LIMIT } else { claim.stride() };
        self.slices.push((held, claim));
    }

    /// The pull, for at most `room` transactions, and what is kept of it.
    pub fn finish(mut self, room: usize) -> Option<(Pull, Open)> {
        let least = if self.has_stuffed { self.least } else { self.worthwhile };
        let limit = room.min(self.expected + self.spare + SLACK).max(least);
        let limit = self.slices.iter().filter_map(|(_, claim)| claim.walk_limit()).fold(limit, usize::min);
        self.slices.sort_unstable_by_key(|(held, _)| held.slice);
        let pair = |(held, claim): (Held, Claim)| ((held.slice, claim), held);
        let (claims, slices): (Vec<_>, _) = self.slices.into_iter().map(pair).unzip();
        let pull = Pull { limit: limit as u64, insists: self.insists, salt: self.salt, slices };
        let open = Open { claims, unanswered: limit, limit, expected: self.expected, ..Open::default() };
        (!open.claims.is_empty()).then_some((pull, open))
    }
}
