use proptest::prelude::*;
use std::collections::BTreeSet;

use super::*;
use crate::testing::*;
use std::collections::BTreeMap;

const NARROW: Naming = Naming { bits: 8, ..NAMING };

/// The machine under test, driven as the flood drives it.
struct Node {
    bench: Bench,
    seen: Seen,
    requests: Requests,
    /// What each peer has announced, in the order of the short IDs.
    announced: BTreeMap<LinkId, Vec<Vec<Transaction>>>,
}

impl Node {
    fn new(naming: Naming) -> Self {
        let mut bench = Bench::new(3);
        let (seen, requests) = (Seen::new(naming, [(); 2].map(|()| bench.context.new_hasher())), Requests::default());
        Self { bench, seen, requests, announced: BTreeMap::new() }
    }

    fn hear(&mut self, link: LinkId, members: &[Transaction], receipt: Option<Receipt>) {
        let (naming, mut members) = (self.seen.naming, members.to_vec());
        members.sort_by_key(|member| naming.short_id(member.id()));
        let short_ids = members.iter().map(|member| naming.short_id(member.id())).collect();
        let checksum = members.iter().fold(0, |sum, member| sum ^ naming.long_id(member.id()));
        let announcement = Announcement { short_ids, checksum, receipt };
        self.requests.announced(&mut self.bench.context, link, announcement, Some(Standing::Upstream));
        self.announced.entry(link).or_default().push(members);
    }

    /// Returns what each new request asks for.
    fn ask_if(&mut self, link: LinkId, is_wanted: impl Fn(Slice) -> bool) -> Vec<Vec<Transaction>> {
        let Bench { context, links, .. } = &mut self.bench;
        self.requests.advance(
            context,
            &mut self.seen,
            (link, links.get_mut(link).unwrap()),
            WINDOW_FLOOR,
            None,
            is_wanted,
        );
        let asked = |(_, message)| {
            let Message::Request { announcement, selection } = message else { panic!("{message:?}") };
            selection.apply(self.announced[&link][usize::from(announcement)].iter().cloned()).collect()
        };
        self.bench.sent().into_iter().map(asked).collect()
    }

    fn ask(&mut self, link: LinkId) -> Vec<Vec<Transaction>> {
        self.ask_if(link, |_| true)
    }

    fn answer(&mut self, link: LinkId, bodies: &[Transaction]) -> Result<(), Violation> {
        self.requests.answered((link, self.bench.peer(link)), &mut self.seen, bodies, true)?;
        bodies.iter().for_each(|body| _ = self.seen.add(body.id(), self.seen.holder(link)));
        Ok(())
    }

    fn tick(&mut self) {
        self.requests.tick(&mut self.bench.context, &mut self.seen, &self.bench.links);
    }
}

#[test]
fn the_next_announcer_is_asked_once_the_first_falls_silent() {
    let (mut node, members) = (Node::new(NAMING), transactions(slice_before(0), 1));
    [ALICE, BOB].into_iter().for_each(|link| node.hear(link, &members, None));
    assert_eq!([ALICE, BOB].map(|link| node.ask(link).len()), [1, 0]);
    let timeout = node.bench.peer(ALICE).round_trip().timeout();
    node.bench.pass_without(timeout + ms(1), &[ALICE]);
    node.tick();
    assert_eq!(node.ask(BOB), [members]);
}

#[test]
fn waiting_for_what_a_withholder_owed_is_not_the_next_announcers_lag() {
    let (mut node, members) = (Node::new(NAMING), transactions(slice_before(0), 1));
    [ALICE, BOB].into_iter().for_each(|link| node.hear(link, &members, None));
    assert_eq!([ALICE, BOB].map(|link| node.ask(link).len()), [1, 0]);
    node.bench.pass(ms(2000));
    node.answer(ALICE, &[]).unwrap();
    assert_eq!(node.ask(BOB), [members]);
    assert_eq!(node.requests.lag((BOB, node.bench.links.get(BOB).unwrap()), node.bench.now()), Lag::default());
}

