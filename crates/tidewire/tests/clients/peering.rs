//! `tidewire key`, `tidewire peers add` and its kin, and SIGHUP.

use crate::node::Node;
use crate::pipes::{shell, succeed};

/// Shell functions that wait for a command's output to have a pattern, or to lack it.
const WAITS: &str = r#"
    has() { until { "${@:2}" || true; } | grep -c -- "$1" >/dev/null; do sleep 0.05; done; }
    lacks() { while { "${@:2}" || true; } | grep -c -- "$1" >/dev/null; do sleep 0.05; done; }
"#;

#[test]
fn a_peer_is_added_dropped_banned_and_removed() {
    let folder = tempfile::tempdir().unwrap();
    let key_file = folder.path().join("key").display().to_string();
    let key = shell("", &format!("tidewire key --key-file {key_file}; stat --format %a {key_file}")).1;
    let (key, mode) = key.split_once('\n').unwrap();
    assert_eq!(mode, "600\n");
    let (listener, node) = (Node::start(&format!("--listen {{ip}}:17400 --key-file {key_file}")), Node::start(""));
    let (address, api) = (listener.address(), node.api());
    let script = format!(
        "{WAITS}
        tidewire peers add {key}@{address}; has pinned tidewire peers
        tidewire peers drop {key:.8}; has '\"id\":[1-9]' tidewire peers --json
        tidewire peers ban {key} --for 1h; tidewire status >screen || true; grep 'no link to {address}' screen
        echo 'api = \"{api}\"' >node.toml; unset TIDEWIRE_API
        tidewire peers bans --config node.toml | grep '{key} until'
        tidewire peers unban {key} --api {api}; export TIDEWIRE_API={api}; has pinned tidewire peers
        tidewire peers remove {address}; lacks {key:.8} tidewire peers"
    );
    succeed(&node, &script);
    let (status, _, errors) = shell(&api, &format!("tidewire peers drop {address}"));
    assert!(status == 1 && errors.contains("it has no link to"), "{errors}");
}

#[test]
fn sighup_reloads_what_it_can_and_says_what_it_cannot() {
    let (seed, peer) = (Node::start("--listen {ip}:17400"), Node::start("--listen {ip}:17400"));
    let (node, seed, peer) = (Node::absent(""), seed.address(), peer.address());
    let script = format!(
        "{WAITS}
        export TIDEWIRE_CONFIG=node.toml
        printf '%s\\n' 'data-dir = \"data\"' 'api-token-file = \"token\"' >node.toml
        echo the-first-of-two-tokens | tee token >old-token
        tidewire node 2>log & node=$!
        trap 'kill $node; cat log >&2' EXIT
        has READY tidewire status

        echo {seed} >seeds; echo the-second-of-two-tokens >token
        printf '%s\\n' 'seeds-file = \"seeds\"' 'peer = [\"{peer}\"]' 'log-level = \"debug\"' 'outbound = 3' 'ttl = \"1h\"' >>node.toml
        kill -HUP $node
        has 'only after a restart: outbound, ttl$' cat log
        has {seed} tidewire peers; has '{peer}.*pinned' tidewire peers; has DEBUG cat log
        tidewire peers --api-token-file old-token 2>errors || true; grep 'the token is wrong' errors

        echo the-token-of-the-operator >admin; echo 'admin-token-file = \"admin\"' >>node.toml; kill -HUP $node
        has 'has no bans' tidewire peers --api-token-file admin bans
        tidewire peers --admin-token-file token bans 2>errors || true; grep 'admin-token-file' errors

        sed -i /^peer/d node.toml; echo nonsense >seeds; kill -HUP $node
        has 'the old ones stay in force.*line 1' cat log
        tidewire peers | grep -c pinned
        echo '# None' >seeds; tidewire reload 2>errors && exit 1; grep 'old ones stay in force: there is no seed' errors
        echo {seed} >seeds; kill -HUP $node; lacks pinned tidewire peers
        trap - EXIT; kill $node; wait $node"
    );
    succeed(&node, &script);
}

#[test]
fn a_port_that_is_taken_or_a_bad_key_file_is_explained() {
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, folder) = (taken.local_addr().unwrap(), tempfile::tempdir().unwrap());
    for (flags, reason) in [
        (format!("--api {address}"), "cannot listen on"),
        (format!("--api 127.0.0.1:0 --listen {address}"), "cannot listen on"),
        ("--api 127.0.0.1:0 --key-file <(echo nonsense)".into(), "key"),
    ] {
        let (status, _, errors) = shell("", &format!("tidewire node --data-dir {} {flags}", folder.path().display()));
        assert!(status == 1 && errors.starts_with("error: ") && errors.contains(reason), "{flags}: {errors}");
    }
}

#[test]
fn sighup_adds_a_customer_whose_commands_wait_out_its_limits() {
    let script = format!(
        "{WAITS}
        export TIDEWIRE_API_TOKEN_FILE=token; touch customers; echo the-token-of-the-shop >token
        env -u TIDEWIRE_API_TOKEN_FILE tidewire node --data-dir data --customers-file customers 2>log & node=$!
        trap 'kill $node; cat log >&2' EXIT
        has started cat log
        printf '%s\\n' '[shop]' 'token = \"the-token-of-the-shop\"' 'transactions-per-second = 20' >customers
        echo 'reads-per-second = 1' >>customers; kill -HUP $node; has READY tidewire status
        seq 50 | tidewire submit --format lines >ids 2>errors; grep 'limit of 20 transactions-per-second' errors
        test \"$(tail -2 ids | tidewire get --format lines | xargs)\" = '49 50'
        echo 'scopes = \"all\"' >>customers; kill -HUP $node; has 'line 5: the scopes are' cat log; tidewire status"
    );
    succeed(&Node::absent(""), &script);
}

#[test]
fn an_operator_whose_clients_are_all_customers_gets_the_status_by_the_admin_token() {
    let script = format!(
        "{WAITS}
        export TIDEWIRE_ADMIN_TOKEN_FILE=admin; touch customers; echo the-token-of-the-operator >admin
        tidewire node --data-dir data --customers-file customers 2>log & node=$!
        trap 'kill $node; cat log >&2' EXIT
        has READY tidewire status"
    );
    succeed(&Node::absent(""), &script);
}

#[test]
fn sighup_does_not_end_a_node_that_is_still_reading_its_files_and_every_failed_reload_says_why() {
    let listener = Node::start("--listen {ip}:17400");
    let seed = listener.address();
    let script = format!(
        "{WAITS}
        mkfifo seeds
        tidewire node --data-dir data --seeds-file seeds 2>log & node=$!
        trap 'kill $node; cat log >&2' EXIT
        {{ rm seeds; printf '\\xef\\xbb\\xbf# One\\r\\n{seed}\\r\\n' | tee seeds; kill -HUP $node; }} >seeds
        has READY tidewire status
        for it in 1 2 3 4 5 6 7; do echo typo-$it >seeds; kill -HUP $node; has typo-$it cat log; done"
    );
    succeed(&Node::absent(""), &script);
}

#[test]
fn nodes_that_are_named_on_both_sides_of_an_action_are_not_half_forgotten() {
    let script =
        "tidewire peers --api 127.0.0.1:1 ban 192.0.2.7 --api $TIDEWIRE_API 2>errors || grep 'one side' errors";
    assert!(succeed(&Node::start(""), script).contains("one side"));
}
