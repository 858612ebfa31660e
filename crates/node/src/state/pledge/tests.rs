mod faults;
#[path = "../../../../store/tests/store/simulated.rs"]
#[allow(dead_code, reason = "the store's own tests use the rest")]
mod simulated;

use std::sync::mpsc;
use tempfile::TempDir;
use tidewire_store::ReadOnly;
use tidewire_transaction::Transaction;

use super::book::{Book, Loss, Span};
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
        entries.iter().for_each(|&entry| self.pledge.note_admitted(entry, true));
        let (done, outcome) = mpsc::channel();
        let pledge = self.pledge.prepare(entries.last().unwrap().position + 1, move |it| done.send(it).unwrap());
        self.store.when_synced(move |synced| synced.map(|()| pledge()).unwrap());
        outcome.recv().unwrap().unwrap();
        entries
    }

    /// Returns once the repeats may have their OK.
    fn repeat(&mut self, entries: &[Entry]) {
        assert!(entries.iter().all(|&entry| self.pledge.take_repeat(entry)));
        let (done, outcome) = mpsc::channel();
        self.pledge.prepare(entries.last().unwrap().position + 1, move |it| done.send(it).unwrap())();
        outcome.recv().unwrap().unwrap();
    }

    /// Takes them from a peer, and syncs them.
    fn relay(&mut self, transactions: &[Transaction]) -> Vec<Entry> {
        let entries = Vec::from_iter(transactions.iter().map(|it| self.store.insert(it, NOW_MS)));
        entries.iter().for_each(|&entry| self.pledge.note_admitted(entry, false));
        self.store.tidy().unwrap();
        entries
    }

    fn note_receipts(&self, entries: &[Entry]) {
        let mut signs = Signs::default();
        entries.iter().for_each(|entry| signs.add_receipt(entry));
        self.pledge.note_synced(signs);
    }

    /// A peer has synced all that the pool has with these stamps.
    fn note_agreement(&self, slices: Range<Slice>) {
        let mut signs = Signs::default();
        signs.add_agreement(slices, self.store.reader().last_position() + 1);
        self.pledge.note_synced(signs);
    }

    /// Has all that is stamped before `NOW_MS` and a minute expire, and returns the dead letters once the pool may delete it.
    fn expire(&mut self, cut_short: Range<Slice>, is_alone: bool) -> Vec<Transaction> {
        let before = Slice::containing(NOW_MS + 60_000);
        self.store.hide_before(before);
        let expiry = Expiry { before, cut_short, is_alone, room: Room::Ample };
        let log_end = self.store.reader().last_position() + 1;
        self.pledge.note_expiry(expiry.clone(), log_end);
        eventually(|| self.pledge.shared.writer.lock().filing_before == before);
        eventually(|| {
            self.pledge.note_expiry(expiry.clone(), log_end) >= before
                && (self.has_alarm() || self.pledge.shared.writer.lock().outline.first_slice() >= before)
        });
        let files = dead_letters(self.folder.path()).unwrap();
        files.iter().flat_map(|file| file.read().unwrap().unwrap().0).collect()
    }

    /// The pledge's file, as a kill or a snapshot would find it.
    fn snapshot(&self) -> Vec<u8> {
        let _unwritten = self.pledge.shared.writer.lock();
        fs::read(self.folder.path().join(NAME)).unwrap()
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
    run.note_receipts(&[entries[0], entries[3]]);
    let mut run = run.restart(remove_pool).restart(|_| {});
    assert_eq!(run.pledge.doubt().slices, slices(&all[1], &all[2]));

    // A peer holds all that the new pool does, which says nothing of those.
    run.note_agreement(Slice(0)..NO_SLICE);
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
    run.relay(&all[3..4]);
    run.note_receipts(&first[..1]);
    run.note_agreement(slices(&all[2], &all[5]));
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
    run.note_receipts(&entries[..3]);
    let cut_short = slices(&all[2], &all[3]);
    assert_eq!(run.expire(cut_short.clone(), false), all[2..]);
    assert_eq!(run.restart(|_| {}).expire(cut_short, false), all[2..]);
}

