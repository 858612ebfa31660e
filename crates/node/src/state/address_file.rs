//! The address book between runs: a text file with one entry a line.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::time::Duration;
use tidewire_protocol::Remembered;
use tokio::task::JoinHandle;
use tokio::time::Instant;
use tracing::warn;

use super::small_file;

pub(crate) const NAME: &str = "addresses.txt";
/// A node learns most from its first outbound links, so the pause between saves begins short with those, and doubles.
const PAUSE_MIN: Duration = Duration::from_secs(5);
const PAUSE_MAX: Duration = Duration::from_secs(10 * 60);
/// More than a full book of the longest names.
const SIZE_MAX: u64 = 8 << 20;

/// It only saves time and keeps anchors, so no trouble with it stops the node.
pub(crate) struct AddressFile {
    path: PathBuf,
    pause: Duration,
    saved_at: Instant,
    saving: Option<JoinHandle<()>>,
    /// What this run has no use for, and saves as it was.
    unused: Vec<Remembered>,
    /// Whether this run has started without the book, since that could not be read.
    is_unread: bool,
    had_dialled_link: bool,
    /// How many it had at the last save, and since when it has had more. A feeler does not last.
    saved_links: usize,
    grown_at: Option<Instant>,
}

impl AddressFile {
    pub fn new(data_dir: &Path) -> Self {
        let (saving, unused, is_unread, had_dialled_link, saved_links, grown_at) = Default::default();
        Self {
            path: data_dir.join(NAME),
            pause: PAUSE_MIN,
            saved_at: Instant::now(),
            saving,
            unused,
            is_unread,
            had_dialled_link,
            saved_links,
            grown_at,
        }
    }

    /// The entries for this run. One without discovery gets none, and keeps them for the next.
    pub fn recall(&mut self, discovers: bool) -> Vec<Remembered> {
        let loaded = load(&self.path).inspect_err(|error| {
            warn!(path = %self.path.display(), "starting from the seeds, since the address book cannot be read: {error}");
        });
        self.is_unread = loaded.is_err();
        self.unused = loaded.unwrap_or_default();
        if discovers { std::mem::take(&mut self.unused) } else { Vec::new() }
    }

    fn with_unused(&self, mut entries: Vec<Remembered>) -> Vec<Remembered> {
        entries.retain(|entry| self.unused.iter().all(|unused| unused.address != entry.address));
        entries.extend_from_slice(&self.unused);
        entries
    }

    /// Saves in the background, if it is time.
    pub fn save_if_due(&mut self, dialled_links: usize, entries: impl FnOnce() -> Vec<Remembered>) {
        self.grown_at = (dialled_links > self.saved_links).then(|| self.grown_at.unwrap_or_else(Instant::now));
        if self.grown_at.is_some_and(|at| at.elapsed() >= PAUSE_MIN / 2) {
            self.pause = PAUSE_MIN;
        }
        if dialled_links > 0 && !self.had_dialled_link {
            self.pause = PAUSE_MIN;
            self.saved_at = if self.saved_at.elapsed() > PAUSE_MIN { Instant::now() } else { self.saved_at };
        }
        self.had_dialled_link = dialled_links > 0;
        if self.saved_at.elapsed() >= self.pause && self.saving.as_ref().is_none_or(JoinHandle::is_finished) {
            (self.saved_at, self.pause) = (Instant::now(), (2 * self.pause).min(PAUSE_MAX));
            (self.saved_links, self.grown_at) = (dialled_links, None);
            let (path, entries, is_unread) = (self.path.clone(), self.with_unused(entries()), self.is_unread);
            self.saving = Some(tokio::task::spawn_blocking(move || save(&path, entries, is_unread)));
        }
    }

    /// Saves for the last time.
    pub async fn close(self, entries: Vec<Remembered>) {
        let entries = self.with_unused(entries);
        if let Some(saving) = self.saving {
            let _ = saving.await;
        }
        let _ = tokio::task::spawn_blocking(move || save(&self.path, entries, self.is_unread)).await;
    }
}

