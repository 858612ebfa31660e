//! Many submissions in one request.

use serde_json::Value;
use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::time::Duration;
use tidewire_node::{Config, CustomerConfig, Limit, Scope};
use tidewire_transaction::Transaction;

use crate::harness::{Health, TestNode, eventually, framed, payment};

const TOKEN: &str = "the-secret-token-of-a-gateway";

struct Stream {
    socket: BufReader<TcpStream>,
    /// What has been read of the answer's body, and not yet taken.
    text: String,
}

impl Stream {
    fn open(node: &TestNode, query: &str) -> Self {
        let mut socket = BufReader::new(TcpStream::connect(node.node.api_address()).unwrap());
        socket.get_ref().set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let head = format!("Host: localhost\r\nAuthorization: Bearer {TOKEN}\r\nTransfer-Encoding: chunked");
        write!(socket.get_mut(), "POST /v1/submissions{query} HTTP/1.1\r\n{head}\r\n\r\n").unwrap();
        let head = Vec::from_iter(socket.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty()));
        assert_eq!(head[0], "HTTP/1.1 200 OK");
        Self { socket, text: String::new() }
    }

    /// No bytes end the request.
    fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.socket.get_mut().write_all(&[format!("{:x}\r\n", bytes.len()).as_bytes(), bytes, b"\r\n"].concat())
    }

    fn submit(&mut self, transactions: &[Transaction]) {
        self.send(&Vec::from_iter(transactions.iter().flat_map(framed))).unwrap();
    }

    /// An empty line is null. The answer must end in order.
    fn next(&mut self) -> Option<Value> {
        while !self.text.contains('\n') {
            let size = self.socket.by_ref().lines().map(Result::unwrap).find(|line| !line.is_empty()).unwrap();
            let size = Some(u64::from_str_radix(&size, 16).unwrap()).filter(|&size| size > 0)?;
            self.socket.by_ref().take(size).read_to_string(&mut self.text).unwrap();
        }
        let line = String::from_iter(self.text.drain(..=self.text.find('\n')?));
        Some(if line == "\n" { Value::Null } else { serde_json::from_str(&line).unwrap() })
    }

    /// The next so many, by index.
    fn answers(&mut self, count: usize) -> BTreeMap<usize, Value> {
        let lines = (0..count).map(|_| self.next().unwrap());
        let answers = BTreeMap::from_iter(lines.map(|it| (it["index"].as_u64().expect("it has ended") as usize, it)));
        assert_eq!(answers.len(), count, "one is answered twice");
        answers
    }
}

fn chain(length: usize) -> Vec<Transaction> {
    let child = |parent: &Transaction| Transaction::new(parent.id().created_ms, &[*parent.id()], &[0; 300]).ok();
    std::iter::successors(Some(payment(8)), child).take(length).collect()
}

fn is_ok_for(answer: &Value, transaction: &Transaction) -> bool {
    answer["code"] == "accepted" && answer["id"] == transaction.id().to_string()
}

fn with_customer(limits: &[(Limit, u64)]) -> TestNode {
    let limits = limits.iter().map(|&(limit, most)| (limit, most.try_into().unwrap())).collect();
    let tokens = vec![TOKEN.parse().unwrap()];
    let customer = CustomerConfig { name: "gateway".into(), tokens, scopes: vec![Scope::Submit], limits };
    TestNode::start(|config| (config.customers, config.listen) = (Some(vec![customer]), None))
}

#[test]
fn a_chain_is_judged_in_its_order_and_answered_while_the_request_lasts() {
    let (node, chain) = (TestNode::start(|_| {}), chain(3000));
    let mut stream = Stream::open(&node, "?wait_for_parents=false");
    stream.send(&[0; 4]).unwrap();
    assert_eq!(stream.next(), Some(Value::Null));
    let bytes = Vec::from_iter(b"\0\0\0\x03bad".iter().copied().chain(chain.iter().flat_map(framed)));
    bytes.chunks(7001).for_each(|piece| stream.send(piece).unwrap());
    let answers = stream.answers(1 + chain.len());
    assert_eq!(answers[&0]["code"], "invalid");
    assert_eq!((1..).zip(&chain).find(|(index, sent)| !is_ok_for(&answers[index], sent)), None);
    stream.send(b"").unwrap();
    assert_eq!(stream.next(), None);
}

/// They are more than may wait in requests of their own, and than the stream's window holds.
#[test]
fn early_children_hold_up_no_other_answer_and_follow_once_their_gap_is_sent() {
    let (node, chain, other) = (TestNode::start(|_| {}), chain(15_001), payment(8));
    let mut stream = Stream::open(&node, "");
    stream
        .send(&[b"\0\0\0\x03bad".into(), chain[1..].iter().flat_map(framed).collect(), framed(&other)].concat())
        .unwrap();
    let answers = stream.answers(2);
    assert!(answers[&0]["code"] == "invalid" && is_ok_for(&answers[&15_001], &other), "{answers:?}");
    stream.submit(&chain[..1]);
    let answers = stream.answers(chain.len());
    assert!(is_ok_for(&answers[&15_002], &chain[0]));
    assert_eq!((1..chain.len()).map(|at| &answers[&at]).zip(&chain[1..]).find(|(it, sent)| !is_ok_for(it, sent)), None);
}

