//! The answers of a stream, on their way to a client that may be slow or read nothing.
//!
//! Those of a part that was let in have their memory, as a loan that can be called in. Pings, and parts that are turned away, have
//! none, and are free to send. So only their numbers are kept, and their lines are written as the client takes them.

use axum::body::Body;
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use tokio::sync::{Notify, mpsc};

use crate::api::answer::Answer;
use crate::limiter::{Client, LastChunk};

/// A stream is not read while so many bytes of answers wait for its client, each write or refusal counting for a line at least.
const UNREAD_MAX: usize = 1 << 20;
/// No refusal of a whole part is longer as a line, unless its customer has a long name.
const REFUSAL_SIZE: usize = 288;

pub(super) struct Outlet {
    /// Bounded by what is unread, and by what was under way when that filled. `None` stands for all that is owed by then.
    queue: mpsc::UnboundedSender<Option<Bytes>>,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    /// How much is unread, and what of that has yet to be written.
    state: Mutex<(usize, Owed)>,
    has_room: Notify,
}

#[derive(Default)]
struct Owed {
    pings: usize,
    /// Between any two lies a part that was let in.
    refusals: VecDeque<(Range<u64>, Answer)>,
}

/// The outlet's other end.
struct Lines {
    client: Client,
    queue: mpsc::UnboundedReceiver<Option<Bytes>>,
    shared: Arc<Shared>,
    /// What has come to the head of the queue.
    owed: Owed,
    last: LastChunk,
}

impl Outlet {
    /// Also gives the answer's body, which ends once the outlet is dropped.
    pub fn open(client: Client) -> (Self, Body) {
        let ((sender, queue), shared) = (mpsc::unbounded_channel(), Arc::<Shared>::default());
        let lines = Lines { client, queue, shared: shared.clone(), owed: Owed::default(), last: LastChunk::default() };
        let next = async |mut lines: Lines| Some((Ok::<_, Infallible>(lines.next().await?), lines));
        (Self { queue: sender, shared }, Body::from_stream(futures_util::stream::unfold(lines, next)))
    }

    /// Waits until the client has read enough.
    pub async fn room(&self) {
        while self.shared.state.lock().0 >= UNREAD_MAX {
            self.shared.has_room.notified().await;
        }
    }

    /// Waits until it has gone.
    pub async fn closed(&self) {
        self.queue.closed().await;
    }

    pub fn send(&self, text: Bytes) {
        self.shared.state.lock().0 += text.len().max(Answer::USUAL_SIZE);
        // A client that has hung up is owed nothing.
        drop(self.queue.send(Some(text)));
    }

    pub fn answer_pings(&self, count: usize) {
        self.owe(count, |owed| owed.pings += count);
    }

    /// If those before are still owed a refusal too, they get this later one.
    pub fn refuse(&self, indices: Range<u64>, refusal: Answer) {
        self.owe(Answer::USUAL_SIZE * indices.clone().count(), |owed| {
            let before = owed.refusals.pop_back_if(|(before, _)| before.end == indices.start);
            owed.refusals.push_back((before.map_or(indices.start, |(it, _)| it.start)..indices.end, refusal));
        });
    }

    fn owe(&self, size: usize, add: impl FnOnce(&mut Owed)) {
        let (unread, owed) = &mut *self.shared.state.lock();
        if owed.is_empty() {
            drop(self.queue.send(None));
        }
        *unread += size;
        add(owed);
    }
}

impl Owed {
    fn is_empty(&self) -> bool {
        self.pings == 0 && self.refusals.is_empty()
    }

    /// Writes about so many bytes of it, and says for how many they have counted.
    fn write(&mut self, size: usize) -> (Vec<u8>, usize) {
        let Some((indices, refusal)) = self.refusals.front_mut().filter(|_| self.pings == 0) else {
            let count = self.pings.min(size);
            self.pings -= count;
            return (vec![b'\n'; count], count);
        };
        let count = indices.clone().count().min(size / REFUSAL_SIZE);
        let mut text = Vec::with_capacity(count * REFUSAL_SIZE);
        write_lines(&mut text, indices.by_ref().take(count).map(|index| (index, &*refusal)));
        self.refusals.pop_front_if(|(indices, _)| indices.is_empty());
        (text, count * Answer::USUAL_SIZE)
    }
}

impl Lines {
    async fn next(&mut self) -> Option<Bytes> {
        while self.owed.is_empty() {
            match self.queue.recv().await? {
                Some(text) => return Some(self.pass_on(text.len().max(Answer::USUAL_SIZE), text)),
                None => self.owed = std::mem::take(&mut self.shared.state.lock().1),
            }
        }
        self.last.sent().await;
        let (text, size) = self.owed.write(self.client.room_to_spare());
        let text = self.last.lend(&self.client, text);
        Some(self.pass_on(size, text))
    }

    /// It has counted for so many unread bytes.
    fn pass_on(&self, size: usize, text: Bytes) -> Bytes {
        let unread = &mut self.shared.state.lock().0;
        if std::mem::replace(unread, *unread - size) >= UNREAD_MAX && *unread < UNREAD_MAX {
            self.shared.has_room.notify_one();
        }
        text
    }
}

pub(super) fn write_lines<'a>(text: &mut Vec<u8>, answers: impl Iterator<Item = (u64, &'a Answer)>) {
    let mut last = None;
    for (index, answer) in answers {
        text.extend_from_slice(br#"{"index":"#);
        text.extend_from_slice(itoa::Buffer::new().format(index).as_bytes());
        let opening_brace = text.len();
        answer.write(text, &mut last);
        text[opening_brace] = b',';
        text.push(b'\n');
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::submit::too_many;
    use crate::limiter::{Limiter, Purpose, SMALL_ANSWER};
    use futures_util::FutureExt;
    use http_body_util::BodyExt;

    /// H1351 and H1352.
    #[tokio::test]
    async fn while_memory_is_short_pings_and_refusals_are_written_one_small_piece_at_a_time() {
        let serve = async |client: Client| {
            let _all = client.lend(Purpose::Reading, Purpose::Reading.memory_max(0)).secure();
            let (outlet, mut body) = Outlet::open(client);
            (0..6).for_each(|part| outlet.refuse(1000 * part..1000 * (part + 1), too_many().into()));
            outlet.answer_pings(10_000);
            outlet.send(Bytes::from_static(b"last\n"));
            assert!(outlet.room().now_or_never().is_none());
            let first = body.frame().await;
            assert!(body.frame().now_or_never().is_none(), "the first has yet to be sent");
            let mut text = first.unwrap().unwrap().into_data().unwrap().to_vec();
            while !text.ends_with(b"last\n") {
                let piece = body.frame().await.unwrap().unwrap().into_data().unwrap();
                assert!(piece.len() <= SMALL_ANSWER);
                text.extend_from_slice(&piece);
            }
            let lines = Vec::from_iter(str::from_utf8(&text).unwrap().lines());
            assert!(lines.len() == 16_001 && lines[..10_000].iter().all(|line| line.is_empty()));
            assert!(
                (0..6000)
                    .all(|index| lines[10_000 + index].starts_with(&format!(r#"{{"index":{index},"code":"busy""#)))
            );
            assert_eq!(outlet.shared.state.lock().0, 0);
        };
        Limiter::default().seat(serve).await;
    }
}