/// W1551.
#[test]
fn a_leap_makes_no_dead_letter_of_what_peers_have_sent_nor_in_a_network_of_one() {
    for is_alone in [false, true] {
        let (mut run, all) = (Run::new(), payments(0..4));
        let entries = [run.relay(&all[..2]), run.accept(&all[2..3]), run.relay(&all[3..])].concat();
        run.note_receipts(&entries);
        assert_eq!(run.expire(slices(&all[0], &all[3]), is_alone), all[2..if is_alone { 2 } else { 3 }]);
    }
}

/// W1210.
#[test]
fn a_repeat_is_pledged_and_is_a_dead_letter_unless_a_peer_is_known_to_have_synced_it() {
    let (mut run, all) = (Run::new(), payments(0..4));
    let entries = [run.accept(&all[..1]), run.relay(&all[1..])].concat();
    run.note_receipts(&entries[..1]);
    run.note_agreement(slices(&all[1], &all[1]));
    eventually(|| run.pledge.shared.writer.lock().book.rows.is_empty());
    run.repeat(&entries[..1]);
    let mut run = run.restart(|_| {});
    run.repeat(&entries[1..3]);
    let aside = tempfile::tempdir().unwrap();
    let run = run.restart(|folder| fs::rename(folder.join(POOL_FOLDER), aside.path().join(POOL_FOLDER)).unwrap());
    assert_eq!(run.pledge.doubt().ids, all[..3].iter().map(|it| HalfId::of(it.id())).collect());
    let mut run = run.restart(|folder| {
        remove_pool(folder);
        fs::rename(aside.path().join(POOL_FOLDER), folder.join(POOL_FOLDER)).unwrap();
    });
    assert_eq!(run.expire(NO_SLICES, false), all[2..3]);
}

/// W1476. Each may have had its OK since, and so may all that the log has beyond.
#[test]
fn a_pledge_from_the_middle_of_a_sync_makes_letters_of_what_awaited_that_and_not_of_peers_payments_in_between() {
    for (count, later) in [(4, 0), (4, 3), (2000, 0), (2000, 3)] {
        let (mut run, all) = (Run::new(), payments(0..count + later));
        let (mixed, rest) = all.split_at(count as usize);
        for (at, payment) in mixed.iter().enumerate() {
            run.pledge.note_admitted(run.store.insert(payment, NOW_MS), at % 2 == 0);
        }
        run.store.tidy().unwrap();
        let snapshot = run.snapshot();
        rest.chunks(3).for_each(|rest| drop(run.accept(rest)));
        let mut run = run.restart(|folder| fs::write(folder.join(NAME), snapshot).unwrap());
        let ids = |all: Vec<Transaction>| BTreeSet::from_iter(all.iter().map(|it| *it.id()));
        assert_eq!(ids(run.expire(NO_SLICES, false)), ids(mixed.iter().step_by(2).chain(rest).cloned().collect()));
    }
}

#[test]
fn a_repeat_that_an_earlier_head_has_taken_for_a_peers_is_never_awaited_and_so_has_a_sync_of_its_own() {
    let (mut run, all) = (Run::new(), payments(0..4));
    let entries = Vec::from_iter(all.iter().map(|it| run.store.insert(it, NOW_MS)));
    let shared = run.pledge.shared.clone();
    let head = &mut shared.writer.lock().head;
    (0..2).for_each(|at| run.pledge.note_admitted(entries[at], at == 0));
    shared.catch_up(head, true);
    (2..4).for_each(|at| run.pledge.note_admitted(entries[at], false));
    assert!(run.pledge.take_repeat(entries[1]) && run.pledge.take_repeat(entries[2]));
    shared.catch_up(head, true);
    assert_eq!(Vec::from_iter(entries.iter().map(|it| head.passes_over(it))), [false, true, false, true]);
}

