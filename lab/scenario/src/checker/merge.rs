//! From the records of a [fleet](crate::fleet)'s machines to the report that one checker would have given.
//!
//! The load is made again, and a fresh checker is told what the records say. What is owed to every node is what some
//! client was told, so nodes that agree with each other prove nothing. Only the transactions that are timed are given
//! an acceptance, which leaves the others out of every distribution and in everything else.

mod cut;
mod figures;
mod machines;
mod phases;
mod reads;
mod routes;
#[cfg(test)]
mod tests;

use fixedbitset::FixedBitSet;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::{Acceptance, Checker, Entry, Latest, Rule};
use crate::fleet::{self, Attempt, Fleet, Holding, Record};
use crate::report::{Outcome, Report, Verdict};
use crate::{ANSWER_TIMEOUT, Answer, Clients, Submission};
use cut::Cut;

/// A partition may take this long to come into force on every path.
const CUT_SLACK: Duration = Duration::from_secs(3);
/// A verdict names only so many machines.
const NAMED_MAX: usize = 8;

/// Why records cannot be merged.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum MergeError {
    #[error("there are no results")]
    Empty,
    #[error("machine {0} was given another scenario, start or list of hosts than machine {1}")]
    Disagreement(usize, usize),
    #[error("there are two results from machine {0}")]
    Twice(usize),
    #[error("the result of machine {0} names nodes or a machine that the run does not have")]
    Damaged(usize),
    #[error("machine {0} made another load than this program does. Merge with the build that made the run")]
    OtherLoad(usize),
    #[error("the results' scenario is not valid: {0}")]
    Scenario(#[from] crate::ScenarioError),
}

/// Judges a run by its machines' records.
pub fn merge(records: &[Record]) -> Result<Report, MergeError> {
    let mut merge = Merge::new(records)?;
    merge.replay_clients();
    let load = merge.checker.fingerprint();
    if let Some(other) = records.iter().find(|record| record.ending.load != load) {
        return Err(MergeError::OtherLoad(other.machine));
    }
    records.iter().for_each(|record| merge.check_holdings(record));
    let apart = merge.replay_arrivals();

    let (mut report, measurements) = merge.figures();
    report.verdicts.extend(merge.read_verdicts());
    report.verdicts.extend(apart.into_iter().chain(merge.healed()).chain([merge.attendance(&report)]));
    let mut report = merge.checker.judge(report, &measurements);
    if records.len() < merge.machines.len() {
        let nodes: usize = records.iter().map(|record| merge.fleet.nodes_of(record.machine).len()).sum();
        for verdict in report.verdicts.iter_mut().filter(|it| it.promise == "complete" && it.kept) {
            verdict.detail = format!("as far as is known: {} transactions, on {nodes} nodes", report.accepted);
        }
        report.outcome = if merge.checker.is_wrong() { Outcome::Fail } else { Outcome::Incomplete };
    }
    Ok(report)
}

struct Merge<'a> {
    fleet: &'a Fleet,
    records: &'a [Record],
    /// The same, by machine.
    machines: Vec<Option<&'a Record>>,
    /// It has the faults as they really were.
    checker: Arc<Checker>,
    cut: Option<Cut>,
    /// What no client is known to have sent, since its machine was down or is missing, and its descendants.
    unsent: FixedBitSet,
}

impl<'a> Merge<'a> {
    fn new(records: &'a [Record]) -> Result<Self, MergeError> {
        let first = records.first().ok_or(MergeError::Empty)?;
        let fleet = &first.fleet;
        fleet.scenario.validate()?;
        let mut machines = vec![None; fleet.hosts.len()];
        for record in records {
            if record.fleet != *fleet {
                return Err(MergeError::Disagreement(record.machine, first.machine));
            }
            let place = machines.get_mut(record.machine).filter(|_| is_in_bounds(record));
            if place.ok_or(MergeError::Damaged(record.machine))?.replace(record).is_some() {
                return Err(MergeError::Twice(record.machine));
            }
        }
        let outages = records.iter().flat_map(|record| record.outages.iter().map(|&outage| (record.machine, outage)));
        let (mut plan, cut) = (fleet.plan(outages), Cut::of(records));
        cut.iter().for_each(|cut| cut.correct(&mut plan));
        let checker = Arc::new(Checker::new(Arc::new(plan), fleet.epoch_ms));
        checker.adopt(records.iter().flat_map(|record| record.findings.iter().cloned()));
        checker.audited.store(records.iter().map(|record| record.ending.bodies).sum(), Relaxed);
        Ok(Self { fleet, records, machines, checker, cut, unsent: FixedBitSet::default() })
    }