#[test]
fn a_client_that_reads_no_answers_is_read_no_further_and_holds_up_nobody() {
    let node = TestNode::start(|_| {});
    let (mut stream, stale) =
        (Stream::open(&node, ""), framed(&Transaction::new(0, &[], &[0; 300]).unwrap()).repeat(1000));
    stream.socket.get_ref().set_write_timeout(Some(Duration::from_secs(2))).unwrap();
    let sent = (0..1000).take_while(|_| stream.send(&stale).is_ok()).count();
    assert!(sent < 500, "{sent} thousand were read");
    eventually("another is served", || node.submit(&payment(100)) == "accepted");
    assert_eq!(stream.answers(1000).len(), 1000);
}

#[test]
fn a_wrong_parameter_is_refused_before_a_stream_begins() {
    let (node, sent) = (TestNode::start(|_| {}), payment(8));
    for query in ["until=later", "wait_for_parents=maybe", "untill=relayed"] {
        assert_eq!(node.request("POST", &format!("/v1/submissions?{query}"), &framed(&sent)).0, 400, "{query}");
    }
    assert_eq!(node.json("GET", "/v1/status", b"")["transactions"], 0);
}

#[test]
fn broken_framing_ends_a_stream_once_all_before_it_is_answered() {
    let node = TestNode::start(|_| {});
    for (rest, status) in [(&b"\0\x01\0\x01 and so on"[..], 413), (b"\0\0\0\x09short", 400), (b"\0", 400)] {
        let (mut stream, first) = (Stream::open(&node, ""), payment(65_526));
        stream.send(&[&framed(&first), rest].concat()).unwrap();
        stream.send(b"").unwrap();
        assert!(is_ok_for(&stream.answers(1)[&0], &first));
        let last = stream.next().unwrap();
        assert!(last["code"] == "invalid" && last["status"] == status && last.get("index").is_none(), "{last}");
        assert_eq!(stream.next(), None);
    }
}

#[test]
fn no_line_says_accepted_without_a_sync_even_of_an_early_child() {
    let (node, chain) = (TestNode::start(|_| {}), chain(2));
    let mut stream = Stream::open(&node, "");
    stream.submit(&[chain[1].clone(), payment(8)]);
    assert_eq!(stream.answers(1)[&1]["code"], "accepted");
    node.faults.set_disk(Health::SyncsHang);
    stream.submit(&chain[..1]);
    assert!(stream.answers(2).values().all(|it| it["code"] == "busy" && it.get("cause").is_none()));
    node.faults.set_disk(Health::Sound);
}

#[test]
fn each_line_says_whether_a_peer_has_it() {
    let (listener, chain) = (TestNode::start(|_| {}), chain(3));
    let node = listener.start_dialler(None);
    let mut stream = Stream::open(&node, "?until=relayed");
    stream.submit(&[&chain[2..], &chain[..1]].concat());
    assert_eq!(stream.answers(1)[&1]["relayed"], true);
    stream.submit(&chain[1..2]);
    assert!(stream.answers(2).values().all(|it| it["relayed"] == true) && listener.holds(&chain[2]));
}

#[test]
fn a_stop_answers_the_early_children_and_says_that_the_rest_is_not_stored() {
    let node = TestNode::start(|_| {});
    let mut stream = Stream::open(&node, "");
    stream.submit(&[chain(2).remove(1), payment(8)]);
    assert_eq!(stream.answers(1)[&1]["code"], "accepted");
    node.node.stop().unwrap();
    assert_eq!(stream.answers(1)[&0]["code"], "busy");
    let last = stream.next().unwrap();
    assert!(last["cause"] == "not_stored" && last.get("index").is_none(), "{last}");
    assert_eq!(stream.next(), None);
}

#[test]
fn a_stream_is_held_to_its_customers_limit_and_ends_with_its_token() {
    let node = with_customer(&[(Limit::TransactionsPerSecond, 10)]);
    let mut stream = Stream::open(&node, "");
    stream.submit(&[(); 50].map(|()| payment(8)));
    let answers = stream.answers(50);
    assert!(answers[&0]["code"] == "accepted" && answers.values().filter(|it| it["status"] == 429).count() >= 30);
    node.node.reload(&Config { customers: Some(Vec::new()), ..node.config.clone() }).unwrap();
    stream.submit(&[payment(8)]);
    assert_eq!([stream.next().map(|last| last["code"].clone()), stream.next()], [Some("unauthorized".into()), None]);
}
