//! A test network whose nodes seem to serve altered bodies. The other defects are planted in `sim/src/defects.rs`.
//!
//! Each node's API is moved to another loopback address, which only Linux has, and a forger takes its place.
#![cfg(target_os = "linux")]

use serde_json::Value;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{fs, thread};

const LAB: &str = env!("CARGO_BIN_EXE_tidewire-lab");
const SCENARIO: &str = "warm_up = '1s'\nduration = '2s'\nnetwork = { nodes = 2, listening = 1 }\nload.rate = 50";
const WRAPPER: &str = r#"#!/bin/sh
for flag do
    shift
    case $flag in --api=*) : > "ports/${flag##*:}"; flag=--api=127.0.0.2:${flag##*:};; esac
    set -- "$@" "$flag"
done
exec "$TIDEWIRE" "$@"
"#;

fn forge(port: u16) {
    for mut client in TcpListener::bind(("127.0.0.1", port)).unwrap().incoming().flatten() {
        let Ok(mut node) = TcpStream::connect(("127.0.0.2", port)) else { continue };
        let (mut requests, mut to_node) = (client.try_clone().unwrap(), node.try_clone().unwrap());
        thread::spawn(move || io::copy(&mut requests, &mut to_node));
        thread::spawn(move || -> io::Result<()> {
            let mut buffer = vec![0; 1 << 16];
            while let Ok(size @ 1..) = node.read(&mut buffer) {
                alter_a_body(&mut buffer[..size]);
                client.write_all(&buffer[..size])?;
            }
            client.shutdown(Shutdown::Both)
        });
    }
}

/// Changes a digit of base64 near the end, so that the transaction still parses.
fn alter_a_body(bytes: &mut [u8]) {
    if let Some(end) = bytes.windows(3).skip(8).position(|window| window == b"\"}\n") {
        bytes[end] = if bytes[end] == b'A' { b'B' } else { b'A' };
    }
}

#[test]
fn a_run_catches_an_altered_body() {
    let folder = tempfile::tempdir().unwrap();
    let path = |name| folder.path().join(name);
    fs::create_dir(path("ports")).unwrap();
    fs::write(path("scenario.toml"), SCENARIO).unwrap();
    fs::write(path("wrapper"), WRAPPER).unwrap();
    fs::set_permissions(path("wrapper"), fs::Permissions::from_mode(0o755)).unwrap();
    let mut command = Command::new(LAB);
    command.args(["testnet", "scenario.toml", "--data-dir", ".", "--json", "report.json", "--binary"]);
    command.arg(path("wrapper")).env("TIDEWIRE", LAB).current_dir(folder.path()).stdout(Stdio::null());
    let mut harness = command.spawn().unwrap();
    while harness.try_wait().unwrap().is_none() {
        for file in fs::read_dir(path("ports")).unwrap().flatten() {
            fs::remove_file(file.path()).unwrap();
            thread::spawn(move || forge(file.file_name().to_str().unwrap().parse().unwrap()));
        }
        thread::sleep(Duration::from_millis(20));
    }

    let report: Value = serde_json::from_slice(&fs::read(path("report.json")).unwrap()).unwrap();
    let verdicts = report["verdicts"].as_array().unwrap();
    let is_kept = |promise: &str| verdicts.iter().find(|it| it["promise"] == promise).expect(promise)["kept"] == true;
    assert!(!is_kept("bodies") && is_kept("answers") && is_kept("alive"), "{verdicts:#?}");
    assert_eq!(harness.wait().unwrap().code(), Some(1));
}
