//! As much of the server's side of SOCKS5 (RFC 1928) as a node uses: no authentication, and only `CONNECT`.

use std::io;
use std::net::SocketAddr;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const VERSION: u8 = 5;
const NO_AUTHENTICATION: u8 = 0;
const CONNECT: u8 = 1;
const IPV4: u8 = 1;
const NAME: u8 = 3;

pub(super) const CONNECTED: u8 = 0;
pub(super) const UNREACHABLE: u8 = 4;
pub(super) const REFUSED: u8 = 5;

/// Greets a dialler, and returns the address that it wants, or `None` if that is a name to be looked up.
pub(super) async fn read_request(stream: &mut TcpStream) -> io::Result<Option<SocketAddr>> {
    require(stream.read_u8().await? == VERSION)?;
    require(read_counted(stream).await?.contains(&NO_AUTHENTICATION))?;
    stream.write_all(&[VERSION, NO_AUTHENTICATION]).await?;

    let [version, command, _reserved, form] = stream.read_u32().await?.to_be_bytes();
    require(version == VERSION && command == CONNECT && matches!(form, IPV4 | NAME))?;
    let host = match form {
        IPV4 => Some(stream.read_u32().await?.to_be_bytes().into()),
        _ => String::from_utf8_lossy(&read_counted(stream).await?).parse().ok(),
    };
    let port = stream.read_u16().await?;
    Ok(host.map(|host| SocketAddr::new(host, port)))
}

/// Tells a dialler how its request went.
pub(super) async fn reply(stream: &mut TcpStream, code: u8) -> io::Result<()> {
    stream.write_all(&[VERSION, code, 0, IPV4, 0, 0, 0, 0, 0, 0]).await
}

async fn read_counted(stream: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; stream.read_u8().await?.into()];
    stream.read_exact(&mut bytes).await?;
    Ok(bytes)
}

fn require(holds: bool) -> io::Result<()> {
    if holds { Ok(()) } else { Err(io::Error::new(io::ErrorKind::InvalidData, "not a SOCKS5 request that we serve")) }
}
