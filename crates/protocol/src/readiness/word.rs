//! What a node tells each peer about its own pool, and what it has been told.
//!
//! A peer takes its word back as soon as it has the last of a backlog, which has yet to come to the node. So a harsher word counts
//! at once, and a milder one only when the peer has been covered as of the time at which it was said.

use std::time::Duration;

use super::RETURN_TIME;
use super::hearsay::join;
use crate::types::range::without;
use crate::wire::Caveat;
use crate::{Instant, Message, SliceRange};

/// The doubt of a node that has yet to cover some other peer. It is also the longest chain of nodes that can wait for one holder.
pub(super) const DOUBT_MAX: u8 = 6;
/// How unfed a node is whose outbound peers are all behind, and what those say themselves.
pub(super) const UNFED_MAX: u8 = 16;
pub(super) const BEHIND: u8 = UNFED_MAX + 1;
/// A node that has said that it is unfed by 1 for so long says 2, so the word goes any distance. In a ring that has lost its
/// cause, that first 1 makes the next node say 0, and the gap grows with each link until it covers the ring.
const FAINT_TIME: Duration = Duration::from_millis(500);
/// A node that is behind takes back caveats only so often. In a heal they come and go at every node, and each that goes is counted
/// down on every link. Its peers cannot go by its word meanwhile anyway.
const TAKING_BACK_INTERVAL: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Word {
    /// Whether peers that catch up have to wait for it. 0 if it is whole, the most if it has yet to cover some other peer, and
    /// else one less than the greatest that those tell it, but at least 1. So nodes that start together all come to say 1, but not
    /// while any of them is still being filled.
    pub doubt: u8,
    /// Above 0 if it may lack anything. That falls with each link from the node that is behind, or a ring could keep it alive.
    pub unfed: u8,
    /// The stamps of which there may be more at a node that has gone, by how many links away that was.
    pub caveat: Caveat,
}

/// What a link starts with. It neither vouches nor holds anyone up.
impl Default for Word {
    fn default() -> Self {
        Self { doubt: 1, unfed: 0, caveat: Caveat::default() }
    }
}

impl Word {
    pub fn is_doubting(&self) -> bool {
        self.doubt > 1
    }

    /// Whether its sender may lack anything, for a reason of its own.
    pub fn is_behind(&self) -> bool {
        self.unfed == BEHIND
    }

    pub fn own_caveat(&self) -> Option<SliceRange> {
        self.caveat.0[0]
    }

    /// The mildest word that says all that this does, and takes back nothing of an `old` one.
    pub fn on_top_of(mut self, old: Self) -> Self {
        // It is no news that stamps which were passed on now lie further off.
        for (at, range) in self.caveat.0.iter_mut().enumerate().skip(2) {
            range.take_if(|it| old.caveat.0[1..at].iter().flatten().any(|nearer| it.within(*nearer) == *it));
        }
        Self {
            doubt: self.doubt.max(old.doubt),
            unfed: self.unfed.max(old.unfed),
            caveat: join(self.caveat, old.caveat),
        }
    }

    /// Whether all that has changed is that the node which is behind lies further off.
    pub fn only_fades_from(self, old: Self) -> bool {
        (2..old.unfed).contains(&self.unfed) && !old.is_behind() && old == Self { unfed: old.unfed, ..self }
    }

    /// Whether its sender has yet to cover a peer, waits for one that has, or waits for nobody.
    fn stage(&self) -> u8 {
        u8::from(self.doubt == DOUBT_MAX) + u8::from(self.is_doubting())
    }
}

/// What has been said on one link.
#[derive(Default)]
pub(super) struct Exchange {
    /// The peer's last word, and the one that counts.
    pub heard: Word,
    pub heeded: Word,
    /// One that waits for a cover, and when it was said.
    milder: Option<(Word, Instant)>,
    /// When the peer last said that it is unfed by under 2, while more counted, and how long that has had to wait.
    dip: Option<(Instant, Duration)>,
    /// When it followed that up with a 2. That waits just as long, or a slow line would close the gap that is to end a ring.
    renewed_at: Option<Instant>,
    pub told: Word,
    faint_since: Option<Instant>,
    taken_back_at: Instant,
    /// How much of the peer's doubt is [shown](super::founding), and of the node's. All is, if the peer is of release 0.3.0.
    pub shown: Option<(u8, u8)>,
    /// What each end cannot read, once it has said so, and when the peer's last changed.
    unread_heard: Option<Option<SliceRange>>,
    unread_told: Option<Option<SliceRange>>,
    pub readable_from: Instant,
}

