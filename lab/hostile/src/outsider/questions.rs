//! Attacks on the question that a node asks its peers before a 404.

use rand::Rng;
use tidewire_protocol::wire::{HalfId, Inquiry, Proof, Remark, Terms, Topic, Word};
use tidewire_protocol::{LinkId, Message};
use tidewire_transaction::Slice;

use crate::stage::Stage;

/// As far and as long as a question can be forwarded.
const GREEDY_TERMS: Terms = Terms { fuel: 1 << 40, within_ms: 1 << 40, is_sole_source: true };
/// How many peers get each question that it is asked.
const LOOPED_TO: usize = 4;
/// It asks about slices that hold something, since those cost a look-up.
const HISTORY_MS: u64 = 10_000;

/// The largest question there is, and the largest fetch.
pub(super) fn flood(stage: &mut Stage, link: LinkId) {
    let now_ms = stage.now.unix_ms;
    let draw = |_| {
        let slice = Slice::containing(now_ms.saturating_sub(stage.random.random_range(0..HISTORY_MS)));
        HalfId { slice, prefix: stage.random.random() }
    };
    let mut ids = Vec::from_iter((0..Inquiry::IDS_MAX).map(draw));
    ids.sort_unstable();
    send(stage, link, Inquiry::Fetch(ids[..Inquiry::FETCHED_MAX].to_vec()));
    let wave = stage.random.random();
    send(stage, link, Inquiry::Ask { wave, terms: GREEDY_TERMS, topic: Topic::Ids(ids) });
}

/// Sends a question on to others and back to its sender, and lies about it in one way on each link.
pub(super) fn react(stage: &mut Stage, link: LinkId, inquiry: Inquiry) {
    let Inquiry::Ask { wave, topic, .. } = inquiry else { return };
    for to in stage.draw_peers(LOOPED_TO).into_iter().map(|(other, _)| other).chain([link]) {
        send(stage, to, Inquiry::Ask { wave, terms: GREEDY_TERMS, topic: topic.clone() });
    }
    let count = if let Topic::Ids(ids) = &topic { ids.len() as u16 } else { 0 };
    let false_yes = (0..count).map(|index| (index, Remark::Held(Proof(stage.random.random())))).collect();
    let (word, remarks) = match link.0 % 4 {
        0 => (Word::Sure, false_yes),
        1 => (Word::Pending, Vec::new()),
        2 => (Word::Unable, Vec::new()),
        _ => return,
    };
    send(stage, link, Inquiry::Reply { wave, word, remarks });
}

fn send(stage: &mut Stage, link: LinkId, inquiry: Inquiry) {
    stage.send(link, Message::Inquiry(Box::new(inquiry)));
}
