//! Mallory dials Bob, and tries to keep a payment from him that Alice has accepted.

use std::time::Duration;
use tidewire_protocol::wire::{Announcement, Fingerprint, Naming, Outcome, Reason, SliceFingerprint};
use tidewire_protocol::{CloseReason, Config, Message};
use tidewire_transaction::{Slice, Transaction};

use crate::interceptors::{Kept, naming_in, never_announce, never_pull};
use crate::network::Network;
use crate::*;

/// Narrower than usual only so that collisions are quick to grind.
const BITS: u8 = 14;
const STEP: Duration = milliseconds(10);
/// From prompt to just short of losing the request.
const STALLS: [Duration; 4] = [Duration::ZERO, milliseconds(400), milliseconds(900), milliseconds(2800)];

/// She announces the payment's short ID first, answers with a collision, and announces it again in the same packet.
struct Censor {
    network: Network,
    /// What Bob has told her in his greeting.
    naming: Naming,
    /// Those of his that she has yet to answer.
    requests: Kept,
    payment: Transaction,
    collision: Transaction,
    /// Whether her checksums are the payment's, which has Bob ask again, or the collision's, which leaves him content.
    admits_collision: bool,
    /// How long she sits on each request, and how long she has on this one.
    stall: Duration,
    stalled: Duration,
}

impl Censor {
    /// Alice is Bob's only honest peer. The payment is made once all have been linked for so long.
    fn after(wait: Duration) -> Self {
        let mut network = Network::new(&[&[], &[ALICE], &[]], |_, config| config.short_id_bits = BITS);
        let greetings = network.overhear(BOB, |_, message| matches!(message, Message::Hello(_)));
        network.join(Config { discovers: false, upstream: 0, max_downstream: 0, ..Config::default() }, &[BOB]);
        network.run_for(wait);
        network.make_puppet(MALLORY);
        let requests = network.overhear(BOB, |to, message| to == MALLORY && matches!(message, Message::Request { .. }));
        let (naming, payment) = (naming_in(&greetings), network.transaction());
        let collision = grind(naming, &payment, payment.id().created_ms);
        let (stall, stalled) = Default::default();
        Self { network, naming, requests, payment, collision, admits_collision: true, stall, stalled }
    }

    fn announce(&mut self) {
        let checksum = self.naming.long_id(if self.admits_collision { self.payment.id() } else { self.collision.id() });
        let short_ids = vec![self.naming.short_id(self.payment.id())];
        self.network.forge(MALLORY, BOB, Message::Announce(Announcement { short_ids, checksum, receipt: None }));
    }

    /// Alice accepts the payment just after Mallory has announced it.
    fn strike(&mut self) {
        self.announce();
        self.network.run_for(STEP);
        self.network.accept(ALICE, &self.payment);
    }

    fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.div_duration_f32(STEP) as u32 {
            self.stalled += if self.requests.borrow().is_empty() { Duration::ZERO } else { STEP };
            if self.stalled > self.stall && self.requests.borrow_mut().pop_front().is_some() {
                self.stalled = Duration::ZERO;
                let (reason, transactions) = (Reason::Requested { is_last: true }, vec![self.collision.clone()]);
                self.network.forge(MALLORY, BOB, Message::Bodies { reason, transactions });
                self.announce();
            }
            self.network.run_for(STEP);
        }
    }
}

/// A transaction with this stamp, and the tag of another.
fn grind(naming: Naming, target: &Transaction, created_ms: u64) -> Transaction {
    let mut tries = (0u64..).map(|nonce| Transaction::new(created_ms, &[], &nonce.to_le_bytes()).unwrap());
    tries.find(|collision| naming.short_id(collision.id()).tag == naming.short_id(target.id()).tag).unwrap()
}

#[test]
fn a_claim_that_is_renewed_with_a_collision_does_not_keep_a_payment_from_a_node() {
    // She may strike at any moment between two probes.
    let cases = (0..4000).step_by(250).flat_map(|wait_ms| STALLS.map(|stall| (wait_ms, stall)));
    for ((wait_ms, stall), admits_collision) in cases.flat_map(|case| [(case, true), (case, false)]) {
        let mut censor = Censor { stall, admits_collision, ..Censor::after(seconds(10) + milliseconds(wait_ms)) };
        censor.strike();
        censor.run_for(seconds(10));
        assert!(censor.network.holds(BOB, &censor.collision), "she was not asked first");
        assert!(censor.network.holds(BOB, &censor.payment), "not in 10 s, after {wait_ms} ms and with {stall:?}");
    }
}

#[test]
fn the_children_of_a_censored_parent_are_fetched_at_most_twice() {
    STALLS.into_iter().for_each(censor_a_parent);
}

