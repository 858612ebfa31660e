use super::Purpose::{Reading, Submitting, Waiting};
use super::memory::{GRACE, LONG_GRACE};
use super::*;
use futures_util::FutureExt;

/// A client that stays until it is hung up on, and a way to ask whether it has been.
fn connect(limiter: &Limiter) -> (Client, impl FnOnce() -> bool + use<>) {
    let connection = limiter.seat(|_| std::future::pending::<()>());
    (Client { limiter: limiter.clone(), seat: limiter.lock().sequence }, || connection.now_or_never().is_some())
}

fn hung_up_on(connections: Vec<(Client, impl FnOnce() -> bool)>) -> Vec<usize> {
    (0..).zip(connections).filter_map(|(at, (_, is_gone))| is_gone().then_some(at)).collect()
}

#[test]
fn a_newcomer_takes_the_seat_of_the_quietest() {
    let limiter = Limiter::default();
    let mut connections: Vec<_> = (0..CONNECTIONS_MAX).map(|_| connect(&limiter)).collect();
    connections[0].0.note_activity();
    connections.push(connect(&limiter));
    assert_eq!(hung_up_on(connections), [1]);
}

#[test]
fn a_client_that_waits_for_the_node_keeps_its_seat_and_is_then_the_last_to_lose_it() {
    let limiter = Limiter::default();
    let mut connections: Vec<_> = (0..CONNECTIONS_MAX).map(|_| connect(&limiter)).collect();
    let _waits = connections[0].0.reserve_seat(Submitting);
    drop(connections[1].0.reserve_seat(Reading));
    connections.push(connect(&limiter));
    assert_eq!(hung_up_on(connections), [2]);
}

#[test]
fn reservations_run_out_for_each_purpose_apart_and_come_back() {
    let limiter = Limiter::default();
    let clients: Vec<_> = (0..CONNECTIONS_MAX).map(|_| connect(&limiter).0).collect();
    let (last, others) = clients.split_last().unwrap();
    let readers: Vec<_> = others.iter().filter_map(|client| client.reserve_seat(Reading)).collect();
    assert_eq!(readers.len(), CONNECTIONS_MAX / 8);
    assert_eq!(limiter.submitters(), 0);
    let submitter = last.reserve_seat(Submitting).unwrap();
    assert_eq!(limiter.submitters(), 1);
    drop((readers, submitter));
    assert_eq!(limiter.lock().reserved, [0; Purpose::COUNT]);
    assert!(limiter.lock().seats.values().all(|seat| seat.reserved_for.is_none()));
}

#[test]
fn waiters_have_seats_of_their_own_as_far_as_there_are_files_for_them() {
    let limiter = Limiter::with_files_max(OTHER_FILES_MAX + 3000);
    let (mut connections, mut waiting) = (Vec::new(), Vec::new());
    for _ in 0..3000 + CONNECTIONS_MAX {
        connections.push(connect(&limiter));
        let client = &connections[connections.len() - 1].0;
        let _until_the_answer_begins = client.reserve_seat(Reading);
        waiting.extend(client.reserve_seat(Waiting));
    }
    assert_eq!(limiter.lock().reserved, [0, 0, 3000, 0]);
    connections.push(connect(&limiter));
    assert_eq!(hung_up_on(connections), [3000]);
}

#[test]
fn memory_is_taken_from_a_stalled_client_but_not_from_one_that_waits_for_the_node() {
    let (limiter, start) = (Limiter::default(), Instant::now());
    let [(waiting, waiting_is_gone), (stalled, stalled_is_gone)] = [connect(&limiter), connect(&limiter)];
    let loans = (waiting.lend(Submitting, Submitting.memory_max(0)).secure(), stalled.lend(Submitting, 1));
    assert!(!limiter.lock().make_room(Submitting, start));
    assert!(limiter.lock().make_room(Reading, start));
    assert!(limiter.lock().make_room(Submitting, Instant::now() + GRACE));
    assert_eq!((waiting_is_gone(), stalled_is_gone()), (false, true));
    drop(loans);
    assert_eq!(limiter.lock().budget.lent, [0; Purpose::COUNT]);
}

