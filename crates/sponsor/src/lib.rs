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
mod run;
mod server;
mod sighting;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::{Mutex, RwLock};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tidewire_client::Client;
use tidewire_grants::keys::{PublicKey, hex_lines};
use tidewire_grants::{Book, BookFile, Grant, Invalid, Network};
use tidewire_transaction::Slice;
use tokio::net::TcpListener;
use tokio::sync::watch;

use clock::Clock;
pub use customers::{Customer, Customers};
use desk::Budgets;
use lookout::Contact;
use metrics::Metrics;
use run::Run;
use sighting::Sighting;

/// A sponsor that knows its network.
pub struct Sponsor {
    network: Network,
    network_name: String,
    max_clock_error_ms: u64,
    key: PublicKey,
    nodes: Vec<Client>,
    clock: Mutex<Clock>,
    customers: RwLock<Arc<Customers>>,
    budgets: RwLock<Arc<Budgets>>,
    contact: Mutex<Contact>,
    /// The book is in the first until a node has given what it takes to open it.
    unopened: Mutex<Option<BookFile>>,
    run: OnceLock<Run>,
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
    /// Waits until one of these nodes has confirmed the time. It has no grant and no customer yet.
    pub async fn open(mut file: BookFile, nodes: Vec<Client>, patience: Duration) -> Result<Arc<Self>> {
        let (key, _) = Book::inspect(&mut file)?;
        let (sighting, clock) = lookout::first(&nodes, &key, patience).await?;
        let sponsor = Self {
            network: sighting.network()?,
            network_name: sighting.owner.network.clone(),
            max_clock_error_ms: sighting.max_clock_error_ms(),
            key,
            contact: Contact::with(nodes.len()).into(),
            nodes,
            clock: Mutex::new(clock),
            customers: RwLock::default(),
            budgets: RwLock::default(),
            unopened: Some(file).into(),
            run: OnceLock::new(),
            halt: watch::Sender::new(None),
            metrics: Metrics::new(),
        };
        sponsor.note_voids(&sighting);
        sponsor.begin_if_shown(&sighting, &clock)?;
        Ok(Arc::new(sponsor))
    }

    /// The key that its grants must name.
    pub fn key(&self) -> PublicKey {
        self.key
    }

    /// Reads grants in hex, one a line, as `tidewire grant` prints them. Each must be for this key and the nodes' network.
    pub fn parse_grants(&self, text: &str) -> Result<Vec<Grant>> {
        // `>>` puts it there if the file has no final line end.
        let is_a_grant = |word: &str| word.len() >= 2 * Grant::SIZE;
        let hides_one = |line: &str| match line.split_once('#') {
            Some((before, comment)) if !before.trim().is_empty() => {
                comment.split(|it: char| !it.is_ascii_hexdigit()).any(is_a_grant)
            }
            _ => false,
        };
        if let Some(at) = text.lines().flat_map(|line| line.split('\r')).position(hides_one) {
            bail!("line {}: its comment has a further grant; put that on a line of its own", at + 1);
        }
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

    /// Opens the book, unless it is open or this node cannot show yet what the network has of its key.
    fn begin_if_shown(&self, sighting: &Sighting, clock: &Clock) -> Result<()> {
        let may_begin = sighting.shows_the_network(self.contact.lock().age());
        if let Some(file) = self.unopened.lock().take_if(|_| may_begin) {
            _ = self.run.set(Run::begin(file, sighting, clock)?);
        }
        Ok(())
    }

    /// Or else why it endorses nothing at present, whatever the draft.
    fn run(&self) -> Result<&Run, String> {
        self.halt.borrow().as_ref().map_or(Ok(()), |halt| Err(halt.words().to_owned()))?;
        let run = self.run.get().ok_or("the sponsor is waiting for one of its nodes to reach the network")?;
        if self.contact.lock().is_time_contradicted() {
            return Err("the sponsor's time is so far from its nodes' that they would refuse its payments".into());
        }
        run.obstacle(self.now_ms()).map_or(Ok(run), Err)
    }

    /// A sponsor that can endorse is still unready if it could not notice a clone or a void.
    fn why_unready(&self) -> Option<String> {
        let has_a_grant = self.budgets.read().live(Slice::containing(self.now_ms())).next().is_some();
        let is_blind = self.silence() > self.contact.lock().silence_max();
        let lacks = [(!has_a_grant, "has no live grant"), (is_blind, "has no node that shows it clones and voids")];
        self.run().err().or_else(|| lacks.iter().find(|it| it.0).map(|it| format!("the sponsor {}", it.1)))
    }

    fn silence(&self) -> Duration {
        self.contact.lock().silence()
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