    /// Makes the load, and finds out what each client was told.
    fn replay_clients(&mut self) {
        let mut attempts: HashMap<_, Vec<&Attempt>> = HashMap::new();
        for record in self.records {
            record.attempts.iter().for_each(|it| attempts.entry((record.machine, it.number)).or_default().push(it));
        }
        let (mut numbers, mut timed, mut sent) = (vec![0; self.machines.len()], Vec::new(), FixedBitSet::default());
        let mut clients = Clients::new(self.checker.clone()).with_load_of(self.fleet.plan([]));
        while let Some(submission) = clients.poll(Duration::MAX) {
            let machine = self.fleet.machine_of(submission.node);
            let number = numbers[machine];
            numbers[machine] += 1;
            let Some(record) = self.machines[machine] else { continue };
            let serial = self.checker.serial(submission.transaction.id()).expect("clients record what they make");
            if record.was_accepted(number) {
                self.checker.clients.lock().owed.grow_and_insert(serial);
            }
            if !is_lost_in_outage(record, &submission) {
                sent.grow_and_insert(serial);
            }
            timed.extend(attempts.get(&(machine, number)).into_iter().flatten().map(|&it| (it, submission.clone())));
        }
        // The first OK counts. Wrong answers are among the machines' findings already.
        timed.retain(|(attempt, _)| matches!(attempt.answer, Answer::Accepted | Answer::Busy | Answer::None));
        timed.sort_by_key(|(attempt, _)| attempt.answered_ms);
        timed.into_iter().for_each(|(attempt, submission)| self.checker.replay(attempt, submission));

        let owed = &self.checker.clients.lock().owed;
        for (serial, entry) in self.checker.entries.iter().filter(|(serial, _)| !owed.contains(*serial)) {
            if !sent.contains(serial) || entry.parents.iter().any(|&parent| self.unsent.contains(parent)) {
                self.unsent.grow_and_insert(serial);
            }
        }
    }

    /// Holds each of a machine's nodes to everything that any client was told.
    fn check_holdings(&self, record: &Record) {
        let (checker, deadline) = (&self.checker, self.fleet.scenario.deadline());
        let owed = &checker.clients.lock().owed;
        let holdings = &record.ending.holdings;
        for node in self.fleet.nodes_of(record.machine).filter(|&node| holdings.nodes().all(|it| it != node)) {
            checker.breach(Rule::Complete, deadline, node, "gave no digest".into());
        }
        for Holding { nodes, count, lacking } in holdings.iter() {
            let what = match (lacking, (owed.count_ones(..) as u64).saturating_sub(count)) {
                (Some(lacking), _) => {
                    let mut lacking = lacking.into_iter().filter(|&serial| owed.contains(serial));
                    let Some(first) = lacking.next() else { continue };
                    format!("lacks {}, and {} more", checker.entries[first].id, lacking.count())
                }
                (None, 0) => format!("holds {count} transactions, not known which"),
                (None, short) => format!("lacks at least {short} transactions"),
            };
            nodes.iter().for_each(|&node| checker.breach(Rule::Complete, deadline, node, what.clone()));
        }
    }

    /// The transactions that are timed, in the order of the load.
    fn timed(&self) -> Vec<&Entry> {
        let entries = self.checker.entries.iter().map(|(_, entry)| entry);
        entries.filter(|entry| self.fleet.is_sampled(&entry.id)).collect()
    }

