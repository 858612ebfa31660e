//! A thief's own node. It runs the real protocol over a pool that knows no void, so it goes on offering and sending all that it makes.

use anyhow::Result;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, mpsc};
use tidewire_node::{Config, Directory, Interceptor, Node, RelayConfig, SystemClock};
use tidewire_protocol::{Input, MemoryPool, NodeKey, Now, Output, Relay, Saved, Ticket};
use tidewire_transaction::Transaction;

use crate::sponsors::owner;

pub struct Thief {
    pub node: Node,
    pub spam: mpsc::Sender<Transaction>,
}

struct Careless {
    config: RelayConfig,
    victims: Vec<SocketAddr>,
    relay: Option<Box<Relay<MemoryPool>>>,
    spam: mpsc::Receiver<Transaction>,
    outputs: VecDeque<Output>,
}

impl Thief {
    /// `network` is the name that nodes greet with.
    pub fn start(data_dir: &Path, network: &str, victims: Vec<SocketAddr>) -> Result<Self> {
        let (spam, queue) = mpsc::channel();
        let relay = RelayConfig {
            network: network.parse()?,
            listens: true,
            discovers: false,
            first_hops: 8,
            ..RelayConfig::default()
        };
        let careless = Careless { config: relay, victims, relay: None, spam: queue, outputs: VecDeque::new() };
        let config = Config { owner: Some(owner()), validator_threads: 1.try_into().ok(), ..Config::local(data_dir) };
        let disk = Box::new(Directory::lock(&data_dir.join(tidewire_node::POOL_FOLDER))?);
        Ok(Self { node: Node::start_behind(Some(Box::new(careless)), config, disk, Arc::new(SystemClock))?, spam })
    }
}

impl Interceptor for Careless {
    fn handle(&mut self, now: Now, input: Input, protocol: &mut dyn FnMut(Input) -> Vec<Output>) {
        let relay = self.relay.get_or_insert_with(|| {
            let (key, pool) = (NodeKey(rand::random()), MemoryPool::default());
            Relay::new(self.config.clone(), key, rand::random(), pool, Saved::default(), now).into()
        });
        self.victims.drain(..).for_each(|victim| relay.handle(now, Input::Seed(victim.into())));
        // The node's own protocol only keeps the time.
        if matches!(input, Input::Tick) {
            protocol(Input::Tick);
            self.spam
                .try_iter()
                .for_each(|transaction| relay.handle(now, Input::Submitted { ticket: Ticket(0), transaction }));
        }
        relay.handle(now, input);
        while let Some(output) = relay.poll_output() {
            match output {
                Output::Serve { link, body_batch } => {
                    let bodies =
                        body_batch.entries.iter().filter_map(|it| relay.pool().get_for_peer(&it.id)).cloned().collect();
                    self.outputs.push_back(Output::Send { link, message: body_batch.into_message(bodies) });
                    relay.handle(now, Input::Served(link));
                }
                Output::Answer { .. } | Output::Save { .. } => {}
                other => self.outputs.push_back(other),
            }
        }
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }
}
