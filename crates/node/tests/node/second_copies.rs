//! Damage to the files that a node cannot start without, and changes to them that are no damage.

use std::fs;
use std::path::Path;
use tidewire_node::{Config, Node, StartError, SystemClock, WallClock, public_key};
use tidewire_transaction::Transaction;

use crate::harness::*;

/// Each flipped bit, each shorter length, and zeros.
fn injuries(sound: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let flipped = |bit: usize| {
        let mut bytes = sound.to_vec();
        bytes[bit / 8] ^= 1 << (bit % 8);
        bytes
    };
    let cut = |size| sound[..size].to_vec();
    (0..8 * sound.len()).map(flipped).chain((0..sound.len()).map(cut)).chain([vec![0; sound.len()]])
}

/// Starts and stops a node, which accepts a payment.
fn fill(config: &Config) {
    let mut node = TestNode::start(|_| {});
    node.node = Node::start(config.clone()).unwrap();
    node.accept(&payment(100));
}

fn is_refused(config: &Config) -> bool {
    matches!(Node::start(config.clone()), Err(StartError::OtherNetwork(..)))
}

/// A node's folder with a payment, and settings that differ from those that it was filled under.
fn filled(folder: &Path) -> (Config, Config) {
    let (config, mut other) = (Config::local(folder), Config::local(folder));
    other.relay.lifetime.ttl_ms = 3 * 3_600_000;
    fill(&config);
    (config, other)
}

#[test]
fn a_damaged_record_of_the_network_is_mended_and_lets_no_other_settings_in() {
    let folder = tempfile::tempdir().unwrap();
    let ((config, other), path) = (filled(folder.path()), folder.path().join("network"));
    let sound = fs::read_to_string(&path).unwrap();
    for damaged in [sound.replace("ttl 2h", "ttl 3h"), sound.replace("ttl", "ttm"), "\0".repeat(80), String::new()] {
        fs::write(&path, damaged).unwrap();
        assert!(is_refused(&other));
        Node::start(config.clone()).unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), sound);
    }
}

/// That release may have written them for this pool, or for another that was in its place.
#[test]
fn settings_that_an_earlier_release_has_adopted_have_to_be_adopted_again() {
    let folder = tempfile::tempdir().unwrap();
    let (config, other) = filled(folder.path());
    fs::write(folder.path().join("network"), "network kestrel\nttl 3h\nmax-clock-error 2m\nrule (none)\n").unwrap();
    assert!(is_refused(&config) && is_refused(&other));
    tidewire_node::adopt(&other).unwrap();
    Node::start(other).unwrap();
    fs::write(folder.path().join("network"), "").unwrap();
    assert!(is_refused(&config));
}

fn remove_label(pool: &Path) {
    let mut paths = fs::read_dir(pool).unwrap().map(|file| file.unwrap().path());
    fs::remove_file(paths.find(|path| path.extension().is_some_and(|end| end == "label")).unwrap()).unwrap();
}

#[test]
fn a_pool_that_is_moved_back_brings_its_settings_along() {
    for has_label in [true, false] {
        let folder = tempfile::tempdir().unwrap();
        let ((config, other), [pool, aside]) =
            (filled(folder.path()), ["pool", "aside"].map(|it| folder.path().join(it)));
        fs::rename(&pool, &aside).unwrap();
        fill(&other);
        fs::remove_dir_all(&pool).and_then(|()| fs::rename(&aside, &pool)).unwrap();
        if !has_label {
            // As one that an earlier release has set aside.
            remove_label(&pool);
            assert!(is_refused(&other) && is_refused(&config));
            tidewire_node::adopt(&config).unwrap();
        }
        assert!(is_refused(&other));
        Node::start(config).unwrap();
    }
}

/// It is the same pool, and has no label.
#[test]
fn a_backup_of_an_earlier_release_does_not_take_settings_that_were_adopted_since() {
    let folder = tempfile::tempdir().unwrap();
    let (config, other) = filled(folder.path());
    tidewire_node::adopt(&other).unwrap();
    // As an earlier release leaves it.
    fs::write(folder.path().join("network"), "network kestrel\nttl 3h\nmax-clock-error 2m\nrule (none)\n").unwrap();
    Node::start(other.clone()).unwrap();
    remove_label(&folder.path().join("pool"));
    assert!(is_refused(&other));
    tidewire_node::adopt(&config).unwrap();
    Node::start(config).unwrap();
}

