//! Other systems than Linux do not tell of the sockets that have closed.

use anyhow::{Result, bail};
use std::ops::Range;

use super::sockets::Connection;

pub fn list(_: std::net::Ipv4Addr, _: impl FnMut(Connection)) -> Result<()> {
    bail!("only Linux has them, so pass --emulate")
}

pub struct Closures;

impl Closures {
    pub fn subscribe(_: Range<u16>) -> Result<Self> {
        list(drop).map(|()| Self)
    }

    pub fn wait(&mut self, each: impl FnMut(Connection)) -> Result<()> {
        list(each)
    }
}
