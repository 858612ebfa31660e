use super::*;
use crate::testing::*;
use crate::types::range::BUCKET;
use crate::wire::Fingerprint;

const FLOOR: usize = 50;

/// A node with an empty pool.
struct Node {
    bench: Bench,
    pulls: Pulls,
    pace: Pace,
    newest: Slice,
}

impl Node {
    fn new() -> Self {
        let mut node =
            Self { bench: Bench::new(3), pulls: Pulls::default(), pace: Pace::Prompt, newest: SliceRange::END_MAX };
        node.pass(Duration::ZERO);
        node
    }

    /// A peer claims so many in each of the slices that are so many before the present.
    fn claim(&mut self, link: LinkId, ages: impl IntoIterator<Item = u64>, count: u64) {
        let theirs = SliceFingerprint { whole: Fingerprint { count, hash: 1 }, sample: 1, is_in_flight: false };
        let slices: Vec<_> = ages.into_iter().map(|age| (slice_before(age), theirs)).collect();
        let Bench { context, links, holdings } = &mut self.bench;
        self.pulls.claimed(context.now, holdings, (link, links.get(link).unwrap()), &slices, self.newest);
    }

    /// Returns the ages of the slices that a peer is now asked for.
    fn pull(&mut self, link: LinkId) -> Vec<u64> {
        let live = SliceRange::of_slice(slice_before(0));
        let terms = Terms {
            floor: FLOOR,
            is_catching_up: false,
            is_struggling: false,
            is_last_look: false,
            sharers: 32,
            is_only_peer: false,
            pace: self.pace,
            live,
            is_owed_in: &|_| false,
        };
        let Bench { context, links, holdings } = &mut self.bench;
        self.pulls.advance(&mut Parties { context, links, holdings }, link, &terms);
        let slices = self.bench.sent().into_iter().flat_map(|(_, message)| match message {
            Message::Pull(pull) => pull.slices,
            other => panic!("{other:?}"),
        });
        slices.map(|held| slice_before(0).0 - held.slice.0).collect()
    }

    fn end(&mut self, link: LinkId, bodies: usize, outcomes: &[Outcome]) -> Result<(), Violation> {
        self.pulls.received((link, self.bench.peer(link)), bodies)?;
        self.pulls.ended(self.bench.now(), (link, self.bench.peer(link)), outcomes).map(drop)
    }

    fn pass(&mut self, time: Duration) {
        self.bench.pass(time);
        self.pulls.tick(&mut self.bench.context, &self.bench.links, |_| false);
    }
}

#[test]
fn peers_share_a_backlog_oldest_first_and_leave_the_floods_slices_alone() {
    let mut node = Node::new();
    [ALICE, BOB, CAROL].into_iter().for_each(|link| node.claim(link, 0..=5, 20));
    assert_eq!([ALICE, ALICE, BOB, CAROL].map(|link| node.pull(link)), [vec![5, 4], vec![], vec![3, 2], vec![1]]);
}

#[test]
fn what_is_about_to_expire_is_not_pulled() {
    let mut node = Node::new();
    let oldest = slice_before(0).0 - node.bench.holdings.span().start.0;
    node.claim(ALICE, [oldest, oldest - BUCKET], 20);
    assert_eq!(node.pull(ALICE), [oldest - BUCKET]);
}

#[test]
fn a_peer_owes_no_more_than_its_window_whatever_it_claims() {
    let mut node = Node::new();
    node.claim(ALICE, 1..100, 1 << 48);
    (0..10).for_each(|_| _ = node.pull(ALICE));
    assert_eq!(node.bench.peer(ALICE).repair.owed, FLOOR);
    assert!(node.end(ALICE, FLOOR + 1, &[Outcome::Done]).is_err());
}

#[test]
fn only_a_peer_that_delivers_keeps_the_flood_out_of_a_slice_for_long() {
    let mut node = Node::new();
    node.bench.links.delivered(BOB, node.bench.context.now, 10, Some(node.bench.context.now));
    for (link, age) in [(ALICE, 1), (BOB, 2)] {
        node.claim(link, [age], 20);
        assert_eq!(node.pull(link), [age]);
    }
    node.bench.pass(HEDGE_AFTER / 3);
    node.pulls.tick(&mut node.bench.context, &node.bench.links, |_| false);
    assert_eq!([1, 2].map(|age| node.pulls.is_pulling(slice_before(age))), [false, true]);
}

