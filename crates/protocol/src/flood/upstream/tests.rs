use std::collections::BTreeSet;

use super::*;
use crate::measure::RoundTrip;
use crate::testing::*;

/// A node that only dials, and so wants one upstream peer. Alice is the nearest of its peers, and Carol the farthest.
struct Node {
    bench: Bench,
    upstream: Upstream,
    is_apart: bool,
}

impl Node {
    fn new() -> Self {
        let mut bench = Bench::new(3);
        Self { upstream: Upstream::new(&mut bench.context), bench, is_apart: false }
    }

    fn subscribed_to_alice() -> Self {
        let mut node = Self::new();
        assert_eq!(node.review(), [subscribe(ALICE)]);
        node
    }

    fn review(&mut self) -> Vec<Change> {
        let links = &self.bench.links;
        let outlook = Outlook {
            links,
            downstream: &[],
            is_lagging: false,
            is_strained: false,
            is_apart: self.is_apart,
            rate: 1000.0,
            unix_ms: START_MS,
        };
        self.upstream.review(&mut self.bench.context, &outlook)
    }

    /// Carol brings by repair what the flood should have, and is put on trial. Returns how that ends.
    fn try_carol(&mut self, best: Option<LinkId>) -> Vec<Change> {
        (0..1000).for_each(|_| self.upstream.missed(self.bench.now(), CAROL, START_MS));
        assert_eq!(self.review(), [subscribe(CAROL)]);
        self.bench.pass(TRIAL);
        best.into_iter().for_each(|link| self.bench.links.delivered(link, self.bench.context.now, 100, None));
        self.review()
    }

    fn report(&mut self, link: LinkId, slots_taken: u8) {
        self.bench.peer(link).report = Some(Report { slots_taken });
    }
}

fn subscribe(link: LinkId) -> Change {
    Change::Subscribe { link, insists: false }
}

#[test]
fn a_heavy_flood_gives_a_new_peer_longer_before_it_can_lag() {
    let mut node = Node::subscribed_to_alice();
    let mut established_after = |time: Duration| {
        node.bench.pass(time);
        [0, 100_000].map(|rate| node.upstream.established(node.bench.now(), &node.bench.links, rate).count())
    };
    assert_eq!([ms(400), ms(300), ms(2000)].map(&mut established_after), [[0, 0], [1, 0], [1, 1]]);
}

#[test]
fn the_choice_is_the_nearest_peer_that_has_a_slot_and_has_just_answered() {
    let mut node = Node::new();
    node.report(ALICE, SLOTS);
    node.bench.pass_without(2 * ANSWERED_WITHIN, &[BOB]);
    assert_eq!(node.review(), [subscribe(CAROL)]);
}

#[test]
fn a_new_link_takes_no_old_ones_place_until_it_has_had_time_to_show_a_backlog() {
    let mut node = Node::new();
    node.bench.pass(2 * OLDER_BY);
    node.bench.peer(ALICE).link.began_at = node.bench.now();
    node.report(BOB, Report::NO_SLOTS);
    assert_eq!(node.review(), [subscribe(CAROL)]);
    node.bench.pass(NEW_FOR.0 / 2);
    assert_eq!(node.review(), []);
    node.bench.pass(NEW_FOR.0);
    assert_eq!(node.review(), [Change::Unsubscribe(CAROL), subscribe(ALICE)]);
}

#[test]
fn beside_a_backlog_a_new_link_is_chosen_only_if_there_is_no_other() {
    for (is_other_fit, chosen) in [(true, CAROL), (false, ALICE)] {
        let mut node = Node { is_apart: true, ..Node::new() };
        node.bench.pass(2 * OLDER_BY);
        node.bench.peer(ALICE).link.began_at = node.bench.now();
        node.bench.pass(NEW_FOR.1 / 2);
        node.report(BOB, Report::NO_SLOTS);
        node.report(CAROL, if is_other_fit { 0 } else { Report::NO_SLOTS });
        assert_eq!(node.review(), [subscribe(chosen)]);
    }
}

#[test]
fn if_all_are_full_the_node_insists_on_the_least_full() {
    let mut node = Node::new();
    node.report(ALICE, Report::NO_SLOTS);
    node.report(BOB, SLOTS + 2);
    node.report(CAROL, SLOTS);
    assert_eq!(node.review(), [], "a peer with room may have yet to answer");
    node.bench.pass(INSISTING_FROM);
    assert_eq!(node.review(), [Change::Subscribe { link: CAROL, insists: true }]);
}

