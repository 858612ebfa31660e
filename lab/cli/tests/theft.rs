//! A short search of thefts, revocations and faults, on real nodes.
//!
//! It has no thief's node, since one that leaves before it is found out leaves a gap (T670).

use std::process::Command;

#[test]
fn voids_amid_partitions_and_kills_lose_no_sound_payment_and_end_in_one_digest() {
    let folder = tempfile::tempdir().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewire-lab"));
    command.arg("scale").arg(folder.path()).args("theft --honest-nodes --nodes=4 --rate=100 --events=12".split(' '));
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
}
