//! What an operator, or an experiment, may choose.

use std::num::NonZeroU64;
use std::ops::RangeInclusive;
use std::time::Duration;
use tidewire_transaction::Lifetime;

use crate::wire::{Features, Place, VERSIONS};
use crate::{Address, NetworkName};

/// The settings of one node.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Config {
    /// Which network it belongs to. Peers of another are turned away.
    pub network: NetworkName,
    /// How long transactions live. Peers that differ in this are turned away.
    pub lifetime: Lifetime,
    /// Whether other nodes can dial this one.
    pub listens: bool,
    /// Where it tells them to. With 0.0.0.0 or `::`, they take the IP address that they see it come from.
    pub advertised: Option<Address>,
    /// Whether it learns addresses from peers and passes them on. If not, it dials its seeds alone.
    pub discovers: bool,
    /// Whether it dials through a proxy. If not, it takes no address from a listener that only a proxy can find.
    pub has_proxy: bool,
    /// The links that it dials and keeps.
    pub outbound: usize,
    /// The most links that it accepts.
    pub max_inbound: usize,
    /// The most bytes a second that it sends to all peers together.
    pub max_upload: Option<NonZeroU64>,
    /// How many near peers a listener subscribes to. It adds a random one half of the time, and a node that only dials
    /// takes one at most. With none, it learns by reconciliation alone.
    pub upstream: usize,
    /// How many peers may subscribe to this node, if they find no other. One that does not listen costs the whole of
    /// the network's traffic in upload.
    pub max_downstream: usize,
    /// How many peers are sent a transaction that this node accepted from a client.
    pub first_hops: usize,
    /// How long the flood collects transactions before it passes them on. When there are few it waits up to 200 ms.
    pub batch_interval: Duration,
    /// The width of the short IDs that this node asks for, from 8 to 28. Narrower ones leave more to the repair.
    pub short_id_bits: u8,
    /// The versions of the protocol that it offers to speak.
    pub versions: RangeInclusive<u64>,
    /// The optional parts of the protocol that it offers to use.
    pub features: Features,
    /// Where it runs, if that can be told. Peers are only given hashes of it.
    pub place: Option<Place>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            network: NetworkName::default(),
            lifetime: Lifetime::default(),
            listens: false,
            advertised: None,
            discovers: true,
            has_proxy: false,
            outbound: 32,
            max_inbound: 120,
            max_upload: None,
            upstream: 2,
            max_downstream: 24,
            first_hops: 3,
            batch_interval: Duration::from_millis(60),
            short_id_bits: 20,
            versions: VERSIONS,
            features: Features::ALL,
            place: None,
        }
    }
}
