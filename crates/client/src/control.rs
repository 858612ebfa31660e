//! The control socket of a node on this machine, which Linux lets only the node's user and root use.
//!
//! Its name is made from the API's address, and a node holds that name only while it holds the port. So a token that is found
//! there may be sent to that very address, and to no other: not to a proxy, and not to another address of the same host name.
//! Any user can take such a name, so a socket counts only if its user is the one who listens on the port.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

use crate::endpoint::Endpoint;
use crate::{Client, Error};

const ANSWER_BYTES_MAX: u64 = 64 << 10;

/// A connection to a node's control socket, which is good for one request.
pub(crate) struct Control {
    stream: UnixStream,
    /// Where that node's API is reached.
    pub api: SocketAddr,
}

impl Control {
    /// `None` unless the endpoint is itself a node on this machine.
    pub async fn find(endpoint: &Endpoint) -> Option<Self> {
        let addresses = tokio::net::lookup_host(endpoint.plain_host_and_port()?).await.ok()?;
        for api in addresses.filter(|&address| is_of_this_machine(address)) {
            let ip = api.ip().to_canonical();
            // A node's IPv6 socket takes IPv4 too.
            let wildcards = ip.is_ipv4().then_some(IpAddr::from(Ipv4Addr::UNSPECIFIED)).into_iter();
            for bound_to in [ip].into_iter().chain(wildcards).chain([Ipv6Addr::UNSPECIFIED.into()]) {
                if let Ok(stream) = UnixStream::connect(format!("\0tidewire/{bound_to}/{}", api.port())).await
                    && let Ok(answerer) = stream.peer_cred()
                    && !is_another_users(api, answerer.uid()).await
                {
                    return Some(Self { stream, api });
                }
            }
        }
        None
    }

    /// What the node has done, or why it has not.
    pub async fn ask(mut self, request: &str) -> io::Result<Result<String, String>> {
        let mut answer = String::new();
        self.stream.write_all(format!("{request}\n").as_bytes()).await?;
        self.stream.take(ANSWER_BYTES_MAX).read_to_string(&mut answer).await?;
        match answer.split_once(' ') {
            Some(("ok", text)) => Ok(Ok(text.into())),
            Some(("error", why)) => Ok(Err(why.into())),
            _ => Err(io::ErrorKind::UnexpectedEof.into()),
        }
    }
}

/// Whether the kernel lists another user's listener as the one that a connection to this address would reach.
#[cfg(target_os = "linux")]
async fn is_another_users(api: SocketAddr, user: u32) -> bool {
    // Root could take the port as well, and the list takes milliseconds to read.
    if user == 0 {
        return false;
    }
    let sockets = tokio::task::spawn_blocking(|| [procfs::net::tcp(), procfs::net::tcp6()]).await;
    let listeners =
        sockets.into_iter().flatten().flatten().flatten().filter(|it| it.state == procfs::net::TcpState::Listen);
    listeners.filter(|it| it.local_address.port() == api.port() && it.uid != user).any(|it| {
        let ip = it.local_address.ip().to_canonical();
        ip == api.ip().to_canonical() || ip.is_unspecified() && (ip.is_ipv6() || api.ip().to_canonical().is_ipv4())
    })
}

#[cfg(not(target_os = "linux"))]
async fn is_another_users(_: SocketAddr, _: u32) -> bool {
    true
}

/// A packet for one of this machine's addresses would leave from that same address. None is sent.
fn is_of_this_machine(address: SocketAddr) -> bool {
    let source = || {
        let any = if address.is_ipv4() { IpAddr::from(Ipv4Addr::UNSPECIFIED) } else { Ipv6Addr::UNSPECIFIED.into() };
        let socket = UdpSocket::bind((any, 0))?;
        socket.connect(address).and_then(|()| socket.local_addr())
    };
    let ip = address.ip().to_canonical();
    ip.is_loopback() || ip.is_unspecified() || source().is_ok_and(|source| source.ip().to_canonical() == ip)
}

impl Client {
    /// Has a node on this machine read its settings again, and returns what it says of that. It takes no token.
    ///
    /// The error is [`Error::Connection`] if there is no such node, and [`Error::Refused`] if its old settings stay in force.
    pub async fn reload(&self) -> Result<String, Error> {
        let control = Control::find(self.endpoint()).await;
        let control = control.ok_or_else(|| Error::Connection("no node on this machine has its API there".into()))?;
        let refusal = |status, detail| Error::Refused { status, detail };
        let outcome = control.ask("reload").await;
        let outcome =
            outcome.map_err(|_| refusal(403, "the node has stopped, or serves only its own user and root".into()));
        outcome?.map_err(|why| refusal(400, why))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::net::UnixListener;

    #[tokio::test]
    async fn a_node_on_all_addresses_is_found_only_for_those_of_this_machine() {
        let port = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let port = port.local_addr().unwrap().port();
        let _node = UnixListener::bind(format!("\0tidewire/0.0.0.0/{port}")).unwrap();
        for (address, is_found) in [
            ("127.0.0.5:PORT", true),
            ("http://localhost:PORT", true),
            ("[::1]:PORT", false),
            ("192.0.2.1:PORT", false),
            ("https://127.0.0.1:PORT", false),
            ("http://127.0.0.1:PORT/behind-a-proxy", false),
        ] {
            let found = Control::find(&Endpoint::parse(&address.replace("PORT", &port.to_string())).unwrap()).await;
            assert_eq!(found.map(|it| it.api.is_ipv4()), is_found.then_some(true), "{address}");
        }
    }
}
