//! Getting a transaction that a client has asked for and a peer holds, with its ancestors, ahead of any backlog.
//!
//! No answer's truth rests on this. Whatever goes wrong, the client is told to come again, and the repair brings it.
//! A fetch goes ahead of pulls, so one that brings nothing of use could starve a thin line. Each link has one open at a time,
//! and the node rests after it has wasted bytes.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_transaction::{Entry, Transaction, TransactionId};

use super::{Node, budget, conclude, tell};
use crate::context::{Context, Violation};
use crate::measure::TokenBucket;
use crate::uploads::{Purpose, Uploads};
use crate::wire::{HalfId, Inquiry};
use crate::{Finding, Instant, LinkId, Pool, Ticket, Traffic};

/// How long a client waits for a transaction that exists.
const WAIT: Duration = Duration::from_secs(1);
/// What is new is most likely being pushed, and a duplicate would cost the pusher its credit.
const FLOOD_WAIT: Duration = Duration::from_millis(400);
const WANTED_MAX: usize = 8192;
/// The bodies that may wait for their parents, in 1 MiB at most.
const CHILDREN_MAX: usize = 16;
const WASTED_BYTES_PER_SECOND: f64 = 1000.0;
/// A fetch is answered with no more once it has this many bytes.
const ANSWER_SIZE: u32 = 64 * 1024;

#[derive(Default)]
pub(crate) struct Fetcher {
    wanted: BTreeMap<TransactionId, Want>,
    /// How many more bodies each open fetch may bring.
    open: BTreeMap<LinkId, usize>,
    /// They are kept apart from the orphans, whose accounts steer the pulls.
    children: Vec<(Instant, Transaction)>,
    resumes_at: Instant,
    /// The bytes that peers may fetch.
    serving: TokenBucket,
}

#[derive(Default)]
struct Want {
    /// None for an ancestor, or for a name.
    tickets: Vec<Ticket>,
    /// Whom to ask and from when, unless that is done or no peer holds it.
    holder: Option<(LinkId, Instant)>,
    is_fetched: bool,
    until: Instant,
}

/// How a peer knows of a transaction that it has proven.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    Held,
    /// It has passed on the proof of a node beyond it that holds it.
    Forwarded,
    /// It, or a node beyond it, has only a name or an orphan.
    Known,
}

impl Fetcher {
    pub fn new(context: &Context) -> Self {
        Self { resumes_at: context.now, serving: budget(context, 1.0), ..Self::default() }
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.open.remove(&link);
        self.wanted.values_mut().for_each(|want| _ = want.holder.take_if(|(holder, _)| *holder == link));
    }

    /// A peer has proven that a transaction exists, for which a client may be waiting.
    pub fn want(
        &mut self,
        node: &mut Node<impl Pool>,
        ticket: Option<Ticket>,
        id: TransactionId,
        (link, source): (LinkId, Source),
    ) {
        let now = node.context.now;
        if node.holdings.pool.contains(&id) != Ok(false) || !node.holdings.span().contains(id.slice()) {
            return ticket.into_iter().for_each(|ticket| conclude(node.context, ticket, Finding::Exists));
        }
        let peer = (link, node.links.get(link).is_none_or(|it| !it.is_outbound()));
        match source {
            Source::Held | Source::Forwarded => node.holdings.named.prove(now, peer, id),
            Source::Known => node.holdings.named.hear_of(now, peer, id),
        }
        if node.holdings.is_full() || self.wanted.len() >= WANTED_MAX {
            return ticket.into_iter().for_each(|ticket| conclude(node.context, ticket, Finding::Exists));
        }
        let from = if node.live.contains(id.slice()) { now + FLOOD_WAIT } else { now };
        let holder = (source == Source::Held).then_some((link, from));
        let want = self.wanted.entry(id).or_insert(Want { holder, until: now + WAIT, ..Want::default() });
        want.holder = want.holder.or(holder.filter(|_| !want.is_fetched));
        want.tickets.extend(ticket);
    }

    /// A read waits for a transaction that a peer has named, and that no pull is going to bring in time.
    pub fn want_named(&mut self, now: Instant, link: LinkId, id: TransactionId) {
        if self.wanted.len() < WANTED_MAX {
            let holder = Some((link, now + FLOOD_WAIT));
            self.wanted.entry(id).or_insert(Want { holder, until: now + WAIT, ..Want::default() });
        }
    }

    /// Whether a peer has just proven that it exists. That peer may have gone since.
    pub fn wants(&self, id: &TransactionId) -> bool {
        self.wanted.contains_key(id)
    }

