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
use crate::Address;
use crate::io::Trust;
use crate::types::address::Netgroup;

/// After so many in a row the slot goes back to the book, or hostile listeners could keep it empty for ever.
const HOPS_MAX: u8 = 8;

pub(super) struct Referral {
    address: Address,
    source: Netgroup,
    /// How many referrals in a row this makes.
    pub hops: u8,
}

impl Referral {
    /// One of the addresses that a listener has named, with one chance for each netgroup.
    pub fn choose(random: &mut impl Rng, source: Netgroup, named: Vec<Address>, hops: u8) -> Option<Self> {
        let by_netgroup: BTreeMap<_, _> = named.into_iter().map(|address| (address.netgroup(), address)).collect();
        let address = by_netgroup.into_values().choose(random)?;
        (hops <= HOPS_MAX).then_some(Self { address, source, hops })
    }

    /// Has the book hand out the address. A netgroup that it has heard of has its chance in the draw, and gets no
    /// second one. Nor is another chosen instead, which would favour whoever has the newest addresses.
    pub fn follow(self, random: &mut impl Rng, book: &mut Book, taken: &[Netgroup]) -> Option<Address> {
        let netgroup = self.address.netgroup();
        if !book.is_small() || book.has_heard_of(netgroup) || taken.contains(&netgroup) {
            return None;
        }
        book.add(random, self.source, Trust::Heard, [self.address.clone()]);
        book.take(&self.address)
    }
}
