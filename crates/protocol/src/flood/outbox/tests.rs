use super::*;
use crate::Output;
use crate::testing::*;

const ALL: Selection = Selection(Vec::new());

/// Tells Alice of a whole batch. Returns how many were pushed, and what was announced.
fn send(outbox: &mut Outbox, batch: &Batch, receipt: Option<Receipt>) -> (usize, Option<Announcement>) {
    let (mut bench, indices) = (Bench::new(1), (0..batch.len() as u16).collect());
    let offering = Offering { link: ALICE, naming: NAMING, more_bits: 0, batch, indices, may_push: true, receipt };
    outbox.send(&mut bench.context, &mut Uploads::default(), offering).unwrap();
    bench.outputs().into_iter().fold((0, None), |(pushed, announced), output| match output {
        Output::Serve { body_batch, .. } => (pushed + body_batch.entries.len(), announced),
        Output::Send { message: Message::Announce(announcement), .. } => (pushed, Some(announcement)),
        other => panic!("{other:?}"),
    })
}

fn counts((pushed, announced): (usize, Option<Announcement>)) -> (usize, usize) {
    (pushed, announced.map_or(0, |announcement| announcement.short_ids.len()))
}

#[test]
fn what_the_credit_does_not_cover_is_announced() {
    let (mut outbox, batch) = (Outbox::default(), items(10).into());
    outbox.grant(ALICE, 14);
    assert_eq!([(); 3].map(|()| counts(send(&mut outbox, &batch, None))), [(10, 0), (4, 6), (0, 10)]);
}

#[test]
fn a_batch_with_a_receipt_is_never_divided() {
    let (mut outbox, batch) = (Outbox::default(), items(10).into());
    outbox.grant(ALICE, 14);
    assert_eq!([1, 2].map(|it| counts(send(&mut outbox, &batch, Some(Receipt(it))))), [(10, 0), (0, 10)]);
}

#[test]
fn nor_is_it_if_a_member_may_not_be_pushed() {
    let (mut outbox, mut items) = (Outbox::default(), items(10));
    outbox.grant(ALICE, 14);
    items[3].may_push = false;
    assert_eq!(counts(send(&mut outbox, &items.into(), Some(Receipt(1)))), (0, 10));
}

#[test]
fn a_selection_follows_the_order_of_the_short_ids_and_brings_nothing_twice() {
    let (mut outbox, batch) = (Outbox::default(), items(10).into());
    let Announcement { short_ids, checksum, .. } = send(&mut outbox, &batch, None).1.unwrap();
    assert!(short_ids.is_sorted());
    assert_eq!(checksum, batch.iter().fold(0, |sum, item| sum ^ NAMING.long_id(&item.entry.id)));
    let asked = outbox.requested(Instant::default(), ALICE, 0, &Selection::of_indices(&[2, 7], 10));
    assert_eq!(asked.iter().map(|it| NAMING.short_id(&it.id)).collect::<Vec<_>>(), [short_ids[2], short_ids[7]]);
    assert_eq!([(); 2].map(|()| outbox.requested(Instant::default(), ALICE, 0, &ALL).len()), [8, 0]);
}

#[test]
fn numbers_go_on_across_what_is_forgotten_and_wrap() {
    let (mut outbox, batch) = (Outbox::default(), items(1).into());
    outbox.links.entry(ALICE).or_default().first = u16::MAX;
    send(&mut outbox, &batch, None);
    outbox.tick(Bench::new(0).now() + 2 * ANNOUNCED_FOR, false, Duration::ZERO);
    send(&mut outbox, &batch, None);
    assert_eq!(
        [u16::MAX, 1, 0].map(|number| outbox.requested(Instant::default(), ALICE, number, &ALL).len()),
        [0, 0, 1]
    );
}

#[test]
fn the_rest_of_an_announcement_is_repeated_by_wide_tags_but_only_once() {
    let (mut bench, mut outbox, batch) = (Bench::new(1), Outbox::default(), items(10).into());
    send(&mut outbox, &batch, None);
    outbox.requested(Instant::default(), ALICE, 0, &Selection::of_indices(&[2, 7], 10));
    [0, 0, 1].into_iter().for_each(|number| outbox.reannounce(&mut bench.context, ALICE, NAMING, number));
    let [(_, Message::Announce(repeat))] = &bench.sent()[..] else { panic!("one announcement is due") };
    assert!(repeat.short_ids.iter().all(|it| Naming::is_wide(it.tag)));
    assert_eq!([0, 1].map(|number| outbox.requested(Instant::default(), ALICE, number, &ALL).len()), [0, 8]);
}
