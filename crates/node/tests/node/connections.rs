//! What clients do with their connections, and how the node ends them.

use std::borrow::Cow;
use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::{Arc, Barrier};
use std::time::Duration;
use tidewire_node::{Config, Directory, Node, Refusal, SystemClock, Validator, WallClock};
use tidewire_transaction::Transaction;

use crate::harness::{TestNode, answer, eventually, framed, payment};

const TOKEN: &str = "correct-horse-battery-staple";

/// A payload begins with its payee's number.
#[derive(Debug)]
struct Payees;

impl Validator for Payees {
    fn name(&self) -> &str {
        "payees"
    }

    fn check(&self, _: &Transaction) -> Result<(), Refusal> {
        Ok(())
    }

    fn key_size(&self) -> Option<usize> {
        Some(1)
    }

    fn key<'a>(&self, transaction: &'a Transaction) -> Option<Cow<'a, [u8]>> {
        transaction.payload().get(..1).map(Cow::Borrowed)
    }
}

fn send(node: &Node, request: &str) -> TcpStream {
    let mut client = TcpStream::connect(node.api_address()).unwrap();
    client.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    client.write_all(request.as_bytes()).unwrap();
    client
}

/// Takes all that has come. Unlike a plain read, this outlasts a pause of the process.
fn await_answer(client: &mut TcpStream) {
    BufReader::new(client).read_exact(&mut [0]).unwrap();
}

const FOLLOW_A_KEY: &str = "GET /v1/admissions?key=07&from=now HTTP/1.1\r\nHost: localhost\r\n\r\n";

fn seats_are_freed(trailer: &str) {
    let node = TestNode::start(|config| config.validator = Some(Arc::new(Payees)));
    for _ in 0..100 {
        await_answer(&mut send(&node.node, &format!("{FOLLOW_A_KEY}{trailer}")));
    }
    eventually("their seats are free", || node.metric("tidewire_api_waiters") == 0);
}

#[test]
fn clients_that_have_gone_leave_their_seats() {
    seats_are_freed("");
}

#[test]
fn so_do_those_that_sent_a_blank_line_too_many() {
    seats_are_freed("\r\n");
}

#[test]
fn so_does_one_that_sent_so_much_that_its_close_cannot_arrive() {
    let node = TestNode::start(|config| config.validator = Some(Arc::new(Payees)));
    let mut client = send(&node.node, FOLLOW_A_KEY);
    await_answer(&mut client);
    client.set_write_timeout(Some(Duration::from_millis(200))).unwrap();
    while client.write(&[b'\n'; 65_536]).is_ok() {}
    drop(client);
    eventually("its seat is free", || node.metric("tidewire_api_waiters") == 0);
}

#[test]
fn a_waiter_that_closes_its_side_loses_its_seat_before_its_wait_is_ended() {
    let (node, awaited) = (TestNode::start(|_| {}), payment(100));
    let waiter = node.begin("GET", &format!("/v1/transactions/{}?wait=5m", awaited.id()), 0);
    eventually("it waits", || node.metric("tidewire_api_waiters") == 1);
    waiter.shutdown(Shutdown::Write).unwrap();
    eventually("its seat is free", || node.metric("tidewire_api_waiters") == 0);
    node.accept(&awaited);
    assert_eq!(answer(waiter).unwrap().0, 200);
}

#[test]
fn a_client_that_has_closed_its_side_is_answered() {
    let (node, awaited) = (TestNode::start(|_| {}), payment(100));
    let half_closed = |method, path: &str, body: &[u8]| {
        let mut client = node.begin(method, path, body.len());
        client.write_all(body).and_then(|()| client.shutdown(Shutdown::Write)).unwrap();
        client
    };
    let waiter = half_closed("GET", &format!("/v1/transactions/{}?wait=1m", awaited.id()), b"");
    let submit = || answer(half_closed("POST", "/v1/transactions", awaited.bytes())).expect("it was hung up on");
    eventually("it is accepted", || submit().0 == 200);
    assert_eq!(answer(waiter), Some((200, awaited.bytes().to_vec())));
}

