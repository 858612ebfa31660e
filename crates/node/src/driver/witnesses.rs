//! Finds out whether what peers have shown that they hold is on their disks, and tells them the same of this node.
//!
//! A receipt or a comparison shows only that a peer has admitted something. So its [`Signs`] wait here, the peer is asked to say when
//! all that it has admitted is synced, and its answer lets them strike the pledge. A link that ends before that has shown nothing.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;
use tidewire_protocol::wire::Custody;
use tidewire_protocol::{LinkId, Now};
use tidewire_transaction::{Entry, Slice};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::{DiskPool, Driver};
use crate::state::Signs;

/// The least time between two syncs for peers' sake, and between two questions about comparisons that may strike something off.
const INTERVAL: Duration = Duration::from_millis(200);
/// Others only spare a later repeat its letter. They are asked about so often, and so often once the log has long stood still.
const LAZY_INTERVAL: Duration = Duration::from_secs(2);
const IDLE_INTERVAL: Duration = Duration::from_secs(30);
/// A minute of ticks. A comparison that has taken longer is not counted.
const LOG_ENDS_MAX: usize = 1500;
/// A node that stops waits so long for its peers to empty its pledge, and so long for its own sync.
const ANSWERS_WAIT: Duration = Duration::from_secs(1);
const SYNC_WAIT: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct Witnesses {
    links: BTreeMap<LinkId, Witness>,
    /// Where the log ended at each tick that has found it longer.
    log_ends: VecDeque<(tidewire_protocol::Instant, u64)>,
    grew_at: Option<Instant>,
    next_number: u64,
    asked_at: Option<Instant>,
    /// Some link has receipts, and is not being asked.
    has_receipts: bool,
    /// When the last questions of the run were asked, and whether any has been answered.
    last_call: Option<(Instant, bool)>,
    /// The peers' own, each with its number and the last position that it is about.
    questions: BTreeMap<LinkId, (u64, u64)>,
    synced_at: Option<Instant>,
}

#[derive(Default)]
struct Witness {
    unasked: Option<Shown>,
    asked: Option<(u64, Shown)>,
}

struct Shown {
    signs: Signs,
    since: Instant,
    /// They may strike something off.
    is_wanted: bool,
}

impl Witnesses {
    pub fn note_time(&mut self, now: tidewire_protocol::Instant, log_end: u64) {
        if self.log_ends.back().is_none_or(|&(_, end)| end < log_end) {
            self.log_ends.push_back((now, log_end));
            self.log_ends.drain(..self.log_ends.len().saturating_sub(LOG_ENDS_MAX));
            self.grew_at = Some(Instant::now());
        }
    }

