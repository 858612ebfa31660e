//! What only the library can do, and no command: many payments of both kinds in one queue, and many endorsements in one call.

mod scripted;

use scripted::{Connection, now_ms, ok_for, reply, serve, take_frames};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tidewire_client::grants::{self, keys};
use tidewire_client::{
    Client, EndorseError, Network, Payment, Sponsor, Submission, SubmitOptions, Transaction, TransactionId, Wallet,
};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt};

/// Returns the IDs of those that have a receipt.
async fn submit_all(address: &str, submissions: Vec<Submission>) -> Vec<TransactionId> {
    let (network, ids) = (Network::new([Client::new(address).unwrap()]), Mutex::new(Vec::new()));
    let (queue, input) = tokio::sync::mpsc::channel(submissions.len());
    for submission in submissions {
        let note = |outcome: Result<tidewire_client::Receipt, _>| ids.lock().unwrap().extend(outcome.map(|it| it.id));
        assert!(queue.try_send((submission, note)).is_ok());
    }
    drop(queue);
    network.submit_all(input, SubmitOptions::default()).await;
    ids.into_inner().unwrap()
}

/// Tells the time, or accepts all. Returns what it has accepted.
async fn serve_soundly(head: &str, mut body: Vec<u8>, stream: Connection) -> Vec<Vec<u8>> {
    let status = format!(r#"{{"time_ms":{},"transactions":0,"peers":{{"outbound":0,"inbound":0}}}}"#, now_ms());
    let (answer, members) = if head.contains("/v1/batches") {
        let members = take_frames(&mut body);
        let results = Vec::from_iter(members.iter().map(|it| format!("{{{}}}", ok_for(it)))).join(",");
        (format!(r#"{{"results":[{results}]}}"#), members)
    } else if head.contains("/v1/transactions") {
        (format!("{{{}}}", ok_for(&body)), vec![body])
    } else {
        (status, Vec::new())
    };
    reply(stream, 200, &answer).await;
    members
}

/// W1402.
#[tokio::test]
async fn only_payloads_go_with_the_tag_though_whole_ones_come_between() {
    let requests = Arc::new(Mutex::new(Vec::new()));
    let noted = requests.clone();
    let address = serve(move |head, body, stream| {
        let (has_own, has_whole) = (body.windows(3).any(|it| it == b"own"), body.windows(5).any(|it| it == b"whole"));
        noted.lock().unwrap().extend((has_own || has_whole).then(|| (head.contains("-submitter"), has_own, has_whole)));
        async move { serve_soundly(&head, body, stream).await.is_empty().then_some(()) }
    });
    let pair = |number| {
        let own = Submission::Payload { parents: Vec::new(), payload: b"own".into() };
        [own, Submission::Whole(Transaction::new(number, &[], b"whole").unwrap())]
    };
    assert_eq!(submit_all(&address.await, (0..100).flat_map(pair).collect()).await.len(), 200);
    assert_eq!(*requests.lock().unwrap(), [(false, false, true), (true, true, false)]);
}

/// Of batches of eight, it leaves the third unanswered, accepts the fourth, and ends with 401. It notes the fourth.
async fn refuse_amid_a_stream(mut stream: Connection, fourth: &Mutex<Vec<TransactionId>>) -> Option<()> {
    stream.write_all(b"HTTP/1.1 200 Scripted\r\n\r\n").await.ok()?;
    let (mut bytes, mut index) = (Vec::new(), 0);
    while index < 32 {
        let mut size = String::new();
        stream.read_line(&mut size).await.ok()?;
        let mut chunk = vec![0; usize::from_str_radix(size.trim(), 16).ok()? + 2];
        stream.read_exact(&mut chunk).await.ok()?;
        bytes.extend(&chunk[..chunk.len() - 2]);
        for frame in take_frames(&mut bytes) {
            if frame.is_empty() {
                stream.write_all(b"\n").await.ok()?;
                continue;
            } else if index < 16 || (24..32).contains(&index) {
                stream.write_all(format!("{{\"index\":{index},{}}}\n", ok_for(&frame)).as_bytes()).await.ok()?;
                fourth.lock().unwrap().extend((index >= 24).then(|| *Transaction::parse(frame.into()).unwrap().id()));
            }
            index += 1;
        }
    }
    stream.write_all(b"{\"code\":\"unauthorized\",\"status\":401,\"detail\":\"\"}\n").await.ok()?;
    stream.read_to_end(&mut bytes).await.ok().map(drop)
}

/// W1415.
#[tokio::test]
async fn a_batch_keeps_its_oks_though_an_earlier_one_is_refused() {
    let fourth = Arc::new(Mutex::new(Vec::new()));
    let noted = fourth.clone();
    let address = serve(move |head, body, stream| {
        let (fourth, is_refusing) = (noted.clone(), !noted.lock().unwrap().is_empty());
        async move {
            match head.contains("/v1/submissions") {
                _ if is_refusing => reply(stream, 401, "").await,
                true => refuse_amid_a_stream(stream, &fourth).await,
                false => serve_soundly(&head, body, stream).await.is_empty().then_some(()),
            }
        }
    });
    let large = |number| Submission::Whole(Transaction::new(number, &[], &[0; 60_000]).unwrap());
    let (ids, fourth) = (submit_all(&address.await, (0..500).map(large).collect()).await, fourth.lock().unwrap());
    assert!(fourth.len() == 8 && fourth.iter().all(|id| ids.contains(id)));
}

/// Its sponsor takes so long for a request, endorses one draft of every second, and has the others wait.
async fn wallet_whose_sponsor_takes(time: Duration) -> Wallet {
    let secret = keys::parse_secret(&format!("{}{}", keys::SECRET_LABEL, "07".repeat(32))).unwrap();
    let network = grants::Network::new("trial", keys::public(&secret)).unwrap();
    let (id, has_endorsed) = (data_encoding::HEXLOWER.encode(network.id()), AtomicBool::new(false));
    let address = serve(move |head, mut body, stream| {
        let (time_ms, limit) = (now_ms(), r#"{"code":"limit","wait_ms":100}"#.to_owned());
        let mut results = vec![limit; take_frames(&mut body).len()];
        if head.starts_with("POST") && !has_endorsed.fetch_xor(true, SeqCst) {
            results[0] = format!(r#"{{"code":"endorsed","tail":"{}"}}"#, "00".repeat(grants::TAIL_SIZE));
        }
        let status = format!(r#""key":"{id}","network_id":"{id}","max_clock_error_ms":2000"#);
        let answer = format!(r#"{{{status},"time_ms":{time_ms},"results":[{}]}}"#, results.join(","));
        async move {
            tokio::time::sleep(time * u32::from(head.starts_with("POST"))).await;
            reply(stream, 200, &answer).await
        }
    });
    Wallet::new(network, secret, [Sponsor::new(&address.await).unwrap()])
}

/// N1423.
#[tokio::test]
async fn a_large_request_has_time_to_reach_its_sponsor() {
    let wallet = wallet_whose_sponsor_takes(Duration::from_secs(6)).await.with_patience(Duration::ZERO);
    wallet.endorse(Payment { parents: &[], terms: &[0; 60_000] }).await.unwrap();
}

/// N1407.
#[tokio::test]
async fn a_payroll_returns_before_its_first_payments_are_old() {
    let wallet = wallet_whose_sponsor_takes(Duration::ZERO).await;
    let payroll = wallet.endorse_all(&[Payment { parents: &[], terms: b"wages" }; 900]);
    let results = tokio::time::timeout(Duration::from_secs(30), payroll).await.unwrap();
    assert!(results[0].is_ok() && matches!(results[899], Err(EndorseError::Unavailable(_))));
}

/// H1783.
#[tokio::test]
async fn a_stream_whose_ping_gets_no_answer_fails_to_open() {
    let address = serve(|_, _, mut stream: Connection| async move {
        stream.write_all(b"HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n").await.ok()?;
        std::future::pending().await
    });
    let client = Client::new(&address.await).unwrap();
    let opening = tokio::time::timeout(Duration::from_secs(30), client.open_stream(SubmitOptions::default()));
    opening.await.unwrap().unwrap_err();
}
