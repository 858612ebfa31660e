//! The end of the log, in memory: both the writer's queue and the cache that peers and followers are served from.

use std::collections::VecDeque;

use bytes::BytesMut;
use tidewire_transaction::Transaction;

use crate::DiskError;
use crate::record::{Position, Record};

/// Records that are written already are kept for this long, and within this much memory: 2.3 s at 7,000 tx/s.
const KEPT_MS: u64 = 5_000;
const KEPT_BYTES: u64 = 8 << 20;
/// Stepping over this many records costs less than a search, whose every step misses the cache.
const NEAR_RECORDS: usize = 48;
/// What a record costs beyond its body: its place in the queue, and its part of what is left over in a block.
const RECORD_OVERHEAD: u64 = size_of::<Record>() as u64 + 48;
/// The writer is woken when this much waits, and takes at most this much at a time, give or take a record.
const BATCH_BYTES: u64 = 512 * 1024;

pub(crate) type Waiter = Box<dyn FnOnce(Result<(), DiskError>) + Send>;

pub(crate) struct Tail {
    records: VecDeque<Record>,
    bytes: u64,
    unwritten_bytes: u64,
    /// The last record to have been dropped from memory, written, synced and appended. Before there is one, each is the
    /// position just before the first segment of this run.
    dropped: Position,
    written: Position,
    synced: Position,
    last: Position,
    /// The segment that the owner is appending to.
    active: u64,
    waiters: Vec<Waiter>,
    trouble: Option<DiskError>,
    syncs: u64,
}

impl Tail {
    pub fn new(active: u64) -> Self {
        let before = Position::new(active, 0).previous();
        Self {
            records: VecDeque::new(),
            bytes: 0,
            unwritten_bytes: 0,
            dropped: before,
            written: before,
            synced: before,
            last: before,
            active,
            waiters: Vec::new(),
            trouble: None,
            syncs: 0,
        }
    }

    /// Returns whether this record completes a batch for the writer.
    pub fn append(&mut self, record: Record) -> bool {
        let had_batch = self.has_batch();
        self.bytes += weight(&record);
        self.unwritten_bytes += weight(&record);
        self.last = record.position;
        self.records.push_back(record);
        self.trim();
        self.has_batch() && !had_batch
    }

    /// Looks first just after `hint`, where the last search ended, since peers ask for records that lie close together.
    pub fn get(&self, position: Position, hint: &mut usize) -> Option<&Transaction> {
        if position <= self.dropped {
            return None;
        }
        let near = self.records.range(*hint..).take(NEAR_RECORDS).position(|record| record.position == position);
        *hint = match near {
            Some(steps) => *hint + steps,
            None => self.records.binary_search_by_key(&position, |record| record.position).ok()?,
        };
        Some(&self.records[*hint].transaction)
    }

    /// The records after a position, if all of them are in memory.
    pub fn after(&self, position: Position) -> Option<impl Iterator<Item = &Record>> {
        let rest = || self.records.range(self.records.partition_point(|record| record.position <= position)..);
        (position >= self.dropped).then(rest)
    }

    /// Everything before this is in the files, and everything from it on is in memory.
    pub fn start(&self) -> Position {
        self.records.front().map_or(self.last.next(), |record| record.position)
    }

    pub fn last(&self) -> Position {
        self.last
    }

    pub fn active(&self) -> u64 {
        self.active
    }

    pub fn set_active(&mut self, number: u64) {
        self.active = number;
    }

    pub fn has_batch(&self) -> bool {
        self.unwritten_bytes >= BATCH_BYTES
    }

    /// The next records to write to a segment.
    pub fn batch(&self, segment: u64) -> impl Iterator<Item = &Record> {
        let mut bytes = 0;
        self.after(self.written).into_iter().flatten().take_while(move |record| {
            let fits = bytes < BATCH_BYTES && record.position.segment() == segment;
            bytes += weight(record);
            fits
        })
    }

    pub fn mark_written(&mut self, batch: &[Record]) {
        self.unwritten_bytes -= batch.iter().map(weight).sum::<u64>();
        self.written = batch.last().map_or(self.written, |record| record.position);
    }

