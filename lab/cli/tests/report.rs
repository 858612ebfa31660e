//! `--html` and `tidewire-lab report`, as a user runs them.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

const SMALL: &str = "sim --nodes 12 --rate 100 --duration 3s --warm-up 1s --set fault=[] --set";
const TITLE: &str = "title=Kestrel's <b> & $HOME";

fn lab<'a>(folder: &Path, arguments: impl IntoIterator<Item = &'a str>) -> Output {
    Command::new(env!("CARGO_BIN_EXE_tidewire-lab")).current_dir(folder).args(arguments).output().unwrap()
}

fn simulate(folder: &Path, flags: &str) {
    let output = lab(folder, SMALL.split(' ').chain([TITLE]).chain(flags.split(' ')));
    assert!(matches!(output.status.code(), Some(0 | 1)), "{output:?}");
}

fn read(folder: &Path, name: &str) -> String {
    fs::read_to_string(folder.join(name)).unwrap()
}

#[test]
fn the_command_in_a_report_repeats_a_run_that_drew_its_own_seed() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    simulate(folder, "--json first.json --threads 2 --html=first.html");
    let report: serde_json::Value = serde_json::from_str(&read(folder, "first.json")).unwrap();
    let words = shlex::split(report["command"].as_str().unwrap()).unwrap();
    lab(folder, words[1..].iter().map(String::as_str).chain(["--html", "again.html"]));

    let page = read(folder, "first.html");
    assert!(page == read(folder, "again.html"), "{words:?}");
    assert!(page.contains("<code>tidewire-lab sim --nodes 12") && page.contains("<strong>Simulated"));
}

#[test]
fn runs_are_compared_by_one_command_or_afterwards_from_their_json() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    simulate(folder, "--seed 1 --compare-outbound 2,4 --json both.json --html at-once.html");
    assert!(lab(folder, "report both.json --html later.html".split(' ')).status.success());
    assert!(read(folder, "at-once.html") == read(folder, "later.html"));

    simulate(folder, "--seed 1 --outbound 2 --json 2.json");
    simulate(folder, "--seed 1 --outbound 4 --json 4.json");
    assert!(lab(folder, "report 4.json 2.json --html apart.html".split(' ')).status.success());
    let results = |name| read(folder, name).split_once("What was run").unwrap().0.to_owned();
    assert!(results("apart.html") == results("at-once.html") && results("apart.html").contains("from 2 to 4 links?"));
}

#[test]
fn links_that_the_network_cannot_hold_are_not_compared() {
    for driver in ["testnet", "sim"] {
        let output = lab(Path::new("."), [driver, "--compare-outbound", "8,32"]);
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(error.contains("32 outbound links need 33 listeners, and this network has 8"), "{error}");
        assert_eq!((output.status.code(), &output.stdout[..]), (Some(2), &[][..]));
    }
}

#[test]
fn what_is_no_report_is_refused_by_name() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("other.json"), "{}").unwrap();
    let output = lab(folder.path(), "report other.json --html page.html".split(' '));
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("other.json as a report"));
    assert!(!folder.path().join("page.html").exists());
}