#[test]
fn an_upload_that_is_cut_short_may_be_sent_again() {
    let (node, payment) = (TestNode::start(|_| {}), payment(100));
    for path in ["/v1/transactions", "/v1/batches"] {
        let mut client = node.begin("POST", path, payment.size());
        client.write_all(&payment.bytes()[..50]).and_then(|()| client.shutdown(Shutdown::Write)).unwrap();
        assert_eq!(answer(client).unwrap().0, 503);
    }
    let malformed = "POST /v1/batches HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n";
    assert_eq!(answer(send(&node.node, malformed)).unwrap().0, 400);
}

#[test]
fn strangers_cannot_have_blank_lines_parsed_over_and_over() {
    let node = TestNode::start(|config| config.api_token = TOKEN.parse().ok());
    let mut stranger = send(&node.node, "");
    stranger.set_nodelay(true).unwrap();
    // Together they stay below the limit on a request's head.
    let is_hung_up_on = |_| {
        std::thread::sleep(Duration::from_millis(5));
        stranger.write_all(b"\n\n").is_err()
    };
    assert!((0..4000).any(is_hung_up_on));
}

#[test]
fn the_node_does_not_wait_for_ever_for_a_client_that_may_be_gone() {
    let node = TestNode::start(|_| {});
    let one = format!("/v1/transactions/{}?wait=17s", payment(1).id());
    let paths = [&one, "/v1/admissions/page?wait=5m", "/v1/admissions"];
    let began = std::time::Instant::now();
    let [payee, waiter, mut follower] = paths.map(|path| node.begin("GET", path, 0));
    [&payee, &waiter, &follower].iter().for_each(|client| client.shutdown(Shutdown::Write).unwrap());
    assert_eq!(answer(waiter).unwrap().0, 503);
    assert_eq!(follower.read_to_end(&mut Vec::new()).unwrap_err().kind(), ErrorKind::ConnectionReset);
    let (status, problem) = answer(payee).unwrap();
    let code = serde_json::from_slice::<serde_json::Value>(&problem).unwrap()["code"].take();
    assert!(code == "not_found" || code == "not_ready", "its wait was cut short: {status} {code}");
    assert!(began.elapsed().as_secs() >= 17, "its wait was cut short");
}

#[test]
fn over_http_1_0_a_listing_that_is_broken_off_ends_in_a_reset() {
    let node = TestNode::start(|config| config.listen = None);
    // More than the kernel's buffers take.
    (0..200).for_each(|_| node.accept(&payment(65_000)));
    let path = "/v1/admissions?follow=false&partial=true&bodies=true";
    assert_eq!(node.request("GET", path, b"").1.lines().count(), 200);
    let mut client = node.begin("GET", path, 0);
    client.read_exact(&mut [0; 1000]).unwrap();
    node.node.stop().unwrap();
    assert_eq!(client.read_to_end(&mut Vec::new()).map_err(|error| error.kind()), Err(ErrorKind::ConnectionReset));
}

#[test]
fn what_a_token_has_opened_ends_when_it_is_replaced() {
    let admin_token = "the-operators-own-secret";
    let node = TestNode::start(|it| (it.api_token, it.admin_token) = (TOKEN.parse().ok(), admin_token.parse().ok()));
    let (secret, get) = (payment(100), |path: &str, token| {
        send(&node.node, &format!("GET {path} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n"))
    });
    let waiter = get(&format!("/v1/transactions/{}?wait=5m", secret.id()), TOKEN);
    let [mut follower, mut operator] = [TOKEN, admin_token].map(|token| get("/v1/admissions", token));
    [&mut follower, &mut operator].into_iter().for_each(|client| client.read_exact(&mut [0]).unwrap());
    node.node.reload(&Config { api_token: "a-token-that-has-not-leaked".parse().ok(), ..node.config.clone() }).unwrap();

    let head = format!("Authorization: Bearer {admin_token}\r\nContent-Length: {}", secret.size());
    eventually("it is accepted", || {
        let mut client = send(&node.node, &format!("POST /v1/transactions HTTP/1.0\r\n{head}\r\n\r\n"));
        client.write_all(secret.bytes()).unwrap();
        answer(client).unwrap().0 == 200
    });
    let id = secret.id().to_string();
    let is_shown = |client| BufReader::new(client).lines().map_while(Result::ok).any(|line| line.contains(&id));
    assert!(is_shown(operator) && !is_shown(follower));
    assert_eq!(answer(waiter).unwrap().0, 401);
}

