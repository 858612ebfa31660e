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
    [procedure(RUNBOOK, "$successor"), procedure(INSTALLING, "kubectl delete")]
}

/// Starts a node with this seed and successor, and runs a script beside it. Returns the last line that it prints.
fn beside_node(seed: &Node, script: &str) -> String {
    let own = seed.folder().join(tidewire_node::ADMIN_TOKEN_FILE).display().to_string();
    let (api, successor, seed) = (Node::absent("").api(), seed.api(), seed.address());
    // A peer has told it the time, so it accepts though its seed may be down.
    let told = Node::absent("").once_told();
    let state = told.folder().join("state").display().to_string();
    let set_up = format!(
        "printf %064d 7 > token; printf %064d 8 > admin; mkdir data; cp {state}* data
        printf '%s\n' 'data-dir = \"data\"' 'api = \"{api}\"' 'api-token-file = \"token\"' 'admin-token-file = \"admin\"' 'seed = [\"{seed}\"]' > node.toml
        successor={successor} successor_token={own}; [ -e {own} ] || successor_token=token
        start_node"
    );
    let (status, output, errors) = shell("", &[include_str!("procedures.sh"), &set_up, script].join("\n"));
    assert_eq!(status, 0, "{output}{errors}");
    output.lines().last().unwrap_or_default().into()
}

const PAY: &str = "printf payment | tidewire submit > id || exit 8; touch data/pool/witness";
const OUTCOME: &str = "[ -e data/pool/witness ] && echo kept || echo removed";

#[test]
fn a_pool_is_removed_once_its_successor_has_it_however_the_node_has_ended() {
    for removal in removals() {
        for end in ["", "end_node KILL", "stopped_by=KILL"] {
            // It does not listen, so only the import can have brought the payment.
            let mut successor = Node::start("");
            assert_eq!(beside_node(&successor, &[PAY, end, &removal, OUTCOME].join("\n")), "removed");
            successor.restart();
            assert_eq!(succeed(&successor, "tidewire watch --no-follow --partial -f lines"), "payment\n");
        }
    }
}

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
    let is_kept =
        "[ -e data/pool.*/witness ] || tidewire watch --no-follow --partial -f lines | grep -q payment; echo $?";
    let script = [&take_over, &procedure(RUNBOOK, "$aside"), is_kept].join("\n");
    assert_eq!(beside_node(&Node::absent(""), &script), "0");
}

#[test]
fn starting_afresh_loses_nothing() {
    let is_new = "[ ! -e data/pool/witness ] && [ ! -e \"$aside\" ] || exit 8";
    let script = [PAY, "stopped_by=KILL", &procedure(RUNBOOK, "$aside"), is_new, "tidewire get < id"].join("\n");
    assert_eq!(beside_node(&Node::absent(""), &script), "payment");
}

#[test]
fn the_look_for_damage_gets_past_the_token() {
    let script = [PAY, "stopped_by=KILL", &procedure(RUNBOOK, "tidewire verify"), "echo $?"].join("\n");
    assert_eq!(beside_node(&Node::absent(""), &script), "0");
}

#[test]
fn a_backup_that_is_restored_takes_the_place_of_nothing() {
    let (back_up, restore) = (procedure(RUNBOOK, "cp --archive"), procedure(RUNBOOK, "import \"$backup"));
    let lose_and_pay = "end_node KILL; rm -r data/pool; start_node; printf later | tidewire submit >> id";
    let read = "end_node KILL; start_node; tidewire get -f lines < id | xargs";
    let script = [PAY, "backup=backup", &back_up, lose_and_pay, &restore, read].join("\n");
    assert_eq!(beside_node(&Node::absent(""), &script), "payment later");
}

#[test]
fn a_backup_can_be_made_again_under_its_name_and_holds_a_pool_that_is_only_linked() {
    let (back_up, restore) = (procedure(RUNBOOK, "cp --archive"), procedure(RUNBOOK, "import \"$backup"));
    let link = "end_node TERM; mv data/pool disk; ln -s $PWD/disk data/pool; start_node; backup=backup";
    let (pay_again, lose) = ("printf later | tidewire submit >> id", "end_node KILL; rm disk/*; start_node");
    let script = [link, PAY, &back_up, pay_again, &back_up, lose, &restore, "tidewire get -f lines < id | xargs"];
    assert_eq!(beside_node(&Node::absent(""), &script.join("\n")), "payment later");
}

/// L97.
#[test]
fn a_backup_goes_into_a_linked_folder_and_moves_nothing_else() {
    let link = "mkdir volume; touch volume/other; ln -s volume backup; backup=backup";
    let outcome = "[ $? = 0 ] && [ -L backup ] && [ -e volume/pool/witness ] && ls volume | xargs";
    let script = [PAY, link, &procedure(RUNBOOK, "cp --archive"), outcome].join("\n");
    assert_eq!(beside_node(&Node::absent(""), &script), "other pool");
}

#[test]
fn a_backup_whose_copy_fails_says_so_and_leaves_the_node_running() {
    let outcome = "status=$?; rmdir backup && echo $status $(tidewire get < id)";
    let script = [PAY, "backup=backup; cp() { return 1; }", &procedure(RUNBOOK, "cp --archive"), outcome].join("\n");
    assert_eq!(beside_node(&Node::absent(""), &script), "1 payment");
}

#[test]
fn a_node_that_is_given_no_admin_token_takes_its_pool_back_when_it_starts_afresh() {
    for edit in ["/^admin-token/d", "/token-file/d"] {
        let change = format!("end_node TERM; sed -i '{edit}' node.toml; start_node");
        let outcome = "tidewire get $(cat id) && echo && find data -name witness -o -name 'pool.*' | wc -l";
        let script = [PAY, &change, &procedure(RUNBOOK, "$aside"), outcome].join("\n");
        assert_eq!(beside_node(&Node::absent(""), &script), "0");
    }
}

#[test]
fn a_network_of_one_restores_a_backup_in_which_something_has_expired() {
    let (back_up, restore) = (procedure(RUNBOOK, "cp --archive"), procedure(RUNBOOK, "import \"$backup"));
    let be_alone = "end_node KILL; rm -r data; sed -i /^seed/d node.toml; backup=backup";
    let be_brief = "export TIDEWIRE_TTL=1s TIDEWIRE_MAX_CLOCK_ERROR=5s; start_node";
    // Its record vouches for the time only from the tick after its first OK.
    let script = [be_alone, be_brief, PAY, "sleep 2", &back_up, "sleep 7", &restore, "echo $?"].join("\n");
    assert_eq!(beside_node(&Node::absent(""), &script), "0");
}

/// W330.
#[test]
fn a_pool_is_not_set_aside_on_a_disk_that_has_no_room_for_a_second() {
    let script = [PAY, "df() { echo Avail; echo 1; }", &procedure(RUNBOOK, "$aside"), OUTCOME].join("\n");
    assert_eq!(beside_node(&Node::absent(""), &script), "kept");
}
