//! The state that the machines share.

use crate::clock::Clock;
use crate::context::Context;
use crate::downloads::Downloads;
use crate::holdings::Holdings;
use crate::links::Links;
use crate::uploads::Uploads;
use crate::{Config, NodeKey, Now, Pool};

/// What a node knows: the time, its peers, what it has, and what is on its way in and out. The machines that decide what
/// to do about it keep their own state apart, and borrow this while they act.
pub(crate) struct Node<P> {
    pub context: Context,
    pub clock: Clock,
    pub links: Links,
    pub holdings: Holdings<P>,
    pub downloads: Downloads,
    pub uploads: Uploads,
}

impl<P: Pool> Node<P> {
    pub fn new(config: Config, key: NodeKey, seed: [u8; 32], pool: P, now: Now) -> Self {
        let (mut context, clock) = (Context::new(config, seed, now.instant), Clock::new(now));
        let (mut holdings, downloads) = (Holdings::new(&mut context, pool), Downloads::new(&mut context));
        holdings.tick(&context, &clock);
        Self { context, clock, links: Links::new(key), holdings, downloads, uploads: Uploads::default() }
    }
}
