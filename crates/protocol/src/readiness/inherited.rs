//! Whose gaps a node does not hold against a peer: those of a node that has handed all that it held to that very peer.
//!
//! A full node can end no gap, and its doubt binds its peers. So any clean stop beside it would end their denials until expiry.
//! The gap itself stays, so a peer that lies about this misleads only those who go by its word anyway.

use super::Readiness;
use super::witness::Witness;
use crate::SavedGap;
use crate::context::Context;
use crate::wire::{SOURCES_MAX, Source};
use crate::{LinkId, Message};

/// The [runs](crate::Identity::run_name) that each end of a link has named.
#[derive(Default)]
pub(super) struct Inherited {
    pub heard: Vec<Source>,
    told: Vec<Source>,
}

impl Witness {
    pub(super) fn has_inherited(&self, gap: &SavedGap) -> bool {
        gap.peer.as_ref().and_then(|it| it.run_name).is_some_and(|run| self.inherited.heard.contains(&run))
    }
}

impl Readiness {
    /// This peer has seen the node hold all that it does, and admits nothing more.
    pub(super) fn inherit(&mut self, link: LinkId) {
        let run = self.witnesses.get(&link).and_then(|it| it.identity.run_name);
        self.inherited.extend(run.filter(|run| !self.inherited.contains(run)));
        self.inherited.drain(..self.inherited.len().saturating_sub(SOURCES_MAX));
    }

    /// The pool has lost something, which may have been inherited.
    pub fn disinherit(&mut self, context: &mut Context) {
        self.inherited.clear();
        self.tell_inherited(context);
    }

    /// Only a peer with a caveat has any use for that.
    pub fn tell_inherited(&mut self, context: &mut Context) {
        for (&link, Witness { inherited, word, is_leaving, .. }) in &mut self.witnesses {
            let is_due = self.inherited.is_empty() || word.heard.own_caveat().is_some() && !*is_leaving;
            if is_due && inherited.told != self.inherited {
                inherited.told.clone_from(&self.inherited);
                context.send(link, Message::Inherited(self.inherited.clone()));
            }
        }
    }
}
