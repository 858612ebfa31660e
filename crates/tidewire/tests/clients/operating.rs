//! `status`, `peers` and `verify`, as the runbook uses them.

use serde_json::Value;

use crate::node::Node;
use crate::pipes::{shell, succeed};

const UNTIL_READY: &str = "until tidewire status >/dev/null; do sleep 0.1; done";

#[test]
fn status_tells_a_ready_node_from_one_that_is_not_and_from_none() {
    let (mut listener, dialler) = Node::pair();
    let address = listener.api().replace("17401", "17400");
    let screen =
        succeed(&dialler, "until tidewire status >screen && grep -q 'Upstream *127' screen; do :; done; cat screen");
    assert!(screen.contains("is READY") && screen.contains(&format!("Upstream     {address}")), "{screen}");
    assert!(succeed(&dialler, "tidewire peers").lines().nth(2).unwrap().starts_with(&address));
    let links: Value = serde_json::from_str(&succeed(&dialler, "tidewire peers --json")).unwrap();
    assert_eq!(links[0]["dialled"], address);

    listener.kill();
    let script =
        "until (tidewire status || true) | grep -c 'could not dial' >/dev/null; do :; done; tidewire status --json";
    let (status, document, _) = shell(&dialler.api(), script);
    assert_eq!((status, &serde_json::from_str::<Value>(&document).unwrap()["peers"]["outbound"]), (3, &0.into()));
    let (status, screen, errors) = shell(&format!("{},{}", listener.api(), dialler.api()), "tidewire status");
    assert!(status == 1 && errors.contains("is a node running") && screen.contains("is NOT READY"), "{errors}{screen}");
}

#[test]
fn damage_is_found_by_verify_and_mended_from_a_peer() {
    let (mut node, peer) = Node::pair();
    let ids = succeed(&node, "seq 100 | tidewire submit -f lines | sort");
    let until_whole = "until [ $(tidewire watch --no-follow | wc -l) = 100 ]; do sleep 0.1; done";
    succeed(&peer, until_whole);
    let folder = node.folder().display().to_string();
    let verify =
        || shell("", &format!("echo \"data-dir = '{folder}'\" >node.toml; tidewire verify --config node.toml"));
    assert!(matches!(verify(), (1, _, errors) if errors.contains("a running node is using the folder")));

    node.kill();
    assert!(matches!(verify(), (0, said, _) if said.contains("Sound. Transactions intact: 100.")));
    succeed(&node, &format!("printf oops | dd conv=notrunc of=$(ls {folder}/pool/*.segment | head -1)"));
    assert!(matches!(verify(), (3, said, _) if said.contains("Damaged. Transactions intact: 99.")));

    node.restart();
    assert_eq!(succeed(&node, &format!("{UNTIL_READY}; {until_whole}; tidewire watch --no-follow | sort")), ids);
}
