//! Which peers the node has: greeting them, making room for them, and noticing that they are gone.
//!
//! Three things would defeat a heal even if reconciliation were perfect, and each has its answer here:
//!
//! - TCP backs off for minutes. So a link that falls silent is declared dead, and dialled anew.
//! - A node refills its slots from its own side, and would never meet the other again. So it keeps dialling the peers
//!   it lost, and when one answers, the newest stand-in makes way.
//! - By then the listeners are full. So they too remember whom they lost, and make room in the same way.

mod dialer;

use rand::seq::IndexedRandom;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::context::Context;
use crate::wire::{Audience, Hello, Naming};
use crate::{Address, CloseReason, Connection, Instant, LinkId, Message, NodeKey, Output, Salt};
use dialer::{Dialer, Ending};

/// Probes come every 4 s at the least, so this is more than two missed in a row.
const SILENCE_MAX: Duration = Duration::from_secs(10);
/// A peer that has also left a question unanswered gets less time, since the node may have no other way out.
const SUSPECT_SILENCE_MAX: Duration = Duration::from_secs(3);
/// A full listener lets a stranger displace one of its junior half this often. Otherwise, where slots are scarce, a node
/// that restarts would find its own all taken, and never get in again.
const STRANGER_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) struct Links {
    /// How often this node probes. Its peers see the same traffic, and so keep about the same pace.
    pub probe_interval: Duration,
    /// Whether all links are slow just now, and not just some peer's.
    pub is_congested: bool,
    key: NodeKey,
    /// Links whose peer has not greeted yet.
    greeting: BTreeMap<LinkId, Link>,
    peers: BTreeMap<LinkId, Peer>,
    dialer: Dialer,
    /// The inbound peers last lost to silence, as many as there are slots, with their seniority.
    missed: VecDeque<(NodeKey, Instant)>,
    stranger_welcome_at: Instant,
}

/// What is known of a link from its handshake.
pub(crate) struct Link {
    pub key: NodeKey,
    pub dialled: Option<Address>,
    pub round_trip: Duration,
    /// The key of the fingerprints that this node is sent.
    pub fingerprint_salt: Salt,
    pub heard_at: Instant,
    /// Since then it has failed to answer a question.
    is_suspect: bool,
    /// When the peer was first linked. It keeps that date through a partition, and the most junior peer makes way.
    seniority: Instant,
}

/// A link whose greetings are done.
pub(crate) struct Peer {
    pub link: Link,
    pub hello: Hello,
    /// As of its last probe.
    pub audience: Audience,
}

impl Peer {
    pub fn is_outbound(&self) -> bool {
        self.link.dialled.is_some()
    }
}

