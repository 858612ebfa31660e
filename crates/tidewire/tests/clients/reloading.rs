//! No setting, however wrong or extreme, ends a running node.

use std::fs;

use crate::node::Node;
use crate::pipes::{shell, succeed};

#[test]
fn a_reload_of_bad_settings_leaves_the_node_running() {
    for mistake in [
        "api-allow-origin = ['https://wallet.example,']",
        "api-allow-origin = 'https://wallet.example,shop.example'",
        "ttl = '18446744073709551615s1000ms'",
    ] {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("node.toml");
        fs::write(&path, "").unwrap();
        let node = Node::start(&format!("--config {}", path.display()));
        // Writing to a pipe waits for the reader, so the reload comes before the stop.
        succeed(&node, &format!("rm {0}; mkfifo {0}", path.display()));
        node.reload();
        fs::write(&path, mistake).unwrap();
        assert_eq!(node.exit_status_when_told_to_stop(), Some(0), "{mistake}");
    }
}

#[test]
fn a_node_runs_with_the_most_that_its_settings_and_files_can_say() {
    let (peer, most) = (Node::start("--listen {ip}:17400 --ttl 365d --max-clock-error 365d"), u64::MAX);
    let counts = ["outbound", "max-inbound", "upstream", "max-downstream", "first-hops"];
    let mut node = Node::absent(&format!(
        "--listen {{ip}}:17400 --seed {} --ttl 365d --max-clock-error 365d --batch-interval 365d \
         --max-pool-size {most} --max-upload {most} {}",
        peer.address(),
        counts.map(|count| format!("--{count} 100000")).join(" "),
    ));
    fs::write(node.folder().join("bans.txt"), format!("192.0.2.1 {most}\n")).unwrap();
    node.restart();
    succeed(&node, "echo paid | tidewire submit --patience 1000y; tidewire peers bans");
    succeed(&node, "until tidewire peers | grep 17400; do sleep 0.1; done; tidewire status || [ $? = 3 ]");
    for command in ["get --wait", "submit --patience", "peers ban 192.0.2.2 --for"] {
        for time in ["18446744073709551615s1000ms", "18446744073709551615s"] {
            assert_eq!(shell(&node.api(), &format!("tidewire {command} {time}")).0, 2, "{command} {time}");
        }
    }
}

#[test]
fn a_file_that_never_answers_a_reload_does_not_hold_up_the_stop() {
    let folder = tempfile::tempdir().unwrap();
    let (seeds, log) = (folder.path().join("seeds"), folder.path().join("log"));
    fs::write(&seeds, "127.0.0.1:1").unwrap();
    let mut node = Node::absent(&format!("--seeds-file {}", seeds.display()));
    node.restart_logging_to(fs::File::create(&log).unwrap());
    succeed(&node, &format!("rm {0}; mkfifo {0}", seeds.display()));
    node.reload();
    // Opening a pipe waits for the reader, which then waits for its end.
    let _writer = fs::File::options().write(true).open(&seeds).unwrap();
    assert_eq!(node.stop(), Some(0));
    assert!(fs::read_to_string(log).unwrap().contains("the handover has ended"));
}

#[test]
fn a_key_in_a_pipe_is_read_only_at_the_start() {
    let folder = tempfile::tempdir().unwrap();
    let (key, log) = (folder.path().join("key"), folder.path().join("log"));
    let mut node = Node::absent(&format!("--key-file {}", key.display()));
    succeed(&node, &format!("mkfifo {}", key.display()));
    std::thread::spawn(move || fs::write(key, "5a".repeat(32)));
    node.restart_logging_to(fs::File::create(&log).unwrap());
    node.reload();
    succeed(&node, &format!("timeout 20 sh -c 'until grep --quiet reloaded {}; do sleep 0.05; done'", log.display()));
}

#[test]
fn a_reload_refuses_a_rule_file_that_a_start_would() {
    let folder = tempfile::tempdir().unwrap();
    let (settings, log) = (folder.path().join("node.toml"), folder.path().join("log"));
    fs::write(&settings, "").unwrap();
    let mut node = Node::absent(&format!("--config {}", settings.display()));
    node.restart_logging_to(fs::File::create(&log).unwrap());
    fs::write(&settings, "rule-file = 'missing'").unwrap();
    node.reload();
    let line = format!("timeout 20 sh -c 'until grep reload {}; do sleep 0.05; done'", log.display());
    assert!(succeed(&node, &line).contains("the old ones stay in force"));
}

/// H111.
#[test]
fn systemd_holds_a_reload_back_until_the_node_can_take_it() {
    assert!(include_str!("../../../../deploy/tidewire.service").contains("\nType=notify\n"));
    let (mut node, folder, mut notice) = (Node::absent(""), tempfile::tempdir().unwrap(), [0; 7]);
    let manager = std::os::unix::net::UnixDatagram::bind(folder.path().join("notify")).unwrap();
    manager.set_read_timeout(Some(std::time::Duration::from_secs(60))).unwrap();
    node.launch_notifying(&folder.path().join("notify"));
    manager.recv(&mut notice).unwrap();
    node.reload();
    assert_eq!((&notice, node.exit_status_when_told_to_stop()), (b"READY=1", Some(0)));
}
