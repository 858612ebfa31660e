//! A liar's log, which is made up as it is listed, and its questions about the logs of others.

use rand::Rng;
use tidewire_protocol::wire::*;
use tidewire_protocol::{Salt, SliceRange};
use tidewire_transaction::{Slice, Transaction, TransactionId};

use crate::world::{End, World};

impl World {
    /// Something that a follower says.
    pub fn follow(&mut self) -> Message {
        let (serial, from) = (self.pick([0, 1, u64::MAX]), self.position());
        let step = match self.random.random_range(0..10) {
            0..4 => Replay::AskLandmarks { from, since: self.slices(1)[0] },
            4..8 => {
                let all = SliceRange { start: Slice(0), end: SliceRange::END_MAX };
                let some = self.queries(1).first().map_or(all, |it| it.range);
                let (stamps, most, salt) = (self.pick([all, some]), self.count(), Salt(self.random.random()));
                Replay::List(List { serial, from, stamps, most, salt, insists: self.chance(500) })
            }
            8 => self.get(serial),
            _ => Replay::Leave,
        };
        step.into()
    }

    /// Answers in the place of the liar's relay. `lies` is in a thousand.
    pub fn lie_about_log(&mut self, end: End, heard: Replay, lies: u32) -> Vec<Message> {
        let answer = match heard {
            Replay::AskLandmarks { .. } => Replay::Landmarks(self.landmarks(lies)),
            Replay::List(List { serial, .. }) if self.chance(100) => Replay::Refused { serial },
            Replay::List(list) => Replay::Listed(self.listed(end, &list, lies)),
            Replay::Listed(Listed { serial, .. }) => self.get(serial),
            Replay::Get { serial, offset, wanted } => {
                let page = self.script(end).listed.get(&serial).cloned().unwrap_or_default();
                let named = page.into_iter().skip(offset as usize).zip(0..8 * wanted.len());
                let named = named.filter(|(_, at)| wanted[at / 8] >> (at % 8) & 1 == 1).map(|it| it.0);
                return self.answer_with(named.collect(), lies, |is_last| Reason::Replayed { is_last });
            }
            _ => return Vec::new(),
        };
        vec![answer.into()]
    }

    fn position(&mut self) -> u64 {
        let any = self.count();
        self.pick([0, 0, any, u64::MAX])
    }

    fn get(&mut self, serial: u64) -> Replay {
        let wanted = vec![self.pick([1, u8::MAX]); self.pick([0, 1, Replay::GET_MAX / 8])];
        let any = self.count();
        Replay::Get { serial, offset: self.pick([0, 0, any]), wanted }
    }

    fn landmarks(&mut self, lies: u32) -> Landmarks {
        let count = self.pick([0, 8, 30, Landmarks::MAX as u64]);
        let one = |at: u64| {
            let (position, weight) = if self.chance(lies) { (self.position(), self.count()) } else { (512 * at, 1) };
            let id = TransactionId { created_ms: self.stamp(), hash: self.random.random() };
            (id.slice() < SliceRange::END_MAX).then_some(Landmark { position, weight, id })
        };
        let landmarks = (0..count).filter_map(one).collect();
        Landmarks { free_places: self.pick([0, 3, u8::MAX]), start: self.position(), landmarks }
    }

    fn listed(&mut self, end: End, &List { serial, from, most, salt, .. }: &List, lies: u32) -> Listed {
        let mut page = self.bodies(most as usize);
        page.retain(|it| it.id().slice() < SliceRange::END_MAX);
        let size = page.iter().map(Transaction::size).sum::<usize>() as u64;
        let names = page.iter().map(|it| Name::of(it.id(), &salt)).collect();
        let truth = (from.saturating_add(page.len() as u64), size);
        let (next, bytes) = if self.chance(lies) { (self.position(), self.count()) } else { truth };
        self.script(end).listed.insert(serial, page);
        let (is_at_end, is_replaying) = (self.chance(100), self.chance(500));
        Listed { serial, next, newer_from: self.position(), is_at_end, is_replaying, bytes, names }
    }
}
