//! Ports for nodes.
//!
//! A node must find its ports free again after a restart, so they lie below the range from which the system gives
//! ports to outgoing connections. They are taken in blocks, and a block belongs to whoever listens on its first port:
//! that keeps two test networks apart, and the claim ends with the process, however it dies.

use anyhow::{Context, Result};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;

pub(crate) const PORTS: Range<u16> = 12_288..32_768;
const BLOCK: u16 = 256;

/// Ports that are ours until this is dropped.
#[derive(Default)]
pub(crate) struct Ports {
    claims: Vec<TcpListener>,
    unused: Range<u16>,
}

impl Ports {
    /// A loopback address that nobody is using.
    pub fn take(&mut self) -> Result<SocketAddr> {
        loop {
            if let Some(port) = self.unused.find(|&port| listen(port).is_some()) {
                return Ok((Ipv4Addr::LOCALHOST, port).into());
            }
            let claim = PORTS.step_by(BLOCK.into()).find_map(|first| Some((first, listen(first)?)));
            let (first, claim) = claim.with_context(|| format!("the ports {PORTS:?} are used up"))?;
            self.claims.push(claim);
            self.unused = first + 1..first + BLOCK;
        }
    }
}

/// The address to bind for a host. One behind a router does not have the address that the others know it by.
pub(crate) fn bindable(address: SocketAddr) -> SocketAddr {
    if address.ip().is_loopback() { address } else { (std::net::Ipv4Addr::UNSPECIFIED, address.port()).into() }
}

fn listen(port: u16) -> Option<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn two_networks_never_get_the_same_port() {
        let mut networks = [Ports::default(), Ports::default()];
        let taken: BTreeSet<_> = (0..600).map(|turn| networks[turn % 2].take().unwrap()).collect();
        assert_eq!(taken.len(), 600);
    }
}