#[test]
fn an_import_is_not_taken_if_the_admin_token_is_replaced_or_handed_down_to_the_wallets() {
    let payment = payment(100);
    let (batch, id) = (crate::harness::framed(&payment), payment.id().to_bytes());
    for (path, body) in [("imports", &batch[..]), ("imports/lacking", &id)] {
        for (api_token, handed_down) in [(None, None), ("the-token-of-all-wallets".parse().ok(), TOKEN.parse().ok())] {
            let node = TestNode::start(|it| (it.api_token, it.admin_token) = (api_token, TOKEN.parse().ok()));
            let head =
                format!("Authorization: Bearer {TOKEN}\r\nContent-Length: {}\r\nExpect: 100-continue", body.len());
            let mut client = send(
                &node.node,
                &format!("POST /v1/{path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n{head}\r\n\r\n"),
            );
            client.read_exact(&mut [0; b"HTTP/1.1 100 Continue\r\n\r\n".len()]).unwrap();
            let admin_token = "a-token-that-has-not-leaked".parse().ok();
            node.node.reload(&Config { api_token: handed_down, admin_token, ..node.config.clone() }).unwrap();
            client.write_all(body).unwrap();
            assert_eq!(answer(client).unwrap().0, 401, "{path}");
        }
    }
}

#[test]
fn an_upload_is_not_taken_if_its_token_is_replaced_before_it_ends() {
    let payment = payment(100);
    let batch = [&(payment.size() as u32).to_be_bytes()[..], payment.bytes()].concat();
    for (path, body) in [("transactions", &payment.bytes()[..]), ("batches", &batch)] {
        let node = TestNode::start(|it| it.api_token = TOKEN.parse().ok());
        let head = format!("Authorization: Bearer {TOKEN}\r\nContent-Length: {}\r\nExpect: 100-continue", body.len());
        let mut client = send(&node.node, &format!("POST /v1/{path} HTTP/1.1\r\nHost: localhost\r\n{head}\r\n\r\n"));
        // The node asks for the body only once it has let the request in.
        let mut invitation = *b"HTTP/1.1 100 Continue\r\n\r\n";
        client.read_exact(&mut invitation).unwrap();
        assert!(invitation.starts_with(b"HTTP/1.1 100"));
        let api_token = "a-token-that-has-not-leaked".parse().ok();
        node.node.reload(&Config { api_token, ..node.config.clone() }).unwrap();
        client.write_all(body).unwrap();
        assert_eq!(BufReader::new(client).lines().next().unwrap().unwrap(), "HTTP/1.1 401 Unauthorized");
    }
}

/// Holds the API's thread up whenever that reads the time, from one meeting at the barrier to the next.
struct Stalling(Barrier);

impl WallClock for Stalling {
    fn unix_ms(&self) -> u64 {
        if std::thread::current().name() == Some("api") {
            self.0.wait();
            self.0.wait();
        }
        SystemClock.unix_ms()
    }
}

const STRANGERS: usize = 100;

