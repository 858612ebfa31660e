//! Asking each node, while the load lasts, what it may answer only once it has caught up.

use std::sync::Arc;
use std::time::Duration;
use tidewire_client::Error;
use tidewire_scenario::ANSWER_TIMEOUT;
use tidewire_scenario::fleet::{Note, Read, ReadKind};
use tidewire_transaction::TransactionId;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::member::Member;
use crate::node::Node;

/// The age of the stamps that are asked about, like those of a payment that a wallet has begun to miss.
const AGE_MS: u64 = 3000;
const DIGESTED_MS: u64 = 1000;

/// Asks for an absent ID and for a digest by turns. A node that is slow to answer is asked no less often.
pub(super) async fn ask_throughout(member: Arc<Member>, node: Arc<Node>, every: Duration) {
    let (first_at, mut reads) = (member.run.now() + every.mul_f64(rand::random()) / 2, JoinSet::new());
    let times = (0..).map(|turn| first_at + every * turn / 2).take_while(|&at| at < member.fleet.scenario.load_end());
    for (at, kind) in times.zip(ReadKind::ALL.into_iter().cycle().skip(rand::random_range(0..2))) {
        member.run.sleep_until(at).await;
        while reads.try_join_next().is_some() {}
        reads.spawn(ask(member.clone(), node.clone(), kind));
    }
    reads.join_all().await;
}

async fn ask(member: Arc<Member>, node: Arc<Node>, kind: ReadKind) {
    let (run, asked_at) = (&member.run, member.run.now());
    let asked_ms = asked_at.as_millis() as u64;
    let created_ms = member.fleet.epoch_ms + asked_ms - AGE_MS;
    let question = async {
        match kind {
            // The client checks a body against the ID, so only a 404 succeeds.
            ReadKind::Absent => {
                node.client.transaction(&TransactionId { created_ms, hash: rand::random() }).await.map(drop)
            }
            ReadKind::Digest => node.client.digest(created_ms - DIGESTED_MS, created_ms).await.map(drop),
        }
    };
    // One that is still open at the deadline must be counted too.
    let patience = ANSWER_TIMEOUT.min(member.fleet.scenario.deadline().saturating_sub(asked_at));
    let answer = timeout(patience, question).await;
    if let Ok(Err(Error::Refused { detail, .. })) = &answer {
        run.note_refusal("read refused", detail);
    }
    let (ended_ms, is_answered) = (run.now().as_millis() as u64, matches!(answer, Ok(Ok(()))));
    member.journal.note(Note::Read(Read { kind, node: node.index, asked_ms, ended_ms, is_answered }));
}
