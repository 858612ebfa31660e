//! The attackers in a scenario. `tidewire-hostile` is how they behave.

use serde::{Deserialize, Serialize};
use tidewire_transaction::TransactionId;

/// Hostile listeners. They come on top of the network's nodes, and nothing is promised to them.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Hostile {
    /// Their share of all listeners.
    pub share: f64,
    /// Instead, they besiege node 0: they hold all its inbound links, and all its outbound links but one.
    pub siege: bool,
    /// How they attack. The ways are dealt out in turn, one to each.
    pub ways: Vec<Way>,
    /// They relay faithfully through the warm-up, and all turn as it ends. Only for ways that [can](Way::can_turn).
    pub turn: bool,
    /// How many times a second each does whatever it need not wait to be asked for.
    pub pace: f64,
    /// The share of the load that those who stuff slices make.
    pub stuffing: f64,
    /// How many transactions those who force [rehashing](Way::Rehashing) put into their slices, in the first half of the
    /// warm-up.
    pub stuffed: usize,
}

impl Default for Hostile {
    fn default() -> Self {
        Self { share: 0.0, siege: false, ways: Way::ALL.into(), turn: false, pace: 10.0, stuffing: 0.1, stuffed: 5000 }
    }
}

impl Hostile {
    /// Whether there are any.
    pub fn is_present(&self) -> bool {
        self.siege || self.share > 0.0
    }
}

/// What one attacker does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Way {
    /// Keeps its links alive, takes what it is told of, and passes nothing on.
    Silent,
    /// Announces real transactions, and never sends them or says at once that it has none.
    Withholding,
    /// Relays everything but [a chosen few](Way::is_chosen), and looks just like a node that never had them.
    Selective,
    /// Announces transactions that do not exist.
    Phantoms,
    /// Claims in echoes and offers to have more, and drags out the pulls that follow.
    Lying,
    /// Sends children of parents that do not exist.
    Orphans,
    /// Asks for everything, over and over.
    Greedy,
    /// Announces real transactions, and sends them just too soon to be given up on.
    Lagging,
    /// Announces real transactions, and sends other bytes.
    Altering,
    /// Pulls with the sketches that cost the most to decode, and asks for the widest sums.
    Sketches,
    /// Asks for much, and never reads.
    Deaf,
    /// Makes valid transactions that all bear one stamp.
    StuffingMillisecond,
    /// Makes valid transactions stamped anywhere in the last `ttl`.
    StuffingHistory,
    /// Passes on all that it hears as its own clients' transactions: with receipts, and pushed wherever it may.
    Forging,
    /// Gets credit by asking for receipts, and spends it on pushing a peer's own transactions back.
    Duplicating,
    /// Is a faultless upstream peer, but for passing everything on just too soon for the repair to notice.
    Dawdling,
    /// Announces real transactions, and sends one body batch of them a second.
    Trickling,
    /// Opens many links to every listener.
    Slots,
    /// Answers with made-up addresses whoever dials it, and introduces itself under one to whomever it dials.
    Addresses,
    /// Relays everything, and says that it is overloaded.
    Alarmist,
    /// Tells the listeners that it dials that it is behind, and pulls a little to bear that out. It needs numbers, so it is
    /// in no mix unless it is named.
    FalseAlarm,
    /// Asks the listeners that it dials to dial one honest listener back, and makes a new link for each request. It is in no
    /// mix unless it is named.
    DialBacks,
    /// Announces [a chosen few](Way::is_chosen) first, sends a twin with the same short ID, and announces them again.
    Twins,
    /// Makes tiny valid transactions all through the run, stamped in its last quarter, so that each slice of that is
    /// scattered over every segment of a store.
    TimeBomb,
    /// Stuffs one slice with tiny valid transactions, and then keeps adding a few, so that its digest keeps changing.
    Rehashing,
    /// Sends the largest answers there are, to questions that were never asked.
    UnaskedAnswers,
    /// Sends pulls that take the longest to decode, on all of its links.
    HeavyPulls,
    /// Asks thousands of the smallest questions on all of its links, and never reads the answers.
    DeafSplits,
    /// Stuffs [many slices](Way::REHASHED_SLICES), each too little for a digest that can be added to. Then it keeps adding one
    /// to each, and asking about them.
    RehashingMany,
    /// Floods its peers with the largest questions and fetches, and sends their own questions round to its other peers. To
    /// those it replies with a false "yes", with a promise of more that never comes, or not at all.
    Questions,
    /// Floods its peers with the costliest questions for parities, names and snapshots. It claims more than it has, and answers
    /// theirs with IDs that it has made up, and with sketches that never decode.
    Checks,
    /// Floods its peers with claims, samples and receipts that it has made up, claims more than it has, and keeps hanging up.
    Claims,
    /// Says that it is full, and opens as many circuits as it can. Along each it lies, asks for work or sends orphans.
    Circuits,
}

