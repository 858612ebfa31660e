//! Circuits: links that lead through full nodes, as libp2p's lead through relays.
//!
//! A full node passes nothing on, and may be all that joins its peers. It says so, and they dial others in its place. In case
//! there are none, they also open circuits through it. It only copies their messages from one link to another, and the two
//! ends compare and pull as over any link. A full peer extends the circuit in turn, or is an end that only gives.
//!
//! | Part      | Decides                                                        |
//! |-----------|----------------------------------------------------------------|
//! | `routing` | when circuits are opened, and where they lead                  |
//! | `trunk`   | when cells leave, and how much may wait                        |
//! | `ways`    | by what a circuit is known again                               |
//! | this file | what becomes of each cell, and when a circuit is probed or ends |
//!
//! **A carrier can read and forge all that passes, and anyone can claim to be one.** So a circuit has no vote and never vouches.
//! [`Links::get`] finds its far end, which counts as inbound, but no list of peers has it. What it brings proves itself, as
//! any transaction does.

mod routing;
mod trunk;
mod ways;

use rand::seq::SliceRandom;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_transaction::Entry;

use super::{Links, Peer};
use crate::context::{Context, Violation};
use crate::wire::{Cell, Step};
use crate::{BodyBatch, Instant, LinkId, Message, Output};
use routing::{DISTANCE_LABEL, Routing};
use trunk::{Hop, Leg, Role, Trunk, WAITING_MAX};
pub(crate) use ways::Ways;

/// What may wait for all links together. Beyond this or a link's own limit, the circuit with the longest queue is closed.
const ALL_WAITING_MAX: usize = 16 << 20;
/// A circuit that has carried no transaction for so long, and so many round trips, has had the time to find any difference.
const IDLE_AFTER: Duration = Duration::from_secs(5);
const IDLE_ROUND_TRIPS: u32 = 8;
/// So many of a link's circuits are kept all the same, and so is one with an open pull, but not for longer than this.
const KEPT: usize = 4;
const IDLE_MAX: Duration = Duration::from_secs(120);
/// Each circuit that is in use is probed so often, and so are all others together. No two probes are closer than the second.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_GAP: Duration = Duration::from_millis(60);
/// A stranger is granted as much as one of so many outbound peers.
const STRANGERS_SHARERS: usize = 32;

#[derive(Default)]
pub(super) struct Circuits {
    trunks: BTreeMap<LinkId, Trunk>,
    /// Those that end at this node.
    ends: BTreeMap<LinkId, End>,
    /// Those of them that are over, until the other machines have been told.
    ended: Vec<LinkId>,
    routing: Routing,
    probed_at: Instant,
}

struct End {
    hop: Hop,
    path: u64,
    peer: Peer,
    /// When it last carried transactions, either way.
    used_at: Option<Instant>,
    /// The end that has opened it probes at once.
    probed_at: Option<Instant>,
}

/// What a cell means to the rest of the node.
pub(crate) enum Arrival {
    Opened(LinkId),
    Message(LinkId, Message),
}

impl End {
    fn idle_for(&self, now: Instant) -> Duration {
        now - self.used_at.unwrap_or(self.peer.link.seniority)
    }

    fn is_idle(&self, now: Instant) -> bool {
        self.peer.repair.owed == 0
            && self.idle_for(now) > IDLE_AFTER + IDLE_ROUND_TRIPS * self.peer.round_trip().least()
    }
}

impl Circuits {
    pub fn far_end(&self, circuit: LinkId) -> Option<&Peer> {
        self.ends.get(&circuit).map(|end| &end.peer)
    }

    pub fn far_end_mut(&mut self, circuit: LinkId) -> Option<&mut Peer> {
        self.ends.get_mut(&circuit).map(|end| &mut end.peer)
    }

    /// Forgets one that ends at this node. Returns whether it was known.
    pub fn remove(&mut self, context: &mut Context, circuit: LinkId) -> bool {
        let Some(End { hop, .. }) = self.ends.remove(&circuit) else { return false };
        if self.leg(hop).is_some_and(|leg| matches!(leg.role, Role::End(it) if it == circuit)) {
            self.close(context, hop);
        }
        true
    }

    pub fn link_down(&mut self, context: &mut Context, link: LinkId) {
        let labels = Vec::from_iter(self.trunks.get(&link).into_iter().flat_map(|trunk| trunk.legs.keys().copied()));
        labels.into_iter().for_each(|label| self.closed(context, (link, label), 0));
        self.trunks.remove(&link);
        self.routing.routes.remove(&link);
    }

