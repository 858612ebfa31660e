//! Which leads are followed, and at whose expense.
//!
//! Three rules keep the cost flat and make a storm impossible:
//!
//! - Each stretch is traded with **one peer at a time**.
//! - Exchanges that bring nothing draw on **budgets for the whole node**. More links bring more leads, but no more
//!   spending.
//! - Trades that bring transactions pay for themselves, and are paced only by a **window** of transactions on their way.
//!
//! A peer can make a lead look sure by lying about its count. When the lead comes to nothing, the peer loses its standing.
//! Until then it holds up those of its own rank and below, and those above for a moment only.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewire_transaction::Slice;

use super::budget::Budget;
use super::exchange::{Ending, Exchange};
use super::leads::{Lead, Leads, Place};
use super::readiness::Scrutiny;
use super::searched::Searched;
use super::stragglers::Stragglers;
use super::window::Window;
use super::{BACKLOG_MIN, EXCHANGES_PER_PEER_MAX, Probes};
use crate::context::Violation;
use crate::node::Node;
use crate::standing::Rank;
use crate::stretch::BEAT;
use crate::wire::{Answer, Claim, ExchangeId, Probe, Zone};
use crate::{Event, Instant, LinkId, Message, Pool, Stretch};

const EXCHANGES_MAX: usize = 32;
const DOUBTFUL_EXCHANGES_MAX: usize = 8;
/// Several peers may be surveyed about one stretch at once, in case one is slow, but not all of them.
const OVERLAPPING_SURVEYS_MAX: usize = 3;

/// All leads are weighed to choose the next, and a heal brings thousands. So news waits a little, the more there are.
const REST_PER_LEAD: Duration = Duration::from_micros(50);
/// Strangers can make leads at will, and must not hold up the repair with them.
const REST_MAX: Duration = Duration::from_millis(150);
/// Once this share of the room to park is taken, no backlog is fetched ahead of an older one that may hold its parents.
const PARKING_AT_EASE: f32 = 0.25;
/// And from this on, catching up goes strictly oldest first.
const PARKING_CROWDED: f32 = 0.5;

/// A catch-up is over when no trade has brought a backlog for this long.
const CATCH_UP_LINGERS: Duration = Duration::from_millis(1500);
const REST_AFTER_REFUSAL: Duration = Duration::from_millis(400);
/// How long an exchange stands in the way of a peer of higher rank.
const RIGHT_OF_WAY: Duration = Duration::from_secs(1);

pub(crate) struct Seeker {
    leads: Leads,
    exchanges: BTreeMap<ExchangeId, Exchange>,
    last_id: u16,
    budget: Budget,
    window: Window,
    searched: Searched,
    stragglers: Stragglers,
    /// Until when each peer that has refused an exchange is left alone.
    resting: BTreeMap<LinkId, Instant>,
    /// How many answers each peer still owes to exchanges that have timed out.
    late_answers: BTreeMap<LinkId, u64>,
    /// Something has happened that may let another exchange start.
    has_news: bool,
    rested_at: Instant,
    catching_up_until: Instant,
}

impl Seeker {
    pub fn new(now: Instant) -> Self {
        let budget = Budget::new(now);
        let (leads, exchanges, searched, stragglers, resting, late_answers) = Default::default();
        Self {
            leads,
            exchanges,
            last_id: 0,
            budget,
            window: Window::default(),
            searched,
            stragglers,
            resting,
            late_answers,
            has_news: false,
            rested_at: now,
            catching_up_until: now,
        }
    }

    /// Compares a probe with what the node has. Returns about how many transactions the node lacks.
    pub fn probed(&mut self, node: &mut Node<impl Pool>, link: LinkId, probe: &Probe, scrutiny: Scrutiny) -> u64 {
        let Scrutiny { is_wary, needs_newest } = scrutiny;
        let mut backlog = 0;
        for (zone, (stretch, claim)) in Zone::ALL.into_iter().zip(probe.zones) {
            let lead = self.appraise(node, link, Place { zone, is_whole: true }, stretch, claim);
            backlog += match lead {
                Some(lead) if zone == Zone::Newest && !needs_newest && lead.may_be_stragglers() => 0,
                // The counts may agree because each end has something of its own. Assume so, unless there are
                // latecomers to blame and no reason to be wary.
                Some(lead) if lead.is_in_span && (is_wary || lead.gap.held_back == 0) && zone != Zone::Future => {
                    lead.gap.lacking().max(1)
                }
                Some(lead) => self.surely_lacking(&lead),
                None => 0,
            };
            // Starting again at the top would lose the work of narrowing down.
            if lead.is_some() && self.leads.narrowed(link, zone).next().is_some() {
                continue;
            }
            self.leads.forget(link, stretch);
            self.add(lead);
        }
        backlog
    }