#[test]
fn peers_that_withhold_in_turn_hold_a_claim_up_for_one_timeout_in_all() {
    let mut node = Node::new();
    let step = claim_timeout(node.bench.peer(CAROL)) / 10;
    node.claim(CAROL, [1], 20);
    for withholder in [ALICE, BOB].into_iter().cycle().take(10) {
        node.claim(withholder, [1], 20);
        assert_eq!((node.pull(withholder), node.pull(CAROL)), (vec![1], vec![]));
        node.pass(step);
        node.end(withholder, 0, &[Outcome::Done]).unwrap();
    }
    node.claim(ALICE, [1], 20);
    assert_eq!((node.pull(ALICE), node.pull(CAROL)), (vec![1], vec![1]));
}

#[test]
fn a_pull_that_is_cut_short_goes_on_only_if_it_brought_something() {
    let mut node = Node::new();
    node.claim(ALICE, [1], 1000);
    for (bodies, is_believed) in [(1, true), (0, false)] {
        assert_eq!(node.pull(ALICE), [1]);
        node.end(ALICE, bodies, &[Outcome::Truncated]).unwrap();
        assert_eq!(node.pulls.claims_of(ALICE) > 0, is_believed);
    }
    assert_eq!((node.pull(ALICE), node.bench.peer(ALICE).repair.owed), (vec![], 0));
}

#[test]
fn a_lost_link_frees_its_slices_at_once() {
    let mut node = Node::new();
    [ALICE, BOB].into_iter().for_each(|link| node.claim(link, [1], 20));
    node.pull(ALICE);
    node.pulls.link_down(ALICE);
    assert_eq!(node.pull(BOB), [1]);
}

#[test]
fn what_the_flood_has_just_missed_goes_before_a_backlog_unless_the_node_is_behind() {
    for (pace, first) in [(Pace::Prompt, 10), (Pace::Behind, 1000)] {
        let mut node = Node { pace, newest: slice_before(20), ..Node::new() };
        node.claim(ALICE, [1000, 10], 40);
        node.pass(FLIGHT_TIME);
        assert_eq!(node.pull(ALICE), [first]);
    }
}

#[test]
fn what_the_flood_has_missed_waits_only_for_a_fast_lane_that_will_bring_it() {
    for (is_fast, pulled) in [(false, vec![15, 10]), (true, vec![10])] {
        let mut node = Node { newest: slice_before(20), ..Node::new() };
        let held = Some(SliceRange { end: slice_before(12), ..SliceRange::ALL });
        node.pulls.replayed.insert(ALICE, Replayed { held, is_fast, ..Replayed::default() });
        node.claim(ALICE, [1000, 15, 10], 10);
        node.pass(FLIGHT_TIME);
        assert_eq!(node.pull(ALICE), pulled);
    }
}

#[test]
fn claims_are_bounded_in_number_and_in_age() {
    let mut node = Node::new();
    node.claim(ALICE, 1..2 * CLAIMS_MAX as u64, 1);
    assert_eq!(node.pulls.claims_of(ALICE), CLAIMS_MAX);
    node.pass(CLAIM_LIFE);
    assert_eq!(node.pulls.claims_of(ALICE), 0);
}

#[test]
fn a_count_of_forgotten_orphans_does_not_pass_for_their_parent_until_that_has_been_looked_for() {
    let (mut node, parent) = (Node::new(), *transaction(slice_before(100), 0).id());
    let (now, orphans) = (node.bench.now(), &mut node.bench.holdings.orphans);
    let source = crate::holdings::Source {
        link: ALICE,
        is_pulled: false,
        is_fetched: false,
        is_flooded: true,
        seen_index: None,
    };
    for number in 0..100_000_u64 {
        let child = tidewire_transaction::Transaction::new(parent.created_ms, &[parent], &number.to_le_bytes());
        orphans.add(&child.unwrap(), parent, source, now);
    }
    [now, now + HEDGE_AFTER].into_iter().for_each(|at| orphans.tick(at, 0.0));
    assert!(orphans.has_had_all(ALICE, slice_before(100), 100_000));
    let mut pulls_until_done = || {
        node.claim(ALICE, [100], 100_000);
        (0..100).take_while(|_| node.pull(ALICE) == [100] && node.end(ALICE, 0, &[Outcome::Done]).is_ok()).count()
    };
    assert!(pulls_until_done() > 0);
    assert_eq!(pulls_until_done(), 0);
}
