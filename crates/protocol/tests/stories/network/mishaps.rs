//! What the [oracle](crate::oracle) needs beyond the stories: a path of its own for each pair, downtimes, and an ear on the wire.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewire_protocol::{DIAL_TIMEOUT, Input, Instant, LinkId, MemoryPool, Message};

use super::{Dice, Network, ONE_WAY};

#[derive(Default)]
pub(super) struct Mishaps {
    paths: BTreeMap<(usize, usize), Path>,
    dead: BTreeSet<usize>,
    overheard: Vec<(usize, LinkId, Message)>,
}

#[derive(Default)]
pub struct Path {
    pub one_way: Duration,
    pub is_cut: bool,
    /// Nothing is lost, but nothing leaves before this. It must never move back.
    pub held_until: Instant,
}

impl Network {
    /// One with no nodes yet, whose salts come from this seed.
    pub fn watched(seed: u64) -> Self {
        let mut network = Self::default();
        (network.random, network.mishaps) = (Dice(ChaCha8Rng::seed_from_u64(seed)), Some(Mishaps::default()));
        network
    }

    /// Between two nodes, both ways.
    pub fn path(&mut self, one: usize, other: usize) -> &mut Path {
        self.mishaps().paths.entry((one.min(other), one.max(other))).or_default()
    }

    /// Puts a node that only dials behind the NAT of another.
    pub fn share_ip(&mut self, node: usize, other: usize) {
        self.nodes[node].ip = self.nodes[other].ip;
    }

    /// Gives a node a thin uplink, or changes its speed.
    pub fn set_uplink(&mut self, node: usize, bytes_per_second: u32) {
        match self.nodes[node].uplink {
            Some(line) => self.lines[line].set_speed(bytes_per_second),
            None => {
                // What waits in a peer's downlink goes first. Otherwise later messages would overtake it, as none do over TCP.
                let lines = self.lines.iter_mut();
                let waiting = Vec::from_iter(lines.flat_map(|line| line.take(|packet| packet.from == node)));
                self.limit_uplink(node, bytes_per_second);
                let uplink = self.lines.last_mut().unwrap();
                waiting.into_iter().for_each(|(size, packet)| uplink.push(packet.link, size, packet));
            }
        }
    }

    /// Its links close, and dials are refused, until it is [revived](Self::revive).
    pub fn kill(&mut self, node: usize) {
        self.end_run(node);
        for (link, ends) in (0..).map(LinkId).zip(self.links.clone()).filter(|(_, ends)| ends.contains(&node)) {
            self.drop_queues(link);
            self.transmit(link, node, ends[0] + ends[1] - node, Input::Closed(link));
        }
        self.pause(node);
        self.hang_up_on_clients(node);
        self.mishaps().dead.insert(node);
    }

    /// With its own pool and address book, or with another pool and no book.
    pub fn revive(&mut self, node: usize, keeps_key: bool, other_pool: Option<MemoryPool>) {
        let book = if other_pool.is_none() { self.remembered(node) } else { Vec::new() };
        other_pool.into_iter().for_each(|pool| *self.pool(node) = pool);
        self.nodes[node].unread = None;
        self.mishaps().dead.remove(&node);
        if keeps_key {
            self.restart(node)
        } else {
            self.restart_with_new_key(node)
        }
        book.into_iter().for_each(|entry| self.handle(node, Input::Recalled(entry)));
    }

    /// All that nodes have read since the last call, each with its reader.
    pub fn take_overheard(&mut self) -> Vec<(usize, LinkId, Message)> {
        std::mem::take(&mut self.mishaps().overheard)
    }

    /// Whom a node's link leads to.
    pub fn peer_on(&self, link: LinkId, node: usize) -> usize {
        self.other_end(link, node)
    }

    pub(super) fn note_input(&mut self, node: usize, input: &Input) {
        if let (Some(mishaps), Input::Received { link, message }) = (&mut self.mishaps, input) {
            mishaps.overheard.push((node, *link, message.clone()));
        }
    }

    /// What waits for a link that has been closed takes up no line.
    pub(super) fn drop_queues(&mut self, link: LinkId) {
        self.lines.iter_mut().filter(|_| self.mishaps.is_some()).for_each(|line| line.drop_queue(link));
    }

    /// After how long, if the path is held up or the listener is dead. For one that is paused, its kernel answers.
    pub(super) fn failure_of_dial(&self, node: usize, listener: usize) -> Option<Duration> {
        let path = self.path_of(node, listener)?;
        let is_dead = self.mishaps.as_ref()?.dead.contains(&listener);
        (path.held_until > self.now).then_some(DIAL_TIMEOUT).or(is_dead.then_some(2 * path.one_way))
    }

    pub(super) fn one_way(&self, from: usize, to: usize) -> Duration {
        self.path_of(from, to).map_or(ONE_WAY, |path| path.held_until - self.now + path.one_way)
    }

    pub(super) fn path_of(&self, one: usize, other: usize) -> Option<&Path> {
        self.mishaps.as_ref()?.paths.get(&(one.min(other), one.max(other)))
    }

    fn mishaps(&mut self) -> &mut Mishaps {
        self.mishaps.as_mut().expect("the network is watched")
    }
}
