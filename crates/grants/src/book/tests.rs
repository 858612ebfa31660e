use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs;

use super::record::COPIES_AT;
use super::*;
use crate::testing::*;
use crate::{Budget, Evidence};

const NOON_MS: u64 = START_MS + 12 * 3_600_000;

/// A disk with a cache. When `steps_left` runs out its process is dead, or its disk has failed: every call fails.
#[derive(Default)]
struct Machine {
    cached: Vec<u8>,
    durable: Vec<u8>,
    steps_left: Option<u32>,
    birth: Option<[u8; 16]>,
}

impl Machine {
    fn step(&mut self) -> io::Result<()> {
        self.steps_left.as_mut().map_or(Ok(()), |left| {
            *left = left.checked_sub(1).ok_or(io::ErrorKind::Interrupted)?;
            Ok(())
        })
    }

    /// Each copy that was not synced is lost, kept or torn.
    fn lose_power(&mut self, random: &mut StdRng) {
        for copy in COPIES_AT.map(|at| at..at + 120) {
            if self.cached[copy.clone()] != self.durable[copy.clone()] {
                match random.gen_range(0..3) {
                    0 => {}
                    1 => self.durable[copy.clone()].copy_from_slice(&self.cached[copy]),
                    _ => random.fill(&mut self.durable[random.clone().gen_range(copy.clone())..copy.end]),
                }
            }
        }
        self.cached = self.durable.clone();
    }
}

impl Disk for &RefCell<Machine> {
    fn place(&self) -> [u8; 32] {
        [0; 32]
    }

    fn birth(&self) -> Option<[u8; 16]> {
        self.borrow().birth
    }

    fn read(&mut self) -> io::Result<Vec<u8>> {
        Ok(self.borrow().cached.clone())
    }

    fn write(&mut self, at: usize, bytes: &[u8]) -> io::Result<()> {
        let mut machine = self.borrow_mut();
        machine.step()?;
        let size = machine.cached.len().max(at + bytes.len());
        machine.cached.resize(size, 0);
        machine.cached[at..][..bytes.len()].copy_from_slice(bytes);
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        let mut machine = self.borrow_mut();
        machine.step()?;
        machine.durable = machine.cached.clone();
        Ok(())
    }
}

/// A machine with a new book, and grants of two accounts for it.
fn sponsor() -> (RefCell<Machine>, [Grant; 2]) {
    let machine = RefCell::default();
    let key = Book::create(&mut &machine).unwrap();
    (
        machine,
        [7, 8].map(|account| Grant::issue(&network(), Budget { account, ..BUDGET }, &key, &OWNER.into()).unwrap()),
    )
}

fn endorse(
    book: &mut Book<impl Disk>,
    now_ms: u64,
    grant: &Grant,
    stamp_ms: u64,
    terms: &[u8],
) -> Result<Vec<u8>, Denial> {
    book.reserve(now_ms, grant, &draft(stamp_ms, terms)).map(Reservation::sign)
}

