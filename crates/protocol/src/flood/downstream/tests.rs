use super::*;
use crate::testing::*;

#[test]
fn insisting_gets_a_peer_past_the_slots_but_not_past_the_operators_limit() {
    let taken = |listens, insists| {
        let mut downstream = Downstream::default();
        (0..500).filter(|&link| downstream.subscribe(at(0), LinkId(link), listens, insists, 300)).count()
    };
    assert_eq!(taken(true, false), usize::from(SLOTS / slots_for(true)));
    assert!(taken(false, false) < taken(true, false));
    assert_eq!(taken(false, true), 300);
}

#[test]
fn a_peer_that_has_just_subscribed_and_left_must_wait() {
    let mut downstream = Downstream::default();
    let is_taken = [at(0), at(1), at(0) + SUBSCRIPTION_INTERVAL].map(|now| {
        downstream.unsubscribe(ALICE);
        downstream.subscribe(now, ALICE, true, true, 1)
    });
    assert_eq!(is_taken, [true, false, true]);
}

#[test]
fn only_a_peer_that_has_been_sent_nothing_gets_a_keep_alive() {
    let mut downstream = Downstream::default();
    [ALICE, BOB].into_iter().for_each(|link| assert!(downstream.subscribe(at(0), link, true, false, 2)));
    downstream.spoke_to(ALICE);
    let due = [60, 180, 240, 360].map(|now| downstream.keep_alive(at(now), ms(60)));
    assert_eq!(due, [vec![], vec![BOB], vec![], vec![ALICE, BOB]]);
}
