use super::*;
use crate::testing::*;

const ROOM: usize = 1000;

/// The credit and the receipts of each ack that is due, with Alice as the upstream peer.
fn acks(bench: &mut Bench, credit: &mut Credit) -> Vec<(u64, Vec<Receipt>)> {
    credit.flush(&mut bench.context, Some(ALICE), |_| ROOM);
    let ack = |(_, message)| match message {
        Message::Ack { credit, receipts } => (credit, receipts),
        other => panic!("{other:?}"),
    };
    bench.sent().into_iter().map(ack).collect()
}

#[test]
fn a_push_needs_credit_which_is_topped_up_before_it_runs_out() {
    let (mut bench, mut credit) = (Bench::new(2), Credit::default());
    assert_eq!(acks(&mut bench, &mut credit), [(ROOM as u64, vec![])]);
    assert!(credit.pushed(at(0), BOB, 1).is_err());
    credit.pushed(at(0), ALICE, 1).unwrap();
    assert_eq!(acks(&mut bench, &mut credit), []);
    credit.pushed(at(0), ALICE, ROOM - 2).unwrap();
    assert_eq!(acks(&mut bench, &mut credit), [(2 * ROOM as u64 - 1, vec![])]);
    assert!(credit.pushed(at(0), ALICE, ROOM + 1).is_err());
}

#[test]
fn waste_costs_the_credit_for_longer_each_time_but_not_the_link() {
    let (mut bench, mut credit) = (Bench::new(1), Credit::default());
    acks(&mut bench, &mut credit);
    let suspensions = [(); 2].map(|()| {
        credit.wasted(&mut bench.context, ALICE, WASTE_BURST as usize + 1);
        assert_eq!(acks(&mut bench, &mut credit), [(credit.links[&ALICE].received, vec![])]);
        assert_eq!(credit.pushed(at(0), ALICE, 10), Ok(()), "these were in flight");
        (0..).find(|_| (bench.pass(ms(100)), !acks(&mut bench, &mut credit).is_empty()).1)
    });
    assert!(suspensions[0] < suspensions[1]);
}

#[test]
fn a_rare_duplicate_is_forgiven() {
    let (mut bench, mut credit) = (Bench::new(1), Credit::default());
    for _ in 0..100 {
        acks(&mut bench, &mut credit);
        credit.pushed(at(0), ALICE, WASTE_RATIO as usize).unwrap();
        credit.wasted(&mut bench.context, ALICE, 1);
    }
    assert_eq!(bench.context.counters.events(Event::PushSuspended), 0);
}

#[test]
fn receipts_share_an_ack_and_never_overfill_it() {
    let (mut bench, mut credit) = (Bench::new(1), Credit::default());
    acks(&mut bench, &mut credit);
    (0..5000).for_each(|number| credit.confirm(ALICE, [Earned { receipt: Receipt(number), is_admitted: true }]));
    bench.pass(QUIET_INTERVAL);
    let receipts: Vec<_> = acks(&mut bench, &mut credit).into_iter().map(|(_, receipts)| receipts.len()).collect();
    assert_eq!(receipts, [crate::wire::SHORT_IDS_MAX]);
}

/// L1200.
#[test]
fn a_receipt_that_does_not_say_admitted_is_given_twice_to_any_peer() {
    let (mut bench, mut credit) = (Bench::new(1), Credit::default());
    credit.confirm_push(ALICE, Some(Receipt(1)), Fate::Orphaned);
    credit.confirm_push(ALICE, Some(Receipt(2)), Fate::Admitted);
    assert_eq!(acks(&mut bench, &mut credit)[0].1, [1, 1, 2].map(Receipt));
}

#[test]
fn a_peer_whose_credit_was_taken_back_cannot_keep_others_from_being_asked_for_long() {
    let (mut bench, mut credit) = (Bench::new(2), Credit::default());
    acks(&mut bench, &mut credit);
    let mut is_draining = || {
        bench.pass(QUIET_INTERVAL);
        credit.pushed(bench.now(), ALICE, 1).unwrap();
        credit.confirm(ALICE, [Earned { receipt: Receipt(0), is_admitted: true }]);
        credit.flush(&mut bench.context, None, |_| 0);
        credit.is_draining(bench.now(), &bench.links, |link| link != BOB)
    };
    assert!(is_draining());
    assert!((0..50).any(|_| !is_draining()));
}