    fn leg(&mut self, (link, label): Hop) -> Option<&mut Leg> {
        self.trunks.get_mut(&link)?.legs.get_mut(&label)
    }

    fn legs(&self) -> impl Iterator<Item = (Hop, &Leg)> {
        self.trunks.iter().flat_map(|(&link, trunk)| trunk.legs.iter().map(move |(&label, leg)| ((link, label), leg)))
    }

    fn close(&mut self, context: &mut Context, hop: Hop) {
        tell(context, hop, Step::Close { hops: 0 });
        self.closed(context, hop, 0);
    }

    /// A circuit has ended so many carriers beyond this link.
    fn closed(&mut self, context: &mut Context, hop: Hop, hops: u8) {
        let mut take = |(link, label)| self.trunks.get_mut(&link)?.legs.remove(&label);
        match take(hop).map(|leg| leg.role) {
            Some(Role::Opening(_)) => self.routing.reached(hop.0, hops),
            Some(Role::End(circuit)) => self.ended.push(circuit),
            Some(Role::Carrier { onward, .. }) => {
                take(onward);
                tell(context, onward, Step::Close { hops: hops.saturating_add(1) });
            }
            None => {}
        }
    }

    fn send(&mut self, context: &mut Context, (link, label): Hop, message: Message, entries: Option<Vec<Entry>>) {
        let Some(trunk) = self.trunks.get_mut(&link) else { return };
        let Some(leg) = trunk.legs.get_mut(&label) else { return };
        leg.push(label, message, entries);
        while trunk.send_one(context, link).is_some() {}
        while let Some(trunk) = self.trunks.get(&link).filter(|trunk| trunk.waiting_size() > WAITING_MAX)
            && let Some((&longest, _)) = trunk.legs.iter().max_by_key(|(_, leg)| leg.queued_size)
        {
            self.close(context, (link, longest));
        }
    }

    /// Closes what is over the limit for all links, and what is idle. Only links that `is_full` picks keep any of those.
    fn prune(&mut self, context: &mut Context, is_full: impl Fn(LinkId) -> bool) {
        while self.trunks.values().map(Trunk::waiting_size).sum::<usize>() > ALL_WAITING_MAX
            && let Some((longest, _)) = self.legs().max_by_key(|(_, leg)| leg.queued_size)
        {
            self.close(context, longest);
        }
        let (now, mut ends) = (context.now, Vec::from_iter(&self.ends));
        ends.sort_by_key(|&(&circuit, end)| (end.hop.0, Reverse((end.used_at, circuit))));
        for of_link in ends.chunk_by(|(_, one), (_, next)| one.hop.0 == next.hop.0) {
            let kept = if is_full(of_link[0].1.hop.0) { KEPT } else { 0 };
            let is_over = |rank, end: &End| rank >= kept && end.is_idle(now) || end.idle_for(now) > IDLE_MAX;
            let over = of_link.iter().enumerate().filter(|(rank, (_, end))| is_over(*rank, end));
            self.ended.extend(over.map(|(_, (circuit, _))| **circuit));
        }
    }
}

impl Links {
    /// The link that a circuit leaves by. Any other link is its own.
    pub fn first_link(&self, link: LinkId) -> LinkId {
        self.circuits.ends.get(&link).map_or(link, |end| end.hop.0)
    }

    /// Circuits with the same [way](ways) lead to the same node.
    pub fn way_of(&self, circuit: LinkId) -> u64 {
        ways::way_of(self.circuits.ends[&circuit].path)
    }

    /// Among how many a peer shares what is granted unearned. Outbound peers share one such allowance, and the circuits through
    /// them another, so one that is the only way is not held to a stranger's part.
    pub fn sharers(&self, link: LinkId) -> usize {
        match self.get(self.first_link(link)).is_some_and(Peer::is_outbound) {
            true if link.is_circuit() => self.circuits.ends.len(),
            true => self.outbound_count(),
            false => STRANGERS_SHARERS,
        }
    }

