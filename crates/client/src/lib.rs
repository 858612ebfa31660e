//! A client for a Tidewire node's HTTP API. It needs a tokio runtime.
//!
//! Each call is one request: it neither retries nor gives up, so wrap it in the timeout that suits you.
//!
//! ```no_run
//! # async fn pay() -> Result<(), Box<dyn std::error::Error>> {
//! use tidewire_client::{Answer, Client};
//! use tidewire_transaction::Transaction;
//!
//! let node = Client::new("127.0.0.1:7401")?;
//! let transaction = Transaction::new(node.status().await?.time_ms, &[], b"a signed payment")?;
//! if let Answer::Accepted { id, .. } = node.submit(&transaction).await? {
//!     println!("{id} is on the node's disk");
//! }
//! # Ok(()) }
//! ```

mod admissions;
mod client;
mod replies;

pub use admissions::{Admission, Admissions, AdmissionsQuery};
pub use client::{BATCH_BYTES_MAX, BATCH_LENGTH_MAX, Client};
pub use replies::{Answer, Digest, Error, Peers, Readiness, Status};
