//! One peer's part in a stream: what it is still to be asked for, and the chunks that it owes.
//!
//! Words are free, and filters are not. So each pass begins with a trial, and goes on within an *allowance* of filter members,
//! which only deliveries renew.

use rangemap::RangeSet;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;
use tidewire_transaction::{Slice, Transaction, TransactionId};

use super::early::Early;
use super::survey::{self, MEMBERS_PER_GAIN, Part, Survey};
use super::window::{self, Window};
use crate::context::{Context, Violation};
use crate::holdings::Holdings;
use crate::measure::Rate;
use crate::pull::pulls::REFUSAL_PAUSE;
use crate::types::range::BUCKET;
use crate::wire::{Description, Held, Outcome, Page, Parts, Pull};
use crate::{Instant, Key, LinkId, Pool, Salt, SliceRange};

/// The allowance for a trial, and at most.
const ALLOWANCE_FIRST: u64 = 768;
const ALLOWANCE_MAX: u64 = 48_000;
/// For going on where that brings nothing: a bucket and a half at the peak.
const ALLOWANCE_IN_VAIN: u64 = 12_000;
/// What a chunk costs beside its members, and the most of those, which fill half a message.
const CHUNK_COST: u64 = 64;
const CHUNK_MEMBERS_MAX: u64 = 24_000;
/// A peer whose counts are sure gets so many trials in a row.
const TRIALS_MAX: u32 = 3;
/// Part of a slice costs as much work as all of it. So one of up to twice the peak is asked for whole, whatever the window.
const WHOLE_MAX: usize = 1024;
/// A slice in which the node has more is left to claims, which have sketches and pages.
const SLICE_MEMBERS_MAX: u64 = Description::ELEMENTS_MAX as u64 / 2;
/// A thin backlog takes many chunks to fill a line, since each has only so many slices.
const CHUNKS_MAX: usize = 48;
/// It has fewer than so many in each, and a thick one at least the second.
const THIN_BELOW: f64 = 8.0;
const THICK_FROM: f64 = 128.0;
/// The runs of slices in which one stream asks it for parents. They are free to make up.
const SOUGHT_MAX: usize = 256;
/// After a chunk that brought nothing, so many of the next parts are dropped if the node now counts what the peer did.
const PARTS_RECOUNTED: usize = 32;
/// Within what a peer will queue.
const OWED_MAX: usize = 24_000;
/// So many in about a second make a lead for a survey.
const LEAD_FROM: f64 = 160.0;
/// The size of a transaction, until some have come.
const USUAL_SIZE: usize = 512;
/// While others deliver what a peer has refused at a slice in this time, the node does not insist. That outruns the present.
const PATIENCE_PER_SLICE: Duration = Duration::from_millis(Slice::MS / 2);
/// For how long comparisons leave out a part in which the peer counts very differently, though it is not to be asked for that.
const SUSPENDED_MAX: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Pass {
    /// Over slices that no peer has delivered yet.
    First,
    /// Over those that another has.
    Again,
    /// For single parents, by name.
    Parents,
}

#[derive(Default)]
pub(super) struct Supplier {
    pub survey: Survey,
    pub window: Window,
    /// What it has yet to be asked for, or to finish sending.
    wanted: RangeSet<Slice>,
    /// The same, put aside since it stalled.
    shelved: RangeSet<Slice>,
    /// All that has ever been wanted.
    tried: RangeSet<Slice>,
    /// Where it has been asked for its children's parents.
    sought: RangeSet<Slice>,
    /// What it has told the node to look for elsewhere, and since when.
    refused: RangeSet<Slice>,
    refused_at: Instant,
    /// Nobody else has delivered that, so the node insists on it, and on what is older in the same part of the backlog.
    insisted: RangeSet<Slice>,
    open: VecDeque<Chunk>,
    passes: [Yield; 2],
    /// It had nothing to add to what others have delivered, so it is not asked again behind them.
    pub is_alike: bool,
    /// It has ended a chunk of this stream.
    has_answered: bool,
    /// Since when its surveys have shown a backlog.
    pub since: Instant,
    /// What pulls by claims have lately brought from it.
    pulled: Rate,
    /// The bytes and the transactions that it has sent, and how many of those since its last survey.
    bytes: usize,
    transactions: usize,
    since_survey: u64,
}

