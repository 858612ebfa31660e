//! Playing a full node, with as many far ends behind it as its peers will take.

use rand::Rng;
use tidewire_protocol::wire::{Cell, Echo, Features, Outcome, Reason, Setup, Source, Step};
use tidewire_protocol::{LinkId, Message, Output, Salt};

use super::{forge_orphan, repair};
use crate::stage::{Opener, Stage};

/// What one initiative opens on each link. At the usual pace that is five times what a link is allowed.
const OPENED_AT_ONCE: usize = 4;
const ORPHANS_MAX: u64 = 64;

/// Opens circuits, and along each claims the newest slices, asks for work, or pulls everything.
pub(super) fn open(stage: &mut Stage, link: LinkId) {
    stage.send(link, Message::Full(1));
    let abuses = [repair::claim_newest, repair::ask_for_work, repair::take_everything];
    for _ in 0..OPENED_AT_ONCE {
        let label = stage.random.random::<u64>() << 1 | u64::from(stage.links[&link].opener != Opener::Peer);
        let (step, abuse) = (Step::Open(make_up_end(stage)), abuses[stage.random.random_range(0..abuses.len())]);
        stage.send(link, Cell { label, step }.into());
        along(stage, label, |stage| abuse(stage, link));
    }
}

/// Answers for every far end: that it agrees or has nothing, and to a pull with orphans. It never returns credit.
pub(super) fn react(stage: &mut Stage, link: LinkId, Cell { label, step }: Cell) {
    let answers = match step {
        Step::Open(_) => vec![Step::Opened(make_up_end(stage))],
        Step::Carry(Message::Probe(probe)) => {
            let zones = probe.zones.iter().map(|&(query, _)| repair::describe(stage, link, query)).collect();
            vec![Step::Carry(Message::Echo(Echo { unix_ms: 2 * probe.unix_ms, report: crate::BOAST, zones }))]
        }
        Step::Carry(Message::Pull(pull)) => {
            let transactions = (0..pull.limit.min(ORPHANS_MAX)).map(|_| forge_orphan(stage, link)).collect();
            let end = Message::PullEnd(vec![Outcome::Truncated; pull.slices.len()]);
            [Message::Bodies { reason: Reason::Pulled, transactions }, end].map(Step::Carry).into()
        }
        _ => Vec::new(),
    };
    answers.into_iter().for_each(|step| stage.send(link, Cell { label, step }.into()));
}

fn make_up_end(stage: &mut Stage) -> Setup {
    let (salt, name, path, round_trip_ms) = stage.random.random();
    Setup { hops: u8::MAX, features: Features::ALL, salt: Salt(salt), name: Source(name), path, round_trip_ms }
}

/// Puts into cells what `speak` sends.
fn along(stage: &mut Stage, label: u64, speak: impl FnOnce(&mut Stage)) {
    let before = stage.outputs.len();
    speak(stage);
    for output in stage.outputs.range_mut(before..) {
        if let Output::Send { message, .. } = output {
            *message = Cell { label, step: Step::Carry(std::mem::replace(message, Message::KeepAlive)) }.into();
        }
    }
}
