//! Attackers that hold the network's real transactions, and tamper with how their puppet passes them on.

mod censor;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewire_protocol::wire::Question;
use tidewire_protocol::{Input, Instant, LinkId, Message, Output, Parcel};
use tidewire_scenario::Way;
use tidewire_transaction::{Transaction, TransactionId};

use crate::later::Later;
use crate::stage::{Opener, Stage};
use censor::Censor;

/// How many peers it announces everything to unasked, to be the first that they request from.
const PUSHED_TO: usize = 16;
const PUSH_INTERVAL: Duration = Duration::from_secs(1);
/// Late enough to look like an overloaded network, and too soon to look like a bad feed.
const LAG: Duration = Duration::from_millis(700);
const TRICKLE_INTERVAL: Duration = Duration::from_secs(1);
/// How many of the newest bodies it keeps at hand to alter.
const BODIES_KEPT: usize = 8192;

#[derive(Default)]
pub(crate) struct Insider {
    pushed_to: BTreeSet<LinkId>,
    push_at: Instant,
    lagging: Later<(LinkId, Message)>,
    /// For each link, when its last parcel is to leave, and those that have yet to.
    trickling: BTreeMap<LinkId, (Instant, Later<Parcel>)>,
    bodies: BTreeMap<TransactionId, Transaction>,
    /// The chosen transactions and their descendants, which would give it away.
    held_back: BTreeSet<TransactionId>,
    censor: Censor,
}

impl Insider {
    pub fn plays(way: Way) -> bool {
        use Way::{Alarmist, Altering, Lagging, Selective, Trickling, Twins, Withholding};
        matches!(way, Withholding | Lagging | Trickling | Altering | Selective | Alarmist | Twins)
    }

    pub fn receive(&mut self, stage: &mut Stage, link: LinkId, mut message: Message) {
        match (stage.role.way, &mut message) {
            (Way::Twins, _) if stage.is_own(link) => return self.censor.receive(stage, link, message),
            (_, Message::Unsubscribe) if self.pushed_to.contains(&link) => return,
            // They are made for a greeting that the puppet did not send.
            (_, Message::Probe(_)) if stage.is_own(link) => message = Message::Confirm,
            _ if !stage.has_turned() => {}
            // The puppet must not learn what it lacks.
            (Way::Selective, Message::Probe(_)) => message = Message::Confirm,
            (Way::Selective, Message::Bodies { transactions, .. }) => transactions.retain(|it| !self.holds_back(it)),
            (Way::Altering, Message::Bodies { transactions, .. }) => transactions.iter().for_each(|it| self.keep(it)),
            (Way::Twins, Message::Bodies { transactions, .. }) => {
                transactions.iter().filter(|it| Way::is_chosen(it.id())).for_each(|it| self.censor.chose(stage, it));
            }
            (Way::Lagging, request) if is_request(request) => {
                return self.lagging.add(stage.now.instant + LAG, (link, message));
            }
            _ => {}
        }
        stage.pass_on(link, message);
    }

    pub fn serve(&mut self, stage: &mut Stage, link: LinkId, parcel: Parcel) {
        let transactions = match stage.role.way {
            _ if !stage.has_turned() => return stage.act(Output::Serve { link, parcel }),
            Way::Trickling => {
                let (last_at, parcels) = self.trickling.entry(link).or_default();
                *last_at = stage.now.instant.max(*last_at) + TRICKLE_INTERVAL;
                return parcels.add(*last_at, parcel);
            }
            // On half of its links it stalls, and on the others it answers at once, with nothing.
            Way::Withholding if link.0.count_ones().is_multiple_of(2) => return stage.tell(Input::Served(link)),
            Way::Withholding => Vec::new(),
            Way::Altering => parcel.entries.iter().filter_map(|entry| self.bodies.get(&entry.id)).map(alter).collect(),
            _ => return stage.act(Output::Serve { link, parcel }),
        };
        stage.send(link, parcel.into_message(transactions));
        stage.tell(Input::Served(link));
    }

    pub fn tick(&mut self, stage: &mut Stage) {
        let now = stage.now.instant;
        while let Some((link, request)) = self.lagging.take_due(now) {
            stage.pass_on(link, request);
        }
        self.trickling.retain(|link, _| stage.links.contains_key(link));
        for (&link, (_, parcels)) in &mut self.trickling {
            parcels.take_due(now).into_iter().for_each(|parcel| stage.act(Output::Serve { link, parcel }));
        }
        self.censor.tick(stage);
        if self.push_at <= now && !matches!(stage.role.way, Way::Selective | Way::Alarmist | Way::Twins) {
            self.push_at = now + PUSH_INTERVAL;
            self.push(stage);
        }
    }

    /// Subscribes peers without their asking. Its own feeds are spared, or they would drop it.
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

fn is_request(message: &Message) -> bool {
    matches!(
        message,
        Message::Request { .. }
            | Message::Want(_)
            | Message::WantExactly(_)
            | Message::Ask { question: Question::Take { .. }, .. }
    )
}

/// The same stamp, parents and length, and one bit of the payload changed.
fn alter(transaction: &Transaction) -> Transaction {
    let (parents, mut payload): (Vec<_>, _) = (transaction.parents().collect(), transaction.payload().to_vec());
    payload.iter_mut().take(1).for_each(|byte| *byte ^= 1);
    Transaction::new(transaction.id().created_ms, &parents, &payload).expect("it is as valid as the original")
}
