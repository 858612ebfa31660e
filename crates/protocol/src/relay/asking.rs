//! Hands clients' and peers' questions to [`Denial`], and what it fetches to the pool.

use tidewire_transaction::Transaction;

use super::Relay;
use crate::context::Violation;
use crate::denial::{Denial, LATE_FOR_MAX, Node};
use crate::uploads::Uploads;
use crate::wire::{Inquiry, Parts, Reason};
use crate::{CloseReason, Event, LinkId, Pool, Subject, Ticket};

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

    /// A late peer keeps its link if it is pinned, delivers or has shown more. To drop it would get its payments denied.
    pub(super) fn drop_late_peers(&mut self) {
        let now = self.context.now;
        for link in self.denial.lateness.take_overdue().into_iter().chain(self.repair.checks.take_overdue()) {
            let Some(peer) = self.links.get(link).filter(|it| !self.links.is_pinned(&it.link)) else { continue };
            let is_idle = now - peer.supplied_at() >= LATE_FOR_MAX;
            if is_idle && self.repair.readiness.role(now, link).owes.is_none() {
                self.close(link, Some(CloseReason::Late));
            }
        }
    }

    pub(super) fn with_denial<T>(&mut self, work: impl FnOnce(&mut Denial, &mut Node<P>, &mut Uploads) -> T) -> T {
        let Self { context, links, holdings, repair, .. } = self;
        work(&mut self.denial, &mut Node { context, links, holdings, knowledge: repair }, &mut self.uploads)
    }

    pub(super) fn receive_inquiry(&mut self, link: LinkId, inquiry: Inquiry) -> Result<(), Violation> {
        if let (Inquiry::Reply { wave, remarks, .. }, Some(peer)) = (&inquiry, self.links.get(link)) {
            if self.repeats.replied(self.context.now, link, *wave, remarks) {
                return Ok(());
            }
            if self.denial.is_prompt_for_a_read(self.context.now, (link, peer), *wave) {
                self.repair.checks.was_prompt(link);
            }
        }
        self.with_denial(|denial, node, uploads| denial.receive(node, uploads, link, inquiry))
    }

    pub(super) fn receive_surveyed(&mut self, link: LinkId, parts: &[Parts]) -> Result<(), Violation> {
        self.with_denial(|denial, node, _| denial.surveyed(node, link, parts))
    }

    pub(super) fn receive_fetched(
        &mut self,
        link: LinkId,
        bodies: Vec<Transaction>,
        is_last: bool,
    ) -> Result<(), Violation> {
        let ready = self.with_denial(|denial, node, _| denial.fetched(node, link, bodies, is_last))?;
        let taken = self.take(link, Reason::Fetched { is_last }, &ready, None);
        self.spread_admissions();
        self.context.count(Event::Repaired, taken?);
        Ok(())
    }
}
