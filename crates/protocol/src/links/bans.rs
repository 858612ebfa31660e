//! The operator's bans, in a form that is quick to ask. The node bans nobody of its own accord.

use ipnet::IpNet;
use std::collections::BTreeSet;
use std::net::IpAddr;

use crate::{Address, BanTarget, NodeKey};

#[derive(Clone, Default)]
pub(super) struct Bans {
    /// In order, and none overlaps another.
    subnets: Vec<IpNet>,
    keys: BTreeSet<NodeKey>,
}

impl Bans {
    pub fn new(targets: &[BanTarget]) -> Self {
        let (mut subnets, mut keys) = (Vec::new(), BTreeSet::new());
        for &target in targets {
            match target {
                BanTarget::Subnet(subnet) => subnets.push(subnet),
                BanTarget::Key(key) => _ = keys.insert(key),
            }
        }
        Self { subnets: IpNet::aggregate(&subnets), keys }
    }

    pub fn has_key(&self, key: NodeKey) -> bool {
        self.keys.contains(&key)
    }

    pub fn has_ip(&self, ip: IpAddr) -> bool {
        let ip = ip.to_canonical();
        let first_not_below = self.subnets.partition_point(|subnet| subnet.broadcast() < ip);
        self.subnets.get(first_not_below).is_some_and(|subnet| subnet.contains(&ip))
    }

    /// A name is judged only once it has been dialled, by where it led.
    pub fn has_address(&self, address: &Address) -> bool {
        address.socket().is_some_and(|socket| self.has_ip(socket.ip()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn subnets_may_be_nested_and_of_both_families() {
        let targets = ["2001:db8::/32", "10.0.0.0/8", "10.1.0.0/16", "9.9.9.9", "::/127"].map(|it| it.parse().unwrap());
        let is_banned = |ip: &str| Bans::new(&targets).has_ip(ip.parse().unwrap());
        assert_eq!(["9.9.9.9", "10.255.255.255", "::ffff:10.2.0.0", "::1", "2001:db8::5"].map(is_banned), [true; 5]);
        assert_eq!(["0.0.0.1", "9.9.9.10", "11.0.0.0", "::2", "2001:db9::"].map(is_banned), [false; 5]);
    }
}
