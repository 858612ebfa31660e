//! Where listeners are, and which of them are likely to have one owner.

use siphasher::sip::SipHasher13;
use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::str::FromStr;
use std::sync::Arc;

/// Where a listener can be dialled. It is spelled one way, so that repeats are seen as such.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Address(pub(crate) Form);

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Form {
    Ip(IpAddr, u16),
    Name(Arc<str>, u16),
}

const _: () = assert!(size_of::<Address>() == 24, "an address book holds thousands");

/// Text that cannot be dialled.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("an address is written like 192.0.2.1:7400, [2001:db8::1]:7400 or relay.example.org:7400")]
pub struct MalformedAddress;

/// Addresses that are cheap to have together: an IPv4 /16, an IPv6 /32, or the names under one domain.
///
/// Each private or loopback address is a netgroup of its own, which exempts it from every rule about netgroups. The
/// number is a hash, and two netgroups that share one are merely taken for the same.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Netgroup(pub u32);

impl Address {
    /// Its IP address and port, unless it is a name.
    pub fn socket(&self) -> Option<SocketAddr> {
        match self.0 {
            Form::Ip(ip, port) => Some(SocketAddr::new(ip, port)),
            Form::Name(..) => None,
        }
    }

    /// Whether it means something only within one machine or private network.
    pub fn is_local(&self) -> bool {
        match &self.0 {
            Form::Ip(ip, _) => is_local(*ip),
            Form::Name(name, _) => {
                name.rsplit_once('.').is_none_or(|(_, top)| ["localhost", "local", "internal"].contains(&top))
            }
        }
    }

    /// Whether one listener could be there, which is not so for 0.0.0.0 or a multicast group.
    pub(crate) fn is_unicast(&self) -> bool {
        match self.0 {
            Form::Ip(IpAddr::V4(ip), _) => (1..224).contains(&ip.octets()[0]),
            Form::Ip(IpAddr::V6(ip), _) => ip.octets()[0] >> 5 == 1 || self.is_local(),
            Form::Name(..) => true,
        }
    }

    pub(crate) fn netgroup(&self) -> Netgroup {
        match &self.0 {
            Form::Ip(ip, port) if self.is_local() => {
                Netgroup::of(&[&ipv6_octets(*ip)[..], &port.to_be_bytes()].concat())
            }
            Form::Ip(ip, _) => Netgroup::around(*ip),
            Form::Name(..) if self.is_local() => Netgroup::of(self.to_string().as_bytes()),
            Form::Name(name, _) => {
                Netgroup::of(&name.as_bytes()[name.rmatch_indices('.').nth(1).map_or(0, |(dot, _)| dot + 1)..])
            }
        }
    }

    pub(crate) fn with_host(host: &str, port: u16) -> Result<Self, MalformedAddress> {
        if let Ok(ip) = host.parse::<Ipv4Addr>() {
            return Ok(SocketAddr::from((ip, port)).into());
        }
        let host = host.strip_suffix('.').unwrap_or(host);
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        let is_label = |label: &str| !label.is_empty() && label.bytes().all(is_allowed);
        // A resolver takes 127.1 or 0x7f.0x1 for a number, and no top-level domain begins with a digit.
        let is_number = host.rsplit_once('.').is_some_and(|(_, top)| top.starts_with(|it: char| it.is_ascii_digit()));
        if host.len() > 253 || is_number || !host.split('.').all(is_label) {
            return Err(MalformedAddress);
        }
        Ok(Self(Form::Name(host.to_ascii_lowercase().into(), port)))
    }
}

impl From<SocketAddr> for Address {
    fn from(socket: SocketAddr) -> Self {
        Self(Form::Ip(socket.ip().to_canonical(), socket.port()))
    }
}

impl FromStr for Address {
    type Err = MalformedAddress;

