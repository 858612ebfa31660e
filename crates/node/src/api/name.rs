//! The header `Tidewire-Node`, by which a client that wants several copies tells nodes apart behind load balancers.
//!
//! It has the start of the node's key, and for how many milliseconds the node has run. The status has both too. The key alone
//! would not do, since a restart changes it, nor would anything in the folder, since that may be a clone. But a folder is
//! locked, so two keys that were in use at the same time stand for two folders.

use axum::http::{HeaderName, HeaderValue};
use data_encoding::HEXLOWER as HEX;

use super::Api;

pub(super) const HEADER: HeaderName = HeaderName::from_static("tidewire-node");
const KEY_BYTES: usize = 8;

impl Api {
    pub(super) fn name(&self) -> HeaderValue {
        let (mut text, uptime_ms) = (String::with_capacity(40), self.milestones.started.0.elapsed().as_millis() as u64);
        HEX.encode_append(&self.key.0[..KEY_BYTES], &mut text);
        text.extend([" ", itoa::Buffer::new().format(uptime_ms)]);
        HeaderValue::try_from(text).expect("it has only digits and a space")
    }
}
