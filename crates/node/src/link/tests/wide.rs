//! A link over a path on which one connection is not enough.

use super::*;
use tokio::io::AsyncReadExt;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

const DELAY: Duration = Duration::from_millis(150);
/// What each connection carries in that time.
const WINDOW: usize = 1 << 20;

/// One end of a link, which sends numbered transactions and checks those that come.
struct End {
    bench: Bench,
    outbox: Outbox,
    lanes: Arc<Lanes>,
    sent: u64,
    received: u64,
}

impl End {
    async fn of(mut bench: Bench, is_on_worker: bool) -> Self {
        let News::Connected { channel, dialled } = bench.next().await else { panic!("there is no link") };
        let (outbox, work) = bench.network.prepare(LinkId(0), *channel, dialled.is_some());
        let (lanes, workers) = (work.lanes.clone(), bench.network.workers.clone());
        tokio::spawn(async move {
            let work = if is_on_worker { workers.run_until_calm(work).await? } else { work };
            workers.run(work).await
        });
        Self { bench, outbox, lanes, sent: 0, received: 0 }
    }

    fn further_lanes(&self) -> u64 {
        self.bench.network.meter.further_lanes.load(Relaxed)
    }

    fn send(&mut self, size: usize) {
        let transactions = vec![Transaction::new(self.sent, &[], &vec![0; size]).unwrap()];
        let message = Message::Bodies { reason: Reason::Pushed { receipt: None }, transactions };
        assert!(self.outbox.push(message.into(), 0).is_ok());
        self.sent += 1;
    }

    async fn receive(&mut self) {
        let News::InTurn { input: Input::Received { message: Message::Bodies { transactions, .. }, .. }, .. } =
            self.bench.next().await
        else {
            panic!("the link has broken");
        };
        assert_eq!(transactions[0].id().created_ms, self.received);
        self.received += 1;
    }

    /// Keeps the link full until the condition holds, and then lets it empty.
    async fn flood(&mut self, other: &mut Self, is_enough: impl Fn(&Self) -> bool) {
        while !is_enough(self) {
            assert!(self.sent < 20_000, "the link does not widen");
            while !self.outbox.is_backed_up() {
                self.send(60_000);
            }
            let _ = tokio::time::timeout(Duration::from_millis(1), other.receive()).await;
        }
        while other.received < self.sent {
            other.receive().await;
        }
    }
}

async fn carry(mut from: OwnedReadHalf, mut to: OwnedWriteHalf) -> io::Result<()> {
    let mut window = Vec::with_capacity(WINDOW);
    while from.read_buf(&mut window).await? > 0 {
        let filling = async {
            while window.len() < WINDOW && from.read_buf(&mut window).await.is_ok_and(|size| size > 0) {}
            std::future::pending::<()>().await
        };
        let _ = tokio::time::timeout(DELAY, filling).await;
        to.write_all(&window).await?;
        window.clear();
    }
    Ok(())
}

/// The dialler's end and the listener's.
async fn link(is_on_worker: bool) -> [End; 2] {
    let bind = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (dialler, listener, near, far) = (Bench::new(), Bench::new(), bind().await, bind().await);
    let [entrance, exit] = [&near, &far].map(|port| port.local_addr().unwrap());
    tokio::spawn(listener.network.clone().accept(far));
    tokio::spawn(async move {
        loop {
            let one = near.accept().await.unwrap().0.into_split();
            let other = TcpStream::connect(exit).await.unwrap().into_split();
            tokio::spawn(async { tokio::join!(carry(one.0, other.1), carry(other.0, one.1)) });
        }
    });
    dialler.network.clone().dial(entrance.into()).await;
    [End::of(dialler, is_on_worker).await, End::of(listener, is_on_worker).await]
}

async fn widens_and_narrows([mut sender, mut receiver]: [End; 2]) {
    sender.flood(&mut receiver, |it| it.further_lanes() > 0).await;
    let so_far = sender.sent;
    sender.flood(&mut receiver, |it| it.sent > so_far + 300).await;
    while sender.further_lanes() + receiver.further_lanes() > 0 {
        sender.lanes.make_idle();
        sender.send(16);
        receiver.receive().await;
    }
    receiver.flood(&mut sender, |it| it.sent > 10).await;
    drop(sender.outbox);
    assert!(matches!(receiver.bench.next().await, News::OnLink(_, Input::Closed(_))));
    let workers = [sender.bench.network.workers, receiver.bench.network.workers];
    tokio::task::spawn_blocking(move || workers.iter().for_each(|it| it.stop())).await.unwrap();
}

#[tokio::test]
async fn a_dialler_opens_lanes_while_it_needs_them_and_the_stream_stays_in_order() {
    widens_and_narrows(link(false).await).await;
}

#[tokio::test]
async fn so_it_does_for_the_listener_and_on_worker_threads() {
    let [dialler, listener] = link(true).await;
    widens_and_narrows([listener, dialler]).await;
}
