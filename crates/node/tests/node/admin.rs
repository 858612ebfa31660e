//! Changing a running node's peers.

use serde_json::{Value, json};
use std::io::Write;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::Ordering::SeqCst;
use tidewire_node::{Config, Node, StartError};

use crate::harness::{TestNode, answer, eventually, forward, payment};

fn status(node: &TestNode) -> Value {
    node.json("GET", "/v1/status", b"")
}

fn admin(node: &TestNode, method: &str, path: &str) -> u16 {
    node.request(method, &format!("/v1/admin/{path}"), b"").0
}

#[test]
fn a_pin_holds_for_its_key_alone_and_a_key_file_keeps_that_across_a_restart() {
    let listener = TestNode::start(|config| config.key_file = Some(config.data_dir.join("key")));
    let (address, key) = (listener.node.listen_address().unwrap(), status(&listener)["key"].take());
    let node = TestNode::start(|config| config.listen = None);
    assert_eq!(admin(&node, "PUT", &format!("pins?peer={}@{address}", "0".repeat(64))), 204);
    eventually("it says why", || status(&node)["not_ready"].as_str().is_some_and(|it| it.contains("another key")));

    let peer = format!("{}@{address}", key.as_str().unwrap());
    assert_eq!(admin(&node, "PUT", &format!("pins?peer={peer}")), 204);
    let transaction = payment(100);
    node.accept(&transaction);
    listener.wait_for(&transaction);
    assert_eq!(status(&node)["pins"], json!([{"peer": peer, "linked": true}]));
    assert_eq!(status(&listener.restart(|_| {}))["key"], key);
}

#[test]
fn a_ban_outlasts_a_restart_and_then_runs_out() {
    let listener = TestNode::start(|_| {});
    let node = listener.start_dialler(None);
    eventually("they are linked", || status(&node)["peers"]["outbound"] == 1);
    for target in ["127.0.0.9/8", "::1"] {
        assert_eq!(admin(&node, "PUT", &format!("bans?target={target}&duration=1h")), 204);
    }
    assert_eq!(status(&node)["links"], json!([]));

    let node = node.restart(|_| {});
    assert_eq!(node.json("GET", "/v1/admin/bans", b"")[0]["target"], "127.0.0.0/8");
    for target in ["127.0.0.9/8", "::1"] {
        assert_eq!(admin(&node, "PUT", &format!("bans?target={target}&duration=2s")), 204);
    }
    let node = node.restart(|_| {});
    eventually("they are linked again", || status(&node)["peers"]["outbound"] == 1);
    eventually("both have ended", || status(&node)["bans"] == 0);
    assert_eq!(status(&node.restart(|_| {}))["bans"], 0);
}

/// H74 and H78.
#[test]
fn no_change_of_the_clock_ends_or_lengthens_a_ban_whether_the_node_runs_or_not() {
    const DAY_MS: u64 = 24 * 3_600_000;
    let mut node = TestNode::start_ahead(DAY_MS, |_| {});
    assert_eq!(admin(&node, "PUT", "bans?target=192.0.2.1&duration=1h"), 204);
    for (days, is_stopped) in [(3, false), (0, false), (5, true), (0, true)] {
        let faults = node.faults.clone();
        match is_stopped {
            true => node = node.restart(|_| faults.clock_ahead_ms.store(days * DAY_MS, SeqCst)),
            false => faults.clock_ahead_ms.store(days * DAY_MS, SeqCst),
        }
        let until_ms = node.json("GET", "/v1/admin/bans", b"")[0]["until_ms"].as_u64().unwrap();
        assert!((3_400_000..=3_600_000).contains(&(until_ms - status(&node)["time_ms"].as_u64().unwrap())));
    }
}

#[test]
fn a_ban_that_is_lifted_while_the_clock_is_wrong_stays_lifted() {
    let node = TestNode::start(|_| {});
    assert_eq!(admin(&node, "PUT", "bans?target=192.0.2.1&duration=1h"), 204);
    node.faults.clock_ahead_ms.store(3 * 3_600_000, SeqCst);
    assert_eq!(admin(&node, "DELETE", "bans?target=192.0.2.1"), 204);
    node.faults.clock_ahead_ms.store(0, SeqCst);
    assert_eq!(status(&node.restart(|_| {}))["bans"], 0);
}

#[test]
fn a_node_does_not_start_without_its_bans_or_its_key() {
    let folder = tempfile::tempdir().unwrap();
    let bans = folder.path().join("bans.txt");
    std::fs::write(&bans, "192.0.2.1 soon\n").unwrap();
    assert!(matches!(Node::start(Config::local(folder.path())), Err(StartError::Bans(..))));
    assert!(matches!(tidewire_node::public_key(&bans), Err(StartError::Key(..))));
}