/// The entries that are undamaged.
fn load(path: &Path) -> io::Result<Vec<Remembered>> {
    let read = |file: File| BufReader::new(file.take(SIZE_MAX)).split(b'\n').collect::<io::Result<Vec<_>>>();
    let lines = match small_file::insist(|| File::open(path).and_then(read)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        outcome => outcome?,
    };
    let entries: Vec<_> = lines.iter().filter_map(|line| str::from_utf8(line).ok()?.parse().ok()).collect();
    if entries.len() < lines.len() {
        warn!(path = %path.display(), lines = lines.len() - entries.len(), "skipped damage in the address book");
    }
    Ok(entries)
}

/// A book that the start could not read is added to if it can be read now. If not, it gives way only to one that is of use.
fn save(path: &Path, mut entries: Vec<Remembered>, is_unread: bool) {
    if is_unread {
        let known: BTreeSet<_> = entries.iter().map(|entry| entry.address.to_string()).collect();
        let earlier = load(path).unwrap_or_default().into_iter();
        entries.extend(earlier.filter(|entry| !known.contains(&entry.address.to_string())));
        if entries.is_empty() {
            return;
        }
    }
    let text: String = entries.iter().map(|entry| format!("{entry}\n")).collect();
    if let Err(error) = small_file::replace(path, &text) {
        warn!(path = %path.display(), "cannot save the address book: {error}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    #[tokio::test]
    async fn what_is_saved_is_loaded_and_damage_costs_only_its_line() {
        let folder = tempfile::tempdir().unwrap();
        let lines = ["192.0.2.1:1 anchor 00000001", "[2001:db8::1]:2 heard ffffffff", "a.org:3 introduced 0000000a"];
        let entries: Vec<Remembered> = lines.iter().map(|line| line.parse().unwrap()).collect();
        let file = AddressFile::new(folder.path());
        assert_eq!(load(&file.path).unwrap(), []);
        AddressFile::new(folder.path()).close(entries.clone()).await;
        assert_eq!(load(&file.path).unwrap(), entries);
        fs::write(&file.path, [&b"\xff"[..], &fs::read(&file.path).unwrap()].concat()).unwrap();
        assert_eq!(load(&file.path).unwrap(), entries[1..]);
    }

    #[tokio::test(start_paused = true)]
    async fn peers_that_are_found_late_are_saved_as_soon_as_early_ones() {
        assert_late_peer_is_saved_beside(0).await;
    }

    /// N124.
    #[tokio::test(start_paused = true)]
    async fn also_by_a_node_that_had_a_link_before() {
        assert_late_peer_is_saved_beside(1).await;
    }

    async fn assert_late_peer_is_saved_beside(pins: usize) {
        let (folder, peer) = (tempfile::tempdir().unwrap(), "192.0.2.1:1 reached 0".parse::<Remembered>().unwrap());
        let mut file = AddressFile::new(folder.path());
        for is_linked in (0..=1006).map(|second| second >= 1000) {
            file.save_if_due(pins + usize::from(is_linked), || Vec::from_iter(is_linked.then(|| peer.clone())));
            if let Some(saving) = file.saving.take() {
                saving.await.unwrap();
            }
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        assert_eq!(load(&file.path).unwrap(), [peer]);
    }

    #[tokio::test]
    async fn a_book_that_a_start_could_not_read_is_not_forgotten() {
        let folder = tempfile::tempdir().unwrap();
        let [known, seed]: [Remembered; 2] = [1, 2].map(|it| format!("192.0.2.{it}:1 reached 0").parse().unwrap());
        let mut file = AddressFile::new(folder.path());
        // A folder can be opened, but not read.
        fs::create_dir(&file.path).unwrap();
        assert_eq!(file.recall(true), []);
        fs::remove_dir(&file.path).and_then(|()| fs::write(&file.path, format!("{known}\n"))).unwrap();
        file.close(vec![seed.clone()]).await;
        assert_eq!(AddressFile::new(folder.path()).recall(true), [seed, known]);
    }

    #[tokio::test]
    async fn a_run_without_discovery_keeps_the_book_for_the_next() {
        let folder = tempfile::tempdir().unwrap();
        let [known, seed]: [Remembered; 2] = [1, 2].map(|it| format!("192.0.2.{it}:1 reached 0").parse().unwrap());
        AddressFile::new(folder.path()).close(vec![known.clone()]).await;
        for _ in 0..2 {
            let mut file = AddressFile::new(folder.path());
            assert_eq!(file.recall(false), []);
            file.close(vec![seed.clone()]).await;
        }
        assert_eq!(AddressFile::new(folder.path()).recall(true), [seed, known]);
    }
}