    /// Drops the records of this finished segment and of those before it.
    pub fn forget_through(&mut self, segment: u64) {
        while self.records.front().is_some_and(|oldest| oldest.position.segment() <= segment) {
            self.drop_oldest();
        }
    }

    pub fn is_written(&self, position: Position) -> bool {
        position <= self.written
    }

    pub fn mark_written_as_synced(&mut self) {
        self.synced = self.written;
        self.syncs += 1;
    }

    pub fn is_synced(&self, position: Position) -> bool {
        position <= self.synced
    }

    /// Queues a waiter, or hands it back with its answer.
    pub fn wait(&mut self, waiter: Waiter) -> Option<(Waiter, Result<(), DiskError>)> {
        if self.is_synced(self.last) {
            return Some((waiter, Ok(())));
        }
        if let Some(trouble) = &self.trouble {
            return Some((waiter, Err(trouble.clone())));
        }
        self.waiters.push(waiter);
        None
    }

    /// Queues a waiter whatever the state of the disk.
    pub fn insist(&mut self, waiter: Waiter) {
        self.waiters.push(waiter);
    }

    pub fn waiters(&self) -> usize {
        self.waiters.len()
    }

    pub fn take_waiters(&mut self) -> Vec<Waiter> {
        std::mem::take(&mut self.waiters)
    }

    pub fn trouble(&self) -> Option<&DiskError> {
        self.trouble.as_ref()
    }

    /// Returns whether that is a change. Nothing replaces a failure.
    pub fn set_trouble(&mut self, trouble: Option<DiskError>) -> bool {
        let changes = self.failure().is_none() && self.trouble != trouble;
        if changes {
            self.trouble = trouble;
        }
        changes
    }

    pub fn failure(&self) -> Option<DiskError> {
        self.trouble.clone().filter(|trouble| matches!(trouble, DiskError::Failed(_)))
    }

    pub fn unwritten_bytes(&self) -> u64 {
        self.unwritten_bytes
    }

    pub fn syncs(&self) -> u64 {
        self.syncs
    }

    /// Runs on the owner's thread, so that bodies are freed where they were allocated. Never drops the newest record.
    fn trim(&mut self) {
        let now_ms = self.records.back().map_or(0, |newest| newest.admitted_at_ms);
        while let Some(oldest) = self.records.front()
            && oldest.position <= self.written
            && (self.bytes > KEPT_BYTES || oldest.admitted_at_ms.abs_diff(now_ms) > KEPT_MS)
        {
            self.drop_oldest();
        }
    }

    fn drop_oldest(&mut self) {
        if let Some(oldest) = self.records.pop_front() {
            self.bytes -= weight(&oldest);
            self.dropped = oldest.position;
        }
    }
}

/// Copies bodies end to end into blocks. A block is one allocation, freed with its last body, and is read in order.
#[derive(Default)]
pub(crate) struct Packer {
    block: BytesMut,
}

impl Packer {
    const BLOCK_SIZE: usize = 60 << 10;
    /// Larger bodies are allocated singly, so that no more than this is left over in a block.
    const BODY_SIZE_MAX: usize = 4 << 10;

    pub fn pack(&mut self, transaction: &Transaction) -> Transaction {
        if transaction.size() > Self::BODY_SIZE_MAX {
            return transaction.detached();
        }
        if transaction.size() > self.block.capacity() {
            self.block = BytesMut::with_capacity(Self::BLOCK_SIZE);
        }
        transaction.copied_into(&mut self.block)
    }
}

fn weight(record: &Record) -> u64 {
    record.transaction.size() as u64 + RECORD_OVERHEAD
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_that_succeeds_does_not_clear_a_failure_that_the_janitor_met_meanwhile() {
        let (mut tail, failure) = (Tail::new(1), Some(DiskError::Failed("input/output error".into())));
        tail.set_trouble(failure.clone());
        tail.set_trouble(None);
        assert_eq!(tail.failure(), failure);
    }
}
