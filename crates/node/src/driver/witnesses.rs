//! Finds out whether what peers have shown that they hold is on their disks, and tells them the same of this node.
//!
//! A receipt or a comparison shows only that a peer has admitted something. So its [`Signs`] wait here, the peer is asked to say when
//! all that it has admitted is synced, and its answer lets them strike the pledge. A link that ends before that has shown nothing.
//!
//! A packet costs each end far more than a message does. So on a link that is in use, both steps wait to leave with another message.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;
use tidewire_protocol::wire::Custody;
use tidewire_protocol::{Instant, LinkId, Now};
use tidewire_transaction::{Entry, Slice};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::{DiskPool, Driver};
use crate::state::Signs;

/// The least time between two questions about comparisons that may strike something off.
const INTERVAL: Duration = Duration::from_millis(200);
/// Others only spare a later repeat its letter. They are asked about so often, and so often once the log has long stood still.
const LAZY_INTERVAL: Duration = Duration::from_secs(2);
const IDLE_INTERVAL: Duration = Duration::from_secs(30);
/// A link that has carried nothing for so long may carry nothing more. One in use does at each batch.
const QUIET_AFTER: Duration = Duration::from_millis(70);
/// A minute of ticks. A comparison that has taken longer is not counted.
const LOG_ENDS_MAX: usize = 1500;
/// A node that stops waits so long for its peers to empty its pledge, and so long for its own sync.
const ANSWERS_WAIT: Duration = Duration::from_secs(1);
const SYNC_WAIT: Duration = Duration::from_millis(300);
/// For a peer that has yet to answer it waits so long. On a slow disk that takes two syncs and a rest.
const OPEN_QUESTION_WAIT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Witnesses {
    links: BTreeMap<LinkId, Witness>,
    /// Those with a step that does not wait for another message once they are quiet, and those that have just got one.
    pending: BTreeSet<LinkId>,
    fresh: Vec<LinkId>,
    /// Where the log ended at each tick that has found it longer.
    log_ends: VecDeque<(Instant, u64)>,
    next_number: u64,
    /// When comparisons were last asked about, and the links that have ended were last forgotten.
    asked_at: Option<Instant>,
    swept_at: Instant,
    /// When the last questions of the run were asked, and whether any has been answered.
    last_call: Option<(tokio::time::Instant, bool)>,
}

#[derive(Default)]
struct Witness {
    unasked: Option<Shown>,
    asked: Option<(u64, Shown)>,
    /// The peer's own, with its number and the last position that it is about.
    question: Option<(u64, u64)>,
    sent_at: Option<Instant>,
}

#[derive(Default)]
struct Shown {
    signs: Signs,
    /// They may strike something off.
    is_wanted: bool,
}

impl Witnesses {
    pub fn note_time(&mut self, now: Instant, log_end: u64) {
        if self.log_ends.back().is_none_or(|&(_, end)| end < log_end) {
            self.log_ends.push_back((now, log_end));
            self.log_ends.drain(..self.log_ends.len().saturating_sub(LOG_ENDS_MAX));
        }
    }

