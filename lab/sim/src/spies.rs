//! Listeners that relay as any other does, and pool what they hear to guess where each transaction was submitted.
//!
//! They make no extra links, and judge each transaction by itself.

use std::time::Duration;
use tidewire_protocol::wire::{Announcement, Naming, Reason};
use tidewire_protocol::{Instant, Message, ShortId};
use tidewire_scenario::report::Origins;
use tidewire_scenario::{Answer, Submission};

use crate::catalog::Catalog;
use crate::world::World;

/// What a message gives away.
pub(crate) trait Telling {
    /// The catalog's numbers of the transactions that its sender has, by the receiver's `naming`.
    fn mentions(&self, catalog: &Catalog, naming: Option<Naming>) -> Vec<usize>;

    /// Whether only their origin would say it.
    fn betrays_origin(&self) -> bool {
        false
    }

    /// How its sender wants transactions named, if it says so.
    fn naming(&self) -> Option<Naming> {
        None
    }
}

impl Telling for Message {
    fn mentions(&self, catalog: &Catalog, naming: Option<Naming>) -> Vec<usize> {
        match (self, naming) {
            (Self::Bodies { transactions, .. }, _) => {
                transactions.iter().filter_map(|it| Some(catalog.find(it.id())?.number)).collect()
            }
            (Self::Announce(announcement), Some(naming)) => {
                let find = |&ShortId { slice, tag }: &ShortId| {
                    let mut numbers = catalog.shelves[catalog.shelf_of(slice)?].numbers.clone();
                    numbers.find(|&number| naming.is_tag_of(tag, naming.long_id(catalog.transactions[number].id())))
                };
                announcement.short_ids.iter().filter_map(find).collect()
            }
            _ => Vec::new(),
        }
    }

    fn betrays_origin(&self) -> bool {
        matches!(
            self,
            Self::Announce(Announcement { receipt: Some(_), .. })
                | Self::Bodies { reason: Reason::Pushed { receipt: Some(_) }, .. }
        )
    }

    fn naming(&self) -> Option<Naming> {
        if let Self::Hello(hello) = self { Some(hello.naming) } else { None }
    }
}

/// One spy's notes.
pub(crate) struct Spy {
    node: usize,
    naming: Option<Naming>,
    /// For each transaction, when it was first heard of, and from whom.
    first_heard: Vec<Option<(Instant, usize)>>,
    /// And who gave itself away as its origin.
    betrayed: Vec<Option<usize>>,
}

impl Spy {
    pub fn new(node: usize, catalog: &Catalog) -> Self {
        let count = catalog.transactions.len();
        Self { node, naming: None, first_heard: vec![None; count], betrayed: vec![None; count] }
    }

    pub fn say(&mut self, message: &impl Telling) {
        self.naming = message.naming().or(self.naming);
    }

    pub fn hear(&mut self, now: Instant, catalog: &Catalog, peer: usize, message: &impl Telling) {
        for number in message.mentions(catalog, self.naming) {
            self.first_heard[number].get_or_insert((now, peer));
            self.betrayed[number] = self.betrayed[number].or(message.betrays_origin().then_some(peer));
        }
    }
}

/// The truth that the guesses are held against: the origins, by the catalog's numbers.
pub(crate) struct Inquiry(Vec<(usize, usize)>);

impl Inquiry {
    pub fn new(world: &World) -> Option<Self> {
        (world.plan.scenario.network.spies > 0.0).then(|| Self(Vec::new()))
    }

    pub fn answered(&mut self, world: &World, submission: &Submission, answer: Answer) {
        if answer == Answer::Accepted && !world.plan.topology.is_spy(submission.node) {
            self.0.extend(world.catalog.find(submission.transaction.id()).map(|it| (it.number, submission.node)));
        }
    }

    pub fn finish<'a>(self, world: &World, spies: impl Iterator<Item = &'a Spy>) -> Origins {
        let spies: Vec<_> = spies.collect();
        let earliest = |number: usize, delay: &dyn Fn(usize, usize) -> Duration| {
            let heard = spies.iter().filter_map(|spy| Some((spy.node, spy.first_heard[number]?)));
            heard.map(|(spy, (at, peer))| (at - delay(peer, spy), peer)).min().map(|(_, peer)| peer)
        };
        let betrayed = |number: usize| spies.iter().find_map(|spy| spy.betrayed[number]);
        let share = |guess: &dyn Fn(usize) -> Option<usize>| {
            let right = self.0.iter().filter(|&&(number, origin)| guess(number) == Some(origin));
            right.count() as f64 / self.0.len().max(1) as f64
        };
        Origins {
            first_heard: share(&|number| earliest(number, &|_, _| Duration::ZERO)),
            informed: share(&|number| {
                betrayed(number).or_else(|| earliest(number, &|from, to| world.latency(from, to)))
            }),
            certain: share(&betrayed),
        }
    }
}
