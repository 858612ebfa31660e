//! A segment that is put back under a name that the store uses for something else.

use tidewire_store::Disk;

use crate::copying::let_it_work;
use crate::damage::closed_pool;
use crate::simulated::{Faults, SimulatedDisk};
use crate::support::*;

fn put(disk: &SimulatedDisk, name: &str, bytes: &[u8]) {
    disk.create("copy").unwrap().write(0, bytes).unwrap();
    disk.rename("copy", name).unwrap();
}

#[test]
fn it_is_salvaged_or_else_kept_and_told_of() {
    for case in 0..16 {
        let [is_sealed, is_mended, is_running, is_mending] = [1, 2, 4, 8].map(|bit| case & bit > 0);
        for wrong in ["draft", "000000001024.rest", "000000001024.gap", "closed-gap"] {
            let (disk, name, held) = closed_pool(is_sealed);
            let injure = || disk.try_tamper(&name, |bytes| bytes[50] ^= 1);
            let whole = if is_mended { injure() } else { disk.try_remove(&name) }.unwrap();
            let mut store = open(&disk, START_MS);
            let_it_work(&mut store);
            let store = is_running.then_some(store);
            put(&disk, wrong, &whole);
            assert!(store.as_ref().is_none_or(|it| it.may_have_more() || it.has_foreign_files()), "{case}: {wrong}");
            (is_mended && is_mending).then(injure);
            let mut store = store.unwrap_or_else(|| open(&disk, START_MS));
            let_it_work(&mut store);
            let is_kept = disk.list().unwrap().iter().any(|name| disk.bytes(name) == whole);
            let is_salvaged = held.iter().all(|it| store.contains(it.id()) == Ok(true));
            assert!(is_salvaged || is_kept && store.has_foreign_files(), "{case}: {wrong}");
        }
    }
}

#[test]
fn what_a_kill_leaves_of_the_stores_own_work_is_not_taken_for_that() {
    let injuries: [fn(&mut Vec<u8>); 2] = [|bytes| bytes[50] ^= 1, |bytes| bytes.truncate(10_000)];
    for injure in injuries {
        let (disk, name, _) = closed_pool(true);
        disk.tamper(&name, injure);
        let disk = SimulatedDisk::holding(disk.image()).recording();
        let_it_work(&mut open(&disk, START_MS));
        for (moment, image) in disk.history().into_iter().enumerate() {
            let mut store = open(&SimulatedDisk::holding(image), START_MS);
            let_it_work(&mut store);
            assert!(!store.has_foreign_files(), "moment {moment}");
        }
    }
}

#[test]
fn nor_for_long_is_a_rest_or_a_draft_that_could_not_be_read() {
    let (disk, name, _) = closed_pool(true);
    let (whole, rest) =
        (disk.try_tamper(&name, |bytes| bytes.truncate(10_000)).unwrap(), name.replace("segment", "rest"));
    let_it_work(&mut open(&disk, START_MS));
    put(&disk, "draft", &whole[..5_000]);
    disk.set_faults(Faults { unreadable_files: [disk.inode(&rest), disk.inode("draft")].into(), ..Faults::default() });
    let mut store = open(&disk, START_MS);
    let_it_work(&mut store);
    assert!(store.has_foreign_files());
    drop(store);
    disk.set_faults(Faults::default());
    assert!(!open(&disk, START_MS).has_foreign_files());
}
