//! How long a wave waits, and what its replies add up to.
//!
//! 1. Each leg must meet [the rule](super::rule). A stranger that is known to have more is held to it in those stamps.
//!    So is a full one, in all stamps, once it has replied.
//! 2. A peer that has said no may still be unsure by *hearsay*: of what lies beyond it. An outbound peer that is sure overrules
//!    that, or one node's catch-up would be everybody's. Without one, no peer that is [heeded](Role::is_heeded) may be unsure.
//! 3. A peer that is needed is waited for until the deadline. Any other is waited for until it is late, with this question or
//!    an earlier one, so a stranger that never replies delays one wave.

use std::collections::{BTreeMap, BTreeSet};
use tidewire_transaction::TransactionId;

use super::census::Census;
use super::peers::Peers;
use super::{Answer, Knowledge, Node, Role, WAIT, meets, patience};
use crate::wire::{Proof, Remark, Topic, Word};
use crate::{Instant, LinkId, Pool, SliceRange, Ticket};

/// How many proofs a peer may give for each ID, on average. A node that forwards has to keep them all.
const CLAIMS_PER_ID: usize = 4;

pub(super) struct Wave {
    pub origin: Origin,
    pub topic: Topic,
    pub deadline: Instant,
    pub fuel: u64,
    pub legs: BTreeMap<LinkId, Leg>,
    /// Those that have asked the same since, and wait only until the peers that owe something [have replied](Self::debtors_have_replied).
    pub later_askers: BTreeSet<LinkId>,
}

pub(super) enum Origin {
    /// One for each ID, with its ticket until a peer has proven that it exists.
    Clients(Vec<(Option<Ticket>, TransactionId)>),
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
        proofs: BTreeSet<(u16, Proof, bool)>,
    },
}

/// What the replies say of one range, or of one ID that nobody has proven.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Outcome {
    /// All have said no, and an outbound peer is sure.
    Sure,
    /// All have said no, and none that is heeded is unsure.
    Neutral,
    /// There may be more beyond those that have said no.
    Hearsay,
    /// A peer that is needed has not said no.
    Unknown,
}

impl Outcome {
    pub fn is_absent(self) -> bool {
        self <= Self::Neutral
    }
}

#[derive(Default)]
pub(super) struct Leg {
    pub is_outbound: bool,
    pub role: Role,
    pub sent_at: Option<Instant>,
    pub word: Option<Word>,
    /// The indices that it doubts at first hand.
    unsure: BTreeSet<u16>,
    claims: usize,
    /// It has proven one of the IDs.
    pub is_heard: bool,
    /// Its link has ended before its last reply, and it has given no sign of holding more.
    has_left: bool,
}

impl Leg {
    pub fn is_unsent(&self) -> bool {
        self.is_open() && self.sent_at.is_none()
    }

    pub fn is_open(&self) -> bool {
        matches!(self.word, None | Some(Word::Pending))
    }

    /// Whether the peer has had its time, for this question or for one that it has `owed_since`.
    fn is_late(&self, now: Instant, owed_since: Option<Instant>) -> bool {
        self.sent_at.into_iter().chain(owed_since).any(|at| now - at >= patience(self.role.is_stranger))
    }

    fn answer(&self, index: u16, is_late: bool) -> Answer {
        match self.word {
            Some(Word::Sure | Word::Neutral | Word::Unsure) if !self.unsure.contains(&index) => Answer::No,
            _ if self.is_heard => Answer::Open,
            None if !is_late => Answer::Open,
            _ => Answer::Withheld,
        }
    }
}

impl Wave {
    pub fn new(origin: Origin, topic: Topic, deadline: Instant, fuel: u64) -> Self {
        Self { origin, topic, deadline, fuel, legs: BTreeMap::new(), later_askers: BTreeSet::new() }
    }

    pub fn add_legs(&mut self, node: &Node<impl Pool>, links: &[LinkId]) {
        for (link, peer) in links.iter().filter_map(|&link| Some((link, node.links.get(link)?))) {
            let role = || node.knowledge.role(node.context.now, link);
            self.legs.entry(link).or_insert_with(|| Leg {
                is_outbound: peer.is_outbound(),
                role: role(),
                ..Leg::default()
            });
        }
    }

    /// A peer that leaves before its last reply may have held anything.
    pub fn link_down(&mut self, link: LinkId) {
        self.later_askers.remove(&link);
        if let Origin::Peer { nearer, .. } = &mut self.origin {
            nearer.remove(&link);
        }
        if let Some(leg) = self.legs.get_mut(&link).filter(|leg| leg.is_open()) {
            leg.word = Some(Word::Unable);
            leg.has_left = leg.unsure.is_empty() && !leg.is_heard && leg.role.owes.is_none();
        }
    }

    /// Drops the legs of links that have ended early in a client's wave. Returns whether there were any.
    pub fn drop_departed(&mut self, now: Instant) -> bool {
        let count = self.legs.len();
        if matches!(self.origin, Origin::Clients(_) | Origin::Readers(_)) && self.deadline - now >= WAIT / 2 {
            self.legs.retain(|_, leg| !leg.has_left || leg.role.is_stranger);
        }
        self.legs.len() < count
    }

