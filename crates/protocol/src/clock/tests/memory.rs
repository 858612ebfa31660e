//! What a node goes on knowing when its peers have left, or its run has ended.

use super::*;

impl Bench {
    /// It is down for so long, and has no peer afterwards. Its machine's uptime shows that, unless it is rebooted.
    pub(super) fn restart(&mut self, downtime_ms: u64, is_reboot: bool) {
        let age_ms = (!is_reboot).then_some(downtime_ms);
        let recorded_ms = self.clock.reckoned_ms().map(|time_ms| time_ms + age_ms.unwrap_or(0));
        self.elapsed_ms += downtime_ms;
        let instant = Instant::from_start(Duration::from_millis(self.elapsed_ms));
        let now = Now { instant, unix_ms: self.time_ms(self.error_ms) };
        self.clock = Clock::new(now, LIFETIME, recorded_ms, Evidence { age_ms, ..self.clock.evidence() }, false);
        self.peers.clear();
    }
}

#[test]
fn after_two_steps_and_a_restart_hiding_goes_by_the_earliest_setting_that_still_counts() {
    let mut bench = Bench::start(0, Some(0));
    for error_ms in [HOUR_MS, 2 * HOUR_MS] {
        bench.error_ms = error_ms;
        bench.run(LONGEST_LIFE_S / 2 - 5);
    }
    for hiding_ms in [0, HOUR_MS, HOUR_MS] {
        bench.restart(5000, false);
        assert_eq!(bench.errors().0, hiding_ms);
        bench.run(10);
    }
}

#[test]
fn the_uptime_tells_a_correction_from_a_downtime() {
    for (error_ms, is_refuted) in [(0, false), (-50_000, true)] {
        let mut bench = Bench::start(-50_000, None);
        bench.set_peers(&[0], &[]);
        bench.run(2);
        bench.error_ms = error_ms;
        bench.restart(50_000, false);
        assert_eq!(bench.clock.refusal().is_some(), is_refuted);
    }
}

#[test]
fn expiry_catches_up_once_liars_are_outvoted_or_have_been_gone_for_a_lifetime() {
    for (honest, seconds) in [(&[0, 0][..], 2), (&[], LONGEST_LIFE_S + 2)] {
        let mut bench = Bench::start(0, Some(0));
        bench.set_peers(&[-HOUR_MS; 3], &[]);
        bench.run(60);
        assert!(bench.errors().0 < -50_000);
        bench.set_peers(honest, &[]);
        bench.run(seconds);
        assert_eq!(bench.errors(), (0, 0));
    }
}

#[test]
fn a_listener_that_is_left_with_a_dialler_that_is_as_far_behind_accepts_nothing() {
    let mut bench = Bench::start(-HOUR_MS, None);
    for inbound in [&[-HOUR_MS, 0, 0, 0][..], &[-HOUR_MS]] {
        bench.set_peers(&[], inbound);
        bench.run(15);
        assert_eq!(bench.clock.refusal(), Some(Busy::ClockAstray));
    }
}

#[test]
fn a_node_that_is_left_with_a_peer_that_jumps_ahead_with_it_deletes_nothing() {
    for is_outbound in [false, true] {
        let mut bench = Bench::start(0, Some(0));
        for (error_ms, clocks) in [(0, &[0; 4][..]), (0, &[0]), (HOUR_MS, &[HOUR_MS])] {
            bench.error_ms = error_ms;
            if is_outbound {
                bench.set_peers(clocks, &[])
            } else {
                bench.set_peers(&[], clocks)
            }
            bench.run(15);
            assert!(bench.errors().1 <= 0);
        }
    }
}

/// It reads just the same as above, but for what had waited on a link that has died.
#[test]
fn a_node_that_has_slept_works_with_whichever_peers_it_finds_again() {
    let mut bench = Bench::start(-HOUR_MS, Some(-HOUR_MS));
    bench.set_peers(&[-HOUR_MS; 2], &[]);
    bench.run(15);
    bench.error_ms = 0;
    bench.step(100);
    bench.step(800);
    bench.set_peers(&[0], &[]);
    bench.run(15);
    assert_eq!((bench.clock.refutation(), bench.errors().0, bench.clock.ahead_ms()), (None, 0, Some(0)));
}