    pub fn note_receipts<'a>(&mut self, link: LinkId, entries: impl Iterator<Item = &'a Entry>) {
        let signs = self.signs_of(link, true);
        entries.for_each(|entry| signs.add_receipt(entry));
        self.has_receipts = true;
    }

    pub fn note_agreement(
        &mut self,
        link: LinkId,
        (as_of, slices): (tidewire_protocol::Instant, Range<Slice>),
        is_wanted: bool,
    ) {
        let earlier = self.log_ends.partition_point(|&(at, _)| at <= as_of);
        if let Some(&(_, end)) =
            earlier.checked_sub(1).and_then(|at| self.log_ends.get(at)).filter(|_| !slices.is_empty())
        {
            self.signs_of(link, is_wanted).add_agreement(slices, end);
        }
    }

    fn signs_of(&mut self, link: LinkId, is_wanted: bool) -> &mut Signs {
        let fresh = || Shown { signs: Signs::default(), since: Instant::now(), is_wanted };
        let shown = self.links.entry(link).or_default().unasked.get_or_insert_with(fresh);
        shown.is_wanted |= is_wanted;
        &mut shown.signs
    }

    /// Returns the signs that count from now on. `last_position` is that of all that the pool has admitted.
    pub fn received(&mut self, link: LinkId, step: Custody, last_position: impl FnOnce() -> u64) -> Option<Signs> {
        if let Custody::Ask(number) = step {
            self.questions.insert(link, (number, last_position()));
            return None;
        }
        let Witness { unasked, asked } = self.links.get_mut(&link)?;
        let answered = asked.take_if(|(number, _)| step == Custody::Synced(*number) || step == Custody::AllSynced);
        let shown = answered.map(|(_, shown)| shown).into_iter().chain(unasked.take_if(|_| step == Custody::AllSynced));
        let signs = shown.reduce(Shown::and)?.signs;
        self.has_receipts |= unasked.as_ref().is_some_and(|it| it.signs.has_receipts());
        self.last_call.iter_mut().for_each(|(_, is_answered)| *is_answered = true);
        Some(signs)
    }

    /// Receipts are asked about at once, and of the comparisons those that have waited longest.
    fn due(&mut self, is_tick: bool) -> Vec<(LinkId, Custody)> {
        if !(std::mem::take(&mut self.has_receipts) || is_tick) {
            return Vec::new();
        }
        let free = || {
            self.links
                .iter()
                .filter(|(_, it)| it.asked.is_none())
                .filter_map(|(&link, it)| Some((link, it.unasked.as_ref()?)))
        };
        let mut due = Vec::from_iter(free().filter(|(_, it)| it.signs.has_receipts()).map(|(link, _)| link));
        let others = free().filter(|(_, it)| is_tick && !it.signs.has_receipts());
        if let Some((link, shown)) = others.min_by_key(|(_, it)| (!it.is_wanted, it.since)) {
            let is_idle = self.grew_at.is_none_or(|at| at.elapsed() >= IDLE_INTERVAL);
            let interval = if shown.is_wanted && self.last_call.is_some() {
                Duration::ZERO
            } else if shown.is_wanted {
                INTERVAL
            } else if is_idle {
                IDLE_INTERVAL
            } else {
                LAZY_INTERVAL
            };
            if self.asked_at.is_none_or(|at| at.elapsed() >= interval) {
                self.asked_at = Some(Instant::now());
                due.push(link);
            }
        }
        due.into_iter().filter_map(|link| self.ask(link)).collect()
    }

    /// It takes the place of any question that is open.
    fn ask(&mut self, link: LinkId) -> Option<(LinkId, Custody)> {
        let Witness { unasked, asked } = self.links.get_mut(&link)?;
        let newer = unasked.take()?;
        self.next_number += 1;
        *asked = Some((self.next_number, asked.take().into_iter().fold(newer, |newer, (_, older)| older.and(newer))));
        Some((link, Custody::Ask(self.next_number)))
    }

    /// The handover can end before the last receipts come, or by a peer's own word, which strikes nothing off.
    fn has_last_answers(&self, is_any_pledged: bool) -> bool {
        self.last_call.is_some_and(|(at, is_answered)| {
            let is_told = is_answered || self.links.values().all(|it| it.asked.is_none());
            at.elapsed() >= ANSWERS_WAIT || is_told && !is_any_pledged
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
    pub(super) fn consult_witnesses(&mut self, is_tick: bool) {
        let pool = self.relay.pool_mut();
        let (mut steps, witnesses) = (pool.witnesses.due(is_tick), &mut pool.witnesses);
        let may_sync = !witnesses.questions.is_empty() && witnesses.synced_at.is_none_or(|at| at.elapsed() >= INTERVAL);
        if may_sync || is_tick && !witnesses.questions.is_empty() {
            let reader = pool.store.flush().reader();
            let answered = witnesses.questions.extract_if(.., |_, (_, last)| reader.has_secured(*last));
            steps.extend(answered.map(|(link, (number, _))| (link, Custody::Synced(number))));
            if let Some(last) = witnesses.questions.values().map(|&(_, last)| last).max().filter(|_| may_sync) {
                witnesses.synced_at = Some(Instant::now());
                reader.hasten_securing_of(last);
            }
        }
        steps.into_iter().for_each(|(link, step)| self.relay.send_custody(link, step));
        if is_tick {
            let mut witnesses = std::mem::take(&mut self.relay.pool_mut().witnesses);
            witnesses.links.retain(|&link, _| self.relay.is_linked(link));
            witnesses.questions.retain(|&link, _| self.relay.is_linked(link));
            self.relay.pool_mut().witnesses = witnesses;
        }
    }

    /// Asks about all that the handover has shown. Returns whether the answers that matter have come.
    pub(super) fn ask_witnesses_last(&mut self, now: Now) -> bool {
        let witnesses = &mut self.relay.pool_mut().witnesses;
        if witnesses.last_call.is_none() {
            witnesses.last_call = Some((Instant::now(), false));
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

    fn with_a_receipt(witnesses: &mut Witnesses) -> Vec<(LinkId, Custody)> {
        let entry = Entry { id: TransactionId { created_ms: 0, hash: [0; 32] }, position: 1, size: 1 };
        witnesses.note_receipts(LINK, [&entry].into_iter());
        witnesses.due(false)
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
        assert_eq!(witnesses.due(false), [(LINK, Custody::Ask(2))]);
    }

    /// W1223.
    #[tokio::test(start_paused = true)]
    async fn a_stop_asks_about_a_late_receipt_too_and_waits_a_while_for_the_pledge_to_empty() {
        let mut witnesses = Witnesses { last_call: Some((Instant::now(), false)), ..Witnesses::default() };
        assert!(witnesses.has_last_answers(false) && !witnesses.has_last_answers(true));
        assert_eq!(with_a_receipt(&mut witnesses), [(LINK, Custody::Ask(1))]);
        tokio::time::advance(ANSWERS_WAIT).await;
        assert!(witnesses.has_last_answers(true));
    }

    #[tokio::test]
    async fn a_comparison_covers_nothing_that_a_later_tick_has_found() {
        let (mut witnesses, at) =
            (Witnesses::default(), |ms| tidewire_protocol::Instant::from_start(Duration::from_millis(ms)));
        witnesses.note_time(at(100), 10);
        witnesses.note_agreement(LINK, (at(99), Slice(0)..Slice(9)), true);
        assert_eq!(witnesses.due(true), []);
        witnesses.note_agreement(LINK, (at(100), Slice(0)..Slice(9)), true);
        assert_eq!(witnesses.due(true), [(LINK, Custody::Ask(1))]);
    }
}
