//! Whole nodes, over real sockets.

mod absence;
mod admin;
mod ancestry;
mod confirming;
mod connections;
mod customers;
mod discovery;
mod disk;
mod expiry;
mod extremes;
mod feeds;
mod gaps;
mod grants;
mod harness;
mod lookups;
mod memory;
mod operating;
mod overload;
mod pauses;
mod quarantine;
mod relayed;
mod second_copies;
mod secrets;
mod sharing;
mod slow_peers;
mod stopping;
mod streams;
mod submitting;
mod validator;
mod voids;
mod waiting;

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::Duration;
use tidewire_node::DiskError;
use tidewire_transaction::Transaction;

use harness::{Health, TestNode, eventually, framed, payment, room_for_a_crowd};

#[test]
fn payments_cross_a_link_both_ways_and_every_byte_is_accounted_for() {
    let listener = TestNode::start(|_| {});
    let dialler = listener.start_dialler(None);
    let (small, spans_two_frames) = (payment(100), payment(65_526));
    for (from, to, transaction) in [(&listener, &dialler, small), (&dialler, &listener, spans_two_frames)] {
        from.accept(&transaction);
        to.wait_for(&transaction);
        let bodies = to.metric(r#"tidewire_peer_received_bytes_total{kind="transactions"}"#);
        assert_eq!(bodies, transaction.size() as u64);
        eventually("both ends count the same", || {
            from.metric("tidewire_peer_sent_bytes_total") == to.metric("tidewire_peer_received_bytes_total")
        });
    }
}

#[test]
fn a_node_that_is_meant_to_have_peers_is_not_ready_without_one() {
    let listener = TestNode::start(|_| {});
    assert_eq!(listener.json("GET", "/readyz", b"")["detail"], "the node has no peer");
    let dialler = listener.start_dialler(None);
    eventually("it is ready", || dialler.request("GET", "/readyz", b"").0 == 200);
    drop(listener);
    eventually("it misses its peer, and says why", || {
        let reason = dialler.json("GET", "/v1/status", b"")["not_ready"].take();
        reason.as_str().is_some_and(|reason| reason.starts_with("the node has no peer; it could not dial localhost:"))
    });
    assert_eq!(dialler.request("GET", "/readyz", b"").0, 503);
    assert_eq!(TestNode::start(|config| config.listen = None).request("GET", "/readyz", b"").0, 200);
}

#[test]
fn a_proxy_is_given_the_name_and_carries_the_link() {
    let (listener, proxy) = (TestNode::start(|_| {}), TcpListener::bind("127.0.0.1:0").unwrap());
    let dialler = listener.start_dialler(Some(proxy.local_addr().unwrap()));
    let (mut near, mut greeting, mut request) = (proxy.accept().unwrap().0, [0; 3], [0; 16]);
    near.read_exact(&mut greeting).unwrap();
    near.write_all(&[5, 0]).unwrap();
    near.read_exact(&mut request).unwrap();
    assert_eq!((&greeting, &request[..14]), (b"\x05\x01\x00", &b"\x05\x01\x00\x03\x09localhost"[..]));
    let far = TcpStream::connect(("127.0.0.1", u16::from_be_bytes([request[14], request[15]]))).unwrap();
    near.write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0]).unwrap();
    for (mut from, mut to) in [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)] {
        thread::spawn(move || std::io::copy(&mut from, &mut to));
    }

    let transaction = payment(100);
    listener.accept(&transaction);
    dialler.wait_for(&transaction);
}

#[test]
fn a_proxy_may_take_longer_than_a_dial_does() {
    let (listener, proxy) = (TestNode::start(|_| {}), TcpListener::bind("127.0.0.1:0").unwrap());
    let dialler = listener.start_dialler(Some(proxy.local_addr().unwrap()));
    let to = listener.node.listen_address().unwrap();
    let carry = move |mut near: TcpStream| {
        near.read_exact(&mut [0; 3])?;
        near.write_all(&[5, 0])?;
        near.read_exact(&mut [0; 16])?;
        thread::sleep(Duration::from_secs(4));
        near.write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0])?;
        let mut far = TcpStream::connect(to)?;
        let (mut from, mut to) = (far.try_clone()?, near.try_clone()?);
        thread::spawn(move || std::io::copy(&mut from, &mut to));
        std::io::copy(&mut near, &mut far)
    };
    thread::spawn(move || proxy.incoming().flatten().for_each(|near| drop(thread::spawn(move || carry(near)))));

    let transaction = payment(100);
    listener.accept(&transaction);
    dialler.wait_for(&transaction);
}

