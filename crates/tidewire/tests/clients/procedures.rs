//! The documents' procedures that end in removing a pool, run as they are written, on a node that asks for a token.

use data_encoding::HEXLOWER;
use tidewire_node::{SystemClock, WallClock};
use tidewire_transaction::Transaction;

use crate::node::{HOUR_MS, Node};
use crate::pipes::{shell, succeed};

const RUNBOOK: &str = include_str!("../../../../docs/runbook.md");
const INSTALLING: &str = include_str!("../../../../docs/installing.md");

/// The one block of commands in a document that has these words, with the test's folder for the node's.
fn procedure(document: &str, words: &str) -> String {
    let blocks = document.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    let [block] = blocks.filter(|block| block.contains(words)).collect::<Vec<_>>()[..] else {
        panic!("not just one procedure has `{words}`");
    };
    block.replace("/var/lib/tidewire", "data")
}

fn removals() -> [String; 2] {
    [procedure(RUNBOOK, "rm -r"), procedure(INSTALLING, "kubectl delete")]
}

/// Starts a node with this seed, and runs a script beside it. Returns the last line that it prints.
fn beside_node(seed: &Node, script: &str) -> String {
    let (api, seed) = (Node::absent("").api(), seed.address());
    let set_up = format!(
        "printf %064d 7 > token
        printf '%s\n' 'data-dir = \"data\"' 'api = \"{api}\"' 'api-token-file = \"token\"' 'seed = [\"{seed}\"]' > node.toml
        start_node"
    );
    let (status, output, errors) = shell("", &[include_str!("procedures.sh"), &set_up, script].join("\n"));
    assert_eq!(status, 0, "{output}{errors}");
    output.lines().last().unwrap_or_default().into()
}

const PAY: &str = "printf payment | tidewire submit > id || exit 8; touch data/pool/witness";
const OUTCOME: &str = "[ -e data/pool/witness ] && echo kept || echo removed";

#[test]
fn a_pool_that_no_peer_has_is_kept() {
    for removal in removals() {
        assert_eq!(beside_node(&Node::absent(""), &[PAY, &removal, OUTCOME].join("\n")), "kept");
    }
}

#[test]
fn a_pool_that_the_clock_hides_does_not_pass_for_an_empty_one() {
    let mut earlier = Node::absent("");
    earlier.restart_with_clock_error(-3 * HOUR_MS);
    let stamp = SystemClock.unix_ms().saturating_add_signed(-3 * HOUR_MS);
    let folder = earlier.folder().display().to_string();
    let payment = HEXLOWER.encode(Transaction::new(stamp, &[], b"payment").unwrap().bytes());
    succeed(&earlier, &format!("echo {payment} | tidewire submit --whole -f hex"));
    earlier.kill();
    let take_over = format!("end_node KILL; rm -r data; cp -r {folder} data; touch data/pool/witness; start_node");
    let script = [&take_over, &procedure(RUNBOOK, "rm -r"), OUTCOME].join("\n");
    assert_eq!(beside_node(&Node::absent(""), &script), "kept");
}

#[test]
fn a_pool_that_is_set_aside_can_be_listed_first_and_moved_back() {
    let (list, set_aside) = (procedure(RUNBOOK, "held.json"), procedure(RUNBOOK, "mv --no-target-directory"));
    let is_listed = "grep --file id held.json && [ ! -e data/pool/witness ] || exit 8";
    let move_back = "end_node KILL; rm -r data/pool; mv data/pool.* data/pool; start_node; tidewire get < id";
    let script = [PAY, &list, "end_node KILL", &set_aside, is_listed, move_back].join("\n");
    assert_eq!(beside_node(&Node::absent(""), &script), "payment");
}

#[test]
fn the_look_for_damage_gets_past_the_token() {
    let script = [PAY, "stopped_by=KILL", &procedure(RUNBOOK, "tidewire verify"), "echo $?"].join("\n");
    assert_eq!(beside_node(&Node::absent(""), &script), "0");
}

/// From quarantine it would be copied, which takes its room twice.
#[test]
fn a_file_that_is_put_back_gets_its_own_name_if_that_is_free() {
    let take_away = "end_node KILL; file=$(basename data/pool/*.segment); mv data/pool/$file .";
    let script =
        [PAY, take_away, &procedure(RUNBOOK, "incoming"), "cmp $file data/pool/$file && echo there"].join("\n");
    assert_eq!(beside_node(&Node::absent(""), &script), "there");
}

#[test]
fn a_file_that_is_put_back_takes_the_place_of_nothing() {
    let take_away = "file=$(basename data/pool/*.segment); cp data/pool/$file .";
    let pay_again = "printf later | tidewire submit >> id; end_node KILL";
    let put_back = procedure(RUNBOOK, "incoming");
    let script = [PAY, take_away, pay_again, &put_back, "start_node; tidewire get -f lines < id | xargs"].join("\n");
    assert_eq!(beside_node(&Node::absent(""), &script), "payment later");
}