    /// Whether a peer has shown something that this node lacks: it counts more, or as many with another digest.
    pub fn shows_a_miss(&self, node: &mut Node<impl Pool>, link: LinkId, probe: &Probe, scrutiny: Scrutiny) -> bool {
        let present = Slice::containing(node.clock.unix_ms());
        Zone::ALL.into_iter().zip(probe.zones).any(|(zone, (stretch, claim))| {
            let is_miss =
                |lead: Lead| self.surely_lacking(&lead) > 0 || lead.is_in_span && lead.gap.theirs == lead.gap.ours;
            // The flood is still bringing the last beat, which the zones of a clock that is ahead take in.
            let is_telling = stretch.end.0 + BEAT <= present.0 && (zone != Zone::Newest || scrutiny.needs_newest);
            is_telling && self.appraise(node, link, Place { zone, is_whole: true }, stretch, claim).is_some_and(is_miss)
        })
    }

    /// How many transactions the node lacks of a whole zone, by the counts.
    fn surely_lacking(&self, lead: &Lead) -> u64 {
        if lead.is_in_span || lead.gap.lacking() > lead.gap.ours {
            return lead.gap.lacking();
        }
        // The peer's clock differs, and a small gap may be only what has expired here. Its surveys have told more.
        self.leads.narrowed(lead.link, lead.place.zone).map(|lead| lead.gap.lacking()).sum()
    }

    pub fn answered(
        &mut self,
        node: &mut Node<impl Pool>,
        link: LinkId,
        id: ExchangeId,
        answer: Answer,
        size: usize,
    ) -> Result<(), Violation> {
        let Some(exchange) = self.exchanges.get_mut(&id).filter(|it| it.lead.link == link) else {
            // Answers are not charged for, so each must have been asked for.
            let owed = self.late_answers.entry(link).or_default();
            *owed = owed.checked_sub(1).ok_or(Violation("an answer to nothing that was asked"))?;
            return Ok(());
        };
        exchange.spent += size;
        if let Some(ending) = exchange.answered(node, answer)? {
            self.end(node, id, ending);
        }
        Ok(())
    }

    /// A transaction has been admitted, which earns the repair a little more to spend.
    pub fn admitted(&mut self, now: Instant, is_latecomer: bool) {
        self.budget.admitted(now, is_latecomer);
    }

    /// The flood has brought a fresh transaction of a slice that has settled.
    pub fn straggler_came(&mut self, now: Instant, slice: Slice) {
        self.stragglers.landed(slice, now);
    }

    /// A feed's parcel has come, so much later than it was to be expected.
    pub fn flood_came(&mut self, node: &Node<impl Pool>, lateness: Duration) {
        self.window.flood_came(node.context.now, lateness, node.scale.flood_rate());
    }

    /// A trade has brought new transactions, and perhaps its last.
    pub fn fetched(&mut self, node: &mut Node<impl Pool>, link: LinkId, id: ExchangeId, new: usize, is_all: bool) {
        let Some(exchange) = self.exchanges.get_mut(&id).filter(|it| it.lead.link == link) else { return };
        exchange.gained += new as u64;
        if let Some(ending) = exchange.fetched().filter(|_| is_all) {
            self.end(node, id, ending);
        }
    }

    pub fn stalled(&mut self, node: &mut Node<impl Pool>, id: ExchangeId) {
        self.end(node, id, Ending::Stalled);
    }

    /// Whether the slice is being repaired, or about to be, so that asking for a parent in it would be wasted.
    pub fn is_about_to_bring(&self, slice: Slice) -> bool {
        self.exchanges.values().any(|exchange| exchange.lead.is_credible() && exchange.lead.stretch.contains(slice))
            || self.leads.promise_around(slice)
    }