/// T1487.
#[test]
fn after_a_rest_a_loss_of_power_cannot_have_taken_an_ok_and_the_next_ok_ends_that_first() {
    let (mut run, all) = (Run::new(), payments(0..2));
    let may_lag = |run: &Run| {
        let _unwritten = run.pledge.shared.writer.lock();
        let Found::Intact(head, _) = file::read(&ReadOnly::unlocked(run.folder.path()), true) else {
            panic!("damaged")
        };
        assert!(head.may_lag(head.boot, false), "a copy may be from before any later OK");
        head.may_lag(head.boot.map(|boot| !boot), true)
    };
    for payment in all.chunks(1) {
        let began = Instant::now();
        run.accept(payment);
        assert!(may_lag(&run) || began.elapsed() > Duration::from_secs(2));
        eventually(|| !may_lag(&run));
    }
}

/// W1214.
#[test]
fn what_an_import_knows_to_be_delivered_is_no_dead_letter_however_much_it_is() {
    let (mut run, all) = (Run::new(), payments(0..2 * ROWS_MAX as u64));
    for chunk in all.chunks(8192) {
        run.pledge.note_listed(&Vec::from_iter(chunk[1..].iter().map(|it| (*it.id(), true))));
        run.accept(chunk);
    }
    let mut run = run.restart(|_| {});
    let letters = run.expire(NO_SLICES, false);
    assert!(letters.len() < all.len() / 100 && all.chunks(8192).all(|chunk| letters.contains(&chunk[0])));
}

/// W1216.
#[test]
fn comparisons_in_the_middle_of_more_than_it_can_list_spare_those_their_letters() {
    let (mut run, all) = (Run::new(), payments(0..ROWS_MAX as u64));
    all.chunks(8192).for_each(|chunk| drop(run.accept(chunk)));
    let compared = slices(&all[100], &all[799]);
    run.note_agreement(compared.clone());
    let expected = all.iter().filter(|it| !compared.contains(&it.id().slice())).count();
    assert_eq!(run.restart(|_| {}).expire(NO_SLICES, false).len(), expected);
}

/// L1201.
#[test]
fn what_expires_in_a_pool_that_is_set_aside_is_filed_from_there_whether_it_is_listed_or_not() {
    for count in [3, 2 * ROWS_MAX] {
        let (mut run, all) = (Run::new(), payments(0..count as u64 + 1));
        run.relay(&all[..1]);
        all[1..].chunks(8192).for_each(|chunk| drop(run.accept(chunk)));
        let mut run = run.restart(|folder| fs::rename(folder.join(POOL_FOLDER), folder.join("pool.1")).unwrap());
        let letters = run.expire(NO_SLICES, false);
        assert_eq!((letters.len(), letters.contains(&all[0]), run.pledge.dead_letters().1), (count, false, 0));
    }
}

/// W1218.
#[test]
fn the_stamps_of_more_than_it_can_list_stay_in_doubt_without_the_mark_until_an_import_or_forget() {
    for is_imported in [false, true] {
        let (mut run, all) = (Run::new(), payments(0..ROWS_MAX as u64));
        all.chunks(8192).for_each(|chunk| drop(run.accept(chunk)));
        let run = run.restart(remove_pool);
        let mut run = run.restart(|folder| fs::remove_file(folder.join(set_aside::MARK)).unwrap());
        assert_eq!(run.pledge.doubt().slices, slices(&all[0], &all[899]));
        if is_imported {
            run.pledge.note_listed(&[(*all[0].id(), false)])
        } else {
            run.pledge.forget_losses()
        }
        eventually(|| run.pledge.doubt().slices.is_empty());
        assert!(run.restart(|_| {}).pledge.doubt().slices.is_empty());
    }
}

/// W1217.
#[test]
fn a_full_disk_leaves_the_rows_that_the_file_has_room_for() {
    let (disk, row) = (simulated::SimulatedDisk::default(), |(position, it): (u64, &Transaction)| Row {
        entry: Entry { id: *it.id(), position, size: 1 },
        loss: None,
        is_delivered: false,
    });
    let (run, all) = (Run::new(), payments(0..60));
    let (head, mut file) = (run.pledge.shared.writer.lock().head.clone(), PledgeFile::new(Arc::new(disk.clone())));
    let mut book = Book { rows: (0..).zip(&all[..50]).map(row).collect(), ..Book::default() };
    file.write(&head, (&book, &book.outline()), 0).unwrap();
    disk.change_faults(|faults| faults.capacity = Some(0));
    book.rows.extend((50..).zip(&all[50..]).map(row));
    file.write(&head, (&book, &book.outline()), 10).unwrap();
    let Found::Intact(_, found) = file::read(&disk, true) else { panic!("it is damaged") };
    assert_eq!(found.rows, book.rows[..49]);
    assert!(
        book.rows[49..].iter().all(|row| found.spans[0].includes(&row.entry)) && found.spans[0].positions.start == 49
    );
}

