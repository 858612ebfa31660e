//! The promises of `docs/promises.md` that turn on the time.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use tidewire_protocol::Status;
use tidewire_transaction::{Transaction, TransactionId};

use crate::evidence::{AHEAD_MAX_MS, RIGHT_WITHIN_MS};
use crate::world::{Machine, World};
use crate::{LIFETIME, TTL_MS};

/// What a right time may be out by when it is told, and again by the time that it is used.
const SLACK_MS: i64 = 2 * RIGHT_WITHIN_MS + 100;
/// What an outbound peer has held for longer is no longer on its way.
const SPREADS_IN_MS: i64 = 10_000;

pub struct Breach {
    pub promise: &'static str,
    node: usize,
    elapsed_ms: i64,
    /// What the node had on record.
    state: String,
}

#[derive(Default)]
pub struct Judge {
    /// What each node has held that is still alive, and since when.
    held: BTreeMap<usize, BTreeMap<TransactionId, i64>>,
    accepted: BTreeSet<(usize, TransactionId)>,
    /// Since when each node has been running, with a right clock, on each of its outbound links.
    sound_since: BTreeMap<(usize, usize), i64>,
}

impl Judge {
    pub fn accepted(&mut self, world: &World, node: usize, payment: Transaction) -> Result<(), Breach> {
        self.accepted.insert((node, *payment.id()));
        let lasts = time_left_ms(world, payment.id()) >= TTL_MS - SLACK_MS;
        let Machine { knowledge, error_ms, .. } = &world.machines[node];
        check(
            !knowledge.is_behind_its_past(world.true_ms, *error_ms),
            "it accepts by a clock that is set back",
            world,
            node,
        )?;
        check(lasts || !knowledge.knows_the_time(), "an OK lives less than a ttl", world, node)
    }

    /// Its folder has been destroyed.
    pub fn forget(&mut self, node: usize) {
        self.held.remove(&node);
        self.accepted.retain(|&(at, _)| at != node);
    }

    pub fn inspect(&mut self, world: &World, node: usize) -> Result<(), Breach> {
        let (machine, held) = (&world.machines[node], self.held.entry(node).or_default());
        let (pool, knowledge) = (machine.relay.pool(), &machine.knowledge);
        let is_alive = |id: &TransactionId| time_left_ms(world, id) > AHEAD_MAX_MS + SLACK_MS;

        let deleted: Vec<_> = held.extract_if(.., |id, _| pool.get_for_peer(id).is_none()).map(|(id, _)| id).collect();
        deleted.iter().for_each(|&id| _ = self.accepted.remove(&(node, id)));
        let is_excused = !knowledge.may_doubt_a_later_time();
        check(!deleted.iter().any(is_alive) || is_excused, "something is deleted early", world, node)?;

        for child in pool.admitted() {
            if !held.contains_key(child.id()) {
                let has_parents = child.parents().all(|parent| held.contains_key(&parent) || !is_alive(&parent));
                check(has_parents || !knowledge.was_told(), "a child is admitted before its parent", world, node)?;
                held.insert(*child.id(), world.true_ms);
            }
        }

        // Two outbound peers that share a wrong time can mislead it.
        let is_stale = |it: &&Transaction| time_left_ms(world, it.id()) < -3000 && !pool.is_disputed(it.id());
        let is_excused = machine.may_lag || machine.seeds.len() > 1;
        check(
            !pool.admitted().iter().any(is_stale) || is_excused,
            "something that has expired is served",
            world,
            node,
        )?;

        let status = machine.relay.status();
        let mut due: Vec<_> = held.keys().filter(|&&id| self.accepted.contains(&(node, id))).copied().collect();
        // An orphan may be waiting for a parent that was deleted everywhere, while all clocks were wrong.
        due.extend(self.held_by_outbound_peers(world, node, &status).into_iter().filter(|_| status.orphan_bytes == 0));
        let is_denied = |id: &TransactionId| is_alive(id) && pool.get(id).is_none() && would_deny(&status, id);
        check(!due.iter().any(is_denied) || !knowledge.knows_the_time(), "something alive is denied", world, node)
    }

    /// What has had time to come from those whose clocks are right, if its stamp is not far ahead.
    fn held_by_outbound_peers(&mut self, world: &World, node: usize, status: &Status) -> Vec<TransactionId> {
        let outbound = status.peers.iter().filter(|it| it.dialled.is_some() && !world.dead_links.contains(&it.link));
        let is_sound = |peer: &usize| {
            let machine = &world.machines[*peer];
            machine.outage.is_none() && machine.error_ms.abs() <= RIGHT_WITHIN_MS && machine.relay.status().caught_up
        };
        let peers: Vec<_> = outbound.map(|it| world.other_end(it.link, node)).filter(is_sound).collect();
        self.sound_since.retain(|&(at, peer), _| at != node || peers.contains(&peer));
        let mut due = Vec::new();
        for peer in peers {
            let since_ms = *self.sound_since.entry((node, peer)).or_insert(world.true_ms);
            let is_due = |&(id, &held_ms): &(&TransactionId, &i64)| {
                world.true_ms - since_ms.max(held_ms).max(id.created_ms as i64) > SPREADS_IN_MS
                    && world.machines[peer].relay.pool().get(id).is_some()
            };
            due.extend(self.held.get(&peer).into_iter().flatten().filter(is_due).map(|(id, _)| *id));
        }
        due
    }

    /// No node is safe by being busy for ever, or by keeping all in view. One that has no peer may need its operator.
    pub fn has_recovered(world: &World) -> Result<(), Breach> {
        for (node, machine) in world.machines.iter().enumerate() {
            let (status, pool) = (machine.relay.status(), machine.relay.pool());
            let is_on_time = pool.admitted().iter().all(|it| time_left_ms(world, it.id()) > -3000);
            let is_well = status.peers.is_empty() || status.busy.is_none() && is_on_time;
            check(is_well, "it does not recover", world, node)?;
        }
        Ok(())
    }
}

fn would_deny(status: &Status, id: &TransactionId) -> bool {
    status.caught_up
        && id.created_ms >= status.unverified_before_ms.unwrap_or(0)
        && !status.unproven_ms.contains(&id.created_ms)
}

fn time_left_ms(world: &World, id: &TransactionId) -> i64 {
    LIFETIME.expires_at_ms(id.created_ms) as i64 - world.true_ms
}

fn check(is_kept: bool, promise: &'static str, world: &World, node: usize) -> Result<(), Breach> {
    if is_kept {
        return Ok(());
    }
    let (machine, ahead_ms) = (&world.machines[node], |time_ms: u64| time_ms as i64 - world.true_ms);
    let (pool, evidence) = (machine.relay.pool(), machine.relay.pool().saved.evidence.clone());
    let times: Vec<_> = evidence.testimonies.iter().map(|it| (it.source, ahead_ms(it.time_ms))).collect();
    let (reckoning, deleting) = (pool.saved.time_ms.map(ahead_ms), ahead_ms(evidence.certain_ms));
    let state = format!("clock {}, reckoning {reckoning:?}, deleting {deleting}, {times:?}", machine.error_ms);
    Err(Breach { promise, node, elapsed_ms: world.elapsed_ms(), state })
}

impl fmt::Display for Breach {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}, at node {} after {} ms\n  {}", self.promise, self.node, self.elapsed_ms, self.state)
    }
}
