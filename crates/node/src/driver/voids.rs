//! Passing on the evidence of voids, and telling the protocol what they change.
//!
//! A link gets all of it right behind this node's greeting, and each new piece before anything else is said under it. So no
//! peer ever compares what this node shows with a pool that still shows more.

use std::time::Duration;
use tidewire_grants::Evidence;
use tidewire_protocol::{LinkId, Message, Now, SliceRange};
use tokio::time::Instant;
use tracing::warn;

use super::Driver;
use crate::owner::Finished;

/// For the void payments that a peer has sent before it has read the evidence.
const GRACE: Duration = Duration::from_secs(10);

impl Driver {
    /// This node's greeting has just been queued.
    pub(super) fn tell_all_voids(&mut self, now: Now, link: LinkId) {
        let Some((warden, open)) = self.relay.pool().warden.as_ref().zip(self.links.get_mut(&link)) else { return };
        open.told_of_voids_at = Some(Instant::now());
        for message in Vec::from_iter(warden.voids().evidence().map(message_of)) {
            self.send(now, link, message.into());
        }
    }

    /// Returns whether the protocol may see the message. False evidence ends the link. So do void payments after the grace, or a
    /// thief's node could have every peer fetch and check them for as long as it liked.
    pub(super) fn heed_voids_in(&mut self, link: LinkId, message: &Message) -> bool {
        let Some(warden) = &self.relay.pool().warden else { return true };
        match message {
            Message::Void(bytes) if warden.voids().evidence().any(|known| known.bytes() == bytes) => true,
            Message::Void(bytes) => {
                let evidence = warden.owner().evidence(bytes);
                evidence.map(|evidence| self.take_evidence(self.clocks.now(), vec![evidence])).is_some()
            }
            Message::Bodies { transactions, .. } if transactions.iter().any(|it| warden.view.covers(it.id())) => {
                self.links.get(&link).and_then(|open| open.told_of_voids_at).is_none_or(|at| at.elapsed() <= GRACE)
            }
            _ => true,
        }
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

    fn take_evidence(&mut self, now: Now, found: Vec<Evidence>) {
        for evidence in found {
            let pool = self.relay.pool_mut();
            if !pool.warden.as_mut().is_some_and(|warden| warden.take(&evidence, pool.store.flush())) {
                continue;
            }
            let (account, slices) = (evidence.void().account, evidence.void().period.slices());
            let why =
                if evidence.is_revocation() { "the owner has revoked it" } else { "a voucher has been used twice" };
            warn!(account, from_ms = slices.start.start_ms(), to_ms = slices.end.start_ms(), "a grant is void: {why}");
            self.relay.note_void(SliceRange { start: slices.start, end: slices.end });
            let greeted = self.links.iter_mut().filter_map(|(&link, it)| Some((link, it.told_of_voids_at.as_mut()?)));
            for link in Vec::from_iter(greeted.map(|(link, told_at)| (*told_at = Instant::now(), link).1)) {
                self.send(now, link, message_of(&evidence).into());
            }
        }
        self.relay.pool_mut().warden.iter_mut().for_each(|warden| warden.hand_out(now.unix_ms));
    }
}

fn message_of(evidence: &Evidence) -> Message {
    Message::Void(evidence.bytes().to_vec())
}