/// As the store does with a file that it cannot read.
fn put_in_quarantine(file: &Path, segment: &Path) {
    let number = &segment.file_name().unwrap().to_str().unwrap()[..12];
    fs::rename(file, segment.with_file_name(format!("{number}-00000001.quarantined"))).unwrap();
}

#[test]
fn a_file_that_is_salvaged_after_an_adoption_yields_only_what_is_valid_now() {
    let parent = Transaction::new(SystemClock.unix_ms() - 100_000, &[], b"parent").unwrap();
    let (child, other) = (Transaction::new(SystemClock.unix_ms(), &[*parent.id()], b"child").unwrap(), payment(100));
    let node = TestNode::start(|_| {});
    [&parent, &child, &other].into_iter().for_each(|it| node.accept(it));
    let node = node.restart(|config| {
        let mut paths = fs::read_dir(config.data_dir.join("pool")).unwrap().map(|file| file.unwrap().path());
        let (segment, away) = (
            paths.find(|it| it.extension().is_some_and(|end| end == "segment")).unwrap(),
            config.data_dir.join("away"),
        );
        fs::rename(&segment, &away).unwrap();
        config.relay.lifetime.ttl_ms = 90_000;
        tidewire_node::adopt(config).unwrap();
        put_in_quarantine(&away, &segment);
    });
    node.wait_for(&other);
    assert_ne!(node.request("GET", &format!("/v1/transactions/{}", child.id()), b"").0, 200);
    let node = node.restart(|config| {
        config.relay.lifetime = Default::default();
        tidewire_node::adopt(config).unwrap();
    });
    node.wait_for(&child);
}

#[test]
fn nor_does_a_start_that_is_refused_or_an_adoption_that_fails_take_more_of_it() {
    let parent = Transaction::new(SystemClock.unix_ms() - 100_000, &[], b"parent").unwrap();
    let child = Transaction::new(SystemClock.unix_ms(), &[*parent.id()], b"child").unwrap();
    let node = TestNode::start(|_| {});
    [&parent, &child, &payment(100)].into_iter().for_each(|it| node.accept(it));
    let node = node.restart(|config| {
        let mut paths = fs::read_dir(config.data_dir.join("pool")).unwrap().map(|file| file.unwrap().path());
        let segment = paths.find(|it| it.extension().is_some_and(|end| end == "segment")).unwrap();
        let (away, before) = (config.data_dir.join("away"), config.clone());
        fs::rename(&segment, &away).unwrap();
        config.relay.lifetime.ttl_ms = 90_000;
        tidewire_node::adopt(config).unwrap();
        put_in_quarantine(&away, &segment);
        assert!(tidewire_node::Node::start(before.clone()).is_err());

        let obstacle = config.data_dir.join("network.new");
        fs::create_dir(&obstacle).unwrap();
        assert!(tidewire_node::adopt(&before).is_err());
        fs::remove_dir(obstacle).unwrap();
    });
    assert_ne!(node.request("GET", &format!("/v1/transactions/{}", child.id()), b"").0, 200);
}

/// W156. It must not pass for the end of the restored pool's own log.
#[test]
fn a_segment_that_was_written_after_the_backup_is_not_read_whichever_run_that_was() {
    // An empty pool takes other settings without `adopt`.
    for (runs_between, is_empty) in [(0, false), (1, false), (2, false), (0, true)] {
        let parent = Transaction::new(SystemClock.unix_ms() - 100_000, &[], b"parent").unwrap();
        let child = Transaction::new(SystemClock.unix_ms(), &[*parent.id()], b"child").unwrap();
        let (other, backup) = (payment(100), tempfile::tempdir().unwrap());
        let files = |folder: &Path| fs::read_dir(folder).unwrap().map(|file| file.unwrap().path());
        let copy = |file: &Path, to: &Path| _ = fs::copy(file, to.join(file.file_name().unwrap())).unwrap();
        let node = TestNode::start(|_| {});
        (!is_empty).then(|| node.accept(&payment(100)));
        let node = node.restart(|config| files(&config.data_dir.join("pool")).for_each(|it| copy(&it, backup.path())));
        let node = (0..runs_between).fold(node, |node, _| node.restart(|_| {}));
        [&parent, &child, &other].into_iter().for_each(|it| node.accept(it));
        let node = node.restart(|config| {
            let (pool, replaced) = (config.data_dir.join("pool"), config.data_dir.join("replaced"));
            fs::rename(&pool, &replaced).and_then(|()| fs::create_dir(&pool)).unwrap();
            files(backup.path()).for_each(|it| copy(&it, &pool));
            config.relay.lifetime.ttl_ms = 90_000;
            if is_empty {
                Node::start(config.clone()).unwrap().stop().unwrap();
            } else {
                tidewire_node::adopt(config).unwrap();
            }
            let segments = files(&replaced).filter(|it| it.extension().is_some_and(|end| end == "segment"));
            copy(&segments.max().unwrap(), &pool);
        });
        assert_eq!(node.json("GET", "/v1/status", b"")["transactions"], u64::from(!is_empty));
    }
}

