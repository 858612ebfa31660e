//! The client against canned replies, wrong ones above all, which no real node would give.

use std::time::Duration;
use tidewire_client::{AdmissionsQuery, Answer, Client, Error, Network, Readiness};
use tidewire_transaction::Transaction;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

/// A client whose node gives one reply, with each part of the body in a chunk of its own.
async fn client(status: u16, parts: &[&str]) -> Client {
    let chunks: String = parts.iter().map(|part| format!("{:x}\r\n{part}\r\n", part.len())).collect();
    let reply = format!("HTTP/1.1 {status} Canned\r\ntransfer-encoding: chunked\r\n\r\n{chunks}0\r\n\r\n");
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&listener.local_addr().unwrap().to_string()).unwrap();
    tokio::spawn(async move {
        let (mut stream, _) = listener.accept().await?;
        stream.read_u8().await?;
        stream.write_all(reply.as_bytes()).await?;
        stream.read_to_end(&mut Vec::new()).await
    });
    client
}

fn transaction() -> Transaction {
    Transaction::new(1, &[], b"payment").unwrap()
}

#[tokio::test]
async fn a_batch_gets_one_answer_for_each_member_or_an_error() {
    let (batch, id) = ([transaction(), transaction()], *transaction().id());
    let accepted = format!(r#"{{"code":"accepted","id":"{id}","expires_at_ms":9}}"#);
    let both = format!(r#"{{"results":[{accepted},{{"code":"missing_parents","missing":["{id}"],"detail":""}}]}}"#);
    let answers = client(200, &[&both]).await.submit_batch(&batch).await.unwrap();
    assert_eq!(
        answers,
        [Answer::Accepted { id, expires_at_ms: 9, relayed: None }, Answer::MissingParents { missing: vec![id] }]
    );

    let busy = client(503, &[r#"{"code":"busy","detail":"full"}"#]).await.submit_batch(&batch).await.unwrap();
    assert_eq!(busy, vec![Answer::Busy { detail: "full".into() }; 2]);
    for (status, body) in [(200, r#"{"results":[]}"#), (500, &accepted)] {
        assert!(matches!(client(status, &[body]).await.submit_batch(&batch).await, Err(Error::Malformed(_))));
    }
}

#[tokio::test]
async fn refusals_are_explained_and_wrong_bytes_are_not_passed_on() {
    let id = *transaction().id();
    let not_held = format!(r#"{{"code":"not_found","id":"{id}","detail":""}}"#);
    assert_eq!(client(404, &[&not_held]).await.transaction(&id).await.unwrap(), None);
    assert!(matches!(
        client(200, &["\x01\0\0\0\0\0\0\0\x01\0other"]).await.transaction(&id).await,
        Err(Error::Malformed(_))
    ));
    let readiness = client(503, &[r#"{"detail":"no peers"}"#]).await.readiness().await.unwrap();
    assert_eq!(readiness, Readiness::NotReady("no peers".into()));
    let error = client(502, &["bad gateway"]).await.submit(&transaction()).await.unwrap_err();
    assert_eq!(error.to_string(), "the node answered 502: bad gateway");
}

#[tokio::test]
async fn admissions_survive_being_split_but_not_being_cut_short() {
    let line =
        format!("{{\"cursor\":\"c\",\"id\":\"{}\",\"admitted_at_ms\":5,\"body\":\"aGk=\"}}\n", transaction().id());
    let (head, tail) = line.split_at(30);
    let client = client(200, &[head, &format!("{tail}{line}{head}")]).await;
    let (mut stream, mut seen) = (client.admissions(&AdmissionsQuery::default()).await.unwrap(), Vec::new());
    let end = loop {
        match stream.next().await {
            Ok(Some(admissions)) => seen.extend(admissions.into_iter().map(|it| (it.id, it.body))),
            end => break end,
        }
    };
    assert_eq!(seen, vec![(*transaction().id(), Some("hi".into())); 2]);
    assert!(matches!(end, Err(Error::Malformed(_))));
}

#[tokio::test]
async fn only_a_nodes_404_about_the_transaction_means_that_it_is_not_held() {
    let id = *transaction().id();
    let of_this = format!(r#"{{"code":"not_found","id":"{id}","detail":""}}"#);
    assert_eq!(client(404, &[&of_this]).await.transaction(&id).await.unwrap(), None);

    let of_another = format!(r#"{{"code":"not_found","id":"{}","detail":""}}"#, "0".repeat(80));
    for (status, body) in [
        (404, "<h1>No route</h1>"),
        (404, "{}"),
        (404, r#"{"code":"not_found","detail":"there is nothing at /v1/v1/transactions"}"#),
        (404, &of_another),
        (503, r#"{"code":"not_ready","detail":"this node has not caught up"}"#),
    ] {
        let network = Network::new([client(status, &[body]).await]).with_patience(Duration::ZERO);
        assert!(network.transaction(&id).await.is_err_and(|why| !why.is_final()), "{body}");
    }
}
