//! Random histories of small networks whose clocks go wrong, judged by someone who knows the true time.
//!
//! Every node runs the whole protocol. [`history`] draws the faults, [`world`] plays them, and [`judge`] holds the nodes to
//! the promises. `SEEDS=1000..21000` runs other seeds than CI's. A failure is shrunk before it is shown.

mod evidence;
mod history;
mod judge;
mod world;

use std::ops::Range;
use tidewire_transaction::Lifetime;

use history::History;
use world::World;

const LIFETIME: Lifetime = Lifetime { ttl_ms: 40_000, max_clock_error_ms: 2000 };
const TTL_MS: i64 = LIFETIME.ttl_ms as i64;
const SEEDS_OF_CI: Range<u64> = 0..40;
const BOOTS_OF_CI: Range<u64> = 0..200;

#[test]
fn a_node_with_evidence_of_the_time_loses_nothing_and_denies_nothing_alive() {
    search(History::draw, SEEDS_OF_CI);
}

#[test]
fn nor_does_one_that_is_booted_again_and_again_with_any_clock() {
    search(History::draw_boots, BOOTS_OF_CI);
}

#[test]
fn nor_among_clocks_that_show_1970() {
    search(|seed| [History::draw, History::draw_boots][seed as usize % 2](seed).with_lost_clocks(), SEEDS_OF_CI);
}

fn search(draw: fn(u64) -> History, seeds_of_ci: Range<u64>) {
    let parse = |text: String| text.split_once("..").map(|(from, to)| from.parse().unwrap()..to.parse().unwrap());
    let seeds = std::env::var("SEEDS").ok().and_then(parse).unwrap_or(seeds_of_ci);
    let mut failures = 0;
    for seed in seeds.clone() {
        let history = draw(seed);
        if let Err(breach) = World::play(&history) {
            let is_as_bad = |history: &History| World::play(history).is_err_and(|it| it.promise == breach.promise);
            let shrunk = history.shrink(is_as_bad);
            println!("seed {seed}: {}\n{shrunk}", World::play(&shrunk).unwrap_err());
            failures += 1;
        }
    }
    assert_eq!(failures, 0, "of the seeds {seeds:?}");
}
