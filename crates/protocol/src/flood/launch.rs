//! The first hop: which peers hear of a transaction from the node that accepted it.
//!
//! That node may have no subscribers, so it tells a few peers unasked. They are spread from the nearest to the
//! farthest, since the flood is slow to leave a region by itself. It prefers peers that say they feed a listener: one
//! that feeds none is a dead end. It keeps the same few, so that their batches are full and TCP's window is open, and
//! changes one every few seconds, so that no bad choice lasts.
//! If all of them are **backed up**, it tries one other in their place.
//!
//! Hostile peers can swallow what they are told, and answer late to look like a thin uplink. So a node with reason to
//! suspect it keeps a trusted peer among the few. Not every node does, since such peers are mostly its feeds, and on an
//! uplink that is thin its requests to them would wait behind the bodies.

use rand::seq::{IndexedRandom, IteratorRandom};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::{Feeds, prefer};
use crate::context::Context;
use crate::links::{Links, Peer};
use crate::standing::Rank;
use crate::uploads::Uploads;
use crate::{Instant, LinkId};

const CHANGE_INTERVAL: Duration = Duration::from_secs(3);
/// A peer whose requests have waited this long is not tempted with more, unless it is the only one.
const DELAY_BEFORE_SKIPPING: Duration = Duration::from_millis(400);
/// A link is backed up when this many submissions have gone unanswered for this long, beside a round trip. A few may
/// only have been no news to the peer.
const UNANSWERED_MIN: usize = 50;
const DELAY_MAX: Duration = Duration::from_millis(700);
/// More than a peer takes that defers announcements, or a link to one would never clear.
const DELAY_TO_CLEAR: Duration = Duration::from_millis(550);
/// By then the link has carried them, or is dead.
const UNANSWERED_FOR: Duration = Duration::from_secs(10);
/// A thin uplink backs up all links within this time of each other. If only some are, it is the peers' doing.
const UNEVEN_FOR: Duration = Duration::from_secs(2);
/// How long the node then suspects its peers.
const SUSPICION_LASTS: Duration = Duration::from_secs(120);

/// How submissions are getting out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Passage {
    Free,
    /// Every link that they now go to is backed up.
    BackedUp,
    /// A link that was backed up has just ceased to be, and at most one other still is.
    Cleared,
}

#[derive(Default)]
pub(super) struct Launch {
    /// One for each band of distance.
    chosen: Vec<Option<LinkId>>,
    /// How many outbound peers there were when all were last drawn.
    drawn_from: usize,
    change_at: Instant,
    changes: usize,
    wants_change: bool,
    /// Until then only one peer is told.
    narrow_until: Instant,
    /// When the few were last all backed up, or none of them.
    even_at: Instant,
    suspects_peers_until: Instant,
    /// When each link was told of how many, since the last announcement that it answered.
    unanswered: BTreeMap<LinkId, VecDeque<(Instant, usize)>>,
}

impl Launch {
    /// The peers to announce the next `count` submissions to.
    pub fn targets(
        &mut self,
        context: &mut Context,
        links: &Links,
        uploads: &Uploads,
        feeds: &Feeds,
        subscribers: &BTreeSet<LinkId>,
        count: usize,
    ) -> Vec<LinkId> {
        let now = context.now;
        if links.has_outgrown(self.drawn_from) {
            self.drawn_from = links.outbound_count();
            self.chosen.clear();
        }
        if std::mem::take(&mut self.wants_change) {
            self.narrow_until = now + CHANGE_INTERVAL;
            self.chosen.clear();
        }
        let (is_trying, bands) = (now < self.narrow_until, context.config.first_announcements);
        let bands = if is_trying || links.is_clogged { bands.min(1) } else { bands };
        self.chosen.resize(bands, None);
        if self.change_at <= now && bands > 0 && !is_trying {
            self.change_at = context.after_about(CHANGE_INTERVAL);
            self.changes += 1;
            self.chosen[self.changes % bands] = None;
        }
        self.fill(context, links, feeds, subscribers);
        let delay = |&link: &LinkId| uploads.delay(link, now);
        let quickest = self.chosen().min_by_key(delay);
        let is_wanted = |link: &LinkId| delay(link) < DELAY_BEFORE_SKIPPING || Some(*link) == quickest;
        let targets: Vec<_> = self.chosen().filter(is_wanted).collect();
        targets.iter().for_each(|&link| self.unanswered.entry(link).or_default().push_back((now, count)));
        targets
    }

    /// A peer has answered what was announced at that time. Returns whether it is one that was told of submissions.
    pub fn answered(&mut self, link: LinkId, announced_at: Instant) -> bool {
        self.unanswered.get_mut(&link).map(|told| told.retain(|&(at, _)| at > announced_at)).is_some()
    }

