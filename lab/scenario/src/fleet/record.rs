//! What one machine of a fleet knows of a run. It holds facts and no verdict, since no machine knows enough for one.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::{Fleet, Holdings};
use crate::checker::Finding;
use crate::report::{Answers, Readings};
use crate::{Answer, Measurements, Submission};

const ACCEPTED: u8 = b'+';
const NOT_ACCEPTED: u8 = b'-';
/// A longer run keeps only some of its seconds.
const SECONDS_MAX: u64 = 600;

/// One machine's result. All but its ending is built from [`Note`]s, so a machine that keeps those can lose power.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Record {
    /// The run.
    pub fleet: Fleet,
    /// This machine's place among the hosts.
    pub machine: usize,
    /// When it was away.
    pub outages: Vec<Outage>,
    /// For each partition that had to heal before the end, the cursor at which each node's log ended at that time.
    #[serde(skip)]
    pub ends_at_heal: BTreeMap<(usize, usize), Option<String>>,
    /// What the clients were told: a sign for each of this machine's submissions, in the order of the load.
    pub(crate) told: String,
    pub(crate) answers: Answers,
    /// Only those for transactions that are timed.
    pub(crate) attempts: Vec<Attempt>,
    pub(crate) reads: Vec<Read>,
    /// For each of its nodes, the bytes that it has said OK to.
    #[serde(skip)]
    accepted_bytes: Vec<u64>,
    /// The same when its last outage ended.
    pub(crate) accepted_before_restart: Vec<u64>,
    pub(crate) marks: Vec<(Mark, Vec<u64>)>,
    pub(crate) seconds: Vec<Second>,
    /// By the second that they end with.
    pub(crate) readings: BTreeMap<u64, Readings>,
    /// When it was last known to be running.
    #[serde(skip)]
    last_seen_at: Duration,
    pub(crate) findings: Vec<Finding>,
    /// What it found in the end.
    pub ending: Ending,
}

/// Something that a machine must not forget.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "their contents say it")]
pub enum Note {
    /// The command was started again at this time.
    Restarted(Duration),
    /// And its clients went on from this time.
    Resumed(Duration),
    Attempt {
        attempt: Attempt,
        size: u64,
        is_sampled: bool,
    },
    Read(Read),
    Second(Second),
    Readings(u64, Readings),
    Mark(Mark),
    EndAtHeal {
        heal: usize,
        node: usize,
        cursor: Option<String>,
    },
    Finding(Finding),
}

/// A time for which a machine was down.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outage {
    /// Its last sign of life, a second or less before.
    pub from: Duration,
    /// When the command was started again.
    pub until: Duration,
    /// When its nodes answered, and its clients went on.
    pub resumed_at: Duration,
}

/// A submission and its answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    pub(crate) number: usize,
    pub(crate) node: usize,
    pub(crate) sent_ms: u64,
    pub(crate) answered_ms: u64,
    pub(crate) answer: Answer,
}

/// A question to a node, and whether it got its answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Read {
    pub kind: ReadKind,
    pub node: usize,
    pub asked_ms: u64,
    pub ended_ms: u64,
    pub is_answered: bool,
}

/// What a node is asked for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadKind {
    /// A transaction that nobody has made. The answer is 404.
    Absent,
    /// The digest of a recent second.
    Digest,
}

impl ReadKind {
    /// Both.
    pub const ALL: [Self; 2] = [Self::Absent, Self::Digest];
}

/// How many transactions a machine's nodes say that they hold. It is only drawn, and never judged.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Second {
    pub second: u64,
    pub held_sum: u64,
    pub held_least: u64,
}

/// The running totals at one of the [marks](Fleet::marks).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// Which.
    pub at: Duration,
    /// A node, and the bytes that it has received and sent since the load began or the machine restarted. On a real
    /// network those are its own nodes. Otherwise they are any, over the links that its own nodes dialled.
    pub traffic: Vec<(usize, u64, u64)>,
    /// How many transactions each of its own nodes says that it holds.
    pub held: Vec<u64>,
}

/// What a machine finds out after the deadline.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Ending {
    /// The [fingerprint](crate::Checker::fingerprint) of the load that it made.
    pub load: u64,
    /// What its nodes hold.
    pub holdings: Holdings,
    /// For each of the [heals](Fleet::heals), the nodes that admitted some of its backlog after the time allowed.
    pub unhealed: Vec<Vec<usize>>,
    /// When it heard nothing from the other side of a real partition.
    pub silence: Option<Range<Duration>>,
    /// After an outage, how many transactions each of its nodes came back with, and their bytes.
    pub recovered: Vec<(u64, u64)>,
    /// For each transaction that is timed, in the order of the load.
    pub arrivals: Vec<Arrivals>,
    /// From the start of its nodes until all were ready and linked, if they were before the load began.
    pub linked_after: Option<Duration>,
    /// For each of the [first faults](Fleet::first_faults), one for each of its nodes.
    pub catch_ups: Vec<Vec<CatchUp>>,
    /// One for each of its nodes.
    pub trails: Vec<Trail>,
    /// How many bodies were checked against their IDs.
    pub bodies: u64,
    /// How its clock stands to the first machine's, if that ever answered.
    pub clock: Option<ClockReading>,
    /// The bytes of TCP/IP headers that came from other machines, for each byte that they carried.
    pub header_share: Option<f64>,
    /// Over its own nodes and the whole run.
    pub measurements: Measurements,
}

