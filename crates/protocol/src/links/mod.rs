//! Which peers the node has: finding them, greeting them, making room for them, and noticing that they are gone.
//!
//! Three things would defeat a heal even if reconciliation were perfect, and each has its answer here:
//!
//! - TCP backs off for minutes. So a link that falls silent is declared dead, and dialled anew.
//! - A node refills its slots from its own side, and would never meet the other again. So it keeps dialling the peers
//!   it lost, and when one answers, its stand-in makes way.
//! - By then the listeners are full. So they too remember whom they lost, and make room in the same way.
//!
//! `docs/discovery.md` says how the parts below keep an attacker from choosing a node's peers.

mod book;
mod dialer;
mod eviction;
mod greeting;
mod referral;
mod remembered;
mod visits;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use crate::address::Range;
use crate::context::Context;
use crate::standing::{Rank, Standing};
use crate::wire::{Audience, Hello};
use crate::{Address, CloseReason, Event, Instant, LinkId, NodeKey, Salt};
use dialer::{Dialer, Ending};
use eviction::Eviction;
pub(crate) use greeting::Terms;
pub use remembered::{MalformedEntry, Remembered};

/// Probes come every 4 s at the least, so this is more than two missed in a row.
const SILENCE_MAX: Duration = Duration::from_secs(10);
/// A peer that has also left a question unanswered gets less time, since the node may have no other way out.
const SUSPECT_SILENCE_MAX: Duration = Duration::from_secs(3);

pub(crate) struct Links {
    /// How often this node probes. Its peers see the same traffic, and so keep about the same pace.
    pub probe_interval: Duration,
    /// Whether all links are slow just now, and not just some peer's.
    pub is_congested: bool,
    /// Whether that is known from more than the lateness of its own feeds.
    pub is_overloaded: bool,
    /// Whether that is because this node's own uplink is too thin.
    pub is_clogged: bool,
    key: NodeKey,
    /// Links whose peer has not greeted yet.
    greeting: BTreeMap<LinkId, Link>,
    peers: BTreeMap<LinkId, Peer>,
    dialer: Dialer,
    eviction: Eviction,
}

/// What is known of a link from its handshake.
pub(crate) struct Link {
    pub key: NodeKey,
    pub dialled: Option<Address>,
    ip: Option<IpAddr>,
    pub round_trip: Duration,
    /// The key of the fingerprints that this node is sent.
    pub fingerprint_salt: Salt,
    pub heard_at: Instant,
    range: Range,
    /// Whether the peer is on the same machine or private network.
    is_local: bool,
    greets_first: bool,
    /// This node dialled without wanting a link.
    is_visit: bool,
    /// This node has asked for addresses. It keeps none that come unasked, though it may dial one.
    has_asked: bool,
    /// The listener has sent its addresses.
    has_answered: bool,
    /// Since it was last heard it has failed to answer a question.
    is_suspect: bool,
    /// When the peer was first linked. It keeps that date through a partition, and the most junior peer makes way.
    seniority: Instant,
    /// When it last brought a transaction that was new.
    supplied_at: Option<Instant>,
}

/// A link whose greetings are done.
pub(crate) struct Peer {
    pub link: Link,
    pub hello: Hello,
    /// As of its last probe.
    pub audience: Audience,
    pub standing: Standing,
    /// Whether this node's submissions are stuck on their way to it, and anything else would wait behind them.
    pub is_backed_up: bool,
}

impl Peer {
    fn new(link: Link, hello: Hello, now: Instant) -> Self {
        Self { link, audience: hello.audience, hello, standing: Standing::new(now), is_backed_up: false }
    }

    pub fn is_outbound(&self) -> bool {
        self.link.dialled.is_some()
    }

    pub fn has_supplied(&self) -> bool {
        self.link.supplied_at.is_some()
    }

    pub fn rank(&self, now: Instant) -> Rank {
        self.standing.rank(self.is_outbound(), now)
    }
}

impl Links {
    pub fn new(key: NodeKey) -> Self {
        let (greeting, peers, dialer, eviction) = Default::default();
        Self {
            probe_interval: SILENCE_MAX,
            is_congested: false,
            is_overloaded: false,
            is_clogged: false,
            key,
            greeting,
            peers,
            dialer,
            eviction,
        }
    }

    pub fn get(&self, link: LinkId) -> Option<&Peer> {
        self.peers.get(&link)
    }

    pub fn get_mut(&mut self, link: LinkId) -> Option<&mut Peer> {
        self.peers.get_mut(&link)
    }

    pub fn iter(&self) -> impl Iterator<Item = (LinkId, &Peer)> {
        self.peers.iter().map(|(&link, peer)| (link, peer))
    }

    pub fn outbound(&self) -> impl Iterator<Item = (LinkId, &Peer)> {
        self.iter().filter(|(_, peer)| peer.is_outbound())
    }

    pub fn outbound_count(&self) -> usize {
        self.outbound().count()
    }

    /// Whether a draw from so many outbound peers should be made again.
    /// The nearest answer first, so an early one is biased.
    pub fn has_outgrown(&self, outbound_count: usize) -> bool {
        self.outbound_count() * 4 > outbound_count * 5
    }

