//! Whose word tells a node the time.

use super::*;
use crate::Address;
use crate::wire::Footing;

const UNTOLD: Option<Busy> = Some(Busy::TimeUntold);

/// It has had four outbound peers, and has been down for an hour. Its clock shows the time at which it went down.
fn rebooted() -> Bench {
    let mut bench = Bench::start(0, None);
    bench.set_peers(&[0; 4], &[]);
    bench.run(15);
    bench.error_ms = -HOUR_MS;
    bench.restart(HOUR_MS as u64, true);
    bench.clock.knows_of_others = true;
    bench
}

impl Bench {
    /// They listen, and share its error.
    fn meet(&mut self, footings: &[Footing]) {
        self.set_peers(&vec![self.error_ms; footings.len()], &[]);
        (0..).zip(footings).for_each(|(link, &footing)| {
            self.clock.note_footing(LinkId(link), footing, (crate::NodeKey([link as u8; 32]), true))
        });
        self.run(1);
    }
}

/// L1550. A peer of an earlier release says nothing, and so counts as told.
#[test]
fn peers_that_have_not_been_told_the_time_tell_it_only_if_most_are_back_and_not_cut_off() {
    use Footing::{CutOff, New, Rejoined, Told};
    for (footings, refusal, own) in [
        (&[Told][..], None, Told),
        (&[New], UNTOLD, CutOff),
        (&[Rejoined; 2], UNTOLD, CutOff),
        (&[Rejoined, Rejoined, CutOff], UNTOLD, Rejoined),
        (&[Rejoined; 3], None, Rejoined),
    ] {
        let mut bench = rebooted();
        bench.meet(footings);
        assert_eq!((bench.clock.refusal(), bench.clock.footing()), (refusal, own), "{footings:?}");
    }
}

/// L1550.
#[test]
fn a_gateways_own_diallers_do_not_stand_for_its_outbound_peers() {
    let mut bench = rebooted();
    bench.set_peers(&[], &[-HOUR_MS; 10]);
    (0..10).for_each(|link| {
        bench.clock.note_footing(LinkId(link), Footing::Rejoined, (crate::NodeKey([link as u8; 32]), false))
    });
    bench.run(5);
    assert_eq!((bench.clock.refusal(), bench.clock.footing()), (UNTOLD, Footing::CutOff));
}

/// L1550.
#[test]
fn after_a_minute_hearsay_is_enough_but_confirms_nothing_even_across_a_restart() {
    let mut bench = rebooted();
    bench.meet(&[Footing::CutOff]);
    bench.run(58);
    assert_eq!(bench.clock.refusal(), UNTOLD);
    bench.run(2);
    bench.restart(0, false);
    bench.clock.knows_of_others = true;
    assert_eq!(bench.clock.refusal(), None);
    bench.meet(&[Footing::CutOff]);
    bench.accept();
    let stamp_ms = bench.time_ms(-HOUR_MS);
    bench.run(15);
    bench.error_ms = 0;
    bench.restart(1000, true);
    bench.set_peers(&[0; 4], &[]);
    bench.run(15);
    assert!(bench.clock.cut_short_ms().is_some_and(|it| it.contains(&stamp_ms)));
}

#[test]
fn hearsay_ends_with_a_time_service_or_after_a_lifetime() {
    for (error_bound, seconds) in [(Some(Duration::ZERO), 0), (None, 60 + LONGEST_LIFE_S)] {
        let mut bench = Bench { error_bound, ..rebooted() };
        bench.meet(&[Footing::CutOff]);
        bench.run(seconds);
        assert_eq!((bench.clock.refusal(), bench.clock.footing()), (None, Footing::Told));
    }
}

#[test]
fn new_nodes_tell_each_other_the_time_but_pass_on_hearsay_as_that() {
    for (footing, own) in [(Footing::New, Footing::Told), (Footing::Rejoined, Footing::Rejoined)] {
        let mut bench = Bench::start(0, None);
        bench.clock.knows_of_others = true;
        assert_eq!(bench.clock.footing(), Footing::New);
        bench.meet(&[footing]);
        assert_eq!((bench.clock.refusal(), bench.clock.footing()), (None, own));
    }
}

/// L1552.
#[test]
fn a_new_seed_is_the_first_of_its_network_once_the_others_hosts_have_refused_or_after_a_minute() {
    let address: Address = "192.0.2.1:7400".parse().unwrap();
    for (was_refused, seconds, refusal) in [(true, 0, None), (false, 59, UNTOLD), (false, 60, None)] {
        let mut bench = Bench::start(0, None);
        bench.clock.knows_of_others = true;
        was_refused.then(|| bench.clock.dial_failed(&address, true));
        bench.clock.dial_failed(&address, false);
        bench.run(seconds);
        bench.clock.note_only_seed();
        assert_eq!(bench.clock.refusal(), refusal, "{was_refused}, {seconds}");
    }
}

/// L1553.
#[test]
fn a_start_waits_for_its_first_word_while_it_is_dialling() {
    for (peers, is_dialling, waits) in [(&[][..], true, true), (&[], false, false), (&[0], true, false)] {
        let mut bench = rebooted();
        bench.meet(&[Footing::Told]);
        bench.restart(1000, false);
        bench.clock.is_dialling = is_dialling;
        bench.set_peers(peers, &[]);
        bench.run(1);
        assert_eq!(bench.clock.first_dials_since().is_some(), waits, "{peers:?}, {is_dialling}");
    }
}
