use super::*;
use crate::testing::*;

const BATCH_INTERVAL: Duration = Duration::from_millis(10);

fn add(stream: &mut Stream, count: usize) {
    items(count).into_iter().for_each(|item| stream.add(item));
}

fn sizes(batches: &[Batch]) -> Vec<usize> {
    batches.iter().map(|batch| batch.len()).collect()
}

#[test]
fn the_first_transaction_after_a_lull_leaves_at_once_and_a_few_more_wait_for_others() {
    let (mut stream, now) = (Stream::default(), at(60_000));
    stream.flush(now);
    add(&mut stream, 1);
    assert!(stream.deadline(BATCH_INTERVAL) <= now);
    stream.flush(now);
    add(&mut stream, 1);
    assert_eq!(stream.deadline(BATCH_INTERVAL), now + QUIET_INTERVAL);
    add(&mut stream, BATCH_WORTH_SENDING);
    assert_eq!(stream.deadline(BATCH_INTERVAL), now + BATCH_INTERVAL);
}

#[test]
fn the_last_of_a_burst_waits_no_longer_than_the_rest() {
    let mut stream = Stream::default();
    add(&mut stream, 5000);
    stream.flush(at(0));
    add(&mut stream, 1);
    assert_eq!(stream.deadline(BATCH_INTERVAL), at(0) + BATCH_INTERVAL);
}

#[test]
fn each_batch_fits_an_announcement_and_only_the_recent_ones_are_rewound() {
    let mut stream = Stream::default();
    add(&mut stream, SHORT_IDS_MAX + 1);
    assert_eq!(sizes(&stream.flush(at(0))), [SHORT_IDS_MAX, 1]);
    add(&mut stream, 5);
    stream.flush(at(0) + REWIND);
    assert_eq!(sizes(&stream.rewind()), [SHORT_IDS_MAX, 1, 5]);
    stream.flush(at(1) + REWIND);
    assert_eq!(sizes(&stream.rewind()), [5]);
}