#[test]
fn a_downstream_listener_that_is_never_first_may_have_a_second_of_the_flood_waiting_and_a_stranger_may_not() {
    let kept = |standing| {
        let (mut node, short_id) = (Node::new(NAMING), ShortId { slice: slice_before(0), tag: 0 });
        let announcement = Announcement { short_ids: vec![short_id; 100], checksum: 0, receipt: None };
        (0..100).for_each(|_| node.requests.announced(&mut node.bench.context, ALICE, announcement.clone(), standing));
        node.requests.links[&ALICE].waiting_count
    };
    assert_eq!(kept(Some(Standing::Downstream { earned: 0, rate: 7000.0 })), 7000);
    assert_eq!(kept(Some(Standing::Stranger { earned: 0 })), 1100);
}

#[test]
fn in_a_heavy_flood_the_first_hops_of_strangers_share_a_bounded_room() {
    let kept = |is_heavy, receipt| {
        let (mut node, short_id) = (Node::new(NAMING), ShortId { slice: slice_before(0), tag: 0 });
        let announcement = Announcement { short_ids: vec![short_id; SHORT_IDS_MAX], checksum: 0, receipt };
        node.requests.is_heavy = is_heavy;
        for link in [ALICE, BOB].repeat(600) {
            let standing = Some(Standing::Stranger { earned: 0 });
            node.requests.announced(&mut node.bench.context, link, announcement.clone(), standing);
        }
        node.requests.links[&ALICE].waiting_count
    };
    assert_eq!(kept(true, Some(Receipt(0))), SHARED_WAITING_MAX / 2);
    assert_eq!([kept(true, None), kept(false, Some(Receipt(0)))], [SHORT_IDS_MAX; 2]);
}

#[test]
fn bodies_that_were_not_asked_for_break_the_rules() {
    let members = transactions(slice_before(0), 2);
    for answer in [vec![members[1].clone()], vec![members[0].clone(); 2]] {
        let mut node = Node::new(NAMING);
        assert!(node.answer(ALICE, &[]).is_err());
        node.hear(ALICE, &members[..1], None);
        node.ask(ALICE);
        assert!(node.answer(ALICE, &answer).is_err());
    }
}

#[test]
fn a_receipt_is_given_only_for_a_batch_that_has_all_come() {
    let (mut node, members) = (Node::new(NAMING), transactions(slice_before(0), 2));
    node.hear(ALICE, &members, Some(Receipt(7)));
    node.ask(ALICE);
    node.answer(ALICE, &members[..1]).unwrap();
    assert_eq!((node.ask(ALICE), node.requests.take_receipts(ALICE)), (vec![], vec![]));
    node.seen.add(members[1].id(), Holder::default());
    assert_eq!(
        (node.ask(ALICE), node.requests.take_receipts(ALICE)),
        (vec![], vec![Earned { receipt: Receipt(7), is_admitted: false }])
    );
}

#[test]
fn the_checksum_shows_which_short_id_was_taken_for_another() {
    let (mut node, collisions) = (Node::new(NARROW), collisions(NARROW).take(2).collect::<Vec<_>>());
    let others = transactions(slice_before(1), 3);
    others.iter().chain(&collisions[..1]).for_each(|held| _ = node.seen.add(held.id(), Holder::default()));
    node.hear(ALICE, &[&others, &collisions[1..]].concat(), None);
    assert_eq!(node.ask(ALICE), [&collisions[1..]]);
}

#[test]
fn several_false_matches_that_pass_for_one_earn_no_receipt() {
    let all = transactions(slice_before(0), 4000);
    let mut by_short_id = BTreeMap::<_, Vec<_>>::new();
    all.into_iter().for_each(|it| by_short_id.entry(NARROW.short_id(it.id())).or_default().push(it));
    let alike: Vec<_> = by_short_id.into_values().filter(|alike| alike.len() >= 2).collect();
    let mut taken_for_one = 0;
    for batch in alike.windows(40) {
        // The node has the first of each kind, and so truly has all members but three.
        let members: Vec<_> = (0..).zip(batch).map(|(at, alike)| alike[usize::from(at < 3)].clone()).collect();
        let mut node = Node::new(NARROW);
        batch.iter().for_each(|alike| _ = node.seen.add(alike[0].id(), Holder::default()));
        node.hear(ALICE, &members, Some(Receipt(7)));
        let asked = node.ask(ALICE).concat();
        node.answer(ALICE, &asked).unwrap();
        taken_for_one += usize::from(asked.len() == 1);
        assert_eq!(node.requests.take_receipts(ALICE).is_empty(), asked.len() == 1);
    }
    assert!(taken_for_one > 0);
}

