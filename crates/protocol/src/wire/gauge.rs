//! The messages by which nodes measure how late the flood is, and agree on how much to accept meanwhile.

use tidewire_transaction::TransactionId;

/// One step of that.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum Gauge {
    /// Do you hold these? I have admitted them lately, the first of them last.
    Sample(Vec<TransactionId>),
    /// The answer: the number of the last one that I lack, counting from 1, or else 0. I am admitting so many bytes a second.
    Lacks { last: u8, rate: u32 },
    /// This is what I see from now on. A link starts with all zeroes.
    Report(Congestion),
}

impl Gauge {
    /// The most IDs in one sample.
    pub const SAMPLED_MAX: usize = 16;
}

/// What a listener tells the nodes that have dialled it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Congestion {
    /// How long its peers take to get what it has admitted.
    pub delay_ms: u16,
    /// The bytes a second that it takes for an origin's fair rate, or 0 if there is no limit.
    pub fair_rate: u32,
}
