use std::process::Command;

use crate::node::{DEADLINE, EARLY_START_MAX, Node};

/// Runs a script with `tidewire` on its path. Returns the exit status, standard output and standard error.
pub fn shell(api: &str, script: &str) -> (i32, String, String) {
    let folder = tempfile::tempdir().unwrap();
    let programs = std::path::Path::new(env!("CARGO_BIN_EXE_tidewire")).parent().unwrap();
    let mut command = Command::new("timeout");
    command.arg(DEADLINE.as_secs().to_string()).args(["bash", "-eo", "pipefail", "-c", script]).current_dir(&folder);
    command.env("PATH", format!("{}:{}", programs.display(), env!("PATH"))).env("TIDEWIRE_API", api);
    let output = command.output().unwrap();
    let text = |bytes: Vec<u8>| String::from_utf8(bytes).unwrap();
    (output.status.code().unwrap(), text(output.stdout), text(output.stderr))
}

#[track_caller]
pub fn succeed(node: &Node, script: &str) -> String {
    let (status, output, errors) = shell(&node.api(), script);
    assert_eq!(status, 0, "{errors}");
    output
}

#[test]
fn what_goes_in_comes_out_in_every_format() {
    let (node, other) = (Node::start(""), Node::start(""));
    succeed(&node, "head -c 65526 /dev/urandom > payment; tidewire submit payment | tidewire get | cmp - payment");
    succeed(&node, "seq 500 | tidewire submit -f lines | tidewire get -f lines | cmp - <(seq 500)");
    assert_eq!(succeed(&node, r"printf '00FF0a\r\n' | tidewire submit -f hex | tidewire get -f base64"), "AP8K\n");
    assert_eq!(succeed(&node, r"printf 'a\nb\e' | tidewire submit | tidewire get -f lines"), "a\u{FFFD}b\u{FFFD}\n");

    let copy =
        format!("tidewire watch --no-follow --whole -f hex | tidewire submit --whole -f hex --api {}", other.api());
    assert_eq!(succeed(&node, &copy), succeed(&node, "tidewire watch --no-follow"));
}

#[test]
fn json_names_the_parents_and_where_to_resume() {
    let node = Node::start("");
    let parent = succeed(&node, "printf parent | tidewire submit");
    let child = succeed(&node, &format!("printf child | tidewire submit --parent {parent}"));
    let lines = succeed(&node, "tidewire watch --no-follow --json");
    let lines: Vec<serde_json::Value> = lines.lines().map(|line| line.parse().unwrap()).collect();
    assert_eq!((&lines[1]["parents"][0], &lines[1]["payload"]), (&parent.trim().into(), &"Y2hpbGQ=".into()));
    assert_eq!(succeed(&node, &format!("tidewire watch --no-follow --after {}", lines[0]["position"])), child);
    assert_eq!(succeed(&node, &format!("tidewire watch --no-follow --from {}", lines[1]["admitted_at_ms"])), child);
    assert_eq!(succeed(&node, "tidewire watch --no-follow --from '1h ago'"), parent + &child);
    std::thread::sleep(EARLY_START_MAX);
    assert_eq!(succeed(&node, "tidewire watch --no-follow --from now"), "");
}

#[test]
fn a_closed_pipe_ends_reading_calmly_and_submitting_loudly() {
    let node = Node::start("");
    let id = succeed(&node, "printf payment | tidewire submit");
    assert_eq!(shell(&node.api(), "tidewire watch | head -1"), (0, id.clone(), String::new()));
    let get_for_ever = format!("tidewire get -f lines < <(yes {}) | head -1", id.trim());
    assert_eq!(succeed(&node, &get_for_ever), "payment\n");

    let (status, _, errors) = shell(&node.api(), "tidewire submit -f lines < <(seq 1000000000) | head -1");
    assert!(status == 3 && errors.contains("may not be submitted"), "{status}: {errors}");
}

#[test]
fn get_keeps_its_order_among_ids_that_are_not_held_and_waits_for_no_next_line() {
    let script = r#"seq 300 | tidewire submit -f lines > ids
        sed -E '0~40 { p; s/.{8}$/00000000/ }; 150a nonsense' ids | tidewire get -f lines > got 2> errors || true
        seq 300 | cmp - got; grep -c 'is not held' errors
        coproc tidewire get -f lines
        for id in $(head -3 ids); do echo $id >&${COPROC[1]}; read line <&${COPROC[0]}; echo $line; done"#;
    assert_eq!(succeed(&Node::start(""), script), "7\n1\n2\n3\n");
}