/// As at the first start after an upgrade.
#[test]
fn without_a_label_the_copy_stands_in_for_a_damaged_record() {
    let folder = tempfile::tempdir().unwrap();
    let ((config, other), path) = (filled(folder.path()), folder.path().join("network"));
    let sound = fs::read_to_string(&path).unwrap();
    for damaged in [sound.replace("ttl 2h", "ttl 3h"), sound.replace("ttl", "ttm"), "\0".repeat(80), String::new()] {
        remove_label(&folder.path().join("pool"));
        fs::write(&path, damaged).unwrap();
        assert!(is_refused(&other));
        Node::start(config.clone()).unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), sound);
    }
}

#[test]
fn an_adoption_that_fails_has_changed_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let (config, other) = filled(folder.path());
    fs::create_dir(folder.path().join("network.new")).unwrap();
    assert!(tidewire_node::adopt(&other).is_err() && is_refused(&other));
    Node::start(config).unwrap();
}

/// H71
#[test]
fn nor_has_one_of_a_pool_that_an_earlier_release_has_filled() {
    let folder = tempfile::tempdir().unwrap();
    let (config, other) = filled(folder.path());
    remove_label(&folder.path().join("pool"));
    fs::create_dir(folder.path().join("network.new")).unwrap();
    assert!(tidewire_node::adopt(&other).is_err() && is_refused(&other));
    Node::start(config).unwrap();
}

#[test]
fn bans_in_an_operators_own_spelling_are_no_damage() {
    for text in ["192.0.2.0/24 4000000000000", "192.0.2.7/24 4000000000000\n"] {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("bans.txt"), text).unwrap();
        Node::start(Config::local(folder.path())).unwrap();
        assert_eq!(tidewire_node::verify(folder.path(), |_, _| ()).unwrap().flaws, []);
    }
}

#[test]
fn the_label_and_the_file_each_stand_in_for_the_other() {
    let folder = tempfile::tempdir().unwrap();
    let (config, other) = filled(folder.path());
    remove_label(&folder.path().join("pool"));
    assert!(is_refused(&other));
    Node::start(config.clone()).unwrap();
    for name in ["network", "network.tidewire-copy"] {
        fs::write(folder.path().join(name), "crc32 0\nttl 3h\n").unwrap();
    }
    assert!(is_refused(&other));
    Node::start(config).unwrap();
}

#[test]
fn verify_names_each_small_file_that_is_damaged() {
    let node = TestNode::start(|_| {});
    assert_eq!(node.request("PUT", "/v1/admin/bans?target=192.0.2.1", b"").0, 204);
    let check = |config: &mut Config| {
        let flawed = || -> Vec<_> {
            let flaws = tidewire_node::verify(&config.data_dir, |_, _| ()).unwrap().flaws.into_iter();
            flaws.filter(|(_, flaw)| flaw.is_damage()).map(|(name, _)| name).collect()
        };
        assert!(flawed().is_empty());
        let copies = ["network.tidewire-copy", "bans.txt.tidewire-copy", "state.tidewire-copy"];
        for name in
            ["network", "bans.txt", "addresses.txt", "debts.txt", "unbroadcast.txt", "state"].iter().chain(&copies)
        {
            let path = config.data_dir.join(name);
            let sound = fs::read(&path);
            fs::write(&path, b"\xff\0noise").unwrap();
            assert_eq!(flawed(), [*name]);
            sound.map_or_else(|_| fs::remove_file(&path), |sound| fs::write(&path, sound)).unwrap();
        }
    };
    node.restart(check);
}

/// Whether a ban is still in force after this change to `bans.txt`.
fn ban_outlasts(injure: impl Fn(&mut Vec<u8>)) -> bool {
    let node = TestNode::start(|_| {});
    assert_eq!(node.request("PUT", "/v1/admin/bans?target=192.0.2.1", b"").0, 204);
    let node = node.restart(|config| {
        let mut bytes = fs::read(config.data_dir.join("bans.txt")).unwrap();
        injure(&mut bytes);
        fs::write(config.data_dir.join("bans.txt"), bytes).unwrap();
    });
    node.json("GET", "/v1/admin/bans", b"").to_string().contains("192.0.2.1/32")
}