#[test]
fn bad_requests_get_problem_documents_and_the_pins_are_bounded() {
    // The proxy is not there, so nothing is dialled.
    let node = TestNode::start(|config| config.proxy = "127.0.0.1:1".parse().ok());
    (1..=64).for_each(|port| assert_eq!(admin(&node, "PUT", &format!("pins?peer=127.0.0.1:{port}")), 204));
    for (method, path, status) in [
        ("PUT", "pins?peer=127.0.0.1:65", 409),
        ("PUT", "pins", 400),
        ("PUT", "pins?peer=0a@127.0.0.1:1", 400),
        ("DELETE", "pins?peer=127.0.0.1:65", 404),
        ("DELETE", "links/first", 400),
        ("DELETE", "links/7", 404),
        ("PUT", "bans?target=example.org", 400),
        ("PUT", "bans?target=192.0.2.1&duration=0s", 400),
        ("PUT", "bans?target=192.0.2.1&duration=500000000000y", 400),
        ("PUT", "bans?target=192.0.2.1&for=1h", 400),
        ("DELETE", "bans?target=192.0.2.1", 404),
    ] {
        assert_eq!(node.json(method, &format!("/v1/admin/{path}"), b"")["status"], status, "{method} {path}");
    }
}

fn ban_with(api: SocketAddr, header: &str) -> u16 {
    let mut client = TcpStream::connect(api).unwrap();
    write!(client, "PUT /v1/admin/bans?target=192.0.2.1 HTTP/1.0\r\n{header}\r\n\r\n").unwrap();
    answer(client).unwrap().0
}

#[test]
fn only_the_operator_changes_a_node() {
    let open = TestNode::start(|_| {});
    let own = crate::harness::admin_header(&open.config);
    assert_eq!(ban_with(open.node.api_address(), own.trim()), 204);
    assert_eq!(ban_with(open.node.api_address(), &format!("{own}Origin: https://a.example")), 403);
    for header in
        ["Host: localhost", "X-Forwarded-For: 192.0.2.1", "Forwarded: for=192.0.2.1", "Origin: https://a.example"]
    {
        assert_eq!(ban_with(open.node.api_address(), header), 403, "{header}");
    }
    let token = "correct-horse-battery-staple";
    let guarded = TestNode::start(|config| config.api_token = token.parse().ok());
    let (api, proof) = (guarded.node.api_address(), format!("Authorization: Bearer {token}"));
    assert_eq!(ban_with(api, "Host: localhost"), 401);
    assert_eq!(ban_with(api, &format!("{proof}\r\nOrigin: https://a.example")), 403);
    assert_eq!(ban_with(api, &format!("{proof}\r\nX-Forwarded-For: 192.0.2.1")), 403);
    assert_eq!(ban_with(api, &proof), 403, "a proxy on this machine may have added no header");
    assert_eq!(ban_with(api, own.trim()), 401, "that is another node's");
    assert_eq!(ban_with(api, crate::harness::admin_header(&guarded.config).trim()), 204);
}

#[test]
fn where_there_is_an_admin_token_nothing_else_changes_a_node() {
    let [wallets, operators] = ["the-token-of-all-wallets", "the-token-of-the-operator"];
    for api_token in [None, wallets.parse().ok()] {
        let node =
            TestNode::start(|config| (config.api_token, config.admin_token) = (api_token, operators.parse().ok()));
        let api = node.node.api_address();
        assert_eq!(ban_with(api, &format!("Authorization: Bearer {wallets}")), 403);
        assert_eq!(ban_with(api, &format!("Authorization: Bearer {operators}\r\nX-Forwarded-For: 192.0.2.1")), 204);
    }
}

#[test]
fn a_listener_that_advertises_a_closed_port_says_so() {
    let seed = TestNode::start(|config| config.relay.outbound = 0);
    let front = TcpListener::bind("127.0.0.1:0").unwrap();
    let name = format!("localhost:{}", front.local_addr().unwrap().port());
    let [sound, named, astray] = [None, name.parse().ok(), "127.0.0.1:1".parse().ok()].map(|advertise| {
        let pinned = vec![seed.node.listen_address().unwrap().into()];
        TestNode::start(|config| (config.pinned, config.advertise, config.relay.outbound) = (pinned, advertise, 0))
    });
    forward(front, named.node.listen_address().unwrap());
    eventually("two are dialled back", || [&sound, &named].iter().all(|node| status(node)["reachable"] == true));
    eventually("the third gives up", || status(&astray)["reachable"] == false);
    assert_eq!((sound.metric("tidewire_reachable"), astray.metric("tidewire_reachable")), (1, 0));
}