#[test]
fn an_answer_does_not_wait_for_the_next_line() {
    let script =
        "coproc tidewire submit -f lines; echo payment >&${COPROC[1]}; read id <&${COPROC[0]}; tidewire get $id";
    assert_eq!(succeed(&Node::start(""), script), "payment");
}

#[test]
fn a_token_is_sent_and_a_wrong_one_is_not_tried_again() {
    let token = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&token, "0123456789abcdef0123456789abcdef\n").unwrap();
    let flag = format!("--api-token-file {}", token.path().display());
    let node = Node::start(&flag);
    let id = succeed(&node, &format!("printf payment | tidewire submit {flag}"));
    assert_eq!(succeed(&node, &format!("tidewire watch --no-follow {flag}")), id);
    for command in ["submit", "get", "watch"] {
        let script = format!("echo {} | tidewire {command} --patience 1h --api-token-file <(echo wrong)", id.trim());
        let (status, _, errors) = shell(&node.api(), &script);
        assert!(status == 1 && errors.contains("401"), "{command}: {status}, {errors}");
    }
}

#[test]
fn the_exit_status_says_whether_to_try_again() {
    let (node, absent, unknown) = (Node::start(""), Node::absent(""), "0".repeat(80));
    for (api, script, expected, message) in [
        (&node, &*format!("tidewire get {unknown}"), 1, "is not held"),
        (&node, "echo nonsense | tidewire get", 1, "line 1: a transaction ID is 80"),
        (&node, &format!("echo orphan | tidewire submit --parent {unknown}"), 1, "more than the network's ttl older"),
        (&node, "tidewire submit < /dev/zero", 1, "over 65536 bytes"),
        (&node, "tidewire submit < /dev/null", 1, "the input is empty"),
        (&node, "tidewire watch --after nonsense --patience 1h", 1, "not a cursor"),
        (&node, "tidewire get nonsense", 2, "80 lower-case hex digits"),
        (&node, "echo payment | tidewire submit --copies 2", 2, "--copies must be from 1"),
        (&node, "echo payment | tidewire submit --api nonsense", 2, "is not an address"),
        (&node, "tidewire watch --api https://ada:horse@relay", 2, "\"…@relay\" is not an address"),
        (&node, "tidewire digest --api nonsense", 2, "is not an address"),
        (&absent, "echo payment | tidewire submit --patience 0s", 3, "nothing was sent"),
        (&absent, &format!("tidewire get {unknown} --patience 0s"), 3, "Connection refused"),
        (&absent, "tidewire watch --patience 0s", 3, "Connection refused"),
    ] {
        let (status, output, errors) = shell(&api.api(), script);
        assert!(status == expected && output.is_empty() && errors.contains(message), "{script}: {status}, {errors}");
    }

    let both = format!("{},{}", absent.api(), node.api());
    let (status, output, errors) = shell(&both, r"printf '01\nnot hex\n03\n' | tidewire submit -f hex");
    assert_eq!((status, output.lines().map(str::len).collect()), (1, vec![80, 1, 80]));
    assert!(errors.contains("line 2: that is not hex"), "{errors}");

    let (status, _, errors) = shell(&absent.api(), "tidewire submit -f lines --patience 0s < <(yes)");
    assert_eq!(status, 3, "{errors}");
}

#[test]
fn a_node_that_has_not_caught_up_passes_off_no_part_as_the_whole() {
    let mut node = Node::absent("--seed 127.0.0.1:1").once_told();
    node.restart();
    let id = succeed(&node, "printf payment | tidewire submit");
    for command in ["watch --no-follow", &format!("get {}", "0".repeat(80))] {
        let (status, output, errors) = shell(&node.api(), &format!("tidewire {command} --patience 0s"));
        assert!(status == 3 && output.is_empty() && errors.contains("not caught up"), "{command}: {status}, {errors}");
    }
    assert_eq!(succeed(&node, &format!("tidewire get {id}")), "payment");
    assert_eq!(succeed(&node, "tidewire watch --no-follow --partial"), id);
}

#[test]
fn a_payee_waits_for_a_payment_and_a_payer_learns_whether_it_has_left() {
    let ((payers, payees), alone) = (Node::pair(), Node::start(""));
    // It is known beforehand only to a node that can tell nobody.
    let (status, output, errors) = shell(&alone.api(), "printf coffee | tidewire submit --until-relayed --patience 2s");
    assert!(status == 3 && output.is_empty() && errors.contains("was accepted and may still spread"), "{errors}");
    let id = succeed(&alone, "tidewire watch --no-follow");
    assert_eq!(shell(&payees.api(), &format!("tidewire get --wait 100ms {id}")).0, 1);

    let pay = format!(
        "tidewire get --whole | tidewire submit --whole --until-relayed --api {},{}",
        alone.api(),
        payers.api()
    );
    let script = format!(
        "(sleep 1; echo {0} | {pay} >relayed) & tidewire get --wait 1m --api {1} {0}; wait $!; cat relayed",
        id.trim(),
        payees.api()
    );
    assert_eq!(succeed(&alone, &script), format!("coffee{id}"));
}

