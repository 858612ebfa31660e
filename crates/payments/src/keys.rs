//! Keys as text and in files: 64 hex digits each.

pub use tidewire::read_secret;
pub use tidewire_grants::keys::{PublicKey, create_secret, parse, parse_list, public};
