//! What has happened: what each node has read, what it has admitted, and when its proof has lapsed.

use fixedbitset::FixedBitSet as Set;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use tidewire_protocol::wire::{Method, Parts};
use tidewire_protocol::{LinkId, Message, Pool, Room};
use tidewire_transaction::{Slice, TransactionId};

use super::{HEAL, Judge, LOOK, Lapse, Life, ON_ITS_WAY, Rule, SILENCE, Shown, Word, is_whole, without};
use crate::network::Network;
use crate::oracle::world::{Fault, World};

impl Judge<'_> {
    pub(super) fn lapse(&mut self, node: usize, is_long: bool) {
        // The node's own last tick may have been a few looks ago.
        let (then, (asked, unasked)) = (self.past[3].clone(), Default::default());
        self.nodes[node].lapses[usize::from(is_long)] =
            Some(Lapse { ended_at: self.now, then, asked, unasked, is_over: false });
    }

    pub(super) fn overhear(&mut self, network: &Network, node: usize, link: LinkId, message: Message) {
        let (peer, now) = (network.peer_on(link, node), self.now);
        let heard = self.nodes[node].heard.entry(link).or_insert((now, now));
        *heard = (if now - heard.1 > 2000 { now } else { heard.0 }, now);
        self.nodes[node].heard_at = now;
        if self.trace.is_some() && std::env::var_os("MESSAGES").is_some() {
            println!("{now:>7} node {node} reads from {peer} on {link:?}: {:.600}", format!("{message:?}"));
        }
        match message {
            Message::Probe(probe) => {
                let surplus = without(&self.nodes[node].held, &self.nodes[peer].held);
                self.probes.insert((link, peer), (probe, surplus));
            }
            Message::Echo(echo) => self.note_shown(node, (peer, link), &echo.zones),
            // What comes at once was only on its way.
            Message::Bodies { transactions, .. } => {
                let places = Vec::from_iter(transactions.iter().map(|it| self.places[it.id()]));
                let it = &mut self.nodes[node];
                for &place in &places {
                    let is_first = !it.read.contains(place) && !it.held.contains(place);
                    let is_admitted = network.holds(node, &self.payments[place].0) && it.room_at + LOOK >= now;
                    if is_first && is_admitted {
                        it.suppliers.entry(link).or_insert(now);
                    }
                    it.read.grow_and_insert(place);
                }
                let is_from =
                    |it: &Shown| it.by == peer && now - it.at > SILENCE && places.iter().any(|&at| it.payments[at]);
                if self.nodes[node].shown.iter().any(is_from) {
                    for it in self.nodes[node].shown.iter_mut().filter(|it| it.by == peer) {
                        // It has a few seconds to notice.
                        it.at =
                            if it.word <= Word::Chosen { it.at.max(now.saturating_sub(ON_ITS_WAY / 2)) } else { it.at };
                        it.word = Word::Firm;
                    }
                }
            }
            _ => {}
        }
    }

    /// An echo shows all that its sender held in the zones that were compared by hashes, and not refused.
    fn note_shown(&mut self, node: usize, (by, link): (usize, LinkId), answers: &[Parts]) {
        let (it, at) = (&mut self.nodes[node], self.now);
        let Some((probe, mut surplus)) = self.probes.remove(&(link, node)) else { return };
        let Some(is_outbound) = it.status.peers.iter().find(|it| it.link == link).map(|it| it.dialled.is_some()) else {
            return;
        };
        let word = match &it.lapses[1] {
            Some(lapse) if !lapse.is_over => Word::Firm,
            _ if it.goes_by.values().eq([&link]) => Word::Sole,
            _ if is_outbound => Word::Chosen,
            _ => Word::Claim,
        };
        let least = if word == Word::Chosen { Word::Claim } else { word };
        let is_as_good = |it: &Shown| it.word >= word || it.word >= least && !it.is_of_present;
        let earlier = it.shown.iter().filter(|it| it.by == by && is_as_good(it) && it.is_outbound >= is_outbound);
        earlier.for_each(|it| surplus.difference_with(&it.payments));
        let told = probe
            .zones
            .iter()
            .zip(answers)
            .filter(|((query, _), answer)| query.method != Method::Count && **answer != Parts::Refused);
        let (now, mut shown) = (Slice::containing(probe.unix_ms), [Set::new(), Set::new()]);
        for ((query, _), _) in told {
            let is_in =
                |&place: &usize| (query.range.start..query.range.end).contains(&self.payments[place].0.id().slice());
            // The zone of the present is the flood's, so all in it is on its way.
            shown[usize::from((query.range.start..query.range.end).contains(&now))]
                .extend(surplus.ones().filter(is_in));
        }
        it.shown.extend(shown.into_iter().zip([false, true]).map(|(payments, is_of_present)| Shown {
            by,
            at,
            payments,
            word: if is_of_present { Word::Claim } else { word },
            is_of_present,
            is_outbound,
        }));
    }

    pub(super) fn note_admissions(&mut self, network: &mut Network, node: usize) {
        let (it, pool, mut entries) = (&mut self.nodes[node], network.pool(node), Vec::new());
        it.held.grow(self.payments.len());
        let lacking = BTreeSet::from_iter(self.slices_of(&without(&self.alive, &self.nodes[node].held)));
        let it = &mut self.nodes[node];
        for slice in lacking {
            if it.counts.insert(slice, pool.count(slice)) != Some(pool.count(slice)) {
                let new = |entry: tidewire_transaction::Entry| {
                    entries.extend((entry.position >= it.next_position).then_some(entry))
                };
                pool.for_each_entry(slice, new).unwrap();
            }
        }
        entries.sort_unstable_by_key(|entry| entry.position);
        let (oldest_ms, mut early) = (self.lifetime.oldest_alive_ms(self.start_ms + self.now) + Slice::MS, None);
        for entry in entries {
            let (place, is_there) = (self.places[&entry.id], |id| pool.get(&id).is_some());
            let came =
                |id: TransactionId| if self.alive[self.places[&id]] { it.held[self.places[&id]] } else { is_there(id) };
            early = early.or(self.payments[place]
                .0
                .parents()
                .any(|id| id.created_ms >= oldest_ms && !came(id))
                .then_some(place));
            it.held.insert(place);
            it.admitted.extend((self.payments[place].2 != node).then_some(place));
            it.next_position = entry.position + 1;
            if self.now - self.payments[place].1 > ON_ITS_WAY {
                it.gaining = (if self.now - it.gaining.1 > ON_ITS_WAY { self.now } else { it.gaining.0 }, self.now);
            }
        }
        early
            .into_iter()
            .for_each(|place| self.fail(Rule::Order, node, "admits before a parent", &Set::from_iter([place])));
    }

    pub(super) fn note_status(&mut self, network: &mut Network, node: usize) {
        let (now, it) = (self.now, &mut self.nodes[node]);
        if it.life != Life::Running {
            return (it.status, it.is_ready) = Default::default();
        }
        it.status = network.status(node);
        it.is_ready = it.status.completeness().is_ready();
        it.status.peers.iter().for_each(|peer| _ = it.linked_at.entry(peer.link).or_insert(now));
        let has_outbound = it.status.peers.iter().any(|it| it.dialled.is_some());
        let peers = it.status.peers.iter().map(|it| (it.dialled.is_some(), network.peer_on(it.link, node), it.link));
        it.has_met.extend(peers.clone().map(|it| it.1));
        let goes_by = BTreeMap::from_iter(peers.filter(|it| it.0 == has_outbound).map(|it| (it.1, it.2)));
        let asked =
            Vec::from_iter(goes_by.iter().filter(|&(peer, link)| it.goes_by.get(peer) == Some(link)).map(|it| *it.0));
        // Beside an outbound peer, an inbound one counts only for 30 s after a return, and for what it held then.
        let lapse = it.lapses[1].as_ref().filter(|it| now - it.ended_at < HEAL - SILENCE);
        for shown in it.shown.iter_mut().filter(|it| has_outbound && !it.is_outbound) {
            shown.payments.intersect_with(lapse.map_or(&Set::new(), |it| &it.then.held[shown.by]));
        }
        let is_outvoted = |it: &&mut Shown| it.word == Word::Sole && has_outbound && !goes_by.keys().eq([&it.by]);
        it.shown.iter_mut().filter(is_outvoted).for_each(|it| it.word = Word::Claim);
        let is_over = |it: &&mut Shown| it.word == Word::Chosen && now - it.at > HEAL - SILENCE;
        it.shown.iter_mut().filter(is_over).for_each(|it| it.word = Word::Claim);
        it.goes_by = goes_by;
        if network.pool(node).room == Room::Full {
            it.full_at = Some(now)
        } else {
            it.room_at = now
        }
        if is_whole(&it.status) && it.status.unproven_ms.is_empty() && self.gives_answers(network, node) {
            self.nodes[node].whole_at = now;
        }
        let it = &self.nodes[node];
        let (is_silent, is_full) = (now - it.heard_at > SILENCE, now - it.room_at.max(it.life_since) > 200);
        if is_silent && it.status.caught_up {
            self.fail(Rule::Unheard, node, "is ready after a silence", &Set::new());
        }
        [(is_silent, true), (is_full, false)].into_iter().filter(|it| it.0).for_each(|it| self.lapse(node, it.1));
        let (world, it) = (self.world, &mut self.nodes[node]);
        let has_seeds = (0..world.size).any(|seed| world.dials(node, seed));
        let is_wanted =
            |&peer: &usize| if has_seeds { world.dials(node, peer) } else { !has_outbound && world.dials(peer, node) };
        for lapse in it.lapses.iter_mut().flatten().filter(|it| !it.is_over) {
            let in_reach = |&peer: &usize| is_in_reach(world, (node, peer), lapse.ended_at.saturating_sub(12_000)..now);
            lapse.unasked = it.has_met.iter().copied().filter(is_wanted).filter(in_reach).collect();
            (lapse.asked, lapse.is_over) = (asked.clone(), it.status.caught_up);
        }
        self.trace(network, node);
    }
}

/// Whether nothing has kept a node from a peer in some time, but for what happened to that node itself.
pub(super) fn is_in_reach(world: &World, (node, peer): (usize, usize), time: Range<u64>) -> bool {
    world.faults().filter(|(it, _)| it.start <= time.end && it.end >= time.start).all(|(_, fault)| match fault {
        Fault::Pause(it) | Fault::Kill(it) | Fault::Restore { node: it, .. } => *it != peer,
        Fault::Cut(near, far) | Fault::HoldUp(near, far) => {
            ![(near, far), (far, near)].iter().any(|it| it.0.contains(&node) && it.1.contains(&peer))
        }
        Fault::ThinUplink { node: it, .. } => ![node, peer].contains(it),
        Fault::DiskFull(_) | Fault::ReadsFail(_) => true,
    })
}
