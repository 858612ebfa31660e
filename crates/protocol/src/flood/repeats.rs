//! Whether a peer holds what a client has repeated with `until=relayed`, once its receipt has been forgotten, or if
//! no client waited for that, so that it proves no sync.
//!
//! To announce it again would have a peer fetch the body again, at the pace of a window that such bodies do not open. So one
//! peer is asked first, by the question that also precedes a 404. Its "yes" counts as a receipt, and the rest is announced.
//!
//! The same question follows a receipt that does not say that all is admitted, as after a false match or an early child.
//! No receipt of release 0.3.0 does, unless a client waits for it.

use rand::Rng;
use std::time::Duration;
use tidewire_transaction::{Entry, TransactionId};

use super::first_hop::FirstHop;
use crate::context::Context;
use crate::links::Links;
use crate::types::link_map::LinkMap;
use crate::wire::{HalfId, Inquiry, Proof, Receipt, Remark, Terms, Topic};
use crate::{Instant, LinkId, Message};

/// A peer that has not replied in so long is taken to hold none.
const REPLY_TIME: Duration = Duration::from_secs(2);
/// Time for the driver to see a "yes".
const KEPT_FOR: Duration = Duration::from_secs(1);
/// Each question costs the peer a sync.
const VERIFYING_INTERVAL: Duration = Duration::from_millis(200);
/// The repeats that may be in hand, in 1 MB. The driver offers the others again.
const REPEATS_MAX: usize = 16 * Inquiry::IDS_MAX;

#[derive(Default)]
pub(crate) struct Repeats {
    unasked: Vec<Entry>,
    /// What such a peer has given receipts for, and when those were last asked about.
    unverified: LinkMap<Vec<Entry>>,
    verified_at: Instant,
    questions: Vec<Question>,
}

struct Question {
    link: LinkId,
    wave: u64,
    /// Only repeats are announced.
    is_about_repeats: bool,
    /// If it is about a batch for whose receipt a client waits.
    receipt: Option<Receipt>,
    /// When those that are not held are announced, and a little later it is forgotten.
    ends_at: Instant,
    /// In the order of the question, each with whether the peer holds it.
    entries: Vec<(Entry, bool)>,
}

impl Repeats {
    pub fn add(&mut self, entry: Entry) {
        self.unasked.extend((self.len() < REPEATS_MAX).then_some(entry));
    }

    /// Beyond 20,000 a second they are left to the comparisons.
    pub fn verify<'a>(&mut self, link: LinkId, entries: impl Iterator<Item = &'a Entry>) {
        let unverified = self.unverified.entry(link).or_default();
        unverified.extend(entries.take(4 * Inquiry::IDS_MAX - unverified.len()));
    }

    /// Those that are in hand, each with whether a peer holds it.
    pub fn iter(&self) -> impl Iterator<Item = (&TransactionId, bool)> {
        let asked = self.questions.iter().flat_map(|it| &it.entries).map(|(entry, is_held)| (&entry.id, *is_held));
        asked.chain(self.unasked.iter().map(|entry| (&entry.id, false)))
    }

    /// Asks about the new ones. Returns those that have to be announced, parents first.
    pub fn tick(&mut self, context: &mut Context, links: &Links) -> Vec<Entry> {
        let mut unheld = Vec::new();
        self.questions.retain(|it| it.is_about_repeats || context.now < it.ends_at);
        for question in self.questions.iter_mut().filter(|it| context.now >= it.ends_at) {
            unheld.extend(question.entries.extract_if(.., |(_, is_held)| !*is_held).map(|(entry, _)| entry));
        }
        self.questions.retain(|it| context.now < it.ends_at + KEPT_FOR);
        if context.now - self.verified_at >= VERIFYING_INTERVAL && self.len() < REPEATS_MAX / 2 {
            self.verified_at = context.now;
            for (&link, all) in std::mem::take(&mut self.unverified).iter().filter(|it| links.get(*it.0).is_some()) {
                all.chunks(Inquiry::IDS_MAX).for_each(|entries| _ = self.ask(context, link, entries));
            }
        }
        // The probes go round, so the peer that last echoed is alive, and the load is spread.
        match links.trusted().max_by_key(|(_, peer)| peer.answered_at) {
            Some((link, _)) => {
                let unasked = std::mem::take(&mut self.unasked);
                unasked.chunks(Inquiry::IDS_MAX).for_each(|it| self.ask(context, link, it).is_about_repeats = true);
            }
            None => unheld.append(&mut self.unasked),
        }
        unheld.sort_unstable_by_key(|entry| entry.position);
        unheld
    }

    /// Returns what the peer has synced, if the reply is to one of these questions.
    pub fn replied(
        &mut self,
        now: Instant,
        from: (LinkId, u64),
        remarks: &[(u16, Remark)],
        hop: &mut FirstHop,
    ) -> Option<Vec<Entry>> {
        let question = self.questions.iter_mut().find(|it| (it.link, it.wave) == from)?;
        for &(index, remark) in remarks {
            if let Some((entry, is_held)) = question.entries.get_mut(usize::from(index)) {
                *is_held |= remark == Remark::Held(Proof::of(&entry.id));
            }
        }
        if let Some(receipt) = question.receipt.filter(|_| question.entries.iter().all(|&(_, is_held)| is_held)) {
            hop.kept(question.link, receipt);
        }
        question.ends_at = question.ends_at.min(now);
        Some(question.entries.iter().filter(|(_, is_held)| *is_held).map(|(entry, _)| *entry).collect())
    }

    /// A peer has sent these receipts. Those that come twice in a row do not say that it has admitted all.
    pub fn acked(&mut self, context: &mut Context, link: LinkId, receipts: &[Receipt], hop: &mut FirstHop) {
        for twice in receipts.chunk_by(Receipt::eq).filter(|run| run.len() == 2) {
            if let Some(entries) = hop.unsure(link, twice[0]).filter(|_| self.len() < REPEATS_MAX) {
                self.ask(context, link, &entries).receipt = Some(twice[0]);
            }
        }
    }

    fn len(&self) -> usize {
        self.unasked.len() + self.questions.iter().map(|it| it.entries.len()).sum::<usize>()
    }

    fn ask(&mut self, context: &mut Context, link: LinkId, entries: &[Entry]) -> &mut Question {
        let mut entries = Vec::from_iter(entries.iter().map(|&entry| (entry, false)));
        entries.sort_unstable_by_key(|(entry, _)| HalfId::of(&entry.id));
        let topic = Topic::Ids(entries.iter().map(|(entry, _)| HalfId::of(&entry.id)).collect());
        let (wave, terms) = (context.random.random(), Terms::SYNCED);
        context.send(link, Message::Inquiry(Box::new(Inquiry::Ask { wave, terms, topic })));
        let ends_at = context.now + REPLY_TIME;
        self.questions.push_mut(Question { link, wave, is_about_repeats: false, receipt: None, ends_at, entries })
    }
}
