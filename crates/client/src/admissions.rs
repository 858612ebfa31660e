//! The stream of what a node admits.

use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use bytes::{Buf, Bytes, BytesMut};
use compact_str::CompactString;
use data_encoding::HEXLOWER;
use http_body_util::BodyExt;
use hyper::Response;
use hyper::body::Incoming;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer};
use std::sync::Arc;
use std::time::Duration;
use tidewire_transaction::{Transaction, TransactionId};
use tokio::time::Instant;

use crate::{Error, Stamps, Void};

/// Room for the largest body in base64.
const LINE_BYTES_MAX: usize = 2 * Transaction::SIZE_MAX;
/// A line without a body.
const LINE_BYTES_USUAL: usize = 150;
/// A node ends a run at about 1 MiB.
const RUN_BYTES_MAX: usize = 4 << 20;
/// The kinds of frame.
const MARK: u8 = 0;
const ADMISSION: u8 = 1;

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
    /// Without `follow`: be served even by a node that may lack something in some ranges, and [be told those](Admissions::gaps).
    pub gaps: bool,
    /// Include the transactions' bytes.
    pub bodies: bool,
    /// Keep only the IDs whose [sample number](TransactionId::sample_number) divides by this.
    pub sample: Option<u32>,
    /// Keep only the transactions to which the network's rule gives this key, such as a payee's account.
    pub key: Option<Vec<u8>>,
    /// Keep only those that have one of these keys, which may take 4 MiB in all.
    pub keys: Option<Arc<[Vec<u8>]>>,
    /// Keep only one worker's share.
    pub shard: Option<Shard>,
    /// Use the binary form, which is several times as fast. It has one portable cursor for each run of admissions, so to
    /// resume after any but the last of a run repeats that run.
    pub binary: bool,
    /// Have the node say [how far it has come](Admissions::cursor) at the start, and whenever it is quiet for 10 s
    /// or its [condition](Admissions::condition) changes.
    pub heartbeats: bool,
    /// Be given long cursors that are good at any node.
    pub portable: bool,
}

/// One of several parts of a feed, which together have each transaction once. A parent may be in another than its child.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Shard {
    /// From 0.
    pub index: u32,
    /// How many there are.
    pub count: u32,
    /// Put all transactions with one key into one shard. Otherwise it goes by their IDs.
    pub by_key: bool,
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
        path.extend(self.gaps.then_some("&gaps=true"));
        path.extend(self.sample.map(|sample| format!("&sample={sample}")));
        path.extend(self.key.as_ref().map(|key| format!("&key={}", HEXLOWER.encode(key))));
        path.extend(self.heartbeats.then_some("&heartbeats=true"));
        path.extend(self.portable.then_some("&portable=true"));
        if let Some(keys) = &self.keys {
            // The node refuses 0, and any other size than its network's.
            let size = keys.first().map(Vec::len).filter(|&size| keys.iter().all(|key| key.len() == size));
            path += &format!("&key_size={}", size.unwrap_or(0));
        }
        path.extend(self.binary.then_some("&format=binary"));
        path.extend(self.shard.map(|shard| format!("&shard={}/{}", shard.index, shard.count)));
        path.extend(self.shard.is_some_and(|shard| shard.by_key).then_some("&shard_by=key"));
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
    #[serde(default)]
    end: bool,
    /// Only when they have changed.
    voids: Option<Vec<Void>>,
    gaps: Option<Vec<Stamps>>,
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
    is_binary: bool,
    /// The start of a line or a frame whose end has not come yet.
    unread: BytesMut,
    /// The frames since the last mark, and their bytes.
    run: Vec<Admission>,
    run_size: usize,
    cursor: Option<CompactString>,
    condition: Condition,
    is_overdue: bool,
    /// What a heartbeat has last named, until that is taken.
    voids: Option<Vec<Void>>,
    gaps: Option<Vec<Stamps>>,
    /// Whether the node has said that a line will mark the end, and that has yet to come.
    lacks_its_end: bool,
    heard_at: Instant,
    /// The node's time when it answered, unless it is of an earlier release.
    opened_at_ms: Option<u64>,
    /// Admissions are left out until there is one of this time or later.
    from_ms: u64,
}

