//! Whatever says that a folder may be removed has read all of it, and each objection has a way out.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use crate::node::{Node, until};
use crate::pipes::{shell, succeed};

const BRIEF: &str = "--ttl 1s --max-clock-error 2s";

/// A listener that nobody has dialled, with a payment that it alone holds.
fn with_a_payment(flags: &str) -> (Node, String) {
    let node = Node::start(&format!("{flags} --listen {{ip}}:17400"));
    let id = succeed(&node, "printf payment | tidewire submit");
    (node, id.trim().into())
}

fn letter_file(node: &Node) -> Option<PathBuf> {
    Some(tidewire_node::dead_letters(node.folder()).unwrap().first()?.path().into())
}

fn stopped_with_a_letter() -> (Node, String) {
    let (mut node, id) = with_a_payment(BRIEF);
    until("the letter is filed", || letter_file(&node).is_some());
    node.stop();
    (node, id)
}

/// Runs a script in which `$folder` is the node's. Returns its status, and all that it has said.
fn run(node: &Node, beside: &Node, script: &str) -> (i32, String) {
    let (status, output, errors) = shell(&beside.api(), &format!("folder={}\n{script}", node.folder().display()));
    (status, output + &errors)
}

/// L1250.
#[test]
fn an_import_objects_to_dead_letters_until_it_has_saved_each_once() {
    let (mut unfiled, id) = with_a_payment(BRIEF);
    unfiled.kill();
    let (filed, successor) = (stopped_with_a_letter(), Node::start(BRIEF));
    std::thread::sleep(Duration::from_millis(500));
    for (node, id) in [(unfiled, id), filed] {
        let import = "tidewire import $folder --clock-is-right";
        let (status, said) = run(&node, &successor, import);
        assert!(status == 1 && said.contains("--dead-letters FILE"), "{said}");
        for copy in ["$folder/saved", "/dev/full"] {
            assert_eq!(run(&node, &successor, &format!("{import} --dead-letters {copy}")).0, 1);
        }
        let twice = format!("for run in 1 2; do {import} --dead-letters saved >/dev/null 2>&1; done; cat saved");
        let (status, saved) = run(&node, &successor, &twice);
        assert!(status == 0 && saved.lines().count() == 1 && saved.contains(&id), "{saved}");
    }
}

/// W1251.
#[test]
fn a_pool_that_has_gone_back_is_not_sound_nor_complete_until_the_operator_has_given_up_the_later() {
    let ((mut node, _), successor) = (with_a_payment(""), Node::start(""));
    node.stop();
    assert_eq!(run(&node, &successor, "cp -a $folder/pool $folder/../snapshot-$(basename $folder)").0, 0);
    node.restart();
    succeed(&node, "printf later | tidewire submit");
    node.stop();
    assert_eq!(
        run(&node, &successor, "rm -r $folder/pool; mv $folder/../snapshot-$(basename $folder) $folder/pool").0,
        0
    );
    for command in ["verify --data-dir $folder", "import $folder", "import $folder/pool"] {
        let (status, said) = run(&node, &successor, &format!("tidewire {command}"));
        assert!(status == 3 && said.contains("gone back to a snapshot"), "{command}: {said}");
    }
    node.restart();
    node.stop();
    assert_eq!(run(&node, &successor, "tidewire import $folder/pool").0, 3);
    assert_eq!(run(&node, &successor, "rm $folder/pool-has-vanished; tidewire import $folder").0, 0);
}

/// L1254.
#[test]
fn only_letters_that_have_been_printed_are_deleted_and_a_file_that_cannot_be_read_hides_no_others() {
    let (node, id) = stopped_with_a_letter();
    let sound = letter_file(&node).unwrap();
    let (mut bytes, [unreadable, damaged, last]) =
        (fs::read(&sound).unwrap(), [1, 2, 3].map(|it| node.folder().join(format!("{it:012}-1.dead-letters"))));
    fs::rename(sound, &last).unwrap();
    fs::create_dir(&unreadable).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&damaged, &bytes).unwrap();

    let (status, said) = run(&node, &node, "tidewire dead-letters --data-dir $folder --remove");
    assert!(status == 1 && said.contains(&id) && unreadable.exists() && !damaged.exists() && !last.exists(), "{said}");
    let mut kept = fs::read_dir(node.folder()).unwrap().map(|it| it.unwrap().path());
    assert_eq!(fs::read(kept.find(|it| it.extension().is_some_and(|it| it == "damaged")).unwrap()).unwrap(), bytes);
}
