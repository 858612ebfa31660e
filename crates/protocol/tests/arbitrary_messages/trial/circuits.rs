//! What the peers say along circuits. Each plays the carrier and the far end at once.

use rand::Rng;
use tidewire_protocol::wire::*;
use tidewire_protocol::*;

use super::Trial;

impl Trial {
    pub(super) fn cell(&mut self, link: LinkId) -> Message {
        let step = match self.random.random_range(0..10) {
            0..2 => {
                let has_dialled = self.relay.status().peers.iter().any(|it| it.link == link && it.dialled.is_none());
                self.serial += 1;
                self.peer(link).label = 2 * self.serial + u64::from(has_dialled != self.happens(self.mood.rudeness));
                Step::Open(self.setup())
            }
            2 => Step::Opened(self.setup()),
            3 => self.credit(),
            4 if self.lies() => Step::Close { hops: self.pick([0, 3, u8::MAX]) },
            _ => loop {
                let message = if self.random.random_ratio(1, 20) { self.rudeness(link) } else { self.remark(link) };
                if message.fits_circuit() || self.happens(self.mood.rudeness) && !matches!(message, Message::Circuit(_))
                {
                    break Step::Carry(message);
                }
            },
        };
        Cell { label: self.peer(link).label, step }.into()
    }

    pub(super) fn react_to_cell(&mut self, link: LinkId, Cell { label, step }: Cell) -> Vec<Message> {
        let steps = match step {
            Step::Open(_) => {
                self.peer(link).label = label;
                vec![Step::Opened(self.setup())]
            }
            Step::Carry(heard) => {
                self.reaction(link, heard).into_iter().map(Step::Carry).chain([self.credit()]).collect()
            }
            _ => Vec::new(),
        };
        steps.into_iter().map(|step| Cell { label, step }.into()).collect()
    }

    fn credit(&mut self) -> Step {
        if self.lies() {
            Step::Credit { passed: self.count(), window: self.count() }
        } else {
            Step::Credit { passed: 1, window: 1 << 20 }
        }
    }

    fn setup(&mut self) -> Setup {
        let salt = Salt(self.random.random());
        Setup {
            hops: self.pick([0, 1, 32, u8::MAX]),
            features: self.pick([Features(0), Features::ALL, Features(u64::MAX)]),
            salt,
            name: Source::of(NodeKey([self.random.random_range(0..48); 32]), &salt),
            path: self.count(),
            round_trip_ms: self.pick([0, 100, u16::MAX]),
        }
    }
}
