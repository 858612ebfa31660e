//! Ways for a node to misbehave.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use tidewire_protocol::wire::{
    Check, Description, Echo, Fingerprint, Held, Landmark, Landmarks, Naming, Outcome, Page, Parts, Pull, Reason,
    Replay, SliceFingerprint,
};
use tidewire_protocol::{Message, Salt};
use tidewire_transaction::{Slice, TransactionId};

use crate::network::Network;

/// Messages that a story has kept, with their addressees.
pub type Kept = Rc<RefCell<VecDeque<(usize, Message)>>>;

pub fn behave(_to: usize, message: Message) -> Option<Message> {
    Some(message)
}

/// Says that it has nothing to pass on, which leaves delivery to the repair.
pub fn never_announce(_to: usize, message: Message) -> Option<Message> {
    match message {
        Message::Announce(_) | Message::Bodies { reason: Reason::Pushed { .. }, .. } => Some(Message::KeepAlive),
        other => Some(other),
    }
}

/// Pulls nothing, which leaves delivery to the flood.
pub fn never_pull(_to: usize, message: Message) -> Option<Message> {
    match message {
        Message::Pull(pull) => Some(Message::Pull(Pull { limit: 0, ..pull })),
        Message::Replay(step) if matches!(*step, Replay::AskLandmarks { .. }) => None,
        other => Some(other),
    }
}

/// Pulls nothing, and answers no announcement either.
pub fn stay_mute(to: usize, message: Message) -> Option<Message> {
    never_pull(to, message).filter(|message| !matches!(message, Message::Request { .. } | Message::Ack { .. }))
}

/// Never sends a body, nor says that none will come.
pub fn withhold_bodies(_to: usize, message: Message) -> Option<Message> {
    (!is_delivery(&message)).then_some(message)
}

/// Whether a message brings bodies, or must stay behind those that do.
pub fn is_delivery(message: &Message) -> bool {
    matches!(message.payload(), Message::Bodies { .. }) || follows_bodies(message.payload())
}

// The next four are all that a story needs to know of how a backlog is fetched. `Message::is_backlog` picks its bodies.

/// Whether a message asks for bodies that the flood has not brought.
pub fn asks_for_backlog(message: &Message) -> bool {
    matches!(message, Message::Pull(_))
        || matches!(message, Message::Replay(step) if matches!(**step, Replay::Get { .. }))
}

/// Whether a message is part of the answer to that.
pub fn answers_for_backlog(message: &Message) -> bool {
    message.is_backlog() || follows_bodies(message)
}

/// Whether a message ends such an answer, and so cannot overtake its bodies.
pub fn follows_bodies(message: &Message) -> bool {
    matches!(message, Message::PullEnd(_))
}

/// If a message ends such an answer, what a peer that refuses would send in its place.
pub fn as_refusal(message: &Message) -> Option<Message> {
    match message {
        Message::PullEnd(outcomes) => Some(Message::PullEnd(vec![Outcome::Refused; outcomes.len()])),
        &Message::Bodies { reason: reason @ Reason::Replayed { is_last: true }, .. } => {
            Some(Message::Bodies { reason, transactions: Vec::new() })
        }
        _ => None,
    }
}

impl Network {
    /// Keeps a copy of some of a node's messages.
    pub fn overhear(&mut self, node: usize, is_wanted: impl Fn(usize, &Message) -> bool + 'static) -> Kept {
        let (kept, copies) = pair();
        self.intercept(node, move |to, message| {
            copies.borrow_mut().extend(is_wanted(to, &message).then(|| (to, message.clone())));
            Some(message)
        });
        kept
    }

    /// Holds some of a node's messages back, and leaves the rest to an interceptor.
    pub fn hold_back(
        &mut self,
        node: usize,
        is_held: impl Fn(usize, &Message) -> bool + 'static,
        interceptor: fn(usize, Message) -> Option<Message>,
    ) -> Kept {
        let (kept, held) = pair();
        self.intercept(node, move |to, message| {
            if !is_held(to, &message) {
                return interceptor(to, message);
            }
            held.borrow_mut().push_back((to, message));
            None
        });
        kept
    }

    /// Sends what has been held back so far.
    pub fn release(&mut self, node: usize, held: &Kept) {
        held.take().into_iter().for_each(|(to, message)| self.forge(node, to, message));
    }

