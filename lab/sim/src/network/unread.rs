//! What waits for a process to read it. As in a real node, history is read, and more of it sent, only when nothing else waits.

use std::collections::VecDeque;
use tidewire_protocol::{Input, LinkId};

use super::socket::Segment;

pub(super) enum Unread<M> {
    Segment(LinkId, Segment<M>),
    Input(Box<Input>),
    /// With whether that batch was history.
    Served(LinkId, bool),
}

pub(super) struct Inbox<M> {
    live: VecDeque<Unread<M>>,
    /// These take turns. Each begins with history, and goes on with what has come behind that on its link.
    history: VecDeque<VecDeque<Unread<M>>>,
}

impl<M> Unread<M> {
    fn is_history(&self) -> bool {
        matches!(self, Self::Segment(_, Segment { is_history: true, .. }) | Self::Served(_, true))
    }

    fn follows(&self, other: &Self) -> bool {
        matches!((self, other), (Self::Segment(link, _), Self::Segment(same, _)) if link == same)
    }
}

impl<M> Inbox<M> {
    pub fn new() -> Self {
        Self { live: VecDeque::new(), history: VecDeque::new() }
    }

    pub fn push(&mut self, item: Unread<M>) {
        match self.history.iter_mut().find(|queue| item.follows(&queue[0])) {
            Some(queue) => queue.push_back(item),
            None if item.is_history() => self.history.push_back([item].into()),
            None => self.live.push_back(item),
        }
    }

    pub fn pop(&mut self) -> Option<Unread<M>> {
        self.live.pop_front().or_else(|| {
            let mut queue = self.history.pop_front()?;
            let first = queue.pop_front();
            self.live.extend(std::iter::from_fn(|| queue.pop_front_if(|item| !item.is_history())));
            self.history.extend(Some(queue).filter(|queue| !queue.is_empty()));
            first
        })
    }
}
