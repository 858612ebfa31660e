//! What the peers say of their logs, and ask of the relay's.

use rand::Rng;
use rand::seq::SliceRandom;
use tidewire_protocol::wire::*;
use tidewire_protocol::*;
use tidewire_transaction::{Slice, Transaction};

use super::Trial;

impl Trial {
    /// Something that a follower says, or an answer to a list that the relay may have forgotten.
    pub(super) fn replay(&mut self) -> Message {
        let (serial, since) = (self.pick([0, 0, 1, u64::MAX]), self.slices().first().copied().unwrap_or_default());
        let step = match self.random.random_range(0..10) {
            0..4 => Replay::AskLandmarks { from: self.position(), since },
            4..7 => {
                let all = SliceRange { start: Slice(0), end: SliceRange::END_MAX };
                let some = self.queries(1).first().map_or(all, |it| it.range);
                let (from, stamps, most) = (self.position(), self.pick([all, some]), self.count());
                let (salt, insists) = (Salt(self.random.random()), self.random.random());
                Replay::List(List { serial, from, stamps, most, salt, insists })
            }
            7 => self.get(serial),
            8 => Replay::Leave,
            _ => self.pick([Replay::Refused { serial }, Replay::Listed(Listed { serial, ..Listed::default() })]),
        };
        step.into()
    }

    pub(super) fn react_to_replay(&mut self, link: LinkId, heard: Replay) -> Vec<Message> {
        let answer = match heard {
            Replay::AskLandmarks { .. } if self.happens(100) => Replay::NoLandmarks,
            Replay::AskLandmarks { .. } => Replay::Landmarks(self.landmarks()),
            Replay::List(List { serial, .. }) if self.happens(100) => Replay::Refused { serial },
            Replay::List(list) => Replay::Listed(self.listed(link, &list)),
            Replay::Listed(Listed { serial, .. }) => self.get(serial),
            Replay::Get { serial, offset, wanted } => return self.replayed(link, (serial, offset), &wanted),
            _ => return Vec::new(),
        };
        vec![answer.into()]
    }

    pub(super) fn landmarks(&mut self) -> Landmarks {
        let one = |at: u64| {
            let (position, weight) = if self.lies() { (self.position(), self.count()) } else { (512 * at, 1) };
            let mut id = *self.transaction().id();
            id.created_ms = id.created_ms.min(self.now.unix_ms).saturating_sub(self.pick([0, 4000, 4000, 15_000]));
            Landmark { position, weight, id }
        };
        let mut landmarks = Vec::from_iter((0..20).map(one));
        landmarks = landmarks.into_iter().cycle().take(self.pick([0, 3, 20, 20, Landmarks::MAX])).collect();
        Landmarks { free_places: self.pick([0, 1, u8::MAX]), start: self.position(), landmarks }
    }

    fn position(&mut self) -> u64 {
        if self.lies() { self.pick([1, 100, 1 << 48, u64::MAX]) } else { 0 }
    }

    fn get(&mut self, serial: u64) -> Replay {
        let wanted = vec![self.word() as u8; self.pick([0, 1, 10, Replay::GET_MAX / 8])];
        Replay::Get { serial, offset: if self.lies() { self.count() } else { 0 }, wanted }
    }

    /// A chain in the newest of the stamps. A liar mixes it up, and adds anything.
    fn listed(&mut self, link: LinkId, &List { serial, from, stamps, salt, .. }: &List) -> Listed {
        let stamp = stamps.end.start_ms().min(self.now.unix_ms).saturating_sub(1);
        let mut page: Vec<Transaction> = Vec::new();
        for _ in 0..self.pick([0, 1, 30, 30, 400]) {
            let parent = page.last().map(|it| *it.id());
            page.push(Transaction::new(stamp, parent.as_slice(), &self.random.random::<[u8; 8]>()).unwrap());
        }
        if self.lies() {
            page.extend(self.several(Self::transaction).into_iter().filter(|it| it.id().slice() < SliceRange::END_MAX));
            page.shuffle(&mut self.random);
        }
        let (names, size) = (page.iter().map(|it| Name::of(it.id(), &salt)).collect(), 50 * page.len() as u64);
        let next = if self.lies() { self.position() } else { from.saturating_add(page.len() as u64) };
        self.peer(link).listed.insert(serial, page);
        Listed {
            serial,
            next,
            newer_from: self.position(),
            is_at_end: self.happens(200),
            is_replaying: self.random.random(),
            bytes: if self.lies() { self.count() } else { size },
            names,
        }
    }

    /// The bodies in two messages. A liar leaves some out, or never ends.
    fn replayed(&mut self, link: LinkId, (serial, offset): (u64, u64), wanted: &[u8]) -> Vec<Message> {
        let page = self.peer(link).listed.get(&serial).cloned().unwrap_or_default();
        let named = page.into_iter().skip(offset as usize).zip(0..8 * wanted.len());
        let mut first = Vec::from_iter(named.filter(|(_, at)| wanted[at / 8] >> (at % 8) & 1 == 1).map(|it| it.0));
        if self.lies() {
            first.retain(|_| self.happens(900));
        }
        let last = first.split_off(self.random.random_range(0..=first.len()));
        let bodies = |(is_last, transactions)| Message::Bodies { reason: Reason::Replayed { is_last }, transactions };
        [(false, first), (!self.happens(self.mood.rudeness), last)].map(bodies).into()
    }
}
