//! TCP as both the API and the links want it.

use socket2::{Domain, Socket, Type};
use std::io;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tracing::warn;

/// Connections that the kernel completes before we accept them. After a partition, every peer dials at once.
/// So does every client in a storm of retries, and those beyond it would get no answer. The kernel caps it.
const BACKLOG: i32 = i32::MAX;
/// The kernel takes no more while this much has yet to be sent. Whatever we write next, such as an announcement after
/// a body batch of history, waits behind that and not behind megabytes.
const UNSENT_BYTES_MAX: u32 = 128 << 10;
/// A fast link may leave more, or its socket would run dry while the relay's thread naps or works.
const UNSENT_SECONDS: f64 = 0.025;

/// Opens a port, even if connections of the node's last run still linger on it.
pub(crate) fn listen(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}

/// The next connection. Failures, such as running out of files, pass by themselves, so they are only waited out.
pub(crate) async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok((stream, source)) if tune(&stream).is_ok() => return (stream, source),
            Ok(_) => {}
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                warn!("cannot accept connections: {error}");
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        }
    }
}

/// We batch what we write, so the kernel should neither hold it back nor hoard it.
pub(crate) fn tune(stream: &TcpStream) -> io::Result<()> {
    limit_unsent(stream, UNSENT_BYTES_MAX);
    stream.set_nodelay(true)
}

/// What may wait unsent in a socket that carries so many bytes a second.
pub(crate) fn unsent_max(rate: f64) -> u32 {
    ((rate * UNSENT_SECONDS) as u32).clamp(UNSENT_BYTES_MAX, 16 * UNSENT_BYTES_MAX).next_power_of_two()
}

/// Some sandboxes lack the option, and it only improves latency.
pub(crate) fn limit_unsent(stream: &TcpStream, bytes: u32) {
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(stream).set_tcp_notsent_lowat(bytes);
    #[cfg(not(target_os = "linux"))]
    let _ = (stream, bytes);
}

/// Returns whether the host has BBR, and lets this process use it.
pub(crate) fn ask_for_bbr(stream: &TcpStream) -> bool {
    #[cfg(target_os = "linux")]
    return socket2::SockRef::from(stream).set_tcp_congestion(b"bbr").is_ok();
    #[cfg(not(target_os = "linux"))]
    return (stream, false).1;
}
