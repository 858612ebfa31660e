//! Keeping a payment from a peer, by claiming its short ID over and over.
//!
//! On its own links the attacker announces each chosen transaction as soon as it has it. If the peer asks for one, it
//! sends a *twin* that it has ground to have the same short ID, and announces it again.
//!
//! The checker knows only the load's transactions, so a twin must never be admitted. It is the child of a parent that
//! does not exist, and is so near its expiry that nobody can be blamed for lacking it. The attacker hangs up before then.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tidewire_protocol::wire::{Naming, Selection};
use tidewire_protocol::{Instant, LinkId, Message};
use tidewire_transaction::{Lifetime, Transaction, TransactionId};

use crate::outsider::serve;
use crate::stage::Stage;

/// A twin takes a million hashes.
const GRIND_INTERVAL: Duration = Duration::from_secs(2);
/// Twice as long as a payment may take.
const CENSORED_FOR: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Censor {
    victims: BTreeMap<LinkId, Victim>,
    grinds_from: Instant,
}

#[derive(Default)]
struct Victim {
    /// One for each announcement since the last that was answered.
    announced: VecDeque<Transaction>,
    target: Option<Target>,
}

struct Target {
    id: TransactionId,
    twin: Transaction,
    until: Instant,
}

impl Censor {
    /// The puppet has received a chosen transaction.
    pub fn chose(&mut self, stage: &mut Stage, transaction: &Transaction) {
        for link in stage.peers().map(|(link, _)| link).filter(|&link| stage.is_own(link)).collect::<Vec<_>>() {
            let victim = self.victims.entry(link).or_default();
            if victim.target.is_none() {
                victim.announce(stage, link, transaction.clone());
            }
        }
    }

    /// Takes a message from one of the attacker's own links, on which the puppet has no say.
    pub fn receive(&mut self, stage: &mut Stage, link: LinkId, message: Message) {
        stage.pass_on(link, Message::Confirm);
        match message {
            Message::Request { skipped, selection } => self.requested(stage, link, skipped as usize, &selection),
            Message::Want(_) | Message::WantExactly(_) => serve(stage, link, []),
            _ => {}
        }
    }

    pub fn tick(&mut self, stage: &mut Stage) {
        self.victims.retain(|&link, victim| {
            if victim.target.as_ref().is_some_and(|target| target.until <= stage.now.instant) {
                stage.hang_up_on(link);
            }
            stage.links.contains_key(&link)
        });
    }

    fn requested(&mut self, stage: &mut Stage, link: LinkId, skipped: usize, selection: &Selection) {
        let (Some(victim), Some(lifetime)) = (self.victims.get_mut(&link), stage.lifetime()) else { return };
        let answered = victim.announced.drain(..victim.announced.len().min(skipped + 1)).next_back();
        let Some(wanted) = answered.filter(|_| *selection != Selection::nothing()) else { return };
        if let (None, Some(naming)) = (&victim.target, stage.naming(link))
            && self.grinds_from <= stage.now.instant
        {
            self.grinds_from = stage.now.instant + GRIND_INTERVAL;
            let until = stage.now.instant + CENSORED_FOR.min(Duration::from_millis(lifetime.max_clock_error_ms / 2));
            victim.target = Some(Target { id: *wanted.id(), twin: grind(naming, lifetime, wanted.id()), until });
        }
        match victim.target.as_ref().filter(|target| target.id == *wanted.id()) {
            Some(target) => {
                serve(stage, link, [target.twin.clone()]);
                victim.announce(stage, link, wanted);
            }
            None => serve(stage, link, [wanted]),
        }
    }
}

impl Victim {
    fn announce(&mut self, stage: &mut Stage, link: LinkId, transaction: Transaction) {
        let Some(naming) = stage.naming(link) else { return };
        stage.send(link, Message::Announce(vec![naming.short_id(transaction.id())]));
        self.announced.push_back(transaction);
    }
}

fn grind(naming: Naming, lifetime: Lifetime, target: &TransactionId) -> Transaction {
    let parent = TransactionId { created_ms: target.created_ms - lifetime.ttl_ms, hash: [0; 32] };
    let attempt = |nonce: u64| Transaction::new(target.created_ms, &[parent], &nonce.to_le_bytes());
    let (wanted, mut attempts) = (naming.short_id(target), (0..).flat_map(attempt));
    attempts.find(|twin| naming.short_id(twin.id()) == wanted).expect("there is no end to the attempts")
}
