//! Pushing a peer's own transactions back to it.
//!
//! A listener grants credit to whoever asks it for a receipt, and gives one for anything that it has just seen.

use std::collections::BTreeMap;
use tidewire_protocol::LinkId;
use tidewire_protocol::wire::Reason;
use tidewire_transaction::Transaction;

use super::wares::send_bodies;
use crate::stage::Stage;

#[derive(Default)]
pub(super) struct Duplicates {
    victims: BTreeMap<LinkId, Victim>,
}

#[derive(Default)]
struct Victim {
    /// The last that it has sent, if any.
    newest: Option<Transaction>,
    pushed: u64,
}

impl Duplicates {
    pub fn received(&mut self, link: LinkId, mut transactions: Vec<Transaction>) {
        let victim = self.victims.entry(link).or_default();
        victim.newest = transactions.pop().or(victim.newest.take());
    }

    /// What to ask a receipt for.
    pub fn newest(&self, link: LinkId) -> &[Transaction] {
        self.victims.get(&link).map_or(&[], |victim| victim.newest.as_slice())
    }

    /// Uses up a peer's credit at once, before that can be taken back.
    pub fn spend(&mut self, stage: &mut Stage, link: LinkId, credit: u64) {
        let Some(Victim { newest: Some(body), pushed }) = self.victims.get_mut(&link) else { return };
        if let Some(count @ 1..) = credit.checked_sub(*pushed) {
            *pushed = credit;
            let copies = std::iter::repeat_n(body.clone(), count as usize);
            send_bodies(stage, link, copies, |_| Reason::Pushed { receipt: None });
        }
    }

    pub fn tidy(&mut self, stage: &Stage) {
        self.victims.retain(|link, _| stage.links.contains_key(link));
    }
}