#[test]
fn one_false_match_earns_the_receipt_once_it_is_solved() {
    let (mut node, collisions) = (Node::new(NARROW), collisions(NARROW).take(2).collect::<Vec<_>>());
    node.seen.add(collisions[0].id(), Holder::default());
    node.hear(ALICE, &collisions[1..], Some(Receipt(7)));
    node.ask(ALICE);
    node.answer(ALICE, &collisions[1..]).unwrap();
    assert_eq!(node.requests.take_receipts(ALICE), [Earned { receipt: Receipt(7), is_admitted: false }]);
}

#[test]
fn collisions_do_not_get_a_peer_past_its_window() {
    let (mut node, collisions) = (Node::new(NARROW), collisions(NARROW).take(2).collect::<Vec<_>>());
    node.seen.add(collisions[0].id(), Holder::default());
    for _ in 0..3 {
        node.hear(ALICE, &vec![collisions[1].clone(); SHORT_IDS_MAX - 1], None);
        node.ask(ALICE);
        node.bench.pass(2 * ANNOUNCEMENT_LIFE);
        node.tick();
    }
    assert_eq!(node.bench.peer(ALICE).flood.owed, WINDOW_FLOOR);
}

#[test]
fn small_messages_cannot_have_a_long_queue_gone_through_again_and_again() {
    let (mut node, looks) = (Node::new(NAMING), std::cell::Cell::new(0));
    let member = transactions(slice_before(0), 1);
    for _ in 0..2000 {
        node.hear(ALICE, &member, None);
        node.ask_if(ALICE, |_| (looks.set(looks.get() + 1), false).1);
    }
    assert!(looks.get() < 10 * 2000, "{looks:?}");
    node.tick();
    assert_eq!(node.ask(ALICE), [member]);
}

#[test]
fn a_long_queue_that_is_fetched_in_small_steps_costs_a_few_looks_for_each_member() {
    let (mut node, members) = (Node::new(NAMING), transactions(slice_before(0), 20 * SHORT_IDS_MAX));
    node.requests.is_heavy = true;
    members.chunks(SHORT_IDS_MAX).for_each(|batch| node.hear(ALICE, batch, None));
    let (mut fetched, mut looks) = (0, 0);
    while fetched < members.len() {
        let requests = node.ask(ALICE);
        requests.iter().for_each(|bodies| node.answer(ALICE, bodies).unwrap());
        fetched += requests.concat().len();
        looks += std::mem::take(&mut node.requests.links.get_mut(&ALICE).unwrap().lookups);
    }
    assert!(looks < 4 * members.len(), "{looks}");
}

/// The rules of the module's head, for peers that tell no lies, with a search through lists for every question.
#[derive(Default)]
struct Naive {
    held: BTreeSet<usize>,
    /// Who announced, when, and the members that it has not been asked for.
    announcements: Vec<(LinkId, Instant, Vec<usize>)>,
    /// Who was asked, when, for what, and whether that still keeps others from being asked.
    open: Vec<(LinkId, Instant, Vec<usize>, bool)>,
}

impl Naive {
    fn ask(&mut self, link: LinkId, now: Instant) -> Vec<Vec<usize>> {
        let mut requests = Vec::new();
        for (_, _, members) in self.announcements.iter_mut().filter(|it| it.0 == link) {
            let owed: usize = self.open.iter().filter(|it| it.0 == link).map(|it| it.2.len()).sum();
            let is_free = |it: &mut usize| {
                !self.held.contains(it) && !self.open.iter().any(|(_, _, asked, holds)| *holds && asked.contains(it))
            };
            let asked: Vec<_> = members.extract_if(.., is_free).take(WINDOW_FLOOR - owed).collect();
            if !asked.is_empty() {
                self.open.push((link, now, asked.clone(), true));
                requests.push(asked);
            }
        }
        requests
    }