#[test]
fn one_dialler_does_not_discredit_most_others_if_the_reckoning_bears_them_out() {
    // That of a folder from before a reboot, or none.
    for (recorded_error_ms, others_ms, hiding_ms) in
        [(Some(-60_000), 0, 0), (Some(-60_000), -HOUR_MS, HOUR_MS), (None, -HOUR_MS, HOUR_MS)]
    {
        let mut bench = Bench::start(HOUR_MS, recorded_error_ms);
        for inbound in [&[others_ms; 3][..], &[others_ms, others_ms, others_ms, HOUR_MS]] {
            bench.set_peers(&[], inbound);
            bench.run(15);
        }
        assert_eq!((bench.errors().0, bench.clock.refutation().is_some()), (hiding_ms, hiding_ms == 0));
    }
}

#[test]
fn after_a_reboot_half_of_the_outbound_peers_and_all_inbound_ones_keep_the_pool_in_view() {
    let mut bench = Bench::start(HOUR_MS, Some(-60_000));
    bench.set_peers(&[HOUR_MS, 0], &[0, 0]);
    bench.run(2);
    assert_eq!(bench.errors().0, 0);
}

#[test]
fn a_step_back_from_a_time_by_which_it_has_accepted_since_a_reboot_refutes_the_clock_until_peers_confirm_it() {
    let mut bench = Bench::start(0, Some(-HOUR_MS));
    bench.accept();
    bench.error_ms = -60_000;
    bench.run(1);
    for is_reboot in [false, true] {
        bench.restart(1000, is_reboot);
        assert_eq!(bench.clock.refusal(), Some(Busy::ClockSetBack));
    }
    bench.set_peers(&[-60_000], &[]);
    bench.run(12);
    assert_eq!(bench.clock.refusal(), None);
}

/// L61. A clock that comes up ahead, and is put right before the first OK, is no such step.
#[test]
fn so_does_one_that_comes_with_a_later_reboot() {
    for (errors_ms, refusal) in [([-60_000, -60_000], Some(Busy::ClockSetBack)), ([60_000, 0], None)] {
        for reboots in 0..3 {
            let mut bench = Bench::start(0, Some(-HOUR_MS));
            bench.accept();
            (0..reboots).for_each(|_| bench.restart(15_000, true));
            bench.error_ms = errors_ms[0];
            bench.restart(1000, true);
            bench.error_ms = errors_ms[1];
            bench.run(1);
            assert_eq!(bench.clock.refusal(), refusal, "after {reboots} reboots");
        }
    }
}

/// L65. A clock that is only just too far ahead is not refuted, but the reckoning lags it for good.
#[test]
fn the_first_ok_after_each_reboot_has_to_wait_for_its_record_and_no_other() {
    let mut bench = Bench::start(0, Some(-HOUR_MS));
    for _ in 0..2 {
        assert_eq!([bench.accept(), bench.accept()], [true, false]);
        bench.restart(30_000, true);
    }
    bench.accept();
    bench.set_peers(&[-15_000], &[]);
    bench.run(1);
    assert!(bench.accept(), "a crash must not forget that it has been told the time");
    for _ in 0..20 {
        bench.run(1);
        assert!(!bench.accept());
    }
}

#[test]
fn a_reboot_makes_up_no_word_for_the_time_that_it_comes_up_with() {
    let mut bench = Bench::start(HOUR_MS, None);
    bench.set_peers(&[0, 0, 0], &[]);
    bench.run(15);
    bench.error_ms = HOUR_MS / 2;
    bench.restart(1000, true);
    bench.error_ms = 0;
    bench.set_peers(&[0], &[]);
    bench.run(15);
    assert_eq!(bench.clock.refusal(), None);
}

/// The clock may be wrong about the downtime.
#[test]
fn also_after_a_boot_at_which_the_clock_was_over_a_lifetime_ahead() {
    let mut bench = Bench::start(0, Some(-HOUR_MS));
    bench.accept();
    bench.error_ms = -20;
    bench.run(1);
    for error_ms in [HOUR_MS, -60_000] {
        bench.error_ms = error_ms;
        bench.restart(1000, true);
    }
    assert_eq!(bench.clock.refusal(), Some(Busy::ClockSetBack));
}

/// Their word had not settled, so the reckoning still lagged.
#[test]
fn and_one_from_a_time_that_peers_had_just_told() {
    let mut bench = Bench::start(0, Some(-HOUR_MS));
    bench.set_peers(&[0], &[]);
    bench.run(3);
    bench.error_ms = -60_000;
    bench.restart(1000, true);
    assert_eq!(bench.clock.refusal(), Some(Busy::ClockAstray));
}

