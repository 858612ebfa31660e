use super::*;
use crate::testing::{Bench, ms};

/// For how many of the 20 ticks in each of so many seconds the throttle is open, while so many are submitted in
/// each tick.
fn run(
    bench: &mut Bench,
    throttle: &mut Throttle,
    is_overloaded: bool,
    seconds: usize,
    submitted: usize,
) -> Vec<usize> {
    let mut tick = || {
        bench.pass(ms(50));
        (0..submitted).for_each(|_| throttle.submitted(bench.now(), throttle.is_open));
        throttle.update(&mut bench.context, is_overloaded);
        usize::from(throttle.is_open)
    };
    (0..seconds).map(|_| (0..20).map(|_| tick()).sum()).collect()
}

/// The same after it was shut for so long, with 100 submissions in each tick until then.
fn reopening(seconds: usize, submitted: usize) -> Vec<usize> {
    let (mut bench, mut throttle) = (Bench::new(0), Throttle::new());
    run(&mut bench, &mut throttle, false, 10, 100);
    assert_eq!(run(&mut bench, &mut throttle, true, seconds, 100), vec![0; seconds]);
    run(&mut bench, &mut throttle, false, 15, submitted)
}

#[test]
fn the_longer_it_was_shut_the_slower_it_reopens_but_it_always_does() {
    let [brief, long, endless] = [2, 20, 1000].map(|seconds| reopening(seconds, 100));
    assert!(brief[0] > 15 && brief[1] == 20, "{brief:?}");
    assert!(long[0] <= 3 && long[8] == 20, "{long:?}");
    assert!(endless[0] <= 1 && endless[14] == 20, "{endless:?}");
}

#[test]
fn it_opens_sooner_once_the_clients_relent() {
    let [long, endless] = [20, 1000].map(|seconds| reopening(seconds, 4));
    assert!(long[3] == 20 && endless[10] == 20, "{long:?}, {endless:?}");
}

#[test]
fn more_clients_get_no_more_in() {
    let [steady, tripled] = [100, 300].map(|each| each * reopening(15, each)[2..4].iter().sum::<usize>());
    assert!(tripled < steady * 5 / 4, "{steady} and {tripled}");
}

/// One tick more or less is half of what the last test counts. Over many alarms that evens out.
#[test]
fn nor_do_they_after_alarms_of_other_lengths() {
    let let_in = |each| (10..30).map(|seconds| each * reopening(seconds, each)[2..4].iter().sum::<usize>()).sum();
    let [steady, tripled]: [usize; 2] = [100, 300].map(let_in);
    assert!(tripled < steady * 5 / 4, "{steady} and {tripled}");
}

#[test]
fn the_usual_load_is_back_in_6_s_after_10_s_shut_and_in_11_s_at_worst() {
    let [brief, long, endless] = [1, 10, 1000].map(|seconds| reopening(seconds, 100));
    assert!(brief[0] > 15 && brief[1] == 20, "{brief:?}");
    assert!(long[0] <= 3 && long[5] == 20, "{long:?}");
    assert!(endless[0] <= 1 && endless[10] == 20, "{endless:?}");
}

#[test]
fn a_surge_that_took_8_s_to_work_off_is_not_let_in_again_for_long() {
    let (mut bench, mut throttle) = (Bench::new(0), Throttle::new());
    run(&mut bench, &mut throttle, false, 10, 10);
    run(&mut bench, &mut throttle, false, 2, 100);
    run(&mut bench, &mut throttle, true, 8, 100);
    let open = run(&mut bench, &mut throttle, false, 40, 100);
    assert!(open[..15].iter().all(|&ticks| (2..=8).contains(&ticks)) && open[39] == 20, "{open:?}");
}

#[test]
fn the_rate_that_raised_an_alarm_is_not_safe_however_short_that_was() {
    let (mut bench, mut throttle) = (Bench::new(0), Throttle::new());
    run(&mut bench, &mut throttle, false, 10, 10);
    run(&mut bench, &mut throttle, false, 4, 100);
    run(&mut bench, &mut throttle, true, 1, 100);
    let open = run(&mut bench, &mut throttle, false, 3, 100);
    assert!(open.iter().all(|&ticks| ticks <= 17), "{open:?}");
}

#[test]
fn it_opens_sooner_while_the_flood_is_far_below_what_was_carried() {
    let [full, slack] = [2000.0, 1000.0].map(|flooded| {
        let (mut bench, mut throttle) = (Bench::new(0), Throttle::new());
        run(&mut bench, &mut throttle, false, 10, 10);
        run(&mut bench, &mut throttle, false, 2, 100);
        throttle.flooded = 2000.0;
        run(&mut bench, &mut throttle, true, 8, 100);
        throttle.flooded = flooded;
        run(&mut bench, &mut throttle, false, 12, 100)[11]
    });
    assert!(full < 10 && slack == 20, "{full} and {slack}");
}

#[test]
fn a_flood_that_is_low_just_after_an_alarm_is_no_sign_of_room() {
    let [full, slack] = [2000.0, 1000.0].map(|flooded| {
        let (mut bench, mut throttle) = (Bench::new(0), Throttle::new());
        run(&mut bench, &mut throttle, false, 10, 10);
        run(&mut bench, &mut throttle, false, 2, 100);
        throttle.flooded = 2000.0;
        run(&mut bench, &mut throttle, true, 4, 100);
        throttle.flooded = flooded;
        run(&mut bench, &mut throttle, false, 4, 100)
    });
    assert_eq!(slack, full);
}

#[test]
fn what_a_full_uplink_turns_away_does_not_become_usual() {
    let (mut bench, mut throttle) = (Bench::new(0), Throttle::new());
    for _ in 0..15 * 20 {
        bench.pass(ms(50));
        (0..50).for_each(|number| throttle.submitted(bench.now(), number < 5));
        throttle.update(&mut bench.context, false);
    }
    assert!((100.0..150.0).contains(&throttle.usual()), "{}", throttle.usual());
}