    pub fn admitted(&mut self, context: &mut Context, id: &TransactionId) {
        let tickets = self.wanted.remove(id).into_iter().flat_map(|want| want.tickets);
        tickets.for_each(|ticket| conclude(context, ticket, Finding::Exists));
    }

    pub fn tick(&mut self, node: &mut Node<impl Pool>) {
        let now = node.context.now;
        for (_, child) in Vec::from_iter(self.children.extract_if(.., |(since, _)| now - *since >= WAIT)) {
            self.waste(node.context, &child);
        }
        let tickets = self.wanted.extract_if(.., |_, want| now >= want.until).flat_map(|(_, want)| want.tickets);
        tickets.for_each(|ticket| conclude(node.context, ticket, Finding::Exists));
        self.send(node.context);
    }

    /// Sends the fetches that are due.
    pub fn send(&mut self, context: &mut Context) {
        let mut due = BTreeMap::<_, Vec<_>>::new();
        for (id, want) in self.wanted.iter_mut().filter(|_| context.now >= self.resumes_at) {
            let has_room = |link: &LinkId| {
                !self.open.contains_key(link) && due.get(link).is_none_or(|it: &Vec<_>| it.len() < Inquiry::FETCHED_MAX)
            };
            if let Some((link, _)) = want.holder.filter(|(link, from)| context.now >= *from && has_room(link)) {
                (want.holder, want.is_fetched) = (None, true);
                due.entry(link).or_default().push(HalfId::of(id));
            }
        }
        for (link, mut ids) in due {
            ids.sort_unstable();
            self.open.insert(link, ids.len());
            tell(context, link, Inquiry::Fetch(ids));
        }
    }

    /// Takes what a fetch has brought. Returns what can be admitted now, parents first.
    pub fn received(
        &mut self,
        node: &mut Node<impl Pool>,
        link: LinkId,
        bodies: Vec<Transaction>,
        is_last: bool,
    ) -> Result<Vec<Transaction>, Violation> {
        let left = self.open.remove(&link).and_then(|left| left.checked_sub(bodies.len()));
        let left = left.ok_or(Violation("transactions that were not fetched"))?;
        self.open.extend((!is_last).then_some((link, left)));
        let (now, holdings) = (node.context.now, &mut *node.holdings);
        for body in bodies {
            match holdings.pool.contains(body.id()) {
                Ok(false) => self.children.push((now, body)),
                // The flood has overtaken it.
                _ => node.context.counters.receive(Traffic::Duplicates, body.size()),
            }
        }
        let (alive_from, mut ready) = (holdings.span().start, Vec::<Transaction>::new());
        let mut lacks = |id: &TransactionId, ready: &[Transaction]| {
            id.slice() >= alive_from && !ready.iter().any(|it| it.id() == id) && holdings.pool.contains(id) != Ok(true)
        };
        while let Some(at) = self.children.iter().rposition(|(_, it)| !it.parents().any(|id| lacks(&id, &ready))) {
            ready.push(self.children.remove(at).1);
        }
        for (_, child) in self.children.split_off(CHILDREN_MAX.min(self.children.len())) {
            self.waste(node.context, &child);
        }
        let is_here = |id: &TransactionId| self.children.iter().any(|(_, it)| it.id() == id);
        let parents = self.children.iter().flat_map(|(since, child)| child.parents().map(|id| (id, *since + WAIT)));
        for (id, until) in parents.filter(|(id, _)| !is_here(id) && lacks(id, &ready)).take(CHILDREN_MAX) {
            self.wanted.entry(id).or_insert(Want { holder: Some((link, now)), until, ..Want::default() });
        }
        self.send(node.context);
        Ok(ready)
    }

    /// Answers a peer's fetch, with as many of these as the budget allows.
    pub fn serve(
        &mut self,
        context: &mut Context,
        uploads: &mut Uploads,
        link: LinkId,
        mut entries: Vec<Entry>,
    ) -> Result<(), Violation> {
        let mut size = 0;
        entries.retain(|entry| {
            let fits = size < ANSWER_SIZE && self.serving.balance(context.now) > 0.0;
            if fits {
                size += entry.size;
                self.serving.spend(entry.size.into());
            }
            fits
        });
        uploads.add(context, link, Purpose::Fetch, entries)
    }

    fn waste(&mut self, context: &mut Context, body: &Transaction) {
        context.counters.receive(Traffic::Duplicates, body.size());
        self.resumes_at =
            self.resumes_at.max(context.now) + Duration::from_secs_f64(body.size() as f64 / WASTED_BYTES_PER_SECOND);
    }
}
