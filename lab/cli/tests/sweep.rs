//! `tidewire-lab sweep`, as a user runs it.

use std::process::Command;

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewire-lab");

/// The exit status, and what it printed.
fn run(arguments: &[impl AsRef<std::ffi::OsStr>]) -> (i32, String) {
    let output = Command::new(PROGRAM).args(arguments).output().unwrap();
    (output.status.code().unwrap(), String::from_utf8(output.stdout).unwrap())
}

#[test]
fn a_failure_is_replayed_by_the_command_that_is_printed_and_shown_beside_an_earlier_pass() {
    let folder = tempfile::tempdir().unwrap();
    let [file, saved] = ["tiny.toml", "saved.json"].map(|name| folder.path().join(name).display().to_string());
    std::fs::write(&file, "warm_up = '2s'\nduration = '3s'\nlimits.growth = 9").unwrap();
    let sweep = ["sweep", &file, "--nodes", "10", "--rate", "100", "--links", "3,4", "--seeds", "1..3"];

    let (status, text) = run(&[&sweep[..], &["--json", &saved]].concat());
    assert!(status == 0 && text.contains("4 of 4 runs passed"), "{text}");

    let (status, text) = run(&[&sweep[..], &["--against", &saved, "--set", "limits.overhead=1"]].concat());
    assert!(status == 1 && text.contains("0/2 (2/2)") && text.contains("overhead 2"), "{text}");

    let replay = shlex::split(text.lines().next().unwrap()).unwrap();
    let (status, text) = run(&replay[1..]);
    assert!(replay[0] == PROGRAM && status == 1 && text.contains("BROKEN  overhead"), "{text}");
}
