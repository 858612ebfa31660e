//! What a host runs in a scenario with attackers.

use tidewire_hostile::Attacker;
use tidewire_protocol::{Input, Instant, LinkId, Message, Now, Remembered};

use crate::linking::LinkCounts;
use crate::pool::LeanPool;
use crate::protocol::{Action, Boot, Protocol, Tally, Tidewire};

/// An honest node, or an attacker with its puppet.
pub(crate) struct Either {
    relay: Tidewire,
    attacker: Option<Box<Attacker>>,
}

impl Protocol for Either {
    type Message = Message;
    type Settings = ();

    fn is_backlog(message: &Message) -> bool {
        message.is_backlog()
    }

    fn start((): &(), mut boot: Boot) -> Self {
        let Some(role) = boot.role.take() else { return Self { relay: Tidewire::start(&(), boot), attacker: None } };
        boot.config = role.puppet_config(boot.config);
        Self { attacker: Some(Box::new(Attacker::new(role, boot.seed))), relay: Tidewire::start(&(), boot) }
    }

    fn handle(&mut self, now: Now, input: Input) {
        match &mut self.attacker {
            Some(attacker) => attacker.handle(now, input, |input| {
                self.relay.handle(now, input);
                std::iter::from_fn(|| self.relay.poll_output()).collect()
            }),
            None => self.relay.handle(now, input),
        }
    }

    fn receive(&mut self, now: Now, link: LinkId, message: Message) {
        self.handle(now, Input::Received { link, message });
    }

    fn poll(&mut self) -> Option<Action<Message>> {
        match &mut self.attacker {
            Some(attacker) => attacker.poll_output().map(|output| Action::of(output, Tidewire::pool(&self.relay))),
            None => self.relay.poll(),
        }
    }

    fn deadline(&self) -> Instant {
        self.relay.deadline()
    }

    fn pool(&mut self) -> &mut LeanPool {
        self.relay.pool_mut()
    }

    fn into_pool(self) -> LeanPool {
        Protocol::into_pool(self.relay)
    }

    fn link_counts(&self) -> LinkCounts {
        self.relay.link_counts()
    }

    fn is_ready(&self) -> bool {
        self.relay.is_ready()
    }

    fn is_sure(&self) -> bool {
        self.relay.is_sure()
    }

    fn remembered(&self) -> Vec<Remembered> {
        self.relay.remembered()
    }

    fn events(&self, event: tidewire_protocol::Event) -> u64 {
        self.relay.events(event)
    }

    fn count(&self, tally: &mut Tally) {
        self.relay.count(tally);
    }
}
