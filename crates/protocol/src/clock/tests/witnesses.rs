//! What the machine tells the node: that a time service keeps the clock right, and how long it has slept.

use super::*;

/// W106. It reads just what a node does that is an hour ahead of two right peers. A 503 is true in both.
#[test]
fn a_node_serves_nothing_expired_though_most_peers_share_a_wrong_time() {
    let mut bench = Bench::start(0, None);
    bench.set_peers(&[-HOUR_MS; 2], &[]);
    bench.run(2);
    assert_eq!(bench.serving_error(), 0, "it serves what has expired");
}

/// W337.
#[test]
fn a_clock_that_one_slow_peer_of_two_refutes_accepts_only_while_it_is_synchronised() {
    let mut bench = Bench::start(0, None);
    bench.set_peers(&[-60_000, 0], &[]);
    for (bound_ms, is_busy) in
        [(None, true), (Some(10), false), (Some(10_001), true), (Some(10_000), false), (None, true)]
    {
        bench.error_bound = bound_ms.map(Duration::from_millis);
        bench.run(2);
        assert_eq!(bench.clock.refusal().is_some(), is_busy, "{bound_ms:?}");
    }
}

#[test]
fn a_time_service_speaks_only_for_the_setting_at_which_it_was_read() {
    let mut bench = Bench::start(0, None).with_a_time_service();
    bench.set_peers(&[-60_000, 0], &[]);
    bench.run(2);
    bench.clock.advance(Now { unix_ms: bench.time_ms(5000), ..bench.clock.now });
    assert_eq!(bench.clock.refusal(), Some(Busy::ClockAstray));
}

#[test]
fn a_time_service_does_not_stand_for_the_first_word_of_a_peer() {
    let mut bench = Bench::start(0, None).with_a_time_service();
    bench.run(2);
    bench.clock.knows_of_others = true;
    assert_eq!(bench.clock.refusal(), Some(Busy::TimeUntold));
}

/// W265. The clock may have come up ahead, so it is in doubt until the service has spoken again.
#[test]
fn a_lone_node_whose_clock_was_synchronised_counts_a_reboots_downtime() {
    let mut bench = Bench::start(0, None).with_a_time_service();
    bench.run(1);
    bench.accept();
    bench.restart(HOUR_MS as u64, true);
    assert_eq!((bench.errors(), bench.clock.cut_short_ms().is_some()), ((0, -HOUR_MS), true));
    bench.run(1);
    assert_eq!((bench.errors(), bench.clock.cut_short_ms()), ((0, -HOUR_MS), None));
}

/// W1554. The machine comes up with the time at which it went down, once or twice, and the service then steps that.
#[test]
fn so_it_does_whatever_the_clock_shows_until_the_service_speaks_unless_it_accepts_by_that() {
    for (boots, does_accept) in [(1, false), (2, false), (1, true), (2, true)] {
        let mut bench = Bench::start(0, None).with_a_time_service();
        bench.run(1);
        bench.accept();
        bench.error_bound = None;
        for _ in 0..boots {
            bench.error_ms -= HOUR_MS;
            bench.restart(HOUR_MS as u64, true);
            bench.run(2);
        }
        does_accept.then(|| bench.accept());
        let expected = if does_accept { bench.error_ms } else { 0 };
        (bench.error_ms, bench.error_bound) = (0, Some(Duration::ZERO));
        bench.run(1);
        assert_eq!(bench.serving_error(), expected, "{boots}, {does_accept}");
    }
}

/// L10. After a freeze the kernel still says that the clock is synchronised, so the service confirms no step.
#[test]
fn a_time_service_that_puts_a_clock_right_shortens_no_life() {
    for (was_synchronised, is_rebooted) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut bench = Bench::start(-HOUR_MS, None);
        bench.error_bound = was_synchronised.then_some(Duration::ZERO);
        bench.run(1);
        bench.accept();
        (bench.error_ms, bench.error_bound) = (0, Some(Duration::ZERO));
        bench.run(15);
        bench.restart(0, is_rebooted);
        bench.run(15);
        assert_eq!(
            (bench.errors().0, bench.serving_error()),
            (-HOUR_MS, -HOUR_MS),
            "{was_synchronised}, {is_rebooted}"
        );
    }
}

/// L10.
#[test]
fn a_clock_that_was_synchronised_only_in_an_earlier_boot_is_not_taken_to_have_been_right() {
    let mut bench = Bench::start(0, None).with_a_time_service();
    bench.run(1);
    bench.accept();
    (bench.error_ms, bench.error_bound) = (-HOUR_MS, None);
    bench.restart(2 * HOUR_MS as u64, true);
    bench.run(1);
    bench.accept();
    bench.error_ms = 0;
    bench.restart(0, true);
    assert_eq!(bench.serving_error(), -HOUR_MS);
}

/// W490. The errors are against the steady clock, so after the sleep the right one is an hour.
#[test]
fn what_expired_during_a_sleep_is_not_served_and_is_deleted_once_peers_confirm_the_clock() {
    for (before, after, deleting_ms) in [(&[][..], &[][..], 0), (&[0; 2], &[], 0), (&[0; 2], &[HOUR_MS; 2], HOUR_MS)] {
        let mut bench = Bench::start(0, Some(0));
        bench.set_peers(before, &[]);
        bench.run(2 * LONGEST_LIFE_S);
        bench.error_ms = HOUR_MS;
        bench.set_peers(after, &[]);
        bench.clock.slept(Duration::from_millis(HOUR_MS as u64));
        bench.step(100);
        assert_eq!(bench.serving_error(), HOUR_MS, "{before:?}, {after:?}");
        bench.run(15);
        assert_eq!((bench.serving_error(), bench.errors().1), (HOUR_MS, deleting_ms), "{before:?}, {after:?}");
    }
}

#[test]
fn a_sleep_that_the_hardware_clock_has_overstated_hides_nothing_once_that_is_put_right() {
    let mut bench = Bench::start(0, Some(0));
    bench.run(2 * LONGEST_LIFE_S);
    bench.error_ms = HOUR_MS;
    bench.clock.slept(Duration::from_millis(HOUR_MS as u64));
    bench.run(30);
    bench.error_ms = 0;
    bench.run(1);
    assert_eq!((bench.errors(), bench.serving_error(), bench.clock.refusal()), ((0, 0), 0, None));
}
