//! A node that falls behind for want of processor time, among peers that do not, *rests*.
//!
//! Each of its peers needs its "no" before any 404, and their questions and probes take the time that it has. So it accepts nothing
//! from clients, and says so. Each peer then [proves](crate::check) that it holds all that the node does, and does without it:
//!
//! - A dialler leaves, unless it has too few other peers. It keeps the node's slot as a lost peer's, and comes back after the rest.
//! - A listener keeps the link, and takes the node for a stranger.
//!
//! The node itself closes no link, and turns away only diallers that do not insist. So starving it changes none of the peers that it
//! has chosen, and cuts off nobody. Peers can stage lateness, but not the node's own missed deadlines.
//!
//! **Nobody begins to rest while a third of its outbound peers say that they are late or short of time too.** Its load would only move to others that have no time for it.
//! Nor does a node that a heal has made late. That ends by itself, and its clients are owed service meanwhile.

use std::time::Duration;

use super::{Links, Peer};
use crate::context::Context;
use crate::wire::Features;
use crate::{Instant, LinkId, Message};

/// So many prompt outbound peers show that a node is slow alone, and let a dialler do without one that rests.
pub(super) const PROMPT_MIN: usize = 3;
/// A node is late too if the answers of half of its outbound peers wait for so long. A question waits 2.5 s.
const QUEUE_MAX: Duration = Duration::from_millis(700);
/// It rests once it has been short of time for so long, and is late. One pause does not do that.
const SHORT_FOR: Duration = Duration::from_millis(1500);
/// It stops once half of its outbound peers have been late too for so long. A peer's mark may be 6 s old.
const COMMON_FOR: Duration = Duration::from_secs(10);
/// A heal that came before the lateness explains it, until so long after its last sign, and for so long in all.
const AFTERMATH: Duration = Duration::from_secs(10);
const HEAL_MAX: Duration = Duration::from_secs(120);
/// So many peers are then pushed its submissions that have no receipt.
const HEIRS: usize = 2;
/// A rest ends once the node has had time to spare for so long, or has kept up without any for five times as long.
const CALM_MIN: Duration = Duration::from_secs(3);
const CATCHING_UP_MAX: Duration = Duration::from_secs(10);
/// That doubles with each relapse within this time, up to the maximum. It may have had time only because it rested.
const RELAPSE_WITHIN: Duration = Duration::from_secs(60);
const CALM_MAX: Duration = Duration::from_secs(48);

/// How the node is doing.
pub(crate) struct Symptoms {
    pub is_short_of_time: bool,
    /// It has had to wait for a processor in a flood that is more than light, and is not just starting.
    pub is_starved: bool,
    pub is_flood_late: bool,
    /// It is fetching a backlog, or serving one.
    pub is_healing: bool,
    pub has_caught_up: bool,
    /// It has a gap, or lacks what has been named. Its peers refuse for that, and no rest may begin that would release them.
    pub has_doubt: bool,
    /// It may have lost something, or is full and speaks for the nodes beyond it. No statement shows that.
    pub must_be_heard: bool,
}

#[derive(Default)]
pub(crate) struct Rest {
    pub is_on: bool,
    /// The peers have yet to be told whether it is. They are told again after any admission of the node's own.
    pub is_news: bool,
    /// The node has not had time to spare since its rest began, so diallers would only bring on the next.
    pub(super) is_closed: bool,
    /// When the node last had time to spare, and when it last had none.
    spare_at: Instant,
    short_at: Instant,
    /// When it was last not late, when it last was, and when it last had yet to catch up.
    prompt_at: Instant,
    late_at: Option<Instant>,
    unsure_at: Instant,
    /// The first and the last sign of a heal that explains it.
    heal: Option<(Instant, Instant)>,
    /// When most of its outbound peers were last prompt.
    alone_at: Instant,
    ended_at: Option<Instant>,
    calm: Duration,
}

impl Rest {
    /// Whether it is on, or has only just ended.
    pub fn is_recent(&self, now: Instant) -> bool {
        self.is_on || self.ended_at.is_some_and(|at| now - at < CATCHING_UP_MAX)
    }
}

impl Peer {
    /// Whether it is neither late nor at rest, by its own word. It may be short of time, as all are on a crowded machine.
    pub fn is_prompt(&self) -> bool {
        self.mark.lag == 0 && !self.is_resting
    }

    /// Nor is it that. In a surge, that shows seconds before any lateness.
    fn has_time(&self) -> bool {
        self.is_prompt() && !self.mark.is_firm
    }
}

