//! How clients were served under an overload, and how soon after it they were served as before.
//!
//! An overload excuses the refusals of the nodes that it strikes, while it lasts and for the time allowed to resume.
//! It excuses nobody else's, and never a slow answer.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Checker;
use crate::report::{Answers, Spread};
use crate::{Answer, Episode, FaultKind, Submission};

/// Service has resumed once no second has more than this share of its submissions turned away.
const TURNED_AWAY_MAX: f64 = 0.01;

#[derive(Default)]
pub(super) struct Service {
    /// The answers that no overload bears on.
    pub unexcused: Answers,
    /// Seconds from sending a transaction without parents until a running node said `busy`, or was given up on.
    refusal_waits: Vec<f64>,
    /// The answers of an overload's victims, by its place in the plan and the second after its end.
    aftermaths: BTreeMap<(usize, u64), Answers>,
}

impl Checker {
    pub(super) fn note_service(&self, now: Duration, submission: &Submission, answer: Answer) {
        let (node, sent_at, scenario) = (submission.node, submission.sent_at, &self.plan.scenario);
        let was_stopped = self.plan.is_stopped(node, sent_at, now);
        let service = &mut self.clients.lock().service;
        let has_failed_disk = |(_, it): (_, &Episode)| it.kind == FaultKind::FailedSync && it.stops(node, sent_at, now);
        let mut is_excused = was_stopped && self.plan.episodes_ending_after(sent_at).any(has_failed_disk);
        let is_spared = |it: &Episode| it.kind == FaultKind::Surge && scenario.load.one_gateway && node != 0;
        for (index, overload) in self.overloads().filter(|(_, it)| it.from <= now && it.strikes(node) && !is_spared(it))
        {
            is_excused |= sent_at < overload.until + scenario.limits.resume;
            if (overload.until..self.calm_until(index)).contains(&sent_at) && !was_stopped {
                service.aftermaths.entry((index, (sent_at - overload.until).as_secs())).or_default().count(answer);
            }
        }
        if !is_excused {
            service.unexcused.count(answer);
        }
        if matches!(answer, Answer::Busy | Answer::None) && !was_stopped && submission.transaction.parents().len() == 0
        {
            service.refusal_waits.push(now.saturating_sub(sent_at).as_secs_f64());
        }
    }

    pub(super) fn time_to_refusal(&self) -> Spread {
        Spread::of(std::mem::take(&mut self.clients.lock().service.refusal_waits))
    }

    /// Seconds from the end of an overload until its victims served everyone again, if any client came to find out.
    pub(super) fn time_to_resume(&self, index: usize) -> Option<f64> {
        let clients = self.clients.lock();
        let mut seconds = clients.service.aftermaths.range((index, 0)..(index + 1, 0));
        let is_bad = |it: &Answers| (it.busy + it.none) as f64 > TURNED_AWAY_MAX * it.total() as f64;
        if is_bad(seconds.next_back()?.1) {
            return Some(f64::INFINITY);
        }
        Some(seconds.rfind(|(_, answers)| is_bad(answers)).map_or(0.0, |((_, second), _)| (second + 1) as f64))
    }

    /// When the load ends, or another overload strikes one of this one's victims.
    fn calm_until(&self, index: usize) -> Duration {
        let this = &self.plan.episodes[index];
        let later = self.overloads().map(|(_, other)| other).filter(|other| other.until > this.until);
        let shared = later.filter(|other| other.nodes.iter().any(|&node| this.strikes(node)));
        shared.map(|other| other.from).fold(self.plan.scenario.load_end(), Duration::min)
    }
}
