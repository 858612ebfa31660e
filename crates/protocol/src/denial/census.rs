//! Counting the peers that hold a transaction. It is the question that a denial asks, but the first "yes" does not end it.

use std::collections::BTreeSet;
use tidewire_transaction::{Slice, TransactionId};

use super::wave::Wave;
use crate::context::Context;
use crate::links::Links;
use crate::{Finding, LinkId, Output, Ticket};

pub(super) struct Census {
    /// In the order of the question.
    pub clients: Vec<(Ticket, TransactionId)>,
    /// For each of them. A peer that forwards a question replies twice.
    pub holders: Vec<BTreeSet<LinkId>>,
}

impl Census {
    pub fn new(clients: Vec<(Ticket, TransactionId)>) -> Self {
        Self { holders: vec![BTreeSet::new(); clients.len()], clients }
    }

    /// One of these links for each peer.
    pub fn links_among(candidates: &[LinkId], links: &Links) -> Vec<LinkId> {
        let mut keys = BTreeSet::new();
        let mut counts = |link| links.get(link).is_some_and(|it| keys.insert(it.link.key));
        candidates.iter().copied().filter(|&link| counts(link)).collect()
    }

    /// Peers keep what has expired a little longer, but only for each other.
    pub fn conclude(&self, context: &mut Context, wave: &Wave, alive_from: Slice) {
        let asked = wave.legs.values().filter(|leg| leg.sent_at.is_some()).count() as u32;
        for (&(ticket, id), holders) in self.clients.iter().zip(&self.holders) {
            let holding = if id.slice() < alive_from { 0 } else { holders.len() as u32 };
            context.output(Output::Found { ticket, finding: Finding::Holders { asked, holding } });
        }
    }
}