/// How one pass is going.
struct Yield {
    allowance: u64,
    /// It has passed its trial, or failed so many.
    is_proven: bool,
    failures: u32,
    /// What each slice of the last chunk brought.
    per_slice: f64,
    /// The slices that its next trial has at least.
    width_min: usize,
}

struct Chunk {
    pass: Pass,
    /// Each with whether anything has come for it.
    slices: Vec<(Slice, bool)>,
    members: u64,
    limit: usize,
    expected: usize,
    received: usize,
    /// The peer's other pulls that it will answer first.
    behind: usize,
    asked_at: Instant,
    bytes_before: usize,
    queue: Duration,
    /// No other peer is asked for its slices.
    is_holding: bool,
}

/// What the next chunk has to keep to.
pub(super) struct Bounds<'a> {
    pub range: SliceRange,
    /// What is wanted from here on goes first.
    pub first_from: Slice,
    pub fetched: &'a RangeSet<Slice>,
    pub busy: &'a RangeSet<Slice>,
    pub early: &'a Early,
    pub is_owed_in: &'a dyn Fn(Slice) -> bool,
    /// There is room for children whose parents are in slices that it passes over.
    pub may_skip: bool,
    /// It is one of the few that may be asked for what nobody has delivered yet.
    pub has_place: bool,
    /// So many peers hold the backlog that none has to be spared, or there is no other.
    pub insists: bool,
    /// For how long it may wait in queues.
    pub queue: Duration,
    /// How many other pulls the peer has yet to answer.
    pub pulls: usize,
}

impl Default for Yield {
    fn default() -> Self {
        Self { allowance: ALLOWANCE_FIRST, is_proven: false, failures: 0, per_slice: 0.0, width_min: 0 }
    }
}

impl Supplier {
    pub fn surveyed(
        &mut self,
        now: Instant,
        holdings: &mut Holdings<impl Pool>,
        link: LinkId,
        (answers, fetched, early): (&[Parts], &RangeSet<Slice>, &Early),
    ) -> Result<(), Violation> {
        if self.survey.parts.is_empty() {
            self.since = now;
        }
        let held_in = |part: Part| survey::held_in(holdings, link, part) + early.count(part.range);
        self.window.note_round_trip(self.survey.answered(now, answers, held_in)?);
        // It has been through what lies before its cursor. What is not sure is tried only once.
        let cursor = self.cursor();
        for &Part { range, is_sure, .. } in self.survey.parts_from(cursor.unwrap_or_default()) {
            let range = range.start.max(cursor.unwrap_or_default())..range.end;
            let untried = self
                .tried
                .gaps(&range)
                .flat_map(|it| if self.is_alike { of_pass(Pass::First, fetched, it) } else { vec![it] });
            self.wanted.extend(if is_sure { vec![range.clone()] } else { untried.collect() });
            self.tried.insert(range);
        }
        self.tried.remove(Slice(0)..holdings.span().start.next());
        self.refused.iter().for_each(|range| self.wanted.remove(range.clone()));
        if cursor.is_none() {
            let per_slice = self.survey.parts.first().map_or(0.0, |it| it.theirs as f64 / it.range.width() as f64);
            self.passes = [(); 2].map(|()| Yield { per_slice, ..Yield::default() });
            self.since_survey = 0;
        }
        Ok(())
    }

