//! Each node's cap, and the scenario's cuts, kept by the kernel. It takes root, and `ip` and `tc` from iproute2.
//!
//! Filters on the machine's interface pick out a node's packets by its block of ports, and lead each direction through a
//! device of its own (`ifb`) with a token bucket (`tbf`). The interface's own queue is left as it is. Unlike the emulated
//! caps, these count headers too, and drop what their queue has no room for. A cut leads packets to a device that drops
//! them all. No filter matches any port but the run's own.

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::fmt::Write as _;
use std::io::Write as _;
use std::net::IpAddr;
use std::ops::Range;
use std::process::{Command, Stdio};

use super::Block;

/// Two of the largest packets that an interface can have.
const BURST: &str = "128kb";
const QUEUE: &str = "100ms";

/// The packets that a cut loses.
pub(super) enum Loss {
    /// All that comes from these hosts to these ports. It is dropped on arrival, or the sender's kernel would know.
    From { hosts: Vec<IpAddr>, ports: Range<u16> },
    /// All that these nodes send and are sent.
    Of(Vec<Block>),
}

/// Dropping it lifts the caps and the cuts.
pub(super) struct Shaper {
    interface: String,
    /// Marks the devices and the filters as this run's.
    tag: u16,
    cuts: Mutex<Cuts>,
}

/// Those in force.
struct Cuts {
    losses: BTreeMap<usize, Loss>,
    /// That of their filters: one of the two before the caps'.
    preference: u16,
}

impl Shaper {
    /// Caps these blocks at so many bytes a second each way, on the interface that leads to another host.
    pub fn new(tag: u16, other_host: IpAddr, rates: impl Iterator<Item = (Block, f64)>) -> Result<Self> {
        ensure!(tag > 0 && tag.is_multiple_of(Block::SIZE), "the first port must be a multiple of {}", Block::SIZE);
        let route = batch("ip", &format!("route get {other_host}\n"))?;
        let interface = route.split_whitespace().skip_while(|&word| word != "dev").nth(1).filter(|&name| name != "lo");
        let cuts = Mutex::new(Cuts { losses: BTreeMap::new(), preference: tag - 1 });
        let shaper = Self { interface: interface.context("no interface leads to another host")?.into(), tag, cuts };
        // A harness that was killed has left its own.
        shaper.lift();

        let (mut devices, mut rules, Self { interface, .. }) = (String::new(), String::new(), &shaper);
        writeln!(devices, "link add tw{tag}lost group {tag} up type ifb")?;
        writeln!(rules, "qdisc add dev tw{tag}lost root blackhole")?;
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
        Ok(shaper)
    }

    /// Begins the cut with this number, or with `None` ends it. The filters of all cuts are replaced together.
    pub fn set_loss(&self, cut: usize, loss: Option<Loss>) -> Result<()> {
        let (Self { interface, tag, .. }, mut cuts, mut rules) = (self, self.cuts.lock(), String::new());
        match loss {
            Some(loss) => cuts.losses.insert(cut, loss),
            None => cuts.losses.remove(&cut),
        };
        // The new filters are in place before the old go, so that a cut which goes on does not leak.
        let (old, new) = (cuts.preference, if cuts.preference == tag - 1 { tag - 2 } else { tag - 1 });
        for (hook, selector) in cuts.losses.values().flat_map(Loss::selectors) {
            writeln!(
                rules,
                "filter add dev {interface} {hook} pref {new} protocol ip u32 {selector} \
                 action mirred egress redirect dev tw{tag}lost"
            )?;
        }
        batch("tc", &rules)?;
        cuts.preference = new;
        self.remove_filters(old);
        Ok(())
    }

    fn remove_filters(&self, preference: u16) {
        for hook in ["ingress", "egress"] {
            _ = batch("tc", &format!("filter del dev {} {hook} pref {preference}\n", self.interface));
        }
    }

    fn lift(&self) {
        (self.tag - 2..=self.tag).for_each(|preference| self.remove_filters(preference));
        _ = batch("ip", &format!("link del group {}\n", self.tag));
    }
}

impl Loss {
    /// For each filter, its hook and what it matches.
    fn selectors(&self) -> Vec<(&'static str, String)> {
        match self {
            Self::From { hosts, ports } => {
                let from = |(port, mask): (u16, u16)| {
                    hosts
                        .iter()
                        .map(move |host| ("ingress", format!("match ip dport {port} {mask:#x} match ip src {host}")))
                };
                prefixes(ports.clone()).flat_map(from).collect()
            }
            Self::Of(blocks) => {
                let both_ways = |block: &Block| {
                    let (port, mask) = (block.first.port(), !(Block::SIZE - 1));
                    [("egress", "sport"), ("ingress", "dport")]
                        .map(|(hook, end)| (hook, format!("match ip protocol 6 0xff match ip {end} {port} {mask:#x}")))
                };
                blocks.iter().flat_map(both_ways).collect()
            }
        }
    }
}

/// The fewest ports and masks that match just these ports.
fn prefixes(mut ports: Range<u16>) -> impl Iterator<Item = (u16, u16)> {
    std::iter::from_fn(move || {
        let (first, size) = (ports.start, 1 << ports.start.trailing_zeros().min(ports.len().checked_ilog2()?));
        ports.start += size;
        Some((first, !(size - 1)))
    })
}

impl Drop for Shaper {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_matches_each_of_the_nodes_ports_once_and_no_other() {
        for ports in (1..=90).map(|nodes| 7600..7600 + nodes * Block::SIZE) {
            let matches = |port: u16| prefixes(ports.clone()).filter(|&(first, mask)| port & mask == first).count();
            assert!((0..16_384).all(|port| matches(port) == usize::from(ports.contains(&port))));
        }
    }
}