#[test]
fn connections_leave_files_for_links_and_the_pool() {
    for files_max in [256, 1024, 4096] {
        let limiter = Limiter::with_files_max(files_max);
        let connections: Vec<_> = (0..files_max).map(|_| connect(&limiter)).collect();
        let purposes = [Waiting, Submitting, Reading].into_iter().cycle();
        let clients = connections.iter().map(|(client, _)| client);
        let _reservations: Vec<_> = clients.zip(purposes).map(|(client, it)| client.reserve_seat(it)).collect();
        let _newcomers: Vec<_> = (0..files_max).map(|_| connect(&limiter)).collect();
        assert!(limiter.connections() as u64 <= files_max * 5 / 8, "{} of {files_max}", limiter.connections());
    }
}

#[test]
fn strangers_oust_each_other_and_not_a_quiet_client_or_the_latest_newcomer() {
    let limiter = Limiter::default();
    let mut connections = vec![connect(&limiter)];
    connections[0].0.note_request(false);
    connections.extend((0..CONNECTIONS_MAX).map(|_| connect(&limiter)));
    connections[1..CONNECTIONS_MAX].iter().for_each(|(stranger, _)| stranger.note_request(true));
    connections.extend([connect(&limiter), connect(&limiter)]);
    assert_eq!(hung_up_on(connections), [1, 2]);
}

#[test]
fn the_upload_furthest_from_its_end_gives_way_and_keeps_its_connection() {
    const MIB: usize = 1 << 20;
    let (limiter, start) = (Limiter::default(), Instant::now());
    let (client, is_gone) = connect(&limiter);
    let uploads: Vec<_> =
        (0..=Submitting.memory_max(0) / (3 * MIB)).map(|at| client.begin_upload(4 * MIB - at)).collect();
    assert!(uploads.iter().all(|upload| upload.grow_at(3 * MIB, start)));
    let recalled =
        || (0..uploads.len()).filter(|&at| uploads[at].recall().now_or_never().is_some()).collect::<Vec<_>>();
    assert!(!client.begin_upload(4 * MIB).grow_at(1, start) && recalled().is_empty());
    assert!(client.begin_upload(400).grow_at(400, start));
    assert_eq!(recalled(), [0]);
    assert!(!is_gone());
}

#[test]
fn an_upload_that_trickles_gives_way_before_one_that_keeps_up() {
    let limiter = Limiter::default();
    let (client, half) = (connect(&limiter).0, Submitting.memory_max(0) / 2);
    let (steady, trickle) = (client.begin_upload(2 * half), client.begin_upload(half + 100));
    let start = Instant::now();
    assert!(steady.grow_at(half / 2, start) && trickle.grow_at(half, start));
    for second in 1..=5 {
        let now = start + second * GRACE;
        assert!(trickle.grow_at(1, now) && steady.grow_at(100_000, now));
    }
    assert!(steady.grow_at(half / 2, start + 5 * GRACE) && steady.grow_at(1, start + 11 * GRACE / 2));
    assert!(trickle.finish().is_none() && steady.finish().is_some());
}

#[test]
fn thirty_slow_readers_share_the_memory_and_only_one_that_stalls_for_long_is_hung_up_on() {
    let (limiter, start) = (Limiter::default(), Instant::now());
    let readers: Vec<_> = (0..30).map(|_| connect(&limiter)).collect();
    let _loans: Vec<_> = readers.iter().map(|(client, _)| client.lend(Reading, client.room_for_a_chunk())).collect();
    assert!(limiter.lock().room_for_a_chunk(Instant::now() + 2 * GRACE) >= 16 << 10);

    let later = Instant::now() + LONG_GRACE;
    let mut ledger = limiter.lock();
    ledger.seats.values_mut().skip(1).for_each(|seat| seat.read_at = Some(start + LONG_GRACE));
    assert!(ledger.room_for_a_chunk(later) >= 128 << 10);
    drop(ledger);
    assert_eq!(hung_up_on(readers), [0]);
}

#[test]
fn clients_give_way_to_a_pool_that_needs_more_files() {
    let limiter = Limiter::with_files_max(1024);
    let _connections: Vec<_> = (0..1024).map(|_| connect(&limiter)).collect();
    assert_eq!(limiter.connections(), 384);
    for (needed, connections) in [(700, 196), (900, 62), (5000, 16)] {
        limiter.leave_files(needed);
        assert_eq!(limiter.connections(), connections);
    }
}