    /// A pull by claims has brought so many, and all that it had in these slices.
    pub fn pulled(&mut self, now: Instant, runs: &[Range<Slice>], count: usize) {
        self.pulled.add(now, count);
        if let Some(last) = runs.last().filter(|_| self.cursor().is_none() && self.pulled.count(now) > LEAD_FROM) {
            self.tried.remove(last.end..SliceRange::END_MAX.next());
            self.survey.lead_from(last.end);
            self.pulled = Rate::default();
        }
        runs.iter().for_each(|run| self.wanted.remove(run.clone()));
        self.tried.extend(runs.iter().cloned());
    }

    /// It has sent a child of something in this slice that the node lacks. Returns whether that is news.
    pub fn go_back(&mut self, slice: Slice) -> bool {
        let is_new = !self.sought.contains(&slice) && self.sought.len() < SOUGHT_MAX;
        if is_new {
            self.sought.insert(slice..slice.next());
            self.wanted.insert(slice..slice.next());
        }
        is_new
    }

    /// Another peer has delivered these slices.
    pub fn leave_to_others(&mut self, now: Instant, run: &Range<Slice>) {
        // What it sent elsewhere is spreading, so insisting can wait. Each slice earns only a little of that.
        let spread: u64 =
            self.refused.overlapping(run).map(|it| it.end.min(run.end).0 - it.start.max(run.start).0).sum();
        self.refused_at = now.min(self.refused_at + PATIENCE_PER_SLICE * spread as u32);
        self.refused.remove(run.clone());
        if self.is_alike {
            self.wanted.remove(run.clone());
            self.shelved.remove(run.clone());
        }
    }

    /// The stream has ended.
    pub fn retire(&mut self) {
        (self.wanted, self.refused, self.insisted, self.survey.parts, self.window, self.is_alike) = Default::default();
        (self.shelved, self.sought, self.has_answered) = Default::default();
    }

    // Asking.

    /// Whether its window has room for another chunk.
    pub fn may_ask(&self) -> bool {
        self.open.is_empty() || self.is_proven() && 4 * self.room() >= self.capacity() && self.open.len() < CHUNKS_MAX
    }

    pub fn ask(
        &mut self,
        context: &mut Context,
        holdings: &mut Holdings<impl Pool>,
        link: LinkId,
        bounds: &Bounds,
    ) -> Option<Pull> {
        if context.now - self.refused_at >= REFUSAL_PAUSE {
            let start = |run: &Range<Slice>| if run.start >= bounds.first_from { bounds.first_from } else { Slice(0) };
            self.insisted.extend(self.refused.iter().map(|run| start(run)..run.end));
            self.wanted.extend(std::mem::take(&mut self.refused));
        }
        self.wanted.remove(Slice(0)..bounds.range.start.max(Slice(1)));
        let (pass, candidates) = self.next_slices(bounds)?;
        let Yield { allowance: allowance @ 1.., per_slice, width_min, .. } = self.passes[pass as usize] else {
            return None;
        };
        // A burst fills one slice, and leaves the next empty.
        let (fullest, per_slice) = (
            per_slice,
            if per_slice > WHOLE_MAX as f64 { per_slice.min(self.survey.density_max()) } else { per_slice },
        );
        let budget = self.room().min(self.capacity().div_ceil(if self.transactions > 0 { 3 } else { 1 }));
        let (mut slices, mut members, mut too_large) = (Vec::new(), 0, Vec::new());
        for slice in candidates.take(Pull::SLICES_MAX) {
            let held = holdings.pool.count(slice) + holdings.orphans.count(SliceRange::of_slice(slice));
            if held > SLICE_MEMBERS_MAX {
                too_large.push(slice);
            } else if slices.is_empty()
                || members + held <= allowance.min(CHUNK_MEMBERS_MAX)
                    && ((slices.len() + 1) as f64 * per_slice <= budget as f64 || slices.len() < width_min)
            {
                slices.push(slice);
                members += held;
            } else {
                break;
            }
        }
        runs(too_large).into_iter().for_each(|run| self.wanted.remove(run));
        let (insists, salt) = (self.insisted.contains(slices.first()?) || bounds.insists, context.new_salt());
        let filters =
            slices.iter().map(|&slice| filter(holdings, (link, slice), bounds.early, &salt)).collect::<Option<_>>();
        let Some(filters) = filters else {
            self.wanted.clear();
            return None;
        };
        let expected = (slices.len() as f64 * per_slice).min(per_slice.max(budget as f64)) as usize;
        let limit =
            expected.max(fullest as usize).saturating_mul(2).saturating_add(16).min((2 * budget).max(WHOLE_MAX));
        self.passes[pass as usize].allowance = allowance.saturating_sub(members + CHUNK_COST);
        let pull = Pull { limit: limit as u64, insists, salt, slices: filters };
        let chunk = self.chunk(context.now, pass, &pull, bounds.pulls, bounds.queue);
        self.open.push_back(Chunk { members, expected: expected.clamp(1, limit), ..chunk });
        Some(pull)
    }

