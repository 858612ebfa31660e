//! The proof that the node holds all that a peer does which [rests](crate::links), so that it can do without that peer.
//!
//! Such a peer lacks part of every recent slice, and may take many seconds over a question. So it gives all its peers one [`Statement`]
//! as it begins: its [parities](crate::holdings::subset) around the present, and a fingerprint of each side. It is asked for another only if
//! that will not do, and then for a wider one where a side differs.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_transaction::Slice;

use super::Node;
use crate::holdings::Holdings;
use crate::holdings::subset::{ARRIVALS_PER_GROUP, is_subset_by_parities, parities};
use crate::pull::expiry::first_compared;
use crate::types::range::{BUCKET, join, without};
use crate::wire::{Check, Method, ParityQuery, Query, Statement};
use crate::{Instant, LinkId, Message, Pool, Salt, SliceRange};

/// In slices, to each side of those that were the flood's while the peer was late.
const REACH: u64 = 64;
/// What the node lacks is mostly in flight. So a statement is read again after this pause, which grows once that is no longer fresh.
/// The later a reading succeeds, the likelier the peer is to have shown more since.
const PAUSE: Duration = Duration::from_millis(200);
const FRESH_FOR: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(5);
/// Every so many of those later turns, the peer is asked for another.
const TURNS_PER_QUESTION: u32 = 2;
/// After a reading, no peer's follows for so long for each transaction. So they take a tenth of a core at most.
const REST_FOR_EACH: Duration = Duration::from_micros(2);
/// Over a minute of the peak.
const COUNT_MAX: u64 = 1 << 19;

#[derive(Default)]
pub(crate) struct Releases {
    attempts: BTreeMap<LinkId, Attempt>,
    due_at: Instant,
}

#[derive(Default)]
struct Attempt {
    turns: u32,
    due_at: Instant,
    /// The peer's last, with when it came.
    statement: Option<(Statement, Instant)>,
    /// How much further than usual the next has to reach.
    margin: u64,
}

impl Releases {
    /// A peer has said whether it rests. Either way, it may hold more than it did.
    pub fn begin(&mut self, link: LinkId) {
        self.attempts.entry(link).or_default().statement = None;
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.attempts.remove(&link);
    }

    pub fn receive(&mut self, now: Instant, link: LinkId, statement: Statement) {
        self.attempts.entry(link).and_modify(|it| (it.statement, it.due_at) = (Some((statement, now)), now));
    }

    /// Gives one peer its turn, an outbound one first. Returns it if the node holds all that it did, and when that statement came.
    pub fn tick(&mut self, node: &mut Node<impl Pool>) -> Option<(LinkId, Instant)> {
        let Node { context, links, holdings, zones, standing, .. } = node;
        let (now, due_at) = (context.now, self.due_at);
        let due =
            self.attempts.iter_mut().filter(|(link, it)| now >= it.due_at.max(due_at) && !standing.is_excused(**link));
        let due = due.filter_map(|(&link, it)| Some((link, links.get(link).filter(|it| it.is_resting)?, it)));
        let (link, peer, it) = due
            .filter(|it| links.can_spare(it.0, context.config.outbound))
            .min_by_key(|(_, peer, it)| (!peer.is_outbound(), it.due_at))?;
        let is_fresh = it.statement.as_ref().is_some_and(|(_, came_at)| now - *came_at < FRESH_FOR);
        it.turns += u32::from(!is_fresh);
        it.due_at = now + if is_fresh { PAUSE } else { PAUSE_MAX.min(2 * PAUSE * it.turns) };
        let (mut release, is_time_to_ask) = (None, !is_fresh && it.turns % TURNS_PER_QUESTION == 0);
        if let Some((statement, came_at)) = &it.statement {
            let (compared, range) = (first_compared(context, holdings, peer), statement.query.range);
            let (count, do_sides_agree) = (holdings.count(range), do_sides_agree(holdings, statement, compared));
            if do_sides_agree && count <= COUNT_MAX {
                self.due_at = now + REST_FOR_EACH * count as u32;
                release = is_subset_by_parities(holdings, statement.query, 0, &statement.parities)
                    .then_some((link, *came_at));
            } else if is_time_to_ask {
                it.margin = if do_sides_agree {
                    0
                } else {
                    range.width().max(zones.live().end.0.saturating_sub(range.start.0))
                };
            }
            // No peer has asked for that.
            holdings.take_work();
        }
        // An outbound peer stays only if it has shown something since, which takes another statement.
        if it.statement.take_if(|_| release.is_some()).map_or(is_time_to_ask, |_| peer.is_outbound()) {
            let query = query_around(holdings, zones.live(), it.margin, context.new_salt());
            context.send(link, Message::Check(Box::new(Check::Restate(query))));
        }
        release
    }
}

/// For the `live` slices, and so many more than usual to each side.
pub(crate) fn query_around(
    holdings: &mut Holdings<impl Pool>,
    live: SliceRange,
    margin: u64,
    salt: Salt,
) -> ParityQuery {
    let reach = (REACH + margin).min((ParityQuery::WIDTH_MAX - live.width()) / 2);
    let range = SliceRange { start: Slice(live.start.0.saturating_sub(reach)), end: Slice(live.end.0 + reach) };
    // The reader may fill the whole range before it has all, and only its first part is full yet.
    let first = holdings.count(SliceRange { end: Slice(range.start.0 + REACH), ..range });
    let count = holdings.count(range).max(first * range.width() / REACH) as usize;
    ParityQuery { range, salt, groups: (count / ARRIVALS_PER_GROUP + 2).min(ParityQuery::GROUPS_MAX) }
}

/// Of all that the node holds, but for what is about to expire.
pub(crate) fn state_all(holdings: &mut Holdings<impl Pool>, query: ParityQuery) -> Option<Statement> {
    let alive = SliceRange { start: Slice(holdings.span().start.0.next_multiple_of(BUCKET)), ..SliceRange::ALL };
    let sides = without(&[alive], &[query.range]).into_iter().map(|range| Query { range, method: Method::Tree });
    let sides = sides.map(|it| Some((it, holdings.fingerprint(it, &query.salt).ok()?.hash))).collect::<Option<_>>()?;
    holdings.require_settled(query.range).ok()?;
    Some(Statement { query, parities: parities(holdings, query).ok()?, sides })
}

/// Whether a statement leaves out nothing from that slice on, and the peer holds nothing or the same on each side.
fn do_sides_agree(holdings: &mut Holdings<impl Pool>, statement: &Statement, from: Slice) -> bool {
    let mut ranges = Vec::from_iter(statement.sides.iter().map(|(it, _)| it.range).chain([statement.query.range]));
    join(&mut ranges);
    let mut is_held = |(side, hash): &(Query, u32)| {
        side.method == Method::Tree
            && (*hash == 0 || holdings.fingerprint(*side, &statement.query.salt).is_ok_and(|it| it.hash == *hash))
    };
    without(&[SliceRange { start: from, ..SliceRange::ALL }], &ranges).is_empty()
        && statement.sides.iter().all(&mut is_held)
}