#[test]
fn what_a_clock_hid_after_a_reboot_comes_back_if_that_was_further_ahead_than_is_allowed() {
    for restarts in [false, true] {
        let mut bench = Bench::start(19_000, Some(-1000));
        bench.run(1);
        bench.error_ms = 0;
        if restarts {
            bench.restart(500, false)
        } else {
            bench.step(500)
        }
        assert_eq!(bench.errors().0, 0);
    }
}

/// L68 and L70. The step back is noticed first, or the node has accepted nothing and goes by its peer's word.
#[test]
fn no_boot_with_any_clock_makes_a_node_forget_how_early_it_cannot_be() {
    for (has_peer, step_ms) in [(false, -15_000), (true, 0), (true, -HOUR_MS)] {
        for boots_ms in [&[HOUR_MS][..], &[0], &[-HOUR_MS, 0], &[110_000, -15_000, HOUR_MS]] {
            let mut bench = Bench::start(0, Some(-2 * HOUR_MS));
            if has_peer {
                bench.set_peers(&[0], &[])
            } else {
                _ = bench.accept()
            }
            bench.error_ms = step_ms;
            bench.run(3);
            for &error_ms in boots_ms.iter().chain(&[-90_000]) {
                bench.error_ms = error_ms;
                bench.restart(1000, true);
                bench.run(15);
            }
            assert!(bench.clock.refusal().is_some(), "{has_peer}, {step_ms}, {boots_ms:?}");
        }
    }
}

#[test]
fn nor_does_an_ok_after_a_boot_that_was_behind_and_has_been_put_right() {
    let mut bench = Bench::start(0, Some(-HOUR_MS));
    bench.accept();
    for _ in 0..2 {
        bench.error_ms = -60_000;
        bench.restart(1000, true);
        assert_eq!(bench.clock.refusal(), Some(Busy::ClockSetBack));
        bench.error_ms = 0;
        bench.run(1);
        bench.accept();
    }
}

/// As on a machine without a battery, whose time service sets the clock once it is up.
#[test]
fn what_peers_said_before_a_long_downtime_does_not_refute_a_clock_that_came_up_behind_and_is_put_right() {
    let mut bench = Bench::start(0, Some(0));
    bench.set_peers(&[0; 3], &[]);
    bench.run(15);
    bench.error_ms = -2 * HOUR_MS;
    bench.restart(HOUR_MS as u64, true);
    bench.error_ms = 0;
    bench.run(1);
    assert_eq!(bench.clock.refusal(), None);
}

/// L70. Its reckoning is as far ahead, since it had accepted before it met a peer.
#[test]
fn deleting_waits_for_an_earlier_word_whatever_clock_the_node_is_booted_with() {
    for error_ms in [HOUR_MS / 2, HOUR_MS, 2 * HOUR_MS] {
        let mut bench = Bench::start(0, None);
        bench.set_peers(&[0], &[]);
        bench.run(2);
        bench.clock.reckoned = Some(bench.clock.wall + HOUR_MS);
        bench.error_ms = HOUR_MS;
        bench.run(15);
        bench.error_ms = error_ms;
        bench.restart(1000, true);
        assert!(bench.errors().1 <= 0, "{error_ms}: {:?}", bench.errors());
    }
}

/// It has been put right, but its peers have yet to outvote the reckoning.
#[test]
fn and_though_that_word_agreed_with_the_wall_clock() {
    let mut bench = Bench::start(HOUR_MS, Some(HOUR_MS));
    bench.error_ms = 0;
    bench.set_peers(&[0], &[]);
    bench.run(2);
    bench.error_ms = HOUR_MS;
    bench.restart(1000, true);
    assert!(bench.errors().1 <= 0, "{:?}", bench.errors());
}

/// L69. To the node it is its peers that fall behind.
#[test]
fn two_clocks_that_gain_delete_nothing_early_while_the_node_is_stalled_or_cut_off() {
    for step_ms in [500, 80_000] {
        let mut bench = Bench::start(0, Some(0));
        for second in 0..100 {
            bench.set_peers(&[-500 * second; 3], &[]);
            bench.run(1);
        }
        bench.set_peers(&[], &[]);
        (0..80_000 / step_ms).for_each(|_| bench.step(step_ms));
        bench.set_peers(&[-90_000; 3], &[]);
        bench.run(2);
        let (hiding, deleting) = bench.errors();
        assert!(hiding == -90_000 && (-91_000..=hiding).contains(&deleting), "{hiding} and {deleting}");
    }
}

