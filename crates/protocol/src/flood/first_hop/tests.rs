use std::collections::BTreeSet;

use super::*;
use crate::testing::*;

const FANOUT: usize = 3;
const STEP: Duration = Duration::from_millis(100);

/// Submits a batch of about so many bytes, with Alice as the upstream peer.
fn submit(bench: &Bench, first_hop: &mut FirstHop, size: usize) -> Vec<Dispatch> {
    let mut item = items(1)[0];
    item.entry.size = size as u32;
    first_hop.add(item);
    first_hop.flush(bench.now(), &bench.links, Some(ALICE)).1
}

fn tick(bench: &Bench, first_hop: &mut FirstHop) -> Vec<Dispatch> {
    first_hop.tick(bench.now(), &bench.links, Some(ALICE))
}

fn confirm(bench: &Bench, first_hop: &mut FirstHop, link: LinkId, receipt: Receipt) {
    first_hop.confirmed(bench.now(), link, bench.links.get(link).unwrap(), receipt);
}

fn links_of(dispatches: &[Dispatch]) -> BTreeSet<LinkId> {
    dispatches.iter().map(|dispatch| dispatch.link).collect()
}

#[test]
fn a_batch_is_unbroadcast_until_a_peer_that_was_sent_it_gives_its_receipt() {
    let (bench, mut first_hop) = (Bench::new(5), FirstHop::new(false, FANOUT));
    let dispatches = submit(&bench, &mut first_hop, 400);
    let (told, receipt) = (links_of(&dispatches), dispatches[0].receipt);
    assert!(told.len() == FANOUT && told.contains(&ALICE));
    confirm(&bench, &mut first_hop, (1..=5).map(LinkId).find(|link| !told.contains(link)).unwrap(), receipt);
    confirm(&bench, &mut first_hop, ALICE, Receipt(receipt.0.wrapping_add(1)));
    assert_eq!(first_hop.unbroadcast(), 1);
    told.iter().for_each(|&link| confirm(&bench, &mut first_hop, link, receipt));
    assert_eq!((first_hop.unbroadcast(), first_hop.uplink.queued), (0, 0));
}

#[test]
fn the_first_hops_are_at_unlike_distances() {
    let (bench, mut first_hop) = (Bench::new(9), FirstHop::new(false, FANOUT));
    let told = links_of(&submit(&bench, &mut first_hop, 400));
    assert_eq!(told.iter().map(|link| (link.0 - 1) / 3).collect::<Vec<_>>(), [0, 1, 2]);
}

#[test]
fn a_first_hop_that_falls_behind_is_replaced() {
    let (mut bench, mut first_hop) = (Bench::new(5), FirstHop::new(false, FANOUT));
    assert!(links_of(&submit(&bench, &mut first_hop, 400)).contains(&ALICE));
    bench.peer(ALICE).backpressure.is_behind = true;
    let told = links_of(&submit(&bench, &mut first_hop, 400));
    assert!(told.len() == FANOUT && !told.contains(&ALICE));
}

#[test]
fn one_without_a_receipt_goes_to_other_peers_and_in_the_end_is_left_to_the_repair() {
    let (mut bench, mut first_hop) = (Bench::new(5), FirstHop::new(false, FANOUT));
    let (told, end, mut repeats) = (links_of(&submit(&bench, &mut first_hop, 400)), bench.now() + SEEN_FOR, Vec::new());
    while bench.now() < end {
        bench.pass(STEP);
        first_hop.uplink.hearing.answered(bench.now());
        repeats.extend(tick(&bench, &mut first_hop));
    }
    assert!(!repeats.is_empty() && links_of(&repeats).is_disjoint(&told));
    assert_eq!((first_hop.batches.len(), first_hop.unbroadcast()), (0, 1));
    first_hop.reconciled();
    assert_eq!(first_hop.unbroadcast(), 0);
}

#[test]
fn forged_receipts_neither_keep_a_batch_from_an_adopted_first_hop_nor_push_it_out() {
    let (bench, mut first_hop) = (Bench::new(5), FirstHop::new(false, FANOUT));
    let swallowed = submit(&bench, &mut first_hop, 400);
    let forge =
        |first_hop: &mut FirstHop| swallowed.iter().for_each(|it| confirm(&bench, first_hop, it.link, it.receipt));
    forge(&mut first_hop);
    let honest = (1..=5).map(LinkId).find(|link| !links_of(&swallowed).contains(link)).unwrap();
    assert_eq!(links_of(&first_hop.adopt(bench.now(), honest)), [honest].into());
    for _ in 0..5 {
        assert!(links_of(&submit(&bench, &mut first_hop, 400)).contains(&honest));
        forge(&mut first_hop);
    }
}

#[test]
fn a_first_hop_that_is_adopted_is_told_once_of_what_went_to_others_before_its_time() {
    let (bench, mut first_hop) = (Bench::new(5), FirstHop::new(false, FANOUT));
    let swallowed = submit(&bench, &mut first_hop, 400);
    let honest = (1..=5).map(LinkId).find(|link| !links_of(&swallowed).contains(link)).unwrap();
    first_hop.hops[0] = Hop::new(bench.now(), honest);
    assert_eq!([(); 2].map(|()| first_hop.adopt(bench.now(), honest).len()), [1, 0]);
}

