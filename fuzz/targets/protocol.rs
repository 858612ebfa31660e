//! No sequence of messages, submissions, lost links and jumps of the clock panics the relay, makes it say something
//! that does not parse, or leaves a client unanswered.
//!
//! The input is a row of steps, four bytes each. A step draws all its choices from its own bytes, so it stays much the
//! same when the fuzzer cuts and joins the rows around it. Echoes and mangled messages reach the kinds of message that
//! the trial has not been taught to make.

#![no_main]

#[path = "../../crates/protocol/tests/arbitrary_messages/trial/mod.rs"]
mod trial;

use bytes::BytesMut;
use rand::seq::{IndexedMutRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewire_protocol::{Input, LinkId, Message};

use trial::Trial;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&settings, steps)) = input.as_chunks().0.split_first() else { return };
    let mut trial = Trial::new(u32::from_le_bytes(settings).into());
    for &step in steps {
        trial.random = ChaCha8Rng::seed_from_u64(u32::from_le_bytes(step).into());
        let link = trial.peers.keys().copied().choose(&mut trial.random);
        let said = match (step[0], link) {
            (0..8, Some(link)) => echo(&mut trial, link),
            (8..12, Some(link)) => echo(&mut trial, link).and_then(|echo| mangle(&mut trial, &echo)),
            (12..24, Some(link)) => plausible(&mut trial, link).and_then(|message| mangle(&mut trial, &message)),
            (24, Some(link)) => {
                trial.handle(Input::Refused(link));
                None
            }
            _ => {
                trial.step();
                None
            }
        };
        if let Some((link, message)) = link.zip(said) {
            trial.receive(link, message);
        }
    }
    trial.finish();
});

/// Something that the relay itself has said.
fn echo(trial: &mut Trial, link: LinkId) -> Option<Message> {
    trial.peers[&link].unread.iter().choose(&mut trial.random).cloned()
}

fn plausible(trial: &mut Trial, link: LinkId) -> Option<Message> {
    match trial.peers.get_mut(&link)?.unread.pop_front() {
        Some(heard) => trial.reaction(link, heard).pop(),
        None => Some(trial.remark(link)),
    }
}

/// The message with a byte changed, which may be its type, if it still parses.
fn mangle(trial: &mut Trial, message: &Message) -> Option<Message> {
    let mut bytes = Vec::new();
    message.encode(&mut bytes);
    *bytes.choose_mut(&mut trial.random)? = trial.random.random::<u8>() >> trial.random.random_range(0..4);
    Message::decode(&mut BytesMut::from(&bytes[..])).ok()?
}
