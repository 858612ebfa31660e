//! What an operator says about particular peers: whom to start from, whom to keep, and whom to keep out.

use ipnet::IpNet;
use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use crate::{Address, MalformedAddress, NodeKey};

/// The whole of it. A new one replaces the last, and links that it does not allow are closed.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Policy {
    /// Listeners to start from.
    pub seeds: Vec<PeerAddress>,
    /// Listeners to stay linked to. They take no slot, whichever end dials.
    pub pinned: Vec<PeerAddress>,
    /// Peers to have no link with, even if they are seeds or pinned.
    pub banned: Vec<BanTarget>,
}

/// A listener as an operator names it: `HOST:PORT`, or `KEY@HOST:PORT` if no other key may answer there.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PeerAddress {
    /// Where to dial.
    pub address: Address,
    /// The key that it must prove in the handshake.
    pub key: Option<NodeKey>,
}

/// Whom a ban is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum BanTarget {
    /// Every address of a subnet, which may be a single one.
    Subnet(IpNet),
    /// One node, for as long as it keeps its key.
    Key(NodeKey),
}

/// Text that does not name a peer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum MalformedPeer {
    #[error(transparent)]
    Address(#[from] MalformedAddress),
    #[error("a key is 64 hex digits")]
    Key,
    #[error("a ban is for an IP address, a subnet like 192.0.2.0/24, or a key of 64 hex digits")]
    BanTarget,
}

impl FromStr for NodeKey {
    type Err = MalformedPeer;

    fn from_str(text: &str) -> Result<Self, MalformedPeer> {
        const_hex::decode_to_array(text).ok().filter(|_| text.len() == 64).map(Self).ok_or(MalformedPeer::Key)
    }
}

impl fmt::Display for NodeKey {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.pad(&const_hex::encode(self.0))
    }
}

impl From<Address> for PeerAddress {
    fn from(address: Address) -> Self {
        Self { address, key: None }
    }
}

impl From<SocketAddr> for PeerAddress {
    fn from(socket: SocketAddr) -> Self {
        Address::from(socket).into()
    }
}

impl FromStr for PeerAddress {
    type Err = MalformedPeer;

    fn from_str(text: &str) -> Result<Self, MalformedPeer> {
        let (key, address) = text.split_once('@').map_or((None, text), |(key, address)| (Some(key), address));
        Ok(Self { key: key.map(str::parse).transpose()?, address: address.parse()? })
    }
}

impl fmt::Display for PeerAddress {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self.key {
            Some(key) => write!(out, "{key}@{}", self.address),
            None => self.address.fmt(out),
        }
    }
}

impl FromStr for BanTarget {
    type Err = MalformedPeer;

    fn from_str(text: &str) -> Result<Self, MalformedPeer> {
        let single = text.parse().map(|ip: IpAddr| IpNet::from(ip.to_canonical())).ok();
        let subnet = single.or_else(|| Some(canonical(text.parse::<IpNet>().ok()?.trunc())));
        subnet.map(Self::Subnet).or_else(|| text.parse().ok().map(Self::Key)).ok_or(MalformedPeer::BanTarget)
    }
}

/// A subnet of IPv4 may be spelled as one within `::ffff:0:0/96`. Peers are judged by their plain addresses.
fn canonical(subnet: IpNet) -> IpNet {
    match (subnet.addr().to_canonical(), subnet.prefix_len().checked_sub(96)) {
        (ip @ IpAddr::V4(_), Some(length)) => IpNet::new_assert(ip, length),
        _ => subnet,
    }
}

impl fmt::Display for BanTarget {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Subnet(subnet) => subnet.fmt(out),
            Self::Key(key) => key.fmt(out),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peers_and_bans_are_checked_and_spelled_one_way() {
        let key = "0a".repeat(32);
        let peer = |text: &str| text.parse::<PeerAddress>().map(|peer| peer.to_string());
        assert_eq!(peer(&format!("{}@A.org:1", key.to_uppercase())), Ok(format!("{key}@a.org:1")));
        for text in ["@a.org:1", "0a@a.org:1", &format!("0x{key}@a.org:1")] {
            assert_eq!(peer(text), Err(MalformedPeer::Key));
        }
        let ban = |text: &str| text.parse::<BanTarget>().map(|target| target.to_string());
        for (text, spelled) in [("::ffff:8.8.8.8", "8.8.8.8/32"), ("8.8.8.8/16", "8.8.0.0/16"), (&key, &key)] {
            assert_eq!(ban(text).as_deref(), Ok(spelled));
        }
        for (text, spelled) in [("::ffff:8.8.8.8/120", "8.8.8.0/24"), ("::ffff:8.8.8.8/128", "8.8.8.8/32")] {
            assert_eq!(ban(text).as_deref(), Ok(spelled));
        }
        assert!(["", "a.org", "8.8.8.8:1", "8.8.8.8/33"].iter().all(|text| ban(text).is_err()));
    }
}
