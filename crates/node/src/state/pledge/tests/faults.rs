//! A seeded search for a way to lose an accepted payment.
//!
//! A seed gives a story of OKs, repeats, peers' signs, restarts and expiry. It is told once without a fault, and then again for each call
//! to the two disks. That call fails, and soon the node is killed, loses power or is stopped. Then the disks heal, and all expires.
//!
//! The oracle: each accepted payment is in the pool, at a peer, or in a letter, or has been counted as dropped for want of room.
//! Where not even the pledge can be overwritten, only the log has that count.
//!
//! `KEEPING_SEEDS=1000..2000` chooses the seeds, and `KEEPING_STRIDE=50` fails only one call in so many. `KEEPING_LOG=1` shows the log. The store has threads of its
//! own, so a seed does not always make its calls in the same order.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tidewire_store::{Export, File, Shortage};
use tidewire_transaction::Lifetime;

use super::super::*;
use super::simulated::{Image, SimulatedDisk};
use super::{NOW_MS, Transaction, mpsc};
use crate::state::{dead_letters::intact_in, small_file};

const LIFETIME: Lifetime = Lifetime { ttl_ms: 20_000, max_clock_error_ms: 2_000 };
const STEPS: usize = 24;
const POOL: usize = 0;
const FOLDER: usize = 1;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Fault {
    /// Only that call fails.
    Once,
    /// So do all later ones for the same file.
    File,
    /// Nothing can be written from then on: in the folder, or on either disk.
    FullFolder,
    Full,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Ending {
    Kill,
    PowerLoss,
    Stop,
}
const ENDINGS: [Ending; 3] = [Ending::Kill, Ending::PowerLoss, Ending::Stop];

#[derive(Debug, Clone, Copy)]
struct Trial {
    call: usize,
    fault: Fault,
    ending: Ending,
    /// So many calls later, or after three steps of the story.
    ends_after: usize,
}

/// What both disks share.
#[derive(Default)]
struct Plan {
    disks: [SimulatedDisk; 2],
    trial: Option<Trial>,
    calls: usize,
    /// The disk and the file of the call that has failed.
    failed: Option<(usize, Option<u64>)>,
    /// What they held at the moment of the crash. All that the node does after it is undone.
    crashed: Option<[Image; 2]>,
}

#[derive(Clone)]
struct FailingDisk(Arc<Mutex<Plan>>, usize, SimulatedDisk);
struct FailingFile(FailingDisk, Arc<dyn File>);

impl FailingDisk {
    fn attempt(&self, inode: Option<u64>, takes_room: bool) -> io::Result<()> {
        let plan = &mut *self.0.lock();
        plan.calls += 1;
        let Some(Trial { call, fault, ending, ends_after }) = plan.trial.filter(|it| plan.calls > it.call) else {
            return Ok(());
        };
        if plan.calls > call + ends_after && ending != Ending::Stop {
            plan.crashed.get_or_insert_with(|| plan.disks.each_ref().map(SimulatedDisk::image));
        }
        let is_same_file = *plan.failed.get_or_insert((self.1, inode)) == (self.1, inode) && inode.is_some();
        match fault {
            Fault::Full if takes_room => Err(io::ErrorKind::StorageFull.into()),
            Fault::FullFolder if takes_room && self.1 == FOLDER => Err(io::ErrorKind::StorageFull.into()),
            // The start would wait a fifth of a second for any other kind.
            Fault::File if is_same_file => Err(io::ErrorKind::PermissionDenied.into()),
            _ if plan.calls == call + 1 => Err(io::Error::other("input/output error")),
            _ => Ok(()),
        }
    }

    /// A sync that fails forgets what it was for.
    fn attempt_sync(&self, inode: Option<u64>, sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let outcome = self.attempt(inode, false);
        outcome.is_err().then(|| self.2.change_faults(|faults| faults.syncs_until_failure = Some(0)));
        sync().and(outcome)
    }

    fn share(&self, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(FailingFile(self.clone(), file))
    }
}

impl Disk for FailingDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        self.attempt(None, false).and_then(|()| self.2.list())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.attempt(self.2.inode_of(name), false).and_then(|()| self.2.open(name)).map(|file| self.share(file))
    }

    fn inode_of(&self, name: &str) -> Option<u64> {
        self.2.inode_of(name)
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.attempt(self.2.inode_of(name), false).and_then(|()| self.2.create(name)).map(|file| self.share(file))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.attempt(None, false).and_then(|()| self.2.rename(from, to))
    }

    /// It never fails, since the store would then rename, which this disk does not do in one step.
    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.2.link(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.attempt(self.2.inode_of(name), false).and_then(|()| self.2.remove(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.attempt_sync(None, || self.2.sync())
    }
}

impl File for FailingFile {
    fn size(&self) -> io::Result<u64> {
        self.0.attempt(self.inode(), false).and_then(|()| self.1.size())
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.attempt(self.inode(), false).and_then(|()| self.1.read(offset, buffer))
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.attempt(self.inode(), true).and_then(|()| self.1.write(offset, bytes))
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.0.attempt(self.inode(), false).and_then(|()| self.1.truncate(size))
    }

    fn sync(&self) -> io::Result<()> {
        self.0.attempt_sync(self.inode(), || self.1.sync())
    }

    fn inode(&self) -> Option<u64> {
        self.1.inode()
    }
}

/// A node's store and pledge, driven as its relay would.
struct Node {
    upkeep: Upkeep,
    pledge: Pledge,
    store: Store,
}

struct World {
    random: StdRng,
    config: Config,
    plan: Arc<Mutex<Plan>>,
    node: Option<Node>,
    is_apart: bool,
    boot: u32,
    began: Instant,
    elapsed_ms: u64,
    /// A pool that the operator has set aside, and a snapshot of the folder with all that the pool had by then.
    former: Option<SimulatedDisk>,
    snapshot: Option<(Image, usize, BTreeSet<TransactionId>)>,
    payments: Vec<Transaction>,
    accepted: BTreeSet<TransactionId>,
    at_a_peer: BTreeSet<TransactionId>,
    dropped: u64,
    has_lacked_room: bool,
    /// What has happened, for the report of a failure.
    story: Vec<String>,
}

impl World {
    fn new(seed: u64, data_dir: &Path, trial: Option<Trial>) -> Self {
        let _ = fs::remove_file(data_dir.join(set_aside::MARK));
        let (mut random, mut config) = (StdRng::seed_from_u64(seed), Config::local(data_dir));
        config.relay.lifetime = LIFETIME;
        let (plan, is_apart) = (Arc::new(Mutex::new(Plan { trial, ..Plan::default() })), random.random());
        let (node, boot, elapsed_ms, former, snapshot, payments, accepted, at_a_peer) = Default::default();
        let (began, dropped, has_lacked_room) = (Instant::now(), 0, false);
        Self {
            random,
            config,
            plan,
            node,
            is_apart,
            boot,
            began,
            elapsed_ms,
            former,
            snapshot,
            payments,
            accepted,
            at_a_peer,
            dropped,
            has_lacked_room,
            story: Vec::new(),
        }
    }

    fn disk(&self, which: usize) -> FailingDisk {
        FailingDisk(self.plan.clone(), which, self.plan.lock().disks[which].clone())
    }

    fn start(&mut self) -> Option<()> {
        let (limits, now_ms) =
            (tidewire_store::Config { max_size: 64 << 20, lifetime: LIFETIME }, NOW_MS + self.elapsed_ms);
        let store = Store::open_on(Box::new(self.disk(POOL)), limits, now_ms).ok()?;
        let (pool, former) = (self.disk(POOL), self.former.clone());
        let sources = Arc::new(move || {
            let names =
                pool.2.list().unwrap().into_iter().filter(|name| {
                    name.ends_with(".quarantined") || pool.2.try_inode(&format!("{name}.reach")).is_some()
                });
            let files = names.filter_map(|name| Export::on(Box::new(pool.clone()), Some(&name)).ok());
            files.chain(former.iter().filter_map(|it| Export::on(Box::new(it.clone()), None).ok())).collect()
        });
        let data_dir = self.config.data_dir.clone();
        let place =
            Place { data_dir, disk: Arc::new(self.disk(FOLDER)), is_apart: self.is_apart, boot: Some(self.boot) };
        let record = Record { has_had_peers: true, ..Record::default() };
        let (pledge, upkeep, _) =
            Pledge::open_at((place, sources), &self.config, (&store, &record), (false, now_ms)).ok()?;
        self.node = Some(Node { upkeep, pledge, store });
        Some(())
    }

    /// The disks are as that leaves them, and sound again if the fault has come.
    fn end(&mut self, ending: Ending) {
        self.story.push(format!("{ending:?}"));
        let node = self.node.take();
        self.dropped += node.as_ref().map_or(0, |it| it.pledge.dead_letters().1 + u64::from(it.upkeep.unrecorded));
        let node = node.and_then(|Node { upkeep, pledge, store }| match ending {
            Ending::Stop => (upkeep.close(), drop((pledge, store)), None).2,
            Ending::Kill | Ending::PowerLoss => Some(store),
        });
        let mut plan = self.plan.lock();
        let mut images = plan.crashed.take().unwrap_or_else(|| plan.disks.each_ref().map(SimulatedDisk::image));
        if ending == Ending::PowerLoss {
            let random = &mut StdRng::seed_from_u64(plan.calls as u64);
            let survival = *[0.0, 0.5].choose(random).unwrap();
            (images, self.boot) = (images.map(|it| it.after_power_loss(survival, random)), self.boot + 1);
        }
        let (trial, calls) = (plan.trial.filter(|_| plan.failed.is_none()), plan.calls);
        plan.trial = None;
        drop(plan);
        drop(node);
        self.plan =
            Arc::new(Mutex::new(Plan { disks: images.map(SimulatedDisk::holding), trial, calls, ..Plan::default() }));
    }

    fn admit(&mut self, count: usize, is_own: bool) -> Option<()> {
        let stamps = Vec::from_iter((0..count).map(|_| NOW_MS + self.elapsed_ms - self.random.random_range(0..2_000)));
        let Node { pledge, store, .. } =
            self.node.as_mut().filter(|it| it.store.room() == tidewire_store::Room::Plenty)?;
        let mut entries = Vec::new();
        for stamp in stamps {
            let payment = Transaction::new(stamp, &[], &self.payments.len().to_be_bytes().repeat(20)).unwrap();
            entries.push(store.insert(&payment, NOW_MS + self.elapsed_ms));
            pledge.note_admitted(*entries.last()?, is_own);
            self.payments.push(payment);
        }
        is_own.then(|| self.confirm(&entries))?
    }

    /// What the pool still has, and would accept again.
    fn living(&self) -> Vec<Entry> {
        let store = self.node.as_ref().map(|node| &node.store);
        self.payments.iter().filter_map(|it| store?.entry(it.id()).ok()?).collect()
    }

    fn repeat(&mut self, pick: usize) -> Option<()> {
        let living = self.living();
        let entry = *living.get(pick.checked_rem(living.len())?)?;
        self.node.as_mut()?.pledge.take_repeat(entry).then(|| self.confirm(&[entry]))?
    }

    fn confirm(&mut self, entries: &[Entry]) -> Option<()> {
        let (Node { pledge, store, .. }, (done, synced)) = (self.node.as_ref()?, mpsc::channel());
        store.when_synced(move |outcome| done.send(outcome).unwrap());
        synced.recv().unwrap().ok()?;
        pledge.shared.write_before(entries.last()?.position + 1).ok()?;
        let ids = Vec::from_iter(entries.iter().map(|entry| entry.id));
        let is_true = !store.reader().read_back(&ids).contains(&false) && self.plan.lock().crashed.is_none();
        is_true.then(|| self.accepted.extend(ids))
    }

    /// A peer has synced some, and has shown that by receipts or by a comparison.
    fn deliver(&mut self, slices: Range<Slice>, is_compared: bool) -> Option<()> {
        let (mut signs, Node { pledge, store, .. }) = (Signs::default(), self.node.as_ref()?);
        let entries = Vec::from_iter(self.living().into_iter().filter(|entry| slices.contains(&entry.id.slice())));
        // A node that cannot read a slice does not compare it.
        store.reader().soundness()?;
        match is_compared {
            true => signs.add_agreement(slices, store.reader().last_position() + 1),
            false => entries.iter().for_each(|entry| signs.add_receipt(entry)),
        }
        self.at_a_peer.extend(entries.iter().map(|entry| entry.id));
        pledge.note_synced(signs);
        Some(())
    }

    fn pass(&mut self, time_ms: u64) -> Option<()> {
        self.elapsed_ms += time_ms;
        let Node { upkeep, pledge, store } = self.node.as_mut()?;
        let before = Slice::containing(LIFETIME.oldest_alive_ms(NOW_MS + self.elapsed_ms));
        let is_full = store.room() == tidewire_store::Room::Full(Shortage::DiskUnwritable);
        let expiry = Expiry {
            before,
            cut_short: NO_SLICES,
            is_alone: false,
            room: if is_full { Room::None } else { Room::Ample },
        };
        self.has_lacked_room |= is_full;
        store.hide_before(before);
        for is_last in [false, true] {
            pledge.note_damage(&store.take_damaged_slices());
            let needed_from = pledge.note_expiry(expiry.clone(), store.reader().last_position() + 1);
            store.expire_before(before.min(needed_from));
            let _ = is_last.then(|| store.tidy());
            upkeep.round(self.began + Duration::from_millis(self.elapsed_ms));
            upkeep.filing.search.wait();
        }
        Some(())
    }

    /// The operator starts it afresh, or the folder's volume goes back to a snapshot. A story has one of those at most.
    fn meddle(&mut self, starts_afresh: bool) {
        let is_first = self.former.is_none() && self.snapshot.is_none();
        if is_first && starts_afresh {
            self.end(Ending::Stop);
            self.former = Some(std::mem::take(&mut self.plan.lock().disks[POOL]));
        } else if is_first && self.is_apart && self.plan.lock().failed.is_none() {
            self.snapshot = Some((self.disk(FOLDER).2.image(), self.payments.len(), self.accepted.clone()));
        } else if let Some((image, count, accepted)) =
            self.snapshot.clone().filter(|_| self.elapsed_ms < LIFETIME.ttl_ms)
        {
            self.end(Ending::Kill);
            self.plan.lock().disks[FOLDER] = SimulatedDisk::holding(image);
            // Nothing but the folder knew that what a peer had sent by then has been repeated since.
            let forgotten = self.payments[..count].iter().filter(|it| !accepted.contains(it.id()));
            forgotten.for_each(|it| _ = self.accepted.remove(it.id()));
        }
    }

    fn step(&mut self) {
        let (kind, number) = (self.random.random_range(0..20), self.random.random_range(0..6_000));
        let present = Slice::containing(NOW_MS + self.elapsed_ms).0;
        let slices = Slice(present - number as u64 % 300)..Slice(present - number as u64 % 300 + 60);
        let has_failed = self.plan.lock().failed.is_some();
        let (calls, count) = (self.plan.lock().calls, self.payments.len());
        self.story
            .push(format!("step {kind} of {number}, after {} ms, {calls} calls and {count} payments", self.elapsed_ms));
        match kind {
            0..5 => _ = self.admit(1 + number % 4, true),
            5..7 => _ = self.admit(1 + number % 4, false),
            7 => _ = self.repeat(number),
            8..10 => _ = self.deliver(slices, kind == 8),
            10 if !has_failed => self.end(ENDINGS[number % 3]),
            11 if !has_failed => self.meddle(number % 2 == 0),
            _ => _ = self.pass(number as u64),
        }
    }

    /// Returns how many calls it has made.
    fn tell_the_story(&mut self) -> usize {
        let mut faulty_steps = 0;
        for step in 0..STEPS + 5 {
            self.node.is_none().then(|| self.start());
            if step < STEPS {
                self.step()
            } else {
                self.pass(6_000).unwrap_or_default()
            }
            let plan = self.plan.lock();
            let (trial, calls, is_due) =
                (plan.trial.filter(|_| plan.failed.is_some()), plan.calls, plan.crashed.is_some());
            drop(plan);
            let Some(Trial { call, ending, ends_after, .. }) = trial else { continue };
            faulty_steps += 1;
            let has_died = self.node.as_ref().is_none_or(|node| node.store.failure().is_some());
            if is_due || has_died || faulty_steps > 3 || calls > call + ends_after {
                self.end(ending);
            }
        }
        self.plan.lock().calls
    }

    /// Returns what is in the letters, once all has expired on sound disks.
    fn letters_in_the_end(&mut self) -> BTreeSet<TransactionId> {
        let ending = self.plan.lock().trial.map(|it| it.ending);
        self.end(ending.unwrap_or(Ending::Stop));
        self.plan.lock().trial = None;
        self.start().expect("a sound disk lets it start");
        [LIFETIME.span_ms(), 3_000, 3_000].into_iter().for_each(|time_ms| self.pass(time_ms).unwrap());
        self.end(Ending::PowerLoss);
        let folder = self.disk(FOLDER).2;
        let names = folder.list().unwrap().into_iter().filter(|name| name.ends_with(".dead-letters"));
        names.flat_map(|name| intact_in(small_file::read_from(&folder, &name).unwrap())).map(|it| *it.id()).collect()
    }

    fn judge(&mut self) -> Result<(), String> {
        let letters = self.letters_in_the_end();
        let is_unseen =
            |id: &TransactionId| self.accepted.contains(id) && !self.at_a_peer.contains(id) && !letters.contains(id);
        let unseen = Vec::from_iter((0..self.payments.len()).filter(|&at| is_unseen(self.payments[at].id())));
        let excused = if self.has_lacked_room { self.dropped } else { 0 };
        let is_marked = self.config.data_dir.join(set_aside::MARK).exists();
        if unseen.len() as u64 > excused {
            let story = self.story.join("\n    ");
            return Err(format!("{unseen:?} are lost, and {} were counted as dropped\n    {story}", self.dropped));
        }
        if is_marked && self.former.is_none() {
            Err("a whole pool has passed for one that has gone back".into())
        } else {
            Ok(())
        }
    }
}

/// Returns how many trials it has made, and what has gone wrong in them.
fn search(seed: u64, stride: usize, data_dir: &Path) -> (usize, Vec<String>) {
    let mut world = World::new(seed, data_dir, None);
    let (calls, random) = (world.tell_the_story(), &mut StdRng::seed_from_u64(!seed));
    let mut failures = Vec::from_iter(world.judge().err().map(|it| format!("seed {seed}, with no fault: {it}")));
    let chosen = (random.random_range(0..stride)..calls).step_by(stride);
    for call in chosen.clone() {
        tracing::info!(seed, call, "a trial begins");
        let fault = *[Fault::Once, Fault::File, Fault::File, Fault::FullFolder, Fault::Full].choose(random).unwrap();
        let ends_after = *[1, 2, 5, 20, 100, 1000].choose(random).unwrap();
        let trial = Trial { call, fault, ending: *ENDINGS.choose(random).unwrap(), ends_after };
        let mut world = World::new(seed, data_dir, Some(trial));
        world.tell_the_story();
        failures.extend(world.judge().err().map(|it| format!("seed {seed}, {trial:?}: {it}")));
    }
    (chosen.count(), failures)
}

#[test]
fn no_failed_call_with_any_ending_after_it_loses_an_accepted_payment() {
    let seeds = std::env::var("KEEPING_SEEDS").ok().and_then(|text| {
        let (first, end) = text.split_once("..")?;
        Some(first.parse().ok()?..end.parse().ok()?)
    });
    let stride = std::env::var("KEEPING_STRIDE").ok().and_then(|text| text.parse().ok());
    let runs = seeds
        .map_or(vec![(0..1, 1), (1..20, 40), (2_001_944..2_001_945, 100)], |seeds| vec![(seeds, stride.unwrap_or(1))]);
    if std::env::var("KEEPING_LOG").is_ok() {
        tracing_subscriber::fmt().init();
    }
    let (folder, mut trials, mut failures) = (tempfile::tempdir().unwrap(), 0, 0);
    for (seed, stride) in runs.into_iter().flat_map(|(seeds, stride)| seeds.map(move |seed| (seed, stride))) {
        let (count, found) = search(seed, stride, folder.path());
        found.iter().for_each(|failure| println!("{failure}"));
        (trials, failures) = (trials + count, failures + found.len());
    }
    println!("{failures} of {trials} trials have failed");
    assert_eq!(failures, 0);
}
