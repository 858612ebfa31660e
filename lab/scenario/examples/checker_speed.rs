//! How fast the checker takes the admissions of a heal, in which every node is at another place in a large backlog.

use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewire_scenario::{Answer, Checker, Clients, Plan, Scenario};

const THREADS: usize = 4;
const NODES: usize = 40;

fn main() {
    let text = format!(
        "duration = '100s'\nnetwork.nodes = {NODES}\nload.families = 0
        fault = [{{ kind = 'partition', lasting = '90s', share = 0.5 }}]"
    );
    let checker = Arc::new(Checker::new(Arc::new(Plan::new(Scenario::parse(&text, &[]).unwrap(), 1)), 1 << 40));
    let (mut clients, mut ids) = (Clients::new(checker.clone()), Vec::new());
    while let Some(due) = clients.next_due() {
        let submission = clients.poll(due).unwrap();
        ids.push(*submission.transaction.id());
        clients.answered(due, submission, Answer::Accepted);
    }

    let start = Instant::now();
    let admit_all = |node: usize| {
        let (older, newer) = ids.split_at(node * ids.len() / NODES);
        for batch in newer.chunks(200).chain(older.chunks(200)) {
            checker.admitted(Duration::from_secs(110) + start.elapsed(), node, batch.iter().copied());
        }
    };
    std::thread::scope(|scope| {
        for thread in 0..THREADS {
            scope.spawn(move || (thread..NODES).step_by(THREADS).for_each(admit_all));
        }
    });
    println!("{:.1} million admissions a second", (NODES * ids.len()) as f64 / start.elapsed().as_secs_f64() / 1e6);
}
