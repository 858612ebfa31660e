use std::collections::{BTreeMap, HashSet};
use tempfile::TempDir;
use tidewire_client::Void;
use tidewire_grants::keys::{self, PublicKey};
use tidewire_grants::{BookFile, Budget, Grant, Network, Period, Rule};
use tidewire_transaction::Transaction;

use super::*;

const OWNER: [u8; 32] = [1; 32];
const DAY: Period = Period { start: 1_750_000_000, end: 1_750_084_375 };
const NOON_MS: u64 = (DAY.start as u64 + 42_000) * Period::STEP_MS;
const ALICE: u8 = 3;
const BOB: u8 = 4;

struct Office {
    desk: Desk<BookFile>,
    key: PublicKey,
    budgets: Budgets,
    customer: Customer,
    now_ms: u64,
    _folder: TempDir,
}

fn network() -> Network {
    Network::new("kestrel", keys::public(&OWNER.into())).unwrap()
}

/// With terms of 8 bytes, it takes 19 units.
fn draft(payer: u8, created_ms: u64, serial: u64) -> Draft {
    Draft::sign(&network(), created_ms, &[], &serial.to_be_bytes(), &[payer; 32].into()).unwrap()
}

impl Office {
    /// Each grant is an account and its units.
    fn new(per_minute: u64, grants: &[(u16, u16)]) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let mut file = BookFile::create(&folder.path().join("book"), b"here").unwrap();
        let key = Book::create(&mut file).unwrap();
        let desk = Desk::new(Book::open(file, NOON_MS - 100_000).unwrap());
        let (keys, per_minute) = (HashSet::new(), per_minute.try_into().unwrap());
        let customer = Customer { name: "shop".into(), keys, per_minute, total_per_minute: None };
        let mut office = Self { desk, key, budgets: Budgets::default(), customer, now_ms: NOON_MS, _folder: folder };
        office.grant(grants.iter().map(|&(account, units)| Budget { account, units, period: DAY }));
        office
    }

    fn grant(&mut self, budgets: impl IntoIterator<Item = Budget>) {
        let issue = |budget| Grant::issue(&network(), budget, &self.key, &OWNER.into()).unwrap();
        self.budgets = self.budgets.with_grants(budgets.into_iter().map(issue).collect());
    }

    fn ask(&mut self, draft: &Draft) -> Result<Transaction, Refusal> {
        let granted = self.desk.decide(self.now_ms, &self.budgets, &self.customer, draft).unwrap()?;
        let transaction = Transaction::parse(granted.reservation.sign().into()).unwrap();
        assert_eq!(Rule::new(network()).check(&transaction), Ok(()));
        Ok(transaction)
    }
}

#[test]
fn each_payer_has_a_limit_of_its_own_that_refills_evenly() {
    let mut office = Office::new(2, &[(7, 1000)]);
    assert!((0..2).all(|serial| office.ask(&draft(ALICE, NOON_MS, serial)).is_ok()));
    assert_eq!(office.ask(&draft(ALICE, NOON_MS - 50_000, 2)), Err(Refusal::Limit { wait_ms: 30_000 }));
    assert!(office.ask(&draft(BOB, NOON_MS, 0)).is_ok());
    office.now_ms += 29_999;
    assert_eq!(office.ask(&draft(ALICE, office.now_ms, 2)), Err(Refusal::Limit { wait_ms: 1 }));
    office.now_ms += 1;
    assert!(office.ask(&draft(ALICE, office.now_ms, 2)).is_ok());
    assert!(office.ask(&draft(ALICE, office.now_ms, 3)).is_err());
}

#[test]
fn new_keys_get_a_gateway_no_further_than_its_total_and_cost_other_customers_nothing() {
    let mut office = Office::new(1, &[(7, 1000)]);
    office.customer.total_per_minute = 3.try_into().ok();
    assert_eq!((10..20).filter(|&payer| office.ask(&draft(payer, NOON_MS, 0)).is_ok()).count(), 3);
    office.customer.name = "bank".into();
    assert!(office.ask(&draft(10, NOON_MS, 1)).is_ok());
    office.customer.keys.insert(keys::public(&[ALICE; 32].into()));
    assert!(matches!(office.ask(&draft(BOB, NOON_MS, 0)), Err(Refusal::Refused { .. })));
}

#[test]
fn a_large_payment_counts_for_each_kib_and_one_that_can_never_fit_is_refused() {
    let mut office = Office::new(3, &[(7, 160)]);
    let sized = |size: usize| Draft::sign(&network(), NOON_MS, &[], &vec![0; size - 282], &[ALICE; 32].into()).unwrap();
    assert!(matches!(office.ask(&sized(3073)), Err(Refusal::Refused { detail }) if detail.contains("minute")));
    assert!(matches!(office.ask(&sized(2561)), Err(Refusal::Refused { detail }) if detail.contains("slice")));
    assert!(office.ask(&sized(2049)).is_ok());
    assert_eq!(office.ask(&sized(300)), Err(Refusal::Limit { wait_ms: 20_000 }));
}

