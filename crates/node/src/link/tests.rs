//! Links over real sockets, with the test in the place of the driver.

mod wide;

use super::*;
use std::time::Duration;
use tidewire_protocol::wire::{
    Announcement, Cell, Claim, Description, Held, Holding, Inquiry, Page, Pull, Reason, Step, Word,
};
use tidewire_protocol::{BodyBatch, Message, Salt, ShortId};
use tidewire_store::{Directory, Store};
use tidewire_transaction::{Slice, Transaction};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;

struct Bench {
    network: Network,
    news: mpsc::Receiver<News>,
    _store: (Store, tempfile::TempDir),
}

/// The far end of a link.
struct Peer {
    socket: TcpStream,
    sealer: frame::Sealer,
}

impl Bench {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let limits = tidewire_store::Config { max_size: 1 << 30, lifetime: Default::default() };
        let store = Store::open_on(Box::new(Directory::lock(folder.path()).unwrap()), limits, 0).unwrap();
        let (inbox, news) = mpsc::channel(crate::driver::INBOX_SIZE);
        let network = Network {
            identity: Identity::from_secret([2; 32]),
            proxy: None,
            source: None,
            bodies: store.reader(),
            reads: BlockingPool::at_most(1),
            lookups: Lookups::at_most(1),
            meter: Arc::default(),
            checker: None,
            owner: None,
            inbox,
            turns: relay_turns(),
            leisure: Leisure::default(),
            priorities: Default::default(),
            pace: Pace::set_on(&mut tokio::runtime::Builder::new_current_thread()),
            black_holes: Default::default(),
            junction: Junction::new(1024, true),
            workers: Workers::new(),
        };
        Self { network, news, _store: (store, folder) }
    }

    async fn link(&self, number: u64, is_outbound: bool) -> (Peer, Outbox) {
        let port = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(port.local_addr().unwrap()).await.unwrap();
        let (stream, (theirs, session)) = (port.accept().await.unwrap().0, handshake::tests::shake_hands().await);
        let (outbox, _) =
            self.network.open(LinkId(number), Channel { session, ip: None, stream, redial: None }, is_outbound);
        (Peer { socket, sealer: frame::split(theirs.keys).0 }, outbox)
    }

    /// On whose link the next message comes.
    async fn next_sender(&mut self) -> u64 {
        match self.next().await {
            News::InTurn { link, .. } => link.0,
            _ => panic!("that is no message"),
        }
    }

    /// On a busy machine, any message may be slow to arrive.
    async fn next(&mut self) -> News {
        loop {
            match self.news.recv().await.unwrap() {
                News::OnLink(_, Input::Receiving(_)) => {}
                news => return news,
            }
        }
    }
}

impl Peer {
    async fn send(&mut self, stream: &[u8]) -> io::Result<()> {
        self.socket.write_all(&self.sealer.sealed(stream)).await
    }
}

fn encoded(message: Message) -> Vec<u8> {
    let mut stream = Vec::new();
    message.encode(&mut stream);
    stream
}

#[tokio::test]
async fn a_peer_is_heard_only_until_its_link_is_closed() {
    let (mut bench, message) = (Bench::new(), encoded(Message::Subscribe { insists: false }));
    let (mut peer, outbox) = bench.link(0, false).await;
    peer.send(&message).await.unwrap();
    assert!(matches!(bench.next().await, News::InTurn { input: Input::Received { .. }, .. }));
    drop(outbox);
    peer.send(&message).await.unwrap();
    assert!(matches!(bench.next().await, News::OnLink(_, Input::Closed(_))));
}

#[tokio::test]
async fn light_messages_do_not_each_wait_for_a_heavy_one_from_every_stranger() {
    const LIGHT: usize = 1000;
    let page = Page { bits: 16, number: 0 };
    let held = |slice| Held { slice: Slice(slice), description: Description::Filter(page, (0..16_384).collect()) };
    let pull = Pull { limit: 0, insists: false, salt: Salt([0; 2]), slices: (0..63).map(held).collect() };
    let (mut bench, heavy) = (Bench::new(), encoded(Message::Pull(pull)));
    // More of them than the inbox has places.
    for number in 2..66 {
        let ((mut stranger, outbox), heavy) = (bench.link(number, false).await, heavy.clone());
        tokio::spawn(async move {
            while stranger.send(&heavy).await.is_ok() {}
            drop(outbox);
        });
    }
    let mut links = [bench.link(0, true).await, bench.link(1, false).await];
    for (number, (honest, _)) in (0..).zip(&mut links) {
        let mut counts = [0, 0];
        for _ in 0..64 {
            bench.next_sender().await;
        }
        honest.send(&encoded(Message::KeepAlive).repeat(LIGHT)).await.unwrap();
        while counts[0] < LIGHT {
            counts[usize::from(bench.next_sender().await != number)] += 1;
            assert!(counts[1] < LIGHT, "only {} light ones have come", counts[0]);
        }
    }
}