impl Links {
    /// If a rest begins, returns for how long the node has been late.
    pub fn review_rest(&mut self, now: Instant, symptoms: Symptoms) -> Option<Duration> {
        let it = &mut self.rest;
        *if symptoms.is_short_of_time { &mut it.short_at } else { &mut it.spare_at } = now;
        it.is_closed &= it.is_on || now - it.short_at < it.calm;
        it.heal.take_if(|(_, last_at)| now - *last_at >= AFTERMATH);
        if symptoms.is_healing && (it.heal.is_some() || it.late_at.is_none_or(|at| now - at >= AFTERMATH)) {
            it.heal = Some((it.heal.map_or(now, |(first_at, _)| first_at), now));
        }
        if !it.is_on && !symptoms.is_starved {
            it.prompt_at = now;
            return None;
        }
        let (all, spare_at) = (self.outbound_count(), self.rest.spare_at);
        let count = |test: &dyn Fn(&Peer) -> bool| self.outbound().filter(|(_, peer)| test(peer)).count();
        let is_late = symptoms.is_flood_late || 2 * count(&|it| it.round_trip().queue() >= QUEUE_MAX) >= all;
        let (prompt, with_time) = (count(&Peer::is_prompt), count(&Peer::has_time));
        // A mark comes with an echo, so an older one may not show what has happened since.
        let is_fresh = |it: &Peer| it.answered_at - it.echo_took > spare_at;
        let witnesses = count(&|it| is_fresh(it) && it.has_time() && it.features.has(Features::RESTS));
        let is_witnessed = witnesses >= PROMPT_MIN && 3 * witnesses >= 2 * count(&is_fresh);
        let it = &mut self.rest;
        it.alone_at = if 2 * prompt > all { now } else { it.alone_at };
        let is_explained = it.heal.is_some_and(|(first_at, _)| now - first_at < HEAL_MAX);
        let may_begin = 3 * with_time >= 2 * all && !is_explained && !symptoms.must_be_heard && !symptoms.has_doubt;
        let must_end = now - it.alone_at >= COMMON_FOR || symptoms.must_be_heard;
        (it.prompt_at, it.late_at) = if is_late { (it.prompt_at, Some(now)) } else { (now, it.late_at) };
        it.unsure_at = if is_late || !symptoms.has_caught_up { now } else { it.unsure_at };
        // Until it has caught up, its peers' questions would only meet its doubt. But gaps may keep it from that until diallers are back.
        let calm = if symptoms.has_caught_up { it.calm } else { it.calm + CATCHING_UP_MAX };
        if it.is_on && (must_end || now - it.short_at >= calm || now - it.unsure_at >= 5 * it.calm) {
            (it.is_on, it.is_news, it.is_closed, it.ended_at) = (false, true, !must_end, Some(now));
        } else if !it.is_on && is_late && may_begin && is_witnessed && now - spare_at >= SHORT_FOR {
            let is_relapse = it.ended_at.is_some_and(|at| now - at < RELAPSE_WITHIN);
            it.calm = if is_relapse { CALM_MAX.min(2 * it.calm) } else { CALM_MIN };
            (it.is_on, it.is_news, it.is_closed) = (true, true, true);
            return Some(now - it.prompt_at);
        }
        None
    }

    pub fn tell_rest(&mut self, context: &mut Context) {
        if std::mem::take(&mut self.rest.is_news) {
            self.that_know_rests().for_each(|link| context.send(link, Message::Resting(self.rest.is_on)));
        }
    }

    pub fn that_know_rests(&self) -> impl Iterator<Item = LinkId> {
        self.iter().filter(|(_, it)| it.features.has(Features::RESTS)).map(|(link, _)| link)
    }

    /// The prompt outbound peers that have answered last.
    pub fn heirs(&self) -> Vec<LinkId> {
        let mut fit =
            Vec::from_iter(self.outbound().filter(|(_, it)| it.is_prompt() && it.features.has(Features::RESTS)));
        fit.sort_by_key(|(_, it)| (!it.is_full(), it.answered_at));
        fit.iter().rev().take(HEIRS).map(|(link, _)| *link).collect()
    }

    /// Whether the node may do without a peer that rests. It keeps its pins, and most of its outbound peers must be prompt.
    /// It also keeps its seeds if it has a slot for each: such links are laid out by hand, and one may be the only way between two sites.
    /// One that rests itself keeps all: it could take seconds over the proof, and the two would be closed to each other.
    pub fn can_spare(&self, link: LinkId, slots: usize) -> bool {
        let is_chosen =
            |it: &Peer| it.link.dialled.as_ref().is_some_and(|it| self.dialer.book.is_among_few_seeds(it, slots));
        let has_others = || {
            let prompt = self.outbound().filter(|(_, it)| it.is_prompt() && !it.is_full() && !it.is_visit()).count();
            prompt >= PROMPT_MIN && 2 * prompt > self.outbound_count()
        };
        let is_spare = |it: &Peer| !self.is_pinned(&it.link) && (!it.is_outbound() || has_others() && !is_chosen(it));
        !self.rest.is_on && self.get(link).is_some_and(is_spare)
    }
}
