//! How much a store takes, and whom it turns away first.

use tidewire_transaction::{Lifetime, Slice};

const MIB: u64 = 1 << 20;

/// The version of the format that `docs/store.md` describes.
pub(crate) const FORMAT_VERSION: u32 = 2;
/// A position has 26 bits for where a record began in its segment.
pub(crate) const SEGMENT_SIZE_MAX: u64 = 1 << 26;
/// Rows in one segment's index. Ordinary traffic fills a segment with 140,000, which take 11 MB until it is sealed.
const SEGMENT_ROWS_MAX: u64 = 160_000;
/// A segment that is smaller than this costs too little to copy to be worth ending early.
const WIDE_SEGMENT_SIZE_MIN: u64 = 4 * MIB;
/// A full pool has at least so many segments.
const SEGMENTS_MIN: u64 = 32;
/// This part of the pool is kept for peers.
const RESERVE_DIVISOR: u64 = 16;
const OVERSHOOT: u64 = MIB / 4;
/// Memory for transactions that wait for the writer. Peers are refused beyond it, and clients beyond half of it.
/// It is twice what the owner [keeps in memory](crate::Store::keep_in_memory), if that is more.
const UNWRITTEN_MAX: u64 = 24 * MIB;
/// Rows in memory that wait for the compactor, at 80 B each. Clients are refused one segment earlier.
/// In a heavy flood one segment is being filled, one is still being looked into, and one is being sealed.
const UNSEALED_ROWS_MAX: u64 = 4 * SEGMENT_ROWS_MAX;
pub(crate) const RECENT_ROWS_MAX: u64 = 2_000_000;
/// A [`BufferedStore`](crate::BufferedStore) flushes at either of these, and so overshoots a limit by no more.
pub(crate) const BUFFERED_BYTES_MAX: u64 = 32 * 1024;
pub(crate) const BUFFERED_ROWS_MAX: usize = 128;
/// Many more segments than can wait for the writer to create their files.
pub(crate) const SEGMENTS_UNWRITTEN_MAX: u64 = 1024;

/// What a store needs to be told.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Config {
    /// The most bytes that its files may take, indexes and temporary copies included.
    pub max_size: u64,
    /// Decides what is hidden when the store is opened, and how much time one segment may cover.
    pub lifetime: Lifetime,
}

/// What one segment holds.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Usage {
    /// The bytes that the segment takes once it is sealed.
    pub size: u64,
    /// The part of that for transactions that are not dead.
    pub alive: u64,
    pub rows: u64,
    pub slices: u64,
}

/// Whom a store can take more from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Room {
    /// Anyone.
    Plenty,
    /// Only peers.
    PeersOnly(Shortage),
    /// Nobody.
    Full(Shortage),
}

/// Why a store turns transactions away.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Shortage {
    #[error("the pool has reached its largest size")]
    PoolFull,
    #[error("the disk is falling behind")]
    DiskSlow,
    #[error("the disk is full or failing")]
    DiskUnwritable,
    #[error("the disk cannot be read")]
    DiskUnreadable,
}

impl Config {
    /// The least that [`Config::max_size`] may be.
    pub const SIZE_MIN: u64 = 4 * MIB;

    pub(crate) fn floor_at(&self, now_ms: u64) -> Slice {
        Slice::containing(self.lifetime.oldest_alive_ms(now_ms))
    }

    /// Whether a segment should take no more.
    ///
    /// Catching up crosses a lifetime in moments, so the clock does not keep such segments small. They end by the
    /// slices that they reach into instead, but never so soon that scattered stamps could make many files.
    pub(crate) fn segment_is_full(&self, usage: Usage, pool_size: u64) -> bool {
        let is_wide = usage.slices > self.segment_slices() && usage.size >= (pool_size / 16).max(WIDE_SEGMENT_SIZE_MIN);
        is_wide || usage.size >= self.segment_size() || usage.rows >= SEGMENT_ROWS_MAX
    }