#[test]
fn a_near_peer_is_crowded_rather_than_a_very_distant_one_chosen() {
    let mut node = Node::new();
    [ALICE, BOB].into_iter().for_each(|link| node.report(link, SLOTS));
    node.bench.peer(CAROL).link.round_trip = RoundTrip::new(node.bench.now(), ms(700));
    node.bench.pass(INSISTING_FROM);
    assert_eq!(node.review(), [Change::Subscribe { link: ALICE, insists: true }]);
}

#[test]
fn one_whose_answers_queue_is_left_but_not_if_all_queue_or_it_is_merely_full() {
    for (slow, is_left) in [(&[ALICE][..], true), (&[ALICE, BOB, CAROL], false), (&[], false)] {
        let mut node = Node::subscribed_to_alice();
        node.report(ALICE, 100);
        node.bench.pass(TRIAL);
        let now = node.bench.now();
        slow.iter().cycle().take(30).for_each(|&link| node.bench.peer(link).link.round_trip.sample(now, ms(600)));
        assert_eq!(node.review().contains(&Change::Unsubscribe(ALICE)), is_left);
    }
}

#[test]
fn when_all_paths_grow_longer_the_one_that_is_sampled_most_is_not_blamed() {
    let mut node = Node::subscribed_to_alice();
    node.bench.pass(TRIAL);
    let now = node.bench.now();
    for link in [ALICE; 10].into_iter().chain([BOB, CAROL]) {
        node.bench.peer(link).link.round_trip.sample(now, ms(800));
    }
    assert_eq!(node.review(), []);
}

#[test]
fn the_random_choice_is_any_but_the_farthest() {
    let mut bench = Bench::new(8);
    let draw = |_| {
        let mut upstream = Upstream { wanted: vec![Role::Random], ..Upstream::new(&mut bench.context) };
        let outlook = Outlook {
            links: &bench.links,
            downstream: &[],
            is_lagging: false,
            is_strained: false,
            is_apart: false,
            rate: 0.0,
            unix_ms: 0,
        };
        upstream.review(&mut bench.context, &outlook);
        upstream.first().unwrap().0
    };
    assert_eq!((0..200).map(draw).collect::<BTreeSet<_>>(), (1..=7).collect());
}

#[test]
fn one_that_falls_silent_is_replaced_and_not_taken_back_for_being_near() {
    let mut node = Node::subscribed_to_alice();
    node.bench.pass_without(Duration::from_secs(5), &[ALICE]);
    assert_eq!(node.review(), [Change::Unsubscribe(ALICE), subscribe(BOB)]);
    node.bench.pass(ms(100));
    assert_eq!(node.review(), []);
}

#[test]
fn a_gap_earns_a_trial_but_only_delivering_more_wins_it() {
    for (best, loser) in [(None, CAROL), (Some(ALICE), CAROL), (Some(CAROL), ALICE)] {
        let mut node = Node::subscribed_to_alice();
        assert_eq!(node.try_carol(best), [Change::Unsubscribe(loser)]);
        assert_eq!(node.review(), [], "the winner is safe from Bob, who is nearer");
    }
}

#[test]
fn what_was_missed_before_the_first_choice_is_no_gap() {
    let mut node = Node::subscribed_to_alice();
    (0..1000).for_each(|_| node.upstream.missed(node.bench.now(), CAROL, START_MS - 1));
    assert_eq!(node.review(), []);
}

#[test]
fn upstream_peers_that_quit_in_turn_cannot_hide_a_gap() {
    let mut node = Node::subscribed_to_alice();
    node.upstream.lost(ALICE, node.bench.now());
    let links = &node.bench.links;
    let later = Outlook {
        links,
        downstream: &[],
        is_lagging: false,
        is_strained: false,
        is_apart: false,
        rate: 1000.0,
        unix_ms: START_MS + 2000,
    };
    assert_eq!(node.upstream.review(&mut node.bench.context, &later), [subscribe(BOB)]);
    assert_eq!(node.try_carol(Some(CAROL)), [Change::Unsubscribe(BOB)]);
}

#[test]
fn a_listener_has_several_and_none_that_has_subscribed_to_it() {
    let mut bench = Bench::new(6);
    bench.context.config.listens = true;
    let mut upstream = Upstream::new(&mut bench.context);
    let outlook = Outlook {
        links: &bench.links,
        downstream: &[ALICE],
        is_lagging: false,
        is_strained: false,
        is_apart: false,
        rate: 0.0,
        unix_ms: 0,
    };
    upstream.review(&mut bench.context, &outlook);
    assert!(upstream.links().count() >= bench.context.config.upstream && !upstream.contains(ALICE));
}