    pub fn receive_cell(
        &mut self,
        context: &mut Context,
        link: LinkId,
        cell: Cell,
    ) -> Result<Option<Arrival>, Violation> {
        let (hop, circuits) = ((link, cell.label), &mut self.circuits);
        // One that the node has just closed may still bring anything.
        match (cell.step, circuits.leg(hop)) {
            (Step::Open(setup), _) => return self.asked_to_open(context, hop, setup),
            (Step::Opened(setup), _) => return Ok(self.opened(context, hop, setup)),
            (Step::Close { hops }, None) if cell.label == DISTANCE_LABEL => {
                circuits.routing.route(context, link).distance = hops
            }
            (Step::Close { hops }, _) => {
                if self.detour(context, hop).is_none() {
                    self.circuits.closed(context, hop, hops);
                }
            }
            (Step::Carry(message), _) if !message.fits_circuit() => {
                return Err(Violation("a message that no circuit carries"));
            }
            (Step::Carry(message), Some(leg)) => match leg.role {
                Role::Opening(_) => {}
                Role::Carrier { onward, .. } => circuits.send(context, onward, message, None),
                Role::End(circuit) => {
                    leg.passed(&message).into_iter().for_each(|credit| tell(context, hop, credit));
                    if message.is_backlog() {
                        circuits.ends.entry(circuit).and_modify(|end| end.used_at = Some(context.now));
                    }
                    return Ok(Some(Arrival::Message(circuit, message)));
                }
            },
            (Step::Credit { passed, window }, Some(leg)) => {
                leg.credited(passed, window);
                while circuits.trunks.get_mut(&link).and_then(|trunk| trunk.send_one(context, link)).is_some() {}
            }
            (Step::Carry(_) | Step::Credit { .. }, None) => {}
        }
        Ok(None)
    }

    /// Sees each output on its way to the driver, which knows no circuits. Those that are for one come again later, as cells.
    pub fn divert(&mut self, context: &mut Context, output: Output) -> Option<Output> {
        let (circuit, message, entries) = match output {
            Output::Send { link, message } if link.is_circuit() => (link, message, None),
            Output::Serve { link, body_batch: BodyBatch { entries, reason, .. } } if link.is_circuit() => {
                (link, Message::Bodies { reason, transactions: Vec::new() }, Some(entries))
            }
            Output::Close { link, .. } if link.is_circuit() => return None,
            Output::Serve { link, ref body_batch } => {
                self.peers.entry(link).and_modify(|peer| peer.are_cells.push_back(body_batch.cell.is_some()));
                return Some(output);
            }
            _ => return Some(output),
        };
        let end = self.circuits.ends.get_mut(&circuit).filter(|_| message.fits_circuit())?;
        end.used_at = entries.is_some().then_some(context.now).or(end.used_at);
        let hop = end.hop;
        self.circuits.send(context, hop, message, entries);
        None
    }

    /// The driver has sent a link's oldest body batch. Returns the link or circuit that it was made for, unless it was only carried.
    pub fn served(&mut self, context: &mut Context, link: LinkId) -> Option<LinkId> {
        if self.peers.get_mut(&link)?.are_cells.pop_front() != Some(true) {
            return Some(link);
        }
        let trunk = self.circuits.trunks.get_mut(&link)?;
        let circuit = trunk.served();
        while trunk.send_one(context, link).is_some() {}
        circuit
    }

    /// Lets out the cells that the operator's cap has held back. The links take turns.
    pub fn send_cells(&mut self, context: &mut Context) {
        let mut turns = Vec::from_iter(self.circuits.trunks.iter_mut().filter(|_| context.config.max_upload.is_some()));
        turns.shuffle(&mut context.random);
        while !turns.is_empty() {
            turns.retain_mut(|(link, trunk)| trunk.send_one(context, **link).is_some());
        }
    }

    /// The circuits that are over, and are to be [removed](Self::remove) as links would be.
    pub fn take_ended_circuits(&mut self) -> Vec<LinkId> {
        std::mem::take(&mut self.circuits.ended)
    }

    /// The circuit that is to be probed now, of those that owe no answer. No rotation of the peers includes them.
    pub fn next_circuit_to_probe(&mut self, now: Instant, is_free: impl Fn(LinkId) -> bool) -> Option<LinkId> {
        let Circuits { ends, probed_at, .. } = &mut self.circuits;
        let count = ends.len() as u32;
        let interval = |end: &End| PROBE_INTERVAL * if end.used_at.is_some() && !end.is_idle(now) { 1 } else { count };
        let free = ends.iter().filter(|(circuit, _)| now - *probed_at >= PROBE_GAP && is_free(**circuit));
        let next = free.map(|(&circuit, end)| (end.probed_at.map(|at| at + interval(end)), circuit)).min();
        let (_, circuit) = next.filter(|&(due_at, _)| due_at <= Some(now))?;
        (*probed_at, ends.get_mut(&circuit)?.probed_at) = (now, Some(now));
        Some(circuit)
    }
}

fn tell(context: &mut Context, (link, label): Hop, step: Step) {
    context.send(link, Cell { label, step }.into());
}
