//! Noticing that what a linked peer has shown expires before it has come. Followers are warned of that.
//!
//! It makes no difference why: the line is thin, the node is full, or the peer does not send it. A stranger's claim counts
//! only if that has brought something, since anyone can claim.

use tidewire_transaction::Slice;

use super::source::Source;
use crate::holdings::Holdings;
use crate::links::Peer;
use crate::{Instant, Pool};

/// More than pass between two ticks.
const LAST_SLICES: u64 = 4;

#[derive(Default)]
pub(crate) struct Unmet {
    /// Where the last such slice ends.
    pub before: Slice,
    /// Where the living stamps began when that was noticed, and at the last tick.
    noticed_from: Slice,
    alive_from: Slice,
}

impl Unmet {
    pub(super) fn tick(&mut self, alive_from: Slice) {
        // That was by a clock that was ahead.
        if alive_from < self.noticed_from {
            *self = Self::default();
        }
        self.alive_from = alive_from;
    }

    /// What a peer has claimed before the `edge` is too close to expiry to be pulled.
    pub(super) fn look(&mut self, holdings: &mut Holdings<impl Pool>, peer: &Peer, source: &Source, edge: Slice) {
        let alive_from = holdings.span().start;
        let open = source.open.iter().flat_map(|open| &open.claims).map(|(slice, claim)| (slice, claim));
        // What is on its way has until it expires.
        let open = open.filter(|&(&slice, _)| slice < edge.min(Slice(alive_from.0 + LAST_SLICES)));
        let expiring = source.claims.range(..edge).chain(open).filter(|&(&slice, _)| slice >= alive_from);
        let unmet = expiring.filter(|&(&slice, claim)| claim.theirs.whole.count > holdings.pool.count(slice));
        if let Some(slice) = unmet.map(|(&slice, _)| slice).max()
            && (peer.is_outbound() || peer.supplied_at() > Instant::default())
        {
            (self.before, self.noticed_from) = (self.before.max(slice.next()), self.alive_from);
        }
    }
}