/// H36.
#[test]
fn a_ban_outlasts_damage_that_leaves_the_file_well_formed() {
    let line_at = |bytes: &[u8]| String::from_utf8_lossy(bytes).find("192.0.2.1/32").unwrap();
    for offset in ["192.0.".len(), "192.0.2.1/32 ".len()] {
        assert!(ban_outlasts(|bytes| {
            let at = line_at(bytes) + offset;
            bytes[at] ^= 1;
        }));
    }
    assert!(ban_outlasts(|bytes| bytes.truncate(bytes.len() - 3)));
    assert!(ban_outlasts(|bytes| bytes.truncate(line_at(bytes))));
    assert!(ban_outlasts(Vec::clear));
}

/// Each start mends the copy that is damaged, or the next damage would meet no intact one.
#[test]
fn bans_outlast_any_change_to_either_copy_and_a_node_does_not_start_with_neither() {
    let mut node = TestNode::start(|_| {});
    assert_eq!(node.request("PUT", "/v1/admin/bans?target=192.0.2.1", b"").0, 204);
    let paths = ["bans.txt", "bans.txt.tidewire-copy"].map(|name| node.config.data_dir.join(name));
    for text in [Some("\0\0\0"), Some("192.0.2.3 9000000000000\n"), Some(""), None] {
        for path in &paths {
            node = node.restart(|_| text.map_or_else(|| fs::remove_file(path), |text| fs::write(path, text)).unwrap());
            let bans = node.json("GET", "/v1/admin/bans", b"");
            assert_eq!(Vec::from_iter(bans.as_array().unwrap().iter().map(|ban| &ban["target"])), ["192.0.2.1/32"]);
        }
    }
    let node = node.restart(|config| {
        for text in ["", "\0"] {
            paths.iter().for_each(|path| fs::write(path, text).unwrap());
            assert!(matches!(Node::start(config.clone()), Err(StartError::Bans(..))));
        }
        paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    });
    assert_eq!(node.json("GET", "/v1/status", b"")["bans"], 0);
}

#[test]
fn a_key_that_a_link_has_replaced_leaves_no_copy_and_never_comes_back() {
    let folder = tempfile::tempdir().unwrap();
    let (path, elsewhere) = (folder.path().join("key"), folder.path().join("elsewhere"));
    public_key(&path).unwrap();
    fs::write(&elsewhere, "").unwrap();
    fs::remove_file(&path).and_then(|()| std::os::unix::fs::symlink(&elsewhere, &path)).unwrap();
    assert!(public_key(&path).is_err(), "the old key is back");
    fs::write(&elsewhere, "5a".repeat(32)).unwrap();
    public_key(&path).unwrap();
    assert!(!folder.path().join("key.tidewire-copy").exists());
}

#[test]
fn a_key_outlasts_damage_and_can_still_be_replaced() {
    let folder = tempfile::tempdir().unwrap();
    let (path, other) = (folder.path().join("key"), folder.path().join("other"));
    let key = public_key(&path).unwrap();
    for damaged in injuries(&fs::read(&path).unwrap()) {
        fs::write(&path, &damaged).unwrap();
        assert_eq!(public_key(&path).unwrap(), key, "{damaged:?}");
    }
    let new_key = public_key(&other).unwrap();
    fs::write(&path, &fs::read(&other).unwrap()[..63]).unwrap();
    assert!(public_key(&path).is_err(), "the old key stands in for a new one that is malformed");
    fs::copy(&other, &path).unwrap();
    assert_eq!(public_key(&path).unwrap(), new_key);
    fs::remove_file(&path).unwrap();
    assert!(public_key(&path).is_err(), "the copy of a key that has gone is used, or lost");
    fs::remove_file(path.with_extension("tidewire-copy")).unwrap();
    assert!(![key, new_key].contains(&public_key(&path).unwrap()));
}

/// H33. It has no copy, and a node with another key would be a stranger to all that have pinned it.
#[test]
fn one_that_is_kept_elsewhere_and_damaged_stops_the_start() {
    let folder = tempfile::tempdir().unwrap();
    let (link, path) = (folder.path().join("link"), folder.path().join("key"));
    fs::write(&path, "5a".repeat(32)).and_then(|()| std::os::unix::fs::symlink(&path, &link)).unwrap();
    public_key(&link).unwrap();
    fs::write(&path, "\0").unwrap();
    assert!(matches!(public_key(&link), Err(StartError::Key(..))));
    assert_eq!(fs::read(&path).unwrap(), b"\0");
}
