//! Whether a peer holds what a client has repeated with `until=relayed`, once its receipt has been forgotten, or if
//! no client waited for that, so that it proves no sync.
//!
//! To announce it again would have a peer fetch the body again, at the pace of a window that such bodies do not open. So one
//! peer is asked first, by the question that also precedes a 404. Its "yes" counts as a receipt, and the rest is announced.
//!
//! The same question follows a receipt that does not say that all is admitted, as after a false match or an early child.

use rand::Rng;
use std::time::Duration;
use tidewire_transaction::{Entry, TransactionId};

use super::first_hop::FirstHop;
use crate::context::Context;
use crate::links::Links;
use crate::wire::{HalfId, Inquiry, Proof, Receipt, Remark, Terms, Topic};
use crate::{Instant, LinkId, Message};

/// A peer that has not replied in so long is taken to hold none.
const REPLY_TIME: Duration = Duration::from_secs(2);
/// Time for the driver to see a "yes".
const KEPT_FOR: Duration = Duration::from_secs(1);
/// The repeats that may be in hand, in 1 MB. The driver offers the others again.
const REPEATS_MAX: usize = 16 * Inquiry::IDS_MAX;

#[derive(Default)]
pub(crate) struct Repeats {
    unasked: Vec<Entry>,
    questions: Vec<Question>,
}

struct Question {
    link: LinkId,
    wave: u64,
    /// If it is about a batch that this peer has just been sent. Nothing is announced then.
    receipt: Option<Receipt>,
    /// When those that are not held are announced, and a little later it is forgotten.
    ends_at: Instant,
    /// In the order of the question, each with whether the peer holds it.
    entries: Vec<(Entry, bool)>,
}

impl Repeats {
    pub fn add(&mut self, entry: Entry) {
        if self.has_room() {
            self.unasked.push(entry);
        }
    }

    /// Those that are in hand, each with whether a peer holds it.
    pub fn iter(&self) -> impl Iterator<Item = (&TransactionId, bool)> {
        let asked = self.questions.iter().flat_map(|it| &it.entries).map(|(entry, is_held)| (&entry.id, *is_held));
        asked.chain(self.unasked.iter().map(|entry| (&entry.id, false)))
    }

    /// Asks about the new ones. Returns those that have to be announced, parents first.
    pub fn tick(&mut self, context: &mut Context, links: &Links) -> Vec<Entry> {
        let mut unheld = Vec::new();
        self.questions.retain(|it| it.receipt.is_none() || context.now < it.ends_at);
        for question in self.questions.iter_mut().filter(|it| context.now >= it.ends_at) {
            unheld.extend(question.entries.extract_if(.., |(_, is_held)| !*is_held).map(|(entry, _)| entry));
        }
        self.questions.retain(|it| context.now < it.ends_at + KEPT_FOR);
        // The probes go round, so the peer that last echoed is alive, and the load is spread.
        match links.trusted().max_by_key(|(_, peer)| peer.answered_at) {
            Some((link, _)) => {
                let unasked = std::mem::take(&mut self.unasked);
                unasked.chunks(Inquiry::IDS_MAX).for_each(|entries| self.ask(context, link, entries, None));
            }
            None => unheld.append(&mut self.unasked),
        }
        unheld.sort_unstable_by_key(|entry| entry.position);
        unheld
    }

    /// Returns whether the reply is to one of these questions.
    pub fn replied(
        &mut self,
        now: Instant,
        from: (LinkId, u64),
        remarks: &[(u16, Remark)],
        hop: &mut FirstHop,
    ) -> bool {
        let Some(question) = self.questions.iter_mut().find(|it| (it.link, it.wave) == from) else {
            return false;
        };
        for &(index, remark) in remarks {
            if let Some((entry, is_held)) = question.entries.get_mut(usize::from(index)) {
                *is_held |= remark == Remark::Held(Proof::of(&entry.id));
            }
        }
        if let Some(receipt) = question.receipt.filter(|_| question.entries.iter().all(|&(_, is_held)| is_held)) {
            hop.kept(question.link, receipt);
        }
        question.ends_at = question.ends_at.min(now);
        true
    }

    /// A peer has sent these receipts. Those that come twice in a row do not say that it has admitted all.
    pub fn acked(&mut self, context: &mut Context, link: LinkId, receipts: &[Receipt], hop: &mut FirstHop) {
        for twice in receipts.chunk_by(Receipt::eq).filter(|run| run.len() == 2) {
            if let Some(entries) = hop.unsure(link, twice[0]).filter(|_| self.has_room()) {
                self.ask(context, link, &entries, Some(twice[0]));
            }
        }
    }

    fn has_room(&self) -> bool {
        self.unasked.len() + self.questions.iter().map(|it| it.entries.len()).sum::<usize>() < REPEATS_MAX
    }

    fn ask(&mut self, context: &mut Context, link: LinkId, entries: &[Entry], receipt: Option<Receipt>) {
        let mut entries = Vec::from_iter(entries.iter().map(|&entry| (entry, false)));
        entries.sort_unstable_by_key(|(entry, _)| HalfId::of(&entry.id));
        let topic = Topic::Ids(entries.iter().map(|(entry, _)| HalfId::of(&entry.id)).collect());
        let (wave, terms) = (context.random.random(), Terms::SYNCED);
        context.send(link, Message::Inquiry(Box::new(Inquiry::Ask { wave, terms, topic })));
        self.questions.push(Question { link, wave, receipt, ends_at: context.now + REPLY_TIME, entries });
    }
}
