//! Attackers that hold the network's real transactions, and tamper with how their puppet passes them on.

mod censor;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewire_protocol::wire::{Announcement, Parts, Reason, Receipt};
use tidewire_protocol::{BodyBatch, Input, Instant, LinkId, Message, Output};
use tidewire_scenario::Way;
use tidewire_transaction::{Transaction, TransactionId};

use crate::later::Later;
use crate::stage::{Opener, Stage, is_even};
use censor::Censor;

/// How many peers it announces everything to unasked, to be the first that they request from.
const PUSHED_TO: usize = 16;
const PUSH_INTERVAL: Duration = Duration::from_secs(1);
/// Late enough to make a node hold its repair back, or think itself behind, and too soon for it to ask another peer.
const LAGS: [Duration; 2] = [Duration::from_millis(700), Duration::from_millis(2500)];
/// With the flood's own time, nearly all that the repair leaves to the flood.
const DAWDLE: Duration = Duration::from_millis(1400);
const TRICKLE_INTERVAL: Duration = Duration::from_secs(1);
/// How many of the newest bodies it keeps at hand to alter.
const BODIES_KEPT: usize = 8192;

#[derive(Default)]
pub(crate) struct Insider {
    pushed_to: BTreeSet<LinkId>,
    push_at: Instant,
    lagging: Later<(LinkId, Message)>,
    /// For each link, when its last body batch is to leave, and those that have yet to.
    trickling: BTreeMap<LinkId, (Instant, Later<Output>)>,
    bodies: BTreeMap<TransactionId, Transaction>,
    /// The chosen transactions and their descendants, which would give it away.
    held_back: BTreeSet<TransactionId>,
    censor: Censor,
}

impl Insider {
    pub fn plays(way: Way) -> bool {
        use Way::{Alarmist, Altering, Dawdling, Forging, Lagging, Selective, Trickling, Twins, Withholding};
        matches!(way, Withholding | Lagging | Trickling | Altering | Selective | Alarmist | Twins | Forging | Dawdling)
    }

    pub fn receive(&mut self, stage: &mut Stage, link: LinkId, mut message: Message) {
        match (stage.role.way, &mut message) {
            (Way::Twins, _) if stage.is_own(link) => return self.censor.receive(stage, link, message),
            (_, Message::Unsubscribe) if self.pushed_to.contains(&link) => return,
            _ if !stage.has_turned() => {}
            // The puppet must not learn what it lacks.
            (Way::Selective, Message::Echo(echo)) => echo.zones.fill(Parts::Same),
            (Way::Selective, Message::Offer(slices)) => slices.clear(),
            (Way::Selective, Message::Bodies { transactions, .. }) => transactions.retain(|it| !self.holds_back(it)),
            (Way::Altering, Message::Bodies { transactions, .. }) => transactions.iter().for_each(|it| self.keep(it)),
            (Way::Twins, Message::Bodies { transactions, .. }) => {
                transactions.iter().filter(|it| Way::is_chosen(it.id())).for_each(|it| self.censor.chose(stage, it));
            }
            // They work on requests, so the puppet must announce.
            (Way::Altering | Way::Lagging, Message::Ack { credit, .. }) => *credit = 0,
            (Way::Lagging, Message::Request { .. } | Message::Pull(_) | Message::Replay(_)) => {
                return self.lagging.add(stage.now.instant + LAGS[usize::from(is_even(link))], (link, message));
            }
            // The puppet hears late, and is prompt from then on, so nobody sees it lag.
            (Way::Dawdling, Message::Announce(_) | Message::Bodies { reason: Reason::Pushed { .. }, .. }) => {
                return self.lagging.add(stage.now.instant + DAWDLE, (link, message));
            }
            _ => {}
        }
        stage.pass_on(link, message);
    }