#[test]
fn a_repeated_draft_gets_the_same_transaction_and_costs_nothing() {
    let (mut office, overheard) = (Office::new(2, &[(7, 1000)]), draft(ALICE, NOON_MS, 0));
    let first = office.ask(&overheard).unwrap();
    assert_eq!(office.ask(&overheard).as_ref(), Ok(&first));
    assert!(office.ask(&draft(ALICE, NOON_MS, 1)).is_ok());
    assert_eq!(office.ask(&overheard), Ok(first));
}

#[test]
fn a_repeat_under_a_renewed_grant_of_the_same_account_takes_a_new_voucher() {
    let (mut office, repeated) = (Office::new(9, &[(7, 1000)]), draft(ALICE, NOON_MS, 0));
    let first = office.ask(&repeated).unwrap();
    office.grant([Budget { account: 7, units: 2000, period: DAY }]);
    assert_eq!([first, office.ask(&repeated).unwrap()].map(|it| Voucher::of(it.id()).offset), [0, 19]);
}

#[test]
fn a_burst_is_spread_over_later_slices_so_that_each_draft_is_signed_twice_at_most() {
    let (mut office, mut slices) = (Office::new(100, &[(7, 38), (8, 38)]), BTreeMap::<u64, u32>::new());
    let first = Vec::from_iter((0..100).map(|serial| office.ask(&draft(ALICE, NOON_MS, serial))));
    for (serial, answer) in (0..).zip(first) {
        let payment = match answer {
            Err(Refusal::Later { stamp_ms }) => office.ask(&draft(ALICE, stamp_ms, serial)),
            other => other,
        };
        *slices.entry(payment.unwrap().id().created_ms - NOON_MS).or_default() += 1;
    }
    assert_eq!(slices, (0..25).map(|slice| (slice * Slice::MS, 4)).collect());
}

#[test]
fn advice_that_nobody_follows_makes_nobody_wait() {
    let mut office = Office::new(9, &[(7, 19)]);
    assert!(office.ask(&draft(ALICE, NOON_MS, 0)).is_ok());
    let idle = draft(BOB, NOON_MS, 0);
    for _ in 0..200 {
        assert!(matches!(office.ask(&idle), Err(Refusal::Later { stamp_ms }) if stamp_ms <= NOON_MS + LEAD_MS_MAX));
    }
}

#[test]
fn a_void_grant_is_passed_over_even_for_a_repeat_and_a_later_void_shortens_the_time_left() {
    let (mut office, repeated) = (Office::new(9, &[(7, 1000), (8, 1000)]), draft(ALICE, NOON_MS, 0));
    assert_eq!(Voucher::of(office.ask(&repeated).unwrap().id()).account, 7);
    let void = |account, from_ms| Void { account, from_ms, to_ms: DAY.slices().end.start_ms() };
    assert!(office.budgets.with_voids(&[void(9, 0)]).is_none());
    office.budgets = office.budgets.with_voids(&[void(7, 0), void(8, NOON_MS + 1024)]).unwrap();
    assert_eq!(Voucher::of(office.ask(&repeated).unwrap().id()).account, 8);
    assert!(matches!(office.ask(&draft(ALICE, NOON_MS + 1024, 1)), Err(Refusal::Unavailable { .. })));
    assert_eq!(office.budgets.end(Slice::containing(NOON_MS)), Slice::containing(NOON_MS + 1024));
}

#[test]
fn a_payment_is_foreign_only_if_it_takes_units_of_a_live_grant_that_this_run_has_yet_to_hand_out() {
    let mut office = Office::new(9, &[(7, 1000)]);
    let own = *office.ask(&draft(ALICE, NOON_MS, 0)).unwrap().id();
    let is_foreign = |created_ms, account: u16, offset: u16| {
        let mut id = TransactionId { created_ms, ..own };
        id.hash[16..20].copy_from_slice(&[account.to_be_bytes(), offset.to_be_bytes()].concat());
        office.desk.is_foreign(&office.budgets, &id)
    };
    assert!(is_foreign(NOON_MS, 7, 19) && is_foreign(NOON_MS + 64, 7, 0));
    assert!(!is_foreign(NOON_MS, 7, 0) && !is_foreign(NOON_MS, 8, 19));
    assert!(!is_foreign(NOON_MS - 99_000, 7, 0), "an earlier run may have made that");
    assert!(!is_foreign(DAY.slices().end.start_ms(), 7, 0), "the account may be another's by then");
}
