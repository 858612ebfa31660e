//! The bytes of a [`Hello`], and of the addresses that go with one.

use std::net::{IpAddr, SocketAddr};
use tidewire_transaction::Lifetime;

use super::cursor::{Reader, Result, Writer, number, require};
use super::format::{NUMBER, Wire, layout};
use super::{Features, Hello, Naming, WireError};
use crate::Address;
use crate::types::address::Form;

/// The version in which a greeting got the form that all later ones keep. They may add fields after these.
const HELLO_SINCE: u64 = 3;
/// The first byte of an address. Any other is the length of a name.
const IPV4: u8 = 254;
const IPV6: u8 = 255;

pub(super) fn is_old(mut greeting: &[u8]) -> bool {
    number(&mut greeting).is_ok_and(|newest| newest < HELLO_SINCE)
}

layout!(Features(NUMBER));
layout!(Lifetime { ttl_ms: NUMBER, max_clock_error_ms: NUMBER });
layout!(Naming { bits => require(Naming::BITS.contains(&bits), "width of short IDs"), salt });

impl Wire for Hello {
    fn write(&self, out: &mut Writer) {
        let flags = [self.listens, self.wants_addresses, self.is_feeler, self.advertised.is_some(), self.insists];
        let flags = flags.into_iter().rfold(0, |byte, flag| byte << 1 | u8::from(flag));
        out.number(*self.versions.end()).number(*self.versions.start()).put(&self.features);
        write_text(out, self.network.as_str());
        out.put(&self.lifetime).put(&flags).put(&self.naming).put(&self.fingerprint_salt);
        self.advertised.iter().for_each(|address| address.write(out));
    }

    fn read(input: &mut Reader) -> Result<Self> {
        let (newest, oldest, features, length) = (input.number()?, input.number()?, input.get()?, input.get()?);
        let network = read_text(input, length)?.parse().map_err(|_| WireError::OutOfRange("network name"))?;
        let (lifetime, flags): (_, u8) = input.get()?;
        Ok(Self {
            versions: oldest..=newest,
            features,
            network,
            lifetime,
            naming: input.get()?,
            fingerprint_salt: input.get()?,
            listens: flags & 1 != 0,
            wants_addresses: flags & 2 != 0,
            is_feeler: flags & 4 != 0,
            advertised: (flags & 8 != 0).then(|| input.get()).transpose()?,
            insists: flags & 16 != 0,
        })
    }
}

impl Wire for Address {
    fn write(&self, out: &mut Writer) {
        match &self.0 {
            Form::Ip(IpAddr::V4(ip), ..) => (IPV4, ip.octets()).write(out),
            Form::Ip(IpAddr::V6(ip), ..) => (IPV6, ip.octets()).write(out),
            Form::Name(name, _) => write_text(out, name),
        }
        let (Form::Ip(_, port, _) | Form::Name(_, port)) = &self.0;
        port.write(out);
    }

    fn read(input: &mut Reader) -> Result<Self> {
        let port = |input: &mut Reader| input.get().and_then(|port: u16| require(port > 0, "port").map(|()| port));
        let ip = match input.get()? {
            IPV4 => IpAddr::from(input.get::<[u8; 4]>()?),
            IPV6 => IpAddr::from(input.get::<[u8; 16]>()?),
            length => {
                let host = read_text(input, length)?;
                return Self::with_host(&host, port(input)?).map_err(|_| WireError::OutOfRange("host name"));
            }
        };
        Ok(SocketAddr::new(ip, port(input)?).into())
    }
}

fn write_text(out: &mut Writer, text: &str) {
    out.put(&(text.len() as u8)).bytes(text.as_bytes());
}

/// Every name is in ASCII, so its own check refuses any other text.
fn read_text(input: &mut Reader, length: u8) -> Result<String> {
    Ok(String::from_utf8_lossy(&input.bytes(length.into())?).into_owned())
}