/// L1208.
#[test]
fn a_pledge_that_is_empty_or_gone_is_damaged_only_in_a_folder_that_has_had_one() {
    let folder = tempfile::tempdir().unwrap();
    for _ in 0..2 {
        let found = [false, true].map(|has_had_one| file::read(&ReadOnly::unlocked(folder.path()), has_had_one));
        assert!(matches!(found, [Found::Nothing, Found::Damaged]));
        fs::write(folder.path().join(NAME), "").unwrap();
    }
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
        match file::read(&ReadOnly::unlocked(folder.path()), false) {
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
        assert!(!matches!(file::read(&ReadOnly::unlocked(folder), true), Found::Damaged));
    };
    let mut run = Run::new().restart(note);
    run.accept(&payments(0..1));
    assert!(!run.has_alarm() && run.pledge.doubt().slices.is_empty());
}

#[test]
fn a_comparison_narrows_a_span_only_by_what_it_has_covered() {
    let (then, later) = (8, 9);
    let trials = [
        (then, 0..30, 10..20),
        (later, 0..30, 0..0),
        (later, 0..15, 15..20),
        (later, 15..30, 10..15),
        (later, 12..15, 10..20),
    ];
    for (before, compared, left) in trials {
        let mut book = Book::default();
        book.add_span(Span { positions: 0..9, slices: Slice(10)..Slice(20), sum: 0 });
        book.doubt(Loss::Damaged, Slice(10)..Slice(20));
        let held = Held::from_iter([(Slice(compared.start)..Slice(compared.end), before)]);
        book.apply_agreements(&held, &held);
        assert_eq!(book.spans.first().map_or(0..0, |it| it.slices.start.0..it.slices.end.0), left);
        assert!(book.has_losses());
    }
}

/// That release wrote these files, and was killed. It had three dead letters, ten payments that its peer had, and then four others.
#[test]
fn a_folder_of_0_3_0_opens_whole_with_its_pledge_and_its_letters() {
    let (folder, written) = (tempfile::tempdir().unwrap(), Path::new("src/state/pledge/tests/0.3.0"));
    for part in ["", POOL_FOLDER] {
        fs::create_dir_all(folder.path().join(part)).unwrap();
        for file in fs::read_dir(written.join(part)).unwrap().map(Result::unwrap).filter(|it| it.path().is_file()) {
            fs::copy(file.path(), folder.path().join(part).join(file.file_name())).unwrap();
        }
    }
    let mut config = Config::local(folder.path());
    config.relay.lifetime = tidewire_transaction::Lifetime { ttl_ms: 20_000, max_clock_error_ms: 2_000 };
    let limits = tidewire_store::Config { max_size: config.max_pool_size, lifetime: config.relay.lifetime };
    let store = Store::open(&folder.path().join(POOL_FOLDER), limits, 0).unwrap();
    let record = Record { has_had_peers: true, ..Record::default() };
    let (pledge, _) = Pledge::open(&config, &store, &record, (false, NOW_MS)).unwrap();
    let (mut run, mut held) = (Run { pledge, store, folder }, Vec::new());
    eventually(|| {
        held.clear();
        run.store.visit_log(0, |entry| (held.push(entry.id), true).1) == tidewire_store::Reached::End
    });
    assert!(run.store.reader().stats().damage_found == 0 && !run.has_alarm() && run.pledge.doubt().ids.is_empty());
    // The pool has yet to delete the first three.
    assert_eq!((held.len(), run.pledge.dead_letters()), (17, (3, 0)));
    let letters = BTreeSet::from_iter(run.expire(NO_SLICES, false).iter().map(|it| *it.id()));
    assert_eq!(
        (letters, run.pledge.dead_letters()),
        ([&held[..3], &held[13..]].concat().into_iter().collect(), (7, 0))
    );
}
