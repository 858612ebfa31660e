//! A full listener passes the dial on.
//!
//! A small book is a poor guide to where there is room: it holds the listeners that were best known a while ago, and
//! those filled first. So the slot that a listener has turned down goes to one of those that it has just named.
//!
//! A hostile listener will name his own kind, but only for a slot that he could have had by accepting. He must get
//! nothing else by it, so whoever is dialled in this way is not asked for addresses, and stays in the book
//! only if it gives a link.

use rand::Rng;
use rand::seq::IteratorRandom;
use std::collections::BTreeMap;

use super::book::Book;
use super::remembered::Trust;
use crate::Address;
use crate::address::Range;

/// After so many in a row the slot goes back to the book, or hostile listeners could keep it empty for ever.
const HOPS_MAX: u8 = 8;

pub(super) struct Referral {
    address: Address,
    source: Range,
    hops: u8,
    /// The book has the address for this dial alone.
    pub is_stranger: bool,
}

impl Referral {
    /// One of the addresses that a listener has named, with one chance for each range.
    /// `last` is what led to that listener.
    pub fn choose<'a>(
        random: &mut impl Rng,
        source: Range,
        named: impl Iterator<Item = &'a Address>,
        last: Option<&Self>,
    ) -> Option<Self> {
        let hops = last.map_or(1, |last| last.hops + 1);
        let by_range: BTreeMap<_, _> = named.map(|address| (address.range(), address)).collect();
        let address = by_range.into_values().choose(random).filter(|_| hops <= HOPS_MAX)?.clone();
        Some(Self { address, source, hops, is_stranger: false })
    }

    /// Has the book hand out the address, unless its range has been taken meanwhile.
    pub fn take(&mut self, random: &mut impl Rng, book: &mut Book, taken: &[Range]) -> Option<Address> {
        if taken.contains(&self.address.range()) {
            return None;
        }
        self.is_stranger = book.add(random, self.source, Trust::Heard, [self.address.clone()]);
        book.take(&self.address)
    }
}
