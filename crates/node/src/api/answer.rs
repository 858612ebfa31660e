//! What clients are told: acceptance, or a problem document (RFC 9457).

use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde::{Serialize, Serializer};
use std::fmt::Display;
use tidewire_transaction::{Invalid, TransactionId};

/// The answer to one submission.
#[derive(Serialize)]
#[serde(untagged)]
pub(super) enum Answer {
    Accepted { code: Code, id: Hex, expires_at_ms: u64 },
    Refused(Box<Problem>),
}

/// A request that failed, and what a person can do about it.
#[derive(Debug, Clone, Serialize)]
pub(super) struct Problem {
    code: Code,
    status: u16,
    title: &'static str,
    detail: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    time_ms: Option<u64>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    missing: Vec<Hex>,
}

/// The word that a program acts on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(into = "&'static str")]
pub(super) enum Code {
    Accepted,
    Busy,
    MissingParents,
    Clock,
    Invalid,
    NotFound,
    NotReady,
}

/// An ID as JSON.
#[derive(Debug, Clone, Copy)]
pub(super) struct Hex(TransactionId);

impl Answer {
    pub fn accepted(id: TransactionId, expires_at_ms: u64) -> Self {
        Self::Accepted { code: Code::Accepted, id: Hex(id), expires_at_ms }
    }

    pub fn code(&self) -> Code {
        match self {
            Self::Accepted { code, .. } => *code,
            Self::Refused(problem) => problem.code,
        }
    }
}

impl Problem {
    pub fn new(code: Code, status: StatusCode, detail: impl Display) -> Self {
        let title = status.canonical_reason().unwrap_or_default();
        Self { code, status: status.as_u16(), title, detail: detail.to_string(), time_ms: None, missing: Vec::new() }
    }

    pub fn invalid(detail: impl Display) -> Self {
        Self::new(Code::Invalid, StatusCode::BAD_REQUEST, detail)
    }

    pub fn too_large(detail: impl Display) -> Self {
        Self::new(Code::Invalid, StatusCode::PAYLOAD_TOO_LARGE, detail)
    }

    pub fn not_found(detail: impl Display) -> Self {
        Self::new(Code::NotFound, StatusCode::NOT_FOUND, detail)
    }

    pub fn busy(reason: impl Display) -> Self {
        Self::new(Code::Busy, StatusCode::SERVICE_UNAVAILABLE, format_args!("{reason}; try again later, or elsewhere"))
    }

    pub fn clock(created_ms: u64, time_ms: u64) -> Self {
        let (gap, side) = (created_ms.abs_diff(time_ms), if created_ms < time_ms { "behind" } else { "ahead of" });
        let detail =
            format_args!("the stamp is {gap} ms {side} this node's clock; stamp the payload anew from time_ms");
        Self { time_ms: Some(time_ms), ..Self::new(Code::Clock, StatusCode::UNPROCESSABLE_ENTITY, detail) }
    }

    pub fn missing_parents(missing: Vec<TransactionId>) -> Self {
        let detail = "the parents listed as missing did not reach this node in time; submit them, and then this again";
        let missing = missing.into_iter().map(Hex).collect();
        Self { missing, ..Self::new(Code::MissingParents, StatusCode::CONFLICT, detail) }
    }

    pub fn code(&self) -> Code {
        self.code
    }
}

impl From<Invalid> for Problem {
    fn from(rule: Invalid) -> Self {
        if matches!(rule, Invalid::TooLarge(_)) { Self::too_large(rule) } else { Self::invalid(rule) }
    }
}

impl From<Problem> for Answer {
    fn from(problem: Problem) -> Self {
        Self::Refused(Box::new(problem))
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let mut response = respond("application/problem+json", to_json(&self));
        *response.status_mut() = StatusCode::from_u16(self.status).expect("it was made from a status");
        if self.code == Code::Busy {
            response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
        }
        // The rest of such a request may be unread, and then the connection cannot carry another.
        if response.status() == StatusCode::PAYLOAD_TOO_LARGE {
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }
}

impl Code {
    /// The answers that a submission can get.
    pub const OF_SUBMISSIONS: [Self; 5] =
        [Self::Accepted, Self::Busy, Self::MissingParents, Self::Clock, Self::Invalid];
}

impl From<Code> for &'static str {
    fn from(code: Code) -> Self {
        match code {
            Code::Accepted => "accepted",
            Code::Busy => "busy",
            Code::MissingParents => "missing_parents",
            Code::Clock => "clock",
            Code::Invalid => "invalid",
            Code::NotFound => "not_found",
            Code::NotReady => "not_ready",
        }
    }
}

impl Serialize for Hex {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

pub(super) const JSON: &str = "application/json";

/// A 200.
pub(super) fn respond(content_type: &'static str, body: impl Into<Bytes>) -> Response {
    let mut response = Response::new(body.into().into());
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

/// JSON that ends its line, for the sake of terminals.
pub(super) fn to_json(value: &impl Serialize) -> Vec<u8> {
    let mut text = serde_json::to_vec(value).expect("every answer can be written as JSON");
    text.push(b'\n');
    text
}
