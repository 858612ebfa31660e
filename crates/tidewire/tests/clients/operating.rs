//! `status`, `peers` and `verify`, as the runbook uses them.

use serde_json::Value;
use tidewire_node::{SystemClock, WallClock};

use crate::node::{Node, network, until_status};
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
    let (status, screen, errors) = shell(&format!("{},{}", listener.api(), dialler.api()), "tidewire status --long");
    assert!(status == 1 && errors.contains("is a node running") && screen.contains("is NOT READY"), "{errors}{screen}");
    let (status, table, _) = shell(&format!("{},{}", listener.api(), dialler.api()), "tidewire status");
    assert!(status == 1 && table.contains("NO ANSWER") && table.contains("NOT READY"), "{table}");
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

#[test]
fn a_gap_is_found_in_the_table_worked_round_and_ended_while_its_node_runs() {
    let (mut node, peer) = Node::pair();
    let ids = succeed(&peer, &format!("{UNTIL_READY}; seq 3 | tidewire submit -f lines | sort"));
    let both = format!("{},{}", node.api(), peer.api());
    let digest = format!("tidewire digest --to {}", SystemClock.unix_ms() + 600_000);
    // What a node may still lack when it stops counts at its peer for some seconds more, and would be a second gap.
    succeed(&node, &format!("until {digest} --api {both}; do :; done"));
    node.stop();
    let slice = SystemClock.unix_ms() / 64 - 10_000;
    let debt = format!("{} 127.0.0.1:1 claimed {1} {slice}?{1}\n", "ab".repeat(32), slice + 1);
    std::fs::write(node.folder().join("debts.txt"), debt).unwrap();
    node.restart();
    let (_, table, _) =
        shell(&both, "until tidewire status >table && [ $(grep -c PARTIAL table) = 2 ]; do :; done; cat table");
    assert!(table.lines().any(|it| it.starts_with("abababab 127.0.0.1:1") && it.ends_with(&node.api())), "{table}");

    assert_eq!(shell(&both, &format!("{digest} --patience 0s")).0, 3);
    let (status, digests, said) = shell(&both, &format!("{digest} --gaps"));
    assert!(status == 0 && digests.matches(" 3 ").count() == 2 && said.contains("but for"), "{digests}{said}");
    let (status, listed, said) = shell(&peer.api(), "tidewire watch --no-follow --gaps | sort");
    assert!(status == 0 && listed == ids && said.contains("some may be lacking"), "{listed}{said}");

    let forget = |flags: &str| shell("", &format!("tidewire forget gaps {flags}"));
    assert!(
        matches!(forget(&format!("--data-dir {}", node.folder().display())), (1, _, said) if said.contains("--api"))
    );
    assert!(forget(&format!("--of cdcdcdcd --api {both}")).1.matches("has given up nothing").count() == 2);
    assert!(
        forget(&format!("--of abababab --api {both}")).1.starts_with(&format!("{} has given up 1 gap\n", node.api()))
    );
    assert_eq!(shell(&both, &digest).0, 0);
}

#[test]
fn digest_fails_if_two_nodes_hold_different_payments() {
    let (one, other) = (Node::start(""), Node::start(""));
    succeed(&one, "echo a | tidewire submit -f lines");
    let digest = format!("tidewire digest --to {}", SystemClock.unix_ms() + 600_000);
    let (status, _, said) = shell(&format!("{},{}", one.api(), other.api()), &digest);
    assert!(status == 1 && said.contains("the nodes differ"), "{said}");
}

#[tokio::test]
async fn a_digest_with_gaps_outwaits_a_frozen_peer_that_a_plain_one_is_refused_for() {
    let frozen = Node::start("--listen {ip}:17400");
    let other = Node::start(&format!("--listen {{ip}}:17400 --seed {}", frozen.address()));
    let node = Node::start(&format!("--listen {{ip}}:17400 --seed {} --seed {}", frozen.address(), other.address()));
    // A node that has lost its only outbound peer vouches for nothing.
    other.client().pin(&node.address()).await.unwrap();
    for it in [&node, &other] {
        until_status(it, "peers", |peers| peers["outbound"] == 2).await;
    }
    network(&[&node, &other, &frozen]).digests(0..u64::MAX, false).await.unwrap();
    frozen.freeze();
    let client = node.client();
    assert!(client.digest(0, u64::MAX).await.is_err());
    assert_eq!(client.digest_with_gaps(0, u64::MAX, &[]).await.unwrap().count, 0);
}
