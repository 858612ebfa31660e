//! What salting costs, and what can be forged without it.

use rand::Rng;
use siphasher::sip::SipHasher24;
use std::hint::black_box;
use tidewire_protocol::wire::Naming;
use tidewire_protocol::{Key, Salt};
use tidewire_sketch::{Sketch, syndromes};
use tidewire_transaction::Transaction;

use crate::timed;

const STAMP: u64 = 1_800_000_000_000;

fn hash_of(number: u64) -> [u8; 32] {
    Transaction::new(STAMP, &[], &number.to_le_bytes()).unwrap().id().hash
}

fn median<T>(name: &str, mut work: impl FnMut() -> T) {
    let mut times: Vec<_> = (0..2001).map(|_| timed(&mut work).1).collect();
    times.sort_by(f64::total_cmp);
    println!("{name}: {:.2} µs for a slice of 450", times[1000]);
}

pub fn report(random: &mut impl Rng) {
    let hashes: Vec<_> = (0..450).map(hash_of).collect();
    let (keys, salt): (Vec<_>, _) = (hashes.iter().map(Key::of).collect(), Salt(random.random()));
    let salted = || black_box(&keys).iter().map(|&key| salt.element(key)).collect::<Vec<_>>();
    let (sip, elements) = (SipHasher24::new_with_keys(1, 2), salted());
    median("salting by one product", salted);
    median("salting by SipHash-2-4", || black_box(&hashes).iter().map(|hash| sip.hash(hash)).collect::<Vec<_>>());
    for capacity in [6, 23, 64] {
        median(&format!("salted on demand, capacity {capacity}"), || syndromes(&salted(), 0..capacity));
        for batch in [1, 64, 450] {
            median(&format!("kept up to date, capacity {capacity}, {batch} at a time"), || {
                let mut kept = Sketch::of(&[], capacity);
                black_box(&elements).chunks(batch).for_each(|batch| kept.merge(&Sketch::of(batch, capacity)));
                kept
            });
        }
    }
    grind(Naming { salt, bits: 20 });
    [8, 64].into_iter().for_each(|capacity| forge(capacity, random));
}

/// Finds a transaction with the tag of a chosen one, as any peer that has been given the naming salt can.
fn grind(naming: Naming) {
    let tag = |number| naming.tag(naming.salt.hash(Key::of(&hash_of(number))));
    let find = |chosen: u64| {
        let wanted = tag(chosen);
        (chosen << 32..).position(|number| tag(number) == wanted).unwrap()
    };
    let (tries, time) = timed(|| (1..=20).map(find).sum::<usize>());
    println!("a chosen 20-bit tag: {} tries and {:.0} ms, the mean of 20", tries / 20, time / 20e3);
}

/// Makes two unlike sets of the same size and the same unsalted sketch, of which one has a chosen payment.
fn forge(capacity: usize, random: &mut impl Rng) {
    let unsalted = Salt([0, 0]);
    let key = |number: usize| Key::of(&hash_of(number as u64));
    // One more bit, set in all, makes the number of decoys odd.
    let (words, rows) = (capacity + 1, 32 * capacity + 40);
    let row = |number: usize| {
        let mut row = syndromes(&[unsalted.element(key(number))], 0..capacity);
        row.push(1);
        row.resize(words + rows / 32 + 1, 0);
        row[words + number / 32] |= 1 << (number % 32);
        row
    };
    let (solution, time) = timed(|| {
        let mut pivots: Vec<Option<Vec<u32>>> = vec![None; 32 * words];
        let mut last = Vec::new();
        // Gaussian elimination. The payment, which is number 0, goes last.
        for number in (0..rows).rev() {
            last = row(number);
            while let Some(word) = last[..words].iter().position(|&word| word != 0) {
                match &mut pivots[32 * word + last[word].trailing_zeros() as usize] {
                    Some(pivot) => last.iter_mut().zip(pivot).for_each(|(ours, theirs)| *ours ^= *theirs),
                    vacant => {
                        *vacant = Some(last.clone());
                        break;
                    }
                }
            }
        }
        last
    });
    let members: Vec<_> = (0..rows).filter(|number| solution[words + number / 32] >> (number % 32) & 1 == 1).collect();
    let (peer, victim) = members.split_at(members.len() / 2);
    let agree = |salt: Salt| {
        let sketch =
            |set: &[usize]| Sketch::of(&set.iter().map(|&at| salt.element(key(at))).collect::<Vec<_>>(), capacity);
        sketch(peer) == sketch(victim)
    };
    assert!(peer[0] == 0 && peer.len() == victim.len() && agree(unsalted));
    let salted = (0..1000).filter(|_| agree(Salt(random.random()))).count();
    let (decoys, ms) = (members.len() - 1, time / 1e3);
    println!("capacity {capacity}: {decoys} decoys of {} made hide the payment, in {ms:.1} ms", rows - 1);
    println!("  and under {salted} of 1,000 fresh salts");
}
