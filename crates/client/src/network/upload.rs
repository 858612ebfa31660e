//! One request that submits: how much it may carry, and how long it may take.

use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tidewire_transaction::Transaction;
use tokio::time::{Instant, timeout};

use super::tries::{ANSWER_TIMEOUT, Setback, within};
use super::{Network, Node};
use crate::client::Replies;
use crate::holders::Holder;
use crate::replies::Reply;
use crate::{Answer, BATCH_LENGTH_MAX, Moment, SubmitOptions};

/// The longest that a node may wait for a parent before it answers, and then for a peer's receipt.
pub(super) const PARENT_WAIT: Duration = Duration::from_secs(10);
const RECEIPT_WAIT: Duration = Duration::from_secs(10);
/// Uploads to a node share its line, so each has so much longer for every byte of them: enough at 64 kbit/s, for 128 kB.
const UPLOAD_TIME_PER_BYTE: Duration = Duration::from_micros(125);
pub(super) const UPLOAD_TIME_MAX: Duration = Duration::from_secs(16);
/// A line must carry all of a batch before any of it is answered, so batches are sized to take about so long.
const BATCH_TIME: Duration = Duration::from_secs(2);
/// The first batch takes 4 s at 64 kbit/s, and the largest passes a proxy that allows 1 MiB.
const BATCH_BYTES: [usize; 2] = [32 << 10, 512 << 10];
/// A small batch may pass as a burst, and so says little about a much larger one.
const BATCH_GROWTH_MAX: f64 = 4.0;
/// A batch that overflows a short queue on the line takes many times too long. After a slow one, batches do not grow for so
/// many times as long as it took, so that trying again costs little. It may also be the node that was slow, hence the limit.
const GROWTH_PAUSE_FACTOR: u32 = 10;
const GROWTH_PAUSE_MAX: Duration = Duration::from_secs(90);
/// A node that has refused `wait_for_parents` may have been upgraded after this.
const REFUSAL_LIFE: Duration = Duration::from_secs(60);
/// The shortest that a customer's limit makes a batch.
const BATCH_LENGTH_MIN: usize = 4;

/// The bytes and the members that a batch may have.
#[derive(Debug)]
pub(super) struct BatchSize(Mutex<Limit>);

#[derive(Debug, Clone, Copy)]
struct Limit {
    bytes: usize,
    may_grow_at: Instant,
    length: usize,
}

impl Default for BatchSize {
    fn default() -> Self {
        Self(Mutex::new(Limit { bytes: BATCH_BYTES[0], may_grow_at: Instant::now(), length: BATCH_LENGTH_MAX }))
    }
}

impl BatchSize {
    /// How many transactions of these sizes make a batch: at least one, if there is one.
    pub fn count(&self, sizes: impl Iterator<Item = usize>) -> usize {
        let (limit, mut total) = (*self.0.lock().expect("no holder panics"), 0);
        let fits = |size: &usize| {
            let is_first = total == 0;
            total += size;
            is_first || total <= limit.bytes
        };
        sizes.take(limit.length).take_while(fits).count()
    }

    /// A payload is stamped when it joins a batch. So at a customer's limit, batches are little longer than what passes.
    fn note_limit(&self, replies: &[Reply]) {
        let (mut limit, judged) =
            (self.0.lock().expect("no holder panics"), replies.iter().filter(|it| !it.is_limited()).count());
        let length = if judged < replies.len() { limit.length / 4 * 3 } else { limit.length };
        limit.length = length.max(4 * judged).clamp(BATCH_LENGTH_MIN, BATCH_LENGTH_MAX);
    }

    pub fn note(&self, size: usize, took: Duration, is_answered: bool) {
        let (mut limit, now) = (self.0.lock().expect("no holder panics"), Instant::now());
        let growth = if is_answered { BATCH_TIME.div_duration_f64(took).min(BATCH_GROWTH_MAX) } else { 0.0 };
        let would_fit = ((size as f64 * growth) as usize).clamp(BATCH_BYTES[0], BATCH_BYTES[1]);
        if growth < 1.0 && size > BATCH_BYTES[0] {
            (limit.bytes, limit.may_grow_at) = (would_fit, now + GROWTH_PAUSE_MAX.min(GROWTH_PAUSE_FACTOR * took));
        } else if now >= limit.may_grow_at {
            limit.bytes = limit.bytes.max(would_fit);
        }
    }
}

impl Network {
    /// Returns an answer for each.
    pub(super) async fn send(
        &self,
        node: &Node,
        batch: &[Transaction],
        options: SubmitOptions,
        tag: Option<u64>,
    ) -> Result<Vec<Reply>, Setback> {
        let has_parents = batch.iter().any(|transaction| transaction.parents().len() > 0);
        let refused_at = *node.refused_parameter_at.lock().expect("no holder panics");
        let has_parameter =
            has_parents && !options.wait_for_parents && refused_at.is_none_or(|at| at.elapsed() >= REFUSAL_LIFE);
        let is_invalid = |reply: &Reply| matches!(reply.answer, Answer::Invalid { .. });
        if has_parameter {
            let replies = self.send_as_told(node, batch, options, tag, Duration::ZERO).await?;
            // Only a request without the parameter can show whether that is what the node finds invalid.
            if !replies.iter().all(is_invalid) {
                return Ok(replies);
            }
        }
        let parent_wait = if has_parents { PARENT_WAIT } else { Duration::ZERO };
        let replies = self
            .send_as_told(node, batch, SubmitOptions { wait_for_parents: true, ..options }, tag, parent_wait)
            .await?;
        if has_parameter && !replies.iter().all(|reply| is_invalid(reply) || reply.is_limited()) {
            *node.refused_parameter_at.lock().expect("no holder panics") = Some(Instant::now());
        }
        Ok(replies)
    }

