//! The first hop: which peers hear of a transaction from the node that accepted it.
//!
//! That node may have no subscribers, so it tells a few peers unasked. It keeps the same few, so that their batches are
//! full and TCP's window is open, and changes one every few seconds, so that no bad choice lasts. It prefers peers that
//! say they feed a listener: a peer that feeds none is a dead end.

use rand::seq::SliceRandom;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use crate::context::Context;
use crate::links::Links;
use crate::uploads::Uploads;
use crate::{Instant, LinkId};

const CHANGE_INTERVAL: Duration = Duration::from_secs(5);
/// A peer whose requests have waited this long is not tempted with more, unless it is the only one.
const DELAY_BEFORE_SKIPPING: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct Launch {
    /// The longest serving first.
    chosen: VecDeque<LinkId>,
    change_at: Instant,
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
        let now = context.now;
        if self.change_at <= now {
            self.change_at = context.after_about(CHANGE_INTERVAL);
            self.chosen.pop_front();
        }
        let is_eligible = |link: LinkId| links.is_lively(link, now) && !subscribers.contains(&link);
        self.chosen.retain(|&link| is_eligible(link));
        let vacancies = context.config.first_announcements.saturating_sub(self.chosen.len());
        if vacancies > 0 {
            let others = links.iter().filter(|(link, _)| is_eligible(*link) && !self.chosen.contains(link));
            let mut others: Vec<_> = others.collect();
            others.shuffle(&mut context.random);
            others.sort_by_key(|(_, peer)| (!peer.is_outbound(), !peer.audience.spreads));
            self.chosen.extend(others.iter().take(vacancies).map(|&(link, _)| link));
        }
        let delay = |&link: &LinkId| uploads.delay(link, now);
        let quickest = self.chosen.iter().copied().min_by_key(delay);
        let is_worth_telling = |link: &LinkId| delay(link) < DELAY_BEFORE_SKIPPING || Some(*link) == quickest;
        self.chosen.iter().copied().filter(is_worth_telling).collect()
    }

    pub fn chosen(&self) -> impl Iterator<Item = LinkId> {
        self.chosen.iter().copied()
    }
}
