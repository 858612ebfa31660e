//! The slices in which a peer has more than the node, to see whether just that arrives, in whichever way.
//!
//! 1. **That covers the slice** as of the question. No later answer would, if the slice keeps gaining.
//! 2. **It bears out the peer's word,** if it was overdue. A holder with a thin line sends each transaction to few peers, and
//!    the rest get it from those. Late stamps meet any count, and a liar can be a moment ahead of the flood. But only a peer
//!    that really held what the node lacked can give its very fingerprint.

use tidewire_transaction::Slice;

use super::absence::TIMEOUT;
use super::unproven::Unproven;
use crate::holdings::Holdings;
use crate::wire::Fingerprint;
use crate::{Instant, Pool, Salt};

/// Each costs the reading of a slice, at most once.
const AWAITED_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Awaited(Vec<Claim>);

#[derive(Clone, Copy)]
pub(super) struct Claim {
    /// The peer had it at this time, or later.
    pub as_of: Instant,
    pub slice: Slice,
    pub theirs: Fingerprint,
}

impl Awaited {
    pub fn note(&mut self, claim: Claim) {
        if self.0.len() < AWAITED_MAX && self.0.iter().all(|other| other.slice != claim.slice) {
            self.0.push(claim);
        }
    }

    /// Takes out those of which as many have come. Returns each that `matters`, and of which the very same have.
    pub fn take_met(
        &mut self,
        now: Instant,
        (holdings, salt): (&mut Holdings<impl Pool>, Salt),
        matters: impl Fn(&Claim) -> bool,
    ) -> Vec<Claim> {
        self.0.retain(|claim| now - claim.as_of <= TIMEOUT && holdings.span().contains(claim.slice));
        let mut met = Vec::from_iter(self.0.extract_if(.., |it| holdings.pool.count(it.slice) >= it.theirs.count));
        met.retain(|claim @ &Claim { slice, theirs, .. }| {
            matters(claim)
                && !holdings.is_stuffed(slice)
                && Unproven::of_slice(salt, slice, theirs).is_met(holdings, &mut 1)
        });
        met
    }
}