    /// [`Node::let_down`], and forgets the leads that the peer gave while it was still believed.
    pub fn distrust(&mut self, node: &mut Node<impl Pool>, link: LinkId) {
        if node.links.rank(link, node.context.now) != Rank::Doubted {
            node.let_down(link);
            self.leads.forget_peer(link);
        }
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.exchanges.retain(|_, exchange| exchange.lead.link != link);
        self.leads.forget_peer(link);
        self.resting.remove(&link);
        self.late_answers.remove(&link);
    }

    pub fn tick(&mut self, node: &mut Node<impl Pool>) {
        let now = node.context.now;
        let overdue = self.exchanges.iter().filter(|(_, exchange)| exchange.is_overdue(now));
        for (id, link) in overdue.map(|(&id, exchange)| (id, exchange.lead.link)).collect::<Vec<_>>() {
            *self.late_answers.entry(link).or_default() += 1;
            self.end(node, id, Ending::Stalled);
        }
        self.exchanges.values_mut().for_each(|exchange| exchange.rank = node.links.rank(exchange.lead.link, now));
        self.leads.tick(now);
        self.stragglers.tick(now);
        self.has_news = true;
    }

    /// Starts whatever exchanges the rules allow.
    pub fn pursue(&mut self, node: &mut Node<impl Pool>, is_feed: impl Fn(LinkId) -> bool) {
        if self.rested_at <= node.context.now && std::mem::take(&mut self.has_news) && !node.holdings.is_full() {
            self.rested_at = node.context.now + (REST_PER_LEAD * self.leads.len() as u32).min(REST_MAX);
            self.pursue_sure(node, is_feed);
            self.pursue_doubtful(node);
        }
    }

    fn pursue_sure(&mut self, node: &mut Node<impl Pool>, is_feed: impl Fn(LinkId) -> bool) {
        let (now, fill) = (node.context.now, node.parking_fill());
        let can_park = fill < PARKING_CROWDED;
        let window = node.scale.apply(self.window.size(now)) as u64;
        // A peer whose most urgent lead must wait is not asked about later ones, which keeps a catch-up in order.
        let mut held_up = BTreeSet::new();
        // A lead that waits for its stretch is next, or lower ranks could pass the stretch from one to another for ever.
        let mut waiting = Vec::<Lead>::new();
        let leads = self.leads.sure(|lead| if lead.is_backlog() { fill < PARKING_AT_EASE } else { can_park });
        for &lead in &leads {
            let mut betters = waiting.iter().take_while(|other| other.rank > lead.rank);
            if held_up.contains(&lead.link) || betters.any(|other| other.stretch.overlaps(&lead.stretch)) {
                continue;
            }
            if self.is_in_hand(&lead, now) {
                waiting.extend(lead.calls_for_trade().then_some(lead));
                continue;
            }
            // A strained peer would hold the stretch up for long, and a feed's flood would queue behind a backlog. But
            // either may be the only one that has it.
            let is_last_resort = |lead: &Lead| {
                is_feed(lead.link) && lead.is_backlog()
                    || node.links.get(lead.link).is_some_and(|peer| peer.audience.is_strained)
            };
            let is_better = |other: &Lead| {
                other.stretch.overlaps(&lead.stretch)
                    && other.rank >= lead.rank.min(Rank::Chosen)
                    && !is_last_resort(other)
            };
            let is_unwise = is_last_resort(&lead)
                && lead.is_large_trade()
                && !node.links.is_congested
                && leads.iter().chain(self.exchanges.values().map(|exchange| &exchange.lead)).any(is_better);
            let has_room =
                !is_unwise && self.has_room_for(&lead, now) && self.fits_window(&lead, window, can_park, now);
            if !has_room {
                held_up.insert(lead.link);
            } else if self.budget.allows(&lead, now) {
                self.start(node, lead);
            }
        }
    }

