//! How a further connection finds its link.
//!
//! The dialler draws a secret and sends it in the handshake. Each lane begins with a ticket, which names the link, and
//! proves the secret without showing it. A ticket is good once, so an observer gains nothing by sending it again.

use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewire_protocol::Address;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::timeout;

use crate::link::frame::{MARK_SIZE, Secret};
use crate::link::handshake::TIMEOUT;
use crate::link::{LinkError, Network};
use crate::socket;

/// The further lanes that all outbound links may have together, and so may all inbound ones. Each holds up to 256 KiB.
const NODE_LANES_MAX: u64 = 256;
/// The loss may be on the node's own line. So for this long, links that become busy do not wait to find that out.
const LOSSY_FOR: Duration = Duration::from_secs(600);
/// No handshake begins like this.
const TICKET_START: [u8; 2] = [255; 2];
const TICKET_SIZE: usize = TICKET_START.len() + size_of::<Name>() + size_of::<u32>() + size_of::<Name>();

type Name = [u8; 16];
/// A connection, and its place among the node's lanes.
pub(super) type Joined = (TcpStream, OwnedSemaphorePermit);

/// What the lanes of all links share.
pub(crate) struct Junction {
    pub(super) may_ask_for_bbr: bool,
    /// When a link last needed BBR.
    lost_at: Mutex<Option<Instant>>,
    lanes_max: usize,
    outbound: Arc<Semaphore>,
    inbound: Arc<Semaphore>,
    links: Mutex<HashMap<Name, Joinable>>,
}

struct Joinable {
    secret: Secret,
    /// The highest number that a ticket has had, and a bit for that and each before it that has been used.
    newest: u32,
    used: u64,
    lanes: mpsc::Sender<Joined>,
}

/// Lets lanes join an inbound link, until it is dropped.
pub(super) struct Registration(Arc<Junction>, Name);

impl Junction {
    /// For a process that may have so many files open.
    pub fn new(files_max: u64, may_ask_for_bbr: bool) -> Arc<Self> {
        let lanes_max = NODE_LANES_MAX.min(files_max / 32) as usize;
        let [outbound, inbound] = [lanes_max; 2].map(|permits| Arc::new(Semaphore::new(permits)));
        Arc::new(Self {
            may_ask_for_bbr,
            lost_at: Mutex::default(),
            lanes_max,
            outbound,
            inbound,
            links: Mutex::default(),
        })
    }

    pub(super) fn note_loss(&self, now: Instant) {
        *self.lost_at.lock() = Some(now);
    }

    pub(super) fn is_lossy(&self, now: Instant) -> bool {
        self.lost_at.lock().is_some_and(|at| now - at < LOSSY_FOR)
    }

    /// Whether over half of the places for inbound lanes are taken.
    pub(super) fn is_crowded(&self) -> bool {
        self.inbound.available_permits() < self.lanes_max / 2
    }

    /// `None` if another link has that secret.
    pub(super) fn register(self: &Arc<Self>, secret: Secret, lanes: mpsc::Sender<Joined>) -> Option<Registration> {
        let (name, mut links) = (hash(&secret, 0), self.links.lock());
        let Entry::Vacant(place) = links.entry(name) else { return None };
        place.insert(Joinable { secret, newest: 0, used: 1, lanes });
        Some(Registration(self.clone(), name))
    }

    /// Uses a ticket up, and returns the way to its link.
    fn redeem(&self, ticket: &[u8]) -> Option<mpsc::Sender<Joined>> {
        let (name, rest) = ticket.strip_prefix(&TICKET_START)?.split_first_chunk::<16>()?;
        let (number, proof) = rest.split_first_chunk().map(|(number, proof)| (u32::from_be_bytes(*number), proof))?;
        let mut links = self.links.lock();
        // As numbers, they take the same time to compare wherever they differ.
        let proof = u128::from_ne_bytes(proof.try_into().ok()?);
        let link = links.get_mut(name).filter(|link| u128::from_ne_bytes(hash(&link.secret, number)) == proof)?;
        (link.used, link.newest) =
            (link.used.unbounded_shl(number.saturating_sub(link.newest)), link.newest.max(number));
        let bit = 1_u64.unbounded_shl(link.newest - number) & !link.used;
        link.used |= bit;
        (bit != 0).then(|| link.lanes.clone())
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.0.links.lock().remove(&self.1);
    }
}

fn hash(secret: &Secret, number: u32) -> Name {
    let digest = Sha256::new().chain_update(secret).chain_update(number.to_be_bytes()).finalize();
    std::array::from_fn(|at| digest[at])
}

/// They count from 1.
fn ticket(secret: &Secret, number: u32) -> Vec<u8> {
    [&TICKET_START[..], &hash(secret, 0), &number.to_be_bytes(), &hash(secret, number)].concat()
}

impl Network {
    /// Dials one more lane in the way that its link was dialled, if the node has a place for it.
    pub(super) fn dial_lane(&self, address: &Address, (secret, number): (&Secret, u32), link: &mpsc::Sender<Joined>) {
        let Ok(place) = self.junction.outbound.clone().try_acquire_owned() else { return };
        let (network, address, ticket, link) = (self.clone(), address.clone(), ticket(secret, number), link.clone());
        tokio::spawn(async move {
            let mut stream = network.connect(&address).await?;
            socket::tune(&stream)?;
            stream.write_all(&ticket).await?;
            network.meter.count_sent(TICKET_SIZE);
            // What was sent on a lane that the listener refuses would be missing from the stream.
            timeout(TIMEOUT, stream.read_exact(&mut [0; MARK_SIZE])).await??;
            network.meter.count_transport_received(MARK_SIZE);
            link.send((stream, place)).await.or(Err(LinkError::Stopped))
        });
    }

    /// Hands an inbound connection to its link if it begins with a ticket, and otherwise returns it unread.
    pub(in crate::link) async fn sort_out(&self, mut stream: TcpStream) -> Result<Option<TcpStream>, LinkError> {
        let mut ticket = [0; TICKET_SIZE];
        stream.peek(&mut ticket[..1]).await?;
        if ticket[0] != TICKET_START[0] {
            return Ok(Some(stream));
        }
        stream.read_exact(&mut ticket).await?;
        self.meter.count_transport_received(TICKET_SIZE);
        let link = self.junction.redeem(&ticket).ok_or(LinkError::Stranger)?;
        if let Ok(place) = self.junction.inbound.clone().try_acquire_owned() {
            let _ = link.try_send((stream, place));
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ticket_takes_the_secret_and_is_good_once_while_its_link_lasts() {
        let (junction, secret) = (Junction::new(1024, true), [7; 16]);
        let registration = junction.register(secret, mpsc::channel(1).0);
        let is_good = |ticket: Vec<u8>| junction.redeem(&ticket).is_some();
        assert_eq!(
            [2, 1, 2, 0, 200, 3].map(|it| is_good(ticket(&secret, it))),
            [true, true, false, false, true, false]
        );
        let (seen, next) = (ticket(&secret, 200), ticket(&secret, 201));
        assert!(!is_good([&next[..TICKET_SIZE - 16], &seen[TICKET_SIZE - 16..]].concat()));
        drop(registration);
        assert!(!is_good(next));
    }
}
