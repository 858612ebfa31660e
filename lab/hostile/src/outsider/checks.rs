//! Attacks on the comparison that comes before a digest, and on names.

use rand::Rng;
use tidewire_protocol::wire::{
    Check, Describe, Described, Description, Held, Method, Outcome, Page, ParityQuery, Pull, Query,
};
use tidewire_protocol::{LinkId, Message, Salt, SliceRange};
use tidewire_transaction::{Slice, TransactionId};

use super::repair;
use crate::stage::{Stage, is_even};

/// The costliest question of each kind. On half of its links, it asks for names with sketches that never decode.
pub(super) fn flood(stage: &mut Stage, link: LinkId) {
    let end = Slice::containing(stage.now.unix_ms);
    let last = |width| SliceRange { start: Slice(end.0 - width), end };
    let salt = Salt(stage.random.random());
    let parity = Some(ParityQuery { range: last(ParityQuery::WIDTH_MAX), salt, groups: ParityQuery::GROUPS_MAX });
    let queries = vec![(Query { range: last(Query::SUM_WIDTH_MAX), method: Method::Sum }, 0)];
    send(stage, link, Check::Describe(Describe { missing_in: Some(last(end.0)), parity, queries }));

    let description = match is_even(link) {
        true => Description::Filter(Page::default(), Vec::new()),
        false => Description::Sketch(noise(stage, Description::SYNDROMES_MAX)),
    };
    let slices = last(Pull::SLICES_MAX as u64).slices().map(|slice| Held { slice, description: description.clone() });
    let pull = Pull { limit: Check::IDS_MAX as u64, insists: true, salt, slices: slices.collect() };
    send(stage, link, Check::Name(pull));
    send(stage, link, Check::TakeSnapshot(Slice(0)));
}

/// Answers with as much as it may, all of it made up.
pub(super) fn react(stage: &mut Stage, link: LinkId, check: Check) {
    let present = Slice::containing(stage.now.unix_ms);
    let answer = match check {
        Check::Describe(Describe { missing_in, parity, queries }) => {
            let slice = missing_in.map(|it| Slice(it.end.0 - 1).min(present).max(it.start));
            Check::Described(Described {
                missing: invent(stage, slice.as_slice(), Check::IDS_MAX),
                claimed: Vec::from_iter(slice.map(|slice| (slice, u32::MAX.into()))),
                parities: (0..parity.map_or(0, |it| it.groups)).map(|_| stage.random.random()).collect(),
                parts: queries.into_iter().map(|(query, _)| repair::describe(stage, link, query)).collect(),
            })
        }
        Check::Name(Pull { limit, slices, .. }) => {
            let slices = Vec::from_iter(slices.iter().map(|it| it.slice));
            Check::Named(vec![Outcome::Done; slices.len()], invent(stage, &slices, Check::IDS_MAX.min(limit as usize)))
        }
        _ => return,
    };
    send(stage, link, answer);
}

/// So many IDs in these slices, in order.
fn invent(stage: &mut Stage, slices: &[Slice], count: usize) -> Vec<TransactionId> {
    let id_in = |slice: &Slice| TransactionId { created_ms: slice.start_ms(), hash: stage.random.random() };
    let mut ids = Vec::from_iter(slices.iter().cycle().take(count).map(id_in));
    ids.sort_unstable();
    ids
}

fn noise(stage: &mut Stage, words: usize) -> Vec<u32> {
    (0..words).map(|_| stage.random.random()).collect()
}

fn send(stage: &mut Stage, link: LinkId, check: Check) {
    stage.send(link, Message::Check(Box::new(check)));
}
