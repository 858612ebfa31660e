//! Every transaction of a run, known before it starts.
//!
//! The load does not depend on how the network answers, so it can be made twice: once here, and once for real. That
//! makes the catalog immutable, and lets every thread read it without a lock. What is stamped anew goes to an `annex`.

use foldhash::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tidewire_scenario::{Checker, Clients, Plan};
use tidewire_transaction::{Slice, Summary, Transaction, TransactionId};

pub(crate) struct Catalog {
    /// By slice, and then by hash, as summaries need them. A transaction's place here is its *number*.
    pub transactions: Vec<Transaction>,
    /// One for each slice that has any, in order.
    pub shelves: Vec<Shelf>,
    /// The numbers of those that are landmarks.
    pub landmarks: Vec<usize>,
    places: HashMap<TransactionId, (u32, u32)>,
}

/// The transactions of one slice.
pub(crate) struct Shelf {
    pub slice: Slice,
    pub numbers: Range<usize>,
    /// Of all of them, which is what most nodes hold most of the time.
    pub summary: Summary,
}

/// Where a transaction is in the catalog.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    pub shelf: usize,
    pub number: usize,
}

impl Catalog {
    pub fn of_load(plan: Arc<Plan>, epoch_ms: u64) -> Self {
        let mut clients = Clients::new(Arc::new(Checker::new(plan, epoch_ms)));
        Self::new(std::iter::from_fn(|| clients.poll(Duration::MAX)).map(|it| it.transaction).collect())
    }

    pub fn new(mut transactions: Vec<Transaction>) -> Self {
        transactions.sort_unstable_by_key(|transaction| (transaction.id().slice(), transaction.id().hash));
        transactions.dedup();
        let (mut shelves, mut places) = (Vec::new(), HashMap::default());
        for shelved in transactions.chunk_by(|one, other| one.id().slice() == other.id().slice()) {
            let numbers = places.len()..places.len() + shelved.len();
            let ids = || shelved.iter().map(Transaction::id);
            places.extend(ids().zip(numbers.clone()).map(|(id, number)| (*id, (shelves.len() as u32, number as u32))));
            let summary = Summary::of_slice(ids().map(|id| &id.hash));
            shelves.push(Shelf { slice: shelved[0].id().slice(), numbers, summary });
        }
        let landmarks = (0..transactions.len()).filter(|&number| transactions[number].id().is_landmark()).collect();
        Self { transactions, shelves, landmarks, places }
    }

    pub fn place(&self, id: &TransactionId) -> Place {
        self.find(id).expect("only attackers know more than the load made")
    }

    /// `None` for what a client has stamped anew, or an attacker has made up.
    pub fn find(&self, id: &TransactionId) -> Option<Place> {
        self.places.get(id).map(|&(shelf, number)| Place { shelf: shelf as usize, number: number as usize })
    }

    /// The first shelf for this slice or a later one, which may be one past the last.
    pub fn first_shelf_from(&self, slice: Slice) -> usize {
        self.shelves.partition_point(|shelf| shelf.slice < slice)
    }

    pub fn shelf_of(&self, slice: Slice) -> Option<usize> {
        self.shelves.binary_search_by_key(&slice, |shelf| shelf.slice).ok()
    }
}
