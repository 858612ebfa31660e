use std::fs;
use std::time::Duration;
use tempfile::TempDir;
use tidewire_transaction::Transaction;

use super::*;
use crate::{Config, POOL_FOLDER};

const NOW_MS: u64 = 1_800_000_000_000;
const OLD: u64 = 1;
const OTHER: u64 = 2;

struct Run {
    replicas: Replicas,
    store: Store,
    log_end: u64,
    folder: TempDir,
}

impl Run {
    fn open(folder: TempDir) -> Self {
        Self::open_after(folder, None)
    }

    /// The pledge has found the pool replaced, and that had this.
    fn open_after(folder: TempDir, last: Option<TransactionId>) -> Self {
        let Config { max_pool_size: max_size, relay, .. } = Config::local(folder.path());
        let limits = tidewire_store::Config { max_size, lifetime: relay.lifetime };
        let store = Store::open(&folder.path().join(POOL_FOLDER), limits, NOW_MS).unwrap();
        let mut replicas =
            Replicas::open(folder.path(), &store, (&Record::default(), last), (&relay.lifetime, NOW_MS)).unwrap();
        // Its thread says at once that a pool which has vanished has left nothing to read.
        while folder.path().join(set_aside::MARK).exists()
            && replicas.remains.as_mut().is_some_and(|it| it.left(&store) == Left::Some)
        {
            std::thread::yield_now();
        }
        Self { replicas, log_end: store.reader().end().position() + 1, store, folder }
    }

    /// It has had a hundred transactions from a peer.
    fn fed_by(name: u64) -> Self {
        let mut run = Self::open(tempfile::tempdir().unwrap());
        run.tick(&[name]);
        run.admit(0..100);
        run.tick(&[name]);
        run
    }

    fn admit(&mut self, serials: Range<u32>) {
        for serial in serials {
            let transaction = Transaction::new(NOW_MS, &[], &serial.to_be_bytes()).unwrap();
            self.log_end = self.store.insert(&transaction, NOW_MS).position + 1;
        }
    }

    fn restart(self, meanwhile: impl FnOnce(&Path)) -> Self {
        let Self { replicas, store, folder, .. } = self;
        drop((replicas, store));
        meanwhile(folder.path());
        Self::open(folder)
    }

    /// These peers are linked, and hold just what the node does. Returns whether anything is in doubt afterwards.
    fn tick(&mut self, names: &[u64]) -> bool {
        let peers = Vec::from_iter(names.iter().map(|&name| peer(name)));
        for _ in 0..2 {
            peers.iter().for_each(|it| self.replicas.note_agreement(it.link, Slice(0)..Slice(u64::MAX)));
            let loss = self.replicas.review_losses(&self.store, NOW_MS);
            self.replicas.end_doubt(&peers, &self.store, loss, false);
            self.replicas.review_peers(&peers, &self.store, (self.log_end, NOW_MS));
        }
        !self.replicas.doubt().is_empty()
    }
}

fn peer(name: u64) -> LinkedPeer {
    let (link, folder) = (LinkId(name), Some(name));
    LinkedPeer { link, folder, pseudonym: None, is_full: false, is_successor: false, is_covered: true }
}

fn move_aside(folder: &Path) {
    fs::rename(folder.join(POOL_FOLDER), folder.join("pool.1")).unwrap();
}

fn vanish(folder: &Path) {
    fs::remove_dir_all(folder.join(POOL_FOLDER)).unwrap();
    fs::write(folder.join(set_aside::MARK), "").unwrap();
}

/// After a pool has been replaced, which happens at the real time.
fn is_doubted(run: &mut Run, names: &[u64]) -> bool {
    run.replicas.review_losses(&run.store, 0);
    run.replicas.end_doubt(&Vec::from_iter(names.iter().copied().map(peer)), &run.store, None, false);
    run.replicas.review_losses(&run.store, 0);
    !run.replicas.doubt().is_empty()
}

fn cut_the_log(folder: &Path) {
    let files = fs::read_dir(folder.join(POOL_FOLDER)).unwrap().map(|it| it.unwrap().path());
    let segment = files.filter(|it| it.extension().is_some_and(|it| it == "segment")).min().unwrap();
    fs::File::options().write(true).open(segment).unwrap().set_len(500).unwrap();
}

/// W1500
#[test]
fn only_a_peer_from_before_a_loss_ends_its_doubt_also_after_restarts() {
    let mut run = Run::fed_by(OLD).restart(cut_the_log);
    assert!(run.tick(&[OTHER]));
    run.admit(200..210);
    let mut run = run.restart(|_| {});
    assert!(run.tick(&[OTHER]) && !run.tick(&[OTHER, OLD]));
    assert!(!run.restart(|_| {}).tick(&[]));
}

#[test]
fn a_peer_that_was_away_while_another_brought_more_does_not() {
    let mut run = Run::fed_by(OLD);
    run.tick(&[OTHER]);
    run.admit(100..110);
    run.tick(&[OTHER]);
    let mut run = run.restart(cut_the_log);
    assert!(run.tick(&[OLD]) && !run.tick(&[OTHER]));
}

#[test]
fn nor_does_one_that_was_linked_and_had_yet_to_get_the_pool() {
    let mut run = Run::fed_by(OLD);
    run.replicas.review_peers(&[peer(OLD), peer(OTHER)], &run.store, (run.log_end, NOW_MS));
    let mut run = run.restart(cut_the_log);
    assert!(run.tick(&[OTHER]) && !run.tick(&[OLD]));
}

