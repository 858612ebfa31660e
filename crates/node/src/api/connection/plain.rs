//! Submissions that come whole in one read, and use nothing of HTTP beyond a length.
//!
//! Most do, and a node wakes for each with cold caches. So they are spared hyper's buffers, timers and channels. All that is not
//! plainly such a request is left to hyper, as it came. The answers are the same either way. See `journal/decisions/api-cost.md`.

use axum::body::{Body, HttpBody};
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, header};
use axum::response::Response;
use bytes::{Buf, Bytes};
use futures_util::FutureExt;
use http_body_util::BodyExt;
use std::cell::RefCell;
use std::future::poll_fn;
use std::mem::MaybeUninit;
use std::ops::ControlFlow::{Break, Continue};
use std::time::{SystemTime, UNIX_EPOCH};
use tokio::io::AsyncWriteExt;

use super::borrowed::Borrowed;
use super::{Caller, Connection, Ending, Next};
use crate::api::browsers::is_public_name;
use crate::api::submit::{Options, Submitter};

const HEADERS_MAX: usize = 32;
/// Room for the head of any answer.
const HEAD_SIZE: usize = 320;

thread_local! {
    /// The last second in which this thread has answered, and that as a header has it.
    static DATE: RefCell<(u64, String)> = const { RefCell::new((u64::MAX, String::new())) };
}

/// One that no layer of the router would refuse.
pub(super) struct Plain {
    path: &'static str,
    caller: Caller,
    from: Submitter,
    body: Bytes,
    size: usize,
}

struct Parsed<'a> {
    path: &'static str,
    options: Options,
    /// Only those that a submission is judged by.
    headers: HeaderMap,
    has_public_host: bool,
    body: &'a [u8],
}

impl<'a> Parsed<'a> {
    /// `None` unless the bytes are just one such request.
    fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (mut request, mut fields) = (httparse::Request::new(&mut []), [MaybeUninit::uninit(); HEADERS_MAX]);
        let head = bytes.starts_with(b"POST /").then(|| request.parse_with_uninit_headers(bytes, &mut fields))?;
        let (httparse::Status::Complete(head_size), Some(1)) = (head.ok()?, request.version) else { return None };
        let (path, options) = Options::of_plain(request.path?)?;
        let (body, mut headers, mut has_length, mut has_public_host) =
            (&bytes[head_size..], HeaderMap::new(), false, false);
        for &mut httparse::Header { name, value } in request.headers {
            let is = |known: &str| name.eq_ignore_ascii_case(known);
            if is("content-length") {
                has_length = (value == itoa::Buffer::new().format(body.len()).as_bytes()).then_some(true)?;
            } else if is("host") {
                has_public_host |= is_public_name(value);
            } else if is("authorization") || name.get(..9).is_some_and(|it| it.eq_ignore_ascii_case("tidewire-")) {
                headers.append(HeaderName::try_from(name).ok()?, HeaderValue::from_bytes(value).ok()?);
            } else if ["origin", "transfer-encoding", "expect", "upgrade"].into_iter().any(is)
                || is("connection") && !value.eq_ignore_ascii_case(b"keep-alive")
            {
                return None;
            }
        }
        has_length.then_some(Self { path, options, headers, has_public_host, body })
    }
}