    /// The oldest that nobody is being asked for. The first try behind the others keeps to what those have delivered, and while
    /// it is open the next chunks keep out of that.
    fn next_slices<'a>(&'a self, bounds: &'a Bounds<'a>) -> Option<(Pass, impl Iterator<Item = Slice>)> {
        let cursor = self.cursor();
        let free_from = move |from: Slice| {
            let free = self.wanted.iter().flat_map(|wanted| bounds.busy.gaps(wanted));
            free.filter(move |run| run.end > from).map(move |run| run.start.max(from)..run.end)
        };
        let is_due = |run: Range<Slice>| run.start < bounds.range.end && !(bounds.is_owed_in)(run.start);
        let free = free_from(
            Some(bounds.first_from).filter(|&from| bounds.may_skip && free_from(from).any(is_due)).unwrap_or_default(),
        );
        let mut free = free.take_while(move |run| bounds.may_skip || Some(run.start) == cursor).peekable();
        let is_behind = bounds.fetched.contains(&free.peek()?.start);
        let (pass, keeps_to_pass) = match self.passes[Pass::Again as usize].is_proven {
            true => (if is_behind { Pass::Again } else { Pass::First }, false),
            false => (if is_behind && !self.is_in(Pass::Again) { Pass::Again } else { Pass::First }, true),
        };
        let runs = free.flat_map(move |run| if keeps_to_pass { of_pass(pass, bounds.fetched, run) } else { vec![run] });
        let slices = runs.flat_map(|run| SliceRange { start: run.start, end: run.end }.slices());
        // A backlog begins somewhere in its first part, which claims may have fetched meanwhile. So a trial is further on.
        let is_trial = pass == Pass::First && !self.is_proven() && bounds.may_skip;
        let further =
            self.survey.parts.first().filter(|_| is_trial).map_or(0, |part| part.range.width().max(4 * BUCKET));
        let slices = slices.skip(further.min(self.slices_left() / 2) as usize);
        let slices = slices.take_while(|&slice| slice < bounds.range.end).filter(|&slice| !(bounds.is_owed_in)(slice));
        (pass == Pass::Again || !keeps_to_pass || bounds.has_place).then_some((pass, slices))
    }

    /// Asks for these alone, which are in order.
    pub fn ask_for(&mut self, context: &mut Context, ids: &[TransactionId], behind: usize) -> Option<Pull> {
        let salt = ids.first().map(|_| context.new_salt())?;
        let named = |ids: &[TransactionId]| {
            let mut elements = Vec::from_iter(ids.iter().map(|id| salt.element(Key::of(&id.hash))));
            elements.truncate(Description::ELEMENTS_MAX);
            elements.sort_unstable();
            Held { slice: ids[0].slice(), description: Description::Only(elements) }
        };
        let slices =
            Vec::from_iter(ids.chunk_by(|one, next| one.slice() == next.slice()).take(Pull::SLICES_MAX).map(named));
        let pull = Pull { limit: ids.len() as u64 + 2, insists: true, salt, slices };
        self.open.push_back(self.chunk(context.now, Pass::Parents, &pull, behind, window::queue(false, false)));
        Some(pull)
    }

    fn chunk(&self, asked_at: Instant, pass: Pass, pull: &Pull, behind: usize, queue: Duration) -> Chunk {
        let (slices, limit) = (pull.slices.iter().map(|held| (held.slice, false)).collect(), pull.limit as usize);
        let (members, received, bytes_before) = (0, 0, self.bytes);
        Chunk {
            pass,
            slices,
            members,
            limit,
            expected: limit,
            received,
            behind,
            asked_at,
            bytes_before,
            queue,
            is_holding: true,
        }
    }

    /// Lets others be asked for the chunks that have stalled, and returns how many those are. It is asked for no more
    /// until it has delivered one.
    pub fn release(&mut self, busy: &mut RangeSet<Slice>, has_stalled: impl Fn(Instant) -> bool) -> usize {
        let stalled = self.open.iter_mut().filter(|chunk| chunk.is_holding && has_stalled(chunk.asked_at));
        let count = stalled.map(|chunk| chunk.release(busy)).count();
        if count > 0 {
            self.shelved.extend(std::mem::take(&mut self.wanted));
        }
        count
    }

    // What comes.

    pub fn is_next(&self) -> bool {
        self.open.front().is_some_and(|chunk| chunk.behind == 0)
    }

    pub fn has_open(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn is_sending_parents(&self) -> bool {
        self.open.front().is_some_and(|chunk| chunk.pass == Pass::Parents)
    }

    pub fn move_up(&mut self) {
        self.open.iter_mut().for_each(|chunk| chunk.behind = chunk.behind.saturating_sub(1));
    }

    /// Returns when they were asked for, if they were.
    pub fn received(&mut self, bodies: &[Transaction]) -> Option<Instant> {
        let chunk = self.open.front_mut().filter(|chunk| chunk.received + bodies.len() <= chunk.limit)?;
        for body in bodies {
            let at = chunk.slices.binary_search_by_key(&body.id().slice(), |&(slice, _)| slice).ok()?;
            chunk.slices[at].1 = true;
            self.bytes += body.size();
        }
        chunk.received += bodies.len();
        self.transactions += bodies.len();
        self.since_survey += bodies.len() as u64;
        Some(chunk.asked_at)
    }

    /// Ends the oldest chunk, if these are its outcomes. Returns the slices that it has delivered, with those that are taken
    /// to be `empty` everywhere.
    pub fn ended(
        &mut self,
        now: Instant,
        holdings: &mut Holdings<impl Pool>,
        (outcomes, empty): (&[Outcome], &[Slice]),
        (busy, fetched): (&mut RangeSet<Slice>, &RangeSet<Slice>),
    ) -> Option<Vec<Range<Slice>>> {
        let mut chunk = self.open.pop_front_if(|chunk| chunk.slices.len() == outcomes.len())?;
        chunk.release(busy);
        self.has_answered = true;
        if chunk.pass == Pass::Parents {
            return Some(Vec::new());
        }
        self.window.sample(self.bytes - chunk.bytes_before, now - chunk.asked_at, chunk.queue);
        let (gained, all) = (chunk.received as u64, || chunk.slices.iter().zip(outcomes));
        if gained > 0 && self.open.iter().all(|chunk| chunk.is_holding) {
            self.wanted.extend(std::mem::take(&mut self.shelved));
        }
        // A peer that cuts a chunk short without sending anything would otherwise be asked for ever.
        let over = all().filter(|(_, outcome)| **outcome != Outcome::Truncated || gained == 0);
        runs(over.map(|(&(slice, _), _)| slice)).into_iter().for_each(|run| self.wanted.remove(run));
        self.refused_at = if self.refused.is_empty() { now } else { self.refused_at };
        self.refused.extend(runs(all().filter(|it| *it.1 == Outcome::Refused).map(|(&(slice, _), _)| slice)));
        let done = || all().filter(|(_, outcome)| **outcome == Outcome::Done).map(|(&slice, _)| slice);

        if gained == 0 {
            // Other peers have been quicker.
            let parts = self.survey.parts_from(chunk.slices[0].0).iter().take(PARTS_RECOUNTED);
            for Part { range, .. } in parts.filter(|it| holdings.count(it.range) == it.theirs) {
                self.wanted.remove(range.start..range.end);
            }
        }

        let (is_last, pass) = (!self.is_in(chunk.pass), &mut self.passes[chunk.pass as usize]);
        let per_slice = gained as f64 / done().skip_while(|(_, has_brought)| !has_brought).count().max(1) as f64;
        // A few slices that are empty at both ends say nothing of the next.
        let is_gap = gained == 0 && chunk.members == 0 && chunk.slices.len() < BUCKET as usize;
        pass.per_slice = match outcomes[0] {
            Outcome::Truncated => per_slice.max(pass.per_slice),
            // Chunks would grow too wide, be cut short, and leave holes.
            _ if is_gap && pass.per_slice >= THICK_FROM => pass.per_slice,
            _ => per_slice.max(pass.per_slice / 2.0),
        };
        let most = if gained == 0 { ALLOWANCE_IN_VAIN } else { ALLOWANCE_MAX };
        pass.allowance = (pass.allowance + MEMBERS_PER_GAIN * gained).min(most);
        let has_failed_trial = !pass.is_proven && !outcomes.contains(&Outcome::Refused);
        let was_widened = std::mem::take(&mut pass.width_min) > 0;
        if MEMBERS_PER_GAIN * gained > chunk.members {
            (pass.allowance, pass.is_proven, pass.failures) = (pass.allowance.max(ALLOWANCE_FIRST), true, 0);
        } else if has_failed_trial && is_gap && !was_widened && chunk.pass == Pass::First {
            pass.width_min = 2 * BUCKET as usize;
        } else if has_failed_trial || pass.allowance == 0 && is_last {
            self.pass_over(holdings, &chunk, fetched);
        }
        self.survey.has_paid |= self.cursor().is_none() && self.since_survey >= survey::BACKLOG_FROM;
        // One that is fetching the same backlog has holes. But a backlog that is thin, or was made in bursts, has empty slices of itself.
        let Yield { is_proven, per_slice, .. } = self.passes[chunk.pass as usize];
        let is_empty = |slice| gained > 0 && per_slice < THIN_BELOW || empty.binary_search(&slice).is_ok();
        let delivered = done().filter(|&(slice, has_brought)| is_proven && (has_brought || is_empty(slice)));
        Some(runs(delivered.map(|(slice, _)| slice)))
    }

    /// A pass has not paid, up to this chunk. The first goes on only with other parts that are still sure.
    fn pass_over(&mut self, holdings: &mut Holdings<impl Pool>, chunk: &Chunk, fetched: &RangeSet<Slice>) {
        let pass = &mut self.passes[chunk.pass as usize];
        let has_delivered = std::mem::take(&mut pass.is_proven);
        (pass.allowance, pass.failures) = (ALLOWANCE_FIRST, pass.failures + 1);
        if chunk.pass == Pass::Again {
            self.is_alike = true;
            return fetched.iter().for_each(|range| self.wanted.remove(range.clone()));
        }
        if has_delivered {
            // It may have met a stretch that has come in another way, so it gets another trial further on.
            return self.wanted.remove(chunk.slices[0].0..Slice(chunk.slices[0].0.0 + BUCKET / 2));
        }
        let others =
            self.survey.parts.iter().filter(|it| pass.failures < TRIALS_MAX && !it.range.contains(chunk.slices[0].0));
        let sure = others.filter(|it| survey::is_sure(it.theirs, holdings.count(it.range)));
        self.wanted = &self.wanted & &sure.map(|it| it.range.start..it.range.end).collect();
    }

    // What the stream has to know.

    /// The oldest slice that it has yet to send.
    pub fn cursor(&self) -> Option<Slice> {
        let open = self.open.iter().filter(|chunk| chunk.is_holding).map(|chunk| chunk.slices[0].0);
        open.chain([self.wanted.first(), self.refused.first()].into_iter().flatten().map(|range| range.start)).min()
    }

    /// The slices of those chunks that are likely to bring much. Many peers take turns at the others, mostly in vain.
    pub fn promised(&self) -> impl Iterator<Item = impl Iterator<Item = Slice>> {
        let is_promising = |chunk: &&Chunk| {
            let Some(pass) = self.passes.get(chunk.pass as usize) else { return true };
            let expected = if pass.is_proven { pass.per_slice * chunk.slices.len() as f64 } else { 0.0 };
            MEMBERS_PER_GAIN * expected as u64 >= chunk.members
        };
        let chunks = self.open.iter().filter(|chunk| chunk.is_holding).filter(is_promising);
        chunks.map(|chunk| chunk.slices.iter().map(|&(slice, _)| slice))
    }

    /// The oldest that nobody has been asked for.
    pub fn next_new(&self, fetched: &RangeSet<Slice>, busy: &RangeSet<Slice>) -> Option<Slice> {
        let mut new = self.wanted.iter().flat_map(|wanted| fetched.gaps(wanted));
        new.find_map(|new| busy.gaps(&new).next().map(|free| free.start))
    }

    /// The slices of its oldest chunk for which nothing has come.
    pub fn fruitless(&self) -> impl Iterator<Item = Slice> {
        self.open.front().into_iter().flat_map(|chunk| &chunk.slices).filter(|it| !it.1).map(|&(slice, _)| slice)
    }

    /// What its last survey counted in the part with this slice.
    pub fn count_around(&self, slice: Slice) -> Option<u64> {
        self.survey.parts_from(slice).first().filter(|part| part.range.contains(slice)).map(|part| part.theirs)
    }

    pub fn was_insisted_with(&self) -> bool {
        !self.insisted.is_empty()
    }

    pub fn wants(&self, slice: Slice) -> bool {
        self.wanted.contains(&slice)
    }

    pub fn wants_from(&self, start: Slice) -> bool {
        self.wanted.last().is_some_and(|last| last.end > start)
    }

    pub fn slices_left(&self) -> u64 {
        self.wanted.iter().map(|range| range.end.0 - range.start.0).sum()
    }

    pub fn is_proven(&self) -> bool {
        self.passes.iter().any(|pass| pass.is_proven)
    }

    pub fn is_in(&self, pass: Pass) -> bool {
        self.open.iter().any(|chunk| chunk.pass == pass)
    }

    /// Whether it is so late that it is asked for no more, and leaves its place to another.
    pub fn is_overdue(&self, now: Instant) -> bool {
        self.open
            .front()
            .is_some_and(|chunk| now - chunk.asked_at > 3 * self.window.target(chunk.queue) || !chunk.is_holding)
    }

    /// About how many bytes it owes.
    pub fn owed(&self) -> usize {
        if self.open.is_empty() { 0 } else { self.owed_transactions().max(1) * self.mean_size() }
    }

    pub fn covers(&self, now: Instant, range: SliceRange) -> bool {
        let touches = |range: SliceRange| {
            let is_surveyed = self.survey.parts_from(range.start).first().is_some_and(|it| it.range.start < range.end);
            self.wanted.overlaps(&(range.start..range.end)) || is_surveyed && now - self.since < SUSPENDED_MAX
        };
        let ends = || [range.start, Slice(range.end.0 - 1)].map(SliceRange::of_slice);
        self.has_answered
            && !self.has_stalled()
            && range.width() > 0
            && if range.width() <= BUCKET * BUCKET { touches(range) } else { ends().into_iter().all(touches) }
    }

    pub fn rest(&self) -> Option<(SliceRange, Instant)> {
        let open = self.open.iter().map(|chunk| chunk.slices[0].0..chunk.slices[chunk.slices.len() - 1].0.next());
        let sets = [&self.wanted, &self.refused].into_iter().filter(|_| !self.has_stalled());
        let all = open.chain(sets.filter_map(|set| Some(set.first()?.start..set.last()?.end)));
        let Range { start, end } = all.reduce(|one, other| one.start.min(other.start)..one.end.max(other.end))?;
        Some((SliceRange { start, end }, self.since))
    }

    /// Parts are whole buckets, so those at both ends may be all but empty.
    pub fn expected(&self) -> u64 {
        let proven = self.passes.iter().filter(|pass| pass.is_proven && !self.has_stalled());
        (self.slices_left().saturating_sub(2 * BUCKET) as f64 * proven.map(|pass| pass.per_slice).fold(0.0, f64::max))
            as u64
    }

    fn has_stalled(&self) -> bool {
        self.open.front().is_some_and(|chunk| !chunk.is_holding)
    }

    fn mean_size(&self) -> usize {
        self.bytes.checked_div(self.transactions).unwrap_or(USUAL_SIZE)
    }

    /// Its window, in transactions.
    pub fn capacity(&self) -> usize {
        (self.window.bytes.max(self.window.floor) / self.mean_size()).clamp(1, OWED_MAX)
    }

    fn room(&self) -> usize {
        self.capacity().saturating_sub(self.owed_transactions())
    }

    fn owed_transactions(&self) -> usize {
        self.open.iter().map(|chunk| chunk.expected.saturating_sub(chunk.received)).sum()
    }
}

