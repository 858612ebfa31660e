//! What passes along a circuit, by which two nodes reconcile through full ones.

use super::cursor::require;
use super::format::{COUNT, NUMBER, Pair, Wire, layout};
use super::framing::CIRCUIT;
use super::{Features, Holding, Message, Source};
use crate::{Salt, Traffic};

/// One step of one circuit, on one link.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Cell {
    /// Names the circuit on this link alone. The link's dialler opens circuits with odd labels, and its listener with even ones.
    pub label: u64,
    /// What happens to it.
    pub step: Step,
}

/// What a cell does.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum Step {
    /// Extend a new circuit to another of your peers if you are full, or else be its end.
    Open(Setup),
    /// It has reached an end.
    Opened(Setup),
    /// A message from one end to the other, which must [fit a circuit](Message::fits_circuit).
    Carry(Message),
    /// So many more of those have been `passed` on. From now on, let at most `window` bytes be outstanding.
    Credit { passed: u64, window: u64 },
    /// It is over, or is refused, so many carriers away.
    Close { hops: u8 },
}

/// What one end of a circuit is told of the other. Any carrier could have made it up.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Setup {
    /// On the way out, how many more carriers there may be. On the way back, how many there have been.
    pub hops: u8,
    /// Those that the end and all carriers so far have.
    pub features: Features,
    /// The end's half of the salt of the circuit's fingerprints.
    pub salt: Salt,
    /// The end's key under that, by which its own peers see that they need no circuit to it.
    pub name: Source,
    /// A keyed hash of the links so far, by which the other end sees that it has such a circuit already.
    pub path: u64,
    /// The sum of those links' round trips.
    pub round_trip_ms: u16,
}

impl Message {
    /// Whether a circuit carries it. It has to be for comparing or pulling, so no word of a node about itself gets through.
    pub fn fits_circuit(&self) -> bool {
        match self {
            Self::Bodies { reason, .. } => reason.is_backlog(),
            Self::Holding(holding) => !matches!(**holding, Holding::Claim(_) | Holding::Kept(_) | Holding::Preview(..)),
            Self::Custody(_) => true,
            Self::Circuit(_) | Self::Check(_) | Self::Survey { .. } | Self::Surveyed(_) => false,
            _ => matches!(self.traffic(), Traffic::Probes | Traffic::Fingerprints | Traffic::Sketches),
        }
    }

    /// The message that it carries along a circuit, or else itself.
    pub fn payload(&self) -> &Self {
        match self {
            Self::Circuit(cell) => match &cell.step {
                Step::Carry(message) => message,
                _ => self,
            },
            _ => self,
        }
    }
}

impl From<Cell> for Message {
    fn from(cell: Cell) -> Self {
        Self::Circuit(Box::new(cell))
    }
}

layout!(Cell { label: NUMBER, step });
layout!(Setup { hops, features, salt, name, path, round_trip_ms });
layout! { Step, "step of a circuit":
    [0] => [Self::Open(setup)] setup;
    [1] => [Self::Opened(setup)] setup;
    [2] => [Self::Carry(message)] message: CARRIED;
    [3] => [Self::Credit { passed, window }] passed: COUNT, window: COUNT;
    [4] => [Self::Close { hops }] hops;
}

/// Cells within cells could be deep enough to overflow the stack.
const CARRIED: Pair<Message> = Pair(Wire::write, |input| {
    require(input.rest.first() != Some(&CIRCUIT), "message in a cell")?;
    input.get()
});