/// Runs a sponsor many times over, and returns how many drafts it endorsed. The book must open whenever its disk works.
fn suffer_accidents(seed: u64, drafts: &[Draft]) -> usize {
    let (mut random, (machine, grants)) = (StdRng::seed_from_u64(seed), sponsor());
    let (mut now_ms, mut latest_ms, mut used, mut endorsed) = (NOON_MS, 0, BTreeSet::new(), 0);
    let mut backups = vec![machine.borrow().durable.clone()];
    let mut is_rolled_back = false;
    for _ in 0..30 {
        if is_rolled_back {
            // The one condition: the run that first opens a restored book has a clock that is not behind an endorsement.
            now_ms = now_ms.max(latest_ms);
        }
        let steps = random.gen_range(0..20);
        machine.borrow_mut().steps_left = Some(steps);
        let opened = Book::open(&machine, now_ms);
        assert!(matches!(opened, Ok(_) | Err(OpenError::Io(_))) && (opened.is_ok() || steps < 5), "seed {seed}");
        if let Ok(mut book) = opened {
            is_rolled_back = false;
            book.offsets_max = random.gen_range(1..40);
            if random.gen_ratio(1, 5) {
                // One copy rots.
                let mut machine = machine.borrow_mut();
                let (at, saved) =
                    (COPIES_AT[random.gen_range(0..2)] + random.gen_range(0..120), machine.durable.clone());
                machine.durable[at] ^= 1;
                machine.cached[at] ^= 1;
                backups.push(saved);
            } else {
                for _ in 0..random.gen_range(0..150) {
                    let step_ms = if random.gen_ratio(1, 80) { random.gen_range(-3000..3000) } else { 20 };
                    now_ms = now_ms.saturating_add_signed(step_ms).max(NOON_MS);
                    let stamp_ms = now_ms + random.gen_range(0..3500) - 1000;
                    let draft = &drafts[((stamp_ms + 1000 - NOON_MS) / 32) as usize % drafts.len()];
                    let Ok(it) = book.reserve(now_ms, &grants[random.gen_range(0..2)], draft) else { continue };
                    (latest_ms, endorsed) = (latest_ms.max(now_ms), endorsed + 1);
                    for unit in it.voucher.units(draft.endorsed_size()) {
                        let is_new = used.insert((draft.created_ms() / Slice::MS, it.voucher.account, unit));
                        assert!(is_new && unit < BUDGET.units.into(), "seed {seed}");
                    }
                    assert!(book.offsets.len() <= book.offsets_max, "seed {seed}");
                }
            }
        }
        let mut machine = machine.borrow_mut();
        if random.gen_bool(0.5) {
            machine.lose_power(&mut random);
        }
        if random.gen_ratio(1, 6) {
            machine.durable = backups[random.gen_range(0..backups.len())].clone();
            (machine.cached, is_rolled_back) = (machine.durable.clone(), true);
        } else if random.gen_ratio(1, 3) {
            now_ms = (now_ms - random.gen_range(0..3000)).max(NOON_MS);
        }
    }
    endorsed
}

#[test]
fn no_unit_is_used_twice_through_kills_power_losses_rot_clock_steps_and_restores() {
    let drafts = Vec::from_iter((0..3000).map(|n| draft(NOON_MS - 1000 + 32 * n, &vec![0; n as usize * 37 % 400])));
    let endorsed: usize = (0..2000).map(|seed| suffer_accidents(seed, &drafts)).sum();
    assert!(endorsed > 200_000, "only {endorsed} drafts were endorsed");
}

#[test]
fn a_full_slice_names_the_next_with_room_and_all_that_is_endorsed_is_valid() {
    let (machine, [grant, _]) = sponsor();
    let mut book = Book::open(&machine, NOON_MS - 5000).unwrap();
    let (mut stamp_ms, mut vouchers) = (NOON_MS, Vec::new());
    while vouchers.len() < 11 {
        match endorse(&mut book, NOON_MS, &grant, stamp_ms, &[0; 38]) {
            Err(Denial::Later { stamp_ms: later }) => stamp_ms = later,
            outcome => {
                let bytes = outcome.unwrap();
                assert_eq!(rule().check(&parsed(&bytes)), Ok(()));
                vouchers.push(((stamp_ms - NOON_MS) / 64, Voucher::of(parsed(&bytes).id()).offset));
            }
        }
    }
    assert_eq!(vouchers, Vec::from_iter((0..11).map(|n| (n / 5, n as u16 % 5 * 20))));
    let named = endorse(&mut book, NOON_MS, &grant, NOON_MS, b"");
    assert!(matches!(named, Err(Denial::Later { stamp_ms }) if stamp_ms == NOON_MS + 128));
}

#[test]
fn what_nodes_would_refuse_is_denied() {
    let (machine, [ours, _]) = sponsor();
    let mut book = Book::open(&machine, START_MS - 9000).unwrap();
    assert!(matches!(endorse(&mut book, NOON_MS, &grant(BUDGET), NOON_MS, b""), Err(Denial::OtherGrant)));
    assert!(matches!(endorse(&mut book, START_MS, &ours, START_MS - 1, b""), Err(Denial::OutsideGrant)));
    assert!(matches!(endorse(&mut book, NOON_MS, &ours, NOON_MS, &[0; 1319]), Err(Denial::TooLarge)));
    assert!(matches!(endorse(&mut book, NOON_MS, &ours, NOON_MS + 2001, b""), Err(Denial::Clock)));
    assert!(matches!(endorse(&mut book, NOON_MS, &ours, NOON_MS - 60_001, b""), Err(Denial::Clock)));
    assert!(endorse(&mut book, NOON_MS, &ours, NOON_MS, &[0; 1318]).is_ok());
}

