//! Holding the links to the operator's [`Policy`].

use std::collections::{BTreeMap, BTreeSet};

use super::bans::Bans;
use super::{Link, Links, Purpose};
use crate::context::Context;
use crate::{Address, CloseReason, LinkId, Mismatch, NodeKey, Policy};

impl Links {
    /// Returns the links that the new policy does not allow.
    pub fn set_policy(&mut self, context: &Context, policy: Policy) -> Vec<(LinkId, CloseReason)> {
        let seeds: BTreeSet<_> = policy.seeds.iter().map(|seed| &seed.address).collect();
        let removed = self.policy.seeds.iter().filter(|it| !seeds.contains(&it.address));
        removed.for_each(|it| self.dialer.remove_seed(context, &it.address));
        let book = &mut self.dialer.book;
        policy.seeds.iter().for_each(|seed| book.add_seed(seed.address.clone()));
        // A name that is given a key stands for one node from now on.
        let mut keys_at = BTreeMap::new();
        for (name, key) in keyed(&policy) {
            keys_at.extend(book.remove_from_seed(name, false).into_iter().map(|address| (address, key)));
        }
        // The book does not know which addresses led to a banned key, so all get another chance.
        let banned: BTreeSet<_> = policy.banned.iter().collect();
        if self.policy.banned.iter().any(|target| !banned.contains(target)) {
            book.end_pauses(context.now);
        }
        self.bans = Bans::new(&policy.banned);
        book.set_bans(self.bans.clone());
        self.pins.replace(&policy.pinned);
        self.policy = policy;
        let other_key = |link: &Link| {
            let key = keys_at.get(link.dialled.as_ref()?)?;
            (*key != link.key).then_some(CloseReason::Incompatible(Mismatch::Key(link.key)))
        };
        self.all().filter_map(|(id, link)| Some((id, self.objection(link).or_else(|| other_key(link))?))).collect()
    }

    /// The seeds and pins that a new policy no longer has.
    pub fn withdrawn_by(&self, policy: &Policy) -> Vec<Address> {
        let addresses =
            |it: &Policy| BTreeSet::from_iter(it.seeds.iter().chain(&it.pinned).map(|it| it.address.clone()));
        addresses(&self.policy).difference(&addresses(policy)).cloned().collect()
    }

    /// A name that was dialled has these addresses. If it is a seed, they are as good as named by one.
    pub fn resolved(&mut self, context: &mut Context, name: &Address, addresses: Vec<Address>) {
        if context.config.advertised.as_ref() == Some(name) {
            self.own_name_resolved(context, addresses.clone());
        }
        // A name that comes with a key stands for one node.
        if addresses.len() > 1 && self.dialer.book.is_seed(name) && self.required_key(name).is_none() {
            let others = addresses.into_iter().filter(Address::is_unicast);
            self.dialer.book.add_from_seed(&mut context.random, name, others);
        }
    }

    pub fn is_pinned(&self, link: &Link) -> bool {
        self.pins.has_led_to(link)
    }

    /// The pins that have no link. One that leads to this very node needs none.
    pub fn missing_pins(&self) -> Vec<Address> {
        let linked: BTreeSet<_> = self.iter().flat_map(|(_, peer)| self.pins.addresses_of(&peer.link)).collect();
        let missing = self.pins.iter().filter(|(address, key)| *key != Some(self.key) && !linked.contains(address));
        missing.map(|(address, _)| address.clone()).collect()
    }

    /// Why the policy does not allow this link.
    pub(super) fn objection(&self, link: &Link) -> Option<CloseReason> {
        let dialled = link.dialled.as_ref();
        let is_in_banned_subnet =
            link.ip.is_some_and(|ip| self.bans.has_ip(ip)) || dialled.is_some_and(|it| self.bans.has_address(it));
        if is_in_banned_subnet || self.bans.has_key(link.key) {
            Some(CloseReason::Banned)
        } else if self.required_key(dialled?).is_some_and(|key| key != link.key) {
            Some(CloseReason::Incompatible(Mismatch::Key(link.key)))
        } else {
            (link.purpose == Purpose::Pin && !self.pins.contains(dialled?)).then_some(CloseReason::Dropped)
        }
    }

    /// The same for one that has just come about. Its dial may have been for a seed that has been taken back since.
    pub(super) fn objection_to_new(&self, link: &Link) -> Option<CloseReason> {
        let is_withdrawn =
            link.purpose != Purpose::Pin && link.dialled.as_ref().is_some_and(|it| self.dialer.book.is_withdrawn(it));
        self.objection(link).or(is_withdrawn.then_some(CloseReason::Dropped))
    }

    pub(super) fn dial_pins(&mut self, context: &mut Context) {
        let greeted = self.peers.values().map(|peer| (&peer.link, true));
        let all = greeted.chain(self.greeting.values().map(|link| (link, false)));
        let outbound = all.filter(|(link, _)| link.dialled.is_some() && link.purpose != Purpose::Feeler);
        // A list of pins may be shared by all the nodes in it.
        self.pins.tick(context, outbound, |address, key| {
            !self.bans.has_address(address) && key.is_none_or(|key| key != self.key && !self.bans.has_key(key))
        });
    }

    pub(super) fn required_key(&self, address: &Address) -> Option<NodeKey> {
        keyed(&self.policy).find(|(it, _)| *it == address).map(|(_, key)| key)
    }
}

/// The addresses at which the operator will have only one key, pins first.
fn keyed(policy: &Policy) -> impl Iterator<Item = (&Address, NodeKey)> {
    policy.pinned.iter().chain(&policy.seeds).filter_map(|it| Some((&it.address, it.key?)))
}
