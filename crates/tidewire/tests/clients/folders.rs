//! A node's folder that is started with other settings, comes from an older release, or is copied.

use std::fs;
use std::io::Write;
use std::path::Path;

use crate::node::{Node, network, until, until_status};
use crate::pipes::shell;
use crate::submitting::holds;

/// Runs a subcommand on the folder of a stopped node, and returns its exit status and all that it said.
fn run(node: &Node, command: &str) -> (i32, String) {
    let script = format!("timeout 20 tidewire {command} --data-dir {} 2>&1", node.folder().display());
    let (status, output, _) = shell(&node.api(), &script);
    (status, output)
}

fn copy_files(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        match entry.path() {
            folder if folder.is_dir() => copy_files(&folder, &to.join(entry.file_name())),
            file => drop(fs::copy(file, to.join(entry.file_name())).unwrap()),
        }
    }
}

#[tokio::test]
async fn a_pool_is_refused_under_another_networks_settings_and_left_as_it_is() {
    let mut node = Node::start("--network staging");
    let id = network(&[&node]).submit(&[], b"payment").await.unwrap().id;
    node.kill();
    for (flags, difference) in [
        ("--network staging --ttl 1ms --max-clock-error 1ms", "ttl was 2h and is now 1ms"),
        ("--network staging --max-clock-error 5s", "max-clock-error was 2m and is now 5s"),
        ("", "network was staging and is now kestrel"),
    ] {
        let (status, said) = run(&node, &format!("node {flags}"));
        assert!(status == 1 && said.contains(difference) && said.contains("adopt"), "{status}: {said}");
    }
    node.restart();
    assert!(holds(&node, &id).await);
}

#[tokio::test]
async fn new_settings_are_adopted_on_purpose_if_the_pool_is_valid_under_them() {
    let mut node = Node::start("");
    let client = network(&[&node]);
    let parent = client.submit(&[], b"parent").await.unwrap().id;
    let child = tidewire_client::Transaction::new(parent.created_ms + 61_000, &[parent], b"child").unwrap();
    client.submit_transaction(&child).await.unwrap();
    let (status, said) = run(&node, "adopt --ttl 1h");
    assert!(status == 1 && said.contains("a running node is using the folder"), "{said}");

    node.kill();
    let (status, said) = run(&node, "adopt --ttl 1m");
    assert!(status == 1 && said.contains(&child.id().to_string()), "{said}");
    let (status, said) = run(&node, "adopt --ttl 1h");
    assert!(status == 0 && said.contains("ttl was 2h and is now 1h"), "{said}");
    assert_eq!(run(&node, "node").0, 1);
    let mut changed = Node::absent("--ttl 1h");
    copy_files(node.folder(), changed.folder());
    changed.restart();
    assert!(holds(&changed, child.id()).await);
}

#[tokio::test]
async fn a_folder_that_recorded_no_settings_opens_and_keeps_those_that_it_is_given() {
    let (mut earlier, mut node) = (Node::start("--ttl 1h"), Node::absent("--ttl 1h"));
    let id = network(&[&earlier]).submit(&[], b"payment").await.unwrap().id;
    earlier.kill();
    copy_files(&earlier.folder().join("pool"), &node.folder().join("pool"));
    node.restart();
    assert!(holds(&node, &id).await);
    node.kill();
    assert_eq!(run(&node, "node").0, 1);
}

/// Starts a node whose folder holds a payment and a ban, once one bit of a file beside the pool has flipped.
async fn assert_starts_with_a_flipped_bit(name: &str, offset: usize) {
    let mut node = Node::start("");
    let id = network(&[&node]).submit(&[], b"payment").await.unwrap().id;
    assert_eq!(shell(&node.api(), "tidewire peers ban 192.0.2.1").0, 0);
    node.kill();
    let mut bytes = fs::read(node.folder().join(name)).unwrap();
    bytes[offset] ^= 1;
    fs::write(node.folder().join(name), bytes).unwrap();
    node.restart();
    assert!(holds(&node, &id).await && shell(&node.api(), "tidewire peers bans").1.contains("192.0.2.1"));
}

#[tokio::test]
async fn damage_to_its_bans_should_not_keep_a_node_from_starting() {
    assert_starts_with_a_flipped_bit("bans.txt", "192".len()).await;
}

#[tokio::test]
async fn nor_should_damage_to_the_record_of_its_network() {
    assert_starts_with_a_flipped_bit("network", "crc32 01234567\nnetwork ".len()).await;
}

