//! What passes between the [replay](crate::replay) and the pulls.

use tidewire_transaction::Slice;

use super::{Parties, Repair};
use crate::holdings::Holdings;
use crate::replay::Surroundings;
use crate::{Instant, LinkId, Pool};

impl Repair {
    /// Lets the replay end and begin lanes, and tells the pulls what it stands in for.
    pub fn review_replay(
        &mut self,
        Parties { context, links, holdings }: &mut Parties<impl Pool>,
        around: &Surroundings,
    ) {
        let (now, replay) = (context.now, &mut self.replay);
        replay.review(context, links, holdings, around);
        self.readiness.following(replay.cursors());
        let pressure = replay.pressure();
        if pressure.is_congested(now) {
            holdings.orphans.note_congestion();
        }
        self.pulls.is_crowded =
            pressure.is_flowing(now) && (pressure.is_congested(now) || pressure.is_in_aftermath(now));
        self.pulls.replayed = replay.parts(now).take_while(|_| replay.is_on()).collect();
    }

    /// Fills its windows.
    pub fn advance_replay(
        &mut self,
        Parties { context, links, holdings }: &mut Parties<impl Pool>,
        around: &Surroundings,
    ) {
        self.replay.advance((context, links, holdings, &mut self.budgets.pulling), around, &self.pulls);
        for (link, expected) in self.replay.expected() {
            self.pulls.replayed.entry(link).and_modify(|it| it.expected = expected);
        }
    }

    /// A peer's log has brought children of something in these slices that the node lacks. So the peer must hold that, and has it
    /// before the lane's start, or after them if it has mended damage.
    pub fn seek_parents(&mut self, now: Instant, holdings: &mut Holdings<impl Pool>, link: LinkId, slices: &[Slice]) {
        slices.iter().for_each(|&slice| self.pulls.freed(now, holdings, link, (slice, 1)));
    }
}