impl Chunk {
    fn release(&mut self, busy: &mut RangeSet<Slice>) {
        if std::mem::take(&mut self.is_holding) {
            runs(self.slices.iter().map(|&(slice, _)| slice)).into_iter().for_each(|run| busy.remove(run));
        }
    }
}

/// Slices in ascending order, as ranges.
pub(super) fn runs(slices: impl IntoIterator<Item = Slice>) -> Vec<Range<Slice>> {
    let mut runs = Vec::from_iter(slices.into_iter().map(|slice| slice..slice.next()));
    runs.dedup_by(|next, run| (next.start == run.end).then(|| run.end = next.end).is_some());
    runs
}

/// Those parts of a range that belong to a pass.
fn of_pass(pass: Pass, fetched: &RangeSet<Slice>, range: Range<Slice>) -> Vec<Range<Slice>> {
    match pass {
        Pass::First | Pass::Parents => fetched.gaps(&range).collect(),
        Pass::Again => fetched.overlapping(&range).map(|it| it.start.max(range.start)..it.end.min(range.end)).collect(),
    }
}

/// All that the node has in a slice, admitted or not. `None` if the pool cannot be read.
fn filter(
    holdings: &mut Holdings<impl Pool>,
    (link, slice): (LinkId, Slice),
    early: &Early,
    salt: &Salt,
) -> Option<Held> {
    let element = |id: &TransactionId| salt.element(Key::of(&id.hash));
    let mut elements = Vec::with_capacity(holdings.pool.count(slice) as usize);
    if elements.capacity() > 0 {
        holdings.pool.for_each_entry(slice, |entry| elements.push(element(&entry.id))).ok()?;
    }
    elements.extend(early.ids_in(slice).map(element));
    elements.extend(holdings.orphans.unwanted_ids_of(link, slice).map(|id| element(&id)));
    elements.truncate(SLICE_MEMBERS_MAX as usize);
    elements.sort_unstable();
    Some(Held { slice, description: Description::Filter(Page::default(), elements) })
}
