//! Peers that the operator wants a link to, whatever else the node has.
//!
//! They are dialled beside the dialer's slots, and never given up. The dialer may have found the same peer by itself, so
//! a pin does not own a link: it is dialled whenever no outbound link leads to its peer. Unless the operator gave a key, that
//! is whoever answers at the address, so a key that was learnt there stands for the pin only until its link ends.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::book::pause_after;
use super::{Link, aliases};
use crate::context::Context;
use crate::{Address, Instant, NodeKey, Output, PeerAddress};

/// How long a pin is left alone whose last key is banned.
const BANNED_KEY_PAUSE: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Pins {
    pins: BTreeMap<Address, Pin>,
    /// Dials under way. One may outlast its pin.
    dialling: BTreeSet<Address>,
}

#[derive(Default)]
struct Pin {
    /// The key that the operator gave, or else the last that answered.
    key: Option<NodeKey>,
    is_key_given: bool,
    /// Whether a link to that key has ended, or a dial has failed, since it answered.
    may_have_moved: bool,
    /// Dials since it last had a link.
    dials: u8,
    not_before: Instant,
    /// When it is dialled again, although the key that answered was the node's own, or is banned.
    retry_at: Option<Instant>,
}

impl Pins {
    pub fn replace(&mut self, pinned: &[PeerAddress]) {
        let mut old = std::mem::take(&mut self.pins);
        for PeerAddress { address, key } in pinned {
            let pin = match (key, old.remove(address)) {
                (None, Some(pin)) if !pin.is_key_given => pin,
                _ => Pin { key: *key, is_key_given: key.is_some(), ..Pin::default() },
            };
            self.pins.insert(address.clone(), pin);
        }
    }

    pub fn contains(&self, address: &Address) -> bool {
        self.pins.contains_key(address)
    }

    pub fn is_dialling(&self) -> bool {
        !self.dialling.is_empty()
    }

    pub fn is_dialling_at(&self, address: &Address) -> bool {
        self.dialling.contains(address)
    }

    /// The addresses under which this link's peer is pinned.
    pub fn addresses_of(&self, link: &Link) -> impl Iterator<Item = &Address> {
        self.pins.iter().filter(|(address, pin)| pin.leads_to(address, link)).map(|(address, _)| address)
    }

    /// Whether this link's peer is pinned, or was the last to answer at a pin's address.
    pub fn has_led_to(&self, link: &Link) -> bool {
        self.pins.iter().any(|(address, pin)| pin.key == Some(link.key) || pin.leads_to(address, link))
    }

    /// The outbound link to this key is gone.
    pub fn link_down(&mut self, key: NodeKey) {
        self.pins.values_mut().for_each(|pin| pin.may_have_moved |= pin.key == Some(key));
    }

    /// Each pin's address, with its peer's key if that is known.
    pub fn iter(&self) -> impl Iterator<Item = (&Address, Option<NodeKey>)> {
        self.pins.iter().map(|(address, pin)| (address, pin.key))
    }

    /// Whether the dial that has just ended, perhaps with this key's answer, was for a pin.
    pub fn take(&mut self, context: &mut Context, address: &Address, answered: Option<NodeKey>) -> bool {
        let was_dialling = self.dialling.remove(address);
        if let Some(pin) = self.pins.get_mut(address).filter(|_| was_dialling) {
            pin.key = if pin.is_key_given { pin.key } else { answered.or(pin.key) };
            pin.retry_at = pin.retry_at.filter(|_| answered.is_none());
            pin.may_have_moved = answered.is_none();
            pin.dials = pin.dials.saturating_add(1);
            pin.not_before = context.after_about(pause_after(pin.dials));
        }
        was_dialling
    }

    /// A pin's address has led to the node itself. Unless the operator gave that key, it may lead elsewhere another time.
    pub fn led_to_itself(&mut self, context: &Context, address: &Address) {
        if let Some(pin) = self.pins.get_mut(address).filter(|pin| !pin.is_key_given) {
            pin.retry_at = Some(context.now + aliases::PAUSE);
        }
    }

    /// Dials those that have no link. Each outbound link comes with whether its peer has greeted.
    pub fn tick<'a>(
        &mut self,
        context: &mut Context,
        outbound: impl Iterator<Item = (&'a Link, bool)> + Clone,
        may_dial: impl Fn(&Address, Option<NodeKey>) -> bool,
    ) {
        for (address, pin) in &mut self.pins {
            let key = pin.key.filter(|_| pin.retry_at.is_none_or(|at| context.now < at));
            if let Some((_, has_greeted)) = outbound.clone().find(|(link, _)| pin.leads_to(address, link)) {
                pin.dials = if has_greeted { 0 } else { pin.dials };
            } else if !may_dial(address, key) {
                // Another key may answer there by then.
                pin.retry_at = pin.retry_at.or((!pin.is_key_given).then_some(context.now + BANNED_KEY_PAUSE));
            } else if pin.not_before <= context.now && self.dialling.insert(address.clone()) {
                context.output(Output::Dial(address.clone()));
            }
        }
    }
}

impl Pin {
    fn leads_to(&self, address: &Address, link: &Link) -> bool {
        self.key == Some(link.key) && (self.is_key_given || !self.may_have_moved)
            || link.dialled.as_ref() == Some(address)
    }
}
