//! The stream of what a node admits.

use bytes::{Buf, Bytes, BytesMut};
use compact_str::CompactString;
use data_encoding::BASE64;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer};
use tidewire_transaction::{Transaction, TransactionId};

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
    /// Go on with new admissions as they come.
    pub follow: bool,
    /// Without `follow`: list what the node holds even if it has not caught up since it started. Otherwise it refuses.
    pub partial: bool,
    /// Include the transactions' bytes.
    pub bodies: bool,
    /// Keep only the IDs whose [sample number](TransactionId::sample_number) divides by this.
    pub sample: Option<u32>,
}

impl AdmissionsQuery {
    pub(crate) fn path(&self) -> String {
        let mut path = format!("/v1/admissions?follow={}&bodies={}", self.follow, self.bodies);
        path.extend(self.partial.then_some("&partial=true"));
        path.extend(self.sample.map(|sample| format!("&sample={sample}")));
        if let Some(cursor) = &self.after {
            // A cursor is opaque, so any of its bytes may need escaping.
            let escape = |byte: u8| match byte.is_ascii_alphanumeric() {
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
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
pub struct Admission {
    /// Where to resume after it. Most are short enough to need no allocation.
    pub cursor: CompactString,
    /// Its full ID.
    #[serde(deserialize_with = "crate::replies::id")]
    pub id: TransactionId,
    /// When, by the node's clock.
    pub admitted_at_ms: u64,
    /// Its bytes as the node serves them, if they were asked for.
    #[serde(default, deserialize_with = "base64")]
    pub body: Option<Bytes>,
}

/// An open stream of admissions.
#[derive(Debug)]
pub struct Admissions {
    body: Incoming,
    /// The start of a line whose end has not come yet.
    unread: BytesMut,
}

impl Admissions {
    pub(crate) fn new(body: Incoming) -> Self {
        Self { body, unread: BytesMut::new() }
    }

    /// Waits for admissions and returns all that have come, or `None` at the end. Cancelling it loses none.
    pub async fn next(&mut self) -> Result<Option<Vec<Admission>>, Error> {
        while let Some(frame) = self.body.frame().await {
            let Ok(data) = frame.map_err(|error| Error::Connection(error.into()))?.into_data() else { continue };
            self.unread.extend_from_slice(&data);
            if let Some(end) = self.unread.iter().rposition(|&byte| byte == b'\n') {
                // Checked as a whole, the text need not be checked again string by string.
                let lines = str::from_utf8(&self.unread[..end]).map_err(|error| Error::Malformed(error.to_string()))?;
                let mut admissions = Vec::with_capacity(end / LINE_BYTES_USUAL + 1);
                for admission in serde_json::Deserializer::from_str(lines).into_iter() {
                    admissions.push(admission?);
                }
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

fn base64<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Bytes>, D::Error> {
    let text = String::deserialize(deserializer)?;
    Ok(Some(BASE64.decode(text.as_bytes()).map_err(D::Error::custom)?.into()))
}
