use super::*;

const CHILD_SIZE: usize = 16 << 10;
const SHARE_MAX: usize = SIZE_MAX / 2;

/// Adds a little less than so much, each child newer than those before.
fn fill(orphans: &mut Orphans, link: u64, size: usize) {
    let (parent, source) = (
        TransactionId { created_ms: 640, hash: [0; 32] },
        Source { link: LinkId(link), is_pulled: true, is_fetched: false, is_flooded: false, seen_index: None },
    );
    for _ in 0..size / CHILD_SIZE {
        let created_ms = 640 + (orphans.children.iter().count() + orphans.dropped) as u64;
        let child = Transaction::new(created_ms, &[parent], &[0; CHILD_SIZE - 512]).unwrap();
        orphans.add(&child, parent, source, Instant::default());
    }
}

#[test]
fn a_share_grows_with_what_a_peer_has_delivered() {
    let mut orphans = Orphans::default();
    orphans.credit(LinkId(1), 4 * SHARE_MIN);
    [1, 2].into_iter().for_each(|link| fill(&mut orphans, link, 2 * SHARE_MIN));
    assert_eq!([1, 2].map(|link| orphans.limit_of(LinkId(link))), [None, Some(Slice(10))]);
    [1, 2].into_iter().for_each(|link| orphans.link_down(LinkId(link)));
    assert!(orphans.children.iter().all(|child| child.note.link == LinkId(1)) && orphans.size() > SHARE_MIN);
}

fn count_from(orphans: &Orphans, link: u64) -> usize {
    orphans.children.iter().filter(|child| child.note.link == LinkId(link)).count()
}

#[test]
fn at_the_limit_the_peer_with_the_most_pays_though_another_brings_the_last() {
    let mut orphans = Orphans::default();
    for (link, size) in [(1, SHARE_MAX), (2, SHARE_MAX), (3, SIZE_MAX / 8)] {
        orphans.credit(LinkId(link), SHARE_MAX);
        fill(&mut orphans, link, size);
    }
    assert!(orphans.size() <= SIZE_MAX);
    assert_eq!(count_from(&orphans, 3), SIZE_MAX / 8 / CHILD_SIZE);
}

#[test]
fn a_heavy_flood_adds_room_that_outlasts_it_while_it_is_in_use() {
    let mut orphans = Orphans::default();
    orphans.scale_to(100_000);
    orphans.credit(LinkId(1), 2 * SIZE_MAX);
    fill(&mut orphans, 1, SIZE_MAX);
    orphans.scale_to(0);
    fill(&mut orphans, 1, SIZE_MAX);
    assert_eq!(orphans.dropped, 0);
    orphans.trim(LinkId(1), 0);
    orphans.scale_to(0);
    assert_eq!(orphans.room(), SIZE_MAX);
}

#[test]
fn strangers_have_one_overdraft_between_them_and_push_out_nothing_that_was_earned() {
    let mut orphans = Orphans::default();
    orphans.credit(LinkId(0), SHARE_MAX);
    fill(&mut orphans, 0, SHARE_MAX);
    let earned = orphans.size();
    (1..=3).for_each(|link| fill(&mut orphans, link, SIZE_MAX));
    assert!(orphans.size() - earned <= OVERDRAFT_MAX + 3 * SHARE_MIN, "{} B", orphans.size());
    assert_eq!(count_from(&orphans, 0), SHARE_MAX / CHILD_SIZE);
}

#[test]
fn only_so_many_peers_that_have_left_keep_their_orphans_and_the_smallest_go_first() {
    let mut orphans = Orphans::default();
    for link in 0..4 * DEPARTED_MAX as u64 {
        orphans.credit(LinkId(link), SHARE_MIN);
        fill(&mut orphans, link, if link == 300 { 3 * CHILD_SIZE } else { CHILD_SIZE });
        orphans.link_down(LinkId(link));
    }
    assert_eq!((orphans.accounts.len(), count_from(&orphans, 300)), (DEPARTED_MAX, 3));
}

/// T37. Each of 32 peers has sent orphans far ahead of the backlog, and the first also two that could be admitted.
#[test]
fn in_a_congested_catch_up_new_orphans_are_paid_for_and_samples_do_not_grow_with_the_links() {
    let (mut orphans, parent) = (Orphans::default(), TransactionId { created_ms: 90_000, hash: [0; 32] });
    let links = || (1..=32).map(LinkId);
    for (link, at) in links().flat_map(|link| (0..8).map(move |at| (link, at))) {
        let child = Transaction::new(90_000 + 8 * link.0 + at, &[parent], &[0; CHILD_SIZE]).unwrap();
        let source = Source { link, is_pulled: true, is_fetched: false, is_flooded: true, seen_index: None };
        orphans.credit(link, SHARE_MAX);
        orphans.add(&child, parent, source, Instant::default());
    }
    for now in (0..60).map(|tick| Instant::default() + Duration::from_millis(100) * tick) {
        orphans.catch_up.admitted(now, Slice(1), 2000);
        orphans.catch_up.has_been_congested = true;
        orphans.tick(now, 7000.0);
    }
    assert_eq!(links().map(|link| orphans.sample_of(link)).sum::<usize>(), 32 * 21);
    orphans.new_admitted(LinkId(1), 2);
    assert_eq!(orphans.sample_of(LinkId(1)), 21 + 8);
    assert!(orphans.pull_limit_of(LinkId(1), Duration::ZERO).is_some());
}

/// T37. The backlog comes at half the rate of the flood, all of which descends from it.
#[test]
fn orphans_keep_their_limit_beside_a_catch_up_that_the_flood_outruns() {
    let (mut orphans, parent) = (Orphans::default(), TransactionId { created_ms: 90_000, hash: [0; 32] });
    let source = Source { link: LinkId(1), is_pulled: false, is_fetched: false, is_flooded: true, seen_index: None };
    for at in 0..8 {
        let child = Transaction::new(90_000 + at, &[parent], &[0; CHILD_SIZE]).unwrap();
        orphans.add(&child, parent, source, Instant::default());
    }
    for now in (0..60).map(|tick| Instant::default() + Duration::from_millis(100) * tick) {
        orphans.catch_up.admitted(now, Slice(1), 350);
        orphans.tick(now, 7000.0);
    }
    assert!(!orphans.is_given_up(LinkId(1)));
}
