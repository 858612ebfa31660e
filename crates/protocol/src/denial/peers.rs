//! What each peer has been asked, and how it has been replying.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use super::cost;
use crate::links::Links;
use crate::measure::TokenBucket;
use crate::types::link_map::LinkMap;
use crate::{Instant, LinkId};

/// The bytes of questions that a peer may owe replies to: 5,000 IDs a second on a round trip of over a second.
const WINDOW: f64 = 64_000.0;
/// A peer may have dropped a question.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(60);
/// A reply that takes longer has waited on a full line. That peer then rests for so many times the excess.
const PROMPT_WITHIN: Duration = Duration::from_secs(1);
const YIELD_FACTOR: u32 = 10;
const REST_MAX: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Peers {
    accounts: LinkMap<Account>,
}

struct Account {
    /// Oldest first, which is the order of the first replies.
    owed: VecDeque<Owed>,
    rests_until: Instant,
    /// Its share of what the node forwards.
    forwarding: TokenBucket,
}

struct Owed {
    wave: u64,
    since: Instant,
    size: f64,
    /// The reply to a census waits for a sync, and may come after later ones. So it never makes the peer late.
    is_census: bool,
}

impl Peers {
    pub fn link_up(&mut self, link: LinkId, forwarding: TokenBucket) {
        self.accounts.insert(link, Account { owed: VecDeque::new(), rests_until: Instant::default(), forwarding });
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.accounts.remove(&link);
    }

    pub fn has(&self, link: LinkId) -> bool {
        self.accounts.contains_key(&link)
    }

    /// The links to ask on. Two listeners may each have dialled the other, and then the outbound link will do while it works.
    pub fn one_link_each(&self, now: Instant, links: &Links) -> Vec<LinkId> {
        let working =
            links.outbound().filter(|(link, peer)| self.owed_since(*link).is_none_or(|at| !peer.is_silent(at, now)));
        let dialled = BTreeSet::from_iter(working.map(|(_, peer)| peer.link.key));
        links
            .iter()
            .filter(|(_, peer)| peer.is_outbound() || !dialled.contains(&peer.link.key))
            .map(|it| it.0)
            .collect()
    }

    pub fn has_room(&mut self, now: Instant, link: LinkId) -> bool {
        let Some(Account { owed, .. }) = self.accounts.get_mut(&link) else { return false };
        while owed.pop_front_if(|it| now - it.since > FORGOTTEN_AFTER).is_some() {}
        owed.iter().map(|it| it.size).sum::<f64>() < WINDOW
    }

    /// A peer has been sent a question about so many IDs.
    pub fn asked(&mut self, now: Instant, link: LinkId, (wave, is_census): (u64, bool), ids: usize) {
        if let Some(account) = self.accounts.get_mut(&link) {
            account.owed.push_back(Owed { wave, since: now, size: cost(ids, 1), is_census });
        }
    }

    pub fn replied(&mut self, now: Instant, link: LinkId, wave: u64) {
        let Some(Account { owed, rests_until, .. }) = self.accounts.get_mut(&link) else { return };
        if let Some(at) = owed.iter().position(|it| it.wave == wave) {
            let rest = YIELD_FACTOR * (now - owed[at].since).saturating_sub(PROMPT_WITHIN);
            if !owed[at].is_census {
                *rests_until = (now + rest.min(REST_MAX)).max(*rests_until);
            }
            owed.drain(..=at);
        }
    }

    /// Whether more questions would only crowd out what it has to deliver.
    pub fn is_congested(&self, now: Instant, link: LinkId) -> bool {
        self.accounts.get(&link).is_some_and(|it| now < it.rests_until)
            || self.owed_since(link).is_some_and(|at| now - at > PROMPT_WITHIN)
    }

    /// When the oldest question left to which it has not replied.
    pub fn owed_since(&self, link: LinkId) -> Option<Instant> {
        self.accounts.get(&link)?.owed.iter().find(|it| !it.is_census).map(|it| it.since)
    }

    pub fn forwarding(&mut self, link: LinkId) -> Option<&mut TokenBucket> {
        self.accounts.get_mut(&link).map(|it| &mut it.forwarding)
    }
}
