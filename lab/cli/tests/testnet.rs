//! `tidewire-lab testnet`, run as a user would, on a network small enough for any machine.

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::{Command, Stdio};

const LAB: &str = env!("CARGO_BIN_EXE_tidewire-lab");
const SCENARIO: &str = r#"
warm_up = "1s"
duration = "5s"
drain = "2m"
network = { nodes = 5, listening = 0.6 }
load.rate = 200
fault = [
    { kind = "kill", at = "500ms", lasting = "500ms" },
    { kind = "partition", at = "2s", lasting = "2s", share = 0.4 },
]
"#;

/// The command, with its scenario in `folder` and its nodes under `folder/nodes`.
fn testnet(folder: &Path, scenario: &str) -> Command {
    fs::write(folder.join("scenario.toml"), scenario).unwrap();
    fs::create_dir(folder.join("nodes")).unwrap();
    let mut command = Command::new(LAB);
    command.current_dir(folder).args(["testnet", "scenario.toml", "--data-dir", "nodes", "--binary", LAB]);
    command
}

fn is_clean(folder: &Path) -> bool {
    fs::read_dir(folder.join("nodes")).unwrap().next().is_none()
}

/// Runs a scenario, and returns the exit status, the report, and all that was printed.
fn run(scenario: &str, flags: &[&str]) -> (Option<i32>, Value, String) {
    let folder = tempfile::tempdir().unwrap();
    let output = testnet(folder.path(), scenario).args(["--json", "report.json"]).args(flags).output().unwrap();
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    let report = serde_json::from_slice(&fs::read(folder.path().join("report.json")).unwrap()).expect(&text);
    assert!(is_clean(folder.path()));
    (output.status.code(), report, text)
}

fn is_kept(report: &Value, promise: &str) -> bool {
    report["verdicts"].as_array().unwrap().iter().find(|it| it["promise"] == promise).expect(promise)["kept"] == true
}

/// Runs five nodes through these faults, and demands the verdicts that do not depend on the machine's speed.
fn survive(faults: &str, promises: &[&str]) -> Value {
    let (_, report, text) = run(SCENARIO, &["--duration=10s", "--set=load.skew=0", &format!("--set=fault={faults}")]);
    let mut promises = ["complete", "order", "bodies", "answers", "alive"].iter().chain(promises);
    assert!(promises.all(|promise| is_kept(&report, promise)), "{text}");
    report
}

#[test]
fn nothing_accepted_is_lost_to_a_loss_of_power_or_a_failed_sync() {
    let faults = "[{ kind = 'power-loss', at = '1s', lasting = '1s', share = 1 },
        { kind = 'failed-sync', at = '6s', lasting = '2s', count = 2 }]";
    survive(faults, &["durable"]);
}

#[test]
fn a_woken_node_is_not_ready_at_once_and_a_jumped_clock_expires_nothing() {
    let faults = "[{ kind = 'pause', lasting = '8s', share = 0.2 },
        { kind = 'clock-jump', at = '5s', lasting = '4s', share = 0.4, degree = 10800 }]";
    let report = survive(faults, &["ready", "expiry"]);
    // To a node whose clock has leapt ahead every stamp is too old, and it cannot tell whether that is a repeat.
    assert!(report["answers"]["busy"].as_u64().unwrap() > 0, "no clock was wrong");
}

#[test]
fn a_bad_disk_says_busy_and_catches_up_amid_abusive_clients() {
    let faults = "[{ kind = 'full-disk', lasting = '4s', share = 0.2 },
        { kind = 'slow-disk', at = '5s', lasting = '3s', degree = 0.3 },
        { kind = 'slow-line', at = '2s', lasting = '3s', degree = 0.2 },
        { kind = 'abusive-clients', lasting = '10s', degree = 100 }]";
    assert!(survive(faults, &[])["answers"]["busy"].as_u64().unwrap() > 0, "no disk was full");
}

#[test]
fn everything_arrives_through_a_crash_and_a_partition_and_a_broken_limit_is_no_pass() {
    let (status, report, text) = run(SCENARIO, &["--set", "limits.overhead=0.001"]);
    let is_kept = |promise: &str| is_kept(&report, promise);

    // The verdicts on time depend on the machine, and so does the choice between a failure and an overload.
    assert!(["complete", "order", "bodies", "durable", "answers", "alive"].into_iter().all(is_kept), "{text}");
    assert!(report["accepted"].as_u64().unwrap() > 1000, "{text}");
    assert!(!is_kept("overhead") && matches!(status, Some(1 | 3)), "{text}");
}

#[test]
fn an_interrupt_leaves_no_node_and_no_folder() {
    let folder = tempfile::tempdir().unwrap();
    let mut command = testnet(folder.path(), "duration = '5m'\nnetwork = { nodes = 2, listening = 1 }\nload.rate = 10");
    let mut harness = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(harness.stderr.take().unwrap()).lines();
    progress.find(|line| line.as_ref().unwrap().contains("warming up")).unwrap().unwrap();
    let run = fs::read_dir(folder.path().join("nodes")).unwrap().next().unwrap().unwrap().path();
    let seeds = fs::read_to_string(run.join("seeds.txt")).unwrap();
    let mut link = TcpStream::connect(seeds.lines().next().unwrap()).unwrap();

    kill_process(Pid::from_child(&harness), Signal::INT).unwrap();
    assert_eq!(harness.wait().unwrap().code(), Some(130));
    assert!(is_clean(folder.path()));
    link.set_nonblocking(true).unwrap();
    let end = std::io::Read::read_to_end(&mut link, &mut Vec::new());
    assert!(!end.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock), "the node is still there");
}

#[test]
fn a_run_that_cannot_be_made_is_refused_with_the_reason() {
    let cases = [
        ("\n[load]\nrat = 5", "line 3"),
        ("duration = '1h'\nnetwork.nodes = 100000", "the nodes will store about"),
        ("network.nodes = 3\nload.rate = 1\nnode.extra_flags = ['--no-such-flag']", "--no-such-flag"),
    ];
    for (scenario, reason) in cases {
        let folder = tempfile::tempdir().unwrap();
        let output = testnet(folder.path(), scenario).output().unwrap();
        let complaint = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(2) && complaint.contains(reason), "{complaint}");
        assert!(is_clean(folder.path()));
    }
}

#[test]
fn sound_nodes_run_the_tidewire_that_is_beside_the_lab() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let [lab, node] = ["tidewire-lab", "tidewire"].map(|name| folder.path().join(name));
    fs::hard_link(LAB, &lab).unwrap();
    let complaint = || {
        let output = Command::new(&lab).args(["testnet", "--rate=1"]).output().unwrap();
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(complaint().contains("`cargo build --release` builds it"));

    // A shell takes `node` for a script, and says that there is none.
    symlink("/bin/sh", node).unwrap();
    let complaint = complaint();
    assert!(complaint.contains("No such file"), "{complaint}");
}
