//! A few relays, some of whose links are run by scripted liars, with large and stuffed slices and disks that fail.
//!
//! `SEEDS=0..100 cargo test -p tidewire-protocol --test hostile_network -- --nocapture`
//!
//! No relay may panic, spin, send what does not parse, leave a question unanswered, or close an honest peer's link for a breach. Once the liars have
//! gone, the honest must agree.

mod fields;
mod liar;
mod pool;
mod questions;
mod replays;
mod trial;
mod world;

use std::ops::Range;
use std::panic::catch_unwind;

use world::World;

const DEFAULT_SEEDS: Range<u64> = 0..4;

#[test]
fn liars_neither_stop_a_relay_nor_frame_its_honest_peers() {
    run_trials(false);
}

#[test]
fn liars_with_made_up_logs_neither_stop_a_relay_nor_frame_its_honest_peers() {
    run_trials(true);
}

fn run_trials(are_logs_false: bool) {
    let parse = |text: String| {
        let (from, to) = text.split_once("..").expect("SEEDS is a range, such as 0..100");
        from.parse().unwrap()..to.parse().unwrap()
    };
    let seeds = std::env::var("SEEDS").map_or(DEFAULT_SEEDS, parse);
    let fails = |&seed: &u64| {
        let outcome = catch_unwind(|| World { are_logs_false, ..World::new(seed) }.run_trial());
        println!("seed {seed}: {}", outcome.as_ref().map_or("FAILED".into(), |took| format!("agreed after {took:?}")));
        outcome.is_err()
    };
    assert_eq!(seeds.filter(fails).collect::<Vec<_>>(), [0; 0], "these seeds failed");
}
