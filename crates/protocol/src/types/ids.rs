//! The names of links, clients' requests, nodes and arrivals.

/// The driver's name for a link. It is never used for another, and is below 2^63.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

impl LinkId {
    const FIRST_CIRCUIT: u64 = 1 << 63;

    pub(crate) fn of_circuit(number: u64) -> Self {
        Self(Self::FIRST_CIRCUIT + number)
    }

    /// Whether it leads through full nodes. Nothing that is said on such a link counts as a peer's word.
    pub(crate) fn is_circuit(self) -> bool {
        self.0 >= Self::FIRST_CIRCUIT
    }
}

/// The driver's name for a submission or a question.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// The driver's name for those of its clients that share one fair share.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CustomerId(pub u64);

/// The public key that a node proves in its handshakes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeKey(pub [u8; 32]);

/// The flood's name for one arrival of a transaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[cfg_attr(test, derive(Default))]
pub(crate) struct SeenIndex(pub u32);