/// Strangers that have each been answered send more, just ahead of a client. `look` sees them as that is served.
fn when_a_client_is_served<T>(opening: &str, more: &str, look: impl FnOnce(&mut [TcpStream]) -> T) -> T {
    let (folder, clock) = (tempfile::tempdir().unwrap(), Arc::new(Stalling(Barrier::new(2))));
    let config =
        Config { api_token: TOKEN.parse().ok(), admin_token: TOKEN.parse().ok(), ..Config::local(folder.path()) };
    let disk = Box::new(Directory::lock(&folder.path().join("pool")).unwrap());
    let node = Node::start_on(config, disk, clock.clone()).unwrap();
    let mut strangers: Vec<_> = (0..STRANGERS).map(|_| send(&node, opening)).collect();
    for client in &mut strangers {
        await_answer(client);
        client.set_nonblocking(true).unwrap();
    }
    // A listing of the bans reads the time once.
    let listing = format!("GET /v1/admin/bans HTTP/1.0\r\nAuthorization: Bearer {TOKEN}\r\n\r\n");

    let _first = send(&node, &listing);
    clock.0.wait();
    strangers.iter_mut().for_each(|client| drop(client.write(more.as_bytes())));
    let _second = send(&node, &listing);
    clock.0.wait();
    clock.0.wait();
    let seen = look(&mut strangers);
    clock.0.wait();
    seen
}

#[test]
fn strangers_that_pipeline_do_not_keep_a_client_waiting() {
    const PROBE: &str = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n";
    let mut answers = Vec::new();
    when_a_client_is_served(PROBE, &PROBE.repeat(200), |strangers| {
        strangers.iter_mut().for_each(|client| drop(client.read_to_end(&mut answers)));
    });
    let served = String::from_utf8(answers).unwrap().matches("ok\n").count();
    assert!(served < STRANGERS / 2, "{served} requests of strangers were served first");
}

#[cfg(target_os = "linux")]
#[test]
fn nor_do_those_that_go_on_sending_after_a_refusal() {
    let opening = "POST /v1/batches HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1000000\r\n\r\n";
    let (api, sockets) = when_a_client_is_served(opening, &"x".repeat(40_000), |strangers| {
        (strangers.iter().find_map(|client| client.peer_addr().ok()), std::fs::read_to_string("/proc/net/tcp"))
    });
    // On a very busy machine the node may have closed them all by now.
    let local = format!("0100007F:{:04X}", api.map_or(0, |api| api.port()));
    let is_drained = |line: &&str| {
        let columns: Vec<_> = line.split_whitespace().collect();
        let (address, queues, inode) = (columns[1], columns[4], columns[9]);
        address == local && queues.ends_with(":00000000") && inode != "0"
    };
    let drained = sockets.unwrap().lines().filter(is_drained).count();
    assert!(drained < STRANGERS / 2, "all that {drained} strangers sent was read first");
}