#[test]
fn idle_connections_do_not_lock_out_a_peer() {
    let _room = room_for_a_crowd();
    let listener = TestNode::start(|_| {});
    let address: SocketAddr = listener.node.listen_address().unwrap();
    let _idle: Vec<_> = (0..300).map(|_| TcpStream::connect(address).unwrap()).collect();
    // The first message of a handshake is answered at the first try, without waiting for any of them to time out.
    let mut newcomer = TcpStream::connect(address).unwrap();
    newcomer.write_all(&[&[0, 32][..], &[9; 32]].concat()).unwrap();
    newcomer.read_exact(&mut [0; 2 + 96]).unwrap();
}

#[test]
fn half_finished_batches_do_not_starve_a_submitter() {
    let node = TestNode::start(|_| {});
    let mut hoarders = Vec::new();
    for _ in 0..12 {
        hoarders.push(node.begin("POST", "/v1/batches", 4 << 20));
        let _ = hoarders.last().unwrap().write_all(&vec![0; (4 << 20) - 1]);
    }
    let batch = framed(&payment(65_000)).repeat(64);
    eventually("it is accepted", || node.json("POST", "/v1/batches", &batch)["results"][63]["code"] == "accepted");
}

/// Sends a full batch whose last member waits for this parent.
fn send_with_orphan(node: &TestNode, parent: &Transaction) -> TcpStream {
    let stale = framed(&Transaction::new(0, &[], b"").unwrap()).repeat(999);
    let batch = [stale, framed(&Transaction::new(parent.id().created_ms, &[*parent.id()], b"").unwrap())].concat();
    let mut client = node.begin("POST", "/v1/batches", batch.len());
    client.write_all(&batch).unwrap();
    client
}

#[test]
fn a_batch_that_waits_for_a_parent_counts_against_memory_after_its_client_has_gone() {
    let node = TestNode::start(|_| {});
    eventually("one that stays is cut short", || {
        let (mut stays, mut reply) = (send_with_orphan(&node, &payment(8)), String::new());
        // So few at a time are far from the limit, unless those before them still count.
        for _ in 0..22 {
            let _clients = [(); 8].map(|()| send_with_orphan(&node, &payment(8)));
            node.submit(&payment(8));
        }
        stays.read_to_string(&mut reply).unwrap();
        reply.contains("too many submissions are waiting for their parents")
    });
    node.accept(&payment(100));
}

#[test]
fn batches_that_wait_for_parents_leave_room_for_other_submitters() {
    let (node, parents) = (TestNode::start(|_| {}), [(); 120].map(|()| payment(8)));
    let _clients = parents.each_ref().map(|parent| {
        let client = send_with_orphan(&node, parent);
        let answer = node.json("POST", "/v1/transactions", payment(8).bytes()).to_string();
        assert!(!answer.contains("too many submissions are under way"));
        client
    });
    parents.iter().for_each(|parent| node.accept(parent));
}

#[test]
fn a_network_of_one_says_that_it_has_caught_up() {
    let node = TestNode::start(|config| config.listen = None);
    assert_eq!(node.get_when_ready("/readyz").0, 200);
    assert_eq!(node.json("GET", "/v1/status", b"")["caught_up"], true);
}

#[test]
fn large_early_children_give_way_to_a_small_one() {
    let (node, absent) = (TestNode::start(|_| {}), payment(8));
    let child_of = |parent: &Transaction, size| {
        Transaction::new(parent.id().created_ms, &[*parent.id()], &payment(size).bytes()[..size]).unwrap()
    };
    let mut clients = Vec::new();
    for _ in 0..12 {
        let batch: Vec<_> = (0..60).flat_map(|_| framed(&child_of(&absent, 65_000))).collect();
        clients.push(node.begin("POST", "/v1/batches", batch.len()));
        clients.last().unwrap().write_all(&batch).unwrap();
        for parent in [(); 3].map(|()| payment(100)) {
            let pair = [framed(&child_of(&parent, 100)), framed(&parent)].concat();
            let answer = node.json("POST", "/v1/batches", &pair).to_string();
            assert!(!answer.contains("too many submissions are waiting for their parents"), "{answer}");
        }
    }
}

#[test]
fn readers_that_stop_reading_do_not_starve_one_that_reads() {
    let node = TestNode::start_alone(|_| {});
    let mut payments: Vec<_> = (0..100).map(|_| payment(65_000)).collect();
    payments.iter().for_each(|payment| node.accept(payment));
    let _stalled: Vec<_> = (0..30).map(|_| node.begin("GET", "/v1/admissions?bodies=true", 0)).collect();
    payments.push(payment(100));
    node.accept(&payments[100]);
    let (_, text) = node.request("GET", "/v1/admissions?follow=false&bodies=true", b"");
    let lines = serde_json::Deserializer::from_slice(&text).into_iter::<serde_json::Value>();
    let listed: Vec<_> = lines.map(|line| line.unwrap()["id"].take()).collect();
    assert_eq!(listed, payments.iter().map(|payment| payment.id().to_string()).collect::<Vec<_>>());
}

