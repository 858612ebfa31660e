//! A [`Network`] against nodes that follow a script, so that each answer comes at just the wrong moment.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, SystemTime};
use tidewire_client::{
    Client, FollowOptions, Follower, Network, Receipt, Start, Submission, SubmitError, SubmitOptions, Transaction,
};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{advance, pause, resume, timeout};

/// Only ends a test that would otherwise hang.
const DEADLINE: Duration = Duration::from_secs(60);
const NOT_READY: &str = r#"{"code":"not_ready","detail":"this node has not caught up"}"#;

/// A node that answers each request's first line and body as the script says, and closes no connection.
async fn node(script: impl Fn(&str, Vec<u8>) -> Vec<u8> + Send + Sync + 'static) -> Client {
    let (listener, script) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::new(script));
    let client = Client::new(&listener.local_addr().unwrap().to_string()).unwrap();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let (mut stream, script) = (BufReader::new(stream), script.clone());
            tokio::spawn(async move {
                while let Some((request, body)) = read_request(&mut stream).await
                    && stream.write_all(&script(&request, body)).await.is_ok()
                {}
            });
        }
    });
    client
}

async fn read_request(stream: &mut BufReader<TcpStream>) -> Option<(String, Vec<u8>)> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        stream.read_line(&mut head).await.ok().filter(|&size| size > 0)?;
    }
    let size = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; size.unwrap_or(0)];
    stream.read_exact(&mut body).await.ok()?;
    Some((head.lines().next()?.into(), body))
}

fn reply(status: u16, body: impl AsRef<[u8]>) -> Vec<u8> {
    let head = format!("HTTP/1.1 {status} Scripted\r\ncontent-length: {}\r\n\r\n", body.as_ref().len());
    [head.as_bytes(), body.as_ref()].concat()
}

/// A stream that brings these transactions, and then nothing.
fn stream(transactions: &[Transaction]) -> Vec<u8> {
    let line = |it: &Transaction| format!("{{\"cursor\":\"c\",\"id\":\"{}\",\"admitted_at_ms\":5}}\n", it.id());
    format!("HTTP/1.1 200 Scripted\r\n\r\n{}", transactions.iter().map(line).collect::<String>()).into()
}

fn payment(number: u8) -> Transaction {
    Transaction::new(1, &[], &[number]).unwrap()
}

