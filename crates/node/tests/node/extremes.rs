//! Input at which arithmetic overflows. A panic would end a real node, and here it ends the connection.

use data_encoding::BASE64URL_NOPAD;

use crate::harness::{TestNode, eventually, payment, request};

const NUMBERS: [u64; 5] = [0, 1 << 32, i64::MAX as u64, 1 << 63, u64::MAX];

#[test]
fn a_duration_that_overflows_is_refused() {
    let node = TestNode::start(|_| {});
    for (method, path) in [
        ("GET", format!("/v1/transactions/{}?wait=", payment(1).id())),
        ("GET", "/v1/admissions/page?wait=".into()),
        ("PUT", "/v1/admin/bans?target=192.0.2.1&duration=".into()),
    ] {
        for duration in ["18446744073709551615s1000ms", "500ms18446744073709551615.5s", "18446744073709551615s"] {
            assert_eq!(node.request(method, &format!("{path}{duration}"), b"").0, 400, "{path}{duration}");
        }
    }
}

/// Ones of this pool, with each part that a client could change made extreme.
fn forged_cursors(cursor: &str) -> Vec<String> {
    let run = u32::from_str_radix(&cursor[..8], 16).unwrap();
    let mut cursors = Vec::new();
    for (one, other) in NUMBERS.into_iter().flat_map(|one| NUMBERS.map(|other| (one, other))) {
        let moved = format!("{run:08x}{one:016x}");
        for start in [&cursor[..24], &moved] {
            cursors.extend(["-", ".g", ".o"].map(|mark| format!("{start}{mark}{other:x}")));
        }
        for span in [[other, other], [other.saturating_sub(1), other], [other, 0]] {
            let mut checkpoint = run.to_be_bytes().to_vec();
            checkpoint.extend([one, span[0], span[1], 0].into_iter().flat_map(u64::to_be_bytes));
            checkpoint.extend(vec![0; if span[0] < span[1] { 6 } else { 0 }]);
            cursors.push(format!("{moved}~{}", BASE64URL_NOPAD.encode(&checkpoint)));
        }
    }
    cursors
}

#[test]
fn extreme_numbers_and_cursors_are_answered() {
    let node = TestNode::start(|_| {});
    node.accept(&payment(100));
    let page = node.json("GET", "/v1/admissions/page", b"");
    let cursors = forged_cursors(page["next"].as_str().unwrap());
    let mut paths: Vec<_> = cursors.iter().map(|cursor| format!("/v1/admissions/page?after={cursor}")).collect();
    for number in NUMBERS {
        paths.extend(["from", "sample", "limit"].map(|name| format!("/v1/admissions/page?{name}={number}")));
        paths.extend(["from_ms", "to_ms"].map(|name| format!("/v1/digest?{name}={number}")));
        paths.push(format!("/v1/transactions/{number:016x}{:064x}", 0));
        let stamped = [&[1][..], &number.to_be_bytes(), &[1], &number.to_be_bytes(), &[0; 32]].concat();
        assert_ne!(node.request("POST", "/v1/transactions", &stamped).0, 200);
        assert_eq!(node.request("POST", "/v1/batches", &number.to_be_bytes()[3..]).0, 400);
        assert_ne!(node.request("DELETE", &format!("/v1/admin/links/{number}"), b"").0, 200);
    }
    for path in paths {
        let answer = request(node.node.api_address(), "GET", &path, b"");
        assert!(answer.is_some_and(|(_, body)| !String::from_utf8_lossy(&body).contains("stopping")), "{path}");
    }
}

#[test]
fn any_recorded_time_lets_a_node_run() {
    let mut node = TestNode::start(|config| config.listen = None);
    node.accept(&payment(100));
    for number in NUMBERS {
        node = node.restart(|config| {
            tidewire_node::forget(&config.data_dir, tidewire_node::Memory::Clock).unwrap();
            std::fs::write(config.data_dir.join("time"), format!("{number}\n")).unwrap();
        });
        let uptime = || node.json("GET", "/v1/status", b"")["uptime_ms"].as_u64().unwrap();
        eventually("it has run for some ticks", || uptime() > 300);
        node.submit(&payment(100));
    }
}
