//! Whose replies a wave needs, and what they add up to.
//!
//! 1. Every peer is waited for until the deadline, and a stranger for [`STRANGERS_WAIT`]. One that is already so late with
//!    an earlier question is not, so a peer that never replies delays one wave.
//! 2. Some peers are *needed*: without their reply nothing is denied. Those are the outbound ones, and an inbound one that is
//!    delivering a backlog. If no outbound one is sure, so are all others but strangers.
//! 3. A needed peer is *excused* once nothing at all has come from it for [`SILENT_AFTER`], unless most are silent. So is one
//!    that has [used up its allowance](super::peers), if another has replied. An outbound one keeps that while it delivers.
//! 4. An outbound peer that is sure overrules those that are unsure, or one node's doubt would be everybody's. Without one, it
//!    takes a "no" from somebody, and no doubt from a peer that is [heeded](Role::is_heeded).
//! 5. A peer that is known to have more than the node is not excused in those stamps. Nor is an outbound one
//!    overruled that is full, and [cannot forward](super::surveys).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewire_transaction::{Slice, TransactionId};

use super::census::Census;
use super::peers::Peers;
use super::{Node, Role, WAIT, touches};
use crate::links::Links;
use crate::wire::{Features, Proof, Remark, Topic, Word};
use crate::{Instant, LinkId, Pool, Ticket};

const STRANGERS_WAIT: Duration = Duration::from_secs(1);
const SILENT_AFTER: Duration = Duration::from_secs(2);
const _: () = assert!(SILENT_AFTER.as_millis() < WAIT.as_millis(), "a frozen peer is excused before the deadline");
/// How many proofs a peer may give for each ID, on average. A node that forwards has to keep them all.
const CLAIMS_PER_ID: usize = 4;

pub(super) struct Wave {
    pub origin: Origin,
    pub topic: Topic,
    began_at: Instant,
    pub deadline: Instant,
    pub fuel: u64,
    pub legs: BTreeMap<LinkId, Leg>,
}

pub(super) enum Origin {
    /// One for each ID, until a peer has proven that it exists.
    Clients(Vec<Option<(Ticket, TransactionId)>>),
    /// One for each range.
    Readers(Vec<Ticket>),
    Census(Census),
    /// The node forwards it, and has passed on these `proofs`. It `is_vouched` for by an outbound peer that it need not ask.
    Peer {
        asker: LinkId,
        /// Those that have asked since, and are nearer to where the wave began.
        nearer: BTreeSet<LinkId>,
        is_vouched: bool,
        /// The fuel was too little for all the peers that it should have gone to.
        is_partial: bool,
        proofs: BTreeSet<(u16, Proof)>,
    },
}

pub(super) struct Leg {
    pub is_outbound: bool,
    pub role: Role,
    /// When the peer is to be asked, unless it has been.
    pub due_at: Option<Instant>,
    pub word: Option<Word>,
    /// That word is its own, and no stand-in for one.
    has_replied: bool,
    /// The indices of the IDs that its word does not cover.
    pub unsure: BTreeSet<u16>,
    claims: usize,
    /// If it is [surveyed](super::surveys), the slices in which it is known to hold nothing more.
    pub cleared: BTreeSet<Slice>,
    /// It has refused that while it was behind.
    pub is_dead_end: bool,
}

impl Leg {
    pub fn new(is_outbound: bool, role: Role) -> Self {
        let (unsure, cleared, is_dead_end) = Default::default();
        Self {
            is_outbound,
            role,
            due_at: Some(Instant::default()),
            word: None,
            has_replied: false,
            unsure,
            claims: 0,
            cleared,
            is_dead_end,
        }
    }

    pub fn is_due(&self, now: Instant) -> bool {
        self.is_open() && self.due_at.is_some_and(|at| at <= now)
    }

    pub fn sent(&mut self) {
        self.due_at = None;
    }

    /// Takes what the peer has last said of itself for its reply.
    pub fn stand_in(&mut self, role: Role, topic: &Topic) {
        let unsure = (0..).zip(topic.stamps()).filter(|&(_, stamps)| touches(role.unsure, stamps));
        self.unsure.extend(unsure.map(|(index, _)| index));
        self.word = Some(role.word);
    }

    pub fn is_open(&self) -> bool {
        matches!(self.word, None | Some(Word::Pending))
    }

    /// Whether the peer has spoken for its own pool.
    fn has_spoken(&self) -> bool {
        self.word.is_some_and(|word| word != Word::Unable)
    }

    /// Whether it does not hold an ID itself, whatever it thinks of others.
    fn has_said_no(&self, index: u16) -> bool {
        self.word_on(index).is_some_and(|word| word < Word::Unsure || self.has_replied && self.role.can_read_all)
    }

    fn word_on(&self, index: u16) -> Option<Word> {
        let least = if self.unsure.contains(&index) { Word::Unsure } else { Word::Sure };
        self.word.filter(|_| self.has_spoken()).map(|word| word.clamp(least, Word::Unsure))
    }
}

impl Wave {
    pub fn new(origin: Origin, topic: Topic, now: Instant, deadline: Instant, fuel: u64) -> Self {
        Self { origin, topic, began_at: now, deadline, fuel, legs: BTreeMap::new() }
    }

    /// A peer that leaves before its last reply may have held anything.
    pub fn link_down(&mut self, link: LinkId) {
        if let Origin::Peer { nearer, .. } = &mut self.origin {
            nearer.remove(&link);
        }
        self.legs.get_mut(&link).into_iter().filter(|leg| leg.is_open()).for_each(|leg| leg.word = Some(Word::Unsure));
    }