    pub fn serve(&mut self, stage: &mut Stage, link: LinkId, body_batch: BodyBatch) {
        let transactions = match (stage.role.way, body_batch.reason) {
            _ if !stage.has_turned() => return stage.act(Output::Serve { link, body_batch }),
            (Way::Trickling, _) => {
                let (last_at, outputs) = self.trickling.entry(link).or_default();
                *last_at = stage.now.instant.max(*last_at) + TRICKLE_INTERVAL;
                return outputs.add(*last_at, Output::Serve { link, body_batch });
            }
            // On half of its links it stalls, and on the others it answers at once, with nothing.
            (Way::Withholding, _) if is_even(link) => return stage.tell(Input::Served(link)),
            (Way::Altering, Reason::Requested { .. } | Reason::Replayed { .. }) => {
                body_batch.entries.iter().filter_map(|entry| self.bodies.get(&entry.id)).map(alter).collect()
            }
            // No name comes with what is pushed or pulled, so altering that would merely make a new transaction.
            (Way::Withholding | Way::Altering, _) => Vec::new(),
            _ => return stage.act(Output::Serve { link, body_batch }),
        };
        stage.send(link, body_batch.into_message(transactions));
        stage.tell(Input::Served(link));
    }

    /// The end of a pull must not overtake its bodies.
    pub fn end_pull(&mut self, stage: &mut Stage, link: LinkId, message: Message) {
        match self.trickling.get_mut(&link) {
            Some((last_at, outputs)) => outputs.add(*last_at, Output::Send { link, message }),
            None if stage.role.way == Way::Withholding && stage.has_turned() && is_even(link) => {}
            None => stage.send(link, message),
        }
    }

    pub fn tick(&mut self, stage: &mut Stage) {
        let now = stage.now.instant;
        while let Some((link, message)) = self.lagging.take_due(now) {
            stage.pass_on(link, message);
        }
        self.trickling.retain(|link, _| stage.links.contains_key(link));
        for (_, outputs) in self.trickling.values_mut() {
            std::iter::from_fn(|| outputs.take_due(now)).for_each(|output| stage.act(output));
        }
        self.censor.tick(stage);
        if self.push_at <= now {
            self.push_at = now + PUSH_INTERVAL;
            keep_alive(stage);
            if !matches!(stage.role.way, Way::Selective | Way::Alarmist | Way::Twins | Way::Dawdling) {
                self.push(stage);
            }
        }
    }

    /// Subscribes peers without their asking. Its upstream peers are spared, or they would drop it.
    fn push(&mut self, stage: &mut Stage) {
        self.pushed_to.retain(|link| stage.links.contains_key(link));
        for (link, _) in stage.draw_peers(PUSHED_TO) {
            let is_fair_game = stage.links[&link].opener != Opener::Puppet;
            if is_fair_game && self.pushed_to.len() < PUSHED_TO && self.pushed_to.insert(link) {
                stage.pass_on(link, Message::Subscribe { insists: true });
            }
        }
    }

    fn holds_back(&mut self, transaction: &Transaction) -> bool {
        let is_held_back =
            Way::is_chosen(transaction.id()) || transaction.parents().any(|parent| self.held_back.contains(&parent));
        self.held_back.extend(is_held_back.then_some(*transaction.id()));
        is_held_back
    }

    fn keep(&mut self, transaction: &Transaction) {
        self.bodies.insert(*transaction.id(), transaction.clone());
        if self.bodies.len() > BODIES_KEPT {
            self.bodies.pop_first();
        }
    }
}

/// Makes what the puppet passes on look as if a client had submitted it there.
pub(crate) fn forge_origin(output: &mut Output) {
    if let Output::Send { message: Message::Announce(Announcement { receipt, .. }), .. }
    | Output::Serve { body_batch: BodyBatch { reason: Reason::Pushed { receipt }, .. }, .. } = output
    {
        *receipt = Some(Receipt(0));
    }
}

/// Both ends take the attacker's own links for inbound ones, so neither probes them.
fn keep_alive(stage: &mut Stage) {
    for link in stage.peers().map(|(link, _)| link).filter(|&link| stage.is_own(link)).collect::<Vec<_>>() {
        stage.pass_on(link, Message::KeepAlive);
        stage.send(link, Message::KeepAlive);
    }
}

/// The same stamp, parents and length, and one bit of the payload changed.
fn alter(transaction: &Transaction) -> Transaction {
    let (parents, mut payload): (Vec<_>, _) = (transaction.parents().collect(), transaction.payload().to_vec());
    payload.iter_mut().take(1).for_each(|byte| *byte ^= 1);
    Transaction::new(transaction.id().created_ms, &parents, &payload).expect("it is as valid as the original")
}
