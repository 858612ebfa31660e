//! When a peer is asked for a [snapshot](super::snapshot), and when that is read once the peer has gone.

use std::sync::Arc;
use std::time::Duration;
use tidewire_transaction::Slice;

use super::differences::Weight;
use super::snapshot::covered;
use super::witness::Witness;
use super::{Debt, Readiness};
use crate::holdings::{Holdings, Known};
use crate::wire::{Check, Snapshot};
use crate::{Instant, LinkId, Message, Pool, Salt, SliceRange};

/// Between the readings. What the node lacks may be in flight, or may come from a peer that links later.
const PAUSES: [Duration; 4] =
    [Duration::from_secs(2), Duration::from_secs(4), Duration::from_secs(15), Duration::from_secs(120)];

/// A peer's last snapshot. It is saved with a debt once that peer has gone, or the node is stopping.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct KeptSnapshot {
    snapshot: Snapshot,
    salt: Salt,
    /// The peer was stopping, so its pool has not changed since.
    pub is_final: bool,
    readings: usize,
    due_at: Instant,
    /// Once it has been read, it is the best guess at what the peer has shown since.
    pub known: Option<Arc<Known>>,
}

impl KeptSnapshot {
    fn new(snapshot: Snapshot, salt: Salt, is_final: bool) -> Self {
        Self { snapshot, salt, is_final, readings: 0, due_at: Instant::default(), known: None }
    }

    pub fn unread(&self) -> Self {
        Self::new(self.snapshot.clone(), self.salt, self.is_final)
    }

    /// The stamps in which the node has admitted all of it.
    pub fn read_if_due(&mut self, now: Instant, holdings: &mut Holdings<impl Pool>) -> Option<Vec<SliceRange>> {
        (self.readings <= PAUSES.len() && now >= self.due_at).then_some(())?;
        self.due_at = now + PAUSES.get(self.readings).copied().unwrap_or_default();
        self.readings += 1;
        let (covered, known) = covered(holdings, &self.salt, &self.snapshot);
        self.known = known.map(Arc::new);
        // The peer that has gone cannot pay for that, and no other is to.
        holdings.take_work();
        Some(covered)
    }
}

impl Debt {
    /// Its snapshot as one line: the salt, a 0 or 1 for whether it stands for each range, and its message in hex.
    pub fn snapshot_text(&self) -> Option<String> {
        let (KeptSnapshot { snapshot, salt: Salt([one, other]), .. }, mut bytes) =
            (self.snapshot.as_ref()?, Vec::new());
        Message::Check(Box::new(Check::Snapshot(Some(snapshot.clone())))).encode(&mut bytes);
        let marks = String::from_iter(self.unproven.iter().map(|it| if it.is_in_snapshot { '1' } else { '0' }));
        Some(format!("{one} {other} {marks} {}", const_hex::encode(bytes)))
    }

    /// The reverse. `None` if that is malformed.
    pub fn recall_snapshot(&mut self, text: &str) -> Option<()> {
        let [one, other, marks, hex] = Vec::from_iter(text.split(' '))[..] else { return None };
        let salt = Salt([one.parse().ok()?, other.parse().ok()?]);
        let message = Message::decode(&mut const_hex::decode(hex).ok()?[..].into()).ok()??;
        let Message::Check(check) = message else { return None };
        let (Check::Snapshot(Some(snapshot)), true) = (*check, marks.len() == self.unproven.len()) else { return None };
        self.unproven.iter_mut().zip(marks.bytes()).for_each(|(it, mark)| it.is_in_snapshot = mark == b'1');
        self.snapshot = Some(KeptSnapshot::new(snapshot, salt, false));
        Some(())
    }
}

impl Readiness {
    /// Where a snapshot is to start, if one is to be asked for now. Clients can give the stamps from `oldest_late` on.
    ///
    /// A peer that is catching up has a pool that changes everywhere. That of one that is stopping changes nowhere, whatever it
    /// doubts, and it is sure to leave. So it is asked with every probe, and once even if the node has used up its ration.
    ///
    /// Other diallers are asked only after a restart. In a new network that is slow, asking them all would add to the comparing.
    pub fn ask_for_snapshot(&mut self, link: LinkId, oldest_late: Slice, has_ration: bool) -> Option<Slice> {
        let is_worth_it = |it: &Witness| match it.is_leaving {
            true => has_ration || it.differences.snapshot.as_ref().is_none_or(|it| !it.is_final),
            false => has_ration && !it.word.heard.is_doubting(),
        };
        let witness = self.witnesses.get_mut(&link).filter(|it| {
            (it.is_trusted || it.identity.dialled.is_some() || (it.is_leaving || self.has_restarted) && !it.is_stranger)
                && is_worth_it(it)
                && !it.owes_snapshot
        })?;
        let may_differ = !witness.record.has_answered || witness.differences.stamps(Weight::Any).is_some();
        witness.owes_snapshot = witness.is_leaving
            || may_differ
                && (witness.is_ahead()
                    || witness.cover.is_wanted() && witness.paused_at.is_none()
                    || self.absence.is_some() && !self.is_fit);
        witness.owes_snapshot.then(|| witness.differences.start_of(oldest_late))
    }

    /// Takes the answer. Returns whether there was such a question.
    pub fn take_snapshot(&mut self, link: LinkId, snapshot: Option<Snapshot>) -> bool {
        let Some(witness) = self.witnesses.get_mut(&link) else { return false };
        let was_asked = std::mem::take(&mut witness.owes_snapshot);
        if let Some(snapshot) = snapshot.filter(|_| was_asked) {
            witness.differences.keep_snapshot(KeptSnapshot::new(snapshot, witness.salt, witness.is_leaving));
        }
        was_asked
    }
}
