//! One round of BIP 330 after another, on one link.
//!
//! The end that dialled asks for a sketch of what the other has learned since the last round, and compares it with what
//! it has learned itself. A sketch that is too small is doubled once. If that fails too, both ends announce everything.

use std::cmp::Ordering;

use super::message::{Message, Number};

/// The estimate for a link's first round, as in Bitcoin Core.
const FIRST_Q: f64 = 0.25;

pub(super) struct Reconciliation {
    /// The last difference beyond the gap in sizes, as a share of the smaller set.
    q: f64,
    is_running: bool,
    syndromes: usize,
    is_extended: bool,
    /// The two sets as of this round. Only the asking end has the other's.
    ours: Vec<Number>,
    theirs: Vec<Number>,
}

impl Default for Reconciliation {
    fn default() -> Self {
        Self { q: FIRST_Q, is_running: false, syndromes: 0, is_extended: false, ours: Vec::new(), theirs: Vec::new() }
    }
}

/// The asking end.
impl Reconciliation {
    pub fn start(&mut self, size: usize, margin_percent: u16) -> Option<Message> {
        let was_running = std::mem::replace(&mut self.is_running, true);
        (!was_running).then_some(Message::RequestSketch { size, q: self.q * (1.0 + f64::from(margin_percent) / 100.0) })
    }

    pub fn sketched(&mut self, syndromes: usize, ours: Vec<Number>, theirs: Vec<Number>) -> Vec<Message> {
        (self.syndromes, self.is_extended, self.ours, self.theirs) = (syndromes, false, ours, theirs);
        self.decode()
    }

    pub fn extended(&mut self, syndromes: usize) -> Vec<Message> {
        (self.syndromes, self.is_extended) = (self.syndromes + syndromes, true);
        self.decode()
    }

    fn decode(&mut self) -> Vec<Message> {
        let (only_ours, only_theirs) = differences(&self.ours, &self.theirs);
        let is_decoded = only_ours.len() + only_theirs.len() <= self.syndromes;
        if !is_decoded && !self.is_extended {
            return vec![Message::RequestExtension];
        }
        // The announcements that follow a failure show the difference just as well.
        let smaller = self.ours.len().min(self.theirs.len());
        if smaller > 0 {
            self.q = 2.0 * only_ours.len().min(only_theirs.len()) as f64 / smaller as f64;
        }
        self.is_running = false;
        self.theirs = Vec::new();
        let ours = std::mem::take(&mut self.ours);
        match is_decoded {
            true => vec![Message::Difference(Some(only_theirs)), Message::Announce(only_ours)],
            false => vec![Message::Difference(None), Message::Announce(ours)],
        }
    }
}

/// The answering end.
impl Reconciliation {
    pub fn sketch(&mut self, ours: Vec<Number>, size: usize, q: f64) -> Message {
        self.syndromes = ours.len().abs_diff(size) + (q * ours.len().min(size) as f64) as usize + 1;
        self.ours = ours;
        Message::Sketch { syndromes: self.syndromes, set: self.ours.clone() }
    }

    pub fn extend(&self) -> Message {
        Message::Extension { syndromes: self.syndromes }
    }

    pub fn finish(&mut self, lacking: Option<Vec<Number>>) -> Message {
        let ours = std::mem::take(&mut self.ours);
        Message::Announce(lacking.unwrap_or(ours))
    }
}

/// What only the one, and only the other, of two ascending sets has.
fn differences(mut one: &[Number], mut other: &[Number]) -> (Vec<Number>, Vec<Number>) {
    let (mut only_one, mut only_other) = (Vec::new(), Vec::new());
    while let (Some(first), Some(second)) = (one.first(), other.first()) {
        match first.cmp(second) {
            Ordering::Less => only_one.extend(one.split_off_first()),
            Ordering::Greater => only_other.extend(other.split_off_first()),
            Ordering::Equal => (one, other) = (&one[1..], &other[1..]),
        }
    }
    ([&only_one, one].concat(), [&only_other, other].concat())
}
