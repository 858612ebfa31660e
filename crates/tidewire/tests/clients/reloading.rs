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
