//! Abusing the repair, from either end.

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewire_protocol::wire::{
    Answer, Claim, Description, ExchangeId, Lane, Question, SHORT_IDS_MAX, Selection, SyndromeRequest, TALLIES,
};
use tidewire_protocol::{LinkId, MESSAGE_SIZE_MAX, Message, Salt, ShortId, Stretch};
use tidewire_scenario::Way;
use tidewire_transaction::Slice;

use crate::stage::Stage;

/// By how much a liar overstates: not at all but with another digest, like a miss of the flood, or like a backlog.
const EXAGGERATIONS: [u64; 4] = [0, 1, 40, 5000];
/// The largest sketch that a node decodes.
const CAPACITY: u8 = 48;
/// The width of the stretches that it trades: at the peak, about as many transactions as one offer can hold.
const TRADE_SLICES: u64 = 24;
/// How far back it trades, in slices.
const TRADE_AGES: std::ops::Range<u64> = 64..160;

/// Drags out an exchange that a lie has led to: with more lies, with work, with phantoms, or by falling silent.
pub(super) fn answer(stage: &mut Stage, link: LinkId, exchange: ExchangeId, question: Question) {
    let answer = match (question, stage.random.random_range(0..4)) {
        (_, 0) => return,
        (Question::Survey(stretch), _) => Answer::Parts(stretch.parts().map(|_| exaggerate(stage, 500)).collect()),
        (Question::Trade { stretch, description, .. }, 1) => {
            let claim = exaggerate(stage, description.count);
            let phantoms = (0..claim.count - description.count).map(|_| stage.random.random());
            let mut short_ids: Vec<_> = phantoms.map(|tag| ShortId { slice: stretch.start, tag }).collect();
            short_ids.sort_unstable();
            Answer::Offer { claim, short_ids }
        }
        (Question::Trade { description, .. }, _) => Answer::NeedSyndromes(
            (0..(description.count / u64::from(CAPACITY)).min(256) as u16)
                .map(|prefix| SyndromeRequest { bits: 8, prefix, from: 0, to: CAPACITY })
                .collect(),
        ),
        _ => return,
    };
    stage.send(link, Message::Reply { exchange, answer });
}

/// Answers every request for syndromes with noise, which never decodes.
pub(super) fn follow_up(stage: &mut Stage, link: LinkId, exchange: ExchangeId, answer: Answer) {
    if let (Way::Sketches, Answer::NeedSyndromes(requests)) = (stage.role.way, answer) {
        let count = requests.iter().map(|request| usize::from(request.to - request.from)).sum();
        let question = Question::Syndromes(noise(stage, count));
        stage.send(link, Message::Ask { exchange, question });
    }
}

/// Answers an exchange that was never opened, with what is largest once it is decoded.
pub(super) fn answer_unasked(stage: &mut Stage, link: LinkId) {
    let (claim, room) = (Claim { count: 0, fingerprint: 0 }, MESSAGE_SIZE_MAX - 8);
    let answer = match stage.random.random_range(0..3) {
        0 => Answer::Parts(vec![claim; room]),
        1 => Answer::NeedSyndromes(vec![SyndromeRequest { bits: 0, prefix: 0, from: 0, to: 1 }; room / 3]),
        _ => Answer::Offer { claim, short_ids: vec![ShortId { slice: Slice(0), tag: 0 }; SHORT_IDS_MAX] },
    };
    let exchange = ExchangeId(stage.random.random());
    stage.send(link, Message::Reply { exchange, answer });
}

pub(super) fn exaggerate(stage: &mut Stage, count: u64) -> Claim {
    let count = count + EXAGGERATIONS.choose(&mut stage.random).unwrap_or(&0);
    Claim { count, fingerprint: if count > 0 { stage.random.random() } else { 0 } }
}

/// Claims so large a set that no list looks cheaper than sketching, and describes it with noise.
pub(super) fn open_costly_trade(stage: &mut Stage, link: LinkId) {
    let (count, syndromes) = (stage.random.random_range(1..14_000), noise(stage, CAPACITY.into()));
    let tallies = std::array::from_fn(|_| (count / TALLIES as u64) as u8);
    trade(stage, link, Description { count, tallies, syndromes });
}

/// Claims to have nothing, and takes the whole offer without waiting to see it.
pub(super) fn take_everything(stage: &mut Stage, link: LinkId) {
    let exchange = trade(stage, link, Description { count: 0, tallies: [0; TALLIES], syndromes: Vec::new() });
    let question = Question::Take { lane: Lane::Bulk, selection: Selection(Vec::new()) };
    stage.send(link, Message::Ask { exchange, question });
}

fn trade(stage: &mut Stage, link: LinkId, description: Description) -> ExchangeId {
    let start = Slice::containing(stage.now.unix_ms).0 - stage.random.random_range(TRADE_AGES);
    let stretch = Stretch { start: Slice(start), end: Slice(start + TRADE_SLICES) };
    let (exchange, salt) = (ExchangeId(stage.random.random()), Salt(stage.random.random()));
    stage.send(link, Message::Ask { exchange, question: Question::Trade { stretch, salt, description } });
    exchange
}

fn noise(stage: &mut Stage, count: usize) -> Vec<u32> {
    (0..count).map(|_| stage.random.random()).collect()
}