fn not_held() -> Vec<u8> {
    reply(404, format!(r#"{{"code":"not_found","id":"{}","detail":""}}"#, payment(0).id()))
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

/// Calls `next` for a moment at a time, and lets a second pass in between.
async fn next_in_haste(follower: &mut Follower) -> Vec<tidewire_client::TransactionId> {
    for _ in 0..300 {
        if let Ok(Ok(arrivals)) = timeout(Duration::from_millis(50), follower.next()).await {
            return arrivals.unwrap().iter().map(|arrival| arrival.id).collect();
        }
        pause();
        advance(Duration::from_secs(1)).await;
        resume();
    }
    panic!("nothing came in five minutes");
}

#[tokio::test]
async fn a_wait_ends_with_a_look_at_every_node() {
    let is_held = Arc::new(AtomicBool::new(false));
    let admit = is_held.clone();
    let first = node(move |_, _| if is_held.load(SeqCst) { reply(200, payment(0).bytes()) } else { not_held() }).await;
    // The first node admits it while the second, which is frozen, uses up the rest of the wait.
    let frozen = node(move |_, _| {
        admit.store(true, SeqCst);
        Vec::new()
    });
    let network = Network::new([first, frozen.await]);
    assert_eq!(network.wait_for(payment(0).id(), Duration::from_secs(1)).await.unwrap(), Some(payment(0)));
}

/// W2071.
#[tokio::test]
async fn a_404_does_not_stand_while_another_node_is_only_at_a_limit() {
    let count = AtomicUsize::new(0);
    let holder = node(move |_, _| match count.fetch_add(1, SeqCst) {
        0..2 => reply(429, r#"{"code":"busy","detail":"too many reads are open"}"#),
        _ => reply(200, payment(0).bytes()),
    });
    let network = Network::new([holder.await, node(|_, _| not_held()).await]);
    network.clone().with_patience(Duration::ZERO).transaction(payment(0).id()).await.unwrap_err();
    assert_eq!(network.transaction(payment(0).id()).await.unwrap(), Some(payment(0)));
}

#[tokio::test]
async fn a_404_does_not_stand_once_the_node_has_said_not_ready() {
    let count = AtomicUsize::new(0);
    let node = node(move |_, _| match count.fetch_add(1, SeqCst) {
        0 => {
            std::thread::sleep(Duration::from_secs(1));
            not_held()
        }
        1 => reply(503, NOT_READY),
        _ => reply(200, payment(0).bytes()),
    });
    let network = Network::new([node.await]);
    assert_eq!(network.wait_for(payment(0).id(), Duration::from_secs(1)).await.unwrap(), Some(payment(0)));
}

/// It finds the first envelope too old and any other invalid, until the first has reached it, if it does.
async fn node_that_refuses_a_new_envelope(is_first_on_its_way: bool) -> Client {
    let (first, has_refused) = (std::sync::OnceLock::new(), AtomicBool::new(false));
    node(move |request, body| {
        if request.contains("/v1/status") {
            let rest = r#""transactions":0,"peers":{"outbound":0,"inbound":0}"#;
            return reply(200, format!(r#"{{"time_ms":{},{rest}}}"#, now_ms() + first.get().map_or(0, |_| 1000)));
        }
        let id = *Transaction::parse(body.into()).unwrap().id();
        if id != *first.get_or_init(|| id) {
            has_refused.store(true, SeqCst);
            reply(400, r#"{"code":"invalid","detail":"a parent is too old"}"#)
        } else if is_first_on_its_way && has_refused.load(SeqCst) {
            reply(200, format!(r#"{{"code":"accepted","id":"{id}","expires_at_ms":9}}"#))
        } else {
            reply(422, format!(r#"{{"code":"clock","time_ms":{}}}"#, now_ms() + 1000))
        }
    })
    .await
}

#[tokio::test]
async fn a_payment_is_not_invalid_because_its_second_envelope_is() {
    let outcome = Network::new([node_that_refuses_a_new_envelope(false).await]).submit(&[], b"payment").await;
    let Err(SubmitError::Unconfirmed { sent, why }) = outcome else { panic!("{outcome:?}") };
    assert!(sent.len() == 1 && !why.is_final(), "{sent:?}, {why}");

    let receipt = Network::new([node_that_refuses_a_new_envelope(true).await]).submit(&[], b"payment").await;
    assert_eq!(receipt.unwrap().superseded, []);
}

/// Behind a load balancer the status is another node's, and a node's own clock can be put right between the two requests.
#[tokio::test]
async fn a_payment_is_not_wrapped_anew_on_the_word_of_a_wrong_clock_that_another_seems_to_confirm() {
    for ahead_ms in [-3_600_000, 3_600_000] {
        let count = AtomicUsize::new(0);
        let balancer = node(move |request, body| {
            if request.contains("/v1/status") {
                let rest = r#""transactions":0,"peers":{"outbound":0,"inbound":0}"#;
                let time_ms = now_ms() + 1000 * count.load(SeqCst) as u64;
                return reply(200, format!(r#"{{"time_ms":{time_ms},{rest}}}"#));
            }
            let id = *Transaction::parse(body.into()).unwrap().id();
            match count.fetch_add(1, SeqCst) {
                0 => reply(422, format!(r#"{{"code":"clock","time_ms":{}}}"#, now_ms().strict_add_signed(ahead_ms))),
                _ => reply(200, format!(r#"{{"code":"accepted","id":"{id}","expires_at_ms":9}}"#)),
            }
        });
        assert_eq!(Network::new([balancer.await]).submit(&[], b"payment").await.unwrap().superseded, []);
    }
}

/// The two clocks are no further apart than is allowed, but by the second the stamp is still good.
#[tokio::test]
async fn nor_on_a_verdict_that_the_other_clock_would_not_give() {
    // How far the verdict's clock is ahead of the stamp, and the status's.
    for (verdict_ms, status_ms) in [(120_500, 1000), (130_000, 70_000)] {
        let stamp = std::sync::OnceLock::<u64>::new();
        let balancer = node(move |request, body| {
            if request.contains("/v1/status") {
                let rest = r#""max_clock_error_ms":120000,"transactions":0,"peers":{"outbound":0,"inbound":0}"#;
                let time_ms = stamp.get().map_or_else(now_ms, |it| it + status_ms);
                return reply(200, format!(r#"{{"time_ms":{time_ms},{rest}}}"#));
            }
            let id = *Transaction::parse(body.into()).unwrap().id();
            let time_ms = id.created_ms + verdict_ms;
            match stamp.set(id.created_ms) {
                Ok(()) => reply(422, format!(r#"{{"code":"clock","time_ms":{time_ms}}}"#)),
                Err(_) => reply(200, format!(r#"{{"code":"accepted","id":"{id}","expires_at_ms":9}}"#)),
            }
        });
        let receipt = Network::new([balancer.await]).submit(&[], b"payment").await.unwrap();
        assert_eq!(receipt.superseded, [], "{verdict_ms}");
    }
}

#[tokio::test]
async fn a_follower_opens_a_new_stream_if_one_falls_silent_at_an_address_that_is_ready() {
    let count = AtomicUsize::new(0);
    let balancer = node(move |request, _| match request.contains("/readyz") {
        true => reply(200, ""),
        false => stream(&[payment(count.fetch_add(1, SeqCst) as u8)]),
    });
    let mut follower = Network::new([balancer.await]).follow(FollowOptions::default());
    let first = timeout(DEADLINE, follower.next()).await.unwrap().unwrap().unwrap();
    assert_ne!(next_in_haste(&mut follower).await, [first[0].id]);
}

#[tokio::test]
async fn a_follower_leaves_a_proxy_that_holds_every_stream_back() {
    let proxy = node(|request, _| if request.contains("/readyz") { reply(200, "") } else { stream(&[]) }).await;
    let sound = node(|_, _| stream(&[payment(0)])).await;
    let mut follower = Network::new([proxy, sound]).follow(FollowOptions::default());
    assert_eq!(next_in_haste(&mut follower).await, [*payment(0).id()]);
}

fn status(time_ms: u64, clock_ahead_ms: &str) -> Vec<u8> {
    let rest = r#""caught_up":true,"transactions":0,"peers":{"outbound":1,"inbound":0}"#;
    reply(200, format!(r#"{{"time_ms":{time_ms},"clock_ahead_ms":{clock_ahead_ms},{rest}}}"#))
}

fn accept(body: Vec<u8>) -> Vec<u8> {
    let id = *Transaction::parse(body.into()).unwrap().id();
    reply(200, format!(r#"{{"code":"accepted","id":"{id}","expires_at_ms":9}}"#))
}

#[tokio::test]
async fn nothing_is_stamped_by_a_vote_from_before_a_pause() {
    let count = AtomicUsize::new(0);
    let resumed = node(move |request, body| match request.contains("/v1/status") {
        true => status(now_ms() - 10_800_000, if count.fetch_add(1, SeqCst) == 0 { "0" } else { "null" }),
        false => accept(body),
    });
    let outcome = Network::new([resumed.await]).with_patience(Duration::ZERO).submit(&[], b"payment").await;
    assert!(matches!(&outcome, Err(SubmitError::Unconfirmed { sent, .. }) if sent.is_empty()), "{outcome:?}");
}

#[tokio::test]
async fn nor_by_this_machines_clock_against_the_nodes_peers() {
    let beside = node(|request, body| match request.contains("/v1/status") {
        true => status(now_ms(), "-10800000"),
        false => accept(body),
    });
    let outcome = Network::new([beside.await]).with_patience(Duration::ZERO).submit(&[], b"payment").await;
    assert!(matches!(&outcome, Err(SubmitError::Unconfirmed { sent, .. }) if sent.is_empty()), "{outcome:?}");
}

#[tokio::test]
async fn a_refused_token_is_not_final_once_a_node_may_have_taken_the_payment() {
    for (first_status, is_final) in [(401, true), (502, false)] {
        let count = AtomicUsize::new(0);
        let node = node(move |_, _| reply(if count.fetch_add(1, SeqCst) == 0 { first_status } else { 401 }, ""));
        let network = Network::new([node.await]);
        let outcome = network.submit_transaction(&payment(0)).await;
        assert!(matches!(&outcome, Err(SubmitError::Unconfirmed { why, .. }) if why.is_final() == is_final));
        assert!(!network.confirm_relay(&payment(0)).await.unwrap_err().is_final());
    }
}

/// Its node says that it is behind, and gives the first payment all the same.
fn stream_of_a_node_that_is_behind() -> Vec<u8> {
    let head = "HTTP/1.1 200 Scripted\r\n\r\n";
    let lines = stream(&[payment(0)]).split_off(head.len());
    [head.as_bytes(), b"{\"cursor\":\"c\",\"behind\":true,\"partial\":true,\"overdue\":true}\n", &lines].concat()
}

#[tokio::test]
async fn a_follower_leaves_a_node_that_says_that_it_is_behind_though_its_address_is_ready() {
    let count = AtomicUsize::new(0);
    let balancer = node(move |request, _| match request.contains("/readyz") {
        true => reply(200, ""),
        false if count.fetch_add(1, SeqCst) < 2 => stream_of_a_node_that_is_behind(),
        false => stream(&[payment(0), payment(1)]),
    });
    let mut follower = Network::new([balancer.await]).follow(FollowOptions::default());
    assert_eq!(follower.next().await.unwrap().unwrap().len(), 1);
    assert!(follower.may_have_missed());
    // Silence alone would take twice 25 s.
    let next = timeout(Duration::from_secs(40), follower.next()).await.unwrap().unwrap().unwrap();
    assert_eq!(next[0].id, *payment(1).id());
}

#[tokio::test]
async fn now_is_when_the_follower_was_made_though_its_first_node_is_slow_to_fail() {
    let failing = node(|_, _| {
        std::thread::sleep(Duration::from_millis(300));
        reply(502, "")
    });
    // Behind a load balancer the status may be of another clock, and a gateway may keep it private.
    let began = std::time::Instant::now();
    let sound = node(move |request, _| {
        let ago_ms = request.split_once("from=now-").and_then(|(_, rest)| rest.split(['&', ' ']).next()?.parse().ok());
        if ago_ms.is_some_and(|it| (300..=2 * began.elapsed().as_millis()).contains(&it)) {
            stream(&[payment(0)])
        } else {
            reply(403, "")
        }
    });
    let network = Network::new([failing.await, sound.await]).with_patience(Duration::ZERO);
    network.follow(FollowOptions { from: Start::Now, ..FollowOptions::default() }).next().await.unwrap();
}

#[tokio::test]
async fn and_so_ago_counts_from_then() {
    let began = std::time::Instant::now();
    let sound = node(move |request, _| {
        let ago_ms = request.split_once("from=now-").and_then(|(_, rest)| rest.split(['&', ' ']).next()?.parse().ok());
        let is_right = ago_ms.is_some_and(|it| (60_150..=60_000 + (2 * began.elapsed()).as_millis()).contains(&it));
        stream(&[payment(if is_right { 0 } else { 1 })])
    });
    let options = FollowOptions { from: Start::Ago(60_000), ..FollowOptions::default() };
    let mut follower = Network::new([sound.await]).follow(options);
    tokio::time::sleep(Duration::from_millis(150)).await;
    assert_eq!(follower.next().await.unwrap().unwrap()[0].id, *payment(0).id());
}

#[tokio::test]
async fn what_the_answer_shows_to_be_earlier_is_left_out_but_nothing_after_the_start() {
    let began = std::time::Instant::now();
    let early = node(|_, _| {
        // The node's clock is set back before the last.
        let lines = [(0, 1000), (1, 100_000), (2, 2000)].map(|(number, time_ms)| {
            format!("{{\"cursor\":\"c\",\"id\":\"{}\",\"admitted_at_ms\":{time_ms}}}\n", payment(number).id())
        });
        format!("HTTP/1.1 200 Scripted\r\ntidewire-time-ms: 100000\r\n\r\n{}", lines.concat()).into()
    });
    let mut follower = Network::new([early.await]).follow(FollowOptions { from: Start::Now, ..Default::default() });
    let given = Vec::from_iter(follower.next().await.unwrap().unwrap().iter().map(|it| it.id));
    assert_eq!(given, [*payment(1).id(), *payment(2).id()], "after {:?}", began.elapsed());
}

#[tokio::test]
async fn nothing_is_skipped_if_each_request_is_slow_to_reach_it() {
    nothing_is_skipped_if_each_request_takes(Duration::from_millis(1100)).await;
}

#[tokio::test]
async fn or_only_a_little_slow() {
    nothing_is_skipped_if_each_request_takes(Duration::from_millis(40)).await;
}

async fn nothing_is_skipped_if_each_request_takes(way: Duration) {
    let (began, asked) = (std::time::Instant::now(), Arc::new(AtomicUsize::new(0)));
    let skipped_ms = asked.clone();
    let distant = node(move |request, _| {
        std::thread::sleep(way);
        let ago_ms = request.split_once("from=now-").and_then(|(_, rest)| rest.split(['&', ' ']).next()?.parse().ok());
        skipped_ms.store((began.elapsed().as_millis() as usize).saturating_sub(ago_ms.unwrap_or(0)), SeqCst);
        stream(&[payment(0)])
    });
    let mut follower =
        Network::new([distant.await]).follow(FollowOptions { from: Start::Now, ..FollowOptions::default() });
    let made_ms = began.elapsed().as_millis() as usize + 2;
    follower.next().await.unwrap();
    assert!(asked.load(SeqCst) <= made_ms);
}

#[tokio::test]
async fn a_gateway_that_fails_every_other_request_says_nothing_against_its_node() {
    for failure in [reply(502, ""), b"no HTTP\r\n\r\n".to_vec()] {
        let gateway = node(move |request, _| match request {
            _ if request.contains("/v1/transactions/") => not_held(),
            _ if request.contains("/v1/admissions?") => reply(200, "{\"cursor\":\"c\"}\n"),
            _ => failure.clone(),
        });
        let network = Network::new([gateway.await]).with_patience(Duration::ZERO);
        assert_eq!(network.transaction(payment(0).id()).await.unwrap(), None);
        let mut listing = network.follow(FollowOptions { stop_at_end: true, ..FollowOptions::default() });
        assert_eq!(listing.next().await.unwrap(), None);
    }
}

#[tokio::test]
async fn a_gateway_that_refuses_to_say_whether_its_node_is_ready_does_not_end_a_quiet_stream() {
    let asked = Arc::new(AtomicUsize::new(0));
    let count = asked.clone();
    let gateway = node(move |request, _| match request.contains("/readyz") {
        true => (count.fetch_add(1, SeqCst), reply(403, "")).1,
        false if request.contains("/v1/status") => reply(403, ""),
        false => [&stream(&[])[..], b"{\"cursor\":\"c\"}\n"].concat(),
    });
    let mut follower = Network::new([gateway.await]).follow(FollowOptions::default());
    while asked.load(SeqCst) < 3 {
        assert!(timeout(Duration::from_millis(100), follower.next()).await.is_err());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_large_payment_has_longer_than_a_small_one_to_get_through() {
    let slow = node(|_, body| {
        tokio::task::block_in_place(|| std::thread::sleep(Duration::from_millis(5500)));
        accept(body)
    });
    let (network, large) = (Network::new([slow.await]), Transaction::new(1, &[], &[0; 65_000]).unwrap());
    network.with_patience(Duration::ZERO).submit_transaction(&large).await.unwrap();
}

#[tokio::test]
async fn a_follower_leaves_a_partial_node_that_freezes_without_waiting_for_its_heartbeats() {
    let partial = |payments: &[Transaction]| [&stream(payments)[..], b"{\"cursor\":\"c\",\"partial\":true}\n"].concat();
    let frozen = node(move |request, _| if request.contains("/readyz") { Vec::new() } else { partial(&[]) }).await;
    let other = node(move |_, _| partial(&[payment(0)])).await;
    let mut follower = Network::new([frozen, other]).follow(FollowOptions::default());
    // Silence alone would take 25 s.
    assert!(timeout(Duration::from_secs(24), follower.next()).await.unwrap().is_ok());
}

/// The release before this one refuses the parameter, with an answer that would otherwise mean that the payment is invalid.
#[tokio::test]
async fn a_node_that_does_not_know_wait_for_parents_is_asked_without_it() {
    let refusals = Arc::new(AtomicUsize::new(0));
    let count = refusals.clone();
    let previous = node(move |request, body| match request.contains("wait_for_parents") {
        true => {
            count.fetch_add(1, SeqCst);
            reply(
                400,
                r#"{"code":"invalid","detail":"there is no parameter `wait_for_parents`; this request takes until"}"#,
            )
        }
        false => accept(body),
    });
    let (network, (queue, input)) = (Network::new([previous.await]), tokio::sync::mpsc::channel(1));
    let pay = async move {
        for serial in 0..3 {
            let (answered, answer) = tokio::sync::oneshot::channel();
            let child = Transaction::new(1, &[*payment(0).id()], &[serial]).unwrap();
            let reply = move |outcome: Result<Receipt, SubmitError>| _ = answered.send(outcome);
            assert!(queue.send((Submission::Whole(child.clone()), reply)).await.is_ok());
            assert_eq!(answer.await.unwrap().unwrap().transaction, child);
        }
    };
    tokio::join!(pay, network.submit_all(input, SubmitOptions { until_relayed: false, wait_for_parents: false }));
    assert_eq!(refusals.load(SeqCst), 1);
}

/// It finds each stamp too old at first sight of a payment, and accepts any other.
async fn node_that_wants_a_new_envelope() -> Client {
    let first = std::sync::OnceLock::new();
    node(move |request, body| match request.contains("/v1/status") {
        true => status(now_ms() + 1000, "0"),
        false if *first.get_or_init(|| body.clone()) != body => accept(body),
        false => reply(422, format!(r#"{{"code":"clock","time_ms":{}}}"#, now_ms() + 1000)),
    })
    .await
}

#[tokio::test]
async fn a_payment_is_wrapped_anew_only_if_no_node_can_hold_it() {
    let busy = |rest| reply(503, format!(r#"{{"code":"busy",{rest}}}"#));
    for (answer, may_hold) in [
        (b"no HTTP\r\n\r\n".to_vec(), true),
        (reply(502, ""), true),
        (busy(r#""detail":"the disk at clock.example is slow""#), true),
        (busy(r#""detail":"","cause":"clock_refuted""#), false),
        (reply(401, ""), false),
    ] {
        let words = String::from_utf8_lossy(&answer).into_owned();
        let first =
            node(move |request, _| if request.contains("/v1/status") { status(now_ms(), "0") } else { answer.clone() });
        let network = Network::new([first.await, node_that_wants_a_new_envelope().await]);
        match network
            .with_patience(if may_hold { Duration::from_secs(2) } else { DEADLINE })
            .submit(&[], b"payment")
            .await
        {
            Err(SubmitError::Unconfirmed { sent, why }) => {
                assert!(may_hold && sent.len() == 1 && why.is_outdated(), "{words}")
            }
            outcome => assert!(!may_hold && outcome.unwrap().superseded.len() == 1, "{words}"),
        }
    }
}

/// The `clock` may be the answer of another node, which the first has not reached yet.
#[tokio::test]
async fn a_later_clock_from_the_same_address_does_not_show_that_a_busy_node_has_stored_nothing() {
    let check = async |cause: &'static str, may_hold: bool| {
        let first = std::sync::OnceLock::new();
        let balancer = node(move |request, body| match request.contains("/v1/status") {
            true => status(now_ms(), "0"),
            false if first.set(body.clone()).is_ok() => reply(503, format!(r#"{{"code":"busy","detail":""{cause}}}"#)),
            false if first.get() == Some(&body) => reply(422, format!(r#"{{"code":"clock","time_ms":{}}}"#, now_ms())),
            false => accept(body),
        });
        match Network::new([balancer.await]).with_patience(DEADLINE).submit(&[], b"payment").await {
            Err(SubmitError::Unconfirmed { sent, why }) => {
                assert!(may_hold && sent.len() == 1 && why.is_outdated(), "{cause}: {why}")
            }
            outcome => assert!(!may_hold && outcome.unwrap().superseded.len() == 1, "wrapped anew after busy{cause}"),
        }
    };
    tokio::join!(
        check("", true),
        check(r#","cause":"of_a_later_release""#, true),
        check(r#","cause":"not_stored""#, false),
        check(r#","cause":"may_be_repeat""#, false),
    );
}

/// T235
#[tokio::test]
async fn an_outdated_payload_does_not_end_the_queue() {
    let first = std::sync::OnceLock::new();
    let paused = node(move |request, body| match request.contains("/v1/status") {
        true => status(now_ms(), "0"),
        false if first.set(body.clone()).is_ok() => reply(502, ""),
        false if first.get() == Some(&body) => reply(422, format!(r#"{{"code":"clock","time_ms":{}}}"#, now_ms())),
        false => accept(body),
    });
    let (network, (queue, input)) = (Network::new([paused.await]), tokio::sync::mpsc::channel(1));
    let pay = async move {
        for is_accepted in [false, true] {
            let (answered, answer) = tokio::sync::oneshot::channel();
            let reply = move |outcome: Result<Receipt, SubmitError>| _ = answered.send(outcome);
            let payload = Submission::Payload { parents: Vec::new(), payload: b"payment".into() };
            assert!(queue.send((payload, reply)).await.is_ok());
            assert_eq!(answer.await.unwrap().is_ok(), is_accepted);
        }
    };
    tokio::join!(pay, network.submit_all(input, SubmitOptions { until_relayed: false, wait_for_parents: true }));
}

/// A binary stream begins with a mark, for which its node needs no disk.
#[tokio::test]
async fn a_follower_leaves_a_node_whose_streams_only_begin() {
    let hung = node(|request, _| match request.contains("/readyz") {
        true => reply(200, ""),
        false => [&stream(&[])[..], b"{\"cursor\":\"c\"}\n"].concat(),
    });
    let sound = node(|_, _| stream(&[payment(0)]));
    let mut follower = Network::new([hung.await, sound.await]).follow(FollowOptions::default());
    assert_eq!(next_in_haste(&mut follower).await, [*payment(0).id()]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_large_set_of_keys_has_time_to_get_through() {
    let slow = node(|_, _| {
        tokio::task::block_in_place(|| std::thread::sleep(Duration::from_millis(5500)));
        stream(&[payment(0)])
    });
    let options = FollowOptions { keys: Some(vec![vec![0; 32]; 100_000].into()), ..FollowOptions::default() };
    Network::new([slow.await]).with_patience(Duration::ZERO).follow(options).next().await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_has_a_long_lookup() {
    let slow = node(|_, _| {
        tokio::task::block_in_place(|| std::thread::sleep(Duration::from_millis(15_500)));
        let results = vec![format!(r#"{{"id":"{}","state":"held"}}"#, payment(0).id()); 1000];
        reply(200, format!(r#"{{"results":[{}]}}"#, results.join(",")))
    });
    Network::new([slow.await]).with_patience(Duration::ZERO).look_up(&[*payment(0).id(); 1000], false).await.unwrap();
}
