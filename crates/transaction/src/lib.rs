//! A transaction, its ID, and the rules about both that every node judges alike.
//!
//! An ID begins with the time at which its transaction was created. So all nodes agree, without talking, on how to cut
//! a pool into [`Slice`]s of time, and announcing, reconciling, indexing and expiry all work slice by slice.

#[cfg(target_arch = "x86_64")]
mod avx512;
mod bundle;
mod cache;
mod hashing;
mod id;
mod lifetime;
mod slice;
mod summary;
mod transaction;
mod voucher;

pub use bundle::{Bundle, Bundler};
pub use cache::prefetch;
pub use id::{MalformedId, TransactionId};
pub use lifetime::Lifetime;
pub use slice::{Entry, Slice};
pub use summary::{SetHash, Summary};
pub use transaction::{Invalid, Transaction};
pub use voucher::Voucher;

#[cfg(doctest)]
#[doc = include_str!("../README.md")]
struct Readme;