/// W1503
#[test]
fn a_pool_that_has_vanished_is_in_doubt_until_a_replica_is_covered_or_the_operator_gives_it_up() {
    let mut run = Run::fed_by(OLD).restart(vanish).restart(|_| {});
    assert!(is_doubted(&mut run, &[OTHER]) && !is_doubted(&mut run, &[OLD]));
    assert!(!is_doubted(&mut run.restart(|_| {}), &[]));

    let run = Run::fed_by(OLD).restart(move_aside);
    assert!(!is_doubted(&mut run.restart(|folder| forget_losses(folder).unwrap()), &[]));
}

/// W2027 and T1862.
#[test]
fn no_peer_vouches_for_what_remains_in_a_pool_that_is_aside_and_none_has_to_once_that_is_back() {
    let mut run = Run::fed_by(OLD).restart(move_aside).restart(|_| {});
    run.admit(1..100);
    std::thread::sleep(Duration::from_millis(200));
    assert!(is_doubted(&mut run, &[OLD]));
    run.admit(0..1);
    let has_ended = |_| (std::thread::sleep(Duration::from_millis(10)), !is_doubted(&mut run, &[OTHER])).1;
    assert!((0..6000).any(has_ended));
}

#[test]
fn a_node_that_has_never_had_a_peer_leaves_its_losses_to_its_pledge() {
    let mut run = Run::open(tempfile::tempdir().unwrap());
    run.admit(0..100);
    let mut run = run.restart(cut_the_log);
    assert!(!run.tick(&[]) && run.store.reader().untaken_loss().is_some() && !run.folder.path().join(NAME).exists());
}

/// W1482.
#[test]
fn a_newcomer_has_missed_what_had_expired_when_it_came_and_a_replica_that_is_back_has_not_also_after_a_restart() {
    let mut run = Run::fed_by(OLD).restart(|_| {});
    let later = (run.log_end, run.replicas.lifetime.expires_at_ms(NOW_MS) + 1000);
    run.replicas.review_peers(&[peer(OLD)], &run.store, later);
    assert!(!run.replicas.has_newcomer_without(NOW_MS));
    run.replicas.review_peers(&[peer(OLD), peer(OTHER)], &run.store, later);
    let replicas = run.restart(|_| {}).replicas;
    assert!(replicas.has_newcomer_without(NOW_MS) && !replicas.has_newcomer_without(NOW_MS + 2000));
}

/// W1506.
#[test]
fn one_that_left_before_the_last_was_confirmed_vouches_only_with_the_others_that_were_linked_then() {
    for is_other_confirmed in [false, true] {
        let mut run = Run::fed_by(OLD);
        run.tick(&[OLD, OTHER]);
        run.admit(100..110);
        run.replicas.review_peers(&[peer(OLD), peer(OTHER)], &run.store, (run.log_end, NOW_MS));
        is_other_confirmed.then(|| run.tick(&[OTHER]));
        run.tick(&[]);
        let mut run = run.restart(cut_the_log);
        assert!(run.tick(&[OLD]));
        let mut run = run.restart(|_| {});
        assert_eq!(run.tick(&[OTHER]), !is_other_confirmed);
        assert!(!run.tick(&[OLD]));
    }
}

/// W1483.
#[test]
fn no_replica_vouches_for_a_whole_pool_until_the_last_that_it_had_is_back() {
    for (is_from_pledge, is_back) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut run, last) = (Run::fed_by(OLD), Transaction::new(NOW_MS, &[], b"last").unwrap());
        run.replicas.newest = (!is_from_pledge).then_some(*last.id());
        run.tick(&[OLD]);
        let Run { replicas, store, folder, .. } = run;
        drop((replicas, store));
        vanish(folder.path());
        let mut run = Run::open_after(folder, is_from_pledge.then_some(*last.id())).restart(|_| {});
        is_back.then(|| run.store.insert(&last, NOW_MS));
        // That pool has vanished at the real time.
        run.replicas.review_losses(&run.store, 0);
        run.replicas.end_doubt(&[peer(OLD)], &run.store, None, false);
        assert_eq!(run.replicas.list.is_replaced, !is_back);
    }
}

/// W1861 and W2020.
#[test]
fn the_last_of_one_lost_pool_does_not_stand_for_another() {
    let [first, second] = [&b"first"[..], b"second"].map(|it| Transaction::new(NOW_MS, &[], it).unwrap());
    for order in [[&second, &first], [&first, &second]] {
        let mut run = Run::fed_by(OLD);
        for last in [&first, &second] {
            let Run { replicas, store, folder, .. } = run;
            drop((replicas, store));
            vanish(folder.path());
            run = Run::open_after(folder, Some(*last.id()));
        }
        let mut run = run.restart(|_| {});
        for (back, is_in_doubt) in order.into_iter().zip([true, false]) {
            run.store.insert(back, NOW_MS);
            run.replicas.review_losses(&run.store, 0);
            run.replicas.end_doubt(&[peer(OLD)], &run.store, None, false);
            assert_eq!(run.replicas.list.is_replaced, is_in_doubt);
        }
    }
}

/// T1804.
#[test]
fn the_only_peer_that_a_node_has_ever_had_vouches_before_any_comparison() {
    let mut run = Run::open(tempfile::tempdir().unwrap());
    run.admit(0..100);
    run.replicas.review_peers(&[peer(OLD)], &run.store, (run.log_end, NOW_MS));
    let mut run = run.restart(cut_the_log);
    assert!(run.tick(&[OTHER]) && !run.tick(&[OLD]));
}
