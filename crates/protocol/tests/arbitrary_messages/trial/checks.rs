//! Questions about ranges, from clients and from peers, and what peers answer.

use rand::Rng;
use tidewire_protocol::wire::*;
use tidewire_protocol::*;
use tidewire_transaction::{Slice, TransactionId};

use super::Trial;

impl Trial {
    /// A client asks for a digest.
    pub(super) fn ask_for_range(&mut self) {
        self.serial += 1;
        let all = SliceRange { start: Slice(0), end: Slice::containing(u64::MAX).next() };
        let (ticket, stamps) = (Ticket(self.serial), self.any_range().unwrap_or(all));
        self.unanswered.insert(ticket);
        self.handle(Input::Asked { ticket, subject: Subject::Stamps(stamps) });
    }

    pub(super) fn any_range(&mut self) -> Option<SliceRange> {
        self.queries(1).pop().map(|it| it.range).filter(|_| self.random.random())
    }

    /// A peer's question.
    pub(super) fn check(&mut self) -> Message {
        let (salt, groups) = (Salt(self.random.random()), self.pick([1, 2, 100, ParityQuery::GROUPS_MAX]));
        let moving = self.any_range().filter(|it| it.width() <= ParityQuery::WIDTH_MAX);
        let queries = self.queries(Query::MAX).into_iter().map(|it| (it, self.word())).collect();
        let parity = moving.map(|range| ParityQuery { range, salt, groups });
        let (describe, slices) = (Describe { missing_in: self.any_range(), parity, queries }, self.slices());
        if let Some(range) = describe.missing_in.filter(|_| self.random.random_ratio(1, 4)) {
            return Message::Check(Box::new(Check::TakeSnapshot(range.start)));
        }
        Message::Check(Box::new(if self.random.random() {
            Check::Describe(describe)
        } else {
            Check::Name(self.pull(slices))
        }))
    }

    pub(super) fn react_to_check(&mut self, link: LinkId, check: Check) -> Option<Message> {
        let answer = match check {
            Check::Describe(Describe { parity, queries, .. }) => {
                let groups = if self.lies() { self.pick([0, 1, 2]) } else { parity.map_or(0, |it| it.groups) };
                let missing = if self.lies() { self.several(|trial| *trial.transaction().id()) } else { Vec::new() };
                Check::Described(Described {
                    missing: ascending(missing, Check::IDS_MAX),
                    claimed: self.slices().into_iter().take(2).map(|slice| (slice, self.count())).collect(),
                    parities: (0..groups).map(|_| self.pick([0, 0, 1, u128::MAX])).collect(),
                    parts: queries.iter().map(|(query, _)| self.parts(link, query)).collect(),
                })
            }
            Check::Name(Pull { slices, limit, .. }) => {
                let mut ids = Vec::from_iter(slices.iter().flat_map(|it| self.made_in(it.slice)).map(|it| *it.id()));
                for held in slices.iter().filter(|it| it.slice < SliceRange::END_MAX) {
                    let invented = TransactionId { created_ms: held.slice.start_ms(), hash: self.random.random() };
                    ids.extend(self.lies().then_some(invented));
                }
                Check::Named(slices.iter().map(|_| self.outcome()).collect(), ascending(ids, limit as usize))
            }
            _ => return None,
        };
        Some(Message::Check(Box::new(answer)))
    }
}

fn ascending(mut ids: Vec<TransactionId>, max: usize) -> Vec<TransactionId> {
    ids.retain(|id| id.slice() < SliceRange::END_MAX);
    ids.sort_unstable();
    ids.truncate(max);
    ids
}
