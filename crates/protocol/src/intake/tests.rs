use super::*;
use crate::testing::*;
use crate::{LinkId, MemoryPool, Now};

struct Node {
    bench: Bench,
    clock: Clock,
    intake: Intake,
}

impl Node {
    fn new() -> Self {
        let bench = Bench::new(0);
        let now = Now { instant: bench.now(), unix_ms: START_MS };
        Self {
            clock: Clock::new(now, bench.context.config.lifetime, None, Default::default(), true),
            bench,
            intake: Intake::default(),
        }
    }

    fn receive(&mut self, link: LinkId, body: &Transaction) {
        let Bench { context, holdings, .. } = &mut self.bench;
        let source = Source { link, is_pulled: true, is_fetched: false, is_flooded: false, seen_index: None };
        self.intake.receive(&mut Gate { context, clock: &mut self.clock, holdings }, body, source, true).unwrap();
    }

    fn holdings(&mut self) -> &mut Holdings<MemoryPool> {
        &mut self.bench.holdings
    }
}

fn child(parents: &[&Transaction], age_ms: u64, number: u64, size: usize) -> Transaction {
    let parents = Vec::from_iter(parents.iter().map(|parent| *parent.id()));
    Transaction::new(START_MS - age_ms, &parents, &number.to_le_bytes().repeat(size / 8)).unwrap()
}

#[test]
fn an_orphan_whose_release_has_been_put_off_is_admitted_when_it_comes_again() {
    let (mut node, parent) = (Node::new(), child(&[], 0, 0, 8));
    let orphan = child(&[&parent], 0, 0, 8);
    node.receive(ALICE, &orphan);
    node.intake.orphan_lookups = LOOKUPS_MAX;
    node.receive(ALICE, &parent);
    assert!(node.holdings().orphans.contains(orphan.id()));
    node.intake.orphan_lookups = 2 * LOOKUPS_MAX;
    node.receive(ALICE, &orphan);
    assert_eq!(node.holdings().pool.contains(orphan.id()), Ok(true));
    assert_eq!(node.holdings().orphans.size(), 0);
}

/// N1362. No time passes, so the orphans get no step but the first.
#[test]
fn orphans_with_many_parents_are_released_faster_than_their_descendants_come() {
    let (mut node, mut chain) = (Node::new(), vec![child(&[], 0, 0, 8)]);
    for number in 1..4500 {
        chain.push(child(&Vec::from_iter(chain.iter().rev().take(64)), 0, number, 8));
    }
    chain[1..2000].iter().chain(&chain[..1]).for_each(|body| node.receive(ALICE, body));
    assert!(node.holdings().orphans.size() > 0 && node.intake.deadline().is_some());
    chain[2000..].iter().for_each(|body| node.receive(ALICE, body));
    assert_eq!((node.holdings().orphans.size(), node.intake.admitted.len()), (0, chain.len()));
}

#[test]
fn orphans_that_were_put_off_take_no_more_steps_if_their_parent_is_lost() {
    let (mut node, parent) = (Node::new(), child(&[], 0, 0, 8));
    node.intake.put_off.insert(*parent.id());
    node.intake.orphan_lookups = 2 * LOOKUPS_MAX;
    node.receive(ALICE, &child(&[&parent], 0, 0, 8));
    node.intake.orphan_lookups = 0;
    node.receive(ALICE, &child(&[], 0, 1, 8));
    assert!(node.holdings().orphans.awaits(parent.id()) && node.intake.deadline().is_none());
}

/// Many strangers have overdrawn the room, so each orphan that is filed anew makes stubs of others.
#[test]
fn no_stub_is_left_waiting_for_a_parent_that_has_come() {
    let (mut node, [parent, nobody]) = (Node::new(), [0, 1].map(|number| child(&[], 5000, number, 8)));
    for number in 0..60 {
        node.receive(LinkId(0), &child(&[&parent, &nobody], 4000, number, 8));
    }
    for number in 0..20 {
        node.receive(LinkId(100 + number), &child(&[&nobody], 4000, number, 65_000));
    }
    for number in 0..95 * 66 {
        node.receive(LinkId(1 + number / 66), &child(&[&parent], 3000, number, 1950));
    }
    for number in 0..20 {
        node.receive(LinkId(100 + number), &child(&[&nobody], 4000, 20 + number, 65_000));
    }
    node.receive(LinkId(0), &parent);
    let range = SliceRange::of_slice(parent.id().slice());
    assert_eq!(node.holdings().orphans.awaited_in(range).filter(|it| it == parent.id()).count(), 0);
}