#[test]
fn a_line_that_is_too_long_costs_only_itself() {
    let (node, long) = (Node::start(""), "head -c 300000 /dev/zero | tr '\\0' x; echo");
    let (status, output, errors) =
        shell(&node.api(), &format!("(echo 1; {long}; seq 3 100) | tidewire submit -f lines"));
    let refused: Vec<_> = output.lines().map(|answer| answer == "-").collect();
    assert_eq!((status, refused), (1, (1..=100).map(|number| number == 2).collect()), "{errors}");

    let last = output.lines().last().unwrap();
    let (status, output, _) = shell(&node.api(), &format!("({long}; echo -; echo {last}) | tidewire get"));
    assert_eq!((status, output.as_str()), (1, "100"));
}

/// On one core, a submission can fail before the thread that started it has run again.
#[test]
fn a_submission_that_fails_at_once_is_never_taken_for_done() {
    let script = r#"
        echo payment >payment
        taskset -pc "$(taskset -pc $$ | grep -o '[0-9]*$')" $$ >/dev/null
        for ((SECONDS = 0; SECONDS < 10;)); do
            tidewire submit payment --patience 0s 2>/dev/null && status=0 || status=$?
            [ $status = 3 ]
        done"#;
    succeed(&Node::absent(""), script);
}

#[test]
fn giving_up_does_not_wait_for_more_input() {
    let script = "mkfifo input; exec 3<>input; echo payment >&3; tidewire submit -f lines --patience 0s <input";
    let (status, output, errors) = shell(&Node::absent("").api(), script);
    assert_eq!((status, output.as_str()), (3, "-\n"), "{errors}");
    assert!(errors.contains("any input after line 1 was not submitted"), "{errors}");
}

#[test]
fn a_transaction_that_no_node_takes_costs_only_itself() {
    let script = r#"
        now=$(date +%s000)
        for serial in $(seq 300); do printf '01%016x00%08x\n' $((serial == 2 ? 1 : now)) $serial; done |
            tidewire submit --whole -f hex"#;
    let node = Node::start("");
    let (status, output, errors) = shell(&node.api(), script);
    let refused: Vec<_> = output.lines().map(|answer| answer == "-").collect();
    assert_eq!((status, refused), (3, (1..=300).map(|number| number == 2).collect()), "{errors}");
}

/// N68. A node waits 8 s for a parent, and the line is not printed before that. The others must not wait with it.
#[test]
fn nor_do_lines_that_wait_for_their_parents_hold_up_those_behind_them() {
    let script = r#"
        now=$(date +%s000)
        for serial in $(seq 300); do
            if ((serial % 3)); then printf '01%016x00%08x\n' $now $serial; else printf '01%016x01%016x%064x\n' $now $now $serial; fi
        done >input
        tidewire submit --whole -f hex --patience 10m input >/dev/null 2>&1 &
        until [ $(tidewire watch --no-follow | wc -l) = 200 ]; do sleep 0.1; done
        kill $!"#;
    succeed(&Node::start(""), script);
}

/// N68. These are more than fit in a batch.
#[test]
fn nor_does_a_long_chain_of_them() {
    use tidewire_client::Transaction;
    let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let child = |parent: &Transaction| Transaction::new(now_ms, &[*parent.id()], b"").ok();
    let chain = std::iter::successors(Transaction::new(now_ms, &[], b"withheld").ok(), child).skip(1).take(1000);
    let lines = chain.chain(Transaction::new(now_ms, &[], b"sound"));
    let input = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&input, String::from_iter(lines.map(|it| data_encoding::HEXLOWER.encode(it.bytes()) + "\n")))
        .unwrap();
    let script = r#"
        tidewire submit --whole -f hex --patience 10m INPUT >/dev/null 2>&1 &
        until [ $(tidewire watch --no-follow | wc -l) = 1 ]; do sleep 0.1; done
        kill $!"#;
    succeed(&Node::start(""), &script.replace("INPUT", input.path().to_str().unwrap()));
}

