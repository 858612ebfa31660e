//! Trials whose every step is drawn at random.

mod trial;

use proptest::proptest;
use tidewire_protocol::Event;

use trial::Trial;

const STEPS: usize = 1500;

proptest! {
    #[test]
    fn nothing_panics_the_relay_or_leaves_a_client_unanswered(seed: u64) {
        run(seed).finish();
    }
}

#[test]
fn the_peers_are_plausible_enough_to_reach_every_machine() {
    use Event::*;
    let trials: Vec<_> = (0..32).map(run).collect();
    for event in [Flooded, Repaired, Parked, ParentRequested, Survey, Trade, DecodeFailed, DownloadStalled] {
        assert!(trials.iter().any(|trial| trial.relay.counters().events(event) > 0), "{event:?} never happened");
    }
}

fn run(seed: u64) -> Trial {
    let mut trial = Trial::new(seed);
    (0..STEPS).for_each(|_| trial.step());
    trial
}