    /// Notes a sign of life.
    pub fn heard(&mut self, link: LinkId, now: Instant) -> Option<&Peer> {
        let peer = self.peers.get_mut(&link)?;
        (peer.link.heard_at, peer.link.is_suspect) = (now, false);
        Some(peer)
    }

    /// Notes that a peer has not answered in time.
    pub fn unanswered(&mut self, link: LinkId) {
        if let Some(peer) = self.peers.get_mut(&link) {
            peer.link.is_suspect = true;
        }
    }

    /// Whether a peer has been heard from as recently as its probes would have it. One that has not may be paused or
    /// cut off, and is given nothing new to do long before its link is declared dead.
    pub fn is_lively(&self, link: LinkId, now: Instant) -> bool {
        let silence_max = self.probe_interval * 3 / 2 + Duration::from_secs(1);
        self.get(link).is_some_and(|peer| !peer.link.is_suspect && now - peer.link.heard_at <= silence_max)
    }

    /// A link that has gone has the lowest.
    pub fn rank(&self, link: LinkId, now: Instant) -> Rank {
        self.get(link).map_or(Rank::Doubted, |peer| peer.rank(now))
    }

    /// Changes a peer's standing.
    pub fn judge(&mut self, link: LinkId, change: impl FnOnce(&mut Standing)) {
        if let Some(peer) = self.peers.get_mut(&link) {
            change(&mut peer.standing);
        }
    }

    pub fn round_trip(&self, link: LinkId) -> Duration {
        self.get(link).map_or(Duration::ZERO, |peer| peer.link.round_trip)
    }

    /// How long to wait for an answer: time for TCP to notice a lost packet and send it again.
    pub fn patience(&self, link: LinkId) -> Duration {
        let usual = Duration::from_millis(1200) + 3 * self.round_trip(link).min(Duration::from_millis(600));
        if self.is_congested { SILENCE_MAX } else { usual }
    }

    /// Notes that a peer has brought something new.
    pub fn supplied(&mut self, link: LinkId, now: Instant) {
        if let Some(peer) = self.peers.get_mut(&link) {
            peer.link.supplied_at = Some(now);
        }
    }

    pub fn add_seed(&mut self, address: Address) {
        self.dialer.book.add_seed(address);
    }

    pub fn recall(&mut self, remembered: Remembered) {
        self.dialer.recall(remembered);
    }

    pub fn remembered(&self, context: &Context) -> Vec<Remembered> {
        self.dialer.remembered(context.config.outbound)
    }

    pub fn known_addresses(&self) -> usize {
        self.dialer.book.len()
    }

    pub fn dial_failed(&mut self, context: &mut Context, address: &Address) {
        match self.dialer.visits.take(address) {
            true => self.dialer.visit_ended(context, address, Ending::Unanswered),
            false => self.dialer.ended(context, address, Ending::Unanswered),
        }
    }

    /// Forgets a link, which this node closed if there is a reason. Returns whether it was known.
    pub fn remove(&mut self, context: &mut Context, id: LinkId, reason: Option<CloseReason>) -> bool {
        let was_greeted = self.peers.contains_key(&id);
        let Some(link) = self.peers.remove(&id).map(|peer| peer.link).or_else(|| self.greeting.remove(&id)) else {
            return false;
        };
        let ending = match reason {
            None | Some(CloseReason::Silent) if was_greeted => Ending::Lost { seniority: link.seniority },
            Some(CloseReason::Silent) => Ending::Unanswered,
            Some(CloseReason::Visited) => Ending::Visited,
            Some(CloseReason::Incompatible(_)) => Ending::Foreign,
            Some(CloseReason::Violation(_)) => Ending::Misbehaved,
            _ => Ending::Unwelcome,
        };
        context.counters.count(Event::PeerIncompatible, matches!(ending, Ending::Foreign).into());
        self.dial_ended(context, &link, ending);
        match link.dialled {
            Some(_) if !link.is_visit => self.dialer.free_aliases(context, link.key),
            None if was_greeted && reason == Some(CloseReason::Silent) => {
                self.eviction.miss(&link, context.config.max_inbound);
            }
            _ => {}
        }
        true
    }

    fn dial_ended(&mut self, context: &mut Context, link: &Link, ending: Ending) {
        match &link.dialled {
            Some(address) if link.is_visit => self.dialer.visit_ended(context, address, ending),
            Some(address) => self.dialer.ended(context, address, ending),
            None => {}
        }
    }

    /// Dials as needed, and returns the links that have fallen silent.
    pub fn tick(&mut self, context: &mut Context) -> Vec<LinkId> {
        self.dialer.tick(context);
        let silence_max = |link: &Link| if link.is_suspect { SUSPECT_SILENCE_MAX } else { SILENCE_MAX };
        self.all().filter(|(_, link)| context.now - link.heard_at > silence_max(link)).map(|(id, _)| id).collect()
    }

    fn all(&self) -> impl Iterator<Item = (LinkId, &Link)> {
        self.iter().map(|(id, peer)| (id, &peer.link)).chain(self.greeting.iter().map(|(&id, link)| (id, link)))
    }
}
