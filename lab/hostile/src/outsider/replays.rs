//! Abusing the replay of logs, from either end.

use rand::Rng;
use tidewire_protocol::wire::{Landmark, Landmarks, List, Listed, Name, Reason, Replay};
use tidewire_protocol::{LinkId, Message, Salt, SliceRange};
use tidewire_scenario::Way;
use tidewire_transaction::{Slice, TransactionId};

use crate::stage::{Stage, is_even};

/// Its false backlog is stamped so long ago, one landmark in each slice.
const BACKLOG_AGE_MS: u64 = 12_000;

pub(super) fn react(stage: &mut Stage, link: LinkId, step: Replay) {
    let answer = match (stage.role.way, step) {
        (Way::Lying, Replay::AskLandmarks { .. }) => Replay::Landmarks(make_up_landmarks(stage)).into(),
        (_, Replay::AskLandmarks { .. }) => Replay::NoLandmarks.into(),
        (_, Replay::List(list)) => Replay::Listed(make_up_list(stage, &list)).into(),
        // On half of its links it stalls, and on the others it answers at once, with nothing.
        (_, Replay::Get { .. }) if !is_even(link) => {
            Message::Bodies { reason: Reason::Replayed { is_last: true }, transactions: Vec::new() }
        }
        _ => return,
    };
    stage.send(link, answer);
}

/// Asks for a sample of the whole log. That also makes the peer ask for the attacker's.
pub(super) fn ask_for_landmarks(stage: &mut Stage, link: LinkId) {
    stage.send(link, Replay::AskLandmarks { from: 0, since: Slice(0) }.into());
}

/// Asks for the longest list of a stamp that nothing has, so that the peer goes through all that it is willing to.
pub(super) fn ask_for_work(stage: &mut Stage, link: LinkId) {
    ask_for_landmarks(stage, link);
    list(stage, link, SliceRange::of_slice(Slice(1)));
}

/// Takes a follower's place, and asks for as much as one get can.
pub(super) fn take_everything(stage: &mut Stage, link: LinkId) {
    let serial = list(stage, link, SliceRange { start: Slice(0), end: SliceRange::END_MAX });
    stage.send(link, Replay::Get { serial, offset: 0, wanted: vec![u8::MAX; Replay::GET_MAX / 8] }.into());
}

/// Returns its serial number.
fn list(stage: &mut Stage, link: LinkId, stamps: SliceRange) -> u64 {
    let (serial, salt, most) = (stage.random.random(), Salt(stage.random.random()), Listed::NAMES_MAX as u64);
    stage.send(link, Replay::List(List { serial, from: 0, stamps, most, salt, insists: true }).into());
    serial
}

fn make_up_landmarks(stage: &mut Stage) -> Landmarks {
    let landmark = |at: u64| {
        let id =
            TransactionId { created_ms: stage.now.unix_ms - BACKLOG_AGE_MS + 64 * at, hash: stage.random.random() };
        Landmark { position: 4096 * at, weight: 8, id }
    };
    Landmarks { free_places: u8::MAX, start: 0, landmarks: (0..Landmarks::MAX as u64).map(landmark).collect() }
}

/// As many names as were asked for, of a log that never ends.
fn make_up_list(stage: &mut Stage, &List { serial, from, stamps, most, .. }: &List) -> Listed {
    let slice = Slice::containing(stage.now.unix_ms - BACKLOG_AGE_MS).max(stamps.start);
    let count = most.min(Listed::NAMES_MAX as u64);
    let names = (0..count).map(|_| Name { slice, tag: stage.random.random::<u64>() >> 24 }).collect();
    let next = from.saturating_add(count);
    Listed { serial, next, newer_from: next, is_at_end: false, is_replaying: true, bytes: 400 * count, names }
}
