//! Answering a peer's comparisons and pulls. It keeps nothing from one message to the next but a note of what it sent.
//!
//! When a node alone holds a backlog, all its peers pull the same oldest slices from it. So while it is congested, it
//! sends a slice to one of them, and the others elsewhere. A peer that finds nothing elsewhere insists, and is served.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_sketch::Sketch;
use tidewire_transaction::{Entry, Slice};

use super::zones::Zones;
use crate::context::Context;
use crate::holdings::Holdings;
use crate::wire::{Description, Held, Outcome, Parts, Pull, Query};
use crate::work::price;
use crate::{Event, Instant, Key, LinkId, Pool, Salt, Unreadable};

/// How long a slice that has been sent is given to spread from there.
const SPREADING_TIME: Duration = Duration::from_secs(5);
const SENT_MAX: usize = 8192;

#[derive(Default)]
pub(super) struct Responder {
    /// When each slice was last sent, and to whom.
    sent: BTreeMap<Slice, (Instant, LinkId)>,
    congested_until: Instant,
}

/// What the node holds in each part of a range. A probe gives the hash of what its sender holds in the whole.
pub(super) fn describe(
    holdings: &mut Holdings<impl Pool>,
    zones: &Zones,
    salt: &Salt,
    query: Query,
    hash: Option<u32>,
) -> Result<Parts, Unreadable> {
    Ok(if hash.is_some() && hash == Some(holdings.fingerprint(query, salt)?.hash) {
        Parts::Same
    } else if query.is_narrow() {
        let slice = |slice| holdings.slice_fingerprint(slice, salt, zones.in_flight(slice) > 0);
        Parts::Slices(query.range.slices().map(slice).collect::<Result<_, _>>()?)
    } else {
        let part = |range| holdings.fingerprint(Query { range, ..query }, salt);
        Parts::Ranges(query.parts().map(part).collect::<Result<_, _>>()?)
    })
}

impl Responder {
    pub fn tick(&mut self, now: Instant, is_congested: bool) {
        if is_congested {
            self.congested_until = now + SPREADING_TIME;
        }
        self.sent.retain(|_, (at, _)| now - *at < SPREADING_TIME);
    }

    /// Appends to `entries` what a pull's sender lacks in one slice, until they are `limit` in all.
    pub fn serve(
        &mut self,
        context: &mut Context,
        holdings: &mut Holdings<impl Pool>,
        (link, pull, held): (LinkId, &Pull, &Held),
        (entries, limit): (&mut Vec<Entry>, usize),
    ) -> Outcome {
        let is_repeat = self.sent.get(&held.slice).is_some_and(|&(_, to)| to != link);
        if is_repeat && context.now < self.congested_until && !pull.insists {
            return Outcome::Refused;
        }
        if entries.len() >= limit {
            return Outcome::Truncated;
        }
        let Ok(all) = holdings.entries(held.slice) else { return Outcome::Refused };
        if let Description::Sketch(syndromes) = &held.description {
            context.count(Event::SketchReceived, 1);
            holdings.add_work(price::SYNDROME * syndromes.len() as u64);
        }
        let Some(lacking) = lacking(all, &pull.salt, &held.description) else {
            context.count(Event::DecodeFailed, 1);
            return Outcome::Undecodable;
        };
        if !lacking.is_empty() && self.sent.len() < SENT_MAX {
            self.sent.entry(held.slice).or_insert((context.now, link));
        }
        let room = limit - entries.len();
        entries.extend(lacking.iter().take(room));
        if lacking.len() > room { Outcome::Truncated } else { Outcome::Done }
    }
}

/// The entries that a description leaves out. `None` if that is a sketch, and too small.
fn lacking(mut entries: Vec<Entry>, salt: &Salt, description: &Description) -> Option<Vec<Entry>> {
    let element = |entry: &Entry| salt.element(Key::of(&entry.id.hash));
    match description {
        Description::Filter(page, held) => {
            entries.retain(|entry| page.contains(element(entry)) && held.binary_search(&element(entry)).is_err());
        }
        Description::Sketch(syndromes) => {
            let mut sketch = Sketch::of(&entries.iter().map(element).collect::<Vec<_>>(), syndromes.len());
            sketch.merge(&Sketch::from_syndromes(syndromes.clone()));
            // An overfull sketch can decode to nonsense, but a spare syndrome catches all but one in 2^32 of those.
            let difference = sketch.decode(syndromes.len() - 1).ok()?;
            entries.retain(|entry| difference.binary_search(&element(entry)).is_ok());
        }
    }
    Some(entries)
}
