//! The payments that are yet to be sent. Each is made when it is due, or a little earlier on other threads.
//!
//! Making one takes longer than all else that its client does, and so does telling the checker of it. Neither depends on the
//! network's answers.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, sync_channel};
use std::time::Duration;
use tidewire_transaction::Transaction;

use crate::Checker;
use crate::load::{Generator, Payment};

/// They are handed on so many at a time, and each thread may be so many such blocks ahead.
const BLOCK_LENGTH: usize = 1024;
const BLOCKS_AHEAD: usize = 64;

/// With the time at which each is due.
type Block = VecDeque<(Duration, Payment)>;

pub(super) enum Payments {
    WhenDue(Box<Generator>),
    /// The block is empty only at the end.
    Ahead(Block, Receiver<Block>),
}

impl Payments {
    pub fn ahead(self, checker: Arc<Checker>) -> Self {
        let Self::WhenDue(mut generator) = self else { return self };
        let unrecorded = on_a_thread("making", std::iter::from_fn(move || make_block(&mut generator)));
        let recorded = unrecorded.into_iter().map(move |(block, made)| {
            let ids = made.iter().flat_map(|(_, transaction)| transaction.parents().chain([*transaction.id()]));
            checker.warm(&Vec::from_iter(ids));
            made.iter().for_each(|(due, transaction)| checker.made(*due, transaction));
            block
        });
        let blocks = on_a_thread("recording", recorded);
        Self::Ahead(blocks.recv().unwrap_or_default(), blocks)
    }

    pub fn next_due(&self) -> Option<Duration> {
        match self {
            Self::WhenDue(generator) => generator.next_due(),
            Self::Ahead(block, _) => block.front().map(|&(due, _)| due),
        }
    }

    /// The next. The checker knows of it by then.
    pub fn take(&mut self, checker: &Checker) -> Option<Payment> {
        match self {
            Self::WhenDue(generator) => {
                let (due, payment) = (generator.next_due()?, generator.next());
                generator.made.drain(..).for_each(|transaction| checker.made(due, &transaction));
                Some(payment)
            }
            Self::Ahead(block, blocks) => {
                let (_, payment) = block.pop_front()?;
                if block.is_empty() {
                    *block = blocks.recv().unwrap_or_default();
                }
                Some(payment)
            }
        }
    }
}

/// With all that was made for it, and when.
fn make_block(generator: &mut Generator) -> Option<(Block, Vec<(Duration, Transaction)>)> {
    let (mut block, mut made) = (Block::with_capacity(BLOCK_LENGTH), Vec::with_capacity(BLOCK_LENGTH));
    while let Some(due) = generator.next_due().filter(|_| block.len() < BLOCK_LENGTH) {
        block.push_back((due, generator.next()));
        made.extend(generator.made.drain(..).map(|transaction| (due, transaction)));
    }
    (!block.is_empty()).then_some((block, made))
}

/// The thread ends with the items, or once nobody takes them.
fn on_a_thread<T: Send + 'static>(name: &str, mut items: impl Iterator<Item = T> + Send + 'static) -> Receiver<T> {
    let (sender, receiver) = sync_channel(BLOCKS_AHEAD);
    let thread = std::thread::Builder::new().name(name.into());
    thread
        .spawn(move || items.try_for_each(|item| sender.send(item)).is_ok())
        .expect("the system has a thread to spare");
    receiver
}
