//! Finding peers, over real sockets.

use serde_json::Value;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::thread;
use tidewire_node::PeerAddress;

use crate::harness::{TestNode, eventually};

fn address_of(node: &TestNode) -> PeerAddress {
    node.node.listen_address().unwrap().into()
}

fn has_dialled(node: &TestNode, address: &str) -> bool {
    let links = node.json("GET", "/v1/status", b"")["links"].take();
    links.as_array().unwrap().iter().any(|link| link["dialled"] == address)
}

/// Carries every connection to `outer` on to `inner`.
fn forward(outer: TcpListener, inner: SocketAddr) {
    let pour = |mut from: TcpStream, mut to: TcpStream| {
        let _ = std::io::copy(&mut from, &mut to);
        to.shutdown(std::net::Shutdown::Write)
    };
    thread::spawn(move || {
        for (near, far) in outer.incoming().map_while(|near| near.ok().zip(TcpStream::connect(inner).ok())) {
            let (near_too, far_too) = (near.try_clone().unwrap(), far.try_clone().unwrap());
            thread::spawn(move || pour(near, far));
            thread::spawn(move || pour(far_too, near_too));
        }
    });
}

#[test]
fn listeners_are_found_where_they_say_they_are_and_again_after_a_restart_without_the_seed() {
    let seed = TestNode::start(|_| {});
    let seeds = || vec![address_of(&seed)];
    let anywhere = TestNode::start(|config| (config.seeds, config.listen) = (seeds(), "0.0.0.0:0".parse().ok()));
    let front = TcpListener::bind("127.0.0.1:0").unwrap();
    let name = format!("localhost:{}", front.local_addr().unwrap().port());
    let behind = TestNode::start(|config| (config.seeds, config.advertise) = (seeds(), name.parse().ok()));
    forward(front, behind.node.listen_address().unwrap());
    let expected = [name, format!("127.0.0.1:{}", anywhere.node.listen_address().unwrap().port())];

    let folder = tempfile::tempdir().unwrap();
    for seeds in [seeds(), Vec::new()] {
        let wallet = TestNode::start(|config| {
            (config.seeds, config.listen, config.data_dir) = (seeds, None, folder.path().into())
        });
        eventually("it has both", || expected.iter().all(|address| has_dialled(&wallet, address)));
    }
}

#[test]
fn the_operators_at_both_ends_see_that_the_networks_differ() {
    let live = TestNode::start(|_| {});
    let test = TestNode::start(|config| {
        (config.seeds, config.relay.network) = (vec![address_of(&live)], "test".parse().unwrap());
    });
    for (node, other) in [(live, "test"), (test, "kestrel")].iter() {
        let ending = format!("the peer belongs to another network, \"{other}\"");
        let says_so = |reason: &Value| reason.as_str().is_some_and(|reason| reason.ends_with(&ending));
        eventually("it says why", || says_so(&node.json("GET", "/readyz", b"")["detail"]));
    }
}
