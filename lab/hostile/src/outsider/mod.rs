//! Attackers that hold nothing, and write their own messages.
//!
//! Each is also a black hole and a squatter. It volunteers as a feed and announces nothing; it requests what it is told
//! of, so late that the teller's uplink looks clogged; and it takes a subscriber's place at every peer.

mod exchanges;
mod wares;

use rand::Rng;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewire_protocol::wire::{Claim, FULL_IDS_MAX, Probe, Question, Selection};
use tidewire_protocol::{Busy, Instant, LinkId, Message, Output, ShortId, Ticket, Verdict};
use tidewire_scenario::Way;
use tidewire_transaction::{Slice, Transaction, TransactionId};

use crate::later::Later;
use crate::stage::Stage;
use wares::Wares;
pub(crate) use wares::serve;

const LATENESS: Duration = Duration::from_millis(1200);
const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// The subscriptions from which a greedy attacker takes every body. Each costs it as much as it costs its victim.
const GREEDY_FEEDS: usize = 4;
/// What one initiative sends to one peer, and to how many.
const PHANTOMS: usize = 4096;
const ORPHANS: usize = 256;
const ORPHAN_PAYLOAD: usize = 1000;
const PEERS_AT_ONCE: usize = 4;
/// Fewer than a node would defer.
const MENTIONS_UNANSWERED: usize = 6;

#[derive(Default)]
pub(crate) struct Outsider {
    wares: Wares,
    /// What the load has given it to spread.
    stuffing: Vec<Transaction>,
    subscribed: BTreeSet<LinkId>,
    requests: Later<(LinkId, Message)>,
    round_at: Instant,
    strike_at: Instant,
}

impl Outsider {
    pub fn receive(&mut self, stage: &mut Stage, link: LinkId, message: Message) {
        match message {
            Message::Probe(probe) => answer_probe(stage, link, probe),
            Message::Subscribe { .. } => stage.send(link, Message::Confirm),
            Message::Confirm => _ = self.subscribed.insert(link),
            Message::Decline => _ = self.subscribed.remove(&link),
            Message::Announce(_) | Message::Mention(_) => self.request(stage, link),
            Message::Request { skipped, selection } => self.wares.requested(stage, link, skipped, &selection),
            Message::WantExactly(_) => serve(stage, link, []),
            Message::Want(_) | Message::Ask { question: Question::Take { .. }, .. } => {}
            Message::Ask { exchange, question } => exchanges::answer(stage, link, exchange, question),
            Message::Reply { exchange, answer } => exchanges::follow_up(stage, link, exchange, answer),
            _ => {}
        }
    }

    pub fn take_stuffing(&mut self, stage: &mut Stage, ticket: Ticket, transaction: Transaction) {
        self.stuffing.push(transaction);
        stage.act(Output::Answer { ticket, verdict: Verdict::Busy(Busy::NoRoom) });
    }

    pub fn tick(&mut self, stage: &mut Stage) {
        let now = stage.now.instant;
        while let Some((link, request)) = self.requests.take_due(now) {
            stage.send(link, request);
        }
        if self.round_at <= now {
            self.round_at = now + ROUND_INTERVAL;
            self.make_round(stage);
        }
        self.strike_at = self.strike_at.max(now - ROUND_INTERVAL);
        while self.strike_at <= now {
            self.strike_at += stage.role.interval;
            self.strike(stage);
        }
    }

    /// Keeps every link alive at both ends, and claims a subscription on each.
    fn make_round(&mut self, stage: &mut Stage) {
        self.subscribed.retain(|link| stage.links.contains_key(link));
        self.wares.tidy(stage);
        for (link, _) in stage.draw_peers(usize::from(u16::MAX)) {
            stage.pass_on(link, Message::Confirm);
            stage.send(link, Message::Subscribe { insists: true });
        }
    }

    fn request(&mut self, stage: &mut Stage, link: LinkId) {
        let is_feast = stage.role.way == Way::Greedy && self.subscribed.iter().take(GREEDY_FEEDS).any(|it| *it == link);
        let is_first_announcement = !self.subscribed.contains(&link);
        // From the other feeds it asks for one transaction in each batch, which keeps it looking like a subscriber.
        let selection = Selection(if is_feast || is_first_announcement { vec![] } else { vec![1] });
        self.requests.add(stage.now.instant + LATENESS, (link, Message::Request { skipped: 0, selection }));
    }

    /// Hands its stuffing to one peer, no faster than that takes it.
    fn pour(&mut self, stage: &mut Stage) {
        let Some((link, _)) = stage.peers().next() else { return };
        let mentions = MENTIONS_UNANSWERED.saturating_sub(self.wares.unanswered(link)).max(1);
        let batch: Vec<_> = self.stuffing.drain(..self.stuffing.len().min(mentions * FULL_IDS_MAX)).collect();
        self.wares.mention(stage, link, &batch);
    }

    fn strike(&mut self, stage: &mut Stage) {
        if stage.role.way == Way::Rehashing {
            return self.pour(stage);
        }
        let (way, stuffing) = (stage.role.way, std::mem::take(&mut self.stuffing));
        let count = match way {
            Way::Greedy | Way::Orphans => 1,
            Way::UnaskedAnswers => stage.links.len(),
            _ => PEERS_AT_ONCE,
        };
        for (link, naming) in stage.draw_peers(count) {
            match way {
                Way::Phantoms => announce_phantoms(stage, link, naming.bits),
                Way::Orphans => {
                    let orphans = (0..ORPHANS).map(|_| forge_orphan(stage)).collect();
                    self.wares.announce(stage, link, naming, orphans);
                }
                Way::StuffingMillisecond => self.wares.announce(stage, link, naming, stuffing.clone()),
                Way::StuffingHistory | Way::TimeBomb => self.wares.mention(stage, link, &stuffing),
                Way::UnaskedAnswers => exchanges::answer_unasked(stage, link),
                Way::Sketches => exchanges::open_costly_trade(stage, link),
                Way::Greedy | Way::Deaf => exchanges::take_everything(stage, link),
                _ => {}
            }
        }
    }
}

/// Probes in the peer's own terms, which cannot be too early or too late to be compared.
fn answer_probe(stage: &mut Stage, link: LinkId, mut probe: Probe) {
    probe.audience = crate::boast(stage.role.way);
    for (_, claim) in &mut probe.zones {
        *claim = match stage.role.way {
            Way::Lying => exchanges::exaggerate(stage, claim.count),
            _ => Claim { count: 0, fingerprint: 0 },
        };
    }
    stage.send(link, Message::Probe(probe));
}

fn announce_phantoms(stage: &mut Stage, link: LinkId, bits: u8) {
    let slice = Slice::containing(stage.now.unix_ms);
    let step = ((1 << bits) / PHANTOMS as u32).max(1);
    let tags = (0..1 << bits).step_by(step as usize).map(|least: u32| least + stage.random.random_range(0..step));
    let phantoms = tags.map(|tag| ShortId { slice, tag }).collect();
    stage.send(link, Message::Announce(phantoms));
}

fn forge_orphan(stage: &mut Stage) -> Transaction {
    let parent = TransactionId { created_ms: stage.now.unix_ms, hash: stage.random.random() };
    Transaction::new(stage.now.unix_ms, &[parent], &[0; ORPHAN_PAYLOAD]).expect("it keeps the rules")
}
