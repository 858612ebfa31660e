//! Hands questions about ranges to the repair.

use super::Relay;
use crate::context::Violation;
use crate::repair::Parties;
use crate::wire::Check;
use crate::{LinkId, Pool};

/// The bytes for an answer while the uplink is too thin for comparisons: enough for a few names.
const THIN_ROOM: usize = 256;

impl<P: Pool> Relay<P> {
    pub(super) fn receive_check(&mut self, link: LinkId, check: Check) -> Result<(), Violation> {
        // A peer's turn is for a comparison, which may get out what only this node holds. Names get nothing out.
        let is_limited = self.flood.first_hop.uplink.is_limited(self.context.now);
        let is_thin = !self.has_uplink_for(link) || is_limited && matches!(check, Check::Name(_));
        let room = self.context.room_for_checks().min(if is_thin { THIN_ROOM } else { usize::MAX });
        let parties = &mut Parties { context: &mut self.context, links: &mut self.links, holdings: &mut self.holdings };
        let is_statement = matches!(check, Check::Statement(_));
        self.repair.receive_check(parties, link, check, room)?;
        // Its next message may show more.
        is_statement.then(|| self.release_one());
        Ok(())
    }

    /// A range is compared once peers have said that they are sure of it.
    pub(super) fn pass_on_reads(&mut self) {
        let vouched = std::mem::take(&mut self.denial.vouched);
        if !vouched.is_empty() {
            let parties =
                &mut Parties { context: &mut self.context, links: &mut self.links, holdings: &mut self.holdings };
            self.repair.with_checks(parties, |checks, node| checks.begin(node, vouched));
        }
        for (link, id) in self.repair.checks.awaited.drain(..) {
            self.denial.fetcher.want_named(self.context.now, link, id);
        }
    }
}
