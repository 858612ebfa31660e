//! Hands clients' and peers' questions to [`Denial`], and what it fetches to the pool.

use tidewire_transaction::Transaction;

use super::Relay;
use crate::context::Violation;
use crate::denial::{Denial, Node};
use crate::uploads::Uploads;
use crate::wire::{Inquiry, Reason};
use crate::{Event, LinkId, Pool, Subject, Ticket};

impl<P: Pool> Relay<P> {
    /// How many more IDs clients can [ask](crate::Input::Asked) about now, within the budget.
    pub fn room_for_questions(&mut self) -> usize {
        self.with_denial(|denial, node, _| denial.room(node))
    }

    pub(super) fn ask(&mut self, ticket: Ticket, subject: Subject) {
        self.with_denial(|denial, node, _| match subject {
            Subject::Id(id) => denial.ask(node, ticket, id),
            Subject::Stamps(stamps) => denial.ask_stamps(node, ticket, stamps),
            Subject::Holders(id) => denial.count_holders(node, ticket, id),
        });
    }

    pub(super) fn with_denial<T>(&mut self, work: impl FnOnce(&mut Denial, &mut Node<P>, &mut Uploads) -> T) -> T {
        let Self { context, links, holdings, repair, .. } = self;
        let node = &mut Node { context, links, holdings, knowledge: &repair.readiness, live: repair.zones.live() };
        work(&mut self.denial, node, &mut self.uploads)
    }

    pub(super) fn receive_inquiry(&mut self, link: LinkId, inquiry: Inquiry) -> Result<(), Violation> {
        if let (Inquiry::Reply { wave, remarks, .. }, Some(peer)) = (&inquiry, self.links.get(link)) {
            let (now, hop) = (self.context.now, &mut self.flood.first_hop);
            if let Some(held) = self.repeats.replied(now, (link, *wave), remarks, hop) {
                self.holdings.pool.note_receipts(link, held.iter(), true);
                return Ok(());
            }
            if self.denial.is_prompt_for_a_read(now, (link, peer), *wave) {
                self.repair.checks.barrier.was_prompt(link);
            }
        }
        self.with_denial(|denial, node, uploads| denial.receive(node, uploads, link, inquiry))
    }

    pub(super) fn receive_fetched(
        &mut self,
        link: LinkId,
        bodies: Vec<Transaction>,
        is_last: bool,
    ) -> Result<(), Violation> {
        let ready = self.with_denial(|denial, node, _| denial.fetcher.received(node, link, bodies, is_last))?;
        let taken = self.take(link, Reason::Fetched { is_last }, &ready, None);
        self.spread_admissions();
        self.context.count(Event::Repaired, taken?);
        Ok(())
    }
}
