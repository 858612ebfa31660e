//! Addresses that have led to the node itself, to a peer that it has, or into such a peer's netgroup.
//!
//! They are kept from the book while that link lasts, but never for good: a name or a load balancer may lead elsewhere
//! another time. The book then hands them out only if the node lacks links.

use std::collections::VecDeque;
use std::time::Duration;

use super::book::{Book, Finding};
use crate::context::Context;
use crate::{Address, Instant, NodeKey};

const ALIASES_MAX: usize = 256;
pub(super) const PAUSE: Duration = Duration::from_secs(5 * 60);
/// A seed that has led to the node itself may be its only way to the others, and surely is if it has no link.
const PAUSE_FOR_OWN_SEED: Duration = Duration::from_secs(60);
const PAUSE_FOR_OWN_SEED_WHEN_ALONE: Duration = Duration::from_secs(1);

/// The newest first.
#[derive(Default)]
pub(super) struct Aliases(VecDeque<Alias>);

struct Alias {
    address: Address,
    of: NodeKey,
    is_own_seed: bool,
    since: Instant,
}

impl Aliases {
    /// An address is of no use beside this key, which may be the node's own.
    pub fn add(&mut self, context: &mut Context, book: &mut Book, address: &Address, (of, is_own): (NodeKey, bool)) {
        let is_own_seed = is_own && book.is_seed(address);
        self.0.push_front(Alias { address: address.clone(), of, is_own_seed, since: context.now });
        for oldest in self.0.drain(self.0.len().min(ALIASES_MAX)..) {
            book.give_back(context, &oldest.address, Finding::Silent);
            book.forget(&oldest.address);
        }
    }

    /// The outbound link to this key is gone, so its other addresses are worth dialling again.
    pub fn link_down(&mut self, context: &mut Context, book: &mut Book, key: NodeKey) {
        self.give_back_if(context, book, |alias| alias.of == key);
    }

    /// Whether a seed has lately led to the node itself.
    pub fn has_own_seed(&self) -> bool {
        self.0.iter().any(|alias| alias.is_own_seed)
    }

    pub fn tick(&mut self, context: &mut Context, book: &mut Book, is_alone: bool) {
        let (now, for_own_seed) =
            (context.now, if is_alone { PAUSE_FOR_OWN_SEED_WHEN_ALONE } else { PAUSE_FOR_OWN_SEED });
        self.give_back_if(context, book, |it| now - it.since >= if it.is_own_seed { for_own_seed } else { PAUSE });
    }

    fn give_back_if(&mut self, context: &mut Context, book: &mut Book, is_free: impl Fn(&Alias) -> bool) {
        for alias in self.0.iter().filter(|alias| is_free(alias)) {
            // Most likely it is the node's own address, so it waits behind others, and longer each time.
            let finding = if alias.is_own_seed { Finding::Unwelcoming } else { Finding::Sound };
            book.give_back(context, &alias.address, finding);
        }
        self.0.retain(|alias| !is_free(alias));
    }
}