/// The first setting is behind the reckoning, so a step back cannot be a return to that.
#[test]
fn an_ok_by_a_clock_that_came_up_behind_and_was_put_right_is_a_promise_too() {
    let mut bench = Bench::start(-2 * HOUR_MS, Some(-HOUR_MS));
    bench.error_ms = 0;
    bench.run(1);
    bench.accept();
    bench.error_ms = -60_000;
    bench.restart(1000, true);
    assert_eq!(bench.clock.refusal(), Some(Busy::ClockSetBack));
}

/// How far a clock in 1970 is out.
const LOST_MS: i64 = 5000 - START_MS as i64;

/// L10.
#[test]
fn a_clock_from_before_the_program_was_written_is_refuted_whoever_shares_it() {
    for (first_error_ms, peers) in [(LOST_MS, &[][..]), (LOST_MS, &[LOST_MS; 3]), (0, &[])] {
        let mut bench = Bench::start(first_error_ms, None);
        bench.error_ms = LOST_MS;
        bench.set_peers(peers, &[]);
        for _ in 0..2 * LONGEST_LIFE_S {
            bench.run(1);
            assert_eq!(bench.clock.refusal(), Some(Busy::ClockSetBack));
        }
        bench.error_ms = 0;
        bench.set_peers(&[], &[]);
        bench.run(11);
        assert_eq!(bench.clock.refutation(), None);
    }
}

/// W106, T13 and T59.
#[test]
fn peers_with_such_a_clock_keep_nothing_in_view_and_stop_a_node_only_while_they_are_there() {
    for (outbound, inbound) in [(&[LOST_MS][..], &[0, 0][..]), (&[LOST_MS, 0], &[]), (&[], &[LOST_MS])] {
        let mut bench = Bench::start(0, Some(0));
        bench.set_peers(outbound, inbound);
        bench.run(60);
        assert_eq!((bench.errors().0, bench.clock.refutation()), (0, Some(Busy::ClockAstray)));
        bench.set_peers(&[], &[]);
        bench.run(11);
        assert_eq!((bench.errors(), bench.clock.refutation()), ((0, 0), None));
    }
}

/// Or a clock that is behind would be believed 10 s after they have left.
#[test]
fn nor_do_they_end_any_evidence() {
    for (recorded_error_ms, outbound, inbound) in [(Some(0), &[][..], &[][..]), (None, &[0], &[]), (None, &[], &[0])] {
        let mut bench = Bench::start(-HOUR_MS, recorded_error_ms);
        for (outbound, inbound) in [(outbound, inbound), (&[LOST_MS; 3], &[]), (&[], &[])] {
            bench.set_peers(outbound, inbound);
            bench.run(15);
        }
        assert!(bench.clock.refusal().is_some(), "{outbound:?} and {inbound:?}");
    }
}

/// T97. The word of five is neither replaced nor outvoted by those that are left.
#[test]
fn deleting_goes_on_while_any_peers_keep_telling_the_time() {
    for left in [&[100; 4][..], &[60_000]] {
        let mut bench = Bench::start(60_000, Some(60_000));
        for (peers, seconds) in [(&[0; 5][..], 80), (left, 60)] {
            bench.set_peers(peers, &[]);
            bench.run(seconds);
        }
        assert!((-1000..=0).contains(&bench.errors().1), "{left:?}: {:?}", bench.errors());
    }
}

/// W175.
#[test]
fn a_boot_in_1970_brings_back_nothing_whoever_shares_it() {
    for (before, after) in [(&[0][..], &[LOST_MS][..]), (&[], &[LOST_MS]), (&[], &[])] {
        let mut bench = Bench::start(0, Some(0));
        bench.set_peers(before, &[]);
        bench.run(15);
        bench.error_ms = LOST_MS;
        bench.restart(1000, true);
        bench.set_peers(after, &[]);
        bench.run(15);
        assert_eq!(bench.errors().0, -1000, "{before:?} and {after:?}");
    }
}

/// W181. The reckoning still lacks the first downtime.
#[test]
fn nor_does_one_just_after_another_boot_nor_a_step_back_then() {
    for is_boot in [true, false] {
        let mut bench = Bench::start(0, Some(-HOUR_MS));
        bench.set_peers(&[0], &[]);
        bench.run(4);
        bench.error_ms = LOST_MS;
        for _ in 0..2 {
            is_boot.then(|| bench.restart(0, true));
            bench.set_peers(&[0], &[]);
            bench.run(15);
            assert_eq!(bench.errors().0, 0, "W181, by a boot: {is_boot}");
        }
    }
}

