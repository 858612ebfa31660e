//! Clients that take a node's connections and memory, and give nothing back. Each returns when it is hung up on.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;
use tidewire_client::BATCH_BYTES_MAX;
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::sleep;

const RETURN_AFTER: Duration = Duration::from_secs(2);
const DRIP_EVERY: Duration = Duration::from_secs(1);
/// A hundred of these are more than a node's memory for submissions.
static HALF_A_BODY: [u8; 256 << 10] = [0; _];

/// Keeps up this many connections to a node's API, until it is dropped.
pub(crate) async fn abuse(api: SocketAddr, connections: usize) {
    let client = |number: usize| async move {
        // Spread out, or the harness would stall on its own burst.
        sleep(RETURN_AFTER.mul_f64(number as f64 / connections as f64)).await;
        loop {
            _ = misbehave(api, number).await;
            sleep(RETURN_AFTER).await;
        }
    };
    (0..connections).map(client).collect::<JoinSet<()>>().join_all().await;
}

async fn misbehave(api: SocketAddr, number: usize) -> io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.set_recv_buffer_size(4096)?;
    let mut stream = socket.connect(api).await?;
    let batch = format!(
        "POST /v1/batches HTTP/1.1\r\nhost: node\r\ncontent-type: application/octet-stream\r\n\
         content-length: {BATCH_BYTES_MAX}\r\n\r\n"
    );
    // The costly kinds are one in twenty each.
    match number % 20 {
        0 => stream.write_all(b"GET /v1/admissions?bodies=true HTTP/1.1\r\nhost: node\r\n\r\n").await?,
        1 => stream.write_all(&[batch.as_bytes(), &HALF_A_BODY].concat()).await?,
        2..8 => stream.write_all(&batch.as_bytes()[..batch.len() / 2]).await?,
        8..12 => return drip(stream, &batch).await,
        _ => {}
    }
    // Reading would help the node along, so this only looks whether it has closed.
    while !stream.ready(Interest::READABLE).await?.is_read_closed() {
        sleep(DRIP_EVERY).await;
    }
    Ok(())
}

async fn drip(mut stream: TcpStream, head: &str) -> io::Result<()> {
    stream.write_all(head.as_bytes()).await?;
    loop {
        stream.write_all(&[0]).await?;
        sleep(DRIP_EVERY).await;
    }
}
