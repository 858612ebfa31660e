//! Payments cross between real processes, while some of those are killed and paused.

mod backlogs;
mod networks;
mod troubles;
mod waiting;

use networks::{Networks, carrier, now_ms};
use rustix::process::Signal;
use std::collections::{BTreeSet, HashMap};
use tidewire_bridge::{Payment, envelope};
use tidewire_client::Answer;
use tidewire_transaction::Transaction;

const MINUTE_MS: u64 = 60_000;
const LINKED: bool = true;
const APART: bool = false;

/// Every payment that a test has made.
#[derive(Default)]
struct Payments(Vec<Payment>);

impl Payments {
    /// Makes more, each a child of the one before it and of an older one. Every other payer's clock is 5 s slow, so that
    /// some children claim to be older than their parents.
    fn make(&mut self, count: usize, time_ms: u64) -> Vec<Payment> {
        let first = self.0.len();
        for serial in first..first + count {
            let parents = BTreeSet::from([serial.saturating_sub(1), serial / 2]);
            let parents: Vec<_> =
                parents.into_iter().filter_map(|parent| self.0.get(parent)).map(Payment::id).collect();
            let time_ms = time_ms - serial as u64 % 2 * 5000;
            self.0.push(Payment::new(time_ms, &parents, &serial.to_be_bytes()).unwrap());
        }
        self.0[first..].to_vec()
    }

    /// Makes more on one network, at a node that has their parents.
    async fn pay(&mut self, networks: &Networks, on_legacy: bool, side: usize, count: usize) {
        if on_legacy {
            networks.legacy_pool_with(side, &self.0).await;
            networks.pay_on_legacy(side, &self.make(count, now_ms())).await;
        } else {
            networks.pay_on_tidewire(side, &self.make(count, now_ms())).await;
        }
    }

    /// Both networks must have every payment. On Tidewire each must be one transaction, the same at both nodes, which names
    /// the transactions of all its parents. A legacy node drops a child that comes before its parent, and so would lack it.
    async fn assert_each_crossed_once(&self, networks: &mut Networks) {
        let pools = networks.final_pools(&self.0).await;
        let carriers: HashMap<_, _> = pools[0].iter().map(carrier).collect();
        for pool in &pools {
            assert_eq!(pool.len(), self.0.len(), "transactions against payments");
            for transaction in pool {
                let payment = Payment::carried_by(transaction).unwrap();
                assert_eq!(*transaction.id(), carriers[&payment.id()]);
                assert!(transaction.parents().eq(payment.parents().iter().map(|parent| carriers[parent])));
            }
        }
    }
}

/// The nodes have no link, so neither bridge can learn what the other has made. The second comes to it all later.
#[tokio::test]
async fn two_bridges_that_cannot_hear_of_each_other_make_the_same_transactions() {
    let (mut networks, mut payments) = (Networks::start(APART).await, Payments::default());
    networks.bridges[0].start();
    // Ten minutes late, from a clock that is twenty minutes fast, and on time.
    for time_ms in [now_ms() - 10 * MINUTE_MS, now_ms() + 20 * MINUTE_MS, now_ms()] {
        networks.pay_on_legacy(0, &payments.make(500, time_ms)).await;
    }
    networks.pool_with(0, &[payments.0[1499].id()]).await;
    networks.bridges[1].start();
    payments.assert_each_crossed_once(&mut networks).await;
}

/// Only the legacy network joins the nodes. So each payment comes back to Tidewire by the other bridge, before any news of it.
#[tokio::test]
async fn a_payment_that_comes_back_is_the_transaction_that_left() {
    let (mut networks, mut payments) = (Networks::start(APART).await, Payments::default());
    networks.start_bridges();
    for round in 0..4 {
        payments.pay(&networks, false, round % 2, 200).await;
    }
    payments.assert_each_crossed_once(&mut networks).await;
}

#[tokio::test]
async fn a_family_keeps_its_parents_back_and_forth_while_bridges_and_nodes_are_killed_and_paused() {
    let (mut networks, mut payments) = (Networks::start(LINKED).await, Payments::default());
    networks.start_bridges();
    for round in 0..16 {
        // Each fault strikes just after a batch, while that is crossing.
        payments.pay(&networks, round % 2 == 0, round / 2 % 2, 300).await;
        match round {
            0 | 7 => networks.bridges[0].kill(),
            2 | 9 => networks.bridges[0].start(),
            3 => networks.bridges[1].signal(Signal::STOP),
            5 => networks.bridges[1].signal(Signal::CONT),
            10 | 11 => networks.start_bridges(),
            12 => networks.nodes[1].start(),
            13 => networks.legacy_nodes[0].start(),
            _ => {}
        }
    }
    payments.assert_each_crossed_once(&mut networks).await;
}

