//! What a wallet sends to a sponsor: drafts, each behind its length in 4 bytes.
//!
//! Anyone can cut a draft out of a payment that they overhear. If that were enough, they could take it to the payer's other
//! sponsor, which would make a second transaction of it and count that against the payer. So a payer that has no token
//! signs each request, for one sponsor.

use crate::Network;
use crate::keys::{PublicKey, SigningKey};
use crate::network::Purpose;
use crate::signature::SIZE;

/// The most bytes in a request: two of the largest drafts, or about 400 usual ones, which take a sponsor 20 ms.
pub const BYTES_MAX: usize = 128 << 10;
/// The most drafts in a request.
pub const DRAFTS_MAX: usize = 1000;

/// The body of a request for these drafts.
pub fn join<'a>(drafts: impl IntoIterator<Item = &'a [u8]>) -> Vec<u8> {
    let mut body = Vec::new();
    for draft in drafts {
        body.extend((draft.len() as u32).to_be_bytes());
        body.extend(draft);
    }
    body
}

/// The drafts in a body, unless it ends amid one, or has none or too many.
pub fn split(mut body: &[u8]) -> Option<Vec<&[u8]>> {
    let mut drafts = Vec::new();
    while !body.is_empty() && drafts.len() < DRAFTS_MAX {
        let (size, rest) = body.split_first_chunk()?;
        let draft;
        (draft, body) = rest.split_at_checked(u32::from_be_bytes(*size) as usize)?;
        drafts.push(draft);
    }
    (body.is_empty() && !drafts.is_empty()).then_some(drafts)
}

/// A payer's word that it wants this very sponsor to endorse that body's drafts.
pub fn sign(network: &Network, sponsor: &PublicKey, body: &[u8], payer: &SigningKey) -> [u8; SIZE] {
    network.sign(Purpose::Request, &[sponsor, body].concat(), payer)
}

/// Whether that payer has [signed](sign) so.
pub fn is_signed(
    network: &Network,
    sponsor: &PublicKey,
    body: &[u8],
    payer: PublicKey,
    signature: &[u8; SIZE],
) -> bool {
    network.unchecked(Purpose::Request, &[sponsor, body].concat(), payer, signature).holds()
}
