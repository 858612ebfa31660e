//! What an operator chooses.

use std::net::SocketAddr;
use std::path::PathBuf;
use tidewire_protocol::Address;

use crate::{ApiToken, RelayConfig};

/// The settings of one node.
#[derive(Debug, Clone)]
pub struct Config {
    /// Where it keeps its pool and its key.
    pub data_dir: PathBuf,
    /// The most disk that the pool may take, in bytes.
    pub max_pool_size: u64,
    /// Where it serves HTTP. With port 0 the system picks one.
    pub api: SocketAddr,
    /// What clients must show, if anything.
    pub api_token: Option<ApiToken>,
    /// Where it accepts links, if it does. With port 0 the system picks one.
    pub listen: Option<SocketAddr>,
    /// The address at which others reach it, if that is not `listen`.
    pub advertise: Option<Address>,
    /// Listeners to start from. Its own address may be among them.
    pub seeds: Vec<Address>,
    /// A SOCKS5 proxy to dial through.
    pub proxy: Option<SocketAddr>,
    /// The protocol's settings. Their `listens` is overruled by `listen`.
    pub relay: RelayConfig,
}

/// Text that cannot be dialled.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("an address is written like 192.0.2.1:7400, [2001:db8::1]:7400 or relay.example.org:7400")]
pub struct MalformedAddress;

/// Checks a `HOST:PORT`, and spells it one way so that the protocol sees repeats as such.
pub fn parse_address(text: &str) -> Result<Address, MalformedAddress> {
    let (host, port) = text.rsplit_once(':').ok_or(MalformedAddress)?;
    let port: std::num::NonZeroU16 = port.parse().map_err(|_| MalformedAddress)?;
    if let Ok(literal) = text.parse::<SocketAddr>() {
        return Ok(Address(literal.to_string().into()));
    }
    let is_name = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
    if !(1..=253).contains(&host.len()) || !host.bytes().all(is_name) {
        return Err(MalformedAddress);
    }
    Ok(Address(format!("{}:{port}", host.to_ascii_lowercase()).into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_are_checked_and_spelled_one_way() {
        for (text, spelled) in [("10.0.0.1:1", "10.0.0.1:1"), ("[0::01]:2", "[::1]:2"), ("A.org:03", "a.org:3")] {
            assert_eq!(parse_address(text), Ok(Address(spelled.into())));
        }
        for text in ["", "a.org", ":1", "a.org:0", "a.org:65536", "::1:2", "tcp://a.org:1", "a b:1"] {
            assert_eq!(parse_address(text), Err(MalformedAddress), "{text}");
        }
    }
}
