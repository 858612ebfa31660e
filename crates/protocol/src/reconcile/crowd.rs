//! On which links the repair goes on while answers queue on many.
//!
//! The flood is late then, so every two nodes differ by what is still on its way. Each difference leaves claims, parities, names
//! and debts to be worked through. On every link at once, that makes the flood later still, and the network never recovers.
//!
//! 1. A busy node with many links is *in a crowd* once several echoes in a row have queued. Only outbound peers count.
//! 2. It then begins a comparison only on a link that has a *permit*. Other probes are pings, and proofs and passes wait.
//! 3. **A prompt echo earns a permit,** for its own link and for the next few inbound ones. So comparing resumes as fast as the
//!    queues go, and stops when they are back.
//! 4. The other links get four permits a second between them, in turn, however many they are. The best supplier always has one.
//! 5. Walks and pulls go on with a permit, or if the peer's last echo was prompt. While all outbound peers report a slow
//!    flood, they also do with the last eight of those to have had a turn.
//! 6. Lines that jitter make a crowd too. While nothing but echoes has shown a delay, two things need no turn: the proofs of a node
//!    that is unready, and a link that is new or still brings what is older than itself.
//!
//! Peers can stage a crowd by answering late. That costs a prompt outbound peer one round trip for each comparison, and nothing
//! else. What it costs other links is bounded by an allowance, which also ends the crowd on lines that always jitter.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use tidewire_transaction::Slice;

use crate::context::pace::Conditions;
use crate::links::Links;
use crate::measure::TokenBucket;
use crate::types::range::FLOOD_TIME;
use crate::{Instant, LinkId, STATUS_LIFE};

/// Using all links is cheap enough with so few outbound ones, or once the flood has brought fewer a second for so long.
const FEW_OUTBOUND: usize = 16;
const BUSY_FROM: f64 = 300.0;
const BUSY_FOR: Duration = Duration::from_secs(15);
/// So many echoes in a row that have each queued for so long make a crowd, which lasts for so long after them.
const ECHOES_IN_A_ROW: u32 = 3;
const QUEUED_FROM: Duration = Duration::from_millis(50);
const CROWD_LIFE: Duration = Duration::from_secs(3);
/// Enough for a probe, and for the split or the pull that follows it.
const PERMIT_LIFE: Duration = Duration::from_millis(700);
/// Between two turns of the outbound peers, and of the inbound ones.
const TURN_INTERVAL: Duration = Duration::from_millis(500);
/// Their turns take as long as it does for what was in flight to land, and for what has not to be split and pulled.
const FOLLOWED_MAX: usize = 8;
/// Enough for a pass and its first pull, on a long path or a thin line.
const BACKLOG_WAIT: Duration = Duration::from_secs(3);
/// Within this time, peers report the delay that a pause of many nodes has caused.
const REPORTED_WITHIN: Duration = Duration::from_secs(1);
/// For so long after a delay, a burst of comparisons could bring it back.
const DELAY_LIFE: Duration = Duration::from_secs(20);
/// The seconds in a crowd that a node can save up, and the share of the time that it earns.
const ALLOWANCE: (f64, f64) = (15.0, 0.25);

pub(crate) struct Crowd {
    until: Option<Instant>,
    queued_in_a_row: u32,
    busy_until: Instant,
    /// Every outbound peer reports a slow flood. That takes no allowance, and no queue passes for a longer path meanwhile.
    is_borne_out: bool,
    allowance: TokenBucket,
    ticked_at: Instant,
    /// When each ends.
    permits: BTreeMap<LinkId, Instant>,
    supplier: Option<LinkId>,
    /// The outbound links whose last echo has not queued.
    prompt: BTreeSet<LinkId>,
    /// The links that have had a ping in place of a comparison.
    passed_over: BTreeSet<LinkId>,
    /// Who has had the last turn of the inbound peers, and of the outbound ones.
    turns: [Option<LinkId>; 2],
    turn_at: Instant,
    /// The outbound links that have had the last few.
    followed: VecDeque<LinkId>,
    /// Until then, the queues may be more than jitter.
    delayed_until: Instant,
    /// For each link, the end of the slices that the flood had left when it came up, and until when it may have more of those.
    backlogs: BTreeMap<LinkId, (Slice, Instant)>,
}

impl Crowd {
    pub fn new(now: Instant) -> Self {
        Self {
            until: None,
            queued_in_a_row: 0,
            busy_until: now,
            is_borne_out: false,
            allowance: TokenBucket::full(ALLOWANCE.0, ALLOWANCE.1, now),
            ticked_at: now,
            permits: BTreeMap::new(),
            supplier: None,
            prompt: BTreeSet::new(),
            passed_over: BTreeSet::new(),
            turns: [None; 2],
            turn_at: now,
            followed: VecDeque::new(),
            delayed_until: now,
            backlogs: BTreeMap::new(),
        }
    }

