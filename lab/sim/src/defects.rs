//! Whole runs of nodes with a defect planted in them, to show that a run which passes has been able to fail.
//!
//! Bodies are never copied here, so an altered one is planted in the test network: see `tidewire/tests/defects.rs`.

use std::collections::BTreeSet;
use tidewire_protocol::{Input, Instant, LinkId, Message, Now, Output, Pool, Ticket, Verdict};
use tidewire_scenario::{Outcome, Plan, Scenario};
use tidewire_transaction::Transaction;

use crate::Machines;
use crate::linking::LinkCounts;
use crate::pool::LeanPool;
use crate::protocol::{Action, Boot, Protocol, Tally, Tidewire};
use crate::world::World;

const SCENARIO: &str = "
    warm_up = '2s'
    duration = '15s'
    network.nodes = 8
    load = { rate = 100, children_first = 0.1 }
    fault = [{ kind = 'kill', every = '3s', lasting = '1s' }]";
const DROPPED_TICKET: Ticket = Ticket(150);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Defect {
    /// The sync that a client waits for begins before its transaction is in the log.
    OkBeforeSync,
    /// One submission in the whole run is confirmed and thrown away.
    Dropped,
    /// A client's child does not wait for its parents.
    ChildFirst,
    /// It says that it is ready as soon as it runs.
    AlwaysReady,
}

/// The real protocol, behind a front that mishandles submissions.
struct Defective {
    relay: Tidewire,
    defect: Option<Defect>,
    confirmations: Vec<Ticket>,
    /// Confirmed already, and handed to the protocol with the next input.
    late: Option<(Ticket, Transaction)>,
    answered: BTreeSet<Ticket>,
}

impl Defective {
    fn submit(&mut self, now: Now, ticket: Ticket, transaction: Transaction) {
        let pool = self.relay.pool_mut();
        let is_early = transaction.parents().any(|parent| pool.contains(&parent) == Ok(false));
        match self.defect {
            Some(Defect::OkBeforeSync) if !is_early => self.late = Some((ticket, transaction)),
            Some(Defect::Dropped) if ticket == DROPPED_TICKET => {}
            Some(Defect::ChildFirst) if is_early && pool.contains(transaction.id()) == Ok(false) => {
                pool.insert(&transaction, now.unix_ms);
            }
            _ => return self.relay.handle(now, Input::Submitted { ticket, transaction }),
        }
        self.confirmations.push(ticket);
    }
}

impl Protocol for Defective {
    type Message = Message;
    type Settings = Option<Defect>;

    fn is_backlog(message: &Message) -> bool {
        message.is_backlog()
    }

    fn start(&defect: &Option<Defect>, boot: Boot) -> Self {
        Self { relay: Tidewire::start(&(), boot), defect, confirmations: vec![], late: None, answered: BTreeSet::new() }
    }

    fn handle(&mut self, now: Now, input: Input) {
        if let Some((ticket, transaction)) = self.late.take() {
            self.answered.insert(ticket);
            self.relay.handle(now, Input::Submitted { ticket, transaction });
        }
        match input {
            Input::Submitted { ticket, transaction } => self.submit(now, ticket, transaction),
            other => self.relay.handle(now, other),
        }
    }

    fn receive(&mut self, now: Now, link: LinkId, message: Message) {
        self.relay.receive(now, link, message);
    }

    fn poll(&mut self) -> Option<Action<Message>> {
        if let Some(ticket) = self.confirmations.pop() {
            return Some(Action::Other(Output::Answer { ticket, verdict: Verdict::Held }));
        }
        std::iter::from_fn(|| self.relay.poll()).find(|action| match action {
            Action::Other(Output::Answer { ticket, .. }) => !self.answered.remove(ticket),
            _ => true,
        })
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
        self.defect == Some(Defect::AlwaysReady) || self.relay.is_ready()
    }

    fn count(&self, tally: &mut Tally) {
        self.relay.count(tally);
    }
}

/// What a node misses in its last 3 s away does not count against its readiness.
fn with_long_faults() -> String {
    SCENARIO.replace("'1s'", "'5s'")
}

fn broken_promises(scenario: &str, defect: Option<Defect>) -> Vec<String> {
    let world = World::new(Plan::new(Scenario::parse(scenario, &[]).unwrap(), 1), Machines::default());
    let report = crate::run::run::<Defective>(&world, &defect, 1, |_| ());
    assert_eq!(report.outcome, if defect.is_some() { Outcome::Fail } else { Outcome::Pass }, "{report}");
    report.verdicts.into_iter().filter(|verdict| !verdict.kept).map(|verdict| verdict.promise).collect()
}

#[test]
fn the_run_passes_without_a_defect() {
    assert!(broken_promises(SCENARIO, None).is_empty());
    assert!(broken_promises(&with_long_faults(), None).is_empty());
}

#[test]
fn a_run_catches_an_ok_before_the_sync() {
    assert!(broken_promises(SCENARIO, Some(Defect::OkBeforeSync)).contains(&"durable".into()));
}

#[test]
fn a_run_catches_one_dropped_transaction() {
    assert!(broken_promises(SCENARIO, Some(Defect::Dropped)).contains(&"complete".into()));
}

#[test]
fn a_run_catches_a_child_before_its_parent() {
    assert!(broken_promises(SCENARIO, Some(Defect::ChildFirst)).contains(&"order".into()));
}

#[test]
fn a_run_catches_a_node_that_is_ready_too_soon() {
    assert!(broken_promises(&with_long_faults(), Some(Defect::AlwaysReady)).contains(&"ready".into()));
}