impl Admissions {
    pub(crate) fn new(response: Response<Incoming>, is_binary: bool) -> Self {
        Self {
            opened_at_ms: response.headers().get("tidewire-time-ms").and_then(|it| it.to_str().ok()?.parse().ok()),
            lacks_its_end: response.headers().contains_key("tidewire-end"),
            from_ms: 0,
            body: response.into_body(),
            is_binary,
            unread: BytesMut::new(),
            run: Vec::new(),
            run_size: 0,
            cursor: None,
            condition: Condition::Whole,
            is_overdue: false,
            voids: None,
            gaps: None,
            heard_at: Instant::now(),
        }
    }

    /// Leaves out what was admitted longer than this before the node answered.
    pub(crate) fn going_back_at_most(self, time: Duration) -> Self {
        let time_ms = u64::try_from(time.as_micros().div_ceil(1000)).unwrap_or(u64::MAX);
        Self { from_ms: self.opened_at_ms.unwrap_or(0).saturating_sub(time_ms), ..self }
    }

    /// When it was opened, or last brought any bytes. On a thin line, one admission can take long.
    pub fn heard_at(&self) -> Instant {
        self.heard_at
    }

    /// Whether a part of a line or of a run has come. A new stream would have to begin that again.
    pub fn is_amid_a_line(&self) -> bool {
        !self.unread.is_empty() || !self.run.is_empty()
    }

    /// What the last heartbeat said of the very node that gives this stream. One comes whenever that changes.
    pub fn condition(&self) -> Condition {
        self.condition
    }

    /// Whether a heartbeat has said, since this was last called, that transactions may have expired unread.
    pub fn take_overdue(&mut self) -> bool {
        std::mem::take(&mut self.is_overdue)
    }

    /// All the voids that the node knows of, if a heartbeat has named them since this was last called.
    pub fn take_voids(&mut self) -> Option<Vec<Void>> {
        self.voids.take()
    }

    /// The ranges in which the node may lack something, once a listing with `gaps` has reached its end.
    pub fn gaps(&self) -> Option<&[Stamps]> {
        self.gaps.as_deref()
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
            if let Some(mut admissions) = if self.is_binary { self.take_runs()? } else { self.take_lines()? } {
                admissions.drain(..admissions.iter().take_while(|it| it.admitted_at_ms < self.from_ms).count());
                if !admissions.is_empty() {
                    self.from_ms = 0;
                }
                return Ok(Some(admissions));
            }
            if self.unread.len() > LINE_BYTES_MAX {
                return Err(Error::Malformed(format!("a line of over {LINE_BYTES_MAX} bytes")));
            }
        }
        if self.is_amid_a_line() {
            return Err(Error::Malformed("the last line is cut short".into()));
        }
        if self.lacks_its_end { Err(Error::Connection("the answer was broken off".into())) } else { Ok(None) }
    }

    /// `None` unless a line has ended.
    fn take_lines(&mut self) -> Result<Option<Vec<Admission>>, Error> {
        let Some(end) = self.unread.iter().rposition(|&byte| byte == b'\n') else { return Ok(None) };
        let lines = self.unread.split_to(end + 1);
        // Checked as a whole, the text need not be checked again string by string.
        let mut lines = str::from_utf8(&lines).map_err(|error| Error::Malformed(error.to_string()))?;
        let (mut admissions, mut heartbeat) = (Vec::with_capacity(end / LINE_BYTES_USUAL + 1), None);
        while !lines.is_empty() {
            if let Some((admission, rest)) = usual_line(lines) {
                admissions.push(admission);
                (lines, heartbeat) = (rest, None);
                continue;
            }
            let mut values = serde_json::Deserializer::from_str(lines).into_iter();
            let Some(line) = values.next() else { break };
            heartbeat = match line? {
                Line { cursor, id: Some(id), admitted_at_ms: Some(admitted_at_ms), body, .. } => {
                    admissions.push(Admission { cursor, id, admitted_at_ms, body });
                    None
                }
                line => Some(self.note_heartbeat(line)?),
            };
            lines = lines[values.byte_offset()..].trim_ascii_start();
        }
        let last = heartbeat.or_else(|| Some(admissions.last()?.cursor.clone()));
        self.cursor = last.or(self.cursor.take());
        Ok(Some(admissions))
    }

    /// `None` unless a mark has come.
    fn take_runs(&mut self) -> Result<Option<Vec<Admission>>, Error> {
        let mut admissions = None::<Vec<_>>;
        while let Some(size) = self.unread.first_chunk().map(|size| u32::from_be_bytes(*size) as usize)
            && size <= self.unread.len() - size_of::<u32>()
        {
            self.unread.advance(size_of::<u32>());
            let mut frame = self.unread.split_to(size).freeze();
            match frame.try_get_u8() {
                Ok(ADMISSION) => {
                    let admission = self.admission_in(frame);
                    self.run.push(
                        admission.ok_or_else(|| Error::Malformed("a frame is too short, or lacks a mark".into()))?,
                    );
                }
                Ok(MARK) => {
                    let cursor = self.note_heartbeat(serde_json::from_slice(&frame)?)?;
                    self.run.last_mut().into_iter().for_each(|last| last.cursor = cursor.clone());
                    (self.cursor, self.run_size) = (Some(cursor), 0);
                    admissions.get_or_insert_default().append(&mut self.run);
                }
                _ => {}
            }
        }
        Ok(admissions)
    }

    fn admission_in(&mut self, mut frame: Bytes) -> Option<Admission> {
        self.run_size = Some(self.run_size + frame.len()).filter(|&size| size <= RUN_BYTES_MAX)?;
        let id = TransactionId::from_bytes(frame.first_chunk()?);
        frame.advance(TransactionId::SIZE);
        let admitted_at_ms = frame.try_get_u64().ok()?;
        Some(Admission { cursor: self.cursor.clone()?, id, admitted_at_ms, body: (!frame.is_empty()).then_some(frame) })
    }

    /// Returns its cursor.
    fn note_heartbeat(&mut self, line: Line) -> Result<CompactString, Error> {
        let Line { cursor, id: None, admitted_at_ms: None, body: None, behind, partial, overdue, end, voids, gaps } =
            line
        else {
            return Err(Error::Malformed("a line lacks its ID or its time".into()));
        };
        let at_best = if partial { Condition::Partial } else { Condition::Whole };
        self.condition = if behind { Condition::Behind } else { at_best };
        self.is_overdue |= overdue;
        self.lacks_its_end &= !end;
        (self.voids, self.gaps) = (voids.or(self.voids.take()), gaps);
        Ok(cursor)
    }
}