/// Whether clients are ever turned away while they submit a megabyte a second.
fn turns_clients_away(is_cut_off: bool, gives_receipts: impl Fn(LinkId) -> bool) -> bool {
    let (mut bench, mut first_hop) = (Bench::new(5), FirstHop::new(false, FANOUT));
    first_hop.uplink.hearing.answered(bench.now());
    (0..100).any(|_| {
        let dispatches = submit(&bench, &mut first_hop, 100_000);
        bench.pass(STEP);
        if !is_cut_off {
            first_hop.uplink.hearing.answered(bench.now());
        }
        for dispatch in dispatches.iter().filter(|dispatch| gives_receipts(dispatch.link)) {
            confirm(&bench, &mut first_hop, dispatch.link, dispatch.receipt);
        }
        tick(&bench, &mut first_hop);
        first_hop.uplink.is_full(bench.now())
    })
}

#[test]
fn clients_are_turned_away_only_if_peers_answer_and_none_gives_receipts() {
    assert!(turns_clients_away(false, |_| false));
    assert!(!turns_clients_away(true, |_| false));
    assert!(!turns_clients_away(false, |link| link == ALICE));
}

#[test]
fn no_cut_passes_for_a_thin_uplink_however_long_the_last_answers_take_or_short_it_is() {
    let cuts: [fn(u32) -> bool; 2] = [|step| step >= 5, |step| step % 10 != 0];
    for is_cut in cuts {
        let (mut bench, mut first_hop) = (Bench::new(5), FirstHop::new(false, FANOUT));
        for step in 0..30 {
            submit(&bench, &mut first_hop, 100_000);
            if !is_cut(step) {
                first_hop.uplink.hearing.answered(bench.now());
            }
            bench.pass(STEP);
            tick(&bench, &mut first_hop);
            assert!(!first_hop.uplink.is_limited(bench.now()), "at step {step}");
        }
    }
}

#[test]
fn a_stray_that_has_expired_leaves_the_list_and_is_no_longer_unbroadcast() {
    let (bench, mut first_hop) = (Bench::new(1), FirstHop::new(false, FANOUT));
    let slice = submit(&bench, &mut first_hop, 400)[0].batch[0].entry.id.slice();
    first_hop.forget_old(bench.now() + 2 * QUEUED_FOR);
    for (floor, left) in [(slice, 1), (slice.next(), 0)] {
        first_hop.expire_before(floor);
        assert_eq!((first_hop.unconfirmed().count(), first_hop.unbroadcast()), (left, left));
    }
}

#[test]
fn the_pool_hears_once_of_a_batch_that_a_peer_has_kept_and_not_of_one_that_only_has_a_receipt() {
    let (bench, mut first_hop) = (Bench::new(5), FirstHop::new(false, FANOUT));
    let receipt = submit(&bench, &mut first_hop, 400)[0].receipt;
    confirm(&bench, &mut first_hop, ALICE, receipt);
    assert_eq!(first_hop.kept.drain(..).count(), 0);
    for count in [1, 0] {
        first_hop.kept(ALICE, receipt);
        assert_eq!(first_hop.kept.drain(..).count(), count);
    }
}

/// For 8 s, clients submit two batches at each step, and their only first hop confirms one. Returns how many were announced again,
/// and the most bytes that were queued.
fn outrun_the_first_hop(size: u32) -> (usize, usize) {
    let (mut bench, mut first_hop) = (Bench::new(2), FirstHop::new(true, 1));
    let (mut items, mut owed, mut repeats, mut most) = (items(SHORT_IDS_MAX), VecDeque::new(), 0, 0);
    items.iter_mut().for_each(|item| item.entry.size = size);
    for _ in 0..80 {
        for _ in 0..if first_hop.uplink.is_full(bench.now()) { 0 } else { 2 } {
            items.iter().for_each(|&item| first_hop.add(item));
            owed.extend(first_hop.flush(bench.now(), &bench.links, Some(ALICE)).1);
        }
        bench.pass(STEP);
        owed.pop_front().into_iter().for_each(|it| confirm(&bench, &mut first_hop, it.link, it.receipt));
        repeats += first_hop.tick(bench.now(), &bench.links, Some(ALICE)).len();
        most = most.max(first_hop.uplink.queued);
    }
    (repeats, most)
}

#[test]
fn what_waits_for_a_peer_that_delivers_briskly_is_not_announced_again() {
    assert_eq!(outrun_the_first_hop(400).0, 0);
}

#[test]
fn clients_get_their_window_sooner_if_the_queue_outgrows_the_stores_memory() {
    let [within, beyond] = [400, 12_000].map(|size| outrun_the_first_hop(size).1 / size as usize);
    assert!(beyond < within * 4 / 5, "{beyond} and {within} transactions were queued");
}