#[test]
fn verify_checks_the_key_file_too() {
    let mut node = Node::start("");
    node.kill();
    let key = node.folder().join("key");
    let verify = || run(&node, &format!("verify --key-file {}", key.display())).0;
    tidewire_node::public_key(&key).unwrap();
    assert_eq!(verify(), 0);
    fs::write(&key, "").unwrap();
    assert_eq!(verify(), 3);
}

/// Opening a pipe that nobody reads takes for ever, and a stop saves the address book by way of this draft.
fn start_on_a_disk_that_hangs() -> Node {
    let node = Node::start("");
    let draft = node.folder().join("addresses.new");
    assert_eq!(shell(&node.api(), &format!("until mkfifo {}; do sleep 0.1; done", draft.display())).0, 0);
    node
}

#[test]
fn a_node_whose_disk_hangs_stops_all_the_same() {
    assert_eq!(start_on_a_disk_that_hangs().stop(), Some(0));
}

#[test]
fn and_should_do_so_in_time() {
    assert!(start_on_a_disk_that_hangs().stops_within(std::time::Duration::from_secs(6)), "the stop is late");
}

/// T38.
#[tokio::test]
async fn whatever_is_unsaved_if_the_disk_has_hung_for_ten_seconds_before() {
    assert_stops_in_time_once_a_save_has_hung_for(std::time::Duration::from_secs(12)).await;
}

/// A known issue: `journal/bugs/open/T38-stop-on-a-hung-disk-is-late.md`.
#[tokio::test]
#[should_panic(expected = "the stop is late")]
async fn even_if_it_has_yet_to_record_that_it_has_had_a_peer() {
    assert_stops_in_time_once_a_save_has_hung_for(std::time::Duration::ZERO).await;
}

async fn assert_stops_in_time_once_a_save_has_hung_for(time: std::time::Duration) {
    let mut listener = Node::start("--listen {ip}:17400");
    until("its first save is over", || listener.folder().join("state.tidewire-copy").exists());
    // With no record to overwrite, it has to make a draft.
    fs::remove_file(listener.folder().join("state")).unwrap();
    let draft = listener.folder().join("state.new");
    assert_eq!(shell(&listener.api(), &format!("mkfifo {}", draft.display())).0, 0);
    let _peer = Node::start(&format!("--seed {}", listener.address()));
    until_status(&listener, "peers", |peers| peers["inbound"] == 1).await;
    tokio::time::sleep(time).await;
    assert!(listener.stops_within(std::time::Duration::from_secs(6)), "the stop is late");
}

/// The log may be on that disk too. Here it is a pipe that is full.
#[test]
fn so_does_one_whose_log_hangs() {
    let (mut node, (_reader, mut log)) = (Node::absent(""), std::io::pipe().unwrap());
    node.restart_logging_to(log.try_clone().unwrap());
    std::thread::spawn(move || log.write_all(&vec![0; 2 << 20]));
    // A stop that comes before the pipe is full passes too, but shows nothing.
    std::thread::sleep(std::time::Duration::from_millis(200));
    assert_eq!(node.stop(), Some(0));
}

/// A stop with no warning could be taken for one that has handed everything on.
#[test]
fn one_whose_log_is_only_slow_does_not_end_before_it_has_warned() {
    let (mut node, (reader, mut log)) = (Node::absent("--seed {ip}:1").once_told(), std::io::pipe().unwrap());
    node.restart_logging_to(log.try_clone().unwrap());
    assert_eq!(shell(&node.api(), "echo payment | tidewire submit").0, 0);
    std::thread::spawn(move || log.write_all(&vec![0; 2 << 20]));
    let reading = std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_secs(7));
        std::io::read_to_string(reader).unwrap()
    });
    assert_eq!(node.stop(), Some(0));
    assert!(reading.join().unwrap().contains("before you remove its pool"), "there is no warning");
}

#[tokio::test]
async fn nodes_whose_folders_were_copied_from_one_are_different_peers() {
    let (listener, original) = Node::pair();
    let mut copy = Node::absent(&format!("--seed {}", listener.address()));
    until_status(&listener, "peers", |peers| peers["inbound"] == 1).await;
    original.freeze();
    copy_files(original.folder(), copy.folder());
    original.thaw();
    copy.restart();
    until_status(&listener, "peers", |peers| peers["inbound"] == 2).await;
}