    /// An echo has come, and has been timed.
    pub fn echoed(&mut self, now: Instant, links: &Links, link: LinkId) {
        let Some(peer) = links.get(link).filter(|peer| peer.is_outbound() && !link.is_circuit()) else { return };
        let path = if self.is_borne_out { peer.round_trip().shortest() } else { peer.round_trip().least() };
        if peer.echo_took > path + QUEUED_FROM {
            self.queued_in_a_row = self.queued_in_a_row.saturating_add(1);
            self.prompt.remove(&link);
            return;
        }
        self.queued_in_a_row = 0;
        self.prompt.insert(link);
        if self.is_on() {
            self.permit(now, link);
            let inbound = links.iter().filter(|(_, peer)| !peer.is_outbound()).count();
            (0..inbound.div_ceil(links.outbound_count().max(1))).for_each(|_| self.give_turn(now, links, false));
        }
    }

    /// The `supplier` is the peer whose pulls are delivering most.
    pub fn tick(&mut self, now: Instant, links: &Links, conditions: Conditions, supplier: Option<LinkId>) {
        let elapsed = now - std::mem::replace(&mut self.ticked_at, now);
        (self.supplier, self.is_borne_out) = (supplier, conditions.is_flood_slow);
        if (conditions.rate >= BUSY_FROM || self.is_borne_out) && links.outbound_count() > FEW_OUTBOUND {
            self.busy_until = now + BUSY_FOR;
        }
        if self.is_on() && !self.is_borne_out {
            self.allowance.spend(elapsed.as_secs_f64());
        }
        let has_allowance = self.allowance.level(now) > if self.is_on() { 0.0 } else { 0.5 } || self.is_borne_out;
        if conditions.is_delay_reported || conditions.is_strained() || conditions.is_recovering {
            self.delayed_until = now + DELAY_LIFE;
        } else if elapsed > STATUS_LIFE {
            self.delayed_until = self.delayed_until.max(now + REPORTED_WITHIN);
        }
        // All that has come during a pause has queued.
        let has_queues = self.queued_in_a_row >= ECHOES_IN_A_ROW || elapsed > FLOOD_TIME;
        if has_queues && has_allowance && self.is_possible() {
            self.until = Some(now + CROWD_LIFE);
        }
        if self.until.is_some_and(|until| now >= until) {
            self.end();
        }
        self.permits.retain(|_, until| now < *until);
        if self.is_on() && now - self.turn_at >= TURN_INTERVAL {
            self.turn_at = now;
            [false, true].into_iter().for_each(|is_outbound| self.give_turn(now, links, is_outbound));
            self.followed.extend(self.turns[1]);
            self.followed.drain(..self.followed.len().saturating_sub(FOLLOWED_MAX));
        }
    }

    pub fn end(&mut self) {
        self.until = None;
        self.passed_over.clear();
    }

    pub fn permit(&mut self, now: Instant, link: LinkId) {
        self.permits.insert(link, now + PERMIT_LIFE);
    }

    fn give_turn(&mut self, now: Instant, links: &Links, is_outbound: bool) {
        let last = &mut self.turns[usize::from(is_outbound)];
        let peers = links.iter().filter(|(_, peer)| peer.is_outbound() == is_outbound);
        *last = peers.map(|(link, _)| link).min_by_key(|&link| (Some(link) <= *last, link));
        if let Some(link) = *last {
            self.permit(now, link);
        }
    }

    /// Whether the node is busy, and has many links.
    pub fn is_possible(&self) -> bool {
        self.ticked_at < self.busy_until
    }

    pub fn is_on(&self) -> bool {
        self.until.is_some()
    }

    /// Whether nothing but echoes has lately shown a delay.
    pub fn may_be_jitter(&self) -> bool {
        self.is_on() && self.ticked_at >= self.delayed_until
    }

    /// Whether the node may begin a comparison on a link, or send anything else there that can wait.
    pub fn may_begin(&self, link: LinkId) -> bool {
        let may_have_backlog = || self.backlogs.get(&link).is_some_and(|&(_, until)| self.ticked_at < until);
        let has_permit = self.permits.contains_key(&link) || self.supplier == Some(link) || link.is_circuit();
        !self.is_on() || has_permit || self.may_be_jitter() && may_have_backlog()
    }

    /// Whether it may split and pull there.
    pub fn may_go_on(&self, link: LinkId) -> bool {
        self.may_begin(link) || self.prompt.contains(&link) || self.is_borne_out && self.followed.contains(&link)
    }

