//! Where listeners are, and which of them are likely to have one owner.

use siphasher::sip::SipHasher13;
use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::str::FromStr;
use std::sync::Arc;

/// Names under these mean something only within one machine or private network.
const LOCAL_DOMAINS: &[&str] = &["localhost", "localdomain", "local", "internal", "home.arpa"];
/// Tor's (RFC 7686), I2P's, and the one for all other names outside the DNS (RFC 9476).
const OVERLAY_DOMAINS: &[&str] = &["onion", "i2p", "alt"];

/// Where a listener can be dialled. It is spelled one way, so that repeats are seen as such.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Address(pub(crate) Form);

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Form {
    /// The last is the interface of a link-local IPv6 address, and else 0. It means nothing on another machine.
    Ip(IpAddr, u16, u32),
    /// A final dot is kept, since it tells the resolver not to try its search domains.
    Name(Arc<str>, u16),
}

const _: () = assert!(size_of::<Address>() == 24, "an address book holds thousands");

/// Text that cannot be dialled.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("an address is written like 192.0.2.1:7400, [2001:db8::1]:7400, [fe80::1%2]:7400 or relay.example.org:7400")]
pub struct MalformedAddress;

/// Addresses that are cheap to have together: an IPv4 /16, an IPv6 /32, or the names under one domain.
///
/// Each private or loopback address is a netgroup of its own, which exempts it from every rule about netgroups. The
/// number is a hash, and two netgroups that share one are merely taken for the same.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Netgroup(pub u32);

impl Address {
    /// Its IP address and port, unless it is a name.
    pub fn socket(&self) -> Option<SocketAddr> {
        match self.0 {
            Form::Ip(IpAddr::V6(ip), port, scope) => Some(SocketAddrV6::new(ip, port, 0, scope).into()),
            Form::Ip(ip, port, _) => Some(SocketAddr::new(ip, port)),
            Form::Name(..) => None,
        }
    }

    /// Whether it means something only within one machine or private network.
    pub fn is_local(&self) -> bool {
        match &self.0 {
            Form::Ip(ip, ..) => is_local(*ip),
            Form::Name(name, _) => !without_root(name).contains('.') || is_under(name, LOCAL_DOMAINS),
        }
    }

    /// Whether only a proxy can find it, and no name server may be asked.
    pub fn needs_a_proxy(&self) -> bool {
        self.is_under(OVERLAY_DOMAINS)
    }

    /// Whether it is a name that stands for nothing (RFC 6761).
    pub fn is_invalid(&self) -> bool {
        self.is_under(&["invalid"])
    }

    /// Its port, if it is a name that stands for the loopback addresses (RFC 6761).
    pub fn loopback_port(&self) -> Option<u16> {
        let (Form::Ip(_, port, _) | Form::Name(_, port)) = self.0;
        self.is_under(&["localhost"]).then_some(port)
    }

    fn is_under(&self, domains: &[&str]) -> bool {
        matches!(&self.0, Form::Name(name, _) if is_under(name, domains))
    }

    /// Whether one listener could be there, which is not so for 0.0.0.0 or a multicast group.
    pub(crate) fn is_unicast(&self) -> bool {
        match self.0 {
            Form::Ip(IpAddr::V4(ip), ..) => ip.octets()[0] > 0 && !ip.is_multicast() && !ip.is_broadcast(),
            Form::Ip(IpAddr::V6(ip), _, scope) if ip.is_unicast_link_local() => scope > 0,
            Form::Ip(IpAddr::V6(ip), ..) => ip.octets()[0] >> 5 == 1 || translated(ip).is_some() || self.is_local(),
            Form::Name(..) => !self.is_invalid(),
        }
    }

    pub(crate) fn netgroup(&self) -> Netgroup {
        match &self.0 {
            Form::Ip(ip, port, _) if self.is_local() => {
                Netgroup::of(&[&ipv6_octets(*ip)[..], &port.to_be_bytes()].concat())
            }
            Form::Ip(ip, ..) => Netgroup::around(*ip),
            Form::Name(..) if self.is_local() => Netgroup::of(self.to_string().as_bytes()),
            Form::Name(name, _) => {
                let name = without_root(name);
                Netgroup::of(&name.as_bytes()[name.rmatch_indices('.').nth(1).map_or(0, |(dot, _)| dot + 1)..])
            }
        }
    }

    pub(crate) fn with_host(text: &str, port: u16) -> Result<Self, MalformedAddress> {
        if let Ok(ip) = text.parse::<Ipv4Addr>() {
            return Ok(SocketAddr::from((ip, port)).into());
        }
        let host = without_root(text);
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        let is_label = |label: &str| !label.is_empty() && label.bytes().all(is_allowed);
        // A resolver takes 127.1 or 0x7f.0x1 for a number, and no top-level domain begins with a digit.
        let is_number = host.rsplit_once('.').is_some_and(|(_, top)| top.starts_with(|it: char| it.is_ascii_digit()));
        if host.len() > 253 || is_number || !host.split('.').all(is_label) {
            return Err(MalformedAddress);
        }
        // No name server is asked for these, and Tor would not know its own with the dot.
        let name = text.to_ascii_lowercase();
        let is_special = is_under(&name, OVERLAY_DOMAINS) || is_under(&name, &["localhost"]);
        Ok(Self(Form::Name(if is_special { without_root(&name) } else { &name }.into(), port)))
    }
}

