//! What a later word puts in doubt, of that which was accepted by a clock that peers had confirmed.

use super::*;

/// It has accepted two payments among four right peers, 10 s apart and the second just now. Also gives their stamps.
fn gateway() -> (Bench, [u64; 2]) {
    let mut bench = Bench::start(0, None);
    bench.set_peers(&[0; 4], &[]);
    let stamps = [15, 10].map(|seconds| {
        bench.run(seconds);
        bench.accept();
        bench.time_ms(0)
    });
    (bench, stamps)
}

impl Bench {
    fn are_cut_short(&self, stamps: [u64; 2]) -> [bool; 2] {
        stamps.map(|stamp_ms| self.clock.cut_short_ms().is_some_and(|it| it.contains(&stamp_ms)))
    }

    /// Four peers tell a time an hour later, beside these others, and then its clock is put forward as far.
    fn fall_behind(&mut self, inbound: &[i64]) {
        self.set_peers(&[HOUR_MS; 4], inbound);
        self.run(5);
        self.error_ms = HOUR_MS;
        self.set_peers(&[HOUR_MS; 4], &[]);
        self.run(15);
    }
}

/// W1551. The errors are against the steady clock, which has stood still.
#[test]
fn a_freeze_cuts_short_only_what_was_accepted_since_peers_last_agreed() {
    let (mut bench, stamps) = gateway();
    bench.fall_behind(&[]);
    assert_eq!(bench.are_cut_short(stamps), [false, true]);
    bench.restart(1000, true);
    assert_eq!(bench.are_cut_short(stamps), [false, true]);
}

#[test]
fn a_peer_that_was_frozen_too_confirms_nothing() {
    let (mut bench, stamps) = gateway();
    bench.set_peers(&[0], &[]);
    bench.run(30);
    bench.fall_behind(&[]);
    assert_eq!(bench.are_cut_short(stamps), [false, true]);
}

#[test]
fn a_peer_that_goes_on_sharing_the_error_puts_all_in_doubt() {
    let (mut bench, stamps) = gateway();
    bench.fall_behind(&[0]);
    assert_eq!(bench.are_cut_short(stamps), [true; 2]);
}

/// W1551.
#[test]
fn one_peers_step_counts_only_if_the_node_leaps_as_far() {
    for (error_ms, is_cut_short) in [(0, false), (HOUR_MS, true)] {
        let (mut bench, stamps) = gateway();
        bench.set_peers(&[HOUR_MS, 0, 0, 0], &[]);
        bench.stepped_peers = 1;
        bench.run(20);
        bench.error_ms = error_ms;
        bench.restart(30_000, true);
        assert_eq!(bench.are_cut_short(stamps), [is_cut_short; 2]);
    }
}
