//! Lines that all nodes in reach find too old, and that a node which is out of reach may hold.
//!
//! That node would say `accepted`, so they are worth waiting for. But the patience is for when no node serves, and other lines must
//! not spend it behind these. So all that one outage has left stale share one short wait, however many batches they make. After
//! it, each ends with its next round in which it is stale. In any other round it has its whole patience.

use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

use super::{Line, Queue};
use crate::Moment;
use crate::network::Unavailable;

/// Nodes that come back from one outage do so at about the same time.
const STALE_WAIT: Duration = Duration::from_secs(10);

impl<F> Queue<'_, F> {
    /// For the end of a line's round. Returns whether it is stale and holds up others.
    pub(super) fn give_way_if_stale(&mut self, line: &mut Line<F>) -> bool {
        let holds_up_others = line.number < self.latest_accepted || !self.head.is_empty() || !self.input.is_empty();
        if !holds_up_others || !line.pending.is_stale() {
            return false;
        }
        let created_ms = line.pending.to_send().map_or(0, |it| it.id().created_ms);
        let (tries, now) = (&mut line.pending.tries, Instant::now());
        // One that was neither taken nor stamped by then is of another outage.
        self.stale_at.take_if(|&mut (at, at_ms)| tries.made_at > at && created_ms > at_ms);
        let &mut (since, _) = self.stale_at.get_or_insert_with(|| (now, Moment::now().unix_ms()));
        if *tries.gives_way_at.get_or_insert(since + STALE_WAIT) <= now {
            tries.lose_patience();
        }
        true
    }

    /// For when a stale line has been given up. Otherwise each batch behind it would wait for a silent node in turn.
    pub(super) fn pass_over_what_is_out_of_reach(&mut self, why: &Unavailable) {
        let out_of_reach = Arc::from_iter(why.setbacks.iter().filter(|(_, it)| it.is_out_of_reach()).cloned());
        self.head.iter_mut().chain(&mut self.due).for_each(|line| line.pending.pass_over(Arc::clone(&out_of_reach)));
    }
}