/// Of 40 MB of children, which is more than a node keeps of one peer's orphans.
fn censor_a_parent(stall: Duration) {
    let mut censor = Censor { stall, ..Censor::after(seconds(10)) };
    censor.strike();
    let mut children = Vec::new();
    for number in 0..640u32 {
        let payload = number.to_le_bytes().repeat(16_000);
        children.push(Transaction::new(censor.network.now_ms(), &[*censor.payment.id()], &payload).unwrap());
        censor.network.accept(ALICE, &children[number as usize]);
        censor.run_for(if number % 4 == 0 { STEP } else { Duration::ZERO });
    }
    censor.run_for(seconds(8));
    let size: usize = children.iter().map(Transaction::size).sum();
    let fetched = censor.network.fetched(BOB);
    assert!(fetched <= 2 * size as u64, "{fetched} B for {size} B of children");
    assert!(children.iter().all(|child| censor.network.holds(BOB, child)));
}

#[test]
fn a_body_from_a_slice_with_the_same_low_bits_is_not_the_one_requested() {
    let mut censor = Censor::after(seconds(10));
    censor.collision = grind(censor.naming, &censor.payment, censor.payment.id().created_ms + (Slice::MS << 32));
    censor.strike();
    censor.run_for(milliseconds(500));
    assert_eq!(censor.network.close_reasons(BOB), [CloseReason::Violation("transactions that were not requested")]);
}

#[test]
fn a_slice_that_strangers_are_asked_for_again_and_again_waits_for_one_timeout_in_all() {
    for count in [1, 8] {
        let mut network = Network::line(2);
        let stranger = Config { discovers: false, upstream: 0, ..Config::default() };
        let strangers: Vec<_> = (0..count).map(|_| network.join(stranger.clone(), &[BOB])).collect();
        network.run_for(seconds(5));
        network.intercept(ALICE, never_announce);
        let pulls = network.overhear(BOB, |to, message| to != ALICE && matches!(message, Message::Pull(_)));
        let payment = network.transaction();
        network.accept(ALICE, &payment);
        let claim = SliceFingerprint { whole: Fingerprint { count: 1, hash: 1 }, sample: 1, is_in_flight: false };
        let offer = Message::Offer(vec![(payment.id().slice(), claim)]);
        strangers.iter().for_each(|&stranger| network.make_puppet(stranger));
        // They keep claiming it, and end each pull before it is late. Bob has 7 s and 8 round trips.
        for tenth in 1..=78 {
            strangers.iter().for_each(|&stranger| network.forge(stranger, BOB, offer.clone()));
            for (stranger, _) in if tenth % 13 == 0 { pulls.take() } else { Default::default() } {
                network.forge(stranger, BOB, Message::PullEnd(vec![Outcome::Done]));
            }
            network.run_for(milliseconds(100));
            assert!(tenth > 30 || !network.holds(BOB, &payment), "they held nothing up");
        }
        assert!(network.holds(BOB, &payment));
    }
}

/// Bob, who listens, and a node that has dialled him. Strangers keep him catching up.
fn listener_fed_by_strangers() -> (Network, usize) {
    let count = 6;
    let mut network = Network::line(2);
    let dialler = Config { discovers: false, ..Config::default() };
    let honest = network.join(dialler.clone(), &[BOB]);
    let slow = Config { max_upload: 10_000.try_into().ok(), ..dialler };
    let strangers: Vec<_> = (0..count).map(|_| network.join(slow.clone(), &[])).collect();
    network.load(&strangers, 300 * count, seconds(30));
    network.run_for(seconds(15));
    for &stranger in &strangers {
        network.restart(stranger);
        network.intercept(stranger, never_pull);
        network.introduce(stranger, BOB);
    }
    network.run_for(seconds(10));
    // As if it had been stranded by a short cut.
    network.intercept(honest, never_announce);
    (network, honest)
}

#[test]
fn strangers_that_feed_a_listener_a_backlog_do_not_keep_it_from_pulling_from_another_dialler() {
    let (mut network, honest) = listener_fed_by_strangers();
    let payment = network.transaction();
    network.accept(honest, &payment);
    network.run_for(seconds(10));
    assert!(network.pool(BOB).admitted().len() < 20_000, "their backlog has run out");
    assert!(network.holds(BOB, &payment));
}

#[test]
fn strangers_that_also_fill_the_slice_of_a_diallers_payment_do_not_hide_it() {
    // From four payments on, the first sketch does not decode.
    for (size, payments) in [(110, 1), (120, 1), (120, 3), (120, 4), (120, 5), (120, 10), (200, 10), (200, 50)] {
        let (mut network, honest) = listener_fed_by_strangers();
        // As if they added to that slice faster than the dialler can fetch it.
        network.intercept(BOB, never_announce);
        network.intercept(honest, |to, message| never_announce(to, message).and_then(|it| never_pull(to, it)));
        let stamp = network.now_ms();
        let slice: Vec<_> = (0..size).map(|_| network.stamped(stamp, &[])).collect();
        slice[..100].iter().for_each(|transaction| network.accept(honest, transaction));
        slice[payments..].iter().for_each(|transaction| network.accept(BOB, transaction));
        network.run_for(seconds(10));
        assert!(network.pool(BOB).admitted().len() < 20_000, "their backlog has run out");
        assert!(network.holds_all(BOB, &slice[..payments]), "{payments} among {size}");
    }
}