impl Exchange {
    pub fn receive(&mut self, now: Instant, message: Message) {
        let unread = self.unread();
        match message {
            Message::Doubt(doubt) => self.heard.doubt = doubt.min(DOUBT_MAX),
            Message::Shown(shown) => self.shown = self.shown.map(|(_, told)| (shown, told)),
            Message::Unfed(2) if self.heard.unfed == 1 && self.dip.is_some() => self.renewed_at = Some(now),
            Message::Unfed(unfed) => {
                let dip = self.dip.or(Some((now, Duration::ZERO)).filter(|_| self.heeded.unfed > 1));
                (self.heard.unfed, self.dip, self.renewed_at) = (unfed.min(BEHIND), dip.filter(|_| unfed <= 1), None);
            }
            Message::Caveat(caveat) => self.heard.caveat = *caveat,
            Message::Unread(stamps) => self.unread_heard = Some(stamps),
            _ => {}
        }
        if unread.is_some() && unread != self.unread() {
            self.readable_from = now;
        }
        self.milder.take_if(|(word, _)| self.heard.stage() != word.stage() || self.heard.unfed > word.unfed.max(1));
        self.heed(true, true);
    }

    /// Lets the peer's word count. What it takes back has to wait for a cover only if it matters: the doubt while the node is
    /// `catching_up`, and the rest while it `goes_by_hearsay`.
    pub fn review(
        &mut self,
        now: Instant,
        is_covered: impl Fn(Instant) -> bool,
        catching_up: bool,
        goes_by_hearsay: bool,
    ) {
        if self.milder.is_none() && self.dip.is_none() && self.heeded == self.heard {
            return;
        }
        let is_due = |at: Instant| is_covered(at) || !catching_up && now - at >= RETURN_TIME;
        self.heeded = self.milder.take_if(|(_, at)| is_due(*at)).map_or(self.heeded, |(word, _)| word);
        if let Some((since, waited)) = &mut self.dip {
            if self.heeded.unfed > 1 {
                *waited = now - *since;
            } else if self.renewed_at.take_if(|at| now - *at >= *waited).is_some() {
                (self.heard.unfed, self.dip) = (2, None);
            }
        }
        self.heed(catching_up, goes_by_hearsay);
        self.milder = self.milder.or(Some((self.heard, now))).filter(|_| self.heeded != self.heard);
    }

    fn heed(&mut self, keeps_doubt: bool, keeps_rest: bool) {
        let (old, new) = (std::mem::replace(&mut self.heeded, self.heard), &mut self.heeded);
        if keeps_doubt && new.stage() < old.stage() {
            new.doubt = old.doubt;
        }
        if keeps_rest {
            new.unfed = if new.unfed <= 1 && old.unfed > 1 { old.unfed } else { new.unfed };
            new.caveat.0[0] = new.own_caveat().or(old.own_caveat());
        }
    }

    pub fn shown(&self) -> u8 {
        self.shown.map_or(DOUBT_MAX, |(heard, _)| heard).min(self.heard.doubt.max(1))
    }

    /// What has to go ahead of this `doubt`. A peer that is whole has no use for it.
    pub fn tell_shown(&mut self, shown: u8, doubt: u8) -> Option<Message> {
        let (_, told) =
            self.shown.as_mut().filter(|(_, told)| self.heard.doubt > 0 && shown != doubt.max(1).min(*told))?;
        *told = shown;
        Some(Message::Shown(shown))
    }

    pub fn milder_since(&self) -> Option<Instant> {
        self.milder.map(|(_, at)| at)
    }

    /// The stamps of which the peer may leave something out of its answers. One that does not say so has them among its caveat.
    pub fn unread(&self) -> Option<SliceRange> {
        self.unread_heard.unwrap_or(self.heard.own_caveat())
    }

    /// These ranges, which are in order, but for what it has said that it cannot read.
    pub fn readable_of(&self, ranges: &[SliceRange]) -> Vec<SliceRange> {
        without(ranges, self.unread_heard.flatten().as_slice())
    }

    /// The messages that bring the peer up to date. The word `is_faint` if it would go no further, though its cause goes on.
    pub fn tell(&mut self, now: Instant, mut word: Word, is_faint: bool, unread: Option<SliceRange>) -> Vec<Message> {
        self.faint_since = self.faint_since.or(Some(now)).filter(|_| is_faint);
        word.unfed += u8::from(self.faint_since.is_some_and(|since| now - since >= FAINT_TIME));
        if word == self.told && self.unread_told.is_none_or(|told| told == unread) {
            return Vec::new();
        }
        let harsher = word.on_top_of(self.told).caveat;
        if word.is_behind() && now - self.taken_back_at < TAKING_BACK_INTERVAL {
            word.caveat = harsher;
        } else if word.caveat != harsher {
            self.taken_back_at = now;
        }
        let old = std::mem::replace(&mut self.told, word);
        // That goes without saying until the node has a caveat.
        let is_unread_due = self.unread_told.map_or(word.own_caveat().is_some(), |told| told != unread);
        // What withholds more goes before what withholds less. A caveat limits what the doubt vouches for.
        let news = [
            (word.unfed != old.unfed && word.unfed > 0).then_some(Message::Unfed(word.unfed)),
            is_unread_due.then(|| Message::Unread(*self.unread_told.insert(unread))),
            (word.caveat != old.caveat).then(|| Message::Caveat(Box::new(word.caveat))),
            (word.doubt != old.doubt).then_some(Message::Doubt(word.doubt)),
            (word.unfed != old.unfed && word.unfed == 0).then_some(Message::Unfed(0)),
        ];
        news.into_iter().flatten().collect()
    }
}
