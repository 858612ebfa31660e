//! The stream of what a node admits.

use bytes::{Buf, Bytes, BytesMut};
use compact_str::CompactString;
use data_encoding::{BASE64, HEXLOWER};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer};
use tidewire_transaction::{Transaction, TransactionId};
use tokio::time::Instant;

use crate::Error;

/// Room for the largest body in base64.
const LINE_BYTES_MAX: usize = 2 * Transaction::SIZE_MAX;
/// A line without a body.
const LINE_BYTES_USUAL: usize = 150;

/// Which admissions to list. The default is all that the node holds, without bodies, and no more.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct AdmissionsQuery {
    /// Start after the admission with this cursor. None is skipped, but after a crash some may be repeated.
    pub after: Option<String>,
    /// Unless there is a cursor: where to start.
    pub from: Start,
    /// Go on with new admissions as they come.
    pub follow: bool,
    /// Be served even by a node that has not caught up. Otherwise it refuses a listing without `follow`,
    /// and another node's portable cursor.
    pub partial: bool,
    /// Include the transactions' bytes.
    pub bodies: bool,
    /// Keep only the IDs whose [sample number](TransactionId::sample_number) divides by this.
    pub sample: Option<u32>,
    /// Keep only the transactions to which the network's rule gives this key, such as a payee's account.
    pub key: Option<Vec<u8>>,
    /// Have the node say [how far it has come](Admissions::cursor) at the start, and whenever it is quiet for 10 s
    /// or its [condition](Admissions::condition) changes.
    pub heartbeats: bool,
    /// Be given long cursors that are good at any node.
    pub portable: bool,
}

/// Where a stream starts.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Start {
    /// With all that the node holds.
    #[default]
    Beginning,
    /// With what it admits from now on.
    Now,
    /// With what it has admitted since this time by its own clock, in milliseconds since 1970.
    At(u64),
    /// With what it has admitted in the last so many milliseconds.
    Ago(u64),
}

impl AdmissionsQuery {
    pub(crate) fn path(&self) -> String {
        let mut path = format!("/v1/admissions?follow={}&bodies={}", self.follow, self.bodies);
        path.extend(self.partial.then_some("&partial=true"));
        path.extend(self.sample.map(|sample| format!("&sample={sample}")));
        path.extend(self.key.as_ref().map(|key| format!("&key={}", HEXLOWER.encode(key))));
        path.extend(self.heartbeats.then_some("&heartbeats=true"));
        path.extend(self.portable.then_some("&portable=true"));
        match self.from {
            Start::Beginning => {}
            Start::Now => path += "&from=now",
            Start::Ago(ago_ms) => path += &format!("&from=now-{ago_ms}"),
            Start::At(time_ms) => path += &format!("&from={time_ms}"),
        }
        if let Some(cursor) = &self.after {
            // A cursor is opaque, so any of its bytes may need escaping.
            let escape = |byte: u8| match byte.is_ascii_alphanumeric() || b"-._~".contains(&byte) {
                true => char::from(byte).to_string(),
                false => format!("%{byte:02X}"),
            };
            path += "&after=";
            path.extend(cursor.bytes().map(escape));
        }
        path
    }
}

/// One transaction that a node has admitted.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Admission {
    /// Where to resume after it. Unless they are portable, most are short enough to need no allocation.
    pub cursor: CompactString,
    /// Its full ID.
    pub id: TransactionId,
    /// When, by the node's clock.
    pub admitted_at_ms: u64,
    /// Its bytes as the node serves them, if they were asked for.
    pub body: Option<Bytes>,
}

/// An admission, or a heartbeat.
#[derive(Deserialize)]
struct Line {
    cursor: CompactString,
    #[serde(default, deserialize_with = "some_id")]
    id: Option<TransactionId>,
    admitted_at_ms: Option<u64>,
    #[serde(default, deserialize_with = "base64")]
    body: Option<Bytes>,
    #[serde(default)]
    behind: bool,
    #[serde(default)]
    partial: bool,
    #[serde(default)]
    overdue: bool,
}

