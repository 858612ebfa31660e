//! A listener's cap, when its links are carried by many machines.
//!
//! Each of those holds its own links to the cap, and none can hold them to it together. A gate on the listener's
//! machine does: it takes the node's place at its address, and lets bytes through at the cap. It adds no delay and
//! counts nothing, since the machine that dialled sees to that.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Handle;

use super::pipe::{Cap, chunk_size};
use super::{Wan, listen, tight_socket};

impl Wan {
    /// Opens a gate at `outside` for a node that will listen at `inside`, and serves it on `runtime`.
    pub fn open_gate(
        self: &Arc<Self>,
        node: usize,
        outside: SocketAddr,
        inside: SocketAddr,
        runtime: &Handle,
    ) -> io::Result<()> {
        let _entered = runtime.enter();
        self.hosts[node].behind_gate.get_or_init(|| inside);
        runtime.spawn(self.clone().serve(listen(outside)?, move |wan, stream| wan.let_in(node, stream, inside)));
        Ok(())
    }

    /// Where a node listens, if it has a gate on this machine. The links that are carried here go straight there.
    pub fn behind_gate(&self, node: usize) -> Option<SocketAddr> {
        self.hosts[node].behind_gate.get().copied()
    }

    async fn let_in(self: Arc<Self>, node: usize, mut dialler: TcpStream, inside: SocketAddr) -> io::Result<()> {
        dialler.set_nodelay(true)?;
        let mut listener = tight_socket(inside)?.connect(inside).await?;
        let (host, size) = (&self.hosts[node], chunk_size(self.plan.tightest_cap(node)));
        let (dialler, listener) = (dialler.split(), listener.split());
        let inward = pass(dialler.0, listener.1, &host.downlink, size);
        tokio::try_join!(inward, pass(listener.0, dialler.1, &host.uplink, size)).map(drop)
    }
}

async fn pass(
    mut source: impl AsyncRead + Unpin,
    mut sink: impl AsyncWrite + Unpin,
    cap: &Cap,
    chunk_size: usize,
) -> io::Result<()> {
    let mut chunk = vec![0; chunk_size];
    // A reset ends the stream as a close does.
    while let Ok(size @ 1..) = source.read(&mut chunk).await {
        cap.pass(size).await;
        sink.write_all(&chunk[..size]).await?;
    }
    sink.shutdown().await
}
