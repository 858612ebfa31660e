//! `tidewire-lab sim`, as a user runs it.

use std::process::Command;

/// The exit status, and all that it printed.
fn sim(arguments: &str) -> (i32, String) {
    let output =
        Command::new(env!("CARGO_BIN_EXE_tidewire-lab")).arg("sim").args(arguments.split(' ')).output().unwrap();
    (output.status.code().unwrap(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[test]
fn the_exit_status_is_the_verdict() {
    let small = "--nodes 8 --rate 200 --duration 5s --seed 1 --set fault=[] --set limits.overhead=50";
    let (status, text) = sim(small);
    assert!(status == 0 && text.contains("PASS"), "{text}");
    let (status, text) = sim(&format!("{small} --baseline flood"));
    assert!(status == 1 && text.contains("by flooding") && text.contains("BROKEN  overhead"), "{text}");
    let (status, text) = sim(&format!("{small} --baseline flood --fanout 2"));
    assert!(status == 2 && text.contains("only to Erlay"), "{text}");
}

#[test]
fn the_search_takes_a_range_or_replays_one_seed() {
    let (status, text) = sim("search --seeds 1..3 --threads 2");
    assert!(status == 0 && text.contains("2 of 2 seeds passed"), "{text}");
    let (status, text) = sim("search --seed 2");
    assert!(status == 0 && text.contains("seed 2") && text.contains("kept    heal"), "{text}");
    let (status, text) = sim("search --seeds 3..1");
    assert!(status == 2 && text.contains("the lower number first"), "{text}");
}
