use super::*;
use crate::testing::*;

/// When the stamps from before the start have left the flood's slices.
fn settled() -> Instant {
    at(0) + FLOOD_TIME + LEAD_TIME
}

fn started_with(outbound: &[LinkId]) -> Readiness {
    let mut readiness = Readiness::new(at(0));
    outbound.iter().for_each(|&link| readiness.link_up(at(0), link, true));
    readiness
}

/// Whether the node has caught up, if only these peers have claims that are unmet.
fn is_ready(readiness: &mut Readiness, now: Instant, claimants: &[LinkId]) -> bool {
    readiness.tick(now, |link, _| claimants.contains(&link), false, false);
    readiness.is_caught_up()
}

#[test]
fn every_sync_peer_must_have_been_compared_with_and_have_delivered() {
    let mut readiness = started_with(&[ALICE, BOB, CAROL]);
    [ALICE, BOB].into_iter().for_each(|link| readiness.compared(settled(), link, settled(), false));
    assert!(!is_ready(&mut readiness, settled(), &[]));
    readiness.compared(settled(), CAROL, settled(), false);
    assert!(!is_ready(&mut readiness, settled(), &[CAROL]));
    assert!(is_ready(&mut readiness, settled(), &[]));
}

#[test]
fn a_sync_peer_that_fell_short_is_done_only_once_it_has_been_compared_with_again() {
    let mut readiness = started_with(&[ALICE]);
    readiness.compared(settled(), ALICE, settled(), false);
    readiness.fell_short(settled(), ALICE);
    assert!(!is_ready(&mut readiness, settled(), &[]));
    readiness.compared(settled() + FLOOD_TIME, ALICE, settled() + FLOOD_TIME, false);
    assert!(is_ready(&mut readiness, settled() + FLOOD_TIME, &[]));
}

#[test]
fn an_early_comparison_counts_only_if_the_floods_slices_agreed_too() {
    for is_exact in [true, false] {
        let mut readiness = started_with(&[ALICE]);
        readiness.compared(at(0), ALICE, at(0), is_exact);
        assert_eq!(is_ready(&mut readiness, at(1), &[]), is_exact);
        assert_eq!(readiness.due(settled()).count(), usize::from(!is_exact));
    }
}

#[test]
fn a_gain_has_every_sync_peer_compared_with_again() {
    let mut readiness = started_with(&[ALICE, BOB]);
    readiness.compared(settled(), ALICE, settled(), false);
    assert!(!is_ready(&mut readiness, settled(), &[]));
    readiness.gained(settled(), false);
    readiness.compared(settled(), BOB, settled(), true);
    assert!(!is_ready(&mut readiness, settled(), &[]));
    assert_eq!(readiness.due(settled() + FLOOD_TIME).collect::<Vec<_>>(), [ALICE, BOB]);
}

#[test]
fn a_liar_holds_the_node_up_for_one_timeout_and_only_a_real_backlog_for_longer() {
    for is_backlog in [false, true] {
        let mut readiness = started_with(&[ALICE]);
        readiness.compared(settled(), ALICE, settled(), false);
        readiness.link_up(at(0) + TIMEOUT / 2, BOB, false);
        readiness.gained(at(0) + TIMEOUT / 2, is_backlog);
        assert_eq!(is_ready(&mut readiness, at(0) + TIMEOUT, &[BOB]), !is_backlog);
    }
}

#[test]
fn the_timeout_follows_a_last_look_and_waits_a_little_for_what_that_brings() {
    let (mut readiness, timeout) = (started_with(&[ALICE]), at(0) + TIMEOUT);
    readiness.compared(settled(), ALICE, settled(), false);
    assert_eq!(readiness.due(at(0) + TIMEOUT / 2).count(), 0);
    assert_eq!(readiness.due(at(0) + (TIMEOUT - ANSWER_LIFE)).count(), 1);
    readiness.gained(timeout, false);
    assert!(!is_ready(&mut readiness, timeout, &[ALICE]));
    readiness.gained(timeout + GRACE, false);
    assert!(is_ready(&mut readiness, timeout + GRACE, &[ALICE]));
}

#[test]
fn no_time_makes_a_node_ready_that_has_heard_nobody_or_is_far_behind() {
    let (mut readiness, late) = (started_with(&[ALICE]), at(0) + 10 * TIMEOUT);
    assert!(!is_ready(&mut readiness, late, &[]));
    readiness.compared(late, ALICE, late, true);
    readiness.tick(late, |_, _| false, true, false);
    assert!(!readiness.is_caught_up());
}

#[test]
fn after_a_pause_an_answer_from_before_it_proves_nothing() {
    let mut readiness = started_with(&[ALICE]);
    readiness.lapse(at(60_000), [(ALICE, true)].into_iter());
    readiness.compared(at(60_000), ALICE, at(59_999), true);
    assert!(!is_ready(&mut readiness, at(60_000) + TIMEOUT, &[]));
}

#[test]
fn a_word_that_has_aged_while_another_sync_peer_was_waited_for_is_asked_for_again_however_often() {
    let (mut readiness, mut now) = (started_with(&[ALICE, BOB]), settled());
    for _ in 0..3 {
        [ALICE, BOB].into_iter().for_each(|link| readiness.compared(now, link, now, false));
        assert!(!is_ready(&mut readiness, now, &[BOB]));
        now += 2 * ANSWER_LIFE;
        assert_eq!(readiness.due(now).count(), 0, "while a claim is unmet, no word would be of use");
        assert!(!is_ready(&mut readiness, now, &[]));
        assert_eq!(readiness.due(now).count(), 2);
    }
    [ALICE, BOB].into_iter().for_each(|link| readiness.compared(now, link, now, false));
    assert!(is_ready(&mut readiness, now, &[]));
}

#[test]
fn a_slow_sync_peer_has_longer_and_makes_no_other_word_last() {
    for slow_too in [false, true] {
        let (mut readiness, took) = (started_with(&[ALICE, BOB]), 4 * ANSWER_LIFE);
        let answered_at = settled() + took;
        readiness.compared(answered_at, ALICE, if slow_too { settled() } else { answered_at }, false);
        readiness.compared(answered_at + took, BOB, answered_at, false);
        assert_eq!(is_ready(&mut readiness, answered_at + took, &[]), slow_too);
    }
}
