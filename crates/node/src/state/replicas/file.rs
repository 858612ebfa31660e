//! The [list](super::List) as text: a line of its own numbers, and then one for each replica.

use parking_lot::{Condvar, Mutex};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;
use tracing::{debug, error};

use super::{HalfId, List, Replica, Slice, Vouches};
use crate::state::{second_copy, small_file};

pub(in crate::state) const NAME: &str = "replicas";
/// The least time between two writes, however fast peers come and go.
const INTERVAL: Duration = Duration::from_secs(1);

pub(super) fn read(data_dir: &Path) -> Option<List> {
    let path = data_dir.join(NAME);
    let list = second_copy::read_if_intact(&path).and_then(|text| parse(&text));
    if list.is_none() && path.exists() {
        error!("`{NAME}` is damaged, so no peer is known to have had the pool");
    }
    list
}

fn parse(text: &str) -> Option<List> {
    let numbers = |line: &str| line.split(' ').map(|it| u64::from_str_radix(it, 16).ok()).collect::<Option<Vec<_>>>();
    let mut lines = text.lines().map(numbers);
    let own = lines.next()??;
    let [tag, marked_at, is_replaced, is_damaged, found_at, reach, missed_before_ms, ref markers @ ..] = own[..] else {
        return None;
    };
    let marker = |&[slice, prefix]: &[u64; 2]| HalfId { slice: Slice(slice), prefix: prefix.to_be_bytes() };
    let markers = markers.as_chunks().0.iter().map(marker).collect();
    let replica = |line: Option<Vec<u64>>| {
        let [name, until, confirmed, vouches] = line?.try_into().ok()?;
        let vouches = [Vouches::Not, Vouches::Alone, Vouches::Together].into_iter().find(|&it| it as u64 == vouches)?;
        Some((name, Replica { until, confirmed, vouches }))
    };
    let (replicas, found_at) = (lines.map(replica).collect::<Option<_>>()?, (is_damaged == 1).then_some(found_at));
    let (pool, is_replaced) = ((tag, marked_at), is_replaced == 1);
    Some(List { pool, is_replaced, markers, found_at, reach, missed_before_ms, replicas })
}

pub(super) fn write(data_dir: &Path, list: &List) -> io::Result<()> {
    let &List { pool, is_replaced, ref markers, found_at, reach, missed_before_ms, ref replicas } = list;
    let line = |numbers: &[u64]| Vec::from_iter(numbers.iter().map(|it| format!("{it:x}"))).join(" ") + "\n";
    let mut own = vec![pool.0, pool.1, is_replaced.into(), found_at.is_some().into(), found_at.unwrap_or(0), reach];
    own.push(missed_before_ms);
    own.extend(markers.iter().flat_map(|it| [it.slice.0, u64::from_be_bytes(it.prefix)]));
    let rest = replicas.iter().map(|(&name, it)| line(&[name, it.until, it.confirmed, it.vouches as u64]));
    small_file::replace(
        &data_dir.join(NAME),
        &second_copy::sealed(&String::from_iter([line(&own)].into_iter().chain(rest))),
    )
}

/// Writes it on a thread of its own, since the relay's never waits for the disk. Dropping it waits for the last.
pub(super) struct Writer {
    shared: Arc<(Mutex<Order>, Condvar)>,
    thread: Option<JoinHandle<()>>,
}

#[derive(Default)]
struct Order {
    list: Option<List>,
    is_last: bool,
}

impl Writer {
    pub fn start(data_dir: &Path) -> io::Result<Self> {
        let (shared, data_dir) = (Arc::<(Mutex<Order>, Condvar)>::default(), data_dir.to_owned());
        let own = shared.clone();
        let run = move || {
            let (mut order, bell) = (own.0.lock(), &own.1);
            loop {
                bell.wait_while(&mut order, |it| it.list.is_none() && !it.is_last);
                let (Some(list), is_last) = (order.list.take(), order.is_last) else { return };
                if let Err(error) = parking_lot::MutexGuard::unlocked(&mut order, || write(&data_dir, &list)) {
                    debug!("cannot write `{NAME}`: {error}");
                    order.list = order.list.take().or((!is_last).then_some(list));
                }
                bell.wait_while_for(&mut order, |it| !it.is_last, INTERVAL);
            }
        };
        Ok(Self { shared, thread: Some(thread::Builder::new().name(NAME.into()).spawn(run)?) })
    }

    pub fn write(&self, list: List) {
        self.shared.0.lock().list = Some(list);
        self.shared.1.notify_one();
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.shared.0.lock().is_last = true;
        self.shared.1.notify_one();
        // A thread that panicked has said so itself.
        self.thread.take().into_iter().for_each(|thread| _ = thread.join());
    }
}