/// A bridge of the release before this one carried the parent when it was 70 s late, and so stamped it two minutes later.
#[tokio::test]
async fn a_bridge_that_was_down_or_paused_does_not_wrap_again_what_has_crossed() {
    let (mut networks, mut payments) = (Networks::start(LINKED).await, Payments::default());
    for was_paused in [false, true] {
        let parent = Payment::new(now_ms() - 70_000, &[], b"it has crossed").unwrap();
        let child = Payment::new(now_ms(), &[parent.id()], b"it has yet to").unwrap();
        networks.submit(0, &[Transaction::new(parent.time_ms() + 2 * MINUTE_MS, &[], parent.bytes()).unwrap()]).await;
        networks.pool_with(1, &[parent.id()]).await;
        networks.pay_on_legacy(1, &[parent.clone(), child.clone()]).await;
        networks.legacy_pool_with(0, std::slice::from_ref(&child)).await;

        if was_paused {
            networks.bridges.iter().for_each(|bridge| bridge.signal(Signal::CONT));
        } else {
            networks.start_bridges();
        }
        networks.pool_with(0, &[child.id()]).await;
        networks.bridges.iter().filter(|_| !was_paused).for_each(|bridge| bridge.signal(Signal::STOP));
        payments.0.extend([parent, child]);
    }
    payments.assert_each_crossed_once(&mut networks).await;
}

/// The other network may have had it and let it expire, and would otherwise get it again every two hours.
#[tokio::test]
async fn an_old_payment_crosses_in_neither_direction() {
    let mut networks = Networks::start(APART).await;
    let old = |minutes| Payment::new(now_ms() - minutes * MINUTE_MS, &[], b"").unwrap();
    let (on_legacy, on_tidewire) = (old(122), old(70));
    // A child is wrapped only once the bridge has dealt with its parent.
    let [to_tidewire, to_legacy] = [&[on_legacy.id()][..], &[]].map(|it| [Payment::new(now_ms(), it, b"").unwrap()]);
    networks.pay_on_legacy(0, &[on_legacy.clone(), to_tidewire[0].clone()]).await;
    networks
        .submit(0, &[Transaction::new(on_tidewire.time_ms() + 70 * MINUTE_MS, &[], on_tidewire.bytes()).unwrap()])
        .await;
    networks.pay_on_tidewire(0, &to_legacy).await;

    networks.bridges[0].start();
    let pool = networks.pool_with(0, &[to_tidewire[0].id()]).await;
    assert!(pool.iter().all(|transaction| transaction.payload() != on_legacy.bytes()));
    assert!(!networks.legacy_pool_with(0, &to_legacy).await.contains(&on_tidewire));
}

#[tokio::test]
async fn but_it_goes_ahead_of_a_recent_descendant_that_the_legacy_network_would_drop() {
    let (mut networks, mut chain) = (Networks::start(APART).await, Vec::<Payment>::new());
    for age_ms in [70 * MINUTE_MS, 70 * MINUTE_MS, 0] {
        chain.push(Payment::new(now_ms() - age_ms, &Vec::from_iter(chain.last().map(Payment::id)), b"").unwrap());
    }
    let first = Transaction::new(chain[0].time_ms() + 70 * MINUTE_MS, &[], chain[0].bytes()).unwrap();
    let second = envelope(&chain[1], &[*first.id()], u64::MAX).unwrap();
    let third = envelope(&chain[2], &[*second.id()], u64::MAX).unwrap();
    networks.submit(0, &[first, second, third]).await;
    networks.bridges[0].start();
    assert_eq!(networks.legacy_pool_with(0, &chain).await, chain);
}

#[tokio::test]
async fn a_wallet_that_stamps_by_its_clock_is_told_what_to_do() {
    let networks = Networks::start(APART).await;
    let payment = Payment::new(now_ms(), &[], b"").unwrap();
    let answer =
        networks.clients[0].submit(&Transaction::new(payment.time_ms() + 1, &[], payment.bytes()).unwrap()).await;
    assert!(matches!(answer, Ok(Answer::Invalid { detail }) if detail.contains("the payment's own time")));
}