    fn pursue_doubtful(&mut self, node: &mut Node<impl Pool>) {
        let now = node.context.now;
        let running = |seeker: &Self| seeker.exchanges.values().filter(|exchange| !exchange.lead.is_sure).count();
        // In a catch-up everything differs from everyone, so a mere difference says next to nothing.
        let running_max = if now < self.catching_up_until { 1 } else { DOUBTFUL_EXCHANGES_MAX };
        while running(self) < running_max {
            let (allows_doubted, allows_others) = self.budget.allows_doubtful(now);
            if !allows_doubted && !allows_others {
                return;
            }
            // They are paid for only at their end, and the doubted are expected to stall. So those go one at a time.
            let allows_doubted = allows_doubted && self.exchanges.values().all(|it| it.lead.rank != Rank::Doubted);
            let mut leads = std::mem::take(&mut self.leads);
            let drawn = leads.draw_doubtful(&mut node.context, |lead| {
                let is_allowed = if lead.rank == Rank::Doubted { allows_doubted } else { allows_others };
                let is_allowed = is_allowed && self.budget.has_rested_for(lead, now);
                if !is_allowed || !self.has_room_for(lead, now) || lead.calls_for_trade() && self.is_in_hand(lead, now)
                {
                    return 0.0;
                }
                let weight = if lead.rank >= Rank::Chosen { 2.0 } else { 1.0 };
                weight * self.searched.neglect(lead.stretch, now)
            });
            self.leads = leads;
            let Some(lead) = drawn else { return };
            self.start(node, lead);
        }
    }

    /// The exchanges under way that a lead has to reckon with.
    fn ahead_of(&self, lead: &Lead, now: Instant) -> impl Iterator<Item = &Exchange> {
        self.exchanges.values().filter(move |it| it.rank >= lead.rank || now - it.started_at < RIGHT_OF_WAY)
    }

    /// Whether the exchanges under way already see to what this lead promises.
    fn is_in_hand(&self, lead: &Lead, now: Instant) -> bool {
        let overlapping = || self.ahead_of(lead, now).filter(|exchange| exchange.lead.stretch.overlaps(&lead.stretch));
        if lead.calls_for_trade() {
            return overlapping().any(Exchange::is_trade);
        }
        let promised: u64 = overlapping().map(|exchange| exchange.lead.sure_gain()).sum();
        let is_as_far = |other: &Lead| other.is_sure && other.stretch.width() < 2 * lead.stretch.width();
        let surveys = overlapping().filter(|exchange| !exchange.is_trade() && is_as_far(&exchange.lead));
        promised >= lead.gap.lacking() || surveys.count() >= OVERLAPPING_SURVEYS_MAX
    }

    fn has_room_for(&self, lead: &Lead, now: Instant) -> bool {
        self.exchanges.values().filter(|it| it.lead.rank >= lead.rank).count() < EXCHANGES_MAX
            && self.resting.get(&lead.link).is_none_or(|&until| until <= now)
            && self.exchanges.values().filter(|it| it.lead.link == lead.link).count() < EXCHANGES_PER_PEER_MAX
    }

    /// With no room to park, a large trade must be the oldest under way: only that one is sure to free some.
    fn fits_window(&self, lead: &Lead, window: u64, can_park: bool, now: Instant) -> bool {
        let mut large = self.ahead_of(lead, now).map(|exchange| &exchange.lead).filter(|it| it.is_large_trade());
        match (lead.is_large_trade(), can_park) {
            (false, _) => true,
            (true, true) => large.map(Lead::sure_gain).sum::<u64>() < window,
            (true, false) => large.all(|running| running.stretch.start > lead.stretch.start),
        }
    }

    fn start(&mut self, node: &mut Node<impl Pool>, lead: Lead) {
        self.leads.remove(&lead);
        // The node may have gained since the lead was found. If that has changed what it calls for, it queues again.
        let Some(fresh) = self.appraise(node, lead.link, lead.place, lead.stretch, lead.claim) else { return };
        let fresh = Lead { found_at: lead.found_at, ..fresh };
        if fresh.is_sure != lead.is_sure || self.stragglers.explain(&fresh, node.context.now) {
            return;
        }
        if fresh.calls_for_trade() != lead.calls_for_trade() {
            return self.add(Some(fresh));
        }
        let id = loop {
            self.last_id = self.last_id.wrapping_add(1);
            if !self.exchanges.contains_key(&ExchangeId(self.last_id)) {
                break ExchangeId(self.last_id);
            }
        };
        self.stragglers.followed(&fresh, node.context.now);
        if fresh.is_bulk() {
            self.window.used(node.context.now);
        }
        self.exchanges.insert(id, Exchange::start(node, id, fresh));
    }

