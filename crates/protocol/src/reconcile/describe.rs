//! Answering a peer's comparison. The end that answers keeps no state.

use super::Zones;
use crate::context::work::price;
use crate::holdings::{Busy, Holdings};
use crate::wire::{Method, Parity, Parts, Query};
use crate::{Pool, Salt, SliceRange, Unreadable};

/// What the node holds in each part of a range. A probe gives the hash of what its sender holds in the whole.
///
/// Parities take from the bytes that there is `room` for, which are none if the peer does not know them.
pub(crate) fn describe(
    holdings: &mut Holdings<impl Pool>,
    (zones, salt): (Zones, &Salt),
    (query, hash): (Query, Option<u32>),
    room: &mut usize,
) -> Result<Parts, Unreadable> {
    holdings.require_settled(query.range)?;
    Ok(if hash.is_some() && hash == Some(holdings.fingerprint_for_peer(query, salt)?.hash) {
        Parts::Same
    } else if query.is_narrow() {
        let slice = |slice| holdings.slice_fingerprint(slice, salt);
        Parts::Slices(query.range.slices().map(slice).collect::<Result<_, _>>()?)
    } else if query.method == Method::Count {
        // The parts at both ends are counted slice by slice.
        holdings.add_work(2 * price::RANGE + price::SLICE * query.parts().len() as u64);
        Parts::Counts(query.parts().map(|range| holdings.count(range)).collect())
    } else {
        let part = |range| {
            let in_flight =
                if query.method == Method::Sum && *room > 0 { in_flight(holdings, zones, range) } else { 0 };
            if in_flight == 0 {
                return Ok((holdings.fingerprint_for_peer(Query { range, ..query }, salt)?, Parity::default()));
            }
            let Busy { theirs, parity, .. } = holdings.parity(range, salt, in_flight)?;
            *room = room.saturating_sub(parity.0.len());
            Ok((theirs, parity))
        };
        let parts: Vec<_> = query.parts().map(part).collect::<Result<_, _>>()?;
        match parts.iter().any(|(_, parity)| !parity.0.is_empty()) {
            true => Parts::Busy(parts),
            false => Parts::Ranges(parts.into_iter().map(|(fingerprint, _)| fingerprint).collect()),
        }
    })
}

/// The answer to a terse probe: that the node holds the same, or else one fingerprint of the whole.
pub(crate) fn outline(
    holdings: &mut Holdings<impl Pool>,
    salt: &Salt,
    query: Query,
    hash: u32,
) -> Result<Parts, Unreadable> {
    let ours = holdings.fingerprint_for_peer(query, salt)?;
    Ok(if ours.hash == hash { Parts::Same } else { Parts::Ranges(vec![ours]) })
}

/// A peer whose clock is wrong asks about the flood's own slices too. Any of those may be on its way.
fn in_flight(holdings: &mut Holdings<impl Pool>, zones: Zones, range: SliceRange) -> u64 {
    let late: u64 = holdings.arrivals.by_bucket(range).map(|(_, count)| count).sum();
    late + Some(range.within(zones.live())).filter(|it| it.width() > 0).map_or(0, |live| holdings.count(live))
}
