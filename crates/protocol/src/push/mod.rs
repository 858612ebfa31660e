//! An experiment: sending bodies that nobody asked for. `journal/push.md` has the designs and their numbers.
//!
//! A push saves an announcement and a round trip on each hop. But the sender cannot know that the receiver still lacks
//! the transaction, and one duplicate costs as much as fifty transactions' overhead. So only what came by a push, or
//! from a client, is pushed along the tree. Whatever was requested goes on by announcement, as it always did.

mod tree;

use std::time::Duration;
use tidewire_transaction::Entry;

pub(crate) use tree::Tree;

use crate::context::Context;
use crate::uploads::Uploads;
use crate::wire::Lane;
use crate::{Instant, LinkId};

/// Where bodies go unannounced. All nodes of a network must agree on it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Push {
    /// Nowhere.
    #[default]
    Off,
    /// From the node that accepted them, to the peers that would have had its first announcements.
    FirstHop,
    /// That, and from its one feed to each node that does not listen.
    Edges,
    /// From its near feed to every node. The other feed announces.
    Feed,
    /// Both ways along one spanning tree, with the repair mending what that misses.
    Tree,
    /// Along the tree, with the feeds announcing everything a little later.
    ShadowedTree,
}

/// Attacks by a node that otherwise behaves.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Treachery {
    /// It neither pushes nor announces what others send it.
    Withholds,
    /// That, and it claims to be the root of the oldest tree, with room for everyone.
    Usurps,
    /// It claims the same, and pushes everything, but just as its subscribers and their peers are requesting it.
    Delays,
}

impl std::str::FromStr for Treachery {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Ok(match name {
            "withholds" => Self::Withholds,
            "usurps" => Self::Usurps,
            "delays" => Self::Delays,
            _ => return Err("treachery must be withholds, usurps or delays"),
        })
    }
}

impl Push {
    pub(crate) fn has_tree(self) -> bool {
        matches!(self, Self::Tree | Self::ShadowedTree)
    }
}

impl std::str::FromStr for Push {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Ok(match name {
            "off" => Self::Off,
            "first-hop" => Self::FirstHop,
            "edges" => Self::Edges,
            "feed" => Self::Feed,
            "tree" => Self::Tree,
            "shadowed-tree" => Self::ShadowedTree,
            _ => return Err("push must be off, first-hop, edges, feed, tree or shadowed-tree"),
        })
    }
}

/// How long the tree has a transaction to itself before it is announced too.
pub(crate) const HEAD_START: Duration = Duration::from_millis(700);
/// A link that is this far behind is given no more, since something else is about to bring the same.
const DELAY_MAX: Duration = Duration::from_millis(300);
/// A smaller batch is mostly framing, so it waits three times as long.
const BATCH_WORTHWHILE: usize = 12;

/// Transactions that wait to be pushed, each with the peer that it came from.
#[derive(Default)]
pub(crate) struct Pushes {
    items: Vec<(Entry, Option<LinkId>)>,
    sent_at: Instant,
}

impl Pushes {
    pub fn add(&mut self, entry: Entry, sender: Option<LinkId>) {
        self.items.push((entry, sender));
    }

    pub fn deadline(&self, context: &Context) -> Option<Instant> {
        let interval = context.config.batch_interval / 4;
        match self.items.len() {
            0 => None,
            1..BATCH_WORTHWHILE => Some(self.sent_at + 3 * interval),
            _ => Some(self.sent_at + interval),
        }
    }

    pub fn is_due(&self, context: &Context) -> bool {
        self.deadline(context).is_some_and(|at| at <= context.now)
    }

    pub fn send(&mut self, context: &mut Context, uploads: &mut Uploads, targets: &[LinkId]) {
        self.sent_at = context.now;
        for &link in targets {
            let news = self.items.iter().filter(|(_, sender)| *sender != Some(link));
            let news: Vec<_> = news.map(|&(entry, _)| entry).collect();
            if !news.is_empty() && uploads.delay(link, context.now) < DELAY_MAX {
                // A queue that is full is no fault of the peer's, and the repair will bring these.
                _ = uploads.serve(context, link, Lane::Pushed, news);
            }
        }
        self.items.clear();
    }
}