/// An admission that is written just as nodes write them, and the text behind it. That takes a fraction of a JSON parser's time.
fn usual_line(text: &str) -> Option<(Admission, &str)> {
    let (cursor, text) = text.strip_prefix(r#"{"cursor":""#)?.split_once('"')?;
    let (id, text) = text.strip_prefix(r#","id":""#)?.split_at_checked(2 * TransactionId::SIZE)?;
    let text = text.strip_prefix(r#"","admitted_at_ms":"#)?;
    let (time, text) = text.split_at(text.bytes().position(|byte| !byte.is_ascii_digit())?);
    let (body, text) = match text.strip_prefix(r#","body":""#).and_then(|text| text.split_once('"')) {
        Some((body, text)) => (Some(BASE64.decode(body.as_bytes()).ok()?.into()), text),
        None => (None, text),
    };
    let cursor = (!cursor.contains('\\')).then(|| cursor.into())?;
    Some((
        Admission { cursor, id: id.parse().ok()?, admitted_at_ms: time.parse().ok()?, body },
        text.strip_prefix("}\n")?,
    ))
}

fn some_id<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<TransactionId>, D::Error> {
    crate::replies::id(deserializer).map(Some)
}

fn base64<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Bytes>, D::Error> {
    let text = String::deserialize(deserializer)?;
    Ok(Some(BASE64.decode(text.as_bytes()).map_err(D::Error::custom)?.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_usual_line_is_read_as_the_json_parser_would_read_it_and_any_other_is_left_to_that() {
        let id = TransactionId { created_ms: 7, hash: [0xa5; 32] };
        let line = |cursor, more| format!("{{\"cursor\":\"{cursor}\",\"id\":\"{id}\",\"admitted_at_ms\":9{more}}}\n");
        for text in [line("0a-5.g~x", ""), line("é", r#","body":"AQID""#)] {
            let Line { cursor, id, admitted_at_ms, body, .. } = serde_json::from_str(&text).unwrap();
            let admission = Admission { cursor, id: id.unwrap(), admitted_at_ms: admitted_at_ms.unwrap(), body };
            assert_eq!(usual_line(&format!("{text}next")), Some((admission, "next")));
            assert!(text.char_indices().all(|(at, _)| usual_line(&text[..at]).is_none()));
        }
        for text in [line(r"a\/b", ""), line("a", ".5"), line("a", r#","later":1"#), line("a", r#","body":"A\/ID""#)] {
            assert_eq!(usual_line(&text), None);
        }
    }
}
