use std::sync::mpsc;
use tempfile::TempDir;
use tidewire_transaction::Transaction;

use super::book::{Loss, Span};
use super::*;
use crate::state::{dead_letters, network_file, set_aside};

const NOW_MS: u64 = 1_800_000_000_000;

/// A node's folder, with its pool and its pledge open.
struct Run {
    pledge: Pledge,
    store: Store,
    folder: TempDir,
}

impl Run {
    fn new() -> Self {
        Self::open(tempfile::tempdir().unwrap())
    }

    fn open(folder: TempDir) -> Self {
        let config = Config::local(folder.path());
        let limits = tidewire_store::Config { max_size: config.max_pool_size, lifetime: config.relay.lifetime };
        let store =
            network_file::claim(&config, Store::open(&folder.path().join(POOL_FOLDER), limits, 0).unwrap()).unwrap();
        let record = Record { has_had_peers: true, ..Record::default() };
        let (pledge, _) = Pledge::open(&config, &store, &record, (false, NOW_MS)).unwrap();
        Self { pledge, store, folder }
    }

    fn restart(self, meanwhile: impl FnOnce(&Path)) -> Self {
        let Self { pledge, store, folder } = self;
        drop((pledge, store));
        meanwhile(folder.path());
        Self::open(folder)
    }

    /// Takes them from a client, and returns once they may have their OK.
    fn accept(&mut self, transactions: &[Transaction]) -> Vec<Entry> {
        let entries = Vec::from_iter(transactions.iter().map(|it| self.store.insert(it, NOW_MS)));
        entries.iter().for_each(|&entry| self.pledge.take(entry));
        let (done, outcome) = mpsc::channel();
        let pledge = self.pledge.prepare(entries.last().unwrap().position + 1, move |it| done.send(it).unwrap());
        self.store.when_synced(move |synced| synced.map(|()| pledge()).unwrap());
        outcome.recv().unwrap().unwrap();
        entries
    }

    /// Has all that is stamped before `NOW_MS` and a minute expire, and returns the dead letters once the pool may delete it.
    fn expire(&mut self, cut_short: Range<Slice>, is_alone: bool) -> Vec<Transaction> {
        let before = Slice::containing(NOW_MS + 60_000);
        self.store.hide_before(before);
        eventually(|| self.pledge.note_expiry(Expiry { before, cut_short: cut_short.clone(), is_alone }, 0) >= before);
        let files = dead_letters(self.folder.path()).unwrap();
        files.iter().flat_map(|file| file.read().unwrap().unwrap().0).collect()
    }

    fn has_alarm(&self) -> bool {
        crate::vanished_pool(self.folder.path()).is_some()
    }
}

fn eventually(mut test: impl FnMut() -> bool) {
    let began = Instant::now();
    while !test() {
        assert!(began.elapsed() < Duration::from_secs(60));
        thread::sleep(Duration::from_millis(10));
    }
}

/// Each in a slice of its own, up to a minute's worth.
fn payments(numbers: Range<u64>) -> Vec<Transaction> {
    numbers.map(|at| Transaction::new(NOW_MS + at % 900 * Slice::MS, &[], &at.to_be_bytes()).unwrap()).collect()
}

fn slices(first: &Transaction, last: &Transaction) -> Range<Slice> {
    first.id().slice()..last.id().slice().next()
}

fn remove_pool(folder: &Path) {
    fs::remove_dir_all(folder.join(POOL_FOLDER)).unwrap();
}

#[test]
fn a_vanished_pool_leaves_in_doubt_only_what_had_no_receipt_and_only_until_that_is_back() {
    let (mut run, all) = (Run::new(), payments(0..4));
    let entries = run.accept(&all);
    run.pledge.note_receipts([entries[0], entries[3]].into_iter());
    let mut run = run.restart(remove_pool).restart(|_| {});
    assert_eq!(run.pledge.doubt().slices, slices(&all[1], &all[2]));

    // A peer holds all that the new pool does, which says nothing of those.
    run.pledge.note_agreement(Duration::ZERO, Slice(0)..NO_SLICE);
    run.store.insert(&all[1], NOW_MS);
    eventually(|| run.pledge.doubt().slices == slices(&all[2], &all[2]));
    run.store.insert(&all[2], NOW_MS);
    eventually(|| run.pledge.doubt().slices.is_empty() && run.pledge.doubt().ids.is_empty());
}

