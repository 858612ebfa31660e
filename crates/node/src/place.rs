//! Where a node runs, by which peers know it again with an empty folder, and tell it from a clone.

use sha2::{Digest, Sha256};
use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use tidewire_protocol::wire::Place;

/// `None` on a system that does not name its boots.
///
/// A node that hides behind a `proxy` tells nothing that it has in common with another node, or with itself in another boot or by
/// another route. Nor does one with another `disguise`.
pub(crate) fn of(data_dir: &Path, proxy: Option<SocketAddr>, disguise: &str) -> Option<Place> {
    let read = |path| fs::read_to_string(path).ok();
    let hash = |text: String| {
        let digest = Sha256::digest(format!("tidewire place {text}{disguise}"));
        u64::from_le_bytes(std::array::from_fn(|at| digest[at]))
    };
    let (boot, path) = (read("/proc/sys/kernel/random/boot_id")?, data_dir.canonicalize().ok()?);
    // Containers on one machine have their own volumes under one path. The folder itself may be removed and made anew.
    let volume = fs::metadata(mount_point(&read("/proc/self/mountinfo")?, &path)?).ok()?;
    let path = hash(format!("{boot} {} {} {}", volume.dev(), volume.ino(), path.display()));
    if let Some(hidden) = proxy.map(|proxy| hash(format!("{path} through {proxy}"))) {
        return Some(Place { host: hidden, boot: hidden, path: hidden });
    }
    let host = hash(format!("{:?} {:?}", read("/proc/sys/kernel/hostname"), read("/etc/machine-id")));
    Some(Place { host, boot: hash(boot), path })
}

/// The innermost one that a path lies in.
fn mount_point<'a>(mountinfo: &str, path: &'a Path) -> Option<&'a Path> {
    let escapes = [("\\040", " "), ("\\011", "\t"), ("\\012", "\n"), ("\\134", "\\")];
    let unescaped = |word: &str| escapes.iter().fold(word.to_owned(), |word, (from, to)| word.replace(from, to));
    let points = Vec::from_iter(mountinfo.lines().filter_map(|line| line.split(' ').nth(4)).map(unescaped));
    path.ancestors().find(|&it| points.iter().any(|point| Path::new(point) == it))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_volume_is_found_by_its_mount_point() {
        let mountinfo = "1 0 8:1 / / rw\n2 1 8:1 /volumes/a /my\\040data rw\n";
        let found = |path: &'static str| mount_point(mountinfo, Path::new(path));
        assert_eq!([found("/my data/node"), found("/my database")], ["/my data", "/"].map(|it| Some(Path::new(it))));
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_folder_that_is_made_anew_has_the_same_place_and_another_has_not() {
        let root = tempfile::tempdir().unwrap();
        let place = |name| {
            let folder = root.path().join(name);
            fs::create_dir(&folder).unwrap();
            (of(&folder, None, "").unwrap(), fs::remove_dir(&folder).unwrap()).0
        };
        let [first, other, anew] = ["a", "b", "a"].map(place);
        assert!(first == anew && first.boot == other.boot && first.path != other.path);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn behind_a_proxy_it_has_nothing_of_the_machine() {
        let (folder, proxy) = (std::env::temp_dir(), "127.0.0.1:9050".parse().ok());
        let [open, hidden, again] = [None, proxy, proxy].map(|proxy| of(&folder, proxy, "").unwrap());
        assert!(hidden == again && hidden.host != open.host && hidden.boot != open.boot && hidden.path != open.path);
    }
}