/// Of each group of a machine's nodes that the faults treat alike, the last to admit a transaction, and how many
/// milliseconds after its making it did so, if ever.
pub type Arrivals = Vec<(usize, Option<u32>)>;

/// What a node has admitted of the timed transactions that were made before a fault ended.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatchUp {
    /// How many.
    pub count: usize,
    /// When the last.
    pub last_ms: u64,
}

/// How the [traced](crate::Checker::traced) transactions came to one node.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trail {
    /// The start of its key.
    pub key: u64,
    /// For each that it remembers.
    pub steps: Vec<Option<Step>>,
}

/// The last step of a transaction's way to a node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    /// When the node admitted it.
    pub at_ms: u64,
    /// The start of the sender's key, unless that was a client.
    pub from: Option<u64>,
    /// Or else the flood brought it.
    pub is_repaired: bool,
}

impl Step {
    pub(crate) fn at(self) -> Duration {
        Duration::from_millis(self.at_ms)
    }
}

/// The clock is ahead by an amount between these two.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct ClockReading {
    pub least_ms: f64,
    pub most_ms: f64,
}

impl Record {
    /// The record of a machine that has seen nothing yet.
    pub fn new(fleet: Fleet, machine: usize) -> Self {
        Self {
            accepted_bytes: vec![0; fleet.nodes_of(machine).len()],
            fleet,
            machine,
            outages: Vec::new(),
            ends_at_heal: BTreeMap::new(),
            told: String::new(),
            answers: Answers::default(),
            attempts: Vec::new(),
            reads: Vec::new(),
            accepted_before_restart: Vec::new(),
            marks: Vec::new(),
            seconds: Vec::new(),
            readings: BTreeMap::new(),
            last_seen_at: Duration::ZERO,
            findings: Vec::new(),
            ending: Ending::default(),
        }
    }

    /// Takes in the next note.
    pub fn note(&mut self, note: Note) {
        match note {
            Note::Restarted(until) => {
                self.outages.push(Outage { from: self.last_seen_at.min(until), until, resumed_at: until });
                self.last_seen_at = until;
                self.accepted_before_restart = self.accepted_bytes.clone();
            }
            Note::Resumed(at) => self.outages.last_mut().into_iter().for_each(|outage| outage.resumed_at = at),
            Note::Attempt { attempt, size, is_sampled } => {
                self.answers.count(attempt.answer);
                self.attempts.extend(is_sampled.then_some(attempt));
                if attempt.answer == Answer::Accepted {
                    self.accept(attempt, size);
                }
            }
            Note::Read(read) => self.reads.push(read),
            Note::Second(second) => {
                self.last_seen_at = Duration::from_secs(second.second);
                self.seconds.extend(self.keeps(second.second).then_some(second));
            }
            Note::Readings(second, readings) => self.readings.extend(self.keeps(second).then_some((second, readings))),
            Note::Mark(mark) => self.marks.push((mark, self.accepted_bytes.clone())),
            Note::EndAtHeal { heal, node, cursor } => _ = self.ends_at_heal.insert((heal, node), cursor),
            Note::Finding(finding) => finding.add_to(&mut self.findings),
        }
    }

    /// Completes it.
    pub fn ended(self, ending: Ending) -> Self {
        Self { ending, ..self }
    }

    /// Whether the client of this machine's submission with this number was ever told OK.
    pub(crate) fn was_accepted(&self, number: usize) -> bool {
        self.told.as_bytes().get(number) == Some(&ACCEPTED)
    }

    pub(crate) fn readings_under_load(&self) -> BTreeMap<u64, Readings> {
        let seconds = self.readings.range(..=self.fleet.scenario.load_end().as_secs());
        seconds.map(|(&second, readings)| (second, readings.clone())).collect()
    }

    fn keeps(&self, second: u64) -> bool {
        second.is_multiple_of(self.fleet.scenario.deadline().as_secs().div_ceil(SECONDS_MAX))
    }

    fn accept(&mut self, Attempt { number, node, .. }: Attempt, size: u64) {
        self.accepted_bytes[node - self.fleet.nodes_of(self.machine).start] += size;
        let missing = (number + 1).saturating_sub(self.told.len());
        self.told.extend(std::iter::repeat_n(char::from(NOT_ACCEPTED), missing));
        self.told.replace_range(number..=number, char::from(ACCEPTED).encode_utf8(&mut [0]));
    }
}

impl Note {
    /// A client has had an answer.
    pub fn answered(fleet: &Fleet, now: Duration, submission: &Submission, answer: Answer) -> Self {
        let Submission { node, number, sent_at, ref transaction, .. } = *submission;
        let [sent_ms, answered_ms] = [sent_at, now].map(|time| time.as_millis() as u64);
        Self::Attempt {
            attempt: Attempt { number, node, sent_ms, answered_ms, answer },
            size: transaction.size() as u64,
            is_sampled: fleet.is_sampled(transaction.id()),
        }
    }
}