    /// Restarts a node, to learn from its greeting how it wants transactions named.
    pub fn learn_naming(&mut self, node: usize) -> Naming {
        let greetings = self.overhear(node, |_, message| matches!(message, Message::Hello(_)));
        self.restart(node);
        self.run_for(crate::seconds(2));
        self.intercept(node, behave);
        naming_in(&greetings)
    }

    /// A node agrees with no probe, and in every range it claims a false hash, and so many more than it holds.
    /// Its landmarks are false too.
    pub fn lie(&mut self, node: usize, surplus: u64) {
        let now_ms = self.now_ms();
        self.lie_in_comparisons(node, surplus, move |message| false_landmarks(now_ms, message));
    }

    /// The same, with no other lie than what `also` makes of each message.
    pub fn lie_in_comparisons(&mut self, node: usize, surplus: u64, also: impl Fn(Message) -> Message + 'static) {
        let falsify = move |it: &mut Fingerprint| *it = Fingerprint { count: it.count + surplus, hash: 1 };
        self.make_contrary(node);
        self.intercept(node, move |_, mut message| {
            if let Message::Echo(Echo { zones: answers, .. }) | Message::Parts(answers) = &mut message {
                answers.iter_mut().for_each(|parts| match parts {
                    Parts::Ranges(ranges) => ranges.iter_mut().for_each(falsify),
                    Parts::Busy(ranges) => ranges.iter_mut().for_each(|(range, _)| falsify(range)),
                    Parts::Counts(counts) => counts.iter_mut().for_each(|count| *count += surplus),
                    Parts::Slices(slices) => slices.iter_mut().for_each(|slice| falsify(&mut slice.whole)),
                    Parts::Same | Parts::Refused => {}
                });
            }
            Some(also(message))
        });
    }
}

/// Turns any sample of a log into one of a backlog that does not exist, stamped in the minute before this time.
pub fn false_landmarks(now_ms: u64, message: Message) -> Message {
    if !matches!(&message, Message::Replay(step) if matches!(**step, Replay::Landmarks(_) | Replay::NoLandmarks)) {
        return message;
    }
    let landmark = |at: u64| {
        let id = TransactionId { created_ms: now_ms - 60_000 + 400 * at, hash: [0; 32] };
        Landmark { position: 2048 * at, weight: 4, id }
    };
    let landmarks = (0..Landmarks::MAX as u64).map(landmark).collect();
    Replay::Landmarks(Landmarks { free_places: u8::MAX, start: 0, landmarks }).into()
}

/// What the first of these greetings asks for.
pub fn naming_in(greetings: &Kept) -> Naming {
    let naming =
        |(_, message): &(usize, Message)| if let Message::Hello(it) = message { Some(it.naming) } else { None };
    greetings.borrow().iter().find_map(naming).expect("it has greeted")
}

/// Claims a million transactions in the slices of a minute ago.
pub fn false_offer(now_ms: u64) -> Message {
    let claim = SliceFingerprint { whole: Fingerprint { count: 10_000, hash: 1 }, sample: 1, is_in_flight: false };
    Message::Offer((0..100).map(|at| (Slice(Slice::containing(now_ms - 60_000).0 + at), claim)).collect())
}

/// Asks for so many of the transactions of the 16 s up to this time, as one that has none of them would.
pub fn pull_everything(until_ms: u64, limit: u64) -> Message {
    let (last, nothing) = (Slice::containing(until_ms).0, Description::Filter(Page::default(), Vec::new()));
    let slices =
        (last + 1 - Pull::SLICES_MAX as u64..=last).map(|it| Held { slice: Slice(it), description: nothing.clone() });
    Message::Pull(Pull { limit, insists: true, salt: Salt([1, 2]), slices: slices.collect() })
}

fn pair() -> (Kept, Kept) {
    let kept = Kept::default();
    (kept.clone(), kept)
}

/// It refuses to name what a peer lacks, and gives no claim or sample.
pub fn name_nothing(_to: usize, message: Message) -> Option<Message> {
    let Message::Check(check) = message else { return Some(message).filter(|it| !matches!(it, Message::Holding(_))) };
    let refusal = match *check {
        Check::Named(outcomes, _) => Check::Named(vec![Outcome::Refused; outcomes.len()], Vec::new()),
        other => other,
    };
    Some(Message::Check(Box::new(refusal)))
}