#[test]
fn known_clients_borrow_the_seats_that_no_waiter_has() {
    let limiter = Limiter::with_files_max(OTHER_FILES_MAX + 3000);
    let connect_and_ask = |_| {
        let connection = connect(&limiter);
        connection.0.note_request(false);
        connection
    };
    let connections: Vec<_> = (0..=CONNECTIONS_MAX + 3000).map(connect_and_ask).collect();
    let waiting: Vec<_> = connections.iter().filter_map(|(client, _)| client.reserve_seat(Waiting)).collect();
    assert_eq!((waiting.len(), hung_up_on(connections)), (3000, vec![0]));
}

/// H121.
#[test]
fn in_a_crowd_only_so_many_uploads_are_under_way_however_little_each_has_sent() {
    let limiter = Limiter::default();
    let known = || Some(connect(&limiter).0).inspect(|client| client.note_request(false));
    let clients = Vec::from_iter(std::iter::from_fn(known).take(5000));
    let uploads =
        Vec::from_iter(clients.iter().map(|client| client.begin_upload(100)).filter(|upload| upload.grow(10)));
    let loans = Vec::from_iter(uploads.into_iter().filter_map(|upload| upload.finish()));
    assert!((4000..=4100).contains(&loans.len()), "{}", loans.len());
    assert_eq!(limiter.lock().budget.lent[Submitting as usize], 10 * loans.len());
}

/// T733.
#[test]
fn in_a_surge_newcomers_borrow_the_seats_of_waiters_but_strangers_do_not() {
    for (are_strangers, expected) in [(false, 0), (true, CONNECTIONS_MAX)] {
        let limiter = Limiter::default();
        let submitters = Vec::from_iter((0..SURGE_FROM).map(|_| connect(&limiter).0));
        submitters.iter().for_each(|client| client.note_request(false));
        drop(Vec::from_iter(submitters.iter().map(|client| client.reserve_seat(Submitting))));
        let others = (0..2 * CONNECTIONS_MAX).map(|_| connect(&limiter));
        let others = others.inspect(|(client, _)| _ = are_strangers.then(|| client.note_request(true)));
        assert_eq!(hung_up_on(others.collect()).len(), expected);
    }
}

/// T732.
#[test]
fn requests_that_wait_for_parents_do_not_count_among_the_submissions_under_way() {
    let limiter = Limiter::default();
    let reserve = || {
        let (client, connection) = connect(&limiter);
        client.note_request(false);
        Some((client.reserve_seat(Submitting)?, client.lend_for_submission(0), connection))
    };
    let first = Vec::from_iter(std::iter::from_fn(reserve));
    assert_eq!(first.len(), SUBMISSIONS_MAX);
    let early = Vec::from_iter(first[..4000].iter().map(|(_, loan, _)| loan.early_seat()));
    assert_eq!(Vec::from_iter(std::iter::from_fn(reserve)).len(), early.len());
    drop(early);
    assert!(reserve().is_none());
}

/// T1364.
#[test]
fn a_customer_at_its_share_loses_its_own_unread_answers_and_nobody_loses_anything_else() {
    let (limiter, [greedy, modest]) = (Limiter::default(), [1, 2].map(tidewire_protocol::CustomerId));
    let connections = Vec::from_iter((0..3).map(|_| connect(&limiter)));
    let _loans = [(0, modest), (1, greedy)].map(|(at, whose)| connections[at].0.lend_for_answers(whose, 20 << 20));
    let upload = connections[2].0.begin_upload(1000);
    assert!(upload.grow(1));
    limiter.lock().budget.loans.values_mut().for_each(|debt| debt.callable_at = Some(Instant::now()));
    connections[2].0.call_in_the_unread(greedy);
    assert!(upload.finish().is_some());
    assert_eq!(hung_up_on(connections), [1]);
}

/// W1365.
#[test]
fn threads_that_borrow_at_once_are_not_taken_for_a_line() {
    let client = connect(&Limiter::default()).0;
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| assert!((0..200_000).all(|_| client.try_borrow(Waiting, 1).is_some())));
        }
    });
}
