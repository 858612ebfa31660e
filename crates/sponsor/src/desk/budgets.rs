//! A sponsor's grants, less what the nodes have said is void.

use tidewire_client::Void;
use tidewire_grants::{Grant, Voucher};
use tidewire_transaction::{Slice, TransactionId};

#[derive(Default, Clone)]
pub(crate) struct Budgets {
    /// Unknown until the first configuration, and until then every void is kept.
    grants: Option<Vec<Grant>>,
    /// No void is ever lifted, so one stays though the next node has not heard of it.
    voids: Vec<Void>,
}

impl Budgets {
    pub fn with_grants(&self, mut grants: Vec<Grant>) -> Self {
        // One that is listed twice has its budget once.
        grants.sort_by_key(|grant| *grant.bytes());
        grants.dedup();
        let (earlier, mut budgets) = (&self.voids, Self { grants: Some(grants), voids: Vec::new() });
        budgets.voids = earlier.iter().copied().filter(|void| budgets.is_hit_by(void)).collect();
        budgets
    }

    /// `None` if there is no news among them.
    pub fn with_voids(&self, voids: &[Void]) -> Option<Self> {
        let news = Vec::from_iter(voids.iter().copied().filter(|it| self.is_hit_by(it) && !self.voids.contains(it)));
        for Void { account, from_ms, to_ms } in news.iter().filter(|_| self.grants.is_some()) {
            tracing::error!(account, from_ms, to_ms, "a grant has become void; ask the owner for another");
        }
        (!news.is_empty()).then(|| Self { voids: [&self.voids[..], &news].concat(), ..self.clone() })
    }

    fn is_hit_by(&self, void: &Void) -> bool {
        let is_hit = |grant: &Grant| {
            let slices = grant.budget().period.slices();
            grant.budget().account == void.account
                && void.from_ms < slices.end.start_ms()
                && slices.start.start_ms() < void.to_ms
        };
        self.grants.as_ref().is_none_or(|grants| grants.iter().any(is_hit))
    }

    /// Those that nodes honour in this slice.
    pub fn live(&self, slice: Slice) -> impl Iterator<Item = &Grant> + Clone {
        let is_void = move |account| {
            self.voids.iter().any(|it| it.account == account && (it.from_ms..it.to_ms).contains(&slice.start_ms()))
        };
        let budgets = self.grants.iter().flatten();
        budgets.filter(move |it| it.budget().period.slices().contains(&slice) && !is_void(it.budget().account))
    }

    /// Whether that payment takes from a live grant.
    pub fn pays_for(&self, id: &TransactionId) -> bool {
        self.live(id.slice()).any(|grant| grant.budget().account == Voucher::of(id).account)
    }

    /// The units of all accounts in this slice. Two grants of one account share theirs.
    pub fn units(&self, slice: Slice) -> u64 {
        let live = Vec::from_iter(self.live(slice).map(Grant::budget));
        let accounts = live.chunk_by(|one, other| one.account == other.account);
        accounts.filter_map(|grants| grants.iter().map(|it| u64::from(it.units)).max()).sum()
    }

    /// The first slice from this one on that has no live grant.
    pub fn end(&self, mut slice: Slice) -> Slice {
        loop {
            let end_of = |grant: &Grant| {
                let voids = self.voids.iter().filter(|it| it.account == grant.budget().account);
                let starts = voids.map(|it| Slice::containing(it.from_ms)).filter(|&start| start > slice);
                starts.fold(grant.budget().period.slices().end, Slice::min)
            };
            match self.live(slice).map(end_of).max() {
                Some(end) => slice = end,
                None => return slice,
            }
        }
    }
}