    /// Takes a reply. Returns its unchecked proofs, each with the index of its ID and whether the peer holds that itself.
    pub fn replied(&mut self, link: LinkId, word: Word, remarks: Vec<(u16, Remark)>) -> Vec<(u16, Proof, bool)> {
        let Some(leg) = self.legs.get_mut(&link).filter(|leg| leg.is_open()) else { return Vec::new() };
        let mut claims = Vec::new();
        for (index, remark) in remarks.into_iter().filter(|(index, _)| usize::from(*index) < self.topic.len()) {
            match remark {
                Remark::Held(proof) => claims.push((index, proof, true)),
                Remark::Known(proof) => claims.push((index, proof, false)),
                Remark::Unsure => _ = leg.unsure.insert(index),
            }
        }
        (leg.claims, leg.has_replied) = (leg.claims + claims.len(), true);
        let is_excessive =
            matches!(self.origin, Origin::Peer { .. }) && leg.claims > CLAIMS_PER_ID * self.topic.ids().len();
        leg.word = Some(if is_excessive { Word::Unable } else { word });
        if is_excessive { Vec::new() } else { claims }
    }

    /// `None` while it is worth waiting. Then the peers whose reply was needed, and has not come.
    pub fn missing_replies(&self, now: Instant, links: &Links, peers: &Peers) -> Option<Vec<LinkId>> {
        if matches!(&self.origin, Origin::Clients(clients) if clients.iter().all(Option::is_none)) {
            return Some(Vec::new());
        }
        let mut missing = Vec::new();
        for (&link, leg) in self.legs.iter().filter(|(_, leg)| leg.is_open() || !leg.has_spoken()) {
            let Some(peer) = links.get(link) else { continue };
            let owed_since = peers.owed_since(link).map_or(self.began_at, |at| at.min(self.began_at));
            let is_silent = now - owed_since.max(peer.link.heard_at) >= SILENT_AFTER;
            let is_awaited = !is_silent && now - owed_since < if leg.role.is_stranger { STRANGERS_WAIT } else { WAIT };
            let is_needed =
                || !leg.has_spoken() && self.needs(leg, is_silent, peers.is_tiresome(now, link, leg.is_outbound));
            if leg.is_open() && now < self.deadline && (is_awaited || is_needed()) {
                return None;
            }
            missing.extend(is_needed().then_some(link));
        }
        Some(missing)
    }

    fn needs(&self, leg: &Leg, is_silent: bool, is_tiresome: bool) -> bool {
        let alike = || self.legs.values().filter(|other| other.is_outbound || !leg.is_outbound);
        let spoken = alike().filter(|other| other.has_spoken()).count();
        let is_vouched = || self.legs.values().any(|it| it.is_outbound && it.word == Some(Word::Sure));
        let counts = leg.is_outbound || leg.role.is_delivering || !leg.role.is_stranger && !is_vouched();
        let is_excused = is_silent && 2 * spoken >= alike().count()
            || is_tiresome && spoken > 0 && !(leg.is_outbound && leg.role.is_delivering);
        counts && !is_excused && !self.is_vouched()
    }

    /// What the replies say of one range, or of one ID that nobody has proven: [`Word::Sure`], [`Word::Neutral`] or [`Word::Unsure`].
    pub fn word_on(&self, index: u16) -> Word {
        let words = || self.legs.values().filter_map(move |leg| Some((leg, leg.word_on(index)?)));
        let has_dead_end = self.legs.values().any(|leg| leg.is_outbound && leg.role.is_heeded && leg.is_dead_end);
        if matches!(self.origin, Origin::Peer { is_partial: true, is_vouched: false, .. }) {
            return Word::Unsure;
        }
        if self.is_vouched() || !has_dead_end && words().any(|(leg, word)| leg.is_outbound && word == Word::Sure) {
            return Word::Sure;
        }
        let is_doubted = words().any(|(leg, word)| leg.role.is_heeded && word == Word::Unsure);
        if !is_doubted && words().any(|(leg, word)| leg.is_outbound || word != Word::Unsure) {
            Word::Neutral
        } else {
            Word::Unsure
        }
    }

    /// The IDs to which some peer has not said no, though it [owes](Role::owes) their stamps. No other peer makes up for that.
    pub fn owed(&self, node: &Node<impl Pool>) -> BTreeSet<u16> {
        let key_of = |link| node.links.get(link).map(|peer| peer.link.key);
        let asker = if let Origin::Peer { asker, .. } = self.origin { key_of(asker) } else { None };
        let mut owed = BTreeSet::new();
        for (link, peer) in node.links.iter().filter(|(_, peer)| Some(peer.link.key) != asker) {
            let Some(stamps) = node.knowledge.role(node.context.now, link).owes else { continue };
            let legs = self
                .legs
                .iter()
                .filter(|(other, _)| key_of(**other) == Some(peer.link.key) && peer.features.has(Features::ASK));
            let legs = Vec::from_iter(legs.map(|(_, leg)| leg));
            let has_said_no = |index| legs.iter().any(|leg| leg.has_said_no(index));
            let ids =
                (0..).zip(self.topic.ids()).filter(|&(index, id)| stamps.contains(id.slice) && !has_said_no(index));
            owed.extend(ids.map(|(index, _)| index));
        }
        owed
    }

    pub fn is_vouched(&self) -> bool {
        matches!(self.origin, Origin::Peer { is_vouched: true, .. })
    }
}