    pub fn note_receipts<'a>(&mut self, link: LinkId, entries: impl Iterator<Item = &'a Entry>) {
        let signs = self.signs_of(link, true);
        entries.for_each(|entry| signs.add_receipt(entry));
    }

    pub fn note_agreement(&mut self, link: LinkId, (as_of, slices): (Instant, Range<Slice>), is_wanted: bool) {
        let earlier = self.log_ends.partition_point(|&(at, _)| at <= as_of);
        if let Some(&(_, end)) =
            earlier.checked_sub(1).and_then(|at| self.log_ends.get(at)).filter(|_| !slices.is_empty())
        {
            self.signs_of(link, is_wanted).add_agreement(slices, end);
        }
    }

    fn signs_of(&mut self, link: LinkId, is_wanted: bool) -> &mut Signs {
        self.fresh.extend(is_wanted.then_some(link));
        let shown = self.links.entry(link).or_default().unasked.get_or_insert_default();
        shown.is_wanted |= is_wanted;
        &mut shown.signs
    }

    /// Returns the signs that count from now on. `last_position` is that of all that the pool has admitted.
    pub fn received(&mut self, link: LinkId, step: Custody, last_position: impl FnOnce() -> u64) -> Option<Signs> {
        self.fresh.push(link);
        let Witness { unasked, asked, question, .. } = self.links.entry(link).or_default();
        if let Custody::Ask(number) = step {
            *question = Some((number, last_position()));
            return None;
        }
        let answered = asked.take_if(|(number, _)| step == Custody::Synced(*number) || step == Custody::AllSynced);
        let shown = answered.map(|(_, shown)| shown).into_iter().chain(unasked.take_if(|_| step == Custody::AllSynced));
        let signs = shown.reduce(Shown::and)?.signs;
        self.last_call.iter_mut().for_each(|(_, is_answered)| *is_answered = true);
        Some(signs)
    }

    /// The steps that leave by themselves. Between two ticks, only a link that has just brought something can have one.
    fn due(&mut self, now: Instant, is_tick: bool, is_secured: impl Fn(u64) -> bool) -> Vec<(LinkId, Custody)> {
        let (mut links, mut steps) = (std::mem::take(&mut self.fresh), Vec::new());
        links.extend(if is_tick { std::mem::take(&mut self.pending) } else { BTreeSet::new() });
        for link in links {
            let is_quiet = |it: &Witness| it.sent_at.is_none_or(|at| now - at >= QUIET_AFTER);
            if self.links.get(&link).is_some_and(|it| is_quiet(it) || self.last_call.is_some()) {
                steps.extend(self.steps(now, (link, false), &is_secured).into_iter().flatten().map(|it| (link, it)));
            }
            let is_wanted = |it: &Witness| it.asked.is_none() && it.unasked.as_ref().is_some_and(|it| it.is_wanted);
            self.pending
                .extend(self.links.get(&link).filter(|it| it.question.is_some() || is_wanted(it)).map(|_| link));
        }
        steps
    }

    /// The answer and the question that are due on a link, which `is_sending` another message or not.
    fn steps(
        &mut self,
        now: Instant,
        (link, is_sending): (LinkId, bool),
        is_secured: impl Fn(u64) -> bool,
    ) -> [Option<Custody>; 2] {
        let Some(witness) = self.links.get_mut(&link) else { return [None; 2] };
        witness.sent_at = is_sending.then_some(now).or(witness.sent_at);
        let answer = witness.question.take_if(|(_, last)| is_secured(*last)).map(|(number, _)| Custody::Synced(number));
        let Some(shown) = witness.unasked.as_ref().filter(|_| witness.asked.is_none()) else { return [answer, None] };
        if !shown.signs.has_receipts() {
            let interval = match shown.is_wanted {
                true if self.last_call.is_some() => Duration::ZERO,
                true => INTERVAL,
                false if !is_sending => return [answer, None],
                false if self.log_ends.back().is_none_or(|&(at, _)| now - at >= IDLE_INTERVAL) => IDLE_INTERVAL,
                false => LAZY_INTERVAL,
            };
            if self.asked_at.is_some_and(|at| now - at < interval) {
                return [answer, None];
            }
            self.asked_at = Some(now);
        }
        [answer, self.ask(link).map(|(_, step)| step)]
    }

    /// It takes the place of any question that is open.
    fn ask(&mut self, link: LinkId) -> Option<(LinkId, Custody)> {
        let Witness { unasked, asked, .. } = self.links.get_mut(&link)?;
        let newer = unasked.take()?;
        self.next_number += 1;
        *asked = Some((self.next_number, asked.take().into_iter().fold(newer, |newer, (_, older)| older.and(newer))));
        Some((link, Custody::Ask(self.next_number)))
    }

    /// The handover can end before the last receipts come, or by a peer's own word, which strikes nothing off.
    fn has_last_answers(&self, is_any_pledged: bool) -> bool {
        self.last_call.is_some_and(|(at, is_answered)| {
            let is_asking = self.links.values().any(|it| it.asked.is_some());
            let wait = if is_asking && is_any_pledged { OPEN_QUESTION_WAIT } else { ANSWERS_WAIT };
            at.elapsed() >= wait || (is_answered || !is_asking) && !is_any_pledged
        })
    }
}

impl Shown {
    fn and(mut self, later: Self) -> Self {
        self.signs.merge(later.signs);
        Self { is_wanted: self.is_wanted || later.is_wanted, ..self }
    }
}

impl Driver {
    /// Asks what is due, and answers what can be. The outputs are carried out next.
    pub(super) fn consult_witnesses(&mut self, now: Now, is_tick: bool) {
        let DiskPool { witnesses, reader, .. } = self.relay.pool_mut();
        if is_tick || !witnesses.fresh.is_empty() {
            let steps = witnesses.due(now.instant, is_tick, |last| reader.has_secured(last));
            steps.into_iter().for_each(|(link, step)| self.relay.send_custody(link, step));
        }
        if is_tick && now.instant - self.relay.pool().witnesses.swept_at >= LAZY_INTERVAL {
            let mut witnesses = std::mem::take(&mut self.relay.pool_mut().witnesses);
            witnesses.links.retain(|&link, _| self.relay.is_linked(link));
            self.relay.pool_mut().witnesses = Witnesses { swept_at: now.instant, ..witnesses };
        }
    }

    /// Has the steps that are due on a link follow what it is being sent.
    pub(super) fn add_custody(&mut self, now: Now, link: LinkId) {
        let DiskPool { witnesses, reader, .. } = self.relay.pool_mut();
        let steps = witnesses.steps(now.instant, (link, true), |last| reader.has_secured(last));
        steps.into_iter().flatten().for_each(|step| self.relay.send_custody(link, step));
    }

