//! The slices in which an outbound peer has more than the node, to see whether just that arrives, from whichever peer.
//!
//! A holder with a thin line sends each transaction to few peers, and the rest get it from those. Late stamps meet any
//! count, and a liar can be a moment ahead of the flood. So it takes the very fingerprint, of something that was overdue.
//! Only a peer that really held what the node lacked can give that.

use tidewire_transaction::Slice;

use super::absence::TIMEOUT;
use super::lag::OVERDUE;
use super::unproven::Unproven;
use crate::holdings::Holdings;
use crate::wire::Fingerprint;
use crate::{Instant, Pool, Salt};

/// Each costs the reading of a slice, at most once, and only after it has kept its place until it was overdue.
const AWAITED_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Awaited(Vec<Claim>);

struct Claim {
    made_at: Instant,
    slice: Slice,
    theirs: Fingerprint,
}

impl Awaited {
    pub fn note(&mut self, now: Instant, slice: Slice, theirs: Fingerprint) {
        if self.0.len() < AWAITED_MAX && self.0.iter().all(|claim| claim.slice != slice) {
            self.0.push(Claim { made_at: now, slice, theirs });
        }
    }

    /// Returns whether something that was overdue has come. `salt` is the link's.
    pub fn tick(&mut self, now: Instant, holdings: &mut Holdings<impl Pool>, salt: Salt) -> bool {
        self.0.retain(|claim| now - claim.made_at <= TIMEOUT && holdings.span().contains(claim.slice));
        let met = Vec::from_iter(self.0.extract_if(.., |claim| holdings.pool.count(claim.slice) >= claim.theirs.count));
        met.into_iter().filter(|claim| now - claim.made_at >= OVERDUE).any(|Claim { slice, theirs, .. }| {
            !holdings.is_stuffed(slice) && Unproven::of_slice(salt, slice, theirs).is_met(holdings, &mut 1)
        })
    }
}