    /// How many slices of time a segment stays open for. Space comes back a segment at a time, so each should be a
    /// small part of the pool however light the traffic or short the lifetime.
    pub(crate) fn segment_slices(&self) -> u64 {
        (self.lifetime.span_ms() / 16).max(1000) / Slice::MS
    }

    pub(crate) fn segment_size(&self) -> u64 {
        (self.max_size / SEGMENTS_MIN).min(SEGMENT_SIZE_MAX)
    }

    /// Clients are turned away from nine tenths, and the compactor needs a moment to free what is given up.
    pub(crate) fn has_room_to_spare(&self, size: u64) -> bool {
        size < self.max_size / 5 * 4
    }

    /// The `max_size` that it takes to turn no client away while so many transactions of so many bytes in all are alive.
    pub fn size_to_hold(count: u64, body_bytes: u64) -> u64 {
        let [one, two] = [1, 2].map(|count| crate::index::Share { count, body_bytes: 0 }.disk_bytes());
        Self::max_size_for(body_bytes.saturating_add(count.saturating_mul(two - one)))
    }

    /// A [`Config::max_size`] that is just enough for clients to be served while the living take so much.
    pub(crate) fn max_size_for(alive: u64) -> u64 {
        // The oldest segment is partly dead, and covers a 16th of the lifetime at most.
        let size = alive.saturating_add((alive / 16).min(SEGMENT_SIZE_MAX));
        let limit = size.saturating_add(size / (RESERVE_DIVISOR - 1) + OVERSHOOT);
        limit.saturating_add((limit / (SEGMENTS_MIN - 1)).min(SEGMENT_SIZE_MAX))
    }

    /// Up to this size a full pool may take back what damage took, and still overshoot by a transaction.
    pub(crate) fn size_while_mending(&self) -> u64 {
        self.max_size - self.segment_size() - OVERSHOOT * 5 / 8
    }

    /// Whether all the room that is left is kept for so many bytes that damage has taken. Beyond a 16th of the pool none
    /// is kept, since a node that has room fetches much faster.
    pub(crate) fn is_kept_for_lost(&self, size: u64, lost: u64) -> bool {
        matches!(self.room_on_disk(size + lost.min(self.max_size / RESERVE_DIVISOR), 0), Room::Full(_))
    }

    /// The room left by the size of the pool, of which so much is only kept for peers.
    ///
    /// Any stranger can have that kept. So it takes the peers' reserve, up to half of it, before it takes the clients' room.
    pub(crate) fn room_on_disk(&self, size: u64, kept_for_peers: u64) -> Room {
        // The compactor must be able to copy a segment. That one, and the pool, may each overshoot by a transaction,
        // and by what was buffered before it.
        let limit = self.max_size - self.segment_size() - OVERSHOOT;
        let reserve = limit / RESERVE_DIVISOR;
        Room::below(size, limit - reserve + kept_for_peers.min(reserve / 2), limit, Shortage::PoolFull)
    }
}

impl Room {
    /// The room left by the work that waits for the disk.
    pub(crate) fn in_memory(unwritten: u64, kept: u64, unsealed_rows: u64) -> Self {
        let (slow, most) = (Shortage::DiskSlow, UNWRITTEN_MAX.max(2 * kept));
        let compactor = Self::below(unsealed_rows, UNSEALED_ROWS_MAX - SEGMENT_ROWS_MAX, UNSEALED_ROWS_MAX, slow);
        Self::below(unwritten, most / 2, most, slow).least(compactor)
    }

    pub(crate) fn least(self, other: Self) -> Self {
        match (self, other) {
            (Self::Plenty, _) | (Self::PeersOnly(_), Self::Full(_)) => other,
            _ => self,
        }
    }

    fn below(used: u64, clients_limit: u64, peers_limit: u64, shortage: Shortage) -> Self {
        if used >= peers_limit {
            Self::Full(shortage)
        } else if used >= clients_limit {
            Self::PeersOnly(shortage)
        } else {
            Self::Plenty
        }
    }
}
