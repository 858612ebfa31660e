//! Telling each peer how the node stands, whenever that changes.
//!
//! A peer need not wait for what the node is getting from that very peer, so it is left out of what it is told. To work that out
//! for each would take time by the square of the links. So the two worst are found once, and one of them is the worst of the others.

use super::Readiness;
use super::witness::Witness;
use crate::context::Context;
use crate::wire::Caveat;
use crate::{Instant, LinkId, Message, NodeKey, SliceRange};

/// What is the same for all peers that are told at one moment.
pub(super) struct Grounds {
    pub is_whole: bool,
    pub is_vouched: bool,
    pub doubt: Worst<u8>,
    /// The same for the node's own reasons, which are no linked peer's.
    pub own_doubt: u8,
    pub is_binding: Worst<bool>,
    pub has_more: Worst<bool>,
    pub passed_on: Caveat,
    /// What each peer leaves unproven at the node itself.
    pub unproven: Vec<(NodeKey, SliceRange)>,
}

/// The greatest value that any peer has, and the greatest of the other peers.
#[derive(Default)]
pub(super) struct Worst<T> {
    first: (T, Option<NodeKey>),
    second: T,
}

impl<T: Ord + Copy + Default> Worst<T> {
    pub fn except(&self, key: Option<NodeKey>) -> T {
        if key.is_some() && key == self.first.1 { self.second } else { self.first.0 }
    }
}

impl Readiness {
    /// Tells each peer what has changed.
    pub fn tell_all(&mut self, context: &mut Context) {
        let grounds = self.grounds(context.now);
        for link in Vec::from_iter(self.witnesses.keys().copied()) {
            self.tell(context, link, &grounds);
        }
    }

    /// The same for one. No echo may leave before this.
    pub fn tell_doubt(&mut self, context: &mut Context, link: LinkId) {
        self.tell(context, link, &self.grounds(context.now));
    }

    fn tell(&mut self, context: &mut Context, link: LinkId, grounds: &Grounds) {
        let (now, Some(witness)) = (context.now, self.witnesses.get(&link)) else { return };
        let key = Some(witness.identity.key);
        // A lesser doubt waits until the peer has been offered what the node has gained.
        let doubt = self.doubt_for(now, key, grounds).max(if self.has_gains_for(witness) { witness.told } else { 0 });
        let (unfed, caveat) = (self.unfed_for(now, key, doubt, grounds), self.caveat_for(now, witness, doubt, grounds));
        let is_faint = unfed == 1 && self.witnesses.values().all(|it| !it.is_outbound() || it.unfed > 1);
        let (sources, unread) = (self.sources(now, witness), self.caveats.unread);
        let Some(witness) = self.witnesses.get_mut(&link) else { return };
        let mut send = |news: Option<Message>| news.into_iter().for_each(|message| context.send(link, message));

        // What withholds more goes before what withholds less. A caveat limits what the doubt vouches for.
        let unfed = witness.keep_from_fading(now, unfed, is_faint);
        let mut unfed = news(&mut witness.told_unfed, unfed);
        send(unfed.take_if(|unfed| *unfed > 0).map(Message::Unfed));
        let caveat = news(&mut witness.caveats.told, caveat);
        send(witness.caveats.unread_news(unread).map(Message::Unread));
        send(caveat.map(|it| Message::Caveat(Box::new(it))));
        send(news(&mut witness.told, doubt).map(Message::Doubt));
        send(unfed.map(Message::Unfed));
        send(news(&mut witness.bypass.told, sources).map(Message::Sources));
    }

    pub(super) fn grounds(&self, now: Instant) -> Grounds {
        let (is_whole, is_vouched) = (self.is_whole(), self.is_vouched());
        let unproven = self.witnesses.values().filter_map(|it| Some((it.identity.key, it.unproven_for_peers?)));
        Grounds {
            is_whole,
            is_vouched,
            doubt: self.worst(!is_whole, |it| self.doubt_by(it, is_vouched)),
            own_doubt: self.own_doubt(now, is_vouched),
            is_binding: self.worst(!is_whole, |it| it.is_binding),
            has_more: self.worst(!is_whole, |it| it.record.lacks_count(now)),
            passed_on: self.caveat_to_pass_on(),
            unproven: unproven.collect(),
        }
    }

    fn worst<T: Ord + Copy + Default>(&self, matters: bool, value_of: impl Fn(&Witness) -> T) -> Worst<T> {
        let mut worst = Worst::<T>::default();
        for witness in self.witnesses.values().take_while(|_| matters) {
            let (value, key) = (value_of(witness), Some(witness.identity.key));
            if value > worst.second && key != worst.first.1 {
                worst.second = value.min(worst.first.0);
            }
            if value > worst.first.0 {
                worst.first = (value, key);
            }
        }
        worst
    }
}

/// Notes what a peer is to believe, and returns that unless it has been `told` so already.
fn news<T: Clone + PartialEq>(told: &mut T, word: T) -> Option<T> {
    (*told != word).then(|| {
        told.clone_from(&word);
        word
    })
}
