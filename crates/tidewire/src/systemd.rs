//! What a node tells its service manager, as `sd_notify(3)` describes.

use std::io;
use std::os::unix::ffi::OsStringExt;
use std::time::Duration;
use tracing::warn;

/// Well within the 90 s that systemd gives a start by default.
const PROLONGING_INTERVAL: Duration = Duration::from_secs(20);

/// Call it once the ports are open, and a reload can be taken.
pub fn report_ready() {
    notify("READY=1");
}

/// Keeps the manager from giving up on a long recovery of the pool.
pub async fn prolong_the_start_until(has_started: impl Fn() -> bool) {
    loop {
        tokio::time::sleep(PROLONGING_INTERVAL).await;
        if has_started() {
            return;
        }
        notify(&format!("EXTEND_TIMEOUT_USEC={}", (3 * PROLONGING_INTERVAL).as_micros()));
    }
}

fn notify(state: &str) {
    let Some(name) = std::env::var_os("NOTIFY_SOCKET").filter(|name| !name.is_empty()) else { return };
    let sent = send(state, name.into_vec());
    sent.unwrap_or_else(|error| warn!("cannot notify systemd: {error}"));
}

fn send(state: &str, mut name: Vec<u8>) -> io::Result<()> {
    // That marks an abstract socket, which the kernel knows by a leading zero.
    if name.starts_with(b"@") {
        name[0] = 0;
    }
    let address = socket2::SockAddr::unix(std::ffi::OsString::from_vec(name))?;
    let socket = socket2::Socket::new(socket2::Domain::UNIX, socket2::Type::DGRAM, None)?;
    socket.send_to(state.as_bytes(), &address).map(drop)
}
