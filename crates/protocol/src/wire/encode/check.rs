//! The bytes of a [`Check`].

use tidewire_transaction::{Slice, TransactionId};

use super::Writer;
use crate::SliceRange;
use crate::wire::{Check, Describe, Described, Snapshot, tag};

pub(super) fn write(out: &mut (impl Writer + ?Sized), check: &Check) {
    match check {
        Check::Describe(Describe { missing_in, parity, queries }) => {
            out.byte(tag::DESCRIBE);
            range(out, *missing_in);
            range(out, parity.map(|it| it.range));
            if let Some(parity) = parity {
                out.salt(&parity.salt);
                out.number(parity.groups as u64);
            }
            queries.iter().fold(Slice(0), |previous, (query, hash)| {
                out.word(*hash);
                out.query(previous, query)
            });
        }
        Check::Described(Described { missing, claimed, parities, parts }) => {
            out.byte(tag::DESCRIBED);
            ids(out, missing);
            out.number(claimed.len() as u64);
            claimed.iter().fold(Slice(0), |previous, &(slice, count)| {
                out.number(slice.0 - previous.0);
                out.number(count);
                slice.next()
            });
            out.number(parities.len() as u64);
            parities.iter().for_each(|parity| out.bytes(&parity.to_le_bytes()));
            parts.iter().for_each(|parts| out.parts(parts));
        }
        Check::TakeSnapshot(start) => {
            out.byte(tag::TAKE_SNAPSHOT);
            out.number(start.0);
        }
        Check::Snapshot(answer) => {
            out.byte(tag::SNAPSHOT);
            answer.iter().for_each(|it| snapshot(out, it));
        }
        Check::Name(pull) => out.pull(tag::NAME, pull),
        Check::Named(outcomes, named) => {
            out.byte(tag::NAMED);
            ids(out, named);
            outcomes.iter().for_each(|&outcome| out.byte(outcome as u8));
        }
    }
}

fn snapshot(out: &mut (impl Writer + ?Sized), Snapshot { borders, settled, sketched, listed }: &Snapshot) {
    borders.iter().fold(Slice(0), |previous, &border| {
        out.number(border.0 - previous.0);
        border
    });
    out.number(settled.count);
    out.word(settled.hash);
    for section in [sketched, listed] {
        out.number(section.count);
        out.bytes(&section.sum.to_le_bytes());
        out.number(section.words.len() as u64);
        section.words.iter().for_each(|&word| out.word(word));
    }
}

fn range(out: &mut (impl Writer + ?Sized), range: Option<SliceRange>) {
    out.number(range.map_or(0, |it| it.width()));
    range.into_iter().filter(|it| it.width() > 0).for_each(|it| out.number(it.start.0));
}

fn ids(out: &mut (impl Writer + ?Sized), ids: &[TransactionId]) {
    out.number(ids.len() as u64);
    ids.iter().fold(0, |previous_ms, id| {
        out.number(id.created_ms - previous_ms);
        out.bytes(&id.hash);
        id.created_ms
    });
}
