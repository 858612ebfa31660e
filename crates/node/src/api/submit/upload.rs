//! Reading a request's body.

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use futures_util::FutureExt;
use http_body_util::BodyExt;
use std::error::Error;
use std::io;
use std::time::Duration;
use tokio::time::timeout;

use super::too_many;
use crate::api::answer::Problem;
use crate::limiter::{Client, Loan, SEAT_BYTES};

/// How long a body may take to arrive: the largest batch at 600 kbit/s.
const BODY_TIMEOUT: Duration = Duration::from_secs(60);

/// Reads a body, borrowing memory as it comes: a length that is only promised costs nothing.
pub(in crate::api) async fn receive(
    client: &Client,
    mut body: Body,
    what: &str,
    size_max: usize,
) -> Result<(Bytes, Loan), Problem> {
    let too_large = || Problem::too_large(format_args!("a {what} may be at most {size_max} bytes long"));
    if body.size_hint().lower() > size_max as u64 {
        return Err(too_large());
    }
    // Without room the body is still read, and thrown away, so that the connection stays fit for the next try.
    let promised = body.size_hint().exact().map_or(size_max, |length| length as usize);
    // A small one has mostly come with its head.
    let mut first = body.frame().now_or_never();
    if let Some(Some(Ok(frame))) = &first
        && let Some(whole) = frame.data_ref().filter(|data| data.len() == promised && promised <= SEAT_BYTES)
    {
        return Ok((Bytes::copy_from_slice(whole), client.lend_for_submission(promised)));
    }
    let (upload, mut size) = (client.begin_upload(promised), 0);
    let mut kept = Some(Vec::new());
    let read = async {
        loop {
            // Thousands that wait for the rest of a body take too much. So this one has its answer first.
            if kept.is_none() && size < promised && client.is_in_a_crowd() {
                let mut rest = std::mem::take(&mut body);
                tokio::spawn(timeout(BODY_TIMEOUT, async move { while let Some(Ok(_)) = rest.frame().await {} }));
                return Err(too_many());
            }
            let frame = tokio::select! {
                biased;
                () = upload.recall(), if kept.is_some() => {
                    kept = None;
                    continue;
                }
                frame = async { if let Some(first) = first.take() { first } else { body.frame().await } } => frame,
            };
            let Some(frame) = frame else { return Ok(()) };
            let frame = frame.map_err(|error| broken(error).with_body_unread())?;
            let chunk = frame.into_data().unwrap_or_default();
            size += chunk.len();
            if size > size_max {
                return Err(too_large());
            }
            client.note_activity();
            kept.take_if(|_| !upload.grow(chunk.len()));
            if let Some(bytes) = &mut kept {
                // It doubles, but not beyond its length, or it could keep twice what it has borrowed.
                if size > bytes.capacity() {
                    bytes.reserve_exact((2 * size).min(promised).max(size) - bytes.len());
                }
                bytes.extend_from_slice(&chunk);
            }
        }
    };
    // Not `invalid`, which is final: the delay may be this node's own.
    let too_late = |_| Problem::not_stored("the body did not arrive in time").with_body_unread();
    timeout(BODY_TIMEOUT, read).await.map_err(too_late)??;
    let (bytes, loan) = kept.zip(upload.finish()).ok_or_else(too_many)?;
    Ok((bytes.into(), loan))
}

/// A body that ends early may have been cut by a proxy, and says nothing of the bytes that the client meant.
fn broken(error: axum::Error) -> Problem {
    let mut causes = std::iter::successors(error.source(), |&cause| cause.source());
    match causes.find_map(|cause| cause.downcast_ref::<io::Error>()).map(io::Error::kind) {
        Some(io::ErrorKind::UnexpectedEof) => Problem::busy("the connection ended before the body did"),
        _ => Problem::invalid(format_args!("the body is broken: {error}")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::answer::Code;
    use crate::api::submit::BATCH_SIZE_MAX;
    use crate::limiter::{Limiter, Purpose};
    use std::convert::Infallible;

    /// A body that does not say beforehand how long it is.
    fn in_chunks(count: usize, size: usize) -> Body {
        let chunk = Bytes::from(vec![0; size]);
        Body::from_stream(futures_util::stream::iter(vec![Ok::<_, Infallible>(chunk); count]))
    }

    #[tokio::test]
    async fn a_body_is_counted_as_it_comes() {
        let serve = async |client| {
            let (bytes, loan) = receive(&client, in_chunks(10, 10), "batch", 100).await.unwrap();
            assert_eq!((bytes.len(), loan.size()), (100, 100));
            let refusal = receive(&client, in_chunks(11, 10), "batch", 100).await.err();
            assert_eq!(refusal.map(|why| why.code()), Some(Code::Invalid));
        };
        Limiter::default().seat(serve).await;
    }

    #[tokio::test]
    async fn bodies_that_wait_for_the_driver_use_up_the_memory_for_more() {
        let serve = async |client| {
            let largest = async || receive(&client, in_chunks(4, BATCH_SIZE_MAX / 4), "batch", BATCH_SIZE_MAX).await;
            let mut waiting = Vec::new();
            for _ in 0..Purpose::Submitting.memory_max(0) / BATCH_SIZE_MAX {
                waiting.push(largest().await.unwrap());
            }
            assert_eq!(largest().await.err().map(|why| why.code()), Some(Code::Busy));
            waiting.pop();
            assert!(largest().await.is_ok());
        };
        Limiter::default().seat(serve).await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_that_never_comes_may_be_sent_again() {
        let (body, mut code) = (Body::from_stream(futures_util::stream::pending::<std::io::Result<Bytes>>()), None);
        let serve = async |client| code = receive(&client, body, "batch", 100).await.err().map(|why| why.code());
        Limiter::default().seat(serve).await;
        assert_eq!(code, Some(Code::Busy));
    }
}
