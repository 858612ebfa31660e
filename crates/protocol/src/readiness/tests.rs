use super::absence::{ANSWER_LIFE, GRACE, TIMEOUT};
use super::*;
use crate::holdings::Holdings;
use crate::testing::*;
use crate::types::range::LEAD_TIME;
use crate::wire::{Place, Pseudonym};
use crate::{Config, MemoryPool, NodeKey, Room};

const PLACE: Place = Place { host: 1, boot: 2, path: 3 };
const EVERYTHING: SliceRange = SliceRange { start: Slice(0), end: SliceRange::END_MAX };

/// When the stamps from before the start have left the flood's slices.
fn settled() -> Instant {
    at(0) + FLOOD_TIME + LEAD_TIME
}

/// A node that has just started, with outbound peers that are whole and keep its lease alive.
struct Node {
    readiness: Readiness,
    holdings: Holdings<MemoryPool>,
    is_far_behind: bool,
}

impl Node {
    fn with(outbound: &[LinkId]) -> Self {
        let bench = Bench::new(3);
        let mut readiness = Readiness::new(
            at(0),
            slice_before(0),
            Config::default().lifetime,
            Vec::new(),
            Secret([0; 32]),
            Folder { name: 1, age_s: 0 },
        );
        for &link in outbound {
            readiness.link_up(at(0), link, bench.links.get(link).unwrap(), false);
            readiness.doubted(at(0), link, 0);
        }
        Self { readiness, holdings: Holdings::new(MemoryPool::default()), is_far_behind: false }
    }

    /// The same, with nothing but the last look left to do.
    fn covering(outbound: &[LinkId]) -> Self {
        let mut node = Self::with(outbound);
        outbound.iter().for_each(|&link| node.cover(at(0), link));
        assert!(!node.is_ready(at(0), &[]));
        node
    }

    fn cover(&mut self, asked_at: Instant, link: LinkId) {
        self.readiness.covered(link, asked_at, asked_at, vec![EVERYTHING]);
    }

    fn look(&mut self, began_at: Instant, ended_at: Instant, links: &[LinkId], is_exact: bool) {
        links.iter().for_each(|&link| self.readiness.compared(link, Look { began_at, ended_at, is_exact }, true));
    }

    fn gain(&mut self, now: Instant, link: LinkId) {
        self.readiness.pulled(now, link, (slice_before(1000), 1));
        self.readiness.delivered(now, link, (slice_before(1000), 1), true, false);
    }

    /// Whether it is, if only these peers have claims that are unmet.
    fn is_ready(&mut self, now: Instant, claimants: &[LinkId]) -> bool {
        self.readiness.answered(now, ALICE, now, Duration::ZERO);
        let (present, is_far_behind, has_claims) =
            (slice_before(0), self.is_far_behind, |it, _| claimants.contains(&it));
        let signs = Signs { present, is_dialling: false, is_far_behind, supplier: None, has_claims };
        self.readiness.tick(now, &mut self.holdings, &signs);
        self.readiness.is_fit()
    }
}

#[test]
fn every_sync_peer_must_have_been_compared_with_and_have_delivered() {
    for claimants in [&[CAROL][..], &[]] {
        let mut node = Node::covering(&[ALICE, BOB, CAROL]);
        node.look(settled(), settled(), &[ALICE, BOB], false);
        assert!(!node.is_ready(settled(), &[]));
        node.look(settled(), settled(), &[CAROL], false);
        assert_eq!(node.is_ready(settled(), claimants), claimants.is_empty());
    }
}

#[test]
fn no_look_makes_up_for_a_range_that_is_open() {
    let mut node = Node::with(&[ALICE]);
    node.readiness.covered(ALICE, at(0), at(0), SliceRange::of_slice(slice_before(5)).complement().into());
    for now in [settled(), settled() + TIMEOUT] {
        node.look(now, now, &[ALICE], true);
        assert_eq!(node.is_ready(now, &[]), now > settled());
        assert!(node.readiness.unverified_before() > Some(slice_before(5)));
    }
}

#[test]
fn a_sync_peer_that_fell_short_is_done_only_once_it_has_been_compared_with_again() {
    let mut node = Node::covering(&[ALICE]);
    node.look(settled(), settled(), &[ALICE], false);
    node.readiness.fell_short(settled(), ALICE, false);
    assert!(!node.is_ready(settled(), &[]));
    node.look(settled() + FLOOD_TIME, settled() + FLOOD_TIME, &[ALICE], false);
    assert!(node.is_ready(settled() + FLOOD_TIME, &[]));
}

#[test]
fn an_early_comparison_counts_only_if_the_floods_slices_agreed_too() {
    for is_exact in [true, false] {
        let mut node = Node::covering(&[ALICE]);
        node.look(at(0), at(0), &[ALICE], is_exact);
        assert_eq!(node.is_ready(at(1), &[]), is_exact);
        assert_eq!(node.readiness.due(settled()).len(), usize::from(!is_exact));
    }
}

