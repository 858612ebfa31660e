//! Networks whose nodes do not all run the same release.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::rc::Rc;
use tidewire_protocol::wire::{Features, Reason};
use tidewire_protocol::{CloseReason, Config, Event, Message, Mismatch, Traffic};
use tidewire_transaction::Transaction;

use crate::network::Network;
use crate::*;

const LISTENERS: usize = 8;
const NODES: usize = 12;
const UNKNOWN: Message = Message::Unknown { kind: 200, size: 100 };

/// What 0.2.1 offers.
pub const PREVIOUS_RELEASE: Features =
    Features(Features::REQUIRED.0 | Features::PUSH.0 | Features::DIAL_BACK.0 | Features::CIRCUITS.0);

/// The second adds a version, pushes, and a feature and a message that this crate knows nothing of. The third drops the
/// old version.
const RELEASES: [(RangeInclusive<u64>, Features); 3] = [
    (3..=3, Features::REQUIRED),
    (3..=4, Features(Features::REQUIRED.0 | Features::PUSH.0 | 1 << 40)),
    (4..=5, Features(Features::REQUIRED.0 | Features::PUSH.0 | 1 << 40)),
];

fn install(release: usize, config: &mut Config) {
    (config.versions, config.features) = RELEASES[release].clone();
}

/// A network under load, whose nodes are upgraded one by one.
struct Rollout {
    network: Network,
    releases: Rc<RefCell<[usize; NODES]>>,
    pushed_to: Rc<RefCell<BTreeSet<usize>>>,
    /// What has been accepted in each tenth of the last ten seconds.
    recent: VecDeque<Vec<Transaction>>,
}

impl Rollout {
    fn new() -> Self {
        let listeners = Vec::from_iter(0..LISTENERS);
        let mut network = Network::new(&[&listeners[..]; NODES], |node, config| {
            (config.listens, config.outbound) = (node < LISTENERS, 4);
            install(0, config);
        });
        let (releases, pushed_to) = (Rc::new(RefCell::new([0; NODES])), Rc::new(RefCell::new(BTreeSet::new())));
        for node in 0..NODES {
            let (releases, pushed_to) = (releases.clone(), pushed_to.clone());
            network.intercept(node, move |to, message| {
                let is_push = matches!(message, Message::Bodies { reason: Reason::Pushed { .. }, .. });
                let is_grant = matches!(message, Message::Ack { credit, .. } if credit > 0);
                let are_both_new = releases.borrow()[node] > 0 && releases.borrow()[to] > 0;
                assert!(are_both_new || !is_push && !is_grant, "{node} uses a feature that it or {to} lacks");
                pushed_to.borrow_mut().extend(is_push.then_some(to));
                Some(message)
            });
        }
        Self { network, releases, pushed_to, recent: VecDeque::new() }
    }

    fn upgrade(&mut self, node: usize) {
        self.releases.borrow_mut()[node] += 1;
        let release = self.releases.borrow()[node];
        self.network.restart_with(node, |config| install(release, config));
    }

    /// Submits 1,000 a second to all nodes, a tenth of them children. None may be refused, or take over 10 s.
    fn run_for(&mut self, tenths: usize) {
        let (network, all) = (&mut self.network, Vec::from_iter(0..NODES));
        for _ in 0..tenths {
            for node in (0..NODES).filter(|&node| self.releases.borrow()[node] > 0) {
                network.peers(node, |_| true).into_iter().for_each(|peer| network.forge(node, peer, UNKNOWN));
            }
            let mut accepted = network.load(&all, 900, milliseconds(100));
            for number in 0..10 {
                let parent = accepted[number].clone();
                let (child, holder) =
                    (network.child_of(&[&parent]), (0..NODES).rfind(|&it| network.holds(it, &parent)));
                network.accept(holder.unwrap(), &child);
                accepted.push(child);
            }
            self.recent.push_back(accepted);
            if self.recent.len() == 100 {
                let due = self.recent.pop_front().unwrap();
                assert!(all.iter().all(|&node| network.holds_all(node, &due)), "delivery took over 10 s");
            }
        }
    }
}

#[test]
fn a_network_under_load_is_rolled_from_one_version_to_the_next_with_every_promise_kept() {
    let mut rollout = Rollout::new();
    rollout.run_for(30);
    // Listeners and nodes that only dial take turns, and each goes through every release.
    for node in (0..2 * NODES).map(|turn| turn * 5 % NODES) {
        rollout.upgrade(node);
        rollout.run_for(20);
    }
    rollout.run_for(100);

    let Rollout { mut network, recent, pushed_to, .. } = rollout;
    assert_eq!(*pushed_to.borrow(), (0..NODES).collect(), "the new feature is not in use");
    network.run_for(seconds(2));
    network.assert_everywhere(&Vec::from(recent).concat());
    for node in 0..NODES {
        let is_discord =
            |reason: &CloseReason| matches!(reason, CloseReason::Violation(_) | CloseReason::Incompatible(_));
        assert!(!network.close_reasons(node).iter().any(is_discord), "{:?}", network.close_reasons(node));
        assert!(network.status(node).caught_up && network.peers(node, |peer| peer.dialled.is_some()).len() == 4);
    }
}

#[test]
fn peers_with_no_version_in_common_both_say_why() {
    let network = Network::new(&[&[], &[ALICE]], |node, config| install(2 * node, config));
    let reason = |oldest, newest| CloseReason::Incompatible(Mismatch::Versions(oldest, newest));
    assert_eq!((network.close_reasons(ALICE)[0], network.close_reasons(BOB)[0]), (reason(4, 5), reason(3, 3)));
    assert_eq!(
        reason(4, 5).to_string(),
        "the peer speaks versions 4 to 5 of the protocol, and this node none of those"
    );
    assert!(
        [ALICE, BOB]
            .iter()
            .all(|&it| network.status(it).peers.is_empty() && network.events(it, Event::PeerIncompatible) > 0)
    );
}

#[test]
fn a_dialler_of_an_older_version_is_told_this_one() {
    let mut network = Network::new(&[&[], &[]], |_, _| {});
    network.intercept(BOB, |_, message| matches!(message, Message::Hello(_)).then_some(Message::OldHello(2)));
    network.introduce(BOB, ALICE);
    network.run_for(seconds(1));
    assert_eq!(network.close_reasons(ALICE)[0], CloseReason::Incompatible(Mismatch::Versions(2, 2)));
    assert!(network.received(BOB, Traffic::Control) > 0);
}

#[test]
fn a_peer_of_a_release_before_0_2_is_refused_whichever_end_dials_and_the_operator_is_told_why() {
    let (of_0_1_0, of_0_1_1) = (Features(3), Features((1 << 15) - 1));
    let layouts = [[&[][..], &[ALICE]], [&[BOB], &[]]];
    for (seeds, old) in layouts.into_iter().flat_map(|seeds| [(seeds, of_0_1_0), (seeds, of_0_1_1)]) {
        let features = [Features::ALL, old];
        let mut network = Network::new(&seeds, |node, config| config.features = features[node]);
        network.run_for(seconds(5));
        let reason = network.close_reasons(ALICE)[0];
        assert_eq!(reason, CloseReason::Incompatible(Mismatch::Outdated));
        assert!(reason.to_string().contains("too old to link with; upgrade it"));
        assert!([ALICE, BOB].iter().all(|&node| network.status(node).peers.is_empty()));
    }
}