    /// Times the arrivals, and finds out from them whether the partitions were real.
    fn replay_arrivals(&self) -> Option<Verdict> {
        let timed = self.timed();
        let is_whole_at = |from| self.cut.as_ref().map_or(from, |cut| *cut.began.end()) + CUT_SLACK;
        let early = Duration::from_secs_f64(self.clock_error_ms().unwrap_or(0.0) / 1e3);
        let (mut cut_off, mut crossed) = (FixedBitSet::default(), FixedBitSet::default());
        for record in self.records {
            for (place, (entry, arrivals)) in timed.iter().zip(&record.ending.arrivals).enumerate() {
                let Some(&Acceptance { at: accepted_at, node: origin }) = entry.accepted.get() else { continue };
                for &(node, delay_ms) in arrivals {
                    let at = delay_ms.map_or(Latest::NEVER, |ms| entry.made_at + Duration::from_millis(ms.into()));
                    self.checker.time_arrival(at, node, entry);
                    let mut cuts = fleet::partitions(&self.checker.plan).filter(|it| it.cuts(origin, node));
                    if let Some(cut) = cuts.find(|it| is_whole_at(it.from) <= entry.made_at && accepted_at < it.until) {
                        cut_off.grow_and_insert(place);
                        crossed.extend((at + early < cut.until).then_some(place));
                    }
                }
            }
        }
        let (cut_off, crossed) = (cut_off.count_ones(..), crossed.count_ones(..));
        let mut detail = format!("{crossed} of {cut_off} timed transactions crossed a partition before its end");
        detail.extend(self.cut.iter().map(|cut| format!(". {}", cut.describe())));
        (cut_off > 0).then(|| Verdict { promise: "apart".into(), kept: crossed == 0, detail })
    }

    /// The time to heal is that of the timed transactions. This holds all the others to the limit too.
    fn healed(&self) -> Option<Verdict> {
        let real_end = self.cut.as_ref().map(|cut| *cut.ended.start());
        let (heals, limit) = (self.fleet.heals(real_end), self.fleet.scenario.limits.heal);
        let mut late: Vec<usize> = Vec::new();
        for (nodes, heal) in self.records.iter().flat_map(|record| record.ending.unhealed.iter().zip(&heals)) {
            late.extend(nodes.iter().filter(|&&node| !self.checker.plan.is_stopped(node, heal.start, heal.end)));
        }
        let detail = match late[..] {
            [] => format!("{limit:?} after a partition, no node had any of the backlog still to come"),
            [first, ..] => {
                format!("{limit:?} after a partition, {} nodes lacked some of it: {first} first", late.len())
            }
        };
        (!heals.is_empty()).then(|| Verdict { promise: "healed".into(), kept: late.is_empty(), detail })
    }

    fn attendance(&self, report: &Report) -> Verdict {
        let hosts = self.fleet.hosts.iter().zip(&self.machines);
        let missing: Vec<_> = hosts.filter(|(_, record)| record.is_none()).map(|(host, _)| host.as_str()).collect();
        let (machines, timed) = (self.machines.len(), report.time_to_last_node.count);
        let detail = if missing.is_empty() {
            let clocks = self.clock_error_ms().map_or("an unknown time".into(), |ms| format!("{ms:.1} ms"));
            format!("all {machines} reported; {timed} transactions were timed, by clocks at most {clocks} apart")
        } else {
            let names = missing[..missing.len().min(NAMED_MAX)].join(", ");
            format!("{} of {machines} are missing, among them {names}", missing.len())
        };
        Verdict { promise: "machines".into(), kept: missing.is_empty(), detail }
    }

    /// The most by which two machines' clocks can differ.
    fn clock_error_ms(&self) -> Option<f64> {
        let readings: Vec<_> = self.records.iter().map(|record| record.ending.clock).collect::<Option<_>>()?;
        let earliest = readings.iter().map(|it| it.least_ms).reduce(f64::min)?;
        Some(readings.iter().map(|it| it.most_ms).reduce(f64::max)? - earliest)
    }
}

impl Checker {
    /// Takes in an answer that a record or a machine's notes give for this submission.
    pub(crate) fn replay(&self, attempt: &Attempt, mut submission: Submission) {
        (submission.node, submission.sent_at) = (attempt.node, Duration::from_millis(attempt.sent_ms));
        self.answered(Duration::from_millis(attempt.answered_ms), &submission, attempt.answer);
    }
}

/// Whether a submission's client was down when it was due, or may have gone down while it waited for its answer.
fn is_lost_in_outage(record: &Record, submission: &Submission) -> bool {
    let has_parents = submission.transaction.parents().len() > 0;
    let waits_until = submission.sent_at + if has_parents { ANSWER_TIMEOUT } else { Duration::ZERO };
    record.outages.iter().any(|outage| outage.from <= waits_until && submission.sent_at <= outage.resumed_at)
}

fn is_in_bounds(record: &Record) -> bool {
    let mut nodes = (record.attempts.iter().map(|attempt| attempt.node))
        .chain(record.ending.holdings.nodes())
        .chain(record.marks.iter().flat_map(|(mark, _)| mark.traffic.iter().map(|traffic| traffic.0)));
    nodes.all(|node| node < record.fleet.scenario.network.nodes)
}
