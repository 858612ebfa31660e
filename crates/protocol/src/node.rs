//! The state that the machines share.

use tidewire_transaction::Slice;

use crate::clock::Clock;
use crate::context::Context;
use crate::downloads::Downloads;
use crate::effort::Effort;
use crate::holdings::Holdings;
use crate::links::Links;
use crate::scale::Scale;
use crate::standing::Rank;
use crate::uploads::Uploads;
use crate::{Config, Event, LinkId, NodeKey, Now, Pool};

/// What a node knows: the time, its peers, what it has, and what is on its way in and out. The machines that decide
/// what to do about it keep their own state apart, and borrow this while they act.
pub(crate) struct Node<P> {
    pub context: Context,
    pub clock: Clock,
    pub links: Links,
    pub holdings: Holdings<P>,
    pub downloads: Downloads,
    pub uploads: Uploads,
    pub effort: Effort,
    pub scale: Scale,
}

impl<P: Pool> Node<P> {
    pub fn new(config: Config, key: NodeKey, seed: [u8; 32], mut pool: P, now: Now) -> Self {
        pool.hide_before(Slice(0));
        let (recorded_ms, is_empty) = (pool.recorded_time_ms(), pool.first_slice_from(Slice(0)).is_none());
        let mut clock = Clock::new(now, config.lifetime, recorded_ms, is_empty);
        let mut context = Context::new(config, seed, now.instant);
        let (mut holdings, downloads) = (Holdings::new(&mut context, pool), Downloads::new(&mut context));
        holdings.tick(&mut context, &mut clock);
        let (effort, uploads, scale) = (Effort::new(now.instant), Uploads::default(), Scale::default());
        Self { effort, context, clock, links: Links::new(key), holdings, downloads, uploads, scale }
    }

    /// Whether a peer may have the node do some work. See [`Effort::pay`].
    pub fn charge(&mut self, link: LinkId, price: usize) -> bool {
        let is_paid = self.effort.pay(link, self.context.now, self.scale.discount(price));
        self.context.counters.count(Event::WorkRefused, usize::from(!is_paid));
        is_paid
    }

    /// A peer has failed to back up its word.
    pub fn let_down(&mut self, link: LinkId) {
        let now = self.context.now;
        self.context.counters.count(Event::Letdown, usize::from(self.links.rank(link, now) != Rank::Doubted));
        self.links.judge(link, |standing| standing.let_down(now));
    }
}
