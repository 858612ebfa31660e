//! Waiting for one transaction, by its ID or by any of some keys.
//!
//! However many clients wait, the end of the log is read once. One task, the *watcher*, looks at each new admission, and
//! wakes whoever is listed under its ID or its key. It runs on the API's thread and on a timer, so the relay's thread
//! does nothing for waiters, not even wake anybody. While nobody has waited lately, it sleeps.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, Hash, RandomState};
use std::num::NonZeroU64;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::time::Duration;
use tidewire_store::{Admission, Cursor, Progress};
use tidewire_transaction::TransactionId;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout_at};

use super::{Api, read_step};

/// How often the watcher looks. A waiter hears of an admission half of this later, on average.
const WATCH_INTERVAL: Duration = Duration::from_millis(10);
/// How long it goes on after the last waiter has left, so that one who asks again has no gap to read.
const LINGER: Duration = Duration::from_secs(60);
/// Other clients get their turn after so many waiters, since thousands may wait for the same thing.
const WAKES_PER_TURN: usize = 64;

/// What a client waits for, as a hash. So it must itself check that what it hears of is wanted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Topic(pub u64);

/// All that the watcher has found for a waiter, and how far it has read.
pub(super) struct News {
    by_topic: ByTopic,
    pub read_to: Cursor,
}

/// The admissions of each topic, which all who wait for that share.
type ByTopic = Vec<Arc<[Admission]>>;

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
    /// Each waiter's number, under each of its topics.
    listed: BTreeSet<(Topic, u64)>,
    /// Those of them that are listening.
    listeners: BTreeMap<u64, (Kind, oneshot::Sender<News>)>,
    next_number: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    ForOneId,
    Follower,
}

/// A place in the table, until this is dropped. A follower keeps it, so that a payment costs the same however many keys it has.
pub(super) struct Waiter {
    api: Arc<Api>,
    kind: Kind,
    topics: Arc<[Topic]>,
    number: u64,
}

/// A waiter's wait for its next news.
pub(super) struct Listening<'a> {
    waiter: &'a Waiter,
    news: oneshot::Receiver<News>,
    /// It will hear of whatever is admitted after this.
    pub since: Cursor,
}

impl Topic {
    /// What one takes in the table and in its waiter, in bytes.
    pub const COST: usize = 40;

    pub fn of_id(id: &TransactionId) -> Self {
        Self::of(id)
    }

    pub fn of_key(key: &[u8]) -> Self {
        Self::of(key)
    }

    fn of(name: impl Hash) -> Self {
        /// Secret, so that nobody can make up keys that pass for another's.
        static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        Self(HASHER.hash_one(name))
    }
}

impl News {
    fn none(read_to: Cursor) -> Self {
        Self { by_topic: Vec::new(), read_to }
    }

    /// In the order admitted.
    pub fn admissions(&self, is_wanted: impl Fn(&Admission) -> bool) -> Vec<Admission> {
        let mut found =
            Vec::from_iter(self.by_topic.iter().flat_map(|it| it.iter()).filter(|it| is_wanted(it)).cloned());
        found.sort_by_key(|it| it.cursor.position());
        found.dedup_by_key(|it| it.cursor.position());
        found
    }
}

impl Waiters {
    /// Tells all who wait for a key that the watcher has passed over something, which they must search for themselves.
    fn dismiss_followers(&self, outdated: Cursor) {
        for (_, (_, sender)) in self.table().listeners.extract_if(.., |_, (kind, _)| *kind == Kind::Follower) {
            let _ = sender.send(News::none(outdated));
        }
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().expect("panics abort")
    }
}

impl Table {
    fn listed_under(&self, topic: Topic) -> impl Iterator<Item = u64> {
        self.listed.range((topic, 0)..=(topic, u64::MAX)).map(|&(_, number)| number)
    }
}

impl Waiter {
    pub fn enlist(api: &Arc<Api>, kind: Kind, topics: Arc<[Topic]>) -> Self {
        let mut table = api.waiters.table();
        table.next_number += 1;
        let number = table.next_number;
        table.listed.extend(topics.iter().map(|&topic| (topic, number)));
        Self { api: api.clone(), kind, topics, number }
    }

    pub fn listen(&mut self) -> Listening<'_> {
        let (mut table, (sender, news)) = (self.api.waiters.table(), oneshot::channel());
        let since = *table.read_to.get_or_insert_with(|| {
            self.api.waiters.bell.notify_one();
            self.api.pool.end()
        });
        table.listeners.insert(self.number, (self.kind, sender));
        Listening { waiter: self, news, since }
    }
}

impl Drop for Waiter {
    fn drop(&mut self) {
        let mut table = self.api.waiters.table();
        self.topics.iter().for_each(|&topic| _ = table.listed.remove(&(topic, self.number)));
    }
}

impl Listening<'_> {
    /// The first news, or at the deadline the news that there is none.
    pub async fn news_by(mut self, deadline: Instant) -> Option<News> {
        if let Ok(news) = timeout_at(deadline, &mut self.news).await {
            return news.ok();
        }
        match self.end() {
            Some(read_to) => Some(News::none(read_to)),
            // The watcher has found something, and is working through those whom it has to tell.
            None => self.news().await,
        }
    }

    pub async fn news(mut self) -> Option<News> {
        (&mut self.news).await.ok()
    }

    /// If it was still listening, how far the watcher has read without finding anything for it.
    fn end(&self) -> Option<Cursor> {
        let mut table = self.waiter.api.waiters.table();
        table.listeners.remove(&self.waiter.number)?;
        table.read_to
    }
}

impl Drop for Listening<'_> {
    fn drop(&mut self) {
        self.end();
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
        for (count, (sender, by_topic)) in (1..).zip(self.listeners_for(&found, read_to)) {
            let _ = sender.send(News { by_topic, read_to });
            if count % WAKES_PER_TURN == 0 {
                tokio::task::yield_now().await;
            }
        }
    }

    /// Ends the wait of all for whom there is news, and moves the others on, in one step.
    fn listeners_for(&self, found: &[Admission], read_to: Cursor) -> Vec<(oneshot::Sender<News>, ByTopic)> {
        let mut table = self.waiters.table();
        table.read_to = Some(read_to);
        let mut by_topic: BTreeMap<Topic, Vec<Admission>> = BTreeMap::new();
        for admission in found {
            let key = self.keys.as_ref().and_then(|keys| keys.bytes_of(&admission.transaction));
            let topics =
                key.map(|key| Topic::of_key(&key)).into_iter().chain([Topic::of_id(admission.transaction.id())]);
            for topic in topics.filter(|&topic| table.listed_under(topic).next().is_some()) {
                by_topic.entry(topic).or_default().push(admission.clone());
            }
        }
        let mut by_waiter: BTreeMap<u64, ByTopic> = BTreeMap::new();
        for (topic, admissions) in by_topic {
            let admissions = Arc::<[Admission]>::from(admissions);
            table.listed_under(topic).for_each(|number| by_waiter.entry(number).or_default().push(admissions.clone()));
        }
        by_waiter.into_iter().filter_map(|(number, found)| Some((table.listeners.remove(&number)?.1, found))).collect()
    }

    /// Puts the watcher to sleep if it has not been wanted lately.
    fn is_watching(&self, wanted_at: &mut Instant) -> bool {
        let mut table = self.waiters.table();
        if !table.listeners.is_empty() {
            *wanted_at = Instant::now();
        }
        table.read_to.take_if(|_| wanted_at.elapsed() > LINGER).is_none()
    }
}
