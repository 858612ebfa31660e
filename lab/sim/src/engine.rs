//! Time, for all hosts at once.
//!
//! Nothing that a host sends can arrive sooner than the smallest latency. So within a *window* of that length no host
//! can affect another, and all may run side by side. Between windows, packets are handed over in the order of their
//! senders, which is why neither the number of threads nor their timing can change a result.

use rayon::prelude::*;
use std::time::Duration;
use tidewire_protocol::{Instant, Ticket};
use tidewire_scenario::Answer;

use crate::host::{Event, Host};
use crate::network::Packet;
use crate::protocol::Protocol;
use crate::world::World;

/// Enough that a thread which draws a busy shard does not hold up the rest.
const SHARDS_PER_THREAD: usize = 4;
/// Fewer hosts do less in a window than it costs to hand them to another thread.
const SHARD_SIZE_MIN: usize = 4;
const NEVER: Instant = Instant::from_start(Duration::from_micros(u64::MAX));

pub(crate) struct Engine<'w, P: Protocol> {
    shards: Vec<Shard<'w, P>>,
    shard_size: usize,
    /// The longest that a window may be.
    pub window: Duration,
}

type Mail<M> = Vec<(Instant, Packet<M>)>;

/// Hosts with consecutive numbers, which one thread runs.
struct Shard<'w, P: Protocol> {
    hosts: Vec<Host<'w, P>>,
    /// Each host's deadline, kept apart so that an idle host is not fetched from memory to be asked.
    deadlines: Vec<Instant>,
    /// From each shard.
    inboxes: Vec<Mail<P::Message>>,
    /// To each shard.
    outboxes: Vec<Mail<P::Message>>,
    answers: Vec<(Instant, Ticket, Answer)>,
}

impl<'w, P: Protocol> Engine<'w, P> {
    pub fn new(world: &'w World, settings: &'w P::Settings, threads: usize) -> Self {
        let nodes = world.plan.topology.machines();
        let shard_size = if threads == 1 { nodes } else { nodes.div_ceil(threads * SHARDS_PER_THREAD) };
        let shard_size = shard_size.max(SHARD_SIZE_MIN);
        let mailboxes = || (0..nodes.div_ceil(shard_size)).map(|_| Vec::new()).collect();
        let shards = (0..nodes).step_by(shard_size).map(|first| {
            let hosts: Vec<_> = (first..nodes).take(shard_size).map(|node| Host::new(world, settings, node)).collect();
            let deadlines = vec![Instant::default(); hosts.len()];
            Shard { hosts, deadlines, inboxes: mailboxes(), outboxes: mailboxes(), answers: Vec::new() }
        });
        Self { shards: shards.collect(), shard_size, window: world.plan.topology.shortest_round_trip() / 2 }
    }

    pub fn host(&self, node: usize) -> &Host<'w, P> {
        &self.shards[node / self.shard_size].hosts[node % self.shard_size]
    }

    /// The honest ones.
    pub fn hosts(&self) -> impl Iterator<Item = &Host<'w, P>> {
        self.shards.iter().flat_map(|shard| &shard.hosts).filter(|host| host.is_honest)
    }

    /// Visits every honest host, with its number, on all threads.
    pub fn visit(&mut self, visit: impl Fn(usize, &mut Host<'w, P>) + Sync) {
        let shard_size = self.shard_size;
        self.shards.par_iter_mut().enumerate().for_each(|(index, shard)| {
            (index * shard_size..)
                .zip(&mut shard.hosts)
                .filter(|(_, host)| host.is_honest)
                .for_each(|(node, host)| visit(node, host));
        });
    }

    pub fn schedule(&mut self, node: usize, at: Instant, event: Event) {
        let (shard, index) = (&mut self.shards[node / self.shard_size], node % self.shard_size);
        shard.hosts[index].schedule(at, event);
        shard.deadlines[index] = shard.deadlines[index].min(at);
    }

    /// Runs one window, and returns the answers that clients were given in it, in order.
    pub fn run_until(&mut self, end: Instant) -> Vec<(Instant, Ticket, Answer)> {
        let shard_size = self.shard_size;
        self.shards.par_iter_mut().with_max_len(1).for_each(|shard| shard.run_until(end, shard_size));
        for from in 0..self.shards.len() {
            let mut outboxes = std::mem::take(&mut self.shards[from].outboxes);
            for (outbox, shard) in outboxes.iter_mut().zip(&mut self.shards).filter(|(mail, _)| !mail.is_empty()) {
                std::mem::swap(outbox, &mut shard.inboxes[from]);
            }
            self.shards[from].outboxes = outboxes;
        }
        let mut answers: Vec<_> = self.shards.iter_mut().flat_map(|shard| shard.answers.drain(..)).collect();
        answers.sort_unstable_by_key(|&(at, ticket, _)| (at, ticket));
        answers
    }
}

impl<P: Protocol> Shard<'_, P> {
    fn run_until(&mut self, end: Instant, shard_size: usize) {
        for (at, packet) in self.inboxes.iter_mut().flat_map(|inbox| inbox.drain(..)) {
            let index = packet.to % shard_size;
            self.deadlines[index] = self.deadlines[index].min(at);
            self.hosts[index].stack.expect(at, packet);
        }
        for (host, deadline) in self.hosts.iter_mut().zip(&mut self.deadlines).filter(|(_, due)| **due < end) {
            host.run_until(end);
            *deadline = host.deadline().unwrap_or(NEVER);
            self.answers.append(&mut host.answers);
            for (at, packet) in host.stack.departed.drain(..) {
                assert!(at >= end, "a packet outran the window");
                self.outboxes[packet.to / shard_size].push((at, packet));
            }
        }
    }
}