impl Connection<'_> {
    pub(super) fn plain_request(&self, bytes: &[u8]) -> Option<Plain> {
        let Parsed { path, options, headers, has_public_host, body } = Parsed::parse(bytes)?;
        let caller = Some(self.caller(path, &headers)).filter(|caller| caller.has_token || !has_public_host)?;
        let from = self.submitter(&caller, &headers, options)?;
        Some(Plain { path, caller, from, body: Bytes::copy_from_slice(body), size: bytes.len() })
    }

    pub(super) async fn serve_plainly(&self, socket: &mut Borrowed<'_>, request: Plain) -> Next {
        let Plain { path, caller, from, body, size } = request;
        self.idleness.end();
        self.begin(&caller, &Method::POST, path, size as u64).await;
        let stream = self.stream();
        let exchange = async {
            let mut response = self.api.submit_to(path, &from, body.into()).await;
            self.finish(&mut response, caller.submits);
            self.idleness.begin();
            let is_last = response.headers().contains_key(header::CONNECTION);
            let (head, body) = encode(response);
            match socket.write_all_buf(&mut Buf::chain(&head[..], body)).await {
                Ok(()) if is_last => Break(Ending::Whole),
                Ok(()) => Continue(()),
                Err(_) => Break(Ending::Broken),
            }
        };
        let reset = async {
            // Until then there is nothing to watch, and this is the cheaper wait.
            let _ = poll_fn(|context| stream.poll_read_ready(context)).await;
            self.watch_until_reset(&stream).await;
        };
        tokio::select! {
            biased;
            next = exchange => next,
            () = reset => Break(Ending::Reset),
        }
    }
}

/// Its head, as hyper would write that, and its body.
fn encode(response: Response) -> (Vec<u8>, Bytes) {
    let ((parts, body), mut head) = (response.into_parts(), Vec::with_capacity(HEAD_SIZE));
    let (status, body) = (parts.status, whole(body));
    let mut add = |pieces: &[&[u8]]| pieces.iter().for_each(|piece| head.extend_from_slice(piece));
    add(&[b"HTTP/1.1 ", status.as_str().as_bytes(), b" ", status.canonical_reason().unwrap_or_default().as_bytes()]);
    for (name, value) in &parts.headers {
        add(&[b"\r\n", name.as_str().as_bytes(), b": ", value.as_bytes()]);
    }
    add(&[b"\r\ncontent-length: ", itoa::Buffer::new().format(body.len()).as_bytes()]);
    DATE.with_borrow_mut(|(second, date)| {
        let now = SystemTime::now().max(UNIX_EPOCH);
        let this_second = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        if std::mem::replace(second, this_second) != this_second {
            *date = httpdate::fmt_http_date(now);
        }
        add(&[b"\r\ndate: ", date.as_bytes(), b"\r\n\r\n"]);
    });
    (head, body)
}

fn whole(mut body: Body) -> Bytes {
    let bytes = body.frame().now_or_never().and_then(|frame| frame?.ok()?.into_data().ok());
    bytes.filter(|_| body.is_end_stream()).expect("the answer to a submission is in one piece")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn request(line: &str, headers: &str, body: &str) -> Option<Parsed<'static>> {
        Parsed::parse(format!("{line}\r\nHost: localhost\r\n{headers}\r\n\r\n{body}").leak().as_bytes())
    }

    #[test]
    fn only_one_whole_submission_of_a_stated_length_is_plain() {
        let (line, length) = ("POST /v1/batches?until=relayed HTTP/1.1", "Content-Length: 4");
        let plain =
            request(line, "Connection: Keep-Alive\r\nAccept: */*\r\ncontent-LENGTH: 4\r\nAuthorization: a", "body");
        assert!(plain.is_some_and(|it| it.path == "/v1/batches" && it.body == b"body" && it.headers.len() == 1));
        for body in ["", "bod", "body\r\n", "bodyPOST /"] {
            assert!(request(line, length, body).is_none(), "{body}");
        }
        for line in ["POST /v1/batches HTTP/1.0", "PUT /v1/batches HTTP/1.1", "POST /v1/batches?a=b HTTP/1.1"] {
            assert!(request(line, length, "body").is_none(), "{line}");
        }
        let others = ["Content-Length: 5", "Transfer-Encoding: chunked", "Expect: 100-continue", "Origin: null"];
        for header in others.into_iter().chain(["Connection: close", "Upgrade: h2c", "Content-Length : 4", " folded"]) {
            assert!(request(line, &format!("{length}\r\n{header}"), "body").is_none(), "{header}");
            assert!(request(line, &format!("{header}\r\n{length}"), "body").is_none(), "{header}");
        }
        for header in ["Content-Length: +4", "Content-Length: 4, 4", "Accept: */*"] {
            assert!(request(line, header, "body").is_none(), "{header}");
        }
    }
}