/// W1359.
#[test]
fn a_head_that_cannot_be_parsed_gets_a_problem_document_even_behind_another_request() {
    let node = TestNode::start_alone(|_| {});
    let (long, many) = (format!("a: {}\r\n", "b".repeat(20_000)), "a: b\r\n".repeat(200));
    for (headers, status) in [(long.as_str(), 431), (&many, 431), ("no colon\r\n", 400)] {
        for before in ["", "GET /v1/nothing HTTP/1.1\r\n\r\n"] {
            let (mut client, mut text) = (TcpStream::connect(node.node.api_address()).unwrap(), String::new());
            client.write_all(format!("{before}GET /healthz HTTP/1.1\r\n{headers}\r\n").as_bytes()).unwrap();
            client.read_to_string(&mut text).unwrap();
            let (head, body) = text[text.rfind("HTTP/1.1 4").unwrap()..].split_once("\r\n\r\n").unwrap();
            assert!(head.starts_with(&format!("HTTP/1.1 {status}")) && head.contains("no-store"), "{text}");
            assert!(head.contains("application/problem+json") && body.contains(&format!(r#""status":{status}"#)));
            assert_eq!(text.starts_with("HTTP/1.1 404"), !before.is_empty());
        }
    }
}

/// The lines of the next answer's head, without the values that tell the time, and its body.
fn next_answer(client: &mut BufReader<TcpStream>) -> (Vec<String>, Vec<u8>) {
    let lines = client.lines().map(Result::unwrap).take_while(|line| !line.is_empty());
    let timeless = |line: String| match line.split_once(": ") {
        Some(("date", date)) => format!("date of {}", date.len()),
        Some(("tidewire-node", name)) => name[..16].to_owned(),
        _ => line,
    };
    let head = Vec::from_iter(lines.map(timeless));
    let mut body = vec![0; head.iter().find_map(|it| it.strip_prefix("content-length: ")).unwrap().parse().unwrap()];
    client.read_exact(&mut body).unwrap();
    (head, body)
}

fn post(path: &str, headers: &str, body: &[u8]) -> Vec<u8> {
    [format!("POST {path} HTTP/1.1\r\n{headers}Content-Length: {}\r\n\r\n", body.len()).as_bytes(), body].concat()
}

/// An `Upgrade` is ignored, but leaves the request to hyper.
#[test]
fn a_plain_submission_is_answered_just_as_any_other() {
    let node = TestNode::start_alone(|config| config.api_token = TOKEN.parse().ok());
    let (payment, token) = (payment(400), format!("Authorization: Bearer {TOKEN}\r\n"));
    let requests: [(_, &str, &[u8], _); 7] = [
        ("/v1/transactions", &token, payment.bytes(), "200"),
        ("/v1/transactions", &token, b"", "400"),
        ("/v1/transactions", "", payment.bytes(), "401"),
        ("/v1/batches", &token, &framed(&payment).repeat(15), "200"),
        ("/v1/batches", &token, b"", "200"),
        ("/v1/batches", &token, &[1], "400"),
        ("/v1/batches", &token, &[0; 4004], "413"),
    ];
    for (path, headers, body, status) in requests {
        let [plain, other] = ["", "Upgrade: nothing\r\n"].map(|more| {
            let mut client = BufReader::new(send(&node.node, ""));
            client.get_mut().write_all(&post(path, &format!("{more}{headers}"), body)).unwrap();
            let answer = next_answer(&mut client);
            let _ = client.get_mut().write_all(b"GET /healthz HTTP/1.1\r\n\r\n");
            (answer, client.read_exact(&mut [0]).is_ok())
        });
        assert!(plain == other && plain.0.0[0].contains(status), "{plain:?} {other:?}");
    }
}

#[test]
fn requests_of_all_kinds_are_answered_in_order_wherever_their_bytes_are_cut() {
    let node = TestNode::start_alone(|_| {});
    let mut client = BufReader::new(send(&node.node, ""));
    client.get_ref().set_nodelay(true).unwrap();
    for round in 0..60 {
        let payments = [40, 40, 9000].map(|size| payment(size + round));
        let [first, second, large] = payments.each_ref().map(|it| post("/v1/transactions", "", it.bytes()));
        let read = format!("GET /v1/transactions/{} HTTP/1.1\r\n\r\n", payments[0].id()).into_bytes();
        let ends = [first.len(), first.len() + read.len(), first.len() + read.len() + second.len()];
        let bytes = [first, read, second, large].concat();
        // At the end of a request, and somewhere within the first three.
        let mut cuts = [0, ends[round % 3], round * 7, bytes.len()];
        cuts.sort_unstable();
        for piece in cuts.windows(2) {
            client.get_mut().write_all(&bytes[piece[0]..piece[1]]).unwrap();
            std::thread::sleep(Duration::from_millis(5));
        }
        let mut bodies = Vec::from_iter((0..4).map(|_| next_answer(&mut client).1));
        assert_eq!(bodies.remove(1), payments[0].bytes()[..]);
        for (body, payment) in bodies.iter().zip(&payments) {
            assert!(body.starts_with(format!(r#"{{"code":"accepted","id":"{}""#, payment.id()).as_bytes()));
        }
    }
}