#[tokio::test]
async fn the_children_of_a_parent_that_is_stamped_far_ahead_cross_and_hold_nothing_up() {
    let (mut networks, time_ms) = (Networks::start(APART).await, now_ms());
    // One is too old to cross again, and the other is an honest payment that an attacker was first to wrap.
    let parents = [time_ms - 124 * MINUTE_MS, time_ms].map(|time_ms| Payment::new(time_ms, &[], b"parent").unwrap());
    let ahead = parents.each_ref().map(|it| Transaction::new(time_ms + 100 * MINUTE_MS, &[], it.bytes()).unwrap());
    networks.plant(0, &ahead).await;

    let child = |serial: usize| Payment::new(time_ms, &[parents[serial % 2].id()], &serial.to_be_bytes()).unwrap();
    let honest = Payment::new(time_ms, &[], b"honest").unwrap();
    let payments: Vec<_> = parents.iter().cloned().chain((0..2000).map(child)).chain([honest]).collect();
    networks.pay_on_legacy(0, &payments).await;
    networks.bridges[0].start();
    let pool = networks.pool_with(0, &payments.iter().map(Payment::id).collect::<Vec<_>>()).await;
    assert_eq!(pool.iter().filter(|transaction| transaction.parents().len() == 1).count(), 1000);
}

#[tokio::test]
async fn what_a_node_accepts_while_it_is_not_ready_crosses_and_the_rest_follows_once_it_is() {
    let (mut networks, mut payments) = (Networks::start(LINKED).await, Payments::default());
    networks.nodes[1].kill();
    networks.nodes[0].start();
    networks.bridges[0].start();
    let [leaving, coming] = [b"1", b"2"].map(|terms| Payment::new(now_ms(), &[], terms).unwrap());
    networks.pay_on_legacy(0, std::slice::from_ref(&coming)).await;
    networks.submit(0, &[Transaction::new(leaving.time_ms(), &[], leaving.bytes()).unwrap()]).await;
    networks.legacy_pool_with(0, std::slice::from_ref(&leaving)).await;

    networks.nodes[1].start();
    networks.bridges[1].start();
    payments.0.extend([leaving, coming]);
    payments.assert_each_crossed_once(&mut networks).await;
}

#[tokio::test]
async fn a_payment_is_wrapped_anew_if_its_only_envelope_is_about_to_expire() {
    let (mut networks, time_ms) = (Networks::start(APART).await, now_ms());
    let [payment, later] = [b"1", b"2"].map(|terms| Payment::new(time_ms, &[], terms).unwrap());
    networks.plant(0, &[Transaction::new(time_ms - 120 * MINUTE_MS, &[], payment.bytes()).unwrap()]).await;
    networks.pay_on_legacy(0, &[payment.clone(), later.clone()]).await;
    networks.bridges[0].start();
    let pool = networks.pool_with(0, &[later.id()]).await;
    let lasts = |transaction: &Transaction| transaction.id().created_ms >= time_ms;
    assert!(pool.iter().any(|transaction| transaction.payload() == payment.bytes() && lasts(transaction)));
}

#[tokio::test]
async fn an_attacker_who_is_first_to_wrap_a_payment_does_not_shorten_its_life() {
    let (mut networks, time_ms) = (Networks::start(APART).await, now_ms());
    let [payment, later] = [b"1", b"2"].map(|terms| Payment::new(time_ms, &[], terms).unwrap());
    networks.plant(0, &[Transaction::new(time_ms - 60 * MINUTE_MS, &[], payment.bytes()).unwrap()]).await;
    networks.pay_on_legacy(0, &[payment.clone(), later.clone()]).await;
    networks.bridges[0].start();
    let pool = networks.pool_with(0, &[later.id()]).await;
    let lasts = |it: &Transaction| it.payload() == payment.bytes() && it.id().created_ms >= time_ms;
    assert!(pool.iter().any(lasts), "it is held for only half as long");
}

/// The attacker's envelope of the late one has twelve minutes left. The other's has a hundred.
#[tokio::test]
async fn nor_that_of_a_payment_that_is_late_or_dated_ahead() {
    let (mut networks, time_ms) = (Networks::start(APART).await, now_ms());
    let [late, ahead, last] = [time_ms - 50 * MINUTE_MS, time_ms + 20 * MINUTE_MS, time_ms]
        .map(|time_ms| Payment::new(time_ms, &[], b"").unwrap());
    let early = |payment: &Payment, minutes| Transaction::new(time_ms - minutes * MINUTE_MS, &[], payment.bytes());
    networks.plant(0, &[early(&late, 110).unwrap(), early(&ahead, 20).unwrap()]).await;
    networks.pay_on_legacy(0, &[late.clone(), ahead.clone(), last.clone()]).await;
    networks.bridges[0].start();
    networks.pool_with(0, &[last.id()]).await;
    // Within a round, those that are dated ahead go last. Only a payment of the next comes after them.
    let marker = Payment::new(now_ms(), &[], b"marker").unwrap();
    networks.pay_on_legacy(0, std::slice::from_ref(&marker)).await;
    let pool = networks.pool_with(0, &[marker.id()]).await;
    for payment in [late, ahead] {
        assert!(pool.iter().any(|it| it.payload() == payment.bytes() && it.id().created_ms == payment.time_ms()));
    }
}