impl From<SocketAddr> for Address {
    fn from(socket: SocketAddr) -> Self {
        let scope = match socket {
            SocketAddr::V6(socket) if socket.ip().is_unicast_link_local() => socket.scope_id(),
            _ => 0,
        };
        Self(Form::Ip(socket.ip().to_canonical(), socket.port(), scope))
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
            Form::Ip(..) => self.socket().ok_or(fmt::Error)?.fmt(out),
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
            IpAddr::V6(ip) => translated(ip).map_or_else(|| Self::of(&ip.octets()[..4]), |ip| Self::around(ip.into())),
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
            // Carriers' and overlay networks' 100.64/10, 198.18/15 for benchmarks, and 240/4, which some clusters give their pods.
            let is_set_aside = matches!(ip.octets(), [100, 64..128, ..] | [198, 18 | 19, ..] | [240..=255, ..]);
            ip.is_private() || ip.is_loopback() || ip.is_link_local() || is_set_aside
        }
        IpAddr::V6(ip) => {
            // The old site-local fec0::/10, and 64:ff9b:1::/48 for a site's own translators.
            let is_set_aside = matches!(ip.segments(), [0xfec0..0xff00, ..] | [0x64, 0xff9b, 1, ..]);
            let leads_to_local = translated(ip).is_some_and(|ip| is_local(ip.into()));
            ip.is_unique_local() || ip.is_loopback() || ip.is_unicast_link_local() || is_set_aside || leads_to_local
        }
    }
}

/// The IPv4 address that NAT64's well-known prefix leads to (RFC 6052).
fn translated(ip: Ipv6Addr) -> Option<Ipv4Addr> {
    matches!(ip.segments(), [0x64, 0xff9b, 0, 0, 0, 0, ..]).then(|| Ipv4Addr::from_bits(ip.to_bits() as u32))
}

fn without_root(name: &str) -> &str {
    name.strip_suffix('.').unwrap_or(name)
}

fn is_under(name: &str, domains: &[&str]) -> bool {
    let mut rests = domains.iter().filter_map(|domain| without_root(name).strip_suffix(domain));
    rests.any(|rest| rest.is_empty() || rest.ends_with('.'))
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
        let spellings = [
            ("[::ffff:10.0.0.1]:1", "10.0.0.1:1"),
            ("[0::01]:2", "[::1]:2"),
            ("A.org.:03", "a.org.:3"),
            ("b:4", "b:4"),
            ("A.Onion.:5", "a.onion:5"),
            ("LocalHost.:6", "localhost:6"),
            ("[FE80::1%2]:7", "[fe80::1%2]:7"),
            ("[2a01::1%2]:8", "[2a01::1]:8"),
        ];
        for (text, spelled) in spellings {
            assert_eq!(address(text).to_string(), spelled);
        }
        for text in [
            "",
            "a.org",
            ":1",
            "a.org:0",
            "a.org:65536",
            "::1:2",
            "tcp://a.org:1",
            "a b:1",
            "127.1:1",
            "a..b:1",
            ".:1",
            "a..:1",
            "10.0.0.1.:1",
        ] {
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
            ("example.org:1", "a.example.org.:2"),
            ("8.8.0.1:1", "[64:ff9b::808:909]:1"),
        ];
        let apart = [
            ("8.8.0.1:1", "8.9.0.1:1"),
            ("[2a01:4f8::1]:1", "[2a01:4f9::1]:1"),
            ("a.example.org:1", "a.sample.org:1"),
            ("127.0.0.1:1", "127.0.0.1:2"),
            ("10.0.0.1:1", "10.0.0.2:1"),
            ("[fd00::1]:1", "[fd00::2]:1"),
            ("a.cluster.local:1", "b.cluster.local:1"),
            ("a.cluster.local.:1", "b.cluster.local.:1"),
            ("240.0.0.1:1", "240.0.0.2:1"),
            ("[64:ff9b::808:909]:1", "[64:ff9b::809:909]:1"),
        ];
        assert_eq!((together.map(share_a_netgroup), apart.map(share_a_netgroup)), ([true; 6], [false; 10]));
    }

    #[test]
    fn special_ranges_and_names_are_told_apart() {
        let kind = |text: &str| match address(&format!("{text}:1")) {
            it if !it.is_unicast() => "nowhere",
            it if it.needs_a_proxy() => "overlay",
            it if it.is_local() => "local",
            _ => "public",
        };
        let kinds = [
            (
                "nowhere",
                &["0.0.0.0", "0.1.2.3", "224.0.0.1", "255.255.255.255", "[::]", "[ff02::1]", "[fe80::1]", "a.INVALID."]
                    [..],
            ),
            ("overlay", &["a.onion", "b.a.ONION.", "a.b32.i2p", "a.gns.alt"]),
            (
                "local",
                &[
                    "240.0.0.1",
                    "[::ffff:255.0.0.1]",
                    "[fec0::1]",
                    "[fe80::1%2]",
                    "[64:ff9b::a00:1]",
                    "a.",
                    "a.home.arpa.",
                ],
            ),
            ("public", &["223.0.0.1", "[64:ff9b::808:808]", "onion.example.org", "a.bunion", "a.org."]),
        ];
        for (expected, texts) in kinds {
            texts.iter().for_each(|text| assert_eq!(kind(text), expected, "{text}"));
        }
    }
}
