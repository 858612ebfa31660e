//! Questions about transactions, from clients and from peers, and what peers reply.

use rand::Rng;
use tidewire_protocol::wire::*;
use tidewire_protocol::*;
use tidewire_transaction::Transaction;

use super::Trial;

impl Trial {
    /// A client asks for something that may have been made only now.
    pub(super) fn ask(&mut self) {
        self.serial += 1;
        let (ticket, subject) = (Ticket(self.serial), Subject::Id(*self.transaction().id()));
        self.unanswered.insert(ticket);
        self.handle(Input::Asked { ticket, subject });
    }

    /// A question, a fetch, or a reply to nothing. Some waves come round again.
    pub(super) fn inquiry(&mut self) -> Message {
        let mut ids = self.several(|trial| HalfId::of(trial.transaction().id()));
        ids.sort_unstable();
        let (any, fuel, within_ms) = (self.random.random(), self.count(), self.count());
        let (wave, terms) = (self.pick([0, any, any]), Terms { fuel, within_ms, is_sole_source: self.random.random() });
        Message::Inquiry(Box::new(match self.random.random_range(0..8) {
            0 => self.reply(wave, &ids),
            1 | 2 => Inquiry::Fetch(ids.into_iter().take(Inquiry::FETCHED_MAX).collect()),
            3 => {
                Inquiry::Ask { wave, terms, topic: Topic::Stamps(self.queries(9).iter().map(|it| it.range).collect()) }
            }
            _ => Inquiry::Ask { wave, terms, topic: Topic::Ids(ids) },
        }))
    }

    pub(super) fn react_to_inquiry(&mut self, inquiry: Inquiry) -> Vec<Message> {
        match inquiry {
            Inquiry::Ask { wave, topic: Topic::Ids(ids), .. } => {
                (0..self.pick([1, 1, 3])).map(|_| Message::Inquiry(Box::new(self.reply(wave, &ids)))).collect()
            }
            Inquiry::Ask { wave, .. } => vec![Message::Inquiry(Box::new(self.reply(wave, &[])))],
            Inquiry::Fetch(ids) => {
                let mut transactions = Vec::from_iter(ids.iter().filter_map(|id| self.made_with(id)));
                if self.lies() {
                    transactions = ids.iter().map(|_| self.transaction()).collect();
                }
                vec![Message::Bodies { reason: Reason::Fetched { is_last: !self.lies() }, transactions }]
            }
            Inquiry::Reply { .. } => Vec::new(),
        }
    }

    fn reply(&mut self, wave: u64, ids: &[HalfId]) -> Inquiry {
        let mut remarks = Vec::new();
        for (index, id) in (0..).zip(ids) {
            let proof = self.made_with(id).filter(|_| !self.lies()).map(|it| Proof::of(it.id()));
            let proof = proof.unwrap_or_else(|| Proof(self.random.random()));
            let index = if self.lies() { self.pick([0, Inquiry::IDS_MAX as u16 - 1]) } else { index };
            let remark = self.pick([Remark::Held(proof), Remark::Known(proof), Remark::Unsure]);
            remarks.extend(self.random.random_ratio(1, 3).then_some((index, remark)));
        }
        let word = self.pick([Word::Sure, Word::Sure, Word::Neutral, Word::Unsure, Word::Pending, Word::Unable]);
        Inquiry::Reply { wave, word, remarks }
    }

    fn made_with(&self, id: &HalfId) -> Option<Transaction> {
        self.made_in(id.slice).find(|it| HalfId::of(it.id()) == *id).cloned()
    }
}
