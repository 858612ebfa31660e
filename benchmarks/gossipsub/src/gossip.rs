//! GossipSub, set up for many small messages that must all arrive.

use anyhow::Result;
use bytes::Bytes;
use futures::StreamExt;
use libp2p::core::upgrade::Version;
use libp2p::gossipsub::{self, IdentTopic, MessageAuthenticity, MessageId, PublishError, TopicHash, ValidationMode};
use libp2p::multiaddr::Protocol;
use libp2p::swarm::{self, SwarmEvent};
use libp2p::{Multiaddr, Swarm, Transport, identity, noise, tcp, yamux};
use sha2::{Digest, Sha256};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tidewire_transaction::Transaction;
use tokio::sync::{mpsc, oneshot};

use crate::api::Arrivals;
use crate::bundle;
use crate::socks::Socks;

/// As in Ethereum's consensus network.
const MESSAGE_ID_SIZE: usize = 20;
/// The default of 16 kB for control messages would refuse a peer's list of 5,000 IDs, and close its stream.
const RPC_SIZE_MAX: usize = 4 << 20;
/// A message may wait this long for a link before it is dropped.
const QUEUE_TIME: Duration = Duration::from_secs(10);
/// That time's worth at 7,000 a second.
const QUEUE_LENGTH: usize = 70_000;
/// Twice that time. The default of a minute would only take more memory.
const DUPLICATE_TIME: Duration = Duration::from_secs(20);
const BUNDLE_INTERVAL: Duration = Duration::from_millis(100);

/// How many peers get each message, and how many are told of it.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Mesh {
    /// The library's own: a mesh of 6, and each ID gossiped to 6 more peers at each of 3 heartbeats
    Default,
    /// A mesh of 3, and each ID gossiped to 3 more peers, once
    Lean,
}

/// Transactions to publish, and where to say of each whether it was.
pub type Submission = (Vec<Transaction>, oneshot::Sender<Vec<Result<(), PublishError>>>);

pub struct Node {
    swarm: Swarm<gossipsub::Behaviour>,
    topic: TopicHash,
    arrivals: Arc<Arrivals>,
    /// The next message, if transactions are bundled.
    bundle: Option<Vec<u8>>,
}

impl Node {
    pub fn new(mesh: Mesh, is_bundled: bool, proxy: SocketAddr, arrivals: Arc<Arrivals>) -> Result<Self> {
        let key = identity::Keypair::generate_ed25519();
        let transport = Socks { proxy }
            .or_transport(tcp::tokio::Transport::default())
            .map(|stream, _| stream.into_inner())
            .upgrade(Version::V1Lazy)
            .authenticate(noise::Config::new(&key)?)
            .multiplex(yamux::Config::default())
            .boxed();
        let mut behaviour =
            gossipsub::Behaviour::new(MessageAuthenticity::Anonymous, config(mesh)?).map_err(anyhow::Error::msg)?;
        // Its name is in every message.
        let topic = IdentTopic::new("t");
        behaviour.subscribe(&topic)?;
        // Links outside the mesh would otherwise be closed, and gossip needs them.
        let settings = swarm::Config::with_tokio_executor().with_idle_connection_timeout(Duration::from_secs(86_400));
        let swarm = Swarm::new(transport, behaviour, key.public().to_peer_id(), settings);
        Ok(Self { swarm, topic: topic.hash(), arrivals, bundle: is_bundled.then(Vec::new) })
    }

    pub fn listen(&mut self, address: SocketAddr) -> Result<()> {
        Ok(self.swarm.listen_on(multiaddr(address)).map(drop)?)
    }

    /// Dials once. The runs have no faults, and their reports count the links.
    pub fn dial(&mut self, address: SocketAddr) -> Result<()> {
        Ok(self.swarm.dial(multiaddr(address))?)
    }

    pub async fn run(mut self, mut submissions: mpsc::Receiver<Submission>) {
        let mut ticks = tokio::time::interval(BUNDLE_INTERVAL);
        loop {
            tokio::select! {
                _ = ticks.tick(), if self.bundle.is_some() => self.publish_bundle(),
                event = self.swarm.select_next_some() => self.note(event),
                Some((transactions, reply)) = submissions.recv() => {
                    _ = reply.send(transactions.iter().map(|transaction| self.publish(transaction)).collect());
                }
            }
        }
    }

    fn publish(&mut self, transaction: &Transaction) -> Result<(), PublishError> {
        if let Some(bundle) = &mut self.bundle {
            bundle::append(bundle, transaction.bytes());
            self.arrivals.push(*transaction.id());
            return Ok(());
        }
        match self.swarm.behaviour_mut().publish(self.topic.clone(), transaction.bytes().to_vec()) {
            Ok(_) => self.arrivals.push(*transaction.id()),
            Err(PublishError::Duplicate) => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// If it fails, the test network finds the members missing.
    fn publish_bundle(&mut self) {
        let Some(bundle) = self.bundle.as_mut().map(std::mem::take).filter(|it| !it.is_empty()) else { return };
        if let Err(error) = self.swarm.behaviour_mut().publish(self.topic.clone(), bundle) {
            eprintln!("lost a bundle: {error}");
        }
    }

    fn receive(&self, message: Bytes) {
        let members = if self.bundle.is_some() { bundle::split(message) } else { Some(vec![message]) };
        for member in members.unwrap_or_default() {
            match Transaction::parse(member) {
                Ok(transaction) => self.arrivals.push(*transaction.id()),
                Err(error) => eprintln!("received no transaction: {error}"),
            }
        }
    }

    fn note(&self, event: SwarmEvent<gossipsub::Event>) {
        match event {
            SwarmEvent::Behaviour(gossipsub::Event::Message { message, .. }) => self.receive(message.data.into()),
            SwarmEvent::Behaviour(gossipsub::Event::SlowPeer { .. })
            | SwarmEvent::OutgoingConnectionError { .. }
            | SwarmEvent::ConnectionClosed { .. } => eprintln!("{event:?}"),
            _ => {}
        }
    }
}

fn config(mesh: Mesh) -> Result<gossipsub::Config> {
    let mut config = gossipsub::ConfigBuilder::default();
    config
        // Payments carry their own signatures, so a message needs no author, number or signature.
        .validation_mode(ValidationMode::Anonymous)
        .message_id_fn(|message| MessageId::new(&Sha256::digest(&message.data)[..MESSAGE_ID_SIZE]))
        // Sending what is new to every peer, and not just the mesh, would add duplicates.
        .flood_publish(false)
        // The mesh must settle within the warm-up.
        .heartbeat_initial_delay(Duration::from_secs(1))
        .max_transmit_size(RPC_SIZE_MAX)
        .max_control_message_size(RPC_SIZE_MAX)
        .connection_handler_queue_len(QUEUE_LENGTH)
        .publish_queue_duration(QUEUE_TIME)
        .forward_queue_duration(QUEUE_TIME)
        .duplicate_cache_time(DUPLICATE_TIME);
    if let Mesh::Lean = mesh {
        config.mesh_n(3).mesh_n_low(2).mesh_n_high(4).mesh_outbound_min(1);
        config.gossip_lazy(3).gossip_factor(0.0).history_gossip(1).history_length(3);
    }
    Ok(config.build()?)
}

fn multiaddr(address: SocketAddr) -> Multiaddr {
    Multiaddr::from(address.ip()).with(Protocol::Tcp(address.port()))
}
