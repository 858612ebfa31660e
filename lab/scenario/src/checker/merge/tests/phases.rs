use super::*;
use crate::fleet::{CatchUp, Step, Trail};

#[test]
fn a_payment_is_traced_back_through_the_machines_to_its_origin() {
    let mut fleet = fleet();
    fleet.scenario.faults.clear();
    let mut records = records_of(fleet.clone(), |_| Answer::Accepted, |sent, _| Some(sent.at + SECOND));
    let (checker, mut clients) = clients(&fleet);
    let sent: HashMap<_, _> =
        std::iter::from_fn(|| clients.poll(Duration::MAX)).map(|it| (*it.transaction.id(), it)).collect();
    // Each goes round the six nodes in a ring, and takes a second for a hop.
    let trail = |node: usize| {
        let step = |id| {
            let Submission { node: origin, sent_at, .. } = sent[&id];
            let hops = ((node + 6 - origin) % 6) as u64;
            let from = (hops > 0).then_some(100 + (node as u64 + 5) % 6);
            Some(Step { at_ms: sent_at.as_millis() as u64 + 1000 * hops, from, is_repaired: hops == 5 })
        };
        Trail { key: 100 + node as u64, steps: checker.traced(&fleet).into_iter().map(step).collect() }
    };
    records.iter_mut().for_each(|it| it.ending.trails = fleet.nodes_of(it.machine).map(trail).collect());

    let phases = merge(&records).unwrap().phases.unwrap();
    let ways: Vec<_> = phases.routes.iter().map(|it| (it.hops, it.repaired, it.total)).collect();
    assert_eq!(ways, [(2.0, 0.0, 2.0), (5.0, 1.0, 5.0), (5.0, 1.0, 5.0)]);
    assert!(phases.routes.iter().all(|it| 0.0 < it.direct && it.direct < it.travelling + it.asking), "{phases}");
    let spreading = phases.each.iter().find(|it| it.name.starts_with("spreading")).unwrap();
    assert_eq!((spreading.times.count, spreading.times.p50, spreading.times.max), (6, 2.0, 5.0));
}

#[test]
fn a_node_with_less_of_the_backlog_than_another_has_never_caught_up() {
    let mut records = good_records();
    for record in &mut records {
        let catch_up = |node| CatchUp { count: if node == 3 { 8 } else { 9 }, last_ms: 9000 + 1000 * node as u64 };
        record.ending.catch_ups = vec![record.fleet.nodes_of(record.machine).map(catch_up).collect()];
    }
    let phase = merge(&records).unwrap().phases.unwrap().each.pop().unwrap();
    assert_eq!((phase.times.p50, phase.times.max, phase.last.as_str()), (3.0, f64::INFINITY, "b"));
}
