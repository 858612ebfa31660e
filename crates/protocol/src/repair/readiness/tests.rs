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
    readiness.tick(now, |link| claimants.contains(&link), false);
    readiness.is_caught_up()
}

#[test]
fn every_witness_must_have_been_compared_with_and_have_delivered() {
    let mut readiness = started_with(&[ALICE, BOB, CAROL]);
    [ALICE, BOB].into_iter().for_each(|link| readiness.compared(link, settled(), false));
    assert!(!is_ready(&mut readiness, settled(), &[]));
    readiness.compared(CAROL, settled(), false);
    assert!(!is_ready(&mut readiness, settled(), &[CAROL]));
    assert!(is_ready(&mut readiness, settled(), &[]));
}

#[test]
fn a_witness_that_fell_short_is_done_only_once_it_has_been_compared_with_again() {
    let mut readiness = started_with(&[ALICE]);
    readiness.compared(ALICE, settled(), false);
    readiness.fell_short(settled(), ALICE);
    assert!(!is_ready(&mut readiness, settled(), &[]));
    readiness.compared(ALICE, settled() + FLOOD_TIME, false);
    assert!(is_ready(&mut readiness, settled() + FLOOD_TIME, &[]));
}

#[test]
fn an_early_comparison_counts_only_if_the_floods_slices_agreed_too() {
    for is_exact in [true, false] {
        let mut readiness = started_with(&[ALICE]);
        readiness.compared(ALICE, at(0), is_exact);
        assert_eq!(is_ready(&mut readiness, at(1), &[]), is_exact);
        assert_eq!(readiness.due(settled()).count(), usize::from(!is_exact));
    }
}

#[test]
fn a_gain_has_every_witness_compared_with_again() {
    let mut readiness = started_with(&[ALICE, BOB]);
    readiness.compared(ALICE, settled(), false);
    assert!(!is_ready(&mut readiness, settled(), &[]));
    readiness.gained(settled(), false);
    readiness.compared(BOB, settled(), true);
    assert!(!is_ready(&mut readiness, settled(), &[]));
    assert_eq!(readiness.due(settled() + FLOOD_TIME).collect::<Vec<_>>(), [ALICE, BOB]);
}

#[test]
fn a_liar_holds_the_node_up_for_one_patience_and_only_a_real_backlog_for_longer() {
    for is_backlog in [false, true] {
        let mut readiness = started_with(&[ALICE]);
        readiness.compared(ALICE, settled(), false);
        readiness.link_up(at(0) + PATIENCE / 2, BOB, false);
        readiness.gained(at(0) + PATIENCE / 2, is_backlog);
        assert_eq!(is_ready(&mut readiness, at(0) + PATIENCE, &[BOB]), !is_backlog);
    }
}

#[test]
fn no_time_makes_a_node_ready_that_has_heard_nobody_or_is_far_behind() {
    let (mut readiness, late) = (started_with(&[ALICE]), at(0) + 10 * PATIENCE);
    assert!(!is_ready(&mut readiness, late, &[]));
    readiness.compared(ALICE, late, true);
    readiness.tick(late, |_| false, true);
    assert!(!readiness.is_caught_up());
}

#[test]
fn after_a_pause_an_answer_from_before_it_proves_nothing() {
    let mut readiness = started_with(&[ALICE]);
    readiness.lapse(at(60_000), [(ALICE, true)].into_iter());
    readiness.compared(ALICE, at(59_999), true);
    assert!(!is_ready(&mut readiness, at(60_000) + PATIENCE, &[]));
}
