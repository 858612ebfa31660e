//! Fetching what comparisons have shown the node to lack, and serving what peers lack.
//!
//! | Part        | Decides                                                  |
//! |-------------|----------------------------------------------------------|
//! | `claim`     | what a differing slice is worth, and how it is asked for |
//! | `pulls`     | which of those are pulled when, and from whom            |
//! | `expiry`    | how close to expiry the node compares and pulls          |
//! | `mending`   | how a full node pulls the slices that damage has hit     |
//! | `responder` | what a peer's pulls are answered with                    |
//! | `spreading` | which peer is sent a slice that many want                |
//! | `backlog`   | nothing: it knows how much is lacking                    |

pub(crate) mod backlog;
pub(crate) mod claim;
pub(crate) mod expiry;
pub(crate) mod mending;
pub(crate) mod pulls;
pub(crate) mod responder;
mod spreading;

use crate::context::Context;
use crate::holdings::Holdings;
use crate::links::Links;

/// What it takes to compare and to pull.
pub(crate) struct Parties<'a, P> {
    pub context: &'a mut Context,
    pub links: &'a mut Links,
    pub holdings: &'a mut Holdings<P>,
}
