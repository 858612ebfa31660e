//! Where the experiment with unannounced bodies joins the rest.

use tidewire_transaction::Transaction;

use super::Relay;
use crate::context::Violation;
use crate::holdings::Source;
use crate::intake::Receipt;
use crate::wire::Route;
use crate::{Event, LinkId, Message, Output, Pool, Push, Traffic};

impl<P: Pool> Relay<P> {
    pub(super) fn receive_push(&mut self, link: LinkId, transactions: &[Transaction]) -> Result<(), Violation> {
        let node = &mut self.node;
        if node.context.config.push == Push::Off {
            return Err(Violation("transactions that were not requested"));
        }
        if !node.context.config.push.has_tree() {
            self.feeds.announced(link, transactions.len());
        }
        let is_late = node.context.config.push.has_tree() && !self.tree.is_timely(node.clock.unix_ms());
        let source = if is_late { Source::Flood(link) } else { Source::Push(link) };
        for transaction in transactions {
            if self.intake.receive(node, transaction, source)? == Receipt::Useless {
                node.context.counters.receive(Traffic::Duplicates, transaction.size());
                self.tree.duplicated();
                continue;
            }
            self.requester.arrived(node, node.holdings.naming.short_id(transaction.id()), source, None);
            node.context.counters.receive(Traffic::Transactions, transaction.size());
            node.context.counters.count(Event::Pushed, 1);
        }
        Ok(())
    }

    pub(super) fn receive_graft(&mut self, link: LinkId, route: Route) {
        let node = &mut self.node;
        match node.context.config.push {
            Push::Edges | Push::Feed => self.announcer.push_to(link),
            _ => self.tree.grafted(&mut node.context, &node.links, link, route, node.clock.unix_ms()),
        }
    }

    /// Call this once the probes are out, so that routes share their frames.
    pub(super) fn tick_push(&mut self) {
        let (context, links) = (&mut self.node.context, &self.node.links);
        if context.config.push.has_tree() {
            self.tree.tick(context, links, self.node.clock.unix_ms());
            let Some(route) = self.tree.offer() else { return };
            let probed = context.outputs.iter().filter_map(|output| match output {
                Output::Send { link, message: Message::Probe(_) } => Some(*link),
                _ => None,
            });
            let inbound: Vec<_> = probed.filter(|&link| links.get(link).is_some_and(|it| !it.is_outbound())).collect();
            inbound.into_iter().for_each(|link| context.send(link, Message::Route(route)));
        } else if context.config.push == Push::Feed || context.config.push == Push::Edges && !context.config.listens {
            let near = self.feeds.near();
            if let Some(link) = near.filter(|_| std::mem::replace(&mut self.pusher, near) != near) {
                context.send(link, Message::Graft(Route::NONE));
            }
        }
    }

    pub(super) fn flush_pushes(&mut self) {
        let node = &mut self.node;
        let has_tree = node.context.config.push.has_tree();
        let tree = if has_tree { self.tree.neighbours() } else { self.announcer.pushed_to() };
        while let Some((_, entry, sender)) = self.delayed.pop_front_if(|(at, ..)| *at <= node.context.now) {
            self.pushes.add(entry, sender);
        }
        if self.launches.is_due(&node.context) {
            // The node's own pusher must have them from it first, or it would push them back.
            let mut targets = self.announcer.launch_targets(&mut node.context, &node.links, &node.uploads);
            targets.extend(self.pusher.filter(|link| !targets.contains(link) && node.links.get(*link).is_some()));
            targets.retain(|link| !tree.contains(link));
            self.launches.send(&mut node.context, &mut node.uploads, &targets);
        }
        if self.pushes.is_due(&node.context) {
            self.pushes.send(&mut node.context, &mut node.uploads, &tree);
        }
    }
}
