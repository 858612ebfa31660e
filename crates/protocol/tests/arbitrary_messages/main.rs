//! Trials whose every step is drawn at random.

mod trial;

use proptest::prelude::*;
use tidewire_protocol::wire::Replay;
use tidewire_protocol::{Event, Message};

use trial::{START_MS, Trial};

/// Raise this with each new kind of message, or the older ones are tried less often.
const STEPS: usize = 2170;

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn nothing_panics_the_relay_or_leaves_a_client_unanswered(seed: u64) {
        run(seed).finish();
    }
}

/// H70. The news of the close is also the first sight of the step, of which all peers are told.
#[test]
fn nothing_is_sent_on_a_link_that_closes_just_after_the_clock_is_stepped() {
    for seed in 0..20 {
        let mut trial = Trial::new(seed);
        (0..100).for_each(|_| trial.step());
        trial.set_clock(START_MS + 86_400_000);
        trial.finish();
    }
}

#[test]
fn the_peers_are_plausible_enough_to_reach_every_machine() {
    let mut missing = Event::ALL.to_vec();
    for trial in (0..256).map(run) {
        missing.retain(|&event| trial.relay.counters().events(event) == 0);
        if missing.is_empty() {
            return;
        }
    }
    panic!("{missing:?} never happened");
}

#[test]
fn the_peers_are_plausible_enough_to_have_their_logs_followed() {
    let is_followed = |seed| {
        let mut trial = Trial::new(seed);
        (0..STEPS).any(|_| {
            trial.step();
            let is_get = |it: &Message| matches!(it, Message::Replay(step) if matches!(**step, Replay::Get { .. }));
            trial.peers.values().flat_map(|peer| peer.unread.back()).any(is_get)
        })
    };
    let count = (0..40).filter(|&seed| is_followed(seed)).count();
    assert!(count >= 4, "only {count} of 40 trials got that far");
}

fn run(seed: u64) -> Trial {
    let mut trial = Trial::new(seed);
    (0..STEPS).for_each(|_| trial.step());
    trial
}