#[test]
fn once_the_operator_gives_a_vanished_pool_up_only_its_ids_are_not_denied_and_after_forget_none() {
    let (mut run, all) = (Run::new(), payments(0..1));
    run.accept(&all);
    let run = run.restart(remove_pool);
    fs::remove_file(run.folder.path().join(set_aside::MARK)).unwrap();
    eventually(|| run.pledge.doubt().slices.is_empty());
    let run = run.restart(|_| {});
    assert!(run.pledge.doubt().slices.is_empty() && run.pledge.doubt().ids.contains(&HalfId::of(all[0].id())));
    assert!(run.restart(|folder| forget_losses(folder).unwrap()).pledge.doubt().ids.is_empty());
}

#[test]
fn a_pool_that_expiry_has_emptied_ahead_of_the_pledge_does_not_pass_for_a_rollback() {
    let mut run = Run::new();
    run.accept(&payments(0..3));
    let mut run = run.restart(|_| {});
    run.store.expire_before(Slice::containing(NOW_MS + 60_000));
    run.store.tidy().unwrap();
    let run = run.restart(|_| {});
    assert_eq!(run.store.reader().stats().transactions, 0);
    assert!(!run.has_alarm() && run.pledge.doubt().ids.is_empty());
}

#[test]
fn dead_letters_are_just_what_had_neither_a_receipt_nor_a_comparison_also_after_a_restart() {
    let (mut run, all) = (Run::new(), payments(0..6));
    let first = run.accept(&all[..3]);
    run.store.insert(&all[3], NOW_MS);
    run.pledge.note_receipts([first[0]].into_iter());
    run.pledge.note_agreement(Duration::ZERO, slices(&all[2], &all[5]));
    thread::sleep(Duration::from_millis(2));
    run.accept(&all[4..]);
    let mut run = run.restart(|_| {});
    assert_eq!(run.expire(NO_SLICES, false), [&all[1..2], &all[4..]].concat());
    assert_eq!(run.restart(|_| {}).expire(NO_SLICES, false).len(), 3, "none is filed twice");
}

#[test]
fn more_than_the_pledge_can_list_are_all_dead_letters_and_all_in_doubt() {
    let (mut run, all) = (Run::new(), payments(0..2 * ROWS_MAX as u64));
    all.chunks(8192).for_each(|chunk| drop(run.accept(chunk)));
    assert!(fs::metadata(run.folder.path().join(NAME)).unwrap().len() < 4 << 20);
    let aside = tempfile::tempdir().unwrap();
    let run = run.restart(|folder| fs::rename(folder.join(POOL_FOLDER), aside.path().join(POOL_FOLDER)).unwrap());
    assert_eq!(run.pledge.doubt().slices, slices(&all[0], &all[899]));
    let mut run = run.restart(|folder| {
        remove_pool(folder);
        fs::rename(aside.path().join(POOL_FOLDER), folder.join(POOL_FOLDER)).unwrap();
    });
    assert_eq!(run.expire(NO_SLICES, false).len(), all.len());
}

#[test]
fn the_doubt_about_more_than_it_can_list_ends_with_the_last_that_comes_back_and_not_with_another_in_its_place() {
    for is_another in [false, true] {
        let (mut run, all) = (Run::new(), payments(0..ROWS_MAX as u64));
        all.chunks(8192).for_each(|chunk| drop(run.accept(chunk)));
        let mut run = run.restart(remove_pool);
        run.accept(&all[1..]);
        run.accept(&if is_another { payments(900_000..900_001) } else { payments(0..1) });
        if is_another {
            thread::sleep(Duration::from_secs(2));
        }
        eventually(|| run.pledge.doubt().slices.is_empty() != is_another);
    }
}

