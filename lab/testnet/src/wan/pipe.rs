//! One direction of one link: through the sender's uplink, half a round trip of distance, and the receiver's downlink.
//!
//! A link books a cap for one chunk at a time, so the links of a node take turns. What is on its way is limited by a
//! window, which stands in for TCP's: it opens while chunks arrive on time, and closes while they queue. So a link
//! holds about its share of the bandwidth-delay product, and a sender that is too fast is made to wait.

use bytes::{BufMut, Bytes, BytesMut};
use parking_lot::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tidewire_scenario::Way;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

use super::{Wan, retry_while};

/// A chunk is a millisecond of the tighter cap, within these bounds.
const CHUNK_MIN: usize = 1500;
const CHUNK_MAX: usize = 64 << 10;
/// Half of the 6 MiB that Linux lets a receive buffer grow to, since ours covers only half of the round trip.
const WINDOW_MAX: usize = 3 << 20;
/// How long chunks may queue before the window closes. Real routers allow about as much.
const QUEUE_TARGET: Duration = Duration::from_millis(25);
/// How far ahead of the clock a cap may be booked without waiting. Timers are too coarse to keep it busy otherwise.
const BURST: Duration = Duration::from_millis(3);
/// TCP waits this long, and a round trip, before it first sends again.
const RETRY_MIN: Duration = Duration::from_millis(200);

/// A limit on the bytes that one node moves in one direction, over all its links.
pub(super) struct Cap {
    bytes_per_second: Mutex<Option<f64>>,
    free_at: Mutex<Instant>,
}

impl Cap {
    pub fn new(bytes_per_second: Option<f64>) -> Self {
        Self { bytes_per_second: Mutex::new(bytes_per_second), free_at: Mutex::new(Instant::now()) }
    }

    pub fn set(&self, bytes_per_second: Option<f64>) {
        *self.bytes_per_second.lock() = bytes_per_second;
    }

    /// Waits for some bytes' turn, and returns when the last of them is through.
    pub async fn pass(&self, bytes: usize) -> Instant {
        let now = Instant::now();
        let Some(rate) = *self.bytes_per_second.lock() else { return now };
        let through_at = {
            let mut free_at = self.free_at.lock();
            *free_at = now.max(*free_at) + Duration::from_secs_f64(bytes as f64 / rate);
            *free_at
        };
        if through_at > now + BURST {
            sleep_until(through_at - BURST).await;
        }
        through_at
    }
}

/// How much is moved at a time under a cap of so many bytes a second.
pub(super) fn chunk_size(cap: Option<f64>) -> usize {
    cap.map_or(CHUNK_MAX, |rate| ((rate / 1000.0) as usize).clamp(CHUNK_MIN, CHUNK_MAX))
}

struct Window {
    size: usize,
    used: usize,
}

/// Some bytes and when they reach the far end. No bytes are the end of the stream.
type Chunk = (Bytes, Instant);

pub(super) struct Pipe<'a> {
    wan: &'a Wan,
    from: usize,
    to: usize,
    delay: Duration,
    chunk_size: usize,
    window: watch::Sender<Window>,
}

impl<'a> Pipe<'a> {
    pub fn new(wan: &'a Wan, from: usize, to: usize) -> Self {
        let cap = [from, to].into_iter().filter_map(|node| wan.plan.tightest_cap(node)).reduce(f64::min);
        let chunk_size = chunk_size(cap);
        let window = watch::Sender::new(Window { size: 2 * chunk_size, used: 0 });
        Self { wan, from, to, delay: wan.plan.topology.round_trip(from, to) / 2, chunk_size, window }
    }

    /// Carries a stream until its end has arrived or the receiver is gone. It tells of each read, and of the last.
    pub async fn run(
        &self,
        source: impl AsyncRead + Unpin,
        sink: impl AsyncWrite + Unpin,
        on_read: impl Fn(&[u8]),
        on_end: impl Fn(),
    ) {
        // The window bounds it.
        let (departures, arrivals) = mpsc::unbounded_channel();
        let departing = async {
            self.depart(source, departures, on_read).await;
            on_end();
            std::future::pending().await
        };
        tokio::select! {
            () = departing => {}
            _ = self.arrive(arrivals, sink) => on_end(),
        }
    }

    async fn depart(
        &self,
        mut source: impl AsyncRead + Unpin,
        chunks: mpsc::UnboundedSender<Chunk>,
        on_read: impl Fn(&[u8]),
    ) {
        let (host, mut window, mut buffer) = (&self.wan.hosts[self.from], self.window.subscribe(), BytesMut::new());
        loop {
            _ = window.wait_for(|window| window.used < window.size).await;
            if buffer.capacity() < self.chunk_size / 4 {
                buffer.reserve(self.chunk_size);
            }
            // A reset ends the stream as a close does.
            let size = source.read_buf(&mut (&mut buffer).limit(self.chunk_size)).await.unwrap_or(0);
            host.sent.fetch_add(size as u64, Relaxed);
            self.window.send_modify(|window| window.used += size);
            if size > 0 {
                on_read(&buffer);
            }
            _ = chunks.send((buffer.split().freeze(), host.uplink.pass(size).await + self.delay));
            if size == 0 {
                return;
            }
        }
    }

    async fn arrive(
        &self,
        mut chunks: mpsc::UnboundedReceiver<Chunk>,
        mut sink: impl AsyncWrite + Unpin,
    ) -> std::io::Result<()> {
        let (host, topology) = (&self.wan.hosts[self.to], &self.wan.plan.topology);
        let (is_deaf, mut delivered) = (topology.way(self.to).is_some_and(Way::is_deaf), 0);
        while let Some((bytes, due)) = chunks.recv().await {
            if due > Instant::now() {
                sleep_until(due).await;
            }
            retry_while(|| self.wan.is_cut(self.from, self.to), RETRY_MIN + 2 * self.delay).await;
            if bytes.is_empty() {
                break;
            }
            // Its window is never released, so the sender is soon stuck.
            if is_deaf && delivered >= Way::DEAF_AFTER_BYTES {
                continue;
            }
            delivered += bytes.len();
            host.downlink.pass(bytes.len()).await;
            sink.write_all(&bytes).await?;
            host.received.fetch_add(if topology.is_metered(self.from) { bytes.len() as u64 } else { 0 }, Relaxed);
            self.window.send_modify(|window| self.release(window, bytes.len(), due.elapsed()));
        }
        sink.shutdown().await
    }

    /// Takes a chunk that has arrived out of the window, and resizes that by how long the chunk queued.
    fn release(&self, window: &mut Window, bytes: usize, queued: Duration) {
        // With no queue the window doubles each time it passes. With one it is steered gently, since the effect is
        // seen only a crossing later, and overshooting would leave the cap idle.
        let room = (QUEUE_TARGET.as_secs_f64() - queued.as_secs_f64()) / (self.delay + QUEUE_TARGET).as_secs_f64();
        let gain = if queued <= BURST { 1.0 } else { room.max(-1.0) / 2.0 };
        let is_in_use = 2 * window.used > window.size;
        if gain < 0.0 || is_in_use {
            let size = window.size.saturating_add_signed((gain * bytes as f64) as isize);
            window.size = size.clamp(2 * self.chunk_size, WINDOW_MAX);
        }
        window.used -= bytes;
    }
}
