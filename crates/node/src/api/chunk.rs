//! Answers that have long parts in common with those of other clients, such as a large payment that thousands follow or wait for.
//!
//! Such a text is kept once, for as long as any of them has yet to take it. So however slow their lines, they need no room each.

use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use tidewire_transaction::TransactionId;

use crate::limiter::{Client, LastChunk, Loan, Purpose, SMALL_ANSWER, until_sent};

/// What each client takes for a text that it shares. That is a loan of its own, by which it is hung up on if it never reads.
const SHARE_COST: usize = 128;

/// Some of an answer.
#[derive(Default)]
pub(super) struct Chunk {
    pub text: Vec<u8>,
    /// What belongs at these places in it, in their order.
    pub shared: Vec<(usize, Bytes)>,
}

/// A chunk as it is sent.
pub(super) struct Pieces(pub VecDeque<Bytes>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Key {
    Bytes(TransactionId),
    Base64(TransactionId),
    /// By their edition.
    Voids(u64),
}

#[derive(Clone, Default)]
pub(super) struct SharedTexts(Arc<Mutex<BTreeMap<Key, Weak<Text>>>>);

struct Text {
    bytes: Vec<u8>,
    key: Key,
    among: SharedTexts,
    _loan: Loan,
}

struct Share(Arc<Text>);

impl SharedTexts {
    /// Unless somebody is being sent it already, it is written, and is kept if it is small or `has_room` for its size.
    pub fn get(
        &self,
        client: &Client,
        key: Key,
        has_room: impl FnOnce(usize) -> bool,
        write: impl FnOnce() -> Vec<u8>,
    ) -> Option<Bytes> {
        let known = self.0.lock().get(&key).and_then(Weak::upgrade);
        let text = match known.ok_or_else(write) {
            Ok(text) => text,
            Err(bytes) if bytes.capacity() <= SMALL_ANSWER => return Some(bytes.into()),
            Err(bytes) => {
                let _loan = has_room(bytes.capacity()).then(|| client.lend(Purpose::Reading, bytes.capacity()))?;
                let text = Arc::new(Text { bytes, key, among: self.clone(), _loan: _loan.secure() });
                self.0.lock().insert(key, Arc::downgrade(&text));
                text
            }
        };
        Some(until_sent(Share(text), client.lend(Purpose::Reading, SHARE_COST)))
    }
}

impl Drop for Text {
    fn drop(&mut self) {
        let mut texts = self.among.0.lock();
        if texts.get(&self.key).is_some_and(|text| text.strong_count() == 0) {
            texts.remove(&self.key);
        }
    }
}

impl AsRef<[u8]> for Share {
    fn as_ref(&self) -> &[u8] {
        &self.0.bytes
    }
}

impl Chunk {
    pub fn join<const N: usize>(parts: [Self; N]) -> Self {
        let mut whole = Self::from(Vec::with_capacity(parts.iter().map(|part| part.text.len()).sum()));
        parts.into_iter().for_each(|part| whole.append(part));
        whole
    }

    pub fn len(&self) -> usize {
        self.text.len() + self.shared.iter().map(|(_, text)| text.len()).sum::<usize>()
    }

    pub fn append(&mut self, other: Self) {
        self.shared.extend(other.shared.into_iter().map(|(at, text)| (self.text.len() + at, text)));
        self.text.extend(other.text);
    }

    /// At the end.
    pub fn insert(&mut self, text: Bytes) {
        match text.len() {
            ..=SMALL_ANSWER => self.text.extend_from_slice(&text),
            _ => self.shared.push((self.text.len(), text)),
        }
    }

    /// If it has any.
    pub fn drop_first_byte(&mut self) {
        if let Some((0, first)) = self.shared.first_mut() {
            *first = first.slice(1..);
        } else if !self.text.is_empty() {
            self.text.remove(0);
            self.shared.iter_mut().for_each(|(at, _)| *at -= 1);
        }
    }

    /// Accounts for it, as the last of its answer so far. It must end in text of its own.
    pub fn lend(self, client: &Client, last: &mut LastChunk) -> Pieces {
        let (text, mut pieces, mut from) = (last.lend(client, self.text), VecDeque::new(), 0);
        for (at, shared) in self.shared {
            pieces.extend([text.slice(std::mem::replace(&mut from, at)..at), shared]);
        }
        pieces.push_back(text.slice(from..));
        Pieces(pieces)
    }
}

impl From<Vec<u8>> for Chunk {
    fn from(text: Vec<u8>) -> Self {
        Self { text, shared: Vec::new() }
    }
}

impl Body for Pieces {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(mut self: Pin<&mut Self>, _: &mut Context) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        Poll::Ready(self.0.pop_front().map(|piece| Ok(Frame::data(piece))))
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.0.iter().map(|piece| piece.len() as u64).sum())
    }
}
