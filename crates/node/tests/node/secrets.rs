//! What strangers must not be able to guess, or to reach.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;
use tidewire_node::{Config, Node};

use crate::harness::{Tap, TestNode, answer, eventually, payment};

/// Whoever knew a node's salts beforehand could grind collisions for them at leisure.
#[test]
fn each_start_draws_new_salts() {
    let (tap, folder) = (Tap::default(), tempfile::tempdir().unwrap());
    let peer = TestNode::start_tapped(&tap, |_| {});
    let seeds = vec![peer.node.listen_address().unwrap().into()];
    let config = Config { seeds, listen: None, ..Config::local(folder.path()) };
    let salts = [(); 3].map(|()| {
        let node = Node::start(config.clone()).unwrap();
        eventually("it has greeted", || peer.json("GET", "/v1/status", b"")["peers"]["inbound"] == 1);
        let salt = tap.last_hello().naming.salt.0;
        drop(node);
        eventually("it has gone", || peer.json("GET", "/v1/status", b"")["peers"]["inbound"] == 0);
        salt
    });
    assert_eq!(BTreeSet::from(salts).len(), 3);
}

/// The statuses of a submission and of a listing, each with these headers.
fn statuses(node: &TestNode, headers: &str) -> [u16; 2] {
    [("POST /v1/transactions", payment(100).bytes().to_vec()), ("GET /v1/digest", vec![])].map(|(request, body)| {
        let mut status = 503;
        eventually("the node is not busy", || {
            let mut client = TcpStream::connect(node.node.api_address()).unwrap();
            write!(client, "{request} HTTP/1.0\r\n{headers}\r\nContent-Length: {}\r\n\r\n", body.len()).unwrap();
            client.write_all(&body).unwrap();
            status = answer(client).unwrap().0;
            status != 503
        });
        status
    })
}

#[test]
fn a_web_page_can_neither_submit_nor_read() {
    let node = TestNode::start_alone(|_| {});
    for page in [
        "Host: 127.0.0.1:7401\r\nOrigin: https://evil.example\r\nContent-Type: text/plain",
        "Host: localhost:7401\r\nOrigin: null",
        // Its name has been pointed at loopback, so to the browser the node is of the page's own origin.
        "Host: evil.example:7401",
        "Host: localhost.evil.example",
        "Host: 127.0.0.1.evil.example:7401",
        "Host: evil.:7401",
        "Host: evil{}.example:7401",
    ] {
        assert_eq!(statuses(&node, page), [403, 403], "{page}");
    }
    assert_eq!(node.json("GET", "/v1/status", b"")["transactions"], 0);
    for host in
        ["127.0.0.1:7401", "127.0.0.1", "[::1]:7401", "[::ffff:127.0.0.1]", "localhost", "a.localhost:1", "relay"]
    {
        assert_eq!(statuses(&node, &format!("Host: {host}")), [200, 200], "{host}");
    }
}

#[test]
fn with_the_token_a_web_page_is_a_client_like_any_other() {
    const TOKEN: &str = "correct-horse-battery-staple";
    let node = TestNode::start_alone(|config| config.api_token = TOKEN.parse().ok());
    let page = "Host: relay.example\r\nOrigin: https://relay.example";
    assert_eq!(statuses(&node, page), [401, 401]);
    assert_eq!(statuses(&node, &format!("{page}\r\nAuthorization: Bearer {TOKEN}")), [200, 200]);
}

/// The head of the answer, in lower case.
fn head(node: &TestNode, request: &str, headers: &str) -> String {
    let (mut client, mut reply) = (TcpStream::connect(node.node.api_address()).unwrap(), String::new());
    write!(client, "{request} HTTP/1.0\r\n{headers}\r\n\r\n").unwrap();
    client.read_to_string(&mut reply).unwrap();
    reply.split("\r\n\r\n").next().unwrap().to_lowercase()
}

#[test]
fn no_cache_may_keep_any_answer() {
    let (id, token) = (crate::harness::payment(10).id().to_string(), "correct-horse-battery-staple");
    for api_token in [None, token.parse().ok()] {
        let node = TestNode::start_alone(|config| config.api_token = api_token);
        let document = node.json("GET", "/openapi.json", b"");
        let paths = document["paths"].as_object().unwrap().keys().map(|path| path.replace("{id}", &id));
        for path in paths.chain(["/openapi.json".into(), "/nothing".into(), "/v1/status?typo=1".into()]) {
            for method in ["GET", "HEAD", "POST", "DELETE"] {
                for headers in ["Host: localhost".into(), format!("Authorization: Bearer {token}")] {
                    let mut client = TcpStream::connect(node.node.api_address()).unwrap();
                    write!(client, "{method} {path} HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
                    let lines = std::io::BufRead::lines(std::io::BufReader::new(client)).map(Result::unwrap);
                    let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
                    assert!(head.iter().any(|line| line == "cache-control: no-store"), "{method} {path}: {head:?}");
                }
            }
        }
    }
}

#[test]
fn a_page_that_the_operator_allows_gets_what_a_wallet_needs_and_no_more() {
    const PAGE: &str = "Origin: https://wallet.example";
    const ALLOWED: &str = "access-control-allow-origin: https://wallet.example";
    let node = TestNode::start_alone(|config| config.api_origins = vec!["https://wallet.example".parse().unwrap()]);
    assert_eq!(statuses(&node, PAGE), [200, 200]);
    assert!(head(&node, "GET /v1/transactions/zz", PAGE).contains(ALLOWED));
    for other in ["https://wallet.example.evil.example", "http://wallet.example", "null"] {
        assert_eq!(statuses(&node, &format!("Origin: {other}")), [403, 403], "{other}");
    }
    for request in ["GET /metrics", "PUT /v1/admin/pins?peer=127.0.0.1:1"] {
        let head = head(&node, request, PAGE);
        assert!(head.contains(" 403 ") && !head.contains(ALLOWED), "{head}");
    }

    let node = node.restart(|config| config.api_token = "correct-horse-battery-staple".parse().ok());
    let asked = head(&node, "OPTIONS /v1/transactions", &format!("{PAGE}\r\nAccess-Control-Request-Method: POST"));
    assert!(asked.contains(" 200 ") && asked.contains(ALLOWED) && asked.contains("authorization"), "{asked}");
    assert_eq!(statuses(&node, PAGE), [401, 401]);
}
