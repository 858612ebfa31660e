//! Readers get the same answers while the memory for those is short.

use data_encoding::BASE64;
use serde_json::Value;
use socket2::{Domain, Socket, Type};
use std::io::Write;
use std::net::TcpStream;
use std::thread;
use tidewire_transaction::Transaction;

use crate::harness::{TestNode, answer, payment, room_for_a_crowd};

/// A client with a small window, whose answer has been asked for.
fn ask_slowly(node: &TestNode, path: &str) -> TcpStream {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    socket.set_tcp_mss(1400).unwrap();
    socket.connect(&node.node.api_address().into()).unwrap();
    let mut client = TcpStream::from(socket);
    write!(client, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
    client
}

fn values(text: &[u8]) -> Vec<Value> {
    serde_json::Deserializer::from_slice(text).into_iter().map(Result::unwrap).collect()
}

fn bodies(lines: &[Value]) -> Vec<Vec<u8>> {
    lines.iter().filter_map(|line| Some(BASE64.decode(line["body"].as_str()?.as_bytes()).unwrap())).collect()
}

fn by_pages(node: &TestNode, mut after: String) -> Vec<Vec<u8>> {
    let mut all = Vec::new();
    loop {
        let page = node.json("GET", &format!("/v1/admissions/page?bodies=true&after={after}"), b"");
        all.extend(bodies(page["admissions"].as_array().unwrap()));
        after = page["next"].as_str().unwrap().into();
        if page["more"] == false {
            return all;
        }
    }
}

fn by_frames(mut frames: &[u8]) -> Vec<Vec<u8>> {
    let mut all = Vec::new();
    while let Some((length, rest)) = frames.split_first_chunk() {
        let frame;
        (frame, frames) = rest.split_at(u32::from_be_bytes(*length) as usize);
        match frame[0] {
            1 => all.push(frame[49..].to_vec()),
            _ => assert!(values(&frame[1..])[0]["cursor"].is_string()),
        }
    }
    all
}

/// H1353. Those who read nothing are each at another large payment, and ask for three times the memory that there is.
#[test]
fn readers_of_large_payments_wait_for_memory_and_skip_nothing() {
    let (_room, node) = (room_for_a_crowd(), TestNode::start_alone(|_| {}));
    let sizes = std::iter::repeat_n(65_000, 1200).chain([65_526, 100, 3000, 20_000, 0, 65_000]);
    let payments = Vec::from_iter(sizes.map(payment));
    payments.iter().for_each(|payment| node.accept(payment));
    let listing = values(&node.request("GET", "/v1/admissions?follow=false", b"").1);
    let cursors = Vec::from_iter(listing[..1200].iter().map(|line| line["cursor"].as_str().unwrap()));
    let stall = |after| ask_slowly(&node, &format!("/v1/admissions?bodies=true&after={after}"));
    let _stalled = Vec::from_iter(cursors[..1190].iter().map(stall));

    let (after, wanted) = (cursors[1199], &payments[1200..]);
    let list = |format| {
        node.request("GET", &format!("/v1/admissions?follow=false&bodies=true&after={after}&format={format}"), b"").1
    };
    let get = |it: &Transaction| node.request("GET", &format!("/v1/transactions/{}", it.id()), b"").1;
    thread::scope(|scope| {
        let readers = [
            scope.spawn(|| bodies(&values(&list("json")))),
            scope.spawn(|| by_frames(&list("binary"))),
            scope.spawn(|| by_pages(&node, after.into())),
            scope.spawn(|| wanted.iter().map(get).collect()),
        ];
        for (number, reader) in readers.into_iter().enumerate() {
            assert!(reader.join().unwrap().iter().eq(wanted.iter().map(|it| &it.bytes()[..])), "reader {number}");
        }
    });
}

/// H1353. A copy for each would be over twice the memory that there is, and those who have yet to read would be hung up on.
#[test]
fn followers_of_one_large_payment_share_it() {
    let (_room, node, payment) = (room_for_a_crowd(), TestNode::start_alone(|_| {}), payment(65_526));
    node.accept(&payment);
    let follow = || {
        let client = ask_slowly(&node, "/v1/admissions?bodies=true&follow=false");
        client.peek(&mut [0]).unwrap();
        client
    };
    let mut followers = Vec::from_iter((0..900).map(|_| follow()));
    thread::sleep(std::time::Duration::from_millis(1500));
    followers.push(follow());
    for follower in followers {
        assert!(bodies(&values(&answer(follower).expect("it was hung up on").1)) == [payment.bytes().to_vec()]);
    }
}