    /// Marks the peers that are backed up.
    pub fn tick(&mut self, now: Instant, links: &mut Links, uploads: &Uploads) -> Passage {
        let mut has_cleared = false;
        self.unanswered.retain(|&link, told| {
            while told.pop_front_if(|(at, _)| now - *at > UNANSWERED_FOR).is_some() {}
            let Some(peer) = links.get_mut(link) else { return false };
            // One that hovers about the limit has not cleared.
            let delay_max = if peer.is_backed_up { DELAY_TO_CLEAR } else { DELAY_MAX } + peer.link.round_trip;
            let is_overdue = told.front().is_some_and(|&(at, _)| now - at > delay_max);
            let count: usize = told.iter().map(|&(_, count)| count).sum();
            let is_backed_up = is_overdue && count >= UNANSWERED_MIN || uploads.delay(link, now) > delay_max;
            has_cleared |= std::mem::replace(&mut peer.is_backed_up, is_backed_up) && !is_backed_up;
            peer.is_backed_up || !told.is_empty() || self.chosen.contains(&Some(link))
        });
        let is_backed_up = |link| links.get(link).is_some_and(|peer| peer.is_backed_up);
        let are_all_backed_up = self.chosen().next().is_some() && self.chosen().all(is_backed_up);
        if are_all_backed_up || !self.chosen().any(is_backed_up) {
            self.even_at = now;
        } else if now - self.even_at >= UNEVEN_FOR {
            self.suspects_peers_until = now + SUSPICION_LASTS;
        }
        self.wants_change = are_all_backed_up && self.narrow_until <= now && !links.is_clogged;
        // The links of a thin uplink take turns, so one that clears among several that do not shows nothing.
        let still_backed_up = self.unanswered.keys().filter(|&&link| is_backed_up(link)).count();
        match (are_all_backed_up, has_cleared && still_backed_up <= 1) {
            (true, _) => Passage::BackedUp,
            (false, true) => Passage::Cleared,
            (false, false) => Passage::Free,
        }
    }

    fn fill(&mut self, context: &mut Context, links: &Links, feeds: &Feeds, subscribers: &BTreeSet<LinkId>) {
        let (now, bands) = (context.now, self.chosen.len());
        let is_eligible = |link: LinkId| links.is_lively(link, now) && !subscribers.contains(&link);
        if bands > 0 && (feeds.may_be_among_attackers(now) || now < self.suspects_peers_until) {
            self.keep_one_sound(context, links, feeds, is_eligible);
        }
        for band in 0..bands {
            if self.chosen[band].is_some_and(is_eligible) {
                continue;
            }
            let others = links.iter().filter(|&(link, _)| is_eligible(link) && !self.chosen.contains(&Some(link)));
            let mut others: Vec<_> = others.collect();
            if bands < context.config.first_announcements {
                prefer(&mut others, |peer| !peer.is_backed_up && !feeds.includes(peer));
            }
            prefer(&mut others, Peer::is_outbound);
            prefer(&mut others, |peer| peer.standing.letdowns(now) == 0);
            // On a thin uplink, this node's requests to a feed would wait behind the bodies.
            prefer(&mut others, |peer| !feeds.includes(peer));
            prefer(&mut others, |peer| !peer.is_backed_up);
            prefer(&mut others, |peer| !peer.audience.is_strained);
            prefer(&mut others, |peer| peer.audience.spreads);
            others.sort_by_key(|(_, peer)| peer.link.round_trip);
            let within_band = &others[others.len() * band / bands..(others.len() * (band + 1)).div_ceil(bands)];
            self.chosen[band] = within_band.choose(&mut context.random).map(|&(link, _)| link);
        }
    }

    /// Sees that one of the few is among the peers that have done most to show that they are part of the network.
    fn keep_one_sound(
        &mut self,
        context: &mut Context,
        links: &Links,
        feeds: &Feeds,
        is_eligible: impl Fn(LinkId) -> bool,
    ) {
        let now = context.now;
        let merit = |link: LinkId| {
            (feeds.trusts(link) && links.rank(link, now) > Rank::Doubted, links.rank(link, now) == Rank::Proven)
        };
        let eligible = || links.iter().filter(|&(link, _)| is_eligible(link));
        let best = eligible().map(|(link, _)| merit(link)).max().filter(|&best| best != (false, false));
        if best.is_some() && !self.chosen().any(|link| Some(merit(link)) >= best) {
            let sound = eligible().filter(|&(link, peer)| Some(merit(link)) == best && !peer.is_backed_up);
            self.chosen[0] = sound.map(|(link, _)| link).choose(&mut context.random).or(self.chosen[0]);
        }
    }

    fn chosen(&self) -> impl Iterator<Item = LinkId> {
        self.chosen.iter().flatten().copied()
    }
}
