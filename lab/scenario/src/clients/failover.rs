//! What the clients of a node do when an outage silences it.
//!
//! They notice after `load.failover`, and until the outage ends they use a standby: the next node that is up and is no
//! gateway. That is sent all that they have no answer for. The dead node may have accepted some parents and not passed
//! them on, so a child goes behind its ancestors that it accepted last, as the client library's does.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ops::Range;
use std::time::Duration;
use tidewire_transaction::TransactionId;

use crate::{Answer, Episode, FaultKind, Plan, Submission};

/// What a node accepted longer than this before its outage is not sent again.
const KEPT_FOR: Duration = Duration::from_secs(2);

pub(super) struct Failover {
    outages: Vec<Episode>,
    /// For each node that has failed its clients: when they use another, and which.
    standbys: BTreeMap<usize, (Range<Duration>, usize)>,
    /// What such nodes accepted last, and when that comes into doubt.
    doubted: HashMap<TransactionId, (Duration, Submission)>,
}

impl Failover {
    pub fn new(plan: &Plan) -> Self {
        let outages = plan.episodes.iter().filter(|it| it.kind == FaultKind::Outage).cloned().collect();
        Self { outages, standbys: BTreeMap::new(), doubted: HashMap::new() }
    }

    /// Returns when to try again, if an outage has left the client without an answer. It can `reach` those nodes, or all.
    pub fn answered(
        &mut self,
        plan: &Plan,
        now: Duration,
        submission: &Submission,
        answer: Answer,
        reach: Option<Range<usize>>,
    ) -> Option<Duration> {
        let (node, load) = (submission.node, &plan.scenario.load);
        let outage = self.outages.iter().find(|it| it.stops(node, now, now + KEPT_FOR))?;
        let noticed_at = outage.from + load.failover;
        if answer == Answer::Accepted {
            self.doubted.insert(*submission.transaction.id(), (noticed_at, submission.clone()));
        }
        if answer != Answer::None || now < outage.from {
            return None;
        }
        let reach = reach.unwrap_or(0..plan.topology.nodes());
        let mut others = (node..reach.end).chain(reach.start..node);
        let standby = others.find(|&other| !load.is_gateway(other) && !plan.is_stopped(other, now, now))?;
        self.standbys.insert(node, (noticed_at..outage.until, standby));
        Some(noticed_at.max(now)).filter(|&at| at < outage.until)
    }

    /// Queues a submission for a node that is not known to be dead, behind its ancestors that are in doubt.
    pub fn send(&mut self, mut submission: Submission, queue: &mut VecDeque<Submission>) {
        let sent_at = submission.sent_at;
        if let Some((_, standby)) = self.standbys.get(&submission.node).filter(|(time, _)| time.contains(&sent_at)) {
            (submission.node, submission.family_node) = (*standby, *standby);
        }
        if !self.doubted.is_empty() {
            let (mut parents, mut ancestors) = (Vec::from_iter(submission.transaction.parents()), Vec::new());
            while let Some(parent) = parents.pop() {
                if self.doubted.get(&parent).is_some_and(|(since, _)| *since <= sent_at)
                    && let Some((_, ancestor)) = self.doubted.remove(&parent)
                {
                    parents.extend(ancestor.transaction.parents());
                    ancestors.push(Submission { node: submission.node, sent_at, ..ancestor });
                }
            }
            ancestors.sort_unstable_by_key(|ancestor| ancestor.number);
            queue.extend(ancestors);
        }
        queue.push_back(submission);
    }
}