#[test]
fn a_gain_has_every_sync_peer_compared_with_again() {
    let mut node = Node::covering(&[ALICE, BOB]);
    node.look(settled(), settled(), &[ALICE], false);
    assert!(!node.is_ready(settled(), &[]));
    node.gain(settled(), ALICE);
    node.look(settled(), settled(), &[BOB], true);
    assert!(!node.is_ready(settled(), &[]));
    assert_eq!(node.readiness.due(settled() + FLOOD_TIME), [ALICE, BOB]);
}

#[test]
fn a_liar_holds_the_node_up_for_one_timeout_and_only_a_delivery_of_what_is_open_for_longer() {
    for supplier in [ALICE, BOB] {
        let mut node = Node::with(&[ALICE, BOB]);
        node.cover(at(0), ALICE);
        node.gain(at(0) + TIMEOUT / 2, supplier);
        assert_eq!(node.is_ready(at(0) + TIMEOUT, &[BOB]), supplier == ALICE);
    }
}

#[test]
fn the_timeout_follows_a_last_look_and_waits_a_little_for_what_that_brings() {
    let (mut node, timeout) = (Node::covering(&[ALICE]), at(0) + TIMEOUT);
    node.look(settled(), settled(), &[ALICE], false);
    assert!(!node.is_ready(settled(), &[ALICE]));
    assert_eq!(node.readiness.due(at(0) + TIMEOUT / 2).len(), 0);
    assert_eq!(node.readiness.due(at(0) + (TIMEOUT - ANSWER_LIFE)).len(), 1);
    node.gain(timeout, ALICE);
    assert!(!node.is_ready(timeout, &[ALICE]));
    node.gain(timeout + GRACE, ALICE);
    assert!(node.is_ready(timeout + GRACE, &[ALICE]));
}

#[test]
fn no_time_makes_a_node_ready_that_has_heard_nobody_or_is_far_behind() {
    let late = at(0) + 10 * TIMEOUT;
    // Only Alice renews the lease.
    assert!(!Node::with(&[BOB]).is_ready(late, &[]));
    let mut node = Node::covering(&[ALICE]);
    node.look(late, late, &[ALICE], true);
    node.is_far_behind = true;
    assert!(!node.is_ready(late, &[]));
}

#[test]
fn after_a_pause_an_answer_from_before_it_proves_nothing() {
    for lapse in [Lapse::Pause, Lapse::Absence] {
        let mut node = Node::covering(&[ALICE]);
        node.look(settled(), settled(), &[ALICE], false);
        assert!(node.is_ready(settled(), &[]));
        node.readiness.lapse(at(60_000), slice_before(0), lapse);
        node.cover(at(60_000), ALICE);
        node.look(at(59_999), at(60_000), &[ALICE], true);
        node.readiness.answered(at(60_000), ALICE, at(59_999), Duration::ZERO);
        assert!(!node.is_ready(at(60_001), &[]));
        assert!(!node.readiness.has_lease(at(60_001) + LEASE_MAX));
    }
}

#[test]
fn a_word_that_has_aged_while_another_sync_peer_was_waited_for_is_asked_for_again_however_often() {
    let (mut node, mut now) = (Node::covering(&[ALICE, BOB]), settled());
    for _ in 0..3 {
        node.look(now, now, &[ALICE, BOB], false);
        assert!(!node.is_ready(now, &[BOB]));
        now += 2 * ANSWER_LIFE;
        assert_eq!(node.readiness.due(now).len(), 0, "while a claim is unmet, no word would be of use");
        assert!(!node.is_ready(now, &[]));
        assert_eq!(node.readiness.due(now).len(), 2);
    }
    node.look(now, now, &[ALICE, BOB], false);
    assert!(node.is_ready(now, &[]));
}

#[test]
fn a_slow_sync_peer_has_longer_and_makes_no_other_word_last() {
    for slow_too in [false, true] {
        let (mut node, took) = (Node::covering(&[ALICE, BOB]), 4 * ANSWER_LIFE);
        let answered_at = settled() + took;
        node.look(if slow_too { settled() } else { answered_at }, answered_at, &[ALICE], false);
        node.look(answered_at, answered_at + took, &[BOB], false);
        assert_eq!(node.is_ready(answered_at + took, &[]), slow_too);
    }
}

