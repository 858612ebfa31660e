//! A baseline node's peers, drawn at random from its seeds as Tidewire's are.

use fixedbitset::FixedBitSet;
use rand::Rng;
use std::collections::BTreeMap;
use tidewire_protocol::{Address, CloseReason, Config, Connection, Instant, LinkId, NodeKey, Output};

use super::message::Number;
use super::reconcile::Reconciliation;

pub(super) struct Links {
    key: NodeKey,
    vacancies_out: usize,
    vacancies_in: usize,
    unused: Vec<Address>,
    pub peers: BTreeMap<LinkId, Peer>,
}

pub(super) struct Peer {
    pub dialled: Option<Address>,
    /// What it is known to have, or to have been told of.
    pub knows: FixedBitSet,
    /// Whether new transactions are announced to it, or else left to reconciliation.
    pub is_flooded: bool,
    /// What has been admitted since it was last told.
    pub untold: Vec<Number>,
    pub announce_at: Instant,
    pub reconciliation: Reconciliation,
}

impl Peer {
    /// What it does not know of yet, in ascending order.
    pub fn take_untold(&mut self) -> Vec<Number> {
        let mut untold: Vec<_> = self.untold.drain(..).filter(|&number| !self.knows.put(number)).collect();
        untold.sort_unstable();
        untold
    }

    pub fn take_unreconciled(&mut self) -> Vec<Number> {
        if self.is_flooded { Vec::new() } else { self.take_untold() }
    }
}

impl Links {
    pub fn new(config: &Config, key: NodeKey) -> Self {
        let (vacancies_out, vacancies_in) = (config.outbound, config.max_inbound);
        Self { key, vacancies_out, vacancies_in, unused: Vec::new(), peers: BTreeMap::new() }
    }

    pub fn learn(&mut self, address: Address) {
        self.unused.push(address);
    }

    pub fn next_dial(&mut self, random: &mut impl Rng) -> Option<Output> {
        self.vacancies_out = self.vacancies_out.checked_sub(1).filter(|_| !self.unused.is_empty())?;
        Some(Output::Dial(self.unused.swap_remove(random.random_range(0..self.unused.len()))))
    }

    pub fn dial_ended(&mut self, address: Address) {
        self.vacancies_out += 1;
        self.unused.push(address);
    }

    /// Takes a link on, or says why not. There are so many `transactions` in the catalog.
    pub fn connected(&mut self, connection: Connection, transactions: usize) -> Result<(), CloseReason> {
        let Connection { link, dialled, key, .. } = connection;
        if key == self.key {
            self.vacancies_out += usize::from(dialled.is_some());
            return Err(CloseReason::SelfDial);
        }
        if dialled.is_none() {
            self.vacancies_in = self.vacancies_in.checked_sub(1).ok_or(CloseReason::NoRoom)?;
        }
        let (knows, (untold, announce_at, reconciliation)) = (FixedBitSet::with_capacity(transactions), <_>::default());
        self.peers.insert(link, Peer { dialled, knows, is_flooded: true, untold, announce_at, reconciliation });
        Ok(())
    }

    pub fn closed(&mut self, link: LinkId) {
        match self.peers.remove(&link).map(|peer| peer.dialled) {
            Some(Some(address)) => self.dial_ended(address),
            Some(None) => self.vacancies_in += 1,
            None => {}
        }
    }
}
