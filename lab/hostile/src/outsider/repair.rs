//! Abusing the repair, from either end.

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewire_protocol::wire::{
    Backpressure, Description, Fingerprint, Held, Method, OFFERED_MAX, Outcome, Page, Parts, Pull, Query,
    SliceFingerprint,
};
use tidewire_protocol::{LinkId, Message, Salt, SliceRange};
use tidewire_scenario::Way;
use tidewire_transaction::Slice;

use crate::stage::{Stage, is_even};

/// By how much a liar overstates: not at all but with another hash, like a miss of the flood, or like a backlog.
const EXAGGERATIONS: [u64; 4] = [0, 1, 40, 5000];
/// The slices that a greedy pull asks for, which hold 10,000 transactions at the peak.
const PULLED_SLICES: u64 = 24;
/// How far back it pulls, in slices.
const PULL_AGES: std::ops::Range<u64> = 64..160;
/// The newest slices, in which the repair fixes what the flood has just missed.
const CLAIMED_SLICES: u64 = 128;

/// What it says that it holds in a range. Whoever does not claim more claims to agree, or else to have nothing.
pub(super) fn describe(stage: &mut Stage, link: LinkId, query: Query) -> Parts {
    let is_lying = matches!(stage.role.way, Way::Lying | Way::Checks | Way::Claims);
    if !is_lying && is_even(link) {
        return Parts::Same;
    }
    let mut claim = |range: SliceRange| match is_lying {
        true => exaggerate(stage, Fingerprint::default(), range.width().min(CLAIMED_SLICES)),
        false => Fingerprint::default(),
    };
    if !query.is_narrow() {
        return Parts::Ranges(query.parts().map(claim).collect());
    }
    Parts::Slices(query.range.slices().map(|slice| unlike(claim(SliceRange::of_slice(slice)))).collect())
}

/// Answers an offer with a better one. It has the peer's own sample, and so looks like a superset.
pub(super) fn outbid(stage: &mut Stage, link: LinkId, mut slices: Vec<(Slice, SliceFingerprint)>) {
    for (_, claim) in &mut slices {
        (claim.whole, claim.is_in_flight) = (exaggerate(stage, claim.whole, 1), false);
    }
    stage.send(link, Message::Offer(slices));
}

/// Claims the newest slices unasked, so that honest peers' claims have to wait for the pulls that follow.
pub(super) fn claim_newest(stage: &mut Stage, link: LinkId) {
    let newest = Slice::containing(stage.now.unix_ms).0;
    let claim = |slice| (Slice(slice), unlike(Fingerprint { count: 1, hash: stage.random.random() }));
    let slices = (newest - CLAIMED_SLICES..newest).map(claim).collect();
    stage.send(link, Message::Offer(slices));
}

/// Drags out a pull that a lie has led to. On half of its links it stalls, and on the others it makes excuses.
pub(super) fn put_off(stage: &mut Stage, link: LinkId, pull: &Pull) {
    if !is_even(link) {
        let excuses = [Outcome::Done, Outcome::Truncated, Outcome::Undecodable, Outcome::Refused];
        let outcomes = pull.slices.iter().filter_map(|_| excuses.choose(&mut stage.random).copied()).collect();
        stage.send(link, Message::PullEnd(outcomes));
    }
}

/// Pulls with the largest sketches, which are noise and never decode, and asks for the widest sums.
pub(super) fn ask_for_work(stage: &mut Stage, link: LinkId) {
    pull(stage, link, Pull::SLICES_MAX as u64, |stage| {
        Description::Sketch((0..Description::SYNDROMES_MAX).map(|_| stage.random.random()).collect())
    });
    let end = Slice::containing(stage.now.unix_ms);
    let range = SliceRange { start: Slice(end.0 - Query::SUM_WIDTH_MAX), end };
    stage.send(link, Message::Split(vec![Query { range, method: Method::Sum }]));
}

/// Answers what was never asked, with what is largest once it is decoded. An offer needs no question, so it keeps the link.
pub(super) fn answer_unasked(stage: &mut Stage, link: LinkId) {
    let parts = |count| Parts::Slices(vec![SliceFingerprint::default(); count]);
    let message = match stage.random.random_range(0..3) {
        0 => Message::Parts(vec![parts(Query::PARTS_MAX as usize); Query::MAX]),
        1 => Message::Parts(vec![parts(Parts::ALL_MAX / Query::MAX); Query::MAX]),
        _ => Message::Offer((0..OFFERED_MAX as u64).map(|slice| (Slice(slice), SliceFingerprint::default())).collect()),
    };
    stage.send(link, message);
}

/// Pulls with as many elements as fit a message, at two bits each.
pub(super) fn pull_heavily(stage: &mut Stage, link: LinkId) {
    let elements = 0..Description::ELEMENTS_MAX as u32;
    pull(stage, link, 62, |_| Description::Filter(Page { bits: 16, number: 0 }, elements.clone().collect()));
}

/// Asks every peer for the digests of the slices that it has stuffed.
pub(super) fn ask_for_digests(stage: &mut Stage, end: Slice) {
    let range = SliceRange { start: Slice(end.0 - Way::REHASHED_SLICES), end };
    for (link, _) in stage.draw_peers(stage.links.len()) {
        stage.send(link, Message::Split(vec![Query { range, method: Method::Tree }]));
    }
}

/// Says that it is behind, and pulls a few slices as if it were.
pub(super) fn feign_backlog(stage: &mut Stage, link: LinkId) {
    stage.send(link, Message::Backpressure(Backpressure { is_behind: true, sees_overload: false }));
    pull(stage, link, 2, |_| Description::Filter(Page::default(), Vec::new()));
}

/// Claims to have nothing, and pulls it all.
pub(super) fn take_everything(stage: &mut Stage, link: LinkId) {
    pull(stage, link, PULLED_SLICES, |_| Description::Filter(Page::default(), Vec::new()));
}

fn pull(stage: &mut Stage, link: LinkId, width: u64, describe: impl Fn(&mut Stage) -> Description) {
    let end = Slice::containing(stage.now.unix_ms).0 - stage.random.random_range(PULL_AGES);
    let slices = (end - width..end).map(|slice| Held { slice: Slice(slice), description: describe(stage) }).collect();
    let salt = Salt(stage.random.random());
    stage.send(link, Message::Pull(Pull { limit: u32::MAX.into(), insists: true, salt, slices }));
}

fn exaggerate(stage: &mut Stage, truth: Fingerprint, slices: u64) -> Fingerprint {
    let count = truth.count + slices * EXAGGERATIONS.choose(&mut stage.random).unwrap_or(&0);
    Fingerprint { count, hash: if count > 0 { stage.random.random() } else { 0 } }
}

/// With a sample that the peer does not hold, so that it pulls with a filter, which costs it most.
fn unlike(whole: Fingerprint) -> SliceFingerprint {
    SliceFingerprint { whole, sample: whole.hash as u16, is_in_flight: false }
}