#[test]
fn a_restarted_sponsor_endorses_the_present_within_about_three_seconds() {
    let (machine, [grant, _]) = sponsor();
    endorse(&mut Book::open(&machine, NOON_MS - 5000).unwrap(), NOON_MS, &grant, NOON_MS + 2000, b"").unwrap();
    let mut book = Book::open(&machine, NOON_MS).unwrap();
    let Err(Denial::Later { stamp_ms }) = endorse(&mut book, NOON_MS, &grant, NOON_MS, b"") else { panic!("endorsed") };
    assert!(stamp_ms <= NOON_MS + 3024);
    assert!(endorse(&mut book, stamp_ms, &grant, stamp_ms, b"").is_ok());
}

#[test]
fn a_clock_that_was_hours_ahead_while_it_ran_does_not_lock_the_sponsor_out() {
    let (machine, [grant, _]) = sponsor();
    let mut book = Book::open(&machine, NOON_MS - 5000).unwrap();
    assert!(matches!(endorse(&mut book, NOON_MS + 9_000_000, &grant, NOON_MS, b""), Err(Denial::Clock)));
    assert!(endorse(&mut book, NOON_MS, &grant, NOON_MS, b"").is_ok());
}

#[test]
fn a_book_whose_write_has_failed_endorses_nothing_more() {
    let (machine, [grant, _]) = sponsor();
    let mut book = Book::open(&machine, NOON_MS - 5000).unwrap();
    for steps_left in [Some(3), None] {
        machine.borrow_mut().steps_left = steps_left;
        assert!(matches!(endorse(&mut book, NOON_MS, &grant, NOON_MS, b""), Err(Denial::Disk(_))));
    }
}

/// This is the limit that `docs/sponsor.md` states: nothing on the machine tells the second run from the first.
#[test]
fn rolling_back_the_book_and_the_clock_together_does_void_the_grant() {
    let (machine, [grant, _]) = sponsor();
    let backup = machine.borrow().durable.clone();
    let [one, other] = [b"1", b"2"].map(|terms| {
        machine.borrow_mut().cached = backup.clone();
        endorse(&mut Book::open(&machine, NOON_MS - 5000).unwrap(), NOON_MS, &grant, NOON_MS, terms).unwrap()
    });
    assert!(Evidence::of_overlap(&rule(), &parsed(&one), &parsed(&other)).is_ok());
}

#[test]
fn a_file_opens_for_one_process_and_no_copy_of_it_opens_at_all() {
    let folder = tempfile::tempdir().unwrap();
    let [path, copy, link] = ["book", "copy", "link"].map(|name| folder.path().join(name));
    let open = |path, machine: &[u8]| Book::open(BookFile::open(path, machine)?, NOON_MS);
    assert!(matches!(open(&path, b"here"), Err(OpenError::Io(_))));
    let key = Book::create(&mut BookFile::create(&path, b"here").unwrap()).unwrap();
    assert!(BookFile::create(&path, b"here").is_err());
    assert!(Book::create(&mut BookFile::open(&path, b"here").unwrap()).is_err());
    assert!(matches!(open(&path, b"elsewhere"), Err(OpenError::Copied)));

    std::os::unix::fs::symlink(&path, &link).unwrap();
    let running = open(&link, b"here").unwrap();
    assert_eq!(running.key(), key);
    assert!(matches!(open(&path, b"here"), Err(OpenError::InUse)));
    fs::copy(&path, &copy).unwrap();
    assert!(matches!(open(&copy, b"here"), Err(OpenError::Copied)));
    // The first process still runs, and its lock is on the file that has been replaced.
    fs::rename(&copy, &path).unwrap();
    assert!(matches!(open(&path, b"here"), Err(OpenError::Copied)));

    fs::write(&path, "something else").unwrap();
    assert!(matches!(open(&path, b"here"), Err(OpenError::Damaged)));
    assert_eq!(fs::read(&path).unwrap(), b"something else");
}

#[test]
fn a_backup_with_the_place_of_its_original_does_not_open_and_a_book_without_a_birth_does() {
    let (machine, _) = sponsor();
    let open = |birth| {
        machine.borrow_mut().birth = birth;
        Book::open(&machine, NOON_MS).map(drop)
    };
    for birth in [Some([1; 16]), None, Some([1; 16])] {
        open(birth).unwrap();
    }
    assert!(matches!(open(Some([2; 16])), Err(OpenError::Copied)));
}
