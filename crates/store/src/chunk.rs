//! Records that were inserted together, as they are kept in memory.

use tidewire_transaction::{Bundle, TransactionId};

use crate::index::Place;
use crate::record::{Checksum, HEADER_SIZE, Position, Record};

/// What a chunk takes beyond its members, and each of those beyond its body.
const CHUNK_OVERHEAD: usize = 192;
const MEMBER_OVERHEAD: usize = size_of::<(TransactionId, usize)>();

/// One or more records that follow each other in a segment, and were admitted at the same time.
pub(crate) struct Chunk {
    pub first: Position,
    pub last: Position,
    pub admitted_at_ms: u64,
    bundle: Bundle,
}

impl Chunk {
    pub fn new(first: Position, admitted_at_ms: u64, bundle: Bundle) -> Self {
        let chunk = Self { first, last: first, admitted_at_ms, bundle };
        Self { last: chunk.position(chunk.count() - 1), ..chunk }
    }

    pub fn count(&self) -> usize {
        self.bundle.count()
    }

    /// The memory that it takes.
    pub fn weight(&self) -> u64 {
        (CHUNK_OVERHEAD + self.count() * MEMBER_OVERHEAD + self.bundle.bytes().len()) as u64
    }

    pub fn id(&self, at: usize) -> &TransactionId {
        self.bundle.id(at)
    }

    pub fn position(&self, at: usize) -> Position {
        Position(self.first.0 + (at * HEADER_SIZE as usize + self.bundle.range(at).start) as u64)
    }

    pub fn place(&self, at: usize) -> Place {
        let origin = self.position(at).origin();
        Place { origin, offset: origin, size: self.bundle.range(at).len() as u32 }
    }

    pub fn record(&self, at: usize) -> Record {
        let transaction = self.bundle.transaction(at);
        Record { position: self.position(at), admitted_at_ms: self.admitted_at_ms, transaction }
    }

    /// Appends its records as the file is to hold them.
    pub fn encode(&self, checksum: Checksum, buffer: &mut Vec<u8>) {
        for at in 0..self.count() {
            let (origin, body) = (self.position(at).origin(), &self.bundle.bytes()[self.bundle.range(at)]);
            Record::encode_parts(checksum, origin, (origin, self.admitted_at_ms, body), buffer);
        }
    }
}
