//! The pipes are tested in virtual time, and the dialling over real sockets.

use std::sync::Arc;
use std::time::Duration;
use tidewire_scenario::{Plan, Scenario};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex, split};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::{Wan, socks};
use crate::ports::Ports;

const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);
const BLOCK: usize = 4096;

/// Node 0 listens and node 1 does not.
fn plan(text: &str) -> Arc<Plan> {
    Arc::new(Plan::new(Scenario::parse(text, &[]).unwrap(), 1))
}

fn link(wan: &Arc<Wan>, from: usize, to: usize) -> (DuplexStream, DuplexStream) {
    let (wan, (dialler, near), (listener, far)) = (wan.clone(), duplex(64 << 10), duplex(64 << 10));
    tokio::spawn(async move { wan.carry(from, split(near), to, split(far)).await });
    (dialler, listener)
}

/// Sends all that each link will take for 20 s. Returns for each its Mbit/s in the last 10, and how long a block then
/// spent on top of the distance.
async fn saturate(wan: &Arc<Wan>, links: impl Iterator<Item = (usize, usize)>) -> Vec<(f64, Duration)> {
    let (start, mut receivers) = (Instant::now(), JoinSet::new());
    for (from, to) in links {
        let ((mut sender, mut receiver), distance) = (link(wan, from, to), wan.plan.topology.round_trip(from, to) / 2);
        tokio::spawn(async move {
            while sender.write_all(&start.elapsed().as_micros().to_be_bytes().repeat(BLOCK / 16)).await.is_ok() {}
        });
        receivers.spawn(async move {
            let (mut block, mut bits) = ([0; BLOCK], 0);
            while start.elapsed() < 20 * SECOND {
                receiver.read_exact(&mut block).await.unwrap();
                bits += if start.elapsed() >= 10 * SECOND { 8 * BLOCK } else { 0 };
            }
            let sent_at = Duration::from_micros(u128::from_be_bytes(*block.first_chunk().unwrap()) as u64);
            (bits as f64 / 1e7, (start.elapsed() - sent_at).saturating_sub(distance))
        });
    }
    receivers.join_all().await
}

#[tokio::test(start_paused = true)]
async fn a_message_and_a_close_each_take_half_a_round_trip() {
    let wan = Wan::new(plan(""), [].into());
    let ((mut dialler, mut listener), start) = (link(&wan, 1, 0), Instant::now());
    dialler.write_u32(7).await.unwrap();
    assert_eq!((listener.read_u32().await.unwrap(), wan.links_held()), (7, 0));
    listener.write_u8(8).await.unwrap();
    assert_eq!((dialler.read_u8().await.unwrap(), wan.links_held()), (8, 1));
    drop(dialler);
    assert!(listener.read_u8().await.is_err());

    let expected = wan.plan.topology.round_trip(0, 1) * 3 / 2;
    assert!((expected..=expected + 3 * MILLISECOND).contains(&start.elapsed()), "{:?}", start.elapsed());
    assert_eq!((wan.traffic(0).received, wan.traffic(0).sent, wan.links_held()), (4, 1, 0));
}

#[tokio::test(start_paused = true)]
async fn a_cap_is_filled_and_shared_evenly_without_hiding_a_long_queue() {
    let listeners = [0, 2, 5, 7, 10, 12, 15, 17];
    let downloads = listeners.map(|listener| (listener, 1));
    for links in [&downloads[..], &downloads.map(|(from, to)| (to, from)), &downloads[..1]] {
        let wan = Wan::new(plan("network.dial_only_mbit = 150"), [].into());
        let results = saturate(&wan, links.iter().copied()).await;
        for &(mbit, queued) in &results {
            assert!((0.98..1.02).contains(&(mbit * links.len() as f64 / 150.0)), "{results:?}");
            // That includes 28 ms in the 64 kB before the pipe. With a fixed window it is over a second.
            assert!(queued < 100 * MILLISECOND, "{results:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_receiver_that_stops_reading_stops_the_sender() {
    let wan = Wan::new(plan(""), [].into());
    let (mut sender, _receiver) = link(&wan, 1, 0);
    assert!(timeout(60 * SECOND, sender.write_all(&vec![0; 1 << 20])).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_partition_is_silent_and_loses_nothing() {
    for (kind, hears_the_rest) in [("partition", false), ("one-way-partition", true)] {
        let wan = Wan::new(plan(&format!("fault = [{{ kind = '{kind}', lasting = '9s', share = 0.01 }}]")), [].into());
        let ((mut struck, mut other), (mut near, mut far)) = (link(&wan, 0, 2), link(&wan, 1, 2));
        wan.set_partition(0, true);
        for stream in [&mut struck, &mut other, &mut near] {
            stream.write_u8(1).await.unwrap();
        }
        assert_eq!(far.read_u8().await.unwrap(), 1);
        assert_eq!(timeout(SECOND, struck.read_u8()).await.is_ok(), hears_the_rest);
        struck.shutdown().await.unwrap();
        assert!(timeout(8 * SECOND, other.read_u8()).await.is_err());

        wan.set_partition(0, false);
        let mut rest = Vec::new();
        other.read_to_end(&mut rest).await.unwrap();
        assert_eq!(rest, [1]);
    }
}

#[tokio::test]
async fn a_dial_hangs_while_it_is_cut_and_reaches_only_nodes() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let wan = Wan::new(plan("network.latency = 'local'"), [(address, 0)].into());
    let proxy = wan.open_proxy(1, &Handle::current()).unwrap();
    let dial = |port: u16| async move {
        let mut stream = TcpStream::connect(proxy).await.unwrap();
        stream.write_all(&[&[5, 1, 0, 5, 1, 0, 1, 127, 0, 0, 1][..], &port.to_be_bytes()].concat()).await.unwrap();
        let mut replies = [0; 12];
        stream.read_exact(&mut replies).await.unwrap();
        (replies[3], stream)
    };
    assert_eq!(dial(proxy.port()).await.0, socks::UNREACHABLE);

    wan.set_unplugged(0, true);
    let dialling = tokio::spawn(dial(address.port()));
    sleep(100 * MILLISECOND).await;
    assert!(!dialling.is_finished());
    wan.set_unplugged(0, false);
    let (code, mut stream) = dialling.await.unwrap();
    stream.write_u8(9).await.unwrap();
    assert_eq!((code, listener.accept().await.unwrap().0.read_u8().await.unwrap()), (socks::CONNECTED, 9));
}

#[tokio::test]
async fn a_gate_holds_all_of_a_listeners_links_to_one_cap() {
    let (mut ports, wan) = (Ports::default(), Wan::new(plan("network.listener_mbit = 8"), [].into()));
    let (outside, inside) = (ports.take().unwrap(), ports.take().unwrap());
    let (listener, start, mut diallers) = (TcpListener::bind(inside).await.unwrap(), Instant::now(), JoinSet::new());
    wan.open_gate(0, outside, inside, &Handle::current()).unwrap();
    for _ in 0..4 {
        let mut dialler = TcpStream::connect(outside).await.unwrap();
        diallers.spawn(async move { dialler.read_to_end(&mut Vec::new()).await.unwrap() });
        let mut stream = listener.accept().await.unwrap().0;
        tokio::spawn(async move { stream.write_all(&vec![0; 100_000]).await });
    }
    assert_eq!(diallers.join_all().await, [100_000; 4]);
    // A slow machine can only make it longer.
    assert!(start.elapsed() > 390 * MILLISECOND);
}