    async fn send_as_told(
        &self,
        node: &Node,
        batch: &[Transaction],
        options: SubmitOptions,
        tag: Option<u64>,
        parent_wait: Duration,
    ) -> Result<Vec<Reply>, Setback> {
        let (began, size) = (Instant::now(), batch.iter().map(Transaction::size).sum());
        let (asked, limit) = (Moment::now(), answer_time(options, parent_wait));
        // A stream may have stayed with another node than the one whose status is now to be had at its address.
        let stream = node.outlets.take(&node.client, options, tag).filter(|it| self.copies == 1 || it.run.is_some());
        let answers = match stream {
            Some(stream) => {
                let replies = node.upload(size, limit, stream.send(batch.into())).await;
                replies.map(|it| (it, stream.run)).inspect_err(|it| node.outlets.note_failure(&node.client, it))
            }
            None => node.upload(size, limit, node.client.as_submitter(tag).submit_with(batch, options)).await,
        };
        let lacks_a_parent = |reply: &Reply| !reply.missing().is_empty();
        // That wait says nothing of the line.
        let has_waited = answers.as_ref().is_ok_and(|(replies, _)| replies.iter().any(lacks_a_parent));
        let took = began.elapsed().saturating_sub(if has_waited { parent_wait } else { Duration::ZERO });
        self.shared.batch_size.note(size, took, answers.is_ok());
        let answers = answers?;
        self.shared.batch_size.note_limit(&answers.0);
        Ok(if self.copies == 1 { answers.0 } else { node.with_holder(answers, asked).await })
    }
}

impl Node {
    /// If the answer does not say which node has given it, the status has to.
    async fn with_holder(&self, (mut replies, mut run): Replies, asked: Moment) -> Vec<Reply> {
        if run.is_none() && replies.iter().any(Reply::is_ok) {
            run = within(ANSWER_TIMEOUT, self.client.run()).await.inspect_err(|it| self.note_setback(it)).ok();
        }
        let holder = run.map(|run| Arc::new(Holder(run, asked)));
        replies.iter_mut().for_each(|reply| reply.holder.clone_from(&holder));
        replies
    }

    /// Waits for the answer to a request that sends so many bytes.
    async fn upload<T>(
        &self,
        size: usize,
        limit: Duration,
        request: impl Future<Output = Result<T, crate::Error>>,
    ) -> Result<T, Setback> {
        let _upload = Upload::begin(&self.uploading, size);
        let (ahead, mut request) = (self.uploading.load(Relaxed), pin!(request));
        if let Ok(answer) = timeout(limit, &mut request).await {
            return answer.map_err(Setback::Failed);
        }
        let more = UPLOAD_TIME_MAX.min(upload_time(ahead.max(self.uploading.load(Relaxed))));
        timeout(more, request).await.map_err(|_| Setback::Silent(limit + more))?.map_err(Setback::Failed)
    }
}

pub(super) fn answer_time(options: SubmitOptions, parent_wait: Duration) -> Duration {
    ANSWER_TIMEOUT + parent_wait + if options.until_relayed { RECEIPT_WAIT } else { Duration::ZERO }
}

pub(crate) fn upload_time(size: usize) -> Duration {
    UPLOAD_TIME_PER_BYTE * u32::try_from(size).unwrap_or(u32::MAX)
}

/// Counts among a node's bytes under way, until it is dropped.
struct Upload<'a>(&'a AtomicUsize, usize);

impl<'a> Upload<'a> {
    fn begin(total: &'a AtomicUsize, size: usize) -> Self {
        total.fetch_add(size, Relaxed);
        Self(total, size)
    }
}

impl Drop for Upload<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// T101.
    #[test]
    fn batches_settle_at_what_a_line_carries_in_two_seconds() {
        for (bytes_per_second, expected) in [(8_000.0, 81), (32_000.0, 160), (1e9, 1000)] {
            let size = BatchSize::default();
            let count = || size.count(std::iter::repeat(400));
            for _ in 0..5 {
                size.note(400 * count(), Duration::from_secs_f64(400.0 * count() as f64 / bytes_per_second), true);
            }
            assert!(count().abs_diff(expected) <= 1, "{} at {bytes_per_second} B/s", count());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn and_do_not_grow_for_a_while_after_one_that_was_slow() {
        let size = BatchSize::default();
        let count_after = |bytes, took_ms| {
            size.note(bytes, Duration::from_millis(took_ms), took_ms < 20_000);
            size.count(std::iter::repeat(1000))
        };
        assert_eq!([count_after(60_000, 500), count_after(240_000, 8000), count_after(60_000, 500)], [240, 60, 60]);
        tokio::time::advance(Duration::from_secs(80)).await;
        assert_eq!([count_after(60_000, 500), count_after(240_000, 21_000), count_after(30_000, 250)], [240, 32, 32]);
    }
}
