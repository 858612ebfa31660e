//! A network that has grown, and was not started all at once.
//!
//! A node that joins a running network is vouched for by its peers. After a common start nobody can vouch, and each node
//! waits for all within five links. To measure the former, one listener on each machine, its *founder*, may start ahead of the rest.

use anyhow::{Result, ensure};
use std::fs;
use std::sync::Arc;

use super::barrier::{Barrier, Stage};
use super::{Setting, watch};
use crate::node::{Node, seeds_file};
use crate::setup;
use crate::wan::Wan;
use tidewire_scenario::Plan;

impl Setting<'_> {
    /// Starts this machine's founder, and waits until all have linked to each other. Returns its other nodes.
    pub(super) async fn found(
        &self,
        (plan, wan): (&Plan, &Wan),
        own: &[Arc<Node>],
        barrier: &Barrier,
    ) -> Result<Vec<Arc<Node>>> {
        let (fleet, listeners) = (&self.part.fleet, self.listeners(plan));
        let first_listener = |machine| fleet.nodes_of(machine).find(|node| listeners.contains_key(node));
        let founders = Vec::from_iter((0..fleet.hosts.len()).filter_map(first_listener));
        ensure!(founders.len() > 1, "a network can only grow from the listeners of two machines or more");
        let (founder, others): (Vec<_>, _) = own.iter().cloned().partition(|node| founders.contains(&node.index));

        let seeds = seeds_file(self.site.folder);
        let all_seeds = fs::read(&seeds)?;
        let elsewhere = founders.iter().filter(|node| !fleet.nodes_of(self.part.machine).contains(node));
        setup::write_seeds(self.site.folder, elsewhere.map(|node| listeners[node]))?;
        setup::start(wan, &founder).await?;
        barrier.pass(Stage::Founded, async { _ = watch::until_linked(&founder).await }).await;
        fs::write(seeds, all_seeds)?;
        Ok(others)
    }
}
