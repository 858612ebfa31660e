//! `tidewire-lab fleet` on three machines, which are three loopback addresses. Only Linux has those.
#![cfg(target_os = "linux")]

use serde_json::Value;
use std::fs;
use std::io::{BufRead, BufReader};
use std::net::UdpSocket;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, SystemTime};
use tempfile::TempDir;

const LAB: &str = env!("CARGO_BIN_EXE_tidewire-lab");
const SCENARIO: &str = r#"
warm_up = "1s"
duration = "8s"
drain = "15s"
network = { nodes = 7, listening = 0.6 }
load = { rate = 100, skew = 0 }
"#;

struct Fleet {
    folder: TempDir,
    run: u64,
    /// How long its machines wait for each other.
    patience: &'static str,
    /// Whether the nodes dial each other directly.
    is_real: bool,
    flags: &'static [&'static str],
    /// Keeps other runs of these tests off its addresses.
    _claim: UdpSocket,
}

impl Fleet {
    fn new(faults: &str) -> Self {
        let (folder, claim) = (tempfile::tempdir().unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
        let [high, low] = claim.local_addr().unwrap().port().to_be_bytes();
        fs::write(folder.path().join("hosts"), [1, 2, 3].map(|last| format!("127.{high}.{low}.{last}\n")).concat())
            .unwrap();
        fs::write(folder.path().join("scenario.toml"), format!("{SCENARIO}fault = {faults}")).unwrap();
        Self {
            folder,
            run: SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs(),
            patience: "60s",
            is_real: false,
            flags: &[],
            _claim: claim,
        }
    }

    /// With no proxy, on a network that has no delays and that nobody cuts.
    fn real(faults: &str) -> Self {
        Self { is_real: true, ..Self::new(faults) }
    }

    fn command(&self) -> Command {
        let mut command = Command::new(LAB);
        command.current_dir(self.folder.path()).arg("fleet").stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    fn launch(&self, index: usize) -> Child {
        self.launch_for(self.run, index)
    }

    /// Launches a machine for the run with this number.
    fn launch_for(&self, run: u64, index: usize) -> Child {
        let flags = [format!("--index={index}"), format!("--run={run}"), format!("--patience={}", self.patience)];
        // Each way of dialling a listener is tried.
        let network: &[_] = match index {
            _ if self.is_real => &["--set=network.latency=local"],
            1 => &["--emulate", "--gates"],
            _ => &["--emulate"],
        };
        self.command()
            .args(["run", "scenario.toml", "--hosts=hosts", "--data-dir=.", "--binary", LAB])
            .args(flags)
            .args(network)
            .args(self.flags)
            .spawn()
            .unwrap()
    }

    /// Kills a machine's harness, and so its nodes, once its clients have had some OKs. Returns its nodes' folder.
    fn crash(&self, index: usize, mut machine: Child) -> PathBuf {
        let mut progress = BufReader::new(machine.stderr.take().unwrap()).lines().map(Result::unwrap);
        progress.find(|line| line.contains("measuring") && !line.contains(" 0 accepted")).unwrap();
        machine.kill().and_then(|()| machine.wait()).unwrap();
        let nodes = self.folder.path().join(format!("tidewire-{}-{index}", self.run));
        // The nodes die after their harness, and one that is in a sync only after that.
        let pools = fs::read_dir(&nodes).unwrap().map(|entry| entry.unwrap().path().join("pool"));
        for pool in pools.filter_map(|pool| fs::File::open(pool).ok()) {
            pool.lock().and_then(|()| pool.unlock()).unwrap();
        }
        nodes
    }

    fn merge(&self, results: &[String]) -> Merged {
        let output =
            self.command().args(["merge", "--json=report.json", "--html=report.html"]).args(results).output().unwrap();
        let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        let report = serde_json::from_slice(&fs::read(self.folder.path().join("report.json")).unwrap()).expect(&text);
        Merged { status: output.status.code(), report, text }
    }
}

/// Waits for a machine, and returns where its result is.
fn finish(machine: Child) -> String {
    let output = machine.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().into()
}

struct Merged {
    status: Option<i32>,
    report: Value,
    text: String,
}

impl Merged {
    #[track_caller]
    fn expect(&self, kept: bool, promises: &[&str]) {
        for promise in promises {
            let mut verdicts = self.report["verdicts"].as_array().unwrap().iter();
            let verdict = verdicts.find(|it| it["promise"] == *promise);
            assert!(verdict.is_some_and(|it| it["kept"] == kept), "{promise}\n{}", self.text);
        }
    }
}

#[test]
fn everything_arrives_through_a_kill_and_a_partition_and_a_missing_machine_is_no_pass() {
    // The cut runs through the middle machine.
    let fleet = Fleet::new(
        "[{ kind = 'kill', at = '1s', lasting = '1s' }, { kind = 'partition', at = '2s', lasting = '5s', share = 0.57 }]",
    );
    let results = [0, 1, 2].map(|index| fleet.launch(index)).map(finish);
    let merged = fleet.merge(&results);
    merged.expect(true, &["complete", "order", "bodies", "durable", "answers", "alive", "apart", "machines"]);
    assert!(merged.report["accepted"].as_u64().unwrap() > 600, "{}", merged.text);
    // A link that was counted twice, or not at all, would be out by a whole transaction.
    assert!((0.0..200.0).contains(&merged.report["costs"]["all"]["overhead"].as_f64().unwrap()), "{}", merged.text);

    let merged = fleet.merge(&results[..2]);
    merged.expect(false, &["machines"]);
    assert_eq!((merged.status, merged.report["outcome"].as_str()), (Some(3), Some("incomplete")));
    let page = fs::read_to_string(fleet.folder.path().join("report.html")).unwrap();
    assert!(page.contains("<strong>Incomplete") && page.contains("real processes") && !page.contains("Simulated"));
    let mut files = fs::read_dir(fleet.folder.path()).unwrap().map(|file| file.unwrap().path());
    assert!(files.all(|path| path.is_file() && path.extension().is_none_or(|it| it != "notes")));
}

#[test]
fn a_grown_network_has_its_founders_linked_before_the_rest_start() {
    let fleet = Fleet { flags: &["--grown"], ..Fleet::real("[]") };
    let [first, second, third] = [0, 1, 2].map(|index| fleet.launch(index));
    let first = first.wait_with_output().unwrap();
    let progress = String::from_utf8_lossy(&first.stderr);
    // A founder can link only to the other two, though more listeners come later.
    let (founding, _) = progress.split_once("All machines are founded").expect(&progress);
    let links = founding.lines().filter_map(|line| line.split_once("ready, with ")?.1.split(' ').next()?.parse().ok());
    assert!(links.max().is_some_and(|most: u32| most <= 2), "{progress}");
    let merged = fleet.merge(&[String::from_utf8_lossy(&first.stdout).trim().into(), finish(second), finish(third)]);
    merged.expect(true, &["complete", "order", "answers", "alive", "machines"]);
}

#[test]
fn a_machine_that_crashes_goes_on_from_its_notes() {
    let fleet = Fleet::new("[]");
    let [first, second, third] = [0, 1, 2].map(|index| fleet.launch(index));
    fleet.crash(1, second);
    let merged = fleet.merge(&[fleet.launch(1), first, third].map(finish));
    merged.expect(true, &["complete", "order", "bodies", "durable", "answers", "alive", "machines"]);
    assert_eq!(merged.report["heals"][0]["kind"], "power-loss");
}

#[test]
fn a_node_that_forgets_its_oks_in_a_crash_is_caught_though_its_peers_give_them_back() {
    let fleet = Fleet::new("[]");
    let [first, second, third] = [0, 1, 2].map(|index| fleet.launch(index));
    let nodes = fleet.crash(1, second);
    fs::rename(&nodes, nodes.with_extension("lost")).unwrap();
    let merged = fleet.merge(&[fleet.launch(1), first, third].map(finish));
    merged.expect(false, &["durable"]);
    assert_eq!(merged.status, Some(1));
}

#[test]
fn a_machine_that_is_still_in_an_earlier_run_does_not_mix_with_this_one() {
    let fleet = Fleet { patience: "3s", ..Fleet::new("[]") };
    let machines = [fleet.launch_for(fleet.run - 1, 2), fleet.launch(0), fleet.launch(1)];
    let [earlier, first, second] = machines.map(finish);
    fleet.merge(&[first, second]).expect(true, &["complete", "order", "bodies", "alive"]);
    fleet.merge(&[earlier]).expect(true, &["order", "bodies", "alive"]);
}

#[test]
fn a_backlog_that_comes_after_its_time_is_caught() {
    // The second cut holds back the backlog of the first.
    let cut = |at| format!("{{ kind = 'partition', at = '{at}', lasting = '4s', share = 0.57 }}");
    let fleet = Fleet::new(&format!("[{}, {}]\nlimits.heal = '1s'", cut("0s"), cut("4s")));
    let merged = fleet.merge(&[0, 1, 2].map(|index| fleet.launch(index)).map(finish));
    merged.expect(false, &["healed"]);
}

#[test]
fn without_a_proxy_every_node_is_counted_through_a_kill_and_a_crash() {
    let fleet = Fleet::real("[{ kind = 'kill', at = '1s', lasting = '1s', share = 0.3 }]");
    let [first, second, third] = [0, 1, 2].map(|index| fleet.launch(index));
    fleet.crash(1, second);
    let merged = fleet.merge(&[fleet.launch(1), first, third].map(finish));
    merged.expect(true, &["complete", "order", "bodies", "durable", "answers", "alive", "machines"]);
    let (costs, text) = (&merged.report["costs"], &merged.text);
    assert_eq!(costs["all"]["nodes"], 7, "{text}");
    assert!((0.0..200.0).contains(&costs["all"]["overhead"].as_f64().unwrap()), "{text}");
    assert!(merged.report["links_held"].as_u64().unwrap() > 0, "{text}");
    assert!(text.contains("The slowest machines") && text.contains("TCP RTT"), "{text}");
    assert!(fs::read_to_string(fleet.folder.path().join("report.html")).unwrap().contains("All 3 machines"));
}

#[test]
fn a_real_network_that_nobody_cuts_is_no_pass_for_a_partition() {
    let fleet = Fleet::real("[{ kind = 'partition', at = '0s', lasting = '8s', share = 0.43 }]");
    let merged = fleet.merge(&[0, 1, 2].map(|index| fleet.launch(index)).map(finish));
    merged.expect(false, &["apart"]);
    assert!(merged.text.contains("machines did not see the network cut"), "{}", merged.text);
    // The kernel's count is the nodes' own. If it missed links, or had them twice, it would be out by whole transactions.
    let unattributed = merged.report["costs"]["overhead_by_kind"]["unattributed"].as_f64().unwrap();
    assert!(unattributed.abs() < 50.0, "{}", merged.text);
}

#[test]
fn the_load_waits_for_a_late_machine_and_a_gateway_fails_over_while_nodes_are_read() {
    let fleet = Fleet::real("[]");
    let scenario = "warm_up = '1s'\nduration = '8s'\ndrain = '15s'
        network = { nodes = 9, listening = 0.6 }
        load = { rate = 200, gateways = [0.5, 0.3], gateway_spacing = 3, reads_every = '1s' }
        limits.end_to_end_p99 = '10s'
        fault = [{ kind = 'outage', at = '3s', lasting = '5s', gateway = true, listeners = true }]";
    fs::write(fleet.folder.path().join("scenario.toml"), scenario).unwrap();
    let [first, second] = [0, 1].map(|index| fleet.launch(index));
    std::thread::sleep(Duration::from_secs(10));
    let results = [fleet.launch(2), first, second].map(finish);
    let merged = fleet.merge(&results);
    merged.expect(true, &["complete", "order", "durable", "accepted", "end-to-end", "machines"]);
    let text = &merged.text;
    assert!(text.contains("absent IDs were answered") && text.contains("digests were answered"), "{text}");
    assert!(!text.contains("after the load") && !text.contains("before it was ready"), "{text}");

    let chosen = fleet.command().args(["choose", "--hosts=hosts", "--keep=2"]).args(&results[1..]).output().unwrap();
    assert_eq!(chosen.stdout, b"2\n");
}

#[test]
fn one_command_runs_and_judges_a_fleet_on_this_machine() {
    let fleet = Fleet::new("[{ kind = 'kill', at = '1s', lasting = '1s', share = 0.3 }]");
    let local = ["local", "scenario.toml", "--duration=3s", "--set=drain='8s'", "--data-dir=.", "--binary", LAB];
    let output = fleet.command().args(local).arg("--json=report.json").output().unwrap();
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    let report = serde_json::from_slice(&fs::read(fleet.folder.path().join("report.json")).unwrap()).expect(&text);
    Merged { status: output.status.code(), report, text }.expect(true, &["complete", "durable", "alive", "machines"]);

    let cut = "--set=fault=[{ kind = 'partition', lasting = '1s', share = 0.5 }]";
    let refusal = fleet.command().args(local).arg(cut).output().unwrap();
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("needs --emulate"), "{refusal:?}");
}
