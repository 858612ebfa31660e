//! The clients that wait for what peers say of something that the node may lack.

use std::collections::BTreeMap;
use tidewire_protocol::{Finding, Input, Subject, Ticket};
use tokio::sync::oneshot;

use super::Driver;

/// A client's wish to have the peers asked.
pub(crate) struct Ask {
    pub subjects: Vec<Subject>,
    /// Gets one finding for each, in their order.
    pub reply: oneshot::Sender<Vec<Finding>>,
}

/// The protocol answers each subject within seconds, and turns away what it has no room for.
#[derive(Default)]
pub(super) struct Questions {
    next_ticket: u64,
    /// By the ticket of the first subject. The others have those that follow.
    open: BTreeMap<u64, Open>,
}

struct Open {
    findings: Vec<Finding>,
    awaited: usize,
    reply: oneshot::Sender<Vec<Finding>>,
}

impl Driver {
    /// Returns how many subjects it had.
    pub(super) fn ask(&mut self, Ask { subjects, reply }: Ask) -> usize {
        let (now, first, count) = (self.clocks.now(), self.questions.next_ticket, subjects.len());
        if count == 0 || self.vitals.knows_no_other() {
            _ = reply.send(vec![Finding::Absent; count]);
            return count;
        }
        self.network.pace.set_alert(true);
        self.questions.next_ticket += count as u64;
        self.questions.open.insert(first, Open { findings: vec![Finding::Unknown; count], awaited: count, reply });
        for (ticket, subject) in (first..).map(Ticket).zip(subjects) {
            self.give(now, Input::Asked { ticket, subject });
        }
        self.carry_out(now);
        count
    }

    pub(super) fn found(&mut self, Ticket(ticket): Ticket, finding: Finding) {
        let Some((&first, open)) = self.questions.open.range_mut(..=ticket).next_back() else { return };
        open.findings[(ticket - first) as usize] = finding;
        open.awaited -= 1;
        if open.awaited == 0
            && let Some(Open { findings, reply, .. }) = self.questions.open.remove(&first)
        {
            self.network.pace.set_alert(!self.questions.open.is_empty());
            // The client reads the pool next.
            self.relay.pool_mut().store.flush();
            _ = reply.send(findings);
        }
    }
}