    /// Takes a reply. Returns its unchecked proofs, each with the index of its ID and whether that is held.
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
        leg.claims += claims.len();
        let is_excessive =
            matches!(self.origin, Origin::Peer { .. }) && leg.claims > CLAIMS_PER_ID * self.topic.ids().len();
        leg.word = Some(if is_excessive { Word::Unable } else { word });
        if is_excessive { Vec::new() } else { claims }
    }

    /// A full peer has replied. It can deliver nothing from its pool, so it would stay a stranger however much lies beyond it.
    pub fn hold_to_rule(&mut self, link: LinkId) {
        self.legs.entry(link).and_modify(|leg| leg.role.is_stranger = false);
    }

    /// Whether there is nobody left to wait for, or no time.
    pub fn is_over(&self, now: Instant, peers: &Peers) -> bool {
        let is_decisive = match &self.origin {
            Origin::Clients(clients) => clients.iter().any(|(ticket, _)| ticket.is_some()),
            Origin::Census(_) => false,
            _ => !self.is_vouched(),
        };
        let is_awaited = |(&link, leg): (&LinkId, &Leg)| {
            let is_needed = is_decisive && (!leg.role.is_stranger || leg.is_heard);
            leg.is_open() && (is_needed || !leg.is_late(now, peers.owed_since(link)))
        };
        now >= self.deadline || !self.legs.iter().any(is_awaited)
    }

    /// Whether a prompt peer has had no room for it in its window.
    pub fn is_held_back(&self, now: Instant, peers: &Peers) -> bool {
        let mut unsent = self.legs.iter().filter(|(_, leg)| leg.is_unsent());
        unsent.any(|(&link, leg)| !leg.is_late(now, peers.owed_since(link)))
    }

    /// A stranger may have delivered something since the wave began.
    pub fn review_strangers(&mut self, now: Instant, peers: &Peers, knowledge: &dyn Knowledge) {
        for (&link, leg) in self.legs.iter_mut().filter(|(link, leg)| leg.role.is_stranger && peers.has(**link)) {
            leg.role.is_stranger = knowledge.role(now, link).is_stranger;
        }
    }

    /// One for each ID or range.
    pub fn outcomes(&self, node: &Node<impl Pool>, peers: &Peers) -> Vec<Outcome> {
        let is_late = |link, leg: &Leg| leg.is_late(node.context.now, peers.owed_since(link));
        let legs = Vec::from_iter(self.legs.iter().map(|(&link, leg)| (leg, is_late(link, leg))));
        let mut outcomes = Vec::from_iter((0..).zip(self.topic.stamps()).map(|it| self.outcome(&legs, it)));
        // Every peer has more than a node that is catching up, which says nothing of what its asker lacks.
        let least = match self.origin {
            Origin::Peer { asker, .. } if node.may_lack(asker) => Outcome::Hearsay,
            _ => Outcome::Unknown,
        };
        let owed = self.owed(node, |leg, index| leg.answer(index, true) == Answer::No);
        owed.into_iter().map(usize::from).for_each(|index| outcomes[index] = outcomes[index].max(least));
        outcomes
    }

    /// Each leg comes with whether it is late.
    fn outcome(&self, legs: &[(&Leg, bool)], (index, stamps): (u16, SliceRange)) -> Outcome {
        let mut is_partial = matches!(self.origin, Origin::Peer { is_partial: true, is_vouched: false, .. });
        let (mut is_sure, mut is_doubted, mut has_no) = (self.is_vouched(), false, false);
        for &(leg, is_late) in legs {
            let (answer, owes) = (leg.answer(index, is_late), meets(leg.role.owes, stamps));
            if !answer.allows_absence(leg.role.is_stranger && !owes) && (owes || !self.is_vouched()) {
                // A peer's peer that has left is no cause for doubt at first hand.
                if !(leg.has_left && matches!(self.origin, Origin::Peer { .. })) {
                    return Outcome::Unknown;
                }
                is_partial = true;
            }
            let Some(word) = leg.word.filter(|&word| word != Word::Unable) else { continue };
            let word = if answer == Answer::No { word } else { Word::Unsure };
            is_sure |= leg.is_outbound && word == Word::Sure;
            is_doubted |= leg.role.is_heeded && word == Word::Unsure;
            has_no |= leg.is_outbound || word != Word::Unsure;
        }
        match () {
            () if is_partial => Outcome::Hearsay,
            () if is_sure => Outcome::Sure,
            () if has_no && !is_doubted => Outcome::Neutral,
            () => Outcome::Hearsay,
        }
    }

    pub fn debtors_have_replied(&self) -> bool {
        self.legs.values().all(|leg| leg.role.owes.is_none() || leg.word.is_some())
    }

    /// Whether each peer that [owes](Role::owes) the stamp of an ID has looked, and neither knows nor doubts any.
    pub fn is_cleared(&self, node: &Node<impl Pool>) -> bool {
        let has_nothing =
            |leg: &Leg, _| leg.word.is_some_and(|it| it != Word::Unable) && leg.claims == 0 && leg.unsure.is_empty();
        self.owed(node, has_nothing).is_empty()
    }

    /// The IDs to which some peer has not said no, though it now [owes](Role::owes) their stamps. It may not have been asked.
    fn owed(&self, node: &Node<impl Pool>, is_no: impl Fn(&Leg, u16) -> bool) -> BTreeSet<u16> {
        let key_of = |link| node.links.get(link).map(|peer| peer.link.key);
        let asker = if let Origin::Peer { asker, .. } = self.origin { key_of(asker) } else { None };
        let mut owed = BTreeSet::new();
        for (link, peer) in node.links.iter().filter(|(_, peer)| Some(peer.link.key) != asker) {
            let Some(stamps) = node.knowledge.role(node.context.now, link).owes else { continue };
            let legs = self.legs.iter().filter(|(other, _)| key_of(**other) == Some(peer.link.key));
            let legs = Vec::from_iter(legs.map(|(_, leg)| leg));
            let has_said_no = |index| legs.iter().any(|leg| is_no(leg, index));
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
