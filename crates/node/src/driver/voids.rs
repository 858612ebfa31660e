//! Passing on the evidence of voids, and telling the protocol what they change.
//!
//! A link gets all of it right behind this node's greeting, and each new piece before anything else is said under it. So no
//! peer ever compares what this node shows with a pool that still shows more.
//!
//! A node sends no void body once it has read the evidence, and its echo of a later probe shows that it has. So a void body
//! behind that echo proves that the peer runs altered code. It loses its link, or it could have every node fetch and check a
//! thief's payments for as long as it liked. And it leaves no gap, since those payments will never come.

use std::sync::Arc;
use tidewire_grants::{Evidence, Voids};
use tidewire_protocol::{Input, LinkId, Message, Now, SliceRange};
use tidewire_transaction::Transaction;
use tracing::{info, warn};

use super::Driver;
use crate::owner::{Filed, Finished, VOIDS_MAX};

/// What the peer of a greeted link knows of the voids.
#[derive(Default)]
pub(super) struct Told {
    /// Those that were sent ahead of the open probe, and of the last that it has answered.
    before_probe: Option<Arc<Voids>>,
    read: Option<Arc<Voids>>,
}

impl Driver {
    /// Queues one of the protocol's messages.
    pub(super) fn send_message(&mut self, now: Now, link: LinkId, message: Message) {
        let mut evidence = Vec::new();
        if let Some((warden, open)) =
            self.relay.pool().warden.as_ref().and_then(|it| Some((it, self.links.get_mut(&link)?)))
        {
            match (&message, &mut open.told) {
                (Message::Hello(_), told) => {
                    *told = Some(Told::default());
                    evidence.extend(warden.voids().evidence().map(message_of));
                }
                (Message::Probe(_), Some(told)) => told.before_probe = Some(warden.voids().clone()),
                _ => {}
            }
        }
        self.custody.hold(link, message).into_iter().chain(evidence).for_each(|it| self.send(now, link, it.into()));
    }

    /// Hands the protocol a link's input, after acting on all in it that concerns voids.
    pub(super) fn handle_from_link(&mut self, input: Input) {
        match self.heed_voids_in(&input) {
            Ok(()) => self.handle(self.clocks.now(), input),
            Err(link) => {
                let key = self.links.get(&link).map(|open| open.facts.key);
                self.give(self.clocks.now(), Input::Refused(link));
                self.relay.forget_gaps(|gap| key.is_some() && gap.peer == key);
                self.carry_out(self.clocks.now());
            }
        }
    }

    /// Fails with the link if the input proves its peer dishonest.
    fn heed_voids_in(&mut self, input: &Input) -> Result<(), LinkId> {
        let (Some(warden), Input::Received { link, message }) = (&self.relay.pool().warden, input) else {
            return Ok(());
        };
        let has_void = |bodies: &[Transaction], voids: &Voids| bodies.iter().any(|it| voids.covers(it.id()));
        let told = self.links.get_mut(link).and_then(|open| open.told.as_mut());
        match (message, told) {
            (Message::Void(bytes), _) if warden.has(bytes) => {}
            (Message::Void(bytes), _) => match warden.owner().evidence(bytes) {
                Some(evidence) => self.take_evidence(self.clocks.now(), vec![evidence]),
                None => return Err(*link),
            },
            (Message::Echo(_), Some(told)) => told.read = told.before_probe.take(),
            (Message::Bodies { transactions, .. }, Some(told)) if has_void(transactions, warden.voids()) => {
                // An honest peer may have had no room for one.
                let is_proof =
                    |read: &Arc<Voids>| read.evidence().len() < VOIDS_MAX / 2 && has_void(transactions, read);
                if told.read.as_ref().is_some_and(is_proof) {
                    info!(link = link.0, "a peer sends payments that it knows to be void");
                    return Err(*link);
                }
                self.relay.ping(*link);
            }
            _ => {}
        }
        Ok(())
    }

    /// Acts on what has been admitted since the last call.
    pub(super) fn look_for_evidence(&mut self, now: Now) {
        let found = self.relay.pool_mut().warden.as_mut().map(|warden| warden.find_evidence());
        found.into_iter().for_each(|found| self.take_evidence(now, found));
    }

    pub(super) fn conclude_reading(&mut self, finished: Finished) {
        let (now, pool) = (self.clocks.now(), self.relay.pool_mut());
        pool.store.flush();
        let Some((found, changed)) = pool.warden.as_mut().map(|warden| warden.conclude(finished)) else { return };
        self.relay.note_settled(&changed);
        self.take_evidence(now, found);
        self.carry_out(now);
    }

    pub(super) fn import_void(&mut self, evidence: Evidence) {
        let now = self.clocks.now();
        self.take_evidence(now, vec![evidence]);
        self.carry_out(now);
    }

    fn take_evidence(&mut self, now: Now, found: Vec<Evidence>) {
        let pool = self.relay.pool_mut();
        for (evidence, filed) in pool.warden.as_mut().map(|it| it.take(found, pool.store.flush())).unwrap_or_default() {
            let (account, slices) = (evidence.void().account, evidence.void().period.slices());
            let why =
                if evidence.is_revocation() { "the owner has revoked it" } else { "a voucher has been used twice" };
            warn!(account, from_ms = slices.start.start_ms(), to_ms = slices.end.start_ms(), "a grant is void: {why}");
            if filed == Filed::InForce {
                self.relay.note_void(SliceRange { start: slices.start, end: slices.end });
            }
            for link in Vec::from_iter(self.links.iter().filter(|(_, it)| it.told.is_some()).map(|(&link, _)| link)) {
                self.send(now, link, message_of(&evidence).into());
            }
        }
        self.relay.pool_mut().warden.iter_mut().for_each(|warden| warden.hand_out(now.unix_ms));
    }
}

fn message_of(evidence: &Evidence) -> Message {
    Message::Void(evidence.bytes().to_vec())
}
