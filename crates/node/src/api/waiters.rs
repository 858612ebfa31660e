//! Waiting for one transaction, by its ID or by its key.
//!
//! However many clients wait, the end of the log is read once. One task, the *watcher*, looks at each new admission, and
//! wakes whoever is listed under its ID or its key. It runs on the API's thread and on a timer, so the relay's thread
//! does nothing for waiters, not even wake anybody. While nobody has waited lately, it sleeps.

use std::collections::{BTreeMap, HashMap};
use std::num::NonZeroU64;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tidewire_store::{Admission, Cursor, Progress, Reader};
use tidewire_transaction::TransactionId;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout_at};

use super::keys::Key;
use super::{Api, read_step};

/// How often the watcher looks. A waiter hears of an admission half of this later, on average.
const WATCH_INTERVAL: Duration = Duration::from_millis(10);
/// How long it goes on after the last waiter has left, so that one who asks again has no gap to read.
const LINGER: Duration = Duration::from_secs(60);
/// Other clients get their turn after so many waiters, since thousands may wait for the same thing.
const WAKES_PER_TURN: usize = 64;

/// What a client waits for.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum Topic {
    Id(TransactionId),
    Key(Key),
}

/// All that the watcher has found for a waiter, and how far it has read.
#[derive(Clone)]
pub(super) struct News {
    pub admissions: Arc<[Admission]>,
    pub read_to: Cursor,
}

/// Everyone who waits. Each has a seat in the [limiter](crate::limiter), which is what limits them.
#[derive(Default)]
pub(crate) struct Waiters {
    table: Mutex<Table>,
    bell: Notify,
}

#[derive(Default)]
struct Table {
    /// How far the watcher has read, unless it sleeps.
    read_to: Option<Cursor>,
    by_topic: HashMap<Topic, BTreeMap<u64, oneshot::Sender<News>>>,
    next_number: u64,
}

/// A place in the table, until this is dropped.
pub(super) struct Waiter<'a> {
    waiters: &'a Waiters,
    topic: Topic,
    number: u64,
    news: oneshot::Receiver<News>,
    /// It will hear of whatever is admitted after this.
    pub since: Cursor,
}

impl Waiters {
    pub(super) fn enlist(&self, pool: &Reader, topic: Topic) -> Waiter<'_> {
        let (mut table, (sender, news)) = (self.table(), oneshot::channel());
        let since = *table.read_to.get_or_insert_with(|| {
            self.bell.notify_one();
            pool.end()
        });
        table.next_number += 1;
        let number = table.next_number;
        table.by_topic.entry(topic.clone()).or_default().insert(number, sender);
        Waiter { waiters: self, topic, number, news, since }
    }

    /// Tells all who wait for a key that the watcher has passed over something, which they must search for themselves.
    fn dismiss_followers(&self, outdated: Cursor) {
        let mut table = self.table();
        let followers = table.by_topic.extract_if(|topic, _| matches!(topic, Topic::Key(_)));
        for sender in followers.flat_map(|(_, listed)| listed.into_values()) {
            let _ = sender.send(News { admissions: Arc::default(), read_to: outdated });
        }
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().expect("panics abort")
    }
}

impl Waiter<'_> {
    /// The first news, or at the deadline the news that there is none.
    pub async fn news(mut self, deadline: Instant) -> Option<News> {
        if let Ok(news) = timeout_at(deadline, &mut self.news).await {
            return news.ok();
        }
        match self.leave() {
            Some(read_to) => Some(News { admissions: Arc::default(), read_to }),
            // The watcher has found something, and is working through those whom it has to tell.
            None => (&mut self.news).await.ok(),
        }
    }

    /// If it was still listed, how far the watcher has read without finding anything for it.
    fn leave(&self) -> Option<Cursor> {
        let mut table = self.waiters.table();
        let listed = table.by_topic.get_mut(&self.topic)?;
        listed.remove(&self.number)?;
        if listed.is_empty() {
            table.by_topic.remove(&self.topic);
        }
        table.read_to
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.leave();
    }
}

impl Api {
    /// The watcher.
    pub(super) async fn watch(self: Arc<Self>) {
        loop {
            self.waiters.bell.notified().await;
            if self.watch_while_wanted().await.is_none() {
                return;
            }
        }
    }

    /// `None` if the node is stopping.
    async fn watch_while_wanted(&self) -> Option<()> {
        let mut start = self.waiters.table().read_to?;
        let log_after = |cursor| self.pool.admissions(Some(cursor), NonZeroU64::MIN).in_any_order();
        let (mut log, mut wanted_at) = (log_after(start), Instant::now());
        loop {
            let (found, progress) = read_step(&mut log, &self.reads).await.ok()?;
            let end = log.cursor();
            if end.position() < start.position() {
                // The log has started anew, to show what a wrong clock had hidden. Each stream sees to that itself.
                self.waiters.dismiss_followers(start);
                log = log_after(start.without_hidden());
            } else {
                self.keys.iter().for_each(|keys| keys.record(start, end, &found));
                self.wake(found, end).await;
                start = end;
            }
            if !self.is_watching(&mut wanted_at) {
                return Some(());
            }
            match progress {
                Progress::More => tokio::task::yield_now().await,
                Progress::Waiting | Progress::CaughtUp => sleep(WATCH_INTERVAL).await,
            }
        }
    }

    async fn wake(&self, found: Vec<Admission>, read_to: Cursor) {
        let mut woken: HashMap<Topic, (Vec<Admission>, BTreeMap<_, _>)> = HashMap::new();
        {
            let mut table = self.waiters.table();
            table.read_to = Some(read_to);
            for admission in &found {
                let key = self.keys.as_ref().and_then(|keys| keys.of(&admission.transaction));
                for topic in [Some(Topic::Id(*admission.transaction.id())), key.map(Topic::Key)].into_iter().flatten() {
                    if let Some(listed) = table.by_topic.remove(&topic) {
                        woken.insert(topic, (vec![admission.clone()], listed));
                    } else if let Some((admissions, _)) = woken.get_mut(&topic) {
                        admissions.push(admission.clone());
                    }
                }
            }
        }
        let mut count = 0;
        for (admissions, listed) in woken.into_values() {
            let news = News { admissions: admissions.into(), read_to };
            for sender in listed.into_values() {
                let _ = sender.send(news.clone());
                count += 1;
                if count % WAKES_PER_TURN == 0 {
                    tokio::task::yield_now().await;
                }
            }
        }
    }

    /// Puts the watcher to sleep if it has not been wanted lately.
    fn is_watching(&self, wanted_at: &mut Instant) -> bool {
        let mut table = self.waiters.table();
        if !table.by_topic.is_empty() {
            *wanted_at = Instant::now();
        }
        table.read_to.take_if(|_| wanted_at.elapsed() > LINGER).is_none()
    }
}