    /// A probe is due on a link. Returns whether it may be more than a ping.
    pub fn admits_probe(&mut self, link: LinkId) -> bool {
        self.passed_over.remove(&link);
        self.passed_over.extend(Some(link).filter(|&link| !self.may_begin(link)));
        self.may_begin(link)
    }

    /// The links on which it was not, and that have got a permit since.
    pub fn due(&self) -> impl Iterator<Item = LinkId> {
        self.passed_over.iter().copied().filter(|&link| self.may_begin(link))
    }

    /// The flood has left the slices before `live`.
    pub fn link_up(&mut self, now: Instant, link: LinkId, live: Slice) {
        self.backlogs.insert(link, (live, now + BACKLOG_WAIT));
    }

    /// A pull has brought something in this slice.
    pub fn pulled(&mut self, now: Instant, link: LinkId, slice: Slice) {
        if let Some((_, until)) = self.backlogs.get_mut(&link).filter(|(end, _)| slice < *end) {
            *until = now + BACKLOG_WAIT;
        }
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.backlogs.remove(&link);
        self.prompt.remove(&link);
        self.passed_over.remove(&link);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::*;

    /// For how many tenths of so many seconds a node is in a crowd, and may compare with Alice and with Bob. Only Alice is prompt.
    fn tenths(peers: u64, seconds: u64, conditions: Conditions) -> [u64; 3] {
        let (mut bench, mut counts) = (Bench::new(peers), [0; 3]);
        let mut crowd = Crowd::new(bench.now());
        for tenth in 0..10 * seconds {
            bench.pass(ms(100));
            let link = LinkId(1 + tenth % peers);
            bench.peer(link).echo_took = ms(50 * link.0 + if link == ALICE { 0 } else { 200 });
            crowd.echoed(bench.now(), &bench.links, link);
            crowd.tick(bench.now(), &bench.links, conditions, None);
            assert!(crowd.may_go_on(ALICE) && (link != ALICE || crowd.may_begin(ALICE)), "a prompt peer is held up");
            let permitted = (1..=peers).filter(|&it| crowd.may_begin(LinkId(it))).count();
            assert!(!crowd.is_on() || permitted <= 3, "{permitted} links have a permit");
            let states = [true, crowd.may_begin(ALICE), crowd.may_begin(BOB)];
            counts.iter_mut().zip(states).for_each(|(count, is_so)| *count += u64::from(is_so && crowd.is_on()));
        }
        counts
    }

    fn busy() -> Conditions {
        Conditions { rate: BUSY_FROM, ..Conditions::default() }
    }

    #[test]
    fn late_peers_take_turns_and_hold_up_no_prompt_one() {
        let [all, alice, bob] = tenths(32, 20, busy());
        assert!(all > 190 && alice > bob && bob > 0, "{all} {alice} {bob}");
    }

    /// For how many tenths of 15 s a new link needs no turn, while it brings this slice for the first 5 s.
    fn tenths_of_a_new_link(brought: Slice, is_delay_reported: bool) -> usize {
        let (mut bench, new) = (Bench::new(32), LinkId(99));
        let mut crowd = Crowd::new(bench.now());
        (1..=3).map(LinkId).for_each(|link| {
            bench.peer(link).echo_took = ms(1000);
            crowd.echoed(bench.now(), &bench.links, link);
        });
        crowd.link_up(bench.now(), new, Slice(100));
        let needs_no_turn = |&tenth: &u32| {
            bench.pass(ms(100));
            let conditions = Conditions { is_delay_reported: is_delay_reported && tenth == 0, ..busy() };
            crowd.tick(bench.now(), &bench.links, conditions, None);
            if tenth < 50 {
                crowd.pulled(bench.now(), new, brought);
            }
            crowd.may_begin(new)
        };
        (0..150).filter(needs_no_turn).count()
    }

    /// T294.
    #[test]
    fn a_new_link_needs_no_turn_while_it_brings_a_backlog_unless_peers_have_reported_a_delay() {
        assert_eq!(tenths_of_a_new_link(Slice(99), false), 79);
        assert_eq!(tenths_of_a_new_link(Slice(100), false), 29);
        assert_eq!(tenths_of_a_new_link(Slice(99), true), 0);
    }

    #[test]
    fn few_links_or_little_traffic_make_no_crowd() {
        assert_eq!(tenths(8, 20, busy()), [0; 3]);
        assert_eq!(tenths(32, 20, Conditions::default()), [0; 3]);
    }

    #[test]
    fn a_crowd_lasts_only_if_every_outbound_peer_reports_a_slow_flood() {
        assert!(tenths(32, 600, busy())[0] < 2000);
        assert!(tenths(32, 600, Conditions { is_flood_slow: true, ..busy() })[0] > 5900);
    }
}