/// What a node may lack, from worst to best.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    /// Even the newest transactions, as when it is cut off, full or catching up.
    Behind,
    /// Those of some stamps.
    Partial,
    /// Nothing, for all that it has said.
    Whole,
}

/// An open stream of admissions.
#[derive(Debug)]
pub struct Admissions {
    body: Incoming,
    /// The start of a line whose end has not come yet.
    unread: BytesMut,
    cursor: Option<CompactString>,
    condition: Condition,
    is_overdue: bool,
    heard_at: Instant,
}

impl Admissions {
    pub(crate) fn new(body: Incoming) -> Self {
        Self {
            body,
            unread: BytesMut::new(),
            cursor: None,
            condition: Condition::Whole,
            is_overdue: false,
            heard_at: Instant::now(),
        }
    }

    /// When it was opened, or last brought any bytes. On a thin line, one admission can take long.
    pub fn heard_at(&self) -> Instant {
        self.heard_at
    }

    /// Whether a part of a line has come. A new stream would have to begin that again.
    pub fn is_amid_a_line(&self) -> bool {
        !self.unread.is_empty()
    }

    /// What the last heartbeat said of the very node that gives this stream. One comes whenever that changes.
    pub fn condition(&self) -> Condition {
        self.condition
    }

    /// Whether a heartbeat has said, since this was last called, that transactions may have expired unread.
    pub fn take_overdue(&mut self) -> bool {
        std::mem::take(&mut self.is_overdue)
    }

    /// Where to resume after all that has been returned, once anything has.
    pub fn cursor(&self) -> Option<&str> {
        self.cursor.as_deref()
    }

    /// Waits for admissions and returns all that have come, or `None` at the end. Cancelling it loses none.
    ///
    /// After a heartbeat there may be none.
    pub async fn next(&mut self) -> Result<Option<Vec<Admission>>, Error> {
        while let Some(frame) = self.body.frame().await {
            let Ok(data) = frame.map_err(|error| Error::Connection(error.into()))?.into_data() else { continue };
            self.heard_at = Instant::now();
            self.unread.extend_from_slice(&data);
            if let Some(end) = self.unread.iter().rposition(|&byte| byte == b'\n') {
                // Checked as a whole, the text need not be checked again string by string.
                let lines = str::from_utf8(&self.unread[..end]).map_err(|error| Error::Malformed(error.to_string()))?;
                let mut admissions = Vec::with_capacity(end / LINE_BYTES_USUAL + 1);
                let mut heartbeat = None;
                for line in serde_json::Deserializer::from_str(lines).into_iter() {
                    heartbeat = match line? {
                        Line { cursor, id: Some(id), admitted_at_ms: Some(admitted_at_ms), body, .. } => {
                            admissions.push(Admission { cursor, id, admitted_at_ms, body });
                            None
                        }
                        Line { cursor, id: None, admitted_at_ms: None, body: None, behind, partial, overdue } => {
                            let at_best = if partial { Condition::Partial } else { Condition::Whole };
                            self.condition = if behind { Condition::Behind } else { at_best };
                            self.is_overdue |= overdue;
                            Some(cursor)
                        }
                        _ => return Err(Error::Malformed("a line lacks its ID or its time".into())),
                    };
                }
                let last = heartbeat.or_else(|| Some(admissions.last()?.cursor.clone()));
                self.cursor = last.or(self.cursor.take());
                self.unread.advance(end + 1);
                return Ok(Some(admissions));
            }
            if self.unread.len() > LINE_BYTES_MAX {
                return Err(Error::Malformed(format!("a line of over {LINE_BYTES_MAX} bytes")));
            }
        }
        if self.unread.is_empty() { Ok(None) } else { Err(Error::Malformed("the last line is cut short".into())) }
    }
}

fn some_id<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<TransactionId>, D::Error> {
    crate::replies::id(deserializer).map(Some)
}

fn base64<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Bytes>, D::Error> {
    let text = String::deserialize(deserializer)?;
    Ok(Some(BASE64.decode(text.as_bytes()).map_err(D::Error::custom)?.into()))
}