#[test]
fn nor_does_one_that_a_node_cannot_judge_before_it_has_caught_up_end_the_input() {
    let script = r#"
        coproc tidewire submit --whole -f hex --patience 0s
        printf '01%016x00\n' 1 >&${COPROC[1]}; read answer <&${COPROC[0]}
        printf '01%016x00%s\n' $(date +%s000) 6f6b >&${COPROC[1]}; read id <&${COPROC[0]}
        echo $answer $(tidewire get $id)"#;
    let mut node = Node::absent("--seed 127.0.0.1:1").once_told();
    node.restart();
    assert_eq!(shell(&node.api(), script).1, "- ok\n");
}

/// H77, T101. This node is still receiving whatever it is sent, as on a thin line.
#[test]
fn nothing_more_is_sent_while_a_batch_is_under_way() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let script = r#"
        for serial in $(seq 10); do printf '01%016x00%0100000x\n01%016x00%08x\n' 1 $serial 1 $serial; done >input
        timeout 4 tidewire submit --whole -f hex input"#;
    shell(&listener.local_addr().unwrap().to_string(), script);
    listener.set_nonblocking(true).unwrap();
    let mut requests: Vec<_> = listener.incoming().map_while(Result::ok).collect();
    assert_eq!(requests.len(), 1);
    assert!(std::io::copy(&mut requests[0], &mut std::io::sink()).unwrap() < 51_000);
}

#[test]
fn a_file_as_people_save_or_type_it_reads_like_a_clean_one() {
    let node = Node::start("");
    for (format, file, lengths) in [
        ("lines", r"printf '\xef\xbb\xbfAda\r\n\r\nBen'", &[80, 0, 80][..]),
        ("lines", r"printf '\xff\xfeA\0d\0a\0\r\0\n\0B\0e\0n\0\r\0\n\0'", &[80, 80]),
        ("lines", r"printf 'Ada\rBen\r'", &[80, 80]),
        ("hex", r"printf '  416461 \n0x42656E\t\n \n'", &[80, 80, 0]),
        ("base64", r"printf '\xef\xbb\xbfQWRh \n QmVu\n'", &[80, 80]),
    ] {
        let ids = succeed(&node, &format!("{file} | tidewire submit -f {format}"));
        assert_eq!(Vec::from_iter(ids.lines().map(str::len)), lengths, "{file}");
        assert_eq!(succeed(&node, &format!("printf '{ids}' | tidewire get -f lines")), "Ada\nBen\n", "{file}");
    }
    let script = "coproc tidewire submit -f lines; echo 1 >&${COPROC[1]}; read id <&${COPROC[0]}; tidewire get $id";
    assert_eq!(succeed(&node, script), "1");
}

/// The nodes have no link, as if the first had died before it could relay any of it.
#[test]
fn a_later_run_sends_the_whole_chain_in_the_outbox_to_a_node_that_lacks_it() {
    let (first, second) = (Node::start(""), Node::start(""));
    let script = r#"
        export TIDEWIRE_OUTBOX=outbox
        mkdir outbox; touch -d '1 hour ago' outbox/notes outbox/$(printf %080d 0)
        id=$(printf 0 | tidewire submit)
        for serial in $(seq 29); do id=$(printf $serial | tidewire submit --parent $id); done
        printf 30 | tidewire submit --parent $id --api SECOND >/dev/null
        tidewire watch --no-follow --api SECOND | tidewire get -f lines --api SECOND | cmp - <(seq 0 30)
        ls outbox | wc -l"#;
    assert_eq!(succeed(&first, &script.replace("SECOND", &second.api())), "32\n");
}

/// Its node has no peer, so the receipt never comes. The input stays open.
#[test]
fn a_signal_ends_submit_only_once_it_has_named_and_kept_what_was_under_way() {
    let script = r#"
        mkfifo input; exec 3<>input; echo payment >&3
        tidewire submit -f lines --until-relayed --patience 1h --outbox outbox <input >output 2>errors &
        until id=$(tidewire watch --no-follow) && [ -n "$id" ]; do sleep 0.1; done
        kill $!; wait $! || echo $?
        cat output; grep -c $id errors; ls outbox | grep -c $id"#;
    assert_eq!(succeed(&Node::start(""), script), "143\n-\n1\n1\n");
}

#[test]
fn a_token_file_may_have_a_byte_order_mark() {
    let token = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&token, "\u{feff}0123456789abcdef0123456789abcdef\r\n").unwrap();
    let flag = format!("--api-token-file {}", token.path().display());
    succeed(&Node::start(&flag), &format!("printf payment | tidewire submit {flag}"));
}
