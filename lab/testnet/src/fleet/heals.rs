//! Holding every transaction to the time allowed for a heal, and not only those that are timed.
//!
//! When that time is up, the end of each node's log is noted. What comes after it must have nothing of the backlog.
//! A digest of the time before the heal would not do, since clients may have dated some of the backlog later.

use anyhow::Result;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tidewire_client::AdmissionsQuery;
use tidewire_scenario::fleet::Note;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::member::Member;
use crate::node::Node;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// The machines agree on the end of a real partition within this long.
const AGREEING: Duration = Duration::from_secs(3);

/// Notes where each node's log ends when the time for each heal is up.
pub(super) async fn note_ends(member: Arc<Member>) {
    let (run, limit) = (&member.run, member.fleet.scenario.limits.heal);
    if member.fleet.real_partition().is_some() {
        while member.cut_end().is_none_or(|end| run.now() < end + AGREEING.min(limit)) {
            sleep(LOOK_EVERY).await;
        }
    }
    let mut notes = JoinSet::new();
    for (heal, time) in member.heals().into_iter().enumerate().filter(|(_, time)| time.end > member.present_since) {
        run.sleep_until(time.end).await;
        for node in run.nodes.iter().cloned() {
            let (member, after) = (member.clone(), member.seen_of(node.index).cursor.clone());
            notes.spawn(async move {
                if let Ok(cursor) = end_at(&node, after, member.fleet.epoch_ms + time.end.as_millis() as u64).await {
                    member.journal.note(Note::EndAtHeal { heal, node: node.index, cursor });
                }
            });
        }
    }
    notes.join_all().await;
}

/// Where a node's log ended at a time, which is not before the cursor. The listing takes time, and what the node admits
/// meanwhile is late.
async fn end_at(node: &Node, mut cursor: Option<String>, time_ms: u64) -> Result<Option<String>> {
    let query = AdmissionsQuery { after: cursor.clone(), ..AdmissionsQuery::default() };
    let listing = node.list_while(&query, |admission| {
        let is_in_time = admission.admitted_at_ms <= time_ms;
        if is_in_time {
            cursor = Some(admission.cursor.into());
        }
        is_in_time
    });
    listing.await?;
    Ok(cursor)
}

/// For each heal, the nodes that are not known to have had all of its backlog in time.
pub(super) async fn find_late(member: &Arc<Member>) -> Vec<Vec<usize>> {
    if member.fleet.real_partition().is_some() && member.cut_end().is_none() {
        return vec![member.run.nodes.iter().map(|node| node.index).collect()];
    }
    let mut late = Vec::new();
    for (heal, time) in member.heals().into_iter().enumerate() {
        let look = |node: &Arc<Node>| {
            let (member, node, time) = (member.clone(), node.clone(), time.clone());
            async move { was_late(&member, &node, heal, time).await.unwrap_or(true).then_some(node.index) }
        };
        let looks: JoinSet<_> = member.run.nodes.iter().map(look).collect();
        let mut nodes: Vec<_> = looks.join_all().await.into_iter().flatten().collect();
        nodes.sort_unstable();
        late.push(nodes);
    }
    late
}

async fn was_late(member: &Member, node: &Node, heal: usize, time: Range<Duration>) -> Result<bool> {
    let Some(after) = member.journal.read(|record| record.ends_at_heal.get(&(heal, node.index)).cloned()) else {
        return Ok(true);
    };
    let (query, mut was_late) = (AdmissionsQuery { after, ..AdmissionsQuery::default() }, false);
    let listing = node.list_while(&query, |admission| {
        was_late = member.run.checker.made_at(&admission.id).is_some_and(|at| at < time.start);
        !was_late
    });
    listing.await?;
    Ok(was_late)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fleet::audit::tests::pretend;

    #[tokio::test]
    async fn what_a_node_admits_after_the_time_for_a_heal_is_beyond_its_end() {
        let node = pretend(&[10, 20, 30], &[]).await;
        for (time_ms, end) in [(9, "start"), (20, "20"), (29, "20"), (30, "30")] {
            assert_eq!(end_at(&node, Some("start".into()), time_ms).await.unwrap().unwrap(), end);
        }
    }
}
