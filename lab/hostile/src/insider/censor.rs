//! Keeping a payment from a peer, by claiming its short ID over and over.
//!
//! On its own links the attacker announces each chosen transaction as soon as it has it. If the peer asks for one, it
//! sends a *twin* that it has ground to have the same short ID, and announces it again. The checksum is the true one,
//! so the peer sees the collision, and asks the attacker once more.
//!
//! The checker knows only the load's transactions, so a twin must never be admitted. It is the child of a parent that
//! does not exist, and is so near its expiry that nobody can be blamed for lacking it. The attacker hangs up before then.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_protocol::wire::Naming;
use tidewire_protocol::{Instant, LinkId, Message};
use tidewire_transaction::{Lifetime, Transaction, TransactionId};

use crate::injector::{Injector, serve};
use crate::stage::Stage;

/// A twin takes a million hashes.
const GRIND_INTERVAL: Duration = Duration::from_secs(2);
/// Twice as long as a payment may take.
const CENSORED_FOR: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Censor {
    injector: Injector,
    targets: BTreeMap<LinkId, Target>,
    grinds_from: Instant,
}

struct Target {
    id: TransactionId,
    twin: Transaction,
    until: Instant,
}

impl Censor {
    /// The puppet has received a chosen transaction.
    pub fn chose(&mut self, stage: &mut Stage, transaction: &Transaction) {
        let is_free = |&(link, _): &(LinkId, Naming)| stage.is_own(link) && !self.targets.contains_key(&link);
        for (link, naming) in stage.peers().filter(is_free).collect::<Vec<_>>() {
            self.injector.announce(stage, link, naming, std::slice::from_ref(transaction));
        }
    }

    /// Takes a message from one of the attacker's own links, on which the puppet has no say.
    pub fn receive(&mut self, stage: &mut Stage, link: LinkId, message: Message) {
        if let Message::Request { announcement, selection } = message {
            match self.injector.selected(link, announcement, &selection).pop() {
                Some(wanted) => self.requested(stage, link, wanted),
                None => serve(stage, link, []),
            }
        }
    }

    pub fn tick(&mut self, stage: &mut Stage) {
        self.injector.tidy(stage);
        self.targets.retain(|&link, target| {
            if target.until <= stage.now.instant {
                stage.hang_up_on(link);
            }
            stage.links.contains_key(&link)
        });
    }

    fn requested(&mut self, stage: &mut Stage, link: LinkId, wanted: Transaction) {
        let (Some(naming), Some(lifetime)) = (stage.naming(link), stage.lifetime) else { return };
        if !self.targets.contains_key(&link) && self.grinds_from <= stage.now.instant {
            self.grinds_from = stage.now.instant + GRIND_INTERVAL;
            let until = stage.now.instant + CENSORED_FOR.min(Duration::from_millis(lifetime.max_clock_error_ms / 2));
            self.targets.insert(link, Target { id: *wanted.id(), twin: grind(naming, lifetime, wanted.id()), until });
        }
        match self.targets.get(&link).filter(|target| target.id == *wanted.id()) {
            Some(target) => {
                serve(stage, link, [target.twin.clone()]);
                self.injector.announce(stage, link, naming, &[wanted]);
            }
            None => serve(stage, link, [wanted]),
        }
    }
}

fn grind(naming: Naming, lifetime: Lifetime, target: &TransactionId) -> Transaction {
    let parent = TransactionId { created_ms: target.created_ms - lifetime.ttl_ms, hash: [0; 32] };
    let attempt = |nonce: u64| Transaction::new(target.created_ms, &[parent], &nonce.to_le_bytes());
    let (wanted, mut attempts) = (naming.short_id(target), (0..).flat_map(attempt));
    attempts.find(|twin| naming.short_id(twin.id()) == wanted).expect("there is no end to the attempts")
}
