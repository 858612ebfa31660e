//! Each node's cap, kept by the kernel. It takes root, and `ip` and `tc` from iproute2.
//!
//! Filters on the machine's interface pick out a node's packets by its block of ports, and lead each direction through a
//! device of its own (`ifb`) with a token bucket (`tbf`). The interface's own queue is left as it is. Unlike the emulated
//! caps, these count headers too, and drop what their queue has no room for.

use anyhow::{Context, Result, ensure};
use std::fmt::Write as _;
use std::io::Write as _;
use std::net::IpAddr;
use std::process::{Command, Stdio};

use super::Block;

/// Two of the largest packets that an interface can have.
const BURST: &str = "128kb";
const QUEUE: &str = "100ms";

/// Dropping it lifts them.
pub(super) struct Caps {
    interface: String,
    /// Marks the devices and the filters as this run's.
    tag: u16,
}

impl Caps {
    /// Caps these blocks at so many bytes a second each way, on the interface that leads to another host.
    pub fn set(tag: u16, other_host: IpAddr, rates: impl Iterator<Item = (Block, f64)>) -> Result<Self> {
        ensure!(tag.is_multiple_of(Block::SIZE), "the first port must be a multiple of {}", Block::SIZE);
        let route = batch("ip", &format!("route get {other_host}\n"))?;
        let interface = route.split_whitespace().skip_while(|&word| word != "dev").nth(1).filter(|&name| name != "lo");
        let caps = Self { interface: interface.context("no interface leads to another host")?.into(), tag };
        // A harness that was killed has left its own.
        caps.lift();

        let (mut devices, mut rules, Self { interface, .. }) = (String::new(), String::new(), &caps);
        for (block, rate) in rates {
            let (port, mask) = (block.first.port(), !(Block::SIZE - 1));
            for (hook, end, device) in
                [("egress", "sport", format!("tw{port}up")), ("ingress", "dport", format!("tw{port}down"))]
            {
                writeln!(devices, "link add {device} group {tag} up type ifb")?;
                writeln!(rules, "qdisc add dev {device} root tbf rate {rate:.0}bps burst {BURST} latency {QUEUE}")?;
                writeln!(
                    rules,
                    "filter add dev {interface} {hook} pref {tag} protocol ip u32 match ip protocol 6 0xff \
                     match ip {end} {port} {mask:#x} action mirred egress redirect dev {device}"
                )?;
            }
        }
        batch("ip", &devices)?;
        // It may be there already. If it is missing after this, the filters say so.
        _ = batch("tc", &format!("qdisc add dev {interface} clsact\n"));
        batch("tc", &rules)?;
        Ok(caps)
    }

    fn lift(&self) {
        let Self { interface, tag } = self;
        for hook in ["egress", "ingress"] {
            _ = batch("tc", &format!("filter del dev {interface} {hook} pref {tag}\n"));
        }
        _ = batch("ip", &format!("link del group {tag}\n"));
    }
}

impl Drop for Caps {
    fn drop(&mut self) {
        self.lift();
    }
}

/// Has a program carry out these lines, up to the first that fails, and returns what it printed.
fn batch(program: &str, lines: &str) -> Result<String> {
    let mut command = Command::new(program);
    command.args(["-batch", "-"]).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().with_context(|| format!("cannot run {program}"))?;
    // If it stops reading, its complaint says more than the broken pipe.
    _ = child.stdin.take().map(|mut input| input.write_all(lines.as_bytes()));
    let output = child.wait_with_output()?;
    ensure!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8_lossy(&output.stdout).into())
}