    fn tick(&mut self, now: Instant, links: &Links) {
        self.announcements.retain(|(_, at, _)| now - *at <= ANNOUNCEMENT_LIFE);
        self.open.iter_mut().for_each(|(link, at, _, holds)| {
            *holds &= links.get(*link).is_some_and(|it| !it.has_stalled(*at, now) && !it.is_withholding(*at, now))
        });
    }
}

proptest! {
    #[test]
    fn it_asks_for_what_a_naive_model_does(steps in prop::collection::vec((0..10, 1..=3u64, 0..400usize, 1..90usize), 1..60)) {
        let (mut node, mut naive) = (Node::new(NAMING), Naive::default());
        let mut all: Vec<_> = (0..500).map(|number| transaction(slice_before(number as u64 % 5), number)).collect();
        all.sort_by_key(|it| NAMING.short_id(it.id()));
        let bodies = |numbers: &[usize]| numbers.iter().map(|&number| all[number].clone()).collect::<Vec<_>>();
        for (kind, link, start, count) in steps {
            let link = LinkId(link);
            match (kind, naive.open.iter().position(|it| it.0 == link)) {
                (0..4, _) => {
                    node.hear(link, &all[start..start + count], None);
                    naive.announcements.push((link, node.bench.now(), (start..start + count).collect()));
                }
                (4..7, Some(oldest)) => {
                    let delivered: Vec<_> = naive.open.remove(oldest).2.into_iter().take(count).collect();
                    prop_assert_eq!(node.answer(link, &bodies(&delivered)), Ok(()));
                    naive.held.extend(delivered);
                }
                (7, _) => {
                    node.requests.link_down(&mut node.seen, link);
                    (node.bench.peer(link).flood.owed, _) = (0, node.announced.remove(&link));
                    naive.announcements.retain(|it| it.0 != link);
                    naive.open.retain(|it| it.0 != link);
                }
                _ => node.bench.pass_without(ms(4 * start as u64), &[link]),
            }
            node.tick();
            naive.tick(node.bench.now(), &node.bench.links);
            for link in [ALICE, BOB, CAROL] {
                let expected: Vec<_> = naive.ask(link, node.bench.now()).iter().map(|it| bodies(it)).collect();
                prop_assert_eq!(node.ask(link), expected);
            }
            let owed = naive.open.iter().filter(|it| it.3).flat_map(|it| &it.2).map(|&it| all[it].id().slice());
            let found = (0..5).map(slice_before).filter(|&slice| node.seen.is_owed_in(slice));
            prop_assert_eq!(found.collect::<BTreeSet<_>>(), owed.collect());
        }
    }
}

#[test]
fn longer_tags_tell_apart_what_is_owed_and_still_match_tags_of_any_other_width() {
    let (mut node, members) = (Node::new(NARROW), transactions(slice_before(0), 60));
    assert!(members.iter().map(|it| NARROW.short_id(it.id())).collect::<BTreeSet<_>>().len() < 60, "some collide");
    let asked = [(ALICE, 12), (BOB, 0), (BOB, 5), (BOB, 23)].map(|(link, more_bits)| {
        let tag = |member: &Transaction| NARROW.longer_tag(NARROW.long_id(member.id()), more_bits);
        let mut short_ids = Vec::from_iter(members.iter().map(|it| ShortId { slice: it.id().slice(), tag: tag(it) }));
        short_ids.sort_unstable();
        let announcement = Announcement { short_ids, checksum: 0, receipt: None };
        node.requests.announced(&mut node.bench.context, link, announcement, Some(Standing::Upstream));
        node.announced.entry(link).or_default().push(members.clone());
        node.ask(link).concat().len()
    });
    assert_eq!(asked, [60, 0, 0, 0]);
}
