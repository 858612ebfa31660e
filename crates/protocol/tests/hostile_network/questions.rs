//! What clients ask the honest, and how liars take part in that.

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewire_protocol::wire::*;
use tidewire_protocol::{Input, Subject, Ticket};
use tidewire_transaction::TransactionId;

use crate::world::{End, World};

impl World {
    pub fn ask(&mut self, node: usize) {
        for _ in 0..self.pick([1, 1, 1, 50]) {
            let (ticket, subject) = (Ticket(self.random.random()), Subject::Id(self.any_id()));
            self.nodes[node].questions.insert(ticket);
            self.handle(node, Input::Asked { ticket, subject });
        }
    }

    /// A question or a fetch of a liar's own.
    pub fn inquiry(&mut self) -> Message {
        let mut ids = Vec::from_iter((0..self.pick([0, 1, 64, Inquiry::IDS_MAX])).map(|_| HalfId::of(&self.any_id())));
        ids.sort_unstable();
        let terms = Terms { fuel: self.count(), within_ms: self.count(), is_sole_source: self.chance(500) };
        let topic = match self.random.random_range(0..4) {
            0 => return Message::Inquiry(Box::new(Inquiry::Fetch(ids))),
            1 => Topic::Stamps(self.queries(8).iter().map(|it| it.range).collect()),
            _ => Topic::Ids(ids),
        };
        Message::Inquiry(Box::new(Inquiry::Ask { wave: self.random.random(), terms, topic }))
    }

    /// What a liar sends in place of its relay's answer. It may also send the question round on all its links.
    pub fn lie_about(&mut self, end: End, inquiry: Inquiry) -> Vec<Message> {
        match inquiry {
            Inquiry::Ask { wave, .. } if self.chance(500) => {
                let remark = |_| {
                    let proof = Proof::of(&self.any_id());
                    (self.pick([0, 0, 1, 1023]), self.pick([Remark::Held(proof), Remark::Known(proof), Remark::Unsure]))
                };
                let remarks = (0..wave % 100).map(remark).collect();
                let word = self.pick([Word::Sure, Word::Unsure, Word::Pending, Word::Unable]);
                vec![Message::Inquiry(Box::new(Inquiry::Reply { wave, word, remarks }))]
            }
            Inquiry::Ask { .. } if self.chance(200) => {
                let linked = self.scripts.iter().filter(|(it, script)| it.node == end.node && script.is_linked());
                for end in Vec::from_iter(linked.map(|(&end, _)| end).filter(|it| !self.wires.closed.contains(it))) {
                    self.transmit(end, Message::Inquiry(Box::new(inquiry.clone())));
                }
                Vec::new()
            }
            Inquiry::Fetch(ids) => {
                vec![Message::Bodies {
                    reason: Reason::Fetched { is_last: true },
                    transactions: self.bodies(ids.len()),
                }]
            }
            _ => Vec::new(),
        }
    }

    /// Of a transaction that has been made, or of none.
    pub fn any_id(&mut self) -> TransactionId {
        let made = self.forged.choose(&mut self.random).map(|it| *it.id()).filter(|_| self.chance(700));
        made.unwrap_or_else(|| TransactionId { created_ms: self.stamp(), hash: self.random.random() })
    }
}
