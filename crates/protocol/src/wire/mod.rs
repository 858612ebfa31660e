//! The messages between peers. `docs/protocol.md` gives their bytes and their meaning.

mod bits;
mod decode;
mod encode;
mod selection;
#[cfg(test)]
mod tests;

use tidewire_transaction::{Invalid, Lifetime, Transaction, TransactionId};

pub use crate::short_id::Naming;
use crate::{Address, NetworkName, Salt, ShortId, Stretch, Traffic};
pub use selection::Selection;

/// The version of the protocol that this crate speaks.
pub const VERSION: u64 = 2;
/// The longest a message may be, its length prefix aside.
pub const MESSAGE_SIZE_MAX: usize = 256 * 1024;
/// The most short IDs in one message.
pub const SHORT_IDS_MAX: usize = 12_288;
/// The most full IDs in one message.
pub const FULL_IDS_MAX: usize = 1024;
/// The most transactions in one message.
pub const TRANSACTIONS_MAX: usize = 2048;
/// The most syndromes in one message, and in one trade.
pub const SYNDROMES_MAX: usize = 16_384;
/// The most requests for syndromes in one message. An honest one is for four or more.
pub const SYNDROME_REQUESTS_MAX: usize = SYNDROMES_MAX / 4;
/// The most addresses in one message.
pub const ADDRESSES_MAX: usize = 32;
/// The number of counts in a [`Description`].
pub const TALLIES: usize = 32;

const _: () = assert!(4 * SYNDROMES_MAX < MESSAGE_SIZE_MAX, "syndromes must fit a message");
const _: () = assert!(SHORT_IDS_MAX * (5 + 13) < MESSAGE_SIZE_MAX, "short IDs must fit even one to a slice");

/// What one peer says to another.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum Message {
    /// The dialler's first message, and the listener's sign that it has room.
    Hello(Hello),
    /// The greeting of another version of the protocol, of which no more can be read.
    OtherVersion(u64),
    /// Other listeners. Only a listener sends it: once, before its greeting or in place of one.
    Addresses(Vec<Address>),
    /// What the sender holds, in brief. Also its sign of life.
    Probe(Probe),
    /// Announce everything to me. Sent again, it asks a silent feed whether it is still there. A node that has been
    /// declined by everyone, or lately cheated by a feed, `insists`.
    Subscribe { insists: bool },
    /// Stop that.
    Unsubscribe,
    /// You are a subscriber.
    Confirm,
    /// A feed of the sender has fallen silent. Probe it now, and often for a while.
    RollCall,
    /// I cannot feed you, or can no longer.
    Decline,
    /// I have just admitted these. Like every list of short IDs, in ascending order.
    Announce(Vec<ShortId>),
    /// I have just admitted these, which you may have had for too long to know them by a short ID.
    Mention(Vec<TransactionId>),
    /// A request for part of an announcement: the one after the last that was answered, and `skipped` more.
    Request { skipped: u64, selection: Selection },
    /// A request for what was announced or offered earlier, because another peer failed to send it.
    Want(Vec<ShortId>),
    /// A request for the parents of something that the receiver sent.
    WantExactly(Vec<TransactionId>),
    /// End all my requests in this lane at once.
    Cancel(Lane),
    /// Part of the answer to the oldest open request in a lane.
    Bodies { lane: Lane, ends_request: bool, transactions: Vec<Transaction> },
    /// A step of an exchange, from the node that may lack something.
    Ask { exchange: ExchangeId, question: Question },
    /// A step of an exchange, from the other.
    Reply { exchange: ExchangeId, answer: Answer },
}

/// The terms of a link.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Hello {
    /// Must equal the receiver's.
    pub network: NetworkName,
    /// Must equal the receiver's.
    pub lifetime: Lifetime,
    /// Whether the sender accepts inbound links.
    pub listens: bool,
    /// How short IDs are to be made for the sender.
    pub naming: Naming,
    /// The key of the fingerprints that the sender will be sent. No third party knows it, so none can forge a match.
    pub fingerprint_salt: Salt,
    /// The sender's load so far.
    pub audience: Audience,
    /// The dialler would like to hear of other listeners.
    pub wants_addresses: bool,
    /// The dialler wants no link.
    pub is_visit: bool,
    /// The dialler would have a full listener displace somebody for it.
    pub insists: bool,
    /// Where the dialler listens. 0.0.0.0 or `::` stands for the IP address that it has dialled from.
    pub advertised: Option<Address>,
}

/// How many peers a node feeds, and how well it is keeping up.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Audience {
    /// Those that are not idle, counted up to 31.
    pub subscribers: u8,
    /// Whether any of them is a listener, so that what the node is told goes further than one more hop.
    pub spreads: bool,
    /// Whether many of them are being kept waiting.
    pub is_strained: bool,
    /// Whether the flood reaches the node itself late. This is its vote on whether the network is overloaded.
    pub is_behind: bool,
}

/// A node's claims about all of time, but for the band around now in which the flood is still at work.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Probe {
    /// The sender's load.
    pub audience: Audience,
    /// One for each [`Zone`], in order of time.
    pub zones: [(Stretch, Claim); 3],
}

/// The stretches of a probe.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Zone {
    /// From the oldest slice that is not about to expire.
    Old,
    /// The last 16 s that have settled, where the flood's misses show first.
    Newest,
    /// Stamped ahead of the clock.
    Future,
}