#[tokio::test]
async fn strangers_that_never_read_are_held_to_a_total_and_only_they_lose_their_links() {
    let (bench, mut links) = (Bench::new(), std::collections::BTreeMap::new());
    for number in 0..120 {
        links.insert(LinkId(number), bench.link(number, false).await);
    }
    // No link's task runs meanwhile, so nothing leaves. Each of these takes 128 B, for 2 B on the wire.
    let push = |outbox: &Outbox, count| (0..count).all(|_| outbox.push(Message::Parts(vec![]).into(), 0).is_ok());
    assert!(!push(&links.remove(&LinkId(119)).unwrap().1, 10_000));
    assert!(links.iter().all(|(link, (_, outbox))| push(outbox, if link.0 == 0 { 1000 } else { 4000 })));
    while let Some(link) = deafest(links.iter().map(|(&link, (_, outbox))| (link, outbox))) {
        links.remove(&link);
    }
    assert!(links.contains_key(&LinkId(0)) && links.len() * 4000 * 128 < 18 << 20, "{} are left", links.len());
}

#[tokio::test]
async fn strangers_that_fill_the_total_cannot_have_a_peer_closed_for_one_large_message() {
    let (bench, mut links) = (Bench::new(), std::collections::BTreeMap::new());
    let push = |outbox: &Outbox, size| assert!(outbox.push(Outgoing::Encoded(vec![0; size]), 0).is_ok());
    links.insert(LinkId(0), bench.link(0, false).await);
    for number in 1..120 {
        let (peer, outbox) = bench.link(number, false).await;
        socket2::SockRef::from(&peer.socket).set_recv_buffer_size(4096).unwrap();
        while !outbox.is_backed_up() {
            push(&outbox, 32 << 10);
            tokio::task::yield_now().await;
        }
        links.insert(LinkId(number), (peer, outbox));
    }
    links.iter().for_each(|(link, (_, outbox))| push(outbox, if link.0 == 0 { 512 << 10 } else { 150 << 10 }));
    assert!(deafest(links.iter().map(|(&link, (_, outbox))| (link, outbox))).is_some_and(|link| link.0 != 0));
}

