//! The header `Tidewire-Node`, by which a client that wants several copies tells nodes apart behind load balancers.
//!
//! It has the start of the node's key, and for how many milliseconds the node has run. The status has both too. The key alone
//! would not do, since a restart changes it, nor would anything in the folder, since that may be a clone. But a folder is
//! locked, so two keys that were in use at the same time stand for two folders.

use axum::http::{HeaderName, HeaderValue};

use super::Api;

pub(super) const HEADER: HeaderName = HeaderName::from_static("tidewire-node");
const KEY_BYTES: usize = 8;

impl Api {
    pub(super) fn name(&self) -> HeaderValue {
        let (mut key, mut uptime) = (const_hex::Buffer::<KEY_BYTES>::new(), itoa::Buffer::new());
        let uptime_ms = self.milestones.started.0.elapsed().as_millis() as u64;
        let text = [key.format_slice(&self.key.0[..KEY_BYTES]), " ", uptime.format(uptime_ms)].concat();
        HeaderValue::try_from(text).expect("it has only digits and a space")
    }
}