#[test]
fn a_debt_is_read_as_it_was_written_and_nothing_else_passes_for_one() {
    let key = NodeKey([7; 32]);
    for rest in [
        "192.0.2.1:7400 delivered 900 100:116:25 0:900:18446744073709551615",
        "- claimed 900 1:2:3",
        "- until:700 900 16?32",
        "- claimed 900 16?32 32?48?3?0?5?6?7 48?49?3?1?5?6?7",
        "~000102030405060708090a0b0c0d0e0f claimed 900 16:32:3",
    ] {
        let line = format!("{key} {rest}");
        assert_eq!(line.parse::<Debt>().unwrap().to_string(), line);
    }
    for (older, now) in
        [("1:2:3 4/5/6/7", "1:2:3 4?5"), ("16=32=3 32=48=1=5=6=7", "16?48"), ("4/5/6/7 0=9=3 0?16", "0?16")]
    {
        let debt: Debt = format!("{key} - claimed 900 {older}").parse().unwrap();
        assert_eq!(debt.to_string(), format!("{key} - claimed 900 {now}"));
    }
    let debt: Debt = format!("{key} 192.0.2.1:7400@1f@800@0 claimed 900 1:2:3").parse().unwrap();
    assert_eq!(debt.to_string(), format!("{key} 192.0.2.1:7400 claimed 900 1:2:3"));
    for rest in [
        "",
        "- claimed",
        "- claimed 900 2:1:3",
        "- claimed 900 1:2",
        "- claimed 900 4/5/6",
        "- claimed 900 16?32?3",
        "- claimed 900 16=32=3=4",
        "~00 claimed 900 1:2:3",
        "- claimed 18446744073709551615 1:2:3",
    ] {
        assert_eq!(format!("{key} {rest}").parse::<Debt>(), Err(MalformedDebt));
    }
}

#[test]
fn what_a_peer_owes_on_its_own_link_ends_when_it_is_back_at_its_address_and_place_with_a_new_key() {
    // Alice dials the node too, on the link that is Bob's in other tests.
    let (mut bench, mut node) = (Bench::new(3), Node::with(&[ALICE]));
    let (key, dialled) = (bench.peer(ALICE).link.key, bench.peer(ALICE).link.dialled.clone());
    (bench.peer(BOB).link.key, bench.peer(BOB).link.dialled) = (key, None);
    node.readiness.link_up(at(0), BOB, bench.peer(BOB), false);
    node.readiness.peer_place(at(0), ALICE, PLACE);
    node.gain(at(0), BOB);
    node.readiness.refused(BOB);
    [ALICE, BOB].into_iter().for_each(|link| node.readiness.link_down(at(0), link));
    assert_eq!(node.readiness.debts(at(5)).len(), 1);

    bench.peer(CAROL).link.dialled = dialled;
    node.readiness.link_up(at(1), CAROL, bench.peer(CAROL), false);
    node.readiness.peer_place(at(1), CAROL, PLACE);
    assert!(!node.is_ready(at(1), &[]) && node.readiness.debts(at(5)).len() == 1);
    node.cover(at(2), CAROL);
    node.is_ready(at(2), &[]);
    assert_eq!(node.readiness.debts(at(5)), []);
}

#[test]
fn a_dialler_settles_a_debt_under_a_new_key_only_from_the_same_place() {
    for (place, is_settled) in [(Some(PLACE), true), (Some(Place { boot: 9, ..PLACE }), false), (None, false)] {
        let (mut bench, mut node) = (Bench::new(3), Node::with(&[]));
        for (link, now, place) in [(BOB, at(0), Some(PLACE)), (CAROL, at(2), place)] {
            bench.peer(link).link.dialled = None;
            node.readiness.link_up(now, link, bench.peer(link), false);
            place.into_iter().for_each(|place| node.readiness.peer_place(now, link, place));
            node.readiness.receive(now, link, Message::Pseudonym(Pseudonym([7; 16])), None);
        }
        node.gain(at(3), BOB);
        node.readiness.refused(BOB);
        node.readiness.link_down(at(4), BOB);
        node.cover(at(5), CAROL);
        node.is_ready(at(5), &[]);
        assert_eq!(node.readiness.debts(at(5)).is_empty(), is_settled);
    }
}

#[test]
fn falling_behind_needs_no_last_look() {
    for (room, doubt) in [(Room::Full, 0), (Room::Full, 1), (Room::Plenty, 0)] {
        let mut node = Node::covering(&[ALICE, BOB]);
        node.look(at(0), at(0), &[ALICE, BOB], true);
        assert!(node.is_ready(at(1), &[]));
        node.holdings.pool.room = room;
        node.is_ready(at(2), &[]);
        node.is_far_behind = true;
        assert!(!node.is_ready(at(3), &[]));
        (node.holdings.pool.room, node.is_far_behind) = (Room::Plenty, false);
        node.readiness.doubted(at(4), BOB, doubt);
        assert!(!node.is_ready(at(4), &[]));
        node.readiness.doubted(at(5), BOB, 0);
        [ALICE, BOB].into_iter().for_each(|link| node.cover(at(5), link));
        assert!(node.is_ready(at(5), &[]));
    }
}

#[test]
fn what_has_waited_for_room_at_peers_that_are_whole_does_not_delay_the_last_look() {
    for room in [Room::Full, Room::Plenty] {
        let mut node = Node::covering(&[ALICE]);
        node.holdings.pool.room = room;
        assert!(!node.is_ready(at(2500), &[]));
        node.holdings.pool.room = Room::Plenty;
        node.gain(at(2600), ALICE);
        node.cover(at(2600), ALICE);
        assert!(!node.is_ready(at(2600), &[]));
        node.look(at(2700), at(2700), &[ALICE], true);
        assert_eq!(node.is_ready(at(2700), &[]), room == Room::Full);
    }
}
