//! Flags, the environment and the file, as `tidewire config` reports them.

use std::process::Command;

/// What `tidewire config` prints or complains of, given a file, variables and flags.
fn config(file: &str, variables: &[(&str, &str)], flags: &[&str]) -> Result<String, String> {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("node.toml");
    std::fs::write(&path, file).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewire"));
    command.arg("config").arg("--config").arg(&path).args(flags).env_clear().envs(variables.iter().copied());
    let output = command.env("HOME", folder.path()).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap().replace(folder.path().to_str().unwrap(), "FOLDER");
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

fn in_force(listing: &str) -> Vec<&str> {
    listing.lines().filter(|line| !line.is_empty() && !line.starts_with('#')).collect()
}

#[test]
fn a_flag_beats_the_environment_which_beats_the_file() {
    let file = "data-dir = 'pool'\nseed = ['a:1', 'b:2']\noutbound = 1\nmax-inbound = 1\nupstream = 1";
    let variables = [("TIDEWIRE_OUTBOUND", "2"), ("TIDEWIRE_MAX_INBOUND", "2")];
    assert_eq!(
        in_force(&config(file, &variables, &["--outbound", "3"]).unwrap()),
        [
            "data-dir = \"FOLDER/pool\"  # from the file",
            "seed = [\"a:1\", \"b:2\"]  # from the file",
            "outbound = 3  # from --outbound",
            "max-inbound = 2  # from TIDEWIRE_MAX_INBOUND",
            "upstream = 1  # from the file",
        ]
    );
    let listing = config("seed = 'a:1'", &[("TIDEWIRE_SEED", "c:3,d:4")], &[]).unwrap();
    assert_eq!(in_force(&listing), ["seed = [\"c:3\", \"d:4\"]  # from TIDEWIRE_SEED"]);
}

#[test]
fn every_printed_default_is_documented_and_can_be_read_back() {
    let listing = config("", &[], &[]).unwrap();
    assert!(in_force(&listing).is_empty());
    let lines: Vec<_> = listing.lines().collect();
    let mut defaults = Vec::new();
    for pair in lines.windows(2).filter(|pair| pair[1].starts_with("# ")) {
        assert!(pair[0].starts_with("## "), "{} is not explained", pair[1]);
        defaults.extend(Some(&pair[1][2..]).filter(|line| !line.ends_with(">\"")));
    }
    for promised in ["api = \"127.0.0.1:7401\"", "outbound = 32", "ttl = \"2h\"", "max-pool-size = \"32GiB\""] {
        assert!(defaults.contains(&promised), "{promised}");
    }
    let read_back = config(&defaults.join("\n"), &[], &[]).unwrap().replace("  # from the file", "");
    assert_eq!(in_force(&read_back), defaults);
}

#[test]
fn a_mistake_in_the_file_is_named_with_its_line() {
    for (mistake, complaint) in [
        ("max_inbound = 5", "line 3: `max_inbound`: there is no such setting; did you mean `max-inbound`?"),
        ("colour = 5", "line 3: `colour`: there is no such setting; `tidewire config` lists them"),
        ("[links]\noutbound = 5", "line 3: `links`: the file has no sections"),
        ("outbound = -1", "line 3: `outbound`: cannot be \"-1\""),
        ("outbound = [1]", "line 3: `outbound`: expected one value, not this array"),
        ("seed = ['a:1', 'b']", "line 3: `seed`: cannot be \"b\": an address is written like"),
        ("ttl = 2h", "line 3"),
        ("advertise = 'a:1'", "`advertise` is of no use without `listen`"),
    ] {
        let error = config(&format!("upstream = 1\n\n{mistake}"), &[], &[]).unwrap_err();
        assert!(error.contains(complaint), "{error}");
    }
    assert!(config("listen = '127.0.0.1:1'", &[], &["--advertise", "a:1"]).is_ok());
}

#[test]
fn a_mistake_in_the_environment_is_named_with_its_variable() {
    let error = config("", &[("TIDEWIRE_MAX_INBOUND", "many")], &[]).unwrap_err();
    assert!(error.contains("it comes from TIDEWIRE_MAX_INBOUND"), "{error}");
    assert!(!config("", &[("TIDEWIRE_UPSTREAM", "1")], &["--upstream", "many"]).unwrap_err().contains("TIDEWIRE_"));
}

#[test]
fn an_extreme_value_of_any_setting_is_taken_or_refused() {
    let listing = config("", &[], &[]).unwrap();
    let keys = listing.lines().filter_map(|line| Some(line.strip_prefix("# ")?.split_once(" = ")?.0));
    for key in keys {
        for value in ["18446744073709551615", "18446744073709551615s1000ms", "99999999999EiB", "1e999", ",", "é"] {
            let error = config(&format!("{key} = '{value}'"), &[], &[]).err().unwrap_or_default();
            assert!(!error.contains("panicked"), "{key} = {value}: {error}");
        }
    }
    for count in ["outbound", "max-inbound", "upstream", "max-downstream", "first-hops", "validator-threads"] {
        assert!(config(&format!("{count} = '18446744073709551615'"), &[], &[]).is_err(), "{count}");
    }
}

#[test]
fn settings_that_a_node_would_refuse_do_not_pass() {
    let pins: Vec<_> = (1..=65).map(|port| format!("a:{port}")).collect();
    for (file, complaint) in [
        ("max-pool-size = 32", "too small"),
        ("key-file = 'node.toml'", "a secret key is 64 hex digits"),
        ("key-file = 'nowhere/key'", "cannot use the key file"),
        ("data-dir = 'node.toml'", "not a directory"),
        ("api = '127.0.0.1:7400'\nlisten = '127.0.0.1:7400'", "cannot listen on"),
        ("listen = '0.0.0.0:7401'", "cannot listen on"),
        ("listen = '[::]:7401'", "cannot listen on"),
        ("listen = '[::ffff:127.0.0.1]:7401'", "cannot listen on"),
        ("proxy = '127.0.0.1:1'\ndial-from = '127.0.0.1'", "`dial-from` cannot be used with `proxy`"),
        (&format!("peer = {pins:?}"), "at most 64 peers"),
    ] {
        let error = config(file, &[], &[]).expect_err(file);
        assert!(error.contains(complaint), "{error}");
    }
    for file in ["key-file = 'key'", "data-dir = 'new'\nkey-file = 'new/key'", "max-pool-size = '16MiB'"] {
        config(file, &[], &[]).unwrap();
    }
}

/// Not even root may make a file in `/proc/sys`.
#[test]
fn a_key_file_that_cannot_be_made_does_not_pass() {
    let folder = tempfile::tempdir().unwrap();
    let dangling = folder.path().join("key");
    std::os::unix::fs::symlink("nowhere", &dangling).unwrap();
    for path in [dangling.to_str().unwrap(), "/proc/sys/key"] {
        let error = config(&format!("key-file = '{path}'"), &[], &[]).expect_err(path);
        assert!(error.contains("cannot use the key file"), "{error}");
    }
}

#[test]
fn a_closed_standard_error_changes_no_exit_status() {
    let get = format!("get {} --api 127.0.0.1:1 --patience 0s", "0".repeat(80));
    for (words, status) in [(&*get, 3), ("status --api 127.0.0.1:1", 1), ("config --config nowhere", 1)] {
        let (_, closed) = std::io::pipe().unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewire"));
        let output = command.args(words.split(' ')).env_clear().stderr(closed).output().unwrap();
        assert_eq!(output.status.code(), Some(status), "{words}");
    }
}

/// W1268.
#[test]
fn a_variable_that_is_nearly_a_setting_is_refused_unless_that_setting_is_given() {
    for (slip, meant) in [("TIDEWIRE_SEEDS", "SEED"), ("TIDEWIRE_SEED_FILE", "SEEDS_FILE"), ("tidewire_ttl", "TTL")] {
        assert!(config("", &[(slip, "a:1")], &[]).unwrap_err().contains(&format!("did you mean TIDEWIRE_{meant}?")));
    }
    config("", &[("TIDEWIRE_SEEDS", "a:1")], &["--seed", "a:1"]).unwrap();
    for name in ["TIDEWIRE_OUTBOX", "TIDEWIRE_PORT", "TIDEWIRE_SERVICE_HOST", "TIDEWIRE_PID"] {
        config("", &[(name, "1")], &[]).unwrap();
    }
}