    fn from_str(text: &str) -> Result<Self, MalformedAddress> {
        let (host, port) = text.rsplit_once(':').ok_or(MalformedAddress)?;
        let port: std::num::NonZeroU16 = port.parse().map_err(|_| MalformedAddress)?;
        text.parse::<SocketAddr>().map(Self::from).or_else(|_| Self::with_host(host, port.get()))
    }
}

impl fmt::Display for Address {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match &self.0 {
            Form::Ip(ip, port) => SocketAddr::new(*ip, *port).fmt(out),
            Form::Name(name, port) => out.pad(&format!("{name}:{port}")),
        }
    }
}

impl Netgroup {
    /// The netgroup that a public IP address is in.
    pub fn around(ip: IpAddr) -> Self {
        match ip.to_canonical() {
            IpAddr::V4(ip) => Self::of(&ip.octets()[..2]),
            // Every IPv4 address comes with a 6to4 prefix.
            IpAddr::V6(ip) if ip.segments()[0] == 0x2002 => Self::of(&ip.octets()[2..4]),
            IpAddr::V6(ip) => Self::of(&ip.octets()[..4]),
        }
    }

    pub fn of(bytes: &[u8]) -> Self {
        Self(SipHasher13::new().hash(bytes) as u32)
    }
}

/// Whether an IP address is private or loopback.
pub fn is_local(ip: IpAddr) -> bool {
    match ip.to_canonical() {
        IpAddr::V4(ip) => {
            // Carriers' and overlay networks' 100.64/10, and 198.18/15 for benchmarks.
            let is_set_aside = matches!(ip.octets(), [100, 64..128, ..] | [198, 18 | 19, ..]);
            ip.is_private() || ip.is_loopback() || ip.is_link_local() || is_set_aside
        }
        IpAddr::V6(ip) => ip.is_unique_local() || ip.is_loopback() || ip.is_unicast_link_local(),
    }
}

fn ipv6_octets(ip: IpAddr) -> [u8; 16] {
    let ip: Ipv6Addr = match ip {
        IpAddr::V4(ip) => ip.to_ipv6_mapped(),
        IpAddr::V6(ip) => ip,
    };
    ip.octets()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn address(text: &str) -> Address {
        text.parse().unwrap()
    }

    #[test]
    fn addresses_are_checked_and_spelled_one_way() {
        let spellings =
            [("[::ffff:10.0.0.1]:1", "10.0.0.1:1"), ("[0::01]:2", "[::1]:2"), ("A.org.:03", "a.org:3"), ("b:4", "b:4")];
        for (text, spelled) in spellings {
            assert_eq!(address(text).to_string(), spelled);
        }
        for text in
            ["", "a.org", ":1", "a.org:0", "a.org:65536", "::1:2", "tcp://a.org:1", "a b:1", "127.1:1", "a..b:1"]
        {
            assert_eq!(text.parse::<Address>(), Err(MalformedAddress), "{text}");
        }
    }

    #[test]
    fn a_netgroup_is_what_one_owner_gets_cheaply() {
        let share_a_netgroup = |(one, other)| address(one).netgroup() == address(other).netgroup();
        let together = [
            ("8.8.0.1:1", "8.8.255.2:2"),
            ("8.8.0.1:1", "[2002:808:909::1]:1"),
            ("[2a01:4f8::1]:1", "[2a01:4f8:ffff::1]:1"),
            ("example.org:1", "a.b.example.org:2"),
        ];
        let apart = [
            ("8.8.0.1:1", "8.9.0.1:1"),
            ("[2a01:4f8::1]:1", "[2a01:4f9::1]:1"),
            ("a.example.org:1", "a.sample.org:1"),
            ("127.0.0.1:1", "127.0.0.1:2"),
            ("10.0.0.1:1", "10.0.0.2:1"),
            ("[fd00::1]:1", "[fd00::2]:1"),
            ("a.cluster.local:1", "b.cluster.local:1"),
        ];
        assert_eq!((together.map(share_a_netgroup), apart.map(share_a_netgroup)), ([true; 4], [false; 7]));
    }
}