#[test]
fn a_disk_in_trouble_means_busy_until_it_recovers() {
    for trouble in [Health::SyncsHang, Health::Full] {
        let (node, saved, unsaved) = (TestNode::start(|_| {}), payment(100), payment(100));
        node.accept(&saved);
        node.faults.set_disk(trouble);
        assert_eq!(node.submit(&unsaved), "busy");
        eventually("the node says why", || node.json("GET", "/v1/status", b"")["busy"].is_string());
        assert_eq!([node.submit(&unsaved), node.submit(&payment(100))], ["busy", "busy"]);
        node.repeat(&saved, |_, _| false);
        assert_eq!(node.submit(&unsaved), "busy", "the trouble has not lasted");
        node.faults.set_disk(Health::Sound);
        node.accept(&unsaved);
        node.accept(&payment(100));
    }
}

#[test]
fn a_repeat_is_accepted_only_with_an_intact_copy() {
    let mut pool = PathBuf::new();
    let (node, transaction) = (TestNode::start(|config| pool = config.data_dir.join("pool")), payment(100));
    node.accept(&transaction);
    // One that comes much later pushes it out of memory.
    node.faults.clock_ahead_ms.store(10_000, SeqCst);
    node.accept(&payment(100));
    let mut files = pool.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let segment = files.find(|path| path.extension().is_some_and(|extension| extension == "segment")).unwrap();
    std::fs::File::options().write(true).open(segment).unwrap().write_all_at(&[0; 32], 50).unwrap();

    node.accept(&transaction);
    let path = format!("/v1/transactions/{}", transaction.id());
    assert_eq!(node.request("GET", &path, b""), (200, transaction.bytes().to_vec()));
}

#[tokio::test]
async fn a_failed_sync_stops_the_node_and_is_never_an_ok() {
    let node = TestNode::start(|_| {});
    node.accept(&payment(100));
    node.faults.set_disk(Health::SyncsFail);
    assert_eq!(node.submit(&payment(100)), "busy");
    node.node.failed().await;
    node.faults.set_disk(Health::Sound);
    assert_eq!(node.submit(&payment(100)), "busy");
    assert!(matches!(node.node.stop(), Err(DiskError::Failed(_))));
}

#[test]
fn stamps_are_judged_by_the_clock_that_the_node_was_given() {
    let node = TestNode::start_alone(|_| {});
    node.faults.clock_ahead_ms.store(600_000, SeqCst);
    let transaction = payment(100);
    let answer = node.json("POST", "/v1/transactions", transaction.bytes());
    assert_eq!(answer["code"], "clock");
    assert!(answer["time_ms"].as_u64().unwrap() >= transaction.id().created_ms + 600_000);
}

#[test]
fn malformed_requests_are_told_what_is_wrong() {
    let node = TestNode::start(|_| {});
    for (method, path, status, hint) in [
        ("GET", "/v1/transactions/zz", 400, "80 lower-case hex"),
        ("GET", "/v1/transactions/%ff", 400, "UTF-8"),
        ("GET", "/v1/admissions?sample=0", 400, "sample"),
        ("GET", "/v1/admissions?after=7", 400, "cursor"),
        ("GET", "/v1/digest?from_ms=2&to_ms=1", 400, "from_ms"),
        ("GET", "/v1/admissions?folow=false", 400, "`folow`"),
        ("GET", "/v1/admissions?from=yesterday", 400, "`now`"),
        ("GET", "/v1/admissions?key=00", 400, "no keys"),
        ("GET", "/v1/admissions/events?follow=false", 400, "`follow`"),
        ("GET", "/v1/admissions/page?limit=1001", 400, "1 to 1000"),
        ("GET", "/v1/admissions/page?wait=10", 400, "10s"),
        ("GET", "/v1/admissions/page?wait=1h", 400, "at most 5m"),
        ("GET", "/v1/digest?from=1", 400, "from_ms, to_ms"),
        ("GET", "/v1/status?verbose", 400, "takes none"),
        ("GET", "/openapi.json?format=yaml", 400, "takes none"),
        ("POST", "/v1/batches?until=settled", 400, "`relayed`"),
        ("GET", "/v1/batches", 405, "GET"),
        ("GET", "/v2", 404, "/v2"),
        ("POST", "/v1/transactions", 400, "0 bytes"),
    ] {
        let problem = node.json(method, path, b"");
        assert_eq!(problem["status"], status, "{path}");
        assert!(problem["detail"].as_str().unwrap().contains(hint), "{problem}");
    }
}