/// W181 and L10. It cannot tell that downtime from a correction, or from a boot with the clock ahead.
#[test]
fn a_node_that_has_never_had_a_peer_counts_no_downtime_until_one_confirms_it() {
    let mut bench = Bench::start(0, None);
    bench.accept();
    for (downtime_ms, error_ms) in [(HOUR_MS, 0), (0, LOST_MS), (0, HOUR_MS), (0, 0)] {
        bench.error_ms = error_ms;
        bench.restart(downtime_ms as u64, true);
        bench.run(4);
        assert_eq!((bench.errors().0, bench.serving_error()), (-HOUR_MS, -HOUR_MS), "{error_ms}");
    }
    bench.set_peers(&[0], &[]);
    bench.run(1);
    assert_eq!((bench.errors().0, bench.serving_error()), (-HOUR_MS, 0));
    bench.run(12);
    assert_eq!(bench.errors(), (0, 0));
}

/// L10. A time that cannot be right tells it nothing.
#[test]
fn one_that_knows_of_others_accepts_only_if_a_peer_has_told_it_the_time_since_the_boot() {
    let (mut bench, untold) = (Bench::start(0, None), Some(Busy::TimeUntold));
    for (peers, is_reboot, refusal) in [
        (&[][..], false, untold),
        (&[0], false, None),
        (&[], false, None),
        (&[0], true, untold),
        (&[LOST_MS], false, untold),
    ] {
        bench.set_peers(peers, &[]);
        bench.run(1);
        bench.restart(15_000, is_reboot);
        bench.clock.knows_of_others = true;
        assert_eq!(bench.clock.refusal(), refusal, "{peers:?}, {is_reboot}");
    }
}

/// Without a peer's word, that may have been a boot with the clock ahead, and it would go on denying what is alive.
#[test]
fn a_boot_in_1970_ends_what_a_boot_that_was_ahead_has_hidden() {
    let mut bench = Bench::start(HOUR_MS, Some(0));
    bench.run(4);
    bench.error_ms = LOST_MS;
    bench.restart(0, true);
    assert_eq!(bench.errors().0, 0);
}

/// W266.
#[test]
fn a_kill_and_a_small_step_back_bring_back_nothing_that_was_hidden_since_the_last_save() {
    let mut bench = Bench::start(0, Some(0));
    bench.run(5);
    let evidence = Evidence { age_ms: Some(2000), ..bench.clock.evidence() };
    bench.run(2);
    let now = Now { unix_ms: bench.time_ms(-5000), ..bench.clock.now };
    bench.clock = Clock::new(now, LIFETIME, Some(now.unix_ms), evidence, false);
    assert_eq!(bench.errors().0, 0);
}

/// L10.
#[test]
fn what_it_has_accepted_is_kept_for_a_lifetime_of_its_running_unless_peers_stand_for_that_clock() {
    // Its peers when it accepts and just after, and whether a reboot puts its clock right.
    let alike = &[-HOUR_MS; 3][..];
    for (before, after, is_reboot) in [(&[][..], &[][..], false), (&[], &[], true), (alike, &[0; 3], false)] {
        let mut bench = Bench::start(-HOUR_MS, None);
        bench.set_peers(before, &[]);
        bench.run(15);
        bench.accept();
        let stamp_ms = bench.time_ms(-HOUR_MS);
        bench.set_peers(after, &[]);
        bench.run(2);
        assert_eq!(bench.clock.cut_short_ms(), None);
        bench.error_ms = 0;
        bench.restart(1000, is_reboot);
        bench.set_peers(&[0; 3], &[]);
        bench.run(LIFETIME.ttl_ms / 1000);
        assert!(bench.clock.cut_short_ms().is_some_and(|it| it.contains(&stamp_ms)));
        bench.run(21);
        assert_eq!((bench.errors(), bench.clock.cut_short_ms()), ((0, 0), None));
    }
}

/// T229. If its peers say that they were stepped too, all were behind, and it has not slept.
#[test]
fn after_a_reboot_or_a_sleep_among_right_clocks_nothing_is_cut_short() {
    for (is_reboot, stepped_peers) in [(true, 0), (false, 0), (false, 1)] {
        let mut bench = Bench::start(-HOUR_MS, None);
        bench.accept();
        bench.set_peers(&[-HOUR_MS; 3], &[]);
        bench.run(15);
        (bench.error_ms, bench.stepped_peers) = (0, stepped_peers);
        is_reboot.then(|| bench.restart(1000, true));
        bench.set_peers(&[0; 3], &[]);
        bench.run(15);
        assert_eq!((bench.errors().0, bench.clock.cut_short_ms().is_some()), (0, stepped_peers > 0));
    }
}