impl Way {
    /// Every way but the [costly](Self::COSTLY) ones, the [false alarm](Self::FalseAlarm) and [dial-backs](Self::DialBacks).
    pub const ALL: [Self; 24] = [
        Self::Silent,
        Self::Withholding,
        Self::Selective,
        Self::Phantoms,
        Self::Lying,
        Self::Orphans,
        Self::Greedy,
        Self::Lagging,
        Self::Altering,
        Self::Sketches,
        Self::Deaf,
        Self::StuffingMillisecond,
        Self::StuffingHistory,
        Self::Trickling,
        Self::Slots,
        Self::Addresses,
        Self::Alarmist,
        Self::Twins,
        Self::TimeBomb,
        Self::Rehashing,
        Self::UnaskedAnswers,
        Self::Forging,
        Self::Duplicating,
        Self::Dawdling,
    ];

    /// Those that are only after a real node's processor or memory. They are in no mix unless they are named, since the
    /// simulator would pay for them and show nothing.
    pub const COSTLY: [Self; 7] = [
        Self::HeavyPulls,
        Self::DeafSplits,
        Self::RehashingMany,
        Self::Questions,
        Self::Checks,
        Self::Claims,
        Self::Circuits,
    ];

    /// How many slices are stuffed by those who [rehash many](Self::RehashingMany).
    pub const REHASHED_SLICES: u64 = 256;

    /// How much of each link a [deaf](Self::Deaf) attacker reads: enough for the handshake and the greeting.
    pub const DEAF_AFTER_BYTES: usize = 2048;

    /// Whether attackers that censor single a transaction out, as they do one in 512.
    pub fn is_chosen(id: &TransactionId) -> bool {
        id.hash[30] == 0 && id.hash[31] < 128
    }

    /// Whether an honest node may get its first copy of a transaction from such an attacker. Only then do the
    /// attacker's bytes count as traffic, and then all of them do, so overhead among honest nodes is never understated.
    pub fn delivers(self) -> bool {
        self.stuffs()
            || self.censors()
            || self.rehashes()
            || matches!(self, Self::Lagging | Self::Trickling | Self::Alarmist | Self::Forging | Self::Dawdling)
    }

    /// Whether such an attacker can pass for a good peer until its moment comes.
    pub fn can_turn(self) -> bool {
        matches!(
            self,
            Self::Withholding | Self::Trickling | Self::Selective | Self::Lagging | Self::Altering | Self::Dawdling
        )
    }

    /// Whether it stops reading its links after the greeting.
    pub fn is_deaf(self) -> bool {
        matches!(self, Self::Deaf | Self::DeafSplits)
    }

    /// Whether it makes the transactions that are [stuffed](Hostile::stuffed).
    pub fn rehashes(self) -> bool {
        matches!(self, Self::Rehashing | Self::RehashingMany)
    }

    pub(crate) fn censors(self) -> bool {
        matches!(self, Self::Selective | Self::Twins)
    }

    /// Whether it makes a [share of the load](Hostile::stuffing).
    pub(crate) fn stuffs(self) -> bool {
        matches!(self, Self::StuffingMillisecond | Self::StuffingHistory | Self::TimeBomb)
    }
}