    /// Asks about all that the handover has shown. Returns whether the answers that matter have come.
    pub(super) fn ask_witnesses_last(&mut self, now: Now) -> bool {
        let witnesses = &mut self.relay.pool_mut().witnesses;
        if witnesses.last_call.is_none() {
            witnesses.last_call = Some((tokio::time::Instant::now(), false));
            let links = Vec::from_iter(witnesses.links.keys().copied());
            let questions = Vec::from_iter(links.into_iter().filter_map(|link| witnesses.ask(link)));
            questions.into_iter().for_each(|(link, step)| self.relay.send_custody(link, step));
            self.carry_out(now);
        }
        let DiskPool { witnesses, pledge, .. } = self.relay.pool();
        pledge.hurry();
        witnesses.has_last_answers(pledge.has_any_in(&(Slice(0)..Slice(u64::MAX))))
    }

    /// Tells all peers, if the disk is prompt, that they need not ask a node that is leaving.
    pub(super) async fn vouch_for_all(&mut self) {
        let (done, synced) = oneshot::channel();
        self.relay.pool_mut().store.flush().when_synced(move |outcome| _ = done.send(outcome.is_ok()));
        if timeout(SYNC_WAIT, synced).await == Ok(Ok(true)) {
            let links = Vec::from_iter(self.links.keys().copied());
            links.into_iter().for_each(|link| self.relay.send_custody(link, Custody::AllSynced));
            self.carry_out(self.clocks.now());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewire_transaction::TransactionId;

    const LINK: LinkId = LinkId(1);

    fn at(time_ms: u64) -> Instant {
        Instant::from_start(Duration::from_millis(time_ms))
    }

    fn with_a_receipt(witnesses: &mut Witnesses) -> Vec<(LinkId, Custody)> {
        let entry = Entry { id: TransactionId { created_ms: 0, hash: [0; 32] }, position: 1, size: 1 };
        witnesses.note_receipts(LINK, [&entry].into_iter());
        witnesses.due(at(0), false, |_| true)
    }

    /// L1203.
    #[tokio::test]
    async fn a_receipt_counts_only_by_that_peers_answer_to_a_question_that_was_asked_after_it() {
        let mut witnesses = Witnesses::default();
        assert_eq!(with_a_receipt(&mut witnesses), [(LINK, Custody::Ask(1))]);
        assert_eq!(with_a_receipt(&mut witnesses), []);
        let mut counts = |link, number| witnesses.received(link, Custody::Synced(number), || 0).is_some();
        assert_eq!(
            [counts(LinkId(2), 1), counts(LINK, 2), counts(LINK, 1), counts(LINK, 1)],
            [false, false, true, false]
        );
        assert_eq!(witnesses.due(at(0), false, |_| true), [(LINK, Custody::Ask(2))]);
    }

    /// W1223 and W1865.
    #[tokio::test(start_paused = true)]
    async fn a_stop_asks_about_a_late_receipt_too_and_waits_a_while_for_the_pledge_to_empty() {
        let mut witnesses = Witnesses { last_call: Some((tokio::time::Instant::now(), false)), ..Witnesses::default() };
        assert!(witnesses.has_last_answers(false) && !witnesses.has_last_answers(true));
        let unasked = Witnesses { last_call: witnesses.last_call, ..Witnesses::default() };
        assert_eq!(with_a_receipt(&mut witnesses), [(LINK, Custody::Ask(1))]);
        tokio::time::advance(ANSWERS_WAIT).await;
        assert!(unasked.has_last_answers(true));
        assert!(witnesses.has_last_answers(false) && !witnesses.has_last_answers(true));
        tokio::time::advance(OPEN_QUESTION_WAIT - ANSWERS_WAIT).await;
        assert!(witnesses.has_last_answers(true));
    }

    #[tokio::test]
    async fn a_comparison_covers_nothing_that_a_later_tick_has_found() {
        let mut witnesses = Witnesses::default();
        witnesses.note_time(at(100), 10);
        witnesses.note_agreement(LINK, (at(99), Slice(0)..Slice(9)), true);
        assert_eq!(witnesses.due(at(100), true, |_| true), []);
        witnesses.note_agreement(LINK, (at(100), Slice(0)..Slice(9)), true);
        assert_eq!(witnesses.due(at(100), true, |_| true), [(LINK, Custody::Ask(1))]);
    }

    #[test]
    fn on_a_link_in_use_both_steps_leave_with_the_next_message_or_once_it_is_quiet_and_no_answer_before_its_sync() {
        for is_sent_more in [false, true] {
            let mut witnesses = Witnesses::default();
            witnesses.received(LINK, Custody::Ask(7), || 5);
            assert_eq!(witnesses.steps(at(0), (LINK, true), |last| last < 5), [None; 2]);
            assert_eq!(with_a_receipt(&mut witnesses), []);
            assert_eq!(witnesses.due(at(50), true, |_| true), []);
            let steps = [Custody::Synced(7), Custody::Ask(1)];
            if is_sent_more {
                assert_eq!(witnesses.steps(at(50), (LINK, true), |_| true), steps.map(Some));
            } else {
                assert_eq!(witnesses.due(at(100), true, |_| true), steps.map(|step| (LINK, step)));
            }
            assert_eq!((witnesses.due(at(200), true, |_| true), witnesses.pending.len()), (vec![], 0));
        }
    }
}
