//! Has the other machines take a circuit for a link.

use super::Relay;
use crate::context::Violation;
use crate::links::Arrival;
use crate::repair::Parties;
use crate::wire::Cell;
use crate::{LinkId, Pool, Traffic};

impl<P: Pool> Relay<P> {
    /// `bodies_size` is that of the transactions in it.
    pub(super) fn receive_cell(&mut self, link: LinkId, cell: Cell, bodies_size: usize) -> Result<(), Violation> {
        match self.links.receive_cell(&mut self.context, link, cell)? {
            Some(Arrival::Opened(circuit)) => {
                let parties =
                    &mut Parties { context: &mut self.context, links: &mut self.links, holdings: &mut self.holdings };
                self.repair.link_up(parties, circuit);
            }
            // The carrier cannot tell what the far end may send, so a breach costs only the circuit.
            Some(Arrival::Message(circuit, message)) => {
                if message.is_backlog() {
                    self.holdings.pool.note_carrier(circuit, link);
                }
                if self.receive(circuit, message).is_err() {
                    self.close(circuit, None);
                }
            }
            None => self.context.counters.receive(Traffic::Duplicates, bodies_size),
        }
        self.close_ended_circuits();
        Ok(())
    }

    pub(super) fn close_ended_circuits(&mut self) {
        self.links.take_ended_circuits().into_iter().for_each(|circuit| self.close(circuit, None));
    }
}
