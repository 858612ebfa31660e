//! Signatures that begin with a context, so that nothing signed for one purpose passes for another.
//!
//! **Which Ed25519?** A signer can involve points of small order. Most libraries refuse those when checking one
//! signature, but pass them in a batch at random, and then two honest nodes disagree and hang up on each other. So this
//! follows ZIP 215, under which both checks multiply by the cofactor and agree on every input. It also demands a reduced
//! scalar, so only the holder of a key can turn one valid signature into another.

#[cfg(all(feature = "wide", target_arch = "x86_64"))]
mod wide;

use ed25519_zebra::{Signature, SigningKey, VerificationKey, batch};

use crate::keys::PublicKey;

/// The length of a signature.
pub const SIZE: usize = 64;

/// Signs the parts of a message, of which the first is its context.
pub fn sign(parts: &[&[u8]], secret: &SigningKey) -> [u8; SIZE] {
    secret.sign(&parts.concat()).to_bytes()
}

/// A message and a signature of it that has not been checked yet.
#[derive(Clone)]
pub struct Unchecked {
    message: Vec<u8>,
    key: PublicKey,
    signature: Signature,
}

impl Unchecked {
    /// The parts are those that were given to [`sign`].
    pub fn new(parts: &[&[u8]], key: PublicKey, signature: &[u8; SIZE]) -> Self {
        Self { message: parts.concat(), key, signature: Signature::from_bytes(signature) }
    }

    /// Whether the signature is that key's, and of that message.
    pub fn holds(&self) -> bool {
        #[cfg(all(feature = "wide", target_arch = "x86_64"))]
        if wide::takes(self) && wide::all_hold(std::slice::from_ref(self)) {
            return true;
        }
        self.holds_without_lanes()
    }

    fn holds_without_lanes(&self) -> bool {
        VerificationKey::try_from(self.key).and_then(|key| key.verify(&self.signature, &self.message)).is_ok()
    }
}

/// Whether each of them [holds](Unchecked::holds). This is quicker than asking one by one.
pub fn all_hold(signatures: impl IntoIterator<Item = Unchecked>) -> bool {
    #[cfg(all(feature = "wide", target_arch = "x86_64"))]
    let signatures = match signatures.into_iter().partition::<Vec<_>, _>(wide::takes) {
        (taken, others) if wide::all_hold(&taken) => others,
        _ => return false,
    };
    let (mut signatures, mut batch) = (signatures.into_iter().peekable(), batch::Verifier::new());
    if signatures.peek().is_none() {
        return true;
    }
    signatures.for_each(|it| batch.queue((it.key.into(), it.signature, &it.message)));
    // Whoever could foresee these random numbers could make two wrong signatures cancel out.
    batch.verify(entropy::rng()).is_ok()
}

/// Whether a key is a point of the curve for which it takes a secret to sign.
///
/// ZIP 215 lets anyone sign for a point of small order, such as 32 zero bytes. Exactly those keys pass the signature that
/// consists of the neutral point and zero.
pub(crate) fn takes_a_secret(key: &PublicKey) -> bool {
    let mut trivial = [0; SIZE];
    trivial[0] = 1;
    VerificationKey::try_from(*key).is_ok() && !Unchecked::new(&[], *key, &trivial).holds()
}
