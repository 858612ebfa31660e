//! The service behind `tidewire sponsor`: it endorses its customers' payments under the owner's grants.
//!
//! ```text
//! wallets ── api: tokens, signatures ──▶ desk: limits, the choice of a grant ──▶ book: vouchers, the key
//!                                           ▲
//! nodes ──── lookout: the time, voids, and payments that this book has not made
//! ```
//!
//! A voucher that is used twice voids its grant. The [`Book`] prevents that on its own machine, given a clock. This crate
//! adds what only the network shows: a second clock, and the payments of a clone or a thief.

mod api;
mod clock;
mod customers;
mod desk;
mod lookout;
mod metrics;
mod server;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::{Mutex, RwLock};
use std::sync::Arc;
use std::time::Duration;
use tidewire_client::Client;
use tidewire_grants::keys::{PublicKey, hex_lines};
use tidewire_grants::{Book, BookFile, Grant, Invalid, LEAD_MS_MAX, Network};
use tidewire_transaction::Slice;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tracing::{info, warn};

use clock::Clock;
pub use customers::{Customer, Customers};
use desk::{Budgets, Desk};
use lookout::Sighting;
use metrics::Metrics;

/// How long a book that was behind the network watches for the run that got ahead of it, from its first slice on.
const WATCH_MS: u64 = 3_000;

/// A sponsor with an open book.
pub struct Sponsor {
    network: Network,
    network_name: String,
    key: PublicKey,
    nodes: Vec<Client>,
    clock: Mutex<Clock>,
    customers: RwLock<Arc<Customers>>,
    budgets: RwLock<Arc<Budgets>>,
    /// Its holder may wait for the disk, and the others then leave their threads free.
    desk: tokio::sync::Mutex<Desk<BookFile>>,
    /// It endorses nothing before this time.
    serves_from_ms: u64,
    /// Once set, it stays.
    halt: watch::Sender<Option<Halt>>,
    metrics: Metrics,
}

/// Why a sponsor endorses nothing more.
#[derive(Clone)]
enum Halt {
    /// A restart would only take turns with the other, so the process stays.
    Rival(String),
    Disk(String),
}

impl Sponsor {
    /// Opens the book once one of these nodes has confirmed the time. It has no grant and no customer yet.
    pub async fn open(mut file: BookFile, nodes: Vec<Client>, patience: Duration) -> Result<Arc<Self>> {
        let (key, bound) = Book::inspect(&mut file)?;
        let (sighting, clock) = lookout::first(&nodes, patience).await?;
        let newest_ms = sighting.newest_ms_of(&key);
        // A run may use stamps up to that lead, so the new one starts beyond the newest payment.
        let book = Book::open(file, clock.latest_ms().max(newest_ms.saturating_sub(LEAD_MS_MAX)))?;
        let is_behind = newest_ms > 0 && Slice::containing(newest_ms) >= bound;
        if is_behind {
            warn!(
                "a node has payments that are newer than this book knows; watching first for another sponsor with its key"
            );
        }
        let sponsor = Self {
            network: sighting.network()?,
            network_name: sighting.owner.network.clone(),
            key,
            nodes,
            clock: Mutex::new(clock),
            customers: RwLock::default(),
            budgets: RwLock::default(),
            serves_from_ms: if is_behind { book.floor().start_ms() + WATCH_MS } else { 0 },
            desk: Desk::new(book).into(),
            halt: watch::Sender::new(None),
            metrics: Metrics::new(),
        };
        sponsor.note_voids(&sighting);
        Ok(Arc::new(sponsor))
    }

    /// The key that its grants must name.
    pub fn key(&self) -> PublicKey {
        self.key
    }

    /// Reads grants in hex, one a line, as `tidewire grant` prints them. Each must be for this key and the nodes' network.
    pub fn parse_grants(&self, text: &str) -> Result<Vec<Grant>> {
        let check = |bytes: Vec<u8>| match Grant::check(&self.network, &bytes) {
            Ok(grant) => {
                let key = const_hex::encode(self.key);
                ensure!(grant.sponsor() == self.key, "that grant is for another key than this book's, which is {key}");
                Ok(grant)
            }
            Err(Invalid::Length(_)) => bail!("a grant is {} hex digits, and a comment begins with #", 2 * Grant::SIZE),
            Err(Invalid::OwnerSignature) => {
                bail!("the owner of the nodes' network, `{}`, has not signed that grant for it", self.network_name)
            }
            Err(flaw) => Err(flaw.into()),
        };
        let each = |(number, bytes): (_, Option<_>)| {
            check(bytes.unwrap_or_default()).with_context(|| format!("line {number}"))
        };
        let grants = hex_lines(text).map(each).collect::<Result<Vec<_>>>()?;
        ensure!(!grants.is_empty(), "there is none; ask the owner for one for the key {}", const_hex::encode(self.key));
        Ok(grants)
    }

    /// Replaces its grants and customers. What has been counted against a customer of the same name stays.
    pub fn configure(&self, grants: Vec<Grant>, customers: Customers) {
        info!(grants = grants.len(), customers = customers.count(), "the grants and customers are in force");
        let mut budgets = self.budgets.write();
        *budgets = Arc::new(budgets.with_grants(grants));
        *self.customers.write() = Arc::new(customers);
    }

    /// Answers wallets, and a scraper, until the book cannot be written. It may be cancelled at any moment.
    pub async fn serve(self: Arc<Self>, wallets: TcpListener, scraper: Option<TcpListener>) -> anyhow::Error {
        let mut halt = self.halt.subscribe();
        let metrics = async {
            match scraper {
                Some(listener) => server::serve(listener, api::for_a_scraper(self.clone())).await,
                None => std::future::pending().await,
            }
        };
        tokio::select! {
            never = server::serve(wallets, api::for_wallets(self.clone())) => match never {},
            never = metrics => match never {},
            never = lookout::poll(&self) => match never {},
            never = lookout::follow(&self) => match never {},
            Ok(halt) = halt.wait_for(|halt| matches!(halt, Some(Halt::Disk(_)))) => {
                anyhow::anyhow!("{}", halt.as_ref().map(Halt::words).unwrap_or_default())
            }
        }
    }

    fn now_ms(&self) -> u64 {
        self.clock.lock().earliest_ms()
    }

    /// Why it endorses nothing at present, whatever the draft.
    fn obstacle(&self) -> Option<String> {
        let watching = || "the sponsor is making sure that no other uses its key".into();
        let halt = self.halt.borrow().as_ref().map(|halt| halt.words().to_owned());
        halt.or_else(|| (self.now_ms() < self.serves_from_ms).then(watching))
    }

    fn stop_endorsing(&self, halt: Halt) {
        self.halt.send_if_modified(|known| {
            let is_first = known.is_none();
            if is_first {
                tracing::error!("{}", known.insert(halt).words());
            }
            is_first
        });
    }

    fn note_voids(&self, sighting: &Sighting) {
        let mut budgets = self.budgets.write();
        if let Some(more) = budgets.with_voids(&sighting.owner.voids) {
            *budgets = Arc::new(more);
        }
    }
}

impl Halt {
    fn words(&self) -> &str {
        let (Self::Rival(words) | Self::Disk(words)) = self;
        words
    }
}