#[test]
fn a_network_of_one_has_no_dead_letters() {
    let mut run = Run::new();
    run.accept(&payments(0..3));
    assert_eq!(run.expire(NO_SLICES, true), []);
}

#[test]
fn what_a_leap_of_the_clock_has_cut_short_is_a_dead_letter_once_whatever_peers_have_confirmed() {
    let (mut run, all) = (Run::new(), payments(0..4));
    let entries = run.accept(&all);
    run.pledge.note_receipts(entries[..3].iter().copied());
    let cut_short = slices(&all[2], &all[3]);
    assert_eq!(run.expire(cut_short.clone(), false), all[2..]);
    assert_eq!(run.restart(|_| {}).expire(cut_short, false), all[2..]);
}

#[test]
fn a_repeat_waits_for_the_pledge_unless_some_run_has_written_it() {
    let (mut run, all) = (Run::new(), payments(0..2));
    let pledged = run.accept(&all[..1])[0];
    let unpledged = run.store.insert(&all[1], NOW_MS);
    run.pledge.take(unpledged);
    assert_eq!([pledged, unpledged].map(|entry| run.pledge.take_repeat(entry)), [false, true]);
    let mut run = run.restart(|_| {}).restart(|_| {});
    assert_eq!([pledged, unpledged].map(|entry| run.pledge.take_repeat(entry)), [false, true]);
}

#[test]
fn no_flipped_bit_or_cut_of_the_file_makes_the_pledge_cover_less_unnoticed() {
    let mut run = Run::new();
    let entries = run.accept(&payments(0..3));
    let Run { pledge, folder, .. } = run;
    drop(pledge);
    let (path, sound) = (folder.path().join(NAME), fs::read(folder.path().join(NAME)).unwrap());
    let flipped = (0..8 * sound.len()).map(|bit| {
        let mut bytes = sound.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        bytes
    });
    for bytes in flipped.chain((8..sound.len()).map(|size| sound[..size].to_vec())) {
        fs::write(&path, &bytes).unwrap();
        match file::read(folder.path(), Instant::now()) {
            Found::Intact(_, book) => assert!(entries.iter().all(|entry| book.spans[0].includes(entry))),
            Found::Damaged => assert_ne!(bytes.get(..512), Some(&sound[..512])),
            Found::Nothing => panic!("it passes for no pledge"),
        }
    }
}

#[test]
fn the_note_that_release_0_2_1_left_in_its_place_is_no_damage() {
    let note = |folder: &Path| {
        fs::write(folder.join(NAME), "0badcafe 000000070000000000000900\n").unwrap();
        assert!(!matches!(file::read(folder, Instant::now()), Found::Damaged));
    };
    let mut run = Run::new().restart(note);
    run.accept(&payments(0..1));
    assert!(!run.has_alarm() && run.pledge.doubt().slices.is_empty());
}

#[test]
fn a_comparison_narrows_a_span_only_by_what_it_has_covered() {
    let (then, later) = (Instant::now(), Instant::now() + Duration::from_secs(1));
    let trials = [
        (then, 0..30, 10..20),
        (later, 0..30, 0..0),
        (later, 0..15, 15..20),
        (later, 15..30, 10..15),
        (later, 12..15, 10..20),
    ];
    for (as_of, compared, left) in trials {
        let mut book = Book::default();
        book.add_span(Span { positions: 0..9, slices: Slice(10)..Slice(20), sum: 0, since: later });
        book.doubt(Loss::Damaged, Slice(10)..Slice(20));
        book.apply_agreement(&Agreement { as_of, slices: Slice(compared.start)..Slice(compared.end) });
        assert_eq!(book.spans.first().map_or(0..0, |it| it.slices.start.0..it.slices.end.0), left);
        assert!(book.has_losses());
    }
}