impl Links {
    pub fn new(key: NodeKey) -> Self {
        let (greeting, peers, dialer, missed, stranger_welcome_at) = Default::default();
        Self {
            probe_interval: SILENCE_MAX,
            is_congested: false,
            key,
            greeting,
            peers,
            dialer,
            missed,
            stranger_welcome_at,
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

    pub fn outbound_count(&self) -> usize {
        self.peers.values().filter(|peer| peer.is_outbound()).count()
    }

    /// Whether a draw from so many outbound peers should be made again. The nearest answer first, so an early one is biased.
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

    /// Whether a peer has been heard from as recently as its probes would have it. One that has not may be paused or cut
    /// off, and is given nothing new to do long before its link is declared dead.
    pub fn is_lively(&self, link: LinkId, now: Instant) -> bool {
        let silence_max = self.probe_interval * 3 / 2 + Duration::from_secs(1);
        self.get(link).is_some_and(|peer| !peer.link.is_suspect && now - peer.link.heard_at <= silence_max)
    }

    pub fn round_trip(&self, link: LinkId) -> Duration {
        self.get(link).map_or(Duration::ZERO, |peer| peer.link.round_trip)
    }

    /// How long to wait for an answer: time for TCP to notice a lost packet and send it again.
    pub fn patience(&self, link: LinkId) -> Duration {
        let usual = Duration::from_millis(1200) + 3 * self.round_trip(link).min(Duration::from_millis(600));
        if self.is_congested { SILENCE_MAX } else { usual }
    }

    pub fn learn(&mut self, address: Address) {
        self.dialer.learn(address);
    }

    pub fn dial_failed(&mut self, context: &mut Context, address: &Address) {
        self.dialer.ended(context, address, Ending::Unanswered);
    }

    /// Greets a new link or turns it away. Returns any older link that has to make way for it.
    pub fn connected(
        &mut self,
        context: &mut Context,
        connection: Connection,
        naming: Naming,
        audience: Audience,
    ) -> Option<(LinkId, CloseReason)> {
        let Connection { link, dialled, key, round_trip } = connection;
        let seniority = match &dialled {
            Some(address) => self.dialer.seniority(address),
            None => self.missed.iter().find(|(missed, _)| *missed == key).map(|&(_, seniority)| seniority),
        };
        let displaced = match self.find_room(context, key, dialled.is_some(), seniority.is_some()) {
            Ok(displaced) => displaced,
            Err(reason) => {
                if let Some(address) = &dialled {
                    let ending = if reason == CloseReason::SelfDial { Ending::Itself } else { Ending::Unwelcome };
                    self.dialer.ended(context, address, ending);
                }
                context.output(Output::Close { link, reason });
                return None;
            }
        };
        if dialled.is_none() {
            self.missed.retain(|(missed, _)| *missed != key);
        }
        let (fingerprint_salt, config) = (context.new_salt(), &context.config);
        let hello = Hello { lifetime: config.lifetime, listens: config.listens, naming, fingerprint_salt, audience };
        context.send(link, Message::Hello(hello));
        let seniority = seniority.unwrap_or(context.now);
        self.greeting.insert(
            link,
            Link { key, dialled, round_trip, fingerprint_salt, heard_at: context.now, is_suspect: false, seniority },
        );
        displaced
    }

    fn find_room(
        &mut self,
        context: &mut Context,
        key: NodeKey,
        is_outbound: bool,
        is_missed: bool,
    ) -> Result<Option<(LinkId, CloseReason)>, CloseReason> {
        if key == self.key {
            return Err(CloseReason::SelfDial);
        }
        let alike = || self.all().filter(move |(_, link)| link.dialled.is_some() == is_outbound);
        match alike().find(|(_, link)| link.key == key) {
            Some(_) if is_outbound => return Err(CloseReason::Duplicate),
            // A peer that dials again knows better than we do that its old link is dead.
            Some((old, _)) => return Ok(Some((old, CloseReason::Duplicate))),
            // An outbound link displaces another only once the peer has shown, by greeting, that it has room.
            None if is_outbound || alike().count() < context.config.max_inbound => return Ok(None),
            None => {}
        }
        let mut inbound: Vec<_> = alike().map(|(id, link)| (link.seniority, id)).collect();
        inbound.sort_unstable();
        let displaced = if is_missed {
            inbound.last()
        } else if context.now >= self.stranger_welcome_at {
            self.stranger_welcome_at = context.now + STRANGER_INTERVAL;
            inbound[inbound.len().div_ceil(2)..].choose(&mut context.random)
        } else {
            None
        };
        displaced.map(|&(_, id)| Some((id, CloseReason::NoRoom))).ok_or(CloseReason::NoRoom)
    }

    /// Takes the peer's greeting. Returns a link that has to close because of it, which may be this one.
    pub fn greeted(&mut self, context: &Context, id: LinkId, hello: Hello) -> Option<(LinkId, CloseReason)> {
        if hello.lifetime != context.config.lifetime {
            return Some((id, CloseReason::Incompatible("ttl or greatest clock error")));
        }
        let link = self.greeting.remove(&id)?;
        if let Some(address) = &link.dialled {
            self.dialer.linked(address);
        }
        self.peers.insert(id, Peer { link, audience: hello.audience, hello });
        let outbound = || self.iter().filter(|(_, peer)| peer.is_outbound());
        let junior = outbound().max_by_key(|(_, peer)| peer.link.seniority);
        junior.filter(|_| outbound().count() > context.config.outbound).map(|(link, _)| (link, CloseReason::NoRoom))
    }

    /// Forgets a link, which this node closed if there is a reason. Returns whether it was known.
    pub fn remove(&mut self, context: &mut Context, id: LinkId, reason: Option<CloseReason>) -> bool {
        let was_greeted = self.peers.contains_key(&id);
        let Some(link) = self.peers.remove(&id).map(|peer| peer.link).or_else(|| self.greeting.remove(&id)) else {
            return false;
        };
        let is_silent = reason == Some(CloseReason::Silent);
        match &link.dialled {
            Some(address) => {
                let ending = match reason {
                    None | Some(CloseReason::Silent) if was_greeted => Ending::Lost { seniority: link.seniority },
                    Some(CloseReason::Silent) => Ending::Unanswered,
                    _ => Ending::Unwelcome,
                };
                self.dialer.ended(context, address, ending);
            }
            None if is_silent && was_greeted => {
                self.missed.push_front((link.key, link.seniority));
                self.missed.truncate(context.config.max_inbound);
            }
            None => {}
        }
        true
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