impl Zone {
    /// In the order of [`Probe::zones`].
    pub const ALL: [Self; 3] = [Self::Old, Self::Newest, Self::Future];
}

/// What a node says it holds in a stretch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Claim {
    /// How many transactions it would offer. Whoever holds fewer is sure to gain by asking.
    pub count: u64,
    /// The keyed digest of all that it holds there. Not sent, and zero, if the count is zero.
    pub fingerprint: u32,
}

/// Requests are answered in order within a lane, and the live lane goes first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// The flood, parents, and small repairs.
    Live,
    /// Catching up.
    Bulk,
}

/// The asking node's name for an exchange.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ExchangeId(pub u16);

/// What the node that may lack something sends.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum Question {
    /// What do you hold in each part of this stretch?
    Survey(Stretch),
    /// Here is what I hold in this stretch, named under this salt. What else do you have?
    Trade { stretch: Stretch, salt: Salt, description: Description },
    /// The syndromes that you asked for, end to end.
    Syndromes(Vec<u32>),
    /// A request for part of your offer.
    Take { lane: Lane, selection: Selection },
}

/// Enough about a set to find a small difference, or to estimate a large one.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Description {
    /// The number of elements.
    pub count: u64,
    /// The number in each 32nd of the space, modulo 256.
    pub tallies: [u8; TALLIES],
    /// The first syndromes of the whole set, if any.
    pub syndromes: Vec<u32>,
}

/// What the other node sends back.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum Answer {
    /// One claim for each part of the surveyed stretch.
    Parts(Vec<Claim>),
    /// I need these syndromes to find the difference.
    NeedSyndromes(Vec<SyndromeRequest>),
    /// What you lack is among these. Their tags are [widened](Naming::widened) by the trade's salt.
    Offer { claim: Claim, short_ids: Vec<ShortId> },
    /// I am too busy now.
    Refusal,
}

/// Syndromes number `from` up to `to` of the elements whose first `bits` bits are `prefix`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "the type explains its fields")]
pub struct SyndromeRequest {
    pub bits: u8,
    pub prefix: u16,
    pub from: u8,
    pub to: u8,
}

/// Bytes that are not a message. The link cannot go on.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum WireError {
    #[error("a message of {0} bytes is over the limit of {MESSAGE_SIZE_MAX}")]
    TooLarge(u64),
    #[error("there is no message of type {0}")]
    UnknownType(u8),
    #[error("a message ends in the middle of a field")]
    Truncated,
    #[error("a message has bytes after its last field")]
    TrailingBytes,
    #[error("a message has an impossible {0}")]
    OutOfRange(&'static str),
    #[error("a message carries an invalid transaction: {0}")]
    Transaction(#[from] Invalid),
}

/// The first byte of each message.
mod tag {
    pub const HELLO: u8 = 0;
    pub const PROBE: u8 = 1;
    pub const SUBSCRIBE: u8 = 2;
    pub const UNSUBSCRIBE: u8 = 3;
    pub const DECLINE: u8 = 4;
    pub const ANNOUNCE: u8 = 5;
    pub const REQUEST: u8 = 6;
    pub const WANT: u8 = 7;
    pub const WANT_EXACTLY: u8 = 8;
    pub const CANCEL: u8 = 9;
    pub const MENTION: u8 = 10;
    pub const CONFIRM: u8 = 11;
    /// Plus 1 if it ends a request, plus 2 in the bulk lane.
    pub const BODIES: u8 = 12;
    pub const BODIES_LAST: u8 = 15;
    pub const SURVEY: u8 = 16;
    pub const TRADE: u8 = 17;
    pub const SYNDROMES: u8 = 18;
    pub const TAKE: u8 = 19;
    pub const PARTS: u8 = 24;
    pub const NEED_SYNDROMES: u8 = 25;
    pub const OFFER: u8 = 26;
    pub const REFUSAL: u8 = 27;
    pub const ADDRESSES: u8 = 28;
    pub const ROLL_CALL: u8 = 30;
}

/// The first byte of an address. Any other is the length of a name.
mod form {
    pub const IPV4: u8 = 254;
    pub const IPV6: u8 = 255;
}

impl Message {
    /// Whether it brings part of a catch-up.
    pub fn is_backlog(&self) -> bool {
        matches!(self, Self::Bodies { lane: Lane::Bulk, .. })
    }

    /// What its bytes count as, the transactions in it aside.
    pub fn traffic(&self) -> Traffic {
        match self {
            Self::Hello(_) | Self::OtherVersion(_) => Traffic::Control,
            Self::Subscribe { .. } | Self::Unsubscribe | Self::Confirm | Self::RollCall | Self::Decline => {
                Traffic::Control
            }
            Self::Addresses(_) => Traffic::Addresses,
            Self::Probe(_) => Traffic::Probes,
            Self::Announce(_) | Self::Mention(_) => Traffic::Announcements,
            Self::Request { .. } | Self::Want(_) | Self::WantExactly(_) | Self::Cancel(_) => Traffic::Requests,
            Self::Bodies { .. } => Traffic::Framing,
            Self::Ask { question: Question::Take { .. }, .. } => Traffic::Requests,
            Self::Ask { question: Question::Survey(_), .. } => Traffic::Surveys,
            Self::Reply { answer: Answer::Parts(_), .. } => Traffic::Surveys,
            Self::Reply { answer: Answer::Offer { .. }, .. } => Traffic::Offers,
            Self::Ask { .. } | Self::Reply { .. } => Traffic::Sketches,
        }
    }
}