#[tokio::test]
async fn replies_overtake_queued_bodies_but_neither_a_doubt_nor_each_other() {
    let (mut bench, port) = (Bench::new(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let near = TcpStream::connect(port.local_addr().unwrap()).await.unwrap();
    let (far, (ours, theirs)) = (port.accept().await.unwrap().0, handshake::tests::shake_hands().await);
    let [(outbox, _), _far] = [(0, ours, near), (1, theirs, far)].map(|(number, session, stream)| {
        bench.network.open(LinkId(number), Channel { session, ip: None, stream, redial: None }, number == 0)
    });
    let transactions = vec![Transaction::new(0, &[], &[0; 40_000]).unwrap(); 2];
    let bodies = || Message::Bodies { reason: Reason::Pushed { receipt: None }, transactions: transactions.clone() };
    let reply = |wave| Message::Inquiry(Box::new(Inquiry::Reply { wave, word: Word::Sure, remarks: Vec::new() }));
    for message in [bodies(), reply(1), bodies(), reply(2), Message::Doubt(6), bodies(), reply(3)] {
        assert!(outbox.push(message.into(), 0).is_ok());
    }
    for (at, expected) in
        [reply(1), reply(2), bodies(), bodies(), Message::Doubt(6), reply(3), bodies()].iter().enumerate()
    {
        let News::InTurn { input: Input::Received { message, .. }, .. } = bench.next().await else {
            panic!("that is no message");
        };
        assert!(message == *expected, "message {at} is another");
    }
}

/// W1300. The far end reads nothing at first, so the socket is full.
#[tokio::test]
async fn evidence_overtakes_bodies_that_wait_and_all_but_a_claim_comes_again_in_its_place() {
    let (mut bench, port) = (Bench::new(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    socket2::SockRef::from(&port).set_recv_buffer_size(65_536).unwrap();
    let near = TcpStream::connect(port.local_addr().unwrap()).await.unwrap();
    crate::socket::limit_unsent(&near, 65_536);
    let (far, (ours, theirs)) = (port.accept().await.unwrap().0, handshake::tests::shake_hands().await);
    let (outbox, _) =
        bench.network.open(LinkId(0), Channel { session: ours, ip: None, stream: near, redial: None }, true);
    let transactions = vec![Transaction::new(0, &[], &[0; 60_000]).unwrap()];
    let cell = Cell { label: 1, step: Step::Carry(Message::Bodies { reason: Reason::Pulled, transactions }) };
    let carried = BodyBatch { entries: Vec::new(), reason: Reason::Pulled, cell: Some(Box::new(cell)) };
    let short_ids = vec![ShortId { slice: Slice(7), tag: 1 }];
    let announcement = Message::Announce(Announcement { short_ids: short_ids.clone(), checksum: 2, receipt: None });
    let [claim, preview] =
        [Holding::Claim(Claim::default()), Holding::Preview(2, short_ids)].map(|it| Message::Holding(Box::new(it)));
    (0..16).for_each(|_| assert!(outbox.push(carried.clone().into(), 0).is_ok()));
    for message in [Message::Doubt(6), announcement.clone(), claim.clone(), Message::KeepAlive] {
        assert!(outbox.push(message.into(), 0).is_ok());
    }
    while !outbox.is_stuck() {
        tokio::task::yield_now().await;
    }
    tokio::time::sleep(Duration::from_millis(200)).await;
    let _far = bench.network.open(LinkId(1), Channel { session: theirs, ip: None, stream: far, redial: None }, false);
    let mut all = Vec::new();
    while all.last() != Some(&Some(Message::KeepAlive)) {
        if let News::InTurn { input: Input::Received { message, .. }, .. } = bench.next().await {
            all.push(Some(message).filter(|it| !matches!(it, Message::Circuit(_))));
        }
    }
    all.dedup();
    let rest = [Message::Doubt(6), announcement, Message::KeepAlive].map(Some);
    assert_eq!(all, [&[None, Some(preview), Some(claim), None][..], &rest].concat());
}

/// H76.
#[tokio::test]
async fn no_more_than_a_megabyte_waits_for_a_peer_though_it_is_carried_for_another() {
    let (_peer, outbox) = Bench::new().link(0, false).await;
    let transactions = vec![Transaction::new(0, &[], &[0; 60_000]).unwrap(); 2];
    let cell = Cell { label: 1, step: Step::Carry(Message::Bodies { reason: Reason::Pulled, transactions }) };
    let carried = BodyBatch { entries: Vec::new(), reason: Reason::Pulled, cell: Some(Box::new(cell)) };
    let waiting = 120_000 * (0..100).take_while(|_| outbox.push(carried.clone().into(), 0).is_ok()).count();
    assert!(waiting <= (1 << 20) + 120_000, "{waiting} bytes may wait");
}

/// Bodies are decoded in place, so one shows whether the link still has a share in the buffer that it came in.
#[tokio::test]
async fn a_peer_that_has_begun_another_message_does_not_keep_the_buffer_of_the_last() {
    let transactions = vec![Transaction::new(0, &[], &[0; 30_000]).unwrap()];
    let message = encoded(Message::Bodies { reason: Reason::Pushed { receipt: None }, transactions });
    let mut bench = Bench::new();
    let (mut peer, _outbox) = bench.link(0, false).await;
    peer.send(&[&message[..], &message[..10]].concat()).await.unwrap();
    let News::InTurn { input: Input::Received { message: Message::Bodies { transactions, .. }, .. }, .. } =
        bench.next().await
    else {
        panic!("those are no bodies");
    };
    // All runs on this thread, and the link has nothing to wait for.
    for _ in 0..100 {
        tokio::task::yield_now().await;
    }
    assert!(transactions[0].bytes().is_unique());
}