    fn end(&mut self, node: &mut Node<impl Pool>, id: ExchangeId, ending: Ending) {
        let Some(Exchange { lead, spent, gained, .. }) = self.exchanges.remove(&id) else { return };
        self.has_news = true;
        if gained > BACKLOG_MIN as u64 {
            self.catching_up_until = node.context.now + CATCH_UP_LINGERS;
        }
        self.budget.settle(node.context.now, &lead, spent, gained);
        match ending {
            Ending::Surveyed(claims) => self.surveyed(node, lead, &claims),
            Ending::Traded { claim, coming } => self.traded(node, lead, claim, coming, gained),
            Ending::Stalled => self.distrust(node, lead.link),
            Ending::Refused => {
                node.context.counters.count(Event::TradeRefused, 1);
                self.resting.insert(lead.link, node.context.after_about(REST_AFTER_REFUSAL));
                self.add(Some(lead).filter(|lead| lead.is_sure));
            }
        }
    }

    fn surveyed(&mut self, node: &mut Node<impl Pool>, lead: Lead, claims: &[Claim]) {
        self.leads.forget(lead.link, lead.stretch);
        for (part, &claim) in lead.stretch.parts().zip(claims) {
            let narrower = self.appraise(node, lead.link, lead.place.within(), part, claim);
            self.add(narrower);
        }
        let total: u64 = claims.iter().map(|claim| claim.count).sum();
        if lead.is_sure && total <= lead.gap.ours && lead.stretch.start >= node.holdings.span().start {
            self.distrust(node, lead.link);
        }
    }

    fn traded(&mut self, node: &mut Node<impl Pool>, lead: Lead, claim: Claim, coming: u64, gained: u64) {
        node.context.counters.count(Event::TradeFruitless, usize::from(gained == 0));
        self.searched.traded(lead.stretch, node.context.now);
        // The gap left out the children that may be forgeries, but a peer that counted them was right to offer nothing.
        let parked = node.holdings.parked.children().ids_in(lead.stretch).count() as u64;
        let shown = (node.holdings.admitted_count(lead.stretch) + parked + coming).saturating_sub(lead.gap.ours);
        // One offer from a huge slice shows only a share of what is lacking, so a small part of the promise will do.
        if shown * 16 < lead.sure_gain() && !node.holdings.is_full() {
            return self.distrust(node, lead.link);
        }
        if gained > 0 {
            node.links.judge(lead.link, |standing| standing.redeem(node.context.now));
            // The confirmation: if the digests still differ, by a collision or a cut-off offer, try the next salt.
            let rest = self.appraise(node, lead.link, lead.place.within(), lead.stretch, claim);
            self.leads.forget(lead.link, lead.stretch);
            self.add(rest.filter(|rest| rest.is_sure && coming == 0));
        } else if coming > 0 && node.links.probe_interval > Probes::INTERVAL_BUSY {
            // What is on its way may be a twin. The peer's next probe will tell, but in a quiet network that is seconds off.
            node.context.send(lead.link, Message::RollCall);
        }
    }

    /// The lead that a claim gives, if it differs from what the node has now.
    fn appraise(
        &self,
        node: &mut Node<impl Pool>,
        link: LinkId,
        place: Place,
        stretch: Stretch,
        claim: Claim,
    ) -> Option<Lead> {
        let (now, span) = (node.context.now, node.holdings.span());
        let peer = node.links.get(link).filter(|_| stretch.width() > 0 && stretch.overlaps(&span))?;
        let (salt, rank, clean_since) = (peer.link.fingerprint_salt, peer.rank(now), peer.standing.clean_since);
        let gap = node.holdings.gap(stretch, claim, &salt)?;
        let is_in_span = span.start <= stretch.start && stretch.end <= span.end;
        // A whole zone is worth one survey even if part of it has expired here, or a wrong clock would slow all catching up.
        let is_sure = gap.lacking() > 0 && (is_in_span || place.is_whole) && rank != Rank::Doubted;
        let has_stragglers = place.zone == Zone::Newest && self.stragglers.are_in(stretch);
        Some(Lead {
            link,
            rank,
            clean_since,
            stretch,
            claim,
            gap,
            place,
            is_sure,
            is_in_span,
            has_stragglers,
            found_at: now,
        })
    }

    fn add(&mut self, lead: Option<Lead>) {
        if let Some(lead) = lead.filter(|lead| !self.stragglers.explain(lead, lead.found_at)) {
            self.has_news = true;
            self.leads.add(lead);
        }
    }
}
