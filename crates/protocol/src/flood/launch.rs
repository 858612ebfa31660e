//! The first hop: which peers hear of a transaction from the node that accepted it.
//!
//! That node may have no subscribers, so it tells a few peers unasked. They are spread from the nearest to the farthest,
//! since the flood is slow to leave a region by itself. It prefers peers that say they feed a listener: one that feeds
//! none is a dead end. It keeps the same few, so that their batches are full and TCP's window is open, and changes one
//! every few seconds, so that no bad choice lasts.

use rand::seq::IndexedRandom;
use std::collections::BTreeSet;
use std::time::Duration;

use super::prefer;
use crate::context::Context;
use crate::links::{Links, Peer};
use crate::uploads::Uploads;
use crate::{Instant, LinkId};

const CHANGE_INTERVAL: Duration = Duration::from_secs(3);
/// A peer whose requests have waited this long is not tempted with more, unless it is the only one.
const DELAY_BEFORE_SKIPPING: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct Launch {
    /// One for each band of distance.
    chosen: Vec<Option<LinkId>>,
    /// How many outbound peers there were when all were last drawn.
    drawn_from: usize,
    change_at: Instant,
    changes: usize,
}

impl Launch {
    /// The peers to announce the next batch of submissions to.
    pub fn targets(
        &mut self,
        context: &mut Context,
        links: &Links,
        uploads: &Uploads,
        subscribers: &BTreeSet<LinkId>,
    ) -> Vec<LinkId> {
        let (now, bands) = (context.now, context.config.first_announcements);
        if links.has_outgrown(self.drawn_from) {
            self.drawn_from = links.outbound_count();
            self.chosen.clear();
        }
        self.chosen.resize(bands, None);
        if self.change_at <= now && bands > 0 {
            self.change_at = context.after_about(CHANGE_INTERVAL);
            self.changes += 1;
            self.chosen[self.changes % bands] = None;
        }
        let is_eligible = |link: LinkId| links.is_lively(link, now) && !subscribers.contains(&link);
        for band in 0..bands {
            if self.chosen[band].is_some_and(is_eligible) {
                continue;
            }
            let others = links.iter().filter(|&(link, _)| is_eligible(link) && !self.chosen.contains(&Some(link)));
            let mut others: Vec<_> = others.collect();
            prefer(&mut others, Peer::is_outbound);
            prefer(&mut others, |peer| peer.standing.letdowns(now) == 0);
            prefer(&mut others, |peer| !peer.audience.is_strained);
            prefer(&mut others, |peer| peer.audience.spreads);
            others.sort_by_key(|(_, peer)| peer.link.round_trip);
            let within_band = &others[others.len() * band / bands..(others.len() * (band + 1)).div_ceil(bands)];
            self.chosen[band] = within_band.choose(&mut context.random).map(|&(link, _)| link);
        }
        let delay = |&link: &LinkId| uploads.delay(link, now);
        let quickest = self.chosen().min_by_key(delay);
        self.chosen().filter(|link| delay(link) < DELAY_BEFORE_SKIPPING || Some(*link) == quickest).collect()
    }

    fn chosen(&self) -> impl Iterator<Item = LinkId> {
        self.chosen.iter().flatten().copied()
    }
}
