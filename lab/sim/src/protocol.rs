//! What a host runs.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_hostile::Role;
use tidewire_protocol::{
    Config, Event, Input, Instant, LinkId, Message, NodeKey, Now, Output, Relay, Remembered, Saved, Traffic,
};

use crate::linking::LinkCounts;
use crate::pool::LeanPool;
use crate::spies::Telling;

/// A relay protocol, shaped like [`Relay`] but with messages of its own.
pub(crate) trait Protocol: Send {
    type Message: Telling + Send;
    /// Its settings beside those of the scenario.
    type Settings: Sync;
    /// Whether it names transactions by their numbers in the catalog, so that clients must keep to their first stamps.
    const KNOWS_ONLY_THE_CATALOG: bool = false;

    fn start(settings: &Self::Settings, boot: Boot) -> Self;
    /// Takes anything but [`Input::Received`].
    fn handle(&mut self, now: Now, input: Input);
    fn receive(&mut self, now: Now, link: LinkId, message: Self::Message);
    fn poll(&mut self) -> Option<Action<Self::Message>>;
    fn deadline(&self) -> Instant;
    fn pool(&mut self) -> &mut LeanPool;
    fn into_pool(self) -> LeanPool;
    fn link_counts(&self) -> LinkCounts;
    /// Whether `/readyz` would say so.
    fn is_ready(&self) -> bool;
    /// Whether it would give a digest of everything, and a 404 for any stamp.
    fn is_sure(&self) -> bool {
        self.is_ready()
    }
    /// Whether a message brings part of a catch-up.
    fn is_backlog(_: &Self::Message) -> bool {
        false
    }
    /// What it keeps of its address book.
    fn remembered(&self) -> Vec<Remembered> {
        Vec::new()
    }
    /// How often something has happened since it started. Only work that cannot be seen from outside is asked about.
    fn events(&self, _: Event) -> u64 {
        0
    }
    /// Adds its totals since it started.
    fn count(&self, tally: &mut Tally);
}

/// What a process starts with.
pub(crate) struct Boot {
    pub config: Config,
    /// If it is an attacker.
    pub role: Option<Role>,
    pub key: NodeKey,
    pub seed: [u8; 32],
    pub pool: LeanPool,
    pub now: Now,
}

/// Something for the host to do.
pub(crate) enum Action<M> {
    /// Send a message that takes `size` bytes. If it is a body batch, report [`Input::Served`].
    Send { link: LinkId, message: M, size: usize, is_body_batch: bool },
    /// Any output but those that send.
    Other(Output),
}

impl Action<Message> {
    pub fn of(output: Output, pool: &LeanPool) -> Self {
        let (link, message, is_body_batch) = match output {
            Output::Send { link, message } => (link, message, false),
            Output::Serve { link, body_batch } => {
                let read = body_batch.entries.iter().filter_map(|entry| pool.read(&entry.id).cloned()).collect();
                (link, body_batch.into_message(read), true)
            }
            other => return Self::Other(other),
        };
        Self::Send { link, size: message.encoded_size(), message, is_body_batch }
    }
}

/// Totals by name, over one node or many.
#[derive(Clone, Default)]
pub(crate) struct Tally {
    /// Bytes by kind of message.
    pub received: Totals,
    pub events: Totals,
    /// For each node.
    pub cpu: Vec<Duration>,
}

#[derive(Clone, Default)]
pub(crate) struct Totals(BTreeMap<&'static str, u64>);

impl Totals {
    pub fn add(&mut self, name: &'static str, amount: u64) {
        *self.0.entry(name).or_default() += amount;
    }

    pub fn since(&self, earlier: &Self) -> BTreeMap<String, u64> {
        self.0.iter().map(|(&name, total)| (name.into(), total - earlier.0.get(name).unwrap_or(&0))).collect()
    }
}

impl Tally {
    pub fn add(&mut self, other: &Self) {
        other.received.0.iter().for_each(|(name, &bytes)| self.received.add(name, bytes));
        other.events.0.iter().for_each(|(name, &times)| self.events.add(name, times));
    }
}

pub(crate) type Tidewire = Relay<LeanPool>;

impl Protocol for Tidewire {
    type Message = Message;
    type Settings = ();

    fn is_backlog(message: &Message) -> bool {
        message.is_backlog()
    }

    fn start((): &(), Boot { config, key, seed, pool, now, .. }: Boot) -> Self {
        let saved = pool.saved.clone();
        Relay::new(config, key, seed, pool, saved, now)
    }

    fn handle(&mut self, now: Now, input: Input) {
        Relay::handle(self, now, input);
    }

    fn receive(&mut self, now: Now, link: LinkId, message: Message) {
        Relay::handle(self, now, Input::Received { link, message });
    }

    fn poll(&mut self) -> Option<Action<Message>> {
        self.poll_output().map(|output| Action::of(output, Relay::pool(self)))
    }

    fn deadline(&self) -> Instant {
        Relay::deadline(self)
    }

    fn pool(&mut self) -> &mut LeanPool {
        self.pool_mut()
    }

    fn into_pool(self) -> LeanPool {
        let Saved { time_ms, went_down_ms, gaps, claim, .. } = self.saved();
        let mut pool = Relay::into_pool(self);
        pool.saved = Saved { time_ms, went_down_ms, gaps, claim, ..Saved::default() };
        pool
    }

    fn link_counts(&self) -> LinkCounts {
        LinkCounts::of(self.status().peers.iter().map(|peer| peer.dialled.is_some()))
    }

    fn is_ready(&self) -> bool {
        let status = self.status();
        status.completeness().is_ready() && status.busy.is_none() && !status.peers.is_empty()
    }

    fn is_sure(&self) -> bool {
        self.status().completeness().is_whole()
    }

    fn remembered(&self) -> Vec<Remembered> {
        Relay::remembered(self)
    }

    fn events(&self, event: Event) -> u64 {
        self.counters().events(event)
    }

    fn count(&self, tally: &mut Tally) {
        let counters = self.counters();
        Traffic::ALL.into_iter().for_each(|kind| tally.received.add(kind.name(), counters.received(kind)));
        Event::ALL.into_iter().for_each(|event| tally.events.add(event.describe().0, counters.events(event)));
    }
}
